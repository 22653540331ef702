//! Makes the steps' API calls, in order and on a thread of its own, so that no step waits for a leader.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use ferry_node::api::{Client, Error};
use ferry_wire::Config;
use ferry_wire::api::Goal;

use super::Notice;
use super::rig::Rig;

/// Longer than the director waits for any answer.
const TIMEOUT: Duration = Duration::from_hours(1);

pub enum Call {
    Begin(Goal),
    Cancel,
    /// Takes the VIPs and the public addresses from this.
    Configure(Box<Config>),
}

pub struct Operator(SyncSender<(usize, Call)>);

impl Operator {
    /// The thread is not joined: at the end it may be waiting for a leader that will never come.
    pub fn start(rig: &Rig) -> Self {
        let (calls, queue) = sync_channel(rig.scenario.steps.len());
        let (client, notify) =
            (rig.client.clone().with_timeout(TIMEOUT).with_force(true), rig.notify.clone());
        thread::spawn(move || {
            let mut notices = queue.into_iter().filter_map(|(step, call)| make(&client, step, call));
            notices.try_for_each(|notice| notify.send(notice)).ok();
        });
        Self(calls)
    }

    /// Never waits: there is room for a call from every step.
    pub fn call(&self, step: usize, call: Call) {
        self.0.send((step, call)).ok();
    }
}

fn make(client: &Client, step: usize, call: Call) -> Option<Notice> {
    let error = match call {
        Call::Begin(goal) => match client.begin(goal) {
            Ok(operation) => return Some(Notice::Answered(step, Ok(operation.id))),
            Err(Error::Rejected(reason)) => return Some(Notice::Answered(step, Err(reason))),
            Err(error) => error,
        },
        // An operation may end before it can be cancelled. Its outcome shows whether that matters.
        Call::Cancel => client.cancel().err().filter(|error| !matches!(error, Error::Rejected(_)))?,
        Call::Configure(config) => configure(client, *config).err()?,
    };
    Some(Notice::Trouble(format!("step {step} failed: {error}")))
}

fn configure(client: &Client, Config { vips, public, .. }: Config) -> Result<(), Error> {
    let old = client.config()?;
    client.clone().with_force(true).configure(&old, &Config { vips, public, ..old.clone() }).map(drop)
}
