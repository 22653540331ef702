//! The MTUs of the other networks behind a next hop whose pings go to a tenant.
//!
//! A tenant's own machine may be what answers those pings, and what drops the large ones. Or it may be a narrow link, which all
//! networks share. So some other networks get searches of their own at once, and any other once it has a larger packet for the
//! next hop. The searches take turns at the next hop's one probe a second.
//!
//! A network may answer no pings, or its turn may not have come. So wherever that harms nobody, its packets are kept to the
//! largest size that some network has had answered. They are refused for exceeding it only if two networks have found the link narrow.

use std::collections::BTreeMap;

use ferry_wire::{Network, Time};

use super::mtu_search::{MtuSearch, PROBE_EVERY};

/// Enough for a search to fall back to a size that passes.
const PROBES_IN_A_TURN: u8 = 8;

/// So many networks are searched before they have a packet, so that a worker knows of a narrow link when it is given slots.
pub const SEARCHED_AT_ONCE: usize = 3;

/// What a network may send to a next hop.
#[derive(Clone, Copy)]
pub struct Mtu {
    /// A larger packet that may not be fragmented is refused.
    pub limit: usize,
    /// Any other is fragmented to this size, and so TCP's segments are clamped.
    pub safe: usize,
}

impl Mtu {
    pub fn map(self, change: impl Fn(usize) -> usize) -> Self {
        Self { limit: change(self.limit), safe: change(self.safe) }
    }
}

/// `Way` is how a probe is framed and addressed.
pub struct NetworkMtus<Way> {
    searches: BTreeMap<Network, (Way, MtuSearch)>,
    /// Whose turn it is, and how many probes it has had. The pinged network's search is the last.
    turn: (usize, u8),
    probe_at: Time,
    /// The number of the last echo that went through one of these networks.
    last_probe: Option<u64>,
    /// The largest size that any of them has had answered,
    widest: usize,
    /// and whether any has found less than the host says.
    is_narrow_for_another: bool,
}

impl<Way: Copy> NetworkMtus<Way> {
    pub fn new() -> Self {
        Self {
            searches: BTreeMap::new(),
            turn: (0, 0),
            probe_at: Time::ZERO,
            last_probe: None,
            widest: 0,
            is_narrow_for_another: false,
        }
    }

    /// The network's outer MTU, where the `host` has its figure and the `pinged` network has found less.
    pub fn mtu(&mut self, network: Network, way: Way, [host, pinged]: [usize; 2]) -> Mtu {
        let (known_way, search) = self.searches.entry(network).or_insert_with(|| (way, MtuSearch::new(host)));
        *known_way = way;
        search.note_host(host, false);
        let safe = search.mtu().min(self.widest.max(pinged));
        Mtu { limit: if self.is_narrow_for_another { safe } else { search.mtu() }, safe }
    }

    fn compare(&mut self) {
        let searches = self.searches.values().map(|(_, search)| search);
        self.widest = searches.clone().map(MtuSearch::confirmed).max().unwrap_or(0);
        self.is_narrow_for_another = searches.clone().any(|search| search.higher_host().is_some());
    }

    pub fn least(&self) -> Option<usize> {
        self.searches.values().map(|(_, search)| search.mtu()).min()
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(Network, &Way) -> bool) {
        self.searches.retain(|&network, (way, _)| keeps(network, way));
        self.compare();
    }

    /// Like [`MtuSearch::note_echo`], for these searches and the `pinged` network's. A probe has a way unless it is that one's.
    pub fn note_echo(
        &mut self,
        pinged: &mut MtuSearch,
        now: Time,
        number: u64,
        is_moving: bool,
    ) -> Option<(usize, Option<Way>)> {
        let others = self.searches.values_mut().map(|(way, search)| (Some(*way), search));
        let mut all = Vec::from_iter(others.chain([(None, pinged)]).enumerate());
        let (first, mut probe) = (self.turn.0 % all.len(), None);
        all.rotate_left(first);
        for (position, (way, search)) in all {
            if let Some(bytes) = search.note_echo(now, number, is_moving || now < self.probe_at) {
                let probes = if position == first { self.turn.1 + 1 } else { 1 };
                self.turn = if probes < PROBES_IN_A_TURN { (position, probes) } else { (position + 1, 0) };
                (probe, self.probe_at) = (Some((bytes, way)), now + PROBE_EVERY);
                self.last_probe = way.map(|_| number).or(self.last_probe);
            }
        }
        probe
    }

    /// Returns whether the answer came through one of these networks.
    pub fn note_answer(&mut self, number: u64) -> bool {
        self.searches.values_mut().for_each(|(_, search)| search.note_answer(number));
        self.compare();
        self.last_probe == Some(number)
    }
}
