//! The metrics of the tier as a whole. Only the leader has them.

use std::fmt::Display;
use std::sync::mpsc;
use std::time::Duration;

use ferry_protocol::Coordinator;
use ferry_wire::api::ForeignNode;
use ferry_wire::tenant::TenantStatus;
use ferry_wire::traffic::AccountStatus;
use ferry_wire::view::Overview;

use crate::driver::Remote;
use crate::log::Trouble;
use crate::metrics::Sheet;

const TIMEOUT: Duration = Duration::from_secs(1);

/// Fails unless this coordinator leads, or knows who does, and so can answer at its API.
pub fn gather(coordinator: &Remote<Coordinator>, log: &Trouble, sheet: &mut Sheet) -> Result<(), String> {
    let (answer, answered) = mpsc::sync_channel(1);
    coordinator.try_call(move |machine, now| {
        _ = answer.send((
            machine.overview(now),
            machine.awaits_founding(now),
            machine.foreign(),
            machine.vips(),
            machine.tenants(now),
            machine.traffic(now),
        ));
    });
    let (overview, awaits_founding, foreign, vips, tenants, traffic) =
        answered.recv_timeout(TIMEOUT).map_err(|_| "the coordinator is too busy to answer")?;
    // Any coordinator tells of these, since they matter most when there is no tier to lead.
    if foreign.is_empty() {
        sheet.add("coordinator", "foreign_nodes", &[], 0);
    }
    for ForeignNode { node, identity, .. } in foreign {
        sheet.add("coordinator", "foreign_nodes", &[("node", &node), ("identity", &identity)], 1);
    }
    crate::vip_metrics::write(&vips.unwrap_or_default(), sheet);
    match overview {
        Ok(overview) => {
            write(&overview, &tenants, sheet);
            tenants.iter().for_each(|tenant| write_tenant(tenant, sheet));
            traffic.accounts.iter().for_each(|account| write_traffic(account, sheet));
        }
        Err(None) if !awaits_founding => return Err(log.no_leader()),
        Err(_) => {}
    }
    Ok(())
}

fn write(overview: &Overview, tenants: &[TenantStatus], sheet: &mut Sheet) {
    let status = &overview.status;
    let running = status.operation.as_ref().filter(|operation| operation.outcome.is_none());
    let running_us = running.map_or(0, |operation| overview.unix_us.saturating_sub(operation.began_unix_us));
    let ports_a_slot = (status.ports / u64::from(status.slots.max(1))).max(1);
    sheet.add("tier", "operation_running_seconds", &[], running_us as f64 / 1e6);
    sheet.add("tier", "orphaned_slots", &[], status.orphaned_slots);
    let last_failover_us = status.failovers.iter().map(|it| it.unix_us).max().unwrap_or(0);
    sheet.add("tier", "last_failover_timestamp_seconds", &[], last_failover_us / 1_000_000);
    sheet.add("tier", "ports", &[], status.ports);
    sheet.add("tier", "ports_used", &[], status.ports_used);
    if let Some(of_tenants) = fullest_own_addresses(tenants) {
        let of_all = f64::from(overview.most_ports_in_a_slot) / ports_a_slot as f64;
        sheet.add("tier", "fullest_slot_ratio", &[], of_all.max(of_tenants));
    }
    sheet.add("tier", "max_flows_per_instance", &[], overview.max_flows_per_instance);
    sheet.add("tier", "voters", &[], status.quorum.voters);
    sheet.add("tier", "voters_reachable", &[], status.quorum.reachable);
    sheet.add("tier", "can_fail_over", &[], u8::from(status.quorum.can_fail_over));
    sheet.add("tier", "instances_serving", &[], status.serving());
    sheet.add("tier", "instances_wanted", &[], status.size.wanted);
    sheet.add("tier", "instances_available", &[], status.size.available);
    sheet.add("tier", "instances_backed_off", &[], status.size.back_off.len());
    for back_off in &status.size.back_off {
        sheet.add("tier", "instance_back_off_seconds", &[("id", &back_off.instance)], back_off.lasts_s);
    }
    if let Some(autoscale) = &status.autoscale {
        sheet.add("tier", "instances_max", &[], autoscale.max);
    }
    for instance in &status.instances {
        sheet.add("tier", "instance_busy_ratio", &[("id", &instance.id)], instance.busy);
        // Prometheus has its own use for the label `instance`.
        let mut add = |name, value| sheet.add("tier", name, &[("id", &instance.id)], value);
        add("instance_reachable", instance.reachable.into());
        add("instance_slots", instance.slots.into());
        add("instance_flows", instance.flows);
    }
    for switch in &status.switches {
        let mut add = |name, value| sheet.add("tier", name, &[("switch", &switch.id)], value);
        add("switch_reachable", switch.reachable.into());
        add("switch_lag_versions", status.version.saturating_sub(switch.version));
    }
}

fn write_tenant(tenant: &TenantStatus, sheet: &mut Sheet) {
    let mut add = |name, value| sheet.add("tier", name, &[("tenant", &tenant.name)], value);
    add("tenant_ports_used", tenant.ports_used);
    add("tenant_refused_total", tenant.refused);
    if let Some(quota) = tenant.max_ports {
        add("tenant_max_ports", quota.into());
    }
}

fn write_traffic(AccountStatus { tenant, vip, protocol, counts, .. }: &AccountStatus, sheet: &mut Sheet) {
    let (labels, [bytes, packets, discarded]): (&[(_, &dyn Display)], _) = match (tenant, vip, protocol) {
        (Some(tenant), ..) => {
            (&[("tenant", tenant)], ["tenant_bytes_total", "tenant_packets_total", "tenant_discarded_total"])
        }
        (_, Some(vip), Some(protocol)) => (
            &[("vip", vip), ("protocol", protocol)],
            ["vip_bytes_total", "vip_packets_total", "vip_discarded_total"],
        ),
        _ => return,
    };
    for (direction, volume) in [("in", counts.inbound), ("out", counts.outbound)] {
        let labels = [labels, &[("direction", &direction)]].concat();
        sheet.add("tier", bytes, &labels, volume.bytes);
        sheet.add("tier", packets, &labels, volume.packets);
    }
    for (reason, count) in &counts.discarded {
        sheet.add("tier", discarded, &[labels, &[("reason", reason)]].concat(), count);
    }
}

/// A tenant with addresses of its own can use no others, so its slots are full when those are. None while that is not counted.
fn fullest_own_addresses(tenants: &[TenantStatus]) -> Option<f64> {
    let mut percents = tenants.iter().filter(|it| !it.public.is_empty()).map(|it| it.fullest_slot_percent);
    percents.try_fold(0, |most, percent| Some(most.max(percent?))).map(|most| f64::from(most) / 100.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_that_has_used_up_its_own_address_fills_its_slots() {
        let tenant = |public: &[&str], percent: Option<u8>| {
            let status = serde_json::json!({
                "name": "acme", "vni": 9, "routes": 1, "public": public, "ports_used": 4, "refused": 0,
                "fullest_slot_percent": percent
            });
            fullest_own_addresses(&[serde_json::from_value(status).unwrap()])
        };
        assert_eq!([tenant(&[], None), tenant(&["203.0.113.9"], Some(100))], [Some(0.0), Some(1.0)]);
        assert_eq!(tenant(&["203.0.113.9"], None), None, "format 8 does not count it");
    }
}
