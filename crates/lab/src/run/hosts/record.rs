//! What the echoes show of each host: its clocks, its stalls, and when it had no power or was cut off.
//!
//! A host that is merely slow answers every probe late. That is no outage, and excuses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ferry_node::local::Process;
use ferry_wire::Time;

use super::clock::Clock;
use super::probe::{Echo, OUTAGE_PROBES, PROBE_EVERY, cuts, missed};
use crate::check::Span;
use crate::hooks::protocol::Impairment;
use crate::recording::{Fault, Harm, Host, Links, Outage};

const OUTAGE: Duration = PROBE_EVERY.saturating_mul(OUTAGE_PROBES as u32);
/// The most by which the links of one cut may go, or come back, at different times. Any longer, and what is
/// left would be an outage in its own right.
const RAGGED_EDGE: Duration = OUTAGE;

/// One run of a host's command.
pub struct HostRun {
    pub joined: Time,
    pub echoes: Vec<Echo>,
    /// When some host of the traffic could not reach it.
    pub cuts_from_traffic: Vec<Span>,
    /// The share of its processor time that was not idle, if it lived to say so.
    pub busy: Option<f64>,
}

/// All the hosts of a run. On one machine there are none.
#[derive(Default)]
pub struct Account {
    pub hosts: Vec<Host>,
    /// For each of `hosts`, when each life joined, and its clock.
    clocks: Vec<Vec<(Time, Clock)>>,
    positions: BTreeMap<Process, usize>,
}

impl Account {
    /// `lives` are in order. `gone` says that the last one stopped answering for good.
    pub fn add(
        &mut self,
        name: &str,
        processes: BTreeSet<Process>,
        lives: &[HostRun],
        gone: bool,
    ) -> Result<()> {
        let clock = |life: &HostRun| Some((life.joined, Clock::new(&life.echoes)?));
        let clocks = lives.iter().map(clock).collect::<Option<Vec<_>>>();
        let clocks =
            clocks.with_context(|| format!("the clock of {name} jumped, or it answered no probe"))?;
        let echoes = lives.iter().flat_map(|life| &life.echoes);
        let slowest =
            echoes.map(|echo| Span::between(echo.probe.sent, echo.heard)).max_by_key(|it| it.length());
        let gaps = lives.iter().flat_map(|life| life.echoes.windows(2)).map(missed);
        self.positions.extend(processes.iter().map(|&process| (process, self.hosts.len())));
        self.hosts.push(Host {
            name: name.into(),
            processes,
            clock_error: clocks.iter().map(|(_, clock)| clock.error(OUTAGE)).max().unwrap_or_default(),
            slowest_echo: slowest.with_context(|| format!("{name} never joined"))?,
            probes_lost: gaps.filter(|&missed| missed < OUTAGE_PROBES).sum(),
            busy: lives.last().and_then(|life| life.busy),
            outages: outages(lives, gone),
        });
        self.clocks.push(clocks);
        Ok(())
    }

    /// A process's clock reading, by the director's clock. When it was `heard` shows which life it is of.
    pub fn ours(&self, process: Process, heard: Time, theirs: Time) -> Time {
        let lives = self.positions.get(&process).map_or(&[][..], |&position| &self.clocks[position]);
        lives.iter().rfind(|(joined, _)| *joined <= heard).map_or(theirs, |(_, clock)| clock.ours(theirs))
    }

    /// Fails if one of these, which have not answered, may be alive with something still to tell.
    pub fn check_heard(&self, unheard: &[Process]) -> Result<()> {
        let hosts = unheard.iter().filter_map(|process| self.positions.get(process));
        for Host { name, outages, .. } in hosts.map(|&position| &self.hosts[position]) {
            let dead = outages.last().is_some_and(|(_, span)| span.is_open());
            ensure!(dead, "the nodes on {name} have not told all that they did; mend its links sooner");
        }
        Ok(())
    }

