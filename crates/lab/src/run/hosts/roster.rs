//! The other hosts, as the director knows them: who has joined, what they are told, and what they answer.

use std::collections::BTreeMap;
use std::io::BufReader;
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ferry_node::local::Layout;
use ferry_node::sys::now;
use ferry_wire::Time;
use parking_lot::Mutex;

use super::clock::Clock;
use super::probe::{OUTAGE_PROBES, PROBE_EVERY, Prober};
use super::record::{self, Account};
use super::talk::{ToDirector, ToHost, hear, say};
use super::{Hosts, ROSTER_PORT};
use crate::check::Span;
use crate::recording::Usage;
use crate::run::Options;
use crate::scenario::Scenario;
use crate::series::Series;
use crate::traffic::{Cue, Outcome};

/// For a person to start every host, and for a host to fill or sweep millions of flows.
const TIMEOUT: Duration = Duration::from_mins(5);
/// A host whose probes go unanswered for this long at the end of a run is not coming back.
const GONE_AFTER: Duration = Duration::from_secs(2);

pub struct Roster<'a> {
    hosts: &'a Hosts,
    options: &'a Options<'a>,
    state: Arc<Mutex<State>>,
    prober: Prober,
    listener: TcpListener,
}

struct State {
    run: u64,
    digest: u64,
    /// In order, for each host of the list.
    lives: BTreeMap<IpAddr, Vec<ConnectedHost>>,
    trouble: Option<(IpAddr, String)>,
    /// When the hosts of the traffic could not reach some life.
    cuts: Vec<(u64, Span)>,
}

struct ConnectedHost {
    id: u64,
    joined: Time,
    stream: TcpStream,
    /// What is added to its times to give ours. It is fixed once, so that all hosts' phases line up.
    offset_ns: i64,
    /// Those that nobody has taken yet. There is one for each question.
    answers: Vec<ToDirector>,
}

impl<'a> Roster<'a> {
    /// Returns once every host has joined.
    pub fn call(scenario: &Scenario, hosts: &'a Hosts, options: &'a Options) -> Result<Self> {
        let director = hosts.director;
        let listener = TcpListener::bind((director, ROSTER_PORT))
            .with_context(|| format!("`director`: cannot listen on {director}; run this there, and once"))?;
        let lives = hosts.names.keys().map(|&host| (host, Vec::new())).collect();
        let state = State {
            run: rand::random(),
            digest: hosts.digest(scenario),
            lives,
            trouble: None,
            cuts: Vec::new(),
        };
        let state = Arc::new(Mutex::new(state));
        let (accepting, serving) = (listener.try_clone()?, state.clone());
        thread::Builder::new().name("roster".into()).spawn(move || {
            for stream in accepting.incoming().map_while(Result::ok) {
                let state = serving.clone();
                thread::spawn(move || serve(&state, stream));
            }
        })?;
        let prober = Prober::start(director, hosts.names.keys().copied().collect())?;
        let roster = Self { hosts, options, state, prober, listener };
        (options.say)(&format!("Waiting for {} hosts", hosts.names.len()));
        hosts.names.keys().try_for_each(|&host| roster.wait_for(host, "joined", |_| Some(())))?;
        Ok(roster)
    }

    /// Fails if some host has said that it cannot go on.
    pub fn check(&self) -> Result<()> {
        match &self.state.lock().trouble {
            Some((host, trouble)) => bail!("on {}: {trouble}", self.hosts.names[host]),
            None => Ok(()),
        }
    }

    /// Returns once every host's flows are open, and its clock is known.
    pub fn fill(&self) -> Result<()> {
        self.ask_traffic(&ToHost::Fill, "filled", |answer| matches!(answer, ToDirector::Filled))?;
        self.hosts.names.keys().try_for_each(|&host| {
            self.wait_for(host, "shown a steady clock", |life| {
                life.offset_ns = Clock::new(&self.prober.echoes(life.id))?.offset_ns();
                Some(())
            })
        })
    }

    pub fn cue(&self, at: Time, cue: &Cue) {
        for life in self.state.lock().lives.values().filter_map(|lives| lives.last()) {
            say(&life.stream, &ToHost::Cue(at.shifted(-life.offset_ns), cue.clone()));
        }
    }

