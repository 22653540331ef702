//! What the checker saw go wrong, with enough to tell whether a fault excuses it.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use ferry_wire::{SlotId, SwitchId};
use serde::{Deserialize, Serialize};

use super::{Protocol, Span};

/// The most findings that one shard keeps. Later ones are only counted.
const MAX_FINDINGS: usize = 2_000_000;
const MAX_EXAMPLES_PER_KIND: usize = 4;
/// Losses or refusals on one path are one finding for as long as they follow each other this closely.
const RUN_GAP: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Packets went in and did not come out, and no refusal of their connection did either.
    Lost,
    /// The packet's switch and time are no longer known when its second copy comes:
    /// `switch` is 0, and `sent` is when the copy came.
    Duplicated,
    /// A packet came out after a later one of its flow, direction and switch.
    Reordered,
    /// A flow's mapping or backend changed. Counted once a flow.
    Remapped,
    /// A new flow was given a port that another still held, or that belongs to another slot.
    PortConflict,
    /// The tier reset or refused a flow that it had mapped. Counted once a flow; `sent` is when word came.
    Reset,
    /// The tier refused new connections; `sent` is when word came. Not a violation in itself.
    Refused,
    /// What came out is not what went in, rightly translated.
    Corrupted,
    /// A later copy of a SYN got another mapping, before its client had had an answer. It is a remap unless a successor did it.
    /// `mapped` is of the copy before, and `sent` lasts until this one came out.
    Reopened,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub kind: Kind,
    pub slot: SlotId,
    /// Where the packets went in. For a reset or a refusal, where those of the end that was told do.
    pub switch: SwitchId,
    /// When the packets went in. Only losses and refusals come in runs; other findings are one moment.
    /// But a conflict with another flow's port lasts until its packet came out.
    pub sent: Span,
    pub count: u64,
    /// From when the first packet to show the flow's mapping went in until it came out. That tells whose flow it is.
    /// For a port conflict, the flow that held the port. Meaningless for a run or a duplicate.
    pub mapped: Span,
    /// Of the flow. A run of losses may be of both.
    pub protocol: Protocol,
    /// For refusals: within a timeout before each, the tier had refused a server's UDP that could have been of that flow.
    #[serde(default)]
    pub follows_stray: bool,
    /// For losses: their switch said that it shed them, or had no room for them.
    #[serde(default)]
    pub was_shed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub listed: Vec<Finding>,
    /// What cannot be placed, and so cannot be excused: output that answers to no input, and
    /// whatever came after the list was full.
    pub unlisted: BTreeMap<Kind, u64>,
    /// The first few of each kind, in words.
    pub examples: BTreeMap<Kind, Vec<String>>,
    /// The position in `listed` of the latest run on each path.
    #[serde(skip)]
    runs: HashMap<(Kind, SlotId, SwitchId, Option<Protocol>, bool), usize>,
}

impl Findings {
    /// Listed and unlisted together.
    pub fn count(&self, kind: Kind) -> u64 {
        let listed = self.listed.iter().filter(|finding| finding.kind == kind).map(|finding| finding.count);
        listed.sum::<u64>() + self.unlisted.get(&kind).unwrap_or(&0)
    }

    pub fn merge(&mut self, other: Self) {
        self.listed.extend(other.listed);
        for (kind, count) in other.unlisted {
            *self.unlisted.entry(kind).or_default() += count;
        }
        for (kind, examples) in other.examples {
            examples.into_iter().for_each(|example| self.illustrate(kind, || example));
        }
    }

    pub fn add(&mut self, finding: Finding, describe: impl FnOnce() -> String) {
        self.illustrate(finding.kind, describe);
        let protocol = (finding.kind == Kind::Refused).then_some(finding.protocol);
        let path =
            (finding.kind, finding.slot, finding.switch, protocol, finding.follows_stray || finding.was_shed);
        let comes_in_runs = matches!(finding.kind, Kind::Lost | Kind::Refused);
        if let Some(run) = self.runs.get(&path).map(|&position| &mut self.listed[position])
            && finding.sent.first - run.sent.last <= RUN_GAP
            && run.sent.first - finding.sent.last <= RUN_GAP
        {
            run.sent = run.sent.joined(finding.sent);
            run.count += finding.count;
        } else if self.listed.len() < MAX_FINDINGS {
            self.runs.extend(comes_in_runs.then_some((path, self.listed.len())));
            self.listed.push(finding);
        } else {
            *self.unlisted.entry(finding.kind).or_default() += finding.count;
        }
    }

    pub fn add_unlisted(&mut self, kind: Kind, describe: impl FnOnce() -> String) {
        self.illustrate(kind, describe);
        *self.unlisted.entry(kind).or_default() += 1;
    }

    fn illustrate(&mut self, kind: Kind, describe: impl FnOnce() -> String) {
        let examples = self.examples.entry(kind).or_default();
        if examples.len() < MAX_EXAMPLES_PER_KIND {
            examples.push(describe());
        }
    }
}
