//! How runs of packets lie in a ring.

use std::sync::atomic::{AtomicU64, Ordering};

use ferry_wire::Time;
use ferry_wire::datagram::{ENTRY_BYTES, Label};

use super::memory::{Copies, Memory, store_by_words};
use super::{FIRST_RUN, Position, RUN_WORDS, WORD_BYTES, padding};

const LABEL_WORDS: usize = ENTRY_BYTES / WORD_BYTES;
/// A short packet is stored as two stretches of this many words, which may overlap, and its last word. That takes no loop,
/// whose end could not be predicted.
const HALF_WORDS: usize = 4;
const SHORT_ENTRY_WORDS: usize = LABEL_WORDS + 2 * HALF_WORDS + 1;

/// The runs of a ring, which wrap around its end.
#[derive(Clone, Copy)]
pub(super) struct Runs<'a> {
    words: &'a [AtomicU64],
    copies: &'static Copies,
}

#[derive(Clone, Copy, Default)]
pub(super) struct RunHeader {
    /// With the padding.
    pub bytes: u32,
    pub packets: u16,
    pub padding: u16,
    pub accepted_at: Time,
}

impl RunHeader {
    #[inline]
    pub fn words(self) -> u64 {
        RUN_WORDS + u64::from(self.bytes).div_ceil(WORD_BYTES as u64)
    }

    #[inline]
    pub fn entry_bytes(self) -> usize {
        (self.bytes as usize).saturating_sub(self.padding.into())
    }
}

impl<'a> Runs<'a> {
    #[inline]
    pub fn of(packets: &'a Memory, capacity: u64) -> Self {
        Self { words: &packets.words()[FIRST_RUN..FIRST_RUN + capacity as usize], copies: packets.copies }
    }

    #[inline]
    fn index(self, at: Position) -> usize {
        at.0 as usize & (self.words.len() - 1)
    }

