//! What waits for the witnesses' disks, and what does not.

use std::time::Duration;

use ferry_sim::fault::{Harm, Site};
use ferry_sim::{Files, Setup, ms};
use ferry_wire::SwitchId;
use ferry_wire::api::{Goal, Outcome};

use crate::script::*;

impl Script {
    pub fn stall_disks(&mut self, switches: &[u16], lasts: Duration) -> &mut Self {
        switches.iter().for_each(|&id| self.world.stall_switch_disk(SwitchId(id), lasts));
        self
    }

    /// It crashes, and starts again with these files after this long.
    pub fn restart_with(&mut self, id: u16, files: Files, after: Duration) -> &mut Self {
        self.now(&[switch(id)], Harm::Crash, after).world.replace_switch_disk(SwitchId(id), files);
        self
    }

    fn has_joined(&self, id: u16) -> bool {
        self.counter(switch(id), "table_version") == self.world.cluster().table.version
            && self.world.lives().any(|(node, _)| switch(id) == node.into())
    }
}

#[test]
fn one_stalled_disk_of_three_delays_neither_a_move_nor_a_failover() {
    let mut script = Script::new();
    assert_eq!(script.stall_disks(&[0], s(20)).grow().wait(ms(20)).outcome(), Some(Outcome::Complete));
    assert_eq!(script.now(&[B], Harm::Crash, s(20)).wait(s(3)).servers(1).len(), 1);
    script.end();
}

#[test]
fn a_move_waits_for_most_disks_before_it_pauses_any_flow() {
    let mut script = Script::new();
    script.stall_disks(&[0, 1], s(1)).grow().wait(ms(990));
    assert!(!script.world.transcript.lines.iter().any(|(_, line)| line.contains("holds")));
    assert_eq!((script.wait(ms(100)).outcome(), script.servers(1)), (Some(Outcome::Complete), vec![B]));
    script.end_with_no_lapse();
}

#[test]
fn disks_that_are_all_stalled_for_minutes_cost_no_lease_and_no_packet() {
    let mut script = Script::new();
    script.stall_disks(&[0, 1, 2], s(120)).grow().wait(s(121));
    assert_eq!(script.grow().wait(s(1)).servers(1), [B]);
    script.end_with_no_lapse();
}

#[test]
fn the_status_names_the_witnesses_that_a_move_waits_for_though_all_are_in_reach() {
    let mut script = Script::new();
    let problem = |script: &mut Script| {
        script.leaders_view().problems.into_iter().find(|it| it.topic == "witnesses").map(|it| it.message)
    };
    script.stall_disks(&[0, 1], s(5)).grow().wait(s(3));
    assert!(problem(&mut script).unwrap().contains("wait for switches 0 1 to store"));
    assert_eq!(problem(script.wait(s(3))), None);
    script.end_with_no_lapse();
}

#[test]
fn a_failover_waits_for_most_disks() {
    let mut script = Script::new();
    assert_eq!(script.stall_disks(&[0, 1], s(10)).now(&[A], Harm::Crash, s(60)).wait(s(10)).servers(0), []);
    assert_eq!(script.wait(s(2)).servers(0), [B]);
    script.end();
}

#[test]
fn a_switch_with_an_empty_disk_gets_its_position_from_the_others_and_joins() {
    let mut script = Script::new();
    for id in 0..3 {
        assert!(script.restart_with(id, Files::default(), ms(10)).wait(ms(300)).has_joined(id));
    }
    assert_eq!(script.grow().wait(ms(100)).outcome(), Some(Outcome::Complete));
    script.end();
}

/// The one that is left may have missed what the others had stored.
#[test]
fn most_switches_that_lose_their_disks_at_once_join_only_when_an_operator_says_so() {
    let mut script = Script::new();
    script.restart_with(0, Files::default(), ms(10)).restart_with(1, Files::default(), ms(10));
    assert!(!script.wait(s(10)).has_joined(0) && !script.has_joined(1));
    assert_eq!(script.servers(0), [A]);
    assert!(script.forget(0).wait(s(1)).has_joined(0) && script.has_joined(1));
    script.end();
}

#[test]
fn a_power_cut_of_the_whole_tier_needs_no_operator_unless_a_host_stays_down() {
    for dead in [&[][..], &SWITCHES[..1]] {
        let mut script = Script::silent(Setup::plain(2), 0);
        let all = [&CONTROL_PLANE[..], &SWITCHES, &[A, B, C]].concat();
        script.wait(s(1)).now(dead, Harm::Crash, FOR_GOOD).now(&all, Harm::Crash, s(5)).wait(s(7));
        if !dead.is_empty() {
            script.confirm_the_log();
        }
        assert_eq!(script.wait(ms(3700)).servers(0).len(), 1, "{}", script.world.transcript);
    }
}

fn with_switches(count: u16) -> Script {
    let mut setup = Setup::plain(64);
    (setup.config.switches, setup.socket_datagrams) = (count, 16_384);
    let mut script = Script::silent(setup, 0);
    script.wait(s(3));
    script
}

fn witnesses(script: &Script) -> Vec<Site> {
    script.world.cluster().table.voters.witnesses().map(|id| switch(id.0)).collect()
}

#[test]
fn a_rescale_writes_to_seven_disks_however_many_switches_there_are() {
    let mut script = with_switches(40);
    let writes = |script: &Script| Vec::from_iter(script.world.nodes.iter().map(|node| node.disk.writes));
    let before = writes(&script);
    assert_eq!(script.begin(Goal::Scale(3)).wait(ms(500)).outcome(), Some(Outcome::Complete));
    assert_eq!(writes(&script).into_iter().zip(before).filter(|(after, before)| after > before).count(), 7);
}

#[test]
fn witnesses_that_die_a_few_at_a_time_are_replaced() {
    let mut script = with_switches(40);
    for _ in 0..3 {
        let dying = witnesses(&script)[..3].to_vec();
        assert!(!witnesses(script.now(&dying, Harm::Crash, FOR_GOOD).wait(s(35))).contains(&dying[0]));
    }
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).servers(0).len(), 1);
}

/// The ids were dealt to the racks in turn, and one rack has a switch more than the others.
#[test]
fn an_owner_has_a_successor_within_five_seconds_whichever_rack_dies_with_it() {
    for rack in 0..5 {
        let mut script = with_switches(31);
        let dying = Vec::from_iter((rack..31).step_by(5).map(switch).chain([A]));
        assert_eq!(script.now(&dying, Harm::Crash, FOR_GOOD).wait(s(5)).servers(0).len(), 1, "rack {rack}");
    }
}

/// One witness has been dead for 30 s, and is to be replaced. Most of those who would be witnesses then have just died.
#[test]
fn no_set_is_proposed_most_of_whose_witnesses_are_out_of_reach() {
    let mut script = with_switches(40);
    let mut voters = script.world.cluster().table.voters.clone();
    let present = Vec::from_iter(voters.witnesses());
    voters.switches.remove(&present[0]);
    let next = Vec::from_iter(voters.witnesses().filter(|id| !present.contains(id)).map(|id| switch(id.0)));
    assert!(next.len() >= 4);
    script.now(&[switch(present[0].0)], Harm::Crash, FOR_GOOD).wait(s(20));
    script.now(&next, Harm::Crash, FOR_GOOD).wait(s(12));
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).servers(0).len(), 1);
}
