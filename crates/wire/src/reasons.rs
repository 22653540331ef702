//! What each reason for a discarded packet means to an operator, and what to do about it.

/// None for a reason that this build does not know.
pub fn explain(reason: &str) -> Option<&'static str> {
    Some(match reason {
        "backend_clash" => "the client's address and port already reach every backend through other VIPs",
        "backend_retired" => "its backend stopped taking new connections during the handshake",
        "bad_address" => "its source or its destination is not one host",
        "bad_checksum" => "a checksum is wrong",
        "changed_hands" => "its host or its VIP has just passed to another tenant",
        "doubtful_age" => "it waited for so long that it may be the answer to an earlier flow",
        "foreign_address" => "it is from outside, for an address that is not the tier's",
        "fragment" => "the rest of its fragments did not come",
        "fragment_without_checksum" => {
            "it is fragmented UDP with no checksum, on an address that tenants share"
        }
        "gateway_ping" => "a switch answers pings to a listed gateway itself",
        "late" => "it waited in a silent switch until its flow had ended",
        "malformed" => "a header is cut short, or its lengths disagree",
        "martian" => "no router forwards its source or its destination",
        "nat_log_stalled" => "the NAT log's disk takes no lines, so no new flow gets a public port",
        "new" => "its instance is overloaded, and sheds new connections; scale out",
        "no_backend" => "the VIP has no backend that takes new connections; see `ferry vip list`",
        "no_flow" => "it belongs to no open flow, and cannot open one",
        "no_owner" => "its slot has had no owner yet; run `ferry scale`",
        "no_route" => "no route leads to its destination",
        "no_vip" => "no VIP has that address, port and protocol",
        "no_voters" => "the tier is still starting",
        "not_ipv4" => "it is not IPv4, and no IPv6 VIP or route is for it",
        "old_connection" => "an earlier connection still has its ports, and must be reset first",
        "open" => "its instance is overloaded, and sheds the heaviest senders' packets; scale out",
        "owner_died" => "the instance that it was sent to has died",
        "port_quota" => "the tenant holds its max_ports",
        "ports_full" => "no public port is free towards that server; add a public address",
        "quarantine" => {
            "its slot's last owner died, and this could be one of its flows; the client must try again"
        }
        "full_link" => "the link to its next hop was full",
        "send_error" => "the instance's host would not send it to its next hop",
        "flow_ended" => "its flow ended while it waited for the NAT log",
        "rate_limited" => "it is a stray from outside, and too many of those have been answered lately",
        "rate_quota" => "the tenant has tried to open more than its max_new_flows_per_s",
        "route_removed" => "no route of its tenant leads back to the inside host",
        "source_route" => "it carries a source route",
        "store_full" => "the switch has no room to keep it until its instance answers",
        "table_full" => "the instance has no room for this flow; scale out",
        "tcp_flags" => "its TCP flags make no sense together",
        "tcp_window" => "its sequence or acknowledgement number is outside the connection's window",
        "too_big" => "it is larger than the MTU of its route, and may not be fragmented",
        "too_long" => "it is over 65,000 bytes long",
        "ttl_exceeded" => "its time to live ran out here",
        "unknown_peer" => "the host that sent it to the switch is not in edge.peers",
        "unknown_vni" => "no side and no tenant's route has its VNI",
        "unsupported_protocol" => "it is not TCP, UDP, a ping, or an ICMP error about one of those",
        "vip_full" => "the VIP has its max_flows, or its share of the instance's room",
        "vip_ping" => "the tier answers pings to a VIP itself",
        "wrong_remote" => "the flow that has that public port is with another remote end",
        "wrong_side" => "its peer is not listed in edge.peers for that side",
        "wrong_slot" => "its switch did not yet have the latest configuration",
        "wrong_source" => {
            "no route to its source names the peer that sent it; add the route, or list the peer"
        }
        _ => return None,
    })
}
