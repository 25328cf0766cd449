# Prometheus rules for nodes and for `driftway-audit watch`. See docs/monitoring.md.
groups:
  - name: driftway-node
    rules:
      - alert: DriftwayDown
        expr: up{job=~"driftway.*"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Check the machine, and `journalctl -u 'driftway-audit*'` on it."
      - alert: DriftwayNodeBehind
        expr: driftway_caught_up == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its peers"
          description: "Check its line, its clock and its firewall with `driftway-audit doctor`."
      - alert: DriftwayNodeInTrouble
        expr: driftway_troubles > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs its operator"
          description: "`driftway-audit status` says why."
      - alert: DriftwayKeyRunsElsewhere
        expr: driftway_relays_running_elsewhere > 0
        labels: {severity: critical}
        annotations:
          summary: "Another node runs keys of {{ $labels.instance }}"
          description: "The two stop each other's votes. Stop for good the one that was replaced."
      - alert: DriftwaySeatNotVoting
        expr: driftway_seats > 0 and driftway_voting == 0
        for: 4h
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seats, and has not voted for four hours"
          description: "`driftway-audit status` says why."
      - alert: DriftwayDirectoryStale
        expr: driftway_directory_stale == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The directory of {{ $labels.instance }} is out of date"
          description: "Check that the node can reach the directory's URL, and that new editions are published."
      - alert: DriftwayReportsRefused
        expr: increase(driftway_own_reports_refused_total[90m]) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Reports of {{ $labels.instance }} keep missing their epochs"
          description: "Check its clock and its line with `driftway-audit doctor`."
  - name: driftway-verdict
    rules:
      - alert: DriftwayRelaysNotVerified
        expr: count without (relay) (driftway_relay_status{status!~"verified|pending"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays of {{ or $labels.machine $labels.instance }} are not verified: {{ $labels.reason }}"
          description: "driftway_relay_status names them, and `driftway-audit explain RELAY` shows the evidence."
      - alert: DriftwayRelaysNotOffered
        expr: count without (relay) (driftway_relay_verified == 1 and driftway_relay_offered == 0)
        for: 1d
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} verified relays of {{ or $labels.machine $labels.instance }} are not offered to clients"
          description: "Others of their country have stronger evidence. `driftway-audit explain RELAY` says what they lack."
      - alert: DriftwayVerdictLate
        expr: driftway_verdict_age_seconds > driftway_epoch_length_seconds * 7 / 6
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The verdict at {{ $labels.instance }} is overdue"
          description: "If every node says so, the network has stalled. Otherwise this one is cut off."
      - alert: DriftwayFewPledges
        expr: min without (instance) (driftway_pledged_percent) < 80
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }}% of the network's regular relays pledge"
          description: "The log can stop below 60%. Its maintainers should unlist the relays that are gone."
      - alert: DriftwayEpochIncomplete
        expr: max without (instance) (driftway_last_epoch_incomplete) == 1
        labels: {severity: warning}
        annotations:
          summary: "The last epoch measured too little for a verdict"
          description: "Much of the network was down or cut off. No relay loses its standing for it."
      - alert: DriftwayAlarm
        expr: max by (country, signs) (driftway_alarm_relays) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} relays that claim {{ $labels.country }} raised an alarm: {{ $labels.signs }}"
          description: "`driftway-audit history alarms` gives its epoch, and `--epoch` lists them. They need not be yours."
  - name: driftway-watch
    rules:
      - alert: DriftwayWatchLacksVerdict
        expr: driftway_watch_lacks_verdict == 1
        labels: {severity: warning}
        annotations:
          summary: "The watch at {{ $labels.instance }} can get no fresh verdict"
          description: "Until it does, it cannot tell how the relays are doing. Its log says why."
      - alert: DriftwayWatchCannotDeliver
        expr: driftway_watch_undelivered_messages > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The watch at {{ $labels.instance }} cannot deliver its messages"
          description: "Its hook or its webhook fails. Its log says how."
