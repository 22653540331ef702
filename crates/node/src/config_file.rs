//! Reading the operator's configuration file.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ferry_wire::config::Connectionless;
use ferry_wire::{Config, ConfigError, ConfigFile};

use crate::{BadInput, keys};

const FIRST_LINE: &str =
    "# Written by `ferry config`. Keep the comment at the end, which shows that the file is whole.";
pub const LAST_LINE: &str = "# End of the configuration.";

/// With no path, every key has its default.
pub fn read(path: Option<&Path>) -> Result<ConfigFile> {
    path.map_or(Ok(ConfigFile::default()), |path| parse(path, |text| Ok(toml::from_str(text)?)))
}

/// The same for a tier whose `slots` and pool can never be taken back, so a file that may have been lost is refused.
pub fn read_whole(path: Option<&Path>) -> Result<ConfigFile> {
    let Some(path) = path else { return read(None) };
    parse(path, |text| {
        ensure!(!text.trim().is_empty(), "it is empty; to give every key its default, name no file");
        ensure!(
            !is_cut_short(text),
            "it seems to be cut short, since it lacks the line `{LAST_LINE}`; if it is whole, put that line back"
        );
        Ok(toml::from_str(text)?)
    })
}

fn is_cut_short(text: &str) -> bool {
    text.contains(FIRST_LINE) && !text.contains(LAST_LINE)
}

/// A file that is to replace a live tier's configuration.
pub struct Replacement {
    pub file: ConfigFile,
    /// It has the first line that [`to_text`] writes, and not the last.
    pub is_cut_short: bool,
}

/// One with no key at all is more likely lost than meant.
pub fn read_change(path: &Path) -> Result<Replacement> {
    parse(path, |text| {
        let is_empty = text.parse::<toml::Table>()?.is_empty();
        ensure!(!is_empty, "it has no keys; `ferry config > FILE` writes the live ones, for you to edit");
        Ok(Replacement { file: toml::from_str(text)?, is_cut_short: is_cut_short(text) })
    })
}

/// TOML that is cut short is often still valid, so a comment at each end shows that a file is whole. A program that rewrites
/// the file drops both, and keys may be added after the last.
pub fn to_text(file: &ConfigFile) -> Result<String, toml::ser::Error> {
    Ok(format!("{FIRST_LINE}\n{}\n{LAST_LINE}\n", toml::to_string(file)?))
}

fn parse<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let file = std::fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text));
    Ok(file.context(path.display().to_string()).map_err(BadInput)?)
}

/// The configuration of a new tier. Its hash key is random, unless the file gives one.
pub fn founding(file: ConfigFile) -> Result<Config, ConfigError> {
    file.resolve([(); 2].map(|()| u64::from_le_bytes(keys::random())))
}

/// What an operator knows of a lost tier's timeouts. A node of it that still runs can tell them too.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Timeouts that were longer in the lost tier, and must be waited out")]
pub struct OldTimeouts {
    /// The longest that `timeouts.udp` has been.
    #[arg(long, value_name = "TIME", value_parser = ferry_wire::duration::parse)]
    udp_timeout: Option<Duration>,
    /// The longest that `timeouts.dns_ntp` has been.
    #[arg(long, value_name = "TIME", value_parser = ferry_wire::duration::parse)]
    dns_ntp_timeout: Option<Duration>,
    /// The longest that `timeouts.icmp` has been.
    #[arg(long, value_name = "TIME", value_parser = ferry_wire::duration::parse)]
    icmp_timeout: Option<Duration>,
}

impl OldTimeouts {
    pub fn resolve(&self) -> Result<Connectionless, ConfigError> {
        let [udp, dns_ntp, icmp] =
            [self.udp_timeout, self.dns_ntp_timeout, self.icmp_timeout].map(Option::unwrap_or_default);
        let timeouts = Connectionless { udp, dns_ntp, icmp };
        timeouts.validate().map(|()| timeouts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_tier_is_founded_from_a_file_that_is_empty_or_cut_short() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |text: &str| {
            std::fs::write(&file, text).unwrap();
            read_whole(Some(file.path())).map_err(|error| format!("{error:#}"))
        };
        let whole = to_text(&ConfigFile::default()).unwrap();
        assert!(read(&whole).is_ok() && read("# Every key has its default.").is_ok());
        assert!(read("\n").unwrap_err().contains("it is empty"));
        assert!(read(&whole.replace(LAST_LINE, "")).unwrap_err().contains("cut short"));
    }
}
