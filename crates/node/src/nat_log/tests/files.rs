//! What other programs and failing disks do to the files.

use std::cell::Cell;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::*;
use crate::nat_log::open_file::OpenFile;

fn paths(dir: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    paths
}

fn who(dir: &Path, at: u64) -> (Option<u8>, bool) {
    let history = History::read(dir, PORT.parse().unwrap(), Some(Duration::ZERO)).unwrap();
    let verdict = history.during(Window::instant(second(at)));
    (verdict.holding.map(|it| last_byte(it.flow.client)), verdict.is_certain())
}

#[test]
fn a_compressed_file_that_is_cut_short_is_read_as_far_as_it_goes() {
    let log = file(&two_holders());
    let mut gzip = GzEncoder::new(Vec::new(), Compression::fast());
    gzip.write_all(log.as_bytes()).unwrap();
    let start_of_xz = b"\xfd7zXZ\0\0\x04".to_vec();
    let zstd = zstd::encode_all(log.as_bytes(), 1).unwrap();
    for (extension, packed) in [("gz", gzip.finish().unwrap()), ("zst", zstd), ("xz", start_of_xz)] {
        for length in 0..packed.len() {
            let dir = tempfile::tempdir().unwrap();
            fs::write(dir.path().join(format!("0.jsonl.{extension}")), &packed[..length]).unwrap();
            assert!(matches!(who(dir.path(), 70), (Some(2), true) | (_, false)));
            fs::write(dir.path().join("1.jsonl"), &log).unwrap();
            assert_eq!(who(dir.path(), 70), (Some(2), true));
        }
    }
}

/// A scribe logs two holders, and this befalls its file between them. Unless the file `ends`, the worker is then killed.
fn logged_despite(mishap: impl Fn(&Path), ends: bool) -> (tempfile::TempDir, u64) {
    let (dir, troubles) = (tempfile::tempdir().unwrap(), Arc::<Troubles>::default());
    let mut scribe = Scribe::new(dir.path(), troubles.clone()).unwrap();
    scribe.clocks = (second(0), at(0));
    for (now, entry) in [(0, has(&[], 0))].into_iter().chain(two_holders()) {
        if now == 40 {
            mishap(&paths(dir.path())[0]);
        }
        scribe.write((second(now), at(now)), at(now), entry);
        scribe.flush(now < 40 || now == 99 && ends);
    }
    (dir, troubles.errors.load(Relaxed))
}

#[test]
fn an_open_file_that_is_deleted_or_renamed_is_written_again_whole() {
    let mishaps: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::rename(path, path.with_added_extension("1")).unwrap(),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
    ];
    for (dir, errors) in
        [(0, false), (1, true), (2, false)].map(|(it, ends)| logged_despite(mishaps[it], ends))
    {
        assert_eq!([20, 70].map(|at| who(dir.path(), at)), [(Some(1), true), (Some(2), true)]);
        assert_eq!(errors, 1);
    }
}

#[test]
fn an_open_file_that_is_truncated_loses_no_later_line_and_that_is_counted() {
    let (dir, errors) = logged_despite(|path| fs::write(path, "").unwrap(), false);
    assert_eq!((who(dir.path(), 20).1, who(dir.path(), 70).0, errors), (false, Some(2), 1));
}

/// Linux reports a failed writeback once, and takes the pages for clean. So the next sync succeeds, and saves nothing.
#[test]
fn what_a_failed_sync_did_not_save_is_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut open = OpenFile::create(dir.path(), Arc::default()).unwrap();
    lines(&two_holders()).iter().for_each(|line| open.append(line));
    open.write().unwrap();
    let has_failed = Cell::new(false);
    let sync = |file: &fs::File| match has_failed.replace(true) {
        false => file.write_all_at(&[0; 500], 0).and(Err(io::Error::other("writeback failed"))),
        true => Ok(()),
    };
    open.save(sync).unwrap_err();
    open.save(sync).unwrap();
    assert_eq!(fs::read_to_string(&paths(dir.path())[0]).unwrap(), file(&two_holders()));
}

/// A tier is founded, and its worker's file for the next hour names it only if that is of format 8.
fn files_of_tier(tier: u64, founded: u64, is_old: bool, second_hour: &[(u64, Entry)]) -> [String; 2] {
    let identity = Identity::at_founding(tier);
    let has = |at| {
        (
            at,
            Entry::Has {
                identity: (!is_old).then_some(identity),
                slots: vec![SLOT],
                of: 1,
                lost: 0,
                precedes_packets: true,
            },
        )
    };
    let took = (founded, Entry::Took { identity, epoch: Epoch(1), slots: vec![SLOT], inherited: true });
    let hours =
        [vec![took, has(founded + 5)], [&[has(founded + 5)], second_hour, &[has(founded + 900)]].concat()];
    hours.map(|entries| {
        let (mut chain, mut text) = (Chain::default(), Vec::new());
        lines(&entries)[1..].iter().for_each(|line| chain.write(line, &mut text));
        String::from_utf8(text).unwrap()
    })
}

#[test]
fn another_tiers_files_neither_end_a_flow_nor_cover_a_gap() {
    for is_old in [false, true] {
        let (east, west) =
            (files_of_tier(1, 1, is_old, &[(10, opened(1))]), files_of_tier(2, 50, is_old, &[]));
        let all = [&east[0], &east[1], &west[0], &west[1]];
        assert_eq!([500, 920].map(|at| ask(&all, at)), ["1 10.. Unknown", "1 10.. Unknown, gap 901..920"]);
        let quiet = files_of_tier(1, 1, is_old, &[]);
        assert!(ask(&[&quiet[0], &quiet[1], &west[0], &west[1]], 500).contains("gap"));
    }
}

