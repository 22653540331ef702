//! The lab's hooks into a driver: traps, partitions and hanging up.

#[path = "../../node/tests/driver/probe.rs"]
#[expect(dead_code, reason = "the driver's own tests use the rest")]
mod probe;

use std::io::Write;
use std::mem::ManuallyDrop;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::thread;

use ferry_lab::hooks::Hooks;
use ferry_lab::hooks::protocol::{Faults, Impairment, ToProcess, ToRunner, frame, read_frame};
use ferry_node::local::Process;
use ferry_wire::api::Fate;
use ferry_wire::event::{Event, Moment};
use ferry_wire::log::Move;
use ferry_wire::{Epoch, NodeId, Owner, Time};

use crate::probe::*;

/// It never hangs up by itself, because that would end the tests' own process.
struct Runner(ManuallyDrop<TcpStream>);

impl Runner {
    fn greet(listener: &TcpListener, node: NodeId, faults: Faults) -> Self {
        let mut runner = Self(ManuallyDrop::new(listener.accept().unwrap().0));
        runner.0.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(runner.read(), ToRunner::Hello(node.into()));
        runner.set(faults);
        runner
    }

    fn set(&mut self, faults: Faults) {
        self.write(&ToProcess::Faults(faults));
        assert_eq!(self.read(), ToRunner::FaultsSet);
    }

    fn write(&mut self, command: &ToProcess) {
        self.0.write_all(&frame(command)).unwrap();
    }

    fn read(&mut self) -> ToRunner {
        read_frame(&mut *self.0).unwrap()
    }
}

#[test]
fn a_partition_set_during_a_trap_stops_what_follows_from_the_moment() {
    let (tier, listener) = (Tier::new(), TcpListener::bind(ANY_PORT).unwrap());
    let (b, lab) = (tier.start(B), listener.local_addr().unwrap().to_string());
    let hooks = thread::spawn(move || Hooks::connect(&lab, A.into()).unwrap());
    let mut runner =
        Runner::greet(&listener, A, Faults { armed: vec![Moment::Granted], ..Faults::default() });
    let a = tier.start_with(A, TcpListener::bind(ANY_PORT).unwrap(), &hooks.join().unwrap());
    b.join(2);
    a.join(1);
    assert!(matches!(runner.read(), ToRunner::Events(A, _)));

    let (address, fabric) = (Some(b.address), b.fabric);
    let of = Move { epoch: Epoch(2), source: Owner::default(), destination: Owner::default(), slots: vec![] };
    let reach = |moment, number: u8| {
        let event = (Time::ZERO, Event::Reached(moment, of.clone()));
        let events = ToRunner::Events(A, vec![event.clone()]);
        a.output(move |out| {
            out.events.push(event);
            out.messages.push((B, address, part(number.into(), 1)));
            out.datagrams.push((life(B, 2), fabric), |out| out.push(number));
        });
        events
    };
    assert_eq!(reach(Moment::Granted, 1), runner.read());
    assert_eq!(runner.read(), ToRunner::Trapped(A, Moment::Granted, of.clone()));
    let cut = (Process::from(B), Impairment::CUT);
    runner.set(Faults { links: vec![cut], ..Faults::default() });
    runner.write(&ToProcess::Count);
    assert!(
        matches!(runner.read(), ToRunner::Counters(A, rows) if rows.contains(&("probes".into(), None, 1)))
    );
    runner.write(&ToProcess::Continue(A));

    a.join(1);
    assert!(matches!(runner.read(), ToRunner::Events(A, _)));
    runner.set(Faults::default());
    assert_eq!(reach(Moment::Granted, 2), runner.read());
    let heard = [b.hear(), b.hear()];
    assert!(heard.contains(&Heard::Message(A, part(2, 1))), "{heard:?}");
    assert!(heard.contains(&Heard::Datagram(life(A, 1), vec![2])), "{heard:?}");
}

#[test]
fn a_switch_that_started_before_it_knew_the_shards_names_what_it_sheds() {
    let (tier, listener) = (Tier::new(), TcpListener::bind(ANY_PORT).unwrap());
    let (shard, lab) = (UdpSocket::bind(ANY_PORT).unwrap(), listener.local_addr().unwrap().to_string());
    let hooks = thread::spawn(move || Hooks::connect(&lab, SWITCH.into()).unwrap());
    let mut runner = Runner::greet(&listener, SWITCH, Faults::default());
    let switch = tier.start_with(SWITCH, TcpListener::bind(ANY_PORT).unwrap(), &hooks.join().unwrap());
    runner.set(Faults { shards: vec![shard.local_addr().unwrap()], ..Faults::default() });
    // Its next turn then begins with the new faults.
    switch.join(1);
    assert!(matches!(runner.read(), ToRunner::Events(SWITCH, _)));

    // A UDP packet whose stamp has serial 7 and shard 0.
    let mut packet = [0; 36];
    (packet[9], packet[31]) = (17, 7);
    switch.output(move |out| out.lost.push(Fate::Shed, |out| out.extend(packet)));

    shard.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut notice = [0; 10];
    shard.recv(&mut notice).unwrap();
    assert_eq!(&notice, b"shed\0\0\x07\0\0\0");
}

/// Runs itself again, as the process.
#[test]
fn a_process_ends_when_its_runner_hangs_up() {
    const LAB: &str = "FERRY_TEST_LAB";
    if let Ok(lab) = std::env::var(LAB) {
        let _hooks = Hooks::connect(&lab, A.into()).unwrap();
        return thread::sleep(TIMEOUT);
    }
    let listener = TcpListener::bind(ANY_PORT).unwrap();
    let mut process = Command::new(std::env::current_exe().unwrap())
        .arg("a_process_ends_when_its_runner_hangs_up")
        .env(LAB, listener.local_addr().unwrap().to_string())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    drop(ManuallyDrop::into_inner(Runner::greet(&listener, A, Faults::default()).0));
    assert_eq!(process.wait().unwrap().code(), Some(1));
}
