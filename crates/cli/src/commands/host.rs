//! `offshoot host`: joins this machine to an orchestrator.

use crate::error::{Error, Result};
use crate::token;
use offshoot_orchestrator::{HOST_TOKEN_VARIABLE, HostOptions};
use std::path::PathBuf;

const EXAMPLES: &str = "Examples:
  offshoot host tls://KEY@control:7400 --token-file - < token
  offshoot host tls://KEY@control:7400 --token-file keys/token --tags gpu --gpu-devices 0,1 --scratch /data";

/// Offer this machine to an orchestrator. SIGTERM or Ctrl-C drains its engines, and then it leaves. SIGUSR1 lets them finish first
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A file that holds the token for hosts, or - for standard input. Without it, the token is OFFSHOOT_HOST_TOKEN or OFFSHOOT_TOKEN
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    #[command(flatten)]
    options: HostOptions,
}

pub fn run(mut args: Args) -> Result {
    let token = token::find(args.token_file.as_deref(), HOST_TOKEN_VARIABLE)?;
    let token = token.map_or_else(|| token::require(None, "a host"), Ok)?;
    let scratch = args.options.scratch.clone().unwrap_or_else(offshoot_os::disk_temp_dir);
    let in_use = Vec::from_iter(args.options.releases.folder.clone().into_iter().chain([scratch]));
    token::hide(args.token_file.as_deref(), &in_use, args.options.isolation.exposed().as_deref())?;
    crate::isolation::prepare(&args.options.isolation, &mut args.options.releases, args.options.scratch.as_deref())?;
    args.options.root_keeper = offshoot_service::root_keeper(&args.options).map_err(Error::invalid)?;
    super::cache::watch_for_drops(args.options.scratch.as_deref())?;
    offshoot_orchestrator::host_main(args.options, token).map_err(Error::invalid)
}
