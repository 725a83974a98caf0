/*
 * Changing members, one voter at a time, among old and empty disks.
 *
 * Quorums are those of comeback.pml, among the voters that a replica has
 * applied. A node that is no voter may note that it has left. Its replica may
 * then be dropped or rolled back at will, and is voteless until it is confirmed
 * and admitted again. Of all other disks, one at a time may be stale. A replica
 * that starts after a campaign is an unknown incarnation to the candidate, and
 * counts for nothing in that term until it is confirmed.
 *
 * Where the code allows less than safety needs, the model allows more. Whoever
 * is no voter is a learner; a leader makes any change, whatever the plan; a
 * replica knows at once of each commit that its log holds; and an empty disk
 * counts for as much as an old one.
 *
 * Each WITHOUT_ flag takes one rule out, and must give a counterexample.
 */

#ifndef N
#define N 4		/* Nodes. The first leads. */
#endif
#ifndef FOUNDERS
#define FOUNDERS 3	/* The others begin as learners that have caught up. */
#endif
#ifndef CANDIDATE_BITS
#define CANDIDATE_BITS 31	/* Who may campaign. */
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1	/* Of nodes that have not left. */
#endif
#ifdef WITHOUT_THREE_VOTERS
#define FEWEST 2
#endif
#ifndef FEWEST
#define FEWEST 3	/* Voters. With N, members never change. */
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define EACH(k, count) for (k : 0 .. (count) - 1)

/* Recovery states. An answer that has not come is as good as a voteless one. */
#define VOTELESS 0
#define UNCONFIRMED 1
#define CONFIRMED 2

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* An entry is its term and the voters after it. Each is also a write. The founders' is at 0. */
#define ENTRY(term, voters) ((term) << N | (voters))
#define TERM(entry) ((entry) >> N)
#define VOTERS(entry) ((entry) & (BIT(N) - 1))
#define FOUNDING ENTRY(1, BIT(FOUNDERS) - 1)
#define LAST(i) disk[i].log[disk[i].last]

typedef Disk { byte term = 1; byte last; byte log[ENTRIES + 1] };
Disk disk[N];

typedef Memory {
	byte recoveryState = CONFIRMED;
	byte role;
	byte voters;		/* As a candidate or leader has applied them. */
	byte commit;		/* The last entry that it committed in its own term. */
	byte answered[N];	/* The recovery state in each vote, or in each acknowledgement beyond that entry. */
	byte match[N];
	byte unknownIncarnations		/* Who has started anew since it campaigned. */
};
Memory memory[N];

/* Whose present nonce each entry carries. */
byte nonces[TERMS * ENTRIES];
#define NONCES(term, index) nonces[((term) - 1) * ENTRIES + (index) - 1]

byte stale, rollbacks;
byte elected = BIT(1);			/* Terms that have had a leader. */
byte history[ENTRIES + 1], committed;	/* What clients were told is saved. */
#define HOLDS_COMMITTED(i, index) ((index) <= committed && disk[i].log[index] == history[index])

hidden byte k, m, counted[3], changes, confirms;

/* What j's vote or answer is worth to i. */
#define UNLESS_UNKNOWN_INCARNATION(j, i, worth) (HAS(memory[i].unknownIncarnations, j) -> VOTELESS : worth)
#ifdef WITHOUT_UNKNOWN_INCARNATIONS_VOTES
#define VOTE(j, i) memory[j].recoveryState
#else
#define VOTE(j, i) UNLESS_UNKNOWN_INCARNATION(j, i, memory[j].recoveryState)
#endif
#ifdef WITHOUT_VOTELESS_ANSWERS
#define WORTH(j) OWN(j)
#else
#define WORTH(j) memory[j].recoveryState
#endif
#ifdef WITHOUT_UNKNOWN_INCARNATIONS_ANSWERS
#define ANSWER(j, i) WORTH(j)
#else
#define ANSWER(j, i) UNLESS_UNKNOWN_INCARNATION(j, i, WORTH(j))
#endif

