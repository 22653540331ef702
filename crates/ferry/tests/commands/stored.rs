//! Files that users of the first release have kept, and the upkeep of NAT logs.
//!
//! The program of 8a53ebb8 wrote all of `released/`: its example configuration, what `ferry config` printed, the NAT logs
//! of a tier that was scaled and drained, and its own answers from them. Its backups are tested in `log/backups.rs`.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::rig::{Shell, take_turn};

const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/released");

#[track_caller]
fn sh(shell: &Shell, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).env("RELEASED", RELEASED).current_dir(shell.dir());
    assert!(command.status().unwrap().success(), "{script}");
}

fn with_released_logs() -> Shell {
    let shell = Shell::new();
    sh(&shell, r#"cp -r "$RELEASED/nat" . && gunzip nat/*"#);
    shell
}

fn logs(shell: &Shell) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(shell.dir().join("nat")).unwrap().map(|it| it.unwrap().path()).collect();
    paths.retain(|path| !path.ends_with(".pruned"));
    paths.sort();
    paths
}

fn age(path: &PathBuf, days: u64) {
    File::open(path).unwrap().set_modified(SystemTime::now() - Duration::from_hours(24 * days)).unwrap();
}

/// Each question, and the release's answer to it.
fn questions() -> Vec<(String, Value)> {
    let text = fs::read_to_string(format!("{RELEASED}/answers.jsonl")).unwrap();
    let question = |line| {
        let asked: Value = serde_json::from_str(line).unwrap();
        let [port, at] = ["port", "at"].map(|key| asked[key].as_str().unwrap());
        (format!("who {port} --at {at} --nat-log nat --clock-error 10ms"), asked["answer"].clone())
    };
    text.lines().map(question).collect()
}

#[track_caller]
fn answers_as_the_release_did(shell: &Shell) {
    assert_eq!(questions().len(), 8);
    for (question, then) in questions() {
        let now: Value = shell.json(&question);
        then.as_object().unwrap().iter().for_each(|(key, then)| assert_eq!(&now[key], then, "{question}"));
    }
}

#[test]
fn the_releases_configurations_found_a_tier_and_keep_every_value() {
    fn keeps(now: &toml::Value, then: &toml::Value) -> bool {
        match then {
            toml::Value::Table(then) => {
                then.iter().all(|(key, then)| now.get(key).is_some_and(|now| keeps(now, then)))
            }
            toml::Value::Array(then) => {
                (0..).zip(then).all(|(at, then)| now.get(at).is_some_and(|now| keeps(now, then)))
            }
            _ => now == then,
        }
    }
    let (_turn, shell) = (take_turn(), Shell::new());
    sh(&shell, r#"cp "$RELEASED"/*.toml ."#);
    for line in ["up example.toml", "down", "up saved.toml", "config --set saved.toml"] {
        shell.ok(line);
    }
    let texts = [shell.ok("config"), fs::read_to_string(shell.dir().join("saved.toml")).unwrap()];
    let [now, then] = texts.each_ref().map(|text| toml::from_str(text).unwrap());
    assert!(keeps(&now, &then), "{}", texts[0]);
}

#[test]
fn the_releases_nat_logs_give_its_answers_however_they_are_compressed() {
    for script in ["true", "gzip nat/*", "xz nat/*", "zstd -q --rm nat/*", "gzip --keep nat/*"] {
        let shell = with_released_logs();
        sh(&shell, script);
        answers_as_the_release_did(&shell);
    }
}

#[test]
fn a_partial_copy_beside_the_compressed_file_is_kept_and_changes_no_answer() {
    let shell = with_released_logs();
    sh(&shell, "gzip --keep nat/* && truncate --size=-3000 nat/*.jsonl");
    let before = logs(&shell);
    before.iter().for_each(|path| age(path, 1));
    assert_eq!((shell.ok("prune --nat-log nat"), logs(&shell)), (String::new(), before));
    answers_as_the_release_did(&shell);
}

#[test]
fn pruning_deletes_nothing_unless_it_is_asked_to() {
    let shell = with_released_logs();
    sh(&shell, "chmod 640 nat/*");
    logs(&shell).iter().for_each(|path| age(path, 9000));
    let details = || -> Vec<_> {
        logs(&shell)
            .iter()
            .map(|path| fs::metadata(path).map(|it| (it.mode(), it.mtime())).unwrap())
            .collect()
    };
    let (before, details_before) = (logs(&shell), details());
    shell.fails("prune --nat-log nat --keep 6m", 2, "`m` means minutes");
    assert_eq!(shell.ok("prune --nat-log nat --keep 1d --dry-run").lines().count(), before.len());
    assert_eq!(logs(&shell), before);

    // A run that was killed has left this.
    fs::write(before[0].with_added_extension("gz.partial"), "half").unwrap();
    shell.ok("prune --nat-log nat");
    let compressed: Vec<_> = before.iter().map(|path| path.with_added_extension("gz")).collect();
    assert_eq!((logs(&shell), details()), (compressed, details_before));
    sh(&shell, r#"for file in nat/*; do zcmp "$file" "$RELEASED/$file"; done"#);
}

/// A limit on the size of files kills it in the middle of a copy. With that signal ignored, writes fail as on a full disk.
#[test]
fn pruning_loses_nothing_if_it_is_killed_or_cannot_write() {
    for (signal, code, left_over) in [("-", None, 1), ("''", Some(1), 0)] {
        let shell = with_released_logs();
        let before = logs(&shell);
        before.iter().for_each(|path| age(path, 2));
        let script =
            format!(r#"trap {signal} XFSZ; ulimit -c 0; ulimit -f 1; exec "$0" prune --nat-log nat"#);
        let mut limited = Command::new("sh");
        limited.args(["-c", &script, env!("CARGO_BIN_EXE_ferry")]).current_dir(shell.dir());
        assert_eq!(limited.output().unwrap().status.code(), code);
        assert_eq!(logs(&shell).len(), before.len() + left_over);
        sh(
            &shell,
            r#"cd nat; for whole in "$RELEASED"/nat/*; do file=${whole##*/}; [ -e "$file" ] || file=${file%.gz}; zcmp "$file" "$whole"; done"#,
        );

        // Nor does a half-written copy outlive the retention period.
        shell.ok("prune --nat-log nat --keep 1d");
        assert!(logs(&shell).is_empty());
    }
}

#[test]
fn retention_spares_recent_open_and_foreign_files() {
    let shell = with_released_logs();
    shell.write("nat/accounts.jsonl", "not a worker's");
    let [foreign, expired, kept, open, recent, ..] = &logs(&shell)[..] else { panic!() };
    [(foreign, 31), (expired, 31), (kept, 29), (open, 31)]
        .into_iter()
        .for_each(|(path, days)| age(path, days));
    let worker = File::open(open).unwrap();
    worker.lock().unwrap();
    let report: Value = shell.json(&format!("prune --keep 30d --nat-log {}/nat", shell.dir().display()));
    assert_eq!(report, json!({ "deleted": [expired], "compressed": [kept], "failed": [] }));
    assert_eq!([foreign, open, recent, expired].map(|path| path.exists()), [true, true, true, false]);

    // What the deleted file knew is now uncertain, and no answer has turned into "nobody".
    let codes: Vec<_> = questions()
        .iter()
        .map(|(line, _)| shell.command(line).output().unwrap().status.code().unwrap())
        .collect();
    assert!(codes.contains(&3) && codes.iter().all(|code| [0, 3].contains(code)), "{codes:?}");
}
