# What a leader sends

On separate machines, sending is the dearest thing that a leader does. At 50,000 appends a second, that of c42108a5 sent [1,866 bytes for each](four-round-trips.md), in 11,000 writes a second.
An entry went to the witnesses 8.7 times, where five would do, and half of the writes were for reads.

**The limit.** An entry must reach four followers and five witnesses. Of an append's 51 bytes in a row, 42 are random: its key, fingerprint, checksum and MAC.
So nine copies take 460 bytes at least, and the answers to gateways and the repacker add about 190.

## What was built

| change | why it is safe |
|---|---|
| **Each entry once.** A call has only the stamps of the entries that the store has been sent before | A store puts its own entry in the place of each stamp, and takes nothing if it lacks one. What the leader remembers is only a guess |
| **Earlier stamps.** An update names the entries since the store's last answer | It is the old rule, that the store's last entry is in the leader's log, and it holds wherever the calls under way have left the store |
| **Measured hedges.** More witnesses or followers are asked after twice the median time of a quorum, and 10 or 2 ms at least | No answer depends on who is asked |
| **Reads leave with entries.** A group's next question to its followers does not wait for the last one's answer, if an envelope leaves anyway | Raft's counter tells the answers apart |
| **Reads ride on the witnesses' calls,** whose answers also describe the reads' groups | A read boards only a call that has not left, and counts only an answer that agrees |
| **Short heads.** A further gateway's first append in an entry is a row, and not a message of 224 bytes | A replica decodes the commands that the gateways sent |

`model/witnesses.pml` has the stamps without bytes, and fails if a store trusts them. `model/rounds.pml` already had the rules for reads that share a question.
The simulation's `check_tails.go` holds that no store vouches for bytes that never reached it. It cannot resume meta nodes from memory, so `riders_test.go` has those cases.

## What each gains

The production shape ran on five cores of a shared machine for eight seconds, with counters patched in and writes between nodes delayed. Each row is one run, and neighbours ran in turn.
No core was stolen, but the load average was that of the last column, on 32 cores. **So trust the counts, and not the times.** Bytes are for one append, and copies are those that the witnesses got of an entry.

| build | rate; delay, jitter | followers' bytes | witnesses' bytes; copies | writes a second | p50; p99, ms | wait for witnesses | load |
|---|---|--:|--:|--:|---|--:|--:|
| before | 12,000; 3, 4 | 700 | 1,609; 10.1 | 8,226 | 70; 105 | 2.6 | 21 |
| each entry once | | 659 | 1,097; 7.2 | 7,555 | 75; 136 | 2.4 | 16 |
| and measured hedges | | 633 | 850; 5.7 | 5,601 | 114; 180 | 7.5 | 51 |
| *with a time check by any majority:* each entry once | | 611, 654 | 1,148, 1,201; 7.6, 7.4 | 4,384, 4,979 | 72; 142, and 53; 107 | 3.4, 1.8 | 60, 67 |
| and measured hedges | | 602, 632 | 866, 898; 5.8, 5.7 | 3,765, 4,053 | 90; 188, and 63; 124 | 7.8, 5.5 | 58, 79 |
| and always a sixth witness | | 657, 571 | 1,112, 971; 6.8, 6.9 | 4,574, 3,721 | 55; 86, and 89; 242 | 2.9, 5.5 | 56, 97 |
| before riders | 20,000; 2.5, 0.5 | 511 | 743; 5.9 | 5,421, with 413 questions to stores | 91; 181 | 9.2 | 64 |
| riders | | 467 | 666; 5.8 | 4,885, with 281 | 141; 397 | 12.1 | 65 |
| before riders, a read for ten appends | 10,000 | 597 | 862; 6.1 | 5,224, with 279 | 102; 295 | 13.4 | 60 |
| riders | | 639 | 912; 6.0 | 5,792, with 348 | 96; 207 | 10.6 | 67 |
| before riders, a read for ten appends | 5,000 | 994 | 1,418; 6.0 | 7,123, with 768 | 33; 84 | 4.2 | 81 |
| riders | | 989 | 1,428; 6.1 | 6,794, with 648 | 30; 67 | 3.7 | 86 |
| before short heads | 12,000; 2.5, 0.5 | 652 | 1,008; 6.2 | 5,298 | 71; 178 | 6.0 | 139 |
| short heads | | 520 | 828; 6.4 | 5,098 | 77; 172 | 7.0 | 154 |

- On real machines at 50,000 a second, the first two changes took the witnesses from 1,129 bytes to 723, and the heartbeats from 1,868 envelopes a second to 778.
- Riders gained little in these runs, as most reads then left alone and not with a round. In the simulated cluster, 20 rounds with two reads each took 40 calls of their own before.
- Short heads cost the leader about 1.4 µs each, and each replica 0.8 (`BenchmarkJoinAndDecode`). The nodes' CPU did not change beyond its noise, on loopback.
- Three more pairs, of the first build against the last, ran at a load of 133 to 346, and neither took its 12,000 a second. Their witnesses got 11.7, 13.0 and 11.9 copies, against 6.5, 6.7 and 6.8.

**A bare quorum is slower where the five answer far apart.** The fixed timer had in effect asked seven. In a simulated cell with 3 ms and 4 ms of jitter, a sixth witness took the median from 35.6 to 34.0 ms and the p99 from 50 to 47, and a seventh to 33.3 and 47.
On calm links it gained nothing. It costs a leader a tenth more bytes just when hosts are busy, so there is none.

## Why the prototype failed a test

The first patch for stamps failed `TestAnEditThatTheRootGroupHasDroppedIsNotLent`, although the root group has no tails. It had only shifted the seed's draws, and the flaw was that of c42108a5.
The root group elects without seals, and its new leader told three stores a second, chosen at random. One member of the panel was not among them for 1.5 s. The deposed leader woke meanwhile, and gave it the dropped edit,
which the group then took for a loss. That is [a bug that has been fixed since](bugs/unsealed-witness-stops-the-root-group.md).

## What lost

| option | why |
|---|---|
| Checking the point that was last *sent*, as the prototype did | It fits only a store that has had every call. After one refusal, the calls behind it could each be refused in turn. Earlier stamps cost 8 bytes each, where a check takes 80 |
| Hedging by the median time of a call | With three zones, three of five calls are near, so every request would be hedged. Calls to a hung store also raised it |
| Only a measured patience | After all stores were slow, it grew used to one that stayed slow: a put took 33 ms, not 3.5. So one release in 64 asks the spares, while the patience is above its least |
| Hedging a read by its whole wait | That includes applying, and the round before it, which more followers cannot speed up |
| Six calls to a store at all times | They take 0.8 ms off the median under jitter. But on a simulated network that lost a tenth of all messages, 1,225 of 1,596 calls found three or more under way, and the leader exceeded its budget. So three is the bound while a request is late |
| Compressing an entry | zlib saves 11 %, as the bytes that repeat are short tags between random ones |
| Making one command of all gateways' rows | Results come as rows too, and must be cut at the gateways' borders |
| Rows against an earlier entry | A candidate that adopts a tail may have dropped that entry |

## What is left

A leader's writes go with its rounds, and it has about 400 a second. Each takes four envelopes, five calls, an answer for each gateway, and four checks of the time. Only fewer rounds, or checks that share an earlier round's envelopes, can halve them.
Each update still has a point of 65 bytes and each entry 68 more around it, and each answer to a gateway has a point for each shard.
