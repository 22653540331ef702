//! Which public address a host keeps to, by rendezvous hashing over the positions in the pool.
//!
//! A host gives each position a random score, and takes the best that it may use. An address never changes its position, so
//! a change moves only the hosts of an address that goes, and those that a new one wins.
//!
//! To score a large pool for each new flow would be slow. But the positions that beat all earlier ones, the *records*, can be
//! drawn directly, as in jump consistent hashing (Lamping and Veach, 2014). The last of them is the best of the whole pool.
//! Only if the host may not use that one are scores drawn, to fit those records, and the result is remembered.

use std::iter;
use std::sync::{Arc, Mutex};

use foldhash::HashMap;

/// The best position of all that are below `count`.
pub fn best_below(count: usize, draw: impl Fn(u32) -> u64) -> Option<usize> {
    records(draw(0)).take_while(|&position| position < count).last()
}

/// The best of these, which are in order.
pub fn best_of(mut positions: &[usize], draw: impl Fn(u32) -> u64) -> Option<usize> {
    let &last = positions.last()?;
    let uniform = |drawn: u64| drawn as f64 / u64::MAX as f64;
    let draw_for = |position: usize| draw(position as u32 + 1);
    let records = Vec::from_iter(records(draw(0)).take_while(|&it| it <= last));
    let (mut best, mut of_record) = ((-1.0, last), 1.0);
    // No position before a record beats the record before it, so most need no score.
    for &record in records.iter().rev() {
        let (earlier, from_record) = positions.split_at(positions.partition_point(|&it| it < record));
        let found = match from_record.first() {
            Some(&first) if first == record => Some((of_record, record)),
            _ => {
                let drawn = from_record.iter().map(|&it| (draw_for(it), it)).max_by_key(|it| it.0);
                drawn.map(|(drawn, position)| (of_record * uniform(drawn), position))
            }
        };
        best = found.filter(|it| it.0 > best.0).unwrap_or(best);
        // The best of all the scores before a record, each of which is uniform below that record's.
        of_record *= libm::pow(uniform(draw_for(record)), 1.0 / record as f64);
        if of_record <= best.0 {
            break;
        }
        positions = earlier;
    }
    Some(best.1)
}

/// The positions that were lately found by [`best_of`], each under its host's first draw.
#[derive(Clone, Debug, Default)]
pub struct Remembered(Arc<Mutex<HashMap<u64, Option<u32>>>>);

impl Remembered {
    /// About 2 MB.
    const MOST_HOSTS: usize = 100_000;

    pub fn get_or_find(&self, host: u64, find: impl FnOnce() -> Option<usize>) -> Option<usize> {
        let mut known = self.0.lock().expect("no search panics");
        if known.len() >= Self::MOST_HOSTS {
            known.clear();
        }
        known.entry(host).or_insert_with(|| find().map(|it| it as u32)).map(|it| it as usize)
    }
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
            let best = best_of(&positions, draw).unwrap();
            hosts[positions.binary_search(&best).unwrap()] += 1;
            assert_eq!(best_of(&Vec::from_iter(0..20), draw), best_below(20, draw));
        }
        assert!(hosts.iter().all(|count| (9600..10_400).contains(count)), "{hosts:?}");
    }

    /// By the definition, which scores every position.
    fn best_by_all_scores(positions: &[usize], draw: impl Fn(u32) -> u64) -> usize {
        let uniform = |position: usize| draw(position as u32 + 1) as f64 / u64::MAX as f64;
        let records = Vec::from_iter(records(draw(0)).take_while(|it| Some(it) <= positions.last()));
        let score = |position: usize| {
            let later = records.iter().rev().take_while(|&&it| it > position);
            let of_record: f64 = later.map(|&it| libm::pow(uniform(it), 1.0 / it as f64)).product();
            if records.contains(&position) { of_record } else { of_record * uniform(position) }
        };
        positions.iter().copied().max_by(|&a, &b| score(a).total_cmp(&score(b))).unwrap()
    }

    #[test]
    fn no_position_that_is_passed_over_could_have_won() {
        for host in 0..3000 {
            let draw = |number: u32| SipHasher13::new_with_keys(host, 0).hash(&number.to_le_bytes());
            let positions = Vec::from_iter((host as usize % 7..200).step_by(1 + host as usize % 50));
            assert_eq!(best_of(&positions, draw), Some(best_by_all_scores(&positions, draw)));
        }
    }

    #[test]
    fn a_hosts_later_flows_take_two_draws_however_many_addresses_are_retired() {
        let mut config = ferry_wire::ConfigFile::default().resolve([1, 2]).unwrap();
        let public = |n: u32| ferry_wire::config::PublicAddress::new((0x6440_0000 + n).into(), n % 2 == 1);
        config.public = (0..16_384).map(public).collect();
        let (pool, draws) = (crate::pool::Pool::new(&config), std::cell::Cell::new(0));
        for host in 0..50 {
            let draw = |number: u32| {
                draws.set(draws.get() + 1);
                SipHasher13::new_with_keys(host, 0).hash(&number.to_le_bytes())
            };
            let first = pool.paired(draw);
            draws.set(0);
            assert_eq!(pool.paired(draw), first);
            assert!(draws.get() <= 2, "{} draws", draws.get());
        }
    }
}
