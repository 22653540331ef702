//! The log is lost, and another history begins while nodes of the last may still be serving.

use ferry_sim::fault::{Connections, Harm, Severs, Site, Way};
use ferry_sim::{Backup, Branch, Setup, ms};
use ferry_wire::api::{Goal, OldTier, Request, Response, Status};
use ferry_wire::config::{Backend, Connectionless, Vip};
use ferry_wire::{NodeId, SlotId, SwitchId};

use crate::script::{A, B, C, COORDINATORS, FOR_GOOD, STALLS, SWITCHES, Script, cut, mute, s, switch};

const DEALT: [&str; 1] = ["inherited"];

impl Script {
    pub fn lose_the_log(&mut self) -> &mut Self {
        self.world.lose_the_log();
        self
    }

    pub fn restore(&mut self, backup: &Backup) -> &mut Self {
        self.world.restore(backup, &[]);
        self
    }

    pub fn restart(&mut self, sites: &[Site]) -> &mut Self {
        self.now(sites, Harm::Crash, ms(1))
    }

    pub fn init(&mut self, old_tier: OldTier) -> Response {
        let token = self.world.init(&self.world.setup.config.clone(), old_tier);
        self.wait(ms(100)).world.responses[&token].clone()
    }

    pub fn answer_to(&mut self, request: Request) -> Response {
        let token = self.world.request(self.world.leader(), request);
        self.wait(ms(100)).world.responses[&token].clone()
    }

    #[track_caller]
    pub fn leaders_view(&mut self) -> Status {
        let Response::Status(status) = self.answer_to(Request::Status) else { panic!("there is no status") };
        *status
    }

    /// For so long no slot is dealt out, and the status then says this of why.
    #[track_caller]
    pub fn deals_nothing(&mut self, span: std::time::Duration, why: &str) -> &mut Self {
        let obstacle = self.expect_of(&DEALT, span, &[]).leaders_view().obstacle.unwrap_or_default();
        assert!(obstacle.contains(why), "{obstacle}");
        self
    }

    /// Within so long the slots are dealt out, and every node lives in the log's history.
    #[track_caller]
    pub fn takes_over(&mut self, span: std::time::Duration) -> &mut Self {
        let world = &self.wait(span).world;
        let is_whole = world.lives().all(|(_, identity)| Some(identity) == world.identity());
        assert!(is_whole && !world.cluster().has_orphans(), "{}", world.transcript);
        self.skip(ms(1))
    }
}

pub fn all_but(script: &Script, spared: &[Site]) -> Vec<Site> {
    let sites = script.world.setup.nodes().into_iter().map(Site::Node);
    sites.filter(|site| !site.is_coordinator() && !spared.contains(site)).collect()
}

#[track_caller]
pub fn refusal(response: Response) -> String {
    let Response::Rejected(reason) = response else { panic!("{response:?}") };
    reason
}

#[test]
fn a_lost_log_founds_nothing_and_its_tier_serves_on() {
    let mut script = Script::new();
    script.lose_the_log().restart(&COORDINATORS).expect_of(&["log:"], s(5), &["log: lost"]);
    let said = refusal(script.answer_to(Request::Status));
    assert!(said.ends_with("switch 0, switch 1, switch 2, worker 0.0, worker 1.0, worker 2.0"), "{said}");
    assert!(refusal(script.init(OldTier::None)).contains("the log is lost"));
    assert!(!script.reached(Branch::LeaseLapsedUnfenced) && script.world.checker.longest_delay < ms(50));
}

#[test]
fn a_coordinator_that_knew_the_lost_tier_founds_no_other_as_new() {
    let mut script = Script::new();
    let nodes = all_but(&script, &[]);
    script.now(&nodes, Harm::Crash, s(9)).wait(ms(10)).lose_the_log().wait(s(1));
    assert!(refusal(script.init(OldTier::None)).contains("the log is lost"));
}

