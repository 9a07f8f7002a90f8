//! The requests that tell how things stand.

use super::{App, Shared};
use crate::model::{About, Graph, Problem, Run, RunFilter, RunPage, RunProgram, RunStatus, Submission};
use crate::runs::Runs;
use crate::tokens::{Holder, Right};
use crate::{Error, Result, blocking, queue};
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use offshoot_run::Record;
use serde::Deserialize;

const PAGE_RUNS_DEFAULT: u32 = 50;
const PAGE_RUNS_MAX: u32 = 1000;

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// Only runs with this status.
    status: Option<RunStatus>,
    /// Only runs that went wrong in any way, such as `failed`, `no_engine` or `over_limit`.
    failed: Option<bool>,
    /// Only runs whose name, id, owner, team, group or message holds this text, in either ASCII case.
    search: Option<String>,
    /// Only runs with this label, as `KEY=VALUE`. It can be given many times.
    #[serde(default)]
    label: Vec<String>,
    /// The `next` of the page before.
    before: Option<i64>,
    #[param(minimum = 1, maximum = 1000, default = 50)]
    limit: Option<u32>,
}

/// Describe the service and this token
#[utoipa::path(get, path = "/v1/about", responses((status = 200, description = "The description", body = About)))]
pub async fn about(State(app): Shared, Extension(holder): Extension<Holder>) -> Json<About> {
    let version = env!("CARGO_PKG_VERSION").into();
    let (Holder { right, name, team, .. }, queue) = (holder, app.runs.queue().ok());
    let upload_bytes_max = queue.map_or(0, |queue| queue.options.upload_max);
    Json(About {
        version,
        has_queue: queue.is_some(),
        is_shared: queue.is_some_and(|queue| queue.is_shared()),
        isolates: queue.is_some_and(|queue| queue.options.teams.isolation.isolate),
        may_write: right == Right::Write,
        name,
        team,
        upload_bytes_max,
        ends_logs: true,
        reuses_parts: true,
    })
}

/// List runs
#[utoipa::path(get, path = "/v1/runs", params(Paging), responses((status = 200, description = "A page", body = RunPage)))]
pub async fn list(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    axum_extra::extract::Query(paging): axum_extra::extract::Query<Paging>,
) -> Result<Json<RunPage>> {
    let Paging { status, failed, search, label, before, limit } = paging;
    let filter = RunFilter {
        status,
        failed: failed.unwrap_or_default(),
        search: search.unwrap_or_default(),
        labels: queue::labels::parse(&label)?,
        only_team: app.only_team(&holder).map(String::from),
    };
    match limit.unwrap_or(PAGE_RUNS_DEFAULT) {
        limit @ 1..=PAGE_RUNS_MAX => app.runs.list(filter, before, limit).await.map(Json),
        _ => Err(Error::Invalid(format!("`limit` is from 1 to {PAGE_RUNS_MAX}"))),
    }
}

/// Get a run
#[utoipa::path(get, path = "/v1/runs/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "The run", body = Run)))]
pub async fn run(State(app): Shared, Path(id): Path<String>) -> Result<Json<Run>> {
    match &app.runs {
        Runs::Queue(queue) => queue.explained_run(&id).await.map(Json),
        Runs::One { .. } => Ok(Json(app.runs.find(&id).await?.0)),
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Form {
    /// Give the outputs and the engines as text for people.
    #[serde(default)]
    text: bool,
}

/// Get what is saved, what runs where, and what each part waits for
#[utoipa::path(get, path = "/v1/runs/{id}/status", params(("id" = String, Path), Form),
    responses(
        (status = 200, description = "What `offshoot status --json` prints", body = Object),
        (status = 409, description = "The run has saved nothing yet", body = Problem)))]
