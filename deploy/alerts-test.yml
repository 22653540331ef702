# For `promtool test rules`: a minute at a time, a tier that is well for five and then is not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="ferry-switch", instance="a:1"}', values: 1x5 0x9}
      - {series: ferry_tier_ports, values: 64000x5 stale}
      - {series: ferry_coordinator_foreign_nodes, values: 0x5 stale}
      - {series: 'ferry_coordinator_foreign_nodes{node="switch 2", identity="tier 7, history 8"}', values: _x6 1x9}
      - {series: ferry_tier_orphaned_slots, values: 0x5 7x9}
      - {series: ferry_tier_operation_running_seconds, values: 0x5 60+60x9}
      - {series: ferry_tier_fullest_slot_ratio, values: 0.5x5 0.9x9}
      - {series: ferry_tier_max_flows_per_instance, values: 100x15}
      - {series: ferry_tier_instances_wanted, values: 3x5 4x9}
      - {series: ferry_tier_instances_serving, values: 3x15}
      - {series: ferry_tier_instances_max, values: 3x15}
      - {series: 'ferry_tier_instance_busy_ratio{id="1"}', values: 0.6x5 0.9x9}
      - {series: 'ferry_tier_instance_flows{id="1"}', values: 50x5 90x9}
      - {series: 'ferry_tier_switch_lag_versions{switch="1"}', values: 0 0 3 0 0 0 3x9}
      - {series: 'ferry_tier_switch_reachable{switch="1"}', values: 1x5 0x9}
      - {series: 'ferry_tier_vip_healthy_backends{vip="a:80"}', values: 1x5 0x9}
      - {series: 'ferry_tier_backend_up{vip="a:80", backend="b:80"}', values: 1x5 0x9}
      - {series: 'ferry_tier_backend_serving{vip="a:80", backend="b:80"}', values: 1x15}
      - {series: ferry_tier_voters, values: 4x15}
      - {series: ferry_tier_voters_reachable, values: 3x5 2x9}
      - {series: 'ferry_switch_dropped_total{switch="1", reason="store_full"}', values: 0x5 9+9x9}
      - {series: 'ferry_switch_shed_total{switch="1", reason="open"}', values: 0x5 9+9x9}
      - {series: 'ferry_switch_packets_total{switch="1"}', values: 0+90x15}
      - {series: 'ferry_switch_stalled_links{switch="1"}', values: 0x5 1x9}
      - {series: 'ferry_switch_narrow_paths{switch="1"}', values: 0x15}
      - {series: 'ferry_worker_narrow_paths{worker="1.0"}', values: 0 0 1 0 0 0 2x9}
      - {series: 'ferry_worker_leased{worker="1.0"}', values: 1x5 0x9}
      - {series: 'ferry_worker_silent_next_hops{worker="1.0"}', values: 0 0 0 0 1 0 1x9}
      - {series: 'ferry_worker_full_link_drops_total{worker="1.0"}', values: 0x5 9+9x9}
      - {series: 'ferry_worker_slots{worker="1.0"}', values: 9x15}
      - {series: 'ferry_worker_pause_seconds_count{worker="1.0"}', values: 0+1x15}
      - {series: 'ferry_worker_pause_seconds_bucket{worker="1.0", le="0.05"}', values: 0+1x5 5x9}
      - {series: 'ferry_worker_refused_total{worker="1.0", reason="no_flow"}', values: 0+9x15}
      - {series: 'ferry_worker_refused_total{worker="1.0", reason="ports_full"}', values: 0x5 9+9x9}
      - {series: 'ferry_worker_nat_log_lost_total{worker="1.0"}', values: 0x5 9x9}
      - {series: 'ferry_worker_refused_total{worker="1.0", reason="quarantine"}', values: 0x5 9+9x9}
      - {series: 'ferry_switch_socket_drops_total{switch="1", reason="edge"}', values: 0x5 9+9x9}
      - {series: 'etcd_server_has_leader{job="ferry-log"}', values: 1x5 0x9}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="ferry-log"}', values: 1x5 60x9}
      - {series: 'etcd_server_quota_backend_bytes{job="ferry-log"}', values: 100x15}
    alert_rule_test:
      - alertname: FerryForeignNode
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: page, node: switch 2, identity: "tier 7, history 8"}
            exp_annotations:
              summary: switch 2 is of tier 7, history 8, which the log does not hold. No slot is dealt out while it runs.
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 14m
        exp_samples: [{labels: "{}", value: 28}]

  # Prometheus scrapes once a minute by default, and not at the instant at which it evaluates.
  - interval: 30s
    input_series:
      - series: 'ferry_switch_shed_total{switch="0"}'
        values: &between _ 0 _ 1 _ 2 _ 3 _ 4 _ 5 _ 6 _ 7 _ 8 _ 9 _ 10 _ 11 _ 12
      - {series: 'ferry_switch_packets_total{switch="0"}', values: *between}
      - {series: 'ferry_worker_core_wait_seconds_total{worker="1.0"}', values: _ 0 _ 50 _ 100 _ 150 _ 200 _ 250 _ 300 _ 350 _ 400 _ 450 _ 500 _ 550 _ 600}
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"FerryShedding|FerryShortOfCores", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: "{}", value: 2}]

  # One drop on an idle switch, a trace of them on a busy one, and one percent.
  - interval: 1m
    input_series:
      - {series: 'ferry_switch_socket_drops_total{switch="0", reason="edge"}', values: 0x5 1x9}
      - {series: 'ferry_switch_datagrams_received_total{switch="0", reason="edge"}', values: 0x15}
      - {series: 'ferry_switch_socket_drops_total{switch="1", reason="edge"}', values: 0+100x15}
      - {series: 'ferry_switch_datagrams_received_total{switch="1", reason="edge"}', values: 0+1000000x15}
      - {series: 'ferry_switch_socket_drops_total{switch="2", reason="edge"}', values: 0+10000x15}
      - {series: 'ferry_switch_datagrams_received_total{switch="2", reason="edge"}', values: 0+1000000x15}
      - {series: 'ferry_worker_send_errors_total{worker="1.0", reason="edge"}', values: 0x5 1x9}
      - {series: 'ferry_worker_send_errors_total{worker="2.0", reason="edge"}', values: 0+60x15}
    promql_expr_test:
      - expr: count by (switch, worker) (ALERTS{alertname=~"Ferry(Socket|Worker)Dropping", alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{switch="2"}', value: 1}, {labels: '{worker="2.0"}', value: 1}]

  # A reason that no rule names pages, and strays and quotas do not.
  - interval: 1m
    input_series:
      - {series: 'ferry_worker_refused_total{reason="nat_log_stalled"}', values: 0+9x9}
      - {series: 'ferry_worker_refused_total{reason="of_a_later_release"}', values: 0+9x9}
      - {series: 'ferry_worker_refused_total{reason="no_flow"}', values: 0+9x9}
      - {series: 'ferry_worker_refused_total{reason="too_big"}', values: 0+9x9}
      - {series: 'ferry_worker_refused_total{reason="port_quota"}', values: 0+9x9}
      - {series: 'ferry_worker_refused_total{reason="quarantine"}', values: 0+9x9}
    promql_expr_test:
      - expr: count by (reason) (ALERTS{alertname="FerryRefusingConnections", alertstate="firing", severity="page"})
        eval_time: 5m
        exp_samples: [{labels: '{reason="nat_log_stalled"}', value: 1}, {labels: '{reason="of_a_later_release"}', value: 1}]

  # Only one coordinator misses a member of the log at first, and from the tenth minute both do.
  - interval: 1m
    input_series:
      - {series: 'ferry_coordinator_lost_log_members{instance="a"}', values: 1x20}
      - {series: 'ferry_coordinator_lost_log_members{instance="b"}', values: 0x9 1x10}
    promql_expr_test:
      - {expr: &member 'count(ALERTS{alertname="FerryLogMemberLost", alertstate="firing"})', eval_time: 9m, exp_samples: []}
      - {expr: *member, eval_time: 16m, exp_samples: [{labels: "{}", value: 1}]}

  # An instance fails in the fifth minute.
  - interval: 1m
    input_series:
      - {series: ferry_tier_last_failover_timestamp_seconds, values: 0x4 290x30}
    promql_expr_test:
      - {expr: &failover 'count(ALERTS{alertname="FerryFailover", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: *failover, eval_time: 5m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: *failover, eval_time: 21m, exp_samples: []}

  # Certificates with 61 days left, then 59, and then 6.
  - interval: 1m
    input_series:
      - {series: ferry_coordinator_certificate_expiry_timestamp_seconds, values: 5270400 5097600 518400}
    promql_expr_test:
      - expr: &expiring count by (severity) (ALERTS{alertname="FerryCertificatesExpiring", alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - {expr: *expiring, eval_time: 1m, exp_samples: [{labels: '{severity="ticket"}', value: 1}]}
      - {expr: *expiring, eval_time: 2m, exp_samples: [{labels: '{severity="page"}', value: 1}]}
