//! What a killed worker leaves in its spool, and what waits for a stalled disk.

use std::path::Path;

use super::*;
use crate::nat_log::spool::{FOLDER, Spool, prefix};

fn spool_files(dir: &Path) -> usize {
    let names = fs::read_dir(FOLDER).unwrap().map(|it| it.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().starts_with(&prefix(dir).unwrap())).count()
}

fn all_text(dir: &Path) -> String {
    fs::read_dir(dir).unwrap().map(|it| fs::read_to_string(it.unwrap().path()).unwrap()).collect()
}

/// A worker has accepted these entries, and its scribe has `written` the first so many.
fn spooled(dir: &Path, entries: &[Entry], written: u64) -> Spool {
    let (mut spool, progress) = Spool::create(dir, Default::default()).unwrap();
    for (number, entry) in (0..).zip(entries) {
        spool.add(number, Identity::at_founding(7), crate::sys::now(), entry);
        spool.commit(written.min(number)).unwrap();
    }
    progress.set(written, SystemTime::UNIX_EPOCH);
    spool
}

fn recover_own(dir: &Path) -> std::io::Result<()> {
    recover(dir, Some(std::process::id()))
}

#[test]
fn just_the_lines_that_a_dead_worker_had_not_written_are_recovered_once() {
    let (dir, entries) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..9000).map(|n| opened(n as u8))));
    let spool = spooled(dir.path(), &entries, 6000);
    assert!(spool_files(dir.path()) <= 6, "what is saved stays in the spool");
    recover(dir.path(), None).unwrap();
    assert_eq!(all_text(dir.path()), "", "its worker lives");
    drop(spool);
    (0..2).for_each(|_| recover_own(dir.path()).unwrap());
    let text = all_text(dir.path());
    let recovered = text.lines().skip(1).map(|line| serde_json::from_str::<Line>(line).unwrap().entry);
    assert!(Vec::from_iter(recovered) == entries[6000..]);
    assert_eq!(spool_files(dir.path()), 0);
}

#[test]
fn recovered_lines_name_their_flows_and_vouch_for_no_time() {
    let dir = tempfile::tempdir().unwrap();
    drop(spooled(dir.path(), &[has(&[SLOT], 0), opened(1), freed(1), opened(2), Entry::Alive], 0));
    recover_own(dir.path()).unwrap();
    let history = History::read(dir.path(), PORT.parse().unwrap(), Some(Duration::ZERO)).unwrap();
    let verdict = history.during(Window::instant(history.changes[0].0 + Duration::from_nanos(1)));
    assert_eq!((verdict.holding.unwrap().flow, verdict.is_certain()), (flow(1), false));
}

#[test]
fn a_spool_that_the_disk_refuses_is_kept_for_the_next_instance() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("nat");
    drop(spooled(&folder, &[opened(1)], 0));
    fs::write(&folder, "").unwrap();
    recover_own(&folder).unwrap_err();
    fs::remove_file(&folder).unwrap();
    Recorder::start(&folder, Default::default(), true).unwrap().finish().unwrap();
    let until = Instant::now() + Duration::from_secs(60);
    while spool_files(&folder) > 0 && Instant::now() < until {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(all_text(&folder).contains(PORT));
}

/// The dead instance's child holds the spool while the next instance starts, and then gives up.
#[test]
fn a_spool_that_is_let_go_after_the_next_instance_has_started_is_recovered() {
    let dir = tempfile::tempdir().unwrap();
    let held = spooled(dir.path(), &[opened(1)], 0);
    let successor = Recorder::start(dir.path(), Default::default(), true).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    drop(held);
    let until = Instant::now() + Duration::from_secs(30);
    while !all_text(dir.path()).contains(PORT) && Instant::now() < until {
        std::thread::sleep(Duration::from_millis(10));
    }
    let text = all_text(dir.path());
    successor.finish().and_then(|()| Ok(recover_own(dir.path())?)).unwrap();
    assert!(text.contains(PORT), "the spool is stranded");
}

/// The disk stalls while so many flows open. The queue has room for two, and the backlog for a hundred.
fn logged_after_a_stall(flows: u8, waits: bool) -> Vec<Entry> {
    let (queue, entries) = mpsc::sync_channel(2);
    let (mut recorder, mut logged) =
        (Recorder::new(queue, Troubles { waits, ..Troubles::default() }.into()), Vec::new());
    recorder.backlog_entries = 100;
    let mut notes = (0..flows + 5).map(|client| PortNote { flow: flow(client), ..note(1, true).unwrap() });
    recorder.record(at(1), &[(at(1), leased(9))], notes.by_ref().take(flows.into()), 1);
    for _ in 0..200 {
        logged.extend(
            entries.try_iter().map(|(_, entry)| entry).filter(|it| matches!(it, Entry::Opened { .. })),
        );
        recorder.record(at(1), &[], notes.next().into_iter(), 1);
    }
    logged
}

#[test]
fn what_has_waited_for_a_stalled_disk_is_written_in_order() {
    assert_eq!(logged_after_a_stall(90, false), Vec::from_iter((0..95).map(opened)));
}

#[test]
fn so_it_is_however_long_the_stall() {
    assert!(logged_after_a_stall(200, true) == Vec::from_iter((0..205).map(opened)), "flows are missing");
}

/// A power cut ends a file anywhere, and may leave zeros in place of the pages before its end.
#[test]
fn whatever_a_power_cut_takes_makes_no_answer_certain_and_wrong() {
    let (whole, successor) = (file(&two_holders()), file(&[(100, took(2, true)), (999, Entry::Alive)]));
    for from in 0..whole.len() {
        let with_hole = [&whole[..from], &"\0".repeat(400), whole.get(from + 400..).unwrap_or_default()];
        for left in [whole[..from].to_owned(), with_hole.concat()] {
            for (at, holder) in [(5, "nobody"), (20, "1 "), (35, "nobody"), (50, "2 "), (70, "2 ")] {
                let said = ask(&[&left, &successor], at);
                assert!(said.starts_with(holder) || said.contains("gap"), "at {at}, {said}, from\n{left}");
            }
        }
    }
}

#[test]
fn only_a_copy_that_has_a_dead_workers_last_line_shows_that_no_flow_died_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let (spool, progress) = Spool::create(dir.path(), Default::default()).unwrap();
    let mut scribe = Scribe::new(dir.path(), Arc::default()).unwrap();
    (scribe.clocks, scribe.progress) = ((second(0), at(0)), Some(progress));
    let elsewhere =
        Entry::Opened { slot: SLOT, flow: Ends { mapping: "203.0.113.1:9".parse().unwrap(), ..flow(9) } };
    let mut copies = Vec::new();
    for (now, entry) in
        [(0, has(&[], 0)), (1, took(1, true)), (95, Entry::Alive), (96, Entry::Alive), (97, elsewhere)]
    {
        scribe.write((second(now), at(now)), at(now), entry);
        scribe.flush(false);
        copies.push(all_text(dir.path()));
    }
    drop((spool, scribe));
    fs::read_dir(dir.path()).unwrap().for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
    recover_own(dir.path()).unwrap();
    let (recovered, successor) = (all_text(dir.path()), file(&[(100, took(2, true)), (999, Entry::Alive)]));
    let said = [2, 3, 4].map(|copy| ask(&[&copies[copy], &recovered, &successor], 105));
    assert_eq!(said, ["nobody, gap 95..100", "nobody, gap 96..100", "nobody"]);
    assert_eq!(ask(&[&copies[4], &successor], 105), "nobody, gap 96..100", "as after a power cut");
    assert_eq!(ask(&[&copies[2], &successor], 220), "nobody");
}
