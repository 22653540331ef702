//! The layer under a switch or a worker that makes its datagrams fit their paths.
//!
//! A payload of any size may be handed to it. One that is too large for its path leaves in pieces, so nothing
//! above needs to know when a path narrows. Only workers are ever sent more than [`BASE_MTU`], so only the
//! paths to them are probed.
//!
//! [`BASE_MTU`]: ferry_wire::datagram::BASE_MTU

mod discovery;
mod reassembly;
mod relays;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::api::LinkFault;
use ferry_wire::datagram::{BASE_MTU, BASE_PAYLOAD_BYTES, Header, Malformed, Piece, payload_bytes};
use ferry_wire::event::Event;
use ferry_wire::message::News;
use ferry_wire::table::RoutingTable;
use ferry_wire::{NodeId, Owner, Peer, Time, WorkerId};

use self::discovery::{Discovery, REPAIR_LASTS_BYTES};
pub use self::reassembly::Reassembly;
pub use self::relays::Relay;
use self::relays::Relays;
use crate::membership::Membership;
use crate::timing::Timing;
use crate::{Counter, Datagrams};

type Out = Datagrams<(Peer, SocketAddr)>;

#[derive(Default)]
pub struct Fabric {
    configured_mtu: u16,
    paths: BTreeMap<WorkerId, Path>,
    /// The size in use on each path where that is less than configured. It is empty in a sound network.
    narrowed: BTreeMap<WorkerId, u16>,
    /// The earliest of the paths' times.
    due: Time,
    /// Probes, and answers to them.
    probes: Out,
    /// Room for a turn's datagrams while some of them are split.
    unsplit: Out,
    /// How many payloads have been split, which also numbers them.
    splits: u64,
    reassembly: Reassembly<Peer>,
    /// Only a switch has any.
    pub relays: Relays,
    /// Whether this turn sends what may become a repair, so that its runs must be noted.
    may_repair: bool,
}

struct Path {
    to: (Peer, SocketAddr),
    discovery: Discovery,
    /// What the log was last told, if that was that the path is narrow.
    announced: Option<u16>,
}

impl Fabric {
    /// Keeps a path to each worker in the table but `me`, and to any that was [added](Self::add) and is too new for it.
    pub fn follow(&mut self, now: Time, me: NodeId, table: &RoutingTable) {
        self.configured_mtu = table.config.mtu;
        self.paths.retain(|_, path| path.to.0.owner().is_some_and(|it| !table.has_fenced(it)));
        self.paths.values_mut().for_each(|path| path.discovery.configure(now, table.config.mtu));
        for (owner, member) in table.workers().filter(|(owner, _)| NodeId::Worker(owner.worker) != me) {
            self.add(now, me, (owner, member.applicant.address), table);
        }
        if let NodeId::Switch(me) = me {
            self.relays.follow(now, me, table);
        }
        self.due = now;
    }

    /// Searches the path to this life of a worker, unless it already does so for that or a later one.
    pub fn add(
        &mut self,
        now: Time,
        me: NodeId,
        (owner, address): (Owner, SocketAddr),
        table: &RoutingTable,
    ) {
        let new = || Path {
            to: (owner.into(), address),
            discovery: Discovery::new(now, table.config.mtu, stagger(me, owner)),
            announced: None,
        };
        let path = self.paths.entry(owner.worker).or_insert_with(new);
        if path.to.0.incarnation < owner.incarnation {
            *path = new();
        }
        let round_gap = Timing::new(table).ack_delay;
        path.discovery.gap = round_gap + round_gap / 256 * stagger(me, owner).into();
        self.due = self.due.min(path.discovery.due);
    }

