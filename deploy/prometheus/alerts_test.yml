# promtool test rules alerts_test.yml. The rules that take an hour are tested here, on made-up series.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'replayaudit_ready{instance="n0"}', values: 1x100 0x20 }
      - { series: 'replayaudit_ready{instance="n1"}', values: 1x80 0x40 }
      - { series: 'replayaudit_ledger_nodes{instance="n0"}', values: 2x120 }
      - { series: 'replayaudit_run_step{run="well"}', values: 0+10x120 }
      - { series: 'replayaudit_resume_timestamp_seconds{run="well"}', values: 0+60x120 }
      - { series: 'replayaudit_run_step{run="never-verified"}', values: 0+10x120 }
      - { series: 'replayaudit_unproved_timestamp_seconds{run="never-verified"}', values: 0+60x120 }
      - { series: 'replayaudit_run_step{run="verifier-stuck"}', values: 0+10x120 }
      - { series: 'replayaudit_resume_timestamp_seconds{run="verifier-stuck"}', values: 0x120 }
      - { series: 'replayaudit_unproved_timestamp_seconds{run="verifier-stuck"}', values: 0+60x120 }
      - { series: 'replayaudit_run_step{run="ended"}', values: 7x120 }
      - { series: 'replayaudit_resume_timestamp_seconds{run="ended"}', values: 0x120 }
      - { series: 'replayaudit_run_step{run="ill"}', values: 0+10x120 }
      - { series: 'replayaudit_resume_timestamp_seconds{run="ill"}', values: 0x120 }
      - { series: 'replayaudit_run_unresolved_cases_ever{run="ill"}', values: 0x10 1x110 }
      - { series: 'replayaudit_machine_suspected{run="ill", host="h3"}', values: _x10 1x10 stale }
      - { series: 'replayaudit_run_lost_checkpoints{run="ill"}', values: 0x10 1x10 0x100 }
      - { series: 'replayaudit_run_tainted{run="ill"}', values: 0x10 1x10 0x100 }
      - { series: 'replayaudit_run_withdrawn{run="ill"}', values: 0x10 1x10 0x100 }
      - { series: 'replayaudit_run_halted{run="ill"}', values: 0x120 }
      - { series: 'replayaudit_hook_waiting_verdicts{hook="command"}', values: 0x10 1x10 0x100 }
      - { series: 'replayaudit_run_silent{run="ill"}', values: 0x10 1x10 0x100 }
      - { series: 'replayaudit_run_silent{run="ended"}', values: 0x120 }
      - { series: 'replayaudit_run_silent{run="killed"}', values: 0x10 1x110 }
      - { series: 'replayaudit_run_disputed_checkpoints{run="well"}', values: 0x120 }
      - { series: 'replayaudit_run_disputed_checkpoints{run="ill"}', values: 0x10 2x110 }
      - { series: 'replayaudit_run_lost_records{run="ill"}', values: 0x10 5x110 }
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 20m
        expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LoneSuspect", run="ill"}', value: 1 }
          - { labels: '{alertname="CaseUnresolved", run="ill"}', value: 1 }
          - { labels: '{alertname="CleanCheckpointAtRisk", run="ill"}', value: 1 }
          - { labels: '{alertname="RunNotCertified", run="ill"}', value: 1 }
          - { labels: '{alertname="RunWithdrawn", run="ill"}', value: 1 }
          - { labels: '{alertname="HookBehind"}', value: 1 }
          - { labels: '{alertname="RunSilent", run="ill"}', value: 1 }
          - { labels: '{alertname="RunSilent", run="killed"}', value: 1 }
          - { labels: '{alertname="CertificateDisputed", run="ill"}', value: 1 }
          - { labels: '{alertname="SpoolFull", run="ill"}', value: 1 }
      - eval_time: 110m
        expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="CleanPointAgeing", run="ill"}', value: 1 }
          - { labels: '{alertname="CleanPointAgeing", run="verifier-stuck"}', value: 1 }
          - { labels: '{alertname="NoQuorum"}', value: 1 }
          - { labels: '{alertname="RunSilent", run="killed"}', value: 1 }
          - { labels: '{alertname="CertificateDisputed", run="ill"}', value: 1 }
          - { labels: '{alertname="NodeMissing"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'replayaudit_ledger_size_bytes{instance="n0"}', values: 85+1x10 }
      - { series: 'replayaudit_ledger_quota_bytes{instance="n0"}', values: 100x7 200x3 }
    promql_expr_test:
      - { eval_time: 4m, expr: 'ALERTS{alertname="LedgerNearQuota"}', exp_samples: [] }
      - eval_time: 6m
        expr: count(ALERTS{alertname="LedgerNearQuota", alertstate="firing"})
        exp_samples: [{ labels: "{}", value: 1 }]
      - { eval_time: 9m, expr: 'ALERTS{alertname="LedgerNearQuota"}', exp_samples: [] }
  - interval: 1m
    input_series:
      - { series: 'replayaudit_ledger_full{instance="n0"}', values: 0x3 1x4 0x3 }
    promql_expr_test:
      - eval_time: 6m
        expr: count(ALERTS{alertname="LedgerFull", alertstate="firing"})
        exp_samples: [{ labels: "{}", value: 1 }]
      - { eval_time: 10m, expr: 'ALERTS{alertname="LedgerFull"}', exp_samples: [] }
  - interval: 1m
    input_series:
      - { series: 'replayaudit_ready{instance="n0"}', values: 1x120 }
      - { series: 'replayaudit_run_step{run="well"}', values: 30000+10x120 }
      - { series: 'replayaudit_run_log_on{run="well"}', values: 1x120 }
      - { series: 'replayaudit_run_log_steps{run="well"}', values: 25000x120 }
      - { series: 'replayaudit_run_naming_odds{run="well"}', values: 0.99x120 }
      - { series: 'replayaudit_run_coverage_ratio{run="well"}', values: 1x120 }
      - { series: 'replayaudit_run_cost_ratio{run="well"}', values: 0.04x120 }
      - { series: 'replayaudit_run_budget_ratio{run="well"}', values: 0.05x120 }
      - { series: 'replayaudit_run_unrecoverable{run="well"}', values: 0x120 }
      - { series: 'replayaudit_run_step{run="proved"}', values: 30000+10x120 }
      - { series: 'replayaudit_resume_step{run="proved", grade="clean"}', values: 29900+10x120 }
      - { series: 'replayaudit_run_log_on{run="proved"}', values: 1x120 }
      - { series: 'replayaudit_run_log_steps{run="proved"}', values: 500x120 }
      - { series: 'replayaudit_run_step{run="unlogged"}', values: 30000+10x120 }
      - { series: 'replayaudit_run_log_on{run="unlogged"}', values: 0x120 }
      - { series: 'replayaudit_run_log_steps{run="unlogged"}', values: 0x120 }
      - { series: 'replayaudit_run_coverage_ratio{run="unlogged"}', values: 0.5x120 }
      - { series: 'replayaudit_run_step{run="ill"}', values: 30000+10x40 30400x80 }
      - { series: 'replayaudit_run_log_on{run="ill"}', values: 1x120 }
      - { series: 'replayaudit_run_log_steps{run="ill"}', values: 500x120 }
      - { series: 'replayaudit_run_naming_odds{run="ill"}', values: 0x120 }
      - { series: 'replayaudit_run_cost_ratio{run="ill"}', values: 0.07x120 }
      - { series: 'replayaudit_run_budget_ratio{run="ill"}', values: 0.05x120 }
      - { series: 'replayaudit_run_unrecoverable{run="ill"}', values: 1x120 }
    promql_expr_test:
      - eval_time: 35m
        expr: count by (alertname, run) (ALERTS{alertstate="firing", alertname!="CleanPointAgeing"})
        exp_samples:
          - { labels: '{alertname="RunNotRecoverable", run="ill"}', value: 1 }
          - { labels: '{alertname="LogTooShort", run="ill"}', value: 1 }
          - { labels: '{alertname="ChecksTooThin", run="ill"}', value: 1 }
          - { labels: '{alertname="ChecksTooThin", run="unlogged"}', value: 1 }
          - { labels: '{alertname="AuditOverBudget", run="ill"}', value: 1 }
      - { eval_time: 110m, expr: 'ALERTS{run="ill"}', exp_samples: [] }
