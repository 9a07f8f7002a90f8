//! `offshoot serve`: the run service.

use crate::Treatments;
use crate::error::{Error, Result};
use offshoot_service::ServeOptions;

const EXAMPLES: &str = "Examples:
  offshoot serve
  offshoot serve --data /var/lib/offshoot --listen 0.0.0.0:7410 --tls-cert cert.pem --tls-key key.pem
  offshoot serve --orchestrator tls://fleet:7400 --orchestrator-token-file token --root-address 10.0.0.5";

/// Keep a durable queue of runs, with an HTTP API and a page. Stopping it stops no run
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    options: Box<ServeOptions>,
}

pub fn run(mut args: Args, treatments: Treatments<'_>) -> Result {
    crate::isolation::prepare(
        &args.options.teams.isolation,
        &mut args.options.releases,
        args.options.local.scratch.as_deref(),
    )?;
    super::cache::watch_for_drops(args.options.local.scratch.as_deref())?;
    let ready = |url: &str| _ = crate::print(format!("{url}\n"));
    offshoot_service::serve(*args.options, treatments.detached(), ready).map_err(Error::invalid)
}
