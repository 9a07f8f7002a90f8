//! The service and a host's agent, each as a whole process.

use crate::leadership::{Candidate, Mandate};
use crate::service::Premises;
use crate::{Departure, HostOptions, Service, ServiceOptions, run_host};
use offshoot_os::StopSignals;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Runtime;

/// The scheduler is one task. The other worker is for connections.
const RUNTIME_WORKERS: usize = 2;
/// Of a thread for blocking jobs.
const IDLE_TIME_MAX: Duration = Duration::from_secs(10);
/// Enough for a standby to see that the lease is free.
const MAKING_WAY_TIME: Duration = Duration::from_secs(2);

/// Prints the service's URL on standard output, and serves until a stop signal. It fails only if it can't start.
pub fn service_main(options: ServiceOptions, token: String, host_token: String) -> io::Result<()> {
    run(async |mut signals| {
        if let Some(lease) = options.leader_lease.clone() {
            return take_turns(Premises::open(options, token, host_token)?.into(), &lease, signals).await;
        }
        let service = tokio::select! {
            service = Service::start(options, token, host_token) => service?,
            _ = signals.next() => return Ok(()),
        };
        _ = writeln!(io::stdout(), "{}", service.url());
        signals.next().await;
        Ok(())
    })
}

async fn take_turns(premises: Arc<Premises>, lease: &str, mut signals: StopSignals) -> io::Result<()> {
    let mut candidate = tokio::select! {
        candidate = Candidate::new(lease, premises.identity()?) => candidate?,
        _ = signals.next() => return Ok(()),
    };
    _ = writeln!(io::stdout(), "{}", premises.url()?);
    let outcome = tokio::select! {
        outcome = keep_standing(&premises, &mut candidate) => outcome,
        _ = signals.next() => Ok(()),
    };
    candidate.resign().await;
    outcome
}

/// One that is elected and can't lead, as when its back end can't list, makes way for the others and then tries again.
async fn keep_standing(premises: &Arc<Premises>, candidate: &mut Candidate) -> io::Result<()> {
    loop {
        let mandate = candidate.mandate();
        tokio::select! {
            error = candidate.campaign() => return Err(error),
            Err(error) = lead_when_elected(premises.clone(), mandate) => log!("cannot lead: {error}"),
        }
        candidate.start_over().await?;
        tokio::time::sleep(MAKING_WAY_TIME).await;
    }
}

async fn lead_when_elected(premises: Arc<Premises>, mut mandate: Mandate) -> io::Result<()> {
    loop {
        log!("standing by");
        let mut standing_by = premises.stand_by()?;
        mandate.gained().await;
        standing_by.shutdown().await;
        log!("leading");
        let (runtime, premises, own) = (new_runtime()?, premises.clone(), mandate.clone());
        let service = runtime.spawn(async move {
            let _service = Service::lead(&premises, Some(own)).await?;
            std::future::pending().await
        });
        let _tenure = Tenure(Some(runtime));
        tokio::select! {
            failure = service => return failure?,
            () = mandate.lost() => log!("the lease has run out"),
        }
    }
}

/// One stay as the leader has a runtime of its own, so that none of its connections or calls outlives it.
struct Tenure(Option<Runtime>);

impl Drop for Tenure {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// The first stop signal drains the host. The second leaves its engines running, for the next agent to take over.
pub fn host_main(options: HostOptions, token: String) -> io::Result<()> {
    run(async |mut signals| {
        let (departures, heard) = tokio::sync::mpsc::unbounded_channel();
        let (asked_to_finish, sender) = (offshoot_os::user_signal()?, departures.clone());
        tokio::spawn(async move {
            asked_to_finish.await;
            _ = sender.send(Departure::Finish);
        });
        let insist = async {
            signals.next().await;
            _ = departures.send(Departure::Drain);
            signals.next().await;
        };
        tokio::select! {
            outcome = run_host(options, token, heard) => outcome,
            () = insist => Ok(()),
        }
    })
}

fn run(main: impl AsyncFnOnce(StopSignals) -> io::Result<()>) -> io::Result<()> {
    offshoot_os::raise_open_file_limit()?;
    new_runtime()?.block_on(async { main(StopSignals::listen()?).await })
}

fn new_runtime() -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    offshoot_os::start_runtime(builder.worker_threads(RUNTIME_WORKERS), "runtime", Some(IDLE_TIME_MAX))
}
