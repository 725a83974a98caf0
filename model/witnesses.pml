/*
 * Panels: stores that are part of every quorum keep a group whose whole machines
 * have gone back from denying a change that it has acknowledged.
 *
 * Raft is abstract: the group is its leader, and a new leader has any log that Raft could
 * elect. The group may trade places with a backup of itself, memory included. So it can
 * go back, and later return to the history that it left.
 *
 * Each entry is one bit, and is never made twice. A log is the set of its entries, so
 * "is a prefix of" is "is a subset of". The panel changes from OLD to NEW by two entries.
 * NEW shares two stores with OLD when a member is replaced, and none when the group
 * moves to another cell.
 *
 * Without TAILS a witness is told of committed entries, and keeps their position, its point. That is the root group.
 * With TAILS it may also get the writes that follow a point of the leader's own term, before they are
 * committed. Each new leader seals a quorum against earlier terms, and adopts what it lacks of their tails.
 * The leader may leave out the bytes of any of those, since what it has sent before is only a guess.
 * With FIRST_PANEL, OLD stands for all stores, and there are neither seals nor tails before the change.
 *
 * Each WITHOUT_ flag takes one rule out, and must give a counterexample.
 */

#define OLD 7
#ifdef CELLS
#define STORES 6
#define NEW 56
#else
#define STORES 4
#define NEW 14
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifndef CHANGES
#define CHANGES 2	/* Entries that change the panel. */
#endif
#ifndef TERMS
#define TERMS 1
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 2
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef RECOVERIES
#define RECOVERIES 0	/* Or 1. */
#endif

typedef Group {
	byte term = 1;
	byte log;
	byte committed;
	byte witnessed;	/* By a quorum of each panel that counts. */
	byte rival;	/* An earlier leader's log, which may still win. */
	bool elected	/* It has its votes, and has yet to hear its panel. */
}

Group group, backup;
bool backedUp;
byte entries, termOf[8];
byte writes, enters, leaves, recovers;	/* The entries of each kind. */
byte point[STORES], kept[STORES], seal[STORES];	/* With TAILS, kept is the point and the tail. */
byte hollow[STORES];	/* The entries of a tail whose bytes the store lacks. */
byte latePoint, late;	/* A deposed leader's point and tail, still on their way. */
byte answered;	/* The writes that clients have seen. */
byte rollbacks, wipes, forgetter, forgotten, forgottenSeal;

hidden byte k, omitted, asked, agreed, granted, best, spare;

#define EACH(k, set) for (k : 0 .. STORES - 1) { if :: (set) >> k & 1 ->
#define END :: else fi }
#define PREFIX(a, b) (((a) & ~(b)) == 0)
#define FORK(a, b) (!PREFIX(a, b) && !PREFIX(b, a))
#define TWO(set) (((set) & ((set) - 1)) != 0)
#define COUNT(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1) + (s >> 5 & 1) + (s >> 6 & 1) + (s >> 7))
#define LAST(l) ((l > 1) + (l > 3) + (l > 7) + (l > 15) + (l > 31) + (l > 63) + (l > 127))
#define TERM(l) (l == 0 -> 1 : termOf[LAST(l)])

/* Between the two entries of a change, both panels count. */
#ifdef WITHOUT_OLD_PANEL_IN_CHANGE
#define OLD_COUNTS ((group.committed & enters) == 0)
#else
#define OLD_COUNTS ((group.committed & leaves) == 0)
#endif
#ifdef WITHOUT_NEW_PANEL_IN_CHANGE
#define NEW_COUNTS(l) (((l) & leaves) != 0)
#else
#define NEW_COUNTS(l) (((l) & enters) != 0)
#endif
#define QUORUM(set, l) ((!OLD_COUNTS || TWO(set & OLD)) && (!NEW_COUNTS(l) || TWO(set & NEW)))
#define MEMBERS(l) ((OLD_COUNTS -> OLD : 0) | (NEW_COUNTS(l) -> NEW : 0))

