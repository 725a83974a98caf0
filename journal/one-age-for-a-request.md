# One age for a request

**The problem.** A proxy keeps its connection after its client has given up. So a gateway trusted an open connection only while no step of the request took a second.
But any loop could note a step, and three that only waited did. A delete that had polled a lock for two seconds then removed 41 of 48 later appends.

| option | verdict |
|---|---|
| Delete the three calls | Not enough. Each poll is also a real commit, and so is each object of a long `DeleteObjects` |
| Allow one second in all | Not built. At a round trip of 300 ms a rename takes longer than that, so it could never rotate a busy log |
| Allow one second in all, or 32 usual commits if that is more | **Chosen.** `Ages.Held` is the time since the last byte, and no step changes it. A single step of over a second still counts |

Where commits take over 31 ms, a client behind a proxy must therefore wait for longer than a second before it gives up.
Of two renames that block each other at 600 ms a commit, the one that gives way now gets 503 beside a busy writer, and needs a repeat.

## A refusal is a later write

[A 412 binds](kept-refusals.md) its key, but a 404 must leave the key usable. So it has to stop only the attempts that began before it.

| option | verdict |
|---|---|
| A second command after each refusal | The first attempt can land in between, and each 404 takes two commits |
| Record the refused attempt in the refusal's own commit | **Chosen.** `superseded` compares it like any write's, with all that this knows of clocks. The gateway only leaves out the look for its sender, and the slack of 40 ms that writes give each other: with that, 2 of 442 attempts still landed |

A refusal that no shard has made (a missing bucket, a copy's missing source), or that another shard has made (a rename onto a retained file), is recorded by a `Recall` before it is answered.
The root group keeps a refused attempt as a subject of its key's own.

1 of 401 attempts landed all the same, an append. The likely cause is [that its gateway gave the repeat the same date](bugs/append-outlives-a-simultaneous-refusal.md).

**Not covered.** A 429 records nothing, as it must cost less than the request. Nor does an ingest into a missing bucket, or a 400 for a damaged body.
An attempt that a proxy holds back whole looks new.