    /// Adds each host's open flows to those of each slot.
    pub fn tally(&self, flows_by_slot: &mut [u64]) -> Result<()> {
        let is_answer = |answer: &ToDirector| matches!(answer, ToDirector::Flows(_));
        for (_, answer) in self.ask_traffic(&ToHost::Tally, "counted its flows", is_answer)? {
            let ToDirector::Flows(theirs) = answer else { continue };
            flows_by_slot.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours += theirs);
        }
        Ok(())
    }

    /// Adds what each host's endpoints have to say.
    pub fn sweep(&self, outcome: &mut Outcome) -> Result<()> {
        let is_answer = |answer: &ToDirector| matches!(answer, ToDirector::Swept(..));
        for (offset_ns, answer) in self.ask_traffic(&ToHost::Sweep, "swept", is_answer)? {
            let ToDirector::Swept(theirs, cuts) = answer else { continue };
            self.state.lock().cuts.extend(cuts.into_iter().map(|(life, cut)| (life, cut.shifted(offset_ns))));
            outcome.merge(theirs.shifted(offset_ns));
        }
        Ok(())
    }

    /// What became of each host, and what its processes cost. Waits for one that is still to be heard out.
    pub fn account(&self, layout: &Layout, usage: &mut Vec<Usage>, memory: &mut Series) -> Result<Account> {
        let (mut account, cuts) = (Account::default(), self.state.lock().cuts.clone());
        for (&host, name) in &self.hosts.names {
            let used = self.wait_for(host, "said what it used", |life| {
                let used = life.take(|answer| matches!(answer, ToDirector::Used(..)));
                (used.is_some() || self.is_gone(life)).then_some(used)
            })?;
            let seen = |life: &ConnectedHost| record::HostRun {
                joined: life.joined,
                echoes: self.prober.echoes(life.id),
                cuts_from_traffic: cuts
                    .iter()
                    .filter(|(of, _)| *of == life.id)
                    .map(|&(_, cut)| cut)
                    .collect(),
                busy: if let Some(ToDirector::Used(.., busy)) = used { Some(busy) } else { None },
            };
            let lives: Vec<_> = self.state.lock().lives[&host].iter().map(seen).collect();
            let processes = layout.processes().filter(|&process| layout.host_of(process) == host);
            account.add(name, processes.collect(), &lives, used.is_none())?;
            let spared = account.hosts.last().is_some_and(|host| host.outages.is_empty());
            ensure!(spared || !self.hosts.has_traffic(host), "{name} runs traffic, and was cut off");
            if let Some(ToDirector::Used(theirs, bytes, _)) = used {
                usage.extend(theirs);
                memory.add(&bytes);
            }
        }
        Ok(account)
    }

    fn is_gone(&self, life: &ConnectedHost) -> bool {
        let last = self.prober.echoes(life.id).pop();
        let (number, heard) = last.map_or((0, life.joined), |echo| (echo.probe.number, echo.heard));
        self.prober.rounds() > number + OUTAGE_PROBES && now() - heard > GONE_AFTER
    }

    /// Each answer, with the offset of the clock of the host that gave it.
    fn ask_traffic(
        &self,
        question: &ToHost,
        what: &str,
        is_answer: fn(&ToDirector) -> bool,
    ) -> Result<Vec<(i64, ToDirector)>> {
        let asked = || self.hosts.names.keys().copied().filter(|&host| self.hosts.has_traffic(host));
        for host in asked() {
            let state = self.state.lock();
            let [life] = &state.lives[&host][..] else {
                bail!("{} runs traffic, and lost power", self.hosts.names[&host]);
            };
            say(&life.stream, question);
        }
        asked()
            .map(|host| self.wait_for(host, what, |life| Some((life.offset_ns, life.take(is_answer)?))))
            .collect()
    }

    /// Until the host's latest life gives something.
    fn wait_for<T>(
        &self,
        host: IpAddr,
        what: &str,
        give: impl Fn(&mut ConnectedHost) -> Option<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            if let Some(given) = self.state.lock().latest(host).and_then(&give) {
                return Ok(given);
            }
            self.options.go_on()?;
            self.check()?;
            ensure!(Instant::now() < deadline, "{} has not {what} in {TIMEOUT:?}", self.hosts.names[&host]);
            thread::sleep(PROBE_EVERY);
        }
    }
}

impl Drop for Roster<'_> {
    fn drop(&mut self) {
        socket2::SockRef::from(&self.listener).shutdown(Shutdown::Both).ok();
        self.state.lock().lives.values().flatten().for_each(|life| say(&life.stream, &ToHost::Over));
    }
}

impl State {
    fn latest(&mut self, host: IpAddr) -> Option<&mut ConnectedHost> {
        self.lives.get_mut(&host)?.last_mut()
    }

    fn greet(&mut self, host: IpAddr, id: u64, digest: u64, stream: TcpStream) -> Result<()> {
        let Some(lives) = self.lives.get_mut(&host).filter(|_| digest == self.digest) else {
            let why = "the director has another scenario, seed, edge or list of hosts; give both the same";
            say(&stream, &ToHost::Refused(why.into()));
            bail!(why);
        };
        say(&stream, &ToHost::Welcome { run: self.run });
        lives.push(ConnectedHost { id, joined: now(), stream, offset_ns: 0, answers: Vec::new() });
        Ok(())
    }
}

impl ConnectedHost {
    fn take(&mut self, wanted: fn(&ToDirector) -> bool) -> Option<ToDirector> {
        self.answers.extract_if(.., |answer| wanted(answer)).next()
    }
}

/// Reads one connection until its host is gone.
fn serve(state: &Mutex<State>, stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let mut reader = BufReader::new(stream.try_clone()?);
    let ToDirector::Hello { host, life, digest } = hear(&mut reader)? else { bail!("no hello") };
    state.lock().greet(host, life, digest, stream)?;
    loop {
        match hear(&mut reader)? {
            ToDirector::Trouble(trouble) => _ = state.lock().trouble.get_or_insert((host, trouble)),
            answer => state.lock().latest(host).context("it has joined")?.answers.push(answer),
        }
    }
}
