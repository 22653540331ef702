//! The MTU towards one next hop, also where routers send no ICMP (after RFC 8899).
//!
//! The host's figure covers its own link and what routers have reported, so it is an upper bound and usually exact. To
//! find a link that drops large packets in silence, the echo that probes the next hop each second is sometimes made as
//! large as the largest packet that was sent there. If it goes unanswered and its small retransmission is answered,
//! that counts against the size. So no echo is added, and a next hop that is dead or answers none counts against nothing.

use std::time::Duration;

use ferry_wire::Time;

/// Echoes come about once a second. Those that come sooner are retransmissions.
const PROBE_EVERY: Duration = Duration::from_millis(900);
/// How often a size that is in use is confirmed again, and a larger one is tried.
const RECHECK_EVERY: Duration = Duration::from_secs(30);
/// A size is given up when this many probes in a row count against it.
const MAX_LOSSES: u8 = 4;
/// What fits an Ethernet of 1,500 bytes, and what is taken to fit any path. All sizes here are of outer IP packets.
const USUAL_BYTES: usize = 1500;
const BASE_BYTES: usize = 1280;

pub struct MtuSearch {
    /// What the host last said.
    host: usize,
    mtu: usize,
    /// The largest size that has been answered, and the smallest that has not, since the last recheck.
    confirmed: usize,
    too_big: usize,
    largest_sent: usize,
    probe: Option<Probe>,
    losses: u8,
    probe_at: Time,
    recheck_at: Time,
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
            confirmed: BASE_BYTES,
            too_big: host + 1,
            largest_sent: 0,
            probe: None,
            losses: 0,
            probe_at: Time::ZERO,
            recheck_at: Time::ZERO,
        }
    }

    pub fn mtu(&self) -> usize {
        self.mtu
    }

    /// A lower figure holds at once. A higher one must be confirmed, since the host forgets what routers have said,
    /// unless the next hop is silent and so can confirm nothing.
    pub fn note_host(&mut self, host: usize, is_silent: bool) {
        if is_silent {
            self.mtu = host;
        }
        if host != self.host {
            (self.host, self.mtu, self.too_big) = (host, self.mtu.min(host), host + 1);
            self.confirmed = self.confirmed.min(host);
        }
    }

    /// Call it for each echo on the next hop's first path, with the largest packet sent since the last call. Returns the
    /// size to give the echo, if it is to be a probe. During a move none is, since a hold may wait for the answer.
    pub fn note_echo(
        &mut self,
        now: Time,
        number: u64,
        largest_sent: usize,
        is_moving: bool,
    ) -> Option<usize> {
        self.largest_sent = self.largest_sent.max(largest_sent);
        if let Some(probe) = &mut self.probe {
            probe.control.get_or_insert(number);
        }
        if now < self.probe_at || is_moving {
            return None;
        }
        self.probe_at = now + PROBE_EVERY;
        self.judge_unanswered();
        let needed = self.largest_sent.min(self.mtu);
        if now >= self.recheck_at && self.losses == 0 {
            self.recheck_at = now + RECHECK_EVERY;
            (self.confirmed, self.too_big, self.largest_sent) = (BASE_BYTES, self.host + 1, largest_sent);
        }
        let bytes = if needed > self.confirmed {
            self.largest_sent = self.largest_sent.max(needed);
            needed
        } else if self.too_big > self.mtu + 1 {
            if self.too_big > self.host { self.host } else { self.mtu.midpoint(self.too_big) }
        } else {
            return None;
        };
        self.probe = Some(Probe { bytes, number, control: None, is_control_answered: false });
        Some(bytes)
    }

    pub fn note_answer(&mut self, number: u64) {
        if let Some(Probe { bytes, .. }) = self.probe.take_if(|probe| probe.number == number) {
            (self.confirmed, self.losses) = (self.confirmed.max(bytes), 0);
            self.mtu = self.mtu.max(bytes).min(self.host);
            self.largest_sent = 0;
        } else if let Some(probe) = &mut self.probe {
            probe.is_control_answered |= probe.control == Some(number);
        }
    }

    fn judge_unanswered(&mut self) {
        let Some(Probe { bytes, is_control_answered, .. }) = self.probe.take() else { return };
        if !is_control_answered {
            self.losses = 0;
        } else if bytes > self.mtu {
            self.too_big = self.too_big.min(bytes);
        } else {
            self.losses += 1;
        }
        if self.losses == MAX_LOSSES {
            let fallback = if bytes > USUAL_BYTES { USUAL_BYTES } else { BASE_BYTES };
            (self.mtu, self.too_big, self.losses) =
                (fallback.max(self.confirmed).min(self.mtu), self.host + 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MTU after each second in which full packets are sent. `answers` is given the second and the echo's size.
    fn mtus(host: usize, seconds: u64, answers: impl Fn(u64, usize) -> bool) -> Vec<usize> {
        let mut search = MtuSearch::new(host);
        let second = |second| {
            let now = Time::ZERO + Duration::from_secs(second);
            for number in [2 * second, 2 * second + 1] {
                let bytes = search.note_echo(now, number, search.mtu(), false);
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
        for (host, path, fits_after_s) in [(9000, 1500, 4), (9000, 4470, 4), (9000, 1400, 8), (1500, 1492, 4)]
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
        assert_eq!(mtus(9000, 99, |_, _| false), [9000; 99]);
        assert_eq!(mtus(9000, 99, |second, bytes| bytes < 200 || second % 4 == 3), [9000; 99]);
    }

    #[test]
    fn what_the_host_forgets_is_kept_until_a_probe_gets_through() {
        let mut search = MtuSearch::new(1500);
        search.note_host(9000, false);
        assert_eq!((search.note_echo(Time::ZERO, 1, 0, false), search.mtu()), (Some(9000), 1500));
        search.note_answer(1);
        assert_eq!(search.mtu(), 9000);
    }
}
