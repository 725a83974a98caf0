# Run with "promtool test rules". Values are a minute apart.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="quarry", instance="a"}', values: 1x9 0x20}
      - {series: 'up{job="quarry", instance="b"}', values: 1x30}
      - {series: 'up{job="other", instance="c"}', values: 0x30}
    alert_rule_test:
      - {alertname: QuarryScrapeFailing, eval_time: 14m}
      - alertname: QuarryScrapeFailing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: quarry, instance: a}
            exp_annotations:
              summary: a cannot be scraped, so its other alerts cannot fire.

  - interval: 1m
    input_series:
      - {series: 'quarry_cluster_nodes{role="store", state="down"}', values: 0x9 2x20}
      - {series: 'quarry_cluster_nodes{role="meta", state="up"}', values: 3x30}
    alert_rule_test:
      - {alertname: QuarryNodesDown, eval_time: 11m}
      - alertname: QuarryNodesDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, role: store}
            exp_annotations:
              summary: Some store nodes are down. "quarry status" names them.

  - interval: 1m
    input_series:
      - {series: 'quarry_raft_leader{group="1", instance="a"}', values: 1x30}
      - {series: 'quarry_raft_waiting{group="1", instance="a"}', values: 0x9 1x20}
      - {series: 'quarry_raft_leader{group="2", instance="a"}', values: 0x30}
      - {series: 'quarry_raft_waiting{group="2", instance="a"}', values: 1x30}
      - {series: 'quarry_raft_leader{group="2", instance="b"}', values: 1x30}
      - {series: 'quarry_raft_waiting{group="2", instance="b"}', values: 0x30}
    alert_rule_test:
      - {alertname: QuarryGroupStopped, eval_time: 10m}
      - alertname: QuarryGroupStopped
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, group: "1"}
            exp_annotations:
              summary: Metadata group 1 takes no requests. Bring back the meta nodes that are down.

  - interval: 1m
    input_series:
      - {series: 'quarry_raft_leader{group="1"}', values: 1x9 stale}
    alert_rule_test:
      - {alertname: QuarryMetadataUnseen, eval_time: 11m}
      - alertname: QuarryMetadataUnseen
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No meta node can be scraped. If they are down, so is the cluster.

  - interval: 1m
    input_series:
      - {series: 'quarry_raft_lagging_replicas{group="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: QuarryReplicasBehind, eval_time: 24m}
      - alertname: QuarryReplicasBehind
        eval_time: 26m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Metadata replicas are silent or behind. Stop no other meta node.

  - interval: 1m
    input_series:
      - {series: 'quarry_raft_terms_total{group="1"}', values: 1+0x9 3+3x20}
      - {series: 'quarry_raft_terms_total{group="2"}', values: 900x30}
    alert_rule_test:
      - {alertname: QuarryElectionsFrequent, eval_time: 12m}
      - alertname: QuarryElectionsFrequent
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A group keeps electing leaders. Look at the meta nodes' disks and network.

  - interval: 1m
    input_series:
      - {series: 'quarry_repair_unreadable_slabs{shard="1"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: QuarrySlabsUnreadable, eval_time: 10m}
      - alertname: QuarrySlabsUnreadable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some slabs cannot be read. Bring back the stores that are down, with their disks. If none is, run quarry fsck.

  - interval: 1m
    input_series:
      - {series: 'quarry_node_lost_slabs{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: QuarrySlabsLost, eval_time: 10m}
      - alertname: QuarrySlabsLost
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some slabs are gone, though files need them. Run quarry fsck.

  - interval: 1m
    input_series:
      - {series: 'quarry_repair_endangered_slabs{shard="1"}', values: 40x50}
      - {series: 'quarry_repair_mended_slabs_total', values: 0+1x20 20x30}
    alert_rule_test:
      - {alertname: QuarryRepairStuck, eval_time: 20m}
      - alertname: QuarryRepairStuck
        eval_time: 37m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Slabs lack a good copy, and none is being mended. Add stores, or free space on them.

  - interval: 1m
    input_series:
      - {series: 'quarry_repair_endangered_slabs{shard="1"}', values: 1x70}
      - {series: 'quarry_repair_endangered_slabs{shard="2"}', values: 100-1x70}
      - {series: 'quarry_repair_endangered_slabs{shard="3"}', values: 0x70}
      - {series: 'quarry_repair_mended_slabs_total', values: 0+1x70}
    alert_rule_test:
      - {alertname: QuarrySlabsStayEndangered, eval_time: 55m}
      - alertname: QuarrySlabsStayEndangered
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, shard: '1'}
            exp_annotations:
              summary: Slabs of shard 1 lack a good copy, and their number does not fall. Run quarry status.

  # Stores fail after a quiet time. Shard 1 is being repaired, though it is still worse off than before; shard 2 is not.
  - interval: 1m
    input_series:
      - {series: 'quarry_repair_endangered_slabs{shard="1"}', values: 0x39 10 50 100-1x70}
      - {series: 'quarry_repair_endangered_slabs{shard="2"}', values: 0x39 10 50 100x70}
    alert_rule_test:
      - {alertname: QuarrySlabsStayEndangered, eval_time: 71m}
      - alertname: QuarrySlabsStayEndangered
        eval_time: 101m
        exp_alerts:
          - exp_labels: {severity: warning, shard: '2'}
            exp_annotations:
              summary: Slabs of shard 2 lack a good copy, and their number does not fall. Run quarry status.

  - interval: 1m
    input_series:
      - {series: 'quarry_store_full{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: QuarryStoreFull, eval_time: 19m}
      - alertname: QuarryStoreFull
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a takes no new bytes. Delete files, or add stores. If its disk has free space, check its inodes and quota.

  - interval: 1m
    input_series:
      - {series: 'quarry_repair_rack_bound_slabs{shard="1"}', values: 0x9 1x70}
    alert_rule_test:
      - {alertname: QuarrySlabsBoundToARack, eval_time: 60m}
      - alertname: QuarrySlabsBoundToARack
        eval_time: 71m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Some slabs would be lost with one rack. If their number does not fall, add stores or free space in the smaller racks.

  - interval: 1m
    input_series:
      - {series: 'quarry_repair_zone_bound_slabs{shard="1"}', values: 0x9 1x70}
      - {series: 'quarry_zone_away{zone="north"}', values: 0x9 1x70}
    alert_rule_test:
      - {alertname: QuarrySlabsBoundToAZone, eval_time: 60m}
      - alertname: QuarrySlabsBoundToAZone
        eval_time: 71m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Some slabs would be lost with one zone. If their number does not fall, add stores or free space in the smaller zones.
      - {alertname: QuarryZoneAway, eval_time: 9m}
      - alertname: QuarryZoneAway
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, zone: north}
            exp_annotations:
              summary: Zone north is away, and its data is not made anew. Bring it back, or run quarry zone lost.

  - interval: 1m
    input_series:
      - {series: 'quarry_store_failed{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: QuarryDiskFailed, eval_time: 9m}
      - alertname: QuarryDiskFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: The disk of a is out of service. Replace it.

  - interval: 1m
    input_series:
      - {series: 'quarry_disk_free_bytes{instance="a"}', values: 11x19 9x20}
      - {series: 'quarry_disk_size_bytes{instance="a"}', values: 100x40}
    alert_rule_test:
      - {alertname: QuarryDiskNearlyFull, eval_time: 19m}
      - alertname: QuarryDiskNearlyFull
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The disk of a is over 90 % full.

  - interval: 1m
    input_series:
      - {series: 'quarry_store_free_bytes{instance="a"}', values: 100000-10x400 96000-200x400}
    alert_rule_test:
      - {alertname: QuarryStoresFilling, eval_time: 400m}
      - alertname: QuarryStoresFilling
        eval_time: 720m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: At this rate the stores are full within a day. Add stores, or delete files.

  - interval: 1m
    input_series:
      - {series: 'quarry_disk_sync_duration_seconds_bucket{instance="a", le="0.5"}', values: 0+100x19 1900+50x20}
      - {series: 'quarry_disk_sync_duration_seconds_bucket{instance="a", le="1"}', values: 0+100x40}
      - {series: 'quarry_disk_sync_duration_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - {alertname: QuarryDiskSlow, eval_time: 19m}
      - alertname: QuarryDiskSlow
        eval_time: 32m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: An fsync on a often takes over half a second.

  - interval: 1m
    input_series:
      - {series: 'quarry_disk_usual_sync_seconds{instance="a", role="meta"}', values: 0.02x19 0.2x20}
      - {series: 'quarry_disk_usual_sync_seconds{instance="b", role="meta"}', values: 0.001x40}
      - {series: 'quarry_disk_usual_sync_seconds{instance="c", role="meta"}', values: 0.001x40}
      - {series: 'quarry_disk_usual_sync_seconds{instance="d", role="store"}', values: 0.06x40}
      - {series: 'quarry_disk_usual_sync_seconds{instance="e", role="store"}', values: 0.08x40}
      - {series: 'quarry_disk_usual_sync_seconds{instance="f", role="store"}', values: 0x40}
    alert_rule_test:
      - {alertname: QuarryDiskSlowerThanOthers, eval_time: 19m}
      - alertname: QuarryDiskSlowerThanOthers
        eval_time: 26m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, role: meta}
            exp_annotations:
              summary: The disk of a is far slower than those of the other meta nodes.

  - interval: 1m
    input_series:
      - {series: 'quarry_gateway_request_duration_seconds_count{door="s3", outcome="ok"}', values: 0+100x40}
      - {series: 'quarry_gateway_request_duration_seconds_count{door="s3", outcome="refused"}', values: 0+100x40}
      - {series: 'quarry_gateway_request_duration_seconds_count{door="s3", outcome="failed"}', values: 0+1x19 30+20x20}
    alert_rule_test:
      - {alertname: QuarryRequestsFailing, eval_time: 19m}
      - alertname: QuarryRequestsFailing
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: critical, door: s3}
            exp_annotations:
              summary: Over 1 % of the requests at the s3 door fail or are shed.

  - interval: 1m
    input_series:
      - {series: 'quarry_gateway_request_duration_seconds_bucket{operation="append", le="0.25"}', values: 0+100x19 1900+50x20}
      - {series: 'quarry_gateway_request_duration_seconds_bucket{operation="append", le="+Inf"}', values: 0+100x40}
      - {series: 'quarry_gateway_request_duration_seconds_bucket{operation="append", le="1"}', values: 0+100x40}
      - {series: 'quarry_gateway_request_duration_seconds_bucket{operation="follow", le="0.25"}', values: 0x40}
      - {series: 'quarry_gateway_request_duration_seconds_bucket{operation="follow", le="1"}', values: 0+100x40}
      - {series: 'quarry_gateway_request_duration_seconds_bucket{operation="follow", le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - {alertname: QuarryAppendsSlow, eval_time: 19m}
      - alertname: QuarryAppendsSlow
        eval_time: 32m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The appends' 99th percentile is over 250 ms.

  - interval: 1m
    input_series:
      - {series: 'quarry_repack_overdue_seconds{shard="1"}', values: 900x40}
      - {series: 'quarry_repack_paused{shard="1"}', values: 1x19 0x20}
    alert_rule_test:
      - {alertname: QuarryRepackLate, eval_time: 19m}
      - alertname: QuarryRepackLate
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Repacks are over five minutes late, so reads are slower. Add repackers.

  - interval: 1m
    input_series:
      - {series: 'quarry_repack_paused{shard="1"}', values: 1x70}
    alert_rule_test:
      - {alertname: QuarryRepackPaused, eval_time: 59m}
      - alertname: QuarryRepackPaused
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Repacking has been paused for an hour. Run "quarry repack resume".

  - interval: 1m
    input_series:
      - {series: 'quarry_shard_garbage_bytes{shard="1"}', values: 5e10x140}
      - {series: 'quarry_shard_logical_bytes{shard="1"}', values: 1e11x69 1e9x70}
    alert_rule_test:
      - {alertname: QuarryGarbagePilingUp, eval_time: 69m}
      - alertname: QuarryGarbagePilingUp
        eval_time: 131m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: There is more garbage than data. Look for stalled readers with "quarry fsck".

  - interval: 1m
    input_series:
      - {series: 'quarry_backup_overdue{backup="a"}', values: 0x9 1x10}
      - {series: 'quarry_backup_overdue{backup="b"}', values: 0x20}
    alert_rule_test:
      - {alertname: QuarryBackupOverdue, eval_time: 11m}
      - alertname: QuarryBackupOverdue
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, backup: a}
            exp_annotations:
              summary: Backup a lags by more than its limit. "quarry status" says where it goes.

  - interval: 1m
    input_series:
      - {series: 'quarry_bucket_charged_bytes{bucket="a"}', values: 80x9 95x10}
      - {series: 'quarry_bucket_charged_bytes{bucket="unlimited"}', values: 500x20}
      - {series: 'quarry_bucket_quota_bytes{bucket="a"}', values: 100x20}
    alert_rule_test:
      - {alertname: QuarryBucketNearQuota, eval_time: 11m}
      - alertname: QuarryBucketNearQuota
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, bucket: a}
            exp_annotations:
              summary: Bucket a has over 90 % of its quota, at which it takes no more bytes. Delete files, or raise the quota.
