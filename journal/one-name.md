# A typed name is one file or one folder

**Problem.** Five commands and the console handed a typed name to the cluster as a prefix. `quarry share media/report.pdf` opened `report.pdf.draft`,
and the runbook's `restore --prefix logs/app.log --overwrite` took `app.log.1` back to the backup. The docs warned of both, which helped nobody who had not read them.

**Decision.** `cli/reach.go` reads every such name by its last character: `/` is a folder, `*` a bare prefix, and anything else one file.
What the cluster stores as a prefix (rules, keys, public prefixes) cannot mean one file, so there the third form is refused.

| option | verdict |
|---|---|
| Add the slash silently | A stored rule for `app` would go on deleting while its owner lengthens `app/`. A key for `app.log` would reach nothing |
| Look whether a file or a folder has the name | The meaning would change with the bucket's content. Kept only for `restore`, whose point does not change, and for a hint in `share` |
| A flag such as `--bare-prefix` | `--public-prefix` takes a list, whose members differ. And listings could not show a prefix as it is typed |
| A final `*` | Chosen. It was refused there before, so no working script changes its meaning, and `--public-prefix '*'` already meant all |

At first `share` and `restore` could not name alone a file whose own name ends in `*`: `share 'm/a*'` opened `m/ab`, and `restore --overwrite` took it back.
An escape would not help a script that passes names on. So a file of that very name wins, which only ever narrows. The price is that this one prefix cannot be typed while the file exists.

**A playlist in the console** needs a link to its folder, so the console asks. Links for each segment would need a player of our own, as a live playlist names segments that are yet to come.

**One file's URL** has the word `file` in its ticket in place of the prefix's length. It waits for no protocol version: nothing is stored, and an older gateway refuses the ticket.
Waiting would have left the console without downloads until the upgrade's finish, or with the leak.
Only the end of a follow at a rename to `app.log.1` waits, as the shard decides that.

**A name without a slash** was a key in `default` to an access key that may not ask about the bucket, and a bucket to others. To tell every key which buckets exist would end a promise, so the name is refused.

**`quarry up` on a used folder** said that it "keeps its own" flags, whether they differed or not, so the line meant nothing. It now refuses those that differ.
A service's command line outlives `quarry node add`, so a flag may fit either the founders or the present nodes.

**Expired files in a restore** give exit code 9. To exit with 0 whenever the whole backup was asked for would hide a rule that is too short.
To always exit with 9 would fail nearly every rebuilding of a lost cluster, since some file has always expired. So that case alone keeps its 0.
