//! The keys of a running process, which follow its key directory.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tracing::{info, warn};

use super::{Authority, DEFAULT_VALIDITY, KeyReport, KeySet, NodeName, Role};

const READ_EVERY: Duration = Duration::from_secs(1);

/// Whose keys a directory must hold.
#[derive(Clone, Copy)]
pub struct Holder {
    pub name: NodeName,
    /// An address for which the certificate must be valid.
    pub host: Option<IpAddr>,
}

/// One role's keys. Clones share them.
#[derive(Clone)]
pub struct Keys(Arc<Mutex<State>>);

struct State {
    set: Arc<KeySet>,
    /// Why the last reading was refused, and whether the one before was too. A single one may have met a copy in progress.
    refusal: Option<(String, bool)>,
}

impl Keys {
    /// Makes all the files of a new tier. `hosts` are the names and addresses under which etcd and the API are reached.
    pub fn generate(dir: &Path, hosts: &[String]) -> Result<()> {
        Authority::create(dir, hosts, humantime::parse_duration(DEFAULT_VALIDITY)?).map(drop)
    }

    /// Reads the roots and this role's keys once, for a command.
    pub fn load(dir: &Path, role: Role) -> Result<Self> {
        KeySet::read(dir, role).map(Self::new)
    }

    /// Reads a node's keys, and starts a thread that takes up any change for as long as they are in use.
    pub fn follow(dir: &Path, holder: Holder) -> Result<Self> {
        let keys = Self::load_for(dir, holder)?;
        keys.keep_reading(dir, holder)?;
        Ok(keys)
    }

    /// The first half of [`Self::follow`], for a process that may not start a thread yet.
    pub(crate) fn load_for(dir: &Path, holder: Holder) -> Result<Self> {
        KeySet::read_for(dir, holder).map(Self::new)
    }

    /// The second half.
    pub(crate) fn keep_reading(&self, dir: &Path, holder: Holder) -> Result<()> {
        let (state, dir) = (Arc::downgrade(&self.0), dir.to_owned());
        thread::Builder::new().name("keys".into()).spawn(move || {
            let mut last = Vec::new();
            loop {
                thread::sleep(READ_EVERY);
                let Some(state) = Weak::upgrade(&state) else { return };
                // Checking certificates takes half a millisecond, and this thread shares its cores with packets.
                let (files, has_refused) =
                    (KeySet::raw_files(&dir, holder.name.role), state.lock().refusal.is_some());
                if files != last || has_refused {
                    Self(state).read_again(&dir, holder);
                }
                last = files;
            }
        })?;
        Ok(())
    }

    fn new(set: KeySet) -> Self {
        Self(Arc::new(Mutex::new(State { set: Arc::new(set), refusal: None })))
    }

    /// Packet threads take the lock, so it is never held while a file is read or a line is logged.
    pub(super) fn read_again(&self, dir: &Path, holder: Holder) {
        let old = self.current();
        match KeySet::read_for(dir, holder).and_then(|new| new.may_follow(&old).map(|()| new)) {
            Ok(new) if new.is_same_as(&old) => self.0.lock().refusal = None,
            Ok(new) => {
                info!("has new keys: {}", new.stage());
                *self.0.lock() = State { set: Arc::new(new), refusal: None };
            }
            Err(error) => {
                let (why, before) = (format!("{error:#}"), self.0.lock().refusal.clone());
                let refusal = Some((why.clone(), before.is_some()));
                if before.is_some() && before != refusal {
                    warn!("keeps the keys that it has: {why}");
                }
                self.0.lock().refusal = refusal;
            }
        }
    }

    pub fn current(&self) -> Arc<KeySet> {
        self.0.lock().set.clone()
    }

    /// What to say of a node that has taken up `set`.
    pub fn report(&self, set: &KeySet) -> KeyReport {
        let refusal = self.0.lock().refusal.clone();
        KeyReport {
            stage: set.stage(),
            expires_unix_s: set.certificate.expires_unix_s,
            shared: set.certificate.node().is_none(),
            old_connections: 0,
            refusal: refusal.filter(|&(_, has_lasted)| has_lasted).map(|(why, _)| why),
        }
    }

    pub fn authority_path(dir: &Path) -> PathBuf {
        dir.join("ca.pem")
    }
}
