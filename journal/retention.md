# Retention

**The problem.** In a trial, a `write` key changed "wired 900" to "wired 100" and truncated a log, past a rule of a year and a trash.
S3's object lock does not fit a log, as a locked object cannot grow.

## Where the retention lies

The first two were rejected by argument, and not measured.

| option | verdict |
|---|---|
| Only in the rules, which the root group never lets shrink | No state in a file. But a mistyped century would bind a prefix's future files too, and a restore into another cluster would depend on the rule getting there |
| An end time in each file | An append would have to find the span again, in rules that may be gone |
| **A span in each file** | The end is the last write plus that, so an append stores nothing new. It looks at the rules only if the retention has run out |

Files that exist come under a new retention as they follow [a longer lifetime](files-follow-rules.md): by a record that is applied when an entry is loaded.
Its records have a mark before the prefix, because [other names count](what-a-retention-allows.md) than for a life.
They come before the lifetimes of the same change, or `existing` would end the files that the same request retains.

The longest matching rule counts, and not the longest prefix. Otherwise a second rule would be a quiet way to exempt new files.

## Where it is decided

`Entry.ExpiresAt` is the later of the expiry and the retention's end. Holds, sweeps, reads, the repacker and `existing` all go by that, so none of them knows of retentions.
Only the horizon needed a change: it gets the slack of a sliding expiry, or each append would raise all holds of a file whose TTL is shorter.

Requests are refused in `check`, `freezeLink` and `commit`, by a list of what is harmless. A freeze did not use to ask whether its shard had the gateway's rules, unless the file had several names. It does now.
A link is refused although it harms no byte, as nobody could remove its name. New headers are refused, as a `Content-Encoding` changes what the bytes say.

An append's answer is a row of fixed length, which now has 90 bytes and not 82. Without the new number, each answer about a retained file would have been sent whole.

`BenchmarkApply/rounds=1`, without a rule and with a retention on all files, side by side on overloaded cores, three times:

| for each append | without | with |
|---|--:|--:|
| CPU, µs | 7.1, 7.2, 9.5 | 7.4, 7.4, 9.8 |
| allocations | 2.91 | 2.92 |
| bytes allocated | 629 | 641 |

The bytes are about what the new number takes in a receipt.

## What Quarry's own programs needed

- **Drafts** lie under their file's prefix on purpose, so a restore of a sparse file would have locked its own draft. A draft's name now protects nothing. No retained file can get there, as it cannot lose its real name.
- **The same goes for the probe of `quarry up` and a mount's claim on a folder,** which I first missed. A retained probe kept the cluster from starting, and a retained claim made the next `mv` of that folder wait for years.
- **`sync --from` replaces a log that has grown,** which a retained copy refuses. Letting the gateway compare the old bytes and then put would have let an admin rewrite their times.
  So an import can now add the rest, and the shard keeps the dates and the retention from going back.

## What a test on real processes found

- **A rename replaced a file after its rule's 200,** in 7 of 8 runs that paused the gateway among 32 renames. The file had been frozen before the rule, and only the freeze asked.
  The decision now starts over if its shard has taken a retention that the freeze did not know. Aborting open transactions when a shard takes the rule would miss one that begins
  there while the other shard still lacks it. Going by the gateway's rules would stop the renames of a gateway that is cut off from the root group.
- **A draft's name led to the file's headers.** An admin could import such a link, and complete an upload that copied the file onto it, with a `Content-Encoding` that no search undoes. No name of a retained file can be frozen now.
- **A copy stopped growing for good** once its original had got a type with a client's time, which is allowed. So an import may change the type too.
- **`mv` on a mount split a folder** that had one retained file: the others moved, and it said `EBUSY`. The mount now looks at the listing first.

## Left open

A file's own expiry needs no word from the root group, so that it works while that is down. So a shard that missed a new retention lets such a file expire, and the rule's request gets 503.
Closing that would make every expiry wait for the root group. A file that has a retention already does wait.

## Testing

`TestARetainedFileOnlyGrows` holds one cold and two hot replicas to a model, over writes, imports, names, uploads, the trash and rules. `TestRetention` does so under the simulation's faults, with three planted bugs.
