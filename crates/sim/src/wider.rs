//! What a seed may draw beyond the ordinary. Each kind has its own seeds, so the ordinary ones draw what they always did.

use std::time::Duration;

use ferry_wire::config::{Affinity, TimingConfig};
use ferry_wire::{NodeId, SlotId, Time};

use crate::check::{Promise, Violation, settled};
use crate::dice::Dice;
use crate::fault::{Connections, Fault, Harm, Severs, Site, Way};
use crate::operator::{self, TIMEOUT};
use crate::setup::{Link, Setup};
use crate::world::World;
use crate::{churn, ms};

const SUCCESSORS_WITHIN: Duration = Duration::from_secs(5);

/// [`Self::seeds`] may be added to any seed, and so may those of several kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wider {
    /// The VIP and its backends are IPv6, beside translated IPv4.
    Ipv6,
    /// Two faults at once outlast a flow's timeout and four leases, and some flows outlast them.
    LongFaults,
    /// Tenants also send DNS queries and pings.
    Queries,
    /// Clients open TCP connections from the ports of those that they have closed.
    ReusedPorts,
    /// The datagrams for each switch and worker share a [`Link`].
    SlowLinks,
    /// At the end an instance dies beside another fault, and its successors have five seconds.
    TimedSuccessors,
    /// Up to 200.
    ManySwitches,
    /// Surges of 41 to 119% of what a worker carries.
    MiddlingLoads,
    /// Workers get only a part of a core.
    SharedCores,
    /// No clock drifts. That is narrower, and shows whether a failure needs drift.
    TrueClocks,
    /// A switch is silent for longer than the router's hold time and a flow's timeout, and the router leaves it in time.
    SilentSwitches,
    /// Three tenants have the same addresses, and two of them open connections that are alike in every header.
    /// Backends call out too, and the VIP's backends may be a tenant's hosts.
    Tenants,
}

impl Wider {
    /// The ordinary seeds lie below this.
    pub const FROM: u64 = 5_000_000_000_000_000;

    pub const ALL: [Self; 12] = [
        Self::Ipv6,
        Self::LongFaults,
        Self::Queries,
        Self::ReusedPorts,
        Self::SlowLinks,
        Self::TimedSuccessors,
        Self::ManySwitches,
        Self::MiddlingLoads,
        Self::SharedCores,
        Self::TrueClocks,
        Self::SilentSwitches,
        Self::Tenants,
    ];

    pub const fn seeds(self) -> u64 {
        Self::FROM << self as u32
    }

    pub(crate) fn of(seed: u64) -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().filter(move |kind| seed / kind.seeds() % 2 == 1)
    }

    pub(crate) fn draw(self, setup: &mut Setup, dice: &mut Dice) {
        setup.wider.push(self);
        match self {
            // What a socket drops has never reached the tier, and keeps no flow alive.
            Self::LongFaults => setup.socket_datagrams = dice.pick(&[256, 16_384, 16_384]),
            Self::Queries => {
                setup.config.timeouts.dns_ntp = ms(dice.pick(&[300, 600, 2000]));
                setup.config.timeouts.icmp = ms(dice.pick(&[600, 1000, 3000]));
            }
            Self::SilentSwitches => {
                setup.config.timing.router_hold_time = setup.config.timing.lease * 10;
                setup.config.switches = setup.config.switches.max(2);
                setup.socket_datagrams = 16_384;
            }
            Self::Tenants => {
                crate::tenants::add_to(&mut setup.config);
                let vip = &mut setup.config.vips[0];
                vip.tenant = dice.pick(&[None, Some("default"), Some("one")]).map(Into::into);
                vip.affinity = dice.pick(&[Affinity::None, Affinity::ClientIp]);
            }
            Self::Ipv6 => crate::ipv6::convert(&mut setup.config, dice),
            Self::ReusedPorts => {}
            Self::TrueClocks => setup.drift_percent = 0,
            Self::SlowLinks => {
                let (megabits_per_s, queue_bytes) = (dice.pick(&[200, 1000]), dice.pick(&[32_000, 150_000]));
                setup.link = Some(Link { megabits_per_s, queue_bytes });
                setup.flood_percent = if setup.packet_cost.is_zero() { 20 } else { 0 };
            }
            Self::TimedSuccessors => setup.config.timing.lease = TimingConfig::default().lease,
            Self::ManySwitches => {
                setup.config.switches = dice.pick(&[10, 10, 40, 40, 200]);
                setup.socket_datagrams = 16_384;
            }
            Self::MiddlingLoads => setup.make_packets_dear(dice),
            Self::SharedCores => {
                setup.make_packets_dear(dice);
                setup.core_percent = dice.pick(&[50, 75]);
            }
        }
    }
}

