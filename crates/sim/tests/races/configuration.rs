//! A change of configuration that reaches some nodes long before others.

use std::net::IpAddr;

use ferry_sim::fault::Harm;
use ferry_sim::traffic::SERVER;
use ferry_sim::{Setup, ms, operator, upkeep};
use ferry_wire::api::{Request, Response};
use ferry_wire::config::{Backend, BackendState, Vip};
use ferry_wire::edge_peer::EdgePeer;
use ferry_wire::{Config, Side, SlotId, SwitchId};
use ipnet::IpNet;

use crate::script::*;

fn retired(script: &Script) -> Vec<bool> {
    script.world.cluster().table.config.public.iter().map(|public| public.retired).collect()
}

fn backends_at(prefix: IpNet) -> EdgePeer {
    EdgePeer::new(prefix, Some(Side::Backends))
}

fn replace_the_address(config: &mut Config) {
    upkeep::add_address(config);
    config.public[0].retired = true;
}

#[test]
fn a_new_address_waits_for_a_switch_that_is_cut_off() {
    let mut script = Script::new();
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(8)).configure(replace_the_address).grow().wait(s(7));
    assert_eq!(retired(&script), [false, true]);
    // Nor is it enough to ask again, now that the address is in the table.
    script.configure(|config| config.mtu += 1).now(&[LEADER], Harm::Crash, s(60)).wait(ms(900));
    assert_eq!(retired(&script), [false, true]);
    script.wait(s(3));
    assert_eq!(retired(&script), [true, false]);
    script.end();
}

/// The workers still hear it, so the router has no reason to leave it.
#[test]
fn it_waits_for_that_switch_beyond_the_routers_hold_time() {
    let mut script = Script::silent(Setup::plain(2), 0);
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), FOR_GOOD).configure(replace_the_address);
    assert_eq!(retired(script.wait(s(60))), [false, true]);
    script.end();
}

#[test]
fn a_new_address_waits_for_a_dead_switch_only_until_the_router_has_left_it() {
    let mut script = Script::silent(Setup::plain(2), 0);
    script.now(&[SWITCHES[2]], Harm::Crash, FOR_GOOD).configure(replace_the_address);
    assert_eq!(retired(script.wait(s(33))), [false, true]);
    assert_eq!(retired(script.wait(s(4))), [true, false]);
    let awaited = script.status().awaited;
    assert!(awaited.is_empty() && awaited.dead_switches == [SwitchId(2)], "{awaited:?}");
    script.end();
}

/// It wakes where it hears the workers and no leader, and a server's replies to the new address go through it.
fn wake_without_the_new_address(is_routed: fn(&Script) -> bool) -> Script {
    let mut script = Script::silent(Setup::plain(4), 0);
    script.grow().wait(s(1)).now(&[SWITCHES[2]], Harm::Freeze, s(40));
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(44)).configure(replace_the_address);
    script.world.traffic.switches = vec![SwitchId(0)];
    assert_eq!(retired(script.wait(s(39))), [true, false]);
    let flows = Vec::from_iter((0..4).map(|slot| script.world.traffic.open(SlotId(slot), true, true)));
    for _ in 0..8 {
        script.wait(ms(900));
        let switch = SwitchId(if is_routed(&script) { 2 } else { 0 });
        flows.iter().for_each(|&flow| script.world.traffic.talk_through(flow, SERVER, switch));
    }
    script
}

#[test]
fn a_switch_that_wakes_without_the_new_address_ends_no_flow() {
    let mut script = wake_without_the_new_address(|_| true);
    let sum = |script: &Script, name| script.counter(A, name) + script.counter(B, name);
    script.wait(ms(100));
    assert!(sum(&script, "dropped_total") > 0, "no reply went by the old table");
    assert_eq!([sum(&script, "flows"), sum(&script, "refused_total")], [4, 0]);
}

/// The router left it while it was dead, and sends to it whenever it is ready.
#[test]
fn nor_does_it_lose_a_packet() {
    let is_ready = |script: &Script| script.world.is_ready(SwitchId(2));
    let mut script = wake_without_the_new_address(is_ready);
    assert!(is_ready(&script), "it has not caught up");
    script.end();
}

