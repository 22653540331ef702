//! Takes each step at its time or its moment. Whatever could keep it waiting is left to other threads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::Receiver;
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use ferry_node::local::{Process, Transport};
use ferry_node::sys::now;
use ferry_wire::api::{Goal, OperationId};
use ferry_wire::event::Moment;
use ferry_wire::log::Move;
use ferry_wire::{Config, NodeId, SwitchId, Time};

use super::Notice;
use super::load::Load;
use super::operator::{Call, Operator};
use super::rig::Rig;
use super::router::{CONVERGENCE, Router};
use super::saboteur::{Blow, Dying, Saboteur};
use super::supervisor::Supervisor;
use super::targets::Targets;
use super::watch::Watch;
use super::words;
use crate::check::Span;
use crate::hooks::protocol::Impairment;
use crate::recording::{Fault, Links, Request, Steps, Usage};
use crate::scenario::{Action, Disk, Target, Trigger};
use crate::traffic::{Command, addresses};

/// Traps are set this much ahead, so that they are in force for an operation that begins at `after`.
const ARM_AHEAD: Duration = Duration::from_millis(50);
/// How soon a step tries again whose target does not exist just now.
const RETRY_AFTER: Duration = Duration::from_millis(1);
/// A trapped node stands still this long for a step's API call to reach the leader.
const CALL_HEAD_START: Duration = Duration::from_millis(3);
/// How long past the scenario's end an operation is waited for, if it has no `rescale_within`.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(120);
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

pub struct Director<'scope, 'a> {
    rig: &'a Rig<'a>,
    watch: &'a Watch<'a>,
    traffic: &'a Load<'a>,
    scope: &'scope Scope<'scope, 'a>,
    saboteur: Saboteur<'a>,
    operator: Operator,
    router: Router,
    start: Time,
    /// By time, and then in the order in which they were added.
    agenda: BTreeMap<(Time, usize), Task>,
    tasks_added: usize,
    /// The steps whose traps are set, each with the time from which its moment counts.
    lurking: Vec<(usize, Moment, Time)>,
    /// The configuration as the steps have changed it, and how many backends each VIP has ever had.
    config: Config,
    backends_ever: Vec<u32>,
    steps: Steps,
    /// For each request that is over, by its position, the thread that asks the endpoints where their flows are.
    tallies: BTreeMap<usize, ScopedJoinHandle<'scope, Vec<u64>>>,
}

enum Task {
    Arm(usize, Moment, Time),
    Take(usize, Option<Move>),
    Mend(usize, Blow),
    Restart(usize, Blow, Dying, Disk),
    RouteAround(SwitchId),
}

impl<'scope, 'a> Director<'scope, 'a> {
    pub fn new(
        rig: &'a Rig,
        watch: &'a Watch,
        traffic: &'a Load,
        scope: &'scope Scope<'scope, 'a>,
        start: Time,
    ) -> Self {
        let tier = &rig.scenario.tier;
        let mut director = Self {
            rig,
            watch,
            traffic,
            scope,
            saboteur: Saboteur::new(rig),
            operator: Operator::start(rig),
            router: Router::new(tier.switches),
            start,
            agenda: BTreeMap::new(),
            tasks_added: 0,
            lurking: Vec::new(),
            config: rig.config.clone(),
            backends_ever: vec![tier.backends_per_vip; tier.vips as usize],
            steps: Steps::default(),
            tallies: BTreeMap::new(),
        };
        for (index, step) in rig.scenario.steps.iter().enumerate() {
            let at = start + step.trigger.earliest();
            match step.trigger {
                Trigger::At(_) => director.plan(at, Task::Take(index, None)),
                Trigger::When { moment, .. } => {
                    director.plan(Span::before(at, ARM_AHEAD).first, Task::Arm(index, moment, at));
                }
            }
        }
        director
    }

    /// Returns once the scenario's time is up and its operations are over, or it cannot go on.
    pub fn direct(&mut self, notices: Receiver<Notice>) -> Result<()> {
        loop {
            self.rig.options.go_on()?;
            let time = now();
            let due = self.agenda.extract_if(..=(time, usize::MAX), |_, _| true).next();
            if let Some((_, task)) = due {
                self.perform(task)?;
            } else if time >= self.end() {
                return Ok(());
            }
            let next = self.agenda.keys().next().map_or(Time::NEVER, |&(at, _)| at).min(self.end());
            match notices.recv_timeout((next - now()).min(LONGEST_SLEEP)) {
                Ok(Notice::Trapped(node, moment, of)) => self.spring(node, moment, &of)?,
                Ok(Notice::Answered(step, answer)) => self.note_answer(step, answer),
                Ok(Notice::Autoscaled(id, at)) => self.note_autoscale(id, at),
                Ok(Notice::Ended) => self.close_requests(),
                Ok(Notice::Readiness(id, ready)) => self.note_readiness(id, ready),
                Ok(Notice::Supervised(step)) => self.close_upkeep(step),
                Ok(Notice::Trouble(trouble)) => self.steps.troubles.push(trouble),
                Ok(Notice::Crashed) => return Ok(()),
                Err(_) => {}
            }
        }
    }

