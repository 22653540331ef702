//! The checker can fail: each test plants one defect, and sees just that reported.

use std::cell::Cell;
use std::net::SocketAddrV4;
use std::rc::Rc;
use std::time::Duration;

use etherparse::TransportHeader;
use ferry_wire::{Side, SlotId, SwitchId};

use super::bench::{Bench, Transit, sound};
use super::fake_tier::{Parts, Record};
use super::{found, kinds};
use crate::check::Kind::*;
use crate::check::Span;
use crate::traffic::shard::Phase;
use crate::traffic::{Command, Outcome, addresses};

/// A short run, in which `defect` strikes the first packet that `picks` picks.
fn once(
    picks: impl Fn(&Transit) -> bool + 'static,
    defect: impl FnOnce(Transit) -> Vec<Parts> + 'static,
) -> Outcome {
    let (mut bench, mut defect) = (Bench::new(|_| {}).start(), Some(defect));
    bench.defect = Box::new(move |transit| match defect.take_if(|_| picks(&transit)) {
        Some(defect) => defect(transit),
        None => sound(transit),
    });
    bench.run_ms(300);
    bench.finish()
}

fn altered(picks: impl Fn(&Transit) -> bool + 'static, alter: impl FnOnce(&mut Parts) + 'static) -> Outcome {
    once(picks, |mut transit| {
        alter(&mut transit.output);
        sound(transit)
    })
}

fn is_data(transit: &Transit) -> bool {
    transit.input.tcp().is_some_and(|tcp| tcp.psh) && transit.input.payload.len() > 1
}

fn data_to(side: Side, from: Side) -> impl Fn(&Transit) -> bool {
    move |transit| is_data(transit) && (transit.output.side, transit.input.side) == (side, from)
}

fn is_nat_syn(transit: &Transit) -> bool {
    transit.input.side == Side::Tenants && transit.input.tcp().is_some_and(|tcp| tcp.syn)
}

fn set_source(packet: &mut Parts, source: SocketAddrV4) {
    packet.readdress([source, packet.ends()[1]]);
}

#[test]
fn a_lost_packet_of_any_kind_is_found_and_placed() {
    let kinds: [fn(&Transit) -> bool; 5] = [
        is_data,
        is_nat_syn,
        |transit| transit.input.tcp().is_none(),
        |transit| transit.input.tcp().is_some_and(|tcp| tcp.fin),
        |transit| transit.input.tcp().is_some_and(|tcp| tcp.rst),
    ];
    for kind in kinds {
        let outcome = once(move |transit| kind(transit) && transit.slot.0 % 4 == 3, |_| vec![]);
        assert_eq!(found(&outcome), [(Lost, 1)]);
    }
    let path = (SlotId(5), SwitchId(2));
    let outcome = once(move |transit| (transit.slot, transit.switch) == path, |_| vec![]);
    assert_eq!(outcome.findings.listed.iter().map(|it| (it.slot, it.switch)).collect::<Vec<_>>(), [path]);
}

#[test]
fn losses_on_one_path_are_one_finding_that_spans_them() {
    let mut bench = Bench::new(|_| {}).start();
    let start = bench.now;
    bench.defect = Box::new(|transit| if transit.slot == SlotId(1) { vec![] } else { sound(transit) });
    bench.run_ms(500);
    bench.defect = Box::new(sound);
    bench.run_ms(1500);
    let outcome = bench.finish();
    assert_eq!((kinds(&outcome), outcome.findings.listed.len()), (vec![Lost], 3));
    for run in &outcome.findings.listed {
        assert!(
            run.count > 20 && start <= run.sent.first && run.sent.last - start <= Duration::from_millis(500)
        );
    }
}

#[test]
fn a_duplicate_is_found() {
    assert_eq!(found(&once(is_data, |transit| vec![transit.output; 2])), [(Duplicated, 1)]);
}

