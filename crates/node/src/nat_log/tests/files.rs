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

/// A scribe logs two holders, and this befalls its file between them.
fn logged_despite(mishap: impl Fn(&Path)) -> (tempfile::TempDir, u64) {
    let (dir, troubles) = (tempfile::tempdir().unwrap(), Arc::<Troubles>::default());
    let mut scribe = Scribe::new(dir.path(), troubles.clone()).unwrap();
    scribe.clocks = (second(0), at(0));
    for (now, entry) in [(0, has(&[], 0))].into_iter().chain(two_holders()) {
        if now == 40 {
            mishap(&paths(dir.path())[0]);
        }
        scribe.write((second(now), at(now)), at(now), entry);
        scribe.flush(true);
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
    for (dir, errors) in mishaps.map(logged_despite) {
        assert_eq!([20, 70].map(|at| who(dir.path(), at)), [(Some(1), true), (Some(2), true)]);
        assert_eq!(errors, 1);
    }
}

#[test]
fn an_open_file_that_is_truncated_loses_no_later_line_and_that_is_counted() {
    let (dir, errors) = logged_despite(|path| fs::write(path, "").unwrap());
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
