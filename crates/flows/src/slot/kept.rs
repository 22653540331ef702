//! What a slot keeps past its timeout because the tier [may have lost](crate::losses) the packets that would have renewed it.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_wire::Side;
use ferry_wire::packet::Protocol;

use super::Slot;
use super::backends::RETRANSMISSIONS_LAST;
use crate::clock::Deadline;
use crate::context::before;
use crate::key::{Key, Kind};
use crate::losses::{Losses, TCP_RETRANSMITS_WITHIN};
use crate::record::{Flow, Record};
use crate::timeouts::{Class, Waits};
use crate::{Context, SilentSwitches};

/// How soon the flow sends again if it is live and has lost a packet. None for a connection that is opening or has ended.
fn sends_within(record: &Record, waits: &Waits) -> Option<Duration> {
    let protocol = record.flow.kind.protocol();
    let lifetime = Duration::from_nanos(record.lifetime_ns(protocol, waits));
    match protocol {
        // Its client is trying now, and a draining backend has no longer than this.
        Protocol::Tcp if record.flow.kind == Kind::BalancedTcp && record.tcp.retransmits_in_vain() => {
            record.tcp.may_go_on().then_some(RETRANSMISSIONS_LAST)
        }
        Protocol::Tcp => record.tcp.may_go_on().then_some(lifetime.min(TCP_RETRANSMITS_WITHIN)),
        Protocol::Udp | Protocol::Icmp => Some(lifetime),
    }
}

/// The end that is not in one of the tier's inside networks.
fn far_end(flow: &Flow) -> SocketAddrV4 {
    if flow.kind.is_nat() { flow.server() } else { flow.client() }
}

/// One of the lags of [`Losses`].
type LagOf = fn(&Losses, ferry_wire::Time, Duration, Duration) -> Duration;

impl Context {
    /// Whether the flow is over, in a slot whose clock reads `now_ns`.
    #[inline]
    pub(super) fn has_ended(&self, record: &Record, now_ns: u64) -> bool {
        record.is_due(self.due(now_ns)) && (self.losses.is_empty() || !self.may_be_live(now_ns)(record))
    }

    /// None unless flows may be kept that could give way. Losses alone are like a switch that the router left long ago.
    pub(super) fn reason_to_keep(&self) -> Option<SilentSwitches> {
        let for_losses = SilentSwitches { lag_of_others: self.lag, unrouted_for: Duration::MAX };
        self.silent_switches.or((!self.losses.is_empty()).then_some(for_losses))
    }

    /// Tells whether a flow that is due may only seem so because of a loss.
    pub(super) fn may_be_live(&self, now_ns: u64) -> impl Fn(&Record) -> bool + use<> {
        self.is_held(Losses::lag_of_idle, now_ns, self.lag)
    }

    /// Whether a flow that is past its deadline may have had a packet in time, which was lost.
    pub(super) fn may_have_lost_renewal(&self, record: &Record, now_ns: u64) -> bool {
        self.is_held(Losses::lag_of_idle, now_ns, self.lag.min(self.usual_lag))(record)
    }

    /// The same as [`Self::may_be_live`] for the flows that do not give way to new ones, once the watermark has this `lag`.
    pub(super) fn must_stay(&self, now_ns: u64, lag: Duration) -> impl Fn(&Record) -> bool + use<> {
        self.is_held(Losses::lag_of_giving_way, now_ns, lag)
    }

    fn is_held(&self, lag_of: LagOf, now_ns: u64, lag: Duration) -> impl Fn(&Record) -> bool + use<> {
        let (losses, now, waits) = (self.losses.clone(), self.now, self.policy.waits);
        let of_hairpins = losses.with_those_elsewhere();
        move |record| {
            !losses.is_empty()
                && sends_within(record, &waits).is_some_and(|timeout| {
                    let losses =
                        if losses.may_lose_elsewhere(far_end(&record.flow)) { &of_hairpins } else { &losses };
                    !record.deadline.has_passed(before(now_ns, lag_of(losses, now, lag, timeout)))
                })
        }
    }

    /// A flow that has timed out at last, as if a loss had been its server's latest packet. The note of its stream then needs no
    /// word of that loss, which a move in format 9 no longer gives. One that ends sooner is left as it is, since the losses that
    /// would have kept it [prolong that note](Slot::streams_due_ns), and must not count twice.
    pub(super) fn as_last_renewed(&self, record: &Record, now_ns: u64) -> Record {
        let (waits, mut record) = (&self.policy.waits, *record);
        if self.losses.is_empty() || record.may_stream_until(waits).is_none() {
            return record;
        }
        let of_hairpin =
            self.losses.may_lose_elsewhere(far_end(&record.flow)).then(|| self.losses.with_those_elsewhere());
        if let Some(losses) =
            of_hairpin.as_ref().or_else(|| self.has_ended(&record, now_ns).then_some(&self.losses))
        {
            let lifetime_ns = record.lifetime_ns(Protocol::Udp, waits);
            let age_ns = now_ns.saturating_sub(record.deadline.as_ns().saturating_sub(lifetime_ns));
            let [age, lifetime] = [age_ns, lifetime_ns].map(Duration::from_nanos);
            let renewed_ns = before(now_ns, losses.age_of_last_packet(self.now, age, lifetime));
            let deadline = Deadline::after(renewed_ns, lifetime_ns);
            record.deadline = std::cmp::max_by_key(record.deadline, deadline, |it| it.as_ns());
        }
        record
    }
}

