//! Logs written by hand, to be read; and a recorder whose disk does not keep up.

mod files;
mod model;
mod restores;
mod spool;
mod waiting;

use std::fs;
use std::io::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use ferry_flows::PortNote;
use ferry_wire::Time;
use ferry_wire::event::Event;
use ferry_wire::packet::Protocol;
use ferry_wire::survey::Ends;
use ferry_wire::{Epoch, Identity, SlotId};
use flate2::Compression;
use flate2::write::GzEncoder;

use super::chain::Chain;
use super::entry::Forward;
use super::scribe::Scribe;
use super::*;

const PORT: &str = "203.0.113.1:2000";
const SLOT: SlotId = SlotId(0);

fn flow(client: u8) -> Ends {
    let [client, server, mapping] =
        [&format!("10.0.0.{client}:1"), "192.0.2.1:53", PORT].map(|end| end.parse().unwrap());
    Ends { protocol: Protocol::Udp, client, server, mapping, tenant: None, from_backend: false }
}

fn opened(client: u8) -> Entry {
    Entry::Opened { slot: SLOT, flow: flow(client) }
}

fn freed(client: u8) -> Entry {
    Entry::Freed { slot: SLOT, flow: flow(client), cause: None }
}

fn took(epoch: u32, inherited: bool) -> Entry {
    Entry::Took { identity: Identity::default(), epoch: Epoch(epoch), slots: vec![SLOT], inherited }
}

fn released(epoch: u32) -> Entry {
    Entry::Released { identity: Identity::default(), epoch: Epoch(epoch), slots: vec![SLOT] }
}

fn has(slots: &[SlotId], lost: u64) -> Entry {
    Entry::Has {
        identity: Some(Identity::default()),
        slots: slots.into(),
        of: 1,
        lost,
        precedes_packets: true,
    }
}

