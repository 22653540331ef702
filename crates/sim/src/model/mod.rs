//! An exhaustive model of `docs/design/`, for `stateright`. It has one file for each party.
//!
//! It follows one slot, since slots share nothing but the moves that carry them. There is no clock: any
//! deadline may pass at any moment. A message, once sent, stays in the network and may be delivered any
//! number of times or never, which is every loss, delay and duplicate at once. A node that crashes, freezes
//! or is cut off is one that is not given another step.
//! What a slot does about a dead owner's UDP has a model of its own in [`successors`].
//!
//! Leases need time, so they have a model of their own in [`lease`]. It shows that a worker has no lease once
//! the log says `expired`, and [`voters`] shows the same while switches come and go.
//! [`histories`] shows that no owner outlives a lost log into the next one, and [`witnesses`] that a log which is put
//! back to an old copy gives no second one. [`restarts`] shows the same if its witnesses are put back with it.
//! This model assumes just that, and lets a worker serve at any moment until then. So it covers a worker that keeps its
//! flows through an outage of any length: `lease` shows that the switches alone can revive a lease that was never fenced.

mod flaw;
mod heal;
pub mod histories;
mod leader;
pub mod lease;
mod log;
mod network;
mod promises;
pub mod restarts;
pub mod successors;
mod switch;
pub mod voters;
pub mod witnesses;
mod worker;
mod world;

use stateright::{Model, Property};

pub use self::flaw::Flaw;
pub use self::world::{Action, World};

/// Epoch 1 is the slot's first owner's. Each move and each successor takes the next.
type Epoch = u8;
/// One more than the highest epoch that the arrays have room for.
const EPOCHS: usize = 8;
const SWITCHES: usize = 2;

/// One life of a worker. To the protocol, a restarted worker is simply another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    A,
    B,
    C,
}

const NAMES: [Name; 3] = [Name::A, Name::B, Name::C];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Placement {
    owner: Name,
    epoch: Epoch,
    lineage: Epoch,
}

impl Placement {
    const FIRST: Self = Self { owner: Name::A, epoch: 1, lineage: 1 };
}

/// The protocol, and how much may happen to it.
#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    /// Two or three. The slot starts at the first.
    pub workers: usize,
    /// Attempts, whether they flip or roll back. With `fences`, at most five.
    pub moves: u8,
    /// Fewer than `workers`, so that there is always a successor.
    pub fences: u8,
    /// With none, a record is decided and written in one step.
    pub elections: u8,
    /// Changes to the slot's flows.
    pub changes: u8,
    /// Packets that each switch accepts.
    pub packets: [u8; SWITCHES],
    pub switch_restarts: u8,
    /// Whether a processed packet leaves in a later step, as it does when a lease lapses in between.
    pub slow_egress: bool,
    /// The rule to break.
    pub flaw: Option<Flaw>,
    /// The situations that must be reached, by their names in `promises.rs`.
    pub reaches: &'static [&'static str],
}

impl Protocol {
    /// One move between two workers, over a bad network, and nothing else.
    pub const ONE_MOVE: Self = Self {
        workers: 2,
        moves: 1,
        fences: 0,
        elections: 0,
        changes: 0,
        packets: [0; SWITCHES],
        switch_restarts: 0,
        slow_egress: false,
        flaw: None,
        reaches: &[],
    };

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.actions(self, actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(self, action);
        next.tidy();
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let situations = self.reaches.iter().map(|name| promises::situation(name));
        promises::promises().into_iter().chain(situations).collect()
    }
}
