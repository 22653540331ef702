//! Finds the host's packet filters. XDP runs before all of them, and one may be what keeps strangers from the edge.

use std::fs;
use std::io::{self, Read};

use socket2::{Socket, Type};
use zerocopy::IntoBytes;

use super::Device;

const NFT_GET_RULES: u16 = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETRULE) as u16;
const XFRM_GET_POLICIES: u16 = 0x15;
const TC_INGRESS: u32 = 0xFFFF_FFF2;

/// Names a filter that frames from this device would no longer pass through, if there may be one.
pub fn bypassed_filter(device: &Device) -> io::Result<Option<&'static str>> {
    let setting = |of: &str| fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{of}/rp_filter"));
    let filters = [
        ("nftables rules", has_entries(libc::NETLINK_NETFILTER, NFT_GET_RULES, &[0])?),
        (
            "tc filters",
            has_entries(libc::NETLINK_ROUTE, libc::RTM_GETTFILTER, &[0, device.index, 0, TC_INGRESS, 0])?,
        ),
        ("IPsec policies", has_entries(libc::NETLINK_XFRM, XFRM_GET_POLICIES, &[])?),
        ("strict reverse path filter", setting("all")?.max(setting(&device.name)?).trim() == "1"),
        ("legacy iptables rules, if it has any", ["ip", "ip6"].into_iter().any(may_have_legacy_tables)),
    ];
    Ok(filters.into_iter().find_map(|(name, is_there)| is_there.then_some(name)))
}

/// Only root may list the tables. Anyone else must go by whether the kernel has loaded their modules.
fn may_have_legacy_tables(family: &str) -> bool {
    let is_loaded = |table| fs::exists(format!("/sys/module/{family}table_{table}")).unwrap_or(true);
    fs::read(format!("/proc/net/{family}_tables_names"))
        .map_or_else(|_| ["filter", "raw", "mangle"].into_iter().any(is_loaded), |names| !names.is_empty())
}

/// Whether a netlink dump has any entry. A kernel that lacks the subsystem has none.
fn has_entries(protocol: libc::c_int, kind: u16, body: &[u32]) -> io::Result<bool> {
    let mut socket = match Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(protocol.into())) {
        Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => return Ok(false),
        socket => socket?,
    };
    let bytes = (size_of::<libc::nlmsghdr>() + size_of_val(body)) as u32;
    let flags = (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16;
    socket.send(&[bytes.as_bytes(), kind.as_bytes(), flags.as_bytes(), &[0; 8], body.as_bytes()].concat())?;
    let mut reply = [0; size_of::<libc::nlmsghdr>()];
    socket.read_exact(&mut reply)?;
    Ok(libc::c_int::from(u16::from_ne_bytes([reply[4], reply[5]])) >= libc::NLMSG_MIN_TYPE)
}
