//! The coordinators: what a leader may write, given the log as it knows it and the news that has been sent.

use super::log::{Log, Move, Record};
use super::network::{Message, Network, Progress};
use super::{Flaw, NAMES, Name, Protocol};

/// A coordinator that was elected, or is trying to be. It learns that it is deposed only when a write fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Coordinator {
    pub view: Log,
    /// On its way to the log, for however long.
    pub write: Option<Record>,
}

impl Coordinator {
    /// Lands the write if the head is the one expected. A coordinator whose write fails stands down.
    pub fn land(self, protocol: &Protocol, log: &mut Log) -> Option<Self> {
        let Self { mut view, write } = self;
        let record = write.filter(|_| view == *log || protocol.has(Flaw::WriteWithoutComparing))?;
        log.apply(record);
        view.apply(record);
        Some(Self { view, write: None })
    }
}

/// Every record that a leader with this view might write next. It may fence anyone, dead or not, or put that off for
/// any time, as the real leader does in an outage. Like that one, it never fences the last worker that could inherit.
pub fn decisions(protocol: &Protocol, view: &Log, network: &Network, mut decide: impl FnMut(Record)) {
    let workers = || NAMES.into_iter().take(protocol.workers);
    // Workers that have played no part are alike, so it is enough to try the first of them.
    let named = view.moves().map(|of| of.destination).chain(view.tables().map(|table| table.owner));
    let named = named.max().map_or(0, |name| name as usize + 1);
    let candidates = || workers().take(named + 1).filter(|&worker| !view.fenced(worker));

    let may_fence = workers().filter(|&worker| view.fenced(worker)).count() < protocol.fences.into();
    for worker in workers().take(named) {
        if !view.fenced(worker) && may_fence {
            decide(Record::Fenced(worker));
        } else if view.fenced(worker) && !view.expired(worker) {
            decide(Record::Expired(worker));
        }
    }

    let (owner, epoch, open) = (view.placement.owner, view.last_epoch + 1, view.open_move());
    let gone = view.expired(owner) || view.fenced(owner) && protocol.has(Flaw::InheritBeforeExpiry);
    if gone && (open.is_none() || protocol.has(Flaw::InheritDuringMove)) {
        candidates().for_each(|successor| decide(Record::Inherited(epoch, successor)));
    }
    if let Some(open) = open {
        oversee(protocol, view, network, open, decide);
    } else if !view.fenced(owner) && view.moves().count() < protocol.moves.into() {
        candidates().filter(|&to| to != owner).for_each(|to| decide(Record::Planned(epoch, to)));
    }
}

fn oversee(protocol: &Protocol, view: &Log, network: &Network, of: Move, mut decide: impl FnMut(Record)) {
    let Move { epoch, source, destination, .. } = of;
    let says = |from: Name, progress| network.has(Message::News { epoch, from, progress });
    if !of.granted && says(source, Progress::PreCopied) {
        decide(Record::Granted(epoch));
    }

    // Once the source is fenced the destination may be asked, and may then have thrown its copy away.
    let credible = !view.fenced(source) || protocol.has(Flaw::BelieveFencedSource);
    let released = says(destination, Progress::Released) || credible && says(source, Progress::Released);
    if released || of.granted && protocol.has(Flaw::FlipOnGrant) {
        decide(Record::Flipped(epoch));
    }

    let destination_gone = view.expired(destination)
        || view.fenced(destination) && protocol.has(Flaw::RollBackBeforeDestinationExpires);
    let aborted = says(source, Progress::Aborted) || says(destination, Progress::Aborted);
    if aborted || view.fenced(source) && destination_gone || protocol.has(Flaw::RollBackUnasked) {
        decide(Record::RolledBack(epoch));
    }
}
