//! All that the director and a host say to each other. The host dials. Times are by the host's clock.

use std::io::{BufReader, Write};
use std::net::{IpAddr, TcpStream};

use anyhow::Result;
use ferry_wire::Time;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::check::Span;
use crate::hooks::protocol::{frame, read_frame_within};
use crate::recording::Usage;
use crate::series::Series;
use crate::traffic::{Cue, Outcome};

/// Enough for the outcome of a host whose every packet was slow.
const MAX_WORD_BYTES: usize = 1 << 31;

#[derive(Debug, Serialize, Deserialize)]
pub enum ToDirector {
    /// `life` is new each time that the host's command starts.
    Hello { host: IpAddr, life: u64, digest: u64 },
    /// Answers [`ToHost::Fill`].
    Filled,
    /// Answers [`ToHost::Tally`]: the open flows in each slot.
    Flows(Vec<u64>),
    /// Answers [`Cue::StopMeasuring`], with its instances' memory, and the share of its processor time that was not idle.
    Used(Vec<Usage>, Series, f64),
    /// Answers [`ToHost::Sweep`], with the times when the life of some other host was out of reach.
    Swept(#[serde(with = "ferry_wire::fixed")] Box<Outcome>, Vec<(u64, Span)>),
    /// The host cannot go on.
    Trouble(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToHost {
    /// By `run`, a host that has lost power finds its disks again.
    Welcome {
        run: u64,
    },
    Refused(String),
    /// The tier is up.
    Fill,
    Cue(Time, Cue),
    Tally,
    Sweep,
    Over,
}

/// Whoever cannot be written to is gone, which shows elsewhere.
pub fn say(mut stream: &TcpStream, word: &impl Serialize) {
    stream.write_all(&frame(word)).ok();
}

pub fn hear<T: DeserializeOwned>(stream: &mut BufReader<TcpStream>) -> Result<T> {
    read_frame_within(stream, MAX_WORD_BYTES)
}
