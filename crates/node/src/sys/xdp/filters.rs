//! Finds the host's packet filters. XDP runs before all of them, and one may be what keeps strangers from the edge.
//!
//! A change to the host counts as a new filter unless it is known to leave the edge's frames alone.

use std::fs;
use std::io::{self, Read};
use std::os::fd::AsRawFd;

use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{SockFilter, Socket};

use super::{Device, hooks};
use crate::sys::netlink::{self, has_entry};

const NFT_GET_RULES: u16 = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETRULE) as u16;
const XFRM_GET_POLICIES: u16 = 0x15;
const TC_INGRESS: u32 = 0xFFFF_FFF2;

// The netlink groups in which the kernel announces changes.
const NFT_CHANGES: u32 = 1 << (libc::NFNLGRP_NFTABLES - 1);
const TC_CHANGES: u32 = libc::RTMGRP_TC as u32;
const XFRM_POLICY_CHANGES: u32 = 8;
const ROUTE_CHANGES: u32 = (libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV4_RULE) as u32;

/// The notices in which tc names a device, or has `SHARED_BLOCK` in its place.
const TC_OF_A_DEVICE: [u16; 8] = [
    libc::RTM_NEWQDISC,
    libc::RTM_DELQDISC,
    libc::RTM_NEWTCLASS,
    libc::RTM_DELTCLASS,
    libc::RTM_NEWTFILTER,
    libc::RTM_DELTFILTER,
    RTM_NEWCHAIN,
    RTM_NEWCHAIN + 1,
];
const RTM_NEWCHAIN: u16 = 100;
const SHARED_BLOCK: u32 = u32::MAX;

/// Where a message has a route's type, or a routing rule's action. In both, those that lead somewhere come first.
const ROUTE_TYPE_AT: usize = size_of::<libc::nlmsghdr>() + 7;
const LAST_FORWARDING_TYPE: u8 = libc::RTN_MULTICAST;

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
    /// It hears only of routes and rules that discard, so a routing daemon's churn costs nothing.
    routes: Option<Socket>,
    has_discarding_route: bool,
}

impl Filters {
    pub fn watch(device: &Device) -> io::Result<Self> {
        let routes = subscribe(libc::NETLINK_ROUTE, ROUTE_CHANGES, &ONLY_DISCARDING)?;
        let mut has_discarding_route = false;
        for kind in [libc::RTM_GETROUTE, libc::RTM_GETRULE] {
            let of_ipv4 = [u32::from_ne_bytes([libc::AF_INET as u8, 0, 0, 0]), 0, 0];
            has_discarding_route |= has_entry(libc::NETLINK_ROUTE, kind, &of_ipv4, may_discard)?;
        }
        Ok(Self {
            device: device.clone(),
            nftables: subscribe(libc::NETLINK_NETFILTER, NFT_CHANGES, &[KEEP])?,
            tc: subscribe(libc::NETLINK_ROUTE, TC_CHANGES, &[KEEP])?,
            ipsec: subscribe(libc::NETLINK_XFRM, XFRM_POLICY_CHANGES, &[KEEP])?,
            routes,
            has_discarding_route,
        })
    }

    /// Names a filter that the host may have now. It needs `CAP_NET_ADMIN`.
    pub fn present(&self) -> io::Result<Option<&'static str>> {
        let ingress = [0, self.device.index, 0, TC_INGRESS, 0];
        self.first_of(&[
            (NFTABLES, has_entry(libc::NETLINK_NETFILTER, NFT_GET_RULES, &[0], |_| true)?),
            (TC, has_entry(libc::NETLINK_ROUTE, libc::RTM_GETTFILTER, &ingress, |_| true)?),
            (IPSEC, has_entry(libc::NETLINK_XFRM, XFRM_GET_POLICIES, &[], |_| true)?),
            ("BPF programs", hooks::has_programs(&self.device)?),
        ])
    }

    /// Names a filter that may have been added since the watch began.
    pub fn added(&mut self) -> io::Result<Option<&'static str>> {
        // A socket that has overflowed may have missed one.
        self.has_discarding_route |= has_notice(&self.routes, |_, _| true).unwrap_or(true);
        let is_another_devices = |kind, device| {
            TC_OF_A_DEVICE.contains(&kind) && ![self.device.index, SHARED_BLOCK].contains(&device)
        };
        self.first_of(&[
            (NFTABLES, has_notice(&self.nftables, |_, _| true)?),
            (TC, has_notice(&self.tc, |kind, device| !is_another_devices(kind, device))?),
            (IPSEC, has_notice(&self.ipsec, |_, _| true)?),
        ])
    }

    /// Adds the filters that depend on the host's settings.
    fn first_of(&self, found: &[(&'static str, bool)]) -> io::Result<Option<&'static str>> {
        let setting = |of: &str| fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{of}/rp_filter"));
        let reverse_path = setting("all")?.max(setting(&self.device.name)?);
        let by_files = [
            ("strict reverse path filter", reverse_path.trim() == "1"),
            (
                "discarding route under a loose reverse path filter",
                reverse_path.trim() != "0" && self.has_discarding_route,
            ),
            ("legacy iptables rules, if it has any", ["ip", "ip6"].into_iter().any(may_have_legacy_tables)),
        ];
        Ok(found.iter().chain(&by_files).find_map(|&(name, is_there)| is_there.then_some(name)))
    }
}

/// Whether a route or a routing rule may lead nowhere, as a blackhole does.
fn may_discard(message: &[u8]) -> bool {
    message.get(ROUTE_TYPE_AT).is_none_or(|&kind| kind > LAST_FORWARDING_TYPE)
}

/// [`may_discard`], as a program for a socket.
const ONLY_DISCARDING: [SockFilter; 4] = [
    SockFilter::new((libc::BPF_LD | libc::BPF_B | libc::BPF_ABS) as u16, 0, 0, ROUTE_TYPE_AT as u32),
    SockFilter::new((libc::BPF_JMP | libc::BPF_JGT) as u16, 0, 1, LAST_FORWARDING_TYPE as u32),
    KEEP,
    SockFilter::new(libc::BPF_RET as u16, 0, 0, 0),
];
const KEEP: SockFilter = SockFilter::new(libc::BPF_RET as u16, 0, 0, u32::MAX);

/// Only root may list the tables. Anyone else must go by whether the kernel has loaded their modules.
fn may_have_legacy_tables(family: &str) -> bool {
    let is_loaded = |table| fs::exists(format!("/sys/module/{family}table_{table}")).unwrap_or(true);
    fs::read(format!("/proc/net/{family}_tables_names"))
        .map_or_else(|_| ["filter", "raw", "mangle"].into_iter().any(is_loaded), |names| !names.is_empty())
}

fn subscribe(protocol: libc::c_int, groups: u32, filter: &[SockFilter]) -> io::Result<Option<Socket>> {
    let Some(socket) = netlink::open(protocol)? else { return Ok(None) };
    socket.attach_filter(filter)?;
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
