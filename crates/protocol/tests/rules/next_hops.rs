//! What a worker tells its driver about its packets for next hops, and what it makes of the driver's word.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferry_protocol::{EgressPath, LIVENESS_PROBE_PORT, Machine};
use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::config::PublicAddress;
use ferry_wire::datagram::{Header, Label, Strain};
use ferry_wire::log::{Abort, Hold, Record};
use ferry_wire::message::{Message, News, Order, Progress, Report};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::{NodeId, Time, edge};

use crate::tier::*;
use crate::workers::*;

impl Workers {
    /// A millisecond passes, and B hears A or does not. No barrier ping is answered. Returns what A told the leader.
    fn tick(&mut self, b_hears: bool) -> Option<Progress> {
        self.tier.now = self.tier.now + ms(1);
        let mut said = Said::from(self.poll(A));
        let answers = if b_hears { self.tell(A, B, &said.transfers).transfers } else { Vec::new() };
        said.progress.pop().or_else(|| self.tell(B, A, &answers).progress.pop())
    }

    fn progress(&mut self, b_hears: bool) -> Progress {
        (0..100).find_map(|_| self.tick(b_hears)).expect("the move stands still")
    }

    /// Takes the move, of a slot with one flow, as far as the grant.
    pub fn install_beside_a_mute_next_hop(&mut self) {
        assert!(self.processes(A, self.origin(), label(SLOT, 0)));
        let offer = self.offer();
        let confirmed = self.tell(A, B, &offer.transfers);
        self.tell(B, A, &confirmed.transfers);
        assert!(matches!(self.progress(true), Progress::PreCopied { .. }));
    }

    /// Gives B the slot's next packet, and says for how many milliseconds it keeps that back, up to so many.
    fn keeps_back(&mut self, place: u32, most_ms: usize) -> usize {
        assert!(self.processes(B, self.origin(), Label { epoch: self.of.epoch, ..label(SLOT, place) }));
        let is_kept = |_: &usize| {
            self.tick(true);
            [A, B].into_iter().for_each(|who| _ = self.renew(who));
            self.count(B, "kept_back_bytes") > 0
        };
        (0..most_ms).take_while(is_kept).count()
    }
}

/// Their next hop is new, and answers nothing. After half a second of that it is silent.
fn with_a_mute_next_hop() -> Workers {
    let mut workers = Workers::new(ROUTE);
    let route = config(&ROUTE.replace("4789", "4790"));
    workers.tier.log(Record::Configured { config: route.into() });
    [A, B].into_iter().for_each(|who| _ = workers.send_table(who));
    workers
}

/// It has answered A too late for a hold, so no move is tried again for it. From now on it answers nothing.
pub fn with_a_late_next_hop() -> Workers {
    let mut workers = with_a_mute_next_hop();
    let (key, switch) =
        (workers.tier.cluster.table.config.hash_key, workers.tier.life(NodeId::Switch(SWITCHES[0])));
    let (mut on_the_way, mut answers) = (VecDeque::<BarrierPing>::new(), 0);
    while answers < 3 || !on_the_way.is_empty() {
        workers.tier.now = workers.tier.now + ms(1);
        workers.renew(B);
        on_the_way.extend(workers.renew(A).egress.iter().map(|(_, datagram)| barrier_ping_in(datagram, key)));
        let now = workers.tier.now;
        while let Some(barrier_ping) = on_the_way.pop_front_if(|it| now - it.sent_at >= ms(40)) {
            let mut answer = Vec::new();
            Header::BarrierPing.write_with(&barrier_ping, &mut answer);
            workers.machine(A).handle_datagram(now, switch, &answer);
            answers += 1;
        }
    }
    workers
}

fn path() -> EgressPath {
    EgressPath { via: address(4790), port: 0 }
}

fn liveness_probes_path() -> EgressPath {
    EgressPath { port: LIVENESS_PROBE_PORT as u8, ..path() }
}