fn second(seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

fn lines(entries: &[(u64, Entry)]) -> Vec<Line> {
    let line = |(at, entry): &(u64, Entry)| Line { time: second(*at), entry: entry.clone() };
    [(0, has(&[], 0))].iter().chain(entries).map(line).collect()
}

fn file(entries: &[(u64, Entry)]) -> String {
    let (mut chain, mut text) = (Chain::default(), Vec::new());
    lines(entries).iter().for_each(|line| chain.write(line, &mut text));
    String::from_utf8(text).unwrap()
}

/// What is recovered of a dead worker whose last line had this time.
fn died(at: u64) -> String {
    file(&[(at, Entry::Died)])
}

/// With the reader's word that every clock was right.
fn ask(files: &[&String], at: u64) -> String {
    ask_assuming(Some(Duration::ZERO), files, at)
}

/// The verdict at a time, as "client from..until ending, gaps".
fn ask_assuming(clock_error: Option<Duration>, files: &[&String], at: u64) -> String {
    let dir = tempfile::tempdir().unwrap();
    for (number, text) in files.iter().enumerate() {
        fs::write(dir.path().join(format!("{number}.{EXTENSION}")), text).unwrap();
    }
    let Verdict { holding, dead, gaps, .. } = History::read(dir.path(), PORT.parse().unwrap(), clock_error)
        .unwrap()
        .during(Window::instant(second(at)));
    let show = |time: SystemTime| time.duration_since(second(0)).unwrap().as_secs().to_string();
    let holding = holding.map_or("nobody".into(), |Holding { flow, from, until, ending }| {
        let [from, until] = [from, until].map(|time| time.map(show).unwrap_or_default());
        format!("{} {from}..{until} {ending:?}", last_byte(flow.client))
    });
    let holding = dead.iter().fold(holding, |all, dead| format!("{all} or {}", last_byte(dead.flow.client)));
    gaps.iter().fold(holding, |all, gap| format!("{all}, gap {}..{}", show(gap.from), show(gap.until)))
}

#[test]
fn an_epoch_that_comes_again_in_another_history_bridges_no_gap() {
    let source = file(&[(1, took(1, true)), (10, opened(1)), (20, released(2))]);
    let identity = Identity::at_founding(7);
    let later = Entry::Took { identity, epoch: Epoch(2), slots: vec![SLOT], inherited: false };
    assert!(ask(&[&source, &file(&[(90, later), (99, Entry::Alive)])], 50).ends_with("gap 20..50"));
}

/// Its last packets may wait for a slow link, and leave when another flow has the port.
#[test]
fn a_flow_that_was_killed_is_named_too_while_its_packets_may_still_leave() {
    let killed = Entry::Freed { slot: SLOT, flow: flow(1), cause: Some(ferry_wire::survey::Cause::Killed) };
    let log = file(&[(1, took(1, true)), (10, opened(1)), (20, killed), (25, opened(2)), (99, Entry::Alive)]);
    let answers = [19, 22, 30, 31].map(|at| ask(&[&log], at));
    assert_eq!(answers, ["1 10..20 Freed", "nobody or 1", "2 25.. Unknown or 1", "2 25.. Unknown"]);
}

#[test]
fn a_port_is_followed_through_a_move_unless_a_log_is_missing() {
    let source = file(&[(1, took(1, true)), (10, opened(1)), (20, released(2)), (99, Entry::Alive)]);
    let destination = file(&[(22, took(2, false)), (30, freed(1)), (40, opened(2)), (50, Entry::Alive)]);
    let both = [&source, &destination];
    assert_eq!(ask(&both, 5), "nobody");
    assert_eq!(ask(&both, 21), "1 10..30 Freed");
    assert_eq!(ask(&both, 25), "1 10..30 Freed");
    assert_eq!(ask(&both, 35), "nobody");
    assert_eq!(ask(&both, 45), "2 40.. Unknown");
    assert_eq!(ask(&both, 60), "2 40.. Unknown, gap 50..60");
    assert_eq!(ask(&[&source], 45), "1 10.. Unknown, gap 20..45");
    assert_eq!(ask(&[&destination], 25), "1 ..30 Freed, gap 0..22");
    assert_eq!(ask(&[&file(&[(99, Entry::Alive)])], 25), "nobody, gap 0..25");
}

#[test]
fn a_death_ends_a_holding_and_what_was_not_written_is_a_gap() {
    let whole = file(&[(1, took(1, true)), (10, opened(1)), (20, Entry::Alive)]);
    let dead = whole.clone() + r#"{"time":"19"#;
    let successor = file(&[(25, took(2, true)), (40, opened(2)), (99, Entry::Alive)]);
    assert_eq!(ask(&[&dead, &successor], 15), "1 10..25 OwnerDied");
    assert_eq!(ask(&[&dead, &successor], 23), "1 10..25 OwnerDied, gap 20..23");
    assert_eq!(ask(&[&dead, &successor], 30), "nobody or 1, gap 20..25");
    assert_eq!(ask(&[&whole, &died(20), &successor], 30), "nobody or 1");

    let frozen = file(&[(1, took(1, true)), (10, opened(1)), (50, freed(1)), (50, has(&[], 0))]);
    assert_eq!(ask(&[&frozen, &successor], 60), "2 40.. Unknown or 1");
}

#[test]
fn a_dead_owners_flow_is_named_too_for_two_minutes_or_until_that_owner_has_woken() {
    let successor = file(&[(25, took(2, true)), (26, opened(2)), (999, Entry::Alive)]);
    let turns = [
        (1, &[leased(20), inherited(1)][..], None),
        (10, &[], note(10, true)),
        (500, &[Event::Fenced], None),
    ];
    let (killed, frozen) = (recorded(&turns[..2]), recorded(&turns));
    for (owner, last) in [(&killed, 144), (&frozen, 500)] {
        assert_eq!(ask(&[owner, &died(10), &successor], last), "2 26.. Unknown or 1");
        assert_eq!(ask(&[owner, &successor], last + 1), "2 26.. Unknown");
    }
}

#[test]
fn lost_entries_and_damage_are_gaps() {
    let entries = |lost| {
        file(&[
            (1, took(1, true)),
            (10, opened(1)),
            (20, Entry::Alive),
            (30, has(&[SLOT], lost)),
            (99, Entry::Alive),
        ])
    };
    assert_eq!(ask(&[&entries(0)], 40), "1 10.. Unknown");
    assert_eq!(ask(&[&entries(3)], 40), "1 10.. Unknown, gap 20..30");
    assert_eq!(ask(&[&entries(0).replacen("alive\"}", "\0\0\0}}", 1)], 40), "1 10.. Unknown, gap 10..30");
}

fn two_holders() -> Vec<(u64, Entry)> {
    let alive = (99, Entry::Alive);
    vec![(1, took(1, true)), (10, opened(1)), (30, freed(1)), (40, opened(2)), (60, has(&[SLOT], 0)), alive]
}

#[test]
fn no_wrong_bit_and_no_missing_line_makes_an_answer_certain_and_wrong() {
    let whole = file(&two_holders());
    let without = |gone: usize| {
        let kept = whole.split_inclusive('\n').enumerate().filter(|&(number, _)| number != gone);
        kept.map(|(_, line)| line).collect()
    };
    let flipped = |at: usize| {
        let mut bytes = whole.clone().into_bytes();
        bytes[at] ^= 1;
        String::from_utf8(bytes).unwrap()
    };
    let other = file(&[]);
    for damaged in (0..whole.lines().count()).map(without).chain((0..whole.len()).map(flipped)) {
        for (at, holder) in [(5, "nobody"), (20, "1 10.."), (35, "nobody"), (70, "2 40..")] {
            let said = ask(&[&damaged, &other], at);
            assert!(said.starts_with(holder) || said.contains("gap"), "at {at}, {said}, from\n{damaged}");
        }
    }
}

fn without_sums(entries: &[(u64, Entry)]) -> String {
    lines(entries).iter().map(|line| serde_json::to_string(line).unwrap() + "\n").collect()
}

#[test]
fn a_changed_digit_in_a_file_from_before_there_were_sums_is_noticed() {
    let said = ask(&[&without_sums(&two_holders()).replace("10.0.0.2:", "10.0.0.3:")], 70);
    assert!(
        !said.starts_with('3') || said.contains("gap"),
        "a changed digit in a file with no sums is believed"
    );
}

#[test]
fn a_file_from_before_there_were_sums_is_read_and_is_never_certain() {
    let old = without_sums(&two_holders());
    let said = ["1 10..30 Freed, gap 0..20", "nobody, gap 0..35", "2 40.. Unknown, gap 0..70"];
    assert_eq!([20, 35, 70].map(|at| ask(&[&old], at)), said);
    assert_eq!(ask(&[&old.replacen("freed", "\0\0\0", 1)], 35), "1 10.. Unknown, gap 0..35");
    let newer = file(&[(99, has(&[SLOT], 0)), (110, freed(2)), (120, opened(3)), (200, Entry::Alive)]);
    assert_eq!(
        [105, 130].map(|at| ask(&[&old, &newer], at)),
        ["2 40..110 Freed, gap 0..99", "3 120.. Unknown"]
    );
}

/// What a scribe writes of each entry, at a true time at which its wall clock is so many seconds ahead.
fn scribed(entries: &[(u64, i64, Entry)]) -> String {
    let dir = tempfile::tempdir().unwrap();
    let mut scribe = Scribe::new(dir.path(), Arc::default()).unwrap();
    scribe.clocks = (second(entries[0].1.unsigned_abs()), at(0));
    for (now, ahead, entry) in entries {
        scribe.write((second(now.strict_add_signed(*ahead)), at(*now)), at(*now), entry.clone());
    }
    scribe.flush(false);
    fs::read_to_string(fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path()).unwrap()
}

#[test]
fn a_step_of_the_clock_is_a_gap_and_the_times_after_it_are_kept() {
    let log = scribed(&[
        (1, 0, has(&[SLOT], 0)),
        (10, 0, opened(1)),
        (19, 0, Entry::Alive),
        (20, 100, Entry::Alive),
        (21, 0, Entry::Alive),
        (30, 0, freed(1)),
        (40, 0, opened(2)),
        (200, 0, freed(2)),
        (300, 0, Entry::Alive),
    ]);
    assert_eq!(ask(&[&log], 35), "nobody, gap 20..35");
    assert_eq!(ask(&[&log], 45), "2 40..200 Freed, gap 20..45");
    assert_eq!([15, 250].map(|at| ask(&[&log], at)), ["1 10..30 Freed", "nobody"]);
}

#[test]
fn nothing_is_certain_between_a_step_and_the_one_that_undoes_it() {
    let log = scribed(&[
        (1, 0, has(&[], 0)),
        (20, 10, took(1, true)),
        (50, 10, opened(1)),
        (60, 10, freed(1)),
        (100, 0, Entry::Alive),
    ]);
    assert_eq!(ask(&[&log], 55), "nobody, gap 20..55");
    assert_eq!(ask(&[&log], 65), "1 60..70 Freed, gap 20..65");
}

/// The clock is 10 s behind until second 300, and is vouched for all along. At second 55 the flow truly had the port.
#[test]
fn a_step_shows_that_the_clock_was_wrong_before_it() {
    let first =
        [(0, clock(Some(0))), (1, took(1, true)), (40, opened(1)), (50, freed(1)), (100, has(&[SLOT], 0))];
    let next = [(100, clock(Some(0))), (100, has(&[SLOT], 0)), (290, Entry::Alive)];
    let step = [(300, Entry::Stepped { from: second(290) }), (999, Entry::Alive)];
    let ask = |next: &[_], at| ask_assuming(None, &[&file(&first), &file(next)], at);
    assert_eq!(ask(&next, 55), "nobody");
    let stepped = [&next[..], &step].concat();
    assert_eq!([55, 70].map(|at| ask(&stepped, at)), ["nobody, gap 44..65", "nobody"]);
}

/// The owner's clock is 30 s ahead from the start. At second 50 the port was truly the second client's.
fn doubt_a_clock_that_was_wrong_all_along(clock_of_another_host: Entry) {
    let entries = two_holders().into_iter().map(|(at, entry)| (at, 30, entry));
    let log = scribed(&Vec::from_iter([(0, 30, has(&[], 0))].into_iter().chain(entries)));
    let said = ask_assuming(None, &[&log, &file(&[(0, clock_of_another_host)])], 50);
    assert!(
        said.starts_with('2') || said.contains("gap"),
        "a clock that was wrong all along is believed: {said}"
    );
}

#[test]
fn nothing_is_certain_by_a_clock_that_alone_has_no_time_service() {
    doubt_a_clock_that_was_wrong_all_along(clock(Some(1)));
}

#[test]
fn nothing_is_certain_by_a_clock_that_was_wrong_all_along() {
    doubt_a_clock_that_was_wrong_all_along(clock(None));
}

#[test]
fn an_answer_by_clocks_that_have_no_time_service_says_so() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(format!("0.{EXTENSION}")), file(&two_holders())).unwrap();
    let verdict =
        History::read(dir.path(), PORT.parse().unwrap(), None).unwrap().during(Window::instant(second(20)));
    assert!(!verdict.gaps.is_empty() && verdict.doubts == [Doubt::UnknownClock].into());
}

