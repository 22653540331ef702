//! VIPs and their backends as resources. Each request is decided once, and changes only what it names.

use std::net::SocketAddr;

use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::routing::{get, put};
use axum::{Json, Router};
use ferry_wire::ConfigError;
use ferry_wire::api::{ChangeTerms, Request, Response};
use ferry_wire::config::{Backend, Patch, Vip, VipEdit, VipName, VipStatus, apply_patch};
use reqwest::{Method, Url};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::asker::Asker;
use super::client::{Client, Error, author};
use super::failure::{Failure, NotLeading};
use super::handler::{Answer, Body, Keyed, ask, key, printable};
use super::port_search;

type VipPath = Result<Path<String>, PathRejection>;
type BackendPath = Result<Path<(String, String)>, PathRejection>;

#[derive(Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct VipOptions {
    /// Make the change even if it ends a translated flow, or leaves the VIP with no backend that serves. Without it, that gets 409.
    pub force: bool,
    /// Only add. If the VIP is there with other settings, that gets 409.
    pub create: bool,
    /// Have a DELETE apply to every VIP at this address, even to one that has left the configuration.
    pub all: bool,
    /// For the history.
    #[param(nullable = false)]
    pub author: Option<String>,
}

/// What a request has changed.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct VipChange {
    /// Whether there was anything to do.
    #[serde(default)]
    pub changed: bool,
    /// As `ferry config --diff` prints them. A request that comes again with its key gets none.
    pub differences: Vec<String>,
    /// If not, the log has the change, and the status shows which nodes are awaited.
    pub in_force: bool,
}

#[derive(OpenApi)]
#[openapi(paths(
    list_vips,
    show_vip,
    put_vip,
    patch_vip,
    remove_vip,
    put_backend,
    patch_backend,
    remove_backend
))]
pub struct Document;

pub fn router() -> Router<Asker> {
    Router::new()
        .route("/v1/vips", get(list_vips))
        .route("/v1/vips/{vip}", get(show_vip).put(put_vip).patch(patch_vip).delete(remove_vip))
        .route(
            "/v1/vips/{vip}/backends/{backend}",
            put(put_backend).patch(patch_backend).delete(remove_backend),
        )
}

/// List the VIPs, with the health of their backends.
#[utoipa::path(get, path = "/v1/vips", responses((status = 200, body = Vec<VipStatus>, description = "The leader's view")))]
async fn list_vips(asker: Asker) -> Answer<Vec<VipStatus>> {
    ask!(asker, Request::Vips => Vips).map(Json)
}

/// Show one VIP. It is named `198.51.100.1:53`, or `198.51.100.1:53%2Fudp` if two have that address.
#[utoipa::path(
    get, path = "/v1/vips/{vip}", params(("vip" = String, Path)),
    responses((status = 200, body = VipStatus, description = "The leader's view")),
)]
async fn show_vip(asker: Asker, vip: VipPath) -> Answer<VipStatus> {
    let (name, mut vips) = (name(&vip?)?, ask!(asker, Request::Vips => Vips)?);
    let position = name
        .position(vips.iter().map(|vip| vip.config.id()))
        .map_err(|error| Failure::new(StatusCode::CONFLICT, error))?;
    Ok(Json(vips.swap_remove(position)))
}

/// Add a VIP, or replace it. Backends that it no longer lists drain.
#[utoipa::path(
    put, path = "/v1/vips/{vip}", params(("vip" = String, Path), VipOptions, Keyed), request_body = Vip,
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn put_vip(editor: Editor, vip: VipPath, body: Body<Vip>) -> Answer<VipChange> {
    let (name, Json(vip)) = (name(&vip?)?, body?);
    if name.find([vip.id()])?.is_none() {
        return Err(ConfigError::new("address", format!("the body is for {}; put it there", vip.id())).into());
    }
    let only_new = editor.options.create;
    editor.edit(name, VipEdit::Put { vip, only_new }).await
}

/// Change some keys of a VIP. A key that is null goes back to its default.
#[utoipa::path(
    patch, path = "/v1/vips/{vip}", params(("vip" = String, Path), VipOptions, Keyed), request_body = Object,
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn patch_vip(editor: Editor, vip: VipPath, patch: Body<Patch>) -> Answer<VipChange> {
    editor.edit(name(&vip?)?, VipEdit::Patch(patch?.0)).await
}

/// Remove a VIP, if it is there, and end its connections.
#[utoipa::path(
    delete, path = "/v1/vips/{vip}", params(("vip" = String, Path), VipOptions, Keyed),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn remove_vip(editor: Editor, vip: VipPath) -> Answer<VipChange> {
    editor.remove(name(&vip?)?, Vec::new()).await
}

/// Add a backend, or replace it. The body has its keys other than `address`. Commas separate several backends.
#[utoipa::path(
    put, path = "/v1/vips/{vip}/backends/{backend}", request_body = Object,
    params(("vip" = String, Path), ("backend" = String, Path), VipOptions, Keyed),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn put_backend(editor: Editor, path: BackendPath, patch: Body<Patch>) -> Answer<VipChange> {
    let ((name, backends), Json(patch)) = (backends(path)?, patch?);
    apply_patch(&mut Backend::new(backends[0], 1), &patch)?;
    editor.edit(name, VipEdit::PutBackends(backends, patch)).await
}