#[test]
fn a_reordering_is_found_however_long_the_packet_was_held() {
    for overtakers in [1, 300] {
        let mut bench = Bench::new(|scenario| {
            (scenario.traffic.flows, scenario.traffic.new_per_second, scenario.traffic.pps) = (2, 0, 2000);
        })
        .start();
        let (mut held, mut passed) = (None::<Parts>, 0);
        bench.defect = Box::new(move |transit| {
            let Some(first) = &held else {
                held = Some(transit.output);
                return vec![];
            };
            let overtakes = transit.output.ends() == first.ends();
            passed += u32::from(overtakes);
            if overtakes && passed == overtakers {
                vec![transit.output, first.clone()]
            } else {
                sound(transit)
            }
        });
        bench.run_ms(2000);
        assert_eq!(found(&bench.finish()), [(Reordered, 1)]);
    }
}

#[test]
fn order_is_not_promised_between_switches() {
    let mut bench = Bench::new(|_| {}).start();
    bench.frozen = vec![SwitchId(0)];
    bench.run_ms(50);
    bench.command(Command::Reroute { share: 1.0 });
    bench.run_ms(50);
    bench.frozen.clear();
    assert_eq!(found(&bench.finish()), []);
}

#[test]
fn a_changed_port_or_backend_is_a_remap() {
    let other_port = |packet: &mut Parts| {
        let [source, _] = packet.ends();
        set_source(packet, SocketAddrV4::new(*source.ip(), source.port() + 16 * 1000));
    };
    assert!(found(&altered(data_to(Side::Outside, Side::Tenants), other_port)).contains(&(Remapped, 1)));

    let [first, second] = [0, 1].map(|number| addresses::backend(0, number).address);
    let outcome = altered(
        move |transit| is_data(transit) && transit.output.ends()[1] == addresses::ipv4(first),
        move |packet| packet.readdress([packet.ends()[0], addresses::ipv4(second)]),
    );
    assert_eq!(found(&outcome), [(Remapped, 1)]);
}

/// Switches stand still until SYNs have been sent three times. One client's copies then come out at these backends.
/// The answer to the first is lost, unless it `passes`.
fn resent_syn(backends: [u16; 3], passes: bool) -> Outcome {
    let mut bench =
        Bench::new(|scenario| (scenario.traffic.udp_share, scenario.traffic.nat_share) = (0.0, 0.0)).start();
    bench.frozen = (0..3).map(SwitchId).collect();
    bench.run_ms(2500);
    bench.frozen.clear();
    let (mut client, mut copies, mut answers) = (None, 0, 0);
    bench.defect = Box::new(move |mut transit| {
        let ([source, destination], syn) =
            (transit.input.ends(), transit.input.tcp().is_some_and(|tcp| tcp.syn));
        let at = |copy: usize| addresses::backend(0, backends[copy].into()).address;
        if syn && destination == addresses::ipv4(addresses::vip(0, 0).address) {
            client.get_or_insert(source);
        }
        if Some(source) == client {
            transit.output.readdress([source, addresses::ipv4(at(copies.min(2)))]);
            copies += 1;
        } else if Some(destination) == client && syn {
            answers += 1;
            if answers == 1 && !passes {
                return vec![];
            }
        }
        sound(transit)
    });
    bench.run_ms(1500);
    bench.finish()
}

/// The judge asks for a death between each change and the copy before it.
#[test]
fn a_copy_of_a_syn_that_changes_its_mapping_is_found_apart_and_the_first_answer_must_not_pass() {
    assert_eq!(found(&resent_syn([0, 0, 0], true)), []);
    assert_eq!(found(&resent_syn([0, 1, 1], false)), [(Lost, 1), (Reopened, 1)]);
    assert_eq!(found(&resent_syn([0, 1, 0], false)), [(Lost, 1), (Reopened, 2)]);
    assert_eq!(found(&resent_syn([0, 1, 1], true)), [(Remapped, 1), (Reopened, 1)]);

    let since_the_copy_before = |backends| {
        let findings = resent_syn(backends, false).findings.listed;
        findings.iter().find(|it| it.kind == Reopened).map(|it| (it.sent.first - it.mapped.first).as_secs())
    };
    assert_eq!([[0, 1, 1], [0, 0, 1]].map(since_the_copy_before), [Some(1); 2]);
}

