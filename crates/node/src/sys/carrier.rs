//! Watches the links by which a router may reach this host. See rtnetlink(7).
//!
//! Those are the devices that have one of the node's addresses, and every network card, since an address that many hosts
//! share is on none of them. The virtual devices of containers come and go, and do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::ifaddrs::getifaddrs;
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::Socket;

use super::address::ip_of;
use super::netlink::{self, HEADER_BYTES, attribute};

/// The size of `ifinfomsg`, and where it has `ifi_flags`.
const FIXED_BYTES: usize = 16;
const FLAGS_AT: usize = 8;
/// While a link is down, that is reported again after this long.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Carrier {
    is_up: bool,
    /// The kernel may fold a brief loss into one notice, and only this count then shows it.
    changes: u32,
}

pub struct CarrierWatch {
    notices: Socket,
    addresses: Vec<IpAddr>,
    /// By the device's name. A card that has had no carrier since the watch began is not among them.
    carriers: BTreeMap<String, Carrier>,
}

impl CarrierWatch {
    pub fn open(addresses: Vec<IpAddr>) -> io::Result<Self> {
        let notices = netlink::open(libc::NETLINK_ROUTE)?.ok_or(io::ErrorKind::Unsupported)?;
        bind(notices.as_raw_fd(), &NetlinkAddr::new(0, libc::RTMGRP_LINK as u32))?;
        let mut watch = Self { notices, addresses, carriers: BTreeMap::new() };
        watch.carriers = watch.look()?;
        Ok(watch)
    }

    pub fn is_any_down(&self) -> bool {
        self.carriers.values().any(|it| !it.is_up)
    }

    /// Waits for the kernel's next notice. Returns whether a link has gone down or come up since the last call.
    pub fn wait(&mut self) -> io::Result<bool> {
        self.notices.set_read_timeout(self.is_any_down().then_some(REPEAT_AFTER))?;
        // An error means that the time is up, or that notices were dropped. Either way the devices themselves tell the rest.
        _ = self.notices.read(&mut [0]);
        let carriers = self.look()?;
        Ok(std::mem::replace(&mut self.carriers, carriers) != self.carriers)
    }

    fn look(&self) -> io::Result<BTreeMap<String, Carrier>> {
        let own = getifaddrs()?.filter(|it| ip_of(it).is_some_and(|ip| self.addresses.contains(&ip)));
        // An address may have a label, such as `eth0:1`.
        let own =
            BTreeSet::from_iter(own.filter_map(|it| it.interface_name.split(':').next().map(String::from)));
        // One that has been taken out of the host stays down.
        let mut carriers = self.carriers.clone();
        carriers.values_mut().for_each(|it| it.is_up = false);
        netlink::has_entry(libc::NETLINK_ROUTE, libc::RTM_GETLINK, &[0; FIXED_BYTES / 4], |entry| {
            if let Some(Device { name, is_card, carrier }) = Device::read(entry)
                && (own.contains(name) || self.carriers.contains_key(name) || is_card && carrier.is_up)
            {
                carriers.insert(name.into(), carrier);
            }
            false
        })?;
        Ok(carriers)
    }
}

struct Device<'a> {
    name: &'a str,
    is_card: bool,
    carrier: Carrier,
}

impl<'a> Device<'a> {
    fn read(entry: &'a [u8]) -> Option<Self> {
        let number = |bytes: &[u8]| bytes.first_chunk().copied().map(u32::from_ne_bytes);
        let (fixed, attributes) = entry.get(HEADER_BYTES..)?.split_at_checked(FIXED_BYTES)?;
        let flags = number(&fixed[FLAGS_AT..])?;
        let has = |flag: libc::c_int| flags & flag as u32 != 0;
        let name = std::ffi::CStr::from_bytes_until_nul(attribute(attributes, libc::IFLA_IFNAME)?).ok()?;
        // Each virtual device says of what kind it is.
        let kind =
            attribute(attributes, libc::IFLA_LINKINFO).and_then(|it| attribute(it, libc::IFLA_INFO_KIND));
        let changes = attribute(attributes, libc::IFLA_CARRIER_CHANGES).and_then(number).unwrap_or(0);
        Some(Self {
            name: name.to_str().ok()?,
            is_card: kind.is_none() && !has(libc::IFF_LOOPBACK),
            carrier: Carrier { is_up: has(libc::IFF_LOWER_UP), changes },
        })
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::{env, thread};

    use super::*;

    fn ip(lines: &str) {
        assert!(Command::new("sh").args(["-ec", lines]).status().unwrap().success());
    }

    /// Runs the calling test again in a network namespace of its own, unless this is that run.
    fn has_run_in_a_namespace() -> bool {
        let is_outside = env::var_os("FERRY_TEST_IS_IN_ITS_NAMESPACE").is_none();
        if is_outside {
            let (program, name) = (env::current_exe().unwrap(), thread::current().name().unwrap().to_owned());
            ip(&format!("FERRY_TEST_IS_IN_ITS_NAMESPACE=1 unshare -rn {program:?} --exact {name}"));
        }
        is_outside
    }

    // Known issue: journal/bugs/unwatched-edge.md
    #[test]
    #[should_panic(expected = "the only link is not watched")]
    fn it_watches_the_only_link_of_a_container_whose_edge_has_a_wildcard_address() {
        // The run inside has to fail in the same way, or this one would fail with another message.
        assert!(!has_run_in_a_namespace(), "the only link is not watched");
        ip("ip link add own type veth peer name router; ip address add 192.0.2.1/24 dev own
            for it in own router; do ip link set $it up; done");
        let mut watch = CarrierWatch::open(vec![[0, 0, 0, 0].into()]).unwrap();
        ip("ip link set router down");
        watch.wait().unwrap();
        assert!(watch.is_any_down(), "the only link is not watched");
    }

    #[test]
    fn it_sees_each_loss_of_the_carrier_at_its_address_and_none_at_a_containers_device() {
        if has_run_in_a_namespace() {
            return;
        }
        ip("ip link add own type veth peer name router; ip address add 192.0.2.1/24 dev own
            ip link add container type veth peer name bridged
            for it in own router container bridged; do ip link set $it up; done");
        let mut watch = CarrierWatch::open(vec![[192, 0, 2, 1].into()]).unwrap();
        let steps = ["bridged down", "router down; ip link set router up", "router down", "router up"];
        let seen = steps.map(|step| {
            ip(&format!("ip link set {step}"));
            (watch.wait().unwrap(), watch.is_any_down())
        });
        assert_eq!(seen, [(false, false), (true, false), (true, true), (true, false)]);
    }
}