/* A leader counts itself even if it is voteless. The others' recovery state is an expression in k. */
#define OWN(i) (memory[i].recoveryState == VOTELESS -> UNCONFIRMED : memory[i].recoveryState)
#define COUNT(i, recoveryStateOfK) \
	EACH(k, 3) { counted[k] = 0 }; \
	EACH(k, N) { if :: HAS(memory[i].voters, k) -> counted[(k == i -> OWN(i) : recoveryStateOfK)]++ :: else fi }
#define MAJORITY(i) (SIZE(memory[i].voters) / 2 + 1)
#define QUORUM(i) (counted[CONFIRMED] >= MAJORITY(i) || \
	counted[CONFIRMED] + counted[UNCONFIRMED] > MAJORITY(i) || counted[VOTELESS] == 0)

inline forgetAnswer(i, j) { memory[i].answered[j] = VOTELESS; memory[i].match[j] = 0 }
inline forgetNonce(i) { EACH(k, TERMS * ENTRIES) { nonces[k] = nonces[k] & ~BIT(i) } }

inline follow(i) {
	memory[i].role = FOLLOWER; memory[i].voters = 0; memory[i].commit = 0; memory[i].unknownIncarnations = 0;
	EACH(k, N) { forgetAnswer(i, k) }
}

#define WOULD_VOTE(j, i, inTerm) (memory[j].recoveryState != VOTELESS && disk[j].term < inTerm && \
	(TERM(LAST(i)) > TERM(LAST(j)) || TERM(LAST(i)) == TERM(LAST(j)) && disk[i].last >= disk[j].last))

inline vote(j, i) {
	printf("%d votes for %d in term %d, among the voters %x\n", j, i, disk[i].term, memory[i].voters);
	follow(j); disk[j].term = disk[i].term;
	memory[i].answered[j] = VOTE(j, i);
	COUNT(i, memory[i].answered[k]);
	if
#ifdef WITHOUT_VOTELESS_CANDIDATES
	:: QUORUM(i) ->
#else
	:: QUORUM(i) && memory[i].recoveryState != VOTELESS ->
#endif
		assert(!HAS(elected, disk[i].term));	/* One leader a term. */
		elected = elected | BIT(disk[i].term);
		memory[i].role = LEADER;
		EACH(k, N) { forgetAnswer(i, k) }
	:: else
	fi
}

/*
 * A candidate has applied every change that it knows to be committed. An entry
 * comes with its leader's commit index and is written with it, so whoever holds
 * a change knows of all that were committed when that was proposed.
 */
#ifdef WITHOUT_COMMIT_INDEX_ON_DISK
#define KNOWS_ENOUGH(known) true
#else
#define KNOWS_ENOUGH(known) (changes <= 1 || known == committed)
#endif

/* A campaign matters to nobody before its first vote, so it begins with that. */
inline campaign(i, newTerm, known, j) {
	changes = 0;
	for (k : known + 1 .. disk[i].last) { changes = changes + (VOTERS(disk[i].log[k]) != VOTERS(disk[i].log[k - 1])) };
	if
	:: HOLDS_COMMITTED(i, known) && KNOWS_ENOUGH(known) && HAS(disk[i].log[known], i) && HAS(disk[i].log[known], j) ->
		follow(i); disk[i].term = newTerm; memory[i].role = CANDIDATE; memory[i].voters = VOTERS(disk[i].log[known]);
		vote(j, i)
	:: else
	fi
}

/* The entry carries every nonce that is waited for. */
inline propose(i, newVoters) {
	m = ENTRY(disk[i].term, newVoters);
	disk[i].last++; LAST(i) = m;
	printf("%d proposes entry %d, after which the voters are %x\n", i, disk[i].last, VOTERS(m));
	m = 0;
	EACH(k, N) { m = m | (memory[k].recoveryState != CONFIRMED) << k };
	NONCES(disk[i].term, disk[i].last) = m
}

