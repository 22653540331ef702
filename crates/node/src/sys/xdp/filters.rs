//! Finds the host's packet filters. XDP runs before all of them, and one may be what keeps strangers from the edge.

use std::fs;
use std::io::{self, Read};
use std::os::fd::AsRawFd;

use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Socket, Type};
use zerocopy::IntoBytes;

use super::Device;

const NFT_GET_RULES: u16 = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETRULE) as u16;
const XFRM_GET_POLICIES: u16 = 0x15;
const TC_INGRESS: u32 = 0xFFFF_FFF2;

// The netlink groups in which the kernel announces changes.
const NFT_CHANGES: u32 = 1 << (libc::NFNLGRP_NFTABLES - 1);
const TC_CHANGES: u32 = libc::RTMGRP_TC as u32;
const XFRM_POLICY_CHANGES: u32 = 8;

const NFTABLES: &str = "nftables rules";
const TC: &str = "tc filters";
const IPSEC: &str = "IPsec policies";

/// Watches for filters that the frames of one device would bypass.
///
/// To list them takes a capability that a running switch no longer has. So it subscribes to their changes while it can.
pub struct Filters {
    device: Device,
    nftables: Option<Socket>,
    tc: Option<Socket>,
    ipsec: Option<Socket>,
}

impl Filters {
    pub fn watch(device: &Device) -> io::Result<Self> {
        Ok(Self {
            device: device.clone(),
            nftables: subscribe(libc::NETLINK_NETFILTER, NFT_CHANGES)?,
            tc: subscribe(libc::NETLINK_ROUTE, TC_CHANGES)?,
            ipsec: subscribe(libc::NETLINK_XFRM, XFRM_POLICY_CHANGES)?,
        })
    }

    /// Names a filter that the host may have now. It needs `CAP_NET_ADMIN`.
    pub fn present(&self) -> io::Result<Option<&'static str>> {
        let ingress = [0, self.device.index, 0, TC_INGRESS, 0];
        self.first_of([
            (NFTABLES, has_entries(libc::NETLINK_NETFILTER, NFT_GET_RULES, &[0])?),
            (TC, has_entries(libc::NETLINK_ROUTE, libc::RTM_GETTFILTER, &ingress)?),
            (IPSEC, has_entries(libc::NETLINK_XFRM, XFRM_GET_POLICIES, &[])?),
        ])
    }

    /// Names a filter that may have been added since the watch began.
    pub fn added(&self) -> io::Result<Option<&'static str>> {
        let is_ours = |kind, device| kind == libc::RTM_NEWTFILTER && device == self.device.index;
        self.first_of([
            (NFTABLES, has_notice(&self.nftables, |_, _| true)?),
            (TC, has_notice(&self.tc, is_ours)?),
            (IPSEC, has_notice(&self.ipsec, |_, _| true)?),
        ])
    }

    /// Adds the filters that netlink does not tell of.
    fn first_of(&self, by_netlink: [(&'static str, bool); 3]) -> io::Result<Option<&'static str>> {
        let setting = |of: &str| fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{of}/rp_filter"));
        let by_files = [
            ("strict reverse path filter", setting("all")?.max(setting(&self.device.name)?).trim() == "1"),
            ("legacy iptables rules, if it has any", ["ip", "ip6"].into_iter().any(may_have_legacy_tables)),
        ];
        Ok(by_netlink.into_iter().chain(by_files).find_map(|(name, is_there)| is_there.then_some(name)))
    }
}

/// Only root may list the tables. Anyone else must go by whether the kernel has loaded their modules.
fn may_have_legacy_tables(family: &str) -> bool {
    let is_loaded = |table| fs::exists(format!("/sys/module/{family}table_{table}")).unwrap_or(true);
    fs::read(format!("/proc/net/{family}_tables_names"))
        .map_or_else(|_| ["filter", "raw", "mangle"].into_iter().any(is_loaded), |names| !names.is_empty())
}

/// Whether a netlink dump has any entry. A kernel that lacks the subsystem has none.
fn has_entries(protocol: libc::c_int, kind: u16, body: &[u32]) -> io::Result<bool> {
    let Some(mut socket) = netlink(protocol)? else { return Ok(false) };
    let bytes = (size_of::<libc::nlmsghdr>() + size_of_val(body)) as u32;
    let flags = (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16;
    socket.send(&[bytes.as_bytes(), kind.as_bytes(), flags.as_bytes(), &[0; 8], body.as_bytes()].concat())?;
    let mut reply = [0; size_of::<libc::nlmsghdr>()];
    socket.read_exact(&mut reply)?;
    Ok(libc::c_int::from(u16::from_ne_bytes([reply[4], reply[5]])) >= libc::NLMSG_MIN_TYPE)
}

fn subscribe(protocol: libc::c_int, groups: u32) -> io::Result<Option<Socket>> {
    let Some(socket) = netlink(protocol)? else { return Ok(None) };
    bind(socket.as_raw_fd(), &NetlinkAddr::new(0, groups))?;
    socket.set_nonblocking(true)?;
    Ok(Some(socket))
}

/// Reads notices until one `matters`, going by its kind and by the word in which tc names the device.
fn has_notice(socket: &Option<Socket>, matters: impl Fn(u16, u32) -> bool) -> io::Result<bool> {
    let Some(mut socket) = socket.as_ref() else { return Ok(false) };
    loop {
        let mut notice = [0; size_of::<libc::nlmsghdr>() + 8];
        match socket.read(&mut notice) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            read => read?,
        };
        let [_, _, _, _, k0, k1, .., d0, d1, d2, d3] = notice;
        if matters(u16::from_ne_bytes([k0, k1]), u32::from_ne_bytes([d0, d1, d2, d3])) {
            return Ok(true);
        }
    }
}

/// None if the kernel lacks the subsystem.
fn netlink(protocol: libc::c_int) -> io::Result<Option<Socket>> {
    match Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(protocol.into())) {
        Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => Ok(None),
        socket => socket.map(Some),
    }
}
