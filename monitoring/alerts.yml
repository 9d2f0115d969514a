# docs/monitoring.md has the response to each alert.
groups:
  - name: fencecache
    rules:
      - alert: FenceCacheStalenessViolation
        expr: fencecache_canary_violations_total > 0
        labels: {severity: critical}
        annotations:
          summary: "The canary read a version that was over five seconds stale."

      - alert: FenceCacheCanaryFailing
        expr: (increase(fencecache_canary_checks_total[30s]) == 0) or absent(fencecache_canary_checks_total)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The canary completes no write and read."

      - alert: FenceCacheNoPrimary
        expr: absent(fencecache_is_primary == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No node is the primary."

      - alert: FenceCachePrimaryGroupDegraded
        expr: count(fencecache_ready{role="primary_group"} == 1) < 3 and on() count(fencecache_raft_term) > 0 or count(fencecache_raft_peer_disconnected == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The primary group cannot tolerate another failure."

      - alert: FenceCacheNodeDown
        expr: up{job="fencecache"} == 0 or fencecache_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not serving."

      - alert: FenceCacheCacheBehind
        expr: fencecache_freshness_age_seconds{role="cache"} > 2.5
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizeDuration }} behind on invalidations."

      - alert: FenceCacheRelayBehind
        expr: fencecache_relay_lag_seconds > 2.5
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizeDuration }} behind the outbox."

      - alert: FenceCacheReplicaBehind
        expr: fencecache_freshness_age_seconds{role="replica"} > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizeDuration }} behind the primary."

      - alert: FenceCacheDatabaseNearCapacity
        expr: sum by (node) (rate(fencecache_database_reads_total[1m])) / sum by (node) (fencecache_read_capacity) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} uses {{ $value | humanizePercentage }} of its read capacity."

      - alert: FenceCacheRequestsRefused
        expr: sum by (node, reason) (rate(fencecache_refusals_total[1m])) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} refuses requests with reason={{ $labels.reason }}."

      - alert: FenceCacheStoreNearlyFull
        expr: fencecache_store_row_bytes / fencecache_store_row_limit_bytes > 0.85
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The rows of {{ $labels.node }} fill {{ $value | humanizePercentage }} of their memory limit."

      - alert: FenceCacheSnapshotFailing
        expr: increase(fencecache_raft_failed_snapshots_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot write a snapshot, so its log keeps growing."

      - alert: FenceCachePostgresProblem
        expr: fencecache_postgres_problem > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports the PostgreSQL problem {{ $labels.cause }}."

      # The table keeps its size after a burst, so only growth shows a problem.
      - alert: FenceCacheOutboxGrowing
        expr: delta(fencecache_postgres_outbox_bytes[10m]) > 128 * 1024 * 1024
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The outbox that {{ $labels.node }} reads keeps growing."

      - alert: FenceCacheInternalErrors
        expr: fencecache_internal_errors_total > (fencecache_internal_errors_total offset 10m or 0 * fencecache_ready)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} logged an unexpected exception."

      - alert: FenceCacheCertificateExpiring
        expr: fencecache_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days."
