# Every node reports the same runs, so the rules drop `instance`: an alert fires once, and outlives
# any one node. Each has a section in docs/runbook.md.
groups:
  - name: replayaudit
    rules:
      - alert: MachineNamed
        expr: max by (run, host, chip, verdict) (replayaudit_machine_named) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.chip }} on {{ $labels.host }} computed wrong numbers in run {{ $labels.run }}"
          action: "Take {{ $labels.host }} out, and restart from: replayaudit resume {{ $labels.run }}"

      - alert: LoneSuspect
        expr: max by (run, host) (replayaudit_machine_suspected) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.host }} is the only suspect of an error in run {{ $labels.run }}"
          action: "Leave it out until it is tested, and then: replayaudit repair {{ $labels.host }}"

      # The service decides this, and records it in the ledger. The minute lets a job restart.
      - alert: RunSilent
        expr: max by (run) (replayaudit_run_silent) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Run {{ $labels.run }} has not ended, but too few of its hosts are heard from; nothing is certified"
          action: "Check the job, its agents and their disks. If it is over: replayaudit end {{ $labels.run }}"

      # What a run has suffered stays on record, so these rules let go once it is an hour or a day old.
      - alert: CaseUnresolved
        expr: |
          max by (run) (replayaudit_run_unresolved_cases_ever) > 0
          unless max by (run) (replayaudit_run_unresolved_cases_ever) <= max by (run) (replayaudit_run_unresolved_cases_ever offset 1h)
        labels: { severity: page }
        annotations:
          summary: "Run {{ $labels.run }} has a dispute that nobody can be named for; nothing after it is clean"
          action: "replayaudit status {{ $labels.run }} gives the reason and the suspects"

      - alert: CertificateDisputed
        expr: |
          max by (run) (replayaudit_run_disputed_checkpoints) > 0
          unless max by (run) (replayaudit_run_disputed_checkpoints) <= max by (run) (replayaudit_run_disputed_checkpoints offset 1d)
        labels: { severity: page }
        annotations:
          summary: "Evidence against a certified checkpoint of run {{ $labels.run }} came late; it is no longer offered"
          action: "If the job descends from it, stop it and restart from: replayaudit resume {{ $labels.run }}"

      # The minutes let a job restart, or a second verifier give the steps back.
      - alert: RunWithdrawn
        expr: |
          max by (run) (replayaudit_run_withdrawn) > 0
          unless max by (run) (replayaudit_run_step) == max by (run) (replayaudit_run_step offset 1h)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Run {{ $labels.run }} trains on from a step that a verifier or a failed sample has withdrawn"
          action: "replayaudit status {{ $labels.run }} gives the step and the suspects"

      - alert: SpoolFull
        expr: |
          max by (run) (replayaudit_run_lost_records) > 0
          unless max by (run) (replayaudit_run_lost_records) <= max by (run) (replayaudit_run_lost_records offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "Evidence of run {{ $labels.run }} did not fit in a host's spool, or was corrupt"
          action: "The dashboard's list of hosts says which; free its disk"

      - alert: RunNotCertified
        expr: |
          max by (run) (replayaudit_run_tainted + replayaudit_run_halted) > 0
          unless max by (run) (replayaudit_run_step) == max by (run) (replayaudit_run_step offset 1h)
        labels: { severity: page }
        annotations:
          summary: "Run {{ $labels.run }} is tainted, halted or not deterministic"
          action: "replayaudit status {{ $labels.run }} says which"

      # A run that has ended stops stepping, and so stops counting. Set the hour to about three of
      # your checkpoint intervals. A run with no clean checkpoint is judged by its newest unproved one.
      - alert: CleanPointAgeing
        expr: |
          max by (run) (replayaudit_run_step) != max by (run) (replayaudit_run_step offset 1h)
          unless time() - (
            max by (run) (replayaudit_resume_timestamp_seconds) or max by (run) (replayaudit_unproved_timestamp_seconds)
          ) < 3600
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Run {{ $labels.run }} has trained for an hour without a newer clean checkpoint or, if it has none, a newer certified one"
          action: "replayaudit checkpoints {{ $labels.run }} says what the newer ones wait for"

      - alert: CleanCheckpointAtRisk
        expr: |
          max by (run) (replayaudit_run_lost_checkpoints) > 0
          unless max by (run) (replayaudit_run_step) == max by (run) (replayaudit_run_step offset 1d)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The newest certified checkpoint of run {{ $labels.run }} is missing or damaged"
          action: "Stop whatever deletes checkpoints, and copy those in: replayaudit status {{ $labels.run }}"

      # These four let go of a run that has not stepped for an hour.
      - alert: RunNotRecoverable
        expr: |
          max by (run) (replayaudit_run_unrecoverable) > 0
          unless max by (run) (replayaudit_run_step) == max by (run) (replayaudit_run_step offset 1h)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "After a naming, run {{ $labels.run }} would wait for a person"
          action: "replayaudit status {{ $labels.run }} says what it lacks"

      - alert: LogTooShort
        expr: |
          max by (run) (replayaudit_run_log_steps and replayaudit_run_log_on > 0) < clamp_max(
            max by (run) (replayaudit_run_step) - max by (run) (replayaudit_resume_step or replayaudit_run_step * 0), 20000
          )
          unless max by (run) (replayaudit_run_step) == max by (run) (replayaudit_run_step offset 1h)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The replay log of run {{ $labels.run }} reaches back only {{ $value }} steps, fewer than a naming could put in doubt"
          action: "Give the log more room, or prove a checkpoint with replayaudit verify"

      - alert: ChecksTooThin
        expr: |
          (min by (run) (replayaudit_run_naming_odds) < 0.99 or min by (run) (replayaudit_run_coverage_ratio) < 0.9)
          unless max by (run) (replayaudit_run_step) == max by (run) (replayaudit_run_step offset 1h)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A chip that seldom errs in run {{ $labels.run }} may not be named in time"
          action: "replayaudit status --details {{ $labels.run }} gives the odds, and what the checks do not see"

      - alert: AuditOverBudget
        expr: |
          max by (run) (replayaudit_run_cost_ratio) > max by (run) (replayaudit_run_budget_ratio)
          unless max by (run) (replayaudit_run_step) == max by (run) (replayaudit_run_step offset 1h)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The audit adds {{ $value | humanizePercentage }} to run {{ $labels.run }}, which is over its budget"
          action: "It keeps the checks that naming needs. Raise REPLAYAUDIT_BUDGET to accept that"

      - alert: NoQuorum
        expr: absent(replayaudit_ready == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No node can reach a majority of the ledger; nothing is named or certified"
          action: "replayaudit status says what the nodes wait for. Training goes on meanwhile"

      - alert: NodeMissing
        expr: sum(replayaudit_ready) < max(replayaudit_ledger_nodes)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A node of the ledger is down or cut off"
          action: "Start it again with the same flags"

      - alert: LedgerNearQuota
        expr: max(replayaudit_ledger_size_bytes / replayaudit_ledger_quota_bytes) >= 0.9
        labels: { severity: page }
        annotations:
          summary: "The ledger has used {{ $value | humanizePercentage }} of its quota, and records nothing beyond it"
          action: "Restart the nodes one at a time with a larger --quota-gib"

      - alert: LedgerFull
        expr: max(replayaudit_ledger_full) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The ledger is at its quota, or its disk is full; nothing is named or certified"
          action: "replayaudit ledger members says which. Evidence waits in the hosts' spools meanwhile"

      - alert: HookBehind
        expr: max by (hook) (replayaudit_hook_waiting_verdicts) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Verdicts are waiting for the {{ $labels.hook }} hook"
          action: "It fails, or is at its limit of hosts an hour; the leader's log says which"