/* The first leader is established by the founding entry. */
#define ESTABLISHED(i) (memory[i].role == LEADER && TERM(disk[i].log[memory[i].commit]) == disk[i].term)
#ifdef WITHOUT_ONE_CHANGE_AT_A_TIME
#define NO_CHANGE_PENDING(i) true
#else
#define NO_CHANGE_PENDING(i) (memory[i].voters == VOTERS(LAST(i)))
#endif
#define MAY_CHANGE(i, j) (ESTABLISHED(i) && NO_CHANGE_PENDING(i) && disk[i].last < ENTRIES && \
	(HAS(LAST(i), j) -> SIZE(VOTERS(LAST(i))) > FEWEST : memory[j].recoveryState != VOTELESS))

/* A node that had left has the roster admit it once it is confirmed. */
inline confirmAll() {
	EACH(m, N) {
		confirms = false;
		for (k : 1 .. disk[m].last) { confirms = confirms || HOLDS_COMMITTED(m, k) && HAS(NONCES(TERM(history[k]), k), m) };
		if
		:: confirms ->
			printf("%d is confirmed\n", m); memory[m].recoveryState = CONFIRMED; stale = stale & ~BIT(m); forgetNonce(m);
			EACH(k, N) { memory[k].unknownIncarnations = memory[k].unknownIncarnations & ~BIT(m) }
		:: else
		fi
	}
}

inline advanceCommit(i) {
	for (m : memory[i].commit + 1 .. disk[i].last) {
		COUNT(i, (memory[i].match[k] >= m -> memory[i].answered[k] : VOTELESS));
		if :: QUORUM(i) && TERM(disk[i].log[m]) == disk[i].term -> memory[i].commit = m :: else fi
	};
	for (k : 1 .. memory[i].commit) {
		if
		:: k > committed -> printf("entry %d is saved\n", k); history[k] = disk[i].log[k]; committed++
		:: else -> assert(history[k] == disk[i].log[k])	/* No saved write is replaced. */
		fi
	};
	EACH(k, N) {
		if :: memory[i].match[k] <= memory[i].commit || memory[i].answered[k] == VOTELESS -> forgetAnswer(i, k) :: else fi
	};
	confirmAll()
}

inline replicate(i, j) {
	printf("%d sends its log to %d\n", i, j);
	follow(j); disk[j].term = disk[i].term;
	if
	:: disk[j].log[disk[i].last] != LAST(i) ->
		EACH(k, ENTRIES + 1) { disk[j].log[k] = disk[i].log[k] }; disk[j].last = disk[i].last
	:: else
	fi;
	memory[i].match[j] = disk[i].last; memory[i].answered[j] = ANSWER(j, i);
	advanceCommit(i)
}

/* A change takes effect when it is applied, which may be long after its commit. */
#define COMMITTED_VOTERS(i) VOTERS(disk[i].log[memory[i].commit])
inline applyChange(i) {
	memory[i].voters = COMMITTED_VOTERS(i);
	printf("%d applies the voters %x\n", i, memory[i].voters);
	if :: HAS(memory[i].voters, i) -> advanceCommit(i) :: else -> follow(i) fi
}

/* A leader that lacks a saved write must find no quorum among those that know no later term. */
inline read(i) {
	COUNT(i, (disk[k].term <= disk[i].term -> ANSWER(k, i) : VOTELESS));
	assert(!QUORUM(i))
}

/* The replica starts anew with the beginning of its log, and the lowest term that goes with that. */
inline goBack(i, index, newRecoveryState) {
	printf("%d goes back to entry %d, with recovery state %d\n", i, index, newRecoveryState);
	follow(i); forgetNonce(i);
	memory[i].recoveryState = newRecoveryState;
	EACH(k, N) { memory[k].unknownIncarnations = memory[k].unknownIncarnations | (memory[k].role != FOLLOWER) << i };
	disk[i].last = index; disk[i].term = TERM(LAST(i));
	for (k : index + 1 .. ENTRIES) { disk[i].log[k] = 0 }
}

