//! Drivers on loopback, talking to each other and to intruders.

mod datagrams;
mod intruders;
mod messages;
mod neighbours;
mod probe;