/// The file in which the first tier was founded has been pruned, and no slot has moved since.
#[test]
fn nor_do_they_if_the_flows_own_files_are_too_old_to_name_their_tier() {
    let ([_, east], west) = (files_of_tier(1, 1, true, &[(10, opened(1))]), files_of_tier(2, 50, true, &[]));
    for all in [&[&east, &west[0], &west[1]][..], &[&east, &west[1]]] {
        assert_eq!([500, 920].map(|at| ask(all, at)), ["1 10.. Unknown", "1 10.. Unknown, gap 901..920"]);
    }
    let later = files_of_tier(2, 1000, true, &[]);
    assert!(ask(&[&east, &later[0], &later[1]], 1500).contains("gap"));
}

#[test]
fn nor_do_those_of_a_new_tier_that_was_founded_after_the_last_copy() {
    let (east, west) = (files_of_tier(1, 1, false, &[(10, opened(1))]), files_of_tier(2, 1000, false, &[]));
    assert_eq!(ask(&[&east[0], &east[1], &west[0], &west[1]], 1500), "1 10.. Unknown, gap 901..1500");
}

#[test]
fn nor_do_those_of_a_tier_that_was_restored_beside_its_original() {
    let (east, identity) =
        (files_of_tier(1, 1, false, &[(10, opened(1))]), Identity { history: 9, ..Identity::at_founding(1) });
    let took = Entry::Took { identity, epoch: Epoch(5), slots: vec![SLOT], inherited: true };
    let drill = file(&[(50, took.clone()), (900, Entry::Alive)]);
    assert_eq!(ask(&[&east[0], &east[1], &drill], 500), "1 10.. Unknown");
    let after_the_last_copy = file(&[(1000, took), (1900, Entry::Alive)]);
    assert!(ask(&[&east[0], &east[1], &after_the_last_copy], 1500).contains("gap"));
}

#[test]
fn nor_does_another_tiers_file_that_spans_its_restore() {
    let east = files_of_tier(1, 1, false, &[(10, opened(1))]);
    let took = |history, epoch| {
        let identity = Identity { history, ..Identity::at_founding(2) };
        Entry::Took { identity, epoch: Epoch(epoch), slots: vec![SLOT], inherited: true }
    };
    let west = |at: u64| file(&[(at, took(2, 1)), (at + 50, took(3, 5)), (at + 800, Entry::Alive)]);
    assert_eq!(ask(&[&east[0], &east[1], &west(50)], 500), "1 10.. Unknown");
    assert!(ask(&[&east[0], &east[1], &west(1000)], 1500).contains("gap"));
}

/// The flow's own file is missing, so nothing shows which of the two tiers has the port.
#[test]
fn nor_do_they_say_that_nobody_had_a_port_which_no_file_names() {
    let (east, west) = (files_of_tier(1, 1, false, &[]), files_of_tier(2, 1000, false, &[]));
    assert_eq!(ask(&[&west[0], &west[1]], 1500), "nobody");
    for at in [500, 1500] {
        assert!(ask(&[&east[0], &east[1], &west[0], &west[1]], at).contains("gap"), "at {at}");
    }
}

#[test]
fn nor_do_they_speak_for_a_time_whose_own_files_have_been_pruned() {
    let (east, west) = (files_of_tier(1, 1, false, &[]), files_of_tier(2, 1000, false, &[(1100, opened(1))]));
    assert!(ask(&[&east[0], &east[1], &west[1]], 500).contains("gap"));
}

/// Not even root can read a folder whose path is too long.
#[test]
fn a_folder_that_cannot_be_read_does_not_hide_the_others() {
    let (dir, name) = (tempfile::tempdir().unwrap(), "a".repeat(250));
    let (deep, outer) = (dir.path().join("deep"), dir.path().join("outer"));
    fs::create_dir(&deep).unwrap();
    for _ in 0..17 {
        fs::create_dir(&outer).unwrap();
        fs::rename(&deep, outer.join(&name)).unwrap();
        fs::rename(&outer, &deep).unwrap();
    }
    fs::write(dir.path().join("0.jsonl"), file(&two_holders())).unwrap();
    assert_eq!(who(dir.path(), 70), (Some(2), true));
}

#[test]
fn a_worker_that_exits_waits_for_its_disk_or_says_what_it_has_lost() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("nat");
    let (queue, _unread) = mpsc::sync_channel(9);
    let mut recorders =
        [Recorder::start(&folder, Default::default(), false).unwrap(), Recorder::new(queue, Arc::default())];
    // Nothing can be written while a file is in the folder's place.
    while fs::remove_dir_all(&folder).and_then(|()| fs::write(&folder, "")).is_err() {}
    recorders.iter_mut().for_each(|it| it.record(at(1), &[(at(1), leased(9))], note(1, true).into_iter(), 1));
    let [slow, stuck] = recorders;
    assert!(stuck.finish().unwrap_err().to_string().contains("its last 2 entries"));
    let exit = std::thread::spawn(|| slow.finish());
    std::thread::sleep(Duration::from_secs(3));
    fs::remove_file(&folder).unwrap();
    exit.join().unwrap().unwrap();
    assert!(fs::read_to_string(&paths(&folder)[0]).unwrap().contains(PORT));
}
