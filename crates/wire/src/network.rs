//! The address spaces that a tier connects. Two tenants may both have a host 10.0.0.2, so an address alone names no host.

use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Side;

/// A tenant's number inside the tier. No number is used twice, though a name or a VNI may be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TenantId(pub u32);

impl TenantId {
    /// The tenant that has no name: the hosts on `edge.tenants_vni` that are no named tenant's.
    pub const DEFAULT: Self = Self(0);
    /// A packet's label has 23 bits for its network.
    pub const MAX: Self = Self(8_000_000);
}

/// The outside, the backends, or the hosts of one tenant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(transparent)]
pub struct Network(pub u32);

impl Network {
    pub const OUTSIDE: Self = Self(0);
    pub const BACKENDS: Self = Self(1);
    const FIRST_TENANT: u32 = 2;

    #[inline]
    pub fn side(self) -> Side {
        [Side::Outside, Side::Backends, Side::Tenants][self.0.min(Self::FIRST_TENANT) as usize]
    }

    /// None for the outside and for the backends.
    #[inline]
    pub fn tenant(self) -> Option<TenantId> {
        self.0.checked_sub(Self::FIRST_TENANT).map(TenantId)
    }

    /// The same, but None for the default tenant too.
    #[inline]
    pub fn named_tenant(self) -> Option<TenantId> {
        self.tenant().filter(|&tenant| tenant != TenantId::DEFAULT)
    }
}

impl From<TenantId> for Network {
    #[inline]
    fn from(tenant: TenantId) -> Self {
        Self(tenant.0.saturating_add(Self::FIRST_TENANT))
    }
}

/// [`Side::Tenants`] stands for the default tenant.
impl From<Side> for Network {
    #[inline]
    fn from(side: Side) -> Self {
        const OF_SIDES: &[Network; 3] =
            &[Network(Network::FIRST_TENANT + TenantId::DEFAULT.0), Network::OUTSIDE, Network::BACKENDS];
        OF_SIDES[side as usize]
    }
}

impl fmt::Debug for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.named_tenant() {
            Some(tenant) => tenant.fmt(f),
            None => self.side().fmt(f),
        }
    }
}
