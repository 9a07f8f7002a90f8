//! The service and a host's agent, each as a whole process.

use crate::{Departure, HostOptions, Service, ServiceOptions, run_host};
use offshoot_os::StopSignals;
use std::io::{self, Write};

/// The scheduler is one task. The other worker is for connections.
const RUNTIME_WORKERS: usize = 2;

/// Prints the service's URL on standard output, and serves until a stop signal. It fails only if it can't start.
pub fn service_main(options: ServiceOptions, token: String, host_token: String) -> io::Result<()> {
    run(async |mut signals| {
        let service = tokio::select! {
            service = Service::start(options, token, host_token) => service?,
            _ = signals.next() => return Ok(()),
        };
        _ = writeln!(io::stdout(), "{}", service.url());
        signals.next().await;
        Ok(())
    })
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
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(RUNTIME_WORKERS).enable_all().build()?;
    runtime.block_on(async { main(StopSignals::listen()?).await })
}
