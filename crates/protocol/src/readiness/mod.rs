//! Whether the router should send to a switch that cannot deliver to every worker.
//!
//! A switch with a broken path to one worker loses that worker's share of its traffic, and the other switches could carry
//! all of it. So it should become unready. But by itself it cannot tell a broken path from a dead worker, which every
//! switch sees alike, and which must not make them all unready. So each [switch] reports the workers that it does not
//! reach, and the [leader] compares the reports. A worker learns by [gossip] which of the switches that it misses stay ready.
//!
//! A switch that has no route for some slot may have missed the first assignment of the slots, and would drop live flows'
//! packets. It is ready only while the leader answers it, since then the tier has no owners yet.
//!
//! A rollout does not wait for a switch that nobody has heard for the router's hold time. So a switch that returns after so
//! long first listens for a round of lease requests. If a worker has a newer configuration, it is ready only once it has that too.
//!
//! Timers, in leases:
//!
//! | after | what happens |
//! | --- | --- |
//! | 1/2 | A switch reports a worker that has not shown that its answers arrive, or whose link is stalled. |
//! | 1 | The leader may make it unready for the first. With no word from a leader, it is unready if it reaches only spares. |
//! | 4 | The leader may make it unready for the second. A worker's death stalls links too, and is over by then. |
//! | every 1/16 | The leader answers the reports. |
//!
//! Invariant: of the switches that reach any slot's owner, the leader makes at most half unready.

pub mod gossip;
pub mod leader;
mod silences;
pub mod switch;
