//! Which instances should serve for a goal.
//!
//! Those that serve are kept, so that least moves. Three kinds of spare are avoided: one that an operator has
//! drained, one that is in back-off, and one that is not [eligible](super::eligibility). [`Leeway`] says when they are used all the same.

use std::cmp::Reverse;

use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, Owner};

use super::fleet::{Fleet, Instance, Transfers};

/// Which of the instances that are normally avoided a plan may give slots to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leeway {
    /// Those that are cordoned or in back-off.
    pub any_host: bool,
    /// Those that a next hop ignores, whose NAT logs have stalled, or that have old keys.
    pub ignored: bool,
    /// Those that moves keep failing to reach.
    pub unreached: bool,
    /// Those that serve, and that the leader does not hear.
    pub unheard: bool,
}

/// Who would serve, and what must move for that.
pub struct Proposal {
    /// How many instances. It is fewer than were asked for if no more can serve.
    pub instances: u16,
    pub workers: Vec<Owner>,
    /// Those of them that are denied their share, since they may take no slots.
    pub untouched: Vec<Owner>,
    pub transfers: Transfers,
    pub leeway: Leeway,
}

impl Fleet<'_> {
    /// How many instances the tier could have serve without an operator. Each of their workers needs a slot.
    pub fn available(&self) -> u16 {
        self.candidates(&Goal::Keep(1), Leeway { unreached: true, ..Leeway::default() }).len() as u16
    }

    /// How many instances will serve once an operator's goal is reached, or why it cannot be.
    pub fn size_after(&self, goal: &Goal) -> Result<u16, String> {
        let serving = self.cluster.serving();
        match *goal {
            Goal::Scale(0) | Goal::Keep(0) => Err("a tier needs at least one instance".into()),
            Goal::Scale(size) => self.check_scale(size).map(|()| size),
            Goal::Keep(size) | Goal::Autoscale { instances: size, .. } => {
                Ok(size.min(self.available().max(1)))
            }
            Goal::Drain(id) | Goal::Fill(id) if !self.instances.contains_key(&id) => {
                Err(format!("there is no instance {id}; `ferry status` lists those that have joined"))
            }
            Goal::Fill(id) if self.instances[&id].leaving => {
                Err(format!("instance {id} is leaving; wait for its replacement"))
            }
            _ if serving == 0 => Err("no instance serves yet; start with `ferry scale`".into()),
            Goal::Drain(id) => Ok((serving - u16::from(self.cluster.serves(id))).max(1)),
            Goal::Fill(id) => Ok(serving + u16::from(!self.cluster.serves(id))),
            Goal::Rebalance => Ok(serving),
        }
    }

    fn check_scale(&self, size: u16) -> Result<(), String> {
        let able = self.ranked(
            &Goal::Scale(size),
            Leeway { any_host: true, ignored: true, unreached: true, unheard: true },
        );
        // One that is leaving is expected back, and is emptied meanwhile.
        let expected = self.instances.values().filter(|instance| instance.leaving).count();
        if !able.is_empty() && able.len() + expected < size.into() {
            return Err(self.shortage(size, able.len() as u16));
        }
        let workers: usize = able.iter().take(size.into()).map(|instance| instance.workers.len()).sum();
        match self.cluster.table.slots.len() {
            slots if workers > slots => Err(format!("{workers} workers cannot share {slots} slots")),
            _ => Ok(()),
        }
    }

    /// Says why only `able` instances can serve.
    pub fn shortage(&self, needed: u16, able: u16) -> String {
        format!("{needed} instances are needed and only {able} can serve{}; start more", self.faults())
    }

    fn faults(&self) -> String {
        let cut_off = self.cut_off().map(|(id, cut_off)| format!("; instance {id} is {cut_off}"));
        let ignored = self.name_ignored(self.instances.keys().copied()).map(|words| format!("; {words}"));
        let stalled = self.stalled_logs().map(|id| format!("; the NAT log of instance {id} has stalled"));
        let old_keys = self
            .instances
            .iter()
            .filter(|(_, it)| it.has_old_keys)
            .map(|(&id, _)| format!("; {}", lacks_keys(id)));
        cut_off.chain(ignored).chain(stalled).chain(old_keys).collect()
    }

    /// Takes the tier as near to `size` instances as it can go.
    ///
    /// Flows must leave an instance that is about to exit, or they die with it. So if the instances that the goal
    /// prefers cannot carry them, any will do, and no next hop can hold up a SIGTERM.
    ///
    /// An instance that moves may never reach would keep another from being emptied, so it is then the last resort.
    /// A tier that only grows loses nothing by trying it again. One that is not heard is the last resort after a SIGTERM.
    pub fn propose(&self, goal: &Goal, size: u16, is_forced: bool) -> Result<Proposal, String> {
        let is_emptying = self.cluster.must_empty()
            || matches!(goal, Goal::Drain(_))
            || goal.is_automatic() && self.instances.values().any(|it| it.cordoned && it.slots > 0);
        let preferred = Leeway {
            any_host: matches!(goal, Goal::Scale(_)),
            ignored: is_forced,
            unreached: !is_emptying,
            unheard: false,
        };
        let proposal = self.propose_with(goal, size, preferred);
        let must_empty = self.cluster.must_empty() && !goal.is_autoscale();
        let is_poor = match &proposal {
            Ok(proposal) => must_empty && self.overload(proposal).is_some(),
            Err(_) => must_empty || matches!(goal, Goal::Drain(_)),
        };
        let (proposal, leeway) = match is_poor {
            true => {
                let wider = Leeway { any_host: true, ignored: is_forced || must_empty, ..preferred };
                (self.propose_with(goal, size, wider), wider)
            }
            false => (proposal, preferred),
        };
        match proposal {
            Err(_) if is_emptying => {
                self.propose_with(goal, size, Leeway { unreached: true, unheard: must_empty, ..leeway })
            }
            proposal => proposal,
        }
    }

    fn propose_with(&self, goal: &Goal, size: u16, leeway: Leeway) -> Result<Proposal, String> {
        if let Goal::Fill(id) = *goal {
            match self.instances.get(&id) {
                Some(Instance { cut_off: Some(cut_off), .. }) => {
                    return Err(format!("instance {id} is {cut_off}"));
                }
                Some(Instance { needs_drain: true, .. }) if !leeway.ignored => {
                    return Err(format!("the NAT log of instance {id} has stalled; mend its disk"));
                }
                Some(Instance { has_old_keys: true, .. }) if !leeway.ignored => {
                    return Err(format!("{}; copy its files to it, unless it is revoked", lacks_keys(id)));
                }
                Some(instance) if instance.can_serve() => {}
                _ => return Err(format!("instance {id} is not ready; `ferry status` says why")),
            }
            if let Some(ignored) = self.name_ignored([id]).filter(|_| !leeway.ignored) {
                return Err(ignored);
            }
        }
        let mut chosen = self.candidates(goal, leeway);
        if chosen.is_empty() {
            return Err(format!("there is no instance to take the flows{}; start one", self.faults()));
        }
        chosen.truncate(size.into());
        let workers: Vec<_> = chosen.iter().flat_map(|instance| &instance.workers).copied().collect();
        // An instance that may take no slots keeps those that it has.
        let mut untouched = Vec::<Owner>::new();
        loop {
            let planned = self.plan(&workers, &untouched);
            let transfers =
                planned.map_err(|shortfall| self.blame(&untouched, leeway).unwrap_or(shortfall))?;
            let mut takers =
                transfers.keys().map(|(_, destination)| &self.instances[&destination.worker.instance()]);
            match takers.find(|instance| !instance.may_take_slots(leeway)) {
                Some(instance) => untouched.extend(&instance.workers),
                None => {
                    return Ok(Proposal {
                        instances: chosen.len() as u16,
                        workers,
                        untouched,
                        transfers,
                        leeway,
                    });
                }
            }
        }
    }

    /// Says why a plan that did not fit could give these workers nothing.
    fn blame(&self, untouched: &[Owner], leeway: Leeway) -> Option<String> {
        let mut ids = untouched.iter().map(|it| it.worker.instance());
        let (cause, remedy) = match self.name_ignored(ids.clone()).filter(|_| !leeway.ignored) {
            Some(ignored) => {
                (ignored, "check its firewall, start another instance, or repeat the command with --force")
            }
            None if let Some(id) =
                ids.clone().find(|id| self.instances[id].has_old_keys && !leeway.ignored) =>
            {
                (lacks_keys(id), "copy its files to it, or start another instance")
            }
            None => {
                let id = ids.find(|id| !self.instances[id].reachable)?;
                (
                    format!("instance {id} is out of reach"),
                    "mend its network, or start another instance and `ferry fill` that",
                )
            }
        };
        Some(format!("{cause}, and no other has room for the flows; {remedy}"))
    }

    /// The instances that a goal may use, the best first, as far as there are slots for their workers.
    fn candidates(&self, goal: &Goal, leeway: Leeway) -> Vec<&Instance> {
        let mut slots = self.cluster.table.slots.len() as isize;
        let has_slots = |instance: &&Instance| {
            slots -= instance.workers.len() as isize;
            slots >= 0
        };
        self.ranked(goal, leeway).into_iter().take_while(has_slots).collect()
    }

    fn ranked(&self, goal: &Goal, leeway: Leeway) -> Vec<&Instance> {
        let may_use = |&(&id, instance): &(&InstanceId, &Instance)| {
            let is_spare = instance.slots == 0;
            let is_avoided = instance.cordoned || is_spare && instance.backed_off;
            instance.can_serve()
                && *goal != Goal::Drain(id)
                // A command waits for it. The leader would keep other operations waiting, and may as well begin later.
                && !(is_spare && instance.is_starting && goal.is_automatic())
                && (!instance.needs_drain || leeway.ignored)
                && (!is_avoided || leeway.any_host || *goal == Goal::Fill(id))
                && (!is_spare || instance.may_take_slots(leeway) || *goal == Goal::Fill(id))
        };
        let mut ranked: Vec<_> = self.instances.iter().filter(may_use).collect();
        let heated = self.workers_with_hot_slots();
        ranked.sort_by_key(|&(&id, instance)| {
            let is_cool = !instance.workers.iter().any(|worker| heated.contains(worker));
            let (is_spare, is_ignored) = (instance.slots == 0, !instance.ignored_by.is_empty());
            let faults = (
                instance.has_old_keys,
                is_ignored,
                is_spare && instance.unreached,
                instance.backed_off,
                instance.cordoned,
            );
            let is_degraded = [instance.is_starting, instance.may_be_ignored, instance.lacks_redundancy]
                .map(|it| is_spare && it);
            (
                *goal != Goal::Fill(id),
                instance.needs_drain,
                is_spare,
                faults,
                is_degraded,
                is_cool,
                Reverse(instance.slots),
            )
        });
        ranked.into_iter().map(|(_, instance)| instance).collect()
    }

    /// The instances that these transfers give slots to, and that a next hop ignores.
    pub fn ignored_destinations(&self, transfers: &Transfers) -> impl Iterator<Item = InstanceId> {
        let destinations = transfers.keys().map(|(_, destination)| destination.worker.instance());
        destinations.filter(|&id| self.is_ignored(id))
    }
}

fn lacks_keys(id: InstanceId) -> String {
    format!("instance {id} lacks the new keys")
}