#[test]
fn a_new_tier_deals_out_nothing_while_a_node_of_the_old_one_is_heard_and_then_starts_as_a_successor() {
    let mut script = Script::new();
    let stopped = all_but(&script, &[A]);
    script.lose_the_log().restart(&stopped).skip(s(1)).init(OldTier::Stopped);
    script.wait(s(3)).begin(Goal::Scale(2)).deals_nothing(s(6), "stop or restart worker 0.0");
    assert_eq!(Vec::from_iter(script.leaders_view().foreign.iter().map(|it| &it.node)), ["worker 0.0"]);
    script.restart(&[A]).wait(ms(500)).begin(Goal::Scale(1));
    script.expect_of(&["log: inherited"], s(3), &["log: inherited e2: [0, 1] by 0.0"]).end();
}

/// The first two switches find old workers, and recover.
#[test]
fn a_new_tier_starts_though_the_old_ones_hosts_were_restarted_one_by_one() {
    let mut script = Script::new();
    script.lose_the_log();
    for (instance, switch) in [B, C, A].into_iter().zip(SWITCHES) {
        script.skip(s(2)).restart(&[instance, switch]);
    }
    assert_eq!(script.skip(ms(100)).world.lives().count(), 2);
    script.init(OldTier::Stopped);
    script.wait(s(1)).begin(Goal::Scale(2)).takes_over(s(8)).end();
}

#[test]
fn a_switch_that_has_recovered_stays_for_the_old_workers_that_it_hears() {
    let mut script = Script::new();
    script.lose_the_log();
    for switch in SWITCHES {
        script.skip(s(2)).restart(&[switch]);
    }
    script.skip(s(2)).init(OldTier::Stopped);
    assert_eq!(script.wait(s(10)).servers(0), [A]);
}

#[test]
fn a_tier_that_was_founded_as_new_learns_from_an_old_node_that_it_is_not() {
    let mut script = Script::new();
    let nodes = all_but(&script, &[]);
    script.now(&nodes, cut(&COORDINATORS), s(2)).lose_the_log().restart(&COORDINATORS).skip(s(1));
    assert!(matches!(script.init(OldTier::None), Response::Status(_)));
    // The old switches are then cut off again, with the old owner.
    script.wait(s(2)).now(&[A, SWITCHES[0], SWITCHES[1]], cut(&COORDINATORS), s(60));
    let others = all_but(&script, &[A, SWITCHES[0], SWITCHES[1]]);
    script.restart(&others).wait(s(1)).begin(Goal::Scale(1)).deals_nothing(s(6), "have joined: 0, 1;");
    script.restart(&nodes).world.heal(None);
    script.wait(s(1)).begin(Goal::Scale(1));
    script.expect_of(&["log: inherited"], s(4), &["log: inherited e2: [0, 1] by 0.0"]).end();
}

#[test]
fn an_old_node_that_only_a_follower_hears_holds_back_the_first_owners() {
    let mut script = Script::new();
    let ([first, second, _], old) = (COORDINATORS, [A, SWITCHES[0], SWITCHES[1]]);
    let others = all_but(&script, &old);
    script.now(&old, cut(&[first, second]), s(60)).lose_the_log().restart(&others).restart(&COORDINATORS);
    script.skip(s(1)).init(OldTier::Stopped);
    // Switch 2 started again while the log held no tier, and has recovered its old life from its disk.
    script
        .wait(s(3))
        .begin(Goal::Scale(1))
        .deals_nothing(s(6), "stop or restart switch 0, switch 1, switch 2, worker 0.0");
}

