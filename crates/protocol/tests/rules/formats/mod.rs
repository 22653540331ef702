//! The golden files, `N.golden`, which have the bytes of every message and record of each format, one sample a line.
//!
//! A format that has been released must be read and written back byte for byte. A rollback and the comparison of the
//! log's head rest on that. The format that is being developed must only be read with nothing lost, so adding a field
//! with a default changes no file. `PIN_FORMAT=1` writes the file of that format afresh.

mod sample;

use std::fs;

use ferry_protocol::{Backup, ClusterState};
use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::datagram::{Redirect, Renewal, Standing};
use ferry_wire::format::FIRST_TAGGED;
use ferry_wire::log::{Batch, Head, Move};
use ferry_wire::message::{Cursor, Message, Progress, SlotLoad};
use ferry_wire::table::{Legacy, Placement};
use ferry_wire::{DecodeError, VERSION, decode, encode, fixed};
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The last format that has been released.
const RELEASED: u8 = 9;

/// A type that is encoded by itself, and not only as part of another.
struct Root {
    name: &'static str,
    /// Each as it is sent, and with tagged fields. The second shows what the positions of a fixed layout mean.
    samples: fn() -> Vec<Encodings>,
    /// Reads what was sent, and encodes it again in both ways.
    rewrite: fn(&[u8]) -> Result<Encodings, DecodeError>,
}

type Encodings = [Vec<u8>; 2];

fn root<T: Serialize + DeserializeOwned, const FIXED: bool>(name: &'static str) -> Root {
    fn both<T: Serialize, const FIXED: bool>(value: T) -> Encodings {
        [if FIXED { fixed::encode(&value) } else { encode(&value) }, encode(&value)]
    }
    Root {
        name,
        samples: || sample::samples().into_iter().map(both::<T, FIXED>).collect(),
        rewrite: |bytes| if FIXED { fixed::decode(bytes) } else { decode(bytes) }.map(both::<T, FIXED>),
    }
}

fn roots() -> Vec<Root> {
    macro_rules! roots {
        ($fixed:literal: $($kind:ident),*) => { vec![$(root::<$kind, $fixed>(stringify!($kind))),*] };
    }
    let mut all = roots![false: Message, Batch, Head, ClusterState, Backup];
    all.extend(roots![true: Placement, SlotLoad, Cursor]);
    all.extend(roots![true: Renewal, Standing, Redirect, BarrierPing, Legacy, Move, Progress]);
    all
}

fn path(format: u8) -> String {
    format!("{}/tests/rules/formats/{format}.golden", env!("CARGO_MANIFEST_DIR"))
}

fn pin() {
    let line = |root: &Root, encodings: Encodings| {
        let mut words = encodings.map(hex::encode).to_vec();
        words.dedup();
        format!("{} {}\n", root.name, words.join(" "))
    };
    let roots = roots();
    let lines = roots.iter().flat_map(|root| (root.samples)().into_iter().map(move |it| line(root, it)));
    fs::write(path(VERSION), lines.collect::<String>()).unwrap();
}

fn tree(bytes: &[u8]) -> Value {
    rmpv::decode::read_value(&mut &bytes[1..]).unwrap()
}

/// Whether `now` says all that `then` did.
fn keeps(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Map(now), Value::Map(then)) => {
            then.iter().all(|then| now.iter().any(|now| keeps(&now.0, &then.0) && keeps(&now.1, &then.1)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| keeps(now, then))
        }
        _ => now == then,
    }
}

fn check(root: &Root, then: &Encodings, is_released: bool) -> Result<(), String> {
    let was = tree(&then[1]);
    let now = (root.rewrite)(&then[0]).map_err(|error| format!("{} {was} is {error}", root.name))?;
    let is_kept = keeps(&tree(&now[1]), &was) && (!is_released || now[0] == then[0]);
    if is_kept { Ok(()) } else { Err(format!("{} {was} has become {}", root.name, tree(&now[1]))) }
}

#[test]
fn every_pinned_message_and_record_means_what_it_did() {
    if std::env::var_os("PIN_FORMAT").is_some() && VERSION != RELEASED {
        pin();
    }
    let roots = roots();
    for format in FIRST_TAGGED..=VERSION {
        let advice = match format <= RELEASED {
            true => "It has been released: see \"Changing a type\" in docs/design/formats.md",
            false => "If that is meant, run this test with PIN_FORMAT=1",
        };
        for line in fs::read_to_string(path(format)).expect(advice).lines() {
            let words: Vec<_> = line.split(' ').collect();
            let root = roots.iter().find(|root| root.name == words[0]).expect(advice);
            let then = [words[1], words[words.len() - 1]].map(|word| hex::decode(word).unwrap());
            if let Err(why) = check(root, &then, format <= RELEASED) {
                panic!("Format {format} has changed: {why}. {advice}.");
            }
        }
    }
}

/// MessagePack cannot tell `Some(None)` from `None`, for one.
#[test]
fn every_message_and_record_is_read_as_it_was_written() {
    for root in roots() {
        (root.samples)().iter().try_for_each(|sample| check(&root, sample, true)).unwrap();
    }
}

#[test]
fn the_golden_files_notice_each_kind_of_incompatible_change() {
    macro_rules! passes {
        ($fixed:literal, $released:literal, { $($field:tt)* }) => {{
            #[derive(Serialize, serde::Deserialize)]
            struct Changed { $($field)* }
            let then = (root::<Legacy, $fixed>("").samples)().remove(0);
            check(&root::<Changed, $fixed>(""), &then, $released).is_ok()
        }};
    }
    use ferry_wire::format::is_default;

    assert!(passes!(false, false, { #[serde(default)] new: u8, epoch: u32, slot: u64, deaths: u8 }));
    assert!(
        !passes!(false, false, { slot: u32, epoch: u32, deaths: u8, new: u8 }),
        "a new field has no default"
    );
    assert!(!passes!(false, false, { slot: u32, epoch: u32 }), "a field is gone");
    assert!(!passes!(false, false, { slot: u32, epoch: u32, #[serde(default)] died: u8 }), "one is renamed");
    assert!(!passes!(false, false, { slot: u16, epoch: u32, deaths: u8 }), "one is narrower");
    assert!(!passes!(true, false, { epoch: u32, slot: u32, deaths: u8 }), "two have changed places");
    assert!(
        !passes!(false, true, { slot: u32, epoch: u32, deaths: u8, #[serde(default)] new: u8 }),
        "it is written"
    );
    assert!(passes!(false, true, {
        slot: u32, epoch: u32, deaths: u8, #[serde(default, skip_serializing_if = "is_default")] new: u8
    }));
}
