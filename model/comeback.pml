/*
 * Recovery: Raft, where a replica may restart on an old or empty disk.
 *
 * Each start of a replica is an incarnation, named by a random number (a nonce).
 * A replica's recovery state is empty (a new disk), unconfirmed (restarted) or
 * confirmed (it has applied an entry with its present incarnation's nonce).
 *
 * Votes, and acknowledgements of appends and of reads, carry the sender's
 * recovery state. A set of them is a quorum in any of three cases:
 *   - its confirmed members are a majority;
 *   - its members that are not empty are a majority plus one;
 *   - it has every voter.
 *
 * An exchange of messages is one step, but acting on its answers is another,
 * so a leader or candidate can be paused for any time with answers in hand.
 *
 * With MARKS, any number of disks may be stale at once. Each replica then has a
 * mark that never goes back: its term, and the end of its log. A mark is written
 * before anyone hears of the write, so here the two are one step.
 *
 * Each WITHOUT_ flag takes one rule out, and must give a counterexample.
 */

#ifndef N
#define N 3		/* Replicas. */
#endif
#ifndef CANDIDATES
#define CANDIDATES N	/* How many of them may campaign. */
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS
#define RESTARTS 1	/* On the same disk. */
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1	/* On an old or empty disk, one at a time. */
#endif
#ifndef WIPES
#define WIPES 0		/* On an empty disk, even while another is old. */
#endif

#define MAJORITY (N / 2 + 1)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define EACH(k, count) for (k : 0 .. (count) - 1)

/* Recovery states. ABSENT stands for an answer that has not come. */
#define ABSENT 0
#define EMPTY 1
#define UNCONFIRMED 2
#define CONFIRMED 3

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* An entry is its term, and the replicas whose present nonce it carries. */
#define TERM(entry) ((entry) >> N)
#define LAST_TERM(i) (disk[i].length == 0 -> 0 : TERM(disk[i].log[disk[i].length - 1]))

typedef Disk { byte term = 1; byte length; byte log[ENTRIES] };
Disk disk[N + 1];
#define BACKUP N
#define NOBODY N
byte backupOf = NOBODY;

typedef Memory {
	byte recoveryState = CONFIRMED;
	byte role;
	byte commit;
	byte answered[N];	/* The recovery state in each vote, or in each acknowledgement. */
	byte match[N];
	byte rebooted		/* Followers whose answer is from an earlier incarnation. */
};
Memory memory[N];

byte restarts, rollbacks, wipes, stale;
byte elected = BIT(1);			/* Terms that have had a leader. */
byte history[ENTRIES], committed;	/* The terms of the entries that anyone has applied. */
#ifdef WITHOUT_ONE_VOTE_A_TERM
byte votedFor[N];
#endif
#ifdef WITHOUT_VOTES_FOR_ONE_INCARNATION
byte underWay[N], underWayTo, underWayTerm;
#endif

#ifdef MARKS
#define END(i) (LAST_TERM(i) * (ENTRIES + 1) + disk[i].length)
byte forgotten[N];	/* The mark's end, while the log is behind it. */
byte forgetful[N];	/* A candidate's voters that once had more than it has. */
hidden byte markedTerm, satisfied;
#endif

hidden byte k, m, counted[4], agrees;

inline countFromZero() { EACH(k, 4) { counted[k] = 0 } }
#define PLAIN_MAJORITY (N - counted[ABSENT] >= MAJORITY)
#ifdef WITHOUT_EMPTY
#define WITH_DATA (N - counted[ABSENT])
#else
#define WITH_DATA (counted[CONFIRMED] + counted[UNCONFIRMED])
#endif
#define QUORUM (counted[CONFIRMED] >= MAJORITY || WITH_DATA > MAJORITY || counted[ABSENT] == 0)

#ifdef MARKS
inline catchUp(i) { if :: END(i) >= forgotten[i] -> forgotten[i] = 0 :: else fi }
inline beforeRollback(i) { markedTerm = disk[i].term; if :: END(i) > forgotten[i] -> forgotten[i] = END(i) :: else fi }
inline afterRollback(i) {
#ifndef WITHOUT_MARKED_TERMS
	disk[i].term = markedTerm;
#endif
	catchUp(i)
}
#else
#define catchUp(i) skip
#define beforeRollback(i) skip
#define afterRollback(i) skip
#endif

inline follow(i) {
	memory[i].role = FOLLOWER; memory[i].rebooted = 0;
#ifdef MARKS
	forgetful[i] = 0;
#endif
	EACH(k, N) { memory[i].answered[k] = ABSENT; memory[i].match[k] = 0 }
}

inline apply(i, index) {
	assert(index <= disk[i].length);
	EACH(k, index) {
		if
		:: k == committed -> history[k] = TERM(disk[i].log[k]); committed++
		:: else -> assert(history[k] == TERM(disk[i].log[k]))	/* All apply the same entries. */
		fi
	};
	if :: index > memory[i].commit -> memory[i].commit = index :: else fi
}

