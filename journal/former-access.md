# A store keeps the access of the timeline that it has witnessed

The meta machines and all stores but one go back, and the old metadata starts while that store is away. Back again, the store stopped it, but a recovery let a revoked key and a removed gateway in without asking.

There were two causes, and neither was in `lostroster.go`:

- Each start of the root group begins a timeline, whose roster skips ahead by the clock and counts as edited. So the store took it by the ordinary rule, 8 ms after its start.
- A recovery ignores any seal that is older than its own roster. Had the store kept version 13, that would have lost against 157766423249806.

| option | verdict |
|---|---|
| The store refuses such a roster | It cannot tell it from that of an ordinary restart, and needs a roster before a leader can tell it anything |
| The roster lists the versions that were skipped, so that a lost seal proves itself | It would need no question. But it changes what is applied, and needs a rule for when a gap is settled and for the keys made since. Not tried |
| **The store keeps the former access until it witnesses another timeline, and the operator decides** | Chosen. It rides in the same file and the same answer, so it adds no message, write or random draw |

After an ordinary restart or a recovery, a leader soon brings the store into the new timeline, which ends the former access. A store that objects stays where it is, and so keeps it, through restarts too.
A former seal is never believed by itself, as a store that lies could hand back any old one, and end all keys made since.

A store that took a revocation's roster but had not been told of that entry needs [the skipped versions](bugs/recovery-forgets-a-roster-that-was-never-witnessed.md) too. A running gateway keeps nothing: it follows an unnoticed rollback.