/// Takes a move as far as the confirmed final copy. Its barrier ping is still in the kernel of the source's host, or is not.
fn hold(workers: &mut Workers, is_on_host: bool) {
    workers.install_beside_a_mute_next_hop();
    assert!(workers.processes(A, workers.origin(), label(SLOT, 1)));
    let held = workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest()));
    assert!(held.marked.contains(&path()));
    let since = if is_on_host { workers.tier.now } else { Time::NEVER };
    workers.machine(A).handle_unsent_barrier_pings(path(), Time::NEVER, since);
    let confirmed = workers.tell(A, B, &Said::from(held).transfers);
    workers.tell(B, A, &confirmed.transfers);
}

fn release(mut workers: Workers, is_on_host: bool) -> Workers {
    hold(&mut workers, is_on_host);
    assert!(matches!(workers.progress(true), Progress::Released { .. }), "one next hop blocks the move");
    workers
}

fn with_a_silent_next_hop() -> Workers {
    let mut workers = with_a_mute_next_hop();
    assert!(falls_silent(&mut workers, Time::NEVER));
    workers
}

#[test]
fn a_full_link_to_one_next_hop_blocks_no_move() {
    assert!(release(with_a_late_next_hop(), true).serves(B));
}

/// Once they have left, the wait is the deadline, and half a second more if an answer may come.
#[test]
fn a_destination_keeps_back_while_the_sources_last_packets_are_still_on_its_host() {
    for (workers, wait_ms) in [(with_a_late_next_hop(), 530), (with_a_silent_next_hop(), 30)] {
        let mut workers = release(workers, true);
        assert_eq!(workers.keeps_back(2, 4000), 4000);
        workers.machine(A).handle_unsent_barrier_pings(path(), Time::NEVER, Time::NEVER);
        assert!(workers.keeps_back(3, 4000).abs_diff(wait_ms) <= 1);
    }
}

#[test]
fn a_silent_next_hop_whose_packets_have_left_is_not_waited_for_after_the_release() {
    assert_eq!(release(with_a_silent_next_hop(), false).keeps_back(2, 100), 0);
}

#[test]
fn a_source_resumes_unless_its_destination_agrees_to_keep_back() {
    let mut workers = with_a_late_next_hop();
    hold(&mut workers, false);
    assert!(matches!(workers.progress(false), Progress::Aborted { why: Abort::Deadline, .. }));
}

fn says_it_sends(workers: &mut Workers) -> bool {
    let next_word = |_| {
        workers.tier.now = workers.tier.now + ms(1);
        workers.poll(A).messages.into_iter().find_map(|(.., message)| match message {
            Message::Report(_, Report::Member(_, News::Leaving { is_sending, .. })) => Some(is_sending),
            _ => None,
        })
    };
    (0..1000).find_map(next_word).unwrap()
}

/// A has released every slot and asked to leave, and its last packets have only now left its host.
fn with_a_leaving_source() -> Workers {
    let mut workers = with_a_silent_next_hop();
    workers.of.slots = SLOTS.into();
    let mut workers = release(workers, true);
    let now = workers.tier.now;
    workers.machine(A).leave(now);
    assert!(says_it_sends(&mut workers));
    workers.machine(A).handle_unsent_barrier_pings(path(), Time::NEVER, Time::NEVER);
    workers
}

#[test]
fn a_source_does_not_exit_while_its_last_packets_are_still_on_its_host() {
    let mut workers = with_a_leaving_source();
    (0..40).for_each(|_| _ = workers.tick(true));
    assert!(!says_it_sends(&mut workers));
}

#[test]
fn nor_until_its_destination_has_heard_that_the_wait_is_over() {
    let mut workers = with_a_leaving_source();
    (0..500).for_each(|_| _ = workers.tick(false));
    assert!(says_it_sends(&mut workers));
    (0..21).for_each(|_| _ = workers.tick(true));
    assert!(!says_it_sends(&mut workers));
}

#[test]
fn a_destination_that_never_hears_of_it_keeps_the_source_only_until_the_wait_has_run_out() {
    let mut workers = with_a_leaving_source();
    (0..6000).for_each(|_| _ = workers.tick(false));
    assert!(!says_it_sends(&mut workers));
}

