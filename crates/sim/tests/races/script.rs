//! The words that the races are written in. Every promise is checked throughout, as in a seeded run.

use std::time::Duration;

use ferry_sim::fault::{Ailment, Ambush, Connections, Cue, Fault, Harm, Severs, Site, Target, Way};
use ferry_sim::{Branch, Detail, Dice, Rings, Setup, Violation, World, conclude, ms, operator};
use ferry_wire::api::{Goal, Outcome, Request};
use ferry_wire::{Config, CoordinatorId, InstanceId, NodeId, SlotId, SwitchId, WorkerId};

pub const A: Site = worker(0);
pub const B: Site = worker(1);
pub const C: Site = worker(2);
pub const D: Site = worker(3);
pub const COORDINATORS: [Site; 3] = [coordinator(0), coordinator(1), coordinator(2)];
pub const SWITCHES: [Site; 3] = [switch(0), switch(1), switch(2)];
pub const LEADER: Site = COORDINATORS[0];
pub const CONTROL_PLANE: [Site; 4] = [coordinator(0), coordinator(1), coordinator(2), Site::Log];

/// Longer than any race.
pub const FOR_GOOD: Duration = s(600);

pub const STALLS: Severs = Severs::Everything(Connections::Stall);
pub const BREAKS: Severs = Severs::Everything(Connections::Break);

pub const fn worker(instance: u16) -> Site {
    Site::Node(NodeId::Worker(WorkerId::new(InstanceId(instance), 0)))
}

pub const fn switch(id: u16) -> Site {
    Site::Node(NodeId::Switch(SwitchId(id)))
}

const fn coordinator(id: u8) -> Site {
    Site::Node(NodeId::Coordinator(CoordinatorId(id)))
}

/// What the victim sends to these does not arrive.
pub fn mute(others: &[Site], severs: Severs) -> Harm {
    Harm::Cut { others: others.to_vec(), way: Way::Out, severs }
}

pub fn cut(others: &[Site]) -> Harm {
    Harm::Cut { others: others.to_vec(), way: Way::Both, severs: BREAKS }
}

