# Example alert rules. docs/operations.md says what to do about each.
# The first three live gateways by name report the rangefill_cluster_* values, so scrape all gateways.
groups:
  - name: rangefill
    rules:
      - alert: RangefillNodeDown
        expr: up{job="rangefill"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: RangefillNoMetaLeader
        expr: absent(rangefill_meta_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The meta nodes have no leader, so no transaction can start.

      - alert: RangefillRangesUnavailable
        expr: max(rangefill_meta_unavailable_ranges) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges have no quorum. `rangefill cluster status` names the cause and the next step."

      - alert: RangefillRangesUnderReplicated
        expr: max(rangefill_meta_under_replicated_ranges) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have fewer than three serving replicas. `rangefill cluster status` names the cause and the next step."

      - alert: RangefillMetaDatabaseFull
        expr: max(rangefill_meta_database_usage_ratio) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The meta database is at {{ $value | humanizePercentage }} of its limit, at which the cluster stops."

      - alert: RangefillPartialPartition
        expr: rangefill_rpc_relayed_connections > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches a store or a meta node only through another node."

      - alert: RangefillStoreUnhealthy
        expr: max(rangefill_cluster_unhealthy_nodes{role="store"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stores are dead or draining, or have a full or stalled disk."

      - alert: RangefillDiskSpaceLow
        expr: min(rangefill_cluster_min_disk_available_ratio and rangefill_cluster_is_available == 1) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The fullest store has {{ $value | humanizePercentage }} of its disk free."

      - alert: RangefillBuildStalled
        expr: max(rangefill_cluster_jobs{state=~"queued|running|rolling_back"}) > 0 and max(changes(rangefill_cluster_build_committed_rows[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An index build commits no checkpoints. `rangefill job watch` names the reason.

      - alert: RangefillBuildPaused
        expr: max(rangefill_cluster_jobs{state="paused"}) > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: An index build has been paused for an hour and still holds its disk space.

      - alert: RangefillBinlogBehind
        expr: max(rangefill_cluster_binlog_lag_seconds) > 60 or max(rangefill_cluster_binlog_is_failed) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The binlog has failed or is over a minute behind. `rangefill binlog status` names the reason.

      - alert: RangefillForegroundSlowDuringBuild
        # Set the threshold, in seconds, to 1.5 times your usual p99.
        expr: |
          histogram_quantile(0.99, sum by (kind, le) (rate(rangefill_gateway_statement_seconds_bucket{kind=~"read|write"}[2m]))) > 0.05
          and on () max(rangefill_cluster_jobs{state="running"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} p99 is {{ $value | humanizeDuration }} while an index is being built."