#[test]
fn a_copy_of_a_syn_is_remapped_if_its_client_has_had_an_answer() {
    let mut bench = Bench::new(|scenario| scenario.traffic.udp_share = 0.0).start();
    bench.frozen = (0..3).map(SwitchId).collect();
    bench.run_ms(1500);
    bench.frozen.clear();
    let (mut client, mut copy) = (None, None::<Parts>);
    bench.defect = Box::new(move |transit| {
        let source = transit.input.ends()[0];
        if is_nat_syn(&transit) && client.is_none() {
            client = Some(source);
        } else if Some(source) == client && is_nat_syn(&transit) {
            copy = Some(transit.output);
            return vec![];
        } else if let Some(mut copy) = copy.take_if(|_| Some(source) == client) {
            let [public, _] = copy.ends();
            set_source(&mut copy, SocketAddrV4::new(*public.ip(), public.port() + 16 * 1000));
            return vec![copy, transit.output];
        }
        sound(transit)
    });
    bench.run_ms(100);
    assert_eq!(found(&bench.finish()), [(Remapped, 1)]);
}

#[test]
fn a_copy_of_a_syn_is_remapped_though_its_clients_ack_was_shed() {
    let mut bench = Bench::new(|scenario| scenario.traffic.udp_share = 0.0).start();
    bench.frozen = (0..3).map(SwitchId).collect();
    bench.run_ms(1500);
    bench.frozen.clear();
    let (client, was_shed) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
    let (its_client, has_shed) = (client.clone(), was_shed.clone());
    bench.sheds = Box::new(move |input| {
        let is_ack = Some(input.ends()[0]) == its_client.get() && input.tcp().is_some_and(|tcp| !tcp.syn);
        let sheds = is_ack && !has_shed.replace(true);
        (sheds, sheds)
    });
    let mut copy = None;
    bench.defect = Box::new(move |transit| {
        let source = transit.input.ends()[0];
        if is_nat_syn(&transit) && client.get().is_none() {
            client.set(Some(source));
        } else if Some(source) == client.get() && is_nat_syn(&transit) {
            copy = Some((transit.slot, transit.output));
            return vec![];
        } else if let Some((_, mut copy)) = copy.take_if(|(slot, _)| was_shed.get() && *slot == transit.slot)
        {
            let [public, _] = copy.ends();
            set_source(&mut copy, SocketAddrV4::new(*public.ip(), public.port() + 16 * 1000));
            return vec![copy, transit.output];
        }
        sound(transit)
    });
    bench.run_ms(500);
    let findings = bench.finish().findings;
    assert_eq!((findings.count(Reopened), findings.count(Remapped).min(1)), (0, 1));
}

#[test]
fn state_lost_from_an_idle_flow_shows_in_the_sweep() {
    for (udp_share, kind) in [(0.0, Reset), (1.0, Remapped)] {
        let mut bench = Bench::new(|scenario| {
            let traffic = &mut scenario.traffic;
            (traffic.pps, traffic.new_per_second, traffic.udp_share, traffic.nat_share) =
                (0, 0, udp_share, 0.0);
        })
        .start();
        bench.tier.flows.retain(|_, flow| flow.slot != SlotId(7));
        bench.run_ms(10);
        assert!(kinds(&bench.finish()).contains(&kind));
    }
}

/// Gives the next new flow of some slot the port of a flow that `holds` picks.
fn reuse_port(holds: impl Fn(&Record) -> bool) -> Outcome {
    let mut bench = Bench::new(|scenario| scenario.traffic.new_per_second = 1000).start();
    bench.run_ms(100);
    let candidates =
        bench.tier.flows.values().filter(|flow| flow.mapping.ip() == &addresses::public(0).address);
    let holder =
        candidates.filter(|flow| holds(flow)).max_by_key(|flow| (flow.expires, flow.mapping)).unwrap();
    let (slot, mut port) = (holder.slot, Some(holder.mapping));
    bench.defect = Box::new(move |mut transit| {
        let port = port.take_if(|_| is_nat_syn(&transit) && transit.slot == slot);
        port.inspect(|&port| set_source(&mut transit.output, port));
        sound(transit)
    });
    bench.run_ms(200);
    bench.finish()
}

