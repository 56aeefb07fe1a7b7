# Prometheus alert rules for one Sluice cluster, scraped as job "sluice".
groups:
  - name: sluice
    rules:
      - alert: SluiceShardHasNoPrimary
        expr: sum by (shard) (sluice_member_primary * on (instance) group_left (shard) sluice_member_info) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has no primary.
          description: Run sluice status, and bring back the shard's missing members.
      - alert: SluiceShardIsGone
        expr: count by (shard) (last_over_time(sluice_member_info[1d])) unless count by (shard) (sluice_member_info)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No member of shard {{ $labels.shard }} answers.
          description: Start all of the shard's members.
      - alert: SluiceHasNoOracle
        expr: (sum(rate(sluice_oracle_ticks_total[1m])) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No meta node hands out timestamps, so no transaction can commit.
          description: Start all three meta nodes.
      - alert: SluiceTransactionsInDoubt
        expr: sluice_shard_in_doubt > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds prepared transactions that it cannot resolve."
          description: Their rows stay locked until their home shard serves again. Never finish them by hand.
      - alert: SluiceDiskNearlyFull
        expr: sluice_member_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is nearly full.
          description: Free some space, or move the member to a larger disk.
      - alert: SluiceNodeDown
        expr: up{job="sluice"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Start or replace it before a second node of its group fails.
      - alert: SluiceNodeNotReady
        expr: sluice_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs, but does not do its part."
          description: Its /readyz says why. A member that is copying a large shard needs time.
      - alert: SluiceStandbyLags
        expr: sluice_member_lag_seconds > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is far behind its primary, and a failover may have to wait for it."
          description: Look for a slow disk, a slow link or too few processors on that machine.
      - alert: SluiceRepeatedFailovers
        expr: max by (shard) (delta(sluice_member_term[15m]) * on (instance) group_left (shard) sluice_member_info) > 3
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} keeps electing primaries.
          description: Look for a starved machine, a lossy network or a crashing PostgreSQL in the members' logs.
      - alert: SluiceUnknownCommits
        expr: sum(increase(sluice_gateway_unknown_commits_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Clients were told that a commit's outcome is unknown (08007).
          description: The gateways' logs have the ids, for sluice.transaction_outcome.
      - alert: SluiceRefusesWork
        expr: sum(rate(sluice_gateway_refused_total[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Gateways refuse transactions for overload (53300).
          description: sluice top shows which shard or key is congested.
      - alert: SluiceManyRestarts
        expr: sum(rate(sluice_gateway_restarts_sent_total[5m])) > 0.05 * sum(rate(sluice_gateway_transaction_seconds_count[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Clients must restart over one transaction in twenty (40001).
          description: sluice top shows the causes and the hot keys.
      - alert: SluiceSlowTransactions
        expr: histogram_quantile(0.99, sum by (le) (rate(sluice_gateway_transaction_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of transactions is over 250 ms.
          description: Look in sluice.statements and sluice.lock_waits.
      - alert: SluiceSpillsResults
        expr: sluice_gateway_spilled_bytes > 8 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds over 8 GiB of results on disk."
          description: Some client is not reading. Find it in sluice.sessions before spill-size is reached.
      - alert: SluiceArchiveBehind
        expr: sluice_archive_age_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The latest restorable point is over a minute old.
          description: sluice status says why. Commits go on, but what is committed now could not be restored.
      - alert: SluiceGatewayBug
        expr: increase(sluice_session_panics_total[10m]) + increase(sluice_gateway_early_flushes_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has met a bug."
          description: Report it, with the gateway's log.
