//! The error that names a bad key, and the checks that every part of the configuration uses.

use std::fmt::Debug;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use crate::packet::ip::is_one_host;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {fix}")]
pub struct ConfigError {
    pub field: String,
    pub fix: String,
}

pub(crate) type Checked = Result<(), ConfigError>;

impl ConfigError {
    pub fn new(field: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { field: field.into(), fix: fix.into() }
    }

    pub fn inside(self, parent: impl std::fmt::Display) -> Self {
        Self { field: format!("{parent}.{}", self.field), ..self }
    }
}

pub(crate) fn require(holds: bool, field: impl Into<String>, fix: impl Into<String>) -> Checked {
    if holds { Ok(()) } else { Err(ConfigError::new(field, fix)) }
}

pub fn within<T: PartialOrd + Debug>(field: &str, value: T, range: RangeInclusive<T>) -> Checked {
    if range.contains(&value) {
        return Ok(());
    }
    let fix = format!("is {value:?}; set it between {:?} and {:?}", range.start(), range.end());
    Err(ConfigError::new(field, fix))
}

pub(crate) fn at_most(field: &str, count: usize, most: usize, what: &str) -> Checked {
    require(count <= most, field, format!("has {count} {what}; keep to {most}"))
}

pub(super) fn fixed<T: PartialEq + Debug>(field: &str, new: T, old: T) -> Checked {
    require(new == old, field, format!("is fixed for the life of a tier; leave it at {old:?}"))
}

pub(crate) fn unicast(field: &str, address: IpAddr) -> Checked {
    require(is_one_host(address), field, format!("{address} names no one host; use a unicast address"))
}
