import re
p='crates/lab/src/run/rig.rs'; s=open(p).read()
s=s.replace("tenants: Default::default(),","""tenants: (0..std::env::var("LAB_TENANTS").map_or(0u32, |it| it.parse().unwrap())).map(|n| {
 let mut route = ferry_wire::tenant::TenantRoute::from(edge.routes.iter().find(|it| it.side == ferry_wire::Side::Tenants).unwrap().clone());
 route.prefix = format!("16.{}.{}.0/24", n / 256, n % 256).parse().unwrap();
 (format!("t{n}"), ferry_wire::tenant::Tenant { vni: edge.tenants_vni, routes: vec![route], ..Default::default() }) }).collect(),""")
open(p,'w').write(s)
p='crates/lab/src/traffic/mod.rs'; s=open(p).read()
s=s.replace("(0..plan.shards(cores))",'(0..std::env::var("LAB_SHARDS").map_or(plan.shards(cores), |it| it.parse().unwrap()))')
open(p,'w').write(s)
p='crates/lab/src/check/layout.rs'; s=open(p).read()
s=s.replace("            Service::Nat => self.hasher.hash(&fields),","""            Service::Nat if self.named => { let mut all = [0; 17]; all[..13].copy_from_slice(&fields); all[16] = 1; self.hasher.hash(&all) }
            Service::Nat => self.hasher.hash(&fields),""").replace("    slots: u32,\n","    slots: u32,\n    named: bool,\n").replace("Self { shard, slots: config.slots,","Self { shard, named: !config.tenants.is_empty(), slots: config.slots,")
open(p,'w').write(s)