#[test]
fn a_port_conflicts_with_an_open_flow_of_either_protocol_and_with_one_that_rests() {
    use crate::check::Protocol::{Tcp, Udp};
    let never = ferry_wire::Time::NEVER;
    assert!(found(&reuse_port(|flow| flow.expires == never)).contains(&(PortConflict, 1)));
    assert!(found(&reuse_port(|flow| flow.tuple.protocol == Udp)).contains(&(PortConflict, 1)));
    let resting = reuse_port(|flow| flow.tuple.protocol == Tcp && flow.expires < never);
    assert!(found(&resting).contains(&(PortConflict, 1)));
}

/// The judge tells by these times whether a flow is a dead owner's or its successor's.
#[test]
fn a_conflict_and_a_reset_say_when_the_packets_that_got_the_port_went_in_and_came_out() {
    let mut bench = Bench::new(|scenario| scenario.traffic.new_per_second = 1000).start();
    bench.run_ms(10);
    bench.frozen = (0..3).map(SwitchId).collect();
    bench.run_ms(200);
    let (thawed, mut port) = (bench.now, None);
    bench.frozen.clear();
    bench.defect = Box::new(move |mut transit| {
        if is_nat_syn(&transit) && transit.slot == SlotId(1) {
            let first = *port.get_or_insert(transit.output.ends()[0]);
            set_source(&mut transit.output, first);
        }
        sound(transit)
    });
    bench.run_ms(1);
    let came_out = bench.now;
    bench.defect = Box::new(sound);
    bench.tier.flows.retain(|_, flow| flow.slot != SlotId(2) || flow.opened < came_out);
    bench.run_ms(100);

    let findings = bench.finish().findings.listed;
    let waited = |span: Span| span.first <= thawed && span.last == came_out;
    let first = |kind, slot| findings.iter().find(|it| (it.kind, it.slot) == (kind, SlotId(slot))).unwrap();
    let (conflict, reset) = (first(PortConflict, 1), first(Reset, 2));
    assert!(waited(conflict.sent), "{conflict:?}");
    assert!(waited(conflict.mapped) && waited(reset.mapped), "{conflict:?}, {reset:?}");
}

#[test]
fn after_two_seconds_a_closed_flows_port_is_barred_only_towards_its_remote_end() {
    let run = |servers, hold_down_s| {
        let mut bench = Bench::new(|scenario| {
            scenario.tier.port_hold_down = Duration::from_secs(hold_down_s);
            let traffic = &mut scenario.traffic;
            (traffic.servers, traffic.server_zipf, traffic.udp_share) = (servers, 0.0, 0.0);
        });
        bench.tier.config.timeouts.port_hold_down = Duration::from_secs(2);
        let mut bench = bench.start();
        bench.run_ms(6000);
        kinds(&bench.finish())
    };
    assert_eq!([run(1, 2), run(1 << 24, 60)], [[], []]);
    assert_eq!(run(1, 60), [PortConflict]);
}

#[test]
fn a_port_of_another_shard_is_a_conflict() {
    let outcome = altered(is_nat_syn, |packet| {
        let [source, _] = packet.ends();
        set_source(packet, SocketAddrV4::new(*source.ip(), source.port() + 16 * 1000 + 1));
    });
    assert!(found(&outcome).contains(&(PortConflict, 1)));
}

