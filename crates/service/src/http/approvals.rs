//! The requests that show and answer a run's approvals.

use super::Shared;
use crate::model::{Decision, Problem};
use crate::tokens::Holder;
use crate::{Result, queue};
use axum::extract::{Path, State};
use axum::{Extension, Json};
use offshoot_run::approvals::{Approval, Verdict};

/// List the approvals that the run has asked for
///
/// Each has its `name`, `by`, `asked_at`, `deadline` and `answer`. That is null, or has `verdict`, `by`, `comment` and `at`.
#[utoipa::path(get, path = "/v1/runs/{id}/approvals", params(("id" = String, Path)),
    responses((status = 200, description = "Oldest first", body = Vec<Object>)))]
pub async fn approvals(State(app): Shared, Path(id): Path<String>) -> Result<Json<Vec<Approval>>> {
    queue::approvals(app.runs.find(&id).await?.0.state).await.map(Json)
}

/// Approve or reject, in this token's name
#[utoipa::path(post, path = "/v1/runs/{id}/approvals", params(("id" = String, Path)), request_body = Decision,
    responses(
        (status = 200, description = "The approval, with its answer", body = Object),
        (status = 409, description = "It isn't asked for, isn't this token's to give, or has another answer", body = Problem)))]
pub async fn answer(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Path(id): Path<String>,
    Json(Decision { name, approve, comment }): Json<Decision>,
) -> Result<Json<Approval>> {
    let verdict = if approve { Verdict::Approved } else { Verdict::Rejected };
    app.runs.queue()?.check_approver(&id, &holder.name).await?;
    app.runs.queue()?.answer(id, name, verdict, holder.name, comment).await.map(Json)
}
