//! The endpoints that look at slots and flows. None changes anything, so a viewer may use them all.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use ferry_wire::SlotId;
use ferry_wire::api::{Request, Response};
use ferry_wire::survey::{Purpose, Survey, Wanted};
use ferry_wire::view::{Overview, SlotMap};
use serde::{Deserialize, Serialize};
use utoipa::{OpenApi, ToSchema};

use super::failure::{Failure, NotLeading};
use super::routes::{Answer, Body, ask};
use super::server::Asker;
use super::survey::survey;

/// The addresses of all the coordinators' APIs.
#[derive(Clone)]
pub struct Coordinators(pub Arc<[SocketAddr]>);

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

#[derive(OpenApi)]
#[openapi(paths(slots, overview, flows, audit))]
pub struct Document;

pub fn router() -> Router<Asker> {
    Router::new()
        .route("/v1/slots", get(slots))
        .route("/v1/overview", get(overview))
        .route("/v1/flows", post(flows))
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

/// Check that each slot has one owner, and each public port one flow.
#[utoipa::path(
    post, path = "/v1/audit", request_body = Audit,
    responses((status = 200, body = Survey, description = "It is whole only if no slot is `unseen`")),
)]
async fn audit(asker: Asker, audit: Body<Audit>) -> Answer<Survey> {
    survey(&asker, Purpose::CheckPorts, audit?.0.slots).await.map(Json)
}
