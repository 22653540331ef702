//! When flows have ended, by the clock of their slot.

/// The readings of a slot's clock by which flows have ended, or before which none is due.
///
/// An open flow waits for the watermark, until its slot gives up on a switch. Only a connection that has closed may end sooner, since it loses nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Due([u64; 3]);

/// Each has a time of its own in a [`Due`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Stage {
    /// At a VIP. Its deadline is near and as a rule put off at once, so it must not pass for an idle flow's.
    Handshake,
    Open,
    Closed,
}

impl Due {
    pub const NEVER: Self = Self([u64::MAX; 3]);

    #[inline]
    pub fn at(reading_ns: u64) -> Self {
        Self([reading_ns; 3])
    }

    #[inline]
    pub fn of(self, stage: Stage) -> u64 {
        self.0[stage as usize]
    }

    /// Allows for a flow that is due then.
    #[inline]
    pub fn lower(&mut self, stage: Stage, due_ns: u64) {
        self.0[stage as usize] = self.of(stage).min(due_ns);
    }

    #[inline]
    pub fn with(mut self, stage: Stage, due_ns: u64) -> Self {
        self.0[stage as usize] = due_ns;
        self
    }

    pub fn min(self, other: Self) -> Self {
        Self(std::array::from_fn(|stage| self.0[stage].min(other.0[stage])))
    }

    pub fn has_come(self, by: Self) -> bool {
        self.0.into_iter().zip(by.0).any(|(due_ns, by_ns)| due_ns <= by_ns)
    }
}
