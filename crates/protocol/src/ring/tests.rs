use std::collections::BTreeSet;
use std::thread;

use ferry_wire::datagram::Demand;
use ferry_wire::{Epoch, Network, SlotId, Time};
use proptest::prelude::*;

use super::*;

const BYTES: usize = 1024;

fn ends() -> (Writer, Reader, Ring) {
    let memory = || Memory::zeroed(Ring::words(BYTES));
    let ring = Ring { packets: memory(), receipts: memory() };
    let (mut writer, mut reader) = (Writer::new(ring.clone()).unwrap(), Reader::new(ring.clone()).unwrap());
    assert!(!writer.is_confirmed());
    assert_eq!(reader.look(), Ok(0));
    assert!(writer.is_confirmed());
    (writer, reader, ring)
}

/// Its length depends on its number.
fn packet(number: u32) -> Vec<u8> {
    number.to_le_bytes().into_iter().cycle().take(20 + number as usize % 90).collect()
}

fn label(number: u32) -> Label {
    Label { slot: SlotId(1), epoch: Epoch(1), number, side: Network::OUTSIDE, index: 0 }
}

/// Of a run of one packet.
fn number_of(mut bytes: &[u8]) -> u32 {
    let (found, its_packet) = Label::read_entry(&mut bytes).unwrap();
    assert_eq!((found, its_packet), (label(found.number), &packet(found.number)[..]));
    assert!(bytes.is_empty() || bytes == vec![0; padding(its_packet.len())]);
    found.number
}

fn send(writer: &mut Writer, number: u32) -> bool {
    let packet = packet(number);
    let fits = writer.push(Time::from_nanos(number.into()), || [(label(number), &packet[..])].into_iter());
    writer.publish(Demand::default(), (0, 0));
    fits
}

fn read(reader: &mut Reader) -> (Position, u32) {
    let mut bytes = Vec::new();
    let (position, _) = reader.next(&mut bytes).unwrap();
    (position, number_of(&bytes))
}

fn collect(writer: &mut Writer) -> Result<Vec<u32>, Closed> {
    let mut handed_back = Vec::new();
    writer.collect(|run, _| handed_back.push(number_of(&run.entries)))?;
    Ok(handed_back)
}

fn take_back(writer: &mut Writer) -> Vec<u32> {
    writer.take_back().0.iter().filter(|run| run.pending != 0).map(|run| number_of(&run.entries)).collect()
}

#[test]
fn a_ring_that_is_often_empty_keeps_to_its_first_words() {
    let (mut writer, mut reader, ring) = ends();
    for number in 0..100_000 {
        send(&mut writer, number);
        reader.look().unwrap();
        assert_eq!(read(&mut reader).1, number);
        reader.acknowledge(None);
        assert_eq!(collect(&mut writer), Ok(vec![]));
    }
    assert!(ring.packets.words()[32..].iter().all(|word| word.load(Ordering::Relaxed) == 0));
}

#[test]
#[should_panic(expected = "written over this switch's ring")]
fn a_switch_whose_own_runs_were_written_over_stops_rather_than_take_them_back() {
    let (mut writer, _reader, ring) = ends();
    send(&mut writer, 1);
    let header = RunHeader { bytes: 512, packets: 1, ..RunHeader::default() };
    Runs::of(&ring.packets, ring.capacity().unwrap()).write_header(Position::default(), header);
    writer.take_back();
}

/// The numbers of the packets in each run, which come back without their padding.
fn runs_taken_back(writer: &mut Writer, packet: impl Fn(u32) -> Vec<u8>) -> Vec<Vec<u32>> {
    let numbers = |run: &Run| {
        let mut entries = &run.entries[..];
        let numbers = Vec::from_iter((0..run.count).map(|index| {
            let (found, bytes) = Label::read_entry(&mut entries).unwrap();
            assert_eq!((found.index, bytes), (index, &packet(found.number)[..]));
            found.number
        }));
        assert!(entries.is_empty());
        numbers
    };
    writer.take_back().0.iter().map(numbers).collect()
}