    pub fn finish(mut self) -> Result<(Steps, Vec<Fault>, Vec<Usage>)> {
        for (position, request) in self.steps.requests.iter_mut().enumerate() {
            let tally = self.tallies.remove(&position).and_then(|thread| thread.join().ok());
            request.flows_by_slot = tally.unwrap_or_default();
        }
        let (faults, usage) = self.saboteur.finish()?;
        Ok((self.steps, faults, usage))
    }

    fn end(&self) -> Time {
        let scenario = self.rig.scenario;
        let timeout = scenario.expect.rescale_within.map_or(OPERATION_TIMEOUT, |limit| limit + LONGEST_SLEEP);
        let ends = self.open_requests().map(|request| request.span.first + timeout);
        // Traffic goes on while instances are being replaced. The supervisor has its own patience.
        let ends = ends.chain(self.steps.upkeep.iter().map(|(_, span)| span.last));
        ends.fold(self.start + scenario.duration, Time::max)
    }

    fn open_requests(&self) -> impl Iterator<Item = &Request> {
        self.steps.requests.iter().filter(|request| request.span.is_open())
    }

    fn plan(&mut self, at: Time, task: Task) {
        self.tasks_added += 1;
        self.agenda.insert((at, self.tasks_added), task);
    }

    fn perform(&mut self, task: Task) -> Result<()> {
        match task {
            Task::Arm(step, moment, from) => {
                self.lurking.push((step, moment, from));
                self.set_traps();
            }
            Task::Take(step, of) => self.take(step, of)?,
            Task::Mend(step, blow) => self.mend(step, blow)?,
            Task::RouteAround(id) => {
                self.route(id, false);
                self.saboteur.read_meter(Process::Switch(id));
            }
            Task::Restart(step, blow, dying, disk) => {
                self.mend(step, blow)?;
                let rig = self.rig;
                self.scope.spawn(move || {
                    if let Err(error) = dying.restart(rig, disk) {
                        rig.notify.send(Notice::trouble(step, &error)).ok();
                    }
                });
            }
        }
        Ok(())
    }

    fn mend(&mut self, step: usize, blow: Blow) -> Result<()> {
        self.saboteur.mend(blow)?;
        self.traffic.command(Command::Mark);
        self.watch.say(words::undoing(&self.rig.scenario.steps[step].action));
        Ok(())
    }

    fn note_readiness(&mut self, id: SwitchId, ready: bool) {
        self.agenda.retain(|_, task| !(ready && matches!(*task, Task::RouteAround(it) if it == id)));
        if ready { self.route(id, true) } else { self.plan(now() + CONVERGENCE, Task::RouteAround(id)) }
    }

    fn route(&mut self, id: SwitchId, ready: bool) {
        if let Some(switches) = self.router.note(id, ready) {
            self.traffic.command(Command::Route(switches));
            self.watch.say(&format!("route {} switch {id}", if ready { "to" } else { "around" }));
        }
    }

    fn set_traps(&mut self) {
        self.saboteur.arm(self.lurking.iter().map(|&(_, moment, _)| moment).collect());
    }

    /// A node stands in a trap. Every step that waits for this moment takes it, and no later move is stopped.
    fn spring(&mut self, node: NodeId, moment: Moment, of: &Move) -> Result<()> {
        let time = now();
        let due = self.lurking.extract_if(.., |&mut (_, wanted, from)| wanted == moment && from <= time);
        let due: BTreeSet<_> = due.map(|(step, ..)| step).collect();
        self.set_traps();
        for &step in &due {
            self.take(step, Some(of.clone()))?;
        }
        let calls = |action: &Action| {
            action.is_operation()
                || matches!(action, Action::Cancel | Action::Backends { .. } | Action::Addresses { .. })
        };
        if due.iter().any(|&step| calls(&self.rig.scenario.steps[step].action)) {
            thread::sleep(CALL_HEAD_START);
        }
        self.rig.hub.let_go(node);
        Ok(())
    }

