//! The endpoints. Each turns HTTP into one question for the coordinator's state machine.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Json, Router};
use ferry_wire::api::{ChangeTerms, Goal, History, Operation, OperationId, Plan, Request, Response, Status};
use ferry_wire::config::TakenPorts;
use ferry_wire::{Config, ConfigFile, SwitchId};
use serde::Deserialize;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa::{IntoParams, OpenApi};

use super::asker::Asker;
use super::failure::{Failure, NotLeading, Problem};
use super::handler::{Answer, Body, Keyed, ask, key, printable};
use super::{Founding, Reconfiguration, keys, looking, port_search, tenants, upgrade};

pub fn router(asker: Asker) -> Router {
    Router::new()
        .route("/v1/init", post(init))
        .route("/v1/operations", post(begin))
        .route("/v1/operations/{id}", get(operation))
        .route("/v1/plans", post(plan))
        .route("/v1/cancel", post(cancel))
        .route("/v1/status", get(status))
        .route("/v1/history", get(history))
        .route("/v1/config", get(config).put(configure))
        .route("/v1/config/check", post(check_config))
        .route("/v1/switches/{id}/forget", post(forget))
        .route("/v1/instances/{id}/forget", post(forget_instance))
        .merge(super::confirmation::router())
        .merge(keys::router())
        .merge(looking::router())
        .merge(tenants::router())
        .merge(super::traffic::router())
        .merge(upgrade::router())
        .merge(super::vips::router())
        .with_state(asker)
}

/// Found a tier, on a log that holds none. Until then every other request gets 409.
#[utoipa::path(
    post, path = "/v1/init", request_body = Founding, params(Keyed),
    responses((status = 200, body = Status, description = "The log has it")),
)]
async fn init(asker: Asker, headers: HeaderMap, founding: Body<Founding>) -> Answer<Status> {
    let (key, Json(Founding { config, old_tier, old_timeouts })) = (key(&headers)?, founding?);
    let random @ [_, hash_key @ ..] = [(); 3].map(|()| u64::from_le_bytes(crate::keys::random()));
    config.clone().resolve(hash_key)?;
    old_timeouts.validate().map_err(|error| error.inside("old_timeouts"))?;
    let request = Request::Init { config: config.into(), old_tier, old_timeouts, random, key };
    ask!(asker, request => Status).map(|status| Json(*status))
}

/// Start an operation, in place of any that runs.
#[utoipa::path(
    post, path = "/v1/operations", request_body = Goal,
    params(Keyed, Forcing),
    responses((status = 200, body = Operation, description = "The log has it")),
)]
async fn begin(
    asker: Asker,
    headers: HeaderMap,
    forcing: Result<Query<Forcing>, QueryRejection>,
    goal: Body<Goal>,
) -> Answer<Operation> {
    let force = is_forced(forcing)?;
    let key = key(&headers)?;
    ask!(asker, Request::Begin { goal: goal?.0, force, key } => Operation).map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Forcing {
    /// Shrink or drain even if the instances that are left cannot carry the load, and move flows even to an instance
    /// that a next hop does not answer. Without it, that gets 409.
    #[serde(default)]
    force: bool,
}

fn is_forced(forcing: Result<Query<Forcing>, QueryRejection>) -> Result<bool, Failure> {
    forcing.map(|query| query.force).map_err(|it| Failure::new(StatusCode::BAD_REQUEST, it.body_text()))
}

/// Follow a recent operation.
#[utoipa::path(
    get, path = "/v1/operations/{id}", params(("id" = u64, Path)),
    responses((status = 200, body = Operation, description = "It runs until it has an outcome")),
)]
async fn operation(asker: Asker, id: Result<Path<OperationId>, PathRejection>) -> Answer<Operation> {
    ask!(asker, Request::Operation(id?.0) => Operation).map(Json)
}

/// Say what an operation would move, and move nothing.
#[utoipa::path(
    post, path = "/v1/plans", request_body = Goal,
    params(Forcing),
    responses((status = 200, body = Plan, description = "The plan, for the load as it is now")),
)]
async fn plan(
    asker: Asker,
    forcing: Result<Query<Forcing>, QueryRejection>,
    goal: Body<Goal>,
) -> Answer<Plan> {
    let force = is_forced(forcing)?;
    let plan = ask!(asker, Request::DryRun(goal?.0) => Plan)?;
    match plan.ignored.as_ref().filter(|_| !force) {
        Some(ignored) => Err(Failure::new(StatusCode::CONFLICT, Plan::needs_force(ignored))),
        None => Ok(Json(plan)),
    }
}

/// Stop the running operation where it is.
#[utoipa::path(
    post, path = "/v1/cancel",
    params(Keyed),
    responses((status = 200, body = Operation, description = "What is being stopped. It ends once its open moves have closed")),
)]
async fn cancel(asker: Asker, headers: HeaderMap) -> Answer<Operation> {
    ask!(asker, Request::Cancel { key: key(&headers)? } => Operation).map(Json)
}

/// Show the instances, the switches and the open moves.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = Status, description = "The leader's view")))]
async fn status(asker: Asker) -> Answer<Status> {
    ask!(asker, Request::Status => Status).map(|status| Json(*status))
}

/// List recent operations and moves.
#[utoipa::path(get, path = "/v1/history", responses((status = 200, body = History, description = "Oldest first")))]
async fn history(asker: Asker) -> Answer<History> {
    ask!(asker, Request::History => History).map(Json)
}

/// Read the configuration. It holds the hash key, so this needs the operator's token.
#[utoipa::path(get, path = "/v1/config", responses((status = 200, body = Object, description = "The file's keys")))]
async fn config(asker: Asker) -> Answer<ConfigFile> {
    ask!(asker, Request::Config => Config).map(|config| Json(ConfigFile::from(&*config)))
}

