//! The operator's commands, against real local tiers.

mod balancer;
mod configuring;
mod egress;
mod ids;
mod installed;
mod lifetime;
mod narrow;
mod next_hops;
mod offload;
mod operating;
mod power_cut;
mod real_apps;
mod rig;
mod shipped;
mod stored;
mod tunnel;
mod units;
mod upgrade;
mod upkeep;
mod watching;
