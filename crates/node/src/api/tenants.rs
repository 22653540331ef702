//! The endpoints for named tenants. Each changes one, and leaves the rest of the configuration as it then is.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use axum::{Json, Router};
use ferry_wire::api::{ChangeTerms, Request, Response, Status};
use ferry_wire::tenant::{Tenant, TenantEdit, TenantStatus, validate_changes};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::asker::Asker;
use super::failure::{Failure, NotLeading, Problem};
use super::handler::{Answer, Body, Keyed, ask, key, printable};

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TenantChange {
    /// The keys of its table in the configuration file.
    #[schema(value_type = Object)]
    pub tenant: Tenant,
    /// Refuse the change unless these are still its settings.
    #[schema(value_type = Option<Object>)]
    pub expect: Option<Tenant>,
    /// Refuse it if there is already a tenant with this name and other settings.
    #[serde(default)]
    pub only_new: bool,
    /// Make it even if it ends flows, or leaves a tenant unable to open any.
    #[serde(default)]
    pub force: bool,
    /// For the history.
    pub author: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Authorship {
    /// For the history.
    author: Option<String>,
}

type Name = Result<Path<String>, PathRejection>;
type Outcome = Result<(StatusCode, Json<Status>), Failure>;

#[derive(OpenApi)]
#[openapi(paths(list_tenants, read_tenant, set_tenant, remove_tenant))]
pub struct Document;

pub fn router() -> Router<Asker> {
    Router::new()
        .route("/v1/tenants", get(list_tenants))
        .route("/v1/tenants/{name}", get(read_tenant).put(set_tenant).delete(remove_tenant))
}

/// List the named tenants, with what each uses.
#[utoipa::path(get, path = "/v1/tenants", responses((status = 200, body = Vec<TenantStatus>, description = "By name")))]
async fn list_tenants(asker: Asker) -> Answer<Vec<TenantStatus>> {
    ask!(asker, Request::Tenants => Tenants).map(Json)
}

/// Read one tenant's settings.
#[utoipa::path(
    get, path = "/v1/tenants/{name}", params(("name" = String, Path)),
    responses(
        (status = 200, body = Object, description = "The keys of its table in the file"),
        (status = 404, body = Problem, description = "There is no such tenant"),
    ),
)]
async fn read_tenant(asker: Asker, name: Name) -> Answer<Tenant> {
    let Path(name) = name?;
    let tenant = ask!(asker, Request::Config => Config)?
        .tenants
        .get(&name)
        .map(|it| Json(it.tenant.settings().into_owned()));
    tenant.ok_or_else(|| {
        Failure::new(
            StatusCode::NOT_FOUND,
            format!("there is no tenant {name:?}; `ferry tenant list` has them"),
        )
    })
}

/// Add a tenant, or replace its settings. Its `public` addresses join the pool, and those that it gives up are retired.
#[utoipa::path(
    put, path = "/v1/tenants/{name}", request_body = TenantChange, params(("name" = String, Path), Keyed),
    responses(
        (status = 200, body = Status, description = "It is in force everywhere"),
        (status = 202, body = Status, description = "The log has it, and `awaited` names the nodes that do not"),
    ),
)]
async fn set_tenant(asker: Asker, headers: HeaderMap, name: Name, change: Body<TenantChange>) -> Outcome {
    let (Path(name), Json(TenantChange { tenant, expect, only_new, force, author })) = (name?, change?);
    validate_changes(&[(name.clone(), Some(tenant.clone()))].into())?;
    let expect = if only_new { Some(None) } else { expect.map(Some) };
    apply(asker, &headers, TenantEdit { name, tenant: Some(tenant), expect }, force, author).await
}

/// Remove a tenant. This ends its flows, and retires its own public addresses.
#[utoipa::path(
    delete, path = "/v1/tenants/{name}", params(("name" = String, Path), Keyed, Authorship),
    responses(
        (status = 200, body = Status, description = "It is in force everywhere"),
        (status = 202, body = Status, description = "The log has it, and `awaited` names the nodes that do not"),
    ),
)]
async fn remove_tenant(
    asker: Asker,
    headers: HeaderMap,
    name: Name,
    by: Result<Query<Authorship>, QueryRejection>,
) -> Outcome {
    let Query(by) = by.map_err(|it| Failure::new(StatusCode::BAD_REQUEST, it.body_text()))?;
    apply(asker, &headers, TenantEdit { name: name?.0, tenant: None, expect: None }, true, by.author).await
}

async fn apply(
    asker: Asker,
    headers: &HeaderMap,
    edit: TenantEdit,
    force: bool,
    author: Option<String>,
) -> Outcome {
    let terms = ChangeTerms { force, author: author.map(printable), ..ChangeTerms::default() };
    let status = ask!(asker, Request::SetTenant { edit: edit.into(), terms, key: key(headers)? } => Status)?;
    Ok((if status.awaited.is_empty() { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(*status)))
}
