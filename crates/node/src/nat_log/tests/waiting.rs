//! A log for which new flows wait: what its worker is told, and what its reader may conclude.

use ferry_protocol::TakenOver;

use super::*;
use crate::nat_log::scribe::BUSY_ROUND;

fn waiting(room: usize) -> (Recorder, mpsc::Receiver<(Time, Entry)>) {
    let (queue, entries) = mpsc::sync_channel(room);
    (Recorder::new(queue, Troubles { waits: true, ..Troubles::default() }.into()), entries)
}

fn turn(recorder: &mut Recorder, now: u64, events: &[Event], note: Option<PortNote>) -> Time {
    let events = Vec::from_iter(events.iter().map(|event| (at(now), event.clone())));
    recorder.record(at(now), &events, note.into_iter(), 1);
    recorder.synced_until(at(now))
}

#[test]
fn a_worker_is_told_of_no_line_that_is_not_on_the_disk() {
    let (mut recorder, entries) = waiting(100);
    let sync =
        |recorder: &Recorder| recorder.troubles.saved.fetch_add(entries.try_iter().count() as u64, Relaxed);
    assert_eq!(turn(&mut recorder, 1, &[leased(5)], None), Time::ZERO);
    sync(&recorder);
    assert_eq!(turn(&mut recorder, 2, &[], note(2, true)), at(1));
    assert_eq!(turn(&mut recorder, 3, &[], None), at(1));
    sync(&recorder);
    // This line waits for a lease, and is in no queue.
    assert_eq!(turn(&mut recorder, 6, &[], note(6, true)), at(3));
    sync(&recorder);
    assert_eq!(turn(&mut recorder, 7, &[leased(9)], None), at(3));
    sync(&recorder);
    assert_eq!(turn(&mut recorder, 8, &[], None), at(7));
}

#[test]
fn a_line_is_in_its_file_when_its_worker_is_told_and_not_while_the_disk_refuses() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("nat");
    let mut recorder = Recorder::start(&folder, Default::default(), true).unwrap();
    let (wake, woken) = mpsc::channel();
    recorder.troubles.wake_worker.get_or_init(|| Box::new(move || _ = wake.send(())));
    // Nothing can be written while a file is in the folder's place.
    while fs::remove_dir_all(&folder).and_then(|()| fs::write(&folder, "")).is_err() {}
    turn(&mut recorder, 1, &[leased(9)], note(1, true));
    woken.recv_timeout(Duration::from_millis(300)).unwrap_err();
    assert_eq!(turn(&mut recorder, 2, &[], None), Time::ZERO);
    fs::remove_file(&folder).unwrap();
    while recorder.synced_until(at(2)) < at(2) {
        woken.recv_timeout(Duration::from_secs(60)).unwrap();
    }
    let path = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    assert!(fs::read_to_string(path).unwrap().contains(PORT));
    recorder.finish().unwrap();
}

/// A slow machine only lengthens the rounds.
#[test]
fn a_busy_log_is_synced_no_more_often_than_once_in_a_busy_round() {
    const SYNCS: u32 = 20;
    let dir = tempfile::tempdir_in(crate::nat_log::spool::FOLDER).unwrap();
    let (queue, entries) = mpsc::sync_channel(100);
    let troubles =
        std::sync::Arc::new(Troubles { waits: true, wanted: u64::MAX.into(), ..Troubles::default() });
    // The last is dropped only after the last sync, since the one at a worker's exit waits for no round.
    let queues = std::sync::Mutex::new(vec![queue; SYNCS as usize + 1]);
    let send_ten = move || {
        let mut queues = queues.lock().unwrap();
        let Some(queue) = queues.pop().filter(|_| !queues.is_empty()) else { return };
        (0..10).for_each(|_| queue.send((at(1), Entry::Opened { slot: SLOT, flow: flow(1) })).unwrap());
    };
    send_ten();
    troubles.wake_worker.get_or_init(|| Box::new(send_ten));
    let began = std::time::Instant::now();
    Scribe::new(dir.path(), troubles.clone()).unwrap().run(&entries);
    assert_eq!(troubles.saved.load(Relaxed), 10 * u64::from(SYNCS));
    assert!(began.elapsed() >= BUSY_ROUND * (SYNCS - 1), "{:?}", began.elapsed());
}

