# Prometheus alert rules for `pullpush metrics`, scraped as job "pullpush". docs/operations.md says what to do for each.
groups:
  - name: pullpush
    rules:
      - alert: PullPushExporterDown
        expr: up{job="pullpush"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The exporter does not answer, so the other alerts cannot fire."}
      - alert: PullPushRunFailed
        expr: pullpush_state{state="failed"} == 1
        labels: {severity: critical}
        annotations: {summary: "The run has failed. `pullpush status` gives the reason."}
      - alert: PullPushNoLeader
        expr: pullpush_state{state="no-leader"} == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No coordinator leads the run."}
      - alert: PullPushPaused
        expr: max without(state) (pullpush_state{state=~"starting|paused"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The run cannot commit. `pullpush status` says what it waits for."}
      - alert: PullPushNoCommit
        expr: time() - pullpush_last_commit_timestamp_seconds > 600 unless on(instance) pullpush_state{state="finished"} == 1
        labels: {severity: critical}
        annotations: {summary: "No round has committed for ten minutes. `pullpush status` says what it waits for."}
      - alert: PullPushServerDown
        expr: pullpush_server_up == 0 unless on(instance) pullpush_state{state="finished"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} does not answer."}
      - alert: PullPushReplicaUnhealthy
        expr: pullpush_replica_healthy == 0 unless on(instance) pullpush_state{state="finished"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} is down, behind or cannot write."}
      - alert: PullPushDiskFull
        expr: pullpush_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.server }} is full."}
      - alert: PullPushDiskFilling
        expr: pullpush_replica_free_bytes + deriv(pullpush_replica_free_bytes[30m]) * on(instance) group_left clamp_max(pullpush_remaining_seconds, 7200) < 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.server }} fills within two hours, before the run ends."}
      - alert: PullPushShardsLeftOut
        expr: pullpush_left_out_workers > 0 unless on(instance) pullpush_state{state="finished"} == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The model is losing the data of {{ $value }} workers in site {{ $labels.site }}."}
      - alert: PullPushModelRegressed
        expr: pullpush_gate_state{state="regressed"} == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The newest evaluated model is worse than an earlier one. `pullpush status` has both."}
      - alert: PullPushEvaluatorBehind
        expr: pullpush_gate_state{state="incomplete"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The evaluator is not running or lags, so a regression would go unnoticed."}
      - alert: PullPushWorkersStalled
        expr: pullpush_stalled_workers > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} workers take no steps. `pullpush status` names their hosts."}
      - alert: PullPushLowUtilization
        expr: pullpush_utilization < 0.7 unless on(instance) pullpush_state{state="finished"} == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Less than 70% of the fleet's time reaches a commit."}
