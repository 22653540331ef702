//! What a switch tells workers of the packets that it has not carried, so that no flow [seems idle](crate::age::continuity) for that.

use ferry_wire::Time;
use ferry_wire::datagram::Dropped;

use crate::timing::Timing;

#[derive(Default)]
pub struct Drops {
    /// The latest of packets that may have been for any worker,
    of_all: Dropped,
    /// the latest on each link,
    by_link: Vec<Dropped>,
    /// and the latest of those.
    of_any_link: Dropped,
    /// While it is ready: since when it has been, without standing still, and when the router first showed that it knows.
    ready: Option<(Time, Option<Time>)>,
}

impl Drops {
    /// Packets that came from `since` until now may have been dropped.
    pub fn note(&mut self, now: Time, since: Time) {
        self.of_all = Dropped { since, at: now };
    }

    /// The same for one link, whose `oldest` packet has waited since then.
    pub fn note_on_link(&mut self, now: Time, link: u16, oldest: Time) {
        self.by_link.resize(self.by_link.len().max(usize::from(link) + 1), Dropped::default());
        self.of_any_link = Dropped { since: oldest.min(now), at: now };
        self.by_link[usize::from(link)] = self.of_any_link;
    }

    pub fn on(&self, link: Option<u16>) -> Dropped {
        self.or_of_all(link.and_then(|link| self.by_link.get(usize::from(link))).copied().unwrap_or_default())
    }

    pub fn on_any_link(&self) -> Dropped {
        self.or_of_all(self.of_any_link)
    }

    fn or_of_all(&self, dropped: Dropped) -> Dropped {
        std::cmp::max_by_key(dropped, self.of_all, |it| it.at)
    }

    pub fn note_readiness(&mut self, now: Time, is_ready: bool) {
        self.ready = is_ready.then(|| self.ready.unwrap_or((now, None)));
    }

    /// It may have failed its health checks until now.
    pub fn note_stall(&mut self, now: Time) {
        self.ready = self.ready.map(|_| (now, None));
    }

    pub fn note_arrival(&mut self, at: Time) {
        if let Some((since, used_since @ None)) = &mut self.ready
            && at > *since
        {
            *used_since = Some(at);
        }
    }

    /// Since when it has been ready, and in use. A router that has nothing to send has as long to take up a route as to leave one.
    pub fn ready_and_used_since(&self, now: Time, timing: &Timing) -> (Time, Option<Time>) {
        let (ready_since, used_since) = self.ready.unwrap_or((now, None));
        (ready_since, used_since.or(Some(ready_since + timing.router_leaves_within).filter(|&at| at <= now)))
    }
}
