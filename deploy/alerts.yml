# Prometheus rules, for servers that are scraped as the job "kedge".
# "When things fail" in docs/operations.md says what to do about each.
groups:
  - name: kedge
    rules:
      - alert: KedgeNoServers
        expr: absent(up{job="kedge"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No server answers.

      - alert: KedgeServerDown
        expr: up{job="kedge"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down. The others carry its load."

      # 501 is no failure: it tells each new LFS client that there are no locks.
      - alert: KedgeRequestsFailing
        expr: |
          sum(rate(kedge_requests_total{status=~"5..|aborted", status!="501"}[5m]))
            / sum(rate(kedge_requests_total[5m])) > 0.02
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail."

      - alert: KedgeStorageFailing
        expr: |
          sum by (instance) (rate(kedge_storage_errors_total[5m]))
            / sum by (instance) (rate(kedge_storage_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of storage calls from {{ $labels.instance }} fail."

      - alert: KedgeCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kedge_commit_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The slowest pushes take {{ $value | humanizeDuration }} to commit."

      - alert: KedgePeersUnreachable
        expr: rate(kedge_commit_announced_total[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} commits through the bucket, because it cannot reach the committer."

      - alert: KedgeRequestsQueueing
        expr: min_over_time(kedge_waiting_requests[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Requests on {{ $labels.instance }} have been waiting for five minutes, for: {{ $labels.for }}."

      - alert: KedgeMaintenanceFailing
        expr: sum by (task) (increase(kedge_maintain_failures_total[1h])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "The maintenance task {{ $labels.task }} keeps failing."

      - alert: KedgePacksPilingUp
        expr: max(kedge_packs) > 20000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A repository has {{ $value }} packs: repacking is not keeping up."

      - alert: KedgeFilesLost
        expr: max(kedge_lost_files) > 0 or sum(increase(kedge_maintain_damage_found_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: "The bucket has lost or damaged a file, and its repository may take no pushes. The servers' logs, or kedge verify, name it."

      - alert: KedgeUnsafeLifecycleRule
        expr: max(kedge_unsafe_lifecycle) > 0
        labels: {severity: page}
        annotations:
          summary: "A lifecycle rule of the bucket would lose data, so changes are refused. Remove it at once: the servers' logs name it."

      - alert: KedgeRepositoryHeld
        expr: max(kedge_held_repositories) > 0
        labels: {severity: page}
        annotations:
          summary: "A repository's index has gone back or is lost, so nobody is served from it. The servers' logs name it."

      - alert: KedgeStopped
        expr: max(kedge_stopped) > 0
        labels: {severity: page}
        annotations:
          summary: "The bucket was rolled back, so the cluster has stopped until kedge bucket resume."

      - alert: KedgeWorkBrokenOff
        expr: increase(kedge_panics_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} broke off some work ({{ $labels.cause }}). Its log says more."

      - alert: KedgeTokenKeysFailing
        expr: kedge_token_keys_failing > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} gets no key from --token-keys. It refuses all tokens, or will an hour after its last read."

      - alert: KedgeDiskDamage
        expr: increase(kedge_replica_repairs_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damaged files in its cache, and fetched them again."

      - alert: KedgeFormatLevelLow
        expr: max(kedge_format_levels_behind) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The upgrade is not finished: the bucket's format level is below this build's. Raise it with kedge bucket format."
