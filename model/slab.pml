/*
 * The life of a slab: write, swap, fence, hold, lease and delete.
 *
 * Two shards have one file each; that of shard 0 begins in the closed slab OLD.
 * One writer makes two more slabs and commits writes and swaps that name them; one
 * gateway reads the file of shard 0. A d_step on a shard is one entry of its
 * log. Any message may arrive late or never, and a lease may expire at any time.
 *
 * With SILENCES, slab 0 also has a length, and is closed and sealed as in the code:
 * a shard may fail to answer a fence, and the slab then closes without it.
 *
 * With TRASH, what a delete or a write takes from the file of shard 0 may go to a
 * second entry, which is swapped, purged or restored in its turn.
 *
 * Each WITHOUT_ flag takes one rule out, and must give a counterexample.
 */

#define SHARDS 2
#define OLD 2
#define SLABS 3
#define NONE 3
#ifndef COMMITS
#define COMMITS 2
#endif
#ifndef SERIALS
#define SERIALS 2	/* The writer's slabs are 0 and 1. */
#endif
#ifndef READERS
#define READERS 0	/* Or 1. */
#endif

#ifndef SILENCES
#define SILENCES 0	/* How many fences may go unanswered. Any needs SERIALS=1. */
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define FROM(serial) (BIT(SERIALS) - BIT(serial))
#define ALL_SHARDS (BIT(SHARDS) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Shard {
	byte index = 1;
	byte file = NONE;	/* The slab that has the file's bytes, or NONE. */
	byte version;		/* Stands for all that a digest covers. */
	byte content;		/* Which user write the file's bytes are from. */
	bool ticketCurrent;	/* The counter still is what the writer last saw. */
	bool leased;		/* The writer has a lease, */
	byte open;		/* and these serials are open in it. */
	byte holds;
	byte fileEnd, holdEnd;	/* Where the file's chunk ends in slab 0, and the last one that is held. */
	byte died[SLABS]	/* The index at which a hold lost its last byte. */
};
Shard shard[SHARDS];

typedef Record {
	bool exists;
	byte fenced, holders, released	/* Sets of shards. */
};
Record record[SLABS];
byte stored = BIT(OLD);		/* The slabs on the stores. */
byte next;			/* The writer's next serial. */

/* The lengths of slab 0, in chunks. They stay 0 without SILENCES. */
byte written;			/* What all copies have acknowledged to the writer. */
byte onStores;			/* What the copies have now. */
bool reported, closed;		/* In its record: whether each of these two is known. */
byte reportedLength, closedLength;
bool stopped;			/* A copy takes no more appends. */
byte silences;

/* The reading gateway's lease on shard 0, and its one read. */
bool readLeased = READERS;
byte watermark, pin = NONE;
byte noted;			/* While not 0, renewals do not pass this index. */
byte reading = NONE;
bool covered;			/* No lease has expired under the read. */

/* The one file in shard 0's trash. */
byte trash = NONE;		/* Its slab. */
byte trashID;			/* Each deletion makes a new entry, which a digest tells from the others. */
byte trashContent;		/* Which deletion its bytes are from. */
bool restored;

#define TRASH_INTACT (trash == NONE || HAS(stored, trash) && trashContent == trashID)
#define INTACT(s) (shard[s].file == NONE || \
	HAS(stored, shard[s].file) && shard[s].fileEnd <= onStores && shard[s].content == shard[s].version)

inline repoint(s, slab) {
	shard[s].index = shard[s].index + (READERS && s == 0);
	if
	:: READERS && s == 0 && shard[s].file != NONE && shard[s].file != slab -> shard[s].died[shard[s].file] = shard[s].index
	:: else
	fi;
	shard[s].file = slab; shard[s].fileEnd = 0
}

/* Goes before the file loses its bytes, in the same entry of the log. */
inline keepInTrash(s) {
#ifdef TRASH
	if
	:: s == 0 && trash == NONE && shard[0].file != NONE -> trash = shard[0].file; trashID++; trashContent = trashID
	:: else
	fi
#else
	skip
#endif
}

/* A read that began before the deletion may still need the slab that the trash lets go of. */
inline repointTrash(slab) {
	shard[0].index = shard[0].index + READERS;
	if
#ifndef WITHOUT_WATERMARK_AFTER_PURGE
	:: READERS && trash != slab -> shard[0].died[trash] = shard[0].index
#else
	:: READERS && trash != slab -> shard[0].died[trash] = 0
#endif
	:: else
	fi;
	trash = slab
}

