# Alerts on `tiwa network monitor`, and on the peers that set metrics_address. See docs/monitoring.md.
# Stopped peers and degraded shards are normal in a large network, so no rule counts them.
groups:
  - name: tiwa-network
    rules:
      - alert: TiwaMonitorDown
        expr: absent(tiwa_network_reachable)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus gets no result from `tiwa network monitor`, so no other network alert can fire. Start it."
      - alert: TiwaNetworkUnreachable
        expr: tiwa_network_reachable == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No peer answers the monitor. Check its connection, and give it a current network.toml."
      - alert: TiwaDirectoryStalled
        expr: tiwa_network_stalled == 1
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "The authorities make no epoch. Start the missing ones, or run `tiwa network recover`."
      - alert: TiwaQuorumAtRisk
        expr: tiwa_network_voting_authorities - tiwa_network_authority_quorum <= 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "At most one more authority can fail. Start the missing ones, or designate machines."
      - alert: TiwaAuthorityNotReplaced
        expr: tiwa_network_voting_authorities < tiwa_network_authorities
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "An authority has been missing for 30 minutes. Start it, or designate a machine."
      - alert: TiwaNoGuard
        expr: tiwa_network_live_guards == 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "No guard is live, so no user can connect. Start the guards."
      - alert: TiwaIssuerDown
        expr: tiwa_network_issuer_down == 1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The first issuer cannot sign, and no standby has replaced it. Repair it, or decide `set-issuers`."
      - alert: TiwaShardsUnavailable
        expr: tiwa_network_unavailable_shards > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Shards have under 7 live members, and refuse requests. Start the stopped peers, or add peers."
      - alert: TiwaShardsUnconfirmed
        expr: tiwa_network_unconfirmed_shards > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Shards wait for earlier members. Start them, or else decide `abandon-shards`."
      - alert: TiwaFragmentsMissing
        expr: tiwa_network_unrepairable_shards > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Records have under 5 fragments. Start the peers that have stopped or left, which keep theirs."
      - alert: TiwaReleasesLate
        expr: tiwa_network_late_release_shards > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "Releases are over 5 minutes late. `tiwa network status` shows the stalled directory or the degraded shards."
      - alert: TiwaRepairBacklog
        expr: tiwa_network_repair_backlog_age_seconds >= 600
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "A repair has waited for 10 minutes. Add peers, or check the one that `tiwa network status` names."
      - alert: TiwaRollback
        expr: tiwa_network_rollbacks > min_over_time(tiwa_network_rollbacks[1d])
        labels: { severity: critical }
        annotations:
          summary: "A rollback has undone decisions and revocations. Repeat them."
      - alert: TiwaShardsFilling
        expr: tiwa_network_record_fill_ratio >= 0.7
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The shards hold 70% of their records. Hand out fewer invitations."
      - alert: TiwaDisksFilling
        expr: tiwa_network_disk_fill_ratio >= 0.7 or tiwa_network_full_peers >= 0.2 * tiwa_network_peers
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The peers' disks are filling up. Add peers, or raise max_disk."
      - alert: TiwaNearCapacity
        expr: tiwa_network_load_ratio >= 0.8 and tiwa_network_link_rate_lowest == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The load is near the capacity. Decide `set-max-link-rate`, or add relays."
      - alert: TiwaFewDesignatedMachines
        expr: tiwa_network_spare_authorities < 3 or tiwa_network_missing_relay_machines > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Too few designated machines can become authorities or relays. Designate more."
      - alert: TiwaQuotaNearlyUsed
        expr: tiwa_network_quota_ratio >= 0.9
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The group has used 90% of its quota, so its join codes will be refused. Decide `set-quota`."
      - alert: TiwaNoStableAddress
        expr: tiwa_network_stable_addresses == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Returning devices cannot find the network. Run `tiwa group set-addresses`."
      - alert: TiwaCheckpointDue
        expr: tiwa_network_changes_since_checkpoint >= 1000
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The authorities have changed 1,000 times. Decide `checkpoint`."
  - name: tiwa-peer
    rules:
      - alert: TiwaPeerForked
        expr: tiwa_forked == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Other peers have lost epochs that this one holds. Keep its files, and read docs/recovery.md."
      - alert: TiwaPeerDown
        expr: up{job="tiwa-peer"} == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The peer does not run. Read its log."
      - alert: TiwaPeerDisconnected
        expr: tiwa_listed == 0 or tiwa_connected == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The peer is not listed, or lacks a link. `tiwa peer status` prints the reason."
      - alert: TiwaPeerAddressWrong
        expr: tiwa_address_wrong == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The advertised address is not the machine's. `tiwa peer status` prints both."
      - alert: TiwaPeerClockWrong
        expr: tiwa_clock_wrong == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The system clock disagrees with the network time. Correct it."
      - alert: TiwaPeerTrafficCapNear
        expr: tiwa_monthly_traffic_bytes >= 0.9 * tiwa_max_monthly_traffic_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The peer will soon leave. Raise max_monthly_traffic."
