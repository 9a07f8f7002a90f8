//! The requests that show and remove a team's entries in the cache.

use super::{App, Shared};
use crate::model::{CacheIds, Freed};
use crate::tokens::Holder;
use crate::{Error, Result, ServeOptions, blocking};
use axum::extract::State;
use axum::{Extension, Json};
use offshoot_run::cache::{Catalogue, Entry};
use std::io;
use std::path::PathBuf;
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

/// Fails if other machines have entries of their own, which would outlive a drop here.
fn only_place(options: &ServeOptions) -> Result<PathBuf> {
    let place = options.cache_place();
    let is_shared = crate::reports::is_url(&place.to_string_lossy())
        || options.cache.is_some() && options.shared_path.iter().any(|shared| place.starts_with(shared));
    if options.database.is_none() || is_shared {
        return Ok(place);
    }
    Err(Error::Invalid(
        "each machine of this service has a cache of its own, so no request can list or drop all entries. Give every \
         replica `--cache s3://BUCKET/PREFIX`, or use `offshoot cache` on each machine, with `--cache` for `cache` in a \
         replica's --data or `roots/cache` in a host's --scratch"
            .into(),
    ))
}

async fn with_catalogue<T: Send + 'static>(
    app: &App,
    holder: Holder,
    work: impl FnOnce(Catalogue) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let (place, turn) = (only_place(&app.runs.queue()?.options)?, TURNS.acquire().await);
    blocking(move || {
        let _turn = turn;
        Catalogue::at(&place, Some(holder.team)).and_then(work).map_err(Error::cannot("use the cache"))
    })
    .await
}