/// A serves, and cannot be asked for its switches. The first coordinator, whose turn comes first, does not hear it.
#[test]
fn an_old_node_holds_back_the_first_owners_though_the_leader_that_hears_it_dies() {
    for dies in [1, 2] {
        let mut script = Script::silent(Setup::plain(1), 0);
        let others = all_but(&script, &[A, SWITCHES[0], SWITCHES[1]]);
        script.wait(s(1)).now(&SWITCHES[..2], cut(&COORDINATORS), FOR_GOOD);
        script.now(&[A], cut(&COORDINATORS[..1]), FOR_GOOD).now(&COORDINATORS, mute(&[A], STALLS), FOR_GOOD);
        script.lose_the_log().restart(&others).restart(&COORDINATORS).skip(s(2)).init(OldTier::Stopped);
        script.wait(s(5)).begin(Goal::Scale(1)).run_on(ms(500));
        assert_eq!(script.servers(0), [A]);
        script.now(&[COORDINATORS[dies]], Harm::Crash, FOR_GOOD).run_on(s(5));
        assert_eq!(script.servers(0), [A], "{}", script.world.transcript);
    }
}

/// The disks that were taken for lost turn up, and are put in the place of the restored ones. The nodes take no order
/// from that log, and come over to it only as they are restarted.
#[test]
fn a_log_that_was_outlasted_and_returns_gives_no_second_owner() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let (disks, backup) = (script.wait(s(1)).world.copy_the_disks(), script.world.back_up());
    script.lose_the_log().restore(&backup).run_on(s(10));
    script.restart(&COORDINATORS).world.rewind_the_disks(disks);
    for node in [B, C, SWITCHES[0]] {
        script.restart(&[node]).run_on(s(6));
        assert_eq!(script.servers(0), [A], "{}", script.world.transcript);
    }
    script.restart(&[SWITCHES[1]]).run_on(s(10));
    assert!(script.servers(0).is_empty(), "{}", script.world.transcript);
}

#[test]
fn an_old_switch_that_cannot_hear_is_waited_for_all_the_same() {
    let mut script = Script::new();
    let (old, deaf) = ([A, SWITCHES[0], SWITCHES[1]], Severs::Everything(Connections::Break));
    let others = all_but(&script, &old);
    script.now(&old, Harm::Cut { others: COORDINATORS.into(), way: Way::In, severs: deaf }, s(60));
    script.lose_the_log().restart(&others).skip(s(1)).init(OldTier::Stopped);
    script.wait(s(1)).now(&old, cut(&COORDINATORS), s(60)).wait(s(3));
    script.begin(Goal::Scale(1)).deals_nothing(s(6), "have joined: 0, 1;");
}

#[test]
fn a_dead_owners_slots_get_no_successor_while_a_node_of_another_tier_is_heard() {
    let mut script = Script::new();
    let others = all_but(&script, &[B]);
    script.now(&[B], Harm::Freeze, s(6)).lose_the_log().restart(&others).skip(s(1)).init(OldTier::Stopped);
    script.wait(s(3)).begin(Goal::Scale(1)).skip(s(3));
    script.now(&[A], Harm::Crash, s(60)).deals_nothing(s(6), "stop or restart worker 1.0");
    script.restart(&[B]).takes_over(s(4)).end();
}

/// The operator was wrong that the old tier had stopped, and learns so when its cut heals. The new owner is then killed.
#[test]
fn no_successor_starts_beside_an_owner_of_another_tier_that_is_heard() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let old = [A, SWITCHES[0], SWITCHES[1]];
    let others = all_but(&script, &old);
    script.wait(s(1)).now(&old, cut(&COORDINATORS), s(9));
    script.lose_the_log().restart(&others).skip(s(1)).init(OldTier::Stopped);
    script.wait(s(3)).begin(Goal::Scale(1)).run_on(s(6));
    assert_eq!(script.servers(0), [A, B]);
    script.now(&[B], Harm::Crash, FOR_GOOD).run_on(s(10));
    assert_eq!(script.servers(0), [A]);
}

