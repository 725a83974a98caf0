# One meta node with a slow disk kept elections from ever ending

**Found by** the review of 0742b95.

**How it showed.** One meta node's fsyncs took 1.3 s or more. Whenever an election needed its vote, as after a power cut or the death
of another node, none succeeded. The status said only "electing a leader".

**Cause.** A vote leaves only after its fsync, and the election timeout was always 1.1 to 1.5 s. The candidate gave up first, and began
another term, which cost the slow voter another fsync. With a longer timeout a second cause appeared: the slow voter answers all waiting
pre-votes at the same moment, so both quick replicas became candidates, and split the vote.

**Fix.** Three rules, in `metadata/raftgroup`:

- The timeout of an election doubles with each one that has timed out, for the candidate and its voters, up to 64 times. The next commit
  resets it. Pre-votes, and the wait for a silent leader, keep the plain timeout, so an ordinary failover is as quick as before.
- A replica whose pre-vote has been waiting gives it up when it grants another's.
- A node whose log keeps a write waiting for a second says so in its messages. It is not handed any group, and hands over its own
  once the excess waits add up to a second. Otherwise
  the leaders would keep trying to give it back its shards, and each such attempt stops a shard for a second or more. The node counts
  as slow for 100 times the excess wait, and at most for two minutes after the last.

**Tests.** `TestAnElectionWaitsForASlowVoteThatItNeeds`, with fsyncs of up to 20 s, and `TestANodeWithASlowLogIsNotHandedTheLead`, both in `metadata/meta`.

**Cost.** One more field in Raft's messages. If an election fails after several have timed out, the next waits about as long as those did
together, and at most 96 s. One fsync of over two seconds moves a node's shards to the others for a while.

**What remains.** A group that needs the slow replica for its quorum goes at that disk's speed. After a power cut, writes returned within
17 s with fsyncs of 1.3 s, and within 46 s with 3 s.

**Review.** In the simulation, all three nodes were starved with pauses of up to 2 s and fsyncs of up to 4 s, with and without power cuts. Over six seeds, the longest
waits were like those of 0742b95, and with occasional slow fsyncs about 5 % fewer appends got through. One-way cuts beside a slow voter ended in an election wherever the documents promise one.
One more cost was found. A slow leader hands over even if its successor needs its vote: with fsyncs of 2 s and a cut between the other two, that stopped a shard once for 34 s, where an append had taken 6 s.
