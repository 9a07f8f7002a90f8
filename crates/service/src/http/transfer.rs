//! The requests that carry a run's inputs and outputs.

use super::Shared;
use crate::client::{ELSEWHERE_HEADER, RECEIPT_HEADER};
use crate::model::{Fetched, PartIds, Problem, Run, UploadedPart};
use crate::outputs::{Outputs, receipt};
use crate::tokens::Holder;
use crate::{Error, Result, blocking};
use axum::body::{Body, Bytes};
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use axum::{Extension, Json};

/// Send a part of an upload
///
/// A submission then lists its parts, within six hours.
#[utoipa::path(post, path = "/v1/uploads",
    request_body(content = String, description = "Up to 4 MiB of a tar archive", content_type = "application/octet-stream"),
    responses((status = 200, description = "The part is on disk", body = UploadedPart)))]
pub async fn upload(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    part: Bytes,
) -> Result<Json<UploadedPart>> {
    let queue = app.runs.queue()?.clone();
    Ok(Json(UploadedPart { id: blocking(move || queue.uploads.save(&holder.team, &part)).await? }))
}

/// Ask which parts of an upload must be sent
///
/// A submission may list the others too, within six hours. Only what this token's team has sent counts.
#[utoipa::path(post, path = "/v1/uploads/missing", request_body = PartIds,
    responses(
        (status = 200, description = "Those to send", body = PartIds),
        (status = 422, description = "An id is no hash, or there are over 128", body = Problem)))]
pub async fn missing(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Json(asked): Json<PartIds>,
) -> Result<Json<PartIds>> {
    Ok(Json(PartIds { ids: app.runs.queue()?.missing_parts(&holder.team, asked.ids).await? }))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Listing {
    /// Begin with an entry `.` if the run's own folder is itself an output.
    top: Option<bool>,
}

/// Get the finished outputs that are in the run's own folder
#[utoipa::path(get, path = "/v1/runs/{id}/outputs", params(("id" = String, Path), Listing),
    responses(
        (status = 200, description = "A tar archive", content_type = "application/x-tar",
            headers(("Offshoot-Outputs-Elsewhere" = u64, description = "How many finished outputs aren't in it"),
                ("Offshoot-Receipt" = String, description = "For `/fetched`, once they are safely stored"))),
        (status = 409, description = "The run's record can't be read", body = Problem)))]
pub async fn outputs(
    State(app): Shared,
    Path(id): Path<String>,
    Query(listing): Query<Listing>,
) -> Result<impl IntoResponse> {
    let (run, folder) = app.runs.find(&id).await?;
    let permit = app.downloads.clone().acquire_owned().await;
    // Asked after the wait, in which the run may have expired.
    let has_run = match app.runs.queue() {
        Ok(queue) => queue.has_run(&id).await?,
        Err(_) => true,
    };
    let (state, has_succeeded) = (run.state.clone(), run.status.is_success());
    let (receipt, mut outputs) = blocking(move || Ok((receipt(&run)?, Outputs::find(&run, has_run, &folder)?))).await?;
    let elsewhere = match &mut outputs {
        Outputs::Packed(packed) => packed.elsewhere,
        Outputs::Loose(loose) => {
            loose.lists_top = listing.top.unwrap_or(false);
            loose.elsewhere
        }
    };
    if let Ok(queue) = app.runs.queue() {
        queue.check_folder(&id).await?;
    }
    if matches!(&outputs, Outputs::Loose(loose) if loose.is_backed_up()) {
        let state = state.clone();
        blocking(move || crate::reports::check_not_removed(&state, has_succeeded)).await?;
    }
    let parts = outputs.into_parts(state, permit)?;
    let headers = [
        ("content-type", "application/x-tar".into()),
        (ELSEWHERE_HEADER, elsewhere.to_string()),
        (RECEIPT_HEADER, receipt),
    ];
    Ok((headers, Body::from_stream(parts)))
}

/// Say that a download is safely stored
///
/// If the run has ended, and has no outputs but those, it may then expire.
#[utoipa::path(post, path = "/v1/runs/{id}/fetched", params(("id" = String, Path)), request_body = Fetched,
    responses((status = 200, description = "The run", body = Run)))]
pub async fn fetched(State(app): Shared, Path(id): Path<String>, Json(fetched): Json<Fetched>) -> Result<Json<Run>> {
    let receipt = blake3::Hash::from_hex(fetched.receipt).map_err(|_| Error::Invalid("that is no receipt".into()))?;
    app.runs.queue()?.note_fetched(&id, receipt.to_string()).await.map(Json)
}