/// The judge excuses a conflict if the slot's owner has died since `mapped`. That does not free another slot's port.
#[test]
fn a_live_port_of_another_slot_is_not_dated_by_its_holder() {
    let mut bench = Bench::new(|scenario| scenario.traffic.new_per_second = 1000).start();
    bench.run_ms(100);
    let is_open_nat = |flow: &&Record| {
        flow.mapping.ip() == &addresses::public(0).address && flow.expires == ferry_wire::Time::NEVER
    };
    let holder = bench.tier.flows.values().filter(is_open_nat).max_by_key(|flow| flow.mapping).unwrap();
    let (slot, mut port, before) = (holder.slot, Some(holder.mapping), bench.now);
    bench.defect = Box::new(move |mut transit| {
        let port = port.take_if(|_| is_nat_syn(&transit) && transit.slot != slot);
        port.inspect(|&port| set_source(&mut transit.output, port));
        sound(transit)
    });
    bench.run_ms(200);
    let findings = bench.finish().findings.listed;
    let conflict = findings.iter().find(|it| it.kind == PortConflict).unwrap();
    assert!(conflict.slot != slot && conflict.mapped.last >= before, "{conflict:?}");
}

#[test]
fn a_reset_of_an_open_flow_is_found_whichever_end_is_told() {
    for side in Side::ALL {
        for is_tcp in [true, false] {
            let picks = move |transit: &Transit| {
                let opens = transit.input.tcp().map_or(transit.input.payload.len() == 8, |tcp| !tcp.psh);
                transit.input.side == side && transit.input.tcp().is_some() == is_tcp && !opens
            };
            assert_eq!(found(&once(picks, |transit| vec![transit.input.refusal()])), [(Reset, 1)]);
        }
    }
}

#[test]
fn a_late_refusal_does_not_excuse_seconds_of_silence() {
    let mut bench = Bench::new(|_| {}).start();
    bench.defect = Box::new(|transit| if is_data(&transit) { vec![] } else { sound(transit) });
    bench.run_ms(1500);
    bench.defect = Box::new(sound);
    bench.tier.flows.clear();
    assert!(kinds(&bench.finish()).contains(&Lost));
}

#[test]
fn a_packet_is_not_lost_because_its_refusal_was_slow() {
    let mut bench = Bench::new(|_| {}).start();
    bench.frozen = vec![SwitchId(0)];
    bench.run_ms(1500);
    bench.tier.max_flows = 0;
    bench.frozen.clear();
    bench.run_ms(100);
    assert_eq!(kinds(&bench.finish()), [Refused]);
}

#[test]
fn a_slow_refusal_answers_the_first_syn_if_the_second_is_let_through() {
    let mut bench = Bench::new(|scenario| scenario.traffic.udp_share = 0.0).start();
    bench.frozen = vec![SwitchId(0)];
    bench.run_ms(1500);
    let mut seen = std::collections::BTreeSet::new();
    bench.defect = Box::new(move |transit| {
        let is_first_syn =
            transit.input.tcp().is_some_and(|tcp| tcp.syn && !tcp.ack && seen.insert(transit.input.ends()));
        if is_first_syn { vec![transit.input.refusal()] } else { sound(transit) }
    });
    bench.frozen.clear();
    bench.run_ms(100);
    assert_eq!(kinds(&bench.finish()), [Refused]);
}

#[test]
fn a_reply_that_outlasts_its_mapping_and_reaches_another_client_is_corrupted() {
    let mut bench = Bench::new(|scenario| {
        scenario.tier.udp_timeout = Duration::from_secs(1);
        let traffic = &mut scenario.traffic;
        (traffic.udp_share, traffic.nat_share, traffic.servers) = (1.0, 1.0, 1);
    })
    .start();
    bench.tier.holds_down_udp = false;
    // Replies wait at one switch, and their flows' requests at another, until the mappings have lapsed.
    bench.frozen = vec![SwitchId(0), SwitchId(1)];
    bench.run_ms(2000);
    bench.frozen.pop();
    bench.run_ms(100);
    bench.frozen.pop();
    assert!(kinds(&bench.finish()).contains(&Corrupted));
}

