//! `ferry keys rotate`: each step is taken only once every node reports that it has the files of the step before.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use ferry_wire::api::Status;
use ferry_wire::format::FIRST_TAGGED;

use super::{Authority, DEFAULT_VALIDITY, KeyReport, NodeKeys, NodeName, Role, Stage, Step, parse_validity};
use crate::BadInput;
use crate::api::Client;

const POLL_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, clap::Args)]
#[group(id = "rotation")]
pub struct Rotation {
    /// How long the new certificates last. It counts when a rotation begins.
    #[arg(long, value_name = "TIME", default_value = DEFAULT_VALIDITY, value_parser = parse_validity)]
    pub valid_for: Duration,
    /// Replace everything but the API's tokens. It counts when a rotation begins.
    #[arg(long)]
    pub keep_tokens: bool,
    /// How long the nodes have to take up each step's files.
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = ferry_wire::duration::parse)]
    pub wait: Duration,
    /// Do not wait for these nodes while they do not answer. Each is cut off until it has the latest files.
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    pub skip: Vec<NodeName>,
    /// Do not ask the tier at all, because it is stopped or its certificates have expired.
    #[arg(long)]
    pub unchecked: bool,
}

impl Rotation {
    /// Waits until every node has the present files, and then writes those of the next step.
    /// `client` must [follow](Client::following) the authority's directory.
    /// `guard` has the last word, after the wait.
    pub fn step(
        &self,
        authority: &mut Authority,
        client: &Client,
        guard: impl FnOnce(&Authority) -> Result<()>,
    ) -> Result<Step> {
        let revoked = authority.revoked().clone();
        self.check_tokens(revoked.iter().copied())?;
        let nodes = if self.unchecked { Vec::new() } else { self.await_nodes(authority, client)? };
        if !authority.may_go_pairwise && !self.unchecked && authority.stage()?.trusts.len() == 1 {
            authority.may_go_pairwise = client.status().is_ok_and(|tier| tier.format > FIRST_TAGGED);
        }
        guard(authority)?;
        let step = authority.advance(self.valid_for, self.keep_tokens)?;
        for NodeKeys { node, keys } in nodes.iter().filter(|_| step == Step::Done) {
            ensure!(
                keys.is_none() || !revoked.contains(node),
                "{node} is revoked, but was given the new keys; stop copying them to it, and revoke it again"
            );
        }
        Ok(step)
    }

    /// Fails if one of these nodes could still use the API after the rotation.
    pub fn check_tokens(&self, mut revoked: impl Iterator<Item = NodeName>) -> Result<()> {
        match revoked.find(|node| self.keep_tokens && node.role == Role::Coordinator) {
            Some(node) => Err(BadInput(anyhow!("{node} knows the tokens; leave out --keep-tokens")).into()),
            None => Ok(()),
        }
    }

    fn await_nodes(&self, authority: &Authority, client: &Client) -> Result<Vec<NodeKeys>> {
        let (stage, began) = (authority.stage()?, Instant::now());
        loop {
            let nodes = client.keys()?;
            let status = (!self.skip.is_empty()).then(|| client.status()).transpose()?;
            let is_awaited = |it: &&NodeKeys| {
                let is_skipped =
                    self.skip.contains(&it.node) && status.as_ref().is_some_and(|tier| is_silent(it, tier));
                !is_skipped && !authority.revoked().contains(&it.node)
            };
            let mut behind = BTreeMap::<_, Vec<_>>::new();
            for NodeKeys { node, keys } in nodes.iter().filter(is_awaited) {
                if let Some(why) = lag(keys.as_ref(), &stage) {
                    behind.entry(why).or_default().push(node.to_string());
                }
            }
            if behind.is_empty() {
                return Ok(nodes);
            }
            if began.elapsed() >= self.wait {
                let lines = behind.iter().map(|(why, nodes)| format!("\n  {}: {why}", nodes.join(", ")));
                return Err(BadInput(anyhow!(
                    "the next step would cut off nodes that lack the files in {} ({stage}):{}\n\
                     Copy the files to them, or --skip those that are not running. Then repeat the command.",
                    authority.dir().display(),
                    lines.collect::<String>()
                ))
                .into());
            }
            thread::sleep(POLL_EVERY);
        }
    }
}

/// A frozen node's connection stays open, so its last report is still listed.
fn is_silent(NodeKeys { node, keys }: &NodeKeys, status: &Status) -> bool {
    keys.is_none()
        || match node.role {
            Role::Switch => !status.switches.iter().any(|it| it.id.0 == node.id && it.reachable),
            Role::Instance => !status.instances.iter().any(|it| it.id.0 == node.id && it.reachable),
            Role::Coordinator | Role::Log => false,
        }
}

/// Why a node is not ready for the step after `stage`.
fn lag(report: Option<&KeyReport>, stage: &Stage) -> Option<String> {
    Some(match report {
        None => "does not answer".into(),
        Some(KeyReport { refusal: Some(why), .. }) => {
            format!("refuses its files: {}", why.replace(char::is_control, "?"))
        }
        Some(report) if report.stage.progress() != stage.progress() => report.stage.to_string(),
        Some(report) if report.stage != *stage => "has keys from another copy of this directory".into(),
        Some(report) if report.old_connections > 0 => {
            "is still closing connections that had the old keys".into()
        }
        Some(_) => return None,
    })
}