#[test]
fn a_run_grows_until_it_is_published_or_reaches_a_limit() {
    let (mut writer, _reader, _) = ends();
    let packet = |number| Vec::from_iter(1..=number as u8);
    let limits = RunLimits { bytes: 3 * ENTRY_BYTES + 12, span: Some(std::time::Duration::from_nanos(50)) };
    let next_stamp = ferry_wire::datagram::Stamp(1).earliest().as_nanos();
    // They end by their size, by being published, by their span, at an older packet, by their span, and at a new stamp.
    for (number, at) in (0..).zip([0, 0, 0, 0, 0, 50, 51, 50, next_stamp - 1, next_stamp]) {
        writer.extend(limits, [(Time::from_nanos(at), label(number), &packet(number)[..])].into_iter());
        if number == 3 {
            writer.publish(Demand::default(), (0, 0));
        }
    }
    assert_eq!(runs_taken_back(&mut writer, packet), [&[0, 1, 2][..], &[3], &[4, 5], &[6], &[7], &[8], &[9]]);
}

#[test]
fn a_packet_of_any_length_comes_out_whole_wherever_the_ring_wraps() {
    for (length, streams) in (0..=100).flat_map(|length| [(length, false), (length, true)]) {
        let (mut writer, mut reader, _) = ends();
        let packet =
            |number: u32| Vec::from_iter((1..=length).map(|byte: u8| byte.wrapping_add(number as u8)));
        // One run is always unread, so no lap ends. With the short ones between them, runs begin at every word.
        for number in 0..400 {
            let (long, short) = (packet(number), vec![1; number as usize % 17]);
            let entries = [(label(number), &long[..]), (label(number), &short[..])];
            if streams {
                let limits = RunLimits { bytes: BYTES, span: None };
                writer.stream(limits, entries.into_iter().map(|(label, packet)| (Time::ZERO, label, packet)));
            } else {
                assert!(writer.push(Time::ZERO, || entries.into_iter()));
            }
            writer.publish(Demand::default(), (0, 0));
            reader.acknowledge(None);
            assert_eq!(collect(&mut writer), Ok(vec![]));
            let (mut expected, mut found) = (Vec::new(), Vec::new());
            for (index, (label, packet)) in (0..).zip(entries) {
                Label { index, ..label }.write_entry(&mut expected, packet);
                expected.resize(expected.len() + padding(packet.len()), 0);
            }
            reader.look().and_then(|_| reader.next(&mut found)).unwrap();
            assert_eq!(found, expected);
        }
    }
}

#[test]
fn a_receipt_for_a_run_that_can_still_grow_closes_the_ring() {
    let (mut writer, _reader, ring) = ends();
    writer
        .extend(RunLimits { bytes: BYTES, span: None }, [(Time::ZERO, label(4), &packet(4)[..])].into_iter());
    ring.receipts.words()[POSITION].fetch_add(RUN_WORDS + 5, Ordering::Relaxed);
    assert_eq!((collect(&mut writer), take_back(&mut writer)), (Err(Closed), vec![4]));
}

#[test]
fn what_is_read_is_kept_until_it_is_acknowledged_and_what_is_set_aside_comes_back() {
    let (mut writer, mut reader, _) = ends();
    let fitting = (0..).take_while(|&number| send(&mut writer, number)).count() as u32;
    reader.look().unwrap();
    let [_, (second, _), _] = [(); 3].map(|()| read(&mut reader));
    reader.set_aside(second, 1, false);
    assert_eq!(collect(&mut writer), Ok(vec![]));
    assert!(!send(&mut writer, fitting));
    reader.acknowledge(None);
    assert_eq!(collect(&mut writer), Ok(vec![1]));
    assert!(send(&mut writer, fitting));
    assert_eq!(take_back(&mut writer), (3..=fitting).collect::<Vec<_>>());
}

