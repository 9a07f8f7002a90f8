//! Tells a download which files it must spare. Only the submitter knows whether a link leads an output to one of them.

use super::Shared;
use crate::model::Problem;
use crate::{Result, blocking};
use axum::Json;
use axum::extract::{Path, State};

/// List the files that the run has read in its own folder
#[utoipa::path(get, path = "/v1/runs/{id}/inputs", params(("id" = String, Path)),
    responses(
        (status = 200, description = "Their paths, with percent signs as in a URL", body = Vec<String>),
        (status = 409, description = "The run's record can't be read", body = Problem)))]
pub async fn inputs(State(app): Shared, Path(id): Path<String>) -> Result<Json<Vec<String>>> {
    let (run, _) = app.runs.find(&id).await?;
    let names = blocking(move || crate::outputs::read_in_own_folder(&run)).await?;
    const ESCAPED: &percent_encoding::AsciiSet = &percent_encoding::CONTROLS.add(b'%');
    Ok(Json(
        names
            .iter()
            .map(|name| percent_encoding::percent_encode(offshoot_os::path_bytes(name), ESCAPED).to_string())
            .collect(),
    ))
}
