//! The MTU towards one next hop, also where routers send no ICMP (after RFC 8899).
//!
//! The host's figure covers its own link and what routers have reported, so it is an upper bound and usually exact. To
//! find a link that drops large packets in silence, the echo that probes the next hop each second is sometimes made
//! full-size. If it goes unanswered and its small retransmission is answered, that counts against the size. So no echo is
//! added, and a next hop that is dead counts against nothing. Probes lower the MTU only to a size that has been answered, so
//! neither does a firewall that drops all large echoes.
//!
//! A probe can also be lost for another reason, so a size is ruled out only by [`MAX_LOSSES`] lost probes of that size
//! or less. An answer to a size that had been lost shows that the losses were not about size, and they are forgotten.

use std::time::Duration;

use ferry_wire::Time;

/// Echoes come about once a second. Those that come sooner are retransmissions.
pub const PROBE_EVERY: Duration = Duration::from_millis(900);
/// How often a search begins: the size in use is confirmed again, and larger ones are tried.
const SEARCH_EVERY: Duration = Duration::from_secs(30);
/// So many lost probes rule out a size.
const MAX_LOSSES: usize = 4;
/// The sizes to fall back on: what fits an Ethernet, and what fits nearly any path. All sizes here are of outer IP packets.
const FALLBACKS: [usize; 2] = [1500, 1280];
/// A path that takes more than a jumbo frame is inside one host. It has no router, and gets no probes.
const LARGEST_FRAME_BYTES: usize = 9216;

pub struct MtuSearch {
    /// What the host last said.
    host: usize,
    mtu: usize,
    /// The largest probe that has ever been answered.
    confirmed: usize,
    /// Whether a search has lost its first probe, and no probe has been answered since.
    are_probes_dropped: bool,
    /// None between two searches.
    search: Option<Search>,
    probe: Option<Probe>,
    probe_at: Time,
    search_at: Time,
}

/// What the probes of one search have shown so far.
#[derive(Default)]
struct Search {
    largest_answered: Option<usize>,
    /// The size of each probe that was lost.
    lost: Vec<usize>,
}

struct Probe {
    bytes: usize,
    /// The numbers of its echo, and of the next one on its path.
    number: u64,
    control: Option<u64>,
    is_control_answered: bool,
}

impl MtuSearch {
    pub fn new(host: usize) -> Self {
        Self {
            host,
            mtu: host,
            confirmed: 0,
            are_probes_dropped: false,
            search: None,
            probe: None,
            probe_at: Time::ZERO,
            search_at: Time::ZERO,
        }
    }

    pub fn mtu(&self) -> usize {
        self.mtu
    }

    /// The largest size that probes show to pass, or zero.
    pub fn confirmed(&self) -> usize {
        self.confirmed.min(self.mtu)
    }

    /// What the host last said, if the MTU is less.
    pub fn higher_host(&self) -> Option<usize> {
        (self.mtu < self.host).then_some(self.host)
    }

    /// The MTU, if it is less than the host knows of. Where probes are dropped it may be stale, and a worker that
    /// took it over could never correct it.
    pub fn found(&self) -> Option<u16> {
        self.mtu.try_into().ok().filter(|_| self.mtu < self.host && !self.are_probes_dropped)
    }

    /// Another worker's figure is better than one that no probe has confirmed. If this path is wider, a new search finds that.
    pub fn note_found_elsewhere(&mut self, bytes: usize) {
        let bytes = bytes.max(self.confirmed);
        if bytes < self.mtu {
            (self.mtu, self.search_at, self.probe) = (bytes, Time::ZERO, None);
        }
    }

    /// A lower figure holds at once. A higher one must be confirmed if it can be, since the host forgets what routers
    /// have said. What probes have ruled out stays so while the next hop is silent.
    pub fn note_host(&mut self, host: usize, is_silent: bool) {
        let follows_host = is_silent && self.mtu == self.host || host > LARGEST_FRAME_BYTES;
        if host != self.host {
            (self.host, self.search_at, self.probe) = (host, Time::ZERO, None);
        }
        self.mtu = if follows_host { host } else { self.mtu.min(host) };
    }

