//! A worker: one thread of an instance. It serves the slots that it owns, for as long as its lease holds.

mod acks;
mod batch;
mod egress;
mod lease;
mod leaving;
mod packets;
mod queries;
pub(crate) mod slots;

use std::net::SocketAddr;
use std::time::Duration;

use ferry_flows::{Context, Policy, Slot, Start};
use ferry_wire::datagram::{Header, Malformed, Strain, read_value};
use ferry_wire::event::Event;
use ferry_wire::log::{Abort, Move};
use ferry_wire::message::{Cursor, Message, News, Order, Progress, Transfer};
use ferry_wire::table::{Applicant, Legacy, Placement, Table};
use ferry_wire::{Epoch, NodeId, Owner, Peer, SlotId, Time, WorkerId};

use self::acks::Acks;
use self::batch::Batch;
use self::egress::{Egress, Forwards};
use self::lease::Lease;
use self::leaving::Leaving;
use self::slots::Slots;
use crate::machine::SHORT_STRIDE;
use crate::membership::{Changed, Heard, Membership};
use crate::moves::{Destination, Party, Source};
use crate::pace::{Pace, STALL};
use crate::tally::Tally;
use crate::{Counter, Datagrams, Machine, Outbox, SHRINK_EVERY};

/// Every slot is visited for expiry once in this many ticks.
const TICKS_PER_LAP: usize = 16;
const TICK: Duration = Duration::from_millis(20);
/// Waking less often than this would save a worker next to nothing.
const LONGEST_NAP: Duration = Duration::from_millis(4);
/// For a worker that is in no move, and so has no hand-over to answer.
const LONG_STRIDE: Duration = Duration::from_micros(300);
/// What a hand-over usually takes at most.
const HAND_OVER: Duration = Duration::from_millis(1);
const LONGEST_PUT_OFF: Duration = Duration::from_millis(100);
const LOAD_WINDOW: Duration = Duration::from_millis(500);

pub struct Worker {
    id: WorkerId,
    seed: [u8; 32],
    membership: Membership,
    state: Option<Box<State>>,
    counts: Counts,
    leaving: Option<Leaving>,
    forget_state: bool,
}

/// All that a worker has only while it is a member. A fence drops it whole.
struct State {
    me: Owner,
    pace: Pace,
    lease: Lease,
    slots: Slots,
    cx: Context,
    source: Source,
    destination: Destination,
    batch: Batch,
    egress: Egress,
    forwards: Forwards,
    acks: Acks,
    /// Answers to the questions that switches have passed on.
    words: Datagrams<(Peer, SocketAddr)>,
    /// When this worker last ran again after a stall of its own.
    woke_at: Time,
    /// No chore is done before this.
    chores_at: Time,
    tick_at: Time,
    measure_at: Time,
    shrink_at: Time,
}

impl State {
    fn open_moves(&self) -> usize {
        self.source.open_moves() + self.destination.open_moves()
    }
}

/// A member at work on one input.
struct Life<'a> {
    now: Time,
    state: &'a mut State,
    membership: &'a mut Membership,
    counts: &'a mut Counts,
}

#[derive(Default)]
struct Counts {
    packets: u64,
    bundles: u64,
    duplicates: u64,
    forwarded: u64,
    peak_held_bytes: u64,
    dropped: Tally,
    /// Dropped, and answered with a reset or an ICMP error.
    refused: Tally,
    left_to_switch: Tally,
}

impl Worker {
    /// `seed` is for the choice of ports, and must be unguessable.
    pub fn new(id: WorkerId, applicant: Applicant, coordinators: u8, seed: [u8; 32]) -> Self {
        let membership = Membership::new(NodeId::Worker(id), applicant, coordinators);
        Self {
            id,
            seed,
            membership,
            state: None,
            counts: Counts::default(),
            leaving: None,
            forget_state: false,
        }
    }

    /// Plants a defect, to prove that a checker sees it: slots that move here arrive without their flows.
    pub fn forget_state(&mut self) {
        self.forget_state = true;
    }