    fn take(&mut self, step: usize, fired_by: Option<Move>) -> Result<()> {
        let action = &self.rig.scenario.steps[step].action;
        let of =
            fired_by.clone().or_else(|| self.rig.hub.with_history(|history| history.running_move().cloned()));
        let luck = self.rig.scenario.seed.wrapping_add(step as u64);
        let targets =
            Targets { rig: self.rig, watch: self.watch, saboteur: &self.saboteur, of: of.as_ref(), luck };
        let Some(sides) = targets.of(action) else {
            // A leader will be elected. A move will come only from an operation that has been asked for.
            let needs_move =
                action.targets().any(|target| matches!(target, Target::Source | Target::Destination));
            if !needs_move || of.is_some() || self.open_requests().next().is_some() {
                self.plan(now() + RETRY_AFTER, Task::Take(step, fired_by));
            }
            return Ok(());
        };
        let at = self.traffic.command(Command::Mark);
        let told = words::doing(&self.rig.scenario.steps[step], &sides);
        self.steps.fired.push((step, at));
        self.act(step, at, sides)?;
        self.watch.say(&told);
        Ok(())
    }

    fn act(&mut self, step: usize, at: Time, [near, far]: [BTreeSet<Process>; 2]) -> Result<()> {
        match self.rig.scenario.steps[step].action {
            Action::Scale { to } => self.begin(step, at, Goal::Scale(to)),
            Action::Drain { .. } => {
                if let Some(&Process::Instance(id)) = near.first() {
                    self.begin(step, at, Goal::Drain(id));
                }
            }
            Action::Rebalance => self.begin(step, at, Goal::Rebalance),
            Action::Cancel => self.operator.call(step, Call::Cancel),
            Action::Traffic(ramp) => _ = self.traffic.command(Command::Ramp(ramp)),
            Action::ShiftHotFlows => _ = self.traffic.command(Command::ShiftHotFlows),
            Action::Reroute { share } => _ = self.traffic.command(Command::Reroute { share }),
            Action::Backends { vip, add, remove } => self.change_backends(step, vip, add, remove),
            Action::Addresses { add, retire } => self.change_addresses(step, add, retire),
            Action::RotateKeys => self.supervise(step, at, |supervisor| supervisor.rotate_keys()),
            Action::Upgrade => self.supervise(step, at, |mut supervisor| supervisor.upgrade()),
            Action::Replace { by } => {
                self.supervise(step, at, move |mut supervisor| supervisor.replace_all(by))
            }
            Action::Terminate { target, restart_after } => {
                if let (Target::Switch(id), None) = (target, restart_after) {
                    self.router.retire(id);
                }
                self.supervise(step, at, move |supervisor| {
                    near.into_iter().try_for_each(|process| supervisor.terminate(process, restart_after))
                })
            }
            Action::Switches { add, remove } => {
                let (added, retired) = (self.router.add(add), self.router.retire_oldest(remove));
                self.supervise(step, at, move |supervisor| supervisor.change_switches(&added, &retired))
            }
            Action::SynFlood { pps, lasts } => _ = self.traffic.command(Command::SynFlood { pps, lasts }),
            Action::Garbage { pps, lasts } => {
                self.traffic.garbage(pps, lasts, self.ports(Transport::Udp), self.ports(Transport::Tcp));
            }
            Action::Kill { restart_after, disk, .. } => match (self.saboteur.kill(&near)?, restart_after) {
                ((blow, dying), Some(after)) => self.plan(at + after, Task::Restart(step, blow, dying, disk)),
                ((_, mut dying), None) => drop(self.scope.spawn(move || dying.bury())),
            },
            Action::Pause { lasts, .. } => {
                let blow = self.saboteur.freeze(&near)?;
                self.plan(at + lasts, Task::Mend(step, blow));
            }
            Action::Partition { lasts, one_way, .. } => {
                self.impair(step, at + lasts, Links { near, far, one_way, how: Impairment::CUT })
            }
            Action::Impair { lasts, how, .. } => {
                self.impair(step, at + lasts, Links { near, far, one_way: false, how })
            }
            Action::Lengthen { lasts, detour, .. } => {
                let listeners = self.rig.tier.layout().listeners().into_iter();
                let from =
                    listeners.filter(|it| it.transport == Transport::Udp && near.contains(&it.process));
                let hub = &self.rig.hub;
                let from = from.flat_map(|it| {
                    hub.source_ports(it.process).into_iter().map(move |port| (it.address.ip(), port).into())
                });
                // An instance has a listener for each worker, and a path must be named only once.
                let from = Vec::from_iter(from.collect::<BTreeSet<_>>());
                ensure!(!from.is_empty(), "no path can be lengthened: the target has named no source port");
                let at = self.traffic.command(Command::Lengthen { from, detour, lasts });
                self.saboteur.note_detour(&near, detour.longest(), Span::between(at, at + lasts));
            }
        }
        Ok(())
    }

