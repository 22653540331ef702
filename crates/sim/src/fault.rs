//! What can go wrong, and the moments at which it can be made to.

use std::fmt;
use std::time::Duration;

use ferry_wire::NodeId;
use ferry_wire::event::Moment;

/// Anything that a fault can strike.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Site {
    Node(NodeId),
    Log,
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub victims: Vec<Site>,
    pub harm: Harm,
    pub lasts: Duration,
}

#[derive(Clone, Debug)]
pub enum Harm {
    /// Takes a worker's whole instance with it. Some of what it was about to send gets out.
    Crash,
    /// Likewise, it may stop anywhere in what it was about to send.
    Freeze,
    /// A freeze in which the victims' clocks stand still, as when a hypervisor pauses a virtual machine.
    Pause,
    /// Ends a freeze early, at a worse moment.
    Thaw,
    /// Cuts the victims off from those of `others` that are not victims.
    Cut { others: Vec<Site>, way: Way, severs: Severs },
    /// Troubles all that goes to or from the victims.
    Storm(Medium, Storm),
    /// Datagrams to or from the victims vanish if they are larger than this MTU. Healing does not end it.
    Narrow(u16),
}

/// What can be wrong with a next hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Dead,
    /// It passes packets on, and answers no echo. This one can outlast the healing.
    Mute,
    /// It answers half of them.
    Lossy,
    /// It answers so many echoes in each second, and no more.
    Rations(u8),
    /// Likewise, but by a token bucket that holds a tenth of a second's worth, as a hardware router does.
    Polices(u32),
}

/// As the victims see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Out,
    In,
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severs {
    Datagrams,
    Connections(Connections),
    Everything(Connections),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Connections {
    /// Messages arrive, in order, when the cut ends.
    Stall,
    /// Messages are lost.
    Break,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    Datagrams,
    /// No connection behaves so, but the protocol claims to be safe if one did.
    Messages,
    /// A lost request or reply is answered as unknown, and a doubled write is too, and lands late.
    Log,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Storm {
    pub lost_percent: u8,
    pub doubled_percent: u8,
    pub late_percent: u8,
    pub lateness: Duration,
}

/// A fault that waits for its moment, and strikes once.
#[derive(Clone, Debug)]
pub struct Ambush {
    pub cue: Cue,
    pub target: Target,
    pub harm: Harm,
    pub lasts: Duration,
}

/// All but the last come between a node's poll and its sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    Reached(Moment),
    Held,
    /// The source is about to send its final copy.
    HandingOver,
    /// The destination is about to confirm a final copy.
    Confirming,
    Released,
    Resumed,
    /// The destination has begun to serve.
    TakenOver,
    /// The leader is about to ask a destination whether there was a release.
    AskingDestination,
    Inherited,
    Elected,
    FenceLogged,
    VotersProposed,
    VotersAdopted,
    /// A worker is about to send packets.
    Sending,
    /// A worker has taken an input, and has not been polled.
    Unpolled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The node that gave the cue.
    Itself,
    /// Of the cue's move, or else of the last one.
    Source,
    Destination,
    BothParties,
    Leader,
    Site(Site),
}

impl Fault {
    /// If this fault keeps `medium` from going this way, what it does to a connection.
    pub fn cuts(&self, from: Site, to: Site, medium: Medium) -> Option<Connections> {
        let Harm::Cut { ref others, way, severs } = self.harm else { return None };
        let crosses = |inside, outside| {
            self.victims.contains(inside) && others.contains(outside) && !self.victims.contains(outside)
        };
        let crossed = way != Way::In && crosses(&from, &to) || way != Way::Out && crosses(&to, &from);
        let fate = match (severs, medium) {
            (Severs::Datagrams, Medium::Datagrams) => Connections::Break,
            (Severs::Connections(fate), Medium::Messages | Medium::Log) | (Severs::Everything(fate), _) => {
                fate
            }
            _ => return None,
        };
        crossed.then_some(fate)
    }

    pub fn storm(&self, from: Site, to: Site, medium: Medium) -> Option<Storm> {
        let Harm::Storm(troubled, storm) = self.harm else { return None };
        (troubled == medium && (self.victims.contains(&from) || self.victims.contains(&to))).then_some(storm)
    }

    pub fn mtu(&self, from: Site, to: Site) -> Option<u16> {
        let Harm::Narrow(mtu) = self.harm else { return None };
        (self.victims.contains(&from) || self.victims.contains(&to)).then_some(mtu)
    }

    /// Whether this fault can keep either of two sites from hearing the other.
    pub fn comes_between(&self, a: Site, b: Site, medium: Medium) -> bool {
        match self.harm {
            Harm::Crash | Harm::Freeze | Harm::Pause | Harm::Thaw => {
                self.victims.contains(&a) || self.victims.contains(&b)
            }
            Harm::Cut { .. } => self.cuts(a, b, medium).or(self.cuts(b, a, medium)).is_some(),
            Harm::Storm(..) => self.storm(a, b, medium).is_some(),
            Harm::Narrow(_) => false,
        }
    }
}

impl Site {
    pub fn node(self) -> Option<NodeId> {
        if let Self::Node(node) = self { Some(node) } else { None }
    }

    pub fn is_worker(self) -> bool {
        matches!(self, Self::Node(NodeId::Worker(_)))
    }

    pub fn is_switch(self) -> bool {
        matches!(self, Self::Node(NodeId::Switch(_)))
    }

    pub fn is_coordinator(self) -> bool {
        matches!(self, Self::Node(NodeId::Coordinator(_)))
    }
}

impl From<NodeId> for Site {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

impl fmt::Debug for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "{node}"),
            Self::Log => write!(f, "log"),
        }
    }
}
