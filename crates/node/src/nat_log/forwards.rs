//! Public ports that are VIPs or port forwards.
//!
//! Any number of connections share such a port, and anybody outside can open them. So the log does not list them. It
//! says where the port led instead. Any slot may serve it, and one worker can learn of a change long before another. So
//! every worker logs each change, and the owner of the port's slot also repeats it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, SocketAddrV4};
use std::time::{Duration, SystemTime};

use ferry_flows::Policy;
use ferry_wire::config::BackendState;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Identity, SlotId, Time};
use serde::{Deserialize, Serialize};

use super::entry::{Forward, Target};
use super::history::Change;
use super::{Entry, History, Window};

const REPEAT_EVERY: Duration = Duration::from_hours(1);

/// A stretch of time in which a port led to one backend. A connection that opened then may have lasted longer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forwarding {
    pub to: Target,
    /// None if the logs do not have its beginning.
    #[serde(with = "humantime_serde")]
    pub from: Option<SystemTime>,
    #[serde(with = "humantime_serde")]
    pub until: Option<SystemTime>,
}

/// The forwards that a worker knows, and which of them it has yet to log.
#[derive(Default)]
pub struct Forwards {
    configuration: Option<(Identity, Version)>,
    known: BTreeMap<SlotId, BTreeMap<SocketAddrV4, Vec<Target>>>,
    /// Each has whether it has only just become a forward.
    due: BTreeMap<(SlotId, SocketAddrV4), bool>,
    repeat_at: Time,
}

impl Forwards {
    /// Call this before each turn is recorded.
    pub fn follow(&mut self, table: &RoutingTable, policy: &Policy) {
        let configuration = (table.identity, table.configured);
        let before = self.configuration.replace(configuration);
        if before == Some(configuration) {
            return;
        }
        let listed = table.config.vips.iter().map(|vip| {
            let present = vip.backends.iter().filter(|it| it.state != BackendState::Gone);
            let targets = present.map(|it| Target {
                backend: it.address,
                protocol: vip.protocol,
                tenant: vip.tenant.clone(),
            });
            (vip.address, targets.collect())
        });
        let retired = table.retired_vips.iter().map(|&address| (address, Vec::new()));
        self.replace(listed.chain(retired).filter_map(|(address, to)| match address {
            SocketAddr::V4(mapping) => Some((policy.slot_that_lists(mapping), Forward { mapping, to })),
            SocketAddr::V6(_) => None,
        }));
        // A worker's first table does not say since when it has had its forwards.
        if before.is_none_or(|(identity, _)| identity != table.identity) {
            self.due.values_mut().for_each(|is_new| *is_new = false);
        }
    }

    pub(super) fn replace(&mut self, forwards: impl IntoIterator<Item = (SlotId, Forward)>) {
        let before = std::mem::take(&mut self.known);
        for (slot, Forward { mapping, to }) in forwards {
            self.known.entry(slot).or_default().entry(mapping).or_default().extend(to);
        }
        for (&slot, ports) in &self.known {
            for (&port, to) in ports {
                let was = before.get(&slot).and_then(|ports| ports.get(&port));
                self.due.extend((was != Some(to)).then_some(((slot, port), was.is_none())));
            }
        }
    }

    /// Has the forwards of these slots logged again.
    pub(super) fn repeat<'a>(&mut self, slots: impl IntoIterator<Item = &'a SlotId>) {
        for &slot in slots {
            for &port in self.known.get(&slot).into_iter().flat_map(BTreeMap::keys) {
                self.due.insert((slot, port), false);
            }
        }
    }

    /// What a worker with these slots must log now.
    pub(super) fn take_due(&mut self, now: Time, owned: &BTreeSet<SlotId>) -> Vec<Entry> {
        if now >= self.repeat_at && self.due.is_empty() {
            self.repeat_at = now + REPEAT_EVERY;
            self.repeat(owned);
        }
        let due = std::mem::take(&mut self.due).into_iter();
        let entry = |((slot, mapping), new)| {
            let to = self.known.get(&slot)?.get(&mapping)?.clone();
            Some(Entry::Forwarded { slot, new, forward: Forward { mapping, to } })
        };
        due.filter_map(entry).collect()
    }
}

impl History {
    /// Where the port had led by the end of this window, the latest first. None if it was no forward then.
    pub(super) fn forwardings(&self, window: Window) -> Option<Vec<Forwarding>> {
        // A port leaves the pool for good. Only a tier that was restored or founded anew can hand it out again.
        let openings =
            self.changes.iter().filter(|(_, it)| matches!(it, Change::Opened(_))).map(|&(at, _)| at);
        let since = openings.clone().rfind(|&at| at <= window.from);
        let until = openings.clone().find(|&at| at > window.until);
        let is_between = |at| since.is_none_or(|since| since <= at) && until.is_none_or(|until| at < until);
        let mut lines = self.forwarded.iter().filter(|&(&at, _)| is_between(at)).peekable();
        let &(&first, &(is_new, _)) = lines.peek()?;
        let is_held = |&(at, _): &(SystemTime, Change)| window.until < at && at < first;
        if first > window.until && (is_new || self.changes.iter().any(is_held)) {
            return None;
        }

        let (mut all, beginnings) = (Vec::<Forwarding>::new(), self.beginnings());
        while let Some((&at, (_, targets))) = lines.next() {
            for open in all.iter_mut().filter(|it| it.until.is_none() && !targets.contains(&it.to)) {
                open.until = Some(at);
            }
            for to in targets {
                if !all.iter().any(|it| it.until.is_none() && it.to == *to) {
                    all.push(Forwarding {
                        to: to.clone(),
                        from: (is_new || at > first).then_some(at),
                        until: None,
                    });
                }
            }
            // A tier that is restored, or founded anew, cannot log the end of a forward that it never had. It repeats those
            // that it has as soon as it takes their slots.
            let next = lines.peek().map(|&(&at, &(is_new, _))| (at, is_new));
            let mut since =
                beginnings.iter().filter(|&&it| at < it && next.is_none_or(|(next, _)| it <= next));
            let began = since.next().copied();
            let is_repeated = since.next().is_none() && next.is_some_and(|(_, is_new)| !is_new);
            for open in all.iter_mut().filter(|it| it.until.is_none() && !is_repeated) {
                open.until = began;
            }
        }
        Some(all.into_iter().rev().filter(|it| it.from.is_none_or(|from| from <= window.until)).collect())
    }
}
