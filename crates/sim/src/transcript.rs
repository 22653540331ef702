//! A run, in words.

use std::fmt;

use ferry_wire::api::Goal;
use ferry_wire::datagram::{Ack, Header, Label, Origin};
use ferry_wire::event::Event;
use ferry_wire::log::{Move, Record};
use ferry_wire::{NodeId, Owner, SlotId, Time};

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    Nothing,
    /// What the log records, and who holds, releases, serves and leads.
    Steps,
    /// Faults, requests, leases and tables.
    Causes,
    Messages,
    Packets,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Transcript {
    detail: Detail,
    pub lines: Vec<(Time, String)>,
}

impl Transcript {
    pub fn new(detail: Detail) -> Self {
        Self { detail, lines: Vec::new() }
    }

    pub fn say(&mut self, now: Time, detail: Detail, line: fmt::Arguments) {
        if detail <= self.detail {
            self.lines.push((now, line.to_string()));
        }
    }

    pub fn event(&mut self, now: Time, who: impl fmt::Display, event: &Event) {
        let mut step = |line: fmt::Arguments| self.say(now, Detail::Steps, format_args!("{who} {line}"));
        match event {
            Event::Fenced => step(format_args!("learns of its fence")),
            Event::Serving { epoch, slots, .. } => step(format_args!("serves {} in e{epoch}", Slots(slots))),
            Event::Held { epoch, .. } => step(format_args!("holds for e{epoch}")),
            Event::Resumed { epoch, why } => step(format_args!("resumes from e{epoch}: {why:?}")),
            Event::Released { epoch } => step(format_args!("releases e{epoch}")),
            Event::Leading { term } => step(format_args!("leads in term {term}")),
            Event::Deposed => step(format_args!("is deposed")),
            Event::Logged { .. } | Event::Reached(..) => {}
            Event::Leased { .. } => self.say(now, Detail::Messages, format_args!("{who} {event:?}")),
            _ => self.say(now, Detail::Causes, format_args!("{who} {event:?}")),
        }
    }

    pub fn datagram(&mut self, now: Time, from: NodeId, to: NodeId, payload: &[u8]) {
        if self.detail < Detail::Packets {
            return;
        }
        let Ok((header, mut body)) = Header::read(payload) else { return };
        let mut line = format!("{to} from {from}: {header:?}");
        if let Header::Acks { .. } = header {
            line.extend(Ack::read_all(body).into_iter().flatten().map(|ack| format!(" {ack:?}")));
        } else {
            while let Ok((origin, mut entries)) = Origin::read_run(&mut body) {
                line += &format!(" {origin:?}");
                while let Ok((Label { slot, epoch, number, .. }, _)) = Label::read_entry(&mut entries) {
                    line += &format!(" (slot {slot} e{epoch} n{number})");
                }
            }
        }
        self.lines.push((now, line));
    }

