# Example alerts for 60 s epochs and a job named flowstitch with a scrape interval of 15 s.
groups:
  - name: flowstitch
    rules:
      - alert: FlowstitchNodeDown
        expr: up{job="flowstitch"} == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#nodedown
      - alert: FlowstitchCertificateExpiring
        expr: flowstitch_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/monitoring.md#certificateexpiring
      - alert: FlowstitchReportsLate
        expr: time() - max(flowstitch_coverage_epoch_end_seconds) > 150 or absent(flowstitch_coverage_epoch_end_seconds)
        for: 3m
        labels:
          severity: critical
        annotations:
          summary: "No collector has published a recent coverage report"
          runbook: docs/monitoring.md#reportslate
      # A collector without a quorum keeps exporting its last report, so these use the newest one.
      # Without a sampled flow, as when no router reports, the mean bound stands in.
      - alert: FlowstitchCoverageLow
        expr: max((flowstitch_coverage_flows_ratio or flowstitch_coverage_expected_ratio) and topk(1, flowstitch_coverage_epoch_end_seconds)) < 0.999
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the flows are held"
          runbook: docs/monitoring.md#coveragelow
      - alert: FlowstitchByteCoverageLow
        expr: max(flowstitch_coverage_bytes_ratio and topk(1, flowstitch_coverage_epoch_end_seconds)) < 0.98
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the bytes are proven to be held"
          runbook: docs/monitoring.md#bytecoveragelow
      - alert: FlowstitchByteCoverageUnknown
        expr: count(topk(1, flowstitch_coverage_epoch_end_seconds) unless flowstitch_coverage_bytes_ratio) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The share of the bytes that are held is unknown"
          runbook: docs/monitoring.md#bytecoverageunknown
      - alert: FlowstitchClockError
        expr: max(max_over_time(flowstitch_coverage_gaps{reason="clock_error"}[5m]) and on (instance) topk(1, flowstitch_coverage_epoch_end_seconds)) > 0
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "The clocks of {{ $value }} routers exceed the error bound"
          runbook: docs/monitoring.md#clockerror
      - alert: FlowstitchSystemClockIgnored
        expr: flowstitch_system_clock_offset_seconds != 0 or flowstitch_clock_admitted == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not follow its system clock"
          runbook: docs/monitoring.md#systemclockignored
      - alert: FlowstitchRoutingHistoryIncomplete
        expr: min(flowstitch_routing_history_incomplete and topk(1, flowstitch_coverage_epoch_end_seconds)) == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The routes of recent epochs are uncertain"
          runbook: docs/monitoring.md#routinghistoryincomplete
      - alert: FlowstitchNoLeader
        expr: max(flowstitch_collector_has_leader) == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "No controller leads"
          runbook: docs/monitoring.md#noleader
      - alert: FlowstitchRouterOverflow
        expr: increase(flowstitch_router_refused_packets_total[2m]) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The flow table of {{ $labels.instance }} overflows"
          runbook: docs/monitoring.md#routeroverflow
      - alert: FlowstitchCaptureDrops
        expr: increase(flowstitch_router_discarded_packets_total{reason="capture_drop"}[5m]) > 0
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} loses packets before the sampler"
          runbook: docs/monitoring.md#capturedrops
      - alert: FlowstitchUploadsFailing
        expr: min_over_time(flowstitch_pending_uploads[5m]) > 0 or increase(flowstitch_failed_uploads_total[10m]) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot save its records"
          runbook: docs/monitoring.md#uploadsfailing
      - alert: FlowstitchReplicaCannotWrite
        expr: flowstitch_replica_write_failed == 1
        for: 0m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk"
          runbook: docs/monitoring.md#replicacannotwrite
      - alert: FlowstitchReplicaNearSizeLimit
        expr: flowstitch_replica_used_bytes > 0.9 * flowstitch_replica_limit_bytes
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} uses over 90% of its size limit"
          runbook: docs/monitoring.md#replicanearsizelimit
      - alert: FlowstitchRetentionShortened
        expr: increase(flowstitch_replica_early_deletions_total[1h]) > 0
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} deletes epochs before their retention age"
          runbook: docs/monitoring.md#retentionshortened
      - alert: FlowstitchReplicaCatchingUp
        expr: flowstitch_replica_caught_up == 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has not caught up"
          runbook: docs/monitoring.md#replicacatchingup
      - alert: FlowstitchCompactionBacklog
        expr: flowstitch_compaction_backlog_seconds > 3 * 3600
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is over 3 hours behind with compaction"
          runbook: docs/monitoring.md#compactionbacklog
      - alert: FlowstitchTotalsBacklog
        expr: flowstitch_totals_unsaved_epochs > 360 and deriv(flowstitch_totals_unsaved_epochs[30m]) >= 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} retains {{ $value }} epochs without long-term totals"
          runbook: docs/monitoring.md#totalsbacklog
      # increase() would miss what a replica finds at its start, before the first scrape.
      - alert: FlowstitchReplicaCorruption
        expr: flowstitch_replica_corruptions_total > 0 or flowstitch_replica_run_damages_total > 0
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} found corrupt data on its disk"
          runbook: docs/monitoring.md#replicacorruption
