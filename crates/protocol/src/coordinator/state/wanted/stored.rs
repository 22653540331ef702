//! What the log keeps of the wanted size.

use std::collections::BTreeSet;

use ferry_wire::InstanceId;
use ferry_wire::config::Autoscale;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    /// At least one. It may be more than the instances that are running.
    pub instances: u16,
    /// The last reason why the tier came to be at another size.
    pub why: String,
    /// When that was so.
    pub why_unix_us: u64,
    /// An operator's command set it, and the autoscaler does not change it for now.
    pub by_operator: bool,
    /// The instances whose drain lowered it by one. To fill one of them raises it again, even if the tier is short
    /// for another reason just then, so a rolling restart ends with the size that it began with.
    #[serde(default)]
    pub drained: BTreeSet<InstanceId>,
}

impl Wanted {
    /// The nearest size that the autoscaler's settings allow, with its reason.
    pub fn within(&self, &Autoscale { min, max, .. }: &Autoscale) -> (u16, String) {
        match self.instances {
            size if size < min => (min, format!("the minimum is {min}")),
            size if size > max => (max, format!("the maximum is {max}")),
            size => (size, self.why.clone()),
        }
    }
}
