//! Sends a run's files as they grow. A follower holds no thread, and reads only when its client has taken the last.

use super::{App, Shared};
use crate::changes::{FileListener, Listener, file_change};
use crate::client::{LENGTH_HEADER, PRINTED_HEADER, START_HEADER};
use crate::folder::RunFolder;
use crate::model::RunStatus;
use crate::{Error, Result, RunFile, blocking};
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::future::OptionFuture;
use offshoot_core::Status;
use serde::Deserialize;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub const JSON_LINES: &str = "application/jsonl";
pub const CHUNK_BYTES_MAX: usize = 64 << 10;
/// The pause after a change, in which a busy run's writes gather into one read.
const GATHER: Duration = Duration::from_millis(20);
/// How often to look where nothing tells of changes: at a run that no queue supervises, or a file that isn't watched.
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

/// Waits for one file of a run to change, or for the run to end.
pub struct Follower {
    app: Arc<App>,
    id: String,
    pub folder: RunFolder,
    path: PathBuf,
    /// As it was before the file was last read, so that a read after the end has seen everything.
    status: RunStatus,
    follows: bool,
    run_changes: Option<Listener<String>>,
    file_changes: Option<FileListener>,
}

impl Follower {
    pub async fn new(app: Arc<App>, id: String, file: impl Fn(&RunFolder) -> PathBuf, follows: bool) -> Result<Self> {
        let run_changes = app.runs.queue().ok().map(|queue| queue.changes.listen(id.clone()));
        let (run, folder) = app.runs.find(&id).await?;
        let path = file(&folder);
        Ok(Self { app, id, folder, path, status: run.status, follows, run_changes, file_changes: None })
    }

    /// Call it when a read found nothing new. False if nothing more will come.
    pub async fn wait(&mut self) -> Result<bool> {
        if !self.follows || self.status.is_over() {
            return Ok(false);
        }
        let is_running = self.status == RunStatus::Running;
        if is_running && self.file_changes.is_none() {
            self.file_changes = self.app.watcher.listen(&self.path);
            if self.file_changes.is_some() {
                // It may have changed before it was watched.
                return Ok(true);
            }
        }
        let must_poll = is_running && (self.file_changes.is_none() || self.run_changes.is_none());
        let run_change = OptionFuture::from(self.run_changes.as_mut().map(Listener::next));
        tokio::select! {
            () = file_change(&mut self.file_changes) => {
                sleep(GATHER).await;
                return Ok(true);
            }
            Some(()) = run_change => {}
            () = sleep(POLL), if must_poll => {}
        }
        self.status = self.app.runs.find(&self.id).await?.0.status;
        Ok(true)
    }
}

/// Get the run's events
#[utoipa::path(get, path = "/v1/runs/{id}/events", params(("id" = String, Path), Reading),
    responses((status = 200, description = "One event a line", body = String, content_type = "application/jsonl")))]
pub async fn events(State(app): Shared, Path(id): Path<String>, Query(reading): Query<Reading>) -> Result<Response> {
    send(app, id, RunFile::Events, reading).await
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
    let (run, _) = app.runs.find(&id).await?;
    let mut response = send(app, id, RunFile::Stdout, reading).await?;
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
    send(app, id, RunFile::Stderr, reading).await
}

async fn send(app: Arc<App>, id: String, file: RunFile, reading: Reading) -> Result<Response> {
    let follower = Follower::new(app, id, |folder| folder.file(file), reading.follow.unwrap_or_default()).await?;
    let (is_lines, path) = (file == RunFile::Events, follower.path.clone());
    let look = move || {
        Ok((path.metadata().map_or(0, |file| file.len()), offshoot_storage::own_stdout_start(&path).unwrap_or(0)))
    };
    let (length, start) = blocking(look).await?;
    let first = reading.offset.unwrap_or_default();
    let next = move |(mut follower, offset): (Follower, u64)| async move {
        loop {
            let (path, was_there) = (follower.path.clone(), length > 0 || offset > first);
            let read =
                move || read_chunk(path, offset, is_lines, was_there).map_err(Error::cannot("read the run's file"));
            let chunk = blocking(read).await?;
            let end = offset + chunk.len() as u64;
            if end > offset {
                return Ok::<_, Error>(Some((chunk, (follower, end))));
            } else if !follower.wait().await? {
                return Ok(None);
            }
        }
    };
    let chunks = futures::stream::try_unfold((follower, first), next);
    let kind = if is_lines { JSON_LINES } else { "application/octet-stream" };
    Ok((
        [(CONTENT_TYPE, kind)],
        [(LENGTH_HEADER, length.to_string()), (START_HEADER, start.to_string())],
        Body::from_stream(chunks),
    )
        .into_response())
}

/// With `is_lines` it leaves out an unfinished line, which the next root would remove. A file that `was_there` and has
/// gone, as by retention, is an error.
fn read_chunk(path: PathBuf, offset: u64, is_lines: bool, was_there: bool) -> io::Result<Vec<u8>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !was_there => return Ok(Vec::new()),
        other => other?,
    };
    let mut chunk = Vec::new();
    file.seek(SeekFrom::Start(offset.min(file.metadata()?.len())))?;
    if file.stream_position()? == offset {
        file.by_ref().take(CHUNK_BYTES_MAX as u64).read_to_end(&mut chunk)?;
    }
    if is_lines && chunk.len() == CHUNK_BYTES_MAX {
        BufReader::new(file).read_until(b'\n', &mut chunk)?;
    }
    if is_lines {
        chunk.truncate(chunk.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1));
    }
    Ok(chunk)
}
