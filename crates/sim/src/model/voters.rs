//! A model of one worker's lease while the voters change, and while switches leave and join again.
//!
//! It takes up where [`lease`](super::lease) leaves off, and so has neither the leader's renewals nor late
//! answers, and a lease lasts one tick. The worker has no table at all. Each switch is at any earlier version
//! of the log. The leader acts on what is true of a switch: all that it waits for stays true, so old news
//! could only make it slower.

use stateright::{Model, Property};

const SWITCHES: usize = 3;
/// The first set, and two that are proposed in turn.
const SETS: usize = 3;
/// The first, and one for each proposal, each adoption and the fence.
const VERSIONS: usize = 2 * SETS;

/// A bit for each switch.
type Switches = u8;

/// The rules for changing the voters, each by the way to break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The naive change: one record puts the new set in the place of the old,
    ReplaceAtOnce,
    /// and a fence need block only the latest.
    BlockLatestSetOnly,
    AdoptUnheard,
    AdoptOnSwitchThatIsDone,
    DoneWhileVoter,
    IgnoreProposedSet,
    IgnoreFormerSets,
    ForgetDisplacedProposal,
    FormerSetExpiresUnblocked,
    FormerSetExpiresAtOnce,
    UnlistBeforeDone,
    /// It counts any switches' renewals towards a majority of the first set.
    WorkerCountsByOldTable,
}

/// The two promises have little to do with each other, and are far cheaper to check apart.
#[derive(Clone, Copy, Debug)]
pub enum Scope {
    /// Any sets are proposed, and the worker is never fenced.
    AnySets,
    /// These sets follow one another, and the worker may be fenced at any point.
    Fenced([Switches; SETS]),
}

#[derive(Clone, Copy, Debug)]
pub struct Changes {
    pub scope: Scope,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    tables: [RoutingTable; VERSIONS],
    version: usize,
    /// Those that have yet to be proposed have no members.
    sets: [Set; SETS],
    switches: [Switch; SWITCHES],
    expired: bool,
}

