//! The requests that show and remove a team's entries in the cache.

use super::{App, Shared};
use crate::model::{CacheIds, Freed};
use crate::tokens::Holder;
use crate::{Error, Result, blocking};
use axum::extract::State;
use axum::{Extension, Json};
use offshoot_run::cache::{Catalogue, Entry};
use std::io;
use tokio::sync::Semaphore;

/// Each lists the whole cache, and goes on if its request is given up.
static TURNS: Semaphore = Semaphore::const_new(2);

/// List the cached results and folders of this token's team
///
/// Each has its `id`, `kind`, `bytes`, `used`, `team`, `scope`, `project`, `program` and `step`.
#[utoipa::path(get, path = "/v1/cache",
    responses((status = 200, description = "The last used first", body = Vec<Object>)))]
pub async fn cache_entries(State(app): Shared, Extension(holder): Extension<Holder>) -> Result<Json<Vec<Entry>>> {
    with_catalogue(&app, holder, |catalogue| catalogue.entries()).await.map(Json)
}

/// Remove some of them. An id that isn't theirs is passed over
#[utoipa::path(post, path = "/v1/cache/drop", request_body = CacheIds,
    responses((status = 200, description = "They are gone", body = Freed)))]
pub async fn drop_cache_entries(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Json(CacheIds { ids }): Json<CacheIds>,
) -> Result<Json<Freed>> {
    with_catalogue(&app, holder, move |catalogue| catalogue.remove(&ids, None)).await.map(|bytes| Json(Freed { bytes }))
}

async fn with_catalogue<T: Send + 'static>(
    app: &App,
    holder: Holder,
    work: impl FnOnce(Catalogue) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let (place, turn) = (app.runs.queue()?.options.cache_place(), TURNS.acquire().await);
    blocking(move || {
        let _turn = turn;
        Catalogue::at(&place, Some(holder.team)).and_then(work).map_err(Error::cannot("use the cache"))
    })
    .await
}
