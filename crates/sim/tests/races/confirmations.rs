//! A tier that takes over from a lost log waits until its operator has confirmed the configuration.

use ferry_sim::fault::Harm;
use ferry_sim::{Backup, Branch, ms};
use ferry_wire::api::{Goal, OldTier, Request, Response};
use ferry_wire::config::Route;
use ferry_wire::confirmation::{Confirmation, FormerBackend, Review, Take};
use ferry_wire::problems::Severity;
use ferry_wire::{Side, SwitchId};

use super::histories::{all_but, refusal};
use crate::script::{A, COORDINATORS, SWITCHES, Script, cut, s};

const WAITS: &str = "ferry confirm";

impl Script {
    /// Gives a range, which has no traffic, to the hosts behind this MAC address.
    fn route_a_range<const MAC: u8>(&mut self) -> &mut Self {
        self.configure(|config| {
            let (routes, prefix) = (&mut config.edge.routes, "100.99.0.0/24".parse().unwrap());
            routes.retain(|route| route.prefix != prefix);
            let usual = routes.iter().find(|route| route.side == Side::Tenants).unwrap().clone();
            routes.push(Route { prefix, mac: [2, 9, 9, 9, 9, MAC], ..usual });
        })
        .wait(s(1))
    }

    fn holder_of_the_range(&self) -> Option<u8> {
        let mut routes = self.world.cluster().table.config.edge.routes.iter();
        routes.find(|route| route.mac[..5] == [2, 9, 9, 9, 9]).map(|route| route.mac[5])
    }

    fn confirm(&mut self, take: Option<Take>) -> Response {
        let confirmation = Confirmation { take, ..Confirmation::default() };
        self.answer_to(Request::Confirm { confirmation, key: None })
    }

    fn review(&mut self) -> Review {
        let Response::Review(review) = self.answer_to(Request::Review) else { panic!("there is no review") };
        review
    }

    fn warns_of_differences(&mut self) -> bool {
        self.leaders_view().problems.iter().any(|problem| problem.topic == "restored")
    }

    /// The range changes hands, and then the log is lost with the switches' disks. Only `survivors` run on.
    fn hand_over_and_lose_all_but(&mut self, survivors: &[ferry_sim::fault::Site]) -> &mut Self {
        let disks = [0, 1, 2].map(|id| (id, self.world.copy_switch_disk(SwitchId(id))));
        let others = all_but(self, &[survivors, &SWITCHES[..]].concat());
        self.route_a_range::<2>().now(&[A], cut(&COORDINATORS), s(8));
        self.lose_the_log().restart(&others);
        for (id, files) in disks {
            self.restart_with(id, files, ms(1));
        }
        self
    }
}

/// The range has its first holder, and the operator confirms only where the script says so.
fn backed_up() -> (Script, Backup) {
    let mut script = Script::new();
    script.world.prompt_confirmations.clear();
    let backup = script.route_a_range::<1>().world.back_up();
    (script, backup)
}

#[test]
fn a_restore_that_hears_no_survivor_gives_no_range_back_by_itself() {
    let (mut script, backup) = backed_up();
    script.hand_over_and_lose_all_but(&[]).restore(&backup).deals_nothing(s(20), WAITS);
    let worst = script.leaders_view().problems.remove(0);
    assert!(worst.severity == Severity::Critical && worst.message.split(';').next().unwrap().contains(WAITS));
    script.route_a_range::<2>().confirm(None);
    assert_eq!(script.takes_over(s(4)).holder_of_the_range(), Some(2));
    script.end();
}

#[test]
fn the_old_tier_serves_on_until_the_operator_takes_either_configuration() {
    for (take, holder) in [(Take::Survivor, 2), (Take::Backup, 1)] {
        let (mut script, backup) = backed_up();
        script.route_a_range::<2>().lose_the_log().restore(&backup).deals_nothing(s(5), WAITS);
        // Only the leader had the survivor's table.
        script.restart(&COORDINATORS).deals_nothing(s(5), WAITS);
        assert!(refusal(script.confirm(None)).contains("--survivor or --backup"));
        assert!(script.review().survivor.unwrap().differences[0].contains("100.99.0.0/24"));
        assert!(script.servers(0) == [A] && !script.reached(Branch::LeaseLapsedUnfenced));
        script.confirm(Some(take));
        assert_eq!(script.takes_over(s(4)).holder_of_the_range(), Some(holder));
        assert_eq!(script.warns_of_differences(), take == Take::Backup);
        script.grow().wait(s(3)).end();
    }
}

