//! How many instances a tier should have: target tracking, with a forecast. Pure.
//!
//! It aims at `target_busy`, and grows once the load is well over that: to what the load of a few seconds
//! hence will need. It shrinks once fewer instances would have done for all of `shrink_after`. The gap between
//! the two keeps it from flapping. The forecast never sets it off, because noise often looks like a trend.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use ferry_wire::config::Autoscale;
use ferry_wire::{SlotId, Time};

pub const READ_EVERY: Duration = Duration::from_millis(250);
/// Every worker reports in this time, so readings this far apart share no report.
const APART: Duration = Duration::from_millis(500);
/// How far ahead to look: the age of the readings, the time that an operation takes, and some to spare.
const HORIZON: Duration = Duration::from_secs(4);
/// A rise of less than this share from one report to the next is noise, or slow enough to follow.
const NOISE: f64 = 0.02;
/// One report alone can raise the load by this factor at most: it may be a backlog, let go at once.
const UNCONFIRMED: f64 = 1.15;
/// How far over `target_busy` a tier may be.
const TOLERANCE: f64 = 1.1;

/// In instances that are full.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub busy: f64,
    pub flows: f64,
    /// Those of the `flows` that belong to the largest VIP with no `max_flows`.
    pub vip: f64,
    /// For hot slots, which are not in `busy`.
    pub dedicated: f64,
}

impl Demand {
    fn load(&self) -> f64 {
        self.busy.max(self.flows).max(self.room_for_vip())
    }

    /// With less room, that VIP would be at its default share: half of what is free, and an eighth of the whole at least.
    fn room_for_vip(&self) -> f64 {
        (self.flows + 2.0 * self.vip).min(8.0 * self.vip)
    }

    /// How many instances it takes for none to be fuller than `share`, at this `load`.
    fn instances(&self, load: f64, share: f64) -> u16 {
        (self.dedicated + load / share).ceil() as u16
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// By this share of itself a second.
    High {
        rising: f64,
    },
    Low,
    Least,
}

#[derive(Default)]
pub struct Sizing {
    /// The last few, the newest first.
    readings: VecDeque<(Time, Demand)>,
    /// Since when fewer instances would have done, and how many.
    surplus: Option<(Time, u16)>,
    /// When it last grew, and for what load.
    grown: Option<(Time, f64)>,
}

impl Sizing {
    pub fn note(&mut self, now: Time, demand: Demand) {
        if self.readings.front().is_some_and(|&(last, _)| now - last > APART * 2) {
            *self = Self::default();
        }
        self.readings.retain(|&(at, _)| now - at < APART * 5);
        self.readings.push_front((now, demand));
    }

    pub fn put_off_shrinking(&mut self) {
        self.surplus = None;
    }

    /// The size to go to from `size` after the last reading, if it is another.
    pub fn decide(&mut self, size: u16, config: &Autoscale) -> Option<(u16, Cause)> {
        let decision = match size < config.min {
            true => Some((config.min, Cause::Least)),
            false => self.grow(size, config).or_else(|| self.shrink(size, config)),
        };
        decision.inspect(|_| self.surplus = None)
    }

    fn grow(&mut self, size: u16, config: &Autoscale) -> Option<(u16, Cause)> {
        let (&(now, demand), (level, rising)) = (self.readings.front()?, self.level_and_trend()?);
        // Noise can hide a trend from one report to the next, but not from one growth to the next.
        let lasting = self.grown.filter(|&(at, _)| now - at >= APART * 4);
        let lasting = lasting.map_or(0.0, |(at, then)| (1.0 - then / level) / (now - at).as_secs_f64());
        let rising = rising.max(lasting);
        let forecast = level * (1.0 + rising * HORIZON.as_secs_f64()).min(2.0);
        let needed = demand.instances(forecast, config.target_busy).min(config.max);
        (demand.instances(level, upper_bound(config)) > size && needed > size).then(|| {
            self.grown = Some((now, level));
            (needed, Cause::High { rising })
        })
    }

    /// By half at most, since a mistake this way sheds packets.
    fn shrink(&mut self, size: u16, config: &Autoscale) -> Option<(u16, Cause)> {
        let (&(now, demand), (level, _)) = (self.readings.front()?, self.level_and_trend()?);
        let needed = demand.instances(level, config.target_busy).max(config.min).min(config.max);
        let (since, most) = self.surplus.map_or((now, needed), |(since, most)| (since, most.max(needed)));
        self.surplus = (most < size).then_some((since, most));
        (most < size && now - since >= config.shrink_after).then(|| (most.max(size.div_ceil(2)), Cause::Low))
    }

    /// The load, and the share by which it rises each second. Only a rise that three reports running have
    /// kept up is a trend: a step shows in two.
    fn level_and_trend(&self) -> Option<(f64, f64)> {
        let level = self.load_before(0)?.min(self.load_before(1)? * UNCONFIRMED);
        let rise = |report| Some(self.load_before(report)? - self.load_before(report + 1)?);
        let rise = (0..3).map(|report| rise(report).unwrap_or(0.0)).fold(f64::INFINITY, f64::min);
        Some((level, if rise > level * NOISE { rise / level / APART.as_secs_f64() } else { 0.0 }))
    }

    fn load_before(&self, reports: u32) -> Option<f64> {
        let &(now, _) = self.readings.front()?;
        let old_enough = self.readings.iter().find(|&&(at, _)| now - at >= APART * reports);
        old_enough.map(|(_, demand)| demand.load())
    }
}

/// The most that a worker is left with.
pub fn upper_bound(config: &Autoscale) -> f64 {
    config.target_busy * TOLERANCE
}

impl Cause {
    pub fn in_words(
        self,
        demand: &Demand,
        hot: &[(SlotId, f64)],
        serving: u16,
        config: &Autoscale,
    ) -> String {
        let shared = (f64::from(serving) - demand.dedicated).max(1.0);
        let mut state = match demand.busy / shared {
            _ if demand.room_for_vip() > demand.flows.max(demand.busy) => {
                format!(
                    "a VIP needs {} of the tables for its default share",
                    percent(demand.room_for_vip() / shared)
                )
            }
            _ if demand.flows > demand.busy => format!("tables are {} full", percent(demand.flows / shared)),
            busy @ 1.0.. => format!("workers are offered {} of what they can carry", percent(busy)),
            busy => format!("workers are {} busy", percent(busy)),
        };
        if let [(slot, busy), ref others @ ..] = *hot {
            let more =
                if others.is_empty() { String::new() } else { format!(" (one of {} hot slots)", hot.len()) };
            state =
                format!("slot {slot} alone takes {} of a worker{more}, and the other {state}", percent(busy));
        }
        match self {
            Self::High { rising: 0.0 } => state,
            Self::High { rising } => format!("{state}, and load rises by {} a second", percent(rising)),
            Self::Low => format!("{state}, and fewer would have done for {}", humanised(config.shrink_after)),
            Self::Least => format!("the minimum is {}", config.min),
        }
    }
}

fn humanised(span: Duration) -> String {
    match span.as_secs() {
        seconds @ 120.. => format!("{} minutes", seconds / 60),
        _ => format!("{span:?}"),
    }
}

pub fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}
