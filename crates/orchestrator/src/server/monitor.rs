//! What Prometheus, a health check and an autoscaler read, over HTTP.

use super::Input;
use crate::Usage;
use crate::backend::hosts::Hosts;
use crate::overview::HostState;
use crate::transport::same_token;
use axum::extract::State;
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use offshoot_graph::Needs;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

/// A scheduler that takes longer to answer isn't healthy.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Monitor {
    pub listener: TcpListener,
    /// For all but the health check.
    pub token: Option<String>,
}

pub(super) struct Snapshot {
    pub usage: Usage,
    pub unmet: BTreeMap<Needs, u64>,
}

struct Site {
    token: Option<String>,
    inputs: mpsc::Sender<Input>,
    hosts: Option<Hosts>,
}

type Answer<T> = Result<T, StatusCode>;
type ByState<M> = Family<[(&'static str, String); 1], M>;

pub(super) async fn serve(monitor: Option<Monitor>, inputs: mpsc::Sender<Input>, hosts: Option<Hosts>) {
    let Some(Monitor { listener, token }) = monitor else { return };
    let routes = Router::new()
        .route("/health", get(health))
        .route("/leader", get(health))
        .route("/metrics", get(metrics))
        .route(
            "/hosts",
            get(async |State(site): State<Arc<Site>>, headers| site.admit(headers).map(|()| Json(site.hosts()))),
        )
        .route("/demand", get(demand));
    _ = axum::serve(listener, routes.with_state(Arc::new(Site { token, inputs, hosts }))).await;
}

/// A standby is healthy, and knows nothing. It closes each connection, since it may soon lead.
pub(crate) async fn serve_as_standby(listener: TcpListener) {
    let answer = |status| async move || (status, [(CONNECTION, "close")], "standby\n");
    let routes = Router::new().route("/health", get(answer(StatusCode::OK)));
    _ = axum::serve(listener, routes.fallback(answer(StatusCode::SERVICE_UNAVAILABLE))).await;
}

async fn health(State(site): State<Arc<Site>>) -> Answer<&'static str> {
    site.snapshot().await.map(|_| "ok\n")
}

impl Site {
    fn admit(&self, headers: HeaderMap) -> Answer<()> {
        let given = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        let is_admitted = self.token.as_ref().is_none_or(|token| same_token(given.unwrap_or_default(), token));
        is_admitted.then_some(()).ok_or(StatusCode::UNAUTHORIZED)
    }

    async fn snapshot(&self) -> Answer<Snapshot> {
        let ask = async {
            let (asker, answer) = oneshot::channel();
            self.inputs.send(Input::Inspect(asker)).await.ok()?;
            answer.await.ok()
        };
        tokio::time::timeout(ANSWER_TIME_MAX, ask).await.ok().flatten().ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }

    fn hosts(&self) -> Vec<HostState> {
        self.hosts.iter().flat_map(Hosts::list).map(|(state, _)| state).filter(|state| !state.is_silent()).collect()
    }
}

async fn demand(State(site): State<Arc<Site>>, headers: HeaderMap) -> Answer<Json<Vec<Value>>> {
    site.admit(headers)?;
    let unmet = site.snapshot().await?.unmet.into_iter();
    Ok(Json(unmet.map(|(needs, engines)| json!({"needs": needs, "engines": engines})).collect()))
}

async fn metrics(State(site): State<Arc<Site>>, headers: HeaderMap) -> Answer<impl IntoResponse> {
    site.admit(headers)?;
    let Snapshot { usage, unmet } = site.snapshot().await?;
    let (runs, lacking) = (Gauge::<i64>::default(), Gauge::<i64>::default());
    let (engines, hosts) = (ByState::<Gauge>::default(), ByState::<Gauge>::default());
    let seconds = ByState::<Counter<f64, AtomicU64>>::default();
    runs.set(usage.runs as i64);
    let dormant: Gauge = Gauge::default();
    dormant.set(usage.dormant as i64);
    lacking.set(unmet.values().sum::<u64>() as i64);
    for (state, count, time) in
        [("used", usage.used.into(), usage.used_time), ("warm", usage.warm as i64, usage.warm_time)]
    {
        engines.get_or_create(&[("state", state.into())]).set(count);
        seconds.get_or_create(&[("state", state.into())]).inc_by(time.as_secs_f64());
    }
    site.hosts().into_iter().for_each(|host| _ = hosts.get_or_create(&[("state", host.state)]).inc());

    let (mut registry, mut text) = (Registry::with_prefix("offshoot_orchestrator"), String::new());
    registry.register("runs", "Runs that are connected or hold engines", runs);
    registry.register("engines", "Engines that runs hold, and warm ones", engines);
    registry.register("engine_seconds", "The time of the same", seconds);
    registry.register("dormant_engines", "Engines among the used ones whose commands are frozen", dormant);
    registry.register("unmet_engines", "Engines that runs wait for, and that aren't on their way", lacking);
    registry.register("hosts", "Hosts that have joined", hosts);
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}