#ifdef WITHOUT_QUORUM_FOR_WRITES
#define WRITE_QUORUM (agreed != 0)
#else
#define WRITE_QUORUM QUORUM(agreed, group.log)
#endif
#ifdef WITHOUT_QUORUM_FOR_READS
#define READ_QUORUM (agreed != 0)
#else
#define READ_QUORUM QUORUM(agreed, group.log)
#endif
#ifdef WITHOUT_WITNESSED_READS
#define READABLE true
#else
#define READABLE PREFIX(group.committed, group.witnessed)
#endif
#ifdef WITHOUT_WITNESSED_CHANGE
#define MAY_LEAVE (group.committed & enters)
#else
#define MAY_LEAVE (group.committed & group.witnessed & enters)
#endif
#ifdef WITHOUT_REFILL_BEFORE_ROLLBACK
#define REFILLED true
#else
#define REFILLED (PREFIX(forgotten, kept[forgetter]) && forgottenSeal <= seal[forgetter])
#endif
#define LEADS (!group.elected)
#define ROOM (entries < 8)

inline propose(kind) {
	termOf[entries] = group.term;
	kind = kind | 1 << entries;
	group.log = group.log | 1 << entries;
#ifndef TAILS
	group.committed = group.log;
#endif
	entries++
}

#define trade(field) spare = group.field; group.field = backup.field; backup.field = (rollbacks < ROLLBACKS -> spare : 0)

/* Stores that are in the same panels are interchangeable, and sorting them saves most states. */
#define exchange(a, b) spare = a; a = b; b = spare
#define order(s, t) if :: kept[s] * 4 + seal[s] > kept[t] * 4 + seal[t] -> exchange(point[s], point[t]); exchange(kept[s], kept[t]); exchange(seal[s], seal[t]); exchange(hollow[s], hollow[t]) :: else fi
inline sortStores() {
#if WIPES == 0
	order(1, 2);
#if defined(CELLS) || CHANGES == 0
	order(0, 1); order(1, 2);
#endif
#ifdef CELLS
	order(4, 5); order(3, 4); order(4, 5);
#endif
#endif
	skip
}

#ifdef TAILS

#define GIVEN_UP(l, by) (((l) & recovers) == 0 && ((by) & recovers) != 0)
#define HOLDS(l, s) (PREFIX(point[s], l) || GIVEN_UP(point[s], l))
/* A log covers a tail that it has, that a later leader has dealt with, or whose places a quorum has filled with its own entries. */
#define COVERS(l, s) (PREFIX(kept[s], l) || GIVEN_UP(point[s], l) || TERM(point[s]) < TERM(l) || OUTVOTED(s))
#ifdef WITHOUT_QUORUM_AGAINST_FORKS
#define OUTVOTED(s) (COUNT(kept[s]) <= COUNT(group.log))
#else
#define OUTVOTED(s) (COUNT(kept[s]) <= COUNT(group.witnessed))
#endif
#ifdef WITHOUT_EXTENDING
#define ACCEPTS(s, l) (TERM(l) >= seal[s] && HOLDS(l, s))
#else
#define ACCEPTS(s, l) (TERM(l) >= seal[s] && HOLDS(l, s) && COVERS(l, s))
#endif
/* Changes of the panel are checked with whole entries, which saves time. */
#define MOST_OMITTED (CHANGES == 0 -> entries : 0)
/* A store puts its own entry in the place of each bare stamp. */
#ifdef WITHOUT_BYTES_FOR_STAMPS
#define FILLS(s, latest, sent) true
#else
#define FILLS(s, latest, sent) PREFIX(omitted & (sent) & ~(latest), kept[s])
#endif
#ifdef WITHOUT_WAITING_FOR_TAILS
#define AGREES(s) (HOLDS(group.log, s) && COVERS(group.log, s))
#else
#define AGREES(s) (HOLDS(group.log, s) && COVERS(group.log, s) && (GIVEN_UP(point[s], group.log) || TERM(point[s]) < group.term || COUNT(kept[s]) <= COUNT(group.committed)))
#endif
#ifdef FIRST_PANEL
#define HAS_PANEL(l) (((l) & enters) != 0)
#else
#define HAS_PANEL(l) true
#endif
#define ESTABLISHED (LEADS && TERM(group.committed) == group.term)
#define MAY_SEND_TAIL (HAS_PANEL(group.committed) && PREFIX(group.log & ~group.committed, writes))

