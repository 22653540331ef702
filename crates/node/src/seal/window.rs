//! Which of a sender's recent counters have been seen (RFC 6479).

use ferry_flows::prefetch;

use super::Rejection;

const WORDS: u64 = 32;

/// A ring of bits. It remembers at least the `64 × (WORDS − 1)` counters below the highest.
#[derive(Clone, Default)]
pub(super) struct Window {
    highest_word: u64,
    seen: [u64; WORDS as usize],
}

impl Window {
    #[inline]
    pub fn prefetch(&self, counter: u64) {
        prefetch::whole(&self.highest_word);
        prefetch::item(&self.seen, (counter / 64 % WORDS) as usize);
    }

    /// Takes each counter once at most.
    pub fn admit(&mut self, counter: u64) -> Result<(), Rejection> {
        let (word, bit) = (counter / 64, 1 << (counter % 64));
        if word + WORDS <= self.highest_word {
            return Err(Rejection::TooOld);
        }
        for passed in (self.highest_word + 1..=word).take(WORDS as usize) {
            self.seen[(passed % WORDS) as usize] = 0;
        }
        self.highest_word = self.highest_word.max(word);
        let seen = &mut self.seen[(word % WORDS) as usize];
        if *seen & bit != 0 {
            return Err(Rejection::Replayed);
        }
        *seen |= bit;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_takes_no_counter_twice_and_every_recent_one_once() {
        let (mut window, mut taken) = (Window::default(), BTreeSet::new());
        let (mut random, mut highest) = (SmallRng::seed_from_u64(1), 0_u64);
        for _ in 0..200_000 {
            let ahead = if random.random_bool(0.001) { 5000 } else { 20 };
            let counter = random.random_range(highest.saturating_sub(3000)..highest + ahead);
            match window.admit(counter) {
                Ok(()) => assert!(taken.insert(counter)),
                Err(Rejection::Replayed) => assert!(taken.contains(&counter)),
                Err(_) => assert!(highest - counter > 64 * (WORDS - 1)),
            }
            highest = highest.max(counter);
        }
        assert_eq!(window.admit(u64::MAX), Ok(()));
        assert_eq!(window.admit(u64::MAX), Err(Rejection::Replayed));
    }
}
