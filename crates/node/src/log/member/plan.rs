//! When a stopped member may vote again. No I/O.
//!
//! Every confirmed write reached two of the three disks, and at most one disk has been rewound or wiped
//! since. Two members are a quorum, so any two that run must hold every confirmed write between them.
//!
//! A disk may be rewound as far as an earlier log, from before a restore. Each log counts its terms from one, so Raft's
//! order means nothing between two of them. The disks' [origins](Origin) are therefore compared first.

use ferry_wire::Identity;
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
        #[serde(default)]
        origin: Origin,
    },
}

/// Which log a disk belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The disk holds nothing, or its member has an older build, which does not say.
    #[default]
    Unknown,
    /// It has no write of any tier.
    NoTier,
    /// The one into which this history was founded or restored. No two logs have the same.
    History(Identity),
}

impl Origin {
    fn history(self) -> Option<Identity> {
        match self {
            Self::History(identity) => Some(identity),
            Self::Unknown | Self::NoTier => None,
        }
    }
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

    pub fn origin(&self) -> Origin {
        match *self {
            Self::Empty | Self::Damaged(_) => Origin::Unknown,
            Self::Holds { origin, .. } => origin,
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
    Active {
        unused: bool,
        from: End,
        #[serde(default)]
        origin: Origin,
    },
}

impl Standing {
    fn origin(&self) -> Origin {
        match self {
            Self::Stopped(disk) | Self::Unable(disk) => disk.origin(),
            Self::Active { origin, .. } => *origin,
        }
    }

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
    let may_vote =
        disk.end().is_some() && is_of_this_log(disk.origin(), &Vec::from_iter(standings().flatten()));
    // A log's tier comes after all its entries that have none, whatever an earlier log's terms say.
    let end = |theirs: &Standing| match (theirs.origin(), disk.origin()) {
        (Origin::History(_), Origin::NoTier) => Some((u64::MAX, u64::MAX)),
        (Origin::Unknown, _) | (_, Origin::Unknown) => theirs.end(),
        (its, ours) => theirs.end().filter(|_| its == ours),
    };
    // We hold all that a stopped member does, so we and the third lack nothing, whichever disk is old.
    // Ties go by id, so that the member furthest behind always stays out.
    let behind_us = |(other, standing): &(u8, Option<Standing>)| match standing {
        Some(theirs @ Standing::Stopped(_)) => (end(theirs), *other) < (disk.end(), id),
        // It stays out whatever its place, if we or the third hold all that it does. Its disk is not a lost one.
        Some(theirs @ Standing::Unable(_)) => {
            let third = others.iter().filter(|(third, _)| third != other);
            let ends = third.filter_map(|(_, standing)| standing.as_ref()).map(end);
            ends.chain([disk.end()]).any(|held| end(theirs) <= held)
        }
        _ => false,
    };
    let is_unable = |(_, standing): &&(u8, Option<Standing>)| matches!(standing, Some(Standing::Unable(_)));

    if *disk == Disk::Empty && standings().all(|standing| standing.is_some_and(unused)) {
        Plan::Found
    } else if may_vote && (others.is_empty() || others.iter().any(behind_us)) {
        Plan::Resume
    } else if standings().all(|standing| matches!(standing, Some(Standing::Active { .. }))) {
        Plan::Copy
    } else if let Some(&(lender, _)) = others.iter().find(is_unable).filter(|_| may_vote) {
        Plan::Adopt(lender)
    } else {
        Plan::Wait
    }
}

/// At most one disk is of another log. So two that have the same history are right, and two that differ need the third.
fn is_of_this_log(ours: Origin, others: &[&Standing]) -> bool {
    let differs = |other: &&&Standing| other.origin().history().is_some() && other.origin() != ours;
    match (ours, &Vec::from_iter(others.iter().filter(differs))[..]) {
        (Origin::Unknown, _) | (_, []) => true,
        // The tier's first write may have reached only that member, which cannot go on alone.
        (Origin::NoTier, [_]) => true,
        // Raft would take a running one for a member of this log.
        (Origin::History(_), [Standing::Stopped(_) | Standing::Unable(_)]) => {
            others.iter().any(|other| other.origin() == ours)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACTIVE: Option<Standing> =
        Some(Standing::Active { unused: false, from: None, origin: Origin::Unknown });

    fn holds(last_term: u64, last_index: u64) -> Disk {
        Disk::Holds { last_term, last_index, term: last_term, origin: Origin::Unknown }
    }

    fn of(origin: Origin, term: u64) -> Disk {
        Disk::Holds { last_term: term, last_index: term, term, origin }
    }

    const OLD: Origin = Origin::History(Identity { tier: 1, history: 1 });
    const NEW: Origin = Origin::History(Identity { tier: 1, history: 2 });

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
            let active = Some(Standing::Active {
                unused: false,
                from: holds(2, third).end(),
                origin: Origin::Unknown,
            });
            for standing in [stopped(&holds(2, third)), active] {
                assert_eq!(plan(0, &behind, &[(1, standing), (2, unable.clone())]), then);
            }
            assert_eq!(plan(0, &holds(2, third), &[(1, None), (2, unable.clone())]), then);
        }
    }

    #[test]
    fn a_disk_of_an_earlier_log_never_votes_and_is_never_adopted() {
        let new = of(NEW, 2);
        let active = Some(Standing::Active { unused: false, from: None, origin: NEW });
        let standings = [stopped(&new), Some(Standing::Unable(new.clone())), active.clone(), None];
        for old in [of(OLD, 9), of(OLD, 2), of(Origin::NoTier, 9)] {
            for (first, second) in standings.iter().flat_map(|it| standings.iter().map(move |and| (it, and)))
            {
                let then = plan(2, &old, &[(0, first.clone()), (1, second.clone())]);
                assert_ne!(then, Plan::Resume);
                assert_eq!(then == Plan::Copy, [first, second] == [&active; 2]);
            }
            assert_eq!(plans([&new, &new, &old]), [Plan::Resume, Plan::Resume, Plan::Wait]);
            for standing in [stopped(&old), Some(Standing::Unable(old.clone()))] {
                assert_eq!(plan(0, &new, &[(1, active.clone()), (2, standing)]), Plan::Resume);
            }
        }
    }

    #[test]
    fn two_disks_of_different_logs_wait_for_the_third() {
        assert_eq!(plan(0, &of(NEW, 9), &[(1, stopped(&of(OLD, 2))), (2, None)]), Plan::Wait);
        assert_eq!(plans([&of(NEW, 9), &of(OLD, 2), &Disk::Empty]), [Plan::Wait; 3]);
    }

    #[test]
    fn a_log_returns_if_its_tier_has_reached_one_disk_or_if_a_member_does_not_say() {
        let two_resume = [Plan::Resume, Plan::Resume, Plan::Wait];
        assert_eq!(plans([&of(NEW, 4), &of(Origin::NoTier, 3), &of(Origin::NoTier, 2)]), two_resume);
        assert_eq!(plans([&holds(4, 4), &of(NEW, 3), &of(NEW, 2)]), two_resume);
        assert_eq!(plans([&holds(4, 4), &holds(3, 3), &of(NEW, 2)]), two_resume);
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
