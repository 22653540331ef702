//! The endpoints that say what each tenant and VIP has used, and what would become of a packet. A viewer may use both.

use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use ferry_wire::api::{Request, Response, Status};
use ferry_wire::packet::Protocol;
use ferry_wire::survey::{Query, Sight};
use ferry_wire::trace::{Ingress, Probe, Translation};
use ferry_wire::traffic::{Recent, Traffic};
use ferry_wire::{InstanceId, NodeId, SlotId, SwitchId};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::{OpenApi, ToSchema};

use super::asker::Asker;
use super::failure::{Failure, NotLeading};
use super::handler::{Answer, Body, ask};

const QUERY_TIMEOUT: Duration = Duration::from_millis(300);
/// Of switches, and then of the slot's owner, which may have just handed it over.
const TRIES: usize = 3;
const RETRY_AFTER: Duration = Duration::from_millis(100);
const MOST_RECENT: usize = 10;

/// What would become of a packet.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Trace {
    /// The switch that was asked.
    pub switch: SwitchId,
    pub ingress: Ingress,
    /// The slot's owner. None if the packet gets no slot, or that has no living owner.
    pub instance: Option<InstanceId>,
    /// None if no owner has answered. Switches keep the slot's packets until one serves.
    pub translation: Option<Translation>,
    /// Packets between the same two hosts that were lately discarded, as far as they were sampled, latest first.
    pub recent: Vec<Recent>,
}

#[derive(OpenApi)]
#[openapi(paths(traffic, trace))]
pub struct Document;

pub fn router() -> Router<Asker> {
    Router::new().route("/v1/traffic", get(traffic)).route("/v1/trace", post(trace))
}

/// Count each tenant's and VIP's bytes, packets and discards.
#[utoipa::path(get, path = "/v1/traffic", responses((status = 200, body = Traffic, description = "As the log has it")))]
async fn traffic(asker: Asker) -> Answer<Traffic> {
    ask!(asker, Request::Traffic => Traffic).map(Json)
}

/// Say where a packet would go, or why it would not. Nothing is sent or changed.
#[utoipa::path(
    post, path = "/v1/trace", request_body = Probe,
    responses((status = 200, body = Trace, description = "As a switch and the slot's owner have it now")),
)]
async fn trace(asker: Asker, probe: Body<Probe>) -> Answer<Trace> {
    let Json(probe) = probe?;
    if probe.source.is_ipv4() != probe.destination.is_ipv4() {
        let error = "the source and the destination must both be IPv4, or both IPv6";
        return Err(Failure::new(StatusCode::BAD_REQUEST, error));
    }
    let status = ask!(asker, Request::Status => Status)?;
    // A worker copies a slot for each trace, so it gets one at a time.
    let _turn = asker.turn().lock().await;
    let (switch, ingress, from) = steer(&asker, &status, &probe).await?;
    let (instance, translation) = match ingress.slot {
        Some(slot) => translate(&asker, slot, from, &probe).await?,
        None => (None, None),
    };
    let recent = matching(ask!(asker, Request::Traffic => Traffic)?, &probe, ingress.hop.tenant.as_deref());
    Ok(Json(Trace { switch, ingress, instance, translation, recent }))
}

/// Asks a switch that has the latest table. Gives the number of the packet's network too.
async fn steer(asker: &Asker, status: &Status, probe: &Probe) -> Result<(SwitchId, Ingress, u32), Failure> {
    let mut switches = Vec::from_iter(status.switches.iter().filter(|it| it.reachable));
    switches.sort_by_key(|it| std::cmp::Reverse(it.version));
    for switch in switches.into_iter().take(TRIES) {
        match query(asker, NodeId::Switch(switch.id), Query::Steer(probe.clone().into())).await {
            Some(Sight::Steered(ingress, from)) => return Ok((switch.id, *ingress, from)),
            Some(Sight::NoSuchTenant) => {
                let name = probe.tenant.as_deref().unwrap_or_default();
                let error = format!("there is no tenant {name:?}; `ferry tenant list` has them");
                return Err(Failure::new(StatusCode::CONFLICT, error));
            }
            _ => {}
        }
    }
    Err(Failure::new(StatusCode::CONFLICT, "no switch answers; see `ferry status`"))
}

async fn translate(
    asker: &Asker,
    slot: SlotId,
    from: u32,
    probe: &Probe,
) -> Result<(Option<InstanceId>, Option<Translation>), Failure> {
    let mut instance = None;
    for _ in 0..TRIES {
        let Some(&status) = asker.slot_map().await?.slots.get(slot.index()) else { break };
        instance = status.owner.map(|owner| owner.worker.instance());
        for owner in status.owner.into_iter().chain(status.moving_to) {
            let question = Query::Translate { slot, from, probe: probe.clone().into() };
            if let Some(Sight::Translated(answer)) =
                query(asker, NodeId::Worker(owner.worker), question).await
            {
                return Ok((Some(owner.worker.instance()), Some(*answer)));
            }
        }
        sleep(RETRY_AFTER).await;
    }
    Ok((instance, None))
}

async fn query(asker: &Asker, node: NodeId, query: Query) -> Option<Sight> {
    match timeout(QUERY_TIMEOUT, asker.ask(Request::Query(node, query.into()))).await {
        Ok(Response::Answer(answer)) => Some(answer.sight),
        _ => None,
    }
}

/// A client takes a new port for each try, so the source's does not count. Tenants' addresses may overlap.
fn matching(traffic: Traffic, probe: &Probe, tenant: Option<&str>) -> Vec<Recent> {
    let accounts =
        traffic.accounts.into_iter().filter(|it| tenant.is_none() || it.tenant.as_deref() == tenant);
    let mut recent = Vec::from_iter(accounts.flat_map(|it| it.recent).filter(|Recent { packet, .. }| {
        (packet.protocol, packet.source.ip(), packet.destination.ip())
            == (probe.protocol, probe.source.ip(), probe.destination.ip())
            && (probe.protocol == Protocol::Icmp || packet.destination.port() == probe.destination.port())
    }));
    recent.sort_by_key(|it| (std::cmp::Reverse(it.unix_us), it.packet.source));
    recent.dedup();
    recent.truncate(MOST_RECENT);
    recent
}
