# Suspicions about `tail`, `grep`, `append` and the Go client

| suspicion | outcome |
|---|---|
| `tail` stays silent at a gateway that reaches no store | [fixed earlier](../bugs/grep-stays-with-a-gateway-that-reaches-no-store.md): a stream that breaks resumes elsewhere. On real processes, 30 runs of `tail`, `-f` and `-F` chose between such a gateway and a sound one. Each printed every line once. Some were silent for 15 to 21 s before they moved, and then kept up |
| `tail -f` or `-F` goes wrong in an outage of over ten minutes | Neither hung or printed a wrong byte while all nodes were dead, or all meta nodes or gateways paused, for 11.5 minutes. Each ended with exit code 6, up to a minute after its `--retry-for`. So neither can outlast such an outage, and [the refusal of a longer time was unclear](../bugs/long-retry-is-refused.md#other-commands) |
| `grep -q` fails despite a match | [fixed](../bugs/quiet-grep-fails-despite-a-match.md) |
| `tail -F` prints a file again after a change of no byte | [fixed](../bugs/tail-prefix-prints-a-file-again.md) |
| It does so after a `PATCH` at the end | [fixed](../bugs/tail-prefix-repeats-unchanged-lines.md) |
| It does so after a copy in parts onto itself, without a warning | [fixed](../bugs/tail-prefix-repeats-unchanged-lines.md) |
| It takes a file that its first listing missed for new | [fixed](../bugs/tail-prefix-prints-a-file-again.md) |
| It gives up a file that it once left out | [fixed](../bugs/tail-prefix-keeps-a-file-left-out.md) |
| Lost bytes near a file's end make it leave out all later lines | fixed earlier: `TestAFollowedPrefixBeginsWithAWholeLine` |
| `Client.FS` refuses a key its own directory | [fixed](../bugs/key-is-refused-its-own-folder.md) |
| A proxy's 408 stops a pipe | fixed earlier: it is repeated like a 5xx |
| `quarry append` gives up a slow transfer after a signal | [fixed](../bugs/append-gives-up-a-slow-transfer.md) |
| The command line's scripts hide faults by repeating two exit codes | narrowed: 8 is repeated only for a status that should be sound, and 7 only for a command that should be refused. [Frozen nodes](../unit-flakes.md) were shown to cause both, and both are then the right answers |
| `TestAppendsSpreadOverTheGatewaysAndLeaveAFrozenOne` fails on a busy machine | did not show in three runs on three shared cores of a very busy machine. Two were timed, at 28 and 51 s of its 180. [It fails](../unit-flakes.md) only at that deadline, with under a twentieth of a core, which no change of the client can make up for. The test is unchanged |
