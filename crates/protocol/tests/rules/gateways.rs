//! Replacing a gateway of `edge.routes`.

use ferry_protocol::ClusterState;
use ferry_wire::Config;
use ferry_wire::api::{ChangeTerms, Request, Response};
use ferry_wire::log::Record;
use ferry_wire::removal::Removal;

use crate::tier::{Tier, config};
use crate::upkeep::Bench;

/// Each route is a prefix, and the last bytes of its next hop and its MAC address. `spoken_for` is the first gateway's list.
pub fn with_gateways(routes: &[(&str, u8, u8)], spoken_for: &str) -> Config {
    let route = |(prefix, hop, mac): &(&str, u8, u8)| {
        format!(
            "{{ side = 'tenants', prefix = '{prefix}', via = ['10.9.0.{hop}:4789'], mac = '02:00:00:00:00:0{mac}' }},"
        )
    };
    let first = format!("{{ side = 'tenants', prefix = '10.9.0.1/32', speaks_for = [{spoken_for}] }}");
    let routes = String::from_iter(routes.iter().map(route));
    config(&format!("edge.peers = ['10.9.0.0/24', {first}]\nedge.routes = [{routes}]"))
}

#[test]
fn a_gateways_replacement_is_refused_with_advice_that_keeps_every_flow() {
    let (first, other) = (("10.0.0.0/16", 1, 1), ("10.1.0.0/16", 2, 1));
    let inside = ("10.0.7.0/24", 2, 2);
    for (old, new) in [
        (vec![first], vec![("10.0.0.0/16", 1, 3)]),
        (vec![first], vec![("10.0.0.0/16", 3, 3)]),
        (vec![first], vec![first, inside]),
        (vec![first, other], vec![("10.0.0.0/16", 3, 1), other]),
        (vec![first, inside], vec![("10.0.0.0/16", 1, 3), inside]),
    ] {
        let harms = with_gateways(&new, "").harms(&with_gateways(&old, ""), 0);
        assert!(harms.iter().any(|it| it.contains("`speaks_for`")), "{new:?}: {harms:?}");

        let mut cluster = ClusterState::new(1, with_gateways(&old, ""));
        for config in ["'10.0.0.0/16'", ""].map(|spoken_for| with_gateways(&new, spoken_for)) {
            cluster.apply(&Record::Configured { config: config.clone().into() }, 0);
            cluster.apply(&Record::Spread, 0);
            assert_eq!((&cluster.table.config.edge, &cluster.table.removals[..]), (&config.edge, &[][..]));
        }
        with_gateways(&new, "'10.0.0.0/16'").check_harmless(&with_gateways(&old, ""), 0).unwrap();
    }
}

/// The hosts whose flows the leader has had ended, or its refusal.
fn lost_by(old: &Config, new: Config, force: bool) -> Result<Vec<String>, String> {
    let mut tier = Tier::new("");
    tier.log(Record::Configured { config: old.clone().into() });
    tier.log(Record::Spread);
    let (mut bench, terms) = (Bench::new(tier), ChangeTerms { force, ..ChangeTerms::default() });
    let before = bench.coordinator.cluster().unwrap().table.version;
    if let Response::Rejected(why) =
        bench.ask(Request::Configure { config: new.clone().into(), terms, key: None })
    {
        return Err(why);
    }
    let mut cluster = bench.coordinator.cluster().unwrap().clone();
    cluster.apply(&Record::Spread, 0);
    assert_eq!(cluster.table.config.edge, new.edge);
    let lost = cluster.table.removals.iter().filter(|it| it.0 > before).map(|(_, removal)| match removal {
        Removal::Hosts { prefix, .. } => prefix.to_string(),
        other => panic!("{other:?}"),
    });
    Ok(lost.collect())
}

#[test]
fn an_old_entry_in_speaks_for_keeps_no_flows_for_a_ranges_next_holder() {
    let (wide, range, standing) = (("10.0.0.0/16", 1, 1), "10.0.7.0/24", "'10.0.0.0/8',");
    for (old, new) in [(wide, vec![wide, (range, 2, 2)]), ((range, 1, 1), vec![(range, 1, 2)])] {
        let before = with_gateways(&[old], standing);
        let refusal = lost_by(&before, with_gateways(&new, standing), false).unwrap_err();
        assert!(refusal.contains(range) && refusal.contains("`speaks_for`"), "{refusal}");
        assert_eq!(lost_by(&before, with_gateways(&new, standing), true).unwrap(), [range], "{new:?}");
        let declared = with_gateways(&new, &format!("{standing}'{range}'"));
        assert_eq!(lost_by(&before, declared, false), Ok(vec![]), "{new:?}");
    }
}