/// Change some keys of a backend. To drain it, set `state` to `draining`, and `drain_until` if it is to have a deadline.
#[utoipa::path(
    patch, path = "/v1/vips/{vip}/backends/{backend}", request_body = Object,
    params(("vip" = String, Path), ("backend" = String, Path), VipOptions, Keyed),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn patch_backend(editor: Editor, path: BackendPath, patch: Body<Patch>) -> Answer<VipChange> {
    let (name, backends) = backends(path)?;
    editor.edit(name, VipEdit::PatchBackends(backends, patch?.0)).await
}

/// Remove a backend, if it is there, and end its connections.
#[utoipa::path(
    delete, path = "/v1/vips/{vip}/backends/{backend}",
    params(("vip" = String, Path), ("backend" = String, Path), VipOptions, Keyed),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn remove_backend(editor: Editor, path: BackendPath) -> Answer<VipChange> {
    let (name, backends) = backends(path)?;
    editor.remove(name, backends).await
}

/// What every request for a change has besides its path and its body.
struct Editor {
    asker: Asker,
    options: VipOptions,
    key: Option<String>,
}

impl FromRequestParts<Asker> for Editor {
    type Rejection = Failure;

    async fn from_request_parts(head: &mut Parts, asker: &Asker) -> Result<Self, Failure> {
        let Ok(asker) = Asker::from_request_parts(head, asker).await;
        let Query(options) = Query::try_from_uri(&head.uri).map_err(|error| malformed(error.body_text()))?;
        Ok(Self { asker, options, key: key(&head.headers)? })
    }
}

impl Editor {
    async fn edit(self, name: VipName, edit: VipEdit) -> Answer<VipChange> {
        let Self { asker, options: VipOptions { force, author, .. }, key } = self;
        let old = ask!(asker, Request::Config => Config)?;
        let new = edit.applied_to(&old, name).ok().filter(|_| !force);
        let ports = new.map(|new| new.ports_taken_since(&old)).unwrap_or_default();
        // It is the leader that refuses, so that the refusal is logged under the request's key.
        let harms = Vec::from_iter(port_search::harm(&asker, ports, &key).await?);
        let terms = ChangeTerms { revision: None, force, author: author.map(printable), harms };
        change(&asker, Request::EditVip { name: name.into(), edit: edit.into(), terms, key }).await
    }

    async fn remove(self, name: VipName, backends: Vec<SocketAddr>) -> Answer<VipChange> {
        let Self { asker, options: VipOptions { all, author, .. }, key } = self;
        change(&asker, Request::RemoveVip { name, backends, all, author: author.map(printable), key }).await
    }
}

async fn change(asker: &Asker, request: Request) -> Answer<VipChange> {
    let differences = ask!(asker, request => Differences)?;
    let in_force = ask!(asker, Request::Status => Status)?.awaited.is_empty();
    Ok(Json(VipChange {
        changed: differences.is_some(),
        differences: differences.unwrap_or_default(),
        in_force,
    }))
}

fn name(text: &str) -> Result<VipName, Failure> {
    text.parse().map_err(malformed)
}

/// There is at least one.
fn backends(path: BackendPath) -> Result<(VipName, Vec<SocketAddr>), Failure> {
    let Path((vip, backends)) = path?;
    let parse = |text: &str| {
        text.parse()
            .map_err(|_| malformed(format!("{text:?} names no backend; write it like 172.16.0.2:8443")))
    };
    Ok((name(&vip)?, backends.split(',').map(parse).collect::<Result<_, _>>()?))
}

fn malformed(error: String) -> Failure {
    Failure::new(StatusCode::BAD_REQUEST, error)
}

impl Client {
    pub fn vips(&self) -> Result<Vec<VipStatus>, Error> {
        self.call(Method::GET, "/v1/vips", None::<&Value>)
    }

    pub fn vip(&self, name: VipName) -> Result<VipStatus, Error> {
        self.call(Method::GET, &path(name, &[], &[]), None::<&Value>)
    }

    pub fn add_vip(&self, name: VipName, vip: &Vip) -> Result<VipChange, Error> {
        self.call(Method::PUT, &path(name, &[], &[("create", true), ("force", self.force)]), Some(vip))
    }

    /// Sends a PUT or a PATCH for these backends or, if there are none, for the VIP.
    pub fn change_vip(
        &self,
        method: Method,
        name: VipName,
        backends: &[SocketAddr],
        keys: &Value,
    ) -> Result<VipChange, Error> {
        self.call(method, &path(name, backends, &[("force", self.force)]), Some(keys))
    }

    /// Likewise for a DELETE. With `all` the name may fit two VIPs, or one that has left the configuration.
    pub fn remove_vip(&self, name: VipName, backends: &[SocketAddr], all: bool) -> Result<VipChange, Error> {
        self.call(Method::DELETE, &path(name, backends, &[("all", all)]), None::<&Value>)
    }
}

fn path(name: VipName, backends: &[SocketAddr], flags: &[(&str, bool)]) -> String {
    let options =
        flags.iter().map(|&(key, is_set)| (key, is_set.to_string())).chain(author().map(|it| ("author", it)));
    let url = Url::parse_with_params("https://ferry", options).expect("that is a URL");
    let list = Vec::from_iter(backends.iter().map(ToString::to_string)).join(",");
    let backend = if list.is_empty() { list } else { format!("/backends/{list}") };
    format!("/v1/vips/{}{backend}?{}", name.to_string().replace('/', "%2F"), url.query().unwrap_or_default())
}
