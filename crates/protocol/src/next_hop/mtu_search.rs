//! The MTU towards one next hop, also where routers send no ICMP (after RFC 8899).
//!
//! The host's figure covers its own link and what routers have reported, so it is an upper bound and usually exact. To
//! find a link that drops large packets in silence, the echo that probes the next hop each second is sometimes made
//! full-size. If it goes unanswered and its small retransmission is answered, that counts against the size. So no echo is
//! added, and a next hop that is dead counts against nothing. Probes lower the MTU only to a size that has been answered, so
//! neither does a firewall that drops all large echoes.

use std::time::Duration;

use ferry_wire::Time;

/// Echoes come about once a second. Those that come sooner are retransmissions.
const PROBE_EVERY: Duration = Duration::from_millis(900);
/// How often the size in use is confirmed again, and a larger one is tried.
const RECHECK_EVERY: Duration = Duration::from_secs(30);
/// Smaller sizes are tried when this many probes in a row count against the one in use.
const MAX_LOSSES: u8 = 4;
/// Those sizes: what fits an Ethernet, and what fits nearly any path. All sizes here are of outer IP packets.
const FALLBACKS: [usize; 2] = [1500, 1280];
/// A path that takes more than a jumbo frame is inside one host. It has no router, and gets no probes.
const LARGEST_FRAME_BYTES: usize = 9216;

pub struct MtuSearch {
    /// What the host last said.
    host: usize,
    mtu: usize,
    step: Step,
    probe: Option<Probe>,
    probe_at: Time,
    recheck_at: Time,
}

/// What the next probe is for.
#[derive(Clone, Copy)]
enum Step {
    /// The size in use, which has been lost so many times.
    Confirm { losses: u8 },
    /// The first of the [`FALLBACKS`] that is less than this.
    FallBack { below: usize },
    /// A size above the one in use, and less than this.
    Raise { below: usize },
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
        let step = Step::Confirm { losses: 0 };
        Self { host, mtu: host, step, probe: None, probe_at: Time::ZERO, recheck_at: Time::ZERO }
    }

    pub fn mtu(&self) -> usize {
        self.mtu
    }

    /// A lower figure holds at once. A higher one must be confirmed if it can be, since the host forgets what routers
    /// have said.
    pub fn note_host(&mut self, host: usize, is_silent: bool) {
        if host != self.host {
            (self.host, self.step, self.probe) = (host, Step::Confirm { losses: 0 }, None);
        }
        self.mtu = if is_silent || host > LARGEST_FRAME_BYTES { host } else { self.mtu.min(host) };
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
        self.probe_at = now + PROBE_EVERY;
        self.judge_unanswered();
        if matches!(self.step, Step::Raise { .. }) && now >= self.recheck_at {
            self.step = Step::Confirm { losses: 0 };
        }
        if !matches!(self.step, Step::Raise { .. }) {
            self.recheck_at = now + RECHECK_EVERY;
        }
        let bytes = match self.step {
            Step::Confirm { .. } => self.mtu,
            Step::FallBack { below } => FALLBACKS.into_iter().find(|&bytes| bytes < below).or_else(|| {
                self.step = Step::Raise { below: self.mtu };
                None
            })?,
            Step::Raise { below } if below <= self.mtu + 1 => return None,
            Step::Raise { below } if below > self.host => self.host,
            Step::Raise { below } => self.mtu.midpoint(below),
        };
        self.probe = Some(Probe { bytes, number, control: None, is_control_answered: false });
        Some(bytes)
    }

    pub fn note_answer(&mut self, number: u64) {
        if let Some(Probe { bytes, .. }) = self.probe.take_if(|probe| probe.number == number) {
            self.mtu = bytes;
            if !matches!(self.step, Step::Raise { .. }) {
                self.step = Step::Raise { below: self.host + 1 };
            }
        } else if let Some(probe) = &mut self.probe {
            probe.is_control_answered |= probe.control == Some(number);
        }
        debug_assert!(self.mtu <= self.host);
    }

    fn judge_unanswered(&mut self) {
        let Some(Probe { bytes, is_control_answered, .. }) = self.probe.take() else { return };
        self.step = match self.step {
            // Small echoes are lost too, so size says nothing until the next recheck.
            _ if !is_control_answered => Step::Raise { below: self.mtu },
            Step::Confirm { losses } if losses + 1 < MAX_LOSSES => Step::Confirm { losses: losses + 1 },
            Step::Confirm { .. } | Step::FallBack { .. } => Step::FallBack { below: bytes },
            Step::Raise { .. } => Step::Raise { below: bytes },
        };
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

    // Known issue: journal/bugs/lost-mtu-probe.md
    #[test]
    #[should_panic(expected = "the MTU fell below the path's")]
    fn one_lost_probe_does_not_rule_out_a_size() {
        let mtus = mtus(9000, 40, |second, bytes| bytes <= 1500 && (second != 4 || bytes < 200));
        assert!(mtus.iter().all(|&mtu| mtu >= 1500), "the MTU fell below the path's: {mtus:?}");
    }

    #[test]
    fn nor_does_a_firewall_that_drops_all_large_echoes() {
        assert_eq!(mtus(9000, 99, |_, bytes| bytes <= 1024), [9000; 99]);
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