/// The destination started at second 15, and its clock is 30 s ahead. The port was truly free from second 25.
#[test]
fn a_move_to_a_host_with_no_time_service_vouches_for_no_time_before_its_log() {
    let source = file(&[(0, clock(Some(0))), (1, took(1, true)), (10, opened(1)), (20, released(2))]);
    let entries = [(15, has(&[], 0)), (20, took(2, false)), (25, freed(1)), (99, Entry::Alive)];
    let destination = scribed(&entries.map(|(at, entry)| (at, 30, entry)));
    let said = [15, 40].map(|at| ask_assuming(None, &[&source, &destination], at));
    assert_eq!(said, ["1 10..55 Freed", "1 10..55 Freed, gap 20..40"]);
}

/// As for a question that was timed by the owner's own clock.
#[test]
fn the_readers_word_for_the_clocks_takes_the_place_of_a_time_services() {
    let log = file(&[&[(0, clock(Some(3)))][..], &two_holders()].concat());
    assert_eq!(ask_assuming(Some(Duration::ZERO), &[&log], 28), "1 10..30 Freed");
}

fn clock(error_s: Option<u64>) -> Entry {
    Entry::Clock { error: error_s.map(Duration::from_secs) }
}

#[test]
fn an_answer_is_certain_only_if_it_holds_however_wrong_the_clock_may_have_been() {
    let entries = |error_s| file(&[&[(0, clock(error_s))][..], &two_holders()].concat());
    for (log, assumed) in [(entries(Some(3)), None), (entries(None), Some(Duration::from_secs(3)))] {
        let said = [20, 28, 32, 35, 70, 98].map(|at| ask_assuming(assumed, &[&log], at));
        let unsure = ["1 10..30 Freed, gap 25..31", "nobody, gap 29..35", "2 40.. Unknown, gap 99..101"];
        let sure = ["1 10..30 Freed", "nobody", "2 40.. Unknown"];
        assert_eq!(said, [sure[0], unsure[0], unsure[1], sure[1], sure[2], unsure[2]]);
    }
}

