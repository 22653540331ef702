//! The runner's end of the hooks. Every node dials it, tells it what happens, and is told its faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufReader, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ferry_node::local::Process;
use ferry_wire::event::Event;
use ferry_wire::log::Record;
use ferry_wire::{CoordinatorId, NodeId, SwitchId, Time};
use nix::unistd::Pid;
use parking_lot::{Condvar, Mutex};

use super::Notice;
use crate::check::Span;
use crate::history::{Commit, History};
use crate::hooks::protocol::{Busy, Faults, ToProcess, ToRunner, frame, read_frame};
use crate::placement::{Load, Placement, REPORT_EVERY};
use crate::recording::{Counters, Trace};

/// How long a node may take to answer. Another may be standing in a trap meanwhile.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const LAST_COUNT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Hub {
    shared: Arc<Shared>,
    listener: TcpListener,
    address: SocketAddr,
}

struct Shared {
    state: Mutex<State>,
    answered: Condvar,
    notify: SyncSender<Notice>,
    placement: Option<Placement>,
}

#[derive(Default)]
struct State {
    faults: BTreeMap<Process, Faults>,
    lines: BTreeMap<Process, Line>,
    trace: Trace,
    /// When each of its events came, and each of its stretches of work.
    heard: Vec<Time>,
    busy_heard: Vec<Time>,
    /// By the number of the connection, so that a restarted process does not hide its predecessor.
    counters: BTreeMap<(usize, NodeId), Counters>,
    history: History,
    joined: BTreeSet<SwitchId>,
    /// The coordinator with the highest term, if it still leads.
    leader: (u64, Option<CoordinatorId>),
}

struct Line {
    number: usize,
    stream: TcpStream,
    faults_unanswered: usize,
    /// The nodes that have given their counters before, and not since the last request.
    uncounted: Vec<NodeId>,
}

impl Hub {
    pub fn listen(
        address: SocketAddr,
        notify: SyncSender<Notice>,
        placement: Option<Placement>,
    ) -> Result<Self> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let shared =
            Arc::new(Shared { state: Mutex::default(), answered: Condvar::new(), notify, placement });
        if shared.placement.as_ref().is_some_and(|placement| placement.scheduler().is_some()) {
            let shared = Arc::downgrade(&shared);
            thread::Builder::new().name("polling".into()).spawn(move || Shared::follow_scheduler(&shared))?;
        }
        let (accepting, serving) = (listener.try_clone()?, shared.clone());
        thread::Builder::new().name("hub".into()).spawn(move || {
            for (number, stream) in accepting.incoming().map_while(Result::ok).enumerate() {
                let shared = serving.clone();
                thread::spawn(move || shared.serve(number, stream));
            }
        })?;
        Ok(Self { shared, address: listener.local_addr()?, listener })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Tells each process whose faults have changed. One that is not running is told when it starts.
    pub fn set_faults(&self, all: impl Iterator<Item = (Process, Faults)>) {
        let State { faults: known, lines, .. } = &mut *self.shared.state.lock();
        for (process, faults) in all {
            if known.get(&process) != Some(&faults) {
                if let Some(line) = lines.get_mut(&process) {
                    line.send_faults(&faults);
                }
                known.insert(process, faults);
            }
        }
    }

    /// Waits, but never for long, until the processes that are awake have their faults in force.
    pub fn await_faults(&self, awake: impl Fn(Process) -> bool) {
        self.shared.wait_while(ANSWER_TIMEOUT, |process, line| line.faults_unanswered > 0 && awake(process));
    }

    /// Lets a trapped node go on.
    pub fn let_go(&self, node: NodeId) {
        if let Some(line) = self.shared.state.lock().lines.get(&node.into()) {
            line.send(&ToProcess::Continue(node));
        }
    }

    /// Asks the nodes for their counters. No trap may wait for that, so the lock is let go between
    /// them, and those with a trap set are passed over.
    pub fn count(&self) {
        let processes: Vec<_> = self.shared.state.lock().lines.keys().copied().collect();
        for process in processes {
            let State { lines, counters, faults, .. } = &mut *self.shared.state.lock();
            let armed = faults.get(&process).is_some_and(|faults| !faults.armed.is_empty());
            let Some(line) = lines.get_mut(&process).filter(|_| !armed) else { continue };
            let nodes = counters.keys().filter(|(number, _)| *number == line.number);
            line.uncounted = nodes.map(|&(_, node)| node).collect();
            line.send(&ToProcess::Count);
        }
    }

