//! What Prometheus reads. Counters are one replica's, and start again with it. Gauges are the whole queue's.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

type Labelled = Family<[(&'static str, String); 1], Counter>;

pub struct Metrics {
    registry: Registry,
    pub queued: Gauge,
    pub running: Gauge,
    pub unfetched: Gauge,
    pub replicas: Gauge,
    pub database_up: Gauge,
    pub accepted: Counter,
    pub finished: Labelled,
    pub expired: Counter,
    pub root_deaths: Counter,
    engine_seconds: Family<[(&'static str, &'static str); 1], Counter<f64, AtomicU64>>,
    pub wait_seconds: Histogram,
    pub run_seconds: Histogram,
    pub responses: Labelled,
}

impl Metrics {
    pub fn new() -> Self {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        let mut registry = Registry::with_prefix("offshoot");
        let all = &mut registry;
        // From 10 ms to half a day.
        let seconds = || Histogram::new(exponential_buckets(0.01, 4.0, 12));
        Self {
            queued: add(all, "runs_queued", "Runs that wait for a place", Gauge::default()),
            running: add(all, "runs_running", "Runs that have a place", Gauge::default()),
            unfetched: add(all, "runs_unfetched", "Old runs that are kept for their outputs", Gauge::default()),
            replicas: add(all, "replicas", "Replicas that aren't silent", Gauge::default()),
            database_up: add(all, "database_up", "Whether the queue's database answers", Gauge::default()),
            accepted: add(all, "runs_accepted", "Runs that were submitted or taken over", Counter::default()),
            finished: add(all, "runs_finished", "Runs that ended, by status", Family::default()),
            expired: add(all, "runs_expired", "Ended runs that were removed", Counter::default()),
            root_deaths: add(all, "root_deaths", "Roots that died or could not start", Counter::default()),
            engine_seconds: add(
                all,
                "engine_seconds",
                "Engine time of ended runs, and of warm engines",
                Family::default(),
            ),
            wait_seconds: add(all, "queue_wait_seconds", "From joining the queue to leaving it", seconds()),
            run_seconds: add(all, "run_seconds", "From leaving the queue to the end", seconds()),
            responses: add(all, "http_responses", "Answers to requests, by status code", Family::default()),
            registry,
        }
    }

    pub fn add_used_seconds(&self, seconds: f64) {
        self.engine_seconds.get_or_create(&[("state", "used")]).inc_by(seconds);
    }

    /// `warm_seconds` is the total so far.
    pub fn render(&self, warm_seconds: f64) -> String {
        self.add_used_seconds(0.0);
        // The bits of positive numbers sort as they do.
        self.engine_seconds.get_or_create(&[("state", "warm")]).inner().fetch_max(warm_seconds.to_bits(), Relaxed);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).expect("a string takes any text");
        text
    }
}
