# Leaders that fall silent

The fault runs showed writes pausing 3.0-3.3 s when a leader could not hear its peers, and once 3.03 s when one was cut
off. The guess was one cause for both: two attempts of 1.5 s at the same node. It was right for the second only.

`TestALeaderThatFallsSilentPausesWritesBriefly` makes each fault 40 times in the simulation, with a writer on each of six
shards. Median and longest pause, in seconds:

| | cut off | cannot hear |
|---|---|---|
| before | 1.67, 3.04 | 2.83, 3.32 |
| clients avoid a node that timed out, unless a replica heard it lead within 0.4 s | 1.57, 2.24 | 2.86, 4.08 |
| a leader without a quorum for 1 s names a successor, and resigns | 1.66, 2.87 | 1.43, 1.49 |
| a candidate that meets a rival tries again in 0.2-0.5 s | 1.66, 2.51 | 1.43, 1.49 |
| the first timeout at a node ends all attempts there | 1.54, 2.22 | 1.45, 1.51 |

A leader that cannot hear is still heard. It went on for 1 to 2 s until the library's quorum check deposed it, and only
then did the followers' timers of 1.1-1.5 s begin. No client could have helped that.

The third row failed the test's limit of 2.7 s. The outliers, 4.08 and 2.87, were each about one election timeout above
the rest, which suggested split votes. A shorter timer for every candidate was rejected without a
trial: a voter whose fsync is slower than that timer could never elect anyone.

The fourth row passed, but with 280 faults its longest was 2.76 s. Traces of three pauses of 2.3 s showed that split votes
were only part of it: in two, every shard had its leader after 1.4 s. So the time went in the client, at an attempt that began
late and before anyone knew of the silence. With the fifth row the longest of 280 is 2.38 s.

A leader now resigns after exactly 1 s without a quorum, where it used to after 1 to 2 s.
