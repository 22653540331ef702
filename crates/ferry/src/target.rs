//! Which tier a command talks to.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use ferry_node::BadInput;
use ferry_node::api::Client;
use ferry_node::keys::Token;
use ferry_node::local::Folder;

#[derive(clap::Args)]
pub struct Dir {
    /// The folder of a tier on this machine [default: .ferry]
    #[arg(long, global = true, env = "FERRY_DIR")]
    dir: Option<PathBuf>,
}

impl Dir {
    pub fn path(&self) -> &Path {
        self.dir.as_deref().unwrap_or(Path::new(".ferry"))
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Which tier")]
pub struct Target {
    #[command(flatten)]
    local: Dir,
    /// The APIs of a tier's coordinators, in place of --dir. Any one will do.
    #[arg(
        long,
        global = true,
        env = "FERRY_API",
        value_name = "ADDRESS:PORT",
        value_delimiter = ',',
        requires = "keys"
    )]
    api: Vec<SocketAddr>,
    /// A folder with the tier's ca.pem, and operator.token or viewer.token. It goes with --api.
    #[arg(long, global = true, env = "FERRY_KEYS", value_name = "DIR")]
    keys: Option<PathBuf>,
    /// A token to use in place of those in --keys. Other users can see a flag, so prefer the variable.
    #[arg(long, global = true, env = "FERRY_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// How long to keep looking for a leader.
    #[arg(long, global = true, default_value = "15s", value_parser = ferry_wire::duration::parse)]
    patience: Duration,
}

impl Target {
    /// Whether it is a tier that `ferry up` started.
    pub fn is_local(&self) -> bool {
        self.api.is_empty()
    }

    /// Without --api, --keys may only name the local tier's own. Whoever gives others means another tier.
    pub fn keys(&self) -> Result<PathBuf> {
        let Some(given) = &self.keys else { return Ok(Folder::new(self.local.path())?.keys()) };
        let is_local_tiers = || {
            let own = Folder::new(self.local.path()).ok()?.keys();
            Some(given.canonicalize().ok()? == own.canonicalize().ok()?)
        };
        if self.is_local() && is_local_tiers() != Some(true) {
            bail!(BadInput(anyhow!(
                "--keys: {} does not hold the keys of a tier in {}; name that tier's coordinators with --api, or else \
                 leave out --keys and unset FERRY_KEYS",
                given.display(),
                self.local.path().display()
            )));
        }
        Ok(given.clone())
    }

    pub fn client(&self) -> Result<Client> {
        if self.local.dir.is_some() && !self.api.is_empty() {
            bail!(BadInput(anyhow!(
                "--dir and --api name two tiers; leave one out, or unset FERRY_DIR or FERRY_API"
            )));
        }
        let keys = self.keys()?;
        let apis = if self.api.is_empty() {
            Folder::new(self.local.path())?.layout()?.apis()
        } else {
            self.api.clone()
        };
        let token = match self.token.clone() {
            Some(token) => token,
            None if Token::Operator.path(&keys).exists() => Token::Operator.load(&keys)?,
            None => Token::Viewer.load(&keys)?,
        };
        Ok(Client::new(&apis, &keys, token)?.with_timeout(self.patience))
    }
}
