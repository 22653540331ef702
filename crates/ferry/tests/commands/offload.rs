//! The tier between Linux hosts that keep their default offloads. `tools/offload-cases` has the cases.

use std::process::Command;

use crate::rig::{FERRY, take_turn};

fn passes(case: &str) {
    let _turn = take_turn();
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/offload-cases"));
    let run = script.arg(case).env("FERRY", FERRY).output().unwrap();
    assert!(run.status.success(), "{case}: {}", String::from_utf8_lossy(&run.stderr));
}

#[test]
fn a_removed_tenant_is_refused_though_its_frames_are_finished_or_marked() {
    passes("removed-tenant");
}

#[test]
fn no_data_that_a_tenant_leaves_to_its_card_passes_for_anothers_datagram() {
    passes("smuggled-frames");
}

#[test]
fn a_large_udp_packet_becomes_the_datagrams_that_its_sender_asked_for() {
    passes("udp-segmentation");
}

#[test]
fn a_stream_with_urgent_data_keeps_its_bytes() {
    passes("urgent-data");
}

#[test]
fn a_syn_with_much_data_arrives_whole() {
    passes("fast-open");
}

#[test]
fn a_hosts_own_overlay_carries_tcp_and_udp() {
    passes("nested-overlay");
}

#[test]
fn geneve_with_long_options_is_finished_and_tunnels_that_are_not_over_udp_are_refused() {
    passes("other-tunnels");
}

// Known issue: journal/bugs/finished-capture.md
#[test]
#[should_panic(expected = "the copy was changed")]
fn a_copy_of_an_unfinished_packet_keeps_its_bytes_in_udp_with_no_checksum() {
    passes("capture");
}

// Known issue: journal/bugs/no-checksum.md
#[test]
#[should_panic(expected = "the answer was dropped")]
fn fragments_with_no_checksum_reach_the_only_tenant_that_has_a_flow_to_their_server() {
    passes("fragments-without-checksum");
}

#[test]
fn packets_of_big_tcp_are_cut_like_any_other() {
    passes("big-tcp");
}

#[test]
fn a_health_checks_request_reaches_a_backend_behind_a_syn_proxy_and_through_a_loss() {
    passes("guarded-backend");
}

// Known issue: journal/bugs/small-mss.md
#[test]
#[should_panic(expected = "assert mss - 5 < largest - headers <= mss")]
fn no_segment_exceeds_its_connections_mss_even_after_a_move() {
    passes("small-mss");
}

#[test]
fn no_fragment_leaves_larger_than_those_that_came() {
    passes("fragment-size");
}
