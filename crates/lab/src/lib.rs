//! Scenarios, traffic, faults, the checker and the report.
//!
//! [`run`] takes a real tier through a [`scenario`] and records what happens. [`judge`] makes a [`report`] of that.

mod check;
mod history;
pub mod hooks;
pub mod judge;
pub mod placement;
pub mod priority;
pub mod recording;
pub mod relay;
pub mod report;
pub mod run;
pub mod scenario;
mod series;
mod summary;
mod traffic;
