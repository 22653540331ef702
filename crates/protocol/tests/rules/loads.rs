//! What a worker says that its slots cost it.

use std::time::Duration;

use ferry_protocol::{Machine, Work};
use ferry_wire::Epoch;
use ferry_wire::datagram::{Header, Label, Strain};
use ferry_wire::message::{Message, News, Report};

use crate::tier::*;
use crate::workers::*;

/// A millisecond, of which B spends a hundredth on its core. Returns how busy it then says that its slots keep it.
fn tick(workers: &mut Workers) -> f64 {
    let (began, on_core, none) = (workers.tier.now, Duration::from_micros(10), Duration::ZERO);
    let work = Work { began, ended: began + on_core, on_core, on_moves: none, neighbours: none };
    workers.machine(B).handle_work(work);
    workers.tier.now = began + ms(1);
    workers.renew(A);
    let told = workers.renew(B).messages.into_iter().filter_map(|(.., message)| match message {
        Message::Report(_, Report::Member(_, News::Load(loads))) => Some(loads),
        _ => None,
    });
    told.map(|loads| loads.iter().map(|load| load.busy()).sum()).fold(0.0, f64::max)
}

/// While there are no packets, all of a worker's upkeep looks like the cost of one. The slot comes at any point between
/// two measures.
#[test]
fn traffic_that_begins_in_a_new_slot_is_not_charged_what_an_idle_spell_cost() {
    for phase in (0..500).step_by(25) {
        let mut workers = Workers::new("");
        workers.tier.inherit(B, Epoch(2), &SLOTS[1..]);
        workers.of = workers.tier.a_move(3);
        [A, B].into_iter().for_each(|who| _ = workers.send_table(who));
        (0..500 + phase).for_each(|_| _ = tick(&mut workers));
        workers.release();
        (0..90).for_each(|_| _ = tick(&mut workers));
        let mut most = 0.0;
        for turn in 0..700 {
            let (origin, now, from) = (workers.origin(), workers.tier.now, workers.tier.owner(C).into());
            for place in (1..=5).map(|n| 5 * turn + n) {
                let (label, mut datagram) =
                    (Label { epoch: workers.of.epoch, ..label(SLOT, place) }, Vec::new());
                Header::Forwarded { strain: Strain::None }.write(&mut datagram);
                origin.write_run(&mut datagram, |out| {
                    label.write_entry(out, &packet_from(2000 + place as u16))
                });
                workers.tell_clock(B, origin);
                workers.machine(B).handle_datagram(now, from, &datagram);
            }
            most = tick(&mut workers).max(most);
        }
        assert!(most > 0.0 && most < 0.05, "a worker that is 1% busy says {:.0}%", most * 100.0);
    }
}
