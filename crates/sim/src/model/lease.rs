//! A model of one worker's lease, renewed by the leader or by a majority of three switches, and of its fence.
//!
//! Time goes in ticks, and everything timed is a count of the ticks that it has left, so runs of any length
//! fit in a finite model. All clocks tick together: the allowance for drift is not modelled. A request
//! reaches its grantor at once or never, since a later arrival could only grant less. Answers take any time.
//! A report of a fence is heard at once or never, too: a later one could only make the wait longer.

use stateright::{Model, Property};

const LEASE_TICKS: u8 = 2;
const SWITCHES: usize = 3;
const MAJORITY: usize = SWITCHES / 2 + 1;

/// The rules of leases, each by the way to break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    CountFromAnswer,
    MinorityRenews,
    LeaderRenewsWithoutWriting,
    LeaderRenewsOnEarlierWrite,
    LeaderRenewsFenced,
    SwitchRenewsFenced,
    RestartedSwitchRenewsWithoutTable,
    WaitWithTooFewSwitches,
    WaitTooShort,
    SwitchReportsWithoutFence,
    SwitchForgetsRenewal,
    RestartedSwitchForgetsEarlierLife,
    LeaderForgetsRenewal,
    LeaderForgetsPredecessor,
    FenceDatedBySwitchRenewal,
    RestartedSwitchGreetsNobody,
}

/// Expiry waits for both kinds. Each wait must outlast its own kind's renewals with no help from the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grantors {
    Leaders,
    Switches,
}

#[derive(Clone, Copy, Debug)]
pub struct Leases {
    pub grantors: Grantors,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    fenced: bool,
    expired: bool,
    /// The leader, and then its predecessor, which may not know that it is deposed.
    leaders: [Leader; 2],
    by_leader: Renewal,
    /// Sorted, since they are alike.
    switches: [Switch; SWITCHES],
    /// What is left of a lease since the last write landed. No successor can have seen that head sooner.
    since_write: u8,
    /// The leader's wait since it saw the head that it replaced, or since its own last renewal.
    office_wait: u8,
    /// Its wait since the earliest time at which it knows that the log had the fence.
    fence_wait: Option<u8>,
}