    #[inline]
    fn word(self, at: Position) -> &'a AtomicU64 {
        &self.words[self.index(at)]
    }

    /// So many words from there on, which must be no more than the ring has: before its end, and after.
    #[inline]
    fn stretch(self, from: Position, words: usize) -> impl Iterator<Item = &'a [AtomicU64]> {
        let (wrapped, rest) = self.words.split_at(self.index(from));
        let first = words.min(rest.len());
        [&rest[..first], &wrapped[..words - first]].into_iter().filter(|words| !words.is_empty())
    }

    #[inline]
    pub fn header(self, at: Position) -> RunHeader {
        let [sizes, time] = [0, 1].map(|word| self.word(at.after(word)).load(Ordering::Relaxed));
        RunHeader {
            bytes: sizes as u32,
            packets: (sizes >> 32) as u16,
            padding: (sizes >> 48) as u16,
            accepted_at: Time::from_nanos(time),
        }
    }

    #[inline]
    pub fn write_header(self, at: Position, RunHeader { bytes, packets, padding, accepted_at }: RunHeader) {
        let sizes = u64::from(bytes) | u64::from(packets) << 32 | u64::from(padding) << 48;
        self.word(at).store(sizes, Ordering::Relaxed);
        self.word(at.after(1)).store(accepted_at.as_nanos(), Ordering::Relaxed);
    }

    /// Returns where it ends.
    #[inline(always)]
    pub fn write_entry(self, at: Position, label: Label, packet: &[u8]) -> Position {
        let (header, words) = (label.entry_header(packet.len()), packet.len().div_ceil(WORD_BYTES));
        let second = words.wrapping_sub(HALF_WORDS + 1);
        if second <= HALF_WORDS
            && let Some(room) = self.words[self.index(at)..].first_chunk::<SHORT_ENTRY_WORDS>()
            && let whole = packet.as_chunks().0
            && let Some(second_half) = whole.get(second..second + HALF_WORDS)
        {
            let (for_label, room) = room.split_at(LABEL_WORDS);
            store_by_words(for_label, &header);
            store_by_words(room, &whole[..HALF_WORDS]);
            store_by_words(&room[second..][..HALF_WORDS], second_half);
            room[second + HALF_WORDS].store(u64::from_ne_bytes(last_word(packet)), Ordering::Relaxed);
        } else {
            (0..).zip(header).for_each(|(word, bytes)| self.store(at.after(word), bytes));
            Self::write_packet(self.words, self.copies, at.after(LABEL_WORDS as u64), packet);
        }
        at.after((LABEL_WORDS + words) as u64)
    }

    /// The same, with [stores that bypass the cache](Copies::stream) unless the entry wraps around the ring's end.
    #[inline(always)]
    pub fn stream_entry(self, at: Position, label: Label, packet: &[u8]) -> Position {
        let (start, words) = (self.index(at), LABEL_WORDS + packet.len().div_ceil(WORD_BYTES));
        let Some(room) = self.words.get(start..start + words) else {
            return self.write_wrapping_entry(at, label, packet);
        };
        let [first, second] = label.entry_header(packet.len()).map(u64::from_ne_bytes);
        // A lap's first word shares its line with the ring's header, which should stay in the cache until it is published.
        let is_in_header = start == RUN_WORDS as usize;
        if is_in_header {
            room[0].store(first, Ordering::Relaxed);
        }
        (self.copies.stream)(&room[usize::from(is_in_header)..], (first, second), packet);
        at.after(words as u64)
    }

    #[cold]
    fn write_wrapping_entry(self, at: Position, label: Label, packet: &[u8]) -> Position {
        self.write_entry(at, label, packet)
    }

    #[inline(always)]
    fn store(self, at: Position, bytes: [u8; WORD_BYTES]) {
        self.word(at).store(u64::from_ne_bytes(bytes), Ordering::Relaxed);
    }

    /// It takes the fields apart, or the caller would store them for every packet.
    #[inline(never)]
    fn write_packet(words: &'a [AtomicU64], copies: &'static Copies, start: Position, packet: &[u8]) {
        let (runs, (mut whole, rest)) = (Self { words, copies }, packet.as_chunks());
        if !rest.is_empty() {
            runs.store(start.after(whole.len() as u64), last_word(packet));
        }
        for words in runs.stretch(start, whole.len()) {
            (copies.store)(words, whole);
            whole = &whole[words.len()..];
        }
    }

    /// Where each entry of a run begins, and its length without its padding. Only for the end that wrote the run.
    pub fn entries(self, run: Position, header: RunHeader) -> impl Iterator<Item = (Position, usize)> {
        (0..header.packets).scan(run.after(RUN_WORDS), move |next, _| {
            let label = [0, 1].map(|word| self.word(next.after(word)).load(Ordering::Relaxed).to_ne_bytes());
            let (start, bytes) = (*next, Label::entry_bytes(label.as_flattened()));
            *next = start.after(bytes.div_ceil(WORD_BYTES) as u64);
            Some((start, bytes))
        })
    }

    /// Appends so many bytes, which must be no more than the ring has.
    #[inline]
    pub fn copy(self, from: Position, bytes: usize, out: &mut Vec<u8>) {
        let end = out.len() + bytes;
        for words in self.stretch(from, bytes.div_ceil(WORD_BYTES)) {
            (self.copies.load)(words, out);
        }
        out.truncate(end);
    }
}

impl Copies {
    /// Does what [`Copies::stream`] must, by means of a function that stores one word.
    #[inline(always)]
    pub fn store_entry(
        words: &[AtomicU64],
        label: (u64, u64),
        packet: &[u8],
        store: impl Fn(&AtomicU64, u64),
    ) {
        let (for_label, room) = words.split_at(words.len() - packet.len().div_ceil(WORD_BYTES));
        if let [first, _] = for_label {
            store(first, label.0);
        }
        for_label.last().inspect(|second| store(second, label.1));
        let Some((last, room)) = room.split_last() else { return };
        let whole = &packet.as_chunks().0[..room.len()];
        let copy = |room: &[AtomicU64], whole: &[[u8; WORD_BYTES]]| {
            room.iter().zip(whole).for_each(|(word, &bytes)| store(word, u64::from_ne_bytes(bytes)))
        };
        let ((stretches, rest), (whole_stretches, whole_rest)) =
            (room.as_chunks::<HALF_WORDS>(), whole.as_chunks::<HALF_WORDS>());
        stretches.iter().zip(whole_stretches).for_each(|(room, whole)| copy(room, whole));
        copy(rest, whole_rest);
        store(last, u64::from_ne_bytes(last_word(packet)));
    }
}

/// The last one to eight bytes of a packet, with zeros for its padding.
#[inline(always)]
fn last_word(packet: &[u8]) -> [u8; WORD_BYTES] {
    let word = match packet.last_chunk() {
        Some(&last) => u64::from_le_bytes(last) >> (8 * padding(packet.len())),
        None => packet.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    word.to_le_bytes()
}
