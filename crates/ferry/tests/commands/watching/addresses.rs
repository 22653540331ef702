//! A host is lost for good, and its switch and its log member come back on another.

use std::net::IpAddr;

use ferry_node::log::Store;
use ferry_wire::log::{Reply, Request};

use super::keys::{Fleet, INSTALL, list};
use crate::rig::eventually;

/// A member answers a read only once it is part of a quorum, and has caught up.
fn await_member(fleet: &Fleet, member: u8) {
    let (runtime, keys) = (ferry_node::one_thread_runtime().unwrap(), fleet.shell.dir().join("keys"));
    let mut store = runtime.block_on(async { Store::new(&[fleet.layout.log(member)], &keys) }).unwrap();
    let mut answers = || runtime.block_on(store.call(Request::Read { after: 0 })) != Reply::Unknown;
    eventually(&format!("member {member} answers"), &mut answers);
}

#[test]
fn a_log_member_and_a_switch_come_back_at_a_new_address() {
    let mut fleet = Fleet::start(|fleet| _ = fleet.shell.ok("keys keys --hosts 127.40.0.1"));
    let (old, new) = (fleet.layout.host, IpAddr::from([127, 40, 0, 2]));
    let (identity, mappings) = (fleet.status().identity, fleet.mappings());

    fleet.layout.placement.log = vec![old, new, old];
    let command = format!("log-move --keys keys --members {}", list((0..3).map(|id| fleet.layout.log(id))));
    fleet.shell.fails(&command, 2, "certificate is not for 127.40.0.2");
    fleet.shell.ok(&format!("keys issue keys --hosts {old},{new}"));
    fleet.sh(INSTALL);
    fleet.shell.fails(&command, 2, "member 1 still runs");
    fleet.kill("log-1");
    fleet.sh("mv log-1.disk lost-log.disk");
    eventually("it is moved", || fleet.shell.command(&command).output().unwrap().status.success());
    assert!(fleet.shell.ok(&command).contains("already"));
    // Each of the other two can return only once the new member has committed without it.
    for member in [1, 0, 2] {
        fleet.kill(&format!("log-{member}"));
        fleet.run(&format!("log-{member}"));
        await_member(&fleet, member);
    }

    fleet.kill("switch-2");
    fleet.sh("mv switch-2.disk lost-switch.disk");
    fleet.layout.placement.switches = vec![old, old, new];
    fleet.shell.fails(&fleet.line_of("switch-2"), 2, "`ferry forget 2`");
    eventually("it is forgotten", || {
        fleet.shell.command(&fleet.to("forget 2")).output().unwrap().status.success()
    });
    fleet.run("switch-2");
    eventually("it votes", || fleet.status().switches.iter().any(|it| it.address.ip() == new && it.voter));

    fleet.ok("scale 3");
    assert_eq!((fleet.status().identity, fleet.mappings()), (identity, mappings));
}
