# Run by scripts/check-alerts. Each series turns unhealthy after 10 minutes. An entry without
# exp_alerts asserts that the alert does not fire.
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: StalenessViolation
    interval: 10s
    input_series:
      - {series: 'fencecache_canary_violations_total', values: 0x60 1x60}
    alert_rule_test:
      - {alertname: FenceCacheStalenessViolation, eval_time: 10m}
      - alertname: FenceCacheStalenessViolation
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The canary read a version that was over five seconds stale."}

  - name: CanaryFailing
    interval: 10s
    input_series:
      - {series: 'fencecache_canary_checks_total', values: 0+10x60 600x60}
    alert_rule_test:
      - {alertname: FenceCacheCanaryFailing, eval_time: 10m}
      - alertname: FenceCacheCanaryFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The canary completes no write and read."}

  - name: CanaryFailing
    interval: 10s
    input_series:
      - {series: 'fencecache_canary_checks_total', values: 0+10x60 stale}
    alert_rule_test:
      - {alertname: FenceCacheCanaryFailing, eval_time: 10m}
      - alertname: FenceCacheCanaryFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The canary completes no write and read."}

  - name: NoPrimary
    interval: 10s
    input_series:
      - {series: 'fencecache_is_primary{node="primary-1"}', values: 1x60 0x60}
      - {series: 'fencecache_is_primary{node="primary-2"}', values: 0x120}
    alert_rule_test:
      - {alertname: FenceCacheNoPrimary, eval_time: 10m}
      - alertname: FenceCacheNoPrimary
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node is the primary."}

  - name: PrimaryGroupDegraded
    interval: 10s
    input_series:
      - {series: 'fencecache_raft_term{node="primary-1"}', values: 1x120}
      - {series: 'fencecache_ready{node="primary-1",role="primary_group"}', values: 1x120}
      - {series: 'fencecache_ready{node="primary-2",role="primary_group"}', values: 1x120}
      - {series: 'fencecache_ready{node="primary-3",role="primary_group"}', values: 1x60 stale}
    alert_rule_test:
      - {alertname: FenceCachePrimaryGroupDegraded, eval_time: 10m}
      - alertname: FenceCachePrimaryGroupDegraded
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The primary group cannot tolerate another failure."}

  - name: PrimaryGroupDegraded by a member that is cut off
    interval: 10s
    input_series:
      - {series: 'fencecache_raft_peer_disconnected{node="primary-1",peer="primary-3"}', values: 0x60 1x60}
    alert_rule_test:
      - {alertname: FenceCachePrimaryGroupDegraded, eval_time: 10m}
      - alertname: FenceCachePrimaryGroupDegraded
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The primary group cannot tolerate another failure."}

  - name: PrimaryGroupDegraded does not apply to PostgreSQL
    interval: 10s
    input_series:
      - {series: 'fencecache_ready{node="primary-1",role="primary_group"}', values: 1x120}
    alert_rule_test:
      - {alertname: FenceCachePrimaryGroupDegraded, eval_time: 10m}

  - name: NodeDown
    interval: 10s
    input_series:
      - {series: 'up{job="fencecache",instance="cache1:7401"}', values: 1x60 0x60}
    alert_rule_test:
      - {alertname: FenceCacheNodeDown, eval_time: 10m}
      - alertname: FenceCacheNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job: fencecache, instance: "cache1:7401"}
            exp_annotations: {summary: "cache1:7401 is not serving."}

  - name: CacheBehind
    interval: 10s
    input_series:
      - {series: 'fencecache_freshness_age_seconds{node="cache-1",role="cache"}', values: 0.6x60 3x60}
    alert_rule_test:
      - {alertname: FenceCacheCacheBehind, eval_time: 10m}
      - alertname: FenceCacheCacheBehind
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: cache-1, role: cache}
            exp_annotations: {summary: "cache-1 is 3s behind on invalidations."}

  - name: RelayBehind
    interval: 10s
    input_series:
      - {series: 'fencecache_relay_lag_seconds{node="relay-1"}', values: 0.6x60 3x60}
    alert_rule_test:
      - {alertname: FenceCacheRelayBehind, eval_time: 10m}
      - alertname: FenceCacheRelayBehind
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: relay-1}
            exp_annotations: {summary: "relay-1 is 3s behind the outbox."}

  - name: ReplicaBehind
    interval: 10s
    input_series:
      - {series: 'fencecache_freshness_age_seconds{node="replica-1",role="replica"}', values: 8x60 12x60}
    alert_rule_test:
      - {alertname: FenceCacheReplicaBehind, eval_time: 10m}
      - alertname: FenceCacheReplicaBehind
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, node: replica-1, role: replica}
            exp_annotations: {summary: "replica-1 is 12s behind the primary."}

  - name: DatabaseNearCapacity
    interval: 10s
    input_series:
      - {series: 'fencecache_database_reads_total{node="primary-1"}', values: 0+700x60 42900+900x60}
      - {series: 'fencecache_read_capacity{node="primary-1"}', values: 100x120}
    alert_rule_test:
      - {alertname: FenceCacheDatabaseNearCapacity, eval_time: 10m}
      - alertname: FenceCacheDatabaseNearCapacity
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, node: primary-1}
            exp_annotations: {summary: "primary-1 uses 90% of its read capacity."}

  - name: RequestsRefused
    interval: 10s
    input_series:
      - {series: 'fencecache_refusals_total{node="primary-1",reason="overloaded"}', values: 0+10x60 800+200x60}
    alert_rule_test:
      - {alertname: FenceCacheRequestsRefused, eval_time: 10m}
      - alertname: FenceCacheRequestsRefused
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, node: primary-1, reason: overloaded}
            exp_annotations: {summary: "primary-1 refuses requests with reason=overloaded."}

  - name: StoreNearlyFull
    interval: 10s
    input_series:
      - {series: 'fencecache_store_row_bytes{node="primary-1"}', values: 800x60 900x60}
      - {series: 'fencecache_store_row_limit_bytes{node="primary-1"}', values: 1000x120}
    alert_rule_test:
      - {alertname: FenceCacheStoreNearlyFull, eval_time: 10m}
      - alertname: FenceCacheStoreNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, node: primary-1}
            exp_annotations: {summary: "The rows of primary-1 fill 90% of their memory limit."}

  - name: SnapshotFailing
    interval: 10s
    input_series:
      - {series: 'fencecache_raft_failed_snapshots_total{node="primary-1"}', values: 0x60 5+5x60}
    alert_rule_test:
      - {alertname: FenceCacheSnapshotFailing, eval_time: 10m}
      - alertname: FenceCacheSnapshotFailing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, node: primary-1}
            exp_annotations: {summary: "primary-1 cannot write a snapshot, so its log keeps growing."}

  - name: PostgresProblem
    interval: 10s
    input_series:
      - {series: 'fencecache_postgres_problem{node="primary-1",cause="second_primary"}', values: 0x6 1x30}
      - {series: 'fencecache_postgres_problem{node="primary-1",cause="unconfirmed"}', values: 0x37}
    alert_rule_test:
      - {alertname: FenceCachePostgresProblem, eval_time: 2m}
      - alertname: FenceCachePostgresProblem
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, node: primary-1, cause: second_primary}
            exp_annotations: {summary: "primary-1 reports the PostgreSQL problem second_primary."}

  - name: InternalErrors
    interval: 10s
    input_series:
      - {series: 'fencecache_internal_errors_total{node="cache-1"}', values: _x61 1x120}
      - {series: 'fencecache_ready{node="cache-1"}', values: 1x180}
    alert_rule_test:
      - {alertname: FenceCacheInternalErrors, eval_time: 25m}
      - alertname: FenceCacheInternalErrors
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: cache-1}
            exp_annotations: {summary: "cache-1 logged an unexpected exception."}

  - name: OutboxGrowing
    interval: 1m
    input_series:
      - {series: 'fencecache_postgres_outbox_bytes{node="primary-1"}', values: 0+50000000x40}
      - {series: 'fencecache_postgres_outbox_bytes{node="primary-2"}', values: 0x5 9000000000x35}
    alert_rule_test:
      - {alertname: FenceCacheOutboxGrowing, eval_time: 15m}
      - alertname: FenceCacheOutboxGrowing
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning, node: primary-1}
            exp_annotations: {summary: "The outbox that primary-1 reads keeps growing."}

  - name: CertificateExpiring
    interval: 10s
    input_series:
      - {series: 'fencecache_certificate_expiry_timestamp_seconds{node="cache-1"}', values: 2592630x120}
    alert_rule_test:
      - {alertname: FenceCacheCertificateExpiring, eval_time: 10m}
      - alertname: FenceCacheCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: cache-1}
            exp_annotations: {summary: "The certificate of cache-1 expires within 30 days."}
