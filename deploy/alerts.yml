# Prometheus rules for one tier. They expect scrape jobs whose names begin with `ferry-`.
# "page" means that connections are being harmed, or that the next fault will go unmended.
# Rates are taken over five minutes, so scrape at least once a minute.
groups:
  - name: ferry
    rules:
      - alert: FerryNodeDown
        expr: up{job=~"ferry-.+"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer."

      - alert: FerryNoLeader
        expr: absent(ferry_tier_ports)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No coordinator leads, or the log holds no tier. Traffic goes on, but nothing can move, and a dead instance gets no successors.

      - alert: FerryLogWithoutLeader
        expr: etcd_server_has_leader{job=~"ferry-.+"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The log's member at {{ $labels.instance }} reaches too few others to elect a leader."

      - alert: FerryLogMemberLost
        expr: min(ferry_coordinator_lost_log_members) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A member of the log is down, cut off or stuck on its disk, so the loss or restart of another stops the log. `ferry status` names it."

      - alert: FerryLogFilling
        expr: etcd_mvcc_db_total_size_in_bytes{job=~"ferry-.+"} > 0.5 * etcd_server_quota_backend_bytes{job=~"ferry-.+"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The database of the log's member at {{ $labels.instance }} has half its quota, so it is not being compacted. Restart that member."

      - alert: FerryForeignNode
        expr: max by (node, identity) (ferry_coordinator_foreign_nodes) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is of {{ $labels.identity }}, which the log does not hold. No slot is dealt out while it runs."

      - alert: FerrySlotsOrphaned
        expr: max(ferry_tier_orphaned_slots) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} slots have no living owner, and their packets go unanswered."

      - alert: FerryFailover
        expr: time() - (max(ferry_tier_last_failover_timestamp_seconds) > 0) < 900
        labels: {severity: ticket}
        annotations:
          summary: "An instance failed {{ $value | humanizeDuration }} ago, and its connections ended. Others have its slots. `ferry status` names it."

      - alert: FerryWorkerWithoutLease
        expr: ferry_worker_leased == 0 and ferry_worker_slots > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Worker {{ $labels.worker }} reaches neither the leader nor most switches, and serves nothing."

      - alert: FerryPauseTooLong
        expr: >-
          increase(ferry_worker_pause_seconds_count[10m])
          > ignoring (le) increase(ferry_worker_pause_seconds_bucket{le="0.05"}[10m])
        labels: {severity: ticket}
        annotations:
          summary: "A move from worker {{ $labels.worker }} paused flows for over 50 ms. Is its host short of CPU?"

      - alert: FerryOperationStuck
        expr: max(ferry_tier_operation_running_seconds) > 120
        labels: {severity: ticket}
        annotations:
          summary: An operation has run for over two minutes. `ferry history --moves` says why moves abort.

      - alert: FerrySwitchLagging
        expr: max by (switch) (ferry_tier_switch_lag_versions) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Switch {{ $labels.switch }} has an old table. Do not stop a drained instance: it may be forwarding."

      - alert: FerrySwitchUnreachable
        expr: max by (switch) (ferry_tier_switch_reachable) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The leader does not hear from switch {{ $labels.switch }}. The tier is one step nearer to losing its quorum. Start it, or `ferry forget` it if it is surely not running."

      - alert: FerrySwitchQuorumLost
        expr: 2 * max(ferry_tier_voters_reachable) <= max(ferry_tier_voters) or max(ferry_tier_can_fail_over) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Too few switches are in reach to outlive the coordinators, or to fail over. Start the dead ones, or forget them. If all run, check their disks.

      # Bulk TCP fills any bottleneck, and finds its rate by losing a little. So only heavy shedding that lasts is a fault.
      - alert: FerryShedding
        expr: sum(rate(ferry_switch_shed_total[5m])) / (sum(rate(ferry_switch_shed_total[5m])) + sum(rate(ferry_switch_packets_total[5m]))) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The switches shed {{ $value | humanizePercentage }} of all packets, because a worker is overloaded. Scale up, or rebalance."

      - alert: FerrySwitchDropping
        expr: rate(ferry_switch_dropped_total{reason="store_full"}[5m]) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Switch {{ $labels.switch }} drops packets, because a worker does not keep up."

      # A few sends fail whenever a path's MTU is found to be smaller.
      - alert: FerryWorkerDropping
        expr: rate(ferry_worker_full_link_drops_total[5m]) > 0 or increase(ferry_worker_send_errors_total{reason="edge"}[5m]) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Worker {{ $labels.worker }} drops packets on their way out: its link is full, or its host will not send them."

      # The kernel also counts datagrams with a bad checksum here. So it takes over 30 drops, and one datagram in a thousand.
      - alert: FerrySocketDropping
        expr: >-
          increase(ferry_switch_socket_drops_total{reason="edge"}[5m]) > 30
          unless rate(ferry_switch_socket_drops_total{reason="edge"}[5m]) < 0.001 * rate(ferry_switch_datagrams_received_total{reason="edge"}[5m])
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The kernel drops packets before switch {{ $labels.switch }} reads them. It is short of CPU, or `net.core.rmem_max` is too low."

      - alert: FerryLinkStalled
        expr: ferry_switch_stalled_links > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Switch {{ $labels.switch }} has packets that no worker processes. `ferry status` names the instance."

      - alert: FerryPathNarrow
        expr: sum(ferry_switch_narrow_paths or ferry_worker_narrow_paths) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} paths between nodes are narrower than `mtu`. `ferry status` lists them. Widen them, or lower it."

      - alert: FerryShortOfCores
        expr: rate(ferry_worker_core_wait_seconds_total[5m]) > 0.25 or rate(ferry_switch_core_wait_seconds_total[5m]) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} often waits for a core, so a move may pause flows for over 50 ms. Give it its own with `FERRY_CORES`."

      - alert: FerryNextHopSilent
        expr: max(ferry_worker_silent_next_hops) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A next hop answers no ICMP echo. It is dead, or the tier cannot tell. `ferry status` names it.

      - alert: FerryPoolFilling
        expr: max(ferry_tier_fullest_slot_ratio) > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A slot has used over 85% of its public ports. Add addresses.

      - alert: FerryInstanceFilling
        expr: max by (id) (ferry_tier_instance_flows) > 0.85 * scalar(max(ferry_tier_max_flows_per_instance))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Instance {{ $labels.id }} has over 85% of the flows that it may have. Scale up, or rebalance."

      - alert: FerryShortOfInstances
        expr: max(ferry_tier_instances_wanted) > max(ferry_tier_instances_serving)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The tier wants {{ $value }} instances, and fewer serve. `ferry status` says why: as a rule, no spare is running."

      - alert: FerryAutoscaleAtMax
        expr: >-
          max(ferry_tier_instance_busy_ratio) > 0.85
          and max(ferry_tier_instances_serving) >= max(ferry_tier_instances_max)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: An instance is over 85% busy, and the autoscaler may add no more. Raise `max`.

      # Any reason pages unless it is listed here. The lines have, in turn: strays, which anybody can send; packets of single
      # connections; what an operator has asked for; and the quarantine, which has an alert of its own.
      - alert: FerryRefusingConnections
        expr: >-
          sum by (reason) (rate(ferry_worker_refused_total{
            reason!~"no_flow|no_vip|wrong_remote|wrong_source|foreign_address|bad_address|unsupported_protocol|tcp_flags|tcp_window|ttl_exceeded",
            reason!~"too_big|old_connection|backend_clash|late|doubtful_age|wrong_slot",
            reason!~"port_quota|rate_quota|backend_retired|route_removed",
            reason!="quarantine"}[5m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "New connections are being refused: {{ $labels.reason }}."

      - alert: FerryVipDown
        expr: max by (vip, protocol) (ferry_tier_vip_healthy_backends) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.vip }} has no backend that serves and passes its health checks. `ferry vip list` says why."

      - alert: FerryBackendDown
        expr: max by (vip, protocol, backend) (ferry_tier_backend_serving - ferry_tier_backend_up) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.backend }} fails the health checks of {{ $labels.vip }}. `ferry vip list` says why."

      # After a failover, new UDP flows are refused for one timeout. That should be over in two minutes.
      - alert: FerryQuarantineLasting
        expr: sum(rate(ferry_worker_refused_total{reason="quarantine"}[5m])) > 0
        for: 8m
        labels: {severity: page}
        annotations:
          summary: New UDP flows are still being refused long after a failover, or instances keep failing. `ferry history` lists the failovers.

      - alert: FerryNatLogFailing
        expr: increase(ferry_worker_nat_log_lost_total[10m]) > 0 or increase(ferry_worker_nat_log_errors_total[10m]) > 0 or max_over_time(ferry_worker_nat_log_stalled[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The NAT log of worker {{ $labels.worker }} does not keep up. Check its disk."

      # All of a tier's certificates expire together.
      - alert: FerryCertificatesExpiring
        expr: min(ferry_coordinator_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: '{{ if lt $value 604800.0 }}page{{ else }}ticket{{ end }}'}
        annotations:
          summary: "The tier's certificates expire in {{ $value | humanizeDuration }}. Replace them with `ferry keys rotate`."