/// A new leader has heard neither party's first word.
#[test]
fn both_parties_remember_that_a_move_went_unconfirmed() {
    let mut workers = release(with_a_late_next_hop(), false);
    let hold = Hold { held_us: 0, unconfirmed_by: Some(path().via) };
    for who in [A, B] {
        assert_eq!(workers.ask(who).progress, [Progress::Released { flows: 0, hold }]);
    }
}

/// Whether A's next hop does within 1.8 s, if A's own queue has had a barrier ping for it since then, and no liveness probe has left the host.
fn falls_silent(workers: &mut Workers, queued_since: Time) -> bool {
    workers.machine(A).handle_unsent_barrier_pings(path(), queued_since, queued_since);
    workers.machine(A).handle_unsent_barrier_pings(liveness_probes_path(), Time::NEVER, queued_since);
    (0..1800).any(|_| {
        workers.wait(ms(1));
        workers.count(A, "silent_next_hops") > 0
    })
}

/// With a health check its slots would take another next hop, and overtake what waits.
#[test]
fn a_next_hop_is_not_silent_while_its_barrier_pings_wait_behind_the_workers_own_backlog() {
    let mut workers = with_a_mute_next_hop();
    let now = workers.tier.now;
    assert!(!falls_silent(&mut workers, now));
    assert!(falls_silent(&mut with_a_mute_next_hop(), Time::NEVER));
}

/// Whether A's next hop is silent after 1.8 s, if each barrier ping leaves A's own queue after so long.
fn falls_silent_behind(backlog: Duration, liveness_probes_leave: bool) -> bool {
    let (mut workers, path) = (with_a_mute_next_hop(), path());
    let liveness_probes_since = if liveness_probes_leave { Time::NEVER } else { workers.tier.now };
    workers.machine(A).handle_unsent_barrier_pings(
        liveness_probes_path(),
        Time::NEVER,
        liveness_probes_since,
    );
    let mut queued = VecDeque::new();
    for _ in 0..1800 {
        workers.tier.now = workers.tier.now + ms(1);
        let now = workers.tier.now;
        if workers.poll(A).marked.contains(&path) {
            queued.push_back(now);
        }
        while queued.pop_front_if(|since| now - *since >= backlog).is_some() {}
        let since = queued.front().copied().unwrap_or(Time::NEVER);
        workers.machine(A).handle_unsent_barrier_pings(path, since, since);
    }
    workers.count(A, "silent_next_hops") > 0
}

#[test]
fn but_it_is_once_they_have_left_that_backlog_and_get_no_answer() {
    for liveness_probes_leave in [false, true] {
        assert!(falls_silent_behind(ms(50), liveness_probes_leave));
        assert!(falls_silent_behind(ms(250), liveness_probes_leave), "a backlog hides a dead next hop");
    }
}

#[test]
fn a_dead_next_hop_is_found_in_time_though_a_burst_is_ahead_of_its_first_barrier_ping() {
    assert!(falls_silent_behind(ms(2000), true), "a long burst hides a dead next hop");
}

pub fn barrier_ping_in(datagram: &[u8], key: [u64; 2]) -> BarrierPing {
    let mut echo = edge::packets(datagram).next().unwrap().unwrap().1.to_vec();
    // After the IP header comes the type, and 0 is a reply.
    echo[20] = 0;
    BarrierPing::answered_by(key, &echo).unwrap()
}

