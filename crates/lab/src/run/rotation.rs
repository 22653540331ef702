//! The `rotate_keys` step: what `ferry keys rotate` does for nodes that all read one key directory.

use std::time::Duration;

use anyhow::Result;
use ferry_node::keys::{self, Authority, Rotation, Step};

use super::supervisor::Supervisor;

impl Supervisor<'_> {
    pub fn rotate_keys(&self) -> Result<()> {
        let mut authority = Authority::open(&self.0.tier.folder().keys())?;
        let rotation = Rotation {
            valid_for: keys::parse_validity(keys::DEFAULT_VALIDITY)?,
            keep_tokens: false,
            wait: Duration::from_secs(60),
            skip: Vec::new(),
            unchecked: false,
        };
        loop {
            match rotation.step(&mut authority, &self.0.client, |_| Ok(()))? {
                Step::Done => return Ok(()),
                step => (self.0.options.say)(&step.to_string()),
            }
        }
    }
}