/// What one grantor has given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Renewal {
    in_flight: Option<u8>,
    arrived: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    knows_fence: bool,
    /// The latest request that it has heard.
    request: u8,
    write: Option<Write>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Write {
    /// The latest request that came before it began.
    request: u8,
    landed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Switch {
    /// Whether the worker has yet to hear of this life, and so cannot ask it. No table tells it here.
    stranger: bool,
    knows_fence: bool,
    /// What is left of a lease since this life learned of the fence,
    since_fence: u8,
    /// and since it began or last renewed.
    since_renewal: u8,
    /// The leader's wait for this switch, once some life of it has reported the fence.
    wait: Option<u8>,
    renewal: Renewal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    Elect,
    Fence,
    ReadFence,
    CoordinatorsRestart,
    Expire,
    AskLeader(usize),
    BeginWrite(usize),
    HearOfWrite(usize),
    LandWrite,
    LeaderRenewalArrives,
    AskSwitch(usize),
    SwitchRenewalArrives(usize),
    SwitchLearns(usize),
    SwitchReports(usize),
    SwitchRestarts(usize),
    SwitchGreets(usize),
}

impl Leases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn by_switches(&self, world: &World) -> bool {
        let needed = if self.has(Flaw::MinorityRenews) { MAJORITY - 1 } else { MAJORITY };
        world.switches.iter().filter(|switch| switch.renewal.arrived > 0).count() >= needed
    }

    fn holds(&self, world: &World) -> bool {
        world.by_leader.arrived > 0 || self.by_switches(world)
    }

    /// Whether the worker can come by a lease from here with no word from any leader.
    fn switches_suffice(&self, mut world: World) -> bool {
        for switch in 0..SWITCHES {
            for action in [Action::SwitchGreets, Action::AskSwitch, Action::SwitchRenewalArrives] {
                self.apply(&mut world, action(switch));
            }
        }
        self.by_switches(&world)
    }

    /// `None` if the step cannot be taken.
    fn apply(&self, world: &mut World, action: Action) -> Option<()> {
        match action {
            Action::Tick => world.tick(),
            Action::Elect => self.elect(world),
            Action::CoordinatorsRestart => {
                self.elect(world);
                world.fence_wait = None;
                world.switches.iter_mut().for_each(|switch| switch.wait = None);
            }
            Action::Fence => (world.fenced, world.leaders[0].knows_fence) = (true, true),
            Action::ReadFence => world.fenced.then(|| shorten(&mut world.fence_wait, LEASE_TICKS))?,
            Action::Expire => world.expired |= world.fenced && self.has_waited(world),
            Action::AskLeader(leader) => self.ask_leader(world, leader)?,
            Action::BeginWrite(leader) => {
                let Leader { request, write, .. } = &mut world.leaders[leader];
                write.get_or_insert(Write { request: *request, landed: false });
            }
            // Only the current leader's write finds the head that it expects.
            Action::LandWrite => {
                world.leaders[0].write.as_mut()?.landed = true;
                world.since_write = LEASE_TICKS;
            }
            Action::HearOfWrite(leader) => {
                let Leader { knows_fence, request, ref mut write } = world.leaders[leader];
                let write = write.take_if(|write| write.landed)?;
                if !knows_fence || self.has(Flaw::LeaderRenewsFenced) {
                    let late = self.has(Flaw::LeaderRenewsOnEarlierWrite);
                    world.by_leader.send(if late { request } else { write.request });
                    if leader == 0 && !self.has(Flaw::LeaderForgetsRenewal) {
                        world.office_wait = LEASE_TICKS;
                    }
                }
            }
            Action::LeaderRenewalArrives => self.deliver(&mut world.by_leader)?,
            Action::AskSwitch(switch) => {
                let switch = &mut world.switches[switch];
                (!switch.stranger && (!switch.knows_fence || self.has(Flaw::SwitchRenewsFenced)))
                    .then(|| switch.renewal.send(LEASE_TICKS))?;
                if !self.has(Flaw::SwitchForgetsRenewal) {
                    switch.since_renewal = LEASE_TICKS;
                }
            }
            Action::SwitchRenewalArrives(switch) => self.deliver(&mut world.switches[switch].renewal)?,
            Action::SwitchLearns(switch) => {
                let switch = &mut world.switches[switch];
                (world.fenced && !switch.knows_fence)
                    .then(|| (switch.knows_fence, switch.since_fence) = (true, LEASE_TICKS))?;
            }
            Action::SwitchReports(switch) => self.report(world, switch)?,
            Action::SwitchGreets(switch) => {
                world.switches[switch].stranger &= self.has(Flaw::RestartedSwitchGreetsNobody)
            }
            Action::SwitchRestarts(switch) => {
                let switch = &mut world.switches[switch];
                switch.stranger = self.grantors == Grantors::Switches;
                switch.knows_fence = world.fenced && !self.has(Flaw::RestartedSwitchRenewsWithoutTable);
                switch.since_fence = if switch.knows_fence { LEASE_TICKS } else { 0 };
                switch.since_renewal =
                    if self.has(Flaw::RestartedSwitchForgetsEarlierLife) { 0 } else { LEASE_TICKS };
            }
        }
        Some(())
    }

    /// The successor has heard all that its predecessor did, which is the most that a follower can have.
    fn elect(&self, world: &mut World) {
        let successor = Leader { knows_fence: world.fenced, ..Leader::default() };
        world.leaders = [successor, world.leaders[0]];
        world.office_wait = if self.has(Flaw::LeaderForgetsPredecessor) { 0 } else { world.since_write };
        world.since_write = LEASE_TICKS;
    }

    fn report(&self, world: &mut World, switch: usize) -> Option<()> {
        let switch = &mut world.switches[switch];
        let misdated = self.has(Flaw::FenceDatedBySwitchRenewal);
        (switch.knows_fence || self.has(Flaw::SwitchReportsWithoutFence)).then(|| {
            shorten(&mut switch.wait, switch.since_renewal);
            shorten(&mut world.fence_wait, if misdated { switch.since_renewal } else { switch.since_fence });
        })
    }

    fn has_waited(&self, world: &World) -> bool {
        let is_over = |left: u8| left <= u8::from(self.has(Flaw::WaitTooShort));
        match self.grantors {
            Grantors::Leaders => is_over(world.office_wait) || world.fence_wait.is_some_and(is_over),
            Grantors::Switches => {
                let meets_every_majority = SWITCHES - MAJORITY + 1;
                let needed = meets_every_majority - usize::from(self.has(Flaw::WaitWithTooFewSwitches));
                world.switches.iter().filter(|switch| switch.wait.is_some_and(is_over)).count() >= needed
            }
        }
    }

    fn ask_leader(&self, world: &mut World, leader: usize) -> Option<()> {
        let leader = &mut world.leaders[leader];
        (!leader.knows_fence || self.has(Flaw::LeaderRenewsFenced)).then(|| leader.request = LEASE_TICKS)?;
        if self.has(Flaw::LeaderRenewsWithoutWriting) {
            world.by_leader.send(LEASE_TICKS);
        }
        Some(())
    }

    fn deliver(&self, renewal: &mut Renewal) -> Option<()> {
        let left = renewal.in_flight.take()?;
        renewal.arrived =
            renewal.arrived.max(if self.has(Flaw::CountFromAnswer) { LEASE_TICKS } else { left });
        Some(())
    }

    /// Wipes what can have no further effect, so that states that differ only in that are one.
    fn tidy(&self, world: &mut World) {
        for Renewal { in_flight, arrived } in world.renewals() {
            in_flight.take_if(|left| left <= arrived && !self.has(Flaw::CountFromAnswer));
        }
        if self.grantors == Grantors::Switches {
            (world.leaders, world.since_write, world.office_wait, world.fence_wait) = Default::default();
            world.switches.iter_mut().for_each(|switch| switch.since_fence = 0);
        }
        world.switches.sort();
    }
}

