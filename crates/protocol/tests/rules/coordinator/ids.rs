//! Which id the leader gives an instance.

use ferry_wire::id::request::{IdAnswer, IdRequest};

use super::*;

const DAY: Duration = Duration::from_hours(24);

fn granted(id: u16) -> IdAnswer {
    IdAnswer::Granted(InstanceId(id))
}

fn first_worker(id: u16) -> WorkerId {
    WorkerId::new(InstanceId(id), 0)
}

fn at_port(port: u16) -> Applicant {
    Applicant { address: address(port), ..applicant(port.into()) }
}

impl Bench {
    fn ask_for_id(&mut self, wanted: Option<u16>, port: u16) -> IdAnswer {
        let request = IdRequest { wanted: wanted.map(InstanceId), address: address(port) };
        self.coordinator.handle_id_request(self.tier.now, request)
    }

    /// A new instance joins with the id that it is given.
    fn add_instance(&mut self, port: u16) -> Owner {
        let IdAnswer::Granted(id) = self.ask_for_id(None, port) else { panic!("it got no id") };
        let worker = first_worker(id.0);
        assert!(self.admits(NodeId::Worker(worker), at_port(port), self.version()));
        self.commit();
        self.tier.cluster = self.coordinator.cluster().unwrap().clone();
        self.tier.owner(worker)
    }

    fn let_time_pass(&mut self, span: Duration) {
        self.tier.now = self.tier.now + span;
        self.commit();
    }
}

#[test]
fn instances_that_ask_together_get_the_lowest_free_ids_and_the_same_when_they_ask_again() {
    let mut bench = Bench::leading(Tier::new(""));
    for _ in 0..2 {
        let answers = Vec::from_iter((100..124).map(|port| bench.ask_for_id(None, port)));
        assert_eq!(answers, Vec::from_iter((3..27).map(granted)));
    }
}

#[test]
fn an_id_that_was_given_and_never_used_is_soon_free() {
    let mut bench = Bench::leading(Tier::new(""));
    assert_eq!(bench.ask_for_id(None, 100), granted(3));
    bench.let_time_pass(ms(4000));
    assert_eq!(bench.ask_for_id(None, 101), granted(3));
}

#[test]
fn a_new_leader_spares_the_ids_of_instances_that_it_has_heard_asking_to_join() {
    let mut bench = Bench::start(Tier::new(""), 0);
    assert_eq!(bench.ask_for_id(None, 101), IdAnswer::NotLeading);
    bench.report(NodeId::Worker(first_worker(3)), Report::Join(at_port(100), 0));
    bench.commit();
    assert_eq!([101, 100].map(|port| bench.ask_for_id(None, port)), [4, 3].map(granted));
}

#[test]
fn an_instance_that_has_died_has_its_id_kept_for_a_day() {
    for (wait, newcomers_id) in [(DAY - ms(60_000), 4), (DAY + ms(60_000), 3)] {
        let mut bench = Bench::leading(Tier::new("timing.back_off = '0s'"));
        let owner = bench.add_instance(100);
        assert_eq!(bench.ask_for_id(None, 100), granted(3), "it is restarted before its fence");
        bench.time_until(&[owner], |record| matches!(record, Record::Fenced { .. }));
        bench.commit();
        assert_eq!(bench.ask_for_id(None, 100), granted(3), "it is restarted after its fence");
        bench.let_time_pass(wait);
        assert_eq!(bench.ask_for_id(None, 101), granted(newcomers_id));
        assert_eq!(bench.ask_for_id(None, 100), granted(if newcomers_id == 3 { 4 } else { 3 }));
    }
}

/// `ferry forget --instance` names it by that id. And a newcomer must not have its back-off.
#[test]
fn the_id_of_an_instance_that_may_wake_or_is_in_back_off_goes_to_no_other() {
    for (lines, fenced, newcomers_id) in
        [("timing.back_off = '0s'", A, 3), ("", B, 3), ("timing.back_off = '0s'", B, 1)]
    {
        let mut tier = Tier::new(lines);
        tier.log(Record::Fenced { owner: tier.owner(fenced) });
        assert_eq!(Bench::leading(tier).ask_for_id(None, 100), granted(newcomers_id), "{lines}, {fenced}");
    }
}

#[test]
fn an_id_is_taken_while_its_holder_is_heard_and_the_status_says_so() {
    let mut bench = Bench::leading(Tier::new(""));
    let clashes =
        |bench: &Bench| Vec::from_iter(bench.coordinator.id_clashes(bench.tier.now).map(|it| it.message));
    bench.ask_for_lease(bench.tier.owner(B));
    assert_eq!(bench.ask_for_id(Some(1), 1), granted(1), "it is restarted at its address");
    assert_eq!(bench.ask_for_id(Some(1), 100), IdAnswer::Taken(address(1)));
    let said = "the instance at 127.0.0.1:100 waits for id 1, which the one at 127.0.0.1:1 has";
    assert!(matches!(&clashes(&bench)[..], [only] if only.starts_with(said)), "{:?}", clashes(&bench));

    bench.logs(ms(1500), |_| false);
    assert_eq!(bench.ask_for_id(Some(1), 100), granted(1));
    assert_eq!(clashes(&bench), [""; 0]);
}

#[test]
fn of_two_that_want_one_id_at_once_the_first_gets_it() {
    let mut bench = Bench::leading(Tier::new(""));
    let answers = [100, 101, 100].map(|port| bench.ask_for_id(Some(9), port));
    assert_eq!(answers, [granted(9), IdAnswer::Taken(address(100)), granted(9)]);
}

#[test]
fn an_id_that_no_worker_can_have_is_not_granted() {
    let answer = Bench::leading(Tier::new("")).ask_for_id(Some(u16::MAX), 100);
    assert_eq!(answer, IdAnswer::Later("an id must be below 4096".into()));
}
