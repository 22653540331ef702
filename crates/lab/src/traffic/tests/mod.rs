//! The generator and the checker against a fake tier, with and without planted defects.

mod bench;
mod defects;
mod fake_tier;
mod prompts;
mod shedding;
mod workload;

use super::Outcome;
use crate::check::Kind::{self, *};

/// How many there are of each kind of finding of which there are any.
fn found(outcome: &Outcome) -> Vec<(Kind, u64)> {
    let kinds = [Lost, Duplicated, Reordered, Remapped, PortConflict, Reset, Refused, Corrupted, Reopened];
    kinds
        .map(|kind| (kind, outcome.findings.count(kind)))
        .into_iter()
        .filter(|&(_, count)| count > 0)
        .collect()
}

fn kinds(outcome: &Outcome) -> Vec<Kind> {
    found(outcome).into_iter().map(|(kind, _)| kind).collect()
}
