//! A tenant that is folded onto a few home slots, through rescales, deaths, changes and an upgrade.

use std::collections::BTreeMap;

use ferry_sim::fault::Harm;
use ferry_sim::{Promise, Setup, ms, public_address};
use ferry_wire::api::{ChangeTerms, Goal, Request, Response};
use ferry_wire::tenant::{Home, Tenant, TenantEdit};
use ferry_wire::{InstanceId, SlotId, VERSION};

use super::{acme, and_tenant, try_in};
use crate::script::*;

/// Its named tenant has the second address, and the VIP.
fn with_own_address(slots: u32, tenant: Tenant) -> Setup {
    let mut setup = and_tenant(Setup::plain(slots), with_addresses(&[1], tenant));
    setup.config.public.push(public_address(1, false));
    setup.config.vips[0].tenant = Some("acme".into());
    setup
}

fn with_addresses(positions: &[usize], tenant: Tenant) -> Tenant {
    Tenant { public: positions.iter().map(|&it| public_address(it, false).address).collect(), ..tenant }
}

/// The script, and the tenant's home slots, which have all of the hosts' chatter.
fn folded(mut setup: Setup) -> (Script, Vec<SlotId>) {
    setup.config.settle_homes(None, VERSION).unwrap();
    let home = setup.config.public[1].home.unwrap();
    setup.busy_slots = home.slots(setup.config.slots).collect();
    let slots = setup.busy_slots.clone();
    (Script::silent(setup, 0), slots)
}

impl Script {
    /// Adds or changes a tenant with these addresses, or with None removes it.
    fn set_tenant(&mut self, name: &str, positions: Option<&[usize]>, force: bool) -> Result<(), String> {
        let known =
            self.world.cluster().config().tenants.get(name).map(|it| it.tenant.settings().into_owned());
        let vni = 6000 + u32::from(name.as_bytes()[0]);
        let tenant =
            positions.map(|it| with_addresses(it, known.unwrap_or(Tenant { vni, ..Tenant::default() })));
        let edit = TenantEdit { name: name.into(), tenant, expect: None }.into();
        let terms = ChangeTerms { force, ..ChangeTerms::default() };
        let token = self.world.request(self.world.leader(), Request::SetTenant { edit, terms, key: None });
        match &self.wait(ms(500)).world.responses[&token] {
            Response::Rejected(why) => Err(why.clone()),
            _ => Ok(()),
        }
    }

    fn home(&self, name: &str) -> Option<Home> {
        self.world.cluster().table.config.tenants.get(name).unwrap().tenant.home
    }

    fn homes_of_addresses(&self) -> Vec<Option<Home>> {
        self.world.cluster().table.config.public.iter().map(|it| it.home).collect()
    }
}

#[test]
fn its_flows_and_its_vips_keep_every_promise_through_a_scale_a_drain_and_a_death() {
    let (script, _) = &mut folded(with_own_address(2048, Tenant::default()));
    script.world.talking = true;
    assert_eq!(acme(script.wait(s(1))).home_slots, Some(16));
    script.begin(Goal::Scale(3)).wait(s(5)).begin(Goal::Drain(InstanceId(0))).wait(s(5));
    assert_eq!(script.serving(), [1, 2]);
    script.now(&[B], Harm::Crash, s(8)).wait(s(12));
    assert!(acme(script).ports_used > 0);
    script.end();
}

#[test]
fn a_scale_spreads_its_home_slots_even_before_they_have_any_load() {
    let mut setup = with_own_address(2048, Tenant::default());
    setup.threads = vec![1; 4];
    let (script, home) = &mut folded(setup);
    let (table, mut held) = (&script.begin(Goal::Scale(4)).wait(s(8)).world.cluster().table, BTreeMap::new());
    home.iter().for_each(|slot| *held.entry(table.slots[slot.index()].owner).or_insert(0) += 1);
    assert!(held.len() == 4 && held.values().all(|it| (3..=5).contains(it)), "{held:?}");
}