/// A's next hop has just been probed for the first time, and the barrier ping stays in A's own queue. Scouts
/// stay in the kernel for so long, and are then answered, but no more often than this. Returns after how many milliseconds
/// it is silent, if that is within five seconds, and how many barrier pings there were.
fn liveness_probe(in_kernel: Duration, answers_every: Duration) -> (Option<usize>, usize) {
    let (mut workers, last) = (with_a_mute_next_hop(), liveness_probes_path());
    while workers.poll(A).marked.is_empty() {
        workers.tier.now = workers.tier.now + ms(1);
    }
    let (began, switch) = (workers.tier.now, workers.tier.life(NodeId::Switch(SWITCHES[0])));
    workers.machine(A).handle_unsent_barrier_pings(path(), began, began);
    let (mut on_host, mut answer_at, mut barrier_pings) = (VecDeque::<BarrierPing>::new(), began, 0);
    let is_silent = |_| {
        workers.tier.now = workers.tier.now + ms(1);
        let (now, out) = (workers.tier.now, workers.renew(A));
        barrier_pings += out.marked.len();
        let key = workers.tier.cluster.table.config.hash_key;
        let liveness_probes = out.egress.iter().filter(|(exit, _)| exit.path == last);
        on_host.extend(liveness_probes.map(|(_, datagram)| barrier_ping_in(datagram, key)));
        while let Some(barrier_ping) = on_host.pop_front_if(|it| now - it.sent_at >= in_kernel) {
            if now - answer_at >= answers_every || answer_at == began && answers_every < Duration::MAX {
                let mut answer = Vec::new();
                Header::BarrierPing.write_with(&barrier_ping, &mut answer);
                workers.machine(A).handle_datagram(now, switch, &answer);
                answer_at = now;
            }
        }
        let since = on_host.front().map_or(Time::NEVER, |it| it.sent_at);
        workers.machine(A).handle_unsent_barrier_pings(last, Time::NEVER, since);
        workers.count(A, "silent_next_hops") > 0
    };
    ((0..5000).position(is_silent), barrier_pings)
}

/// As soon as with no burst.
#[test]
fn a_liveness_probe_that_passes_the_burst_finds_a_dead_next_hop() {
    let (after_ms, _) = liveness_probe(Duration::ZERO, Duration::MAX);
    assert!(after_ms.is_some_and(|it| (500..=540).contains(&it)), "{after_ms:?}");
}

#[test]
fn a_next_hop_that_answers_one_liveness_probe_a_second_is_not_silent_behind_a_burst() {
    let (after_ms, barrier_pings) = liveness_probe(Duration::ZERO, ms(900));
    assert!(after_ms.is_none() && barrier_pings < 150, "{after_ms:?}, {barrier_pings}");
}

#[test]
fn nor_is_one_whose_liveness_probes_wait_in_the_kernel() {
    assert_eq!(liveness_probe(ms(800), Duration::ZERO).0, None);
}

#[test]
fn a_worker_tells_its_driver_when_its_lease_ends() {
    let mut workers = Workers::new(ROUTE);
    assert_eq!(workers.poll(A).leased_until, workers.tier.now + LEASE);
}

#[test]
fn the_barrier_pings_of_many_paths_go_a_few_in_each_turn() {
    let vias = Vec::from_iter((0..200).map(|port| address(5000 + port).to_string()));
    let mut workers = Workers::new(&ROUTE.replace("['127.0.0.1:4789']", &format!("{vias:?}")));
    // After a stall, all of the 80 that have been sent so far are due again.
    workers.wait(ms(400));
    workers.tier.now = workers.tier.now + ms(200);
    let barrier_pings = Vec::from_iter((0..40).map(|_| workers.poll(A).marked.len()));
    assert!(
        barrier_pings.iter().sum::<usize>() >= 50 && barrier_pings.iter().all(|&count| count <= 41),
        "{barrier_pings:?}"
    );
}

/// A's slot has just used so many next hops, which are slow to answer.
fn with_next_hops(next_hops: u8) -> Workers {
    let mut workers = Workers::new(ROUTE);
    let route = |host: u8| {
        ROUTE.replace("0.0.0.0/0", &format!("192.0.2.{host}/32")).replace("4789", &format!("5{host:03}"))
    };
    let routes = config(&Vec::from_iter((0..next_hops).map(route)).join("\n"));
    workers.tier.log(Record::Configured { config: routes.into() });
    [A, B].into_iter().for_each(|who| _ = workers.send_table(who));
    let (origin, began, from) = (workers.origin(), workers.tier.now, workers.tier.owner(C).into());
    workers.tell_clock(A, origin);
    for host in 0..next_hops {
        let [source, destination] =
            ["10.0.0.1:1000".into(), format!("192.0.2.{host}:443")].map(|it: String| it.parse().unwrap());
        let (packet, mut datagram) =
            (Packet { source, destination, transport: Transport::Udp, payload: &[] }, Vec::new());
        Header::Forwarded { strain: Strain::None }.write(&mut datagram);
        origin.write_run(&mut datagram, |out| label(SLOT, host.into()).write_entry(out, &packet.to_vec()));
        workers.machine(A).handle_datagram(began, from, &datagram);
    }
    workers.poll(A);
    workers
}

