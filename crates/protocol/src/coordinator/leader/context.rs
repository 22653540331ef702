//! What the coordinator lends to its leader for one step.

use ferry_wire::Time;
use ferry_wire::api::Response;
use ferry_wire::event::Event;
use ferry_wire::log::Head;

use crate::coordinator::detector::FailureDetector;
use crate::coordinator::state::ClusterState;

/// The coordinator around its leader.
pub struct LeaderContext<'a> {
    pub now: Time,
    pub unix_us: u64,
    pub head: Head,
    pub cluster: &'a ClusterState,
    pub detector: &'a mut FailureDetector,
    pub events: &'a mut Vec<(Time, Event)>,
    pub responses: &'a mut Vec<(u64, Response)>,
}

/// In each queue.
pub const MAX_WAITING_REQUESTS: usize = 256;
