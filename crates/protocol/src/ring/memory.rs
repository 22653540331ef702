//! The memory that a ring lies in, and how packets are copied into it and out of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ferry_flows::prefetch;
use yoke::Yoke;
use yoke::erased::ErasedArcCart;

use super::{CLOSED, Position, RunHeader, Runs, WORD_BYTES};

/// Words that another process may read or write at any moment.
#[derive(Clone)]
pub struct Memory {
    words: Yoke<&'static [AtomicU64], ErasedArcCart>,
    pub(super) copies: &'static Copies,
}

/// The memory that the other end writes. It may be mapped read-only, where a store would end the process, so this has none.
pub(super) struct ReadOnly(Memory);

impl ReadOnly {
    pub fn new(memory: Memory) -> Self {
        Self(memory)
    }

    /// Only a relaxed load is sure to work on such a mapping.
    #[inline]
    pub fn load(&self, word: usize) -> u64 {
        self.0.words()[word].load(Ordering::Relaxed)
    }

    #[inline]
    pub fn prefetch(&self, word: usize) {
        prefetch::item(self.0.words(), word);
    }

    #[inline]
    pub fn address(&self, word: usize) -> usize {
        prefetch::address(self.0.words(), word)
    }

    #[inline]
    pub fn run_header(&self, capacity: u64, at: Position) -> RunHeader {
        Runs::of(&self.0, capacity).header(at)
    }

    /// See [`Runs::copy`].
    #[inline]
    pub fn copy(&self, capacity: u64, from: Position, bytes: usize, out: &mut Vec<u8>) {
        Runs::of(&self.0, capacity).copy(from, bytes, out);
    }
}

/// Relaxed loads and stores of many words. The compiler makes those one at a time, so a driver may bring faster ones.
pub struct Copies {
    /// Appends the words' bytes.
    pub load: fn(&[AtomicU64], &mut Vec<u8>),
    /// Stores as many words as both have.
    pub store: fn(&[AtomicU64], &[[u8; WORD_BYTES]]),
}

impl Copies {
    pub const BY_WORDS: Self = Self {
        load: |words, out| {
            out.extend(words.iter().flat_map(|word| word.load(Ordering::Relaxed).to_ne_bytes()))
        },
        store: store_by_words,
    };
}

#[inline(always)]
pub(super) fn store_by_words(words: &[AtomicU64], bytes: &[[u8; WORD_BYTES]]) {
    words.iter().zip(bytes).for_each(|(word, &it)| word.store(u64::from_ne_bytes(it), Ordering::Relaxed));
}

impl Memory {
    /// The words' address is kept beside their owner, which saves a cache miss at each use.
    pub fn new(owner: impl AsRef<[AtomicU64]> + Send + Sync + 'static, copies: &'static Copies) -> Self {
        let words = Yoke::<&[AtomicU64], _>::attach_to_cart(Arc::new(owner), |owner| owner.as_ref());
        Self { words: words.erase_arc_cart(), copies }
    }

    /// For a ring whose ends are in one process.
    pub fn zeroed(words: usize) -> Self {
        Self::new((0..words).map(|_| AtomicU64::new(0)).collect::<Vec<_>>(), &Copies::BY_WORDS)
    }

    #[inline]
    pub fn words(&self) -> &[AtomicU64] {
        self.words.get()
    }

    /// Tells the other end, which then closes too. Only for the memory that this end writes.
    pub fn close(&self) {
        self.words()[CLOSED].store(1, Ordering::Release);
    }
}
