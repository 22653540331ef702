//! Reading the operator's configuration file.

use std::path::Path;

use anyhow::{Context, Result};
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
