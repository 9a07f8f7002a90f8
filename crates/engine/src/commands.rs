//! Joins the core to the runner of commands.

use crate::driver::Wiring;
use offshoot_commands::Runner;
use offshoot_core::CommandOrder;
use offshoot_graph::{CommandEvent, CommandOutcome};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

/// Its guard is this same program, started with `guard`.
pub fn runner(
    runtime: &Handle,
    events: impl Fn(u64, CommandEvent) + Send + Sync + 'static,
    scratch: &Path,
    grace: Duration,
) -> io::Result<Runner> {
    let (events, guard) = (Arc::new(events), vec![std::env::current_exe()?.into(), "guard".into()]);
    // A host's engines have their folders there by default, and a path below one would be too long for sockets.
    let shared = scratch.parent().filter(|parent| *parent == offshoot_os::disk_temp_dir());
    if let Some(shared) = shared.map(Path::to_owned) {
        runtime.spawn_blocking(move || offshoot_commands::clear_abandoned(&shared));
    }
    let runner = Runner::new(runtime.clone(), shared.unwrap_or(scratch).into(), guard, events).with_grace(grace);
    offshoot_storage::confinement::current().inspect(|confinement| runner.isolate(confinement.exposed.clone()));
    Ok(runner)
}

/// Cache requests go to the root's cache. An error is the last event of one that couldn't begin.
pub fn carry_out(wiring: &mut Wiring, id: u64, order: CommandOrder) -> Result<(), CommandEvent> {
    if let Some(tapes) = &mut wiring.tapes {
        tapes.order(offshoot_os::now(), id, order, &wiring.runner);
        return Ok(());
    }
    let left = match &wiring.root {
        Some(root) => root.cache.obey(id, order),
        None => Ok(Some(order)),
    };
    let refused = |error| CommandOutcome::OverLimit(format!("no thread could be started for the cache: {error}"));
    left.map_err(|error| CommandEvent::Finished(refused(error)))?
        .into_iter()
        .for_each(|it| run(&wiring.runner, id, it));
    Ok(())
}

pub fn run(runner: &Runner, id: u64, order: CommandOrder) {
    match order {
        CommandOrder::Spawn(spec) => runner.spawn(id, *spec),
        CommandOrder::Go => runner.go(id),
        CommandOrder::Feed { input, pieces } => runner.feed(id, input, pieces),
        CommandOrder::EndInput { input } => runner.end_input(id, input),
        CommandOrder::Basis(basis) => runner.give_basis(id, basis),
        CommandOrder::Read { output, bytes_max } => runner.read(id, output, bytes_max),
        CommandOrder::ReadPipe { pipe, bytes_max } => runner.read_pipe(id, pipe, bytes_max),
        CommandOrder::LogSaved => runner.log_saved(id),
        CommandOrder::StopWorkers => runner.stop_workers(id),
        CommandOrder::Unshare => runner.unshare(id),
        CommandOrder::Interrupt => runner.interrupt(id),
        CommandOrder::Stop => runner.stop(id),
        CommandOrder::Tape(_) => unreachable!("a recorder passes none on"),
        // Its cache request has ended.
        CommandOrder::RestsOn(_) | CommandOrder::ReadOrRefer { .. } => {}
    }
}
