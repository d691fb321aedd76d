# Prometheus alert rules. They expect the nodes to be scraped as job "echomem".
# docs/operations.md says what to do about each.
groups:
  - name: echomem
    rules:
      - alert: EchomemNodeDown
        expr: up{job="echomem"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or rebuilding its indexes, and its agents cannot publish."

      - alert: EchomemCatchingUp
        expr: echomem_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still catching up, and refuses reads."

      # One alert for the lab, and none for a few dead machines, which have their own.
      - alert: EchomemSplit
        expr: count(echomem_connected_nodes < 0.9 * echomem_roster_nodes) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes see under 90% of the lab, so their counts may be too low."

      - alert: EchomemLagging
        expr: echomem_lag_seconds > 60 and echomem_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been level with its tree for over a minute."

      - alert: EchomemClaimsWithOneCopy
        expr: echomem_one_copy_claims > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value }} claims that no peer has. Do not wipe it."

      - alert: EchomemPendingClaims
        expr: echomem_pending_claims > 0 and echomem_connected_nodes == echomem_roster_nodes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} claims on {{ $labels.instance }} wait for parents that no node has."

      - alert: EchomemRefusingLoad
        expr: rate(echomem_refusals_total{code="429"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps answering 429: it is overloaded, or its pending pool is full."

      - alert: EchomemDiskFilling
        expr: predict_linear(echomem_disk_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} fills within a day."

      - alert: EchomemDiskFull
        expr: echomem_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers publishes with 507, and falls behind."

      - alert: EchomemStoreReopened
        expr: increase(echomem_store_reopens_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} met damage or a failed fsync. Check its disk."