pub async fn status(State(app): Shared, Path(id): Path<String>, Query(form): Query<Form>) -> Result<impl IntoResponse> {
    let (run, folder) = app.runs.find(&id).await?;
    let _permit = app.inspections.acquire().await;
    // A process of its own can be stopped when a frozen root doesn't answer, and takes its memory with it.
    let mut command = tokio::process::Command::new(offshoot_os::follow_program(&app.executable));
    let (option, kind) =
        if form.text { ("--details", "text/plain; charset=utf-8") } else { ("--json", "application/json") };
    command.args(["status", option, "--"]).arg(run.state).kill_on_drop(true);
    command.env(offshoot_run::folder::LOCAL_STATE_VARIABLE, folder.local_state);
    let output = command.output().await.map_err(Error::cannot("ask for the status"))?;
    if !output.status.success() {
        let reason = String::from_utf8_lossy(&output.stderr);
        return Err(Error::Conflict(format!("the run has no status: {}", reason.trim_start_matches("error: ").trim())));
    }
    Ok(([(CONTENT_TYPE, kind)], output.stdout))
}

/// Get the program's files and parameters
#[utoipa::path(get, path = "/v1/runs/{id}/program", params(("id" = String, Path)),
    responses(
        (status = 200, description = "What was run", body = RunProgram),
        (status = 409, description = "The run has saved nothing yet", body = Problem)))]
pub async fn program(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Path(id): Path<String>,
) -> Result<Json<RunProgram>> {
    let (run, _) = app.runs.find(&id).await?;
    let (parameters, program, files, secrets) = match submission_of(&app, &id).await? {
        Some(submission) => (
            app.runs.queue()?.arguments_of(&id, &submission),
            submission.program,
            submission.files,
            submission.secrets.into_keys().collect(),
        ),
        None => {
            let _permit = app.inspections.acquire().await;
            let record = blocking(move || record_of(&run).map_err(|error| Error::Conflict(error.to_string()))).await?;
            (
                Some(record.arguments).filter(|_| !record.is_concluded),
                record.sources.main,
                record.sources.files,
                record.sent_secrets,
            )
        }
    };
    let Some(parameters) = parameters.filter(|_| holder.right == Right::Write) else {
        return Ok(Json(RunProgram { program, files, parameters: None, defaults: None, secrets: Vec::new() }));
    };
    let given = parameters.clone();
    let defaults = with_compiled(&app, &id, move |compiled| offshoot_lang::default_arguments(compiled, &given).ok());
    Ok(Json(RunProgram {
        program,
        files,
        parameters: Some(parameters),
        defaults: defaults.await.ok().flatten(),
        secrets,
    }))
}

/// A run that was started elsewhere has none.
async fn submission_of(app: &App, id: &str) -> Result<Option<Submission>> {
    match &app.runs {
        Runs::Queue(queue) => queue.submission(id).await,
        Runs::One { .. } => Ok(None),
    }
}

fn record_of(run: &Run) -> Result<Record> {
    Record::read(run.state.as_ref())?.ok_or(Error::Conflict("the run has saved nothing".into()))
}

/// Get the program's graph
#[utoipa::path(get, path = "/v1/runs/{id}/graph", params(("id" = String, Path)),
    responses((status = 200, description = "The graph", body = Graph)))]
pub async fn graph(State(app): Shared, Path(id): Path<String>) -> Result<Json<Graph>> {
    with_compiled(&app, &id, Graph::of).await.map(Json)
}

async fn with_compiled<T: Send + 'static>(
    app: &App,
    id: &str,
    look: impl FnOnce(&offshoot_graph::Program) -> T + Send + 'static,
) -> Result<T> {
    let (run, _) = app.runs.find(id).await?;
    let submitted = match submission_of(app, id).await? {
        Some(submission) => Some((submission, app.runs.queue()?.edition(id).await?)),
        None => None,
    };
    let (_permit, registry) = (app.inspections.acquire().await, app.registry.clone());
    blocking(move || {
        let recorded = || Ok::<_, Error>(record_of(&run)?.sources.compile(&registry)?);
        let program = match submitted {
            // The second release began the first one's queued runs in its own edition.
            Some((submission, edition)) => {
                queue::compile(&submission, edition, &registry).or_else(|error| recorded().map_err(|_| error))
            }
            None => recorded(),
        };
        // An earlier release's program may no longer compile. That is no fault of the request, and the page does without it.
        Ok(look(&program.map_err(|error| Error::Conflict(error.to_string()))?))
    })
    .await
}

/// Get metrics for Prometheus
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text")))]
pub async fn metrics(State(app): Shared) -> Result<impl IntoResponse> {
    let text = app.runs.queue()?.render_metrics().await?;
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}