#[test]
fn a_worker_repeats_4000_barrier_pings_a_second_at_most_beyond_a_burst() {
    let mut workers = with_next_hops(250);
    workers.offer();
    let mut barrier_pings_in = |span_ms| -> usize {
        let turn = |_| {
            workers.tier.now = workers.tier.now + Duration::from_micros(50);
            workers.poll(A).marked.len()
        };
        (0..span_ms * 20).map(turn).sum()
    };
    barrier_pings_in(20);
    // Each is due twice in these 40 ms. The burst has 128, and there are a few probes.
    let repeats = barrier_pings_in(40);
    assert!((200..320).contains(&repeats), "{repeats}");
}

#[test]
fn a_barrier_pings_copies_count_among_those() {
    let mut workers = with_next_hops(30);
    workers.offer();
    let turn = |_| {
        workers.tier.now = workers.tier.now + Duration::from_micros(50);
        workers.poll(A).marked.len()
    };
    // Each is due five times in these 50 ms, which would be 1,200 with all the copies.
    let barrier_pings: usize = (0..1000).map(turn).sum();
    assert!((200..360).contains(&barrier_pings), "{barrier_pings}");
}

/// A next hop that rations its echoes may answer only the first of each, and that answer's switch may have stopped.
#[test]
fn each_repeat_begins_at_another_address() {
    let mut workers = with_a_mute_next_hop();
    let mut config = workers.tier.cluster.table.config.clone();
    let public = |host| PublicAddress::new([203, 0, 113, host].into(), false);
    config.public = [1, 2, 3, 4, 5].map(public).into();
    workers.tier.log(Record::Configured { config: config.into() });
    workers.send_table(A);
    assert!(workers.processes(A, workers.origin(), label(SLOT, 0)));
    workers.offer();
    let (mut firsts, mut sizes) = (BTreeSet::new(), Vec::new());
    for _ in 0..100 {
        workers.tier.now = workers.tier.now + ms(1);
        let host = |(_, datagram)| edge::packets(datagram).next().unwrap().unwrap().1[15];
        let hosts = Vec::from_iter(workers.poll(A).egress.iter().map(host));
        sizes.extend(hosts.first().map(|_| BTreeSet::from_iter(&hosts).len()));
        firsts.extend(hosts.first().copied());
    }
    assert_eq!(firsts.len(), 5, "{firsts:?}");
    assert_eq!(sizes, [5, 1, 1, 1, 5, 1], "only the first has copies, and the last within 50 ms");
}

/// From the offer.
fn time_to_install(next_hops: u8) -> (Progress, Duration) {
    let mut workers = with_next_hops(next_hops);
    let (began, offer) = (workers.tier.now, workers.offer());
    let confirmed = workers.tell(A, B, &offer.transfers);
    workers.tell(B, A, &confirmed.transfers);
    let progress = (0..1100).find_map(|_| workers.tick(true)).expect("the move stands still");
    (progress, workers.tier.now - began)
}

/// A hold's barrier pings would queue behind them, and its packets would be held for order for the answers.
#[test]
fn a_move_lets_many_barrier_pings_be_answered_before_its_hold() {
    let [few, many] = [100, 200].map(time_to_install);
    assert!(
        matches!(few.0, Progress::Aborted { why: Abort::Unanswered, held_us: 0 }) && few.1 < ms(120),
        "{few:?}"
    );
    assert!(matches!(many.0, Progress::PreCopied { .. }) && many.1 > ms(400), "{many:?}");
}

/// A's host has forgotten the narrow link, and B's has never heard of it.
#[test]
fn a_new_destination_starts_from_the_mtu_that_its_source_has_found() {
    let mut workers = with_a_mute_next_hop();
    for (who, bytes) in [(A, 1500), (A, 9000), (B, 9000)] {
        workers.machine(who).handle_next_hop_mtu(path().via, bytes);
    }
    let offer = workers.offer();
    workers.tell(A, B, &offer.transfers);
    assert_eq!(workers.count(B, "least_route_mtu_bytes"), 1450, "the destination's packets are too large");
}
