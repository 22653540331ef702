//! A worker's reports of the DNS and NTP flows that would outlast a successor's quarantine.
//!
//! A successor admits queries after `timeouts.dns_ntp`, by when most such flows have ended. But one that waits for an answer
//! lasts longer, and so does one that has had three exchanges. Its next query looks like a new socket's first. So the
//! coordinators keep a digest of each such flow, and a successor [refuses its next query](crate::Slot::note_lost_queries).

use std::cmp::Reverse;
use std::time::Duration;

use ferry_wire::format::FIRST_TAGGED;
use ferry_wire::message::LastingQuery;
use ferry_wire::{SlotId, Time};
use foldhash::HashMap;

use crate::aliases::Aliases;
use crate::clock::Deadline;
use crate::expiring::Expiring;
use crate::record::{Key, Record, Tuple};
use crate::timeouts::Class;
use crate::{Context, Policy};

/// Nearly every query is answered within this time, and is never reported.
const USUAL_ANSWER: Duration = Duration::from_millis(250);
/// How many flows may wait for a report. Those that only lack an answer, which anyone can forge, get half of this.
const MOST_WAITING: usize = 1 << 14;

#[derive(Clone, Debug)]
pub struct LastingQueries {
    /// By their digests, each with the time from which it is reported.
    waiting: HashMap<u64, (Time, LastingQuery)>,
    /// Until when, by this node's clock, each flow may be renewed without outlasting its report.
    reported: Expiring<8>,
}

impl LastingQueries {
    pub(crate) fn new() -> Self {
        Self { waiting: HashMap::default(), reported: Expiring::new() }
    }

    /// At `most` so many of the flows that are due for a report. Those that last longest come first.
    pub fn take_report(&mut self, now: Time, most: usize) -> Vec<LastingQuery> {
        let mut due = Vec::from_iter(self.waiting.values().filter(|(from, _)| *from <= now).copied());
        let rank = |&(from, it): &(Time, LastingQuery)| (Reverse(it.lasts_s), from, it.digest);
        if due.len() > most {
            due.select_nth_unstable_by_key(most, rank);
            due.truncate(most);
        }
        due.sort_unstable_by_key(rank);
        for (_, flow) in &due {
            self.waiting.remove(&flow.digest);
            let spare = Duration::from_secs(flow.lasts_s.into()) / 5;
            self.reported.insert(report_key(flow), Deadline::after((now + spare).as_nanos(), 0));
        }
        self.reported.sweep(now.as_nanos());
        due.into_iter().map(|(_, flow)| flow).collect()
    }
}

impl Context {
    /// For a flow of queries to port 53 or 123, which a packet has just renewed.
    pub(crate) fn note_queries(&mut self, slot: SlotId, record: &Record, aliases: &Aliases) {
        if self.policy.format == FIRST_TAGGED {
            return;
        }
        let (LastingQueries { waiting, reported }, waits) = (&mut self.lasting_queries, &self.policy.waits);
        let digest = digest(&record.flow.client_key(), aliases, &self.policy);
        let lasts_ns = record.lifetime_ns(record.flow.kind.protocol(), waits);
        if lasts_ns <= waits.idle[Class::DnsNtp as usize].as_ns() {
            waiting.remove(&digest);
            return;
        }
        // A fifth of this is to spare, so that a busy flow is seldom reported.
        let lasts_s = (lasts_ns + lasts_ns / 4).div_ceil(1_000_000_000) as u32;
        let (wait, room) = match record.tcp.queries().is_brief() {
            true => (USUAL_ANSWER, MOST_WAITING / 2),
            false => (Duration::ZERO, MOST_WAITING),
        };
        let (flow, known) = (LastingQuery { slot, digest, lasts_s }, waiting.get(&digest).map(|it| it.0));
        if !reported.contains(report_key(&flow), self.now.as_nanos())
            && (known.is_some() || waiting.len() < room)
        {
            waiting.insert(digest, (known.unwrap_or(Time::NEVER).min(self.now + wait), flow));
        }
    }
}

/// A flow is reported afresh once it lasts longer.
fn report_key(flow: &LastingQuery) -> u64 {
    flow.digest ^ u64::from(flow.lasts_s)
}

/// Of the flow whose client's packets have this key. It is the same on every node.
pub(crate) fn digest(key: &Key, aliases: &Aliases, policy: &Policy) -> u64 {
    const PURPOSE: u8 = 0x82;
    let Tuple { source, destination } = aliases.real_tuple(key.tuple);
    policy.hasher.extend(policy.hasher.digest(PURPOSE, source, destination), key.network.0.into())
}