/// Only A is heard, and it loses its switches and its lease for six seconds, just as the new tier's owner is killed.
#[test]
fn no_successor_starts_beside_a_worker_of_another_tier_that_may_get_its_lease_back() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let others = all_but(&script, &[A, SWITCHES[0], SWITCHES[1]]);
    script.wait(s(1)).now(&SWITCHES[..2], cut(&COORDINATORS), FOR_GOOD).now(&[A], cut(&COORDINATORS), s(9));
    script.lose_the_log().restart(&others).skip(s(1)).init(OldTier::Stopped);
    script.wait(s(3)).begin(Goal::Scale(1)).run_on(s(6));
    assert_eq!(script.servers(0), [A, B]);
    script.now(&[B], Harm::Crash, FOR_GOOD).now(&[A], cut(&SWITCHES), s(6)).run_on(s(5));
    assert_eq!(script.servers(0), []);
    script.run_on(s(5));
    assert_eq!(script.servers(0), [A]);
}

/// B is frozen as the log is lost, and lives on in the old tier.
// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "no heir serves beside a foreign node")]
fn successors_serve_within_five_seconds_though_a_node_of_another_tier_is_heard() {
    let mut script = Script::new();
    let others = all_but(&script, &[B]);
    script.now(&[B], Harm::Freeze, s(6)).lose_the_log().restart(&others).skip(s(1)).init(OldTier::Stopped);
    script.wait(s(3)).begin(Goal::Scale(1)).skip(s(3)).now(&[A], Harm::Crash, FOR_GOOD).wait(ms(4950));
    assert!(!script.servers(0).is_empty(), "no heir serves beside a foreign node");
}

#[test]
fn a_second_restore_takes_over_however_far_the_first_has_gone() {
    let mut script = Script::new();
    let backup = script.world.back_up();
    script.lose_the_log().restore(&backup).takes_over(s(4));
    for round in 0..20 {
        script.begin(Goal::Scale(2 - round % 2)).wait(ms(100));
    }
    let outrun = script.world.cluster().table.version;
    script.lose_the_log().restart(&[B, SWITCHES[0]]).restore(&backup).takes_over(s(4));
    assert!(script.world.cluster().table.version < outrun);
    script.grow().wait(s(3)).end();
}

#[test]
fn an_older_backup_takes_over_from_the_history_of_a_newer_one() {
    let mut script = Script::new();
    let older = script.world.back_up();
    script.lose_the_log().restore(&older).takes_over(s(4)).grow().wait(s(1));
    let newer = script.world.back_up();
    script.lose_the_log().restore(&newer).takes_over(s(4));
    assert_eq!(script.world.cluster().serving(), 2);
    script.lose_the_log().restore(&older).takes_over(s(4));
    assert_eq!(script.world.cluster().serving(), 1);
    script.end();
}

#[test]
fn an_owner_that_is_not_heard_has_lost_its_lease_before_a_restore_deals_out_its_slots() {
    let mut script = Script::new();
    let backup = script.world.back_up();
    // Switches that restart are never foreign, so nothing else makes the leader wait.
    let others = all_but(&script, &[A]);
    script.now(&[A], cut(&COORDINATORS), s(6)).lose_the_log().restart(&others).restore(&backup);
    script.deals_nothing(s(2), "have run out").takes_over(s(5)).end();
    assert!(script.reached(Branch::LostHistoryServed));
}

#[test]
fn a_restore_waits_for_switches_that_are_not_heard() {
    let mut script = Script::new();
    let backup = script.world.back_up();
    script.now(&[A, SWITCHES[1], SWITCHES[2]], cut(&COORDINATORS), s(10)).lose_the_log().restore(&backup);
    script.deals_nothing(s(9), "have joined: 1, 2;").takes_over(s(5)).end();
}

#[test]
fn a_restore_of_a_restore_waits_for_the_switches_that_the_first_was_waiting_for() {
    let mut script = Script::new();
    let first = script.world.back_up();
    script.now(&[A, SWITCHES[1], SWITCHES[2]], cut(&COORDINATORS), s(10)).lose_the_log().restore(&first);
    let second = script.wait(s(2)).world.back_up();
    script.lose_the_log().restore(&second).deals_nothing(s(7), "have joined: 1, 2;").takes_over(s(5)).end();
}