inline campaign(i) {
	follow(i);
	disk[i].term++; memory[i].role = CANDIDATE;
#ifdef WITHOUT_VOTES_FOR_ONE_INCARNATION
	if
	:: underWayTo == i && underWayTerm == disk[i].term -> EACH(k, N) { memory[i].answered[k] = underWay[k] }
	:: else
	fi;
#endif
#ifdef WITHOUT_ONE_VOTE_A_TERM
	votedFor[i] = i;
#endif
#ifdef MARKS
	forgetful[i] = (forgotten[i] > END(i)) << i;
#endif
	memory[i].answered[i] = memory[i].recoveryState
}

/*
 * A vote is given only as the term rises, so not even the same candidate gets
 * a second one: it may have forgotten that it already led this term.
 */
#ifdef WITHOUT_ONE_VOTE_A_TERM
#define MAY_VOTE(i, j) (disk[j].term < disk[i].term || disk[j].term == disk[i].term && \
	votedFor[j] == i && memory[i].answered[j] == ABSENT)
#else
#define MAY_VOTE(i, j) (disk[j].term < disk[i].term)
#endif

inline askForVote(i, j) {
	follow(j);
	disk[j].term = disk[i].term;
#ifdef WITHOUT_ONE_VOTE_A_TERM
	votedFor[j] = NOBODY;
#endif
	if
	:: LAST_TERM(i) > LAST_TERM(j) || LAST_TERM(i) == LAST_TERM(j) && disk[i].length >= disk[j].length ->
#ifdef WITHOUT_ONE_VOTE_A_TERM
		votedFor[j] = i;
#endif
#ifdef MARKS
		forgetful[i] = forgetful[i] | (forgotten[j] > END(i)) << j;
#endif
		memory[i].answered[j] = memory[j].recoveryState
	:: else
	fi
}

inline countVotes(i) {
	countFromZero();
	EACH(k, N) { counted[memory[i].answered[k]]++ };
#ifdef MARKS
	satisfied = 0;
	EACH(k, N) { satisfied = satisfied + (memory[i].answered[k] != ABSENT && !HAS(forgetful[i], k)) };
#endif
	if
#ifdef WITHOUT_RULE_FOR_VOTES
	:: PLAIN_MAJORITY ->
#elif defined(MARKS) && !defined(WITHOUT_MARKED_ENDS)
	:: QUORUM && (counted[CONFIRMED] >= MAJORITY || satisfied >= MAJORITY) ->
#else
	:: QUORUM ->
#endif
		assert(!HAS(elected, disk[i].term));	/* One leader a term. */
		elected = elected | BIT(disk[i].term);
		follow(i); memory[i].role = LEADER
	:: else
	fi
}

/* The entry carries every nonce that is waited for; the model does not track who has heard of them. */
inline propose(i) {
	m = disk[i].term << N;
	EACH(k, N) { m = m | (memory[k].recoveryState != CONFIRMED) << k };
	disk[i].log[disk[i].length] = m; disk[i].length++;
	catchUp(i)
}

inline replicate(i, j) {
	if
	:: HAS(memory[i].rebooted, j) ->
#ifdef WITHOUT_FORGETTING_MATCH
		/* A heartbeat tells a follower to apply what it is thought to have. */
		m = (memory[i].match[j] < memory[i].commit -> memory[i].match[j] : memory[i].commit);
		apply(j, m)
#else
		follow(i)	/* The leader sees a new incarnation, and needs a new term. */
#endif
	:: else ->
		follow(j);
#ifdef WITHOUT_ONE_VOTE_A_TERM
		if :: disk[j].term < disk[i].term -> votedFor[j] = NOBODY :: else fi;
#endif
		disk[j].term = disk[i].term;
		agrees = true;
		EACH(k, disk[i].length) { agrees = agrees && TERM(disk[j].log[k]) == TERM(disk[i].log[k]) };
		if
		:: agrees
		:: else -> EACH(k, ENTRIES) { disk[j].log[k] = disk[i].log[k] }; disk[j].length = disk[i].length
		fi;
		catchUp(j);
		apply(j, memory[i].commit);
		memory[i].match[j] = disk[i].length; memory[i].answered[j] = memory[j].recoveryState
	fi
}

inline advanceCommit(i) {
	EACH(m, disk[i].length) {
		countFromZero();
		EACH(k, N) {
			counted[(k == i -> memory[i].recoveryState : (memory[i].match[k] > m -> memory[i].answered[k] : ABSENT))]++
		};
		if
#ifdef WITHOUT_RULE_FOR_APPENDS
		:: PLAIN_MAJORITY && TERM(disk[i].log[m]) == disk[i].term -> apply(i, m + 1)
#else
		:: QUORUM && TERM(disk[i].log[m]) == disk[i].term -> apply(i, m + 1)
#endif
		:: else
		fi
	}
}