pub const fn s(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Every race is built twice: once for each transport.
pub fn on_rings() -> bool {
    env!("CARGO_CRATE_NAME") == "races_on_rings"
}

pub struct Script {
    pub world: World,
    /// A flow that the script keeps busy itself.
    pub stream: Option<usize>,
}

impl Script {
    /// Worker A, which is 0.0, serves both slots under traffic. B, which is 1.0, and 2.0 are spares.
    pub fn new() -> Self {
        Self::with(Setup::plain(2))
    }

    pub fn with(setup: Setup) -> Self {
        let mut script = Self::silent(setup, 0);
        script.world.talking = true;
        script.skip(s(1));
        script
    }

    /// A serves every slot, and has no traffic.
    pub fn silent(setup: Setup, seed: u64) -> Self {
        let setup = Setup { rings: setup.rings.or(on_rings().then_some(Rings::PLAIN)), ..setup };
        let mut world = World::new(setup, Dice::new(seed), Detail::Steps);
        operator::start(&mut world, 1).unwrap();
        Self { world, stream: None }
    }

    pub fn now(&mut self, victims: &[Site], harm: Harm, lasts: Duration) -> &mut Self {
        self.world.strike(Fault { victims: victims.to_vec(), harm, lasts });
        self
    }

    pub fn at(&mut self, cue: Cue, victim: Site, harm: Harm, lasts: Duration) -> &mut Self {
        self.world.lay(Ambush { cue, target: Target::Site(victim), harm, lasts });
        self
    }

    /// From now on a switch that is cut off from the leader misses everything but its part as a witness.
    pub fn spare_the_witnesses(&mut self) -> &mut Self {
        self.world.cuts_spare_witnesses = true;
        self
    }

    pub fn forget(&mut self, switch: u16) -> &mut Self {
        self.request(Request::Forget { switch: SwitchId(switch), key: None })
    }

    /// Puts a worker this far from every next hop.
    pub fn distance(&mut self, worker: Site, delay: Duration) -> &mut Self {
        let nodes = self.world.nodes.iter_mut().filter(|node| worker == node.id.into());
        nodes.flat_map(|node| &mut node.paths).for_each(|path| path.delay = delay);
        self
    }

    /// From now on it answers no echo, and every worker has noticed. So each hold lasts for its whole deadline, and no
    /// destination keeps packets back for an answer, as it would if the next hop had only just fallen mute.
    pub fn silence_the_next_hop(&mut self) -> &mut Self {
        self.world.afflict(0, Ailment::Mute, Duration::MAX);
        self.wait(s(2))
    }

    pub fn begin(&mut self, goal: Goal) -> &mut Self {
        self.request(Request::Begin { goal, force: true, key: None })
    }

    /// Begins to move one of A's slots to B. Of two that carry the hosts' random chatter, that is slot 1.
    pub fn grow(&mut self) -> &mut Self {
        self.world.evens_loads |= self.world.talking && self.world.setup.config.slots == 2;
        self.begin(Goal::Scale(2))
    }

    pub fn request(&mut self, request: Request) -> &mut Self {
        self.world.request(self.world.leader(), request);
        self
    }

    pub fn configure(&mut self, change: fn(&mut Config)) -> &mut Self {
        let mut config = self.world.cluster().config().clone();
        change(&mut config);
        self.request(operator::configure(&self.world, config))
    }

    pub fn terminate(&mut self, instance: u16, restart_after: Duration) -> &mut Self {
        self.world.terminate(InstanceId(instance), restart_after);
        self
    }

    #[track_caller]
    pub fn wait(&mut self, span: Duration) -> &mut Self {
        if let Err(violation) = self.world.run_for(span) {
            panic!("{}{violation}", self.world.transcript);
        }
        self
    }

    /// Runs on whatever the checker objects to, and returns its objections.
    pub fn run_on(&mut self, span: Duration) -> Vec<Violation> {
        let end = self.world.now + span;
        std::iter::from_fn(|| self.world.run_for(end - self.world.now).err()).collect()
    }

    /// One of a node's counters, for all reasons together.
    pub fn counter(&self, site: Site, name: &str) -> u64 {
        let counters = self.world.nodes.iter().find(|node| site == node.id.into()).unwrap().counters().0;
        counters.iter().filter(|it| it.name == name).map(|it| it.value).sum()
    }

    /// The workers that would process a packet of this slot now.
    pub fn servers(&self, slot: u32) -> Vec<Site> {
        let serving =
            self.world.nodes.iter().filter(|node| node.serving(self.world.now)(SlotId(slot)).is_some());
        serving.map(|node| node.id.into()).collect()
    }

    /// The instances that have slots, by the log.
    pub fn serving(&self) -> Vec<u16> {
        self.world.cluster().holdings.keys().map(|owner| owner.worker.instance().0).collect()
    }

    /// Of the last operation.
    pub fn outcome(&self) -> Option<Outcome> {
        self.world.cluster().operations.back().unwrap().outcome
    }

    /// Sends large packets, in quick succession, in the slot that [`Self::grow`] moves.
    #[track_caller]
    pub fn flood(&mut self, packets: usize) -> &mut Self {
        assert_eq!(self.world.pace(packets, |traffic, _| traffic.flood(SlotId(1))), Ok(()));
        self
    }

    pub fn reached(&self, branch: Branch) -> bool {
        self.world.checker.branches.runs(branch) > 0
    }

    pub fn skip(&mut self, span: Duration) -> &mut Self {
        self.wait(span).world.transcript.lines.clear();
        self
    }

    /// Runs on for `span`, in which this and nothing else must happen. Incarnations are left out, and so
    /// are the beginnings of holds.
    #[track_caller]
    pub fn expect(&mut self, span: Duration, expected: &[&str]) -> &mut Self {
        let without_lives = |line: &str| {
            let mut parts = line.split('#');
            let first = parts.next().unwrap_or_default().to_owned();
            parts.fold(first, |line, part| line + part.trim_start_matches(|c: char| c.is_ascii_digit()))
        };
        let lines = &self.wait(span).world.transcript.lines;
        let seen: Vec<_> = lines
            .iter()
            .map(|(_, line)| without_lives(line))
            .filter(|line| !line.contains(" holds "))
            .collect();
        assert!(seen == expected, "the transcript is\n{}", self.world.transcript);
        self.world.transcript.lines.clear();
        self
    }

    /// Runs on for `span`. Of the lines that contain any of `words`, there must be just these.
    #[track_caller]
    pub fn expect_of(&mut self, words: &[&str], span: Duration, expected: &[&str]) -> &mut Self {
        self.wait(span)
            .world
            .transcript
            .lines
            .retain(|(_, line)| words.iter().any(|word| line.contains(word)));
        self.expect(Duration::ZERO, expected)
    }

    /// Heals the tier, and accounts for every packet.
    #[track_caller]
    pub fn end(&mut self) {
        self.world.heal(None);
        self.wait(ms(100));
        assert_eq!(conclude(&mut self.world), Ok(()));
    }

    /// A lapse shows only once the lease is back, so not before the tier has healed.
    #[track_caller]
    pub fn end_with_no_lapse(&mut self) {
        self.end();
        assert!(!self.reached(Branch::LeaseLapsedUnfenced), "a lease lapsed");
    }
}
