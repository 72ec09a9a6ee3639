# Alert rules for a firm's own nodes. docs/operations.md says what to do about each.
# ZuvaroNodeDown expects the scrape job to be named "zuvaro".
groups:
  - name: zuvaro
    rules:
      - alert: ZuvaroForkSeen
        expr: zuvaro_evidence_fork_proofs > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds proof of conflicting commits."

      - alert: ZuvaroInvalidEvidence
        expr: zuvaro_evidence_invalid_entries > 0
        labels: {severity: critical}
        annotations:
          summary: "A block on {{ $labels.instance }} holds evidence with an invalid signature, which may have frozen an honest firm's bond."

      - alert: ZuvaroOwnValidatorNamed
        expr: zuvaro_validator_named == 1
        labels: {severity: critical}
        annotations:
          summary: "Committed evidence names {{ $labels.instance }}; the firm's bond is frozen."

      - alert: ZuvaroStateRootDiffers
        expr: zuvaro_foreign_context_seen == 1
        labels: {severity: critical}
        annotations:
          summary: "A quorum certified a state that differs from the one on {{ $labels.instance }}."

      - alert: ZuvaroNoQuorum
        expr: zuvaro_stalled == 1 and zuvaro_present_power_ratio <= 2 / 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} commits nothing and reaches no quorum. Run zuvaro status."

      - alert: ZuvaroBatchesNotSettling
        expr: max_over_time(zuvaro_batches_overdue[2m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "Blocks are committed without the batches that {{ $labels.instance }} has admitted. Run zuvaro status."

      - alert: ZuvaroStalled
        expr: zuvaro_stalled == 1 and zuvaro_present_power_ratio > 2 / 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches a quorum but commits nothing. Run zuvaro status."

      - alert: ZuvaroNodeDown
        expr: up{job="zuvaro"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: ZuvaroQuorumAtRisk
        expr: max_over_time(zuvaro_present_power_ratio[5m]) < 0.75 and zuvaro_stalled == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the power is present."

      - alert: ZuvaroHistoryUnavailable
        expr: zuvaro_backfill_stalled == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks heights that no peer supplies. Run zuvaro status."

      - alert: ZuvaroHistoryIncomplete
        expr: zuvaro_history_incomplete == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is backfilling its history. Replace no other disk of its firm."

      - alert: ZuvaroDiskFull
        expr: max_over_time(zuvaro_disk_full[2m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped, because its data disk has no space, inodes or quota left."

      - alert: ZuvaroDiskLow
        expr: zuvaro_disk_available_bytes / zuvaro_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: ZuvaroDiskFilling
        expr: zuvaro_disk_days_left < 14
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is full in {{ $value | humanize }} days at the recent rate."

      - alert: ZuvaroClockOffset
        expr: abs(zuvaro_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from block time."

      - alert: ZuvaroStoredDataDamaged
        expr: increase(zuvaro_store_damage_total[1h]) > 0 or zuvaro_evidence_damage_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged blocks or evidence on its disk."

      - alert: ZuvaroCertificateExpiring
        expr: zuvaro_api_certificate_remaining_ratio < 0.1
        labels: {severity: warning}
        annotations:
          summary: "The API certificate of {{ $labels.instance }} has {{ $value | humanizePercentage }} of its lifetime left."

      - alert: ZuvaroArchiveFailing
        expr: increase(zuvaro_archive_failures_total[10m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its archive, or the archive does not grow. It prunes nothing meanwhile."
