# A comparison that is fair to the others

**Problem.** Quarry's figures beside JetStream's and Ceph's came from scripts outside the repository, so no reader could repeat them.
Those scripts compared only the files' sizes with the answers, and their rates were chosen by hand.

**What was built.** `compare/` is a module of its own. One driver treats all three systems alike, searches for the highest rate, and reads
records back byte for byte. The figures below are single runs on ten cores of a busy 32-core machine, and show only why it is built as it is.

**One file in order.** Quarry's `Producer` joins the records that wait, while the others' clients send each by itself. With only that
row, Quarry would look four times as fast as Ceph, though any Ceph user can join records too. So there is a second row, and in it the three are close:

| records a second | Quarry | JetStream | Ceph |
|---|---|---|---|
| 64 in flight | 26,200 | 19,900 | 6,500 |
| 64 joined by the writer | 33,300 | 34,800 | 31,700 |

A later run of Quarry alone gave 21,600 and 22,700, so the second row does not rank them.

**Which client for Quarry's plain appends.** The first version used the Go client for everything. At 20,000 a second its first try fell half a second
behind within the warm-up, and its second held. That looked like the storm of dials of [the benchmark's driver](benchmark-driver.md), which the
others are spared, since their few connections are open before the load. It also cost the driver 66 µs an append, so ten cores would be full at
150,000 a second. With the benchmark's own client, and connections opened ahead, the cost was 50 µs and no try fell that far behind. The ordered row
still uses the Go client, because that is what it measures.

**Two tries for a rate.** Three seconds are short enough for one slow fsync to spoil a p99, and a search never returns to a rate that failed. JetStream
failed its first try at 20,000 a second, and went on to hold 26,000. To pay for the second tries, a try ends as soon as 1 % of its expected appends have been slow.

Two tries are not always enough. In one of three runs Ceph held no rate at all, where the others gave 3,500 and 3,000. Other benchmarks were using
the same disk, which is the likely cause, but the disk was not watched during that run.
