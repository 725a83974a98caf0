# Three replaced tests, checked by someone who did not replace them

Each was asked two things: was the test at fault and not the system, and is the replacement as strict?

## 6c10238, the partition proxy: accepted

The test was at fault. The failed run's goroutine dump has 2,167 goroutines in the proxy's own `farSocket`, reading
`/proc/net/tcp`; every call between nodes waits behind that. The change touches no limit, timing, workload, seed or
check. Both versions name a caller by its socket's inode and drop one they cannot name, so a failed lookup cuts more,
never less. The five attempts went because a lookup cannot skip a line, as reading the table could. The commit also
removes each backup after its restore, which its message does not say; each is restored once, so nothing is lost.

The new lookup is faster, so the proxy no longer delays connections that much. A network that takes seconds to accept a
connection was tested by accident, and now is not.

## 2fa9f1a, "a file may be born expired": not as strict, and reverted

It was written from the contract before any run, and the contract then spoke of `expiry_in_past` only for `?expiry`. But
it is a pure exemption, and wider than its reason: it excuses any last write that carries the file's own
`Quarry-Expires-At`, also an append to an existing file after its expiry, which is what the `lapse` workload sends. Only
the model was left to catch that. Nor is it needed: the shard refuses a put or a first append whose expiry has passed.
With the original check back, two recorded histories of real clusters break "stays expired" in 0 of 158 and 0 of 149 cases.

## `TestSlowUploadOutlivesTheOrphansOfADeadOne`: accepted

The first version was never committed, so this judges the replacement, and the first only by its author's account. That
account fits the code: an upload has up to three lanes, each with a slab, so "a file that appeared on disk since" may be the
live upload's, and waiting for it to go demands that the system lose data.

The replacement asks for what the name says. The slow upload is the older; the dead one's bytes must leave every disk
before it finishes; then it must be whole, the dead name missing, and fsck without an orphan. The first marker is seen on
three stores before the kill, so waiting for it cannot pass idly. The other five may never have been written, and the
fsck covers them. The trickle lasts 1,024 s, longer than the ten minutes that reclaiming may take.

The upload of `TestWritesOfUnknownOutcomeAreNotCleanedUpAfter` had to grow from 8 to 12 MiB: `uploadSlowly` now waits for
bytes on disk, a chunk is written once 8 MiB have come, and the last 4 KiB are held back. At 12 MiB the upload has a
chunk on the stores when the metadata nodes stop, which is the case that the test is about.

Both tests pass. The second failed once during this check, with its meta nodes gone and nothing in their logs. That run
was detached from its shell, which ended while the test had those nodes stopped. Done again on purpose, the three stopped
processes vanished as the shell ended, before they ran again; in the foreground the test passes unchanged.
