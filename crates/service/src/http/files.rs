//! The requests for a run's files, one by one.

use super::{App, Shared, problem};
use crate::files::{Chunks, RunFiles};
use crate::model::{FileList, Problem};
use crate::{Result, blocking};
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use std::ops::Range;
use std::time::Duration;
use tokio::sync::mpsc;

/// A file is the run's own work, so it gets no origin, runs no script and loads nothing.
const FILE_POLICY: &str = "sandbox; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";
/// A file counts among the downloads at once, so a client that takes nothing for this long is dropped.
const STALL_TIME_MAX: Duration = Duration::from_secs(60);

/// List the files of the finished outputs in the run's own folder, its test reports and its artifacts
#[utoipa::path(get, path = "/v1/runs/{id}/files", params(("id" = String, Path)),
    responses(
        (status = 200, description = "The list", body = FileList),
        (status = 409, description = "The run's record can't be read", body = Problem)))]
pub async fn list(State(app): Shared, Path(id): Path<String>) -> Result<Json<FileList>> {
    let _permit = app.inspections.acquire().await;
    let files = files_of(&app, &id).await?;
    blocking(move || files.list()).await.map(Json)
}

/// Get one of those files
#[utoipa::path(get, path = "/v1/runs/{id}/files/{path}",
    params(("id" = String, Path), ("path" = String, Path, description = "As in the list, with its slashes"),
        ("Range" = Option<String>, Header, description = "One range of bytes")),
    responses(
        (status = 200, description = "The file, with a type that goes by its name", content_type = "*/*"),
        (status = 206, description = "That range of it", content_type = "*/*"),
        (status = 404, description = "The list has no such file", body = Problem),
        (status = 416, description = "The range starts past its end", body = Problem)))]
pub async fn file(State(app): Shared, Path((id, path)): Path<(String, String)>, asked: HeaderMap) -> Result<Response> {
    let permit = app.downloads.clone().acquire_owned().await;
    let (files, kind) = (files_of(&app, &id).await?, mime_guess::from_path(&path).first_or_octet_stream());
    let Some(file) = blocking(move || files.open(path.as_ref())).await? else {
        return Ok(problem(StatusCode::NOT_FOUND, "the run has no such file".into()));
    };
    let bytes = file.bytes;
    // No answer has a validator, so none that `If-Range` names can match.
    let range = asked.get(header::RANGE).filter(|_| !asked.contains_key(header::IF_RANGE));
    let (status, range, extent) = match range.and_then(|range| parse_range(range.to_str().ok()?, bytes)) {
        None => (StatusCode::OK, 0..bytes, None),
        Some(range) if range.is_empty() => {
            let refusal = problem(StatusCode::RANGE_NOT_SATISFIABLE, format!("the file has {bytes} bytes"));
            return Ok(([(header::CONTENT_RANGE, format!("bytes */{bytes}"))], refusal).into_response());
        }
        Some(range) => {
            let extent = format!("bytes {}-{}/{bytes}", range.start, range.end - 1);
            (StatusCode::PARTIAL_CONTENT, range, Some([(header::CONTENT_RANGE, extent)]))
        }
    };
    let headers = [
        (header::CONTENT_TYPE, kind.to_string()),
        (header::CONTENT_LENGTH, (range.end - range.start).to_string()),
        (header::ACCEPT_RANGES, "bytes".into()),
        (header::CONTENT_SECURITY_POLICY, FILE_POLICY.into()),
    ];
    Ok((status, headers, extent, body_of(file.read(range), permit)).into_response())
}

async fn files_of(app: &App, id: &str) -> Result<RunFiles> {
    let (run, folder) = app.runs.find(id).await?;
    let has_run = match app.runs.queue() {
        Ok(queue) => queue.check_folder(id).await.and(queue.has_run(id).await)?,
        Err(_) => true,
    };
    Ok(RunFiles { run, has_run, folder, last_choice: app.last_choice.clone() })
}

/// One that ends early falls short of its length, so it never looks whole.
fn body_of(mut chunks: Chunks, permit: impl Send + 'static) -> Body {
    let (sender, mut receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Ok((Some(chunk), rest)) = blocking(move || Ok((chunks.next(), chunks))).await
            && sender.send_timeout(chunk, STALL_TIME_MAX).await.is_ok()
        {
            chunks = rest;
        }
        drop(permit);
    });
    Body::from_stream(futures::stream::poll_fn(move |context| receiver.poll_recv(context)))
}

/// `None` for a header that is to be ignored, as one with several ranges may be. Empty if the file has none of it.
fn parse_range(header: &str, bytes: u64) -> Option<Range<u64>> {
    Some(match header.strip_prefix("bytes=")?.trim().split_once('-')? {
        ("", suffix) => bytes.saturating_sub(suffix.parse().ok()?)..bytes,
        (first, "") => first.parse().ok()?..bytes,
        (first, last) => {
            let (first, last) = (first.parse().ok()?, last.parse::<u64>().ok()?);
            (first <= last).then_some(first..last.saturating_add(1).min(bytes))?
        }
    })
}
