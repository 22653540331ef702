//! One host's part in a run: its share of the tier's processes, and of the traffic.

use std::io::BufReader;
use std::net::{IpAddr, TcpStream};
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use ferry_node::local::{self, Tier};
use ferry_wire::Config;

use super::probe::{self, Prober};
use super::talk::{ToDirector, ToHost, hear, say};
use super::{Hosts, ROSTER_PORT};
use crate::run::scratch::Scratch;
use crate::run::usage::{Meter, instances_memory};
use crate::run::{Options, rig};
use crate::scenario::Scenario;
use crate::series::Series;
use crate::traffic::{Cue, Endpoints, Traffic};

/// For a person to start the director.
const TIMEOUT: Duration = Duration::from_mins(5);
const LONGEST_SLEEP: Duration = Duration::from_millis(100);
const MAX_WORDS: usize = 1024;

/// Runs the share of `host` until the director says that the run is over, or is gone. The log's disks are
/// in `disk` meanwhile, so after a power loss the same call carries on with them.
pub fn run(scenario: &Scenario, hosts: &Hosts, host: IpAddr, disk: &Path, options: &Options) -> Result<()> {
    let life = rand::random();
    probe::echo(host, life)?;
    let director = dial(hosts, options)?;
    let mut reader = BufReader::new(director.try_clone()?);
    say(&director, &ToDirector::Hello { host, life, digest: hosts.digest(scenario) });
    let disks = match hear(&mut reader).context("the director hung up")? {
        ToHost::Welcome { run } => std::path::absolute(disk.join(format!("ferry-run-{run:016x}")))?,
        ToHost::Refused(why) => bail!(why),
        other => bail!("the director began with {other:?}"),
    };
    let (sender, words) = sync_channel(MAX_WORDS);
    thread::spawn(move || while hear(&mut reader).is_ok_and(|word| sender.send(word).is_ok()) {});

    let share = Share { scenario, hosts, host, options, director: &director, words };
    let ended = share.run(&disks);
    fs::remove_dir_all(&disks).ok();
    ended.inspect_err(|error| say(&director, &ToDirector::Trouble(format!("{error:#}"))))
}

fn dial(hosts: &Hosts, options: &Options) -> Result<TcpStream> {
    (options.say)(&format!("Waiting for the director at {}", hosts.director));
    let deadline = Instant::now() + TIMEOUT;
    loop {
        options.go_on()?;
        match TcpStream::connect((hosts.director, ROSTER_PORT)) {
            Ok(stream) => return Ok(stream.set_nodelay(true).map(|()| stream)?),
            Err(_) if Instant::now() < deadline => thread::sleep(LONGEST_SLEEP),
            Err(error) => {
                return Err(error).context("the director does not answer; start `ferry-lab run` there");
            }
        }
    }
}

struct Share<'a> {
    scenario: &'a Scenario,
    hosts: &'a Hosts,
    host: IpAddr,
    options: &'a Options<'a>,
    director: &'a TcpStream,
    words: Receiver<ToHost>,
}

impl Share<'_> {
    fn run(&self, disks: &Path) -> Result<()> {
        let Self { scenario, hosts, host, options, .. } = *self;
        let endpoints = Endpoints::bind_among(scenario, hosts.shards(), Some(host))?;
        let (scratch, config) =
            (Scratch::new(scenario.tier.nat_log)?, rig::config(scenario, Some(hosts), endpoints.routes()));
        let share = Some(hosts.share(Some(disks.into())));
        let local = rig::local_options(scenario, options, &scratch, &config, hosts.hub(), share);
        let tier = Tier::lay_out(local::Options { host: Some(host), ..local })?;
        tier.start()?;
        (options.say)(&format!("Started {} processes", tier.processes().count()));
        let ended = self.follow(&tier, &config, endpoints);
        rig::keep_logs(&tier, options);
        ended
    }

    fn follow(&self, tier: &Tier, config: &Config, endpoints: Endpoints) -> Result<()> {
        let (mut endpoints, mut traffic) = (Some(endpoints), None::<Traffic>);
        // A host that comes back in the middle of a run hears of no beginning.
        let mut meter = Meter::start(tier);
        let (mut memory, mut weighed_from) = (Series::default(), None::<Instant>);
        let watches = self.hosts.has_traffic(self.host) && self.scenario.expect.partitions > 0;
        let prober = watches.then(|| Prober::start(self.host, self.hosts.names.keys().copied().collect()));
        let prober = prober.transpose()?;
        loop {
            if let Some(elapsed) = weighed_from.map(|start| start.elapsed()).filter(|&it| memory.lacks(it)) {
                memory.note(elapsed, instances_memory(tier));
            }
            let Some(word) = self.next_word(tier)? else { continue };
            let answer = match word {
                ToHost::Fill => {
                    let endpoints = endpoints.take().context("the director asked for two fills")?;
                    let traffic = traffic.insert(endpoints.start(config, &tier.layout().edges())?);
                    traffic.fill(|| self.options.go_on().is_err())?;
                    ToDirector::Filled
                }
                ToHost::Cue(at, cue) => {
                    traffic.iter().for_each(|traffic| traffic.cue(at, &cue));
                    match cue {
                        Cue::Command(_) => continue,
                        Cue::Measure => {
                            (meter, weighed_from) = (Meter::start(tier), Some(Instant::now()));
                            continue;
                        }
                        Cue::StopMeasuring => ToDirector::Used(meter.finish(), memory.clone(), meter.busy()),
                    }
                }
                ToHost::Tally => ToDirector::Flows(traffic.as_ref().context("no traffic")?.flows_by_slot()),
                ToHost::Sweep => {
                    let outcome = traffic.take().context("no traffic")?.finish()?;
                    ToDirector::Swept(outcome.into(), prober.iter().flat_map(Prober::cuts).collect())
                }
                ToHost::Over => return Ok(()),
                other => bail!("the director said {other:?} in the middle of a run"),
            };
            say(self.director, &answer);
        }
    }

    /// None if the director has said nothing for a moment.
    fn next_word(&self, tier: &Tier) -> Result<Option<ToHost>> {
        self.options.go_on()?;
        // The nodes end with the director, so what it said last comes before their end.
        let alive = tier.check_alive();
        match self.words.recv_timeout(LONGEST_SLEEP) {
            Ok(word) => Ok(Some(word)),
            Err(RecvTimeoutError::Disconnected) => bail!("the director is gone"),
            Err(RecvTimeoutError::Timeout) => alive.map(|()| None),
        }
    }
}