    pub fn record(&mut self, now: Time, record: &Record) {
        let mut step = |line: fmt::Arguments| self.say(now, Detail::Steps, format_args!("log: {line}"));
        match record {
            Record::Founded { .. } => step(format_args!("founded")),
            Record::Configured { config, .. } => step(format_args!("configured {:?}", config.limits)),
            Record::Tenants(changes) | Record::TenantsBeside { changes, .. } => {
                step(format_args!("tenants {:?}", changes.keys()))
            }
            Record::VipRemoved(removal) => step(format_args!("removed from {}", removal.vip)),
            Record::Revised(change) => step(format_args!("revised {} keys", change.differences.len())),
            Record::Finalized { format } => step(format_args!("finalized format {format}")),
            Record::Cancelled => step(format_args!("cancelled")),
            Record::Answered(receipt) => step(format_args!("answered {:?}", receipt.verdict)),
            Record::Wanted { instances, why } => step(format_args!("wanted {instances}: {why}")),
            Record::Forced => {}
            Record::StayedUp { instance, .. } => step(format_args!("instance {instance} stayed up")),
            Record::Preceded(by) => step(format_args!("preceded by {} switches", by.switches.len())),
            Record::Confirmed { .. } => step(format_args!("confirmed")),
            Record::Compared { .. } => step(format_args!("compared")),
            Record::Stopped { switch } => step(format_args!("stopped switch {switch}")),
            Record::RouterLeft(_) => step(format_args!("the router has left")),
            Record::Aged(lineage) => step(format_args!("aged {lineage}")),
            Record::SendersHeld(pairs) => step(format_args!("held only for {pairs:?}")),
            Record::PortsReleased(ports) => step(format_args!("released {ports:?}")),
            Record::PortsQuiet(ports) => step(format_args!("quiet {ports:?}")),
            Record::AddressesHandedOver(addresses) => step(format_args!("handed over {addresses:?}")),
            Record::AddressesCleared(addresses) => step(format_args!("cleared {addresses:?}")),
            Record::Traffic(_) | Record::SlotsClean(_) | Record::FencedNews(_) => {}
            Record::Spread => step(format_args!("spread")),
            Record::TimeoutsFell => step(format_args!("timeouts fell")),
            Record::Health { verdicts } => step(format_args!(
                "backends up: {:?}",
                Vec::from_iter(verdicts.iter().map(|(it, up)| (it.address, up)))
            )),
            Record::Leaving { owner } => step(format_args!("leaving {}", OwnerName(*owner))),
            Record::Left { owner } => step(format_args!("left {}", OwnerName(*owner))),
            Record::Forgot { switch } => step(format_args!("forgot switch {switch}")),
            Record::SwitchLeft { switch } => step(format_args!("left switch {switch}")),
            Record::VotersProposed { switches } => {
                step(format_args!("proposed voters {:?}", Vec::from_iter(switches.iter().map(|id| id.0))))
            }
            Record::Resumed { .. } => step(format_args!("resumed")),
            Record::VotersAdopted => step(format_args!("adopted voters")),
            Record::VotersExpired { .. } => step(format_args!("former voters end")),
            Record::Joined { node, .. } => step(format_args!("joined {node}")),
            Record::Fenced { owner } => step(format_args!("fenced {}", OwnerName(*owner))),
            Record::Expired { owner } => step(format_args!("expired {}", OwnerName(*owner))),
            Record::Inherited { epoch, successor, slots } => {
                step(format_args!("inherited e{epoch}: {} by {}", Slots(slots), OwnerName(*successor)))
            }
            Record::Began { goal: Goal::Autoscale { instances, why }, .. } => {
                step(format_args!("began Autoscale({instances}): {why}"))
            }
            Record::Began { goal, .. } => step(format_args!("began {goal:?}")),
            Record::Ended { outcome, reason: None, .. } => step(format_args!("ended {outcome:?}")),
            Record::Ended { outcome, reason: Some(why), .. } => {
                step(format_args!("ended {outcome:?}: {why}"))
            }
            Record::Planned(Move { epoch, source, destination, slots }) => {
                let (source, destination) = (OwnerName(*source), OwnerName(*destination));
                step(format_args!("planned e{epoch}: {} from {source} to {destination}", Slots(slots)))
            }
            Record::Granted { epoch } => step(format_args!("granted e{epoch}")),
            Record::Flipped { epoch, .. } => step(format_args!("flipped e{epoch}")),
            Record::RolledBack { epoch, why, .. } => step(format_args!("rolled back e{epoch}: {why:?}")),
        }
    }
}

impl fmt::Display for Transcript {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines.iter().try_for_each(|(at, line)| writeln!(f, "{:>10.6}  {line}", seconds(*at)))
    }
}

pub fn seconds(at: Time) -> f64 {
    (at - Time::ZERO).as_secs_f64()
}

/// A worker and its incarnation.
pub struct OwnerName(pub Owner);

impl fmt::Display for OwnerName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}#{}", self.0.worker, self.0.incarnation)
    }
}

struct Slots<'a>(&'a [SlotId]);

impl fmt::Display for Slots<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.len() {
            0..=24 => f.debug_list().entries(self.0.iter().map(|slot| slot.0)).finish(),
            many => write!(f, "{many} slots"),
        }
    }
}
