# Halting at the unknown

**The problem.** A replica answered a command that it did not know with "malformed", and went on. The decoder skips unknown fields and keeps unknown enum
values, so a known command with a new field was applied without it. Two releases in one group would have come to differ, and nobody would have been told.
Raft's own entries of an unknown kind were dropped on arrival, which stalled the follower without a word.

## Finding what is unknown

Protobuf's reflection can walk a decoded message and look for unknown fields, but the leader would have to decode each batch once more. That alone takes
0.9 to 1.2 µs an append. `protocol.Schema` walks the encoded bytes with a table made from the descriptors, and allocates nothing. The first version
took 0.38 µs an append. With a short path for one-byte numbers it takes 0.15 µs (`go test ./internal/policy -run - -bench Appends`, on a busy machine).

An append is checked by the guard, once more as it is proposed, and by each of three replicas: about 0.9 µs in all, of the 225 µs that an append costs.
We tried letting a leader skip the entries of its own term, and took that out again, as it saves less than a thousandth and adds a special case.

The check also refuses a field that occurs twice. The policy reads fields from the encoded bytes, and a decoder lets the last occurrence win. Without this rule,
a command could show the policy one thing and the state machine another.

## What halts

The whole node ends, with an error that names the group, the entry and the field. We considered stopping only the one replica, so that the node could
still explain itself in the status. But all groups share one log and its checkpoints, and a node that runs the wrong release needs a restart anyway.
An unknown entry is taken into the log, and halts the replica only once it is committed. The same disk goes on under the right release.

A snapshot's records are checked as they arrive, where their key space holds messages. A new key space would pass unnoticed, so a replica's state also
says under which protocol it was written, and an older program refuses it, in a snapshot or on its own disk.

## Keeping the version honest

A hash of the descriptors would tell that something has changed, but not what, and any two changes would conflict in a merge. The test compares with a sorted
listing instead, one line for each field. It cannot notice a command that looks the same and is applied differently.
