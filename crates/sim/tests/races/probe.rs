#![allow(clippy::all, unused)]
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use ferry_sim::fault::*;
use ferry_sim::{Dice, Setup, ms};
use ferry_wire::api::{Goal, Outcome, Request};
use ferry_wire::{SwitchId};
use super::old_copies::{all_but, copy_all, owners};
use crate::script::*;

fn seeds() -> std::ops::Range<u64> {
    let v = std::env::var("SEEDS").unwrap_or("0..8".into());
    let (a, b) = v.split_once("..").unwrap();
    a.parse().unwrap()..b.parse().unwrap()
}
fn each(name: &str, f: fn(u64)) {
    if std::env::var("FULL").is_err() { std::panic::set_hook(Box::new(|_| {})); }
    let mut bad = 0;
    for seed in seeds() {
        if let Err(e) = catch_unwind(|| f(seed)) {
            bad += 1;
            let s = e.downcast_ref::<String>().cloned().or(e.downcast_ref::<&str>().map(|s| s.to_string())).unwrap_or_default();
            let l: Vec<_> = s.lines().rev().take(2).collect();
            println!("{name} FAIL {seed}: {}", format!("{l:?}").chars().take(500).collect::<String>());
        }
    }
    println!("{name}: {bad} of {:?}", seeds());
}
macro_rules! say { ($($t:tt)*) => { if std::env::var("FULL").is_ok() { println!($($t)*) } } }

#[test]
fn put_back_at_once() {
    for down in [10, 100, 300, 600, 1000] {
      for coords in [true, false] {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1));
        let copies = copy_all(script.now(&[B, C], Harm::Crash, s(5)).wait(ms(4500)));
        let disks = script.world.copy_the_disks();
        assert_eq!(script.now(&[A], cut(&all_but(A)), s(10)).wait(s(10)).servers(0), [B]);
        script.now(&[C], Harm::Crash, FOR_GOOD).now(&[B], cut(&all_but(B)), FOR_GOOD);
        (0..).zip(copies).for_each(|(id, files)| _ = script.restart_with(id, files, ms(down)));
        script.now(&COORDINATORS, Harm::Crash, if coords { ms(down) } else { FOR_GOOD }).world.rewind_the_disks(disks);
        let o = owners(&mut script, s(8));
        println!("down {down} coords {coords}: {o:?}");
      }
    }
}

#[test]
fn original_revivals() {
    for dead in [&[][..], &[C]] { for cut_off in [&[][..], &COORDINATORS] {
        let mut script = Script::silent(Setup::plain(2), 0);
        script.wait(s(1)).now(&[A], cut(cut_off), FOR_GOOD).now(dead, Harm::Crash, FOR_GOOD);
        script.now(&SWITCHES[..2], Harm::Crash, s(6)).now(&CONTROL_PLANE, Harm::Crash, s(3)).wait(s(6));
        let took = (1..1500).map(|step| ms(10) * step).find(|_| script.wait(ms(10)).servers(0) == [A]);
        println!("dead {dead:?} cut {}: {took:?}", cut_off.len());
    }}
}