/// The destination's clock is behind the source's, so the flow seems to end before it begins.
#[test]
fn what_two_hosts_wrote_within_their_clocks_errors_has_no_certain_order() {
    let source = file(&[(0, clock(Some(3))), (1, took(1, true)), (22, opened(1)), (23, released(2))]);
    let destination = file(&[(0, clock(Some(3))), (18, took(2, false)), (20, freed(1)), (99, Entry::Alive)]);
    assert_eq!(ask_assuming(None, &[&source, &destination], 50), "1 22.. Unknown, gap 18..24");
}

#[test]
fn a_scribe_says_how_wrong_its_clock_may_be_and_when_it_no_longer_knows() {
    let dir = tempfile::tempdir().unwrap();
    let mut scribe = Scribe::new(dir.path(), Arc::default()).unwrap();
    scribe.clocks = (second(0), at(0));
    for (now, entry) in [(0, has(&[], 0))].into_iter().chain(two_holders()) {
        scribe.vouch((now < 60).then_some(Duration::from_millis(20)));
        scribe.write((second(now), at(now)), at(now), entry);
    }
    scribe.flush(false);
    let log = fs::read_to_string(fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path()).unwrap();
    assert_eq!(
        [20, 70].map(|at| ask_assuming(None, &[&log], at)),
        ["1 10..30 Freed", "2 40.. Unknown, gap 40..70"]
    );
}

/// A worker of a tier that was founded over a lost one. It has eight slots where that had one.
fn of_second_tier(at: u64, epoch: u32, slots: &[u32]) -> [(u64, Entry); 2] {
    let (identity, slots) = (Identity::at_founding(7), Vec::from_iter(slots.iter().copied().map(SlotId)));
    let took = Entry::Took { identity, epoch: Epoch(epoch), slots: slots.clone(), inherited: true };
    [
        (at, Entry::Has { identity: None, slots: Vec::new(), of: 8, lost: 0, precedes_packets: true }),
        (at, took),
    ]
}

/// The port is now in slot 5, and its flow dies with its owner.
#[test]
fn a_port_that_has_changed_its_slot_is_not_vouched_for_by_the_old_one() {
    let old_tier = file(&[(1, took(1, true)), (10, opened(1)), (50, Entry::Alive)]);
    let opened = (110, Entry::Opened { slot: SlotId(5), flow: flow(2) });
    let killed = file(&[&of_second_tier(100, 2, &[4, 5, 6, 7])[..], &[opened, (120, Entry::Alive)]].concat());
    let [_, inherits] = of_second_tier(123, 3, &[4, 5, 6, 7]);
    let successor =
        file(&[&of_second_tier(100, 2, &[0, 1, 2, 3])[..], &[inherits, (900, Entry::Alive)]].concat());
    // The order in which a folder lists its files is not ours to choose.
    assert_eq!(ask(&[&old_tier, &killed, &successor], 500), "nobody");
    assert_eq!(ask(&[&killed, &old_tier, &successor], 500), "nobody");
    // Nor does the old slot speak for the new one if no line names that.
    assert_eq!(ask(&[&old_tier, &successor], 115), "nobody or 1, gap 10..115");
}

#[test]
fn a_holder_is_not_certain_once_another_flow_has_freed_its_port() {
    let first_hour = file(&[(1, took(1, true)), (10, opened(1)), (20, has(&[SLOT], 0))]);
    let third_hour = file(&[(40, has(&[SLOT], 0)), (50, freed(2)), (99, Entry::Alive)]);
    assert_eq!(ask(&[&first_hour, &third_hour], 60), "1 10.. Unknown, gap 20..40");
}

