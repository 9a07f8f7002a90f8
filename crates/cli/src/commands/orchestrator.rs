//! `offshoot orchestrator`: the orchestrator as a service.

use crate::error::{Error, Result};
use crate::token;
use offshoot_orchestrator::{HOST_TOKEN_VARIABLE, ServiceOptions};
use std::path::PathBuf;

const EXAMPLES: &str = "Examples:
  (umask 077; openssl rand -hex 24 > token)
  offshoot orchestrator --token-file token --key-file key --listen 0.0.0.0:7400
  offshoot orchestrator --token-file token --backend local --capacity 50
  offshoot orchestrator --token-file token --backend command --program ./cloud.sh";

/// Start engines for many runs, on hosts, Kubernetes or any cloud. Stopping it stops no run
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A file that holds the token that runs must give. Without it, the token is OFFSHOOT_TOKEN
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The same for hosts. Without it, their token is OFFSHOOT_HOST_TOKEN, or else that of runs
    #[arg(long, value_name = "FILE")]
    host_token_file: Option<PathBuf>,
    /// The same for --monitor, which needs one beyond loopback
    #[arg(long, value_name = "FILE", requires = "monitor")]
    monitor_token_file: Option<PathBuf>,
    #[command(flatten)]
    options: ServiceOptions,
}

pub fn run(mut args: Args) -> Result {
    let token = token::require(args.token_file.as_deref(), "the orchestrator")?;
    let host_token =
        token::find(args.host_token_file.as_deref(), HOST_TOKEN_VARIABLE)?.unwrap_or_else(|| token.clone());
    args.options.monitor_token =
        args.monitor_token_file.map(|file| token::require(Some(&file), "--monitor")).transpose()?;
    super::cache::watch_for_drops(args.options.common.scratch.as_deref())?;
    offshoot_orchestrator::service_main(args.options, token, host_token).map_err(Error::invalid)
}
