//! How far a worker tells the leader that it has applied the table's removals, so that the table forgets none too soon.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::table::Version;

/// A slot may have moved on before it was swept. So what is reported lags by a lease or two, in which its next owner reports it.
#[derive(Default)]
pub struct Sweeps {
    /// When the present period began, and the least that was applied in the last and in this one.
    periods: Option<(Time, Version, Version)>,
}

impl Sweeps {
    /// `applied` is the version up to which all the slots that are here now have been swept.
    pub fn report(&mut self, now: Time, applied: Version, lease: Duration) -> Version {
        let (began_at, last, present) = self.periods.get_or_insert((now, applied, applied));
        *present = applied.min(*present);
        if now - *began_at >= lease {
            (*began_at, *last, *present) = (now, *present, applied);
        }
        (*last).min(*present)
    }
}
