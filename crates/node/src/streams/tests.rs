use ferry_wire::message::{News, Report};
use ferry_wire::table::Applicant;
use ferry_wire::{FORMATS, Identity, Incarnation, WorkerId};

use super::*;
use crate::keys::Role;

pub const LEADER: NodeId = NodeId::Coordinator(CoordinatorId(0));

/// A coordinator, and the keys for the nodes that dial it.
pub struct Coordinator {
    pub streams: Streams,
    address: String,
    keys: tempfile::TempDir,
}

impl Coordinator {
    pub fn start() -> Self {
        let (keys, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        Keys::generate(keys.path(), &[]).unwrap();
        let (address, own) =
            (listener.local_addr().unwrap().to_string(), Keys::load(keys.path(), Role::Coordinator));
        let streams = Streams::new(Hello::new(LEADER, None), own.unwrap(), Some(listener), &[]).unwrap();
        Self { streams, address, keys }
    }

    pub fn caller(&self, hello: Hello, role: Role) -> Streams {
        let keys = Keys::load(self.keys.path(), role).unwrap();
        Streams::new(hello, keys, None, std::slice::from_ref(&self.address)).unwrap()
    }
}

#[test]
fn a_second_process_with_a_members_id_takes_its_connection_only_once_that_is_silent() {
    let (mut coordinator, node) = (Coordinator::start(), NodeId::Worker(WorkerId(0)));
    let [member, second] = [7200, 7210].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let applicant = Applicant { nonce: 1, process: 1, address: second, threads: 1, formats: FORMATS };
    let reports = [Report::Member(Incarnation(1), News::Measured(Time::ZERO)), Report::Join(applicant, 0)];
    let mut callers =
        [member, second].map(|at| coordinator.caller(Hello::new(node, Some(at)), Role::Instance));
    // The first of these callers is the first that runs. Gives who has the connection, and how many were turned away.
    let mut step = |first: usize| {
        for (caller, report) in callers.iter_mut().zip(&reports).skip(first) {
            caller.receive(Time::NEVER, |_, _| {}).unwrap();
            let message = Message::Report(Identity::default(), report.clone());
            caller.send([(LEADER, None, message)].into_iter(), |_| BASE_MTU);
        }
        std::thread::sleep(Duration::from_millis(2));
        let streams = &mut coordinator.streams;
        streams.receive(Time::NEVER, |_, _| {}).unwrap();
        let is_refusal = |it: &Counter| format!("{it:?}").contains("name_taken");
        let refused = streams.tally.counters().filter(is_refusal).map(|it| it.value).sum::<u64>();
        (
            find(&mut streams.links, Name { peer: node, origin: Origin::Accepted }).and_then(|it| it.address),
            refused,
        )
    };
    let mut until = |first, is_done: &dyn Fn((Option<SocketAddr>, u64)) -> bool| {
        assert!((0..10_000).any(|_| is_done(step(first))), "it never happens");
    };
    until(0, &|(holder, refused)| holder == Some(member) && refused >= 3);
    until(1, &|(holder, _)| holder == Some(second));
}
