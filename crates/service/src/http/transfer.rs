//! The requests that carry a run's inputs and outputs.

use super::Shared;
use crate::archive::Packing;
use crate::client::ELSEWHERE_HEADER;
use crate::model::{Problem, Run, UploadedPart};
use crate::{Error, Result, blocking};
use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use offshoot_graph::Location;

/// Send a part of an upload
///
/// A submission then lists its parts, within six hours.
#[utoipa::path(post, path = "/v1/uploads",
    request_body(content = String, description = "Up to 4 MiB of a tar archive", content_type = "application/octet-stream"),
    responses((status = 200, description = "The part is on disk", body = UploadedPart)))]
pub async fn upload(State(app): Shared, part: Bytes) -> Result<Json<UploadedPart>> {
    let queue = app.runs.queue()?.clone();
    Ok(Json(UploadedPart { id: blocking(move || queue.uploads.save(&part)).await? }))
}

/// Get the finished outputs that are in the run's own folder
#[utoipa::path(get, path = "/v1/runs/{id}/outputs", params(("id" = String, Path)),
    responses(
        (status = 200, description = "A tar archive", content_type = "application/x-tar",
            headers(("Offshoot-Outputs-Elsewhere" = u64, description = "How many finished outputs aren't in it"))),
        (status = 409, description = "The run's record can't be read", body = Problem)))]
pub async fn outputs(State(app): Shared, Path(id): Path<String>) -> Result<impl IntoResponse> {
    let (run, folder) = app.runs.find(&id).await?;
    let turn = app.downloads.clone().acquire_owned().await;
    let (packing, elsewhere) = blocking(move || finished_outputs(&run, &folder.work())).await?;
    let mut parts = packing.into_parts(turn).map_err(Error::cannot("start a thread"))?;
    let body = Body::from_stream(futures::stream::poll_fn(move |context| parts.poll_recv(context)));
    Ok(([("content-type", "application/x-tar".into()), (ELSEWHERE_HEADER, elsewhere.to_string())], body))
}

/// Also counts those that aren't in the folder.
fn finished_outputs(run: &Run, work: &std::path::Path) -> Result<(Packing, usize)> {
    let (state, unreadable) = (run.state.as_ref(), |error: offshoot_storage::Error| Error::Conflict(error.to_string()));
    let (mut packing, mut elsewhere) = (Packing::default(), 0);
    if offshoot_storage::recorded_run(state).map_err(unreadable)?.is_none() {
        return Ok((packing, 0));
    }
    let outputs = offshoot_storage::outputs(state).map_err(unreadable)?;
    for output in outputs.iter().filter(|output| output.complete) {
        let path = work.join(&output.path).canonicalize().ok().filter(|_| !Location::is_object(output.path.as_bytes()));
        match path.as_ref().and_then(|path| Some((path, path.strip_prefix(work).ok()?))) {
            Some((path, name)) => packing.add(path, name.into()).map_err(Error::cannot("pack the outputs"))?,
            None => elsewhere += usize::from(output.path != "stdout"),
        }
    }
    Ok((packing, elsewhere))
}
