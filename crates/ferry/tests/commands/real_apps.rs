//! A quick sample of `tools/real-apps`: Linux hosts on both sides of a tier. `make real-apps` runs all its cases.

use std::process::Command;

use crate::rig::{FERRY, take_turn};

/// These need only what `tools/test-packages` installs.
const SAMPLE: [&str; 6] =
    ["overlap", "one-address", "port-forward", "late-copy", "udp-checksums", "two-vips-one-backend"];

#[test]
fn stock_programs_work_through_a_tier_as_through_the_kernel() {
    let (_turn, logs) = (take_turn(), tempfile::tempdir().unwrap());
    for middle in ["kernel", "ferry"] {
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/real-apps/run"));
        script.arg(middle).args(SAMPLE).env("FERRY", FERRY).env("OUT", logs.path());
        // Each case has its own namespaces, and spends most of its time waiting.
        let run = script.env("JOBS", "3").output().unwrap();
        assert!(
            run.status.success(),
            "{middle}: {}",
            String::from_utf8_lossy(&[run.stdout, run.stderr].concat())
        );
    }
}
