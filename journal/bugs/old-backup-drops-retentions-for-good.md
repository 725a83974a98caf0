# An earlier release's programs silently dropped retentions

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** One round of 87df9c45's backup left all later points without retentions. Its `sync --from` dropped them too, and its `bucket rule` removed them and the index settings from a bucket.

**Cause.** Those programs decode answers into types that lack the fields, and the cluster could not tell them from newer ones.

**Fix.** The Go client names itself in `User-Agent`. From version 12 on, one that does not is refused the export of a file whose retention no rule gives any more, and rules that would drop all of a bucket's retentions or index settings. A backup describes all files anew at that version, and its indexes then have a field that keeps earlier programs from going on with it.

**Tests.** `TestAClientThatCannotSeeASettingDoesNotLoseIt`.

**Cost.** c42108a5's programs send the very same requests as 87df9c45's, so they are refused too. A first fix refused every retained file, which stopped the last release's backup. So a backup that only 87df9c45 writes still lacks the retention of a file that it stored before the rule went.