    fn impair(&mut self, step: usize, until: Time, links: Links) {
        let blow = self.saboteur.impair(links);
        self.plan(until, Task::Mend(step, blow));
    }

    fn ports(&self, transport: Transport) -> Vec<std::net::SocketAddr> {
        let listeners = self.rig.tier.layout().listeners().into_iter();
        listeners
            .filter(|listener| listener.transport == transport)
            .map(|listener| listener.address)
            .collect()
    }

    /// The oldest backends go, and those that come have addresses never used before.
    fn change_backends(&mut self, step: usize, vip: u32, add: u32, remove: u32) {
        let (backends, ever) =
            (&mut self.config.vips[vip as usize].backends, &mut self.backends_ever[vip as usize]);
        backends.extend((*ever..*ever + add).map(|number| addresses::backend(vip, number)));
        backends.drain(..backends.len().min(remove as usize));
        *ever += add;
        self.reconfigure(step);
    }

    /// The oldest addresses that are in use are retired.
    fn change_addresses(&mut self, step: usize, add: u32, retire: u32) {
        let (pool, count) = (self.config.public.len() as u32, retire as usize);
        let in_use = self.config.public.iter_mut().filter(|public| !public.retired);
        in_use.take(count).for_each(|public| public.retired = true);
        self.config.public.extend((pool..pool + add).map(addresses::public));
        self.reconfigure(step);
    }

    fn reconfigure(&mut self, step: usize) {
        self.traffic.command(Command::Reconfigure(Box::new(self.config.clone())));
        self.operator.call(step, Call::Configure(Box::new(self.config.clone())));
    }

    fn supervise(
        &mut self,
        step: usize,
        at: Time,
        work: impl FnOnce(Supervisor) -> Result<()> + Send + 'scope,
    ) {
        self.steps.upkeep.push((step, Span::since(at)));
        let rig = self.rig;
        self.scope.spawn(move || {
            if let Err(error) = work(Supervisor(rig)) {
                rig.notify.send(Notice::trouble(step, &error)).ok();
            }
            rig.notify.send(Notice::Supervised(step)).ok();
        });
    }

    fn close_upkeep(&mut self, step: usize) {
        for (_, span) in self.steps.upkeep.iter_mut().filter(|(it, _)| *it == step) {
            span.last = self.traffic.command(Command::Mark);
        }
        self.watch.say(&format!("{} done", self.rig.scenario.steps[step].action.verb()));
    }

    fn begin(&mut self, step: usize, at: Time, goal: Goal) {
        let drained = if let Goal::Drain(id) = goal { Some(id) } else { None };
        self.steps.requests.push(Request {
            step: Some(step),
            span: Span::since(at),
            drained,
            answer: None,
            flows_by_slot: Vec::new(),
        });
        self.operator.call(step, Call::Begin(goal));
    }

    fn note_autoscale(&mut self, id: OperationId, at: Time) {
        self.traffic.command(Command::Mark);
        let (span, answer) = (Span::since(at), Some(Ok(id)));
        self.steps.requests.push(Request {
            step: None,
            span,
            drained: None,
            answer,
            flows_by_slot: Vec::new(),
        });
        if let Some(told) = self.rig.hub.with_history(|history| words::autoscaling(history, id)) {
            self.watch.say(&told);
        }
    }

    fn note_answer(&mut self, step: usize, answer: Result<OperationId, String>) {
        if let Some(request) = self.steps.requests.iter_mut().find(|request| request.step == Some(step)) {
            request.answer = Some(answer);
        }
        self.close_requests();
    }

    /// The answer and the log's word of the end can come in either order.
    fn close_requests(&mut self) {
        let requests = self.steps.requests.iter_mut().enumerate();
        for (position, request) in requests.filter(|(_, request)| request.span.is_open()) {
            let told = match &request.answer {
                Some(Ok(id)) => self.rig.hub.with_history(|history| words::ending(history, *id)),
                Some(Err(reason)) => Some(format!("rejected: {reason}")),
                None => None,
            };
            if let Some(told) = told {
                request.span.last = self.traffic.command(Command::Mark);
                let traffic = self.traffic;
                let tally = self.scope.spawn(|| traffic.flows_by_slot());
                self.tallies.insert(position, tally);
                self.watch.say(&format!("{} {told}", request.verb(self.rig.scenario)));
            }
        }
    }
}
