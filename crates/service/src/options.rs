//! The options of `offshoot serve`.

use offshoot_lang::{parse_duration, parse_size};
use offshoot_orchestrator::LocalOptions;
use offshoot_run::{parse_log_limit, parse_memory};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

/// Where a service listens unless it is told otherwise.
pub const LOCAL_URL: &str = "http://127.0.0.1:7410";
/// Runs don't inherit it.
pub const WEBHOOK_VARIABLE: &str = "OFFSHOOT_WEBHOOK";
/// Nor this.
pub const DATABASE_VARIABLE: &str = "OFFSHOOT_DATABASE";

#[derive(Clone, Debug, clap::Args)]
pub struct ServeOptions {
    /// Where the service keeps its queue, its token and its runs
    #[arg(long, value_name = "DIR", default_value = offshoot_run::folder::SERVICE)]
    pub data: PathBuf,
    /// Keep each run's state under this s3:// prefix, so that another machine can take it over
    #[arg(long, value_name = "URL", value_parser = parse_prefix)]
    pub state: Option<String>,
    /// Share the queue with other replicas, in this postgres:// database. A queue in --data is moved there
    #[arg(long, value_name = "URL", env = DATABASE_VARIABLE, hide_env_values = true, requires = "state")]
    pub database: Option<String>,
    /// Let --database take the place of the lost one with this id, which a refused start names
    #[arg(long, value_name = "ID", requires = "database")]
    pub replace_database: Option<String>,
    /// A folder that all replicas have at this path, so that runs may use it. It can be given many times
    #[arg(long, value_name = "DIR", requires = "database", value_parser = parse_shared_path)]
    pub shared_path: Vec<PathBuf>,
    /// Keys that encrypt submitters' secrets, one a line. The first is for new ones [default: one made on the first start, in --data, or with --database under --state]
    #[arg(long, value_name = "FILE")]
    pub secrets_key_file: Option<PathBuf>,
    /// Replicas have replaced standbys. With --database it has no effect
    #[arg(long, hide = true, value_parser = parse_duration)]
    pub take_over_after: Option<Duration>,
    /// Build the repositories that this TOML file lists, and tell their forges. Changes count at once
    #[arg(long, value_name = "FILE")]
    pub pipelines: Option<PathBuf>,
    /// Where each run that ends is sent, in a POST
    #[arg(long, value_name = "URL", env = WEBHOOK_VARIABLE, hide_env_values = true, value_parser = parse_web_url)]
    pub webhook: Option<reqwest::Url>,
    /// What the webhook is told of, with commas between
    #[arg(long, value_name = "KINDS", value_delimiter = ',', default_value = "ending", requires = "webhook")]
    pub webhook_events: Vec<crate::queue::WebhookEvent>,
    /// A file that holds a bearer token for the webhook
    #[arg(long, value_name = "FILE", requires = "webhook")]
    pub webhook_token_file: Option<PathBuf>,

    /// Where the API and the page are served. Any address but loopback needs --tls-cert
    #[arg(long, value_name = "IP:PORT", default_value = &LOCAL_URL["http://".len()..], help_heading = "Access")]
    pub listen: SocketAddr,
    /// The URL at which people reach the service, for `run_url()` [default: the one that a run was submitted to]
    #[arg(long, value_name = "URL", value_parser = parse_web_url, help_heading = "Access")]
    pub public_url: Option<reqwest::Url>,
    /// That of `listen`, once it is bound.
    #[arg(skip)]
    pub own_url: String,
    /// The server's certificate chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key", help_heading = "Access")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert", help_heading = "Access")]
    pub tls_key: Option<PathBuf>,
    /// Tokens that may do everything, each as a line `TOKEN [NAME [TEAM]]`. Changes count at once [default: `token` in the data folder, made on the first start]
    #[arg(long, value_name = "FILE", help_heading = "Access")]
    pub token_file: Option<PathBuf>,
    /// Tokens that may look at every run and its logs, one a line
    #[arg(long, value_name = "FILE", help_heading = "Access")]
    pub read_token_file: Option<PathBuf>,
    /// Tokens that may only get /metrics, one a line
    #[arg(long, value_name = "FILE", help_heading = "Access")]
    pub metrics_token_file: Option<PathBuf>,

