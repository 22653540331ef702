//! How faults strike the world, and how it heals.

use ferry_wire::{NodeId, Owner, Time};

use super::streams::Stream;
use super::{Happening, World};
use crate::Branch;
use crate::fault::{Ambush, Connections, Cue, Fault, Harm, Severs, Site, Target, Way};
use crate::transcript::Detail;

impl World {
    pub fn lay(&mut self, ambush: Ambush) {
        self.ambushes.push(ambush);
    }

    pub(super) fn cue(&mut self, at: usize, cue: Cue) {
        while let Some(index) = self.ambushes.iter().position(|ambush| ambush.cue == cue) {
            let Ambush { target, harm, lasts, .. } = self.ambushes.remove(index);
            let site = |owner: Owner| Site::Node(NodeId::Worker(owner.worker));
            let victims = match (target, &self.last_move) {
                (Target::Site(site), _) => vec![site],
                (Target::Leader, _) => vec![NodeId::Coordinator(self.leader()).into()],
                (Target::Itself, _) | (_, None) => vec![self.nodes[at].id.into()],
                (Target::Source, Some(of)) => vec![site(of.source)],
                (Target::Destination, Some(of)) => vec![site(of.destination)],
                (Target::BothParties, Some(of)) => vec![site(of.source), site(of.destination)],
            };
            let id = self.nodes[at].id;
            self.say(Detail::Causes, format_args!("{id} gives the cue {cue:?}"));
            self.strike(Fault { victims, harm, lasts });
        }
    }

    pub fn strike(&mut self, mut fault: Fault) {
        if matches!(fault.harm, Harm::Crash) {
            let struck =
                |id| fault.victims.iter().any(|victim| victim.node().is_some_and(|v| share_process(v, id)));
            let nodes = self.nodes.iter().map(|node| node.id).filter(|&id| struck(id)).map(Site::Node);
            fault.victims =
                nodes.chain(fault.victims.iter().copied().filter(|&site| site == Site::Log)).collect();
        }
        let Fault { victims, harm, lasts } = &fault;
        self.say(Detail::Causes, format_args!("FAULT {victims:?} for {lasts:?}: {harm:?}"));
        self.checker.struck(self.now, &fault, &self.nodes);
        let until = self.now + *lasts;
        let crash = match harm {
            Harm::Crash => true,
            Harm::Freeze => false,
            Harm::Pause => {
                let paused = self.nodes.iter_mut().filter(|node| victims.contains(&node.id.into()));
                paused.flat_map(|node| &mut node.process).for_each(|it| it.clock.stop(self.now, until));
                false
            }
            Harm::Thaw => return self.thaw(victims),
            Harm::Cut { .. } | Harm::Storm(..) => return self.trouble_network(fault),
            Harm::Narrow(_) => return self.narrows.push((until, fault)),
        };
        for victim in victims {
            match victim.node() {
                Some(id) => self.stop(self.position(id), crash, until),
                // The log keeps its disks, so to stop it is only to cut it off.
                None => {
                    self.store.term += u64::from(crash);
                    let others = self.nodes.iter().map(|node| node.id.into()).collect();
                    let severs =
                        Severs::Everything(if crash { Connections::Break } else { Connections::Stall });
                    let harm = Harm::Cut { others, way: Way::Both, severs };
                    self.trouble_network(Fault { victims: vec![Site::Log], harm, lasts: *lasts });
                }
            }
        }
    }

    fn thaw(&mut self, victims: &[Site]) {
        for node in self.nodes.iter_mut().filter(|node| node.frozen && victims.contains(&node.id.into())) {
            node.due = self.now;
        }
    }

    fn trouble_network(&mut self, fault: Fault) {
        let until = self.now + fault.lasts;
        self.faults.push((until, fault));
        self.close_rings();
        self.schedule(until, Happening::FaultEnds);
    }

    fn stop(&mut self, at: usize, crash: bool, until: Time) {
        if !crash {
            self.checker.frozen(self.now, self.nodes[at].id);
        }
        let Some(process) = &self.nodes[at].process else { return };
        let unsent = process.unsent.len();
        if !self.nodes[at].frozen {
            let gets_out = if self.setup.cuts_outboxes {
                self.dice.of(Stream::Process(at)).below(unsent + 1)
            } else {
                0
            };
            self.send(at, gets_out);
            if (1..unsent).contains(&gets_out) {
                self.checker.branches.reach(if crash {
                    Branch::CrashedMidSend
                } else {
                    Branch::FrozeMidSend
                });
            }
        }
        let node = &mut self.nodes[at];
        node.due = if node.frozen && !crash { node.due.max(until) } else { until };
        node.frozen = !crash;
        if crash {
            self.checker.process_ends(node);
            self.kill(at);
            self.drop_unsynced_writes(at);
            match self.nodes[at].id {
                NodeId::Worker(worker) => self.restart(worker.instance(), until),
                NodeId::Switch(id) => _ = self.stopping_switches.remove(&id),
                NodeId::Coordinator(_) => {}
            }
        }
    }

    /// Ends every fault, and starts every process but this one, if it is down.
    pub fn heal(&mut self, stays_down: Option<NodeId>) {
        self.say(Detail::Causes, format_args!("HEALED"));
        self.healed = true;
        self.ambushes.clear();
        self.checker.faults_end(self.now);
        self.end_faults(Time::NEVER);
        for node in &mut self.nodes {
            let gone = stays_down.is_some_and(|down| share_process(down, node.id));
            let gone =
                gone || matches!(node.id, NodeId::Worker(id) if self.terminated.contains_key(&id.instance()));
            node.due = if gone && node.process.is_none() { Time::NEVER } else { self.now };
            if node.due == Time::NEVER {
                self.checker.stays_down(self.now, node.id);
            }
        }
        self.leave_idle_switches_off();
    }
}

fn share_process(a: NodeId, b: NodeId) -> bool {
    a == b || matches!((a, b), (NodeId::Worker(a), NodeId::Worker(b)) if a.instance() == b.instance())
}
