//! The 50 ms for which a move may pause a flow, and what each step gets of them.
//!
//! ```text
//!   0         5                       30        35        40  42            50
//!   ├─────────┴─── the hold ──────────┼─ send ──┼─ turn ──┼───┴─ deliver ───┤
//!             │                       │                       │
//!             the destination hears   the deadline            whatever was lost
//!             of late next hops                               is sent a last time
//! ```

use std::time::Duration;

use ferry_wire::config::LONGEST_HOLD;

pub const BUDGET: Duration = Duration::from_millis(50);

const fn hundredths(count: u32) -> Duration {
    Duration::from_micros(BUDGET.as_micros() as u64 / 100 * count as u64)
}

/// The destination must have heard of late next hops by the deadline, and have said so. Most holds are over
/// sooner than this, so it is told this far into the hold, which leaves the rest for either party to wait for a core.
/// One that is far is told so soon that this much is to spare.
pub const TIME_TO_AGREE: Duration = hundredths(10);
/// How much longer than `hold_deadline` a confirmed hold may last, for the time that its last packets took to leave.
pub const TIME_TO_SEND: Duration = hundredths(10);
/// The deadline is looked at only between turns. So during a hold, and in the turn that begins it, packets take no longer than this.
pub const TURN_IN_HOLD: Duration = hundredths(10);
/// A hold may gather this much more work than the leader expected, and still last until its deadline.
pub const TIME_FOR_SURGE: Duration = hundredths(10);
/// Most holds end sooner than this by themselves, so an abort would shorten no packet's wait.
pub const USUAL_HOLD: Duration = hundredths(10);
/// For the release to reach the destination, and for that to serve what was held.
const TIME_TO_DELIVER: Duration = hundredths(20);

/// Any hold is over by then.
pub const OVER_BY: Duration = LONGEST_HOLD.saturating_add(TIME_TO_SEND).saturating_add(TURN_IN_HOLD);
/// A forwarded packet or a barrier ping that may have been lost is sent again by then, and still keeps the budget.
pub const LAST_TRY: Duration = OVER_BY.saturating_add(hundredths(4));

const _: () = assert!(OVER_BY.saturating_add(TIME_TO_DELIVER).as_nanos() == BUDGET.as_nanos());
