# The audit trail

**The problem.** A `write` key changed "wired 900" to "wired 100" and truncated a log, and no node recorded it.
The hard part is the promise that no change takes effect without its line: a gateway's copy of the settings is a second old, or any age after a pause, and it cannot know whether a put will replace a file.

## Who decides that a change needs a line

These were weighed on paper. Only the last was built.

| option | |
|---|---|
| The gateway, by its roster; turning the trail on waits until all have heard | It rests on clocks, and a paused gateway commits whenever it wakes. Every put would need a line, or a lookup that races |
| The shard writes the line, in the change's own commit | One commit, and never a line without its change. But keys and addresses would enter the Raft log, a leader would have to carry lines into files, and a backlog would grow in the metadata while the stores are full |
| The gateway writes first if it knows of the trail, and the shard refuses a change without a line | Two commits. But each refused delete of a retained file makes two lines, so a flood is not summed up. A gateway also goes on writing after the trail is off |
| **The gateway just tries, and the shard asks for the line** | Chosen. Three commits. The shard's other refusals come first, a repeat meets its receipt and adds no line, and the answer names the bucket, so the root group is not needed |

A command that says nothing is refused. So a route that nobody has classified fails, and does not go unrecorded.
A rename is asked again at its decision, as the trail may have begun since its first step. The root group does the same for buckets and new keys.

## Two lines

The status is not known before the change. The first line has 102, so that every line has a status. The second is not waited for: that would be a fourth commit, and a killed gateway would lose it all the same.

## Forgery

| option | |
|---|---|
| Refuse writes under `audit/` | It leaves the files that were planted before the trail began, and imports |
| Seal each line | It finds all that, but only when someone checks. An unfinished line of another writer would also garble the next true one |
| **Both** | Chosen. The seal covers the key and the offset, so a gateway has one append under way, with a condition on the size |

After any failure the gateway begins a new file, under a random name in another shard. So it needs no receipts, and a stopped shard delays changes in the others by two seconds, once.
A file with a foreseeable name could have been planted with a short expiry, which would have taken the true lines with it.

The trail ignores its bucket's quota. Otherwise any writer of that bucket could stop all deletes in the cluster.

## Cost

`go test ./test/audit -run - -bench . -benchtime 4x`: one cluster in memory, with four shards, files of 200 bytes, and the trail off and on in turn. Other work kept the machine's 18 cores at a load of over 100, so only the ratios mean much.

| median, in ms | one client: off | on | 64 clients: off | on |
|---|--:|--:|--:|--:|
| delete | 2.0 | 5.6 | 4.5 | 10.8 |
| put that replaces | 2.4 | 6.1 | 5.9 | 17.2 |
| put that creates | 2.0 | 2.0 | 10.1 | 8.6 |
| append | 1.8 | 1.8 | 17.0 | 17.0 |

If a third of that is worth saving, write first for keys that have not been refused lately.

## What a second look found

All on real processes.

| | mended by |
|---|---|
| `quarry restore --overwrite` rolled the trail back to the backup's point, from 133 lines to 7, and `--verify` passed. A plain restore ended with 4 for the trail's files, and suggested that flag | A trail's file that begins with the backup's bytes is present. It is known by its name, as the trail may be off or elsewhere by then |
| `quarry sync --from --delete` tried to delete the target's own trail, and ended with 403 | It leaves such files out |
| An expiry on a gateway's present file took both of its own lines along, and left no trace | A line about a file of the present hour begins a new file. Doing so for every file of the trail would make one for each that is cleared away |
| A shared URL that went to the S3 port, or behind `/v1/files`, was recorded with its signature | Refusals keep only the key's id of a token or a ticket |
| With full stores a delete blamed the metadata service, and named no way out | The message |

**Admins' reads** had been left out, although an export reads everything and a list of keys comes before their misuse. Two durable lines for each would make the status wait for the trail just when that is stuck,
and a console would write them every few seconds. So they are summed up as refusals are.
