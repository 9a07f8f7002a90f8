//! Lets a client print each byte once: it tells where a run was last resumed, and whether `stdout` is still the same.

use super::follow::{self, Reading};
use super::source::Source;
use super::{App, Shared};
use crate::client::{DIGEST_HEADER, DIGEST_RANGE_HEADER, RESUMED_HEADER};
use crate::folder::RunFolder;
use crate::{Error, Result, blocking, reports};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, Method};
use axum::response::{AppendHeaders, IntoResponse};
use offshoot_engine::reporting::Report;
use offshoot_s3::notes;
use offshoot_storage::series::report_url;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;

const NOTE: &str = "resumed.json";

/// How much a run had printed when it was last resumed.
#[derive(Default, Serialize, Deserialize)]
struct Resumed {
    stdout: u64,
    stderr: u64,
}

impl Resumed {
    fn write(&self, folder: &RunFolder, state: &str) -> Result {
        let (text, action) = (serde_json::json!(self).to_string().into_bytes(), "note what the run has printed");
        if reports::is_url(state) {
            return notes::write(&report_url(state, NOTE), text).map_err(Error::cannot(action));
        }
        offshoot_os::replace_private_file(&folder.path.join(NOTE), &text).map_err(Error::cannot_write(action))
    }

    fn read(folder: &RunFolder, state: &str) -> io::Result<Self> {
        let text = match reports::is_url(state) {
            true => notes::read(&report_url(state, NOTE)).map_err(io::Error::other)?,
            false => match std::fs::read(folder.path.join(NOTE)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                text => Some(text?),
            },
        };
        text.map_or(Ok(Self::default()), |text| Ok(serde_json::from_slice(&text)?))
    }

    /// `None` for a run that is over.
    async fn find(app: &App, id: &str) -> Result<Option<Self>> {
        let (run, folder) = app.runs.find(id).await?;
        let read = move || (!run.status.is_over()).then(|| Self::read(&folder, &run.state)).transpose();
        blocking(move || read().map_err(Error::cannot("read where the run was resumed"))).await
    }
}

/// Call it before the run is resumed.
pub async fn note_resume(app: &App, id: &str) -> Result {
    let (run, folder) = app.runs.find(id).await?;
    if !run.status.is_over() {
        return Ok(());
    }
    let open = |report| Source::open(folder.clone(), run.state.clone(), report, 0);
    let (stdout, stderr) = tokio::try_join!(open(Report::Stdout), open(Report::Stderr))?;
    let resumed = Resumed { stdout: stdout.start + stdout.length, stderr: stderr.length };
    let is_overtaken = app.runs.find(id).await?.0.finished_at != run.finished_at;
    if is_overtaken || resumed.stdout + resumed.stderr == 0 {
        return Ok(());
    }
    blocking(move || resumed.write(&folder, &run.state)).await
}

pub async fn about_stdout(
    State(app): Shared,
    Path(id): Path<String>,
    reading: Query<Reading>,
    headers: HeaderMap,
) -> Result<impl IntoResponse> {
    let response = follow::stdout(State(app.clone()), Method::HEAD, Path(id.clone()), reading).await?;
    let mut added = Vec::from_iter(Resumed::find(&app, &id).await?.map(|it| (RESUMED_HEADER, it.stdout.to_string())));
    if let Some(range) = headers.get(DIGEST_RANGE_HEADER) {
        let ends = range.to_str().ok().and_then(|range| range.split_once(".."));
        let range = ends.and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
        let range = range.ok_or_else(|| Error::Invalid(format!("`{DIGEST_RANGE_HEADER}` must be START..END")))?;
        added.push((DIGEST_HEADER, digest(&app, &id, range).await?.to_string()));
    }
    Ok((AppendHeaders(added), response))
}

pub async fn about_stderr(
    State(app): Shared,
    Path(id): Path<String>,
    reading: Query<Reading>,
) -> Result<impl IntoResponse> {
    let added = Resumed::find(&app, &id).await?.map(|it| (RESUMED_HEADER, it.stderr.to_string()));
    Ok((AppendHeaders(added), follow::stderr(State(app), Path(id), reading).await?))
}

/// Of as much of the range as `stdout` has.
async fn digest(app: &App, id: &str, range: Range<u64>) -> Result<blake3::Hash> {
    let (run, folder) = app.runs.find(id).await?;
    let mut source = Source::open(folder, run.state, Report::Stdout, range.start).await?;
    let mut hasher = blake3::Hasher::new();
    while let left @ 1.. = range.end.saturating_sub(source.offset)
        && let chunk = source.read().await?
        && !chunk.is_empty()
    {
        hasher.update(&chunk[..left.min(chunk.len() as u64) as usize]);
    }
    Ok(hasher.finalize())
}
