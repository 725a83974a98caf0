# A file never went cold if its rule was removed and added again during an outage

**Found by** the review of 0742b95.

**How it showed.** A renamed file stayed hot for good if its rule was taken away and put back while its name's shard was
down.

**Cause.** That shard skipped the revision without the rule, saw no change, and announced no names. The file's shard had
dropped the file from its queue.

**Fix.** A shard that skips a revision checks the names under all transition rules again.

**Tests.** `TestARuleThatIsRemovedAndAddedAgainCoversEveryFile` in `maintenance/repack`.

**Cost.** One walk over those names after a skipped revision, in the background. The command now does more than in data
format 6.
