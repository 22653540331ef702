//! A flood at a VIP, of twice what a worker carries, beside tenants that make requests through the NAT.

use std::collections::BTreeMap;

use ferry_sim::{Detail, Transcript};
use ferry_wire::Time;

use super::*;

const CLIENT: usize = 0;
/// The flood has a packet in each step, and the tenants a request in so many. That is a fifth of what a worker carries.
const STEP: Duration = us(50);
const STEPS_PER_REQUEST: usize = 40;

#[derive(Clone, Copy, Debug)]
enum Flood {
    /// From so many sources, or from a new one for each packet.
    Syns(Option<usize>),
    Udp(Option<usize>),
    /// Each client has an address of its own, and answers the backend.
    Handshakes,
}

struct Flooded {
    script: Script,
    flood: Flood,
    step: Duration,
    sources: Vec<usize>,
    /// Each request's connection, and when it was opened.
    requests: Vec<(usize, Time)>,
}

impl Flooded {
    fn new(flood: Flood) -> Self {
        Self::through(3, Duration::ZERO, flood)
    }

    /// So many switches, at this distance from the worker.
    fn through(switches: u16, delay: Duration, flood: Flood) -> Self {
        let mut setup = setup();
        setup.config.switches = switches;
        ferry_sim::tenants::add_to(&mut setup.config);
        let mut script = Script::silent(setup, 0);
        script.world.nodes.iter_mut().filter(|node| A == node.id.into()).for_each(|a| a.fabric_delay = delay);
        let count = match flood {
            Flood::Syns(sources) | Flood::Udp(sources) => sources.unwrap_or(0),
            Flood::Handshakes => 0,
        };
        let source = |n| {
            let traffic = &mut script.wait(ms(1)).world.traffic;
            traffic.knock(SlotId(n as u32 % 16), matches!(flood, Flood::Syns(_)), false);
            n
        };
        let sources = (0..count).map(source).collect();
        script.wait(ms(500)).world.transcript = Transcript::new(Detail::Packets);
        Self { script, flood, step: STEP, sources, requests: Vec::new() }
    }

    fn run(&mut self, span: Duration) -> &mut Self {
        for step in 0..span.div_duration_f64(self.step) as usize {
            let (now, traffic) = (self.script.world.now, &mut self.script.world.traffic);
            let switch = traffic.switches[step % traffic.switches.len()];
            match self.flood {
                Flood::Syns(None) => traffic.knock(SlotId(step as u32 % 16), true, false),
                Flood::Udp(None) => traffic.knock(SlotId(step as u32 % 16), false, false),
                Flood::Handshakes => traffic.knock(SlotId(step as u32 % 16), true, true),
                _ => traffic.talk_through(self.sources[step % self.sources.len()], CLIENT, switch),
            }
            if step.is_multiple_of(STEPS_PER_REQUEST) {
                self.requests.push((traffic.open(SlotId(self.requests.len() as u32 % 16), true, true), now));
            }
            self.script.wait(self.step);
        }
        self
    }

    /// Ends the flood. No packet of a tenant's may be missing. Gives, for each request, how long after the
    /// flood's start it was made, and how long its four packets have spent in the tier together: a handshake, and an answer.
    fn requests(&mut self) -> Vec<(Duration, Duration)> {
        let (mut on_the_way, mut took) = (BTreeMap::new(), BTreeMap::<usize, Vec<Duration>>::new());
        for (at, line) in &self.script.wait(ms(400)).world.transcript.lines {
            let field = |name| line.split(name).nth(1)?.split(',').next()?.parse::<usize>().ok();
            if line.contains(" reads ") && line.contains("nat: true") {
                on_the_way.insert(field("stamp: "), (field("number: ").unwrap(), *at));
            } else if line.contains("sent Passed")
                && let Some((flow, read_at)) = on_the_way.remove(&field("stamp: "))
            {
                took.entry(flow).or_default().push(*at - read_at);
            }
        }
        assert_eq!(on_the_way.len(), 0, "tenants' packets were lost beside {:?}", self.flood);
        let request = |&(flow, at): &(usize, Time)| {
            assert_eq!(took[&flow].len(), 4, "a request was not answered beside {:?}", self.flood);
            (at - self.requests[0].1, took[&flow].iter().sum())
        };
        self.requests.iter().map(request).collect()
    }
}

