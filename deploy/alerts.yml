# Prometheus rules for one provider's nodes, scraped as the job "airpact".
# docs/reference/operations.md says what to do about each.
groups:
  - name: airpact
    rules:
      - alert: AirpactFork
        expr: airpact_log_alarm{kind="fork"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has proof that {{ $labels.party }} signed two histories of the {{ $labels.log }}"

      - alert: AirpactZones
        expr: max by (job) (airpact_log_alarm{kind="zones"}) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The seats are not spread over zones, so the loss of one zone could stop the pool"

      - alert: AirpactAlarm
        expr: airpact_log_alarm{kind!~"fork|zones"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} raised the alarm {{ $labels.kind }} in the {{ $labels.log }} {{ $labels.party }}"

      - alert: AirpactProviderDown
        expr: absent(airpact_log_ready{log="index"} == 1) or absent(airpact_log_ready{log="book"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node can clear a flight"

      - alert: AirpactNoSpareSeat
        # Fewer seats than the whole are signing, and one fewer would be no majority.
        expr: >
          max by (job) (sum without (party) (airpact_log_seat_agrees{log="index"})) - 1
            <= max by (job) (count without (party) (airpact_log_seat_agrees{log="index"})) / 2
          and on (job) max by (job, party) (airpact_log_seat_agrees{log="index"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The loss of one more provider would stop the pool"

      - alert: AirpactNotCertified
        # A node that is stuck keeps its last count, which may be 0. So only those that are ready count.
        expr: min by (job) (airpact_log_uncertified_entries{log="index"} and airpact_log_ready{log="index"} == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Clearances have only a bare majority, so one dishonest provider could undo them"

      - alert: AirpactSeatMissing
        expr: max by (job, party) (airpact_log_seat_agrees{log="index"}) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.party }} is not signing the pool's checkpoints"

      - alert: AirpactNodeDown
        expr: up{job="airpact"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: AirpactWaiting
        expr: airpact_log_waiting == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.log }} at {{ $labels.instance }} is waiting; /v1/status says for what"

      - alert: AirpactLagging
        # An idle book makes no checkpoints.
        expr: airpact_log_stale_seconds > 10 or airpact_log_checkpoint_age_seconds{log="index"} > 10
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.log }} at {{ $labels.instance }} last matched its peers {{ $value | humanizeDuration }} ago"

      - alert: AirpactElections
        expr: changes(airpact_log_term[10m]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.log }} keeps changing its leader, as seen by {{ $labels.instance }}"

      - alert: AirpactShedding
        expr: >
          sum without (route, status) (rate(airpact_http_answers_total{status="429"}[2m]))
            / sum without (route, status) (rate(airpact_http_answers_total[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns away {{ $value | humanizePercentage }} of requests"

      - alert: AirpactErrors
        expr: sum without (route) (rate(airpact_http_answers_total{status=~"500|504"}[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps answering {{ $labels.status }}"

      - alert: AirpactSlowClearance
        expr: histogram_quantile(0.99, rate(airpact_http_wait_seconds_bucket{route="PUT /v1/flights/{id}"}[5m])) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One clearance in a hundred takes over {{ $value | humanizeDuration }} at {{ $labels.instance }}"

      - alert: AirpactMeshDrops
        # Messages to a peer that is down are dropped too, and other alerts tell of that.
        expr: rate(airpact_mesh_drops_total{reason!="unreachable"}[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps dropping peers' traffic: {{ $labels.reason }}"

      - alert: AirpactNotifications
        expr: increase(airpact_f3548_notifications_total{outcome=~"refused|failed|stale|overflowed|missed|undone|host_not_listed"}[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A standard subscriber was not told of a native change by {{ $labels.instance }}: {{ $labels.outcome }}"

      - alert: AirpactPriorities
        expr: increase(airpact_f3548_priorities_total{outcome=~"not_higher|failed|overflowed"}[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A standard intent's priority is unknown, or too low for what it overlaps, at {{ $labels.instance }}: {{ $labels.outcome }}"

      - alert: AirpactSlowDisk
        expr: histogram_quantile(0.9, rate(airpact_disk_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One sync in ten of the {{ $labels.log }} takes over {{ $value | humanizeDuration }} at {{ $labels.instance }}"

      - alert: AirpactDiskFilling
        expr: airpact_disk_free_bytes < 2 * 2 ^ 30 or predict_linear(airpact_disk_free_bytes[6h], 24 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day"

      - alert: AirpactPoolTime
        expr: abs(airpact_pool_time_gap_seconds) > 3 and ignoring (log) airpact_log_ready{log="index"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Pool time is {{ $value | humanizeDuration }} from a majority's clocks"

      - alert: AirpactClockSkew
        expr: abs(airpact_clock_ahead_seconds) > 3 and ignoring (log) airpact_log_ready{log="index"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the pool's present"

      - alert: AirpactNoTimeDaemon
        expr: airpact_clock_synced == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "No time daemon vouches for the clock of {{ $labels.instance }}"

      - alert: AirpactQuota
        expr: max by (job, quota) (airpact_quota_used_ratio) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the quota {{ $labels.quota }} is in use"

      - alert: AirpactCertificate
        # The second test spares short-lived certificates that are renewed on time.
        expr: >
          airpact_certificate_remaining_seconds < 14 * 24 * 3600
          and airpact_certificate_remaining_seconds < airpact_certificate_lifetime_seconds / 5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left"

      - alert: AirpactBackupOld
        # Each node ships its own backup, and a restore takes the latest.
        expr: min by (job) (airpact_backup_age_seconds) > 10
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The latest shipped backup is {{ $value | humanizeDuration }} old"

      - alert: AirpactBackupStopped
        # The other two alerts need the metric, which a provider loses with its last node that ships.
        expr: >
          count by (job) (last_over_time(airpact_backup_age_seconds[7d])) and on (job) airpact_build_info
          unless on (job) airpact_backup_age_seconds
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "No node ships a backup any more"

      - alert: AirpactBackupFailing
        # The last case is a node that ships nothing while its siblings do, as one that was added later.
        expr: >
          airpact_backup_age_seconds > 10
          or max without (step) (airpact_backup_failing) == 1
          or (max by (job, instance) (airpact_build_info) and on (job) airpact_backup_age_seconds
            unless on (job, instance) airpact_backup_age_seconds)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not ship its backup, or cannot delete old ones"
