# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="calltree",instance="bad"}', values: 0+60x30}
      - {series: 'calltree_backup_failures_total{instance="bad"}', values: 0+1x30}
      - {series: 'process_start_time_seconds{job="calltree",instance="good"}', values: 0x15 900x15}
      - {series: 'calltree_backup_failures_total{instance="good"}', values: 0x15 1x15}
      - {series: 'calltree_link_down{instance="bad",to="v3"}', values: 1x30}
      - {series: 'calltree_link_down{instance="good",to="v3"}', values: _x19 1 stale}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ValidatorDown",instance="bad"}', value: 1}
          - {labels: '{alertname="BackupBehind",instance="bad"}', value: 1}
          - {labels: '{alertname="LinkDown",instance="bad"}', value: 1}

  # A Prometheus that is shared often scrapes only twice a minute.
  - interval: 30s
    input_series:
      - {series: 'calltree_since_block_seconds{ledger="good"}', values: 1x20}
      - {series: 'calltree_since_block_seconds{ledger="bad"}', values: 0+30x20}
      - {series: 'calltree_spare_seats{ledger="good",instance="cut-off"}', values: -4x20}
      - {series: 'calltree_spare_seats{ledger="good"}', values: 1x20}
      - {series: 'calltree_spare_seats{ledger="bad"}', values: 0x20}
      - {series: 'calltree_sync_seconds{ledger="good"}', values: 0.002x17 0.05 0.002x2}
      - {series: 'calltree_sync_seconds{ledger="bad"}', values: 0.05x20}
      - {series: 'calltree_late_wakeups_ratio{ledger="good"}', values: 0.03x20}
      - {series: 'calltree_late_wakeups_ratio{ledger="bad"}', values: 0.35x20}
      - {series: 'calltree_overloaded_ratio{ledger="good"}', values: 0x20}
      - {series: 'calltree_overloaded_ratio{ledger="bad"}', values: 1x20}
      - {series: 'calltree_link_loss_ratio{ledger="good"}', values: 0.001x20}
      - {series: 'calltree_link_loss_ratio{ledger="bad"}', values: 0.1x20}
      - {series: 'calltree_link_relayed{ledger="good"}', values: 0x20}
      - {series: 'calltree_link_relayed{ledger="bad"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, ledger) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LedgerStalled",ledger="bad"}', value: 1}
          - {labels: '{alertname="NoSpareSeat",ledger="bad"}', value: 1}
          - {labels: '{alertname="DiskSlow",ledger="bad"}', value: 1}
          - {labels: '{alertname="ShortOfCPU",ledger="bad"}', value: 1}
          - {labels: '{alertname="Overloaded",ledger="bad"}', value: 1}
          - {labels: '{alertname="LinkLossy",ledger="bad"}', value: 1}
          - {labels: '{alertname="LinkRelayed",ledger="bad"}', value: 1}
