//! The API's description, made from its handlers and types.

use super::{across_runs, approvals, cache, control, files, follow, inputs, inspect, logs, transfer};
use axum::Json;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};

#[derive(OpenApi)]
#[openapi(
    info(title = "Offshoot run service"),
    security(("token" = [])),
    paths(
        control::submit, control::take_over, control::cancel, control::resume, control::rerun,
        approvals::approvals, approvals::answer,
        across_runs::hosts, across_runs::history, across_runs::usage,
        cache::cache_entries, cache::drop_cache_entries,
        inspect::about, inspect::list, inspect::run, inspect::status, inspect::program, inspect::graph,
        inspect::metrics,
        follow::events, follow::stdout, follow::stderr, logs::logs, transfer::upload, transfer::missing, transfer::outputs,
        inputs::inputs, files::list, files::file,
        transfer::fetched,
    )
)]
struct Api;

pub async fn document() -> Json<openapi::OpenApi> {
    let mut api = Api::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", bearer);
    let problem = ResponseBuilder::new()
        .description("400: malformed. 401: no valid token. 403: the token may not do this. 404: no such run")
        .content("application/json", Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for operation in api.paths.paths.values_mut().flat_map(|path| [&mut path.get, &mut path.post]).flatten() {
        operation.responses.responses.insert("default".into(), problem.clone().into());
    }
    Json(api)
}