/// Nobody hears it for 40 s, but for the first 30 it still gets the leader's tables.
#[test]
fn a_switch_that_had_tables_while_nobody_heard_it_is_not_ready_without_the_new_address() {
    let mut script = Script::silent(Setup::plain(4), 0);
    script.wait(s(1)).now(&[SWITCHES[2]], mute(&[A, B, C], STALLS), s(40));
    script.now(&[SWITCHES[2]], mute(&COORDINATORS, STALLS), s(50)).wait(s(29)).grow().wait(s(1));
    assert_eq!(script.counter(SWITCHES[2], "table_version"), script.world.cluster().table.version);
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(20)).configure(replace_the_address);
    assert_eq!(retired(script.wait(s(9))), [true, false]);
    assert!(!(0..1000).any(|_| script.wait(ms(5)).world.is_ready(SwitchId(2))), "it is ready too soon");
    assert!(script.wait(s(10)).world.is_ready(SwitchId(2)));
    script.end();
}

#[test]
fn a_switch_that_returns_with_no_leader_in_reach_is_ready_only_if_it_has_the_configuration() {
    let workers = [A, B, C];
    for harm in [Harm::Freeze, cut(&workers), mute(&workers, STALLS)] {
        for is_changed in [false, true] {
            let mut script = Script::silent(Setup::plain(4), 0);
            script.wait(s(1)).now(&[SWITCHES[2]], harm.clone(), s(40));
            script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(50));
            if is_changed {
                script.configure(replace_the_address);
            }
            script.wait(s(39));
            let was_ready = (0..1000).any(|_| script.wait(ms(5)).world.is_ready(SwitchId(2)));
            assert_eq!(was_ready, !is_changed, "{harm:?}");
            assert!(script.wait(s(10)).world.is_ready(SwitchId(2)));
            script.end();
        }
    }
}

#[test]
fn a_dead_switch_can_be_forgotten_and_a_live_one_cannot() {
    let mut script = Script::new();
    script.now(&[SWITCHES[2]], Harm::Crash, s(60)).configure(replace_the_address).skip(s(5));
    let [live, _] = [1, 2].map(|id| {
        script.world.request(script.world.leader(), Request::Forget { switch: SwitchId(id), key: None })
    });
    script.expect(
        s(1),
        &["log: forgot switch 2", "log: spread", "log: proposed voters [0, 1]", "log: adopted voters"],
    );
    assert!(matches!(script.world.responses[&live], Response::Rejected(_)));
    assert_eq!(retired(&script), [true, false]);
    script.end();
}

#[test]
fn backends_that_come_with_a_new_peer_wait_for_every_switch() {
    let mut script = Script::new();
    let vips = |script: &Script| script.world.cluster().table.config.vips.clone();
    let before = vips(&script);
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(3)).configure(|config| {
        config.edge.peers.push(backends_at("10.9.0.0/16".parse().unwrap()));
        upkeep::move_backends(config);
    });
    assert_eq!(vips(script.wait(s(2))), before);
    assert_ne!(vips(script.wait(s(2))), before);
    script.end();
}

#[test]
fn so_do_those_that_come_with_a_new_route_through_an_old_next_hop() {
    let mut setup = Setup::plain(2);
    upkeep::narrow_routes(&mut setup.config);
    let mut script = Script::with(setup);
    let vips = |script: &Script| script.world.cluster().table.config.vips.clone();
    let before = vips(&script);
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(3)).configure(upkeep::move_backends);
    assert_eq!(vips(script.wait(s(2))), before);
    assert_ne!(vips(script.wait(s(2))), before);
    script.end();
}

#[test]
fn flows_do_not_move_to_a_worker_that_lacks_their_route() {
    let mut setup = Setup::plain(2);
    upkeep::narrow_routes(&mut setup.config);
    Script::with(setup)
        .now(&[LEADER], mute(&[B], BREAKS), s(3))
        .configure(upkeep::move_backends)
        .wait(s(1))
        .grow()
        .expect_of(&["flipped"], ms(1900), &[])
        .expect_of(&["ended"], s(2), &["log: ended Complete"])
        .end();
}

