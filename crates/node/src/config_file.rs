//! Reading the operator's configuration file.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ferry_wire::config::Connectionless;
use ferry_wire::{Config, ConfigError, ConfigFile};

use crate::{BadInput, keys};

/// With no path, every key has its default.
pub fn read(path: Option<&Path>) -> Result<ConfigFile> {
    path.map_or(Ok(ConfigFile::default()), |path| parse(path, |text| Ok(toml::from_str(text)?)))
}

/// A file that is to replace a live tier's configuration. One with no key at all is more likely lost than meant.
pub fn read_change(path: &Path) -> Result<ConfigFile> {
    parse(path, |text| {
        let is_empty = text.parse::<toml::Table>()?.is_empty();
        ensure!(!is_empty, "it has no keys; `ferry config > FILE` writes the live ones, for you to edit");
        Ok(toml::from_str(text)?)
    })
}

fn parse(path: &Path, parse: impl FnOnce(&str) -> Result<ConfigFile>) -> Result<ConfigFile> {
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
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    udp_timeout: Option<Duration>,
    /// The longest that `timeouts.dns_ntp` has been.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    dns_ntp_timeout: Option<Duration>,
    /// The longest that `timeouts.icmp` has been.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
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