    /// The outages, as the steps that would have done the same on one machine.
    pub fn faults(&self) -> Vec<Fault> {
        let mut faults = Vec::new();
        for Host { processes, outages, .. } in &self.hosts {
            for &(outage, span) in outages {
                faults.extend(self.harms(outage, processes).into_iter().map(|harm| Fault { harm, span }));
            }
        }
        faults
    }

    fn harms(&self, outage: Outage, near: &BTreeSet<Process>) -> Vec<Harm> {
        if outage == Outage::PowerLoss {
            return near.iter().copied().map(Harm::Killed).collect();
        }
        let far = self.positions.keys().copied().filter(|process| !near.contains(process)).collect();
        // The endpoints cannot reach its switches either, which to their packets is as if those stood still.
        let switches = near.iter().copied().filter(|process| matches!(process, Process::Switch(_)));
        let cut = Harm::Links(Links { near: near.clone(), far, one_way: false, how: Impairment::CUT });
        switches.map(Harm::Frozen).chain([cut]).collect()
    }
}

fn outages(lives: &[HostRun], gone: bool) -> Vec<(Outage, Span)> {
    let mut outages = Vec::new();
    for (index, life) in lives.iter().enumerate() {
        for cut in cuts(&life.echoes) {
            // A real cut neither begins nor ends on all links at once.
            let same = life.cuts_from_traffic.iter().filter(|other| other.meets(cut));
            let same = same.filter_map(|other| other.shared(cut.widened(RAGGED_EDGE, RAGGED_EDGE)));
            let whole = same.fold(cut, Span::joined);
            outages.push((Outage::Partition, whole));
        }
        let back = lives.get(index + 1).map(|next| next.joined).or(gone.then_some(Time::NEVER));
        if let Some((last, back)) = life.echoes.last().zip(back) {
            outages.push((Outage::PowerLoss, Span::between(last.heard, back)));
        }
    }
    outages
}

#[cfg(test)]
mod tests {
    use super::super::probe::Probe;
    use super::*;

    fn ms(millis: u64) -> Time {
        Time::from_nanos(millis * 1_000_000)
    }

    /// A probe each 10 ms, and none is answered before `awake`.
    fn life(numbers: impl Iterator<Item = u64>, awake: u64) -> HostRun {
        let echo = |number: u64| {
            let at = ms((number * 10).max(awake));
            Echo { probe: Probe { number, sent: ms(number * 10) }, theirs: at, heard: at }
        };
        let echoes: Vec<_> = numbers.map(echo).collect();
        HostRun { joined: echoes[0].probe.sent, echoes, cuts_from_traffic: Vec::new(), busy: None }
    }

    #[test]
    fn a_stall_or_a_few_lost_probes_are_no_outage() {
        assert_eq!(outages(&[life((0..300).chain(310..400), 2000)], false), []);
    }

    #[test]
    fn a_partition_lasts_while_any_traffic_is_cut_off_by_it() {
        let cuts_from_traffic = vec![Span::between(ms(1020), ms(2100)), Span::between(ms(2500), ms(2900))];
        let life = HostRun { cuts_from_traffic, ..life((0..=100).chain(200..=300), 0) };
        assert_eq!(outages(&[life], false), [(Outage::Partition, Span::between(ms(1000), ms(2100)))]);
    }

    #[test]
    fn a_long_cut_from_the_traffic_does_not_hide_behind_a_short_partition() {
        let cuts_from_traffic = vec![Span::between(ms(100), ms(2900))];
        let life = HostRun { cuts_from_traffic, ..life((0..=100).chain(200..=300), 0) };
        assert_eq!(outages(&[life], false), [(Outage::Partition, Span::between(ms(750), ms(2250)))]);
    }

    #[test]
    fn silence_is_a_partition_if_the_same_life_ends_it_and_otherwise_a_power_loss() {
        let lives = [life((0..=100).chain(200..=300), 0), life(500..=600, 0)];
        assert_eq!(
            outages(&lives, true),
            [
                (Outage::Partition, Span::between(ms(1000), ms(2000))),
                (Outage::PowerLoss, Span::between(ms(3000), ms(5000))),
                (Outage::PowerLoss, Span::since(ms(6000))),
            ]
        );
    }
}