/// Switches 3 to 6 are added after a backup. With A, they are then cut off from the coordinators.
fn grown_since_a_backup() -> (Script, Backup) {
    let mut script = Script::with(Setup { idle_switches: 3..7, ..Setup::plain(2) });
    let backup = script.world.back_up();
    (3..7).for_each(|id| script.world.add_switch(SwitchId(id)));
    script.skip(s(5)).now(&[A, switch(3), switch(4), switch(5), switch(6)], cut(&COORDINATORS), s(10));
    script.lose_the_log();
    (script, backup)
}

#[test]
fn a_restore_waits_for_the_added_switches_that_a_surviving_node_knows_of() {
    let (mut script, backup) = grown_since_a_backup();
    let others = all_but(&script, &[A, B, switch(3), switch(4), switch(5), switch(6)]);
    script.restart(&others).restore(&backup).wait(s(2));
    // B has been told to give up its life, and only the log now has what it knew.
    script.restart(&COORDINATORS).deals_nothing(s(7), "have joined: 3, 4, 5, 6;").takes_over(s(5)).end();
}

#[test]
fn a_restore_waits_for_the_added_switches_that_have_only_greeted_a_surviving_worker() {
    let mut script = Script::with(Setup { idle_switches: 3..5, ..Setup::plain(2) });
    let (backup, added) = (script.world.back_up(), [switch(3), switch(4)]);
    script.now(&[B], cut(&COORDINATORS), s(3));
    (3..5).for_each(|id| script.world.add_switch(SwitchId(id)));
    let others = all_but(&script, &[B, added[0], added[1]]);
    script
        .skip(ms(2500))
        .now(&added, cut(&COORDINATORS), s(8))
        .lose_the_log()
        .restart(&others)
        .restore(&backup);
    script.deals_nothing(s(7), "have joined: 3, 4;").takes_over(s(5)).end();
}

#[test]
fn a_restore_waits_for_the_added_switches_that_the_operator_names() {
    let (mut script, backup) = grown_since_a_backup();
    let others = all_but(&script, &[A, switch(3), switch(4), switch(5), switch(6)]);
    script.restart(&others).world.restore(&backup, &[3, 4, 5, 6].map(SwitchId));
    script.deals_nothing(s(9), "have joined: 3, 4, 5, 6;").takes_over(s(5)).end();
}

#[test]
fn a_restore_waits_a_lease_from_when_a_dead_switch_is_forgotten() {
    let mut script = Script::new();
    let (backup, old) = (script.world.back_up(), [SWITCHES[1], SWITCHES[2]]);
    let forget = |id| Request::Forget { switch: SwitchId(id), key: None };
    let deaf = Harm::Cut { others: COORDINATORS.into(), way: Way::In, severs: STALLS };
    script
        .now(&old, deaf, s(12))
        .now(&[A], cut(&COORDINATORS), s(12))
        .lose_the_log()
        .restore(&backup)
        .wait(s(2));
    assert!(refusal(script.answer_to(forget(1))).contains("is running in another history"));
    script.now(&old, cut(&COORDINATORS), s(10)).wait(s(4)).now(&old, Harm::Crash, s(60));
    script.request(forget(1)).request(forget(2)).deals_nothing(s(2), "have run out").takes_over(s(5));
}

#[test]
fn a_switch_that_has_joined_is_not_waited_for_again_once_it_is_forgotten() {
    let mut script = Script::new();
    let backup = script.world.back_up();
    script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(6)).lose_the_log().restore(&backup).wait(s(2));
    script.now(&[SWITCHES[1]], Harm::Crash, s(60)).wait(s(2));
    script.request(Request::Forget { switch: SwitchId(1), key: None }).takes_over(s(8));
}