/// The clients that are named for a window, the likeliest first, and whether that is certain.
fn candidates(clock_error: Option<Duration>, log: &str, from: u64, until: u64) -> (Vec<u8>, bool) {
    let dir = tempfile::tempdir().unwrap();
    let mut packed =
        GzEncoder::new(fs::File::create(dir.path().join("0.jsonl.gz")).unwrap(), Compression::fast());
    packed.write_all(log.as_bytes()).unwrap();
    packed.finish().unwrap();
    let history = History::read(dir.path(), PORT.parse().unwrap(), clock_error).unwrap();
    let verdict = history.during(Window { from: second(from), until: second(until) });
    (verdict.candidates.iter().map(|it| last_byte(it.flow.client)).collect(), verdict.is_certain())
}

#[test]
fn every_flow_of_a_window_is_named_and_only_a_single_one_is_certain() {
    let ask = |from, until| candidates(Some(Duration::ZERO), &file(&two_holders()), from, until);
    assert_eq!([ask(5, 11), ask(29, 39), ask(5, 35)], [(); 3].map(|()| (vec![1], true)));
    assert_eq!([ask(2, 9), ask(30, 39)], [(); 2].map(|()| (vec![], true)));
    assert_eq!([ask(20, 41), ask(29, 50)], [(vec![1, 2], false), (vec![2, 1], false)]);
}

#[test]
fn a_flow_that_opens_in_the_window_needs_no_logs_from_before_it() {
    let hour = file(&[(35, has(&[SLOT], 0)), (40, opened(2)), (99, Entry::Alive)]);
    assert_eq!(candidates(Some(Duration::ZERO), &hour, 39, 41), (vec![2], true));
    assert_eq!(candidates(Some(Duration::ZERO), &hour, 34, 41), (vec![2], false));
}

#[test]
fn a_flow_that_is_within_the_clocks_error_of_the_window_is_a_candidate() {
    let ask = |from, until| candidates(Some(Duration::from_secs(3)), &file(&two_holders()), from, until);
    assert_eq!(
        [ask(32, 33), ask(32, 38), ask(39, 50)],
        [(vec![1], false), (vec![2, 1], false), (vec![2], true)]
    );
}

#[test]
fn with_no_time_service_the_nearest_flows_are_named() {
    assert_eq!(candidates(None, &file(&two_holders()), 37, 38), (vec![2], false));
}

#[test]
fn a_time_service_that_claims_no_error_is_not_believed() {
    let log = file(&[&[(0, clock(Some(0)))][..], &two_holders()].concat());
    assert_eq!(candidates(None, &log, 30, 30), (vec![1], false));
}

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

/// The file of a worker that has a turn at each of these times, with these events and notes.
fn recorded(turns: &[(u64, &[Event], Option<PortNote>)]) -> String {
    let (queue, entries) = mpsc::sync_channel(100);
    let mut recorder = Recorder::new(queue, Arc::default());
    recorder.precedes_packets = true;
    for &(now, events, note) in turns {
        let events: Vec<_> = events.iter().map(|event| (at(now), event.clone())).collect();
        recorder.record(at(now), &events, note.into_iter(), 1);
    }
    file(&Vec::from_iter(entries.try_iter().map(|(at, entry)| ((at - Time::ZERO).as_secs(), entry))))
}

fn note(seconds: u64, opened: bool) -> Option<PortNote> {
    Some(PortNote {
        at: at(seconds),
        slot: SLOT,
        flow: flow(1),
        inside: ferry_wire::TenantId::DEFAULT.into(),
        opened,
        cause: None,
    })
}

fn leased(until: u64) -> Event {
    Event::Leased { until: at(until) }
}

fn inherited(epoch: u32) -> Event {
    Event::Serving { epoch: Epoch(epoch), slots: vec![SLOT], inherited: true }
}

#[test]
fn a_worker_that_has_lost_its_lease_does_not_speak_for_its_successor() {
    let cut_off = recorded(&[
        (1, &[leased(20), inherited(1)], None),
        (10, &[], note(10, true)),
        (50, &[], note(50, false)),
        (70, &[Event::Fenced], None),
        (80, &[leased(99)], None),
    ]);
    assert_eq!(ask(&[&cut_off], 45), "1 10.. Unknown, gap 20..45");
    assert_eq!(ask(&[&cut_off], 60), "1 10.. Unknown, gap 20..60");
}

#[test]
fn a_successor_that_wakes_too_late_does_not_empty_the_slot() {
    let frozen =
        recorded(&[(1, &[leased(20)], None), (50, &[inherited(2)], None), (51, &[Event::Fenced], None)]);
    let next_successor = file(&[(25, took(3, true)), (40, opened(2)), (99, Entry::Alive)]);
    let first = file(&[(1, took(1, true)), (20, Entry::Alive)]);
    assert_eq!(ask(&[&first, &died(20), &frozen, &next_successor], 60), "2 40.. Unknown");
}