    /// Call it for each echo on the next hop's first path. Returns the size to give the echo, if it is to be a probe.
    /// During a move none is, since a hold may wait for the answer.
    pub fn note_echo(&mut self, now: Time, number: u64, is_moving: bool) -> Option<usize> {
        if let Some(probe) = &mut self.probe {
            probe.control.get_or_insert(number);
        }
        if now < self.probe_at || is_moving || self.host > LARGEST_FRAME_BYTES {
            return None;
        }
        (self.probe, self.probe_at) = (None, now + PROBE_EVERY);
        // The first probe and its small retransmission were both lost, so size says nothing for now.
        self.search.take_if(|search| search.largest_answered.is_none() && search.lost.is_empty());
        if now >= self.search_at {
            (self.search, self.search_at) = (Some(Search::default()), now + SEARCH_EVERY);
        }
        let bytes = self.search.as_ref()?.next_size(self.mtu, self.host)?;
        self.probe = Some(Probe { bytes, number, control: None, is_control_answered: false });
        Some(bytes)
    }

    pub fn note_answer(&mut self, number: u64) {
        let (Some(probe), Some(search)) = (&mut self.probe, &mut self.search) else { return };
        if number == probe.number {
            self.confirmed = self.confirmed.max(probe.bytes);
            self.are_probes_dropped = false;
            search.largest_answered = search.largest_answered.max(Some(probe.bytes));
            if search.losses_up_to(probe.bytes) > 0 {
                search.lost.clear();
            }
            self.probe = None;
        } else if probe.control == Some(number) && !probe.is_control_answered {
            probe.is_control_answered = true;
            search.lost.push(probe.bytes);
            self.are_probes_dropped = search.largest_answered.is_none();
        }
        if let Some(bytes) = search.largest_answered.filter(|&it| it > self.mtu || search.rules_out(self.mtu))
        {
            self.mtu = bytes;
        }
        debug_assert!(self.mtu <= self.host);
    }
}

impl Search {
    fn losses_up_to(&self, bytes: usize) -> usize {
        self.lost.iter().filter(|&&lost| lost <= bytes).count()
    }

    fn rules_out(&self, bytes: usize) -> bool {
        self.losses_up_to(bytes) >= MAX_LOSSES
    }