proctype SwapInTrash(byte slab; byte digest) {
	atomic {
		if
		:: (shard[0].leased && HAS(shard[0].open, slab) && trash != NONE
#ifndef WITHOUT_NEW_ID_IN_TRASH
		   && trashID == digest
#endif
		   ) ->
			repointTrash(slab);
			shard[0].holds = shard[0].holds | BIT(slab);
			trashContent = digest
		:: true
		fi;
		slab = 0; digest = 0
	}
}

/* A commit under way. The writer may have given up on it long ago. */
proctype Commit(byte s; byte slab; bool swap; byte digest; byte chunkEnd) {
	atomic {
		if
		:: (true
#ifndef WITHOUT_FENCE_CHECK
		   && shard[s].leased && HAS(shard[s].open, slab)
#endif
		   && (!swap || shard[s].file != NONE
#ifndef WITHOUT_DIGEST
		                && shard[s].version == digest
#endif
		   )) ->
#ifdef TRASH
			if :: !swap -> keepInTrash(s) :: else fi;
#endif
			repoint(s, slab);
			shard[s].holds = shard[s].holds | BIT(slab);
			shard[s].died[slab] = 0;
			shard[s].fileEnd = chunkEnd; shard[s].holdEnd = MAX(shard[s].holdEnd, chunkEnd);
			if
			:: swap -> shard[s].content = digest
			:: else -> shard[s].version++; shard[s].content = shard[s].version
			fi
		:: true		/* Refused, or lost. */
		fi;
		s = 0; slab = 0; swap = false; digest = 0; chunkEnd = 0
	}
}

proctype Writer() {
	byte commits, slab = NONE;
end:	do
	:: d_step { next < SERIALS ->	/* Leave the last slab, and record a new one. */
		slab = next; next++;
#ifndef WITHOUT_RECORD_FIRST
		record[slab].exists = true
#endif
	}
	:: atomic { slab != NONE && commits < COMMITS && !stopped ->
		commits++;
		written = written + (SILENCES > 0); onStores = written;
#ifdef WITHOUT_TOMBSTONES
		stored = stored | BIT(slab);
#else
		if	/* A store refuses a late write to a slab that it deleted. */
		:: record[slab].fenced == ALL_SHARDS && !record[slab].exists -> skip
		:: else -> stored = stored | BIT(slab)
		fi;
#endif
		if
		:: HAS(stored, slab) -> run Commit(0, slab, false, 0, written)
		:: HAS(stored, slab) -> run Commit(1, slab, false, 0, written)
		:: HAS(stored, slab) -> run Commit(0, slab, true, shard[0].version, written)
		:: HAS(stored, slab) && trash != NONE -> run SwapInTrash(slab, trashID)
		:: else
		fi
	}
	/* Leave the slab, and report its length. Commits may still be under way. */
	:: d_step { SILENCES && slab != NONE && !reported && !closed ->
		reported = true; reportedLength = written;
#ifndef WITHOUT_LEAVING_BEFORE_REPORT
		slab = NONE
#endif
	}
#ifdef WITHOUT_CAUTION_AFTER_TIMEOUT
	:: d_step { slab != NONE -> stored = stored & ~BIT(slab); slab = NONE }
#endif
	od
}

/* The writer's side of its lease on one shard. */
proctype Lease(byte s) {
	byte serial, attempts;
	bool asked;	/* The last request to open may arrive at any time, and twice. */
end:	do
#ifdef WITHOUT_TICKET_BEFORE_SERIAL
	:: d_step { !asked && attempts < 2 - s -> attempts++; serial = next };
		d_step { shard[s].ticketCurrent = true; asked = true }
#else
	:: d_step { !asked && attempts < 2 - s -> attempts++; shard[s].ticketCurrent = true };
		d_step { serial = next; asked = true }
#endif
	:: d_step { (asked && !shard[s].leased
#ifndef WITHOUT_TICKET
	            && shard[s].ticketCurrent
#endif
	   ) -> shard[s].leased = true; shard[s].open = FROM(serial)
	}
	:: d_step { asked -> asked = false; shard[s].ticketCurrent = false; serial = 0 }
	/* A renewal closes any slab that exists, and opens none. */
	:: d_step { next > 0 && HAS(shard[s].open, 0) -> shard[s].open = shard[s].open & ~BIT(0) }
	:: d_step { next > 1 && HAS(shard[s].open, 1) -> shard[s].open = shard[s].open & ~BIT(1) }
#ifdef WITHOUT_RENEWALS_ONLY_CLOSING
	:: d_step { asked && shard[s].leased -> shard[s].open = FROM(serial) }
#endif
	od
}

