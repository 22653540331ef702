//! VIPs and their backends as resources. Each request changes only what it names, so concurrent ones all succeed.

use std::net::SocketAddr;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::routing::{get, put};
use axum::{Json, Router};
use ferry_wire::api::{ChangeTerms, Request, Response};
use ferry_wire::config::{Backend, Vip, VipName, VipStatus};
use ferry_wire::config_change::STALE;
use ferry_wire::survey::{Purpose, Wanted};
use ferry_wire::{Config, ConfigError};
use reqwest::{Method, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::client::{Client, Error, author};
use super::failure::{Failure, NotLeading};
use super::routes::{Answer, Body, ask, printable};
use super::server::Asker;
use super::survey;

type VipPath = Result<Path<String>, PathRejection>;
type BackendPath = Result<Path<(String, SocketAddr)>, PathRejection>;
type Options = Result<Query<VipOptions>, QueryRejection>;

#[derive(Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct VipOptions {
    /// Take a port out of the NAT pool even if that ends a flow. Without it, that gets 409.
    pub force: bool,
    /// Only add. If the VIP is there with other settings, that gets 409.
    pub create: bool,
    /// For the history.
    #[param(nullable = false)]
    pub author: Option<String>,
}

/// What a request has changed.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct VipChange {
    /// As `ferry config --diff` prints them.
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
    let position = name.position(vips.iter().map(|vip| vip.config.id())).map_err(conflict)?;
    Ok(Json(vips.swap_remove(position)))
}

/// Add a VIP, or replace it. Backends that it no longer lists drain.
#[utoipa::path(
    put, path = "/v1/vips/{vip}", params(("vip" = String, Path), VipOptions), request_body = Vip,
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn put_vip(asker: Asker, vip: VipPath, options: Options, body: Body<Vip>) -> Answer<VipChange> {
    let (name, options, Json(vip)) = (name(&vip?)?, read(options)?, body?);
    if name.find([vip.id()])?.is_none() {
        return Err(ConfigError::new("address", format!("the body is for {}; put it there", vip.id())).into());
    }
    if !options.force {
        refuse_if_port_is_in_use(&asker, vip.address).await?;
    }
    change(&asker, &options, |config| {
        let vip = config.place_vip(vip.clone());
        match config.vips.iter_mut().find(|known| known.id() == vip.id()) {
            Some(known) if options.create && *known != vip => {
                return Err(ConfigError::new(
                    "vip",
                    format!("{name} exists; change it with `ferry vip set`"),
                ));
            }
            Some(known) => *known = vip,
            None => config.vips.push(vip),
        }
        Ok(())
    })
    .await
}

/// Change some keys of a VIP. A key that is null goes back to its default.
#[utoipa::path(
    patch, path = "/v1/vips/{vip}", params(("vip" = String, Path), VipOptions), request_body = Object,
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn patch_vip(
    asker: Asker,
    vip: VipPath,
    options: Options,
    keys: Body<Map<String, Value>>,
) -> Answer<VipChange> {
    let (name, Json(keys)) = (name(&vip?)?, keys?);
    change(&asker, &read(options)?, |config| set_keys(named(config, name)?, &keys)).await
}

/// Remove a VIP, if it is there, and end the connections of all the backends that it lists.
#[utoipa::path(
    delete, path = "/v1/vips/{vip}", params(("vip" = String, Path), VipOptions),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn remove_vip(asker: Asker, vip: VipPath, options: Options) -> Answer<VipChange> {
    let (name, options) = (name(&vip?)?, read(options)?);
    make_gone(&asker, &options, name, None).await?;
    change(&asker, &options, |config| {
        name.find(config.vips.iter().map(Vip::id))?.map(|position| config.vips.remove(position));
        Ok(())
    })
    .await
}

/// Add a backend, or replace it. The body has its keys other than `address`.
#[utoipa::path(
    put, path = "/v1/vips/{vip}/backends/{backend}", request_body = Object,
    params(("vip" = String, Path), ("backend" = String, Path), VipOptions),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn put_backend(
    asker: Asker,
    path: BackendPath,
    options: Options,
    keys: Body<Map<String, Value>>,
) -> Answer<VipChange> {
    let Path((vip, address)) = path?;
    let (name, mut backend) = (name(&vip)?, Backend::new(address, 1));
    set_keys(&mut backend, &keys?.0)?;
    change(&asker, &read(options)?, |config| {
        let backends = &mut named(config, name)?.backends;
        match backends.iter_mut().find(|known| known.address == address) {
            Some(known) => *known = backend,
            None => backends.push(backend),
        }
        Ok(())
    })
    .await
}

/// Change some keys of a backend. To drain it, set `state` to `draining`, and `drain_until` if it is to have a deadline.
#[utoipa::path(
    patch, path = "/v1/vips/{vip}/backends/{backend}", request_body = Object,
    params(("vip" = String, Path), ("backend" = String, Path), VipOptions),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn patch_backend(
    asker: Asker,
    path: BackendPath,
    options: Options,
    keys: Body<Map<String, Value>>,
) -> Answer<VipChange> {
    let (Path((vip, address)), Json(keys)) = (path?, keys?);
    let name = name(&vip)?;
    change(&asker, &read(options)?, |config| {
        let backend = named(config, name)?.backends.iter_mut().find(|known| known.address == address);
        let fix = || format!("{name} has no {address}; `ferry vip show {name}` lists its backends");
        set_keys(backend.ok_or_else(|| ConfigError::new("backend", fix()))?, &keys)
    })
    .await
}

