//! What each metric means. The tests fail if a node shows one that is missing here.

pub fn of(name: &str) -> Option<&'static str> {
    Some(match name {
        // Every node.
        "table_version" => "The version of the table that this node has.",
        "turns_total" => "Rounds of the node's loop: wait, read, send.",
        "polling_seconds_total" => {
            "Processor time that a thread with a core of its own spent looking for work."
        }
        "core_wait_seconds_total" => "Time for which the node's thread was ready to run, and had no core.",
        "connections" => "Open connections to other nodes.",
        "connections_closed_total" => "Connections to other nodes that ended.",
        "connections_rejected_total" => "Connections that came in and did not prove to be from a node.",
        "certificate_expiry_timestamp_seconds" => "When the node's certificate expires.",
        "key_generation" => "The generation of the keys that the node uses.",
        "trusted_key_generations" => "2 while the keys are being rotated, and otherwise 1.",
        "key_files_refused" => "1 while the node refuses the files in its key directory.",
        "dials_failed_total" => "Failed attempts to connect to another node.",
        "messages_sent_total" => "Messages to other nodes.",
        "messages_received_total" => "Messages from other nodes.",
        "messages_rejected_total" => "Messages that were unreadable, or not their sender's to send.",
        "messages_dropped_total" => "Messages for a node that was out of reach.",

        // Switches and workers.
        "packets_total" => "Packets that a switch accepted, or that a worker processed.",
        "rings" => "Links that carry their packets through shared memory.",
        "ring_packets_total" => "Packets that a switch wrote to shared memory.",
        "ring_spills_total" => "Times that a link went over to datagrams, for a backlog or a full ring.",
        "rings_closed_total" => "Rings that a worker let go of, or wrote nonsense to.",
        "leaving" => "1 once the node has had SIGTERM.",
        "least_route_mtu_bytes" => "The largest inner packet that fits every route.",
        "dropped_total" => "Packets dropped with no answer.",
        "datagrams_received_total" => "Datagrams read from the sockets.",
        "datagrams_sent_total" => "Datagrams written to the sockets, or left to a relay or the multiplexer.",
        "datagrams_rejected_total" => {
            "Datagrams that were forged, replayed, or for another life of this node."
        }
        "datagrams_unsent_total" => "Datagrams that could not be sealed.",
        "bytes_received_total" => "Bytes read from the datagram sockets.",
        "bytes_sent_total" => "Bytes written to the datagram sockets.",
        "receive_errors_total" => "Failed reads of a datagram socket.",
        "send_errors_total" => "Failed writes to a datagram socket.",
        "xdp_queues" => {
            "Receive queues that a switch reads by AF_XDP. With 0 it reads the edge from a UDP socket."
        }
        "xdp_datagrams_total" => "The edge's datagrams that came by AF_XDP.",
        "socket_drops_total" => "Datagrams that the kernel dropped because a socket was full.",
        "narrow_paths" => "Workers to which the path is narrower than the configured MTU.",
        "path_mtu_bytes" => "The MTU of the narrowest path from this node to a worker.",
        "split_datagrams_total" => "Datagrams that were too large for their path, and left in pieces.",
        "reassembly_failures_total" => "Datagrams of which only some pieces came. They are sent again.",

        // Switches.
        "stalled_links" => "Workers for which a packet has been the oldest unprocessed one for half a lease.",
        "bundles_sent_total" => "Bundles sent to workers.",
        "bundled_packets_total" => "Packets in the bundles sent to workers.",
        "resent_packets_total" => "Packets sent to a worker again.",
        "shed_total" => {
            "Packets turned away for an overloaded worker: of `new` connections, or of `open` ones."
        }
        "waiting_packets" => "Packets that wait for room in their worker's window, and may yet be shed.",
        "stored_bytes" => "Packets that no worker has processed yet.",

        // Workers.
        "flows" => "Open flows, with those that moves are bringing in.",
        "slots" => "Slots owned.",
        "leased" => "1 while the worker may serve.",
        "congested" => "1 while the worker has no time to spare, and packets wait for its window.",
        "busy_seconds_total" => "Time on a core, spent on packets and on moves. No waiting is counted.",
        "open_moves" => "Moves that have begun and not ended.",
        "pause_seconds" => {
            "How long each move held its slots at this source, whether it was released or aborted."
        }
        "aborted_holds_total" => "Moves that this source gave up while it held their slots.",
        "unconfirmed_moves_total" => {
            "Moves that this source released with no answer from a next hop, which its log names."
        }
        "full_link_drops_total" => {
            "Datagrams that a worker dropped because the link towards their next hop was full."
        }
        "source_port" => "The UDP ports from which a worker sends to its next hops.",
        "silent_next_hops" => "Next hops that answer none of this worker's markers.",
        "kept_back_bytes" => {
            "Packets that wait until those of their slot's last owner have reached their next hop."
        }
        "held_bytes" => "Packets that wait for a move, or for their turn.",
        "peak_held_bytes" => "The most that has waited during a move.",
        "bundles_received_total" => "Bundles from switches.",
        "duplicate_packets_total" => "Packets that came again, and were not processed again.",
        "forwarded_packets_total" => "Packets passed on to a slot's new owner.",
        "markers_sent_total" => {
            "Echo requests sent to next hops, to learn that they are alive or that a move's packets have arrived."
        }
        "flows_opened_in_doubt_total" => {
            "UDP flows and pings that a successor let in though a silent switch may hold their earlier packets."
        }
        "ended_flows_total" => "Flows that the tier ended before they had closed or timed out.",
        "refused_total" => "Packets answered with a reset or an ICMP error.",
        "left_to_switch_total" => "Packets left for their switch to send again.",
        "nat_log_lost_total" => "Entries that the NAT log had no room for.",
        "nat_log_waiting_bytes" => {
            "Packets of new flows that wait until their lines in the NAT log are on the disk."
        }
        "nat_log_stalled" => "1 while new NAT flows are refused, because the NAT log's disk takes no lines.",
        "nat_log_errors_total" => "Failed writes to the NAT log. Each is tried again.",

        // Coordinators.
        "leading" => "1 on the leader.",
        "term" => "The leader's term.",
        "log_index" => "The last batch that this coordinator has read from the log.",
        "fenced_workers" => "Workers that are fenced, and whose lease may still be running.",
        "leaving_workers" => "Workers that have had SIGTERM and not yet left.",
        "lost_log_members" => "The members of the log that do not answer this coordinator's reads.",
        "foreign_nodes" => "1 for each node of another tier or history that this coordinator hears, or 0.",
        "backends_down" => "Backends that fail their health checks.",
        "unbound_peers" => "Entries of edge.peers that name no side, and so may speak for any.",
        "configuration_pending" => "1 while new public addresses or peers wait for some switch.",

        // The tier, from its leader.
        "orphaned_slots" => "Slots with no living owner.",
        "ports" => "Public ports on addresses that are not retired.",
        "ports_used" => "Public ports that flows have, those that have just closed included.",
        "tenant_ports_used" => "Public ports that a named tenant's flows have.",
        "tenant_max_ports" => "The tenant's quota of public ports, if it has one.",
        "last_failover_timestamp_seconds" => {
            "When an instance last failed and its flows ended, or 0 if none has within the hour."
        }
        "tenant_refused_total" => "New flows that the tenant has been refused, for any reason.",
        "tenant_bytes_total" => "IP bytes translated for the tenant and its VIPs, from or to the outside.",
        "tenant_packets_total" => "Packets translated for the tenant and its VIPs, from or to the outside.",
        "tenant_discarded_total" => "The tenant's packets that were refused, dropped or shed.",
        "vip_bytes_total" => "IP bytes translated for the VIP, from or to its clients.",
        "vip_packets_total" => "Packets translated for the VIP, from or to its clients.",
        "vip_discarded_total" => "Packets for the VIP that were refused, dropped or shed.",
        "fullest_slot_ratio" => "The share of its ports that the fullest slot uses. At 1 it refuses flows.",
        "max_flows_per_instance" => "The number of flows at which an instance refuses more.",
        "operation_running_seconds" => "The age of the running operation, or 0.",
        "instances_serving" => "Instances that have slots.",
        "instances_wanted" => "How many instances should serve, whether or not so many run.",
        "instances_available" => "Instances that serve, and spares that the tier may fill by itself.",
        "instances_backed_off" => "Instances that failed lately, and that the tier leaves empty for now.",
        "instance_back_off_seconds" => {
            "How long the back-off of this instance lasts, once it is running again."
        }
        "instances_max" => "The most instances that the autoscaler may want.",
        "instance_busy_ratio" => {
            "The share of what the instance can carry that its packets take, with any that are shed."
        }
        "instance_reachable" => "1 if the leader has lately heard from all the instance's workers.",
        "instance_slots" => "Slots that the log gives to the instance.",
        "instance_flows" => "Flows in the instance's slots.",
        "vip_healthy_backends" => {
            "Backends of the VIP that take new connections, and pass their health checks."
        }
        "vip_refused_total" => "Packets to the VIP that were refused a flow or a backend.",
        "backend_up" => "0 while the backend fails its health checks.",
        "backend_serving" => "1 unless the backend is draining or gone.",
        "backend_connections_total" => "Flows that were opened to the backend.",
        "voters" => "Switches of which a majority can renew a lease.",
        "voters_reachable" => "Voters that the leader has lately heard from.",
        "can_fail_over" => "1 if enough switches are heard, and can write to their disks, to fail over.",
        "switch_reachable" => "1 if the leader has lately heard from the switch.",
        "switch_lag_versions" => "How many versions the switch's table is behind the log's.",
        _ => return None,
    })
}