/* A store moves on to a point and a tail. Within a term it keeps a longer tail of the same log. */
inline take(at, latest, sent) {
	hollow[at] = (hollow[at] | omitted & sent & ~kept[at]) & ~latest;
	kept[at] = (PREFIX(sent, kept[at]) && TERM(sent) == TERM(kept[at]) -> kept[at] : sent);
	point[at] = (PREFIX(latest, point[at]) -> point[at] : latest);
	kept[at] = kept[at] | point[at]
}

inline depose() {
	if
	:: ESTABLISHED -> latePoint = group.committed; late = (MAY_SEND_TAIL -> group.log : group.committed)
	:: else
	fi
}

/* The leader sends its point alone where a store has no ring, or the next entry is no write. */
inline tellUpTo(end) {
	agreed = 0;
	EACH(k, asked) if
		:: ACCEPTS(k, group.log) && FILLS(k, group.committed, end) -> take(k, group.committed, end); agreed = agreed | 1 << k
		:: else
	fi END;
	group.witnessed = (WRITE_QUORUM -> group.witnessed | end : group.witnessed)
}

/* A new leader seals its panel. It goes on from its own log or from a tail that extends it, if a quorum has no more than that. */
inline hearPanel(from) {
	best = (from < STORES && asked >> from & 1 && HOLDS(group.log, from) && TERM(point[from]) == TERM(group.log) && PREFIX(group.log, kept[from]) -> kept[from] : group.log);
	agreed = 0; granted = 0; spare = group.log;
	EACH(k, asked) if
		:: seal[k] < group.term || !HAS_PANEL(group.log) ->
#ifndef WITHOUT_SEALS
			seal[k] = (HAS_PANEL(group.log) -> group.term : seal[k]);
#endif
			spare = (TERM(kept[k]) == TERM(group.log) -> spare | kept[k] : spare);
			granted = granted | 1 << k;
			assert(hollow[k] == 0);	/* No candidate could finish such a write. */
#ifdef WITHOUT_ADOPTING
			agreed = agreed | HOLDS(group.log, k) << k
#else
			agreed = agreed | (HOLDS(group.log, k) && COVERS(best, k)) << k
#endif
		:: else
	fi END;
	/* Nothing but a rollback keeps a store from agreeing to the longest tail. */
	assert(rollbacks > 0 || best != spare || agreed == granted);
	if
	:: QUORUM(agreed, group.log) -> group.log = best; group.elected = false; propose(spare)
	:: else
	fi
}

/* The operator gives up what the log lacks. The leader asks nobody, and the stores may have higher terms from the lost history. */
inline recover() {
	group.term++; group.elected = false; group.rival = 0; group.witnessed = 0;
	propose(recovers);
	group.committed = group.log; answered = answered & group.log;
	backedUp = false
}

#else

#ifdef WITHOUT_STAMPS
#define AGREES(s) (COUNT(kept[s]) <= COUNT(group.log))
#else
#define AGREES(s) PREFIX(kept[s], group.log)
#endif
#ifdef WITHOUT_CHECK_BEFORE_MOVING
#define ACCEPTS(s, l) (AGREES(s) || COUNT(kept[s]) < COUNT(l))
#else
#define ACCEPTS(s, l) AGREES(s)
#endif

inline depose() { skip }

inline tell() {
	agreed = 0;
	EACH(k, asked) if
		:: ACCEPTS(k, group.log) -> kept[k] = group.log; agreed = agreed | 1 << k
		:: else
	fi END;
	group.witnessed = (WRITE_QUORUM -> group.log : group.witnessed)
}

#endif

inline read() {
	agreed = 0;
	EACH(k, OLD | NEW) agreed = agreed | AGREES(k) << k END;
	if
	:: READ_QUORUM -> assert(PREFIX(answered, group.committed)); answered = group.committed & writes
	:: else
	fi
}

/* An answer may be late, but all answers come from one history. */
inline answer() {
	spare = group.committed & group.witnessed & writes;
	assert(!FORK(answered, spare));
	answered = answered | spare
}

