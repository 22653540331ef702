//! A blocking client, for the command line and the scenario runner.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use ferry_wire::api::{Goal, History, OldTier, Operation, OperationId, Plan, Status};
use ferry_wire::config::{Connectionless, TakenPorts};
use ferry_wire::config_change::{STALE, refuse_harms};
use ferry_wire::confirmation::{Confirmation, Review};
use ferry_wire::format::Upgrade;
use ferry_wire::selector::Selector;
use ferry_wire::survey::{Purpose, Survey, Wanted};
use ferry_wire::tenant::{Tenant, TenantStatus};
use ferry_wire::view::SlotMap;
use ferry_wire::{Config, ConfigFile, FORMATS, SlotId, SwitchId};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;

use super::bounds::{read_answer, send};
use super::failure::Problem;
use super::looking::{Audit, Kill, Listing, Search};
use super::tenants::TenantChange;
use super::upgrade::Finalization;
use super::{Endpoint, Founding, IDEMPOTENCY_KEY, Reconfiguration, fresh_key};
use crate::keys::{NodeKeys, Token};
use crate::log::replication::UNCONFIRMED_AFTER;

/// How long one coordinator has to begin its answer, and to go on with it. One that is frozen still accepts connections.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(20);
const POLL_EVERY: Duration = Duration::from_millis(20);
const NO_BODY: Option<&()> = None;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was changed.
    #[error("{0}")]
    Rejected(String),
    /// The credential is wrong, or may only look.
    #[error("{0}")]
    Denied(String),
    /// A change that was asked for may or may not be in the log.
    #[error("no leader answered: {0}")]
    Unreachable(String),
    /// The change is in the log, but an operator's own etcd could still lose it.
    #[error("{0}")]
    Unconfirmed(String),
}

/// The leader has changed nothing, and goes on with its search if it is asked again.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.error)]
struct Unfinished(Problem);

/// Tries each coordinator in turn until a leader answers or its patience runs out.
#[derive(Clone)]
pub struct Client {
    endpoints: Arc<[Endpoint]>,
    /// Counts failures. The endpoint to use is this, modulo their number.
    turn: Arc<AtomicUsize>,
    token: String,
    /// Where to look for a newer one.
    token_source: Option<(PathBuf, Token)>,
    timeout: Duration,
    pub(super) force: bool,
    runtime: Arc<Runtime>,
}

impl Client {
    /// `addresses` are those of the coordinators' APIs. Of `keys`, only the authority's certificate is read.
    pub fn new(addresses: &[SocketAddr], keys: &Path, token: String) -> anyhow::Result<Self> {
        ensure!(!addresses.is_empty(), "api: give the address of at least one coordinator's API");
        ensure!(token.bytes().all(|byte| byte.is_ascii_graphic()), "token: give it as its file has it");
        let endpoints = addresses.iter().map(|&address| Endpoint::new(address, keys, Some(&token)));
        Ok(Self {
            endpoints: endpoints.collect::<anyhow::Result<_>>()?,
            turn: Arc::default(),
            token,
            token_source: None,
            timeout: Duration::from_secs(15),
            force: false,
            runtime: crate::one_thread_runtime()?.into(),
        })
    }

    /// Reads its token from this key directory for each request, and so outlasts a rotation.
    pub fn following(self, keys: &Path, token: Token) -> Self {
        Self { token_source: Some((keys.into(), token)), ..self }
    }