fn tenants_do_not_wait_behind(flood: Flood) {
    let mut tier = Flooded::new(flood);
    let requests = tier.run(ms(1500)).requests();
    let longest = |from| requests.iter().filter(|it| it.0 >= from).map(|it| it.1).max().unwrap();
    let [at_first, later] = [Duration::ZERO, ms(100)].map(longest);
    println!("MEASURE {flood:?}: {at_first:?} at first, and then {later:?}");
    assert!(tier.script.shed() > 10_000 && at_first < ms(50), "a request took {at_first:?} beside {flood:?}");
    tier.script.finish();
}

#[test]
fn tenants_do_not_wait_behind_a_flood_of_syns() {
    [Some(1), Some(200), None].map(Flood::Syns).into_iter().for_each(tenants_do_not_wait_behind);
}

#[test]
fn nor_behind_one_of_udp() {
    [Some(1), Some(200), None].map(Flood::Udp).into_iter().for_each(tenants_do_not_wait_behind);
}

#[test]
fn nor_behind_one_of_whole_handshakes() {
    tenants_do_not_wait_behind(Flood::Handshakes);
}

/// The destination takes all the slots, and the flood with them.
#[test]
fn a_flooded_worker_is_drained_and_the_tenants_lose_nothing() {
    for flood in [Flood::Syns(None), Flood::Udp(Some(200)), Flood::Udp(None), Flood::Handshakes] {
        let mut tier = Flooded::new(flood);
        tier.run(ms(500)).script.begin(Goal::Fill(InstanceId(1))).begin(Goal::Drain(InstanceId(0)));
        assert!(!tier.run(ms(2000)).script.serving().contains(&0), "the drain is not over beside {flood:?}");
        let longest = tier.requests().into_iter().map(|it| it.1).max().unwrap();
        println!("MEASURE drain {flood:?}: {longest:?}");
        tier.script.finish();
    }
}

#[test]
fn tenants_do_not_wait_behind_a_flood_that_comes_through_many_switches() {
    for switches in [20, 30] {
        let requests =
            Flooded::through(switches, Duration::ZERO, Flood::Udp(Some(200))).run(ms(1500)).requests();
        let longest = |from| requests.iter().filter(|it| it.0 >= from).map(|it| it.1).max().unwrap();
        let [at_first, later] = [Duration::ZERO, ms(300)].map(longest);
        println!("MEASURE {switches} switches: {at_first:?} at first, and then {later:?}");
        assert!(later < ms(50), "{later:?} through {switches} switches");
    }
}

/// What a flood is usually left of the window does not cover this round trip. The checker fails a packet that is shed for an idle worker.
#[test]
fn a_flood_through_distant_switches_keeps_its_worker_busy() {
    let mut tier = Flooded::through(3, ms(8), Flood::Udp(Some(200)));
    let carried = tier.run(s(4)).script.count(A, "packets_total", None) as f64;
    assert!(carried > 0.95 * 4.0 * CARRIES, "{carried}");
    tier.requests();
}

/// Every packet of the flood is overtaken, and the watermark must go on all the same. Shedding keeps open flows, but
/// no handshake.
#[test]
fn idle_handshakes_end_during_a_flood() {
    let mut tier = Flooded::new(Flood::Syns(Some(200)));
    tier.sources.truncate(100);
    let timeout = tier.script.world.setup.config.timeouts.tcp_transitory;
    let flows = tier.run(timeout + s(2)).script.count(A, "flows", None) as usize;
    assert!(flows <= 100 + tier.requests.len(), "{flows} flows, and {} requests", tier.requests.len());
}

/// With the tenants' packets it is a fifth more than the worker carries.
#[test]
fn tenants_wait_behind_a_smaller_flood_only_until_it_is_shed() {
    let mut tier = Flooded::new(Flood::Udp(Some(200)));
    tier.step = us(92);
    let requests = tier.run(s(3)).requests();
    let longest = |from| requests.iter().filter(|it| it.0 >= from).map(|it| it.1).max().unwrap();
    let [at_first, later] = [Duration::ZERO, s(1)].map(longest);
    println!("MEASURE a smaller flood: {at_first:?} at first, and then {later:?}");
    assert!(tier.script.shed() > 3000 && later < ms(50), "a request took {later:?}");
    tier.script.finish();
}
