# `sync --from` replaces a pinned copy after a rotation

**Found by** an outside test of the copying commands.

**How it showed.** A client made a copied log permanent, and the source rotated that log. `--overwrite` replaced the copy, so its bytes expired under their new name.

**Cause.** A changed copy was known only by comparing it with the file that has its name in the source now.

**Fix.** A client's change no longer clears a note. It leaves `relabelled` if it sets the expiry, tags, metadata or tier, and otherwise `changed`, so that a later such request still counts. Only a put clears these. No run replaces a `relabelled` copy from its own source.
Before version 10 the ledger keeps a second fingerprint, without the settings. That knows the copy only until a client also writes to it.

**Rejected.** Noting the second fingerprint before the put, like the first. An older copy without a note then matches it, and is spared. Sparing every file with settings of its own would keep `--overwrite` from replacing files that never were copies.

**Cost.** A ledger has twice the lines.

**Tests.** `TestACopyWithAClientsSettingsOutlastsAnotherFileInTheSource`, `TestACopyIntoAnUnfinishedUpgradeFollowsARenameOverAYoungerFile`.
