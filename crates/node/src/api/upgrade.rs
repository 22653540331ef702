//! The endpoints of an upgrade. The log knows which formats the switches and instances speak. Coordinators are not
//! listed in it, so each is asked over its own API.

use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use ferry_wire::FORMATS;
use ferry_wire::api::{Request, Response};
use ferry_wire::format::{Formats, NodeFormats, Upgrade};
use serde::{Deserialize, Serialize};
use utoipa::{OpenApi, ToSchema};

use super::asker::Asker;
use super::failure::{Failure, NotLeading};
use super::handler::{Answer, Body, Keyed, ask, key};
use super::{Endpoint, endpoint};

type Coordinators = Extension<Arc<[Endpoint]>>;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Finalization {
    /// The format to make active.
    #[schema(maximum = 255)]
    pub format: u8,
    /// Go on without a coordinator that does not answer. If it returns with the old build, it cannot lead.
    #[serde(default)]
    pub force: bool,
}

pub fn router() -> Router<Asker> {
    Router::new()
        .route("/v1/formats", get(formats))
        .route("/v1/upgrade", get(progress))
        .route("/v1/upgrade/finalize", post(finalize))
}

/// Show the formats that this coordinator's build speaks, whether or not it leads.
#[utoipa::path(get, path = "/v1/formats", responses((status = 200, body = Formats, description = "Its own")))]
async fn formats() -> Json<Formats> {
    Json(FORMATS)
}

/// Show the active format, and the formats that each node speaks.
#[utoipa::path(get, path = "/v1/upgrade", responses((status = 200, body = Upgrade, description = "The leader's view")))]
async fn progress(asker: Asker, coordinators: Coordinators, headers: HeaderMap) -> Answer<Upgrade> {
    let mut upgrade = ask!(asker, Request::Upgrade => Upgrade)?;
    upgrade.nodes.splice(..0, ask_coordinators(&coordinators, &headers).await);
    Ok(Json(upgrade))
}

/// Make a newer format the active one. Every node must speak it, and the tier cannot be rolled back afterwards.
#[utoipa::path(
    post, path = "/v1/upgrade/finalize", request_body = Finalization, params(Keyed),
    responses((status = 200, body = Upgrade, description = "The log has it")),
)]
async fn finalize(
    asker: Asker,
    coordinators: Coordinators,
    headers: HeaderMap,
    body: Body<Finalization>,
) -> Answer<Upgrade> {
    let (key, Json(Finalization { format, force })) = (key(&headers)?, body?);
    let Json(mut upgrade) = progress(asker.clone(), coordinators, headers).await?;
    if format > upgrade.active {
        let mut needed = upgrade.clone();
        needed.nodes.retain(|node| node.formats.is_some() || !force);
        needed.check(format).map_err(|reason| Failure::new(StatusCode::CONFLICT, reason))?;
    }
    upgrade.active = ask!(asker, Request::Finalize { format, key } => Status)?.format;
    Ok(Json(upgrade))
}

async fn ask_coordinators(coordinators: &[Endpoint], headers: &HeaderMap) -> Vec<NodeFormats> {
    let answers = endpoint::ask_each(coordinators, "/v1/formats", headers).await.into_iter().enumerate();
    answers.map(|(id, formats)| NodeFormats { node: format!("coordinator {id}"), formats }).collect()
}

#[derive(OpenApi)]
#[openapi(paths(formats, progress, finalize))]
pub struct Document;
