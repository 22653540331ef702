//! A model of a log that is lost, again and again, and of the histories that take over from it.
//!
//! Each history that deals out the slot has one owner, which may never be heard again. Its own leader can renew
//! its lease, and so can any one switch that lives in that history, since the voters may have come to be any
//! set. Time goes in ticks, as in [`lease`](super::lease).
//!
//! The operator keeps their word, and does no more. Each switch that may have an old life is either named, as
//! a backup names those that it lists, or is in reach of the coordinators, and then is heard while it has one.

use stateright::{Model, Property};

const LEASE_TICKS: u8 = 2;
const HISTORIES: usize = 4;
const SWITCHES: usize = 2;

/// The rules of histories, each by the way to break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A coordinator that finds the log empty founds a new tier.
    FoundWhenEmpty,
    /// A restore keeps the identity, and skips as many versions as it guesses that the lost log used.
    SkipNumbers,
    InitStartsFresh,
    DealWhileHeard,
    AwaitNoSwitch,
    CountListedSwitch,
    DealAtOnce,
    SealByTierAlone,
    OutlastWithoutWriting,
}

#[derive(Clone, Copy, Debug)]
pub struct Histories {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// In the order in which they began.
    histories: Vec<History>,
    /// Whether the log holds the last of them.
    has_log: bool,
    switches: [Switch; SWITCHES],
    /// What is left of the leader's wait for old leases.
    wait: u8,
    remapped: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct History {
    /// The position of the history that founded its tier.
    tier: usize,
    starts_as_successor: bool,
    dealt: bool,
    /// What is left of its owner's lease.
    lease: u8,
    /// Whether it was restored, and has since used more versions than the next restore would skip.
    has_outrun: bool,
    /// Whether an order to give up a life in it has been sent. That may arrive at any time.
    outlasted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Switch {
    life: Option<usize>,
    /// For each history, whether a table that lists this applicant is on its way.
    offers: [bool; HISTORIES],
    /// Whether the last history waits for it,
    awaited: bool,
    /// or else hears it whenever it lives in another.
    in_reach: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    LoseLog,
    /// With the switches that the operator names.
    Restore {
        tier: usize,
        named: [bool; SWITCHES],
    },
    /// With the switches that the operator stops.
    Init {
        stopped: [bool; SWITCHES],
    },
    FoundByItself,
    Outrun,
    Deal,
    Renew(usize),
    Outlast {
        by: usize,
        of: usize,
    },
    List(usize),
    TakeTable {
        switch: usize,
        of: usize,
    },
    Speak(usize),
    GiveUp(usize),
    Restart(usize),
    Forget(usize),
}

impl Histories {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// `None` if the step cannot be taken.
    fn apply(&self, world: &mut World, action: Action) -> Option<()> {
        let last = world.last();
        match action {
            Action::Tick => world.tick(self.is_waiting(world)),
            Action::LoseLog => world.has_log = false,
            Action::Restore { tier, named } => {
                (world.histories.get(tier)?.tier == tier).then(|| world.begin(tier, true))??;
                for (switch, named) in world.switches.iter_mut().zip(named) {
                    // One that is in reach has had the table that the lost log sent it.
                    require(named || switch.offers == [false; HISTORIES])?;
                    (switch.awaited, switch.in_reach) = (named && !self.has(Flaw::AwaitNoSwitch), !named);
                }
            }
            Action::Init { stopped } => {
                world.begin(last + 1, !self.has(Flaw::InitStartsFresh))?;
                for (switch, stopped) in world.switches.iter_mut().zip(stopped) {
                    require(stopped || switch.offers == [false; HISTORIES])?;
                    *switch = Switch {
                        life: switch.life.filter(|_| !stopped),
                        in_reach: true,
                        ..Switch::default()
                    };
                }
            }
            Action::FoundByItself => {
                self.has(Flaw::FoundWhenEmpty).then(|| world.begin(last + 1, false))??
            }
            Action::Outrun => {
                let History { tier, has_outrun, .. } = &mut world.histories[last];
                *has_outrun |= self.has(Flaw::SkipNumbers) && world.has_log && *tier != last;
            }
            Action::Deal => self.deal(world)?,
            Action::Renew(of) => self.renew(world, of)?,
            Action::Outlast { by, of } => {
                let can_write = world.has_log && by == last || self.has(Flaw::OutlastWithoutWriting);
                let tier = world.histories.get(by)?.tier;
                let other = world.histories.get_mut(of)?;
                other.outlasted |= can_write && by != of && other.tier == tier && !other.has_outrun;
            }
            Action::List(switch) => {
                let switch = &mut world.switches[switch];
                require(world.has_log && switch.life.is_none())?;
                switch.offers[last] = true;
                switch.awaited &= !self.has(Flaw::CountListedSwitch);
            }
            Action::TakeTable { switch, of } => {
                let switch = &mut world.switches[switch];
                require(switch.offers[of])?;
                // Its next life has another nonce, which no table that is now on its way lists.
                (switch.life, switch.offers) = (Some(of), Default::default());
            }
            Action::Speak(switch) => {
                // A version that is higher than the restored log's passes for having its table.
                let life = world.switches[switch].life?;
                world.switches[switch].awaited &= life != last && !world.histories[life].has_outrun;
            }
            Action::GiveUp(switch) => {
                world.switches[switch].life.take_if(|life| world.histories[*life].outlasted)?;
            }
            Action::Restart(switch) => {
                (world.switches[switch].life, world.switches[switch].offers) = Default::default()
            }
            Action::Forget(switch) => {
                require(world.switches[switch].awaited)?;
                world.switches[switch] = Switch::default();
            }
        }
        Some(())
    }

    fn is_waiting(&self, world: &World) -> bool {
        let is_foreign = |life: usize| life != world.last() && !world.histories[life].has_outrun;
        let is_heard = |switch: &Switch| switch.in_reach && switch.life.is_some_and(is_foreign);
        world
            .switches
            .iter()
            .any(|switch| switch.awaited || is_heard(switch) && !self.has(Flaw::DealWhileHeard))
    }

    fn deal(&self, world: &mut World) -> Option<()> {
        let has_waited = world.wait == 0 || self.has(Flaw::DealAtOnce);
        require(world.has_log && has_waited && !self.is_waiting(world))?;
        let (last, earlier) = world.histories.split_last_mut()?;
        world.remapped |= !last.starts_as_successor && earlier.iter().any(|history| history.dealt);
        last.dealt = true;
        Some(())
    }

    fn renew(&self, world: &mut World, of: usize) -> Option<()> {
        let tier = world.histories.get(of).filter(|history| history.dealt)?.tier;
        let unseals =
            |life: usize| life == of || self.has(Flaw::SealByTierAlone) && world.histories[life].tier == tier;
        let by_switch = world.switches.iter().any(|switch| switch.life.is_some_and(unseals));
        (by_switch || world.has_log && of == world.last()).then(|| world.histories[of].lease = LEASE_TICKS)
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl World {
    fn last(&self) -> usize {
        self.histories.len() - 1
    }

    fn begin(&mut self, tier: usize, starts_as_successor: bool) -> Option<()> {
        require(!self.has_log && self.histories.len() < HISTORIES)?;
        self.histories.push(History { tier, starts_as_successor, ..History::default() });
        (self.has_log, self.wait) = (true, LEASE_TICKS);
        self.switches.iter_mut().for_each(|switch| (switch.awaited, switch.in_reach) = (false, false));
        Some(())
    }

    fn tick(&mut self, is_waiting: bool) {
        self.histories.iter_mut().for_each(|history| history.lease = history.lease.saturating_sub(1));
        self.wait = self.wait.saturating_sub(u8::from(!is_waiting));
    }

    /// The histories whose owner would serve.
    fn serving(&self) -> impl Iterator<Item = usize> {
        (0..self.histories.len()).filter(|&history| self.histories[history].lease > 0)
    }
}

impl Model for Histories {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let (histories, switches) = (vec![History::default()], Default::default());
        vec![World { histories, has_log: true, switches, wait: 0, remapped: false }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, LoseLog, FoundByItself, Outrun, Deal]);
        for some in (0..1 << SWITCHES).map(|bits| std::array::from_fn(|switch| bits >> switch & 1 == 1)) {
            actions.push(Init { stopped: some });
            actions.extend((0..HISTORIES).map(|tier| Restore { tier, named: some }));
        }
        for of in 0..HISTORIES {
            actions.push(Renew(of));
            actions.extend((0..HISTORIES).map(|by| Outlast { by, of }));
            actions.extend((0..SWITCHES).map(|switch| TakeTable { switch, of }));
        }
        for switch in 0..SWITCHES {
            actions.extend([List, Speak, GiveUp, Restart, Forget].map(|action| action(switch)));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        self.apply(&mut next, action)?;
        // They are alike.
        next.switches.sort();
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always("one owner", |_, world| world.serving().count() <= 1),
            always("no old flow is remapped", |_, world| !world.remapped),
            always("no live history is outlasted", |_, world| {
                !(world.has_log && world.histories[world.last()].outlasted)
            }),
            sometimes("a lost history serves after two more have begun", |_, world| {
                world.serving().any(|history| history + 2 <= world.last())
            }),
            sometimes("every restore of one tier has served in its turn", |_, world| {
                world.histories.len() == HISTORIES
                    && world.histories.iter().all(|it| it.tier == 0 && it.dealt)
            }),
            sometimes("a tier that was founded over a lost one serves", |_, world| {
                world.histories[0].dealt && world.serving().any(|history| world.histories[history].tier > 0)
            }),
        ]
    }
}
