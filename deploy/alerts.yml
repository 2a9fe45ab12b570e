# An operator may see only its own validators' metrics, so each rule speaks only of the validators that are scraped.
# docs/monitoring.md says what to do about each.
groups:
  - name: calltree
    rules:
      - alert: ValidatorDown
        expr: up{job="calltree"} == 0 or changes(process_start_time_seconds{job="calltree"}[15m]) > 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or keeps restarting"

      - alert: ValidatorNotReady
        expr: calltree_ready == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.validator }} has not caught up, or has no seat"

      - alert: LedgerStalled
        expr: min by (ledger) (calltree_since_block_seconds) > 20
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No validator of {{ $labels.ledger }} that is watched here gets blocks: they are cut off, or the ledger has stopped"

      - alert: LinkDown
        expr: calltree_link_down == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.validator }} gets no answer from {{ $labels.to }}, so {{ $labels.ledger }} bears one fault fewer"

      - alert: NoSpareSeat
        expr: max by (ledger) (calltree_spare_seats) <= 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "So few seats of {{ $labels.ledger }} answer that one more failure would stop it, if it has not stopped yet"

      - alert: LinkLossy
        expr: avg_over_time(calltree_link_loss_ratio[2m]) >= 0.02
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.validator }} loses {{ $value | humanizePercentage }} of its packets to {{ $labels.to }}"

      - alert: LinkRelayed
        expr: calltree_link_relayed == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.validator }} reaches {{ $labels.to }} only by way of another validator"

      - alert: DiskSlow
        expr: avg_over_time(calltree_sync_seconds[2m]) >= 0.02
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.validator }} takes {{ $value | humanizeDuration }} for a sync"

      - alert: ShortOfCPU
        expr: avg_over_time(calltree_late_wakeups_ratio[2m]) >= 0.2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.validator }} is kept from running {{ $value | humanizePercentage }} of the time"

      - alert: PeerSuspected
        expr: max by (ledger, peer) (calltree_peer_suspected) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} gets no answer from {{ $labels.peer }}"

      - alert: HoldsInDoubt
        expr: max by (ledger, root) (calltree_oldest_hold_seconds) > 60
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} has waited {{ $value | humanizeDuration }} for a decision from {{ $labels.root }}"

      - alert: StreamBacklog
        expr: max by (ledger, peer) (calltree_peer_backlog_bytes) > 8 * 1024 * 1024
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.peer }} has yet to acknowledge {{ $value | humanize1024 }}B from {{ $labels.ledger }}"

      - alert: CallsRefused
        expr: >
          sum by (ledger) (rate(calltree_outcomes_total{status="refused"}[5m]))
          / sum by (ledger) (rate(calltree_outcomes_total[5m])) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} refuses {{ $value | humanizePercentage }} of attempts"

      - alert: DecisionsSlow
        expr: histogram_quantile(0.99, sum by (ledger, le) (rate(calltree_decision_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "One in a hundred trees rooted on {{ $labels.ledger }} takes over {{ $value | humanizeDuration }}"

      - alert: Overloaded
        expr: max by (ledger) (avg_over_time(calltree_overloaded_ratio[2m])) >= 0.3
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} is offered more than it can serve on time"

      - alert: DiskFilling
        expr: calltree_disk_filling == 1 or predict_linear(calltree_disk_free_bytes[6h], 3 * 86400) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.validator }} is short of space, or will be full within three days"

      - alert: DiskRefusingCalls
        expr: calltree_disk_refusing == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.validator }} refuses new calls for want of disk space"

      - alert: HistoryStorageFailing
        expr: calltree_history_storage_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.validator }} cannot move old history to its storage, or read it from there"

      - alert: PortTroubled
        expr: max by (ledger) (calltree_troubled_ports) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A port of {{ $labels.ledger }} is split, silent or stopped"

      - alert: BackupBehind
        expr: >-
          calltree_backup_behind_seconds > 60 or rate(calltree_backup_failures_total[2m]) > 0.1
          or count_over_time((increase(calltree_backup_failures_total[5m]) > 0)[15m:1m]) > 12
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The backup of {{ $labels.validator }} is behind, or its storage fails"

      - alert: NoBackup
        expr: max by (ledger) (calltree_backup_height) == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "No validator or observer of {{ $labels.ledger }} that is watched here ships a backup"

      - alert: HistoryShort
        expr: >-
          calltree_history_from_height > 1 and calltree_history_copying == 0
          and on (ledger) min by (ledger) (calltree_history_from_height) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.validator }} has no history below height {{ $value }}, which another validator has"
