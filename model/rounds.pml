/*
 * Rounds: many reads share one question to the followers and the stores, and many
 * writes share one check of the time.
 *
 * One node believes that it leads two groups, each with two followers and three stores.
 * Either group may have gone on without it: under another leader, which the followers
 * know, or in a history from which all its machines have been taken back, which only the
 * stores know. The node may also have been paused, so that its clock is behind.
 *
 * Questions take time on their way out and back, and two may be under way.
 *
 * Each WITHOUT_ flag takes one rule out, and must give a counterexample.
 */

#define GROUPS 2
#define FOLLOWERS 3	/* Sets of peers are bits. */
#define STORES 28
#define TWO(set) (((set) & ((set) - 1)) != 0)

mtype = { absent, waiting, begun, done };

#ifndef TIME

#define READS 2

/* The peers that know of a change which this node lacks. A client has heard of it once there are any. */
byte knowing[GROUPS];

typedef Read { mtype state = absent; bit group; bit round; bool mustSee }
Read read[READS];

/* A round names some groups. Each peer answers once, for each of those, whether the node is current. */
typedef Round { byte named; byte answered; byte agreed[GROUPS] }
Round round[2];
byte rounds;

#ifdef WITHOUT_NAMING_THE_GROUP
#define AGREED(r) (round[read[r].round].agreed[0] | round[read[r].round].agreed[1])
#else
#define AGREED(r) round[read[r].round].agreed[read[r].group]
#endif
#ifdef WITHOUT_ASKING_FOLLOWERS
#define FOLLOWERS_AGREE(r) true
#else
#define FOLLOWERS_AGREE(r) (AGREED(r) & FOLLOWERS)
#endif
#ifdef WITHOUT_ASKING_STORES
#define STORES_AGREE(r) true
#else
#define STORES_AGREE(r) TWO(AGREED(r) & STORES)
#endif

active [GROUPS] proctype Elsewhere() {
	if
	:: knowing[_pid] = FOLLOWERS	/* A change that needs no witness. */
	:: knowing[_pid] = 12
	:: knowing[_pid] = 24
	fi
}

inline arrive(r) {
	if :: read[r].group = 0 :: read[r].group = 1 fi;
	read[r].mustSee = knowing[read[r].group] != 0;
	read[r].state = waiting;
#ifdef WITHOUT_LEAVING_AFTER_THE_READ
	if
	:: rounds > 0 && round[rounds - 1].named >> read[r].group & 1 -> read[r].round = rounds - 1; read[r].state = begun
	:: else
	fi
#endif
}

inline take(r) {
	if
	:: read[r].state == waiting -> read[r].state = begun; read[r].round = rounds; round[rounds].named = round[rounds].named | 1 << read[r].group
	:: else
	fi
}

inline judge(n, g, peer) {
	round[n].agreed[g] = round[n].agreed[g] | (round[n].named >> g & 1 && !(knowing[g] & peer) -> peer : 0)
}

#define ANSWER(n, peer) d_step { n < rounds && !(round[n].answered & peer) -> round[n].answered = round[n].answered | peer; judge(n, 0, peer); judge(n, 1, peer) }
#define ANSWERS(n) ANSWER(n, 1) :: ANSWER(n, 2) :: ANSWER(n, 4) :: ANSWER(n, 8) :: ANSWER(n, 16)
#define SERVE(r) d_step { read[r].state == begun && FOLLOWERS_AGREE(r) && STORES_AGREE(r) -> assert(!read[r].mustSee); read[r].state = done }

active proctype Leader() {
	do
	:: atomic { read[0].state == absent -> arrive(0) }
	:: atomic { read[0].state != absent && read[1].state == absent -> arrive(1) }
	:: d_step { rounds < 2 && (read[0].state == waiting || read[1].state == waiting) -> take(0); take(1); rounds++ }
	:: ANSWERS(0)
	:: ANSWERS(1)
	:: SERVE(0)
	:: SERVE(1)
	od
}

