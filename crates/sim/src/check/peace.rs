//! What a tier that has been left in peace must come to. Each test says what is still amiss.

use ferry_wire::{NodeId, Owner};

use crate::ms;
use crate::transcript::OwnerName;
use crate::world::World;
use crate::world::node::{Node, Role};

/// Nothing is under way, everyone agrees with the log, and every slot is served.
pub fn settled(world: &World) -> Result<(), String> {
    let cluster = world.cluster();
    if let Some(operation) = cluster.running() {
        return Err(format!("{:?} still runs", operation.goal));
    }
    if let Some(epoch) = cluster.moves.keys().next() {
        return Err(format!("e{epoch} is still open"));
    }
    if let Some(&owner) = cluster.fenced.keys().next() {
        return Err(format!("{} has not expired", OwnerName(owner)));
    }
    if let Some(&dead) =
        cluster.holdings.keys().find(|&&owner| owner != Owner::NOBODY && !cluster.is_member(owner))
    {
        return Err(format!("the slots of {} have no heir", OwnerName(dead)));
    }
    super::voters::are_settled(cluster, &world.nodes)?;
    world
        .nodes
        .iter()
        .try_for_each(|node| agrees(world, node).map_err(|amiss| format!("{} {amiss}", node.id)))
}

fn agrees(world: &World, node: &Node) -> Result<(), String> {
    let table = &world.cluster().table;
    let listed = table.members.get(&node.id).map(|member| member.incarnation);
    let Some(process) = &node.process else {
        let unfenced = listed.is_some() && matches!(node.id, NodeId::Worker(_));
        return if unfenced { Err("is dead, and not fenced".into()) } else { Ok(()) };
    };
    if let Role::Coordinator(coordinator) = &process.role {
        let same = |cluster: &ferry_protocol::ClusterState| {
            cluster.table.identity == table.identity
                && (&cluster.table.members, &cluster.table.slots) == (&table.members, &table.slots)
        };
        return coordinator
            .cluster()
            .filter(|cluster| same(cluster))
            .map(drop)
            .ok_or("has another table".into());
    }
    let counters = node.counters();
    if listed.is_none()
        || listed != process.incarnation.map(|it| it.as_listed())
        || !world.checker.is_ours(node)
    {
        return Err("has not joined".into());
    }
    if counters.get("table_version") != table.version {
        return Err("has an old table".into());
    }
    let Some(me) = node.owner() else { return Ok(()) };
    let (serving, mut flows) = (node.serving(world.now), 0);
    for (slot, placement) in table.placements() {
        flows += u64::from(serving(slot).unwrap_or(0));
        if serving(slot).is_some() != (placement.owner == me) {
            return Err(format!("disagrees with the log about slot {slot}"));
        }
    }
    match (counters.get("flows"), counters.get("open_moves"), counters.get("leased")) {
        (counted, ..) if counted != flows => Err(format!("counts {counted} flows, and has {flows}")),
        (_, 1.., _) => Err("still has its part of a move".into()),
        (.., 0) => Err("has no lease".into()),
        _ => Ok(()),
    }
}

/// No switch or worker keeps a packet, and none is on its way to a host or about to draw an answer from one.
pub fn drained(world: &World) -> Result<(), String> {
    if world.now < world.last_arrival + ms(1) {
        return Err("a packet is on its way to a next hop".into());
    }
    world.nodes.iter().try_for_each(|node| {
        if matches!(node.id, NodeId::Worker(_)) && node.counters().get("kept_back_bytes") > 0 {
            return Err(format!("{} keeps packets back", node.id));
        }
        let gauge = match node.id {
            NodeId::Switch(_) => "stored_bytes",
            NodeId::Worker(_) => "held_bytes",
            NodeId::Coordinator(_) => return Ok(()),
        };
        match node.counters().get(gauge) {
            0 => Ok(()),
            bytes => Err(format!("{} still keeps {bytes} bytes of packets", node.id)),
        }
    })
}
