//! Heavy senders are shed before light ones, whatever else happens to their link. The checker judges that as a run ends.

use std::collections::BTreeSet;

use ferry_sim::{Detail, Transcript};

use super::*;

const CLIENT: usize = 0;

/// One client in slot 1 that sends two thirds of all packets, and forty in slot 0.
struct Senders {
    heavy: usize,
    light: Vec<usize>,
}

impl Senders {
    fn open(script: &mut Script) -> Self {
        let mut open = |slot| script.wait(ms(10)).world.traffic.open(SlotId(slot), true, false);
        Self { heavy: open(1), light: (0..40).map(|_| open(0)).collect() }
    }

    /// Together they offer this many times what a worker carries, through one switch.
    fn send(&self, script: &mut Script, load: f64, span: Duration) {
        let turns = self.light.iter().flat_map(|&light| [self.heavy, self.heavy, light]).cycle();
        for flow in turns.take((span.as_secs_f64() * CARRIES * load) as usize) {
            script.world.traffic.talk_through(flow, CLIENT, SwitchId(0));
            script.wait(Duration::from_secs_f64(1.0 / (CARRIES * load)));
        }
    }
}

fn share_lost_of_slot_0(transcript: &Transcript) -> f64 {
    let stamps = |words: &[&str]| {
        let lines = transcript.lines.iter().filter(|(_, line)| words.iter().all(|word| line.contains(word)));
        BTreeSet::from_iter(lines.filter_map(|(_, line)| line.split("stamp: ").nth(1)?.split(',').next()))
    };
    let read = stamps(&[" reads ", "SlotId(0)"]);
    read.difference(&stamps(&["sent Passed"])).count() as f64 / read.len() as f64
}

/// At some of these loads the usual deadlines fill over half of the store, and the short ones less.
#[test]
fn light_senders_are_spared_though_the_store_is_about_half_full() {
    for load in [1.2, 1.3, 1.4, 1.5, 1.6] {
        let mut setup = Setup { packet_cost: us(100), ..Setup::plain(2) };
        setup.config.limits.switch_store = ByteSize::kib(160);
        let mut script = Script::silent(setup, 0);
        let senders = Senders::open(&mut script);
        script.wait(ms(100)).world.transcript = Transcript::new(Detail::Packets);
        senders.send(&mut script, load, s(1));
        let lost = share_lost_of_slot_0(&script.wait(ms(300)).world.transcript);
        assert!(script.shed() > 0 && lost < 0.05, "light senders lost {lost} at {load}");
        script.finish();
    }
}

/// The light senders alone overload the source, and the heavy one's packets wait on the dead destination's link.
#[test]
fn a_heavy_sender_whose_slot_is_parked_takes_no_time_from_the_light_ones() {
    let mut script = Script::silent(Setup { packet_cost: us(100), ..Setup::plain(2) }, 0);
    let senders = Senders::open(&mut script);
    script.world.evens_loads = true;
    script.wait(ms(600)).at(Cue::Released, B, Harm::Crash, FOR_GOOD).at(
        Cue::Released,
        Site::Log,
        Harm::Freeze,
        s(3),
    );
    senders.send(script.grow(), 0.1, ms(1500));
    assert_eq!([0, 1].map(|slot| script.servers(slot)), [vec![A], vec![]]);
    let at_source =
        |script: &Script| ["packets_total", "forwarded_packets_total"].map(|name| script.counter(A, name));
    let [processed, forwarded] = at_source(&script);
    senders.send(&mut script, 6.0, s(1));
    let [processed_by_now, forwarded_by_now] = at_source(&script);
    assert!(forwarded > 0 && forwarded_by_now == forwarded, "the slot is not parked");
    assert!((processed_by_now - processed) as f64 > 0.98 * CARRIES && script.shed() > 5000);
    script.wait(s(5)).finish();
}

#[test]
fn light_senders_lose_no_more_as_the_store_passes_half_full() {
    for load in [1.2, 1.3, 1.4, 1.5, 1.6] {
        let [large, small] = [ByteSize::mib(16), ByteSize::kib(160)].map(|store| {
            let mut setup = Setup { packet_cost: us(100), ..Setup::plain(2) };
            setup.config.limits.switch_store = store;
            let mut script = Script::silent(setup, 0);
            let senders = Senders::open(&mut script);
            script.wait(ms(100)).world.transcript = Transcript::new(Detail::Packets);
            senders.send(&mut script, load, s(1));
            share_lost_of_slot_0(&script.wait(ms(300)).world.transcript)
        });
        assert!(
            small <= large + 0.005,
            "light senders lost {small} at {load}, and {large} with a large store"
        );
    }
}
