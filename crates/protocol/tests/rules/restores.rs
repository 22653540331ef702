//! What a restored log carries over, from its backup and from the nodes that outlived the lost one.
//!
//! A record `Preceded` with addresses or losses is one that a build of format 7 logged.

mod comparisons;
mod deliveries;

use ferry_protocol::ClusterState;
use ferry_wire::api::{Goal, Outcome};
use ferry_wire::config::PublicAddress;
use ferry_wire::edge_peer::EdgePeer;
use ferry_wire::log::{Predecessor, Record};

use crate::tier::*;

const VIP: &str = "[[vips]]\naddress = '198.51.100.1:80'\nbackends = [{ address = '172.16.0.2:80' }]";

#[test]
fn a_restore_in_the_middle_of_a_rollout_retires_the_vips_that_it_removes() {
    let mut cluster = ClusterState::new(1, config(VIP));
    let mut wanted = cluster.config().clone();
    let removed = wanted.vips.pop().unwrap().address;
    wanted.edge.peers.push(EdgePeer::new("192.0.2.0/24".parse().unwrap(), None));
    cluster.apply(&Record::Configured { config: wanted.into() }, 0);
    assert_eq!(cluster.restore(2, &Predecessor::default(), 0).table.retired_vips, [removed]);
}

#[test]
fn a_restored_tier_goes_on_trying_until_it_has_dealt_out_its_slots() {
    let mut cluster = Tier::new("").cluster.restore(2, &Predecessor::default(), 0);
    cluster.apply(&Record::Began { goal: Goal::Keep(1), instances: 1, key: None }, 0);
    cluster.apply(&Record::Ended { operation: 1, outcome: Outcome::RolledBack, reason: None }, 0);
    assert_eq!(cluster.wanted_size(), 1);
}

#[test]
fn an_address_that_was_added_since_the_backup_comes_back_retired_unless_the_backup_has_a_vip_there() {
    let (backup, added) = (ClusterState::new(1, config(VIP)), "192.0.2.7".parse().unwrap());
    let mut lost = ClusterState::new(1, config("")).table;
    lost.config.add_public(&["192.0.2.7".into(), "198.51.100.1".into()]).unwrap();
    let mut pool = backup.config().public.clone();
    pool.push(PublicAddress::new(added, true));

    let mut restored = backup.restore(2, &Predecessor::default(), 0);
    assert!(!restored.takeover.as_ref().unwrap().from.covers(&(&lost).into()));
    restored.apply(&Record::Preceded((&lost).into()), 0);
    assert_eq!(restored.table.config.public, pool);
}

#[test]
fn a_restore_remembers_the_ports_of_retired_backends() {
    let mut cluster = ClusterState::founded(1, config(&format!("{VIP}\ntenant = 'default'")), None);
    let mut wanted = cluster.config().clone();
    wanted.vips.clear();
    cluster.apply(&Record::Configured { config: wanted.into() }, 0);
    assert_eq!(cluster.restore(2, &Predecessor::default(), 0).table.retired_ports.len(), 1);
}

#[test]
fn hosts_that_have_changed_hands_since_the_backup_do_not_go_back_to_their_old_tenant() {
    let tenant = |name: &str, vni: u32, prefix: &str| {
        let route = format!("prefix = '{prefix}', via = ['127.0.0.7:4789'], mac = '02:00:00:00:00:07'");
        (name.into(), Some(toml::from_str(&format!("vni = {vni}\nroutes = [{{ {route} }}]")).unwrap()))
    };
    let mut lost = ClusterState::new(1, config(""));
    let before = [
        tenant("back", 5003, "10.0.0.0/8"),
        ("back".into(), None),
        tenant("back", 5003, "10.0.0.0/8"),
        tenant("carved", 5002, "10.0.0.0/8"),
        tenant("gone", 5001, "10.0.0.0/8"),
    ];
    before.into_iter().for_each(|change| lost.apply(&Record::Tenants([change].into()), 0));
    let mut restored = lost.clone().restore(2, &Predecessor::default(), 0);
    let since =
        [("gone".into(), None), tenant("next", 5001, "10.0.0.0/8"), tenant("half", 5002, "10.128.0.0/9")];
    lost.apply(&Record::Tenants(since.into()), 0);

    assert!(!restored.takeover.as_ref().unwrap().from.covers(&(&lost.table).into()));
    restored.apply(&Record::Preceded((&lost.table).into()), 0);
    let tenants = restored.table.config.tenants.iter();
    let routes =
        tenants.flat_map(|it| it.tenant.routes.iter().map(|route| format!("{} {}", it.name, route.prefix)));
    assert_eq!(Vec::from_iter(routes), ["back 10.0.0.0/8", "carved 10.0.0.0/9"]);
}

#[test]
fn an_instance_that_was_drained_before_the_backup_stays_cordoned() {
    let mut tier = Tier::new("");
    tier.log(Record::Began { goal: Goal::Drain(B.instance()), instances: 1, key: None });
    tier.log(Record::Ended { operation: 1, outcome: Outcome::Complete, reason: None });
    assert!(tier.cluster.restore(2, &Predecessor::default(), 0).cordoned.contains_key(&B.instance()));
}