    /// Gives back the payload if it is for the layer above, or the one that it is the last piece of.
    #[inline]
    pub fn receive<'a>(
        &mut self,
        now: Time,
        from: Peer,
        payload: &'a [u8],
        its_address: impl FnOnce() -> Option<SocketAddr>,
    ) -> Result<Option<Cow<'a, [u8]>>, Malformed> {
        match Header::read(payload)? {
            (Header::Piece { number }, body) => {
                return Ok(self.reassemble(now, from, number, body)?.map(Cow::Owned));
            }
            (Header::PathProbe { round, mtu }, _) => {
                if let Some(address) = its_address() {
                    self.probes.push((from, address), |out| Header::PathAck { round, mtu }.write(out));
                }
            }
            (Header::PathAck { round, mtu }, _) => self.update(from, |path| path.handle_ack(now, round, mtu)),
            _ => return Ok(Some(Cow::Borrowed(payload))),
        }
        Ok(None)
    }

    /// Takes a piece, and gives back the whole if no other is lacking.
    pub fn reassemble(
        &mut self,
        now: Time,
        from: Peer,
        number: u64,
        piece: &[u8],
    ) -> Result<Option<Vec<u8>>, Malformed> {
        self.reassembly.add(now, from, number, piece)
    }

    /// The number for the next whole that leaves in pieces.
    pub fn number_split(&mut self) -> u64 {
        self.may_repair = true;
        self.splits += 1;
        self.splits
    }

    /// Has a path probed soon, because something large may have been lost on it.
    pub fn check(&mut self, to: Peer) {
        self.update(to, Discovery::check_soon);
    }

    /// A payload of this size is being sent again.
    pub fn handle_retransmit(&mut self, now: Time, (to, address): (Peer, SocketAddr), bytes: usize) {
        self.may_repair = true;
        self.update(to, |path| path.handle_retransmit(now, mtu_for(bytes, address)));
    }

    /// What was lost has arrived after all, in a payload of this size that was sent then. Its link takes `time_for` so many bytes.
    pub fn handle_repair(
        &mut self,
        now: Time,
        (to, address): (Peer, SocketAddr),
        bytes: usize,
        sent_at: Time,
        time_for: impl FnOnce(u64) -> Duration,
    ) {
        let lasts = time_for(REPAIR_LASTS_BYTES);
        self.update(to, |path| path.handle_repair(now, mtu_for(bytes, address), sent_at, lasts));
    }

    /// What was lost has been lost again, in a payload of this size that was sent then.
    pub fn handle_failed_repair(
        &mut self,
        now: Time,
        (to, address): (Peer, SocketAddr),
        bytes: usize,
        sent_at: Time,
    ) {
        self.update(to, |path| path.handle_failed_repair(now, mtu_for(bytes, address), sent_at));
    }

    fn update(&mut self, to: Peer, change: impl FnOnce(&mut Discovery)) {
        let path = to.owner().and_then(|owner| self.paths.get_mut(&owner.worker));
        if let Some(Path { discovery, .. }) = path.filter(|path| path.to.0 == to) {
            change(discovery);
            self.due = self.due.min(discovery.due);
        }
    }

    /// The largest payload that goes there in one datagram.
    #[inline]
    pub fn payload_bytes(&self, (to, address): (Peer, SocketAddr)) -> usize {
        let NodeId::Worker(worker) = to.node else { return payload_bytes(BASE_MTU, address) };
        payload_bytes(self.narrowed.get(&worker).copied().unwrap_or(self.configured_mtu), address)
    }

    /// See [`Machine::relay`](crate::Machine::relay).
    pub fn relay(&self, now: Time, to: Owner) -> Option<Relay> {
        let (relay, address) = self.relays.of(now, to, |worker| self.narrowed.contains_key(&worker))?;
        Some(Relay { address, payload_bytes: payload_bytes(self.configured_mtu, address), worker: relay })
    }

    /// See [`Machine::room_in_shared_datagram`](crate::Machine::room_in_shared_datagram).
    #[inline]
    pub fn room_in_shared_datagram(&self, now: Time, to: WorkerId, address: SocketAddr) -> Option<usize> {
        let is_sound = !self.relays.is_bypassed(now, to) && !self.narrowed.contains_key(&to);
        is_sound.then(|| payload_bytes(self.configured_mtu, address))
    }

    /// What the last search of the path to a worker came to.
    pub fn path_mtu(&self, to: WorkerId) -> u16 {
        self.paths.get(&to).map_or(self.configured_mtu, |path| path.discovery.found)
    }

    /// Makes a turn's datagrams fit, and adds its own. It must come after all that sends.
    pub fn poll(&mut self, now: Time, membership: &mut Membership, out: &mut Out) -> Time {
        if now >= self.due {
            self.discover(now, membership);
        }
        if out
            .iter()
            .any(|(to, bytes)| bytes.len() > BASE_PAYLOAD_BYTES && bytes.len() > self.payload_bytes(to))
        {
            self.split(out);
        }
        // Last, and each larger than the one before, so that none leaves in a run of smaller datagrams. A virtual
        // device may pass such a run whole, whatever its MTU.
        if !self.probes.is_empty() {
            out.append(&mut self.probes);
        }
        if std::mem::take(&mut self.may_repair) {
            for ((to, address), payload) in out.iter() {
                self.update(to, |path| path.handle_sent(now, mtu_for(payload.len(), address)));
            }
        }
        self.reassembly.expire(now);
        self.due
    }

    fn discover(&mut self, now: Time, membership: &mut Membership) {
        self.due = Time::NEVER;
        self.narrowed.clear();
        for (&worker, Path { to, discovery, announced }) in &mut self.paths {
            discovery.poll(now, |round, mtu| {
                self.probes.push(*to, |out| {
                    let end = out.len() + payload_bytes(mtu, to.1);
                    Header::PathProbe { round, mtu }.write(out);
                    out.resize(end, 0);
                });
            });
            self.due = self.due.min(discovery.due);
            if discovery.mtu < self.configured_mtu {
                self.narrowed.insert(worker, discovery.mtu);
            }
            let narrow = discovery.is_narrow().then_some(discovery.found);
            if std::mem::replace(announced, narrow) != narrow {
                let (mtu, configured) = (discovery.found, self.configured_mtu);
                membership.note(now, Event::PathMtu { to: worker, mtu, configured });
            }
        }
    }

    fn split(&mut self, out: &mut Out) {
        std::mem::swap(out, &mut self.unsplit);
        for (to, payload) in self.unsplit.iter() {
            let room = self.payload_bytes(to);
            if payload.len() <= room {
                out.push(to, |out| out.extend_from_slice(payload));
            } else {
                self.splits += 1;
                for piece in Piece::all(payload.len(), room) {
                    out.push(to, |out| piece.write(self.splits, payload, out));
                }
            }
        }
        self.unsplit.clear();
    }

    fn narrow_paths(&self) -> impl Iterator<Item = (WorkerId, u16)> {
        self.paths.iter().filter_map(|(&to, path)| Some((to, path.announced?)))
    }

    /// Tells the coordinators of the paths that are narrow, `stalled` or `unfit`, if there are any.
    pub fn report(
        &self,
        stalled: Vec<WorkerId>,
        unfit: Vec<(WorkerId, LinkFault)>,
        membership: &mut Membership,
    ) {
        let narrow: Vec<_> = self.narrow_paths().collect();
        if !(narrow.is_empty() && stalled.is_empty() && unfit.is_empty()) {
            membership.tell_coordinators(News::Paths { narrow, stalled, unfit });
        }
    }

    pub fn shrink(&mut self) {
        self.probes.shrink();
        self.unsplit.shrink();
    }

    /// Zeros for a node that is between lives.
    pub fn counters(fabric: Option<&Self>) -> [Counter; 4] {
        let counter = |name, read: fn(&Self) -> u64| Counter::new(name, fabric.map_or(0, read));
        let least =
            |it: &Self| it.narrow_paths().map(|(_, mtu)| mtu).min().unwrap_or(it.configured_mtu).into();
        [
            counter("narrow_paths", |it| it.narrow_paths().count() as u64),
            counter("path_mtu_bytes", least),
            counter("split_datagrams_total", |it| it.splits),
            counter("reassembly_failures_total", |it| it.reassembly.failures),
        ]
    }
}

fn mtu_for(bytes: usize, to: SocketAddr) -> u16 {
    (bytes + usize::from(BASE_MTU) - payload_bytes(BASE_MTU, to)).try_into().unwrap_or(u16::MAX)
}

fn stagger(from: NodeId, to: Owner) -> u8 {
    let mut hasher = DefaultHasher::new();
    (from, to).hash(&mut hasher);
    hasher.finish() as u8
}
