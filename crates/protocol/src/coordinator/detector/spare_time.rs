//! How much of each crowded host's cores is idle, as its workers say with their requests for leases.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use ferry_wire::Time;

/// A report counts for this long. Each worker makes several in that time.
const COUNTS_FOR: Duration = Duration::from_secs(1);
/// Less time to spare is believed at once, and more over about this long.
const RISES_OVER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct SpareTime {
    /// When each host was last reported on, and its idle share.
    hosts: BTreeMap<IpAddr, (Time, f32)>,
}

impl SpareTime {
    pub fn handle_report(&mut self, now: Time, host: IpAddr, percent: u8) {
        self.hosts.retain(|_, (at, _)| now - *at < COUNTS_FOR);
        let share = f32::from(percent.min(100)) / 100.0;
        let (at, known) = self.hosts.entry(host).or_insert((now, share));
        let weight = (now - *at).div_duration_f32(RISES_OVER).min(1.0);
        (*at, *known) = (now, share.min(*known + weight * (share - *known)));
    }

    /// The hosts that have lately been reported on, with their idle shares.
    pub fn hosts(&self, now: Time) -> impl Iterator<Item = (IpAddr, f32)> {
        let recent = self.hosts.iter().filter(move |(_, (at, _))| now - *at < COUNTS_FOR);
        recent.map(|(&host, &(_, share))| (host, share))
    }
}
