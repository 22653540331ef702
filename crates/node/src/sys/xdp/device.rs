//! What AF_XDP needs to know of the host's network devices.

use std::net::IpAddr;
use std::os::fd::AsRawFd;

use anyhow::{Context, Result};
use nix::ifaddrs::getifaddrs;
use socket2::{Domain, Socket, Type};

use crate::sys::address::ip_of;

#[derive(Clone)]
pub struct Device {
    pub name: String,
    pub(super) index: u32,
    pub(super) mac: [u8; 6],
    pub(super) queues: u32,
}

impl Device {
    pub fn named(name: &str) -> Result<Self> {
        let mut entries = getifaddrs()?.filter(|entry| entry.interface_name == name);
        let link = entries.find_map(|entry| entry.address?.as_link_addr().copied());
        let link = link.with_context(|| format!("this host has no device {name:?}"))?;
        let (index, mac) = (link.ifindex() as u32, link.addr().unwrap_or_default());
        Ok(Self { name: name.into(), index, mac, queues: receive_queues(name)? })
    }

    pub fn with_address(address: IpAddr) -> Result<Self> {
        let entry = getifaddrs()?.find(|entry| ip_of(entry) == Some(address));
        Self::named(&entry.with_context(|| format!("no device has the address {address}"))?.interface_name)
    }
}

pub fn local_addresses() -> Result<Vec<IpAddr>> {
    Ok(getifaddrs()?.filter_map(|entry| ip_of(&entry)).collect())
}

/// As `ethtool --show-channels` has them. The `xdp` crate's count leaves out the combined ones, which most cards have.
fn receive_queues(name: &str) -> Result<u32> {
    const ETHTOOL_GCHANNELS: u32 = 0x3c;
    let socket = Socket::new(Domain::UNIX, Type::DGRAM, None)?;
    let mut channels = [ETHTOOL_GCHANNELS, 0, 0, 0, 0, 0, 0, 0, 0];
    // SAFETY: zero is a valid request. The kernel writes one `ethtool_channels`, which is nine words.
    unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(to, byte)| *to = byte as _);
        request.ifr_ifru.ifru_data = channels.as_mut_ptr().cast();
        libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL, &raw mut request);
    }
    // A driver that will not say is taken to have one. Any others then go to the UDP socket.
    let [.., receive_only, _, _, combined] = channels;
    Ok((receive_only + combined).max(1))
}