/// The new history lists the switch, which dies before it has heard so. The operator forgets it so many times.
fn expect_udp_after_forgetting_a_listed_switch(times: usize) {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.spare_the_witnesses();
    let backup = script.skip(s(1)).world.back_up();
    script.now(&COORDINATORS, mute(&[SWITCHES[2]], STALLS), FOR_GOOD).lose_the_log().restore(&backup);
    script.restart(&[SWITCHES[2]]).wait(s(4)).now(&[SWITCHES[2]], Harm::Crash, FOR_GOOD).wait(s(4));
    assert!(
        script.deals_nothing(s(1), "have joined: 2;").world.cluster().table.switch(SwitchId(2)).is_some()
    );
    for _ in 0..times {
        let answer = script.answer_to(Request::Forget { switch: SwitchId(2), key: None });
        assert!(matches!(answer, Response::Status(_)), "{answer:?}");
    }
    script.takes_over(s(8)).wait(s(130)).world.traffic.switches = vec![SwitchId(0)];
    let flow = script.world.traffic.open(SlotId(0), false, false);
    script.run_on(ms(100));
    assert!(script.world.traffic.is_answered(flow), "a forgotten switch still keeps UDP out");
}

#[test]
fn nothing_waits_for_a_forgotten_switch_that_a_restored_history_has_listed_and_never_heard() {
    expect_udp_after_forgetting_a_listed_switch(1);
}

#[test]
fn nothing_waits_for_such_a_switch_once_it_is_forgotten_twice() {
    expect_udp_after_forgetting_a_listed_switch(2);
}

/// It has only just been listed, so it may be running. To end the wait alone would leave it listed, and say that all is done.
#[test]
fn such_a_switch_is_not_forgotten_by_half_a_moment_after_it_was_listed() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let (backup, id) = (script.skip(s(1)).world.back_up(), SwitchId(2));
    script.now(&[SWITCHES[2]], Harm::Crash, s(5)).lose_the_log().restore(&backup);
    script.now(&COORDINATORS, mute(&[SWITCHES[2]], STALLS), FOR_GOOD).wait(s(4));
    assert!(script.world.cluster().table.switch(id).is_none());
    while script.wait(ms(10)).world.cluster().table.switch(id).is_none() {}
    let forget = || Request::Forget { switch: id, key: None };
    assert!(
        refusal(script.now(&[SWITCHES[2]], Harm::Crash, FOR_GOOD).answer_to(forget()))
            .contains("a moment ago")
    );
    script.wait(s(2)).request(forget()).takes_over(s(8));
    assert!(script.world.cluster().table.switch(id).is_none());
}

/// Its table comes from the lost log only after the new one has listed it.
#[test]
fn a_switch_that_has_only_asked_to_join_may_yet_begin_a_life_in_the_lost_history() {
    let mut script = Script::with(Setup { idle_switches: 3..4, ..Setup::plain(2) });
    script.spare_the_witnesses();
    let (backup, late, id) = (script.world.back_up(), switch(3), SwitchId(3));
    let [old_leader, others @ ..] = COORDINATORS;
    script.now(&[old_leader], mute(&[late], STALLS), s(3)).world.add_switch(id);
    script.wait(ms(300)).now(&[old_leader], Harm::Crash, s(60)).now(&others, mute(&[late], STALLS), s(9));
    script.lose_the_log().world.restore(&backup, &[id]);
    assert!(script.wait(s(2)).world.cluster().table.switch(id).is_some());
    script.now(&[late], cut(&others), s(7)).deals_nothing(s(6), "have joined: 3;");
    let lost = backup.cluster.table.identity;
    assert!(script.world.lives().any(|life| life == (NodeId::Switch(id), lost)));
    script.takes_over(s(6));
}

#[test]
fn a_restore_waits_out_the_longest_timeout_that_a_surviving_node_has_had() {
    let mut script = Script::new();
    let backup = script.world.back_up();
    script.configure(|config| config.timeouts.udp = s(7)).wait(s(1));
    script.lose_the_log().restore(&backup).takes_over(s(4));
    assert!(matches!(script.world.cluster().table.longest, Connectionless { udp, .. } if udp == s(7)));
    script.end();
}