#[test]
fn a_sync_is_asked_for_once_in_a_pass_and_not_for_the_end_of_a_flow() {
    let (mut recorder, _entries) = waiting(100);
    turn(&mut recorder, 1, &[leased(9)], None);
    let mut asked = |ms, has_more_to_read, opened: Option<bool>| {
        let now = at(1) + Duration::from_millis(ms);
        recorder.has_more_to_read = has_more_to_read;
        let (before, note) = (recorder.troubles.wanted.load(Relaxed), opened.and_then(|it| note(1, it)));
        recorder.record(now, &[], note.into_iter().map(|it| PortNote { at: now, ..it }), 1);
        recorder.synced_until(now);
        recorder.troubles.wanted.load(Relaxed) - before
    };
    assert_eq!(asked(1, false, Some(false)), 0);
    assert_eq!([asked(2, true, Some(true)), asked(3, true, Some(true)), asked(4, false, None)], [0, 0, 3]);
    // This pass goes on and on.
    assert_eq!([asked(10, true, Some(true)), asked(17, true, None), asked(18, true, None)], [0, 0, 1]);
}

#[test]
fn the_end_of_a_flow_reaches_the_disk_though_nobody_asks() {
    let dir = tempfile::tempdir().unwrap();
    let mut recorder = Recorder::start(dir.path(), Default::default(), true).unwrap();
    let (wake, woken) = mpsc::channel();
    recorder.troubles.wake_worker.get_or_init(|| Box::new(move || _ = wake.send(())));
    for (ms, note) in [(0, None), (1, note(1, false))] {
        let now = at(1) + Duration::from_millis(ms);
        recorder.record(now, &[(now, leased(9))], note.into_iter(), 1);
        while recorder.synced_until(now) < now {
            woken.recv_timeout(Duration::from_secs(60)).unwrap();
        }
    }
    assert_eq!([&recorder.troubles.wanted, &recorder.troubles.saved].map(|it| it.load(Relaxed)), [1, 2]);
    recorder.finish().unwrap();
}

#[test]
fn a_stall_takes_no_more_memory_as_time_passes() {
    let (mut recorder, entries) = waiting(2);
    (1..1000).for_each(|now| _ = turn(&mut recorder, now, &[leased(9999)], None));
    let drained = (0..10).map(|_| (entries.try_iter().count(), turn(&mut recorder, 999, &[], None)).0);
    assert!(drained.sum::<usize>() < 5);
}

/// The file of a worker that takes the slot at second 20, with a flow whose first packet still waits.
fn destination(has_ended: bool) -> String {
    let (mut recorder, entries) = waiting(100);
    turn(&mut recorder, 1, &[leased(999)], None);
    recorder.taken_over = vec![TakenOver { at: at(20), slot: SLOT, flow: flow(1), has_ended }];
    turn(&mut recorder, 20, &[Event::Serving { epoch: Epoch(2), slots: vec![SLOT], inherited: false }], None);
    turn(&mut recorder, 99, &[], None);
    file(&Vec::from_iter(entries.try_iter().map(|(at, entry)| ((at - Time::ZERO).as_secs(), entry))))
}

#[test]
fn a_flow_that_moved_before_its_line_was_synced_is_named_whatever_became_of_that_line() {
    let whole = file(&[(1, took(1, true)), (19, opened(1)), (20, released(2))]);
    let cut = file(&[(1, took(1, true)), (18, Entry::Alive)]);
    assert_eq!(ask(&[&whole, &destination(false)], 50), "1 19.. Unknown");
    assert_eq!(
        ask_assuming(Some(Duration::from_secs(1)), &[&whole, &destination(false)], 50),
        "1 19.. Unknown"
    );
    assert_eq!(ask(&[&cut, &destination(false)], 50), "1 .. Unknown");
    assert_eq!(ask(&[&cut, &destination(true)], 50), "nobody");
}

#[test]
fn only_a_log_that_flows_waited_for_shows_that_none_died_unseen_with_its_owner() {
    let successor = file(&[(100, took(2, true)), (101, opened(2)), (999, Entry::Alive)]);
    let dead = |precedes_packets| {
        let has = Entry::Has { identity: None, slots: vec![SLOT], of: 1, lost: 0, precedes_packets };
        file(&[(1, took(1, true)), (60, has), (96, Entry::Alive)])
    };
    assert_eq!(ask(&[&dead(true), &died(96), &successor], 110), "2 101.. Unknown");
    assert_eq!(ask(&[&dead(false), &died(96), &successor], 110), "2 101.. Unknown, gap 96..100");
    assert_eq!(ask(&[&dead(false), &successor], 300), "2 101.. Unknown");
    // The file may be a copy that was taken too early.
    assert_eq!(ask(&[&dead(true), &successor], 98), "nobody, gap 96..98");
}
