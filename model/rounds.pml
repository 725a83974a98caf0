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

#define CHECKS 3

byte now, believed;	/* The true time, and the node's. */

/* A write's check is the one that was forming when its notice came, or else when it came itself. */
typedef Write { mtype state = absent; byte sentAt; byte check }
Write write[2];

/* An answer has the time of the follower that gives it. The node remembers only the latest check that was answered. */
byte asked, confirmed, told[CHECKS + 1];
bool given[CHECKS + 1];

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
#ifdef WITHOUT_ANSWER_BEFORE_THE_STAMP
#define CHECKED(check) (asked >= check)
#else
#define CHECKED(check) (confirmed >= check)
#endif

#define SEND(w) d_step { write[w].state == absent -> write[w].state = waiting; write[w].sentAt = now }
#define HEAR(w) d_step { write[w].state == waiting -> write[w].state = begun; write[w].check = JOINED }
#define STAMP(w) d_step { write[w].state == begun && CHECKED(write[w].check) -> assert(believed >= write[w].sentAt); write[w].state = done }
#define GIVE(n) d_step { asked >= n && !given[n] -> given[n] = true; told[n] = now }
#define TAKE(n) d_step { given[n] && confirmed < n -> confirmed = n; believed = (told[n] > believed -> told[n] : believed) }

active proctype Leader() {
	do
	:: d_step { now < 3 -> now++ }	/* While the node is paused. */
	:: SEND(0) :: SEND(1) :: HEAR(0) :: HEAR(1)
	:: d_step { asked < CHECKS -> asked++ }
	:: GIVE(1) :: GIVE(2) :: GIVE(3) :: TAKE(1) :: TAKE(2) :: TAKE(3)
	:: STAMP(0) :: STAMP(1)
	:: d_step { write[0].state == begun && write[1].state == begun && CHECKED(SHARED) ->
		assert(believed >= write[0].sentAt && believed >= write[1].sentAt);
		write[0].state = done; write[1].state = done
	}
	od
}

#endif
