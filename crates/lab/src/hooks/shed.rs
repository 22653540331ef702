//! A switch names each packet that it sheds to the shard that sent it, so that only those are excused.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use ferry_wire::{SwitchId, Time};

use crate::check::{ShedNotice, Stamp};

/// Notices gather for this long, so that they cost a switch little.
const LINGER: Duration = Duration::from_millis(2);

pub struct Shed {
    /// For each shard.
    notices: Vec<(SocketAddr, ShedNotice)>,
    socket: Option<UdpSocket>,
    pub due: Time,
}

impl Shed {
    pub fn new(switch: SwitchId, shards: &[SocketAddr]) -> Self {
        let notices = shards.iter().map(|&shard| (shard, ShedNotice { switch, serials: Vec::new() }));
        Self { notices: notices.collect(), socket: None, due: Time::NEVER }
    }

    pub fn note<'a>(&mut self, now: Time, packets: impl Iterator<Item = &'a [u8]>) {
        for stamp in packets.filter_map(Stamp::find) {
            if let Some((_, notice)) = self.notices.get_mut(stamp.shard as usize) {
                notice.serials.push(stamp.serial);
                self.due = self.due.min(now + LINGER * ferry_protocol::knob!("FX_NOTICE", 1) as u32);
            }
        }
    }

    /// A notice that is lost leaves its packets with no excuse.
    pub fn flush(&mut self) {
        self.due = Time::NEVER;
        self.socket = self.socket.take().or_else(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok());
        for (shard, notice) in &mut self.notices {
            for datagram in notice.datagrams() {
                self.socket.as_ref().map(|socket| socket.send_to(&datagram, *shard));
            }
            notice.serials.clear();
        }
    }
}
