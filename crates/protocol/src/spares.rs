//! The emptied buffers of one link, kept so that steady traffic allocates nothing.

const MAX_BUFFERS: usize = 64;

#[derive(Default)]
pub struct Spares {
    buffers: Vec<Vec<u8>>,
    /// How many, from the bottom, have not been taken since the last shrink.
    idle: usize,
    freed_bytes: usize,
}

impl Spares {
    pub fn take(&mut self) -> Vec<u8> {
        let buffer = self.buffers.pop().unwrap_or_default();
        self.idle = self.idle.min(self.buffers.len());
        buffer
    }

    /// The place of the next that will be taken.
    #[inline]
    pub fn prefetch(&self) {
        ferry_flows::prefetch::item(&self.buffers, self.buffers.len().wrapping_sub(1));
    }

    pub fn put(&mut self, mut buffer: Vec<u8>) {
        if self.buffers.len() < MAX_BUFFERS {
            buffer.clear();
            self.buffers.push(buffer);
        } else {
            self.freed_bytes += buffer.capacity();
        }
    }

    /// Frees those that nothing has needed since the last call. Returns all the bytes freed since then.
    pub fn shrink(&mut self) -> usize {
        let idle_bytes: usize = self.buffers.drain(..self.idle).map(|buffer| buffer.capacity()).sum();
        self.idle = self.buffers.len();
        idle_bytes + std::mem::take(&mut self.freed_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_freed_and_what_steady_traffic_needs_is_kept() {
        let mut spares = Spares::default();
        (0..100).for_each(|_| spares.put(Vec::with_capacity(1000)));
        assert_eq!(spares.shrink(), 36_000);
        for freed_bytes in [61_000, 0, 0] {
            let in_flight = [(); 3].map(|()| spares.take());
            assert!(in_flight.iter().all(|buffer| buffer.capacity() == 1000));
            in_flight.into_iter().for_each(|buffer| spares.put(buffer));
            assert_eq!(spares.shrink(), freed_bytes);
        }
        assert_eq!(spares.shrink(), 3000);
    }
}