fn rounds(seed: u64) {
    let mut d = Dice::new(seed ^ 0x7e57);
    let threads = (0..8).map(|_| d.pick(&[1, 1, 2])).collect();
    let mut setup = Setup { threads, socket_datagrams: 4096, reorders: d.percent(50), cuts_outboxes: true, crowd: d.pick(&[0, 0, 300]), ..Setup::plain(2048) };
    setup.config.switches = 26;
    setup.busy_slots.retain(|slot| slot.0 % 64 == 0);
    let mut script = if d.percent(25) { super::tenants::in_format_8(setup) } else { Script::silent(setup, seed) };
    script.world.talking = true;
    if on_rings() { script.world.host_tick = ms([0, 2, 4, 8, 8][seed as usize % 5]); }
    script.wait(s(1)).begin(Goal::Scale(3)).skip(s(2));
    script.begin(Goal::Scale(6)).wait(d.up_to(ms(300)));
    for _ in 0..1 + d.below(2) {
        let lasts = d.spread(ms(20), s(4));
        let everyone: Vec<_> = (0..8).map(worker).chain((0..26).map(switch)).chain(CONTROL_PLANE).collect();
        let harm = d.pick(&[Harm::Crash, Harm::Crash, Harm::Freeze, cut(&everyone), mute(&everyone, STALLS), cut(&COORDINATORS)]);
        let cue = d.pick(&[Cue::Held, Cue::HandingOver, Cue::Confirming, Cue::Released, Cue::TakenOver]);
        let sw = switch(d.below(26) as u16);
        let target = d.pick(&[Target::Source, Target::Destination, Target::BothParties, Target::Leader, Target::Site(sw), Target::Site(Site::Log)]);
        say!("{cue:?} {target:?} {lasts:?} {harm:?}");
        script.world.lay(Ambush { cue, target, harm, lasts });
        script.wait(d.up_to(ms(200)));
        if d.percent(50) { let n = 2 + d.below(5) as u16; say!("scale {n}"); script.begin(Goal::Scale(n)).wait(d.up_to(ms(200))); }
        if d.percent(30) { script.request(Request::Finalize { format: 9, key: None }); }
    }
    script.wait(s(12));
    assert!(script.outcome().is_some(), "{}\nthe scale never ends", script.world.transcript);
    script.end();
}
#[test] fn in_rounds() { each("rounds", rounds) }

/// Everything comes back, so nobody may be needed.
fn restarts(seed: u64) {
    let mut d = Dice::new(seed ^ 0xca11);
    let switches = d.pick(&[1, 2, 3, 3, 4, 5, 7]);
    let mut setup = Setup { threads: vec![d.pick(&[1, 2]), 1, 1], cuts_outboxes: true, reorders: d.percent(50), ..Setup::plain(4) };
    setup.config.switches = switches;
    let old = d.percent(20);
    let mut script = if old { super::tenants::in_format_8(setup) } else { Script::silent(setup, seed) };
    script.world.talking = d.percent(70);
    if on_rings() { script.world.host_tick = ms([0, 2, 4, 8, 8][seed as usize % 5]); }
    say!("switches {switches} old {old}");
    script.wait(s(1));
    for _ in 0..1 + d.below(3) {
        if d.percent(60) { script.begin(Goal::Scale(1 + d.below(3) as u16)).wait(d.up_to(ms(20))); }
        if old && d.percent(60) { script.request(Request::Finalize { format: 9, key: None }).wait(d.up_to(ms(20))); }
        let base = d.spread(ms(100), s(6));
        let (pc, ps, pw) = (d.pick(&[0, 50, 100]), d.pick(&[50, 100, 100]), d.pick(&[0, 0, 40, 100]));
        let mut v = vec![(Site::Log, 100)];
        v.extend(COORDINATORS.map(|it| (it, pc)));
        v.extend((0..switches).map(|it| (switch(it), ps)));
        v.extend([A, B, C].map(|it| (it, pw)));
        for (site, p) in v {
            if d.percent(p) { let l = base + d.up_to(s(2)); say!("{:?} crash {site:?} {l:?}", script.world.now); script.now(&[site], Harm::Crash, l); }
        }
        script.wait(base + d.up_to(s(6)));
    }
    script.wait(s(50));
    let t = &script.world.transcript;
    assert!((0..4).all(|slot| script.servers(slot).len() == 1), "{t}\nnot served");
    assert_eq!(script.awaited_after_a_restart(), None);
    script.begin(Goal::Scale(2)).wait(s(3));
    assert!(script.outcome() == Some(Outcome::Complete), "{}\nno scale", script.world.transcript);
    script.end();
}
#[test] fn after_restarts() { each("restarts", restarts) }
