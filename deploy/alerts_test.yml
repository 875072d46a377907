# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: one provider of five is down, and then a second
    interval: 1m
    input_series:
      - {series: 'airpact_log_ready{job="airpact",instance="n1",log="index"}', values: 1+0x20}
      - {series: 'airpact_log_ready{job="airpact",instance="n1",log="book"}', values: 1+0x20}
      - {series: 'airpact_log_seat_agrees{job="airpact",instance="n1",log="index",party="a"}', values: 1+0x20}
      - {series: 'airpact_log_seat_agrees{job="airpact",instance="n1",log="index",party="b"}', values: 1+0x20}
      - {series: 'airpact_log_seat_agrees{job="airpact",instance="n1",log="index",party="c"}', values: 1+0x20}
      - {series: 'airpact_log_seat_agrees{job="airpact",instance="n1",log="index",party="d"}', values: 1+0x14 0+0x5}
      - {series: 'airpact_log_seat_agrees{job="airpact",instance="n1",log="index",party="e"}', values: 1+0x4 0+0x15}
      - {series: 'airpact_log_uncertified_entries{job="airpact",instance="n1",log="index"}', values: 0+0x14 100+100x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 14m
        expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="AirpactSeatMissing"}', value: 1}
      - eval_time: 17m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="AirpactSeatMissing"}', value: 1}
          - {labels: '{alertname="AirpactNoSpareSeat"}', value: 1}
          - {labels: '{alertname="AirpactNotCertified"}', value: 1}

  - name: a stuck node does not hide that nothing is certified
    interval: 1m
    input_series:
      - {series: 'airpact_log_ready{job="airpact",instance="n1",log="index"}', values: 1+0x5}
      - {series: 'airpact_log_ready{job="airpact",instance="n2",log="index"}', values: 0+0x5}
      - {series: 'airpact_log_ready{job="airpact",instance="n2",log="book"}', values: 1+0x5}
      - {series: 'airpact_log_uncertified_entries{job="airpact",instance="n1",log="index"}', values: 100+100x5}
      - {series: 'airpact_log_uncertified_entries{job="airpact",instance="n2",log="index"}', values: 0+0x5}
    promql_expr_test:
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="AirpactNotCertified"}', value: 1}

  - name: a subscriber's host is not listed, at a provider that does not mean to leave it untold
    interval: 1m
    input_series:
      - {series: 'airpact_f3548_notifications_total{instance="n1",outcome="host_not_listed"}', values: 0+0x4 1+0x5}
      - {series: 'airpact_f3548_notifications_total{instance="n2",outcome="untold"}', values: 0+1x10}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="AirpactNotifications"}', exp_samples: []}
      - eval_time: 6m
        expr: count by (instance, outcome) (ALERTS{alertname="AirpactNotifications",alertstate="firing"})
        exp_samples:
          - {labels: '{instance="n1",outcome="host_not_listed"}', value: 1}

  - name: a node on which everything goes wrong
    interval: 1m
    input_series:
      - {series: 'up{job="airpact",instance="n2"}', values: 0+0x30}
      - {series: 'airpact_log_ready{instance="n1",log="index"}', values: 1+0x30}
      - {series: 'airpact_log_ready{instance="n1",log="book"}', values: 0+0x30}
      - {series: 'airpact_log_waiting{instance="n1",log="book"}', values: 1+0x30}
      - {series: 'airpact_log_alarm{instance="n1",log="book",kind="disk"}', values: 1+0x30}
      - {series: 'airpact_log_alarm{instance="n1",log="index",kind="fork"}', values: 1+0x30}
      - {series: 'airpact_log_alarm{instance="n1",log="index",kind="zones"}', values: 1+0x30}
      - {series: 'airpact_log_checkpoint_age_seconds{instance="n1",log="index"}', values: 0+60x30}
      - {series: 'airpact_log_term{instance="n1",log="index"}', values: 0+1x30}
      - {series: 'airpact_http_answers_total{instance="n1",route="r",status="200"}', values: 0+900x30}
      - {series: 'airpact_http_answers_total{instance="n1",route="r",status="429"}', values: 0+100x30}
      - {series: 'airpact_http_answers_total{instance="n1",route="r",status="504"}', values: 0+1x30}
      - {series: 'airpact_http_wait_seconds_bucket{instance="n1",route="PUT /v1/flights/{id}",le="0.5"}', values: 0+90x30}
      - {series: 'airpact_http_wait_seconds_bucket{instance="n1",route="PUT /v1/flights/{id}",le="1"}', values: 0+100x30}
      - {series: 'airpact_http_wait_seconds_bucket{instance="n1",route="PUT /v1/flights/{id}",le="+Inf"}', values: 0+100x30}
      - {series: 'airpact_mesh_drops_total{instance="n1",reason="queue_full"}', values: 0+60x30}
      - {series: 'airpact_mesh_drops_total{instance="n1",reason="unreachable"}', values: 0+60x30}
      - {series: 'airpact_disk_free_bytes{instance="n1"}', values: 100000000000-100000000x30}
      - {series: 'airpact_clock_ahead_seconds{instance="n1"}', values: -10+0x30}
      - {series: 'airpact_clock_synced{instance="n1"}', values: 0+0x30}
      - {series: 'airpact_pool_time_gap_seconds{instance="n1"}', values: 3600+0x30}
      - {series: 'airpact_quota_used_ratio{instance="n1",quota="hazards"}', values: 0.9+0x30}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="AirpactAlarm"}', value: 1}
          - {labels: '{alertname="AirpactClockSkew"}', value: 1}
          - {labels: '{alertname="AirpactDiskFilling"}', value: 1}
          - {labels: '{alertname="AirpactElections"}', value: 1}
          - {labels: '{alertname="AirpactErrors"}', value: 1}
          - {labels: '{alertname="AirpactFork"}', value: 1}
          - {labels: '{alertname="AirpactLagging"}', value: 1}
          - {labels: '{alertname="AirpactMeshDrops"}', value: 1}
          - {labels: '{alertname="AirpactNodeDown"}', value: 1}
          - {labels: '{alertname="AirpactNoTimeDaemon"}', value: 1}
          - {labels: '{alertname="AirpactPoolTime"}', value: 1}
          - {labels: '{alertname="AirpactProviderDown"}', value: 1}
          - {labels: '{alertname="AirpactQuota"}', value: 1}
          - {labels: '{alertname="AirpactShedding"}', value: 1}
          - {labels: '{alertname="AirpactSlowClearance"}', value: 1}
          - {labels: '{alertname="AirpactWaiting"}', value: 1}
          - {labels: '{alertname="AirpactZones"}', value: 1}

  - name: the only node comes back with no backup in its settings
    interval: 1m
    input_series:
      - {series: 'airpact_log_ready{job="airpact",instance="n1",log="index"}', values: 1+0x50}
      - {series: 'airpact_log_ready{job="airpact",instance="n1",log="book"}', values: 1+0x50}
      - {series: 'airpact_build_info{job="airpact",instance="n1"}', values: 1+0x50}
      - {series: 'airpact_backup_age_seconds{job="airpact",instance="n1"}', values: 2+0x10 stale}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 30m, expr: *firing, exp_samples: [{labels: '{alertname="AirpactBackupStopped"}', value: 1}]}

  - name: one node ships no backup, a second cannot delete, and then the store goes down
    interval: 1m
    input_series:
      - {series: 'airpact_log_ready{job="airpact",instance="n1",log="index"}', values: 1+0x50}
      - {series: 'airpact_log_ready{job="airpact",instance="n1",log="book"}', values: 1+0x50}
      - {series: 'airpact_build_info{job="airpact",instance="n1"}', values: 1+0x50}
      - {series: 'airpact_build_info{job="airpact",instance="n3"}', values: 1+0x50}
      - {series: 'airpact_backup_age_seconds{job="airpact",instance="n1"}', values: 2+0x24 60+60x25}
      - {series: 'airpact_backup_age_seconds{job="airpact",instance="n2"}', values: 2+0x31 60+60x18}
      - {series: 'airpact_backup_failing{job="airpact",instance="n2",step="prune"}', values: 0+0x4 1+0x45}
    promql_expr_test:
      - {eval_time: 14m, expr: *firing, exp_samples: []}
      - {eval_time: 16m, expr: *firing, exp_samples: [{labels: '{alertname="AirpactBackupFailing"}', value: 1}]}
      - {eval_time: 36m, expr: *firing, exp_samples: [{labels: '{alertname="AirpactBackupFailing"}', value: 2}]}
      - eval_time: 41m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="AirpactBackupFailing"}', value: 3}
          - {labels: '{alertname="AirpactBackupOld"}', value: 1}
