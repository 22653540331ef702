//! Queues that keep only their newest items.

use std::collections::VecDeque;

/// Returns the one that had to make room.
pub fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, most: usize) -> Option<T> {
    let oldest = if queue.len() == most { queue.pop_front() } else { None };
    queue.push_back(item);
    oldest
}
