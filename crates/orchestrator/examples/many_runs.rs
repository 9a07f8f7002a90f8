//! Loads an orchestrator with 1,500 runs and 10,500 engines on 200 hosts, and times its answers.
//!
//! Start the orchestrator on this machine with `--delay 3600`, so that engines hold places but no process starts:
//! `OFFSHOOT_TOKEN=... cargo run --release --example many_runs -- URL`. Each run replaces one engine a second.

use offshoot_fleet::{Notice, Order, Priority};
use offshoot_graph::Needs;
use offshoot_orchestrator::{Client, HostOptions, Local, LocalOptions, TOKEN_VARIABLE, run_host};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

const RUNS: u64 = 1500;
const ENGINES_PER_RUN: u64 = 7;
const HOSTS: u64 = 200;
const REPLACEMENTS: u64 = 20;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let url = std::env::args().nth(1).ok_or("give the orchestrator's URL")?;
    let token = std::env::var(TOKEN_VARIABLE)?;
    offshoot_os::raise_open_file_limit()?;
    let embed = |_| {
        let began = Instant::now();
        Local::start(&Handle::current(), LocalOptions::default()).map(|_| began.elapsed())
    };
    show("embedding a local orchestrator", (0..100).map(embed).collect::<Result<_, _>>()?);

    let scratch = tempfile::tempdir()?;
    for host in 0..HOSTS {
        let (name, scratch) = (Some(host.to_string()), Some(scratch.path().into()));
        let options = HostOptions {
            url: url.clone(),
            name,
            scratch,
            engines: Some(64),
            cpus: Some(256),
            ..HostOptions::default()
        };
        tokio::spawn(run_host(options, token.clone(), tokio::sync::mpsc::unbounded_channel().1));
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let runs: JoinSet<_> = (0..RUNS).map(|number| run(url.clone(), token.clone(), number)).collect();
    let waits = runs.join_all().await;
    show("a run's first engine, with connecting", waits.iter().map(|waits| waits[0]).collect());
    show("each later engine", waits.iter().flat_map(|waits| &waits[1..]).copied().collect());
    Ok(())
}

/// Gives the time from each request to its acceptance.
async fn run(url: String, token: String, number: u64) -> Vec<Duration> {
    tokio::time::sleep(Duration::from_millis(number)).await;
    let (sender, mut notices) = tokio::sync::mpsc::unbounded_channel();
    let on_notice = Arc::new(move |notice| _ = sender.send(notice));
    let client = Client::connect(
        &Handle::current(),
        &url,
        &token,
        number.to_string().as_str().into(),
        vec![0; 2048],
        Duration::ZERO,
        on_notice,
    )
    .unwrap();
    let mut waits = Vec::new();
    for engine in 0..ENGINES_PER_RUN + REPLACEMENTS {
        if let Some(oldest) = engine.checked_sub(ENGINES_PER_RUN) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            client.order(Order::Release { engine: oldest, unused: true, silent: false });
        }
        let (asked, needs) = (Instant::now(), Needs { cpus: Some(1 + engine % 4), ..Needs::default() });
        client.order(Order::Start { engine, needs, priority: Priority::Wanted });
        loop {
            match notices.recv().await.unwrap() {
                Notice::Accepted { .. } => break,
                Notice::Queued { .. } | Notice::Reclaim { .. } => {}
                other => panic!("{other:?}"),
            }
        }
        waits.push(asked.elapsed());
    }
    client.close().await;
    waits
}

fn show(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, high, slowest] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{what}: median {median:.2?}, 99th percentile {high:.2?}, slowest {slowest:.2?}");
}