#define CLOSED(s, slab) (!HAS(shard[s].open, slab))

inline voidTicket(s, slab) {
#ifndef WITHOUT_TICKET_ON_FENCE
	shard[s].ticketCurrent = shard[s].ticketCurrent && (slab == OLD || shard[s].leased)
#else
	skip
#endif
}

/* A shard's own work on one slab. With SILENCES, a Closer brings the fences instead. */
inline tend(s, slab) {
	if
	:: d_step { !SILENCES && record[slab].exists && !HAS(record[slab].fenced, s) && CLOSED(s, slab) ->
		voidTicket(s, slab);
		record[slab].fenced = record[slab].fenced | BIT(s);
		record[slab].holders = record[slab].holders | HAS(shard[s].holds, slab) << s
	}
	:: d_step { (HAS(shard[s].holds, slab)
#ifndef WITHOUT_FENCE_BEFORE_RELEASE
	            && CLOSED(s, slab)
#endif
#ifndef WITHOUT_LIVE_BYTES
	            && shard[s].file != slab
#endif
#ifndef WITHOUT_HOLDS_FOR_TRASH
	            && (s != 0 || trash != slab)
#endif
#ifndef WITHOUT_WATERMARK
	            && (s != 0 || !readLeased || watermark >= shard[s].died[slab])
#endif
#ifndef WITHOUT_PINS
	            && (s != 0 || pin != slab)
#endif
	   ) ->
		shard[s].holds = shard[s].holds & ~BIT(slab);
		shard[s].died[slab] = 0;
		shard[s].holdEnd = (slab == 0 -> 0 : shard[s].holdEnd);
		record[slab].released = record[slab].released | BIT(s)
	}
	fi
}

proctype Housekeeping(byte s) {
end:	do
	:: tend(s, 0)
	:: tend(s, 1)
	:: tend(s, OLD)
	:: d_step { shard[s].leased ->	/* The writer's lease expires. */
		shard[s].leased = false; shard[s].open = 0;
#ifndef WITHOUT_TICKET_ON_EXPIRY
		shard[s].ticketCurrent = false
#endif
	}
	/* The file is deleted, or its expiry is committed. */
	:: d_step { s == 0 && shard[s].file != NONE -> keepInTrash(s); repoint(s, NONE) }
	:: d_step { s == 0 && trash != NONE -> repointTrash(NONE) }	/* A purge, or the end of its time. */
	:: d_step { s == 0 && trash != NONE && shard[s].file == NONE && !restored ->
		repoint(s, trash);
		shard[s].version++; shard[s].content = shard[s].version;
		trash = NONE; restored = true
	}
	:: d_step { s == 0 && readLeased ->	/* The reader's lease expires. */
		readLeased = false; watermark = 0; pin = NONE; covered = false
	}
#ifdef WITHOUT_LEASES_ACROSS_FAILOVER
	:: d_step { s == 0 && readLeased -> readLeased = false; pin = NONE }
#endif
	od
}

/* A shard that refuses a fence is asked again, so here the Closer just waits for it. */
inline askToFence(s) {
	if
	:: d_step { HAS(asked, s) && CLOSED(s, 0) ->
		voidTicket(s, 0);
		holders = holders | HAS(shard[s].holds, 0) << s;
		length = MAX(length, shard[s].holdEnd)
	}
	:: d_step { HAS(asked, s) && silences < SILENCES -> silences++; silent = silent | BIT(s) }
	:: !HAS(asked, s)
	fi
}

