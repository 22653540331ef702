//! Reading the operator's configuration file.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use ferry_wire::config::Connectionless;
use ferry_wire::{Config, ConfigError, ConfigFile};

use crate::{BadInput, keys};

/// With no path, every key has its default.
pub fn read(path: Option<&Path>) -> Result<ConfigFile> {
    let Some(path) = path else { return Ok(ConfigFile::default()) };
    let parse = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
    Ok(parse().context(path.display().to_string()).map_err(BadInput)?)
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
