//! How long the news of a move takes to reach the switches. Until then its source forwards their packets.

use std::collections::HashMap;

use ferry_wire::event::Event;
use ferry_wire::{NodeId, SwitchId, Time};

use super::Case;
use super::waits::Waits;
use crate::report::Flips;

pub(super) fn describe(case: &Case) -> Flips {
    let (mut logged, mut on_switches) = (Waits::new(), Waits::new());
    let mut rerouted = HashMap::new();
    for (at, node, event) in &case.recording.trace.events {
        if let (&NodeId::Switch(switch), Event::Rerouted { epochs }) = (node, event) {
            rerouted.extend(epochs.iter().map(|epoch| ((switch, epoch), *at)));
        }
    }
    for (epoch, &released) in &case.timeline.releases {
        let Some(flip) = case.timeline.history.moves.get(epoch).and_then(|it| it.flipped) else { continue };
        logged.add(flip.at - released, 1, released);
        let switches = (0..case.recording.scenario.switches_ever()).map(SwitchId);
        let learned = switches.map(|switch| {
            let by_route = rerouted.get(&(switch, epoch)).copied().unwrap_or(Time::NEVER);
            by_route.min(case.timeline.learned(switch, flip.version))
        });
        learned.filter(|&at| at != Time::NEVER).for_each(|at| on_switches.add(at - released, 1, released));
    }
    Flips { logged: logged.percentiles(), on_switches: on_switches.percentiles() }
}