/* Fences slab 0 in the shards that its record still awaits, and then commits their answers in its home shard. */
proctype Closer() {
	byte asked, silent, holders, length;
end:	do
	:: d_step { record[0].exists && record[0].fenced != ALL_SHARDS -> asked = ALL_SHARDS & ~record[0].fenced };
		askToFence(0);
		askToFence(1);
		d_step {
			if
			:: record[0].exists && closed ->	/* Late fences. */
#ifndef WITHOUT_LATE_HOLDS
				record[0].holders = record[0].holders | holders & ~record[0].fenced;
#endif
				record[0].fenced = record[0].fenced | ALL_SHARDS & ~silent
			:: (record[0].exists && !closed
#ifndef WITHOUT_REPORTED_LENGTH
			   && (silent == 0 || reported)
#endif
			   ) ->
				closed = true;
				closedLength = (silent == 0 -> length : MAX(length, reportedLength));
				record[0].holders = holders;
#ifndef WITHOUT_LATE_FENCES
				record[0].fenced = ALL_SHARDS & ~silent
#else
				record[0].fenced = ALL_SHARDS
#endif
			:: else
			fi;
			asked = 0; silent = 0; holders = 0; length = 0
		}
	od
}

inline delete(slab) {
	d_step { (record[slab].exists
#if defined(WITHOUT_FENCE_BEFORE_DELETE)
	         && !HAS(shard[0].holds | shard[1].holds, slab)
#elif defined(WITHOUT_EVERY_SHARD)
	         && record[slab].fenced != 0
#else
	         && record[slab].fenced == ALL_SHARDS
#endif
#ifndef WITHOUT_HOLDS
	         && (record[slab].holders & ~record[slab].released) == 0
#endif
	) ->
		stored = stored & ~BIT(slab);
		record[slab].exists = false; record[slab].holders = 0; record[slab].released = 0
	}
}

proctype Reclaimer() {
end:	do
	:: delete(0)
	:: delete(1)
	:: delete(OLD)
	/* Without a report, it ends the copies' appends and reports their length itself. */
	:: d_step { SILENCES && record[0].exists && !reported && !closed ->
		reported = true; reportedLength = onStores;
#ifndef WITHOUT_STOPPING_THE_COPIES
		stopped = true
#endif
	}
	:: d_step { closed && onStores > closedLength -> onStores = closedLength }	/* A seal, or a repair. */
	od
}

proctype Reader() {
	bool pinned;
#ifndef WITHOUT_NOTE_BEFORE_ASKING
	noted = shard[0].index;
#endif
	d_step {
#ifndef WITHOUT_LEASE_FOR_LAYOUT
		if :: readLeased -> reading = shard[0].file :: else fi;
#else
		reading = shard[0].file;
#endif
		covered = true
	};
#ifdef WITHOUT_NOTE_BEFORE_ASKING
	noted = 1;
#endif
	if	/* A long read trades the watermark for a pin. */
	:: skip
#ifdef WITHOUT_PIN_BEFORE_WATERMARK
	:: noted = 0; d_step { if :: readLeased -> pin = reading :: else fi }
#else
	:: d_step { if :: readLeased -> pin = reading :: else fi }; noted = 0
#endif
	fi;
	d_step { reading = NONE; noted = 0; pin = NONE; covered = false }
}

proctype Renewals() {
end:	do
	:: d_step { readLeased && noted == 0 && watermark < shard[0].index -> watermark = shard[0].index }
	od
}

proctype Promises() {
end:	if
	:: atomic { !INTACT(0) || !INTACT(1) || !TRASH_INTACT -> printf("a file has lost its bytes\n"); assert(false) }
	:: atomic { reading != NONE && covered && !HAS(stored, reading) ->
		printf("a covered read has lost its slab\n"); assert(false)
	}
	:: atomic { timeout && (stored & ~BIT(shard[0].file) & ~BIT(shard[1].file)) != 0 ->
		printf("all is quiet, and an orphan is left\n"); assert(false)
	}
	fi
}

init {
	atomic {
#if SILENCES
		stored = 0;	/* OLD is closed already, and would only add states. */
#else
		shard[0].file = OLD; shard[0].holds = BIT(OLD);
		record[OLD].exists = true; record[OLD].fenced = ALL_SHARDS; record[OLD].holders = BIT(0);
#endif
		run Promises(); run Reclaimer(); run Writer();
		run Lease(0); run Lease(1); run Housekeeping(0); run Housekeeping(1);
		if
		:: READERS -> run Renewals(); run Reader()
		:: else
		fi;
		if	/* The second is a former leader, whose command may come late. */
		:: SILENCES -> run Closer(); run Closer()
		:: else
		fi
	}
}
