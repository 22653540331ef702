//! The hosts that may send to a switch's edge, and the side that each may speak for.

use std::fmt;
use std::net::IpAddr;

use ipnet::IpNet;
use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Side;

/// Written `{ side = "tenants", prefix = "192.0.2.0/24" }`, or as a bare prefix if it is *unbound*.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EdgePeer {
    pub prefix: IpNet,
    /// None if it may use the VNI of any side.
    pub side: Option<Side>,
    /// The tenants or backends that it may send for, besides those of the routes that name it.
    pub speaks_for: Vec<IpNet>,
}

/// A set of sides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sides(u8);

impl EdgePeer {
    /// One that speaks only for the hosts of its routes.
    pub fn new(prefix: IpNet, side: Option<Side>) -> Self {
        Self { prefix, side, speaks_for: Vec::new() }
    }

    /// One entry for each side, for a host that really is on all three.
    pub fn on_every_side(prefix: IpNet) -> [Self; 3] {
        Side::ALL.map(|side| Self::new(prefix, Some(side)))
    }

    /// Whether this admits all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.prefix.contains(&other.prefix)
            && (self.side.is_none() || self.side == other.side)
            && other.speaks_for.iter().all(|hosts| self.speaks_for.iter().any(|it| it.contains(hosts)))
    }
}

impl Sides {
    /// All those that any entry for the host gives it. This scans them, so a switch asks [`Sources`](crate::sources::Sources).
    pub fn of(host: IpAddr, peers: &[EdgePeer]) -> Self {
        let entries = peers.iter().filter(|peer| peer.prefix.contains(&host));
        entries.map(Self::given_by).fold(Self::default(), Self::union)
    }

    pub(crate) fn given_by(peer: &EdgePeer) -> Self {
        Self(peer.side.map_or(u8::MAX, |side| 1 << side as u8))
    }

    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn contains(self, side: Side) -> bool {
        self.0 >> side as u8 & 1 == 1
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Bound {
    side: Side,
    prefix: IpNet,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    speaks_for: Vec<IpNet>,
}

/// The form in messages and in the log.
#[derive(Serialize, Deserialize)]
struct Stored {
    prefix: IpNet,
    side: Option<Side>,
    #[serde(default)]
    speaks_for: Vec<IpNet>,
}

impl Serialize for EdgePeer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let speaks_for = self.speaks_for.clone();
        match self.side {
            _ if !serializer.is_human_readable() => {
                Stored { prefix: self.prefix, side: self.side, speaks_for }.serialize(serializer)
            }
            Some(side) => Bound { side, prefix: self.prefix, speaks_for }.serialize(serializer),
            None => self.prefix.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for EdgePeer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_any(EitherForm)
        } else {
            Deserialize::deserialize(deserializer).map(|Stored { prefix, side, speaks_for }| Self {
                prefix,
                side,
                speaks_for,
            })
        }
    }
}

/// Unlike an untagged enum, this keeps the error that says what is wrong with an entry.
struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = EdgePeer;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(r#"a peer like { side = "tenants", prefix = "192.0.2.0/24" }"#)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<EdgePeer, E> {
        Ok(EdgePeer::new(text.parse().map_err(E::custom)?, None))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<EdgePeer, A::Error> {
        let Bound { side, prefix, speaks_for } = Bound::deserialize(MapAccessDeserializer::new(map))?;
        Ok(EdgePeer { prefix, side: Some(side), speaks_for })
    }
}