/* A disk counts as stale until it is confirmed or has left. */
#ifdef WITHOUT_ONE_STALE_DISK
#define MAY_ROLL_BACK(i) (rollbacks < ROLLBACKS)
#else
#define MAY_ROLL_BACK(i) (rollbacks < ROLLBACKS && (stale & ~BIT(i)) == 0)
#endif
inline rollBack(i, index) { rollbacks++; stale = stale | BIT(i); goBack(i, index, UNCONFIRMED) }

#define MAY_LEAVE(i) !HAS(history[committed], i)
inline leave(i) { printf("%d leaves\n", i); stale = stale & ~BIT(i) }

/* The recovery state of a node that has left, when it comes back with less than it had. */
#ifdef WITHOUT_VOTELESS_OLD_DISKS
#define FORMER(index) (index == 0 -> VOTELESS : UNCONFIRMED)
#else
#define FORMER(index) VOTELESS
#endif

#define TALK(j) \
	:: atomic { j != i && HAS(CANDIDATE_BITS, i) && disk[i].term < TERMS && WOULD_VOTE(j, i, TERMS) -> \
		select (someTerm : (disk[i].term > disk[j].term -> disk[i].term : disk[j].term) + 1 .. TERMS); \
		select (someIndex : 0 .. disk[i].last); \
		d_step { campaign(i, someTerm, someIndex, j); someTerm = 0; someIndex = 0 } \
	} \
	:: d_step { j != i && memory[i].role == CANDIDATE && HAS(memory[i].voters, j) && WOULD_VOTE(j, i, disk[i].term) -> vote(j, i) } \
	:: d_step { j != i && memory[i].role == LEADER && disk[j].term <= disk[i].term -> replicate(i, j); skip } \
	:: d_step { j != i && MAY_CHANGE(i, j) -> propose(i, VOTERS(LAST(i)) ^ BIT(j)) }

proctype Replica(byte i) {
	byte someTerm, someIndex;
end:	do
	TALK(0) TALK(1) TALK(2) TALK(3)
#if N == 5
	TALK(4)
#endif
	:: d_step { memory[i].role == LEADER && disk[i].last < ENTRIES -> propose(i, VOTERS(LAST(i))) }
	:: d_step { ESTABLISHED(i) && memory[i].voters != COMMITTED_VOTERS(i) -> applyChange(i); skip }
	:: d_step { ESTABLISHED(i) && memory[i].commit < committed -> read(i) }
	:: atomic { MAY_ROLL_BACK(i) && memory[i].recoveryState != VOTELESS ->
		select (someIndex : 0 .. disk[i].last);
		d_step { rollBack(i, someIndex); someIndex = 0 }
	}
	/* It notes that it has left, and runs on; or is dropped, or rolled back. */
	:: d_step { MAY_LEAVE(i) && HAS(stale, i) -> leave(i); memory[i].recoveryState = VOTELESS }
	:: atomic { MAY_LEAVE(i) ->
		select (someIndex : 0 .. disk[i].last);
		d_step { leave(i); goBack(i, someIndex, FORMER(someIndex)); someIndex = 0 }
	}
#ifdef WITHOUT_KEEPING_BEFORE_DROP
	/* It is dropped, and a crash takes its knowledge that it has left. */
	:: d_step { MAY_LEAVE(i) -> leave(i); goBack(i, 0, UNCONFIRMED); skip }
#endif
#ifdef WITHOUT_OWN_ADMISSION
	/* It is admitted on a leader's word, which may be about a replica that has since been dropped. */
	:: d_step { memory[i].recoveryState == VOTELESS -> printf("%d is admitted\n", i); memory[i].recoveryState = UNCONFIRMED }
#endif
	od
}

init {
	atomic {
		d_step {
			EACH(k, N) { disk[k].log[0] = FOUNDING };
			history[0] = FOUNDING;
			memory[0].role = LEADER; memory[0].voters = VOTERS(FOUNDING)
		};
		run Replica(0); run Replica(1); run Replica(2); run Replica(3);
#if N == 5
		run Replica(4)
#endif
	}
}