fn shorten(wait: &mut Option<u8>, left: u8) {
    *wait = Some(wait.map_or(left, |wait| wait.min(left)));
}

impl Renewal {
    /// Of the answers in flight, only the one that grants most matters.
    fn send(&mut self, left: u8) {
        self.in_flight = self.in_flight.max(Some(left));
    }
}

impl World {
    fn renewals(&mut self) -> impl Iterator<Item = &mut Renewal> {
        self.switches.iter_mut().map(|switch| &mut switch.renewal).chain([&mut self.by_leader])
    }

    fn tick(&mut self) {
        let tick = |left: &mut u8| *left = left.saturating_sub(1);
        for renewal in self.renewals() {
            renewal.in_flight.iter_mut().chain([&mut renewal.arrived]).for_each(tick);
        }
        for leader in &mut self.leaders {
            leader
                .write
                .iter_mut()
                .map(|write| &mut write.request)
                .chain([&mut leader.request])
                .for_each(tick);
        }
        for Switch { since_fence, since_renewal, wait, .. } in &mut self.switches {
            wait.iter_mut().chain([since_fence, since_renewal]).for_each(tick);
        }
        self.fence_wait.iter_mut().chain([&mut self.office_wait, &mut self.since_write]).for_each(tick);
    }
}

impl Model for Leases {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Fence, Expire, CoordinatorsRestart]);
        let reporting = [SwitchLearns, SwitchReports, SwitchRestarts];
        match self.grantors {
            Grantors::Leaders => {
                actions.extend([Elect, ReadFence, LandWrite, LeaderRenewalArrives]);
                for leader in 0..2 {
                    actions.extend([AskLeader, BeginWrite, HearOfWrite].map(|action| action(leader)));
                }
                // One switch is enough to date the fence.
                actions.extend(reporting.map(|action| action(SWITCHES - 1)));
            }
            Grantors::Switches => {
                for switch in 0..SWITCHES {
                    actions
                        .extend([SwitchGreets, AskSwitch, SwitchRenewalArrives].map(|action| action(switch)));
                    actions.extend(reporting.map(|action| action(switch)));
                }
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = *world;
        self.apply(&mut next, action)?;
        self.tidy(&mut next);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        let mut properties = vec![
            always("no lease once expired", |leases, world| !(world.expired && leases.holds(world))),
            sometimes("a lease runs into the last tick of the wait", |leases, world| {
                let mut next = *world;
                next.tick();
                world.fenced && leases.holds(world) && leases.has_waited(&next)
            }),
        ];
        properties.extend(match self.grantors {
            Grantors::Leaders => vec![
                sometimes("a deposed leader is asked after expiry", |_, world| {
                    world.expired && world.leaders[1].request == LEASE_TICKS
                }),
                sometimes("a new leader need not wait", |leases, world| {
                    !world.expired && world.office_wait == LEASE_TICKS && leases.has_waited(world)
                }),
            ],
            Grantors::Switches => vec![
                sometimes("a switch renews after expiry", |_, world| {
                    world.expired && world.switches.iter().any(|switch| switch.renewal.arrived == LEASE_TICKS)
                }),
                always("the switches suffice", |leases, world| {
                    world.fenced || leases.switches_suffice(*world)
                }),
            ],
        });
        properties
    }
}
