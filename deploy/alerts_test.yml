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