inline elect(source, length) {
	spare = source & ((1 << length) - 1);
	if
	:: PREFIX(group.committed, spare) ->
		depose();
		group.term++;
		group.rival = (group.term < TERMS && spare != group.log -> group.log : 0);
		group.log = spare; group.witnessed = group.witnessed & group.committed; group.elected = true
	:: else
	fi
}

/* A round of calls reaches any of the given stores. */
inline reach(stores) {
	pick = stores;
	do
	:: pick != 0 -> pick = (pick - 1) & stores
	:: break
	od;
	asked = pick; pick = 0
}

active proctype World() {
	byte pick;
	do
	:: d_step { LEADS && ROOM && COUNT(writes) < WRITES -> propose(writes) }
	:: d_step { LEADS && ROOM && COUNT(enters) + COUNT(leaves) < CHANGES && !(group.log & enters) -> propose(enters) }
	:: d_step { LEADS && ROOM && COUNT(enters) + COUNT(leaves) < CHANGES && MAY_LEAVE && !(group.log & leaves) -> propose(leaves) }
	:: d_step { LEADS -> answer() }
	:: d_step { LEADS && READABLE && (group.term == 1 || TERM(group.committed) == group.term) -> read() }
	:: d_step { !backedUp && ROLLBACKS > 0 ->
		backedUp = true;
		backup.term = group.term; backup.log = group.log; backup.committed = group.committed;
		backup.witnessed = group.witnessed; backup.rival = group.rival; backup.elected = group.elected
	}
	:: d_step { backedUp && rollbacks < ROLLBACKS && REFILLED && (RECOVERIES == 0 || rollbacks == 0 || recovers != 0) ->
		depose(); rollbacks++;
		trade(term); trade(log); trade(committed); trade(witnessed); trade(rival); trade(elected)
	}
	:: atomic { wipes < WIPES && rollbacks == 0 && REFILLED ->
		select(forgetter : 0 .. STORES - 1);
		wipes++; forgotten = kept[forgetter]; forgottenSeal = seal[forgetter]; point[forgetter] = 0; hollow[forgetter] = 0; kept[forgetter] = 0; seal[forgetter] = 0
	}
#ifdef WITHOUT_LEAVERS_MEMORY
	:: d_step { !OLD_COUNTS -> EACH(k, OLD & ~NEW) kept[k] = 0 END; skip }
#endif
#ifdef TAILS
	:: d_step { LEADS -> group.committed = group.log; group.rival = 0 }
	:: atomic { group.term < TERMS ->
		select(pick : 0 .. entries);
		if :: d_step { elect(group.log, pick); pick = 0 } :: d_step { elect(group.rival, pick); pick = 0 } fi
	}
	:: atomic { group.elected && ROOM ->
		reach(MEMBERS(group.log)); select(pick : 0 .. STORES);
		d_step { hearPanel(pick); pick = 0; sortStores() }
	}
	:: atomic { ESTABLISHED -> reach(MEMBERS(group.log)); d_step { tellUpTo(group.committed); sortStores() } }
	:: atomic { ESTABLISHED && MAY_SEND_TAIL && group.log != group.committed ->
		reach(MEMBERS(group.log)); select(pick : 0 .. MOST_OMITTED);
		d_step { omitted = (1 << pick) - 1; pick = 0; tellUpTo(group.log); omitted = 0; sortStores() }
	}
	:: atomic { late != 0 ->
		select(pick : 0 .. STORES - 1);
		d_step {
			if :: MEMBERS(late) >> pick & 1 && TERM(late) >= seal[pick] && HOLDS(late, pick) && (PREFIX(kept[pick], late) || TERM(point[pick]) < TERM(late)) -> take(pick, latePoint, late) :: else fi;
			pick = 0; sortStores()
		}
	}
	:: d_step { COUNT(recovers) < RECOVERIES && rollbacks == 1 && ROOM -> recover() }
#ifdef WITHOUT_KEEPING_THE_RING
	:: d_step { EACH(k, OLD | NEW) kept[k] = point[k] END; skip }
#endif
#else
	:: atomic { LEADS && group.log != 0 -> reach(MEMBERS(group.log)); d_step { tell(); sortStores() } }
#endif
	od
}
