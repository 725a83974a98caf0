# `sync --from` opens a foreign link

**Found by** an outside test of the operator's tools.

**How it showed.** A file of 01c5657 whose last name was a link in another bucket became that bucket's, whose keys could then read it.

**Cause.** The copy guessed that a file belongs to the bucket of its first name. No answer of that release to an admin depends on the owner.

**Fix.** The guess is gone. That release does refuse a guest link to a limited key. So for each page of names in which a file may have been linked, the command makes a read key for that bucket in the source, asks with it, and revokes it.
If it cannot make one, the run ends. Owners are now compared for every source, so `--overwrite` mends a copy that an earlier release has made.

**Tried before.** Naming every file that has had a second version left the leak in place. Making guests of them all would shut limited keys out of every log.
`Last-Modified` shows a link only until the next append, and does not tell it from a rename. The shard in a file's id can show that its first name was another, but never that it was not.

**Tried since: writing nothing, as was promised.** That cannot be had together with the promises about keys.

- Take a log that was made in `web` and rotated there, and one that was made in `audit`, linked into `web`, and deleted in `audit`. A key for `web` must reach the first, and must not reach the second.
  In 01c5657, `Link.Guest` and `Entry.Bucket` reach the answer to a read only behind `Key.Scoped`. So the tokens of `cluster.json` cannot tell the two apart, and a key's token is shown only when it is made. A source with one bucket is no exception, as the other may have been deleted.
- Erring towards closed was run, with `findOwners` left out. From all three releases, a log of two appends that never had a link then answers 403 to its own bucket's key, as do rotated and moved logs: `TestLimitedKeysReadInACopyWhatTheyReadInItsSource` fails.
  A shard refuses such a key's appends by the same flag, so every shipper with a limited key would stop after the move.
- Erring towards open is the leak above. Making the keys only under a flag leaves one of those two, or a refusal, as the default.

So the keys stay, as the least harm. They change no file, bucket or other key, and later releases get none.

**Cost.** The command used to write nothing at all to its source. Into one of 01c5657 or earlier it now writes these keys, and a killed run can leave one, whose token nobody has, until the next run. Each such file takes a fourth request.

**Test.** `TestACopyOfAnEarlierReleaseKeepsAForeignLinkClosed`, `TestLimitedKeysReadInACopyWhatTheyReadInItsSource`.