/// Its first four home slots have over half of its packets, and a scale that went by slots would leave those together.
#[test]
fn a_scale_spreads_them_by_their_load_and_so_does_a_rebalance_after_a_death() {
    const PACKETS: [usize; 16] = [8, 6, 5, 4, 3, 3, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1];
    let mut setup = with_own_address(2048, Tenant::default());
    setup.threads = vec![1; 4];
    let (script, home) = &mut folded(setup);
    let busiest_over_mean = |script: &mut Script, seconds| {
        for step in 0..seconds * 200 {
            for (&slot, packets) in home.iter().zip(PACKETS) {
                if step == 0 {
                    script.world.traffic.open(slot, true, false);
                }
                (0..packets).for_each(|_| script.world.traffic.send_payload(slot, 8));
            }
            script.skip(ms(5));
        }
        let (table, mut loads) = (&script.world.cluster().table, BTreeMap::new());
        for (slot, packets) in home.iter().zip(PACKETS) {
            *loads.entry(table.slots[slot.index()].owner).or_insert(0) += packets;
        }
        let busiest = loads.into_values().max().unwrap();
        (busiest * script.serving().len()) as f64 / PACKETS.iter().sum::<usize>() as f64
    };
    busiest_over_mean(script, 3);
    let after_scale = busiest_over_mean(script.begin(Goal::Scale(4)), 5);
    assert!(script.serving().len() == 4 && after_scale < 1.1, "{after_scale}");
    script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(6));
    busiest_over_mean(script, 3);
    let after_death = busiest_over_mean(script.begin(Goal::Rebalance), 5);
    assert!(script.serving().len() == 3 && after_death < 1.1, "{after_death}");
}

#[test]
fn it_gets_its_whole_quota_wherever_its_home_slots_are_and_no_more() {
    let tenant = Tenant { max_ports: Some(48), home_slots: Some(1), ..Tenant::default() };
    let (script, home) = &mut folded(with_own_address(64, tenant));
    script.begin(Goal::Scale(3)).wait(s(3));
    try_in(script, [home[0].0; 20].into_iter());
    assert_eq!(acme(script.wait(s(3))).ports_used, 48);
    let owner = script.world.cluster().table.slots[home[0].index()].owner.worker.instance();
    script.begin(Goal::Drain(owner));
    (0..10).for_each(|_| try_in(script.wait(ms(100)), [home[0].0].into_iter()));
    assert_eq!(acme(script.wait(s(3))).ports_used, 48);
    assert_eq!(script.status().ports_used, 48 + 90);
}

#[test]
fn a_new_address_gets_its_tenants_home_before_any_flow_uses_it() {
    let (script, _) = &mut folded(with_own_address(2048, Tenant::default()));
    script.world.talking = true;
    script.wait(s(1)).now(&[switch(2)], cut(&COORDINATORS), s(1));
    script.set_tenant("acme", Some(&[2]), false).unwrap();
    let home = script.home("acme");
    assert_eq!(script.homes_of_addresses(), [None, home, home]);
    assert_eq!(acme(script.wait(s(4))).public, [public_address(2, false).address]);
    script.end();
}

#[test]
fn an_address_takes_its_home_to_its_next_tenant_and_no_change_gives_a_tenant_another() {
    let script = &mut Script::silent(Setup::plain(2048), 0);
    script.set_tenant("first", Some(&[1]), false).unwrap();
    script.set_tenant("first", Some(&[1]), false).unwrap();
    let home = script.home("first");
    assert!(script.set_tenant("first", Some(&[1, 0]), true).unwrap_err().contains("lie in different slots"));
    script.set_tenant("first", None, true).unwrap();
    script.set_tenant("second", Some(&[1]), false).unwrap();
    assert!(home.is_some() && script.home("second") == home);

    script.set_tenant("plain", Some(&[]), false).unwrap();
    script.set_tenant("second", Some(&[2]), false).unwrap();
    for (name, positions) in [("second", &[][..]), ("second", &[0]), ("plain", &[1])] {
        assert!(script.set_tenant(name, Some(positions), true).unwrap_err().contains("remove the tenant"));
    }
    assert_eq!([script.home("second"), script.home("plain")], [home, None]);
}

// Known issue: journal/bugs/folded-for-good.md
#[test]
#[should_panic(expected = "cannot be shared")]
fn an_address_that_a_folded_tenant_has_given_up_can_be_shared() {
    let script = &mut Script::silent(Setup::plain(2048), 0);
    script.set_tenant("first", Some(&[1]), false).unwrap();
    script.set_tenant("first", None, true).unwrap();
    let mut config = script.wait(s(30)).world.cluster().config().clone();
    config.public[1].retired = false;
    config.settle_homes(Some(script.world.cluster().config()), VERSION).unwrap();
}

#[test]
fn a_vip_that_is_left_out_keeps_its_flows_in_their_home_slots() {
    let (script, home) = &mut folded(with_own_address(2048, Tenant::default()));
    let flows = Vec::from_iter(home.iter().map(|&slot| script.world.traffic.open(slot, false, true)));
    script.wait(ms(100)).configure(|config| config.vips.clear());
    for instances in [2, 3, 1] {
        flows.iter().for_each(|&flow| script.world.traffic.talk_both_ways(flow));
        let objections = script.begin(Goal::Scale(instances)).run_on(s(3));
        assert_eq!(Vec::<Promise>::from_iter(objections.iter().map(|it| it.promise)), []);
    }
    assert!(flows.iter().all(|&flow| script.world.traffic.is_answered(flow)));
}
