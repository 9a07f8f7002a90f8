//! Keeps a host or a service from starting if it is to isolate, and can't.

use crate::error::{Error, Result};
use offshoot_orchestrator::{IsolationOptions, Releases};
use std::path::Path;

pub fn prepare(options: &IsolationOptions, releases: &mut Releases, scratch: Option<&Path>) -> Result {
    let Some(exposed) = options.exposed() else { return Ok(()) };
    releases.require_isolation();
    std::path::absolute(scratch.map_or_else(offshoot_os::disk_temp_dir, Path::to_owned))
        .and_then(|scratch| offshoot_commands::try_sandbox(&scratch, exposed))
        .map_err(|error| Error::invalid(format!("--isolate needs sandboxes, and none can be made here: {error}")))
}
