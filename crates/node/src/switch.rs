//! The process of an ingress switch.

use std::thread;

use anyhow::Result;
use ferry_protocol::Switch;
use ferry_wire::{NodeId, SwitchId};

use crate::driver::{Driver, Hooks};
use crate::keys::Role;
use crate::member::{self, Member};
use crate::metrics::{self, Endpoint};
use crate::{BadInput, sys};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// This switch's number, from 0
    #[arg(long, value_name = "N")]
    pub id: u16,
    /// Where to take VXLAN from clients and servers
    #[arg(long, value_name = "HOST:PORT")]
    pub edge: String,
    #[command(flatten)]
    pub member: member::Options,
    #[command(flatten)]
    pub metrics: metrics::Options,
}

/// Returns only with an error.
pub fn run(options: Options, hooks: &impl Hooks) -> Result<()> {
    let id = SwitchId(options.id);
    let edge = member::resolve("--edge", &options.edge).and_then(|edge| member::bind("--edge", edge));
    let edge = edge.map_err(BadInput)?;
    let member = Member::new(options.member, Role::Switch, 1).map_err(BadInput)?;
    let (setup, applicant) = member.open(NodeId::Switch(id), Some(edge)).map_err(BadInput)?;
    let driver = Driver::new(Switch::new(id, applicant, member.coordinator_count), setup, hooks)?;
    Endpoint::bind(&options.metrics)?.serve(vec![driver.vitals()], |_| Ok(()))?;
    // Giving memory back takes a millisecond for every few MiB, which is too long for packets to wait.
    let trimmer = thread::Builder::new().name("memory".into()).spawn(|| {
        loop {
            thread::park();
            sys::return_free_memory();
        }
    })?;
    driver.run(|switch, _| {
        if switch.take_surplus() {
            trimmer.thread().unpark();
        }
    })
}