#[test]
fn of_a_run_only_the_packets_that_were_set_aside_come_back() {
    let (mut writer, mut reader, _) = ends();
    let packets = Vec::from_iter((0..5).map(packet));
    assert!(writer.push(Time::ZERO, || (0..).zip(&packets).map(|(number, it)| (label(number), &it[..]))));
    writer.publish(Demand::default(), (0, 0));
    let (run, _) = reader.look().and_then(|_| reader.next(&mut Vec::new())).unwrap();
    reader.set_aside(run, 0b11_1010, false);
    reader.acknowledge(None);
    let (mut expected, mut found) = (Vec::new(), Vec::new());
    for index in [1, 3, 4] {
        Label { index, ..label(index.into()) }.write_entry(&mut expected, &packet(index.into()));
    }
    writer.collect(|run, _| found.push((run.entries, run.count, run.pending))).unwrap();
    assert_eq!(found, [(expected, 5, 0b1_1010)]);
}

#[test]
fn what_has_been_taken_back_is_not_written_over_until_the_worker_has_left_it() {
    let (mut writer, mut reader, _) = ends();
    (0..3).for_each(|number| assert!(send(&mut writer, number)));
    reader.look().unwrap();
    assert_eq!(take_back(&mut writer), [0, 1, 2]);
    let (first, _) = read(&mut reader);
    reader.set_aside(first, 1, true);
    reader.acknowledge(None);
    assert_eq!((collect(&mut writer), writer.is_confirmed()), (Ok(vec![]), false));
    assert_eq!((reader.look(), writer.is_confirmed()), (Ok(0), true));
}

#[test]
fn a_run_that_has_gone_to_another_link_does_not_come_back() {
    let (mut writer, _reader, _) = ends();
    (0..3).for_each(|number| assert!(send(&mut writer, number)));
    writer.forget(|run| (number_of(&run.entries) == 1).into());
    assert_eq!(take_back(&mut writer), [0, 2]);
}

#[test]
fn the_oldest_run_counts_even_if_it_is_not_the_first() {
    let (mut writer, mut reader, _) = ends();
    [5, 2, 7].into_iter().for_each(|number| assert!(send(&mut writer, number)));
    reader.look().unwrap();
    let oldest = [(); 3].map(|()| {
        let oldest = writer.oldest_accepted().as_nanos();
        read(&mut reader);
        reader.acknowledge(None);
        collect(&mut writer).map(|_| oldest)
    });
    assert_eq!(oldest, [Ok(2), Ok(2), Ok(7)]);
}

#[test]
fn a_new_lap_begins_a_new_list_of_what_is_set_aside() {
    let (mut writer, mut reader, _) = ends();
    for number in 0..3 {
        send(&mut writer, number);
        reader.look().unwrap();
        let (position, _) = read(&mut reader);
        reader.set_aside(position, 1, false);
        reader.acknowledge(None);
        assert_eq!(collect(&mut writer), Ok(vec![number]));
    }
}

#[test]
fn a_receipt_for_no_run_closes_the_ring_and_frees_nothing() {
    // One position lies inside a run, and one beyond the last.
    for words in [1, 100] {
        let (mut writer, _reader, ring) = ends();
        send(&mut writer, 0);
        ring.receipts.words()[POSITION].fetch_add(words, Ordering::Relaxed);
        assert_eq!((collect(&mut writer), take_back(&mut writer)), (Err(Closed), vec![0]));
    }
}

#[test]
fn a_list_that_names_no_run_closes_the_ring_and_frees_nothing() {
    let (mut writer, mut reader, _) = ends();
    send(&mut writer, 0);
    reader.look().unwrap();
    let (position, _) = read(&mut reader);
    reader.set_aside(position.after(1), 1, false);
    reader.acknowledge(None);
    assert_eq!((collect(&mut writer), take_back(&mut writer)), (Err(Closed), vec![0]));
}

