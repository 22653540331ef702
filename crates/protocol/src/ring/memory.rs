//! The memory that a ring lies in, and how packets are copied into it and out of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use yoke::Yoke;
use yoke::erased::ErasedArcCart;

use super::{CLOSED, WORD_BYTES};

/// Words that another process may read or write at any moment.
#[derive(Clone)]
pub struct Memory {
    words: Yoke<&'static [AtomicU64], ErasedArcCart>,
    pub(super) copies: &'static Copies,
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
