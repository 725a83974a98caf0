# A 412 that binds

**The problem.** An append with `Quarry-If-Size` lay in a paused gateway. Its repeat got 412 from another, the file grew to that size, and the first attempt landed:
12 times in 12 tries. The client had been told that nothing changed. A shard kept a refusal only for one attempt of a batch, and the simulation's model allowed the late landing on purpose.

| option | verdict |
|---|---|
| Let every refusal use up the key | Breaks programs that repeat after a 404 or with a new size, which the API has promised |
| Keep the 412 under the key and the fingerprint | Needs no new field. But a copy's fingerprint has its source's bytes, which differ between attempts, and a completion's has no conditions |
| Keep it under the key, the name and a hash of the stated conditions | **Chosen.** The gateway sends the hash, since a shard never sees a rename's conditions on its destination, or a copy's on its source |

Refusals have had an index of their own. A plain append has no hash, so it looks nothing up and stores nothing more.

**What it had to reach.**

- A name can lead to another shard by the time of the late attempt, so the look into previous shards finds refusals too. So does the look that a slow body makes every 30 s, as it can outlast the receipt.
- A rename that has begun is checked again at its decision.
- The S3 door refuses a copy for its source's conditions without any commit. It now first sends a put whose conditions nothing meets.
- All completions of one upload share a key. Binding that would refuse an honest second call after the object was deleted, so the client's own id goes into the hash, and without one nothing binds.
- The root group keeps the failure of `If-Match` on a bucket's rules.

**The trap.** In a batch, an append's `Quarry-If-Size` may count on the one before it. If that is turned away for a moment, the gateway used to ignore the second one's refusal and send both again.
A kept refusal would have made that final. So the shard gives the second append the first one's answer.

**Not bound.** A 404, or a link's 409, binds nothing, and only [stops earlier attempts](one-age-for-a-request.md#a-refusal-is-a-later-write). Nor does a 412 bind through a gateway that has yet to hear of version 11.