#[test]
fn a_lease_that_lapses_and_is_renewed_leaves_no_gap() {
    let late = recorded(&[
        (1, &[inherited(1)], None),
        (2, &[leased(20)], None),
        (10, &[], note(10, true)),
        (30, &[], note(30, false)),
        (50, &[leased(99)], None),
    ]);
    assert_eq!([5, 25, 45].map(|time| ask(&[&late], time)), ["nobody", "1 10..30 Freed", "nobody"]);
}

#[test]
fn a_full_queue_keeps_no_worker_waiting_and_the_log_says_what_it_lost() {
    let (queue, entries) = mpsc::sync_channel(2);
    let mut recorder = Recorder::new(queue, Arc::default());
    (recorder.backlog_entries, recorder.precedes_packets) = (0, true);
    let notes = |count| (0..count).map(|client| PortNote { flow: flow(client), ..note(0, true).unwrap() });
    let drain = || entries.try_iter().map(|(_, entry)| entry).collect::<Vec<_>>();
    recorder.record(at(0), &[(at(0), leased(99))], notes(5), 1);
    assert_eq!(drain(), [opened(0), opened(1)]);

    let serving = Event::Serving { epoch: Epoch(2), slots: vec![SLOT], inherited: false };
    recorder.record(at(1), &[(at(1), serving)], notes(1), 1);
    assert_eq!((drain(), recorder.troubles.lost.load(Relaxed)), (vec![has(&[SLOT], 5)], 5));
    recorder.record(at(2), &[], notes(1), 1);
    assert_eq!(drain(), [opened(0), Entry::Alive]);
}

#[test]
fn a_new_file_leaves_no_gap() {
    let dir = tempfile::tempdir().unwrap();
    let mut scribe = Scribe::new(dir.path(), Arc::default()).unwrap();
    scribe.new_file_at = Instant::now();
    let (queue, entries) = mpsc::sync_channel(4);
    let (now, hour) = (crate::sys::now(), Duration::from_secs(3600));
    let ago = |ms: u64| Time::from_nanos(now.as_nanos() - ms * 1_000_000);
    for entry in
        [(ago(900), took(1, true)), (ago(800), opened(1)), (ago(700), has(&[SLOT], 0)), (now, Entry::Alive)]
    {
        queue.send(entry).unwrap();
    }
    drop(queue);
    scribe.run(&entries);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);

    let later = SystemTime::now() + hour;
    let Verdict { holding, gaps, .. } =
        History::read(dir.path(), PORT.parse().unwrap(), Some(Duration::ZERO))
            .unwrap()
            .during(Window::instant(later));
    let opened = holding.unwrap().from.unwrap();
    assert!(
        matches!(gaps[..], [Gap { from, until }] if until == later && from > opened + Duration::from_millis(400))
    );
}

#[test]
fn a_port_is_freed_even_by_a_worker_that_has_forgotten_its_tenants_name() {
    let of = |name: &str| Ends { tenant: name.parse().ok(), ..flow(1) };
    let freed_by = |name| {
        let opened = Entry::Opened { slot: SLOT, flow: of("acme") };
        let freed = Entry::Freed { slot: SLOT, flow: of(name), cause: None };
        file(&[(1, took(1, true)), (10, opened), (30, freed), (99, Entry::Alive)])
    };
    let forgotten = freed_by(ferry_wire::tenant::FORGOTTEN_NAME);
    assert_eq!([20, 40].map(|at| ask(&[&forgotten], at)), ["1 10..30 Freed", "nobody"]);
    assert_eq!(ask(&[&freed_by("other")], 40), "1 10.. Unknown");
}

#[test]
fn a_file_is_not_pruned_while_its_worker_may_still_write() {
    let dir = tempfile::tempdir().unwrap();
    let _scribe = Scribe::new(dir.path(), Arc::default()).unwrap();
    let path = fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
    fs::File::open(&path).unwrap().set_modified(second(0)).unwrap();
    let pruning = Pruning { keep: Some(Duration::ZERO), dry_run: false };
    pruning.run(dir.path(), |_, outcome| panic!("{outcome:?}")).unwrap();
    assert!(path.exists());
}

fn still_open(client: u8) -> Entry {
    Entry::StillOpen { slot: SLOT, flow: flow(client) }
}

#[test]
fn a_flow_whose_opening_was_pruned_is_certain_for_as_long_as_the_logs_are_whole() {
    let oldest = file(&[(100, has(&[SLOT], 0)), (200, has(&[SLOT], 0))]);
    let middle = file(&[(200, has(&[SLOT], 0)), (300, has(&[SLOT], 0))]);
    let newest =
        file(&[(300, has(&[SLOT], 0)), (350, still_open(1)), (380, still_open(1)), (400, Entry::Alive)]);
    for at in [100, 250, 350, 360, 400] {
        assert_eq!(ask(&[&oldest, &middle, &newest], at), "1 .. Unknown");
    }
    assert_eq!(ask(&[&oldest, &middle, &newest], 50), "1 .. Unknown, gap 50..100");
    assert_eq!(ask(&[&oldest, &newest], 150), "1 .. Unknown, gap 200..300");
    assert_eq!(candidates(Some(Duration::ZERO), &newest, 340, 390), (vec![1], true));
}

