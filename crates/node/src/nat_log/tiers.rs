//! Telling the files of several tiers apart. Each tier numbers its slots from 0, so one's lines say nothing of another's ports.
//!
//! Tiers that follow each other are read together, since one may have been founded over the other, with its addresses.
//! A restored tier counts as another, because the original may still run, as it does beside a drill.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use ferry_wire::Identity;

use super::Gap;

/// What one file shows of where it comes from.
#[derive(Default)]
pub(super) struct Origin {
    pub tiers: BTreeSet<Identity>,
    /// The times of its first and last lines.
    pub span: Option<Gap>,
    /// Likewise, of the lines at which it had slots. A tier's workers join while the one that it replaces still serves.
    /// They are kept by the tier that it had `named_last`, since a file can span a restore.
    pub serving: BTreeMap<Option<Identity>, Gap>,
    pub named_last: Option<Identity>,
    /// When it first took empty slots that may have had an earlier owner. A new tier's first have had none.
    pub succeeded_at: Option<SystemTime>,
    pub names_the_port: bool,
    /// Whether any of its lines has a place for a tier's name. The oldest leave that empty, and are in doubt for want of sums.
    pub could_name_its_tier: bool,
}

pub(super) struct Tiers {
    files: Vec<Origin>,
    /// When each tier is first and last seen to have slots.
    spans: BTreeMap<Identity, Gap>,
}

impl Tiers {
    pub fn of(mut files: Vec<Origin>) -> Self {
        // Before format 8 a file named its tier only when a slot moved. But a worker's next file begins at the very
        // time at which its last one ends.
        let mut in_order: Vec<_> =
            files.iter_mut().filter_map(|it| Some((it.span?, &mut it.tiers))).collect();
        in_order.sort_by_key(|&(span, _)| span);
        let (mut seams, mut spans) = (BTreeMap::<SystemTime, Identity>::new(), BTreeMap::new());
        for index in (0..in_order.len()).chain((0..in_order.len()).rev()) {
            let (span, tiers) = &mut in_order[index];
            if tiers.is_empty() {
                tiers.extend(seams.get(&span.from).or(seams.get(&span.until)));
            }
            if let Some(&tier) = tiers.first().filter(|_| tiers.len() == 1) {
                seams.extend([(span.from, tier), (span.until, tier)]);
            }
        }
        set_unnamed_apart(&mut files);
        for file in &files {
            let only = file.tiers.first().copied().filter(|_| file.tiers.len() == 1);
            for (tier, span) in file.serving.iter().filter_map(|(tier, span)| Some((tier.or(only)?, span))) {
                let all = spans.entry(tier).or_insert(*span);
                *all = Gap { from: all.from.min(span.from), until: all.until.max(span.until) };
            }
        }
        Self { files, spans }
    }

    /// For each file, whether it is to be left out: its tier ran beside one that has the port, or may have.
    pub fn foreign(&self) -> Vec<bool> {
        let own = self.own();
        let mut foreign: BTreeSet<_> = own.iter().flat_map(|&tier| self.beside(tier)).collect();
        foreign.extend(
            self.later()
                .filter(|&(tier, span)| !self.claims_to_succeed(tier, span.from))
                .map(|(tier, _)| tier),
        );
        foreign.retain(|tier| !own.contains(tier));
        let is_foreign =
            |file: &Origin| !foreign.is_empty() && !file.names_the_port && file.tiers.is_subset(&foreign);
        self.files.iter().map(is_foreign).collect()
    }

    /// The lives of the tiers that ran beside another, or may have: the other's files for that time may be missing.
    pub fn mixed(&self) -> Vec<Gap> {
        // If no file names the port, any tier may have it.
        let mut trusted = self.relatives(self.own());
        let first = self.relatives(self.spans.keys().take(1).copied().collect());
        if trusted.is_empty() && self.spans.keys().all(|tier| first.contains(tier)) {
            trusted = first;
        }
        self.spans
            .iter()
            .filter(|&(&tier, _)| !trusted.contains(&tier) || self.beside(tier).next().is_some())
            .map(|(_, &span)| span)
            .collect()
    }

    /// These tiers, and all that have handed running workers to one of them or taken any over, however indirectly.
    fn relatives(&self, mut tiers: BTreeSet<Identity>) -> BTreeSet<Identity> {
        while let Some(file) =
            self.files.iter().find(|file| !file.tiers.is_disjoint(&tiers) && !file.tiers.is_subset(&tiers))
        {
            tiers.extend(&file.tiers);
        }
        tiers
    }

    /// The tiers that began after the logs of the port's own end, and took over none of its workers. The port's tier may still
    /// run, and its later files not have been copied yet.
    fn later(&self) -> impl Iterator<Item = (Identity, Gap)> {
        let own = self.own();
        let end = own.iter().filter_map(|tier| self.spans.get(tier)).map(|span| span.until).max();
        self.spans.iter().map(|(&tier, &span)| (tier, span)).filter(move |&(tier, span)| {
            end.is_some_and(|end| end < span.from)
                && self.files_of(tier).all(|file| file.tiers.is_disjoint(&own))
        })
    }

    /// Whether it `began` as one does that is restored, or founded over another.
    fn claims_to_succeed(&self, tier: Identity, began: SystemTime) -> bool {
        self.files_of(tier).any(|file| file.succeeded_at == Some(began))
    }

    fn own(&self) -> BTreeSet<Identity> {
        self.files.iter().filter(|it| it.names_the_port).flat_map(|it| &it.tiers).copied().collect()
    }

    fn files_of(&self, tier: Identity) -> impl Iterator<Item = &Origin> {
        self.files.iter().filter(move |file| file.tiers.contains(&tier))
    }

    fn beside(&self, tier: Identity) -> impl Iterator<Item = Identity> {
        let span = self.spans.get(&tier);
        let overlaps =
            move |other: &Gap| span.is_some_and(|span| span.from < other.until && other.from < span.until);
        self.spans
            .iter()
            .filter(move |&(&other, span)| other != tier && overlaps(span))
            .map(|(&other, _)| other)
    }
}

/// Nothing shows that a worker's files which name no tier are of the same one as any other. So they count as a tier of their
/// own, and no other file can end their flows or cover their gaps.
fn set_unnamed_apart(files: &mut [Origin]) {
    let unnamed = files.iter_mut().filter(|it| it.tiers.is_empty());
    let mut in_order = Vec::from_iter(unnamed.filter_map(|it| Some((it.span?, it))));
    in_order.sort_by_key(|&(span, _)| span);
    let (mut seams, mut workers) = (BTreeMap::new(), BTreeMap::<u64, Vec<_>>::new());
    for (number, (span, file)) in (0..).zip(in_order) {
        let worker = *seams.entry(span.from).or_insert(number);
        seams.insert(span.until, worker);
        workers.entry(worker).or_default().push(file);
    }
    workers.retain(|_, files| !files.iter().any(|it| it.could_name_its_tier));
    for (history, files) in workers {
        files.into_iter().for_each(|file| _ = file.tiers.insert(Identity { tier: u64::MAX, history }));
    }
}
