# An upgrade between two unreleased commits lost writes

**Found by** a tester of [the fix for versions that were issued again](recent-meta-backup-loses-writes.md), on real processes.

**How it showed.** A cluster of a9f0045 was restarted with adc4990. All of its 30 files lost acknowledged writes that had had `If-Match`.

**Cause.** adc4990 gives the same commands other ETags, and a restarted replica applies its log's tail again. Protocol 4 and format 8 had not been released, so neither had been raised for it.

**Fix.** The protocol is 5 and the format 9. So the nodes and folders of all commits before that are refused, and left untouched. Those between a9f0045 and that one still take each other's, and must not be mixed.

**Tests.** `claim_test.go` in `base/disk` has format 8 refused.

**Cost.** None for a released version, whose folders were refused already.
