# Prometheus alert rules for skerry's sites. List this file under rule_files, and call the scrape job "skerry".
groups:
  - name: skerry
    rules:
      - record: skerry:finished
        # Whether a site finished its latest run, or that run does not need it. The rule renews its own value, which so
        # outlasts the scrapes.
        expr: >
          max by (instance) (
            last_over_time(skerry_phase{state=~"finished|waiting_for_model"}[7d]) and on (instance, run)
            topk by (instance) (1, max_over_time(timestamp(skerry_phase{state="finished"})[7d:10m]))
          ) or on (instance) last_over_time(skerry:finished[7d])

      - alert: SkerrySiteDown
        expr: up{job="skerry"} == 0 unless on (instance) skerry:finished == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node at {{ $labels.instance }} is not running, and has not finished."

      - alert: SkerryNotTraining
        expr: skerry_phase{state="training"} == 1 and on (run, site) delta(skerry_steps[30m]) == 0 unless on (run, site) max_over_time(skerry_paused[30m]) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has taken no step for half an hour. See `skerry status`."

      - alert: SkerryLossRising
        expr: avg_over_time(skerry_loss[1h]) > 2 * avg_over_time(skerry_loss[1h] offset 3h) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The loss at {{ $labels.site }} has doubled in three hours."

      - alert: SkerryClockWrong
        expr: abs(skerry_clock_error_seconds) > 30
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "The clock at {{ $labels.site }} is off its cell's. Set it."

      - alert: SkerryBudgetNearlySpent
        expr: skerry_spent_bytes / skerry_budget_bytes > 0.95 and on (run, site) skerry_phase{state="finished"} == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has spent over 95% of its budget, and lacks the final model."

      - alert: SkerryWaitingForPeer
        expr: skerry_waiting_for == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is held up by {{ $labels.peer }}."

      - alert: SkerryExcluded
        expr: skerry_outcome{state="excluded"} == 1
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.site }} was excluded from the final model. `skerry status` says why."

      - alert: SkerryAligningCutShort
        expr: skerry_aligning_cut_short == 1
        labels: {severity: warning}
        annotations:
          summary: "Aligning was cut short at {{ $labels.site }}, which costs accuracy. `skerry status` says why."

      - alert: SkerryModelOfNoUse
        expr: skerry_model_of_use == 0
        labels: {severity: critical}
        annotations:
          summary: "The final model is no better than a constant, or worse than its parent. See `skerry verify`."

      - alert: SkerryOverdue
        expr: skerry_elapsed_seconds > skerry_deadline_seconds and on (run, site) skerry_phase{state="finished"} == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} lacks the final model after the deadline. See `skerry status`."
