//! How an instance comes by its id, and what it does when another has it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ferry_wire::id::request::{IdAnswer, IdRequest};
use ferry_wire::{InstanceId, WorkerId};
use sd_notify::NotifyState;
use tracing::{info, warn};

use crate::keys::{Keys, Role};
use crate::streams::{Target, ask_for_id};
use crate::systemd;

const ASK_EVERY: Duration = Duration::from_millis(200);
const CHECK_EVERY: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(2);
/// An instance that has an id only checks for a clash. No silent coordinator must hold up its start for long.
const PATIENCE_WITH_ID: Duration = Duration::from_millis(250);

/// The value of `--id`.
#[derive(Clone, Copy, Debug)]
pub enum Id {
    Auto,
    Given(InstanceId),
}

impl FromStr for Id {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if text == "auto" {
            return Ok(Self::Auto);
        }
        let id = text.parse().ok().filter(|&id| id < WorkerId::MAX_INSTANCES);
        let advice = || format!("write `auto`, or a number below {}", WorkerId::MAX_INSTANCES);
        Ok(Self::Given(InstanceId(id.with_context(advice)?)))
    }
}

pub(super) struct Asker {
    /// From `--id` or the certificate. None if the leader chooses.
    given: Option<InstanceId>,
    address: SocketAddr,
    coordinators: Vec<Target>,
    key_dir: PathBuf,
    keys: Keys,
    /// The last reason to wait that was logged, and when.
    said: Option<(String, Instant)>,
}

impl Asker {
    pub fn new(id: Id, address: SocketAddr, coordinators: &[String], key_dir: &Path) -> Result<Self> {
        let keys = Keys::load(key_dir, Role::Instance).context("--keys")?;
        let given = match id {
            Id::Given(id) => Some(id),
            Id::Auto => keys.current().certificate.node().map(|name| InstanceId(name.id)),
        };
        let most = WorkerId::MAX_INSTANCES;
        ensure!(given.is_none_or(|id| id.0 < most), "--keys: an instance's id must be below {most}");
        let coordinators: Result<_> = coordinators.iter().map(|text| Target::parse(text)).collect();
        let coordinators = coordinators.context("--coordinators")?;
        Ok(Self { given, address, coordinators, key_dir: key_dir.into(), keys, said: None })
    }

    /// Waits until the workers may ask to join under an id, or until `gives_up`.
    ///
    /// An id that was given is used unless the leader says that it is taken. There may be no tier yet, or one of an older build.
    pub fn obtain(&mut self, mut gives_up: impl FnMut() -> bool) -> Option<InstanceId> {
        let mut patience = if self.given.is_some() { PATIENCE_WITH_ID } else { PATIENCE };
        loop {
            let why = match (self.ask(self.given, patience), self.given) {
                (IdAnswer::Granted(id), None) => {
                    info!(%id, "was given an id");
                    return Some(id);
                }
                (IdAnswer::Taken(holder), Some(id)) => clash(id, holder),
                (IdAnswer::Later(why), None) => format!("waits for an id: {why}"),
                (_, None) => "waits for an id".into(),
                // An election does not end a clash.
                (IdAnswer::Later(_), Some(_)) if let Some((why, _)) = &self.said => why.clone(),
                (_, Some(id)) => return Some(id),
            };
            systemd::notify(&[NotifyState::Status(&format!("not ready: {why}"))]);
            self.say(why);
            thread::sleep(ASK_EVERY);
            if gives_up() {
                return None;
            }
            patience = PATIENCE;
        }
    }

    /// Looks for a clash whenever the instance is out of the table. It returns only if the id was the leader's choice, and
    /// another instance has it after all, as may happen after a partition that has lasted for a day.
    pub fn watch(mut self, id: InstanceId, has_joined: impl Fn() -> bool) -> SocketAddr {
        loop {
            thread::sleep(CHECK_EVERY);
            match (!has_joined()).then(|| self.ask(Some(id), PATIENCE)) {
                Some(IdAnswer::Taken(holder)) if self.given.is_none() => return holder,
                Some(IdAnswer::Taken(holder)) => self.say(clash(id, holder)),
                _ => {}
            }
        }
    }

    fn ask(&mut self, wanted: Option<InstanceId>, patience: Duration) -> IdAnswer {
        let request = IdRequest { wanted, address: self.address };
        let answer = ask_for_id(request, &self.keys.current().client, &self.coordinators, patience);
        // The keys may have been replaced during a long wait.
        if let IdAnswer::Later(_) = answer
            && let Ok(keys) = Keys::load(&self.key_dir, Role::Instance)
        {
            self.keys = keys;
        }
        answer
    }

    fn say(&mut self, why: String) {
        if self.said.as_ref().is_none_or(|(said, at)| *said != why || at.elapsed() >= WARN_EVERY) {
            warn!("{why}");
            self.said = Some((why, Instant::now()));
        }
    }
}

fn clash(id: InstanceId, holder: SocketAddr) -> String {
    format!(
        "id {id} is taken by the instance at {holder}; this one waits until that has stopped, or start it with `--id auto`"
    )
}