    /// The slot, if this worker would process a packet for it now.
    pub fn serving(&self, now: Time, slot: SlotId) -> Option<&Slot> {
        let state = self.state.as_ref().filter(|state| state.lease.holds(now))?;
        state.slots.get(slot).filter(|owned| !owned.held).map(|owned| &owned.flows)
    }

    fn life(&mut self, now: Time) -> Option<Life<'_>> {
        let state = self.state.as_mut()?;
        if now >= state.cx.now + STALL {
            state.woke_at = now;
        }
        state.cx.now = now;
        state.destination.forget_state = self.forget_state;
        Some(Life { now, state, membership: &mut self.membership, counts: &mut self.counts })
    }

    fn begin_life(&mut self) {
        let (config, incarnation) = (&self.membership.table().config, self.membership.incarnation());
        let pace = Pace::new(config);
        let mut seed = self.seed;
        seed.iter_mut().zip(incarnation.0.to_le_bytes()).for_each(|(byte, life)| *byte ^= life);
        self.state = Some(Box::new(State {
            me: Owner { worker: self.id, incarnation },
            pace,
            lease: Lease::new(config.switches),
            slots: Slots::new(config, self.membership.threads()),
            cx: Context::new(Policy::new(config), seed),
            source: Source::default(),
            destination: Destination::default(),
            batch: Batch::default(),
            egress: Egress::new(&config.edge, pace.payload_bytes),
            forwards: Forwards::default(),
            acks: Acks::new(config.switches),
            words: Datagrams::default(),
            woke_at: Time::ZERO,
            chores_at: Time::ZERO,
            tick_at: Time::ZERO,
            measure_at: Time::ZERO,
            shrink_at: Time::ZERO,
        }));
    }

    fn handle_order(&mut self, now: Time, from: NodeId, heard: Heard) {
        let heard = match heard {
            Heard::Joined => {
                self.begin_life();
                Heard::Changed(Changed::everything(self.membership.table()))
            }
            Heard::Fenced => return self.state = None,
            Heard::Order(Order::Stay(delay)) => return self.handle_delay(now, delay),
            other => other,
        };
        match (self.life(now), heard) {
            (Some(mut life), Heard::Changed(changed)) => life.follow(&changed),
            (Some(mut life), Heard::Order(order)) => life.obey(from, order),
            _ => {}
        }
    }
}

impl Machine for Worker {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        // What has been read was read under the table and the policy that this may change.
        if let Some(mut life) = self.life(now) {
            life.dispatch_batch();
        }
        match (from, message) {
            (NodeId::Coordinator(coordinator), Message::Order(order)) => {
                let heard = self.membership.handle_order(now, coordinator, order);
                self.handle_order(now, from, heard);
            }
            (NodeId::Worker(worker), Message::Transfer { epoch, from: incarnation, transfer }) => {
                if let Some(mut life) = self.life(now) {
                    life.handle_transfer(Owner { worker, incarnation }, epoch, transfer);
                }
            }
            (NodeId::Coordinator(coordinator), Message::Query(token, query)) => {
                if let Some(mut life) = self.life(now) {
                    life.handle_query(coordinator, token, query);
                }
            }
            _ => {}
        }
        if let Some(mut life) = self.life(now) {
            life.dispatch_stirred();
        }
    }

    fn handle_datagram(&mut self, now: Time, from: Peer, payload: &[u8]) {
        if let Some(mut life) = self.life(now)
            && life.handle_datagram(from, payload).is_err()
        {
            self.counts.dropped.count("malformed_datagram");
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let wake = self.life(now).map_or(Time::NEVER, |mut life| life.poll(out));
        self.poll_leaving(now);
        wake.min(self.membership.poll(now, out))
    }

    fn nap(&self) -> Duration {
        self.state.as_ref().map_or(Duration::ZERO, |state| (state.pace.linger / 2).min(LONGEST_NAP))
    }

    fn stride(&self) -> Duration {
        if self.state.as_ref().is_some_and(|state| state.open_moves() > 0) {
            SHORT_STRIDE
        } else {
            LONG_STRIDE
        }
    }

    fn counters(&self) -> Vec<Counter> {
        let gauge = |name, read: fn(&State) -> u64| Counter::new(name, self.state.as_deref().map_or(0, read));
        let mut counters = vec![
            Counter::new("packets_total", self.counts.packets),
            Counter::new("bundles_received_total", self.counts.bundles),
            Counter::new("duplicate_packets_total", self.counts.duplicates),
            Counter::new("forwarded_packets_total", self.counts.forwarded),
            Counter::new("peak_held_bytes", self.counts.peak_held_bytes),
            Counter::new("leaving", self.leaving.is_some().into()),
            Counter::new("table_version", self.membership.version()),
            gauge("held_bytes", |state| state.slots.waiting_bytes),
            gauge("flows", |state| state.slots.flows + state.slots.reserved_flows),
            gauge("slots", |state| state.slots.count() as u64),
            gauge("open_moves", |state| state.open_moves() as u64),
            gauge("leased", |state| state.lease.holds(state.cx.now).into()),
        ];
        counters.extend(self.counts.dropped.counters("dropped_total"));
        counters.extend(self.counts.refused.counters("refused_total"));
        counters.extend(self.counts.left_to_switch.counters("left_to_switch_total"));
        counters
    }
}

