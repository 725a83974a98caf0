# Rules that count from the last write

**The problem.** Under `quarry bucket rule logs --ttl 10s`, a line that was appended six seconds after its log began was gone four seconds later. The default anchor was the creation.
Ingested files and S3's lifecycles counted from the last write already.

| option | verdict |
|---|---|
| A third anchor: from the creation, until the file is first appended to | Exact for a file that is only overwritten. But each grant of a life would need a mark for whether it may begin to slide, through links, renames, changes of rules, backups and imports. And a mount's plain write at a file's end is an overwrite, so such a log would still lose its newest lines |
| Mark a file as ingested at its first append | That overrides `created`, which must stay a choice |
| Make `modified` the default | **Chosen.** No shard changes, and an append costs what it did under a sliding rule. The price is that an overwrite or a truncation also puts the expiry off |

**Earlier rules** were stored with the anchor zero, whether they named `created` or nothing. The root group changes them all in the commit that raises the version, as one ordinary change of rules for each bucket.
So the files that exist follow it by the code that they always did, and a shard that misses it cannot end a file, as it must first have its rules confirmed. From then on zero means that somebody chose it.
A backup records its cluster's version, which tells a restore whether to do the same.

`quarry upgrade finish` lists the rules before it asks, because nothing shows them afterwards, and its answer may be lost.

**The simulation** has an admin who changes rules while the upgrade finishes, and its model must know which of them the finish met. The admin's calls carry `If-Match`, so a 412 shows the place.