#[test]
fn a_runner_that_stood_still_does_not_give_up_on_the_sweep() {
    let mut bench = Bench::new(|_| {}).start();
    bench.frozen = vec![SwitchId(0)];
    bench.shards.iter_mut().for_each(|shard| shard.sweep(bench.now));
    bench.run_ms(1000);
    bench.now = bench.now + Duration::from_secs(3);
    bench.run_ms(1);
    assert!(bench.shards.iter().all(|shard| shard.phase() == Phase::Draining));
}

#[test]
fn output_that_never_arrives_is_lost_and_makes_no_port_conflict() {
    let mut bench = Bench::new(|scenario| scenario.traffic.new_per_second = 1000).start();
    // The fake tier hands a port out again as soon as it may, whether or not we saw its flow close.
    let closes = |transit: &Transit| transit.input.tcp().is_some_and(|tcp| tcp.fin || tcp.rst);
    bench.defect = Box::new(move |transit| if closes(&transit) { vec![] } else { sound(transit) });
    bench.run_ms(700);
    bench.defect = Box::new(sound);
    assert_eq!(kinds(&bench.finish()), [Lost]);
}

#[test]
fn any_other_change_is_corruption() {
    let stranger: SocketAddrV4 = "192.0.2.1:2000".parse().unwrap();
    let of_another_vip = addresses::backend(1, 0).address;
    let to_first_vip =
        |transit: &Transit| transit.input.ends()[1] == addresses::ipv4(addresses::vip(0, 0).address);
    let outcomes = [
        altered(is_data, |packet| packet.payload[1] ^= 1),
        altered(is_data, |packet| packet.ip.time_to_live = 9),
        altered(is_data, |packet| {
            let TransportHeader::Tcp(tcp) = &mut packet.transport else { unreachable!() };
            tcp.sequence_number ^= 1;
        }),
        altered(data_to(Side::Outside, Side::Tenants), |packet| packet.side = Side::Backends),
        altered(data_to(Side::Outside, Side::Backends), move |packet| set_source(packet, stranger)),
        altered(data_to(Side::Tenants, Side::Outside), move |packet| {
            packet.readdress([packet.ends()[0], stranger])
        }),
        altered(is_nat_syn, move |packet| set_source(packet, stranger)),
        altered(to_first_vip, move |packet| {
            packet.readdress([packet.ends()[0], addresses::ipv4(of_another_vip)])
        }),
        once(is_data, move |mut transit| {
            transit.input.readdress([stranger, stranger]);
            vec![transit.input.refusal(), transit.output]
        }),
    ];
    for (number, outcome) in outcomes.iter().enumerate() {
        assert_eq!(found(outcome), [(Corrupted, 1)], "defect {number}: {:?}", outcome.findings.examples);
    }
}

/// Each of these is a packet that some endpoint might have sent, so only the ledger can tell that this one did not.
#[test]
fn a_sound_packet_that_is_not_the_one_sent_is_corruption() {
    let changed = |change: fn(&mut etherparse::TcpHeader, &mut Vec<u8>)| {
        found(&altered(is_data, move |packet| {
            let TransportHeader::Tcp(tcp) = &mut packet.transport else { unreachable!() };
            change(tcp, &mut packet.payload);
            packet.ip.set_payload_len(tcp.header_len() + packet.payload.len()).unwrap();
        }))
    };
    assert_eq!(changed(|_, _| {}), []);
    assert_eq!(changed(|_, payload| _ = payload.pop()), [(Corrupted, 1)]);
    assert_eq!(changed(|tcp, _| tcp.acknowledgment_number ^= 1), [(Corrupted, 1)]);
    assert_eq!(changed(|tcp, _| tcp.psh = false), [(Corrupted, 1)]);
    let of_another_shard = changed(|tcp, _| {
        let mut options = tcp.options.to_vec();
        options[11] ^= 1;
        tcp.set_options_raw(&options).unwrap();
    });
    assert_eq!(of_another_shard, [(Lost, 1), (Corrupted, 1)]);
}
