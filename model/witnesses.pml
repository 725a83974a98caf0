/*
 * Witnesses: the stores keep a group whose whole machines have gone back from
 * denying a change that it has acknowledged.
 *
 * The group is one log, which may lose its end at any time. It then either restarts,
 * or resumes from memory and knows nothing of that. An entry is its stamp, which
 * is never repeated. A store has one point: an index, and the stamp there.
 *
 * Each WITHOUT_ flag takes one rule out, and must give a counterexample.
 */

#define STORES 4
#define ENTRIES 3
#define ROLLBACKS 2

#ifdef WITHOUT_TELLING_FIRST
#define TOLD 0
#elif defined(WITHOUT_MAJORITY_TOLD)
#define TOLD (STORES / 2)
#else
#define TOLD (STORES / 2 + 1)
#endif
#ifdef WITHOUT_MAJORITY_ASKED
#define ASKED 1
#else
#define ASKED (STORES / 2 + 1)
#endif

#define EACH(k, count) for (k : 0 .. (count) - 1)

byte log[ENTRIES + 1], length, stamps, rollbacks;
byte index[STORES], stamp[STORES];
bool restarted;
bool told[STORES];	/* Of the last entry. */
bool agreed[STORES];	/* Since the read or the election began. */
byte savedIndex, savedStamp;	/* The last change that was acknowledged. */
hidden byte k;

#define COUNT(set) (set[0] + set[1] + set[2] + set[3])
#define CURRENT (savedIndex <= length && log[savedIndex] == savedStamp)
#ifdef WITHOUT_STAMPS
#define HOLDS(s) (index[s] <= length)
#else
#define HOLDS(s) (index[s] <= length && log[index[s]] == stamp[s])
#endif
#ifdef WITHOUT_CHECK_BEFORE_MOVING
#define MAY_MOVE(s) (HOLDS(s) || index[s] < length)
#else
#define MAY_MOVE(s) HOLDS(s)
#endif
#ifdef WITHOUT_ASKING_IN_READS
#define MAY_READ true
#else
#define MAY_READ (COUNT(agreed) >= ASKED)
#endif

#define forget(set) EACH(k, STORES) { set[k] = false }

inline goBack() {
	log[length] = 0; length--; rollbacks++;
	forget(told); forget(agreed); skip
}

active [STORES] proctype Store() {
	do
	:: d_step { !restarted && length > 0 && MAY_MOVE(_pid) -> index[_pid] = length; stamp[_pid] = log[length]; told[_pid] = true }
	:: d_step { HOLDS(_pid) -> agreed[_pid] = true }
#ifdef WITHOUT_FSYNC
	:: d_step { index[_pid] = 0; stamp[_pid] = 0 }
#endif
	od
}

active proctype Group() {
	do
	:: d_step { !restarted && stamps < ENTRIES -> stamps++; length++; log[length] = stamps; forget(told); skip }
	:: d_step { !restarted && COUNT(told) >= TOLD -> assert(CURRENT); savedIndex = length; savedStamp = log[length]; forget(agreed); skip }
	:: d_step { !restarted && MAY_READ -> assert(CURRENT); forget(agreed); skip }
	:: d_step { restarted && COUNT(agreed) >= ASKED -> restarted = false }
	:: d_step { length > 0 && rollbacks < ROLLBACKS -> goBack(); restarted = true }
	:: d_step { length > 0 && rollbacks < ROLLBACKS -> goBack() }	/* It resumes from memory. */
	od
}
