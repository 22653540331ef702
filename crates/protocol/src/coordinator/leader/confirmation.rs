//! Decides the operator's word that a tier may go on.

use ferry_wire::confirmation::{Confirmation, Review};
use ferry_wire::log::Record;

use super::context::LeaderContext;

pub fn review(_: &LeaderContext) -> Review {
    Review::default()
}

/// The records that confirm the tier's configuration. There are none if it does not wait for that.
pub fn decide(_: &LeaderContext, confirmation: &Confirmation) -> Result<Vec<Record>, String> {
    if confirmation.former_backends.is_empty() && confirmation.take.is_none() {
        return Ok(Vec::new());
    }
    Err("the tier does not wait for a confirmation; change its configuration with `ferry config`".into())
}
