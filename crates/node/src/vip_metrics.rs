//! The metrics of each VIP and backend. Only the leader has them, so their number does not grow with the tier.

use std::fmt::Display;

use ferry_wire::config::VipStatus;

use crate::metrics::Sheet;

pub fn write(vips: &[VipStatus], sheet: &mut Sheet) {
    for vip in vips {
        let of_vip: [(_, &dyn Display); 2] =
            [("vip", &vip.config.address), ("protocol", &vip.config.protocol)];
        sheet.add("tier", "vip_healthy_backends", &of_vip, vip.healthy_backends());
        sheet.add("tier", "vip_refused_total", &of_vip, vip.refused_total);
        for (backend, status) in vip.config.backends.iter().zip(&vip.backends) {
            let labels = [of_vip[0], of_vip[1], ("backend", &backend.address)];
            sheet.add("tier", "backend_up", &labels, u8::from(status.up));
            sheet.add("tier", "backend_serving", &labels, u8::from(backend.takes_new_connections()));
            sheet.add("tier", "backend_connections_total", &labels, status.connections_total);
        }
    }
}
