# For one cluster, scraped as the job "quarry". alerts_test.yml shows each rule quiet, and firing.
groups:
  - name: quarry
    rules:
      - alert: QuarryScrapeFailing
        expr: up{job="quarry"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot be scraped, so its other alerts cannot fire.'

      - alert: QuarryNodesDown
        expr: max by (role) (quarry_cluster_nodes{state="down"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Some {{ $labels.role }} nodes are down. "quarry status" names them.

      - alert: QuarryGroupStopped
        expr: max by (group) (quarry_raft_leader unless quarry_raft_waiting == 1) == 0 or min by (group) (quarry_raft_waiting) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Metadata group {{ $labels.group }} takes no requests. Bring back the meta nodes that are down.

      - alert: QuarryMetadataUnseen
        expr: absent(quarry_raft_leader)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No meta node can be scraped. If they are down, so is the cluster.

      - alert: QuarryReplicasBehind
        expr: sum(quarry_raft_lagging_replicas) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Metadata replicas are silent or behind. Stop no other meta node.

      - alert: QuarryElectionsFrequent
        expr: max(increase(quarry_raft_terms_total[10m])) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A group keeps electing leaders. Look at the meta nodes' disks and network.

      - alert: QuarrySlabsUnreadable
        expr: sum(quarry_repair_unreadable_slabs) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some slabs cannot be read. Bring back the stores that are down, with their disks. If none is, run quarry fsck.

      - alert: QuarrySlabsLost
        expr: max(quarry_node_lost_slabs) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some slabs are gone, though files need them. Run quarry fsck.

      - alert: QuarryRepairStuck
        expr: sum(quarry_repair_endangered_slabs) > 0 and sum(rate(quarry_repair_mended_slabs_total[5m])) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Slabs lack a good copy, and none is being mended. Add stores, or free space on them.

      - alert: QuarrySlabsStayEndangered
        expr: max by (shard) (quarry_repair_endangered_slabs) >= (max by (shard) (quarry_repair_endangered_slabs offset 30m) > 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Slabs of shard {{ $labels.shard }} lack a good copy, and their number does not fall. Run quarry status.

      - alert: QuarrySlabsBoundToARack
        expr: sum(quarry_repair_rack_bound_slabs) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Some slabs would be lost with one rack. If their number does not fall, add stores or free space in the smaller racks.

      - alert: QuarrySlabsBoundToAZone
        expr: sum(quarry_repair_zone_bound_slabs) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Some slabs would be lost with one zone. If their number does not fall, add stores or free space in the smaller zones.

      - alert: QuarryZoneAway
        expr: max by (zone) (quarry_zone_away) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Zone {{ $labels.zone }} is away, and its data is not made anew. Bring it back, or run quarry zone lost.

      - alert: QuarryDiskFailed
        expr: quarry_store_failed == 1
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is out of service. Replace it.

      - alert: QuarryStoreFull
        expr: quarry_store_full == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} takes no new bytes. Delete files, or add stores. If its disk has free space, check its inodes and quota.'

      - alert: QuarryDiskNearlyFull
        expr: quarry_disk_free_bytes / quarry_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is over 90 % full.

      - alert: QuarryStoresFilling
        expr: predict_linear(sum(quarry_store_free_bytes)[6h:5m], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: At this rate the stores are full within a day. Add stores, or delete files.

      - alert: QuarryBucketNearQuota
        expr: max by (bucket) (quarry_bucket_charged_bytes) / max by (bucket) (quarry_bucket_quota_bytes) > 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Bucket {{ $labels.bucket }} has over 90 % of its quota, at which it takes no more bytes. Delete files, or raise the quota.

      - alert: QuarryDiskSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(quarry_disk_sync_duration_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: An fsync on {{ $labels.instance }} often takes over half a second.

      - alert: QuarryDiskSlowerThanOthers
        expr: quarry_disk_usual_sync_seconds > 0.05 and quarry_disk_usual_sync_seconds > on (role) group_left 4 * quantile by (role) (0.1, quarry_disk_usual_sync_seconds > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is far slower than those of the other {{ $labels.role }} nodes.

      - alert: QuarryRequestsFailing
        expr: sum by (door) (rate(quarry_gateway_request_duration_seconds_count{outcome=~"failed|overloaded"}[5m])) / sum by (door) (rate(quarry_gateway_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1 % of the requests at the {{ $labels.door }} door fail or are shed.

      - alert: QuarryAppendsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(quarry_gateway_request_duration_seconds_bucket{operation=~"append|batch"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The appends' 99th percentile is over 250 ms.

      - alert: QuarryRepackLate
        expr: max(quarry_repack_overdue_seconds unless quarry_repack_paused == 1) > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Repacks are over five minutes late, so reads are slower. Add repackers.

      - alert: QuarryRepackPaused
        expr: max(quarry_repack_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Repacking has been paused for an hour. Run "quarry repack resume".

      - alert: QuarryGarbagePilingUp
        expr: sum(quarry_shard_garbage_bytes) > sum(quarry_shard_logical_bytes) + 10 * 2^30
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: There is more garbage than data. Look for stalled readers with "quarry fsck".

      - alert: QuarryBackupOverdue
        expr: max by (backup) (quarry_backup_overdue) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Backup {{ $labels.backup }} lags by more than its limit. "quarry status" says where it goes.
