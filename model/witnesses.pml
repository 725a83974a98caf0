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
 * Without TAILS a witness is told of committed entries, and keeps their position.
 * With TAILS it gets the entries beside the log, and each new leader seals and adopts them.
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
byte writes, enters, leaves;	/* The entries of each kind. */
byte kept[STORES], seal[STORES];
byte late;	/* A deposed leader's tail, still on its way. */
byte answered;	/* The writes that clients have seen. */
byte rollbacks, wipes, forgetter, forgotten, forgottenSeal;

hidden byte k, j, asked, agreed, best, spare;

#define EACH(k, set) for (k : 0 .. STORES - 1) { if :: (set) >> k & 1 ->
#define END :: else fi }
#define PREFIX(a, b) (((a) & ~(b)) == 0)
#define FORK(a, b) (!PREFIX(a, b) && !PREFIX(b, a))
#define TWO(set) (((set) & ((set) - 1)) != 0)
#define COUNT(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1) + (s >> 5 & 1) + (s >> 6 & 1) + (s >> 7))
#define LAST(l) ((l > 1) + (l > 3) + (l > 7) + (l > 15) + (l > 31) + (l > 63) + (l > 127))
#define TERM(l) (l == 0 -> 0 : termOf[LAST(l)])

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
#define order(s, t) if :: kept[s] * 4 + seal[s] > kept[t] * 4 + seal[t] -> exchange(kept[s], kept[t]); exchange(seal[s], seal[t]) :: else fi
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

#ifdef WITHOUT_EXTENDING
#define ACCEPTS(s, l) (TERM(l) >= seal[s])
#else
#define ACCEPTS(s, l) (TERM(l) >= seal[s] && (TERM(l) > TERM(kept[s]) || PREFIX(kept[s], l)))
#endif
#ifdef WITHOUT_WAITING_FOR_TAILS
#define AGREES(s) (seal[s] <= group.term && (TERM(kept[s]) < group.term || PREFIX(kept[s], group.log)))
#else
#define AGREES(s) (seal[s] <= group.term && (TERM(kept[s]) < group.term || PREFIX(kept[s], group.committed)))
#endif
#ifdef WITHOUT_SEALING_THE_TAILS_PANEL
#define SEALED QUORUM(agreed, group.log)
#else
#define SEALED QUORUM(agreed, group.log | best)
#endif

#define keep(s, l) kept[s] = l; seal[s] = TERM(l)
inline depose() { late = (LEADS -> group.log : late) }

/* A new leader seals its panel, and adopts the best tail unless its own log is better. */
inline hearPanel() {
	agreed = 0; best = 0; spare = false;
	EACH(k, asked) if
		:: seal[k] <= group.term ->
			agreed = agreed | 1 << k;
#ifndef WITHOUT_SEALS
			seal[k] = group.term;
#endif
			best = (TERM(kept[k]) > TERM(best) || TERM(kept[k]) == TERM(best) && COUNT(kept[k]) >= COUNT(best) -> kept[k] : best)
		:: else
	fi END;
#ifndef WITHOUT_STOPPING_AT_FORKS
	EACH(k, agreed) EACH(j, agreed) spare = spare || TERM(kept[k]) == TERM(kept[j]) && FORK(kept[k], kept[j]) END END;
#endif
#ifdef WITHOUT_ADOPTING
	best = 0;
#endif
	best = (PREFIX(best, group.log) || TERM(group.log) > TERM(best) -> group.log : best);
	if
	:: !SEALED
	:: else -> if
		:: spare || TERM(best) >= group.term || !PREFIX(group.committed, best) || TERM(best) == TERM(group.log) && FORK(best, group.log) ->
			assert(rollbacks > 0)	/* Nothing else stops a group. */
		:: else -> group.log = best; group.elected = false; propose(spare)
		fi
	fi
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

#define keep(s, l) kept[s] = l
inline depose() { skip }

#endif

inline tell() {
	agreed = 0;
	EACH(k, asked) if
		:: ACCEPTS(k, group.log) -> keep(k, group.log); agreed = agreed | 1 << k
		:: else
	fi END;
	group.witnessed = (WRITE_QUORUM -> group.log : group.witnessed)
}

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
		group.log = spare; group.witnessed = 0; group.elected = true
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
	:: atomic { LEADS && group.log != 0 -> reach(MEMBERS(group.log)); d_step { tell(); sortStores() } }
	:: d_step { LEADS -> answer() }
	:: d_step { LEADS && READABLE && (group.term == 1 || TERM(group.committed) == group.term) -> read() }
	:: d_step { !backedUp && ROLLBACKS > 0 ->
		backedUp = true;
		backup.term = group.term; backup.log = group.log; backup.committed = group.committed;
		backup.witnessed = group.witnessed; backup.rival = group.rival; backup.elected = group.elected
	}
	:: d_step { backedUp && rollbacks < ROLLBACKS && REFILLED ->
		depose(); rollbacks++;
		trade(term); trade(log); trade(committed); trade(witnessed); trade(rival); trade(elected)
	}
	:: atomic { wipes < WIPES && rollbacks == 0 && REFILLED ->
		select(forgetter : 0 .. STORES - 1);
		wipes++; forgotten = kept[forgetter]; forgottenSeal = seal[forgetter]; kept[forgetter] = 0; seal[forgetter] = 0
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
	:: atomic { group.elected && ROOM -> reach(MEMBERS(255)); d_step { hearPanel(); sortStores() } }
	:: atomic { late != 0 ->
		select(pick : 0 .. STORES - 1);
		d_step { if :: MEMBERS(late) >> pick & 1 && ACCEPTS(pick, late) -> keep(pick, late) :: else fi; pick = 0; sortStores() }
	}
#endif
	od
}
