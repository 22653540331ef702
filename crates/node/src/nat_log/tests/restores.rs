//! A forward in the logs of a tier that was restored, or founded anew.

use super::*;

fn forwarded(new: bool) -> Entry {
    let target =
        Target { backend: flow(1).client, protocol: Default::default(), tenant: Some("acme".into()) };
    Entry::Forwarded {
        slot: SLOT,
        new,
        forward: Forward { mapping: PORT.parse().unwrap(), to: vec![target] },
    }
}

/// The file of a history that takes the slot empty at this time, and then logs these.
fn history(number: u64, began: u64, entries: &[(u64, Entry)]) -> String {
    let identity = Identity::at_founding(number);
    let has = |slots| Entry::Has { identity: Some(identity), slots, of: 1, lost: 0, precedes_packets: true };
    let took = Entry::Took { identity, epoch: Epoch(number as u32), slots: vec![SLOT], inherited: true };
    file(
        &[&[(began - 1, has(Vec::new())), (began, took)], entries, &[(began + 90, has(vec![SLOT]))]].concat(),
    )
}

/// The stretches of the forward, the latest first.
fn stretches(files: &[&String]) -> Vec<[Option<u64>; 2]> {
    let dir = tempfile::tempdir().unwrap();
    for (number, text) in files.iter().enumerate() {
        fs::write(dir.path().join(format!("{number}.{EXTENSION}")), text).unwrap();
    }
    let history = History::read(dir.path(), PORT.parse().unwrap(), Some(Duration::ZERO)).unwrap();
    let seconds = |time: SystemTime| time.duration_since(second(0)).unwrap().as_secs();
    let forwards = history.during(Window::instant(second(380))).forwards;
    forwards.iter().map(|it| [it.from, it.until].map(|time| time.map(seconds))).collect()
}

#[test]
fn a_forward_ends_where_a_history_begins_that_does_not_have_it() {
    let first = history(1, 100, &[(150, forwarded(true))]);
    let [without, with] = [&[][..], &[(200, forwarded(false))]].map(|entries| history(2, 200, entries));
    assert_eq!(stretches(&[&first]), [[Some(150), None]]);
    assert_eq!(stretches(&[&first, &without]), [[Some(150), Some(200)]]);
    assert_eq!(stretches(&[&first, &with]), [[Some(150), None]]);

    let added_again = history(2, 200, &[(250, forwarded(true))]);
    assert_eq!(stretches(&[&first, &added_again]), [[Some(250), None], [Some(150), Some(200)]]);
    let restored_again = history(3, 300, &[(300, forwarded(false))]);
    assert_eq!(stretches(&[&first, &without, &restored_again]), [[Some(300), None], [Some(150), Some(200)]]);
}

#[test]
fn a_failover_ends_no_forward_though_the_beginning_of_its_history_has_been_pruned() {
    let identity = Identity::default();
    let has =
        Entry::Has { identity: Some(identity), slots: vec![SLOT], of: 1, lost: 0, precedes_packets: true };
    let dead = file(&[(100, has), (150, forwarded(true))]);
    assert_eq!(stretches(&[&dead, &file(&[(200, took(5, true)), (399, Entry::Alive)])]), [[Some(150), None]]);
}
