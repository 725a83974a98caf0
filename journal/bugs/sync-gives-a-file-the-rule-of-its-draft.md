# `sync` gives a file the rule of its draft

**Found by** an outside test of the copying commands.

**How it showed.** A bucket had a rule for rotated logs, with the prefix `app.log.`, and none for `app.log`. `sync` replaced that file while it had a second name, and it then expired by that rule.

**Cause.** Its draft was `app.log.quarry-partial-…`, which the prefix covers, and a rename keeps an expiry. A public prefix of that form showed the draft to anyone, also in `restore` and `sync --from`.

**Fix.** The character U+241F now follows the key. Only a prefix that has that very character there can cover a draft and not its file.
To have the cluster cut the ending off would have changed a replicated command, and so left the loss in place until the upgrade is finished.
A key of over 973 bytes is still cut, so its draft can miss a rule with an even longer prefix. The rename then gives it that rule's life if that is longer, so it is never lost early.

**Test.** `TestARuleForLongerKeysDoesNotReachALinkedFileThroughItsDraft`.
