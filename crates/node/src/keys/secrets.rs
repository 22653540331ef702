//! The keys that are not certificates: the fabric's secrets and the API's tokens.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::pairwise::{PAIRWISE, is_master};
use super::{Role, read};

pub(super) const FABRIC_SECRET: &str = "fabric.secret";
/// Both generations' tokens, which a coordinator accepts during a rotation.
pub(super) const ROTATING_TOKENS: &str = "coordinator.tokens";

/// A credential for the API.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    /// May change the tier.
    Operator,
    /// May only look.
    Viewer,
}

impl Token {
    pub const ALL: [Self; 2] = [Self::Operator, Self::Viewer];

    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(match self {
            Self::Operator => "operator.token",
            Self::Viewer => "viewer.token",
        })
    }

    pub fn load(self, dir: &Path) -> Result<String> {
        let path = self.path(dir);
        long_enough(&path, read(&path)?.trim())
    }
}

/// What switches and instances derive the keys of their datagrams from. [`super::pairwise`] says how.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct FabricSecrets {
    /// The generation with which to seal.
    pub sealing: u32,
    /// One generation's, or those of two that follow each other.
    pub accepted: BTreeMap<u32, String>,
}

impl FabricSecrets {
    /// Those of a tier whose keys have never been rotated.
    pub fn first(secret: &str) -> Self {
        Self { sealing: 1, accepted: [(1, secret.into())].into() }
    }
}

/// A file with no numbered lines is the first generation's secret. A pairwise one is in the role's key file instead, since
/// a switch and an instance may share a directory.
pub(super) fn fabric_secret(dir: &Path, role: Role, generation: u32) -> Result<String> {
    let path = dir.join(FABRIC_SECRET);
    let text = read(&path)?;
    let whole: String = text.split_whitespace().collect();
    let secrets = numbered_lines(&text).unwrap_or_else(|| [(1, whole)].into());
    let secret = secrets.get(&generation).with_context(|| lacks(&path, generation))?;
    if secret != PAIRWISE {
        return long_enough(&path, secret);
    }
    let path = role.key_path(dir);
    let secrets = numbered_lines(&read_key_file(&path)?.1).unwrap_or_default();
    let whole = secrets.get(&generation).filter(|it| it.ends_with(PAIRWISE) || is_master(it));
    long_enough(&path, whole.with_context(|| lacks(&path, generation))?)
}

/// Its private key, and the numbered lines that follow that.
pub(super) fn read_key_file(path: &Path) -> Result<(String, String)> {
    Ok(read(path)?.split_inclusive('\n').partition(|line| !line.starts_with("generation ")))
}

/// The operator's token and the viewer's.
pub(super) fn rotating_tokens(dir: &Path, generation: u32) -> Result<[String; 2]> {
    let path = dir.join(ROTATING_TOKENS);
    let text = read(&path)?;
    let lines = numbered_lines(&text).unwrap_or_default();
    let both = lines.get(&generation).and_then(|line| line.split_once(' '));
    let (operator, viewer) = both.with_context(|| lacks(&path, generation))?;
    Ok([long_enough(&path, operator)?, long_enough(&path, viewer)?])
}

pub(super) fn numbered_line(generation: u32, text: &str) -> String {
    format!("generation {generation}: {text}\n")
}

/// The lines of one generation are joined by spaces.
fn numbered_lines(text: &str) -> Option<BTreeMap<u32, String>> {
    let mut all = BTreeMap::<u32, String>::new();
    for line in text.trim().lines() {
        let (generation, rest) = line.strip_prefix("generation ")?.split_once(':')?;
        let (known, rest) = (all.entry(generation.parse().ok()?), rest.trim());
        known.and_modify(|text| text.extend([" ", rest])).or_insert_with(|| rest.into());
    }
    Some(all).filter(|all| !all.is_empty())
}

fn lacks(path: &Path, generation: u32) -> String {
    format!(
        "{} lacks generation {generation}, which ca.pem has; copy all of this node's files",
        path.display()
    )
}

fn long_enough(path: &Path, secret: &str) -> Result<String> {
    ensure!(secret.len() >= 32, "{} is too short to be secret; use 32 characters or more", path.display());
    Ok(secret.into())
}