    /// Counts, and waits for every worker's answer, so that a step at the very start finds their source ports.
    pub fn learn_source_ports(&self, workers_each: usize) {
        self.count();
        let is_owed = |state: &mut State| {
            let answers =
                |line: &Line| state.counters.keys().filter(|(number, _)| *number == line.number).count();
            let mut instances =
                state.lines.iter().filter(|(process, _)| matches!(process, Process::Instance(_)));
            instances.any(|(_, line)| answers(line) < workers_each)
        };
        self.shared.answered.wait_while_for(&mut self.shared.state.lock(), is_owed, LAST_COUNT_TIMEOUT);
    }

    /// Those from which a process's workers send to the next hops, as of the last count.
    pub fn source_ports(&self, process: Process) -> Vec<u16> {
        let state = self.shared.state.lock();
        let nodes = state.counters.iter().filter(|((_, node), _)| Process::from(*node) == process);
        let ports = nodes.flat_map(|(_, counters)| counters).filter(|(name, ..)| name == "source_port");
        ports.map(|&(.., port)| port as u16).collect()
    }

    pub fn leader(&self) -> Option<CoordinatorId> {
        self.shared.state.lock().leader.1
    }

    /// Whether every switch has said that it has the slots' first owners.
    pub fn switches_are_ready(&self, switches: u16) -> bool {
        let State { trace, history, .. } = &*self.shared.state.lock();
        let Some(first) = history.inheritances.last() else { return false };
        let ready = trace.events.iter().filter_map(|(_, node, event)| match (node, event) {
            (NodeId::Switch(id), &Event::Applied { version }) if version >= first.commit.version => Some(id),
            _ => None,
        });
        ready.collect::<BTreeSet<_>>().len() == usize::from(switches)
    }

    /// Whether the switch has ever been ready.
    pub fn has_joined(&self, id: SwitchId) -> bool {
        self.shared.state.lock().joined.contains(&id)
    }

    pub fn with_history<T>(&self, read: impl FnOnce(&History) -> T) -> T {
        read(&self.shared.state.lock().history)
    }

    /// `ours` turns a process's clock reading into one of this clock, given when it came.
    pub fn final_trace(&self, ours: impl Fn(Process, Time, Time) -> Time) -> Trace {
        self.count();
        self.shared.wait_while(LAST_COUNT_TIMEOUT, |_, line| !line.uncounted.is_empty());
        let state = &mut *self.shared.state.lock();
        for ((at, node, event), heard) in state.trace.events.iter_mut().zip(state.heard.drain(..)) {
            *at = ours((*node).into(), heard, *at);
            if let Event::Leased { until } = event {
                *until = ours((*node).into(), heard, *until);
            }
        }
        for ((worker, Busy { span, .. }), heard) in
            state.trace.busy.iter_mut().zip(state.busy_heard.drain(..))
        {
            let last = ours(NodeId::Worker(*worker).into(), heard, span.last);
            *span = Span::before(last, span.length());
        }
        let counters =
            std::mem::take(&mut state.counters).into_iter().map(|((_, node), counters)| (node, counters));
        Trace { counters: counters.collect(), ..std::mem::take(&mut state.trace) }
    }

    /// Those that still owe their counters, which come after all that they had to tell.
    pub fn unheard(&self) -> Vec<Process> {
        let state = self.shared.state.lock();
        state
            .lines
            .iter()
            .filter(|(_, line)| !line.uncounted.is_empty())
            .map(|(&process, _)| process)
            .collect()
    }
}

impl Drop for Hub {
    /// Ends the thread that accepts. The others end with their processes.
    fn drop(&mut self) {
        socket2::SockRef::from(&self.listener).shutdown(Shutdown::Both).ok();
    }
}

impl Shared {
    /// Notes what it spends on polling, for as long as the hub lasts.
    fn follow_scheduler(shared: &Weak<Self>) -> Option<()> {
        let mut before = Duration::ZERO;
        loop {
            thread::sleep(REPORT_EVERY);
            let shared = shared.upgrade()?;
            let polled = shared.placement.as_ref()?.scheduler()?.0.polled();
            let more = polled - std::mem::replace(&mut before, polled);
            shared.state.lock().trace.polling.push((ferry_node::sys::now(), None, more));
        }
    }

    fn wait_while(&self, timeout: Duration, owes: impl Fn(Process, &Line) -> bool) {
        let owed = |state: &mut State| state.lines.iter().any(|(&process, line)| owes(process, line));
        self.answered.wait_while_for(&mut self.state.lock(), owed, timeout);
    }