#[test]
fn a_listing_ends_the_doubt_after_a_gap_and_keeps_a_known_opening() {
    let first = file(&[(1, took(1, true)), (10, opened(1)), (20, has(&[SLOT], 0))]);
    let third = |client| file(&[(40, has(&[SLOT], 0)), (50, still_open(client)), (70, freed(client))]);
    let said = |client| [5, 15, 45, 60].map(|at| ask(&[&first, &third(client)], at));
    assert_eq!(said(1), ["nobody", "1 10..70 Freed", "1 10..70 Freed, gap 20..40", "1 10..70 Freed"]);
    assert_eq!(said(2), ["nobody", "1 10.. Unknown", "1 10.. Unknown, gap 20..40", "2 ..70 Freed"]);
}

/// The destination's clock is behind the source's.
#[test]
fn a_listing_that_seems_to_precede_its_opening_vouches_for_no_earlier_time() {
    let source = file(&[(10, has(&[SLOT], 0)), (52, opened(1)), (53, released(2))]);
    let destination = file(&[(50, took(2, false)), (51, still_open(1)), (99, Entry::Alive)]);
    assert!(ask_assuming(Some(Duration::from_secs(3)), &[&source, &destination], 30).contains("gap"));
}

#[test]
fn a_successors_answer_is_not_certain_while_a_pruned_flow_may_still_have_packets() {
    let successor = file(&[(1000, took(3, true)), (1010, opened(2)), (2000, Entry::Alive)]);
    let dead = |entry| file(&[(900, has(&[SLOT], 0)), (950, entry), (997, Entry::Alive)]);
    assert_eq!(ask(&[&dead(still_open(1)), &died(997), &successor], 1020), "2 1010.. Unknown or 1");
    assert_eq!(ask(&[&dead(Entry::Alive), &died(997), &successor], 1020), "2 1010.. Unknown, gap 0..900");
    assert_eq!(ask(&[&successor], 1005), "nobody, gap 0..1000");
    assert_eq!(ask(&[&successor], 1120), "2 1010.. Unknown");

    // The dead owner's file is deleted before that of the worker which gave it the slot.
    let first_owner = |entry| file(&[(1, took(1, true)), (990, entry)]);
    assert_eq!(ask(&[&first_owner(released(2)), &successor], 1005), "nobody, gap 990..1000");
    assert_eq!(ask(&[&first_owner(Entry::Alive), &died(990), &successor], 1005), "nobody");
}

#[test]
fn every_open_flow_is_listed_once_an_hour_a_step_at_a_time() {
    let (queue, entries) = mpsc::sync_channel(100);
    let mut recorder = Recorder::new(queue, Arc::default());
    let serving = Event::Serving { epoch: Epoch(1), slots: vec![SlotId(2), SlotId(5)], inherited: true };
    recorder.record(at(0), &[(at(0), leased(9000)), (at(0), serving)], [].into_iter(), 8);
    for now in (0..12_000).flat_map(|second| [at(second); 2]) {
        recorder.list_flows(now, |_, from| (vec![flow(from as u8)], (from == 0).then_some(16)));
    }
    let listed = entries.try_iter().filter_map(|(at, entry)| match entry {
        Entry::StillOpen { slot, flow } => {
            Some(((at - Time::ZERO).as_secs(), slot.0, last_byte(flow.client)))
        }
        _ => None,
    });
    let hour = |start| [(start, 2, 0), (start + 1, 2, 16), (start + 2, 5, 0), (start + 3, 5, 16)];
    // In the third hour it has no lease.
    assert_eq!(Vec::from_iter(listed), [hour(3600), hour(7200)].concat());
}

/// No worker has the slot for as long as an hour.
#[test]
fn a_flow_is_listed_by_each_worker_that_a_move_brings_it_to() {
    let (queue, entries) = mpsc::sync_channel(100);
    let mut recorder = Recorder::new(queue, Arc::default());
    let serving = Event::Serving { epoch: Epoch(2), slots: vec![SLOT], inherited: false };
    recorder.record(at(0), &[(at(0), leased(9000)), (at(0), serving)], [].into_iter(), 1);
    (0..3000).for_each(|now| recorder.list_flows(at(now), |_, _| (vec![flow(1)], None)));
    let listed = entries.try_iter().filter(|(_, entry)| *entry == still_open(1));
    assert_eq!(Vec::from_iter(listed.map(|(time, _)| time)), [at(30)]);
}

fn last_byte(end: std::net::SocketAddr) -> u8 {
    ferry_wire::packet::ip::to_ipv6(end.ip()).octets()[15]
}