/// Remove a backend, if it is there, and end its connections.
#[utoipa::path(
    delete, path = "/v1/vips/{vip}/backends/{backend}",
    params(("vip" = String, Path), ("backend" = String, Path), VipOptions),
    responses((status = 200, body = VipChange, description = "The log has it")),
)]
async fn remove_backend(asker: Asker, path: BackendPath, options: Options) -> Answer<VipChange> {
    let (Path((vip, address)), options) = (path?, read(options)?);
    let name = name(&vip)?;
    make_gone(&asker, &options, name, Some(address)).await?;
    change(&asker, &options, |config| {
        named(config, name).map(|vip| vip.backends.retain(|backend| backend.address != address))
    })
    .await
}

/// A backend that only left the list would drain. So one backend, or else each, is first made gone.
async fn make_gone(
    asker: &Asker,
    options: &VipOptions,
    name: VipName,
    only: Option<SocketAddr>,
) -> Result<(), Failure> {
    let edit = |config: &mut Config| {
        if let Some(position) = name.find(config.vips.iter().map(Vip::id))? {
            let backends = config.vips[position].backends.iter_mut();
            backends.filter(|it| only.is_none_or(|only| only == it.address)).for_each(Backend::make_gone);
        }
        Ok(())
    };
    change(asker, options, edit).await.map(drop)
}

/// Edits the configuration, and starts again if somebody else has changed it meanwhile.
async fn change(
    asker: &Asker,
    options: &VipOptions,
    edit: impl Fn(&mut Config) -> Result<(), ConfigError>,
) -> Answer<VipChange> {
    loop {
        let old = ask!(asker, Request::Config => Config)?;
        let mut config = old.clone();
        edit(&mut config).map_err(conflict)?;
        let differences = config.differences(&old);
        // A request names the one thing that it changes, so it cannot do more than was meant, as a file can.
        let terms = ChangeTerms {
            revision: Some(old.revision()),
            force: true,
            author: options.author.clone().map(printable),
        };
        match asker.ask(Request::Configure { config, terms, key: None }).await {
            Response::Rejected(reason) if reason.starts_with(STALE) => {}
            Response::Rejected(reason) => return Err(conflict(reason)),
            Response::NotLeading(leader) => return Err(Failure::NotLeading(NotLeading(leader))),
            _ => {
                let in_force = ask!(asker, Request::Status => Status)?.awaited.is_empty();
                return Ok(Json(VipChange { differences, in_force }));
            }
        }
    }
}

async fn refuse_if_port_is_in_use(asker: &Asker, address: SocketAddr) -> Result<(), Failure> {
    let config = ask!(asker, Request::Config => Config)?;
    if config.public.iter().any(|it| it.address == address.ip())
        && config.vips.iter().all(|it| it.address != address)
    {
        let found = survey::survey(asker, Purpose::Find(Wanted { address, remote: None }), None).await?;
        if !found.flows.is_empty() {
            return Err(conflict(format!(
                "address: a tenant's flow has {address}, and would be ended; try again later, or give --force"
            )));
        }
    }
    Ok(())
}

fn set_keys<T: Serialize + DeserializeOwned>(
    value: &mut T,
    keys: &Map<String, Value>,
) -> Result<(), ConfigError> {
    let Ok(Value::Object(mut all)) = serde_json::to_value(&*value) else { unreachable!("it is a table") };
    if keys.get("address").is_some_and(|address| *address != all["address"]) {
        return Err(ConfigError::new("address", "cannot be changed; leave it out"));
    }
    all.extend(keys.clone());
    all.retain(|_, value| !value.is_null());
    *value =
        serde_json::from_value(all.into()).map_err(|error| ConfigError::new("body", error.to_string()))?;
    Ok(())
}

fn named(config: &mut Config, name: VipName) -> Result<&mut Vip, ConfigError> {
    name.position(config.vips.iter().map(Vip::id)).map(|position| &mut config.vips[position])
}

fn name(text: &str) -> Result<VipName, Failure> {
    text.parse().map_err(|error: String| Failure::new(StatusCode::BAD_REQUEST, error))
}

fn read(options: Options) -> Result<VipOptions, Failure> {
    options.map(|query| query.0).map_err(|error| Failure::new(StatusCode::BAD_REQUEST, error.body_text()))
}

fn conflict(reason: impl ToString) -> Failure {
    Failure::new(StatusCode::CONFLICT, reason.to_string())
}

/// Those that change something give the differences.
impl Client {
    pub fn vips(&self) -> Result<Vec<VipStatus>, Error> {
        self.call(Method::GET, "/v1/vips", None::<&Value>)
    }

    pub fn vip(&self, name: VipName) -> Result<VipStatus, Error> {
        self.call(Method::GET, &path(name, None, &[]), None::<&Value>)
    }

    pub fn add_vip(&self, name: VipName, vip: &Vip, force: bool) -> Result<Vec<String>, Error> {
        let path = path(name, None, &[("create", true), ("force", force)]);
        self.call::<VipChange>(Method::PUT, &path, Some(vip)).map(|change| change.differences)
    }

    /// Sends a PUT, PATCH or DELETE for a VIP, or for one of its backends.
    pub fn change_vip(
        &self,
        method: Method,
        name: VipName,
        backend: Option<SocketAddr>,
        keys: Option<&Value>,
    ) -> Result<Vec<String>, Error> {
        self.call::<VipChange>(method, &path(name, backend, &[]), keys).map(|change| change.differences)
    }
}

fn path(name: VipName, backend: Option<SocketAddr>, flags: &[(&str, bool)]) -> String {
    let options =
        flags.iter().map(|&(key, is_set)| (key, is_set.to_string())).chain(author().map(|it| ("author", it)));
    let url = Url::parse_with_params("https://ferry", options).expect("that is a URL");
    let backend = backend.map(|backend| format!("/backends/{backend}")).unwrap_or_default();
    format!("/v1/vips/{}{backend}?{}", name.to_string().replace('/', "%2F"), url.query().unwrap_or_default())
}
