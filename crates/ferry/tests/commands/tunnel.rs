//! The edge as a tunnel endpoint, between Linux's own VXLAN devices. `tools/tunnel-cases` has the cases.

use std::process::Command;

use crate::rig::{FERRY, take_turn};

fn passes(middle: &str, case: &str) {
    let _turn = take_turn();
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/tunnel-cases"));
    let run = script.args([middle, case]).env("FERRY", FERRY).output().unwrap();
    assert!(run.status.success(), "{middle} {case}: {}", String::from_utf8_lossy(&run.stderr));
}

/// The kernel's VXLAN and NAT pass it too, so the case asks for nothing unusual.
fn matches_the_kernel(case: &str) {
    ["kernel", "ferry"].into_iter().for_each(|middle| passes(middle, case));
}

#[test]
fn a_host_that_learns_mac_addresses_keeps_sending_to_its_switch() {
    matches_the_kernel("learning");
}

#[test]
fn a_host_finds_its_gateway_by_arp() {
    matches_the_kernel("arp");
}

#[test]
fn checksums_and_segmentation_that_were_left_to_a_card_are_done() {
    matches_the_kernel("offload");
}

#[test]
fn hosts_with_no_settings_carry_tcp_on_a_network_of_1500() {
    matches_the_kernel("stock-hosts");
}

#[test]
fn congestion_marks_cross_the_tunnels() {
    matches_the_kernel("ecn");
}

#[test]
fn a_large_packet_is_fragmented_inside_the_tunnel_or_quoted_to_its_sender() {
    matches_the_kernel("mtu");
}

#[test]
fn tcp_fits_the_mtu_though_its_hosts_drop_icmp() {
    matches_the_kernel("mss");
}

/// The kernel would let the router fragment the outer packet.
#[test]
fn a_narrow_link_further_on_is_reported_to_the_sender() {
    passes("ferry", "mtu-far");
}

#[test]
fn a_route_can_be_given_a_smaller_mtu() {
    matches_the_kernel("route-mtu");
}

#[test]
fn vxlan_over_ipv6_needs_no_checksum() {
    passes("ferry", "ipv6-zero-checksum");
}

#[test]
fn two_instances_use_all_their_source_ports() {
    passes("ferry", "outer-ports");
}

#[test]
fn a_narrow_link_that_sends_no_icmp_is_found_by_probes() {
    passes("ferry", "black-hole");
}

#[test]
fn fragments_are_reassembled_translated_and_cut_up_again() {
    matches_the_kernel("fragments");
}

#[test]
fn a_next_hop_that_answers_no_arp_is_found_silent() {
    passes("ferry", "dead-neighbour");
}

// With root, the switch of these cases must use AF_XDP. Without, it must fall back on its socket.

#[test]
fn xdp_reads_every_queue_and_jumbo_frames() {
    passes("xdp", "every-queue");
}

#[test]
fn xdp_and_the_socket_keep_a_flow_in_order_between_them() {
    passes("xdp", "order");
}

#[test]
fn xdp_does_the_duties_of_the_socket() {
    ["wakes", "stock-hosts", "ecn", "ipv6-zero-checksum"].into_iter().for_each(|case| passes("xdp", case));
}

#[test]
fn xdp_leaves_no_thread_with_its_privileges() {
    passes("xdp", "privileges");
}

#[test]
fn xdp_needs_only_the_documented_capabilities_and_works_again_after_a_crash() {
    passes("xdp", "restart");
}

#[test]
fn xdp_is_not_used_unasked_where_it_would_bypass_a_firewall() {
    passes("xdp", "firewall");
}

#[test]
fn xdp_gives_way_to_a_filter_that_is_added_later() {
    ["later-firewall", "later-filters"].into_iter().for_each(|case| passes("xdp", case));
}

#[test]
fn xdp_stays_through_changes_that_filter_nothing() {
    passes("xdp", "harmless-changes");
}

#[test]
fn xdp_is_not_used_where_a_bpf_program_may_guard_the_edge() {
    passes("xdp", "bpf-filters");
}

// Known issue: journal/bugs/xdp-unseen-bpf.md
#[test]
#[should_panic(expected = "a BPF program is bypassed")]
fn xdp_gives_way_to_a_bpf_program_that_is_added_later() {
    passes("xdp", "later-bpf-filter");
}

#[test]
fn xdp_is_off_by_default_even_for_root() {
    passes("xdp", "unasked");
}

#[test]
fn behind_bird_each_switch_is_restarted_and_no_packet_is_lost() {
    passes("ferry", "bgp-restarts");
}

#[test]
fn a_reload_of_bird_neither_withdraws_a_ready_switch_nor_announces_another() {
    passes("ferry", "bgp-reloads");
}

#[test]
fn behind_bird_the_router_leaves_a_failed_switch_within_the_hold_time() {
    passes("ferry", "bgp-faults");
}
