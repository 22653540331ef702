p='crates/lab/src/traffic/mod.rs'; s=open(p).read()
s=s.replace("(0..plan.shards(cores))",'(0..std::env::var("LAB_SHARDS").map_or(plan.shards(cores), |it| it.parse().unwrap()))')
open(p,'w').write(s)
