//! A host is lost for good, and its switch and its log member come back on another.

use std::net::{IpAddr, TcpStream};

use ferry_node::log::Store;
use ferry_wire::log::{Reply, Request};

use super::Background;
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

    // The old host returns with its disk. It cannot reach the others at first, and then it can.
    (0..3).for_each(|member| fleet.kill(&format!("log-{member}")));
    fleet.sh("mv log-1.disk new-log.disk; mv lost-log.disk log-1.disk");
    let run_old_member = |fleet: &mut Fleet| {
        fleet.layout.placement.log[1] = old;
        fleet.run("log-1");
        fleet.layout.placement.log[1] = new;
    };
    run_old_member(&mut fleet);
    let supervisor = (old, fleet.layout.log(1).port() + 2);
    eventually("it waits for the others", || TcpStream::connect(supervisor).is_ok());
    let line = fleet.line_of("log-1").replace("log-1.disk", "new-log.disk");
    let _new_member = Background::start(&mut fleet.shell.command(&line));
    ["log-0", "log-2"].into_iter().for_each(|member| fleet.run(member));
    assert!(fleet.await_exit("log-1").contains("has moved to 127.40.0.2"));
    (0..3).for_each(|member| await_member(&fleet, member));
    run_old_member(&mut fleet);
    assert!(fleet.await_exit("log-1").contains("has moved to 127.40.0.2"));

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