/* Whoever knows no later term would acknowledge a read. It must miss nothing. */
inline read(i) {
	countFromZero();
	EACH(k, N) { counted[(disk[k].term <= disk[i].term -> memory[k].recoveryState : ABSENT)]++ };
#ifdef WITHOUT_RULE_FOR_READS
	assert(!PLAIN_MAJORITY || memory[i].commit == committed)
#else
	assert(!QUORUM || memory[i].commit == committed)
#endif
}

inline confirm(i) {
	EACH(k, memory[i].commit) {
		if
#ifdef WITHOUT_NONCE
		:: true ->
#else
		:: HAS(disk[i].log[k], i) ->
#endif
			memory[i].recoveryState = CONFIRMED; stale = stale & ~BIT(i)
#ifndef WITHOUT_NONCE
		:: else
#endif
		fi
	}
}

inline restart(i, newRecoveryState) {
#ifdef WITHOUT_VOTES_FOR_ONE_INCARNATION
	if
	:: memory[i].role == CANDIDATE ->
		underWayTo = i; underWayTerm = campaigned;
		EACH(k, N) { underWay[k] = memory[i].answered[k] }
	:: else
	fi;
#endif
	follow(i);
	memory[i].commit = 0; memory[i].recoveryState = newRecoveryState;
	EACH(m, N + 1) { EACH(k, ENTRIES) { disk[m].log[k] = disk[m].log[k] & ~BIT(i) } };
	EACH(m, N) {
		if
		:: memory[m].role == LEADER && memory[m].answered[i] != ABSENT -> memory[m].rebooted = memory[m].rebooted | BIT(i)
		:: else
		fi
	}
}

inline copyDisk(from, to) {
	disk[to].term = disk[from].term; disk[to].length = disk[from].length;
	EACH(k, ENTRIES) { disk[to].log[k] = disk[from].log[k] }
}

inline erase(i, newTerm) {
	disk[i].term = newTerm; disk[i].length = 0;
	EACH(k, ENTRIES) { disk[i].log[k] = 0 }
}

#if defined(WITHOUT_ONE_STALE_DISK) || defined(MARKS)
#define MAY_ROLL_BACK(i) (rollbacks < ROLLBACKS)
#else
#define MAY_ROLL_BACK(i) (rollbacks < ROLLBACKS && (stale & ~BIT(i)) == 0)
#endif

#define TALK(j) \
	:: d_step { j != i && memory[i].role == CANDIDATE && MAY_VOTE(i, j) -> askForVote(i, j) } \
	:: d_step { j != i && memory[i].role == LEADER && disk[j].term <= disk[i].term -> replicate(i, j) }

proctype Replica(byte i) {
#ifdef WITHOUT_VOTES_FOR_ONE_INCARNATION
	byte campaigned;
#define REMEMBER campaigned = disk[i].term
#else
#define REMEMBER skip
#endif
end:	do
	:: d_step { i < CANDIDATES && disk[i].term < TERMS -> campaign(i); REMEMBER }
	TALK(0) TALK(1) TALK(2)
#if N == 5
	TALK(3) TALK(4)
#endif
	:: d_step { memory[i].role == CANDIDATE -> countVotes(i); skip }
	:: d_step { memory[i].role == LEADER && disk[i].length < ENTRIES -> propose(i) }
	:: d_step { memory[i].role == LEADER -> advanceCommit(i); skip }
	:: d_step { memory[i].role == LEADER && memory[i].commit > 0 &&
	            TERM(disk[i].log[memory[i].commit - 1]) == disk[i].term -> read(i) }
	:: d_step { memory[i].recoveryState != CONFIRMED && memory[i].commit > 0 -> confirm(i); skip }
	/* An empty replica stays empty when it restarts. */
	:: d_step { restarts < RESTARTS && memory[i].recoveryState != EMPTY -> restarts++; restart(i, UNCONFIRMED); skip }
	/* Until the backup is first taken, it is the disk that all began with. */
	:: d_step { backupOf == NOBODY && rollbacks < ROLLBACKS && memory[i].recoveryState != EMPTY ->
		backupOf = i; copyDisk(i, BACKUP); skip
	}
	:: d_step { MAY_ROLL_BACK(i) && (backupOf == i || backupOf == NOBODY) ->
		rollbacks++; stale = stale | BIT(i);
		beforeRollback(i); copyDisk(BACKUP, i); afterRollback(i); erase(BACKUP, 1); backupOf = NOBODY; restart(i, UNCONFIRMED); skip
	}
	:: d_step { MAY_ROLL_BACK(i) && backupOf == NOBODY ->
		rollbacks++; stale = stale | BIT(i); beforeRollback(i); erase(i, 0); afterRollback(i); restart(i, EMPTY); skip
	}
	:: d_step { wipes < WIPES -> wipes++; erase(i, 0); restart(i, EMPTY); skip }
	od
}

init {
	atomic {
		memory[0].role = LEADER;
		run Replica(0); run Replica(1); run Replica(2);
#if N == 5
		run Replica(3); run Replica(4)
#endif
	}
}
