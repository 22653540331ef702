//! Finding an unmodified etcd, for an installation that lacks `ferry-etcd`.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::log::member;

/// The `etcd` on the `PATH`, or None if Ferry's own is there to be used.
pub fn stock_etcd_if_needed() -> Result<Option<PathBuf>> {
    match member::find_etcd() {
        Ok(_) => Ok(None),
        Err(error) if env::var_os("FERRY_ETCD").is_some() => Err(error),
        Err(_) => env::split_paths(&env::var_os("PATH").unwrap_or_default())
            .map(|dir| dir.join("etcd"))
            .find(|path| path.is_file())
            .map(Some)
            .context(
                "a tier needs etcd, and there is no `ferry-etcd` or `etcd` on the PATH; \
                 install etcd 3.4 or later, as with `apt install etcd-server`",
            ),
    }
}
