# Before the upgrade's finish, the repeat of a finished link got 409

**Found by** an outside record of a rolling upgrade. The refusals that protect files under protocol version 9 caused it, so no release has it.

**How it showed.** Once, the delete of what seemed to be a file's last name got 204, and the trash stayed empty. Earlier, a link of that file to a fresh name had got 409.
Nothing was lost: that link existed, so the file rightly stayed out of the trash. The wrong answer was the 409.

**Cause.** Until `quarry upgrade finish`, a gateway refuses some links and renames of files that expire. It did so before anyone had looked for the idempotency key's receipt.
The first attempt may have passed: through a gateway of the last release, before the rules changed, or when the source's name led to another file.
A bucket's `existing` was refused in the same way if the bucket had got a trash since the first attempt.

**Reproduced** with the same load and upgrade, in which half of all links and renames were sent twice. 11 links got 200 and then 409.
4 of 549 last deletes missed the trash: all those of files with such a link, and no others. With the fix no repeat of a success was refused, and 589 of 589 reached the trash.
The first record lacks the 409's text and the bucket's names, so that it had this cause is an inference.

**Wrong guesses.** Two meta nodes had failed four seconds before the delete, which suggested a stale read. 29,000 deletes aimed at it missed no trash.
Nor can a delete be answered early, or meet a leftover link: one commit in the file's shard ends the link, fills the trash and gives the receipt.

**Fix.** Before such a refusal the gateway asks for the key's receipt, and answers with that if there is one. If it cannot ask, it says 503.
After the finish these checks do not run, and a shard looks for the receipt before any refusal of its own.

**Left as it is.** An S3 copy onto itself that keeps the metadata and sets tags or a checksum is refused by every new gateway until the finish, also if an old one has carried it out. That was seen by reading.
And as with any refusal, an earlier attempt that is still under way may yet succeed.

**Test.** `TestARepeatIsNotRefusedForAnUnfinishedUpgrade`.

**Cost.** Such a refusal takes a commit more in each shard that could have the receipt, or one in the root group.
