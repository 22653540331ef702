//! The encoded table that a worker keeps for switches that ask.

use ferry_wire::Time;
use ferry_wire::table::Version;

/// The encoded table is kept while switches ask for it, since a large one takes milliseconds to encode.
#[derive(Default)]
pub struct TableService(pub(super) Option<Encoded>);

pub(super) struct Encoded {
    pub(super) version: Version,
    pub(super) format: u8,
    pub(super) bytes: Vec<u8>,
    pub(super) kept_until: Time,
}

impl TableService {
    pub fn expire(&mut self, now: Time) {
        self.0.take_if(|it| now > it.kept_until);
    }
}