#else

#define CHECKS 2
#define PEERS 4
#ifdef JITTER
#define PAUSES 1
#else
#define PAUSES 2
#endif

/*
 * Here the group has four followers. The node's own clock stands at zero, and that of follower 0 may too. A write is in time
 * if the node has heard, since its request, from as many right clocks as any majority must have. What it makes of those is left out.
 */
byte now, heard[PEERS];	/* The true time, and the latest that each follower has told. */
bit wrongClock;

/* A write's check is the one that was forming when its notice came, or else when it came itself. */
typedef Write { mtype state = absent; byte sentAt; byte check }
Write write[2];

/*
 * Every follower is asked, and any may be slow or lose a question. An answer has the time of the follower that gives it.
 * The node remembers only the latest check that each has answered, so a later answer serves an earlier check too.
 */
byte asked, answered[PEERS];
typedef Answer { byte check; byte time }
Answer onItsWay[PEERS];

#ifdef WITHOUT_CHECK_AFTER_THE_NOTICE
#define JOINED (asked > 0 -> asked : 1)
#else
#define JOINED (asked + 1)
#endif
#ifdef WITHOUT_LATEST_CHECK_FOR_AN_ENTRY
#define SHARED (write[0].check < write[1].check -> write[0].check : write[1].check)
#else
#define SHARED (write[0].check > write[1].check -> write[0].check : write[1].check)
#endif
#define REACHED(times, least) ((times[0] >= least) + (times[1] >= least) + (times[2] >= least) + (times[3] >= least))
#if defined(WITHOUT_ANSWER_BEFORE_THE_STAMP)
#define CHECKED(check) (asked >= check)
#elif defined(WITHOUT_MAJORITY_OF_ANSWERS)
#define CHECKED(check) (REACHED(answered, check) >= 1)
#elif defined(WITHOUT_NUMBERED_ANSWERS)
#define CHECKED(check) (REACHED(answered, check) >= 1 && REACHED(answered, 1) >= 2)
#else
#define CHECKED(check) (REACHED(answered, check) >= 2)
#endif
#define IN_TIME(w) (REACHED(heard, write[w].sentAt) >= 2 - wrongClock)

#define SEND(w) d_step { write[w].state == absent -> write[w].state = waiting; write[w].sentAt = now }
#define HEAR(w) d_step { write[w].state == waiting -> write[w].state = begun; write[w].check = JOINED }
#define STAMP(w) d_step { write[w].state == begun && CHECKED(write[w].check) -> assert(IN_TIME(w)); write[w].state = done }
#define GIVE(p, n) d_step { asked >= n && answered[p] < n && !onItsWay[p].check -> onItsWay[p].check = n; onItsWay[p].time = (p == 0 && wrongClock -> 0 : now) }
#define TAKE(p) d_step { onItsWay[p].check -> answered[p] = onItsWay[p].check; heard[p] = onItsWay[p].time; onItsWay[p].check = 0; onItsWay[p].time = 0 }
#define FOLLOW(p) GIVE(p, 1) :: GIVE(p, 2) :: TAKE(p)

active proctype Leader() {
	if :: wrongClock = 0 :: wrongClock = 1 fi;
	do
	:: d_step { now < PAUSES -> now++ }	/* While the node is paused. */
	:: d_step { asked < CHECKS -> asked++ }
	:: SEND(0) :: HEAR(0) :: STAMP(0) :: FOLLOW(0) :: FOLLOW(1)
#ifdef JITTER	/* One write, and any follower may come first. Otherwise there are two writes, and two followers are silent. */
	:: FOLLOW(2) :: FOLLOW(3)
#else
	:: SEND(1) :: HEAR(1) :: STAMP(1)
	:: d_step { write[0].state == begun && write[1].state == begun && CHECKED(SHARED) ->
		assert(IN_TIME(0) && IN_TIME(1));
		write[0].state = done; write[1].state = done
	}
#endif
	od
}

#endif