    /// None once there is no more to learn.
    fn next_size(&self, mtu: usize, host: usize) -> Option<usize> {
        match (self.largest_answered, self.lost.iter().min()) {
            // A fallback is found first, because its losses count against the size in use too.
            (None, _) => {
                let fallbacks = FALLBACKS.into_iter().filter(|&bytes| bytes < host);
                fallbacks.map(|bytes| bytes.min(mtu)).find(|&bytes| !self.rules_out(bytes))
            }
            (Some(answered), _) if answered < mtu => Some(mtu),
            (Some(_), None) => (mtu < host).then_some(host),
            (Some(_), Some(&lost)) => (!self.rules_out(mtu + 1)).then(|| mtu.midpoint(lost).max(mtu + 1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MTU after each second. `answers` is given the second and the echo's size.
    fn mtus(host: usize, seconds: u64, answers: impl Fn(u64, usize) -> bool) -> Vec<usize> {
        let mut search = MtuSearch::new(host);
        let second = |second| {
            let now = Time::ZERO + Duration::from_secs(second);
            for number in [2 * second, 2 * second + 1] {
                let bytes = search.note_echo(now, number, false);
                if answers(second, bytes.unwrap_or(100)) {
                    search.note_answer(number);
                    break;
                }
            }
            search.mtu()
        };
        (0..seconds).map(second).collect()
    }

    #[test]
    fn a_link_that_drops_large_packets_in_silence_is_found_and_then_measured_exactly() {
        for (host, path, fits_after_s) in [(9000, 1500, 4), (9000, 4470, 4), (9000, 1400, 5), (1500, 1492, 4)]
        {
            let mtus = mtus(host, 200, |_, bytes| bytes <= path);
            assert!(mtus[fits_after_s..].iter().all(|&mtu| mtu <= path), "{mtus:?}");
            assert!(mtus[25..].iter().all(|&mtu| mtu == path), "{mtus:?}");
        }
    }

    #[test]
    fn a_path_that_narrows_and_widens_again_is_followed() {
        let mtus = mtus(9000, 140, |second, bytes| bytes <= 1500 || !(40..100).contains(&second));
        assert_eq!([mtus[39], mtus[70], mtus[139]], [9000, 1500, 9000]);
    }

    #[test]
    fn an_outage_or_a_few_lost_probes_lower_nothing() {
        assert_eq!(mtus(9000, 99, |second, bytes| second >= 4 && bytes <= 1500 && second < 30)[29], 9000);
        assert_eq!(mtus(9000, 99, |_, _| false), [9000; 99]);
        assert_eq!(mtus(9000, 99, |second, bytes| bytes < 200 || second % 4 == 3), [9000; 99]);
    }

    #[test]
    fn whichever_probe_is_lost_the_search_ends_at_the_paths_mtu() {
        for (path, lost) in [1400, 1500, 4470].into_iter().flat_map(|it| (0..70).map(move |lost| (it, lost)))
        {
            let mtus = mtus(9000, 99, |second, bytes| bytes <= path && (second != lost || bytes < 200));
            assert!(mtus[45..].iter().all(|&mtu| mtu == path), "{lost}: {mtus:?}");
            assert!(path < 1500 || mtus.iter().all(|&mtu| mtu >= 1500), "{lost}: {mtus:?}");
        }
    }

    #[test]
    fn one_lost_probe_does_not_rule_out_a_size() {
        let mtus = mtus(9000, 40, |second, bytes| bytes <= 1500 && (second != 4 || bytes < 200));
        assert!(mtus.iter().all(|&mtu| mtu >= 1500), "the MTU fell below the path's: {mtus:?}");
    }

    #[test]
    fn nor_does_a_firewall_that_drops_all_large_echoes() {
        assert_eq!(mtus(9000, 99, |_, bytes| bytes <= 1024), [9000; 99]);
    }

    #[test]
    fn what_probes_have_found_outlasts_a_silence() {
        let mut search = MtuSearch { mtu: 1500, ..MtuSearch::new(9000) };
        search.note_host(9000, true);
        assert_eq!(search.mtu(), 1500);
    }

    #[test]
    fn another_workers_figure_does_not_lower_a_size_that_has_been_confirmed() {
        let mut search = MtuSearch::new(1500);
        for (second, bytes) in [(0, 1280), (1, 1500)] {
            let probe = search.note_echo(Time::ZERO + Duration::from_secs(second), second, false);
            assert_eq!(probe, Some(bytes));
            search.note_answer(second);
        }
        search.note_found_elsewhere(1400);
        assert_eq!(search.mtu(), 1500);
    }

    #[test]
    fn a_figure_is_not_passed_on_while_all_probes_are_dropped() {
        let mut search = MtuSearch::new(1400);
        assert_eq!([0, 1].map(|number| search.note_echo(Time::ZERO, number, false)), [Some(1280), None]);
        search.note_answer(1);
        search.note_host(9000, false);
        assert_eq!(search.found(), None);
        search.note_echo(Time::ZERO + Duration::from_secs(1), 2, false);
        search.note_answer(2);
        assert_eq!(search.found(), Some(1400));
    }

    #[test]
    fn what_the_host_forgets_is_kept_until_a_probe_gets_through() {
        let mut search = MtuSearch::new(1500);
        search.note_host(9000, false);
        for (second, bytes) in [(0, 1500), (1, 9000)] {
            let probe = search.note_echo(Time::ZERO + Duration::from_secs(second), second, false);
            assert_eq!((probe, search.mtu()), (Some(bytes), 1500));
            search.note_answer(second);
        }
        assert_eq!(search.mtu(), 9000);
    }
}
