//! Two shards and a fake tier, on a clock that a test turns.

use std::collections::VecDeque;
use std::time::Duration;

use ferry_wire::config_file::ConfigFile;
use ferry_wire::{SlotId, SwitchId, Time, edge};

use super::fake_tier::{FakeTier, Parts};
use crate::check::{ShardId, ShedNotice, Stamp};
use crate::scenario::tests::plain_with;
use crate::scenario::{Edge, Scenario};
use crate::traffic::gather::{Framing, Pool};
use crate::traffic::plan::Plan;
use crate::traffic::shard::{Phase, Shard};
use crate::traffic::{Command, Outcome, addresses, ingress};

const TICK: Duration = Duration::from_millis(1);
const SHARDS: u32 = 2;

/// A packet on its way through the tier.
pub struct Transit {
    pub switch: SwitchId,
    pub slot: SlotId,
    pub input: Parts,
    pub output: Parts,
}

/// Says what really comes out for a packet.
type Defect = Box<dyn FnMut(Transit) -> Vec<Parts>>;

/// Says whether a switch reports a packet as shed, and whether it has really shed it.
type Sheds = Box<dyn FnMut(&Parts) -> (bool, bool)>;

pub struct Bench {
    pub now: Time,
    pub tier: FakeTier,
    pub defect: Defect,
    /// Switches that keep what they get, for as long as this names them.
    pub frozen: Vec<SwitchId>,
    pub sheds: Sheds,
    pub shards: Vec<Shard>,
    edge: Edge,
    /// What each switch has yet to pass on.
    queues: Vec<VecDeque<Parts>>,
}

pub fn sound(transit: Transit) -> Vec<Parts> {
    vec![transit.output]
}

impl Bench {
    pub fn new(adjust: impl FnOnce(&mut Scenario)) -> Self {
        let mut scenario = plain_with("");
        (scenario.traffic.pps, scenario.traffic.new_per_second) = (10_000, 300);
        scenario.traffic.sizes = vec![(40, 1), (64, 4), (577, 1)];
        scenario.tier.port_hold_down = Duration::from_millis(300);
        adjust(&mut scenario);
        let mut config = ConfigFile::default().resolve([5, 6]).unwrap();
        (config.slots, config.public) = (16, vec![addresses::public(0)]);
        config.vips = vec![addresses::vip(0, 3), addresses::vip(1, 3)];
        config.timeouts.udp = scenario.tier.udp_timeout;
        config.timeouts.port_hold_down = scenario.tier.port_hold_down;
        let (plan, now) = (Plan::new(&scenario), Time::ZERO + Duration::from_secs(1000));
        let shard = |index| Shard::new(&plan, &config, ShardId { index, count: SHARDS }, now);
        let (shards, queues) =
            ((0..SHARDS).map(shard).collect(), vec![VecDeque::new(); config.switches.into()]);
        Self {
            now,
            tier: FakeTier::new(&config),
            defect: Box::new(sound),
            frozen: Vec::new(),
            sheds: Box::new(|_| (false, false)),
            shards,
            edge: scenario.traffic.edge,
            queues,
        }
    }

    /// Fills, and begins to measure.
    pub fn start(mut self) -> Self {
        self.run_until(Phase::Waiting);
        self.shards.iter_mut().for_each(|shard| shard.measure(self.now));
        self
    }

    pub fn command(&mut self, command: Command) {
        self.shards.iter_mut().for_each(|shard| shard.handle_command(&command, self.now));
    }

    pub fn run_ms(&mut self, ms: u32) {
        (0..ms).for_each(|_| self.tick());
    }

    pub fn finish(mut self) -> Outcome {
        self.shards.iter_mut().for_each(|shard| shard.sweep(self.now));
        self.run_until(Phase::Done);
        let mut merged = Outcome::default();
        for shard in self.shards {
            // As if it came from another host.
            merged.merge(ferry_wire::fixed::decode(&ferry_wire::fixed::encode(&shard.finish())).unwrap());
        }
        merged
    }

    fn run_until(&mut self, phase: Phase) {
        let deadline = self.now + Duration::from_secs(20);
        while self.shards.iter().any(|shard| shard.phase() != phase) {
            assert!(self.now < deadline, "{phase:?} never came");
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        self.tier.expire(self.now);
        let (now, sides) = (self.now, self.tier.config.edge.clone());
        for switch in
            (0..self.queues.len() as u16).map(SwitchId).filter(|switch| !self.frozen.contains(switch))
        {
            for input in std::mem::take(&mut self.queues[switch.index()]) {
                let (is_named, is_shed) = (self.sheds)(&input);
                if let Some(stamp) = Stamp::find(&input.bytes()).filter(|_| is_named) {
                    let notice = ShedNotice { switch, serials: vec![stamp.serial] };
                    let datagrams: Vec<_> = notice.datagrams().collect();
                    self.shards[stamp.shard as usize]
                        .handle_datagrams(datagrams.iter().map(Vec::as_slice), now);
                }
                if is_shed {
                    continue;
                }
                let (slot, output) = self.tier.process(input.clone(), now);
                for output in (self.defect)(Transit { switch, slot, input, output }) {
                    let mut datagram = Vec::new();
                    edge::write_vxlan(&mut datagram, sides.vni(output.side), ingress::MAC, &output.bytes());
                    self.shards[ShardId::of(slot, SHARDS).index as usize]
                        .handle_datagrams([&datagram[..]].into_iter(), now);
                }
            }
        }
        for shard in &mut self.shards {
            while shard.advance(now) {}
            let mut enter = |switch: SwitchId, datagram: &[u8]| {
                for (vni, packet) in edge::packets(datagram).map(Result::unwrap) {
                    self.queues[switch.index()].push_back(Parts::parse(sides.side(vni).unwrap(), packet));
                }
            };
            if self.edge == Edge::Bundled {
                let framing = Framing::new(&self.tier.config, true);
                let mut speaker = Pool::speakers(1, self.tier.config.switches.into(), framing).remove(0);
                speaker.add(&mut shard.ingress().lanes);
                speaker.flush(now, |bundles| bundles.for_each(|(switch, bundle)| enter(switch, bundle)));
            } else {
                shard.ingress().take_plain().for_each(|(switch, _, datagram)| enter(switch, datagram));
            }
        }
    }
}
