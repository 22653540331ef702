//! The endpoints that look at slots and flows. A viewer may use all but the one that kills.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use ferry_wire::SlotId;
use ferry_wire::api::{Request, Response};
use ferry_wire::selector::Selector;
use ferry_wire::survey::{Purpose, Survey, Wanted};
use ferry_wire::view::{Overview, SlotMap};
use serde::{Deserialize, Serialize};
use utoipa::{OpenApi, ToSchema};

use super::asker::Asker;
use super::failure::{Failure, NotLeading};
use super::handler::{Answer, Body, Keyed, ask, key};
use super::survey::{kill_once, survey};
use crate::streams::Target;

/// The addresses of all the coordinators' APIs.
#[derive(Clone)]
pub struct Coordinators(pub Arc<[Target]>);

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Search {
    pub wanted: Wanted,
    /// Only in these. By default, in all.
    #[schema(value_type = Option<Vec<SlotId>>)]
    pub slots: Option<BTreeSet<SlotId>>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Audit {
    /// Only these. By default, all.
    #[schema(value_type = Option<Vec<SlotId>>)]
    pub slots: Option<BTreeSet<SlotId>>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    #[serde(default)]
    pub select: Selector,
    /// How many flows to describe, up to 100,000. By default, 1,000. All are counted.
    pub limit: Option<u32>,
    /// Only in these. By default, in all.
    #[schema(value_type = Option<Vec<SlotId>>)]
    pub slots: Option<BTreeSet<SlotId>>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Kill {
    pub select: Selector,
    /// Only in these. By default, in all.
    #[schema(value_type = Option<Vec<SlotId>>)]
    pub slots: Option<BTreeSet<SlotId>>,
}

#[derive(OpenApi)]
#[openapi(paths(slots, overview, flows, list_flows, kill_flows, audit))]
pub struct Document;

pub fn router() -> Router<Asker> {
    Router::new()
        .route("/v1/slots", get(slots))
        .route("/v1/overview", get(overview))
        .route("/v1/flows", post(flows))
        .route("/v1/flows/list", post(list_flows))
        .route("/v1/flows/kill", post(kill_flows))
        .route("/v1/audit", post(audit))
}

impl Asker {
    pub(super) async fn slot_map(&self) -> Result<SlotMap, Failure> {
        ask!(self, Request::Slots => Slots)
    }
}

/// List the owner of every slot.
#[utoipa::path(get, path = "/v1/slots", responses((status = 200, body = SlotMap, description = "As the log has it")))]
async fn slots(asker: Asker) -> Answer<SlotMap> {
    asker.slot_map().await.map(Json)
}

/// Get all that the page shows.
#[utoipa::path(get, path = "/v1/overview", responses((status = 200, body = Overview, description = "The leader's view")))]
async fn overview(asker: Asker, Extension(Coordinators(apis)): Extension<Coordinators>) -> Answer<Overview> {
    let coordinators = apis.iter().map(ToString::to_string).collect();
    ask!(asker, Request::Overview => Overview).map(|overview| Json(Overview { coordinators, ..*overview }))
}

/// Find live flows by an address.
#[utoipa::path(
    post, path = "/v1/flows", request_body = Search,
    responses((status = 200, body = Survey, description = "It is whole only if no slot is `unseen`")),
)]
async fn flows(asker: Asker, search: Body<Search>) -> Answer<Survey> {
    let Json(Search { wanted, slots }) = search?;
    survey(&asker, Purpose::Find(wanted), slots).await.map(Json)
}

/// Count and list open flows by host, port, VIP or backend.
#[utoipa::path(
    post, path = "/v1/flows/list", request_body = Listing,
    responses((status = 200, body = Survey, description = "It is whole only if no slot is `unseen`")),
)]
async fn list_flows(asker: Asker, listing: Body<Listing>) -> Answer<Survey> {
    let Json(Listing { select, limit, slots }) = listing?;
    let limit = limit.unwrap_or(Survey::MAX_FINDINGS as u32);
    if limit > Survey::MAX_LISTED {
        let error = format!("limit: {limit} is too many; ask for {} at most", Survey::MAX_LISTED);
        return Err(Failure::new(StatusCode::BAD_REQUEST, error));
    }
    survey(&asker, Purpose::List(select, limit), slots).await.map(Json)
}

/// End open flows by host, port, VIP or backend. Both ends of each get a reset or an ICMP error.
#[utoipa::path(
    post, path = "/v1/flows/kill", request_body = Kill, params(Keyed),
    responses((status = 200, body = Survey, description = "It is complete only if no slot is `unseen`. Ask again for those, with a new key")),
)]
async fn kill_flows(asker: Asker, headers: HeaderMap, kill: Body<Kill>) -> Answer<Survey> {
    let Json(Kill { select, slots }) = kill?;
    if !select.is_specific() {
        let error = "select: this would end every flow; give a host, a port, a VIP or a backend";
        return Err(Failure::new(StatusCode::BAD_REQUEST, error));
    }
    // In a task of its own, so that it goes on if the client hangs up. A repeat would not finish it.
    let key = key(&headers)?;
    let kill = tokio::spawn(async move { kill_once(&asker, select, slots, key).await });
    kill.await.map_err(|error| Failure::new(StatusCode::INTERNAL_SERVER_ERROR, error))?.map(Json)
}

/// Check that each slot has one owner, and each public port one flow.
#[utoipa::path(
    post, path = "/v1/audit", request_body = Audit,
    responses((status = 200, body = Survey, description = "It is whole only if no slot is `unseen`")),
)]
async fn audit(asker: Asker, audit: Body<Audit>) -> Answer<Survey> {
    survey(&asker, Purpose::CheckPorts, audit?.0.slots).await.map(Json)
}
