# Two stale disks in turn, and a node that sleeps

**The problem.** A quorum bears one stale disk, but a candidate or leader that is paused collects its quorum over any length of time. [The model](model-of-members.md)
had shown one that hears a stale disk, sleeps while that catches up, and then hears a second. We had added an assumption to the guarantees, and never played it.

**It was real.** `internal/raftgroup/paused_test.go` plays three stories on five real replicas. Each failed on all 12 seeds.

| the sleeper is | what happened |
|---|---|
| a candidate | it led a term that had had a leader, and the second disk applied its command in the place of a saved one |
| a replaced leader, asked to write | it acknowledged a write that the group did not have |
| a replaced leader, asked to read | it answered without three saved writes |

The leader's stories need no late message: only two pauses, and a cut. No seed had met any of the three.

## Remedies

Only the last was built. The others fell on paper.

| | verdict |
|---|---|
| answers lapse after a time | a machine can be frozen with its clocks |
| a quorum counts one unconfirmed replica at most | after a power cut all are unconfirmed |
| a second round, begun when all votes are in hand, in which the same boots affirm them | shows that the voters were running at one moment. But it is a new message, and would be needed for commits and reads too |
| an answer counts only for entries and reads that began after its boot was first heard | the library stops sending to a follower whose answers are kept from it, so behind a long uncommitted tail it may never get such an entry |
| **an unconfirmed boot counts in a term only if the candidate had heard of it before it campaigned** | chosen |

The pre-vote is already a first round, and the vote a second. A candidate copies the boots that it has heard of; any other is a *stranger* for that term,
until it is confirmed by a quorum without it. All that are no strangers were running when the campaign began, and answered later. A disk is stale from its
boot until it is confirmed, so any two that answered from stale disks had them at once. One rule covers votes, appends and reads, with no new message and nothing on disk.

## The price

A stranger that is needed costs one more election. So that it does not also cost a timeout, a candidate that gets a stranger's vote campaigns again within
0.5 s, and a leader that has a quorum only with a stranger does so at its next tick. Simulated time from the last start until all have caught up, over 300 seeds:

| started together | median before | after | longest before | after |
|---|---|---|---|---|
| all of three | 0.31 s | 0.31 s | 0.52 s | 0.52 s |
| all of five | 0.23 s | 0.24 s | 0.52 s | 0.52 s |
| all of five, up to 0.3 s apart | 0.17 s | 0.17 s | 0.60 s | 0.80 s |
| one follower of three | 0.25 s | 0.25 s | 0.26 s | 0.26 s |
| both followers of three | 0.21 s | **0.61 s** | 1.66 s | 1.66 s |
| three followers of five | 0.17 s | **0.56 s** | 1.36 s | 1.36 s |

In the last two the leader campaigns as soon as it hears the first new boot, and the next is a stranger.

## In the models

`members.pml` has the rule in place of the assumption, and holds. Without it for votes, four nodes give a counterexample; without it for answers they gave none, so a run
with five was added. Held answers to reads are in no model, only in the test.

- With the rule, `comeback.pml` held for three replicas, at 31 million states instead of 22, and ran out of its 4 GB for five. It stays without the rule, and so allows more than the code does.
- `WITHOUT_VOTELESS_ANSWERS` no longer broke, even with two elections or two rollbacks: its story needs strangers' answers. Letting only the former member's
  count was not enough either, so the variant now runs where strangers' answers count. The code keeps both, as a longer story may need each, and a new test has a voteless replica that is no stranger.
