# The bugs, by subject

`scripts/index-bugs.py` writes this page. It goes by an entry's words, so look under a neighbouring subject too.

## Backups, restores and copies between clusters

- [Absent folder restarts the backup](absent-folder-restarts-the-backup.md)
- [A backup closes a busy public prefix](backup-closes-a-busy-public-prefix.md)
- [Backup hangs on a stalled listing](backup-hangs-on-a-stalled-listing.md)
- [A backup keeps files that a shorter rule has ended](backup-keeps-files-that-a-shorter-rule-has-ended.md)
- [Meta nodes that were all revived on new hosts never started](backup-on-new-hosts-never-starts.md)
- [One backup with a fast clock misdated all later points](backup-points-keep-a-wrong-clock-for-good.md)
- [After all nodes went back to a copy of their folders, the backup joined two histories of each log](backup-splices-two-histories-after-going-back.md)
- [An encrypted backup left its files' names in the temporary folder](backup-tables-have-plain-names.md)
- [Backup takes an s3 error for success](backup-takes-an-s3-error-for-success.md)
- [A backup trusts a proxy's answers](backup-trusts-a-proxys-answers.md)
- [A copy, a restore or a recovery ended the audit trail without a word](cluster-copy-silently-ends-the-audit-trail.md)
- [`sync --from` wrote every hole as stored zeros](cluster-copy-writes-a-sparse-files-holes.md)
- [`sync` and `restore` do not read back what they write](copies-are-not-read-back.md)
- [`sync --from` and `restore` locked the stale files that they were about to replace](copy-locks-its-stale-files-under-a-new-retention.md)
- [After an empty append to a retained object, `sync --from` never succeeded again](copy-of-a-touched-retained-object-fails-for-ever.md)
- [Extract script gives the carried file](extract-script-gives-the-carried-file.md)
- [Follower buries the full backup](follower-buries-the-full-backup.md)
- [Full backup drops the last good version](full-backup-drops-the-last-good-version.md)
- [A full disk or bucket could not always be pruned, and S3 took no long base](full-backup-place-cannot-be-pruned.md)
- [A backup in a full bucket cannot be pruned](full-bucket-cannot-be-pruned.md)
- [A full backup folder cannot be pruned](full-place-cannot-be-pruned.md)
- [A full restore takes a partial one for other files](full-restore-takes-a-partial-one-for-other-files.md)
- [A gateway's clock misdated a backup's points](gateway-clock-misdates-backup-points.md)
- [Going back before the finish loses the use of the backup](going-back-loses-the-backup.md)
- [An idle group started from a backup, and made the right folders unusable](idle-group-starts-from-backup.md)
- [Without the base of its last prune, a backup claimed to have no point](missing-base-makes-the-whole-backup-vanish.md)
- [An earlier release's programs silently dropped retentions](old-backup-drops-retentions-for-good.md)
- [An old backup program drops a file's rule for good](old-backup-program-drops-a-rule-for-good.md)
- [One file with lost bytes made every round of the backup scan all files](one-lost-file-makes-every-backup-round-scan.md)
- [Two prunes at once made a sound encrypted base look damaged](overlapping-prunes-make-verify-report-damage.md)
- [Overwrite never replaces a live log](overwrite-never-replaces-a-live-log.md)
- [`restore --prefix` makes files permanent](partial-restore-makes-files-permanent.md)
- [Presigned metadata cannot be restored](presigned-metadata-cannot-be-restored.md)
- [A prune by root stopped the packaged backup at its next start](prune-as-root-stops-the-packaged-backup.md)
- [Prune lets follower bury the full backup](prune-lets-follower-bury-the-full-backup.md)
- [Meta disks that all went back by under a second lost acknowledged writes](recent-meta-backup-loses-writes.md)
- [`quarry recover` asked only the nodes that the backup lists](recover-asks-only-the-backups-nodes.md)
- [`quarry recover` could not start a backup from before replicas had moved](recover-never-starts-after-replicas-moved.md)
- [A restore cannot bring back the first name of a file](restore-cannot-bring-back-a-first-name.md)
- [A restore could not bring back the lost bytes of a file of the audit trail](restore-cannot-mend-a-file-of-the-audit-trail.md)
- [A restore could not bring back a retained file's lost bytes](restore-cannot-mend-a-retained-file.md)
- [Restore deletes a name it cannot replace](restore-deletes-a-name-it-cannot-replace.md)
- [Restore fails files whose old trash has ended](restore-fails-files-whose-old-trash-has-ended.md)
- [Restore ignores mended rule of renamed file](restore-ignores-mended-rule-of-renamed-file.md)
- [Restore makes a ruled file permanent](restore-makes-a-ruled-file-permanent.md)
- [A restore of version 9 publishes a file under a reopened prefix](restore-of-version-9-publishes-under-a-reopened-prefix.md)
- [Restore overwrite turns the trash off](restore-overwrite-turns-the-trash-off.md)
- [A restore publishes a file that was deleted during the round](restore-publishes-a-file-deleted-during-the-round.md)
- [A restore publishes a last good version](restore-publishes-a-last-good-version.md)
- [A restore publishes a file under a reopened prefix](restore-publishes-under-a-reopened-prefix.md)
- [A restore without `--overwrite` replaces the copy of a partial one](restore-replaces-a-partial-copy.md)
- [Restore stops at the limit of rules](restore-stops-at-the-limit-of-rules.md)
- [Restore takes another file for present](restore-takes-another-file-for-present.md)
- [A restore to a folder reads all holes](restore-to-a-folder-reads-all-holes.md)
- [A copied file ignores the rule of its new bucket](restored-file-ignores-the-rule-of-its-new-bucket.md)
- [A restored gap keeps an old time](restored-gap-keeps-an-old-time.md)
- [A copied link escapes the trash](restored-link-escapes-the-trash.md)
- [Rotated file with lost bytes loses its name](rotated-file-with-lost-bytes-loses-its-name.md)
- [Slower backup hides newer point](slower-backup-hides-newer-point.md)
- [After a restore, a gateway that had missed a rotation took no admin token](stale-gateway-locks-out-recover.md)
- [`sync --from` after a restore never copies a rename](sync-from-after-a-restore-never-copies-a-rename.md)
- [`sync --from` spares its own copy in a cluster before version 10](sync-from-before-the-finish-spares-its-own-copy.md)
- [Sync from deletes another source's bucket](sync-from-deletes-another-sources-bucket.md)
- [`sync --from` deletes later writes](sync-from-deletes-later-writes.md)
- [`sync --from` doubts a file that ends in a gap](sync-from-doubts-a-file-that-ends-in-a-gap.md)
- [`sync --from` drops the trash unnamed](sync-from-drops-the-trash-unnamed.md)
- [`sync --from` ends a sliding expiry unnamed](sync-from-ends-a-sliding-expiry-unnamed.md)
- [`sync --from` keeps a deleted bucket](sync-from-keeps-a-deleted-bucket.md)
- [`sync --from` keeps removed public prefix](sync-from-keeps-removed-public-prefix.md)
- [`sync --from` loses a file whose successor moves on](sync-from-loses-a-file-whose-successor-moves-on.md)
- [`sync --from` misses a file behind every listing](sync-from-misses-a-file-behind-every-listing.md)
- [`sync --from` misses a longer life](sync-from-misses-a-longer-life.md)
- [`sync --from` never copies a rename](sync-from-never-copies-a-rename.md)
- [`sync --from` never updates a file that once came by a copy](sync-from-never-updates-a-file-that-once-came-by-a-copy.md)
- [`sync --from` opens a foreign link](sync-from-opens-a-foreign-link.md)
- [`sync --from` overwrites the last good copy](sync-from-overwrites-the-last-good-copy.md)
- [`sync --from` publishes a deleted private file](sync-from-publishes-a-deleted-private-file.md)
- [`sync --from` publishes a link in a reopened prefix](sync-from-publishes-a-link-in-a-reopened-prefix.md)
- [`sync --from` publishes through a removed link](sync-from-publishes-through-a-removed-link.md)
- [`sync --from` replaces a pinned copy after a rotation](sync-from-replaces-a-pinned-copy-after-a-rotation.md)
- [`sync --from` skips a file that is renamed during its run](sync-from-skips-a-file-renamed-during-its-run.md)
- [`sync --from` spares a copy without a note](sync-from-spares-a-copy-without-a-note.md)
- [`sync --from` stops at a file that has gone or lost bytes](sync-from-stops-at-a-file-that-has-gone.md)
- [`sync --from` turns `Last-Modified` back](sync-from-turns-last-modified-back.md)
- [`sync --from` undoes a later expiry](sync-from-undoes-a-later-expiry.md)
- [An unawaited restore from the trash was passed by later writes](unawaited-restore-is-passed-by-later-writes.md)
- [A verification that outlasted the time between two prunes never ended](verify-never-ends-beside-a-daily-prune.md)
- [A write into a restored gap gets an old time](write-into-a-restored-gap-gets-an-old-time.md)

## Clients and the command line

- [`quarry append` dropped a producer's last lines after SIGTERM](append-drops-last-words-after-sigterm.md)
- [`quarry append` did not repeat a slow transfer](append-gives-up-a-slow-transfer.md)
- [`quarry init` did not add a node again whose id had been given out twice](clashing-node-is-not-added-again.md)
- [clients.json kept a URL that nobody had put there](clients-json-keeps-a-url-that-nobody-put-there.md)
- [The end of a client's TLS cut its answer short](close-notify-cuts-the-answer.md)
- [A copy of a cluster ended when one export broke off](cluster-copy-ends-at-one-broken-answer.md)
- [`quarry du` said 0 B for 8,192 files of 1 PiB](du-says-nothing-for-the-largest-files.md)
- [An empty `--if-match` replaced the file without any condition](empty-if-match-overwrites.md)
- [A folder's time missed other clients' files](folder-time-misses-other-clients.md)
- [A follow did not notice that its client had left](follow-outlives-its-client.md)
- [A gateway that woke took its own pause for its client's stall](gateways-pause-counts-as-a-stall.md)
- [Over HTTPS, a client that sent a whole write and left lost it](https-drops-writes-of-clients-that-leave.md)
- [A checksum of a huge sparse file ran on after its client had left](huge-checksum-outlives-its-client.md)
- [Appends whose client hung up queued until they were dropped](hung-up-appends-queue-until-they-are-dropped.md)
- [`quarry init` took new aliases, and no gateway got them](init-is-silent-about-new-aliases.md)
- [`quarry init` founded a second cluster over a live `cluster.json`](init-overwrites-a-live-cluster-json.md)
- [`quarry init` made a removed hard disk again](init-remakes-a-removed-hard-disk.md)
- [Interrupted rotations ended the keys in use](interrupted-rotations-end-the-keys-in-use.md)
- [`io.Copy` into an `Appender` tore lines if its source had `WriteTo`](io-copy-into-an-appender-tears-lines.md)
- [`--keep-old` ended the secret in another copy of `cluster.json`](keep-old-ends-another-copys-secret.md)
- [A kept connection passed a write whose client had hung up](kept-connection-passes-a-hung-up-write.md)
- [A key was refused its own folder without the slash](key-is-refused-its-own-folder.md)
- [A gateway that woke carried out an operator's old commands again](late-admin-request-undoes-a-later-one.md)
- [`quarry append --retry-for 1h` was refused](long-retry-is-refused.md)
- [One lost probe sent a client on a detour](lost-probe-makes-a-detour.md)
- [A client with older files trusts a removed gateway](older-files-trust-a-removed-gateway.md)
- [A paused client repeated a write under a forgotten key](paused-client-appends-twice.md)
- [A long pipelined upload lost its last files](pipelined-upload-loses-its-tail.md)
- [`quarry put -` failed if its pipe was quiet for two minutes](quiet-pipe-fails-put.md)
- [`quarry node remove` repeated a refused request for ever](remove-spins-in-silence.md)
- [Removing a gateway stopped clients.json from following cluster.json](removing-a-gateway-stops-clients-json-following.md)
- [`quarry node replace` said "add one first", having added one](replace-asks-for-the-node-that-it-added.md)
- [`node replace` could not correct a wrong `--host`](replace-cannot-correct-its-host.md)
- [`quarry rm -f` reported success while its first attempt was pending](rm-force-deletes-a-later-file.md)
- [After a signal, `quarry append` gave up a repeat that was getting through](signal-cancels-a-repeat-that-is-getting-through.md)
- [After a signal, `quarry append` stored half of a long line and exited with 0](signal-cuts-a-long-line.md)
- [Behind a slow tunnel with one queue, `quarry append` never got past a portion](slow-tunnel-with-one-queue-never-ends.md)
- [Over a slow tunnel, `quarry append` never got past one portion](slow-uplink-append-never-ends.md)
- [`quarry append --split` called a line "not stored" that was in the file](split-calls-a-stored-line-not-stored.md)
- [After one stall, the client waited minutes for a gateway that was cut off](stall-makes-later-hangs-last-minutes.md)
- [A stalled upload holds up its client's unawaited writes](stalled-upload-holds-up-unawaited-writes.md)
- [An orderly stop dropped writes whose clients had hung up](stop-drops-hung-up-writes.md)
- [Clients that read no answers delayed a gateway's stop](strangers-delay-shutdown.md)
- [A client that was suspended in the middle of a body gave up its write](suspended-client-gives-up-its-write.md)
- [`quarry tail` printed a piece of another version](tail-prints-part-of-another-version.md)
- [Over HTTPS, an abandoned write counted as having come when its client gave up](tls-request-is-dated-by-its-clients-leaving.md)
- [`quarry truncate` misread its size](truncate-cuts-too-much.md)
- [An unawaited copy of the version `null` lost its source](unawaited-copy-of-version-null-loses-its-source.md)
- [A client that never read its answers lost its last writes](unread-answers-cost-unsent-writes.md)
- [`--unstored` joined a line to an earlier run's half](unstored-file-joins-two-lines.md)
- [`quarry up` failed for good after a gateway was removed through the API](up-never-starts-after-a-gateway-is-removed.md)
- [A waiting client loses its copy to a later write](waiting-client-loses-its-copy-to-a-later-write.md)
- [A write whose client waited was refused as stalled](waiting-write-is-refused-beside-renames.md)

## Expiry, rules and clocks

- [A request that was given up undid a later change of expiry, or a copy onto itself](abandoned-write-undoes-later-expiry-or-self-copy.md)
- [An acknowledged put was deleted by the expiry of the content before it](acknowledged-put-takes-the-old-contents-expiry.md)
- [A body full of empty rules took 200 MB](bucket-rules-exhaust-memory.md)
- [The client's clock raced behind a balancer](client-clock-races-behind-a-balancer.md)
- [A file never went cold if its rule was removed and added again during an outage](cold-transition-is-missed.md)
- [Of `quarry bucket rule` commands that ran together, most rules were lost](concurrent-bucket-rules-are-lost.md)
- [A clock that had been corrected still counted as wrong](corrected-clock-still-counts.md)
- [`existing` went to a shorter rule of the same prefix](existing-passes-to-another-rule.md)
- [`existing` beside a setting applied the rule that was being replaced](existing-with-a-setting-applies-the-old-rule.md)
- [A gateway with a fast clock answered 401 to valid keys and shared URLs](fast-gateway-clock-ends-keys-and-urls.md)
- [`?repack` of a long file got 503 if it was deleted, or its expiry kept changing](forced-repack-gets-503-after-a-delete-or-new-expiry.md)
- [Gateways clock dates lines and shares](gateways-clock-dates-lines-and-shares.md)
- [A shard that gave up its rules applied an old `existing` again](given-up-rules-apply-existing-again.md)
- [A put whose client closed its half got 200, and was deleted by the old content's expiry](half-closed-put-is-acknowledged-with-the-old-expiry.md)
- [The index of a repetitive log ruled out little](index-of-a-repetitive-log-rules-out-little.md)
- [The last good version of a live log expires early](last-good-version-expires-early.md)
- [A leader whose monotonic clock jumped ahead expired files early](leaping-leader-expires-files-early.md)
- [A lifecycle filter that was not understood became "the whole bucket"](malformed-filter-expires-whole-bucket.md)
- [Replacing a replica could give a group a majority of wrong clocks](move-gives-a-group-wrong-clocks.md)
- [One bucket's admin could take all of the cluster's rules](one-key-takes-all-rules.md)
- [A pipeline of puts lost its tail for an expiry that was gone](pipeline-loses-its-tail-and-a-later-expiry.md)
- [A whole put is dropped between two changes of the expiry (open)](put-is-dropped-between-two-expiries.md)
- [A reclaim kept the files that a new rule had just expired](reclaim-passes-over-what-a-new-rule-has-expired.md)
- [A renamed file forgot the rule that gave its expiry](renamed-file-stops-following-its-rule.md)
- [A log whose expiry was renewed often kept every staging slab](renewed-expiry-keeps-every-staging-slab.md)
- [With one meta node down, a restarted leader with a wrong clock stopped all writes](restarted-leader-is-never-told-the-time.md)
- [`s3cmd modify` got 501 for an object that expires](s3cmd-cannot-modify-what-expires.md)
- [After the clocks were set back, late requests undid newer writes](set-back-clocks-admit-late-requests.md)
- [`?since` missed lines that were written while a shard doubted the time](since-misses-lines-written-while-clocks-are-in-doubt.md)
- [A slow clock admitted an expired key](slow-clock-admits-an-expired-key.md)
- [A slow link sided with one slow clock](slow-link-sides-with-a-slow-clock.md)
- [Unfinished bodies of rules were charged to nothing](stalled-bucket-rules-exhaust-memory.md)
- [A gateway that started with a slow clock obeyed expired presigned URLs](starting-gateway-goes-by-its-own-clock.md)
- [A returning shard expired files by a rule that had been lengthened in time](stopped-shard-expires-files-by-the-old-rule.md)
- [After its virtual machine was paused, a leader stamped writes in the past](suspended-leader-expires-files-early.md)
- [Two monotonic clocks parted while the third node was down](two-clocks-part-while-a-node-is-down.md)
- [`expire`, `mv` and `rm` of a folder changed only its marker](verbs-on-a-folder-change-only-its-marker.md)
- [A whole put was dropped for a later change of tier or expiry](whole-put-is-dropped-for-a-later-tier.md)
- [A one-off upload that was stored with a 503 made the next one be dropped](yielded-one-off-upload-drops-the-next.md)

## Ingest and shippers

- [Bad record costs its whole line](bad-record-costs-its-whole-line.md)
- [Bulk items lack their index](bulk-items-lack-their-index.md)
- [A copy in parts made an ingested log count from its first line](copy-in-parts-forgets-that-a-log-was-ingested.md)
- [`--field` found nothing in shipped JSON lines](field-misses-a-shipped-json-line.md)
- [A flood of ingest was never shed, and other keys were refused for it](ingest-flood-gets-other-keys-refused.md)
- [Ingest ignored a declared charset](ingest-ignores-a-declared-charset.md)
- [`--ingest-key none` sent all logs to a file named `none`](ingest-key-none-names-a-file.md)
- [An ingest regroups the records of two links](ingest-regroups-records-of-two-links.md)
- [A retry of an ingest was decoded in another way than its first attempt](ingest-retry-is-decoded-anew-after-an-upgrade.md)
- [A large ingest never fitted a small gateway](large-ingest-never-fits-a-small-gateway.md)
- [A Loki stream of another shape vanished](loki-stream-of-another-shape-vanishes.md)
- [Misplaced records vanish](misplaced-records-vanish.md)
- [An overload made Python's exporter drop logs](otlp-overload-makes-python-drop-logs.md)
- [An OTLP value of unknown fields was acknowledged and dropped](otlp-value-of-unknown-fields-vanishes.md)
- [The recipes for rsyslog and syslog-ng cut long lines](rsyslog-recipe-cuts-long-lines.md)
- [rsyslog's recipe skipped lines after `copytruncate`](rsyslog-recipe-goes-deaf-after-copytruncate.md)
- [rsyslog's recipe lost its queue at a restart](rsyslog-recipe-loses-its-queue-at-a-restart.md)
- [A `Shipper` replaced its caller's idempotency key](shipper-ignores-the-callers-idempotency-key.md)
- [A Shipper misjudged a long outage, and did not say so](shipper-misjudges-a-long-outage.md)
- [A Shipper took another writer's bytes for its own](shipper-takes-others-bytes-for-its-own.md)
- [A shipper with an append-only key could ship nothing encoded](shipper-with-append-key-refuses-gzip.md)
- [Shippers stayed with a gateway that haproxy had left](shippers-stay-with-a-gateway-that-haproxy-has-left.md)
- [Slow ingest ages out puts to other names](slow-ingest-ages-out-puts-to-other-names.md)
- [A stopped shard kept a `Shipper` from other shards' new files](stopped-shard-holds-up-a-shippers-lookups.md)
- [Upgrade gives ingested logs an unrelated rule](upgrade-gives-ingested-logs-an-unrelated-rule.md)
- [Shippers repeated a wholly rejected bulk request for ever](wholly-rejected-bulk-request-is-repeated-for-ever.md)

## Keys, rights and hostile nodes

- [With an `append` key, a rotation within a line ended `quarry append`](append-key-stops-at-a-rotation-within-a-line.md)
- [A version that a thief began outlives the rotation of his admin token](begun-version-outlives-the-admin-token.md)
- [The keys of cluster.json shared their idempotency keys](cluster-keys-share-idempotency-keys.md)
- [A cut-off gateway went on with a closed public read](cut-off-gateway-goes-on-with-a-closed-public-read.md)
- [A key that is delayed on its way is made after its maker was rotated](delayed-key-outlives-a-rotation.md)
- [Empty meta folders took writes that the right ones lacked](empty-folders-outdate-the-right-ones.md)
- [A gateway's thief was sent a token that never ends](gateway-sees-the-authority-token.md)
- [`quarry get` dropped its target's ACL, and gave the group its rights](get-drops-the-targets-acl.md)
- [An interrupted `node add` blocked all later ones](interrupted-add-blocks-later-ones.md)
- [An old `authority.json` let a removed gateway's thief back into `clients.json`](old-authority-lets-a-removed-gateway-back.md)
- [One late answer gave a removed gateway's thief new tokens](one-late-answer-lets-the-thief-back.md)
- [One machine could forget a write both as a replica and as a witness](one-machine-is-replica-and-witness.md)
- [A store's certificate stopped all metadata of a running cluster](one-store-stops-running-cluster.md)
- [Own certificate blocks node add](own-certificate-blocks-node-add.md)
- [A write with a private ACL succeeded under a public prefix](private-acl-of-a-write-leaves-it-public.md)
- [A private folder was open while it was renamed](private-folder-is-open-while-it-is-renamed.md)
- [Nobody passed on a token's end if the root group went down in `?finish`](proof-stays-held-in-an-outage.md)
- [A recovery could not open the seals from after a meta certificate had ended](recover-cannot-open-later-seals.md)
- [A recovery kept an ended admin token, which the operator could not use](recover-keeps-an-admin-token-that-locks-out.md)
- [`quarry recover` let revoked keys and removed nodes back in, and locked the operator out](recover-revives-revoked-access.md)
- [A recovery let a revoked key in, although a store had saved its revocation](recovery-forgets-a-roster-that-was-never-witnessed.md)
- [Recovery reopens a closed public prefix](recovery-reopens-a-closed-public-prefix.md)
- [A gateway with an older `authority_token` was called another cluster's](refused-authority-blames-another-cluster.md)
- [A removed gateway's certificate was still good for HTTPS](removed-gateway-passes-for-its-host.md)
- [A removed node's certificate stopped all large reads and writes](removed-node-stops-large-io.md)
- [A token that had once been refused renamed a second source](rename-token-forgets-its-round.md)
- [Renewed certificate misses the first burst](renewed-certificate-misses-the-first-burst.md)
- [After a pause of its virtual machine, a gateway let a revoked key delete and read](resumed-gateway-lets-ended-keys-in.md)
- [A revoked key went on deleting](revoked-key-goes-on-deleting.md)
- [`key rotate --finish` could end the new token and keep the old one](rotate-finish-keeps-the-leaked-token.md)
- [A gateway that was cut off from the root group accepted an ended token](rotated-key-works-again.md)
- [A stale gateway denied a public prefix](stale-gateway-denies-a-public-prefix.md)
- [A thief keeps an admin token after the runbook for a stolen gateway](stolen-key-outlives-the-runbook.md)
- [A store could keep itself from being removed](stolen-store-vetoes-its-removal.md)
- [The thief of an admin token can keep its rotation from ever finishing](thief-blocks-the-rotation-of-his-token.md)
- [With all of the operator's files old, a removed gateway's thief got new tokens](thief-outvotes-the-true-gateway.md)
- [A made-up record hid a removed gateway from a rotation's second question](thief-voids-his-own-removal.md)
- [A thief's admin keys make each other faster than they are revoked](thiefs-keys-outbreed-their-revocation.md)
- [A token whose first try got 503 renamed a second source](token-after-a-503-forgets-its-source.md)
- [A wrongly signed request could exhaust a gateway's memory](unsigned-request-exhausts-gateway.md)
- [An identity that had never run could not be removed](unstarted-identity-cannot-be-revoked.md)
- [The Go client stayed with a gateway whose certificate was bad](untrusted-gateway-is-never-left.md)
- [`quarry up` with an old `authority.json` left out the nodes added since](up-leaves-out-later-nodes.md)

## Leaders and consensus

- [A stopped shard held up all appends of a `Batcher`](batcher-holds-sound-shards-behind-a-stopped-one.md)
- [A lead that went to and fro made sound nodes look down](bouncing-lead-takes-nodes-for-down.md)
- [A deposed leader that caught up acknowledged a dropped change, and answered a stale read](catching-up-misleads-a-deposed-leader.md)
- [A rename that its shard's outage has caught blocks names in running shards](caught-rename-blocks-its-destination.md)
- [A meta node died at its start under a limit on its data](data-limit-ends-meta-node.md)
- [A dead writer's slab was not repaired while any shard was down](dead-writers-slab-waits-for-every-shard.md)
- [One key's long conditions made other keys' writes fail](delete-conditions-stall-shard.md)
- [A removed meta node could drop the others from a roster, or end a node](delta-drops-meta-nodes.md)
- [A gateway kept to the one follower that could not reach the leader](detour-keeps-to-a-follower-that-cannot-forward.md)
- [A drain could leave three of five replicas to one rack](drain-gives-one-rack-the-majority.md)
- [Without the root group, listings of a due file stopped other buckets](due-file-blocks-other-buckets-without-the-root-group.md)
- [A meta node on an empty folder stood in for the last one that had a write](empty-voter-outvotes-a-saved-write.md)
- [Five replicas gave one zone a majority of every group](five-replicas-make-one-zone-fatal.md)
- [While a meta node kept restarting, no lease lapsed and no space returned](flapping-meta-node-keeps-a-dead-gateways-lease.md)
- [A meta node with a full disk kept the lead, and its shards stopped](full-meta-disk-stops-its-shards.md)
- [A store without a free byte never deleted again after the meta nodes restarted](full-store-never-deletes-again.md)
- [A folder that was given up stopped the root group](given-up-folder-stops-the-root-group.md)
- [Leaders of a given-up history turned stores foreign for good](given-up-leaders-turn-stores-foreign.md)
- [The status said healthy before an emptied meta node had its replicas](healthy-too-early.md)
- [The status said healthy while a leader changed](healthy-while-a-leader-changes.md)
- [Hung replica gathers its log](hung-replica-gathers-its-log.md)
- [Idle shards took writes on a copy before the changed shard's nodes were up](idle-shard-takes-writes-on-an-old-copy.md)
- [A restarted meta node lent a roster that the stores did not know of](kept-roster-is-lent-too-soon.md)
- [A write without a key waited for its name's previous shard](keyless-write-waits-for-a-previous-shard.md)
- [A store's objection to a replica that only lagged had lasting effects](lagging-replica-is-taken-for-an-old-one.md)
- [A stopped shard whose last replica lags kept whole shards from restarting](lagging-replica-stops-other-shards.md)
- [The last founder that was revived elsewhere knew no live address](last-revived-founder-cannot-find-its-cluster.md)
- [A leader that was cut off from the stores stopped its shards for six seconds](leader-cut-off-from-the-stores-stalls-for-seconds.md)
- [A leader that no gateway reached stopped its shards](leader-out-of-the-gateways-reach.md)
- [Leaders kept moving on machines that were equally busy, or far apart](leaders-move-on-equally-busy-machines.md)
- [A leaving leader kept trying a successor whose disk hung](leaving-leader-retries-a-hung-successor.md)
- [A light load was refused for a pause of the disks](light-load-is-refused-for-a-pause-of-the-disks.md)
- [The log that a leader kept for a slow replica outgrew its cgroup](log-kept-for-a-slow-replica-outgrows-the-cgroup.md)
- [The status showed a negative number of bytes](logical-bytes-overflow.md)
- [The commit of a very long body was refused while many other shards were down](long-commit-lists-excluded-shards.md)
- [A leader that lost packets kept its shards](lossy-leader-keeps-its-shards.md)
- [A made-up id ended every leader of a shard](made-up-id-ends-meta-nodes.md)
- [A sound node is taken for down while the root group moves](moving-root-takes-nodes-for-down.md)
- [A leader that had once failed to reach an objecting store never asked it again](objecting-store-is-not-asked-again.md)
- [A wait for a lost store was called an old copy, and so never ended](old-meta-disk-and-lost-store-stop-shards.md)
- [One key's reads took all of a meta node's views](one-key-takes-all-views-of-long-layouts.md)
- [One failed page made a snapshot start over](one-lost-page-restarts-a-snapshot.md)
- [Messages for a stopped shard blocked a shard's whole outbox](outbox-blocked-by-a-stopped-shard.md)
- [A paused follower held all turns for snapshots](paused-follower-holds-all-turns-for-snapshots.md)
- [A group could not elect a leader just after a promotion](promoted-learner-blocks-elections.md)
- [A quota forgot the bytes of a stopped shard](quota-forgets-a-stopped-shard.md)
- [One rack had most replicas, and the status said healthy](rack-majority-without-a-refused-drain.md)
- [A reclaim was done while another shard held the deleted bytes](reclaim-is-done-while-a-shard-holds-the-bytes.md)
- [A removed meta node kept its power over nodes that had missed its removal](removed-meta-node-captures-new-nodes.md)
- [A removed meta node's key still seals objections (open)](removed-meta-node-seals-objections.md)
- [Two removed meta nodes can vouch for each other (open for three, and for a single replica)](removed-meta-nodes-vouch-for-each-other.md)
- [A repeated proposal took the lead from a sound meta node for two minutes](repeated-proposal-blames-sound-leader.md)
- [A log that a snapshot was replacing refuted a true point](replaced-log-refutes-a-true-point.md)
- [After a store's disk was replaced, a power cut with one meta node down stopped the cluster](replaced-store-disk-blocks-restart.md)
- [After a restart, the meta nodes waited for stores that had died long ago](restart-waits-for-dead-stores.md)
- [A gateway that could not reach the root group said that a bucket did not exist](restarted-gateway-denies-a-bucket.md)
- [A restarted root group forgot a stopped shard's bytes](restarted-root-forgets-a-stopped-shards-usage.md)
- [A meta node that was revived at another address did not end the wait](revive-elsewhere-never-elects.md)
- [Two revived founders never met a meta node that had joined later](revived-founders-never-meet-a-later-node.md)
- [A rotten page of receipts made a meta node panic at each start](rotten-receipts-panic-a-node-at-each-start.md)
- [A meta node did not say that its key-value store had rotted, or what to do](rotten-state-goes-unexplained.md)
- [A shard's old machines started once the root group had noticed that the stores which knew better were down](running-root-shifts-the-nine-stores.md)
- [Two scan requests made a meta node panic](scan-page-panics-meta-node.md)
- [A gateway that reached one meta node lost a shard for good](second-detour-is-never-found.md)
- [A shard applied its first writes in an earlier version's way](shard-lags-behind-the-clusters-version.md)
- [While a shard was down, scans left other open slabs unfenced](silent-shard-leaves-open-slabs-unfenced.md)
- [One slow download stopped the rebuild of its shard's other stripes](slow-download-stops-the-rebuild-of-other-cold-files.md)
- [A follower with a slow disk blocked its shards' writes](slow-follower-blocks-writes.md)
- [One meta node with a slow disk kept elections from ever ending](slow-voter-elections-never-end.md)
- [A meta node that needed a snapshot never caught up while its shard was busy](snapshot-never-catches-up.md)
- [For a moment, the status called a whole replica an old copy](status-calls-a-whole-replica-old.md)
- [Steady commits hid a leader that stalled](steady-commits-hide-a-slow-leader.md)
- [A slab was not repaired while its home shard was down](stopped-home-stops-repair.md)
- [No quota could be raised while a shard was down](stopped-shard-blocks-a-higher-quota.md)
- [While one shard was down, files of running shards could not be read](stopped-shard-blocks-other-shards-files.md)
- [Writes that waited for a stopped shard held up writes to the others](stopped-shard-blocks-other-writes.md)
- [A stopped shard held up all files of `quarry append --split`](stopped-shard-holds-up-a-split-pipe.md)
- [A store could fill a meta node's list of refuted points](store-fills-the-refuted-points.md)
- [A handover just after a change of members stopped a group for a second](successor-ignores-the-word-to-take-over.md)
- [A store's snapshot from the middle of an append passed for whole](torn-snapshot-passes-for-whole.md)
- [A dead writer's slab waited for a stopped shard if its copies did not show its length](unmeasured-slab-waits-for-a-shard.md)
- [A meta node did not notice an unmount, or an empty disk over its directory](unmounted-meta-folder-goes-unnoticed.md)
- [The next owner of a bucket's name got the old one's unfinished uploads](uploads-outlive-their-bucket.md)
- [Snapshots that waited for their turn kept 128 MiB of log each](waiting-snapshots-keep-the-log.md)
- [A withdrawn `existing` deleted files when a shard returned](withdrawn-existing-deletes-files-when-a-shard-returns.md)
- [A wrong time passed from one group to another](wrong-time-passes-between-groups.md)

## Memory and overload

- [The errors of a batch could exhaust a gateway's memory](batch-errors-exhaust-memory.md)
- [Calls to pause and resume repacking starved each other](contended-repack-pause-gets-503.md)
- [Escaped records exhausted memory](escaped-records-exhaust-memory.md)
- [A flood of idle connections could close a scrape of the metrics](idle-flood-closes-a-scrape.md)
- [With few file descriptors, a long page of a listing always got 429](long-page-never-fits.md)
- [A lossy network takes a meta node over its budget of work](lossy-network-multiplies-metadata-work.md)
- [Appends to files with many long names could occupy a shard for long](many-names-outgrow-the-budget.md)
- [One meta node that was reverted to a memory snapshot made a shard deny a file](memory-snapshot-of-one-meta-node.md)
- [A meta node passed its stated 1 GiB with 650,000 files](meta-node-passes-its-memory-bound.md)
- [Meta nodes in 1 GiB were killed, and then again by each replay](meta-nodes-in-1-gib-crash-for-ever.md)
- [Nested records exhausted memory](nested-records-exhaust-memory.md)
- [A name that is often replaced could not be linked or renamed from afar](often-replaced-name-starves-its-links.md)
- [A store or a removed node could run a node out of memory](one-call-exhausts-node.md)
- [One long request was shed from a light load](one-long-request-is-shed.md)
- [A distant read starved behind the locks of renames](read-starves-behind-renames-locks.md)
- [A leader that resumed from memory left a sound store out of service](resumed-leader-leaves-a-store-foreign.md)
- [After meta nodes had resumed from memory, the newest folders were taken for old ones](resumed-meta-nodes-mislead-stores.md)
- [A saturated gateway sheds no surge](saturated-gateway-sheds-no-surge.md)
- [After an outage, the shedder went by the outage's rate](shedder-goes-by-an-outages-rate.md)
- [A gateway went on refusing a rate that it had served before a surge](shedding-outlives-its-surge.md)
- [A write looked new if only the thread that read it had stood still](starved-reader-dates-a-write-late.md)
- [One shard without room kept the other shards of a full cluster from repacking](starved-shard-keeps-the-turn.md)
- [One store could keep the meta nodes from having any copy verified](store-floods-verifications.md)

## Recovery and old disks

- [One wrong bit made a store vouch for old metadata](damaged-witness-obeys-old-metadata.md)
- [A change that a new timeline had dropped was acknowledged](dropped-change-is-acknowledged.md)
- [A node that had dropped its replica kept a recovered shard from starting](dropped-voter-stops-a-recovered-shard.md)
- [While the panel could not save, the status blamed sound meta nodes](failed-witnesses-silence-the-replicas.md)
- [A follower that resumed went on in rewritten content](follower-skips-bytes-after-resuming.md)
- [A follower joins two histories across a recovery](follower-splices-across-a-recovery.md)
- [With two gateways frozen, the Go client was slow to leave either](frozen-witness-keeps-a-frozen-gateway.md)
- [Fsck calls a sound file lost after recovery](fsck-calls-a-sound-file-lost-after-recovery.md)
- [A node with a full disk could not make its first restart](full-node-cannot-finish-its-mark.md)
- [One meta node with the history that a recovery gave up overwrote the other replicas](given-up-history-overwrites-a-recovery.md)
- [A recovery with one meta node away leaves shards that never start](half-done-recovery-never-finishes.md)
- [A follower that hung up made its shard count as down](hang-up-marks-shard-down.md)
- [A replica that only lagged behind a recovery deleted itself, and could stop its group](laggard-of-a-recovery-counts-as-empty.md)
- [A meta node that missed a recovery failed every node's polls](missed-recovery-fails-polls.md)
- [A newer folder made a recovery delete a shard](newer-folder-makes-a-recovery-drop-a-shard.md)
- [An aborted repack's chunks that an old disk brought back outlived the ten minutes](orphans-outlive-ten-minutes.md)
- [A recovery of only some shards leaves files without names](partial-recovery-leaves-nameless-files.md)
- [After a recovery, the newest point lacks a lost file](point-after-a-recovery-lacks-the-last-good-version.md)
- [`quarry recover` was refused when only some groups were outdated](recover-is-refused-for-good.md)
- [A recovered group went back to its read-only witnesses](recovered-group-goes-back-to-read-only-witnesses.md)
- [A node that had recovered kept a sick leader in place](recovered-node-keeps-a-sick-leader-in-place.md)
- [A recovery lost the slabs that had moved to other stores since the copy](recovery-loses-slabs-that-have-moved.md)
- [After a restart, groups waited for a store that had left their panel](restart-waits-for-a-replaced-witness.md)
- [After a long pause of its virtual machine, `quarry append` stored a line twice and exited with 0](resumed-client-stores-a-line-twice.md)
- [After a pause of its virtual machine, a gateway's given-up writes undid later ones](resumed-gateway-undoes-a-later-write.md)
- [After the root group had gone back, a gateway ignored the roster](rollback-freezes-roster.md)
- [After an unnoticed rollback, later appends were lost](rollback-reissues-slab-ids.md)
- [One silent node made `quarry recover` fail with 503](silent-node-fails-every-recovery.md)
- [After a recovery, a gateway kept a key that was not listed](stale-keys-after-recovery.md)
- [After a recovery, a running gateway kept a store as down](store-stays-down-after-recovery.md)
- [Stores outside a panel objected for entries that nobody had heard of](stores-object-for-unwitnessed-entries.md)
- [A node marked another node's folder as its own](stranger-marks-an-unmarked-folder.md)
- [A store that had missed an election stopped the root group](unsealed-witness-stops-the-root-group.md)
- [A rollback of any length went unnoticed while the stores could not be told](unwitnessed-writes-are-lost.md)

## Repacking and slabs

- [A store's calls in progress had no common bound](a-store-keeps-all-that-its-peers-send.md)
- [Hung-up appends on two kept connections swapped](appends-on-two-kept-connections-swap.md)
- [A cell took writes on an old copy while another cell's stores were away](cell-starts-from-a-copy.md)
- [A chunk could be larger than the emergency space of a tiny disk](chunk-exceeds-a-tiny-disks-emergency-space.md)
- [The status said 4+2 while cold data got three copies](cold-status-names-an-unused-code.md)
- [The sound frames of an extent with a lost frame got no new copies](damaged-extent-keeps-one-copy.md)
- [An empty overwrite past the end did not grow the file](empty-overwrite-does-not-grow.md)
- [`?repack` of a long file with a hot spot got 503](forced-repack-of-a-patched-file-gets-503.md)
- [A gateway that reached no store stayed ready](haproxy-keeps-a-gateway-that-reaches-no-store.md)
- [The status was healthy while many suspect slabs awaited their examination](healthy-with-a-backlog-of-suspects.md)
- [Under TLS, a refusal that was held back left together with a reset](held-refusal-leaves-with-the-reset.md)
- [The only real copy is waived on the word of two wrong folders](kept-copy-waived-for-a-down-store.md)
- [A lease that came late knew of no demand to check a long body](late-lease-escapes-a-demanded-check.md)
- [After a restart, over 1 MiB of damage in an open staging copy hid the sound frames behind it](long-damage-hides-sound-frames.md)
- [Long hung up appends swap](long-hung-up-appends-swap.md)
- [A long upload got 200 although its early chunks had lost their copies](long-upload-acknowledged-without-copies.md)
- [QuarrySlabsUnreadable stayed silent when every copy of a slab was damaged](lost-data-fires-no-unreadable-alert.md)
- [A made-up slab id ended the process that read it](made-up-slab-id-ends-a-reader.md)
- [A new store that was still marked trusted its next empty folder](marked-new-store-trusts-its-next-folder.md)
- [Old metadata started while the stores that knew better were down](most-stores-old-serves-stale.md)
- [A read waited 8 s for a frozen store, though two sound copies were up](moved-copies-and-a-frozen-store.md)
- [A new store without its disk is taken for a trusted one](new-store-without-its-disk-anchors-old-files.md)
- [A moment without a free descriptor took a sound disk out of service](no-descriptor-fails-disk.md)
- [Old metadata started with a majority of the stores, and deleted a permanent file](old-metadata-starts-and-deletes.md)
- [One unreadable file kept a whole store from starting](one-bad-file-stops-store.md)
- [A put in chunks with `Connection: close` was undone by an abandoned one that came before it](one-off-put-is-backdated-to-its-connection.md)
- [Passing disk error hides a copy](passing-disk-error-hides-a-copy.md)
- [A paused gateway broke a read though its lease held](pause-breaks-a-covered-read.md)
- [Paused gateway stores a piece of a stream twice](paused-gateway-stores-a-piece-of-a-stream-twice.md)
- [A writer that paused before its commit committed chunks whose copies were all gone](paused-writer-commits-lost-copies.md)
- [A pipelined deletion with a body was still dated by later bytes](pipelined-delete-in-chunks-is-dated-by-later-bytes.md)
- [A presigned put stored the framing of its chunks](presigned-put-stores-its-chunk-framing.md)
- [A put of a long range stored the rest of its file too](put-of-a-range-stores-the-rest-of-the-file.md)
- [`PutFrom` stored what its reader called corrupt](putfrom-stores-what-its-reader-called-corrupt.md)
- [`?repack` said "untouched" after it had repacked most of the file](refused-repack-has-changed-the-file.md)
- [`?repack` said "untouched" after a swap whose answer was lost](repack-refused-after-a-lost-answer.md)
- [A repacker that returned to a backlog was killed again and again](repacker-with-a-backlog-is-killed-again-and-again.md)
- [Revived node waits for a lost store](revived-node-waits-for-a-lost-store.md)
- [A rolling restart on empty folders lost old files](rolling-restart-on-empty-folders-loses-old-files.md)
- [A second round of empty folders lost the files of the first](second-empty-folder-keeps-the-old-stamp.md)
- [After a signal, `quarry append` took longer than its 25 seconds](signal-outlasts-its-25-seconds-while-stores-hang.md)
- [A slow download got zeros](slow-download-gets-zeros.md)
- [Slow downloads of a live log kept every staging slab](slow-downloads-of-a-live-log-keep-every-staging-slab.md)
- [On a slow link the repacker wasted most of its work, or got none done](slow-link-stalls-the-repacker.md)
- [A signal made `quarry append --split` store half a line](split-stores-half-a-line.md)
- [One store could change what a file says](store-alters-files.md)
- [A store can draw one copy of everything to itself](store-draws-others-copies.md)
- [A store that came back with the last copy of a live slab deleted it](sweep-deletes-last-copy.md)
- [The sweep deleted a replaced copy on the strength of an old check](sweep-trusts-an-old-check.md)
- [After three new disks of six, cold files could not be repacked](three-new-disks-stall-cold-repacks.md)
- [Three unnoticed wrong folders lose files](three-unnoticed-wrong-folders-lose-files.md)
- [Stores that started on empty folders by mistake lost old files when their disks came back](unmounted-store-disks-lose-old-data.md)
- [A disk that was away for seconds counted as failed](vanished-disk-counts-as-failed-fsync.md)
- [A very hot file outran its repack, and the status called that on time](very-hot-file-outruns-its-repack-unseen.md)
- [A write into a repacked gap at a file's end got an old time](write-into-a-repacked-gap-gets-an-old-time.md)
- [Writes were acknowledged on three marked folders while sound stores were up](writes-land-on-marked-folders-alone.md)
- [All writes failed while the gateway could not reach the last unmarked store](writes-wait-for-the-last-unmarked-store.md)
- [Wrong folders that came into use hours apart can cost old files](wrong-folders-hours-apart.md)

## Retention, the trash and the audit trail

- [A `write` key could shorten a retained file's life](a-write-key-dooms-retained-files.md)
- [A long answer to an audit made a meta node panic](audit-panics-meta-node.md)
- [A dead meta node's wrong clock went on voting](dead-nodes-wrong-clock-ends-retentions.md)
- [A delete that waited for its audit line destroyed a later write](delete-that-waited-for-the-trail-undoes-a-later-write.md)
- [`existing` ended the trashed bytes of a permanent file](existing-ends-the-trash-copy-of-a-permanent-file.md)
- [A full cluster refused deletes until the trail was off](full-cluster-refuses-deletes-with-the-trail-on.md)
- [A leftover name took a moved file round its new bucket's trash](leftover-name-gets-round-the-trash.md)
- [A link in another bucket took a file round the trash](linked-file-escapes-the-trash.md)
- [A moved file was deleted into its former bucket's shorter trash](moved-file-goes-to-its-old-buckets-trash.md)
- [A new bucket's trash got the file of a deleted bucket of that name](new-bucket-inherits-anothers-deleted-file.md)
- [One busy key stopped all other keys' deletes, and their lines were lost](one-key-floods-the-trail-and-stops-all-deletes.md)
- [`?mtime` gave a retained file another type](retained-file-gets-another-type-without-a-line.md)
- [`aws s3 cp` could not move a retained object of 8 MiB or more to the cold tier](retained-object-cannot-change-its-class.md)
- [`--retain 2555` protected files for 43 minutes](retention-without-a-unit-is-seconds.md)
- [A key could delete an object and have the trail say that it failed](trail-calls-a-batch-delete-failed.md)
- [After 64 refusals the trail dropped names and addresses](trail-forgets-whom-and-what-it-refused.md)
- [A mangled URL put a working secret into the trail](trail-keeps-a-presigned-url-and-the-admin-token.md)
- [The trail could not tell lifting S3's public access block from setting it](trail-omits-what-an-s3-setting-asked-for.md)
- [Turning the trail on silently ended a shipped log named audit](trail-takes-over-a-folder-of-logs.md)
- [The audit trail tried one stopped shard after another](trail-tries-stopped-shards-in-turn.md)
- [Through its trash, a bucket's admin read another bucket's file](trash-hands-a-file-to-a-bucket-that-only-had-a-link.md)
- [`--trash 7` kept deleted files for seven seconds](trash-of-seven-lasts-seven-seconds.md)
- [With ?verify-audit, one read key stopped a gateway](verify-audit-lets-a-read-key-stop-a-gateway.md)

## S3 and media

- [The completion of a copy in parts undid later tags](copy-in-parts-undoes-a-change-of-tags.md)
- [An S3 copy erased appends to its own source](copy-undoes-appends-to-its-own-source.md)
- [A copy in parts joined two versions if only some parts named theirs](half-named-parts-mix-versions.md)
- [Over HTTPS, one stall made ffmpeg's persistent upload lose its end](https-stream-loses-last-segment.md)
- [A presigned PUT from the AWS SDK for JavaScript gets `BadDigest`](js-sdk-presigned-put-is-refused.md)
- [A long copy's error crashed boto3](long-copys-error-crashes-boto3.md)
- [The guard of S3's moves went by the farthest read](move-guard-goes-by-the-farthest-read.md)
- [A copy in parts erased appends to its source, once that had taken the destination's name](multipart-copy-undoes-appends-after-a-rename.md)
- [S3 ignored a named checksum algorithm in some requests](named-checksum-algorithm-is-ignored.md)
- [Of two one-off uploads the older stayed, if its head came late](one-off-upload-with-a-late-head-drops-the-newer.md)
- [An older one-off PUT overwrote a newer one](one-off-uploads-reordered.md)
- [A playlist was stored before its segment](playlist-is-stored-before-its-segment.md)
- [A presigned put ignored an unsigned `x-amz-content-sha256`](presigned-put-ignores-its-sha256.md)
- [An S3 rename that was run twice moved an unrelated object over the first](rename-source-is-guessed.md)
- [A repeated S3 copy onto itself got no checksum, or a later one](repeated-self-copy-loses-checksum.md)
- [A planned restart behind haproxy lost HLS segments](restart-behind-haproxy-loses-hls-segments.md)
- [An S3 id that came again with another source or other keys was carried out](reused-client-token-renames-again.md)
- [S3 answered 304 for a log that had grown](s3-304-for-content-changed-in-the-same-second.md)
- [S3 deletes and s3cmd need the root group](s3-deletes-and-s3cmd-need-the-root-group.md)
- [S3 ignored a checksum's header in three requests](s3-ignores-checksum-headers.md)
- [An S3 move deleted lines that it had not copied](s3-move-loses-a-growing-logs-lines.md)
- [S3 preflight lets an origin run a bucket](s3-preflight-lets-an-origin-run-a-bucket.md)
- [S3's reads let a stored page run script](s3-reads-can-run-script.md)
- [A gateway that paused for seconds undid later writes of rclone](short-pause-undoes-rclones-writes.md)
- [Shown md5 makes metadata too large](shown-md5-makes-metadata-too-large.md)
- [Shown md5 sticks to other bytes](shown-md5-sticks-to-other-bytes.md)
- [`-hls_flags single_file` left an empty recording](single-file-hls-leaves-an-empty-file.md)
- [A single-file recording and its gateway waited for each other](single-file-hls-waits-for-its-playlist.md)
- [A sliding recording filled its quota with segments whose deletes waited](sliding-hls-stands-still-under-a-tight-quota.md)
- [After a PATCH, S3 still gave the old content's MD5 and time](stale-metadata-hides-an-overwrite.md)
- [One stalled upload delayed every later one of its name by a minute](stalled-upload-delays-its-name-for-a-day.md)

## Searches and tails

- [Alternatives multiply a long literal](alternatives-multiply-a-long-literal.md)
- [`--by event` silently went by the upload's time](by-event-passes-over-common-times.md)
- [Context differed from GNU grep's in two ways](context-differs-from-grep.md)
- [`--field level!=info` answered that no line matches](field-operator-means-no-match.md)
- [`--field` left out values in a list](field-skips-values-in-a-list.md)
- [A search stayed with a gateway that reached no store](grep-stays-with-a-gateway-that-reaches-no-store.md)
- [`grep -v` hid errors that have a stack trace](invert-hides-an-applications-own-errors.md)
- [The newest lines did not come beside files that are replaced all the time](newest-gives-up-beside-replaced-files.md)
- [`--newest` gave up among many undecodable files](newest-search-gives-up-on-many-undecodable-files.md)
- [`--newest` missed a log that was compressed meanwhile](newest-search-misses-a-log-compressed-meanwhile.md)
- [A search's plan matched lines without a core](one-key-stalls-a-gateway-by-matching-without-a-core.md)
- [One key's searches took a gateway beyond its 1 GiB](one-keys-searches-outgrow-a-gateways-1-gib.md)
- [`grep -q` exited with 2 despite a match](quiet-grep-fails-despite-a-match.md)
- [A search by time took UTF-16 for no match](search-by-time-takes-utf16-for-no-match.md)
- [A search missed a log that was copied over an existing file, and then emptied](search-misses-a-copy-over-an-existing-file.md)
- [A search missed the lines that `copytruncate` moved](search-misses-a-copytruncate.md)
- [A search missed logs that were compressed while it listed their page](search-misses-a-log-compressed-during-its-listing.md)
- [A sparse file held up every search of its prefix](search-reads-a-gap-for-days.md)
- [Searches with many groups exhausted memory](search-with-many-groups-exhausts-memory.md)
- [A search with one group compiled for seconds](search-with-one-group-compiles-for-seconds.md)
- [Searches wait for each other's memory](searches-wait-for-each-others-memory.md)
- [A stopping gateway cut the lines behind a match](stopping-gateway-cuts-a-searchs-context.md)
- [Tail prefix from beyond the end prints half a line](tail-prefix-from-beyond-the-end-prints-half-a-line.md)
- [`tail -F` still counted a renamed file as left out](tail-prefix-keeps-a-file-left-out.md)
- [Among 3,000 busy files, `tail -F` did not print a new one](tail-prefix-leaves-a-new-file-silent.md)
- [`tail -F` printed a file again](tail-prefix-prints-a-file-again.md)
- [`tail -F` printed a compressed file's bytes](tail-prefix-prints-compressed-bytes.md)
- [`quarry tail -F` printed half a line as a whole one](tail-prefix-prints-half-a-line.md)
- [`tail -F` repeated lines that had not changed](tail-prefix-repeats-unchanged-lines.md)
- [`tail -F` waited for a log's first bytes](tail-waits-for-first-bytes-it-does-not-need.md)
- [Two keys with a slow pattern stopped all other searches](two-keys-hold-all-search-cores.md)
- [`grep -w m` missed `m²`](whole-word-ends-at-no-superscript.md)

## Syncing folders

- [`get` takes another host's draft](get-takes-another-hosts-draft.md)
- [New sync cannot write to last release](new-sync-cannot-write-to-last-release.md)
- [S3cmd sync skips a changed large file](s3cmd-sync-skips-a-changed-large-file.md)
- [`s3cmd sync` skipped a file that a put had replaced at the same size](s3cmd-sync-skips-a-put-of-equal-size.md)
- [`s3cmd sync` skips an overwrite of equal size](s3cmd-sync-skips-an-overwrite-of-equal-size.md)
- [`sync --delete` takes folders for files](sync-delete-takes-folders-for-files.md)
- [Sync deletes what it fetched where case is ignored](sync-deletes-what-it-fetched-where-case-is-ignored.md)
- [Sync destroys a file at its interim name](sync-destroys-a-file-at-its-interim-name.md)
- [`sync` ends when one gateway dies](sync-ends-when-one-gateway-dies.md)
- [`sync` fails on overlayfs](sync-fails-on-overlayfs.md)
- [`sync` gives a file the rule of its draft](sync-gives-a-file-the-rule-of-its-draft.md)
- [Sync of another folder keeps old bytes](sync-of-another-folder-keeps-old-bytes.md)
- [Sync overwrites a link made during its run](sync-overwrites-a-link-made-during-its-run.md)
- [Sync stores new bytes at the old size](sync-stores-new-bytes-at-the-old-size.md)
- [Sync takes a user's file for its own partial](sync-takes-a-users-file-for-its-own-partial.md)
- [Sync uploads the rest of a killed get](sync-uploads-the-rest-of-a-killed-get.md)
- [Sync wraps times after 2262](sync-wraps-times-after-2262.md)

## Tests and tools

- [OpenTelemetry's recipe dropped what CI's program kept](otel-recipe-drops-what-ci-keeps.md)
- [Other faults exceed the simulation's budget (open)](other-faults-exceed-the-budget.md)
- [Power cuts in a row exceed the simulation's budget (open)](power-cuts-in-a-row-exceed-the-budget.md)
- [The test of a prune in a full bucket failed by chance](prune-test-waits-for-one-shard.md)
- [Busy seeds of the simulation passed its limit on steps](simulation-storms.md)

## The console

- [Console hides a paused gateway](console-hides-a-paused-gateway.md)
- [The console hid what it left out, and why it failed](console-hides-what-it-leaves-out.md)
- [Console live loses lines to a compressing rotation](console-live-loses-lines-to-a-compressing-rotation.md)
- [Console live loses lines to a rotation](console-live-loses-lines-to-a-rotation.md)
- [Console misnames downloads and hides replacements](console-misnames-downloads-and-hides-replacements.md)
- [Console play shares the folder](console-play-shares-the-folder.md)
- [Console says no lines for a bad search](console-says-no-lines-for-a-bad-search.md)
- [The console said "Healthy" while its gateway was frozen](console-trusts-a-frozen-gateway.md)

## The mount

- [`access` and `SEEK_HOLE` panicked in the mount](access-panics-in-the-mount-after-a-put.md)
- [Copy in parts undoes a change of class](copy-in-parts-undoes-a-change-of-class.md)
- [`df` of a file on a mount showed no room](df-of-a-mounted-file-shows-no-room.md)
- [A running store went on in whatever folder its path led to](disk-mounted-over-a-running-store.md)
- [Disks mounted over running meta nodes left no folder with the acknowledged writes](disk-mounted-over-running-meta-nodes.md)
- [An encoding outlived a rewrite through the mount](encoding-outlives-a-mounts-rewrite.md)
- [A `flock` outlived its `close`](flock-outlives-its-close-on-a-mount.md)
- [On a read-only mount, a folder went stale when its files turned over](folder-that-never-went-is-stale-for-good.md)
- [A follower starts beneath a missing mount](follower-starts-beneath-a-missing-mount.md)
- [`tar -g` and `find -newer` missed a change on a mount](incremental-tar-misses-a-change-on-a-mount.md)
- [`ls -l FOLDER` on a mount asked the cluster for each file](ls-of-a-path-asks-the-cluster-for-each-file.md)
- [An append by RWF_APPEND overwrote another host's lines](mount-append-flag-of-one-write-erases-lines.md)
- [A write brought back a folder that another host had taken away](mount-brings-back-a-folder-that-has-gone.md)
- [/dev/stderr could not be opened after another host's rotation](mount-cannot-reopen-a-renamed-file.md)
- [An emptied folder could not be listed](mount-emptied-folder-is-stale.md)
- [A program that entered a folder during its rename could delete the successor's files](mount-entered-during-a-rename-reaches-the-successor.md)
- [A touch or a rename of a folder erased its marker's metadata](mount-erases-a-folders-metadata.md)
- [Stored writes failed for another descriptor's failure](mount-fails-stored-writes-for-anothers-failure.md)
- [A folder's rename failed on an inner marker](mount-folder-rename-trips-over-a-marker.md)
- [A folder's time did not move with its names](mount-folder-time-stands-still.md)
- [An `fstat` left old pages in the cache](mount-fstat-leaves-old-pages.md)
- [A file's 257th name got `EINVAL`](mount-gives-a-link-too-many-einval.md)
- [A hidden write with `RWF_NOAPPEND` is appended (open)](mount-ignores-a-hidden-noappend.md)
- [A write with RWF_DSYNC returned before it was stored](mount-ignores-sync-flag-of-one-write.md)
- [A mount kept every folder that it had seen](mount-keeps-every-folder.md)
- [`echo line >>log` succeeded in a full bucket](mount-lets-a-shell-miss-a-refusal.md)
- [A listing ended early after a rename above it](mount-lists-a-renamed-folder-short.md)
- [A reader of a renamed file failed when its gateway died](mount-long-read-loses-a-renamed-file.md)
- [Two folders that were renamed to one name were merged](mount-merges-two-folders-renamed-to-one-name.md)
- [A long append with O_RDWR and O_SYNC was torn](mount-misses-the-end-of-a-writev.md)
- [`mv` nested a busy folder](mount-mv-nests-a-busy-folder.md)
- [An open file was lost when it left the mounted prefix](mount-of-a-prefix-loses-a-file-that-is-moved-out.md)
- [A write to a rotated name overwrote the rotated file](mount-opens-the-old-file-through-its-other-name.md)
- [A program got into its folder's successor (open where no trace is found)](mount-puts-a-program-into-its-folders-successor.md)
- [A reader went on in a newer version when its gateway died](mount-reader-changes-version-with-its-gateway.md)
- [One preadv returned several versions](mount-readv-mixes-versions.md)
- [The mount took its own bytes for another host's](mount-refuses-a-write-over-its-own-bytes.md)
- [An emptied spool folder took no new files](mount-refuses-an-emptied-spool.md)
- [Two hosts both renamed one folder](mount-renames-a-folder-that-has-gone.md)
- [Each changed folder cost a look at all new markers](mount-searches-the-bucket-for-each-changed-folder.md)
- [A seek did not free `sendfile` and `mmap` of a lost version](mount-seek-does-not-free-sendfile-and-mmap.md)
- [sendfile of a newly opened file ended at an old size](mount-sendfile-ends-at-an-old-size.md)
- [`sendfile` ended before the size that `fstat` had shown](mount-sendfile-ends-before-fstats-size.md)
- [`sendfile` still found a synced append in the wrong place](mount-sendfile-gives-bytes-of-no-version.md)
- [`sendfile` gave zeros in place of the newest bytes (open beside a synced appender)](mount-sendfile-gives-zeros-at-the-end.md)
- [A write from behind a failed one left a gap of zeros](mount-sends-a-write-from-behind-a-failed-one.md)
- [SIGTERM tore a long append](mount-sigterm-tears-a-long-append.md)
- [An append on a mount hung if its file was renamed and renamed back](mount-spins-on-a-kept-412.md)
- [`mkdir -p` of an emptied folder locks a program out (open)](mount-strands-a-program-at-mkdir-p.md)
- [A folder that had expired with its marker took no new files](mount-strands-a-program-whose-marker-expires.md)
- [A new marker locked a program out of its folder](mount-strands-a-program-whose-marker-is-remade.md)
- [A predecessor's rename passed for the folder's own](mount-takes-a-predecessors-rename-for-its-own.md)
- [A hidden append can be torn (open)](mount-tears-an-append-that-it-cannot-see.md)
- [Threads mixed versions in one read (open for hidden threads)](mount-threads-mix-versions-in-one-read.md)
- [A refused asynchronous append erased other hosts' lines](mount-truncates-after-a-failed-asynchronous-write.md)
- [A write in doubt did not follow a rename](mount-write-in-doubt-meets-rename.md)
- [One nested bad record cost its array](one-nested-bad-record-costs-its-array.md)
- [A mount without `--allow-other` made a private file public](plain-mount-makes-a-private-file-public.md)
- [`Pragma: no-cache` was kept as `Cache-Control`](pragma-is-kept-as-cache-control.md)
- [The reader of a small deleted file got its old bytes](reader-of-a-deleted-file-gets-its-old-bytes.md)
- [A folder that was emptied and refilled made the mount panic](refilled-folder-panics-the-mount-for-good.md)
- [A remount gave folders each other's inode numbers](remount-swaps-folders-numbers.md)
- [`sendfile` ended early on a file that was opened through `/dev/fd`](reopened-file-is-short-in-sendfile.md)
- [A `cd` or `rm -r` on a mount locked the folder for a whole retention](retention-locks-the-mounts-folder-markers.md)
- [`rm` stopped at a missing name](rm-stops-at-a-missing-name.md)
- [A seek to the end gave `ESTALE` after another host's truncation](seek-to-the-end-is-stale-after-a-truncation.md)
- [sendfile goes by the kernel's cache (open)](sendfile-goes-by-the-kernels-cache.md)
- [`cp` of a sparse file left a stump on a retained mount](sparse-copy-leaves-a-retained-stump.md)
- [A stopped shard holds up a mount's new names (open)](stopped-shard-holds-up-a-mounts-new-names.md)
- [A store that was out of inodes or over a quota was not full](store-without-inodes-is-not-full.md)
- [Sync misses writes through mmap](sync-misses-writes-through-mmap.md)
- [sendfile found a synced append in the place of another host's bytes](synced-append-misleads-sendfile.md)
- [Two record locks waited for each other for ever](two-record-locks-wait-for-ever-on-a-mount.md)

## Upgrades

- [A gateway that was added before `upgrade finish` barred the way back](added-gateway-bars-the-way-back.md)
- [Copies of version 9's files are not mended](copies-of-version-9-are-not-mended.md)
- [Files that version 9 had renamed still expired by a rule that was lengthened](files-renamed-before-the-finish-expire-early.md)
- [A new repacker's index hid lines from the last release's gateways](new-index-hides-lines-from-old-gateways.md)
- [A gap that an earlier release has filled keeps its time](old-filled-gap-keeps-its-time.md)
- [Before the upgrade's finish, the repeat of a finished link got 409](repeat-is-refused-before-the-finish.md)
- [The repeat of a bucket's PUT got 409 at a gateway of another release](repeated-bucket-put-gets-409-during-the-upgrade.md)
- [A restart from before version 11 changed rules without a word](restart-slides-rules-without-a-word.md)
- [A program that was too new migrated a cluster's only meta node](too-new-program-takes-over-a-lone-meta-node.md)
- [`upgrade finish` called files on a legal hold ambiguous, in a cluster that never had an old record](upgrade-finish-calls-held-files-ambiguous.md)
- [Upgrade forbids renames of moved files](upgrade-forbids-renames-of-moved-files.md)
- [An upgrade made every bucket ignore pipelines](upgrade-has-buckets-ignore-pipelines.md)
- [Upgrade keeps some renamed files too long](upgrade-keeps-some-renamed-files-too-long.md)
- [An upgrade from 01c5657 did not start with one meta node down](upgrade-stops-with-one-meta-node-down.md)
- [An upgrade between two unreleased commits lost writes](upgrade-to-new-versions-loses-writes.md)
- [A URL of Version 2 lost signed parameters](version-2-url-loses-signed-parameters.md)

## Writes, reads and names

- [Through a link, another bucket's admin locked a file for a century](a-link-lets-another-buckets-admin-lock-a-file.md)
- [A key for one bucket could stall the writes to any name](any-write-key-stalls-any-name.md)
- [Two pipes into one file spliced their lines](append-from-buffered-pipes-splices-lines.md)
- [A key that may only append could have caches hand a file to anyone](append-key-makes-a-file-cacheable.md)
- [An append landed after its repeat had got 409](append-outlives-a-simultaneous-refusal.md)
- [A write read its caller's buffer after it had returned](append-reads-a-returned-buffer.md)
- [An append to an emptied object erased its tags, metadata and class](append-to-an-emptied-object-drops-its-tags.md)
- [A pipeline that had to wait was dated to its connection's idle time](backlogged-pipeline-is-dated-to-its-idle-time.md)
- [Stray quotes in an array dropped sound records](bad-json-record-costs-its-neighbours.md)
- [A barrier outlived a link or a rename that was refused](barrier-outlives-a-refused-rename.md)
- [A batch misjudged idempotency keys that were used twice](batch-idempotency-wrong-results.md)
- [An append of a batch could be too late while the next one landed](batch-splits-at-its-deadline.md)
- [An upload of other ranges of its own object kept Last-Modified](changed-content-keeps-last-modified.md)
- [Changing a live log's class with awscli dropped acknowledged appends](changing-a-logs-class-drops-appends.md)
- [A copy in parts joined two versions of its source](copied-parts-mix-versions.md)
- [Copies keep separate files linked](copies-keep-separate-files-linked.md)
- [A copy in parts lost all write times of a file that ends in a gap](copy-in-parts-loses-write-times-before-a-gap.md)
- [Meta folders that lack two appends stop the cluster (open)](copy-that-lacks-two-writes-stops.md)
- [Counted nanoseconds pass for a retry](counted-nanoseconds-pass-for-a-retry.md)
- [Two renames that crossed got 503 when commits were slow](crossing-renames-time-out.md)
- [A head that was cut within its first three bytes was dated by its rest](cut-head-is-dated-by-its-rest.md)
- [Over HTTPS, a cut upload still undid a later write](cut-https-upload-still-undoes-later-write.md)
- [An upload that a network cut had interrupted undid a later write](cut-upload-undoes-later-write.md)
- [Damage in different places added up within one read](damage-adds-up-within-a-read.md)
- [A dead, read-only or hung disk counted as healthy for ever](dead-disk-stays-healthy.md)
- [A delete that waited for a lock destroyed a later write](delete-that-waited-for-a-dead-rename-undoes-a-later-write.md)
- [An empty encoding had a whole batch refused](empty-encoding-fails-a-whole-batch.md)
- [Empty page skips the prefix check](empty-page-skips-the-prefix-check.md)
- [An empty body passed for zstd](empty-zstd-body-is-accepted.md)
- [Equal events were taken for retries](equal-events-taken-for-retries.md)
- [Extract script fills lost index with zeros](extract-script-fills-lost-index-with-zeros.md)
- [Anyone could fill a gateway's log](failed-handshakes-fill-the-log.md)
- [A read that could not finish ended with an error that was `io.EOF`](failed-read-is-io-eof.md)
- [A long synced append that failed returned a short count](failed-synced-append-returns-a-short-count.md)
- [The feed left out a file that an answered rename had replaced](feed-omits-the-file-that-a-rename-replaced.md)
- [The first write through a distant gateway counted as stalled](first-write-from-afar-counts-as-stalled.md)
- [Files that were made during a folder's rename stayed behind](folder-rename-strands-new-files.md)
- [A follower missed the last appends before a deletion, and was not told](follow-drops-last-appends.md)
- [A follow ended as `deleted` although its name still led to its file](follow-ends-as-deleted-for-a-live-name.md)
- [Behind haproxy, a follower stayed silent once its gateway froze](follower-hangs-behind-the-documented-haproxy.md)
- [A request stayed at a frozen gateway for 4.5 s](frozen-gateway-keeps-a-request.md)
- [A gateway that was frozen for 15 minutes carried out old requests again](frozen-gateway-replays-old-writes.md)
- [A gateway's pause turned `EEXIST` into `EIO`](gateway-pause-turns-eexist-into-eio.md)
- [A read of a growing log failed with its gateway](get-of-a-live-log-fails-with-its-gateway.md)
- [A given-up abort dropped a later part](given-up-abort-drops-a-later-part.md)
- [Given up copy undoes a put behind haproxy](given-up-copy-undoes-a-put-behind-haproxy.md)
- [A given-up overwrite erased a later time of modification](given-up-overwrite-erases-a-later-mtime.md)
- [Given up put over tls undoes a later one](given-up-put-over-tls-undoes-a-later-one.md)
- [Over HTTPS, an acknowledged write was dated seconds early, and undone](half-closed-pipeline-is-backdated.md)
- [Over HTTPS, a put on an idle connection is dated seconds early](half-closed-put-on-an-idle-connection-is-backdated.md)
- [Files that were half read could block their own reader](half-read-files-block-their-reader.md)
- [A gateway that died in `?finish` left the proof held](held-proof-is-never-released.md)
- [Over HTTP/1.0, a follow that failed ended as one that succeeded](http10-broken-follow-looks-whole.md)
- [An HTTP/1.0 PUT without Content-Length got 200, and emptied the file](http10-chunked-put-empties-file.md)
- [A batch and a read ignored `If-Unmodified-Since`](if-unmodified-since-is-ignored.md)
- [The last running gateway was still removed if the other had just died](last-gateway-removed-just-after-the-other-died.md)
- [The last gateway that was up could be removed](last-live-gateway-is-removed.md)
- [An abandoned copy of an object onto itself undid a later change of its class](late-copy-in-parts-undoes-a-class.md)
- [A pipeline that began after an answer was passed](late-pipeline-is-passed.md)
- [A listing gave a key the MD5 of a file that it may not read](link-shows-md5-of-other-bucket.md)
- [Older links stayed guests after their file had moved to their bucket](link-stays-a-guest-in-its-own-bucket.md)
- [A listing could run for minutes](listing-has-no-deadline.md)
- [A small read deep in a very long body fetches 8 MiB](long-body-makes-small-reads-large.md)
- [`ListFolder` failed on a folder with a long name](long-folder-name-breaks-a-listing.md)
- [A long piped put failed if it picked a frozen gateway](long-piped-put-fails-beside-a-frozen-gateway.md)
- [Many keys together can fill one of a gateway's limits](many-keys-fill-a-limit.md)
- [With many large puts at once, almost none succeeded](many-large-puts-all-time-out.md)
- [A missed `existing` deleted files that were renamed under it later](missed-existing-deletes-files-renamed-later.md)
- [A missed `existing` deleted appends that were acknowledged later](missed-existing-deletes-later-appends.md)
- [A new checksum undid a change of metadata](new-checksum-undoes-a-change-of-metadata.md)
- [`--newest` repeated a line of a renamed file](newest-lines-repeat-after-a-rename.md)
- [Node add turns https back to http](node-add-turns-https-back-to-http.md)
- [An old copy takes a moved name for a link](old-copy-takes-a-moved-name-for-a-link.md)
- [One short CompleteMultipartUpload could take gigabytes](one-completion-kills-gateway.md)
- [A pause of 30 to 45 s broke a read, if it fell into the check of its key](pause-in-a-key-check-breaks-a-read.md)
- [A pipelined completion is refused for its own parts](pipelined-completion-is-refused-for-its-own-parts.md)
- [A pipelined put was still dated by later bytes (partly open)](pipelined-put-is-still-dated-by-later-bytes.md)
- [Whole writes behind a refused one were dropped](pipelined-writes-dropped-behind-a-refusal.md)
- [Pipelines with deletes waited for each other](pipelines-with-deletes-wait-for-each-other.md)
- [New gateways served plain HTTP after the cluster had moved to HTTPS](plain-http-comes-back.md)
- [Deleting a file handed it to a bucket that had a link to it](planted-link-leaks-deleted-file.md)
- [A `+` in `?rename` meant a space, so the rename replaced another file](plus-in-a-query-means-space.md)
- [A proxy's 408 stopped a pipe](proxys-408-stops-a-pipe.md)
- [`File.Put` did not end with its context](put-outlives-its-context.md)
- [Damage that could be read around was reported as loss](readable-damage-is-reported-as-loss.md)
- [A suspended gateway refused its first late requests, and carried out the rest](refusals-make-late-requests-look-new.md)
- [Over plain HTTP, a removed gateway's answer was believed](removed-gateway-answers-over-plain-http.md)
- [A removed gateway's identity gave the secret of every later key](removed-gateway-derives-new-keys.md)
- [A linked file kept its short life in the bucket that it was renamed into](rename-into-another-bucket-keeps-the-short-life.md)
- [A rename set a name's Last-Modified back](rename-sets-last-modified-back.md)
- [A repeated CompleteMultipartUpload did not get its first answer](repeated-completion-differs.md)
- [Repeats added more than 256 refusals a second](repeats-exceed-their-rate.md)
- [The replacement of the only gateway could fail with "connection refused"](replace-knows-only-the-old-gateway.md)
- [A request behind a cut TLS record got that record's date](request-behind-a-cut-record-is-backdated.md)
- [A retry was stored twice if one of its two times lay near a whole millisecond](retry-with-a-time-near-a-millisecond-is-stored-twice.md)
- [`rm -r` ends when one gateway dies](rm-ends-when-one-gateway-dies.md)
- [rsyslog's recipe dropped lines in an outage](rsyslog-recipe-drops-lines-in-an-outage.md)
- [Rsyslog recipe loses lines behind a rename](rsyslog-recipe-loses-lines-behind-a-rename.md)
- [Damage in a gateway's temporary file was stored as good data](scratch-file-has-no-checksum.md)
- [Changing a large file's class with awscli parted it from its other links](self-copy-in-parts-detaches-links.md)
- [Share ignores its body](share-ignores-its-body.md)
- [A read by time begins with the zeros of a copied gap](since-begins-with-a-copied-gap.md)
- [Slow commits had every rename aborted](slow-commits-abort-every-rename.md)
- [A repeat with a slow body was applied a second time](slow-repeat-applied-twice.md)
- [Slow round trips blurred the order of requests](slow-round-trips-blur-the-order.md)
- [A small read of overlapping writes fetches megabytes (open)](small-read-of-overlapping-writes-fetches-megabytes.md)
- [A small read between overwrites fetched megabytes](small-read-of-patched-file-fetches-megabytes.md)
- [Each `stat` of a large folder took seconds](stat-of-a-large-folder-takes-seconds.md)
- [The status advised restarting a node that only its gateway could not reach](status-blames-a-node-for-its-own-link.md)
- [Supplied proxy lets a given up put undo a later one](supplied-proxy-lets-a-given-up-put-undo-a-later-one.md)
- [Over HTTPS, a pipeline's later writes were dropped for its earlier ones](tls-pipeline-drops-its-last-writes.md)
- [The order of unawaited writes has bounds](unawaited-order-has-bounds.md)
- [Unawaited writes passed each other between the two APIs](unawaited-writes-pass-each-other-between-ports.md)
- [Unknown buckets used up a batch's time](unknown-buckets-use-up-a-batch.md)
- [A gateway's own wait made a commit count as a stall](wait-for-a-hang-up-counts-as-a-stall.md)
- [A pipeline that waited for its turn was passed by the next connection](waiting-pipeline-is-passed-by-the-next-connection.md)
- [A write landed after its repeat got 404 or 409](write-lands-after-its-repeat-got-404-or-409.md)
- [A write on an answered connection is passed](write-on-an-answered-connection-is-passed.md)
- [Writes waited for each other, or for another name's body](writes-wait-for-each-other.md)
- [A zero byte put the listing of uploads out of order](zero-byte-disorders-uploads.md)

## Zones, repair and room

- [No alert fired for a stuck slab beside other repairs, or for a full store](alerts-miss-stuck-slabs-and-full-stores.md)
- [A file that was busy for some seconds left a full cluster full for good](busy-file-wedges-a-full-cluster.md)
- [A link and a rename of contended names waited out a dead rack](contended-renames-wait-out-a-dead-rack.md)
- [Sound copies that were renamed over rotten ones were not read](copies-put-back-stay-lost.md)
- [One repacker that could not reach a store kept a cluster full](cut-off-repacker-keeps-cluster-full.md)
- [A client that keeps its pipeline full gets no answers](deep-pipeline-gets-no-answers.md)
- [While one zone was away, a drain could empty another](drain-empties-a-zone-while-another-is-away.md)
- [The store whose real disk has the only safe copy can be removed](drain-of-an-emptied-anchor-loses-old-files.md)
- [A drain gave up the only real copy on the word of wrong folders](drain-waives-copy-verified-on-wrong-folders.md)
- [A drain was accepted although the only store that could take its copies lacked the room](drain-without-room-stops-writes.md)
- [Duplicates of some fragments kept a stripe from being repaired](duplicate-fragments-crowd-out-repair.md)
- [The event loop's workers ignored a container's share of the cores](event-loop-ignores-a-containers-cores.md)
- [fsck reported nothing wrong for a file that was known to be unreadable](fsck-clean-with-lost-data.md)
- [`quarry fsck` waited without end for a frozen gateway](fsck-hangs-on-a-frozen-gateway.md)
- [A full cluster of logs used up its emergency space without freeing a slab](full-cluster-of-logs-never-frees.md)
- [Links from other buckets moved bytes past a quota](guests-move-bytes-into-a-quota.md)
- [The status said healthy while a gateway's disk was full](healthy-with-a-full-gateway-disk.md)
- [A disk whose writes hung was no source for repair](hung-seal-hides-a-source.md)
- [After `quarry zone set`, `quarry init` could not add a gateway when none was left](init-cannot-add-a-gateway-after-zone-set.md)
- [A lost report of a slab's length stopped its repair](lost-length-report-stops-repair.md)
- [A write that lacked racks blamed the metadata](lost-racks-blame-the-metadata.md)
- [One disk over 80 % full kept a lost zone's stripes without a spare](lost-zones-stripes-are-never-rebuilt.md)
- [Old folders were called empty while the drained nodes were away](old-folders-are-called-empty.md)
- [Stripes from a time of one rack died with it, though the cluster had three](old-stripes-die-with-one-rack.md)
- [One full disk kept deleted bytes of cold files for good](one-full-disk-keeps-deleted-cold-bytes.md)
- [One lost frame left all other files of its slab with a single copy](one-lost-frame-blocks-slab-repair.md)
- [An aborted repack's orphan waited behind all deletions that its store had missed](orphan-waits-behind-missed-deletions.md)
- [One file with many overwrites kept a full cluster full](overwritten-file-keeps-cluster-full.md)
- [Quota stops a copy or is lost](quota-stops-a-copy-or-is-lost.md)
- [A rack's outage during a drain filled the cluster](rack-outage-overfills-a-drain.md)
- [A reclaim ended while all copies were still on the disks](reclaim-exits-while-the-bytes-are-on-disk.md)
- [A reclaim hung on a slab that came back to life](reclaim-waits-an-hour-for-a-revived-slab.md)
- [A reclaim waited for a download, and did not say so](reclaim-waits-silently-for-a-download.md)
- [One dead or drained store lifted the refusal to remove an emptied anchor](removal-beside-a-dead-or-drained-store.md)
- [A store that was drained while it was away could be removed with the last honest copy](removal-gives-up-kept-copies.md)
- [A removal came before the repair had fetched the last copies from that store](removal-outruns-the-rescue-from-a-real-disk.md)
- [Repair onto a slow store came to a halt](repair-halts-on-a-slow-store.md)
- [Repair left old files to wrong folders](repair-leaves-old-files-to-wrong-folders.md)
- [Repairs and drains tried a nearly full store for ever](repair-retries-same-store-for-ever.md)
- [Repair waited for a dead writer's lease](repair-waits-for-a-dead-writers-lease.md)
- [Replace hides two racks on one host](replace-hides-two-racks-on-one-host.md)
- [Restarted stores forgot the room for staged bytes behind 256 newer slabs](restarted-store-stays-full.md)
- [A store that restarted every ten minutes never got on with its scrub](restarts-keep-the-scrub-from-advancing.md)
- [The scrub passed over a copy whose store did not answer](scrub-skips-silent-copies.md)
- [Scrub trusts cached pages](scrub-trusts-cached-pages.md)
- [A slab that had lost a second copy waited for a long batch of repairs](second-failure-waits-for-a-batch.md)
- [One slow download kept a full cluster full](slow-download-keeps-a-full-cluster-full.md)
- [A slab stayed in one zone for five minutes after a slow scan](slow-scan-leaves-a-slab-in-one-zone.md)
- [A full cluster of small disks could not empty a long slab](small-disks-stay-full.md)
- [A store's answer to fsck ended the gateway](store-answer-crashes-gateway.md)
- [Store overlooks its users disk quota](store-overlooks-its-users-disk-quota.md)
- [A few files that changed their tier kept a cluster full](tier-change-keeps-cluster-full.md)
- [A repair that nobody could confirm put a forgery in the place of honest copies](unconfirmed-repair-spreads-a-forgery.md)
- [An unfinished upload held up a drain for as long as its client liked](unfinished-upload-holds-up-a-drain.md)
- [A copy whose file could not be opened counted as good](unopenable-copy-never-replaced.md)
- [The copies of a store that nobody could reach were never replaced](unreachable-store-never-repaired.md)
- [A full cluster freed nothing once another program had used one store's emergency space](used-emergency-space-frees-nothing.md)
- [A starting node could ask most of its five stores in one zone](vouching-stores-in-one-zone.md)
- [With one zone full, the status said that any zone could go](zone-list-says-redundant-beside-a-full-zone.md)
- [A zone stayed away with most of its stores back](zone-stays-away-with-most-stores-back.md)
