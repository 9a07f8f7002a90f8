//! Joins the core to the runner of commands.

use crate::driver::Driver;
use offshoot_commands::Runner;
use offshoot_core::{CommandOrder, Input};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

/// Its guard is this same program, started with `guard`.
pub fn runner(runtime: &Handle, driver: &Driver, scratch: &Path, grace: Duration) -> io::Result<Runner> {
    let (driver, guard) = (driver.clone(), vec![std::env::current_exe()?.into(), "guard".into()]);
    let events = Arc::new(move |id, event| driver.hand_in([Input::Command { id, event }]));
    // A host's engines have their folders there by default, and a path below one would be too long for sockets.
    let shared = scratch.parent().filter(|parent| *parent == offshoot_os::disk_temp_dir());
    if let Some(shared) = shared.map(Path::to_owned) {
        runtime.spawn_blocking(move || offshoot_commands::clear_abandoned(&shared));
    }
    Ok(Runner::new(runtime.clone(), shared.unwrap_or(scratch).into(), guard, events).with_grace(grace))
}

pub fn carry_out(runner: &Runner, id: u64, order: CommandOrder) {
    match order {
        CommandOrder::Spawn(spec) => runner.spawn(id, spec),
        CommandOrder::Go => runner.go(id),
        CommandOrder::Feed { input, pieces } => runner.feed(id, input, pieces),
        CommandOrder::EndInput { input } => runner.end_input(id, input),
        CommandOrder::Read { output, bytes_max } => runner.read(id, output, bytes_max),
        CommandOrder::LogSaved => runner.log_saved(id),
        CommandOrder::Kill => runner.kill(id),
        CommandOrder::Stop => runner.stop(id),
    }
}