impl Slot {
    /// The reading by which the quarantine and the notes of this class have run out, once the watermark has this `lag`.
    pub(super) fn notes_due_ns(&self, class: Class, now_ns: u64, lag: Duration, cx: &Context) -> u64 {
        if cx.losses.is_empty() || class == Class::Tcp {
            return before(now_ns, lag);
        }
        let timeout = Duration::from_nanos(self.quarantine.timeout_ns(class, &cx.policy));
        before(now_ns, cx.losses.lag_of_notes(cx.now, lag, timeout))
    }

    /// The reading by which the guards of streams have run out, if other notes have by `at_ns`. A lost packet would have renewed
    /// its flow, and that flow's stream may resume a timeout after its end. So a loss holds this back for two.
    pub(super) fn streams_due_ns(&self, at_ns: u64, now_ns: u64, cx: &Context) -> u64 {
        self.streams_of_class_due_ns(Class::Udp, at_ns, now_ns, cx)
    }

    #[inline]
    fn streams_of_class_due_ns(&self, class: Class, at_ns: u64, now_ns: u64, cx: &Context) -> u64 {
        if cx.losses.is_empty() || matches!(class, Class::Tcp | Class::Echo) {
            return at_ns;
        }
        let lags = [Duration::from_nanos(now_ns.saturating_sub(at_ns)), cx.lag.min(cx.usual_lag)];
        let timeout = Duration::from_nanos(self.quarantine.timeout_ns(class, &cx.policy));
        before(now_ns, cx.losses.lag_of_streams(cx.now, lags, timeout))
    }

    /// The reading by which the quarantine has run out for packets with this key, if it has by `at_ns` for most. A hairpinned
    /// flow's may have been lost on their way to another worker.
    #[inline]
    pub(super) fn due_for_key_ns(
        &self,
        key: &Key,
        class: Class,
        at_ns: u64,
        now_ns: u64,
        cx: &Context,
    ) -> u64 {
        let far_end = if key.way.entry() == Side::Outside { key.tuple.source } else { key.tuple.destination };
        if class == Class::Tcp || !cx.losses.may_lose_elsewhere(far_end) {
            return at_ns;
        }
        let timeout = Duration::from_nanos(self.quarantine.timeout_ns(class, &cx.policy));
        at_ns.min(before(
            now_ns,
            cx.losses.with_those_elsewhere().lag_of_notes(cx.now, Duration::ZERO, timeout),
        ))
    }

    /// No stream of this class is guarded any more whose note ran out before this reading.
    #[inline]
    pub(super) fn unguarded_ns(&self, class: Class, now_ns: u64, cx: &Context) -> u64 {
        self.streams_of_class_due_ns(class, self.settled_ns(class, now_ns, cx), now_ns, cx)
    }

    /// Forgets the notes that no class needs any more.
    pub(super) fn sweep_notes(&mut self, now_ns: u64, cx: &Context) {
        let due_ns = self.all_notes_due_ns(now_ns, cx.lag, cx).max(self.given_up.of_all_classes_ns());
        let unguarded_ns = [Class::Udp, Class::DnsNtp].map(|class| self.unguarded_ns(class, now_ns, cx));
        self.ports.streams.sweep(unguarded_ns.into_iter().fold(due_ns, u64::min));
    }

    /// [`Self::notes_due_ns`] for every class.
    pub(super) fn all_notes_due_ns(&self, now_ns: u64, lag: Duration, cx: &Context) -> u64 {
        let due_ns = Class::CONNECTIONLESS.map(|class| self.notes_due_ns(class, now_ns, lag, cx));
        due_ns.into_iter().fold(u64::MAX, u64::min)
    }

    /// Remembers how far a watermark of this `lag` has brought the slot. Its own is ahead of the worker's while other slots
    /// are moving in, and the worker's falls back for a switch that it has yet to hear. This ends quarantines.
    pub fn note_watermark(&mut self, lag: Duration, cx: &Context) {
        let now_ns = self.clock.read_ns(cx.now);
        self.answered_ns = self.answered_ns.max(self.all_notes_due_ns(now_ns, lag, cx));
        for class in Class::CONNECTIONLESS.into_iter().filter(|_| !cx.losses.is_empty()) {
            let due_ns = self.notes_due_ns(class, now_ns, lag, cx);
            let settled_ns = &mut self.given_up.by_class_ns[class as usize];
            *settled_ns = due_ns.max(*settled_ns);
        }
    }
}
