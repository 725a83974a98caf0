# The journal

Why Quarry is built as it is: each problem, the options with their numbers, and the wrong guesses. An entry tells of its
day, so the files, seeds and figures that it names may have changed since, and so may [its words](#old-words). [docs/](../docs) describes the present.

## Writing and repacking

- [two rounds for an append, or one](one-round-appends.md)
- [a digest of the range](range-digest.md)
- [how eagerly to merge](merging.md)
- [small slabs](small-slabs.md)
- [long slabs and deleted bytes](large-slabs.md), and [when a reclaim is done](confirmed-reclaims.md)
- [followers](followers.md)
- [later repacks](later-repacks.md)
- [repacking a busy file once](repacking-once.md)
- [levelling the waves of repacks](levelling-repacks.md)
- [repacking far away](repacking-far-away.md)
- [one machine at 120,000 appends a second](one-machine-at-120000.md)
- [order in a batch](order-in-a-batch.md)
- [a 412 that binds](kept-refusals.md)
- [one age for a request](one-age-for-a-request.md)
- [moves of growing logs](guarded-moves.md)
- [rules that count from the last write](sliding-rules.md)
- [very long files](long-files.md)
- [bounded commands](bounded-commands.md)

## Keeping bytes

- [slabs and holds](slabs-and-holds.md)
- [reader leases](reader-leases.md)
- [a store's restart](restart-closes-growing-copies.md)
- [compression](compression.md)
- [staging records against a primer](primed-staging.md)
- [stripes](stripes.md)
- [anti-entropy](tallies.md)
- [a full cluster](a-full-cluster.md)
- [hard disks](hard-disks.md)
- [zones](zones.md)
- [rebuilds](rebuilds.md)
- [scrubbing](scrubbing.md)
- [who vouches for a folder](who-vouches-for-a-folder.md)
- [calling bytes lost](calling-bytes-lost.md)

## Metadata

- [the engine](metadata-engine.md)
- [one budget of memory](one-budget-of-memory.md)
- [old and empty disks](coming-back.md)
- [changing members](changing-members.md)
- [their model](model-of-members.md)
- [two stale disks in turn](strangers.md)
- [all disks stale at once](witnesses.md)
- [panels](panels.md)
- [the model of panels](model-of-panels.md)
- [cells](cells.md)
- [vouching for a restarted replica](vouching.md)
- [silent leaders](silent-leaders.md)
- [faster failover](failover.md)
- [telling the time](telling-the-time.md)
- [heartbeats](heartbeats.md)
- [fewer messages](fewer-messages.md)
- [listings and long queries](listings.md)
- [a slow shard](slow-shards.md)
- [slabs during an outage](slabs-during-an-outage.md)
- [their model](model-of-silent-shards.md)
- [two rounds of fsyncs](two-rounds.md)

## The APIs

- [S3](s3.md)
- [S3's tags, and URLs of Signature Version 2](s3-tags-and-old-urls.md)
- [S3's settings, and its everyday tools](s3-settings.md)
- [reading by time](reading-by-time.md)
- [searching](search.md)
- [an index of lines](line-index.md)
- [searching shipped lines and compressed files](searching-envelopes.md)
- [making `done` and "no match" true](complete-searches.md)
- [syncing folders](sync.md)
- [a typed name is one file or one folder](one-name.md)
- [a store keeps the access of the timeline that it has witnessed](former-access.md)
- [the rules of copying](copying-rules.md)
- [the mount](mount.md)
- [the mount, rebuilt](mount-rebuilt.md)
- [media, sharing and proxies](media.md)
- [keys](keys.md)
- [the audit trail](audit-trail.md)
- [when very many files expire](mass-expiry.md)
- [keys with a prefix, an expiry or the right to create](limited-keys.md)
- [buckets' rules](bucket-rules.md)
- [how files follow them](files-follow-rules.md)
- [calls that take effect once](calls-that-take-effect-once.md)
- [slow clients](slow-clients.md)
- [admission](admission.md)
- [what a request can cause](what-a-request-can-cause.md)
- [surges](surges.md)
- [no overload outlasts its cause](overload.md)
- [clients that do not wait](clients-that-do-not-wait.md)
- [the order of requests](order-of-requests.md)
- [no order between connections](no-order-between-connections.md)
- [requests with two meanings](requests-with-two-meanings.md)
- [encoded bodies](encoded-bodies.md)
- [ranges of a growing file](ranges-of-growing-files.md)
- [what clients and proxies send](what-clients-send.md)
- [reading the APIs against the contract](reading-the-doors.md)
- [clients and gateways](clients-and-gateways.md)
- [log shippers](ingest.md)
- [keeping what ingest acknowledges](ingest-keeps-what-it-acknowledges.md)
- [what their records cost](ingest-speed.md)

## Speed

- [the baseline](baseline.md)
- [the benchmark's driver](benchmark-driver.md)
- [comparing with others](comparing-with-others.md)
- [following the bottleneck](following-the-bottleneck.md)
- [cheaper commits](cheaper-commits.md)
- [cheaper applying](cheaper-applying.md)
- [hot files](hot-files.md)
- [receipts in side files](side-files.md)
- [what is left of the meta nodes' cost](the-meta-nodes-cost.md)
- [a follower's lag in applying](followers-lag.md)
- [the parts of a shard](shard-parts.md)
- [the stall at each checkpoint](the-stall-at-each-checkpoint.md)
- [the stall at 210 seconds](the-stall-at-210-seconds.md)
- [what bounds the rate on one machine](what-bounds-the-rate.md)
- [what grows over minutes of appends](minutes-of-appends.md)
- [a meta node's room for garbage, and a lead handed back too soon](a-meta-nodes-room.md)
- [the stall of new connections, and other convoys](the-stall-of-new-connections.md)
- [storms of new connections, and leaving a gateway](storms-of-connections.md)
- [coming back from a stall](coming-back-from-a-stall.md)
- [reads in an overload of writes](reads-in-an-overload.md)
- [a load's first second, and what is left in the gateway](the-first-second.md)
- [the stalls of a full heap](the-stalls-of-a-full-heap.md), and [the leader's pause](the-leaders-pause.md)
- [where an append's time goes](where-the-time-goes.md)
- [the gateway's collections](the-gateways-collections.md)
- [reused staging files](reused-staging-files.md)
- [large records and the disk](large-records-and-the-disk.md)
- [the stores' and the repacker's CPU](stores-and-repacker-cpu.md)
- [zeros ahead of the log](raft-log-headroom.md)
- [the marks hold the frame](marks-hold-the-frame.md)
- [calls between nodes](transport-costs.md)
- [without gRPC](plain-tls.md)
- [giving way](giving-way.md)
- [one mechanism for each job](one-mechanism.md)
- [large data](large-data.md)
- [many machines](many-machines.md)
- [slow machines](slow-machines.md), and [one judge of who leads](one-judge-of-who-leads.md)
- [scaling, before and after](scaling-history.md)
- [scaling before cells](scaling-before-cells.md)
- [rehearsing the run on 400 stores](large-run.md), and [the run itself](four-hundred-stores.md)
- [one cell on separate machines](one-cell.md), and [400 stores with the rebuilt paths](four-hundred-stores-again.md); [the figures before those](scaling-before-the-rebuild.md)
- [what a hedged write costs](detours.md), and [full links](full-links.md)
- [stores that are late: standby slabs, or the first three of four](late-stores.md)
- [one ordered writer](one-ordered-writer.md)
- [what an idle cluster costs](idle-cost.md)
- [commits in rounds](commit-rounds.md)
- [one leader for a busy cell, and rounds without timers](one-leader-and-no-timers.md)
- [the gateway's CPU](the-gateways-cpu.md)
- [the runtime's polling](the-runtimes-polling.md)
- [how many shards](how-many-shards.md)
- [small machines](small-machines.md)
- [earlier figures](earlier-figures.md)
- [its hot path](the-gateways-hot-path.md), [the event loop](the-event-loop.md), and [its misses and locks](the-gateway-per-append.md)
- [rows of requests, the pace, and what a surge is](rows-of-requests.md)
- [appends as rows](appends-as-rows.md)
- [the batch as the unit: results as rows, short rows, brief witnesses](the-batch-as-the-unit.md)
- [applying for a quarter of an hour](applying-for-long.md)
- [measuring the rebuilt paths](rebuilding-the-paths.md), and [their last figures](the-rounds-last-figures.md)
- [an append in four round trips](four-round-trips.md)
- [the check of the time, and the waits for company](the-check-of-the-time.md)
- [what a leader sends](a-leaders-bytes.md)

## Operating it

- [backups](backup.md)
- [a backup's memory](backup-memory.md)
- [the trash](trash.md)
- [retention](retention.md)
- [what a retention allows](what-a-retention-allows.md)
- [usage and quotas](quotas.md)
- [the change feed](change-feed.md)
- [the feed of a prefix](prefix-feed.md)
- [the console](console.md)
- [metrics](metrics.md)
- [stopping nodes](finding-nodes-to-stop.md)
- [systemd](systemd.md)
- [upgrading](upgrading.md)
- [the cluster's version](cluster-version.md)
- [copying a cluster](copying-a-cluster.md)
- [the end of a pipe](the-end-of-a-pipe.md)
- [what people type and save](what-people-type.md)
- [rotating keys](rotating-keys.md)
- [an old authority](an-old-authority.md)
- [the oldest version is 10](the-oldest-version.md)
- [what a node may do](what-a-node-may-do.md)
- [halting at the unknown](halting-at-the-unknown.md)
- [the log viewer](log-viewer.md)
- [packages, and a cgroup's memory](packages.md)

## What went wrong

- [one file for each bug](bugs/README.md)
- [what their fixes cost](cost-of-the-fixes.md)
- [every fault run](fault-runs.md)
- [flakes in the packages' tests](unit-flakes.md)
- [by simulation](bugs-found-by-simulation.md)
- [on clusters](bugs-found-on-clusters.md)
- [by review](bugs-found-by-review.md)
- [replaced tests](replaced-tests.md)
- [promises that differ from those of 87df9c45](promises-since-87df9c45.md)
- [the time of CI](ci-time.md)

## Old words

Most entries were written before the code took up the field's usual words, and they stay as they were written. This table translates. [The glossary](../docs/glossary.md) defines the words that stayed.

| an entry says | the code and the documents now say |
|---|---|
| bar, barred (a store) | cordon, cordoned |
| beat; missed beats | heartbeat; failure detector |
| blank (a replica) | empty |
| book, rebook (room) | reserve space, restore a reservation |
| boot, nonce | incarnation |
| census, taker | inventory, checker |
| chores | pending garbage collection |
| convoy, escort | ordered appends |
| cooling | transition to the cold tier |
| course, steer | target configuration, reconcile |
| cramped | low on disk |
| crowd, gate, budget (of a gateway or a store) | limit; admission control |
| decline, reprieve | usage sample, extension |
| detour | hedged write (around a store); redirect (to another shard) |
| doom, spare (a bucket) | begin, cancel a two-phase delete |
| door | API |
| duty, deputy | a shard's owner and helpers among the repackers |
| endangered | under-replicated |
| floor, house | layer, architecture |
| former | previous shard |
| forsaken | dead |
| image (of the Raft log) | checkpoint |
| inquiry | hedged read |
| intake, drip | chunker, spill to disk |
| label | attributes |
| lane | slab writer; traffic class (between nodes, where "express" is now "small") |
| lateness, punctuality, complaints | latency outlier detection |
| ledger (of a store) | index |
| loan, borrow | pooled buffer |
| lobby, seat | connection limit, slot |
| log writer | write-ahead log (WAL), group commit |
| look | file query |
| memory, kept roster | roster cache |
| mend | repair |
| namers | referring shards |
| news | roster delta |
| notice | outbox message |
| parcel | write group (in a gateway); peer batch (in Raft) |
| patience | timeout |
| patient | the package `httpserver`; a checked slab (in repair) |
| patrol | rack scan |
| piece | extent |
| race, flight | hedged write, attempt |
| reserve (of a full store) | emergency space |
| resign | step down |
| rest | pause, cooldown, apply delay or duty cycle |
| review | repack report |
| right of way | read throttle |
| rulebook | rule set |
| seams | split points |
| seeker | discovery |
| shelved | synced and dropped from the page cache |
| silences, avoidance | circuit breaker |
| sluggish | slow (a leader) |
| standing | recovery state |
| steward | balancer |
| stock | inventory |
| strand | restripe (in repair); forced evacuation (in a shard) |
| stranger | unknown incarnation |
| stray | orphan copy |
| survey | repair scan |
| tally | inventory digest; anti-entropy |
| tenant | back-reference |
| testimony | witness report |
| thrift | message suppression, quiescence |
| tilt | imbalance |
| vouch, endorse | stamp with the roster's version |

The packages have moved too. An entry's `internal/catalog` or `catalog/swap.go` is now under `internal/metadata/`; [the architecture](../docs/architecture.md#the-code) lists each package's layer.
