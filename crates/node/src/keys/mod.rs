//! A tier's keys, and how they are replaced under traffic. `docs/keys.md` is the operator's page.
//!
//! Keys come in numbered generations. Each has a root, the certificates that it signs, a fabric secret and the API's
//! tokens. A node *uses* one generation, and *trusts* that and at most one other. A rotation has three steps:
//!
//! | step | uses | trusts |
//! | --- | --- | --- |
//! | before | 1 | 1 |
//! | trust | 1 | 1 and 2 |
//! | use | 2 | 1 and 2 |
//! | retire | 2 | 2 |
//!
//! Two nodes that are at most one step apart can talk, and [`Rotation`] keeps them so. [`Authority`] writes the files,
//! and [`Keys`] reads them on each node, once a second. A node takes a [`KeySet`] whole or not at all, and never one
//! that is older than its own.

mod authority;
mod certificate;
mod live;
mod names;
mod pairwise;
mod report;
mod rotation;
mod secrets;
mod set;
#[cfg(test)]
mod tests;

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ferry_wire::Identity;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

pub use self::authority::{Authority, Step};
pub use self::certificate::Contents;
pub use self::live::{Holder, Keys};
pub use self::names::{NodeName, Role};
pub(crate) use self::pairwise::shared_secret;
pub use self::report::{Generation, KeyReport, NodeKeys, Roster, Stage};
pub(crate) use self::report::{left_behind, problems};
pub use self::rotation::Rotation;
pub use self::secrets::{FabricSecrets, Token};
pub use self::set::KeySet;

const FOUNDED: &str = "founded";
/// How long certificates last, unless an operator says otherwise.
pub const DEFAULT_VALIDITY: &str = "2years";

/// Reads `--valid-for`. The lower bound catches `6m`, which is minutes.
pub fn parse_validity(text: &str) -> Result<Duration> {
    let (validity, day) = (ferry_wire::duration::parse(text)?, Duration::from_hours(24));
    ensure!(
        (day..=day * 36_525).contains(&validity),
        "give between a day and 100 years, such as 90days or 2years"
    );
    Ok(validity)
}

/// Leaves a note with the keys, which outlast any log, that a tier has been founded with them.
pub fn note_founding(dir: &Path, identity: Identity) -> Result<()> {
    let path = dir.join(FOUNDED);
    fs::write(&path, format!("{identity}\n")).with_context(|| format!("cannot write {}", path.display()))
}

pub fn note_of_founding(dir: &Path) -> Option<PathBuf> {
    Some(dir.join(FOUNDED)).filter(|path| path.exists())
}

/// The cryptography behind all of Ferry's TLS.
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// Bytes that nobody can guess.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    rand::TryRngCore::try_fill_bytes(&mut rand::rngs::OsRng, &mut bytes).expect("the kernel has randomness");
    bytes
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(crate) fn write_private(path: &Path, text: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{}", text.trim_end()))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read(path: &Path) -> Result<String> {
    read_text(path).map_err(|error| anyhow!("{error:#}; copy it from the tier's keys"))
}

/// Reads a file without the byte order mark that some editors put first.
pub(crate) fn read_text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// At least one.
pub(crate) fn parse_certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    all.ok().filter(|all| !all.is_empty()).context("it is not a certificate in PEM")
}
