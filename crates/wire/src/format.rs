//! Which formats this build speaks, and what an operator is shown of an upgrade.
//!
//! A format is the set of fields, variants and configuration keys that nodes may write. The log names the *active*
//! one, and every member of the tier speaks that. A build also speaks the format before its own, so it can join a tier
//! of the last release, and write nothing that the last release could not read until the upgrade is *finalized*.
//!
//! The feature `next-format` makes this a build of a pretended next release, with one more configuration key and one
//! more field in a flow. The upgrade test runs it. It also shows what a real addition needs: search for its name.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ENCODING;

/// The newest format that this build speaks. Raise it with the first addition after a release.
pub const VERSION: u8 = FORMAT_10 + cfg!(feature = "next-format") as u8;

/// What came with this format is used only while `table.format` is at least this.
pub const FORMAT_10: u8 = 10;

/// No node of this build works in an earlier format, but stored logs and backups are replayed in them.
pub const FORMAT_9: u8 = 9;

/// The first format with tagged fields. No node of this build works in it, but stored logs and backups are replayed in it.
pub const FIRST_TAGGED: u8 = ENCODING;

/// The formats that this build speaks.
pub const FORMATS: Formats = Formats { oldest: VERSION - 1, newest: VERSION };

/// How a running tier gets from a format that this build no longer speaks to this build.
pub fn step_from(format: u8) -> &'static str {
    match format {
        ..FIRST_TAGGED => {
            "no upgrade keeps connections from a format before 7. Stop the whole tier, and start it with this build"
        }
        FIRST_TAGGED => {
            "to keep its connections, upgrade it to release ad4df48b and then to 2c715550, each with its own \
             `ferry upgrade finalize`, before this build. Or stop the whole tier, and start it with this build"
        }
        8 => {
            "to keep its connections, run release 2c715550 on every node, and that release's `ferry upgrade finalize`, \
             before this build. Or stop the whole tier, and start it with this build"
        }
        _ => "upgrade by one release at a time, and run `ferry upgrade finalize` after each",
    }
}

/// The formats that a build speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Formats {
    pub oldest: u8,
    pub newest: u8,
}

impl Formats {
    pub fn contains(self, format: u8) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }

    /// Says why a build with these formats cannot work in a tier whose active format is `active`, if it cannot.
    pub fn check(self, active: u8) -> Result<(), String> {
        let fix = match active {
            _ if self.contains(active) => return Ok(()),
            _ if active > self.newest => {
                "a finalized upgrade cannot be rolled back, so install the newer build"
            }
            _ => step_from(active),
        };
        Err(format!(
            "the tier has format {active}, and this build speaks {self}; {fix}: see \"An upgrade\" in docs/runbook.md"
        ))
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "format {}", self.newest),
            false => write!(f, "formats {} to {}", self.oldest, self.newest),
        }
    }
}

/// How far an upgrade has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    /// The format that every node writes.
    pub active: u8,
    /// The coordinators, switches and instances.
    pub nodes: Vec<NodeFormats>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeFormats {
    /// Such as `switch 2`.
    pub node: String,
    /// None for a coordinator that does not answer.
    pub formats: Option<Formats>,
}

impl Upgrade {
    /// The names of the nodes that are not known to speak this format.
    pub fn lacking(&self, format: u8) -> Vec<&str> {
        let lacks = |it: &&NodeFormats| it.formats.is_none_or(|formats| !formats.contains(format));
        self.nodes.iter().filter(lacks).map(|it| &*it.node).collect()
    }

    /// Fails unless every node is known to speak this format.
    pub fn check(&self, format: u8) -> Result<(), String> {
        match self.lacking(format).join(", ") {
            names if names.is_empty() => Ok(()),
            names => Err(format!(
                "format {format} is not yet spoken by {names}; restart each with the new build. If one is gone for \
                 good, `ferry forget` a switch, or add --force for a coordinator"
            )),
        }
    }
}

/// For `#[serde(default, skip_serializing_if = "is_default")]`, which every field needs that is added after a release.
/// Until it is set, the value that has it is then encoded exactly as the last release encoded it.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
