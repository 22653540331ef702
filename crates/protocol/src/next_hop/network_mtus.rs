//! The MTUs of the other networks behind a next hop whose pings go to a tenant.
//!
//! A tenant's own machine may be what answers those pings, and what drops the large ones. So a size that its probes rule out
//! holds only for that tenant. Any other network that has a larger packet for the next hop gets a search of its own, and the
//! searches take turns at the next hop's one probe a second.

use std::collections::BTreeMap;

use ferry_wire::{Network, Time};

use super::mtu_search::{MtuSearch, PROBE_EVERY};

/// Enough for a search to fall back to a size that passes.
const PROBES_IN_A_TURN: u8 = 8;

/// `Way` is how a probe is framed and addressed.
pub struct NetworkMtus<Way> {
    searches: BTreeMap<Network, (Way, MtuSearch)>,
    /// Whose turn it is, and how many probes it has had. The pinged network's search is the last.
    turn: (usize, u8),
    probe_at: Time,
    /// The number of the last echo that went through one of these networks.
    last_probe: Option<u64>,
}

impl<Way: Copy> NetworkMtus<Way> {
    pub fn new() -> Self {
        Self { searches: BTreeMap::new(), turn: (0, 0), probe_at: Time::ZERO, last_probe: None }
    }

    /// The network's outer MTU. It is the `host`'s until the network's own probes have found less.
    pub fn mtu(&mut self, network: Network, way: Way, host: usize) -> usize {
        let (known_way, search) = self.searches.entry(network).or_insert_with(|| (way, MtuSearch::new(host)));
        *known_way = way;
        search.note_host(host, false);
        search.mtu()
    }

    pub fn least(&self) -> Option<usize> {
        self.searches.values().map(|(_, search)| search.mtu()).min()
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(Network, &Way) -> bool) {
        self.searches.retain(|&network, (way, _)| keeps(network, way));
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
        self.last_probe == Some(number)
    }
}