/// The port is forwarded to these hosts in turn, from second 100 and for 100 s each. The worker takes its slot then.
fn forwarded_to(hosts: &[&[u8]], takes_at: u64) -> tempfile::TempDir {
    let (queue, entries) = mpsc::sync_channel(10_000);
    let mut recorder = Recorder::new(queue, Arc::default());
    for now in (10..9000).step_by(10) {
        let events = [(at(now), leased(9999)), (at(now), inherited(1))];
        let version = (now as usize / 100).min(hosts.len());
        let target =
            |&host: &u8| Target { backend: flow(host).client, protocol: Default::default(), tenant: None };
        let forward = |hosts: &&[u8]| Forward {
            mapping: PORT.parse().unwrap(),
            to: hosts.iter().map(target).collect(),
        };
        recorder.forwards.replace(hosts[..version].last().map(|hosts| (SLOT, forward(hosts))));
        recorder.record(at(now), &events[..1 + usize::from(now == takes_at)], [].into_iter(), 1);
    }
    let entries = Vec::from_iter(entries.try_iter().map(|(at, entry)| ((at - Time::ZERO).as_secs(), entry)));
    let (dir, hour) = (tempfile::tempdir().unwrap(), entries.partition_point(|&(at, _)| at < 3000));
    fs::write(dir.path().join("old.jsonl"), file(&entries[..hour])).unwrap();
    fs::write(dir.path().join("new.jsonl"), file(&entries[hour..])).unwrap();
    dir
}

#[test]
fn a_forwarded_port_is_never_said_to_be_nobodys_and_its_hosts_are_named() {
    let ask = |dir: &tempfile::TempDir, at| {
        let history = History::read(dir.path(), PORT.parse().unwrap(), Some(Duration::ZERO)).unwrap();
        let verdict = history.during(Window::instant(second(at)));
        let hosts = verdict.forwards.iter().map(|it| (last_byte(it.to.backend), it.until));
        (Vec::from_iter(hosts), verdict.is_certain())
    };
    let (first, second) = ((1, Some(second(200))), (2, Some(second(300))));
    let dir = forwarded_to(&[&[1], &[2], &[]], 10);
    assert_eq!([50, 150].map(|at| ask(&dir, at)), [(vec![], true), (vec![first], false)]);
    // A connection outlasts its backend's place in the list.
    assert_eq!([250, 350].map(|at| ask(&dir, at)), [(); 2].map(|()| (vec![second, first], false)));

    let dir = forwarded_to(&[&[1]], 500);
    assert_eq!(ask(&dir, 600), (vec![(1, None)], false));
    fs::remove_file(dir.path().join("old.jsonl")).unwrap();
    assert_eq!([3200, 8000].map(|at| ask(&dir, at)), [(); 2].map(|()| (vec![(1, None)], false)));
}

/// The line about the forward's beginning may be in a file that has been deleted, and the next hourly one is far off.
#[test]
fn a_slots_new_owner_repeats_its_forwards_at_once() {
    let dir = forwarded_to(&[&[1]], 3100);
    fs::remove_file(dir.path().join("old.jsonl")).unwrap();
    let history = History::read(dir.path(), PORT.parse().unwrap(), Some(Duration::ZERO)).unwrap();
    assert_eq!(history.forwarded.keys().next(), Some(&second(3100)));
}

#[test]
fn no_flow_is_missing_from_the_log_of_a_slow_disk() {
    let (queue, _unread) = mpsc::sync_channel(2);
    let mut recorder = Recorder::new(queue, Arc::default());
    recorder.record(at(1), &[(at(1), leased(9))], [note(1, true); 3].into_iter().flatten(), 1);
    assert_eq!(recorder.troubles.lost.load(Relaxed), 0, "flows are missing");
}

/// The owner of the port's slot is cut off from the leader, and hears of the forward 400 s after another worker.
#[test]
fn nor_is_one_that_another_worker_served_before_its_slots_owner_knew() {
    let log = |slot, hears_at| {
        let (queue, entries) = mpsc::sync_channel(1000);
        let mut recorder = Recorder::new(queue, Arc::default());
        let serving = Event::Serving { epoch: Epoch(1), slots: vec![slot], inherited: true };
        recorder.record(at(1), &[(at(1), leased(999)), (at(1), serving)], [].into_iter(), 2);
        recorder.forwards.replace([(SLOT, Forward { mapping: PORT.parse().unwrap(), to: Vec::new() })]);
        [hears_at, 900].into_iter().for_each(|now| recorder.record(at(now), &[], [].into_iter(), 2));
        file(&Vec::from_iter(entries.try_iter().map(|(at, entry)| ((at - Time::ZERO).as_secs(), entry))))
    };
    let dir = tempfile::tempdir().unwrap();
    let is_certain = |at| {
        let history = History::read(dir.path(), PORT.parse().unwrap(), Some(Duration::ZERO)).unwrap();
        history.during(Window::instant(second(at))).is_certain()
    };
    fs::write(dir.path().join("owner.jsonl"), log(SLOT, 500)).unwrap();
    assert!(!is_certain(300), "the other worker's file is missing");
    fs::write(dir.path().join("other.jsonl"), log(SlotId(1), 100)).unwrap();
    assert_eq!([50, 300].map(is_certain), [true, false]);
}

#[test]
fn a_worker_that_starts_calls_no_forward_new() {
    let vip = "vips = [{ address = '198.51.100.1:80', backends = [{ address = '172.16.0.2:80' }] }]";
    let config = toml::from_str::<ferry_wire::ConfigFile>(vip).unwrap().resolve([1, 2]).unwrap();
    let (table, mut forwards) =
        (ferry_wire::table::RoutingTable::new(0, config), forwards::Forwards::default());
    forwards.follow(&table, &ferry_flows::Policy::of(&table));
    assert!(matches!(forwards.take_due(at(1), &[].into())[..], [Entry::Forwarded { new: false, .. }]));
}