impl Life<'_> {
    /// This worker as a party to moves.
    fn parties(&mut self) -> (&mut Source, &mut Destination, Party<'_>) {
        let State { me, pace, lease, slots, cx, source, destination, .. } = &mut *self.state;
        let (now, leased) = (self.now, lease.holds(self.now));
        (
            source,
            destination,
            Party { now, me: *me, leased, pace, slots, policy: &cx.policy, membership: self.membership },
        )
    }

    fn follow(&mut self, changed: &Changed) {
        if changed.config {
            let (state, config) = (&mut *self.state, &self.membership.table().config);
            state.pace = Pace::new(config);
            state.cx.policy = Policy::new(config);
            state.cx.policy.avoid(&self.membership.table().down, config);
            state.slots.configure(config, self.membership.threads());
            state.egress.configure(&config.edge, state.pace.payload_bytes);
        }
        let mut legacies = Vec::new();
        for &slot in &changed.slots {
            let placement = self.membership.table().slots[slot.index()];
            if self.state.slots.placement(slot).is_none_or(|known| known.epoch >= placement.epoch) {
                continue;
            }
            if placement.owner != self.state.me {
                self.state.slots.place(slot, placement);
            } else if let Some(legacy) = self.membership.table().legacy(slot, self.state.me) {
                legacies.push(legacy);
            } else {
                // The log has the flip, so there was a release, even if it never came.
                self.take_over(placement.epoch);
            }
        }
        self.inherit(legacies);
    }

    /// Starts these slots empty. The table and any switch may each tell of one, so only the first counts.
    fn inherit(&mut self, mut legacies: Vec<Legacy>) {
        let State { me, slots, cx, .. } = &mut *self.state;
        let switches = self.membership.table().config.switches.into();
        legacies.retain(|&Legacy { slot, epoch, halves }| {
            let is_news = slots.placement(slot).is_some_and(|known| known.epoch < epoch);
            if is_news {
                let start = if epoch == Table::FIRST_EPOCH { Start::Fresh } else { Start::Inherited(halves) };
                let placement = Placement { owner: *me, epoch, lineage: epoch };
                let flows = Slot::new(slot, start, &cx.policy, self.now);
                slots.take(self.now, slot, placement, flows, vec![Cursor::default(); switches]);
            }
            is_news
        });
        for heritage in legacies.chunk_by(|a, b| a.epoch == b.epoch) {
            let slots = heritage.iter().map(|legacy| legacy.slot).collect();
            self.membership
                .note(self.now, Event::Serving { epoch: heritage[0].epoch, slots, inherited: true });
        }
    }

    /// A slot is spilling until the table has it as open. Meanwhile the switches can stand in for the log.
    fn follow_spills(&mut self) {
        let (State { cx, slots, lease, pace, .. }, table) = (&mut *self.state, self.membership.table());
        cx.spilling.retain(|&slot| {
            // A slot that has just moved here can be of a later lineage than the table knows.
            let current =
                slots.placement(slot).is_some_and(|own| own.lineage == table.slots[slot.index()].lineage);
            let Some(owned) = slots.get_mut(slot) else { return false };
            if current && table.halves[slot.index()].open {
                owned.flows.open_halves();
            }
            owned.flows.is_spilling()
        });
        cx.may_spill = lease.set_spilling(self.now, !cx.spilling.is_empty(), pace);
    }

    fn take_over(&mut self, epoch: Epoch) -> bool {
        let (_, destination, mut party) = self.parties();
        destination.handle_release(&mut party, epoch)
    }

    fn obey(&mut self, from: NodeId, order: Order) {
        if let Order::Lease { incarnation, asked_at } = order
            && incarnation == self.state.me.incarnation
        {
            return self.state.lease.handle_renewal(from, asked_at, self.state.pace.lease);
        }
        let (source, destination, mut party) = self.parties();
        match order {
            Order::Install(of) if of.source == party.me => source.handle_install(&mut party, of),
            Order::Grant(epoch) => source.handle_grant(epoch),
            Order::Ask(of) => {
                if let Some(progress) = self.answer(&of) {
                    self.membership.tell_leader(News::Move(of.epoch, progress));
                }
            }
            Order::Closed { below, version } if version <= party.membership.version() => {
                destination.forget_below(&mut party, below);
            }
            _ => {}
        }
    }

    /// Says whether there was a release, having first made sure that if there was none, there never will be.
    /// None if this worker is no party to the move.
    fn answer(&mut self, of: &Move) -> Option<Progress> {
        let (source, destination, mut party) = self.parties();
        if ![of.source, of.destination].contains(&party.me) {
            return None;
        }
        source.abort(&mut party, of.epoch, Abort::Asked);
        destination.forget(&mut party, of.epoch);
        party.slots.rule_out(of);
        Some(match party.slots.saw_release(of) {
            true => Progress::Released { flows: 0, held_us: 0 },
            false => Progress::Aborted(Abort::Asked),
        })
    }

    /// The same question, from a leader that may have no other way here. The answer goes back as it came.
    fn answer_through(&mut self, switch: Peer, of: &Move) {
        self.dispatch_batch();
        if let Some(progress) = self.answer(of)
            && let Some(to) = self.membership.path_to(switch)
        {
            self.state.words.push(to, |out| Header::Word.write_with(&(of.epoch, progress), out));
        }
        self.dispatch_stirred();
    }

    fn handle_transfer(&mut self, from: Owner, epoch: Epoch, transfer: Transfer) {
        if matches!(transfer, Transfer::HandOver { .. }) {
            self.put_off_chores();
        }
        let (source, destination, mut party) = self.parties();
        if source.sends_to(epoch, from) {
            source.handle_transfer(&mut party, epoch, &transfer);
        } else {
            destination.handle_transfer(&mut party, from, epoch, transfer);
        }
    }

    fn handle_datagram(&mut self, from: Peer, payload: &[u8]) -> Result<(), Malformed> {
        let (header, body) = Header::read(payload)?;
        let (now, pace) = (self.now, self.state.pace);
        match (header, from.node) {
            (Header::Lease { asked_at }, _) => {
                self.state.lease.handle_renewal(from.node, asked_at, pace.lease)
            }
            (Header::Greeting, NodeId::Switch(switch)) => {
                self.state.lease.handle_greeting(switch, from.incarnation)
            }
            (Header::Question, NodeId::Switch(_)) => self.answer_through(from, &read_value(body)?),
            (Header::Inherit, NodeId::Switch(_)) => {
                self.dispatch_batch();
                self.inherit(read_value(body)?);
            }
            // A probe shows that a cut has healed, and packets are waiting: the lease should not wait for its round.
            (Header::Bundle { .. }, NodeId::Switch(switch))
                if body.is_empty() && !self.state.lease.holds(now) =>
            {
                self.state.lease.handle_greeting(switch, from.incarnation)
            }
            // To the switches, a worker without a lease is one that is not there.
            _ if !self.state.lease.holds(now) => {}
            (Header::Bundle { mark, strain, unanswered }, NodeId::Switch(switch)) => {
                let delay = if body.is_empty() || strain == Strain::Pressed {
                    Duration::ZERO
                } else {
                    pace.ack_delay
                };
                let bytes = mark.saturating_sub(body.len() as u64)..mark;
                self.state.acks.arrived(now, (switch, from.incarnation), bytes, delay, &pace);
                self.counts.bundles += 1;
                self.relieve(strain);
                // These have piled up in the socket. Left to the switch, they come again at the pace of a backlog.
                if !(unanswered && now - self.state.woke_at < STALL) {
                    self.gather(body, now + delay)?;
                }
            }
            (Header::Forwarded { strain }, NodeId::Worker(_)) => {
                self.relieve(strain);
                self.gather(body, now + pace.linger)?;
            }
            _ => return Err(Malformed::OutOfRange),
        }
        Ok(())
    }

    /// A switch's store fills with what is held, whether here or by a later owner that it has not heard of.
    fn relieve(&mut self, strain: Strain) {
        self.state.forwards.strain = self.state.forwards.strain.max(strain);
        if strain == Strain::Surging {
            self.state.source.handle_surge(self.now);
        }
        if strain != Strain::None {
            self.abort_holds(|_| true);
        }
    }

    fn poll(&mut self, out: &mut Outbox) -> Time {
        let now = self.now;
        self.follow_spills();
        let lease_wake = self.state.lease.poll(now, &self.state.pace, self.membership, &mut out.datagrams);
        self.dispatch_batch();
        let (source, _, mut party) = self.parties();
        let was_holding = source.is_holding();
        let move_wake = source.poll(&mut party);
        if was_holding || source.is_holding() {
            self.put_off_chores();
        }
        self.dispatch_stirred();

        let state = &mut *self.state;
        if !state.words.is_empty() {
            out.datagrams.append(&mut state.words);
        }
        if now >= state.chores_at {
            self.do_chores(out);
        }
        let state = &mut *self.state;
        let wake = lease_wake.min(move_wake).min(state.tick_at.max(state.chores_at));

        // What was processed under a lease that has since lapsed waits for the next one, or for the fence.
        if !state.lease.holds(now) {
            return wake;
        }
        state.egress.flush(&mut out.egress);
        state.forwards.flush(&mut out.datagrams);
        wake.min(state.acks.poll(now, self.membership.table(), &state.pace, &mut out.datagrams))
    }

    /// Some chores take as long as a whole hand-over, so they make way for one, though not for ever.
    fn put_off_chores(&mut self) {
        self.state.chores_at = (self.now + HAND_OVER).min(self.state.tick_at + LONGEST_PUT_OFF);
    }

    fn do_chores(&mut self, out: &mut Outbox) {
        let (now, state) = (self.now, &mut *self.state);
        if now >= state.tick_at {
            state.tick_at = now + TICK;
            state.slots.retired.clear();
            state.slots.expire(&mut state.cx, state.slots.count().div_ceil(TICKS_PER_LAP));
        }
        if (now >= state.measure_at || state.slots.has_outgrown_measure()) && state.slots.count() > 0 {
            state.measure_at = now + LOAD_WINDOW;
            self.membership.tell_coordinators(News::Load(state.slots.measure(now)));
        }
        if now >= state.shrink_at {
            state.shrink_at = now + SHRINK_EVERY;
            state.egress.shrink();
            state.forwards.shrink();
            state.words.shrink();
            out.egress.shrink();
            out.datagrams.shrink();
        }
    }
}