/// Sets are named by their positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct RoutingTable {
    voters: usize,
    next: Option<usize>,
    fenced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Set {
    members: Switches,
    after_fence: bool,
    /// Whose votes in it the worker has, until the next tick.
    votes: Switches,
    end: Wait,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Switch {
    version: usize,
    done: bool,
    unlisted: bool,
    /// The leader's wait for its last renewal of the fenced worker.
    wait: Wait,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Wait {
    #[default]
    NotBegun,
    Running,
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    Fence,
    Expire,
    Propose(Switches),
    Adopt,
    SeeSetBlocked(usize),
    Learn(usize),
    Renew(usize),
    CountSwitch(usize),
    BeDone(usize),
    Unlist(usize),
    JoinAgain(usize),
}

impl RoutingTable {
    fn has(&self, set: usize) -> bool {
        self.voters == set || self.next == Some(set)
    }
}

impl Set {
    fn has_majority(&self, of: Switches) -> bool {
        (self.members & of).count_ones() > self.members.count_ones() / 2
    }

    fn is_blocked_by(&self, these: Switches) -> bool {
        !self.has_majority(!these)
    }
}

impl World {
    fn log(&self) -> RoutingTable {
        self.tables[self.version]
    }

    fn write(&mut self, table: RoutingTable) {
        self.version += 1;
        self.tables[self.version] = table;
    }

    fn those(&self, test: impl Fn(&Switch, RoutingTable) -> bool) -> Switches {
        let passes = |&at: &usize| test(&self.switches[at], self.tables[self.switches[at].version]);
        (0..SWITCHES).filter(passes).fold(0, |bits, at| bits | 1 << at)
    }

    fn is_voter(&self, switch: usize, table: RoutingTable) -> bool {
        (0..SETS).any(|set| table.has(set) && self.sets[set].members >> switch & 1 == 1)
    }

    /// Whether a majority would vote in this set if it were asked now.
    fn is_at_work(&self, set: usize) -> bool {
        self.sets[set].has_majority(self.those(|switch, table| !switch.done && table.has(set)))
    }

    /// Whether a switch with this version has seen the set come and go.
    fn has_ended(&self, set: usize, version: usize) -> bool {
        self.tables[..version].iter().any(|table| table.has(set)) && !self.tables[version].has(set)
    }

    fn tick(&mut self) {
        let tick = |wait: &mut Wait| *wait = if *wait == Wait::NotBegun { *wait } else { Wait::Over };
        self.switches.iter_mut().for_each(|switch| tick(&mut switch.wait));
        for set in &mut self.sets {
            set.votes = 0;
            tick(&mut set.end);
        }
    }
}

impl Changes {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn holds(&self, world: &World) -> bool {
        let all_votes = world.sets.iter().fold(0, |bits, set| bits | set.votes);
        world.sets.iter().any(|set| set.has_majority(set.votes))
            || self.has(Flaw::WorkerCountsByOldTable)
                && all_votes.count_ones() > world.sets[0].members.count_ones() / 2
    }

    /// `None` if the step cannot be taken.
    fn apply(&self, world: &mut World, action: Action) -> Option<()> {
        let log = world.log();
        match action {
            Action::Tick => world.tick(),
            Action::Fence => (!log.fenced).then(|| world.write(RoutingTable { fenced: true, ..log }))?,
            Action::Expire => world.expired |= log.fenced && self.has_waited(world),
            Action::Propose(members) => self.propose(world, members)?,
            Action::Adopt => {
                let next = log.next?;
                let has_it = world.sets[next].has_majority(world.those(|_, table| table.has(next)));
                let anyway =
                    self.has(Flaw::AdoptUnheard) || has_it && self.has(Flaw::AdoptOnSwitchThatIsDone);
                (anyway || world.is_at_work(next))
                    .then(|| world.write(RoutingTable { voters: next, next: None, ..log }))?
            }
            Action::SeeSetBlocked(set) => {
                let stopped =
                    world.those(|switch, _| switch.unlisted || world.has_ended(set, switch.version));
                let blocked =
                    world.sets[set].is_blocked_by(stopped) || self.has(Flaw::FormerSetExpiresUnblocked);
                let wait = if self.has(Flaw::FormerSetExpiresAtOnce) { Wait::Over } else { Wait::Running };
                (blocked && world.has_ended(set, world.version))
                    .then(|| world.sets[set].end = world.sets[set].end.max(wait))?
            }
            Action::Learn(at)
            | Action::Renew(at)
            | Action::CountSwitch(at)
            | Action::BeDone(at)
            | Action::Unlist(at)
            | Action::JoinAgain(at) => self.apply_to_switch(world, at, action)?,
        }
        Some(())
    }

    fn apply_to_switch(&self, world: &mut World, at: usize, action: Action) -> Option<()> {
        let (log, mut switch) = (world.log(), world.switches[at]);
        let own = world.tables[switch.version];
        match action {
            Action::Learn(_) => switch.version = world.version.min(switch.version + 1),
            Action::Renew(_) if !own.fenced && !switch.done => {
                for set in (0..SETS).filter(|&set| own.has(set)) {
                    world.sets[set].votes |= world.sets[set].members & 1 << at;
                }
            }
            // A listed switch says how long ago it last renewed. Of another the leader knows nothing.
            Action::CountSwitch(_) if log.fenced && switch.unlisted => {
                switch.wait = switch.wait.max(Wait::Running)
            }
            Action::CountSwitch(_) if own.fenced => {
                let lately = world.sets.iter().any(|set| set.votes >> at & 1 == 1);
                switch.wait = switch.wait.max(if lately { Wait::Running } else { Wait::Over });
            }
            Action::BeDone(_) => switch.done |= !world.is_voter(at, own) || self.has(Flaw::DoneWhileVoter),
            Action::Unlist(_) if !world.is_voter(at, log) => {
                switch.unlisted = switch.done || self.has(Flaw::UnlistBeforeDone)
            }
            Action::JoinAgain(_) if switch.done => {
                switch = Switch { version: world.version, wait: switch.wait, ..Switch::default() }
            }
            _ => return None,
        }
        world.switches[at] = switch;
        Some(())
    }

    /// The leader may not yet have heard that a switch is done, but it knows which it has unlisted.
    fn propose(&self, world: &mut World, members: Switches) -> Option<()> {
        let (log, set) = (world.log(), world.sets.iter().position(|set| set.members == 0)?);
        (members & world.those(|switch, _| switch.unlisted) == 0).then_some(())?;
        world.sets[set] = Set { members, after_fence: log.fenced, ..Set::default() };
        if let Some(displaced) = log.next.filter(|_| self.has(Flaw::ForgetDisplacedProposal)) {
            world.sets[displaced].end = Wait::Over;
        }
        world.write(match self.has(Flaw::ReplaceAtOnce) {
            true => RoutingTable { voters: set, ..log },
            false => RoutingTable { next: Some(set), ..log },
        });
        Some(())
    }

    fn has_waited(&self, world: &World) -> bool {
        let (log, over) = (world.log(), world.those(|switch, _| switch.wait == Wait::Over));
        let is_ignored = |set: usize| match self.flaw {
            Some(Flaw::BlockLatestSetOnly) => set != log.next.unwrap_or(log.voters),
            Some(Flaw::IgnoreProposedSet) => log.next == Some(set),
            Some(Flaw::IgnoreFormerSets) => !log.has(set),
            _ => false,
        };
        let is_harmless = |set: Set| set.after_fence || set.end == Wait::Over || set.is_blocked_by(over);
        (0..SETS).all(|set| is_ignored(set) || is_harmless(world.sets[set]))
    }
}

impl Model for Changes {
    type State = World;
    type Action = Action;

    /// The switches are alike, so one first set of each size will do.
    fn init_states(&self) -> Vec<World> {
        let start = |members| {
            let mut world = World::default();
            world.sets[0].members = members;
            world
        };
        match self.scope {
            Scope::AnySets => [0b001, 0b011, 0b111].map(start).into(),
            Scope::Fenced([first, ..]) => vec![start(first)],
        }
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        let by_each = |steps: &'static [fn(usize) -> Action]| {
            (0..SWITCHES).flat_map(move |at| steps.iter().map(move |step| step(at)))
        };
        actions.extend(by_each(&[Learn, BeDone, Unlist, JoinAgain]).chain([Adopt]));
        match self.scope {
            Scope::AnySets => actions.extend((1..1 << SWITCHES).map(Propose)),
            Scope::Fenced(sets) => {
                let unproposed = world.sets.iter().position(|set| set.members == 0);
                actions.extend(unproposed.map(|set| Propose(sets[set])));
                actions.extend(by_each(&[Renew, CountSwitch]).chain((0..SETS).map(SeeSetBlocked)));
                actions.extend([Tick, Fence, Expire]);
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = *world;
        self.apply(&mut next, action)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        match self.scope {
            Scope::AnySets => vec![
                always("the switches suffice", |_, world| (0..SETS).any(|set| world.is_at_work(set))),
                sometimes("every first voter has left", |_, world| {
                    world.sets[0].members & !world.those(|switch, _| switch.unlisted) == 0
                }),
            ],
            Scope::Fenced(_) => vec![
                always("no lease once expired", |changes, world| !(world.expired && changes.holds(world))),
                sometimes("a former set keeps the fenced leased", |_, world| {
                    world.log().fenced
                        && world.has_ended(0, world.version)
                        && world.sets[0].has_majority(world.sets[0].votes)
                }),
                sometimes("a switch renews after expiry", |_, world| {
                    world.expired && world.sets.iter().any(|set| set.votes != 0)
                }),
            ],
        }
    }
}
