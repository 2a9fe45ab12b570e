global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: calltree
    static_configs:
      # The admin_listen address of each validator that you run.
      - targets: ["127.0.0.1:7002"]
