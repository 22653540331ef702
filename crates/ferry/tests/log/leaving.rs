//! A member that has had SIGTERM stays while the log would lose its quorum without it.

use ferry_node::local::{Disk, Process};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::members::{ALL, Members, eventually};
use crate::writer::Writer;

/// As its unit does, this signals the supervisor and not its etcd.
fn ask_to_exit(members: &Members, member: u8) {
    kill(Pid::from_raw(members.tier.pid(Process::Log(member)).unwrap() as i32), Signal::SIGTERM).unwrap();
}

/// This gives up before the time after which a member leaves in any case.
async fn see_exit(members: &Members, member: u8) {
    eventually("its exit", async || members.tier.has_exited(Process::Log(member)).then_some(())).await;
}

/// As when a host is rebooted just before the units of the last one have started.
#[tokio::test]
async fn a_member_stays_until_another_that_was_restarted_votes_again() {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    members.kill(&[0]);
    writer.progress().await;
    ask_to_exit(&members, 1);
    let output = members.tier.folder().output(Process::Log(1));
    eventually("its word", async || std::fs::read_to_string(&output).unwrap().find("staying until")).await;
    writer.progress().await;

    members.restart(0, Disk::Kept);
    see_exit(&members, 1).await;
    writer.progress().await;
}

#[tokio::test]
async fn all_leave_if_no_coordinator_uses_the_log() {
    let members = Members::start();
    drop(Writer::start(&members).await);
    for member in ALL {
        ask_to_exit(&members, member);
        see_exit(&members, member).await;
    }
}
