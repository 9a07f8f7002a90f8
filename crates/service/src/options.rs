//! The options of `offshoot serve`.

use offshoot_lang::parse_duration;
use offshoot_orchestrator::LocalOptions;
use offshoot_run::parse_log_limit;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

/// Where a service listens unless it is told otherwise.
pub const LOCAL_URL: &str = "http://127.0.0.1:7410";
/// A service shows that it lives every 2 s.
const TAKE_OVER_AFTER_MIN: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, clap::Args)]
pub struct ServeOptions {
    /// Where the service keeps its queue, its token and its runs
    #[arg(long, value_name = "DIR", default_value = offshoot_run::folder::SERVICE)]
    pub data: PathBuf,
    /// Keep each run's state under this s3:// prefix, so that another machine can take it over
    #[arg(long, value_name = "URL", value_parser = parse_prefix)]
    pub state: Option<String>,
    /// Resume the runs of any other service with the same --state that has been silent for this long
    #[arg(long, value_name = "TIME", requires = "state", value_parser = parse_patience)]
    pub take_over_after: Option<Duration>,

    /// Where the API and the page are served. Any address but loopback needs --tls-cert
    #[arg(long, value_name = "IP:PORT", default_value = &LOCAL_URL["http://".len()..], help_heading = "Access")]
    pub listen: SocketAddr,
    /// The server's certificate chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key", help_heading = "Access")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert", help_heading = "Access")]
    pub tls_key: Option<PathBuf>,
    /// Tokens that may do everything, one a line [default: `token` in the data folder, made on the first start]
    #[arg(long, value_name = "FILE", help_heading = "Access")]
    pub token_file: Option<PathBuf>,
    /// Tokens that may look at every run and its logs, one a line
    #[arg(long, value_name = "FILE", help_heading = "Access")]
    pub read_token_file: Option<PathBuf>,
    /// Tokens that may only get /metrics, one a line
    #[arg(long, value_name = "FILE", help_heading = "Access")]
    pub metrics_token_file: Option<PathBuf>,

    /// The most runs at once
    #[arg(long, value_name = "N", default_value_t = 64, help_heading = "Limits")]
    pub concurrency: u32,
    /// The most runs that may wait. More are refused
    #[arg(long, value_name = "N", default_value_t = 10_000, help_heading = "Limits")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub queue: u32,
    /// How many times a run is resumed after its root dies, before it fails
    #[arg(long, value_name = "N", default_value_t = 5, help_heading = "Limits")]
    pub resumes: u32,
    /// The most that each run keeps of what its commands print. Its `stderr` takes as much again
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = parse_log_limit, help_heading = "Limits")]
    pub log_limit: u64,
    /// How long a run is kept after it ends
    #[arg(long, value_name = "TIME", default_value = "168h", value_parser = parse_duration, help_heading = "Limits")]
    pub keep_for: Duration,
    /// The most ended runs that are kept
    #[arg(long, value_name = "N", default_value_t = 100_000, help_heading = "Limits")]
    pub keep_runs: u32,

    /// A running orchestrator for all runs, instead of engines on this machine
    #[arg(long, value_name = "URL", requires = "orchestrator_token_file", help_heading = "Engines")]
    pub orchestrator: Option<String>,
    /// A file that holds that orchestrator's token
    #[arg(long, value_name = "FILE", requires = "orchestrator", help_heading = "Engines")]
    pub orchestrator_token_file: Option<PathBuf>,
    /// This machine's address, at which engines reach their roots
    #[arg(long, value_name = "IP", default_value = "127.0.0.1", help_heading = "Engines")]
    pub root_address: IpAddr,
    #[command(flatten, next_help_heading = "Local engines")]
    pub local: LocalOptions,
}

fn parse_patience(text: &str) -> Result<Duration, String> {
    let too_short = || format!("less than {TAKE_OVER_AFTER_MIN:?} would take runs from a service that is only slow");
    Some(parse_duration(text)?).filter(|patience| *patience >= TAKE_OVER_AFTER_MIN).ok_or_else(too_short)
}

fn parse_prefix(text: &str) -> Result<String, &'static str> {
    let prefix = text.trim_end_matches('/');
    offshoot_graph::Location::is_object(prefix.as_bytes()).then(|| prefix.into()).ok_or("expected s3://BUCKET/PREFIX")
}