/// Silences one switch until slots may have given up on it, and for a while after. Returns for how long.
pub(crate) fn silence_a_switch(world: &mut World, dice: &mut Dice) -> Duration {
    let config = &world.setup.config;
    let lasts = config.timing.router_hold_time
        + config.timeouts.udp * 2
        + config.timing.lease * (4 + dice.below(8) as u32);
    let sites = Vec::from_iter(world.setup.nodes().into_iter().map(Site::Node));
    let mut any =
        |test: fn(Site) -> bool| dice.pick(&Vec::from_iter(sites.iter().copied().filter(|&it| test(it))));
    let (switch, worker) = (any(Site::is_switch), any(Site::is_worker));
    let way = dice.pick(&[Way::Both, Way::In, Way::Out]);
    let cut = |others| Harm::Cut { others, way, severs: Severs::Everything(Connections::Break) };
    let harm = dice.pick(&[Harm::Crash, Harm::Freeze, Harm::Freeze, cut(vec![worker]), cut(sites)]);
    world.strike(Fault { victims: vec![switch], harm, lasts });
    lasts
}

/// Kills or freezes an instance that serves. The fault beside it is none of those that are known to keep successors away.
pub(crate) fn time_successors(world: &mut World, dice: &mut Dice) -> Result<(), Violation> {
    world.heal(None);
    world.run_for(ms(10))?;
    world.run_until(TIMEOUT, |world| {
        churn::forget_the_missed(world);
        settled(world)
    })?;
    world.talking = true;
    world.run_for(world.setup.config.timing.lease * 3)?;
    world.run_until(TIMEOUT, |world| settled(world))?;
    world.healed = false;
    if dice.percent(50) {
        operator::meddle_with_size(world, dice);
        world.run_for(dice.spread(ms(1), ms(300)))?;
    }

    let running = world.nodes.iter().filter(|node| node.due != Time::NEVER || node.process.is_some());
    let sites: Vec<_> = running.map(|node| Site::Node(node.id)).collect();
    let those = |test: fn(Site) -> bool| Vec::from_iter(sites.iter().copied().filter(|&site| test(site)));
    let (coordinators, switches) = (those(Site::is_coordinator), those(Site::is_switch));
    let dead =
        world.cluster().table.slots[dice.pick(&world.setup.busy_slots).index()].owner.worker.instance();
    let is_dead = |site: &Site| matches!(site, Site::Node(NodeId::Worker(id)) if id.instance() == dead);
    let (died_at, lasts) = (world.now, SUCCESSORS_WITHIN * 2);
    let victims = sites.iter().copied().filter(is_dead).collect();
    world.strike(Fault { victims, harm: dice.pick(&[Harm::Crash, Harm::Freeze]), lasts });

    world.run_for(dice.up_to(SUCCESSORS_WITHIN * 4 / 5))?;
    let severs = Severs::Everything(dice.pick(&[Connections::Stall, Connections::Break]));
    let way = dice.pick(&[Way::Both, Way::In, Way::Out]);
    let cut = |others: &[Site]| Harm::Cut { others: others.to_vec(), way, severs };
    let harm = dice.pick(&[Harm::Crash, Harm::Freeze, cut(&sites), cut(&coordinators)]);
    let (victims, harm) = match dice.below(4) {
        0 if switches.len() > 2 => (vec![dice.pick(&switches)], harm),
        1 if coordinators.len() > 1 => (vec![dice.pick(&coordinators)], harm),
        _ => (dice.some(&those(Site::is_worker)), cut(&coordinators)),
    };
    world.strike(Fault { victims, harm, lasts });

    world.run_for(died_at + SUCCESSORS_WITHIN - world.now)?;
    let cluster = world.cluster();
    let is_served = |slot| world.nodes.iter().any(|node| node.serving(world.now)(slot).is_some());
    let lacks_successor = |&&slot: &&SlotId| {
        let is_moving = cluster.moves.values().any(|open| open.of.slots.contains(&slot));
        !is_served(slot) && (!is_moving || cluster.table.slots[slot.index()].owner.worker.instance() == dead)
    };
    if let Some(slot) = world.setup.busy_slots.iter().find(lacks_successor) {
        world
            .checker
            .fail(Promise::PromptSuccessors, format!("slot {slot} has no heir after {SUCCESSORS_WITHIN:?}"));
    }
    world.checker.verdict(world.now)
}
