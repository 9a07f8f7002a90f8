//! The requests that are about many runs.

use super::Shared;
use crate::queue::{History, HostList, UsageList};
use crate::tokens::Holder;
use crate::{Error, Result};
use axum::extract::{Query, State};
use axum::{Extension, Json};
use serde::Deserialize;

const HISTORY_RUNS_DEFAULT: u32 = 30;
const HISTORY_RUNS_MAX: u32 = 200;

/// List the hosts, what runs on each, and the runs that wait
///
/// With `--isolate`, a team sees only its own runs.
#[utoipa::path(get, path = "/v1/hosts", responses((status = 200, description = "The hosts", body = HostList)))]
pub async fn hosts(State(app): Shared, Extension(holder): Extension<Holder>) -> Result<Json<HostList>> {
    app.runs.queue()?.hosts(app.only_team(&holder).map(String::from)).await.map(Json)
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Pipeline {
    /// A pipeline's name, or that of runs which no pipeline has started.
    #[serde(default)]
    pipeline: String,
    /// By default, this token's.
    team: Option<String>,
    /// The `next` of the page before.
    before: Option<i64>,
    #[param(minimum = 1, maximum = 200, default = 30)]
    limit: Option<u32>,
}

/// Get a pipeline's runs step by step, and its flaky tests
#[utoipa::path(get, path = "/v1/history", params(Pipeline),
    responses((status = 200, description = "A page", body = History)))]
pub async fn history(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Query(Pipeline { pipeline, team, before, limit }): Query<Pipeline>,
) -> Result<Json<History>> {
    let (queue, team) = (app.runs.queue()?, team.unwrap_or_else(|| holder.team.clone()));
    match limit.unwrap_or(HISTORY_RUNS_DEFAULT) {
        _ if app.only_team(&holder).is_some_and(|own| own != team) => Ok(Json(History::default())),
        limit @ 1..=HISTORY_RUNS_MAX => {
            queue.history(team, pipeline, before.unwrap_or(i64::MAX), limit).await.map(Json)
        }
        _ => Err(Error::Invalid(format!("`limit` is from 1 to {HISTORY_RUNS_MAX}"))),
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// In Unix seconds. A time that is over 40 days ago stands for the start of its day in UTC.
    #[serde(default)]
    since: String,
    /// The same. It isn't included.
    #[serde(default)]
    until: String,
}

/// Get engine time by team, pipeline and kind of engine
///
/// A run's time is added when it ends or waits without a root, under the times of its events. With `--isolate`, a team sees
/// only its own.
#[utoipa::path(get, path = "/v1/usage", params(Period),
    responses((status = 200, description = "The usage", body = UsageList)))]
pub async fn usage(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Query(Period { since, until }): Query<Period>,
) -> Result<Json<UsageList>> {
    let time = |name: &str, text: &str, default: f64| match text.parse::<f64>() {
        _ if text.is_empty() => Ok(default),
        Ok(time) if time.is_finite() => Ok(time),
        _ => Err(Error::Invalid(format!("`{name}` takes Unix seconds"))),
    };
    let period = time("since", &since, 0.0)?..time("until", &until, f64::MAX)?;
    app.runs.queue()?.usage(app.only_team(&holder).map(String::from), period).await.map(Json)
}
