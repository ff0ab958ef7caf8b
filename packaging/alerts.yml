# Prometheus alerts for nodes that are scraped as the job "ledgerpost". operating.md shows how.
groups:
  - name: ledgerpost
    rules:
      - alert: LedgerpostDown
        expr: up{job="ledgerpost"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run `ledgerpost doctor` on it."

      - alert: LedgerpostNotReady
        expr: ledgerpost_ready == 0 unless ledgerpost_store_leaving == 1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is not ready. `ledgerpost status` gives the reason."

      - alert: LedgerpostUnreachable
        expr: ledgerpost_address_reachable == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Neighbours' calls do not reach {{ $labels.instance }} at its address. `ledgerpost doctor` gives the remedy."

      - alert: LedgerpostPublishesRefused
        expr: >-
          rate(ledgerpost_publishes_refused_total[5m])
          > 0.01 * rate(ledgerpost_publishes_acknowledged_total[5m])
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The network refuses over 1% of what the users of {{ $labels.instance }} publish."

      - alert: LedgerpostPagesRefused
        expr: rate(ledgerpost_pages_refused_total[5m]) > 0.01 * rate(ledgerpost_pages_answered_total[5m])
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The network refuses over 1% of the pages that the users of {{ $labels.instance }} ask for. See `ledgerpost status`."

      - alert: LedgerpostClockOff
        expr: abs(ledgerpost_clock_ahead_seconds) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from its neighbours'. Turn on NTP."

      - alert: LedgerpostStoreFilling
        expr: ledgerpost_store_log_bytes / ledgerpost_store_log_max_bytes > 0.85
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizePercentage }} full. Raise store.max_bytes."

      - alert: LedgerpostDiskDamage
        expr: delta(ledgerpost_store_log_damage[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found stored data damaged, and fetches it again. Check its disk."

      - alert: LedgerpostRepairBehind
        expr: ledgerpost_store_replica_backlog > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still lacks {{ $value }} messages. Raise store.repair_rate."

      - alert: LedgerpostKeeperSilent
        expr: ledgerpost_store_replica_silent > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot hear {{ $value }} fellow keepers. `ledgerpost status` names them."

      - alert: LedgerpostAuditFailed
        expr: increase(ledgerpost_audits_failed_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A store could not produce a message that it had acknowledged to {{ $labels.instance }}."

      - alert: LedgerpostPeerCutOff
        expr: ledgerpost_peer_standing{standing="cut_off"}
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} refuses a neighbour. `ledgerpost peers {{ $labels.peer }}` says why."
