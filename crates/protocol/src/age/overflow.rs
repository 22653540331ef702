//! A switch that stood still until its socket overflowed holds the watermark back for a while after it wakes.
//!
//! Say that a switch is frozen for 12 s, and its socket is full after the first. A DNS client that sends through it twice a
//! second then seems to have been idle for twice its timeout. If the watermark caught up as soon as the socket was empty,
//! that flow would end, and its next packet would get another port.
//!
//! The switch cannot tell whose packets were dropped. But a flow that is live sends again within its timeout. So the switch
//! reports the dropped packets as still waiting, for the longest timeout that can have run out wholly during the stall.
//! A flow with a longer timeout has lost no more than it could to any brief loss on its way.
//!
//! A dead switch loses packets in the same way, until the router has left it, and what it had to report dies with it. So when a
//! life of a switch ends, each worker does this in its place. A move passes that on, since its destination may be newer.
//!
//! The router may go on sending to a switch that is no longer listed. Nothing may wait for such a switch, so its hold
//! is lenient: a slot that needs the ports or the room ends its idle flows, and tells their ends.

use std::time::Duration;

use ferry_wire::config::Connectionless;
use ferry_wire::message::Holds;
use ferry_wire::table::RoutingTable;
use ferry_wire::{Config, Incarnation, SwitchId, Time};
use litemap::LiteMap;

use crate::timing::{before, with_drift};

#[derive(Clone, Copy, Default)]
pub struct Overflow {
    began_at: Time,
    held_until: Time,
}

/// The last that is known of a life of a switch.
#[derive(Clone, Copy)]
pub struct LastWord {
    pub at: Time,
    /// It had delivered all that came before this.
    pub watermark: Time,
    /// If not, both are the time since which it is known to be silent.
    pub was_heard: bool,
}

/// What decides how long a loss holds the watermark.
#[derive(Clone, Copy)]
struct Rule {
    timeouts: [Duration; 3],
    router_leaves_within: Duration,
}

impl Rule {
    fn of(config: &Config) -> Self {
        let Connectionless { dns_ntp, icmp, udp, .. } = config.timeouts.connectionless();
        Self { timeouts: [dns_ntp, icmp, udp], router_leaves_within: config.timing.router_leaves_within() }
    }
}

impl Overflow {
    /// The switch has stood still from `since` until now, and its host has dropped packets meanwhile.
    pub fn note(&mut self, now: Time, since: Time, config: &Config) {
        self.note_loss(LastWord { at: since, watermark: since, was_heard: true }, now, Rule::of(config));
    }

    fn note_loss(&mut self, last: LastWord, until: Time, rule: Rule) {
        // Once the router has left, the flows' packets go through other switches.
        let until = until.min(last.at + rule.router_leaves_within);
        let lasted = (until - last.watermark).min(rule.router_leaves_within);
        if let Some(timeout) = rule.timeouts.into_iter().filter(|&it| it <= with_drift(lasted)).max() {
            self.hold(last.watermark, until + with_drift(timeout));
        }
    }

    fn hold(&mut self, at: Time, until: Time) {
        self.began_at = self.holds_at(at).min(at);
        self.held_until = self.held_until.max(until);
    }

    /// The latest time that the watermark may reach for now.
    pub fn holds_at(&self, now: Time) -> Time {
        if now < self.held_until { self.began_at } else { Time::NEVER }
    }

    fn spans(&self, now: Time) -> Option<(Duration, Duration)> {
        (now < self.held_until).then(|| (now - self.began_at, self.held_until - now))
    }

    fn take_spans(&mut self, now: Time, spans: Option<(Duration, Duration)>) {
        if let Some((began_ago, lasts)) = spans {
            self.hold(before(now, began_ago), now + lasts);
        }
    }
}

/// A worker's account of the packets that switches lost as their lives ended.
#[derive(Default)]
pub struct Losses {
    rule: Option<Rule>,
    listed: LiteMap<SwitchId, Listed>,
    pub firm: Overflow,
    pub lenient: Overflow,
}

/// A switch's life in the table.
#[derive(Clone, Copy)]
struct Listed {
    life: Incarnation,
    /// It has been running since then, though this worker may not hear it.
    at: Time,
    /// The first life of that switch that this worker's table had.
    first: Incarnation,
}

impl Losses {
    pub fn follow(&mut self, now: Time, table: &RoutingTable) {
        self.rule = Some(Rule::of(&table.config));
        let listed = |id, life| match self.listed.get(&id) {
            Some(&known) if known.life == life => known,
            known => Listed { life, at: now, first: known.map_or(life, |it| it.first) },
        };
        self.listed = table.switches().map(|(id, it)| (id, listed(id, it.incarnation))).collect();
    }

    /// A life has spoken for the first time, after this word of the switch.
    pub fn note_life(&mut self, now: Time, switch: SwitchId, life: Incarnation, last: LastWord) {
        self.firm = self.after_life(self.firm, now, (switch, life), last);
    }

    /// If this worker knew of no life before that one, it is for a move's source to tell it of any loss.
    fn after_life(
        &self,
        mut firm: Overflow,
        now: Time,
        (switch, life): (SwitchId, Incarnation),
        last: LastWord,
    ) -> Overflow {
        let listed = self.listed.get(&switch);
        if let Some(rule) = self.rule.filter(|_| last.was_heard || listed.is_some_and(|it| it.first < life)) {
            firm.note_loss(last, listed.filter(|it| it.life == life).map_or(now, |it| it.at), rule);
        }
        firm
    }

    /// A switch has left or been forgotten. One that `was_silent` may not have told the router.
    pub fn note_unlisted(&mut self, now: Time, last: LastWord, was_silent: bool) {
        if let Some(rule) = self.rule {
            self.lenient.note_loss(last, if was_silent { Time::NEVER } else { now }, rule);
        }
    }

    /// For a move's offer. The table may list a later life than those in `lives`, which has yet to speak here.
    pub fn holds(
        &self,
        now: Time,
        lives: &[Incarnation],
        last_word: impl Fn(SwitchId) -> Option<LastWord>,
    ) -> Holds {
        let unheard =
            self.listed.iter().filter(|(id, it)| lives.get(id.index()).is_some_and(|&life| life < it.life));
        let firm = unheard.fold(self.firm, |firm, (&id, it)| {
            last_word(id).map_or(firm, |last| self.after_life(firm, now, (id, it.life), last))
        });
        Holds { firm: firm.spans(now), lenient: self.lenient.spans(now) }
    }

    /// Takes in the same from the source of a move.
    pub fn note_holds_elsewhere(&mut self, now: Time, holds: &Holds) {
        self.firm.take_spans(now, holds.firm);
        self.lenient.take_spans(now, holds.lenient);
    }
}
