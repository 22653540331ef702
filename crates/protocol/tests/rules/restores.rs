//! What a restored log carries over, from its backup and from the nodes that outlived the lost one.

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
    pool.push(PublicAddress { address: added, retired: true });

    let mut restored = backup.restore(2, &Predecessor::default(), 0);
    assert!(!restored.takeover.as_ref().unwrap().from.covers(&(&lost).into()));
    restored.apply(&Record::Preceded((&lost).into()), 0);
    assert_eq!(restored.table.config.public, pool);
}

#[test]
fn a_restore_remembers_the_ports_of_retired_backends() {
    let mut cluster = ClusterState::new(1, config(&format!("{VIP}\ntenant = 'default'")));
    let mut wanted = cluster.config().clone();
    wanted.vips.clear();
    cluster.apply(&Record::Configured { config: wanted.into() }, 0);
    assert_eq!(cluster.restore(2, &Predecessor::default(), 0).table.retired_ports.len(), 1);
}
