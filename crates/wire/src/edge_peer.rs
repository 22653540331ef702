//! The hosts that may send to a switch's edge, and the side that each may speak for.

use std::fmt;
use std::net::IpAddr;

use ipnet::IpNet;
use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Side;

/// Written `{ side = "tenants", prefix = "192.0.2.0/24" }`, or as a bare prefix if it is *unbound*.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EdgePeer {
    pub prefix: IpNet,
    /// None if it may use the VNI of any side.
    pub side: Option<Side>,
}

/// A set of sides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sides(u8);

impl EdgePeer {
    /// One entry for each side, for a host that really is on all three.
    pub fn on_every_side(prefix: IpNet) -> [Self; 3] {
        Side::ALL.map(|side| Self { prefix, side: Some(side) })
    }

    /// Whether this admits all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.prefix.contains(&other.prefix) && (self.side.is_none() || self.side == other.side)
    }
}

impl Sides {
    /// All those that any entry for the host gives it.
    #[inline]
    pub fn of(host: IpAddr, peers: &[EdgePeer]) -> Self {
        let entries = peers.iter().filter(|peer| peer.prefix.contains(&host));
        Self(entries.fold(0, |bits, peer| bits | peer.side.map_or(u8::MAX, |side| 1 << side as u8)))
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
}

impl Serialize for EdgePeer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.side {
            _ if !serializer.is_human_readable() => (self.prefix, self.side).serialize(serializer),
            Some(side) => Bound { side, prefix: self.prefix }.serialize(serializer),
            None => self.prefix.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for EdgePeer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_any(EitherForm)
        } else {
            Deserialize::deserialize(deserializer).map(|(prefix, side)| Self { prefix, side })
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
        Ok(EdgePeer { prefix: text.parse().map_err(E::custom)?, side: None })
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<EdgePeer, A::Error> {
        let Bound { side, prefix } = Bound::deserialize(MapAccessDeserializer::new(map))?;
        Ok(EdgePeer { prefix, side: Some(side) })
    }
}
