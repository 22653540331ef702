//! When a stopped member may vote again. No I/O.
//!
//! Every confirmed write reached two of the three disks, and at most one disk has been rewound or wiped
//! since. Two members are a quorum, so any two that run must hold every confirmed write between them.

use serde::{Deserialize, Serialize};

/// A new log begins in this term, and the first election is for the next.
const FOUNDING_TERM: u64 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    Empty,
    Damaged(String),
    /// Where its Raft log ends, and the latest term that it has heard of.
    Holds {
        last_term: u64,
        last_index: u64,
        term: u64,
    },
}

/// Raft's own order: a log that ends later holds all the confirmed writes of one that ends earlier.
pub type End = Option<(u64, u64)>;

impl Disk {
    pub fn end(&self) -> End {
        match *self {
            Self::Empty | Self::Damaged(_) => None,
            Self::Holds { last_term, last_index, .. } => Some((last_term, last_index)),
        }
    }

    /// Whether it shows that no election has involved it.
    pub fn is_unused(&self) -> bool {
        matches!(self, Self::Empty | Self::Holds { term: ..=FOUNDING_TERM, .. })
    }
}

/// What a supervisor says of its member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It will not vote without asking the others first.
    Stopped(Disk),
    /// The same, and etcd has just failed to run there: its disk is read-only, say, or its port is taken.
    Unable(Disk),
    /// It votes, or may be about to. Its log ends no earlier than `from`.
    Active { unused: bool, from: End },
}

impl Standing {
    fn end(&self) -> End {
        match self {
            Self::Stopped(disk) | Self::Unable(disk) => disk.end(),
            Self::Active { from, .. } => *from,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Start a new log.
    Found,
    /// Vote on the disk as it is.
    Resume,
    /// Replace the disk with a copy of the leader's, made after the other two have committed alone.
    Copy,
    /// Take over the log of this member, which cannot run and ends later. Then plan again.
    Adopt(u8),
    Wait,
}

/// `others` has the id of each other member, and its standing if it answered.
pub fn plan(id: u8, disk: &Disk, others: &[(u8, Option<Standing>)]) -> Plan {
    let standings = || others.iter().map(|(_, standing)| standing.as_ref());
    let unused = |standing: &Standing| match standing {
        Standing::Stopped(disk) | Standing::Unable(disk) => disk.is_unused(),
        Standing::Active { unused, .. } => *unused,
    };
    // We hold all that a stopped member does, so we and the third lack nothing, whichever disk is old.
    // Ties go by id, so that the member furthest behind always stays out.
    let behind_us = |(other, standing): &(u8, Option<Standing>)| match standing {
        Some(Standing::Stopped(theirs)) => (theirs.end(), *other) < (disk.end(), id),
        // It stays out whatever its place, if we or the third hold all that it does. Its disk is not a lost one.
        Some(Standing::Unable(theirs)) => {
            let third = others.iter().filter(|(third, _)| third != other);
            let ends = third.filter_map(|(_, standing)| standing.as_ref()).map(Standing::end);
            ends.chain([disk.end()]).any(|end| theirs.end() <= end)
        }
        _ => false,
    };
    let is_unable = |(_, standing): &&(u8, Option<Standing>)| matches!(standing, Some(Standing::Unable(_)));

    if *disk == Disk::Empty && standings().all(|standing| standing.is_some_and(unused)) {
        Plan::Found
    } else if disk.end().is_some() && (others.is_empty() || others.iter().any(behind_us)) {
        Plan::Resume
    } else if standings().all(|standing| matches!(standing, Some(Standing::Active { .. }))) {
        Plan::Copy
    } else if let Some(&(lender, _)) = others.iter().find(is_unable).filter(|_| disk.end().is_some()) {
        Plan::Adopt(lender)
    } else {
        Plan::Wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACTIVE: Option<Standing> = Some(Standing::Active { unused: false, from: None });

    fn holds(last_term: u64, last_index: u64) -> Disk {
        Disk::Holds { last_term, last_index, term: last_term }
    }

    fn stopped(disk: &Disk) -> Option<Standing> {
        Some(Standing::Stopped(disk.clone()))
    }

    /// Each member's plan when all three have stopped.
    fn plans(disks: [&Disk; 3]) -> [Plan; 3] {
        [0, 1, 2].map(|id| {
            let others = (0..).zip(disks.map(stopped)).filter(|(other, _)| *other != id);
            plan(id, disks[usize::from(id)], &others.collect::<Vec<_>>())
        })
    }

    #[test]
    fn after_a_power_loss_the_two_furthest_resume() {
        let disks = [holds(2, 9), holds(2, 20), holds(3, 10), holds(3, 11)];
        for case in 0..disks.len().pow(3) {
            let three = [case % 4, case / 4 % 4, case / 16];
            let plans = plans(three.map(|disk| &disks[disk]));
            let waiting: Vec<_> =
                (0..3).filter(|&id| plans[id] != Plan::Resume).map(|id| three[id]).collect();
            assert_eq!(waiting, [three.into_iter().min().unwrap()]);
        }
    }

    #[test]
    fn two_do_not_make_a_quorum_while_the_third_is_silent() {
        let (old, lagging) = (holds(2, 9), holds(2, 20));
        assert_eq!(plan(0, &old, &[(1, stopped(&lagging)), (2, None)]), Plan::Wait);
        assert_eq!(plan(0, &old, &[(1, ACTIVE), (2, None)]), Plan::Wait);
        assert_eq!(plan(0, &old, &[(1, ACTIVE), (2, ACTIVE)]), Plan::Copy);
    }

    #[test]
    fn two_go_on_without_one_that_cannot_run_only_if_they_hold_all_that_it_does() {
        let (behind, unable) = (holds(2, 9), Some(Standing::Unable(holds(2, 20))));
        for (third, then) in [(19, Plan::Adopt(2)), (20, Plan::Resume), (21, Plan::Resume)] {
            let active = Some(Standing::Active { unused: false, from: holds(2, third).end() });
            for standing in [stopped(&holds(2, third)), active] {
                assert_eq!(plan(0, &behind, &[(1, standing), (2, unable.clone())]), then);
            }
            assert_eq!(plan(0, &holds(2, third), &[(1, None), (2, unable.clone())]), then);
        }
    }

    #[test]
    fn a_log_is_founded_only_if_no_member_has_seen_one() {
        let (empty, damaged) = (&Disk::Empty, &Disk::Damaged("torn".into()));
        assert_eq!(plans([empty; 3]), [Plan::Found; 3]);
        assert_eq!(plans([empty, &holds(1, 3), empty]), [Plan::Found, Plan::Resume, Plan::Found]);
        assert_eq!(plans([empty, &holds(2, 4), empty]), [Plan::Wait, Plan::Resume, Plan::Wait]);
        assert_eq!(plans([empty, damaged, empty]), [Plan::Wait; 3]);
        assert_eq!(plan(0, empty, &[(1, stopped(empty)), (2, None)]), Plan::Wait);
        assert_eq!(plan(0, empty, &[(1, stopped(empty)), (2, ACTIVE)]), Plan::Wait);
    }
}
