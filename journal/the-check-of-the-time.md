# The check of the time, and the waits for company

**The problem.** An append needs four round trips, and with jitter it took six. A leader asked two particular followers for the time. If either was late, the round left without the answer,
each shard asked again through Raft, and its later entries queued behind that. Six to eight entries in ten were held so. Besides, two rounds under way are too few for a long round trip, and on real machines the gateways' grids never met.

## Why any majority will do

A leader whose machine stood still must hear a majority's clocks after a request came, or it could stamp that with an earlier time. Which followers answer does not matter, and the host always counted any.
Only the waiting was for particular ones. Nothing that decides a stamp has changed: a check is asked after its notice came, never with the entry's own round, and the host still refuses a number that no majority has reached.

`model/rounds.pml` now has four followers that answer in any order, one of them with a wrong clock. It fails without a majority, and if an answer to an earlier question counts.
`TestSuspendedLeaders` has jitter, wrong clocks, and suspensions that are too short for an election. A planted bug by which any earlier check serves was caught within eight seeds.

## What was built, and what each part gains

Most figures are from the simulated cluster of `test/rig`, in the production shape, with a delay and an exponential jitter on each way. Computing takes no time there and the client's round trip is missing, so they count waits alone, and repeat exactly.
Unless it says otherwise, the round trip is 3 ms and 4 ms of jitter, at 6,000 appends a second. Times are the median and the p99, in ms.

| step | before | after |
|---|---|---|
| Any majority answers, and a commit stays behind until its check is answered. It is given up after four measured round trips and 10 ms. A round more may be under way for each 1.5 ms of that round trip | 50; 71, and 963 entries held a second | 35; 48, and none |
| Of that, the further rounds alone, on real processes | 49; 78, and 50; 88 | 43; 64, and 43; 67 |
| While checks take under 1.5 ms, a bare majority is asked, and the others only after that time. Messages a second on loopback, at 1,000 appends | 28,500, and 23,900 before the first step | 24,100 |
| A beat's commits wait for each other for half a beat, not 1.5 ms | 427 rounds a second, 35.7; 50.6 | 364, and 35.5; 50.0 |
| Six calls to a witness under way, not three. At a round trip of 20 ms | 67.6 | 65.9 |
| Many reads are counted by the beat, not by the round. Reads of 1,600 that asked alone | 206 | under 100 |
| The grid lies on the clock of the first shard's leader. Entries of a shard in 60 beats, with four clocks that differ | 123 | under 70 |

| all of it, with the witnesses' measured hedges | 50178bdc | now |
|---|---|---|
| 3 ms and 4 ms of jitter, three seeds | 50.3; 71, 48.9; 70, 48.9; 71 | 35.4; 50, 35.3; 53, 35.5; 52 |
| the same at 500 a second | 35.7; 54 | 32.5; 48 |
| 2.5 ms and 0.5 ms, at 12,000 | 14.9; 18.6 | 14.8; 18.2 |
| 3 ms, and 20 ms, without jitter | 12.6; 16, and 67.6; 90 | 12.4; 15, and 66.1; 76 |
| loopback, at 1,000 and at 12,000 | 4.6; 8.0, and 4.3; 6.3 | 4.5; 7.7, and 4.3; 6.4 |

The median's slope is 3.2, or 4.2 with the client's round trip. **It was that before, too:** without jitter, and on cores that are free, the old check is seldom late. The slope of 6.1 probably came from the jitter that busy cores add. No quiet machine was free to measure the new slope on real processes.

**The grid.** Traces of a real cell showed the gateways' clocks up to 25 ms apart, on a grid of 5 ms. A leader now tells its clock with each round's answer, and a gateway takes the least offset of the last two seconds.
The stamps in the answers would have needed no new field. But they include the wait for company, so an early gateway would leave ever earlier.

## On real machines

One cell on busy hosts took 50,000 appends a second for 150 s, while the clock set four switches anew every three seconds. These are each switch's mean effects, around a median of 40 ms and a p99 of 90.
The sixteen settings' medians lay between 30 and 53 ms, so 2 ms is noise.

| switch | median | p99 | the leader's writes a second | |
|---|--:|--:|--:|---|
| the grid on the leader's clock | -2.0 | -22 | -20 | kept |
| a grid of 2.5 ms, not 5 | +6.8 | +14 | +4,630 | |
| a wait for company of 0.75 ms, not half a beat | +1.3 | -6 | +410 | |
| a sixth witness from the start | -1.7 | +2 | +230 | |

*Wrong guesses:* that a finer grid would gain the 1.25 ms that it saves in waiting, and that a common grid would halve the rounds. On those hosts the stores' times spread each beat over the whole grid again.

## What lost

