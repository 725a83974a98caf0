# The gateway's CPU

**Problem.** At 60,000 appends a second the gateway took 92 µs an append, more than any other role, and [serving HTTP was 70 % of that](plain-tls.md#what-is-left-in-the-gateway).
The aim was half. That was missed: this work saved a sixth at that rate, and about two fifths at 5,000 a second.

All figures are from `scripts/bench.sh appends --quick` with the data in memory, on a quiet AMD EPYC of 32 cores unless they say otherwise.

## Three servers

Commit 6de7cdc has three prototypes, which `QUARRY_TRIAL_SERVER` chooses. They serve only the benchmark, and all feed the same handlers.
Runs of 8 s at 60,000 a second:

| server | µs an append | with fewer threads than 10 |
|---|---|---|
| `net/http` | 91, 87 | 74 with six |
| fasthttp 1.80's server | 76, 78 | |
| a loop of our own around `http.ReadRequest` | 77, 75 | 58 with five |
| the same loop around fasthttp's parser | 69, 68 | 54 with four |

The guess had been that `net/http`'s parser was the cost. It was mostly the server around it: contexts, a goroutine to watch for a hang-up, and copies of headers.
The plain loop had a p99 of 159 and 104 ms in its two runs with ten threads, against about 20 for the others. That was not explained, and the finished loop has 21.

**The third was chosen.** fasthttp's server was no cheaper, and by its source it fits the contract badly. It sends `100 Continue` and reads a body's first
bytes before a handler can refuse, and a head of 32 KiB needs a buffer of that size on every connection. Its parser alone would have saved 8 µs more, but in a prototype whose
strings pointed into reused buffers, and which parsed no URL. It also accepts what `net/http` refuses, such as `Transfer-Encoding: identity`. With `http.ReadRequest`, the code
that decides where a request ends is the same as before.

**The price** is that Quarry now frames its own answers, and `internal/patient` grew by about 560 lines. Three tricks went: telling the watch for a hang-up by the size of its read,
guessing a connection's phase from its deadlines, and detaching each request's context.

`FuzzServesAsNetHTTPDoes` sends the same bytes to this server and to `net/http`'s, and compares what the handler saw and what came back. The differences that are meant are listed there.
Its first list of those matched every `Host` line, so it could not fail. Once mended, it found that empty lines were skipped before any request and not only after a POST,
and then passed 278,000 inputs. Of ten defects planted in the server, one passed all tests: a TLS handshake without its limits. That has a test now.

## Fewer threads

The table's last column was the surprise. Go wakes all its threads for each batch of answers, and the same work then costs more. On seven shared cores, at 5,000 a second and with `net/http`,
the gateway took 199 µs with nine threads, 132 with three, 133 with two and 110 with one. No fixed number will do: at 25,000 a second, two had a p99 of 60 ms and one fell seconds behind.
So the first version set the number in proportion to the load. Runs of 15 s and 10 s, of commits between which the meta nodes changed too:

| | µs at 60,000 | p99 ms | requests that failed, of 900,000 | µs at 5,000 |
|---|---|---|---|---|
| before (9edbc63) | 87, 82, 80 | 221, 24, 23 | 3,374, 0, 0 | 179, 182, 166 |
| the loop, with ten threads | 68 | 21 | 0 | 146 |
| and threads 70 % busy (9ca4af2) | 64, 62, 67 | 123, 40, 38 | 0, 6,545, 12,965 | 110, 100, 109 |
| and threads 50 % busy | 72 | 117 | 5,876 | |
| 70 %, on the meta nodes too | 63 | 44 | 4,894 | |

The meta nodes gained too little to tell (34 µs against 35 to 39), and were left alone.

**That first version was wrong**, as the failures show. It let an idle gateway fall to two threads, and looked only every 100 ms. The load starts at its full rate, so the likely cause is a queue at the
start, which was shed. The runs did not record when the failures came. A second version kept all threads at rest, and looked every 25 ms. On seven shared cores at 40,000 a second
nothing failed, but it saved nothing either (52 µs against 50), and its p99 was 123 and 62 ms against 42.

**So threads are saved only under a light load** (`node/threads.go`): two while the gateway takes about one core or less, and otherwise all. That gives up a few µs at
60,000 a second, where the table's second row now applies, and about a fifth at 25,000, for the sake of the p99. Alternating runs of 10 s on seven shared cores, with no failure in any:

| appends a second | µs, with all threads | µs, as it is now | the meta nodes' µs in the same runs, which show the noise |
|---|---|---|---|
| 5,000 | 115, 127 | 105, 83 | 150, 164; 189, 151 |
| 40,000 | 46, 46 | 52, 50 | 35, 34; 39, 37 |

The last version was not run on the quiet machine, and a step from a light load to a heavy one was not measured.

## What is left

With the new loop at 25,000 a second, system calls are 37 % of the gateway's profile, and writing the answer alone is 21 %. On loopback that includes delivering it and waking the client.
The handler with `files` is 18 %, parsing 7 % and the scheduler 9 %. Within the handler no part is over 3 %: looking up headers is 2 %, and the SHA-256 of the idempotency key under 1 %.
A copy of the request, the formatting of a date and two allocations for each chunk were removed, which is too little to measure. Half would need fewer system calls than one read and one write for each append.
