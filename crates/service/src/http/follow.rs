//! Sends a run's files as they grow. A follower holds no thread, and reads only when its client has taken the last.

use super::source::Source;
use super::{App, Shared};
use crate::changes::Listener;
use crate::client::{LENGTH_HEADER, PRINTED_HEADER, START_HEADER};
use crate::model::RunStatus;
use crate::{Error, Result, blocking};
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::future::OptionFuture;
use offshoot_core::Status;
use offshoot_engine::reporting::Report;
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;

pub const JSON_LINES: &str = "application/jsonl";
/// How often a run's status is looked up while nothing tells of its changes.
const POLL: Duration = Duration::from_secs(1);

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Reading {
    /// The bytes to skip, such as those that came before a connection broke.
    #[param(maximum = 9007199254740991_u64)]
    offset: Option<u64>,
    /// Keep sending until the run ends.
    follow: Option<bool>,
}

/// Waits for one report of a run to grow, or for the run to end.
pub struct Follower {
    app: Arc<App>,
    id: String,
    pub source: Source,
    /// As it was before the report was last read, so that a read after the end has seen everything.
    status: RunStatus,
    /// The run has no queue, or its database was away at the last look.
    must_poll: bool,
    follows: bool,
    run_changes: Option<Listener<String>>,
    growth: Option<watch::Receiver<()>>,
}

impl Follower {
    pub async fn new(app: Arc<App>, id: String, report: Report, offset: u64, follows: bool) -> Result<Self> {
        let run_changes = app.runs.queue().ok().map(|queue| queue.changes.listen(id.clone()));
        let (run, folder) = app.runs.find(&id).await?;
        let (source, must_poll) = (Source::open(folder, run.state, report, offset).await?, run_changes.is_none());
        Ok(Self { app, id, source, status: run.status, must_poll, follows, run_changes, growth: None })
    }

    /// Call it when a read found nothing new. False if nothing more will come.
    pub async fn wait(&mut self) -> Result<bool> {
        if !self.follows || self.status.is_over() {
            return Ok(false);
        }
        if self.status != RunStatus::Running {
            self.growth = None;
        } else if self.growth.is_none() {
            self.growth = Some(self.app.growth.listen(&self.source.folder, &self.source.state));
            // It may have grown before it was listened for.
            return Ok(true);
        }
        let run_change = OptionFuture::from(self.run_changes.as_mut().map(Listener::next));
        let growth = OptionFuture::from(self.growth.as_mut().map(watch::Receiver::changed));
        tokio::select! {
            Some(_) = growth => if !self.must_poll { return Ok(true) },
            Some(()) = run_change => {}
            () = sleep(POLL), if self.must_poll => {}
        }
        match self.app.runs.find(&self.id).await {
            Err(Error::Unavailable(_)) => self.must_poll = true,
            found => (self.status, self.must_poll) = (found?.0.status, self.run_changes.is_none()),
        }
        Ok(true)
    }
}

/// Get the run's events
#[utoipa::path(get, path = "/v1/runs/{id}/events", params(("id" = String, Path), Reading),
    responses((status = 200, description = "One event a line", body = String, content_type = "application/jsonl")))]
pub async fn events(State(app): Shared, Path(id): Path<String>, Query(reading): Query<Reading>) -> Result<Response> {
    send(app, id, Report::Events, reading).await
}

/// Get what the program sent to `stdout()`
#[utoipa::path(get, path = "/v1/runs/{id}/stdout", params(("id" = String, Path), Reading),
    responses((status = 200, description = "The bytes", content_type = "application/octet-stream")))]
pub async fn stdout(
    State(app): Shared,
    method: Method,
    Path(id): Path<String>,
    Query(reading): Query<Reading>,
) -> Result<Response> {
    if let Ok(queue) = app.runs.queue() {
        queue.until_adopted().await;
        queue.check_folder(&id).await?;
    }
    let (run, folder) = app.runs.find(&id).await?;
    if run.status == RunStatus::Ended(Status::Succeeded) && crate::reports::are_in_store(&folder, &run.state) {
        let state = run.state.clone();
        blocking(move || crate::reports::check_not_removed(&state, true)).await?;
    }
    let mut response = send(app, id, Report::Stdout, reading).await?;
    // Some may have been printed by hand, on another machine or after a backup.
    if method == Method::HEAD
        && run.status == RunStatus::Ended(Status::Succeeded)
        && let Some(bytes) = blocking(move || Ok(offshoot_storage::printed_bytes(run.state.as_ref()).ok())).await?
    {
        response.headers_mut().insert(PRINTED_HEADER, bytes.into());
    }
    Ok(response)
}

/// Get what `offshoot run` would have shown: the commands' lines, and how the run ended
#[utoipa::path(get, path = "/v1/runs/{id}/stderr", params(("id" = String, Path), Reading),
    responses((status = 200, description = "The bytes", content_type = "application/octet-stream")))]
pub async fn stderr(State(app): Shared, Path(id): Path<String>, Query(reading): Query<Reading>) -> Result<Response> {
    send(app, id, Report::Stderr, reading).await
}

async fn send(app: Arc<App>, id: String, report: Report, Reading { offset, follow }: Reading) -> Result<Response> {
    let follower = Follower::new(app, id, report, offset.unwrap_or_default(), follow.unwrap_or_default()).await?;
    let Source { length, start, .. } = follower.source;
    let next = |mut follower: Follower| async move {
        loop {
            let chunk = follower.source.read().await?;
            if !chunk.is_empty() {
                return Ok::<_, Error>(Some((chunk, follower)));
            } else if !follower.wait().await? {
                return Ok(None);
            }
        }
    };
    let kind = if report == Report::Events { JSON_LINES } else { "application/octet-stream" };
    Ok((
        [(CONTENT_TYPE, kind)],
        [(LENGTH_HEADER, length.to_string()), (START_HEADER, start.to_string())],
        Body::from_stream(futures::stream::try_unfold(follower, next)),
    )
        .into_response())
}