#[test]
fn a_worker_believes_neither_in_more_than_a_ring_holds_nor_in_a_run_that_ends_beyond_what_is_written() {
    for (word, more) in [(POSITION, BYTES), (FIRST_RUN, WORD_BYTES)] {
        let (mut writer, mut reader, ring) = ends();
        send(&mut writer, 0);
        ring.packets.words()[word].fetch_add(more as u64, Ordering::Relaxed);
        assert_eq!(reader.look().and_then(|_| reader.next(&mut Vec::new())), Err(Closed));
    }
}

#[test]
fn only_a_worker_that_has_asked_is_woken_and_only_once() {
    let (mut writer, mut reader, _) = ends();
    reader.ask_to_be_woken();
    assert_eq!([0, 1].map(|number| send(&mut writer, number) && writer.needs_waking()), [true, false]);
}

#[test]
fn either_end_sees_that_the_other_is_gone() {
    let ((writer, mut reader, _), (mut other_writer, other_reader, _)) = (ends(), ends());
    drop((writer, other_reader));
    assert_eq!((reader.look(), collect(&mut other_writer)), (Err(Closed), Err(Closed)));
}

/// The switch takes everything back again and again, while the worker reads and sets some runs aside.
#[test]
fn two_threads_lose_nothing_and_tear_nothing() {
    const RUNS: u32 = 200_000;
    let (mut writer, mut reader, _) = ends();
    let worker = thread::spawn(move || {
        let mut processed = BTreeSet::new();
        while let Ok(unread) = reader.look() {
            while reader.unread() > 0 {
                match read(&mut reader) {
                    (position, number) if number % 7 == 0 => reader.set_aside(position, 1, false),
                    (_, number) => _ = processed.insert(number),
                }
            }
            if unread > 0 { reader.acknowledge(None) } else { thread::yield_now() }
        }
        processed
    });
    let (mut kept, mut next) = (BTreeSet::new(), 0);
    while next < RUNS {
        kept.extend(collect(&mut writer).unwrap());
        if !writer.is_confirmed() || !send(&mut writer, next) {
            thread::yield_now();
            continue;
        }
        next += 1;
        if next % 1000 == 0 {
            kept.extend(take_back(&mut writer));
        }
    }
    drop(writer);
    kept.extend(worker.join().unwrap());
    assert_eq!(kept.len(), RUNS as usize);
}

fn garbage() -> impl Strategy<Value = Vec<(usize, u64)>> {
    // Wild numbers are refused at once, so most are near the positions that are in use.
    let value = prop_oneof![
        any::<u64>(),
        0..200_u64,
        (0..3_u64, 0..200_u64).prop_map(|(lap, words)| lap << 48 | words)
    ];
    prop::collection::vec((prop_oneof![0..16_usize, 0..Ring::words(BYTES)], value), 1..20)
}

proptest! {
    #[test]
    fn whatever_a_worker_writes_the_switch_gets_back_only_runs_that_it_wrote(garbage in garbage()) {
        let (mut writer, _reader, ring) = ends();
        for (number, (word, value)) in (0..).zip(garbage) {
            send(&mut writer, number);
            ring.receipts.words()[word].store(value, Ordering::Relaxed);
            collect(&mut writer).ok();
        }
        take_back(&mut writer);
    }

    #[test]
    fn whatever_a_switch_writes_the_worker_reads_no_more_than_a_ring_of_it(garbage in garbage()) {
        let (mut writer, mut reader, ring) = ends();
        for (number, (word, value)) in (0..).zip(garbage) {
            send(&mut writer, number);
            ring.packets.words()[word].store(value, Ordering::Relaxed);
            let mut bytes = Vec::new();
            if reader.look().is_err() {
                break;
            }
            prop_assert!(reader.addresses(reader.unread()).len() <= BYTES);
            while reader.unread() > 0 && reader.next(&mut bytes).is_ok() {}
            prop_assert!(bytes.len() <= BYTES);
        }
    }
}
