# For `promtool test rules`. Everything goes wrong with `bad` after a minute, and nothing with `good`.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="driftway",instance="bad"}', values: "1 0x400"}
      - {series: 'up{job="driftway",instance="good"}', values: "1x400"}
      - {series: 'driftway_caught_up{job="driftway",instance="bad"}', values: "1 0x400"}
      - {series: 'driftway_caught_up{job="driftway",instance="good"}', values: "1x400"}
      - {series: 'driftway_troubles{job="driftway",instance="bad"}', values: "0 1x400"}
      - {series: 'driftway_troubles{job="driftway",instance="good"}', values: "0x400"}
      - {series: 'driftway_relays_running_elsewhere{job="driftway",instance="bad"}', values: "0 1x400"}
      - {series: 'driftway_relays_running_elsewhere{job="driftway",instance="good"}', values: "0x400"}
      - {series: 'driftway_seats{job="driftway",instance="bad"}', values: "2 2x400"}
      - {series: 'driftway_seats{job="driftway",instance="good"}', values: "2x400"}
      - {series: 'driftway_voting{job="driftway",instance="bad"}', values: "1 0x400"}
      - {series: 'driftway_voting{job="driftway",instance="good"}', values: "1x400"}
      - {series: 'driftway_directory_stale{job="driftway",instance="bad"}', values: "0 1x400"}
      - {series: 'driftway_directory_stale{job="driftway",instance="good"}', values: "0x400"}
      - {series: 'driftway_own_reports_refused_total{job="driftway",instance="bad"}', values: "0 1+1x400"}
      - {series: 'driftway_own_reports_refused_total{job="driftway",instance="good"}', values: "0x400"}
      - {series: 'driftway_verdict_age_seconds{job="driftway",instance="bad"}', values: "4200 4201x400"}
      - {series: 'driftway_verdict_age_seconds{job="driftway",instance="good"}', values: "4200x400"}
      - {series: 'driftway_epoch_length_seconds{job="driftway",instance="bad"}', values: "3600 3600x400"}
      - {series: 'driftway_epoch_length_seconds{job="driftway",instance="good"}', values: "3600x400"}
      - {series: 'driftway_last_epoch_incomplete{job="driftway",instance="bad"}', values: "0 1x400"}
      - {series: 'driftway_last_epoch_incomplete{job="driftway",instance="good"}', values: "0x400"}
      - {series: 'driftway_watch_lacks_verdict{job="driftway",instance="bad"}', values: "0 1x400"}
      - {series: 'driftway_watch_lacks_verdict{job="driftway",instance="good"}', values: "0x400"}
      - {series: 'driftway_watch_undelivered_messages{job="driftway",instance="bad"}', values: "0 1x400"}
      - {series: 'driftway_watch_undelivered_messages{job="driftway",instance="good"}', values: "0x400"}
      - series: 'driftway_relay_status{relay="a",machine="fra-3",status="unverified",reason="offline"}'
        values: "_ 1x400"
      - series: 'driftway_relay_status{relay="b",machine="fra-3",status="unverified",reason="offline"}'
        values: "_ 1x400"
      - series: 'driftway_relay_status{relay="c",machine="fra-3",status="verified",reason="supported"}'
        values: "_ 1x400"
      - series: 'driftway_relay_status{relay="d",machine="fra-3",status="pending",reason="pending"}'
        values: "_ 1x400"
      - {series: 'driftway_pledged_percent{job="driftway",instance="bad"}', values: "100 79x400"}
      - {series: 'driftway_pledged_percent{job="driftway",instance="good"}', values: "80x400"}
      - {series: 'driftway_relay_verified{relay="c",machine="fra-3"}', values: "1x1500"}
      - {series: 'driftway_relay_offered{relay="c",machine="fra-3"}', values: "0x1500"}
      - {series: 'driftway_relay_verified{relay="a",machine="fra-3"}', values: "0x1500"}
      - {series: 'driftway_relay_offered{relay="a",machine="fra-3"}', values: "0x1500"}
    alert_rule_test:
      - alertname: DriftwayFewPledges
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway}
            exp_annotations:
              summary: "Only 79% of the network's regular relays pledge"
              description: "The log can stop below 60%. Its maintainers should unlist the relays that are gone."
      - {alertname: DriftwayRelaysNotOffered, eval_time: 23h}
      - alertname: DriftwayRelaysNotOffered
        eval_time: 25h
        exp_alerts:
          - exp_labels: {severity: info, machine: fra-3}
            exp_annotations:
              summary: "1 verified relays of fra-3 are not offered to clients"
              description: "Others of their country have stronger evidence. `driftway-audit explain RELAY` says what they lack."
      - {alertname: DriftwayDown, eval_time: 4m}
      - {alertname: DriftwaySeatNotVoting, eval_time: 3h}
      - alertname: DriftwayDown
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: critical, job: driftway, instance: bad}
            exp_annotations:
              summary: "bad does not answer"
              description: "Check the machine, and `journalctl -u 'driftway-audit*'` on it."
      - alertname: DriftwayNodeBehind
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway, instance: bad}
            exp_annotations:
              summary: "bad has not caught up with its peers"
              description: "Check its line, its clock and its firewall with `driftway-audit doctor`."
      - alertname: DriftwayNodeInTrouble
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway, instance: bad}
            exp_annotations:
              summary: "bad needs its operator"
              description: "`driftway-audit status` says why."
      - alertname: DriftwayKeyRunsElsewhere
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: critical, job: driftway, instance: bad}
            exp_annotations:
              summary: "Another node runs keys of bad"
              description: "The two stop each other's votes. Stop for good the one that was replaced."
      - alertname: DriftwaySeatNotVoting
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: critical, job: driftway, instance: bad}
            exp_annotations:
              summary: "bad has seats, and has not voted for four hours"
              description: "`driftway-audit status` says why."
      - alertname: DriftwayDirectoryStale
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway, instance: bad}
            exp_annotations:
              summary: "The directory of bad is out of date"
              description: "Check that the node can reach the directory's URL, and that new editions are published."
      - alertname: DriftwayReportsRefused
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway, instance: bad}
            exp_annotations:
              summary: "Reports of bad keep missing their epochs"
              description: "Check its clock and its line with `driftway-audit doctor`."
      - alertname: DriftwayRelaysNotVerified
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, machine: fra-3, status: unverified, reason: offline}
            exp_annotations:
              summary: "2 relays of fra-3 are not verified: offline"
              description: "driftway_relay_status names them, and `driftway-audit explain RELAY` shows the evidence."
      - alertname: DriftwayVerdictLate
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway, instance: bad}
            exp_annotations:
              summary: "The verdict at bad is overdue"
              description: "If every node says so, the network has stalled. Otherwise this one is cut off."
      - alertname: DriftwayEpochIncomplete
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway}
            exp_annotations:
              summary: "The last epoch measured too little for a verdict"
              description: "Much of the network was down or cut off. No relay loses its standing for it."
      - alertname: DriftwayWatchLacksVerdict
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway, instance: bad}
            exp_annotations:
              summary: "The watch at bad can get no fresh verdict"
              description: "Until it does, it cannot tell how the relays are doing. Its log says why."
      - alertname: DriftwayWatchCannotDeliver
        eval_time: 5h
        exp_alerts:
          - exp_labels: {severity: warning, job: driftway, instance: bad}
            exp_annotations:
              summary: "The watch at bad cannot deliver its messages"
              description: "Its hook or its webhook fails. Its log says how."
  - input_series:
      - {series: 'driftway_alarm_relays{instance="a",country="IS",signs="shifted"}', values: "90"}
      - {series: 'driftway_alarm_relays{instance="b",country="IS",signs="shifted"}', values: "90"}
    interval: 1m
    alert_rule_test:
      - alertname: DriftwayAlarm
        eval_time: 0m
        exp_alerts:
          - exp_labels: {severity: info, country: IS, signs: shifted}
            exp_annotations:
              summary: "90 relays that claim IS raised an alarm: shifted"
              description: "`driftway-audit history alarms` gives its epoch, and `--epoch` lists them. They need not be yours."