    /// Reads one connection until its process is gone.
    fn serve(&self, number: usize, stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let mut reader = BufReader::new(stream.try_clone()?);
        let ToRunner::Hello(process) = read_frame(&mut reader)? else { bail!("no hello") };
        self.state
            .lock()
            .greet(process, Line { number, stream, faults_unanswered: 0, uncounted: Vec::new() });
        let mut threads = BTreeMap::new();
        while let Ok(frame) = read_frame(&mut reader) {
            match (frame, &self.placement) {
                (ToRunner::Load(load @ Load { thread, at, polled, .. }), Some(placement)) => {
                    placement.note(load);
                    let more = polled - threads.insert(thread, polled).unwrap_or_default();
                    self.state.lock().trace.polling.push((at, Some(process), more));
                }
                (frame, _) => self.handle(process, number, frame),
            }
        }
        for thread in threads.into_keys() {
            self.placement.iter().for_each(|placement| placement.forget(Pid::from_raw(thread)));
        }
        self.state.lock().lines.retain(|_, line| line.number != number);
        self.answered.notify_all();
        Ok(())
    }

    fn handle(&self, process: Process, number: usize, frame: ToRunner) {
        match frame {
            ToRunner::Trapped(node, moment, of) => self.tell(Notice::Trapped(node, moment, of)),
            ToRunner::Events(node, events) => {
                let notices = self.state.lock().note_events(node, events);
                notices.into_iter().for_each(|notice| self.tell(notice));
            }
            ToRunner::Counters(node, counters) => {
                self.state.lock().note_counters(number, node, counters);
                self.note_answer(process, |line| line.uncounted.retain(|&other| other != node));
            }
            ToRunner::Busy(NodeId::Worker(worker), stretches) => {
                let (State { trace, busy_heard, .. }, now) =
                    (&mut *self.state.lock(), ferry_node::sys::now());
                trace.busy.extend(stretches.into_iter().map(|stretch| (worker, stretch)));
                busy_heard.resize(trace.busy.len(), now);
            }
            ToRunner::FaultsSet => {
                self.note_answer(process, |line| {
                    line.faults_unanswered = line.faults_unanswered.saturating_sub(1)
                });
            }
            ToRunner::Hello(_) | ToRunner::Load { .. } | ToRunner::Busy(..) => {}
        }
    }

    /// Nobody listens once the steps are over.
    fn tell(&self, notice: Notice) {
        self.notify.send(notice).ok();
    }

    fn note_answer(&self, process: Process, note: impl FnOnce(&mut Line)) {
        self.state.lock().lines.get_mut(&process).map(note);
        self.answered.notify_all();
    }
}

impl State {
    fn greet(&mut self, process: Process, mut line: Line) {
        if self.leader.1.map(Process::Coordinator) == Some(process) {
            self.leader.1 = None;
        }
        line.send_faults(&self.faults.get(&process).cloned().unwrap_or_default());
        self.lines.insert(process, line);
    }

    /// Returns what the director must know of them.
    fn note_events(&mut self, node: NodeId, events: Vec<(Time, Event)>) -> Vec<Notice> {
        let mut notices = Vec::new();
        for (at, event) in events {
            match (node, &event) {
                (NodeId::Coordinator(id), &Event::Leading { term }) => {
                    self.leader = self.leader.max((term, Some(id)))
                }
                (NodeId::Coordinator(id), Event::Deposed) => {
                    self.leader.1 = self.leader.1.filter(|&leader| leader != id);
                }
                (NodeId::Switch(id), &Event::Ready(ready)) => {
                    self.joined.insert(id);
                    notices.push(Notice::Readiness(id, ready));
                }
                (_, &Event::Logged { index, version, ref records }) => {
                    let known = self.history.last_operation();
                    self.history.apply(index, Commit { at, version }, records);
                    let last = self.history.last_operation();
                    if last > known && self.history.operation(last).is_some_and(|it| it.goal.is_autoscale()) {
                        notices.push(Notice::Autoscaled(last, ferry_node::sys::now()));
                    }
                    let ends =
                        |record: &Record| matches!(record, Record::Began { .. } | Record::Ended { .. });
                    notices.extend(records.iter().any(ends).then_some(Notice::Ended));
                }
                _ => {}
            }
            self.trace.events.push((at, node, event));
            self.heard.push(ferry_node::sys::now());
        }
        notices
    }

    fn note_counters(&mut self, number: usize, node: NodeId, counters: Counters) {
        if let (NodeId::Worker(worker), Some(&(.., flows))) =
            (node, counters.iter().find(|(name, ..)| name == "flows"))
        {
            self.trace.flows_in_memory.push((ferry_node::sys::now(), worker, flows));
        }
        self.counters.insert((number, node), counters);
    }
}

impl Line {
    fn send_faults(&mut self, faults: &Faults) {
        self.faults_unanswered += 1;
        self.send(&ToProcess::Faults(faults.clone()));
    }

    /// A process that cannot be written to is dead, which shows elsewhere.
    fn send(&self, word: &ToProcess) {
        (&self.stream).write_all(&frame(word)).ok();
    }
}
