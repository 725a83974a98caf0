# What people type and save

## The problem

Each command read its values in its own way, and several libraries were generous in the wrong direction.

| input | what happened |
|---|---|
| `quarry truncate F 10.000` | cut the file to 10 bytes |
| `--offset 010`, `shards: 010` | 8: pflag and YAML both read octal |
| `quarry tail -n +5` | the last five lines, where tail(1) begins at the fifth |
| a byte order mark before the first key of `--split` | a second file, whose name looked the same |
| an alias with a port in `node.json` | the gateway started, and refused that name |
| `"shards": 8` in the `node.json` of a gateway, in a cluster of 16 | it listed 16 of 40 files, and said "no such file" of others |

## What we chose

`base/input` reads every count, size, duration and time, over one function for the digits. A spelling with two meanings is refused, with both ways to write it.

| question | options | choice |
|---|---|---|
| How do flags get there? | A type of our own at each of about 40 flags, or one walk over the commands that wraps pflag's types | The walk. A new flag cannot forget it |
| Which points are ambiguous? | Only in bare numbers, or wherever three digits follow | Wherever, unless the whole part is zero: `1.500GB` and `86.400s` are as likely as `10.000`. The price is that `1.125s` must be written `1125ms` |
| A library for durations? | `time.ParseDuration` has no days. Prometheus's has no fractions, so `1.5h` would stop working, and it takes `1y6m` for a year and six minutes | A table of units over the same exact digits as sizes |
| When is a plain date? | Local midnight, as date(1) has it, or UTC, as in S3's lifecycle | UTC, so that a script means the same on each host. As an expiry, a day that has begun is refused, since it would delete at once |
| Strict JSON? | `encoding/json` can refuse unknown fields, but folds case and lets the last of two win | go-json-experiment, the source of `encoding/json/v2`. Move to that once it needs no build flag |
| Unknown fields in `cluster.json`? | Refuse, or pass over | Pass over: older clients must read a newer cluster's file. Repeated ones are refused |
| A carriage return in an argument? | Strip it, or refuse it | Refuse, unless a file has that name. Stripping would make `rm` of the odd name delete the clean one |
| UTF-16 into `--split`? | Decode it, or refuse it | Refuse. Decoding would change the stored bytes, and the offsets in the report. Refusing line by line is not enough: the bytes of 上三 look like a newline, the key `N` and a tab |
| An edit of what is fixed at the founding? | Compare with the roster, or state it in the certificate | Both. The certificate stops the node before it serves, but older ones lack it. The roster knows only the shards |

Cleaning each key of `--split` costs little: two million lines took 1.33 to 1.43 s of CPU, and 1.23 to 1.44 s before (three runs each, in turn, on two shared cores).

## A wrong guess

The first checks of `node.json` held every founder's host to the plan's new, stricter rules. One mistyped host, replaced long ago, would then have kept every node
of its cluster from starting. So what is newly refused in hosts and racks is refused only in plans and flags.

## Left as it is

- `Quarry-TTL: 86.400` is 86.4 seconds. Programs write that header, and they print three decimals.
- An identity from before this change does not notice an edit of `replicas` or `expiry_granularity_ns` to another valid value. If it has no kept roster
  either, it notices one of `shards` only at its first check after a heartbeat, which is made every second.

## Two local files

**`--unstored`** was checked for a half line only when it was opened. A lock around each write would not do, because a line over 4 MiB is written in pieces, and
its rest could pass for a line with another key. So a run holds the lock until its line ends. A second signal ends the wait, and the lines go to stderr.

**`quarry get`** cleared the mode's bits for the group when it could not keep the group. With an ACL those bits are the mask, and Linux skips an ACL whose mask
is empty, with its entries that deny. It now clears the group's own entry. The same kind of fault needed no ACL: under mode 604, the old group's members became others.
