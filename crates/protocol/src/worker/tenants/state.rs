//! How far a worker has got in counting its tenants' flows.

use ferry_wire::Time;
use ferry_wire::table::Version;

#[derive(Default)]
pub struct TenantCensus {
    pub(super) count_at: Time,
    pub(super) report_at: Time,
    /// The version of the table with which the count that is under way began.
    pub(super) began_in: Version,
}
