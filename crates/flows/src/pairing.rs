//! Which public address a host keeps to, by rendezvous hashing over the positions in the pool.
//!
//! A host gives each position a random score, and takes the best that it may use. An address never changes its position, so
//! a change moves only the hosts of an address that goes, and those that a new one wins.
//!
//! To score a large pool for each new flow would be slow. But the positions that beat all earlier ones, the *records*, can be
//! drawn directly, as in jump consistent hashing (Lamping and Veach, 2014). The last of them is the best of the whole pool.
//! Only if the host may not use that one are scores drawn, to fit those records.

use std::iter;

/// The best position of all that are below `count`.
pub fn best_below(count: usize, draw: impl Fn(u32) -> u64) -> Option<usize> {
    records(draw(0)).take_while(|&position| position < count).last()
}

pub fn best_of(positions: impl Iterator<Item = usize> + Clone, draw: impl Fn(u32) -> u64) -> Option<usize> {
    let last = positions.clone().max()?;
    let uniform = |position: usize| draw(position as u32 + 1) as f64 / u64::MAX as f64;
    let mut scores = Vec::from_iter(records(draw(0)).take_while(|&it| it <= last).map(|it| (it, 1.0)));
    for later in (1..scores.len()).rev() {
        // The best of all the scores before a record, each of which is uniform below that record's.
        let (count, score) = scores[later];
        scores[later - 1].1 = score * libm::pow(uniform(count), 1.0 / count as f64);
    }
    let score = |position| match scores.binary_search_by_key(&position, |&(record, _)| record) {
        Ok(record) => scores[record].1,
        Err(next) => scores[next - 1].1 * uniform(position),
    };
    positions.map(|it| (score(it), it)).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, position)| position)
}

fn records(mut hash: u64) -> impl Iterator<Item = usize> {
    iter::successors(Some(0), move |&position| {
        hash = hash.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        Some((((position as u64 + 1) << 31) / ((hash >> 33) + 1)) as usize)
    })
}

#[cfg(test)]
mod tests {
    use siphasher::sip::SipHasher13;

    use super::*;

    #[test]
    fn hosts_spread_evenly_over_any_positions() {
        let (positions, mut hosts) = ([0, 1, 7, 8, 100, 5000], [0; 6]);
        for host in 0..60_000 {
            let draw = |number: u32| SipHasher13::new_with_keys(host, 0).hash(&number.to_le_bytes());
            let best = best_of(positions.into_iter(), draw).unwrap();
            hosts[positions.binary_search(&best).unwrap()] += 1;
            assert_eq!(best_of(0..20, draw), best_below(20, draw));
        }
        assert!(hosts.iter().all(|count| (9600..10_400).contains(count)), "{hosts:?}");
    }
}