/// Why a change is refused. Nodes would take in no invalid configuration, nor any table that came after
/// it, so a move must still get through.
fn refusal(script: &mut Script, change: impl FnOnce(&mut Config)) -> String {
    let mut config = script.world.cluster().config().clone();
    change(&mut config);
    let token = script.world.request(script.world.leader(), operator::configure(&script.world, config));
    script.skip(s(1)).grow().expect_of(&["ended"], s(5), &["log: ended Complete"]);
    let Response::Rejected(reason) = &script.world.responses[&token] else { panic!("it was taken") };
    reason.clone()
}

#[test]
fn a_vip_whose_removal_waits_for_a_switch_cannot_turn_into_a_public_address() {
    let mut setup = Setup::plain(2);
    let idle = Vip { address: "192.0.2.2:80".parse().unwrap(), ..setup.config.vips[0].clone() };
    setup.config.vips.push(idle);
    let mut script = Script::with(setup);
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(3)).configure(|config| {
        config.edge.peers.push(backends_at("10.9.0.0/16".parse().unwrap()));
        config.vips.pop();
    });
    let reuse = |config: &mut Config| config.add_public(&["192.0.2.2".into()]).unwrap();
    assert!(refusal(script.wait(s(1)), reuse).starts_with("public: 192.0.2.2 is a VIP"));
    script.end();
}

#[test]
fn a_backend_whose_removal_waits_for_a_switch_cannot_be_put_back() {
    let (mut setup, idle) = (Setup::plain(2), Backend::new("172.16.0.9:8080".parse().unwrap(), 0));
    setup.config.vips[0].backends.push(idle);
    let mut script = Script::with(setup);
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(3)).configure(|config| {
        config.edge.peers.push(backends_at("10.9.0.0/16".parse().unwrap()));
        config.vips[0].backends[1].state = BackendState::Gone;
    });
    let reason = refusal(script.wait(s(1)), |config| config.vips[0].backends[1] = idle);
    assert!(reason.starts_with("vips: the removal of 172.16.0.9:8080 still waits"), "{reason}");
    assert_eq!(script.wait(s(3)).world.cluster().table.removals.len(), 1);
    script.end();
}

#[test]
fn old_peers_count_against_the_limit_while_new_ones_wait_for_a_switch() {
    fn peers(config: &mut Config, network: u8) {
        let host = |n: u16| IpNet::from(IpAddr::from([10, network, (n >> 8) as u8, n as u8]));
        config.edge.peers.truncate(3);
        config.edge.peers.extend((0..3000).map(host).map(backends_at));
    }
    let mut script = Script::new();
    script.configure(|config| peers(config, 8)).wait(s(1));
    assert!(refusal(&mut script, |config| peers(config, 9)).starts_with("edge.peers: has 6003 prefixes"));
    script.end();
}

#[test]
fn a_retired_vips_connections_go_on_when_its_address_joins_the_pool() {
    let mut script = Script::new();
    script.world.talking = false;
    script.wait(ms(100)).configure(|config| config.vips.clear());
    script.wait(ms(100)).configure(|config| config.add_public(&["192.0.2.1".into()]).unwrap()).wait(ms(100));
    assert_eq!(retired(&script), [false, false]);
    script.grow().end();
}

#[test]
fn a_peer_that_is_new_only_to_its_side_waits_for_every_switch_too() {
    let prefix = "10.9.0.0/16".parse().unwrap();
    let mut setup = Setup::plain(2);
    setup.config.edge.peers.push(EdgePeer::new(prefix, Some(Side::Outside)));
    let mut script = Script::with(setup);
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(3)).configure(|config| {
        config.edge.peers.push(backends_at("10.9.0.0/16".parse().unwrap()));
    });
    script.expect_of(&["spread"], s(2), &[]).expect_of(&["spread"], s(2), &["log: spread"]).end();
}
