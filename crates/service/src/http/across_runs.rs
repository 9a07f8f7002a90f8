//! The requests that are about many runs.

use super::Shared;
use crate::Result;
use crate::queue::HostList;
use crate::tokens::Holder;
use axum::extract::State;
use axum::{Extension, Json};

/// List the hosts, what runs on each, and the runs that wait
///
/// With `--isolate`, a team sees only its own runs.
#[utoipa::path(get, path = "/v1/hosts", responses((status = 200, description = "The hosts", body = HostList)))]
pub async fn hosts(State(app): Shared, Extension(holder): Extension<Holder>) -> Result<Json<HostList>> {
    app.runs.queue()?.hosts(app.only_team(&holder).map(String::from)).await.map(Json)
}