#[test]
fn a_restore_waits_though_the_survivors_know_of_no_change() {
    let (mut script, backup) = backed_up();
    script.lose_the_log().restore(&backup).deals_nothing(s(10), WAITS);
    assert!(script.servers(0) == [A] && script.review().survivor.unwrap().differences.is_empty());
    script.confirm(Some(Take::Survivor));
    script.takes_over(s(4)).end();
}

#[test]
fn a_confirmation_outlasts_its_leader() {
    for after_ms in [0, 100, 300, 1000] {
        let (mut script, backup) = backed_up();
        script.route_a_range::<2>().lose_the_log().restore(&backup).wait(s(3)).confirm(Some(Take::Backup));
        script.wait(ms(after_ms)).restart(&COORDINATORS).takes_over(s(8));
        assert!(script.holder_of_the_range() == Some(1) && script.warns_of_differences());
        script.end();
    }
}

/// As after a power cut, the operator confirms before the switches have started.
#[test]
fn a_restore_that_no_node_has_outlived_is_compared_with_the_tables_on_the_switches_disks() {
    let (mut script, backup) = backed_up();
    let all = all_but(&script, &[]);
    script.route_a_range::<2>().wait(s(2));
    script.lose_the_log().now(&all, Harm::Crash, s(4)).restore(&backup).wait(s(2));
    assert!(matches!(script.confirm(None), Response::Status(_)));
    script.deals_nothing(s(10), WAITS).confirm(Some(Take::Survivor));
    assert_eq!(script.takes_over(s(4)).holder_of_the_range(), Some(2));
    script.end();
}

#[test]
fn a_survivor_that_is_heard_only_after_the_slots_are_dealt_out_is_reported() {
    let (mut script, backup) = backed_up();
    script.hand_over_and_lose_all_but(&[A]).restore(&backup).wait(s(2)).confirm(None);
    assert!(!script.wait(s(4)).world.cluster().has_orphans() && !script.warns_of_differences());
    assert!(script.takes_over(s(5)).warns_of_differences());
    assert_eq!(script.holder_of_the_range(), Some(1));
    script.end();
}

#[test]
fn a_new_tier_serves_nothing_until_its_operator_has_named_the_former_backends() {
    let (mut script, _) = backed_up();
    let (nodes, address) = (all_but(&script, &[]), ([10, 9, 9, 9], 5060).into());
    script.lose_the_log().restart(&nodes).skip(s(1)).init(OldTier::Stopped);
    script.wait(s(1)).begin(Goal::Scale(2)).deals_nothing(s(10), WAITS);
    let former_backends = vec![FormerBackend { tenant: None, address }];
    let confirmation = Confirmation { former_backends, ..Confirmation::default() };
    script.request(Request::Confirm { confirmation, key: None }).takes_over(s(8));
    assert!(script.world.cluster().table.steered_ports().any(|(port, ..)| port.1 == address));
    script.end();
}

#[test]
fn no_change_is_in_force_while_the_nodes_of_the_lost_log_may_serve() {
    for is_heard in [true, false] {
        let (mut script, backup) = backed_up();
        let old_nodes = if is_heard { Vec::new() } else { all_but(&script, &[]) };
        script.now(&old_nodes, cut(&COORDINATORS), s(8)).lose_the_log().restore(&backup).wait(s(3));
        let awaited = script.route_a_range::<2>().leaders_view().awaited;
        assert!(awaited.foreign && !awaited.is_empty() && script.servers(0) == [A]);
        script.wait(s(5)).confirm(Some(Take::Backup));
        assert!(script.takes_over(s(4)).leaders_view().awaited.is_empty());
        script.end();
    }
}