    /// How long each call keeps trying while it makes no progress.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Founds a tier. However often it is sent, it founds one.
    pub fn init(
        &self,
        config: ConfigFile,
        old_tier: OldTier,
        old_timeouts: Connectionless,
    ) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/init", Some(&Founding { config, old_tier, old_timeouts }))
    }

    /// Starts an operation in place of any that runs. However often it is sent, it starts once.
    pub fn begin(&self, goal: Goal) -> Result<Operation, Error> {
        self.begin_as(goal, "")
    }

    /// Whether its operations begin even if they would overload the tier, and its configurations apply even if they
    /// would drop live traffic.
    pub fn with_force(self, force: bool) -> Self {
        Self { force, ..self }
    }

    /// The same, under a key that begins with `label`, by which the history shows whose it is.
    pub(super) fn begin_as(&self, goal: Goal, label: &str) -> Result<Operation, Error> {
        self.call_as(Method::POST, &format!("/v1/operations?force={}", self.force), Some(&goal), label)
    }

    pub fn dry_run(&self, goal: Goal) -> Result<Plan, Error> {
        self.call(Method::POST, &format!("/v1/plans?force={}", self.force), Some(&goal))
    }

    /// Stops the running operation. However often it is sent, it stops only one.
    pub fn cancel(&self) -> Result<Operation, Error> {
        self.call(Method::POST, "/v1/cancel", NO_BODY)
    }

    pub fn operation(&self, id: OperationId) -> Result<Operation, Error> {
        self.call(Method::GET, &format!("/v1/operations/{id}"), NO_BODY)
    }

    /// Follows an operation until it has an outcome.
    pub fn wait(&self, id: OperationId, mut progress: impl FnMut(&Operation)) -> Result<Operation, Error> {
        loop {
            let operation = self.operation(id)?;
            progress(&operation);
            if operation.outcome.is_some() {
                return Ok(operation);
            }
            std::thread::sleep(POLL_EVERY);
        }
    }

    pub fn status(&self) -> Result<Status, Error> {
        self.call(Method::GET, "/v1/status", NO_BODY)
    }

    /// Fails unless this build's nodes could join the tier. It reads no more of the status than every format has.
    pub(super) fn check_format(&self) -> Result<(), Error> {
        let status: serde_json::Value = self.call(Method::GET, "/v1/status", NO_BODY)?;
        // Formats 1 to 3 did not show theirs.
        let active = status["format"].as_u64().and_then(|format| format.try_into().ok()).unwrap_or(3);
        FORMATS.check(active).map_err(Error::Rejected)
    }

    /// The active format, and those that each node speaks.
    pub fn upgrade(&self) -> Result<Upgrade, Error> {
        self.check_format()?;
        self.call(Method::GET, "/v1/upgrade", NO_BODY)
    }

    /// Makes a format the active one. [With force](Self::with_force) it does not wait for a silent coordinator.
    pub fn finalize(&self, format: u8) -> Result<Upgrade, Error> {
        self.check_format()?;
        self.call(Method::POST, "/v1/upgrade/finalize", Some(&Finalization { format, force: self.force }))
    }

    /// Which keys each node has.
    pub fn keys(&self) -> Result<Vec<NodeKeys>, Error> {
        self.call(Method::GET, "/v1/keys", NO_BODY)
    }

    pub fn history(&self) -> Result<History, Error> {
        self.call(Method::GET, "/v1/history", NO_BODY)
    }

    pub fn slots(&self) -> Result<SlotMap, Error> {
        self.call(Method::GET, "/v1/slots", NO_BODY)
    }

    pub fn find(&self, wanted: Wanted) -> Result<Survey, Error> {
        self.survey(Purpose::Find(wanted), |slots| {
            self.call(Method::POST, "/v1/flows", Some(&Search { wanted, slots }))
        })
    }

    /// Fails if a flow has one of these ports, or may have one in a slot that cannot be searched.
    pub fn check_unused(&self, ports: &TakenPorts) -> Result<(), Error> {
        let (select, halves) = (ports.selector(), ports.halves());
        let limit = if halves.is_some() { Survey::MAX_LISTED / 10 } else { Survey::MAX_LISTED };
        let found = self.survey(Purpose::List(select, limit), |slots| {
            let served = self.slots()?.served();
            let slots = slots.map(|slots| &slots & &served).or(Some(served));
            self.call(Method::POST, "/v1/flows/list", Some(&Listing { select, limit: Some(limit), slots }))
        })?;
        refuse_harms(ports.harm(found.flows.iter().map(|it| &it.flow)).as_slice())
            .map_err(Error::Rejected)?;
        let is_all_described = found.matched == found.flows.len() as u64;
        match (found.unseen.is_empty(), is_all_described, halves) {
            (true, true, _) => Ok(()),
            // The selector also takes the flows of the ports in between, and they are too many to list.
            (true, false, Some(halves)) => halves.iter().try_for_each(|half| self.check_unused(half)),
            _ => {
                refuse_harms(&[format!("vips: not every slot could be searched for a flow that has {ports}")])
                    .map_err(Error::Rejected)
            }
        }
    }

    /// Counts the selected flows, and describes up to `limit` of them.
    pub fn list_flows(&self, select: Selector, limit: u32) -> Result<Survey, Error> {
        let listing = |slots| Listing { select, limit: Some(limit), slots };
        self.survey(Purpose::List(select, limit), |slots| {
            self.call(Method::POST, "/v1/flows/list", Some(&listing(slots)))
        })
    }

    /// Ends the selected flows. Some may be left in the slots that are `unseen`.
    pub fn kill_flows(&self, select: Selector) -> Result<Survey, Error> {
        self.survey(Purpose::Kill(select), |slots| {
            self.call(Method::POST, "/v1/flows/kill", Some(&Kill { select, slots }))
        })
    }

    pub fn audit(&self) -> Result<Survey, Error> {
        self.survey(Purpose::CheckPorts, |slots| self.call(Method::POST, "/v1/audit", Some(&Audit { slots })))
    }

    /// Asks again for the slots that were not seen. It gives up once it has seen no more of them for `timeout`.
    fn survey(
        &self,
        purpose: Purpose,
        ask: impl Fn(Option<BTreeSet<SlotId>>) -> Result<Survey, Error>,
    ) -> Result<Survey, Error> {
        let (mut whole, mut progress_at) = (ask(None)?, Instant::now());
        while !whole.unseen.is_empty()
            && whole.foreign.is_empty()
            && (whole.flows.len() < Survey::MAX_FINDINGS || purpose.is_exhaustive())
            && progress_at.elapsed() < self.timeout
        {
            std::thread::sleep(POLL_EVERY);
            let more = match ask(Some(whole.unseen.iter().copied().collect())) {
                // What has been found stands, whatever became of the rest.
                Err(_) if !(whole.flows.is_empty() && whole.conflicts.is_empty()) => break,
                more => more?,
            };
            if more.slots_seen > 0 {
                progress_at = Instant::now();
            }
            whole.add_findings(purpose, more.flows, more.conflicts);
            whole.matched += more.matched;
            whole.foreign.extend(more.foreign);
            whole.slots_seen += more.slots_seen;
            whole.records_seen += more.records_seen;
            (whole.unseen, whole.silent) = (more.unseen, more.silent);
        }
        Ok(whole)
    }

    pub fn config(&self) -> Result<Config, Error> {
        self.call(Method::GET, "/v1/config", NO_BODY).and_then(resolve)
    }

    /// Replaces the configuration, if it is still `expect`.
    pub fn configure(&self, expect: &Config, config: &Config) -> Result<Config, Error> {
        let (expect, config) = (Some(expect.into()), config.into());
        let change = Reconfiguration { expect, config, force: self.force, author: author() };
        self.call(Method::PUT, "/v1/config", Some(&change)).and_then(resolve)
    }

    /// Fails as [`Self::configure`] would now, and changes nothing. It is false if the leader's build cannot tell.
    pub fn check_config(&self, config: &Config) -> Result<bool, Error> {
        let change = Reconfiguration { expect: None, config: config.into(), force: self.force, author: None };
        match self.call::<ConfigFile>(Method::POST, "/v1/config/check", Some(&change)) {
            Err(Error::Rejected(why)) if why.starts_with(super::NO_SUCH_PATH) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// Reads the configuration, and replaces it with what `edit` makes of it. If somebody else changes it meanwhile, this
    /// starts again from theirs, so edits that are made at once all succeed. Gives the old configuration and the new.
    pub fn edit_config(
        &self,
        edit: impl Fn(&Config) -> anyhow::Result<Config>,
    ) -> anyhow::Result<(Config, Config)> {
        let mut old = self.config()?;
        loop {
            match self.configure(&old, &edit(&old)?) {
                Ok(new) => return Ok((old, new)),
                Err(Error::Rejected(why)) if why.starts_with(STALE) => old = self.config()?,
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The named tenants, with what each uses.
    pub fn tenants(&self) -> Result<Vec<TenantStatus>, Error> {
        self.call(Method::GET, "/v1/tenants", NO_BODY)
    }

    pub fn traffic(&self) -> Result<ferry_wire::traffic::Traffic, Error> {
        self.call(Method::GET, "/v1/traffic", NO_BODY)
    }

    pub fn trace(&self, probe: &ferry_wire::trace::Probe) -> Result<super::traffic::Trace, Error> {
        self.call(Method::POST, "/v1/trace", Some(probe))
    }

    pub fn tenant(&self, name: &str) -> Result<Tenant, Error> {
        self.call(Method::GET, &tenant_path(name, None), NO_BODY)
    }

    /// Gives a tenant these settings, if it still has those in `expect`. With None, it must be new.
    pub fn set_tenant(&self, name: &str, expect: Option<Tenant>, tenant: Tenant) -> Result<Status, Error> {
        let change =
            TenantChange { tenant, only_new: expect.is_none(), expect, force: self.force, author: author() };
        self.call(Method::PUT, &tenant_path(name, None), Some(&change))
    }

    /// Removes a tenant, which ends its flows.
    pub fn remove_tenant(&self, name: &str) -> Result<Status, Error> {
        self.call(Method::DELETE, &tenant_path(name, author()), NO_BODY)
    }

    /// Says that an instance which has failed will never run again.
    pub fn forget_instance(&self, instance: ferry_wire::InstanceId) -> Result<Status, Error> {
        self.call(Method::POST, &format!("/v1/instances/{instance}/forget"), NO_BODY)
    }

    /// Takes a switch that is not running out of the table.
    pub fn forget(&self, switch: SwitchId) -> Result<Status, Error> {
        self.call(Method::POST, &format!("/v1/switches/{switch}/forget"), NO_BODY)
    }

    /// Whether the tier waits for [`Self::confirm`], and how a survivor's configuration differs from the log's.
    pub fn review(&self) -> Result<Review, Error> {
        self.call(Method::GET, "/v1/confirmation", NO_BODY)
    }

    /// Lets a tier go on that waits for the operator's word.
    pub fn confirm(&self, confirmation: Confirmation) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/confirm", Some(&Confirmation { author: author(), ..confirmation }))
    }

    pub(super) fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
    ) -> Result<T, Error> {
        self.call_as(method, path, body, "")
    }

    fn call_as<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
        label: &str,
    ) -> Result<T, Error> {
        let key = format!("{label}{}", fresh_key());
        let (mut progress_at, mut slots_searched) = (Instant::now(), 0);
        loop {
            let turn = self.turn.load(Ordering::Relaxed);
            let endpoint = &self.endpoints[turn % self.endpoints.len()];
            let newer = self.token_source.as_ref().and_then(|(keys, token)| token.load(keys).ok());
            let mut request =
                endpoint.request(method.clone(), path).bearer_auth(newer.as_ref().unwrap_or(&self.token));
            if let Some(body) = body {
                request = request.json(body);
            }
            let failure = match self.runtime.block_on(attempt(request.header(IDEMPOTENCY_KEY, &key))) {
                Ok(Err(Error::Unconfirmed(_))) if progress_at.elapsed() < UNCONFIRMED_AFTER => {
                    std::thread::sleep(RETRY_AFTER);
                    continue;
                }
                Ok(answer) => return answer,
                Err(failure) => failure,
            };
            match failure.downcast_ref() {
                Some(Unfinished(problem)) if problem.slots_searched > slots_searched => {
                    (progress_at, slots_searched) = (Instant::now(), problem.slots_searched);
                    continue;
                }
                Some(_) => {}
                None => _ = self.turn.fetch_max(turn + 1, Ordering::Relaxed),
            }
            if progress_at.elapsed() >= self.timeout {
                let silence = Error::Unreachable(format!("{}: {}", endpoint.address, failure.root_cause()));
                return Err(failure.downcast().map_or(silence, |Unfinished(it)| Error::Rejected(it.error)));
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }
}

/// The outer error is one that another try may cure. It is [`Unfinished`] if the leader itself has given it.
async fn attempt<T: DeserializeOwned>(request: RequestBuilder) -> anyhow::Result<Result<T, Error>> {
    let response = send(request, ATTEMPT_TIMEOUT).await?;
    let status = response.status();
    let is_unfinished = response.headers().contains_key(reqwest::header::RETRY_AFTER);
    let body = read_answer(response, ATTEMPT_TIMEOUT).await?;
    if status.is_success() {
        let answer = serde_json::from_slice(&body);
        let advice = "use the `ferry` that the tier runs";
        return Ok(Ok(answer.map_err(|error| anyhow!("its answer cannot be read ({error}); {advice}"))?));
    }
    let problem: Problem = serde_json::from_slice(&body).context(status)?;
    match status {
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Ok(Err(Error::Denied(problem.error))),
        StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND | StatusCode::CONFLICT => {
            Ok(Err(Error::Rejected(problem.error)))
        }
        super::unconfirmed::STATUS => Ok(Err(Error::Unconfirmed(problem.error))),
        _ if is_unfinished => Err(Unfinished(problem).into()),
        _ => Err(anyhow!(problem.error)),
    }
}

/// Escapes both, so that no name can lead to another resource.
fn tenant_path(name: &str, author: Option<String>) -> String {
    let mut url = reqwest::Url::parse("https://ferry/v1/tenants").expect("it is a URL");
    url.path_segments_mut().expect("it has a path").push(name);
    url.query_pairs_mut().extend_pairs(author.map(|author| ("author", author)));
    format!("{}?{}", url.path(), url.query().unwrap_or_default())
}

pub(super) fn author() -> Option<String> {
    ["SUDO_USER", "USER"].into_iter().find_map(|variable| std::env::var(variable).ok())
}

/// A coordinator always gives the hash key, so the one offered here goes unused.
fn resolve(file: ConfigFile) -> Result<Config, Error> {
    file.resolve_running([0; 2])
        .map_err(|error| Error::Unreachable(format!("its configuration is unreadable: {error}")))
}
