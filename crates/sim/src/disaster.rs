//! The log is lost, again and again, and the operator restores a backup or founds another tier.
//!
//! The operator keeps their word, and no more: a restore stops no node, and a founding may miss an instance that is in reach.

use std::time::Duration;

use ferry_protocol::ClusterState;
use ferry_wire::api::{OldTier, Request};
use ferry_wire::confirmation::Take;
use ferry_wire::log::Predecessor;
use ferry_wire::{NodeId, SwitchId, Time};

use crate::check::Violation;
use crate::dice::Dice;
use crate::fault::{Connections, Fault, Harm, Severs, Site, Way};
use crate::operator::TIMEOUT;
use crate::setup::Defect;
use crate::world::{Backup, World};
use crate::{Branch, ms};

pub struct Disasters {
    backups: Vec<Backup>,
    /// Whether the old switches have been stopped since the log was last lost.
    stopped: bool,
    /// The backup that was last restored.
    restored: Option<usize>,
}

impl Disasters {
    pub fn new(world: &World) -> Self {
        Self { backups: vec![world.back_up()], stopped: false, restored: None }
    }

    /// Returns how long until the next act: some come before the last has had time to tell.
    pub fn act(&mut self, world: &mut World, dice: &mut Dice) -> Duration {
        let lease = world.setup.config.timing.lease;
        if world.identity().is_none() {
            self.recover(world, dice);
        } else if dice.percent(25) {
            self.backups.push(world.back_up());
        } else if dice.percent(25) {
            tidy(world);
        } else {
            self.stopped = false;
            self.keep_backups_fresh(world);
            let backends = Predecessor::reported_from(&world.cluster().table).backend_ports;
            world.lost_backends.extend(backends);
            world.lose_the_log();
            add_insult(world, lease, dice);
            return dice.spread(ms(1), lease);
        }
        if dice.percent(30) { dice.spread(ms(1), lease) } else { dice.up_to(lease * 3) + ms(2000) }
    }

    /// The operator backs up after adding an address or a route. A tier that lacked an old flow's could not
    /// be asked to refuse that flow.
    fn keep_backups_fresh(&mut self, world: &World) {
        let reach =
            |cluster: &ClusterState| (cluster.config().public.len(), cluster.config().edge.routes.len());
        if self.backups.iter().any(|backup| reach(&backup.cluster) != reach(world.cluster())) {
            (self.backups, self.restored) = (vec![world.back_up()], None);
        }
    }

    pub fn recover(&mut self, world: &mut World, dice: &mut Dice) {
        // The survivor's is refused if none has been heard. With no choice here, the operator confirms only later.
        let choices: [&[Take]; 4] = [&[Take::Backup], &[Take::Backup], &[Take::Survivor, Take::Backup], &[]];
        world.prompt_confirmations = dice.pick(&choices).into();
        if self.stopped || world.setup.defect == Some(Defect::InitAsNew) || dice.percent(30) {
            self.found_another(world, dice);
        } else {
            let any = dice.below(self.backups.len());
            let chosen = self.restored.filter(|_| dice.percent(60)).unwrap_or(any);
            if self.restored.replace(chosen) == Some(chosen) {
                world.checker.branches.reach(Branch::RestoredTwice);
            }
            let backup = &self.backups[chosen];
            let unlisted = |id: &SwitchId| !backup.cluster.table.members.contains_key(&NodeId::Switch(*id));
            world.restore(backup, &switches(world, true).filter(unlisted).collect::<Vec<_>>());
        }
    }

    fn found_another(&mut self, world: &mut World, dice: &mut Dice) {
        let lies = world.setup.defect == Some(Defect::InitAsNew);
        if !std::mem::replace(&mut self.stopped, true) {
            // The tier guards against an instance that was missed only if it hears that. One that is cut off would be leased
            // by switches that recover from their disks, and only the operator's word rules that out.
            let stops = |&id: &NodeId| {
                lies || Site::Node(id).is_switch() || dice.percent(70) || world.is_cut_from_a_coordinator(id)
            };
            restart(world, world.setup.nodes().into_iter().filter(stops).collect());
        }
        world.init(&world.cluster().config().clone(), if lies { OldTier::None } else { OldTier::Stopped });
    }

    /// Once the faults have ended, sees that there is a tier, and that nothing keeps it from its slots.
    pub fn finish(&mut self, world: &mut World, dice: &mut Dice) -> Result<(), Violation> {
        world.run_until(TIMEOUT, |world| {
            let Some(ours) = world.identity() else {
                self.recover(world, dice);
                return Err("the log holds no tier".into());
            };
            tidy(world);
            let foreign = world.lives().find(|&(_, identity)| identity != ours);
            foreign.map_or(Ok(()), |(node, identity)| Err(format!("{node} still lives in {identity}")))
        })?;
        // The last of them may be named for a lease after it was heard, and named again in the log.
        for _ in 0..5 {
            world.run_for(ms(500))?;
            tidy(world);
        }
        Ok(())
    }
}

/// Whatever lost the log may have struck the nodes too. Those that are cut off go on serving together.
fn add_insult(world: &mut World, lease: Duration, dice: &mut Dice) {
    let sites: Vec<_> = world.setup.nodes().into_iter().map(Site::Node).collect();
    let (coordinators, others): (Vec<_>, Vec<_>) = sites.iter().partition(|site| site.is_coordinator());
    if dice.percent(50) {
        let severs = Severs::Everything(dice.pick(&[Connections::Stall, Connections::Break]));
        let harm = Harm::Cut { others: coordinators, way: dice.pick(&[Way::Both, Way::In]), severs };
        world.strike(Fault { victims: dice.some(&others), harm, lasts: dice.up_to(lease * 8) });
    }
    if dice.percent(50) {
        world.strike(Fault { victims: dice.some(&sites), harm: Harm::Crash, lasts: dice.up_to(lease) });
    }
}

/// Does what the status asks for: confirms, restarts the nodes of other tiers, and forgets the switches that are down.
fn tidy(world: &mut World) {
    if world.prompt_confirmations.is_empty() {
        world.prompt_confirmations = vec![Take::Survivor, Take::Backup];
    }
    let ours = world.cluster().table.identity.tier;
    restart(world, world.lives().filter(|(_, identity)| identity.tier != ours).map(|(id, _)| id).collect());
    let takeover = world.cluster().takeover.as_ref();
    let awaited = |id: &SwitchId| takeover.is_some_and(|it| it.switches().any(|(named, _)| named == *id));
    for switch in switches(world, false).filter(awaited).collect::<Vec<_>>() {
        world.request(world.leader(), Request::Forget { switch, key: None });
    }
}

fn restart(world: &mut World, nodes: Vec<NodeId>) {
    if !nodes.is_empty() {
        world.strike(Fault {
            victims: nodes.into_iter().map(Site::Node).collect(),
            harm: Harm::Crash,
            lasts: ms(1),
        });
    }
}

/// Those that are running, or else those that will not start again by themselves.
fn switches(world: &World, running: bool) -> impl Iterator<Item = SwitchId> {
    world.nodes.iter().filter_map(move |node| match node.id {
        NodeId::Switch(id) if running && node.process.is_some() => Some(id),
        NodeId::Switch(id) if !running && node.process.is_none() && node.due == Time::NEVER => Some(id),
        _ => None,
    })
}