    /// The most runs at once, on all replicas together
    #[arg(long, value_name = "N", default_value_t = 64, help_heading = "Limits")]
    pub concurrency: u32,
    /// The most runs at once on this replica. With 0 it only answers requests
    #[arg(long, value_name = "N", requires = "database", help_heading = "Limits")]
    pub roots: Option<u32>,
    /// The most runs at once for one team, or without a name for each of the others. It can be given many times
    #[arg(long, value_name = "[TEAM=]N", value_parser = parse_team_limit, help_heading = "Limits")]
    pub team_concurrency: Vec<(Option<String>, u32)>,
    /// Once this many runs wait, more are refused, unless their team has less than an equal share of it
    #[arg(long, value_name = "N", default_value_t = 10_000, help_heading = "Limits")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub queue: u32,
    /// How many times a run is resumed after its root dies, before it fails
    #[arg(long, value_name = "N", default_value_t = 5, help_heading = "Limits")]
    pub resumes: u32,
    /// The most that a run may have for `--memory`
    #[arg(long, value_name = "SIZE", value_parser = parse_memory, help_heading = "Limits")]
    pub memory_max: Option<u64>,
    /// The most that a run may have for `--spool`
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = "Limits")]
    pub spool_max: Option<u64>,
    /// The most that may be uploaded with a run
    #[arg(long, value_name = "SIZE", default_value = "10GiB", value_parser = parse_size, help_heading = "Limits")]
    pub upload_max: u64,
    /// The most that each run keeps of what its commands print. Its `stderr` takes as much again
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = parse_log_limit, help_heading = "Limits")]
    pub log_limit: u64,
    /// How long a run is kept after it ends
    #[arg(long, value_name = "TIME", default_value = "168h", value_parser = parse_duration, help_heading = "Limits")]
    pub keep_for: Duration,
    /// The most ended runs that are kept
    #[arg(long, value_name = "N", default_value_t = 5_000_000, help_heading = "Limits")]
    pub keep_runs: u32,
    /// How long a run is kept instead, if its own folder has outputs that nobody has downloaded [default: until then]
    #[arg(long, value_name = "TIME", value_parser = parse_duration, help_heading = "Limits")]
    pub keep_unfetched_for: Option<Duration>,

    /// A running orchestrator for all runs, instead of engines on this machine
    #[arg(long, value_name = "URL", requires = "orchestrator_token_file", help_heading = "Engines")]
    pub orchestrator: Option<String>,
    /// A file that holds that orchestrator's token
    #[arg(long, value_name = "FILE", requires = "orchestrator", help_heading = "Engines")]
    pub orchestrator_token_file: Option<PathBuf>,
    /// Have the orchestrator start roots on its hosts that have --roots. Runs that need this machine's paths or secrets stay here
    #[arg(long, requires_all = ["orchestrator", "database"], help_heading = "Engines")]
    pub roots_on_hosts: bool,
    /// This machine's address, at which hosts, engines and other replicas reach it and its roots [default: 127.0.0.1, or the one that leads to --database]
    #[arg(long, value_name = "IP", help_heading = "Engines")]
    pub root_address: Option<IpAddr>,
    /// Where results and past durations are kept, for each team apart: a folder, or s3://BUCKET/PREFIX [default: `cache` in --data]
    #[arg(long, value_name = "DIR", value_parser = offshoot_run::cache::parse_place, help_heading = "Cache")]
    pub cache: Option<PathBuf>,
    /// The most that all teams' cached results may take. The oldest are removed
    #[arg(long, value_name = "SIZE", default_value = "10GiB", value_parser = parse_size, help_heading = "Cache")]
    pub cache_limit: u64,
    /// Runs neither read the cache nor write to it
    #[arg(long, help_heading = "Cache")]
    pub no_cache: bool,
    #[command(flatten)]
    pub releases: offshoot_orchestrator::Releases,
    #[command(flatten)]
    pub teams: crate::isolation::TeamOptions,
    #[command(flatten)]
    pub policy: crate::policy::Policy,
    #[command(flatten)]
    pub sign_in: crate::sign_in::SignInOptions,
    #[command(flatten, next_help_heading = "Local engines")]
    pub local: LocalOptions,
    #[command(flatten)]
    pub stock: offshoot_orchestrator::StockOptions,
}

impl ServeOptions {
    pub(crate) fn cache_place(&self) -> PathBuf {
        self.cache.clone().unwrap_or_else(|| self.data.join("cache"))
    }

    /// For where no request says how the service is reached.
    pub(crate) fn own_public_url(&self) -> String {
        self.public_url.as_ref().map_or_else(|| self.own_url.clone(), ToString::to_string)
    }

    pub fn takes_runs(&self) -> bool {
        self.concurrency > 0 && self.roots != Some(0)
    }

    /// The prefix under which replicas keep all that isn't in their database.
    pub(crate) fn shared_state(&self) -> Option<&str> {
        self.database.as_ref().and(self.state.as_deref())
    }

    pub(crate) fn root_address(&self) -> IpAddr {
        self.root_address.unwrap_or(Ipv4Addr::LOCALHOST.into())
    }

    pub(crate) fn concurrency_of(&self, team: &str) -> u32 {
        let given = |name| self.team_concurrency.iter().rfind(|(team, _)| team.as_deref() == name);
        given(Some(team)).or(given(None)).map_or(self.concurrency, |&(_, limit)| limit)
    }
}

fn parse_team_limit(text: &str) -> Result<(Option<String>, u32), &'static str> {
    let (team, limit) = text.rsplit_once('=').map_or((None, text), |(team, limit)| (Some(team.into()), limit));
    Ok((team, limit.parse().map_err(|_| "expected a number, or TEAM=NUMBER")?))
}

fn parse_web_url(text: &str) -> Result<reqwest::Url, &'static str> {
    let url = text.parse().ok().filter(|url: &reqwest::Url| ["http", "https"].contains(&url.scheme()));
    url.ok_or("expected an http:// or https:// URL")
}

fn parse_shared_path(text: &str) -> Result<PathBuf, &'static str> {
    Some(PathBuf::from(text))
        .filter(|path| path.is_absolute() && path.is_dir())
        .ok_or("expected a folder's absolute path")
}

fn parse_prefix(text: &str) -> Result<String, &'static str> {
    let prefix = text.trim_end_matches('/');
    offshoot_graph::Location::is_object(prefix.as_bytes()).then(|| prefix.into()).ok_or("expected s3://BUCKET/PREFIX")
}