#[test]
fn an_init_that_is_sent_again_founds_one_tier() {
    let mut script = Script::new();
    let nodes = all_but(&script, &[]);
    script.lose_the_log().restart(&nodes).wait(s(1));
    let config = Box::new((&script.world.setup.config).into());
    let init = |random, key: &str| Request::Init {
        config: Box::clone(&config),
        old_tier: OldTier::Stopped,
        old_timeouts: Connectionless::default(),
        random: [random; 3],
        key: Some(key.into()),
    };
    for random in [1, 2] {
        assert!(
            matches!(script.answer_to(init(random, "once")), Response::Status(it) if it.identity.tier == 1)
        );
    }
    assert!(refusal(script.answer_to(init(3, "twice"))).contains("already holds"));
}

#[test]
fn a_recovered_switch_stays_though_it_is_cut_off_from_its_workers_for_three_seconds() {
    for recovers in [false, true] {
        let mut script = Script::new();
        script.lose_the_log();
        for switch in SWITCHES.into_iter().filter(|_| recovers) {
            script.skip(s(2)).restart(&[switch]);
        }
        script.skip(s(2)).init(OldTier::Stopped);
        script.now(&SWITCHES, cut(&[A, B, C]), s(3));
        assert_eq!(script.wait(s(10)).servers(0), [A], "the tier stays down (recovered: {recovers})");
    }
}

#[test]
fn a_new_tier_takes_the_old_backends_ports_from_the_switches_disks() {
    keeps_a_backends_port_after_foundings(1);
}

/// The switches have joined a tier that never served, and restarted with its table, which lacks the backend.
#[test]
fn so_does_a_third_tier_if_the_second_never_served() {
    keeps_a_backends_port_after_foundings(3);
}

fn keeps_a_backends_port_after_foundings(foundings: usize) {
    let mut script = Script::new();
    let nodes = all_but(&script, &[]);
    script.configure(|config| {
        let backends = vec![Backend::new(([10, 9, 9, 9], 5060).into(), 1)];
        let vip = Vip::new(([198, 51, 100, 99], 5060).into(), backends);
        config.vips.push(Vip { tenant: Some("default".into()), ..vip });
    });
    script.wait(s(3));
    for later in (0..foundings).rev() {
        script.lose_the_log().restart(&nodes).skip(s(1));
        if later > 0 {
            // The leader's word reaches the switches, and they restart before their offers reach the log.
            script.world.init(&script.world.setup.config.clone(), OldTier::Stopped);
            while !(0..3).any(|id| {
                script
                    .world
                    .copy_switch_disk(SwitchId(id))
                    .table
                    .is_some_and(|it| Some(it.table.identity) == script.world.identity())
            }) {
                script.wait(ms(1));
            }
        }
    }
    script.init(OldTier::Stopped);
    script.wait(s(1)).begin(Goal::Scale(2)).takes_over(s(8));
    assert!(script.world.cluster().table.steered_ports().any(|(port, ..)| port.1.port() == 5060));
    script.end();
}

/// As if A had been started with an old address for the coordinator that has just come to lead.
#[test]
fn a_leader_that_has_never_heard_an_instance_gives_way_to_a_coordinator_that_hears_them_all() {
    let mut script = Script::new();
    let (moved, others) = (COORDINATORS[1], [COORDINATORS[0], COORDINATORS[2]]);
    script.now(&[moved], Harm::Crash, ms(100)).now(&[A], cut(&[moved]), FOR_GOOD).wait(s(2));
    assert_eq!(script.now(&others, Harm::Crash, s(3)).wait(s(3)).counter(moved, "leading"), 1);
    assert_eq!(script.wait(s(5)).counter(moved, "leading"), 0);
    let status = script.leaders_view();
    assert!(status.instances.iter().all(|it| it.reachable));
    assert_eq!(script.wait(s(10)).leaders_view().term, status.term);
    script.end_with_no_lapse();
}
