//! The packets in a link or a ring that are older than some before them, and so are not covered by the age of its first.

use ferry_wire::Time;

/// Each of two groups has the position of its last packet, and the arrival of its oldest. Only the second takes more packets,
/// so the first is soon gone, even if packets go on being overtaken.
#[derive(Clone, Copy, Default)]
pub struct Overtaken<Position>([Option<(Position, Time)>; 2]);

impl<Position: Copy> Overtaken<Position> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0[0].is_none()
    }

    /// None of them arrived sooner. Never, if there are none.
    #[inline]
    pub fn oldest(&self) -> Time {
        let Some((_, first)) = self.0[0] else { return Time::NEVER };
        self.0[1].map_or(first, |(_, second)| first.min(second))
    }

    /// Adds a packet behind all the others.
    pub fn push(&mut self, position: Position, arrived_at: Time) {
        let group = &mut self.0[usize::from(!self.is_empty())];
        *group = Some((position, group.map_or(arrived_at, |(_, oldest)| oldest.min(arrived_at))));
    }

    /// Forgets the packets at the front whose positions are `gone`.
    #[inline]
    pub fn pop(&mut self, is_gone: impl Fn(Position) -> bool) {
        while self.0[0].is_some_and(|(last, _)| is_gone(last)) {
            self.0 = [self.0[1], None];
        }
    }

    /// Renames the last position, whose packets have gone elsewhere, to the one `before` it. None says that nothing is left.
    pub fn retract(&mut self, is_last: impl Fn(Position) -> bool, before: Option<Position>) {
        for group in self.0.iter_mut().filter(|it| it.is_some_and(|(last, _)| is_last(last))) {
            *group = before.zip(group.map(|(_, oldest)| oldest));
        }
    }

    /// Adds packets in the middle. All are then taken to last until this position.
    pub fn insert(&mut self, last: Position, oldest: Time) {
        self.0 = [Some((last, oldest.min(self.oldest()))), None];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_advances_though_every_packet_is_overtaken() {
        let mut overtaken = Overtaken::default();
        for position in 0..1000_u64 {
            overtaken.push(position, Time::from_nanos(position));
            let first = position.saturating_sub(10);
            overtaken.pop(|last| last < first);
            assert!((first.saturating_sub(11)..=first).contains(&overtaken.oldest().as_nanos()));
        }
    }
}