| option | numbers | why not |
|---|---|---|
| [Checks that ride on an earlier round](checks-that-ride.patch), answered by its acknowledgements | 33.3; 46 against 33.9; 48, and 15 % fewer messages | Where a beat has one round, a check would wait up to a beat for it. It also rests on echoes of the monotonic clock, which no model has. The patch is a sketch on 4b163666 |
| A check for each notice | 34.7 against 33.9 | More messages on a link delay each other |
| Six batches at the stores, not three; sixteen commits under way, not eight | nothing, but 1.3 ms at a round trip of 20 ms | A worker that is seldom needed must first open a slab, and slow disks would get twice the syncs |
| One or two spare witnesses from the start | 34.0; 47 and 33.3; 47, against 35.6; 50 | 17 and 35 % more updates, for no gain on a calm network |
| An answer for each shard; one call for all stragglers | In a real cell's traces a call waited 0.4 ms for its slowest shard, and the slowest 1 % waited 6 of their 36 ms. Nine calls a second were repeated | Little to gain. With jitter, repeats fell from 174 a second to under 10 by the first step |

## What stands in the way

The aim under jitter was 55 % of the median and the p99. The waits alone fell to 72 %, and real processes to about 62 % with the first step and entries sent once. The 35.4 ms that are left:

| gather | stage | to the leader and back | round | log | witness |
|--:|--:|--:|--:|--:|--:|
| 2.4 | 9.8 | 8.3 | 2.5 | 10.3 | 2.5 |

A round trip has a mean of 7 ms there. Staging waits for the slowest of three, and the panel for the slowest of five. A link keeps its order, so one late message holds up those behind it, and the log's first two of four take 10 ms.
Only 4.9 ms are waits for company, and shorter ones cost more than they gain. More would take [the first three of four stores](first-three-of-four.patch), or one round of syncs.

## Every run on real processes

Nineteen nodes and the driver shared eight cores, which 20,000 appends a second nearly fill. Other work often ran on the same cores, so **only runs with a load under about 50 say anything.** Most lasted 6 s.
The old builds were held to one leader, and "all" was not. The host stole at most 0.1 cores, but up to 4.3 in the last runs on loopback. No answer was wrong.

| round trip; jitter | a second | build | median; p99 (the machine's load) |
|---|--:|---|---|
| 3; 4 | 20,000 | 50178bdc | 729; 848 (73) |
| 3; 4 | 20,000 | the first prototype | 76; 136 (54) · 1,073; 1,286 (45) |
| 3; 4 | 20,000 | the check, as built | 48; 82 (26) |
| 3; 4 | 20,000 | … with wide windows | 469; 725 (26) |
| 3; 4 | 20,000 | … and two spare witnesses | 1,352; 1,606 (37) |
| 3; 4 | 10,000 | 50178bdc | 69; 111 (19) · 885; 1,180 (140) · 150; 264 (161) · 69; 108 (109) |
| 3; 4 | 10,000 | the check, and entries sent once | 44; 66 (15) · 43; 64 (43) · 43; 67 (45) |
| 3; 4 | 10,000 | … with wide windows | 47; 81 (24) |
| 3; 4 | 10,000 | … and two spare witnesses | 53; 99 (31) |
| 3; 4 | 10,000 | … but two rounds under way | 49; 78 (30) · 50; 88 (51) |
| 3; 4 | 10,000 | … but a round more for each 3 ms | 45; 74 (32) · 51; 97 (54) |
| 3; 4 | 10,000 | all | 1,450; 1,868 (156) · 63; 121 (136) · 50; 88 (116) · 124; 252 (132) · 4,620; 4,882 (154) · 6,685; 7,569 (220) |
| 3; 4 | 10,000 | c42108a5 | 194; 299 (141) · 6,947; 7,635 (151) · 1,671; 1,900 (253) |
| 3; 0 | 10,000 | c42108a5 | 108; 196 (93) · 165; 305 (127) · 9,634; 11,141 (172) |
| 3; 0 | 10,000 | all | 1,614; 2,179 (121) · 100; 208 (131) · 7,209; 7,668 (201) |
| 20; 0 | 10,000 | c42108a5 | 926; 1,237 (132) · 170; 253 (126) · 9,699; 10,617 (257) |
| 20; 0 | 10,000 | all | 311; 549 (139) · 3,555; 3,719 (138) · 7,274; 7,832 (240) |
| 0; 0 | 1,000 | c42108a5 | 16; 47 (206) · 2.8; 13 (95) · 65; 210 (554) |
| 0; 0 | 1,000 | all | 4.0; 19 (171) · 49; 182 (153) · 451; 1,155 (590) |
| 0; 0 | 20,000 | c42108a5 | 27; 79 (137) · 10,813; 11,469 (300) · 10,551; 11,534 (507) |
| 0; 0 | 20,000 | all | 23; 110 (113) · 10,944; 11,207 (498) · 10,748; 11,207 (391) |