/// Replace the configuration.
#[utoipa::path(
    put, path = "/v1/config", request_body = Reconfiguration,
    params(Keyed),
    responses(
        (status = 200, body = Object, description = "It is in force everywhere"),
        (status = 202, body = Object, description = "The log has it, and the status shows which nodes are awaited"),
    ),
)]
async fn configure(
    asker: Asker,
    headers: HeaderMap,
    change: Body<Reconfiguration>,
) -> Result<(StatusCode, Json<ConfigFile>), Failure> {
    let (key, Json(change)) = (key(&headers)?, change?);
    let (config, mut terms, ports) = resolve(&asker, change).await?;
    terms.harms.extend(port_search::harm(&asker, ports, &key).await?);
    let logged = ask!(asker, Request::Configure { config, terms, key } => Config)?;
    let in_force = ask!(asker, Request::Status => Status)?.awaited.is_empty();
    Ok((if in_force { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(ConfigFile::from(&*logged))))
}

/// Say whether the leader would take this configuration now, and change nothing. It does not search for flows on the ports that VIPs would take.
#[utoipa::path(
    post, path = "/v1/config/check", request_body = Reconfiguration,
    responses((status = 200, body = Object, description = "It would")),
)]
async fn check_config(asker: Asker, change: Body<Reconfiguration>) -> Answer<ConfigFile> {
    let (config, terms, _) = resolve(&asker, change?.0).await?;
    ask!(asker, Request::CheckConfig { config, terms } => Config)
        .map(|config| Json(ConfigFile::from(&*config)))
}

/// The whole configuration that is asked for, on what terms, and the ports that must be searched for flows.
async fn resolve(
    asker: &Asker,
    Reconfiguration { expect, mut config, force, author }: Reconfiguration,
) -> Result<(Box<Config>, ChangeTerms, Vec<TakenPorts>), Failure> {
    let running = ask!(asker, Request::Config => Config)?;
    // Whether it can follow the running one is for the leader to say, since this may be a second try.
    config.slots.get_or_insert(running.slots);
    let expect = expect.map(|expect| expect.resolve_running(running.hash_key)).transpose()?;
    let revision = expect.map(|expect| expect.revision()).or(config.revision.take());
    let config = Box::new(config.resolve(running.hash_key)?);
    let is_stale = || revision.as_ref().is_some_and(|read| *read != running.revision());
    let ports = if force || is_stale() { Vec::new() } else { config.ports_taken_since(&running) };
    Ok((config, ChangeTerms { revision, force, author: author.map(printable), harms: Vec::new() }, ports))
}

/// Take a switch out of the table. It must not be running anywhere, even out of the coordinators' reach.
#[utoipa::path(
    post, path = "/v1/switches/{id}/forget", params(("id" = u16, Path, maximum = 65535), Keyed),
    responses((status = 200, body = Status, description = "The log has it")),
)]
async fn forget(asker: Asker, headers: HeaderMap, id: Result<Path<u16>, PathRejection>) -> Answer<Status> {
    ask!(asker, Request::Forget { switch: SwitchId(id?.0), key: key(&headers)? } => Status)
        .map(|status| Json(*status))
}

/// Say that an instance which has failed will never run again, so that its successors may use the ports that it had.
#[utoipa::path(
    post, path = "/v1/instances/{id}/forget", params(("id" = u16, Path, maximum = 65535), Keyed),
    responses((status = 200, body = Status, description = "The log has it")),
)]
async fn forget_instance(
    asker: Asker,
    headers: HeaderMap,
    id: Result<Path<u16>, PathRejection>,
) -> Answer<Status> {
    let instance = ferry_wire::InstanceId(id?.0);
    ask!(asker, Request::ForgetInstance { instance, key: key(&headers)? } => Status)
        .map(|status| Json(*status))
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Ferry", description = "Any coordinator answers. A viewer's token can use all that changes nothing, but cannot read the configuration."),
    paths(init, begin, operation, plan, cancel, status, history, config, configure, check_config, forget, forget_instance),
    components(schemas(Problem)),
    security(("token" = [])),
)]
struct Document;

/// The OpenAPI document, with what all endpoints share: the token, and the failures.
pub fn document() -> openapi::OpenApi {
    let failures = [
        ("400", "The request is malformed. Nothing was changed"),
        ("401", "The token is missing or wrong"),
        ("403", "This needs the operator's token"),
        (
            "409",
            "The tier cannot do this as it stands, or the key was another request's. Nothing was changed",
        ),
        (
            "503",
            "No coordinator leads. A change may or may not be in the log: send it again, with the same key",
        ),
        (
            "504",
            "Unconfirmed. The change is in the log, but too few members of your own etcd have it: send it again, with the same key",
        ),
    ]
    .map(|(status, meaning)| {
        let problem = Content::new(Some(Ref::from_schema_name("Problem")));
        let response = ResponseBuilder::new().description(meaning).content("application/json", problem);
        (status.to_owned(), response.build().into())
    });
    let mut document = Document::openapi()
        .merge_from(super::confirmation::Document::openapi())
        .merge_from(keys::Document::openapi())
        .merge_from(looking::Document::openapi())
        .merge_from(tenants::Document::openapi())
        .merge_from(super::traffic::Document::openapi())
        .merge_from(upgrade::Document::openapi())
        .merge_from(super::vips::Document::openapi());
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.put, &mut path.patch, &mut path.delete]
            .into_iter()
            .flatten()
        {
            operation.responses.responses.extend(failures.clone());
        }
    }
    document
}
