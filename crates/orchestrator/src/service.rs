//! The orchestrator as a service that many runs share.

use crate::backend::command::UserCommand;
use crate::backend::hosts::Hosts;
use crate::backend::kubernetes::{Kubernetes, KubernetesOptions};
use crate::backend::process::{LocalBackend, Processes};
use crate::backend::remote::Remote;
use crate::backend::{Backend, Report, Reports};
use crate::leadership::Mandate;
use crate::pace::{Pace, THREADS_FOR_ENGINES};
use crate::scheduler::Scheduler;
use crate::server::monitor::Monitor;
use crate::server::{Gate, Machines, Server};
use crate::tls::{self, DESK_NAME, DORMITORY_NAME, HOSTS_NAME, KEY_NAME, RUNS_NAME};
use crate::{Desk, Dormitory, LocalOptions, Usage};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

/// A TLS key comes from each token, and anybody can fetch its public half and guess at leisure.
const TOKEN_BYTES_MIN: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum BackendKind {
    /// Machines that join with `offshoot host`
    Hosts,
    /// Processes on this machine, for runs on this machine
    Local,
    /// One pod for each engine
    Kubernetes,
    /// A program of yours that starts, stops and lists engines
    Command,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ServiceOptions {
    /// Where runs and hosts connect. Other machines must use TLS, which needs no setting up
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    pub listen: SocketAddr,
    /// A file with the orchestrator's own key, which is made if it is missing. The URL that is printed holds its public
    /// half, and whoever uses that URL talks to no other
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// Be one of several orchestrators, of which one leads and the others stand by. Give each this same place, and the
    /// same key and tokens
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    pub leader_lease: Option<String>,
    /// Where engines run
    #[arg(long, value_enum, default_value = "hosts")]
    pub backend: BackendKind,
    /// How long engines are kept after their run's connection is lost
    #[arg(long, value_name = "TIME", value_parser = parse_period, default_value = "60s")]
    pub reap_after: Duration,
    #[command(flatten)]
    pub common: LocalOptions,
    #[command(flatten)]
    pub stock: StockOptions,
    /// Where warm and dormant engines reach the orchestrator [default: where the latest run did, or as their host does]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Serve /health, /metrics, /hosts and /demand here, over HTTP
    #[arg(long, value_name = "IP:PORT")]
    pub monitor: Option<SocketAddr>,
    /// What all but /health then need as a bearer token. Only a loopback address can do without one
    #[arg(skip)]
    pub monitor_token: Option<String>,
    /// It serves only the roots of one run service, so any of another version was started before an upgrade
    #[arg(skip)]
    pub is_embedded: bool,
    /// With `hosts`: hosts are started on demand, so a need that none so far could meet waits for the run's deadline
    #[arg(long)]
    pub autoscaled: bool,
    /// With `kubernetes` or `command`: engines accept no connections, and their streams are relayed where need be
    #[arg(long)]
    pub dial_out: bool,
    /// With `command`: the program, which is run as `PROGRAM start NAME`, `PROGRAM stop NAME` and `PROGRAM list`
    #[arg(long, value_name = "PROGRAM", required_if_eq("backend", "command"))]
    pub program: Option<PathBuf>,
    /// With `command`: how often to list the engines
    #[arg(long, value_name = "TIME", value_parser = parse_period, default_value = "10s")]
    pub list_every: Duration,
    #[command(flatten)]
    pub releases: crate::Releases,
    /// With `local`: the command that starts an engine [default: this program, with `engine`]
    #[arg(last = true, value_name = "COMMAND")]
    pub engine_command: Vec<String>,
    #[command(flatten)]
    pub kubernetes: KubernetesOptions,
}

#[derive(Clone, Debug, clap::Args)]
pub struct StockOptions {
    /// The most engine time to spend on started, unused engines, as a share of that in use. 0 turns it off
    #[arg(long, value_name = "SHARE", value_parser = parse_warm, default_value_t = 0.15)]
    pub warm: f64,
}

/// What an orchestrator has before it leads, and keeps when it stands by again.
pub(crate) struct Premises {
    options: ServiceOptions,
    token: String,
    host_token: String,
    key: Option<String>,
    listener: std::net::TcpListener,
    monitor: Option<std::net::TcpListener>,
}

impl Premises {
    pub fn open(options: ServiceOptions, token: String, host_token: String) -> io::Result<Self> {
        if token.len().min(host_token.len()) < TOKEN_BYTES_MIN {
            let advice =
                format!("a token needs at least {TOKEN_BYTES_MIN} characters: `openssl rand -hex 24` makes one");
            return Err(io::Error::other(advice));
        }
        if options.monitor.is_some_and(|address| !address.ip().is_loopback()) && options.monitor_token.is_none() {
            return Err(io::Error::other("a --monitor beyond loopback needs --monitor-token-file"));
        }
        match options.backend {
            BackendKind::Local if options.leader_lease.is_some() => {
                return Err(io::Error::other("`--backend local` can have no standby: its engines share its machine"));
            }
            // A standby's mistakes should show before it is needed.
            BackendKind::Kubernetes => drop(Kubernetes::new(&options.kubernetes, None)?),
            _ => {}
        }
        let listen = |address| {
            offshoot_os::listen(address)
                .and_then(TcpListener::into_std)
                .map_err(|error| io::Error::other(format!("cannot listen on {address}: {error}")))
        };
        let (listener, monitor) = (listen(options.listen)?, options.monitor.map(listen).transpose()?);
        let key = options.key_file.as_deref().map(own_key).transpose()?;
        Ok(Self { options, token, host_token, key, listener, monitor })
    }

    /// It holds the orchestrator's public key, if it has one of its own.
    pub fn url(&self) -> io::Result<String> {
        let key = self.key.as_deref().map(|key| tls::public_key(key, KEY_NAME)).transpose()?;
        Ok(format!("tls://{}{}", key.map(|key| key + "@").unwrap_or_default(), self.listener.local_addr()?))
    }

    /// The public halves of all that clients know it by.
    pub fn identity(&self) -> io::Result<String> {
        self.secrets().map(|(name, secret)| tls::public_key(secret, name)).collect()
    }

    fn secrets(&self) -> impl Iterator<Item = (&str, &str)> {
        let own = self.key.as_deref().map(|key| (KEY_NAME, key));
        [(RUNS_NAME, &*self.token), (HOSTS_NAME, &*self.host_token)].into_iter().chain(own)
    }

    /// For runs and hosts, and for the monitor, on the current runtime.
    fn listeners(&self) -> io::Result<(TcpListener, Option<TcpListener>)> {
        let share = |listener: &std::net::TcpListener| {
            let copy = listener.try_clone()?;
            copy.set_nonblocking(true).and_then(|()| TcpListener::from_std(copy))
        };
        Ok((share(&self.listener)?, self.monitor.as_ref().map(share).transpose()?))
    }

    /// Hangs up on runs and hosts, until the result is dropped.
    pub fn stand_by(&self) -> io::Result<JoinSet<()>> {
        let ((listener, monitor), mut tasks) = (self.listeners()?, JoinSet::new());
        monitor.map(|monitor| tasks.spawn(crate::server::monitor::serve_as_standby(monitor)));
        tasks.spawn(async move {
            loop {
                if listener.accept().await.is_err() {
                    tokio::time::sleep(crate::server::ACCEPT_PAUSE).await;
                }
            }
        });
        Ok(tasks)
    }
}

/// Serves until it is dropped. Its engines carry on, and its successor takes them over.
pub struct Service {
    address: SocketAddr,
    url: String,
    usage: watch::Receiver<Usage>,
    tasks: JoinSet<()>,
}

impl Service {
    /// Returns once the back end has said which engines exist. Runs must give `token`, and hosts `host_token`.
    pub async fn start(options: ServiceOptions, token: String, host_token: String) -> io::Result<Self> {
        Self::lead(&Premises::open(options, token, host_token)?, None).await
    }

    pub(crate) async fn lead(premises: &Premises, mandate: Option<Mandate>) -> io::Result<Self> {
        let (options, (listener, monitor)) = (premises.options.clone(), premises.listeners()?);
        let (token, host_token) = (premises.token.clone(), premises.host_token.clone());
        let desk = Desk::new(options.advertise.clone().unwrap_or_default())?;
        let lasting_secret = Vec::from_iter(premises.secrets().map(|(_, secret)| secret)).join("\n");
        let dormitory = Dormitory::with_tls(&lasting_secret, options.advertise.clone())?;
        let for_engines = [(DESK_NAME, &*desk.secret), (DORMITORY_NAME, &*lasting_secret)];
        let tls = Some(tls::acceptor(premises.secrets().chain(for_engines))?);
        let usage = watch::Sender::default();
        let mut service = Self {
            address: listener.local_addr()?,
            url: premises.url()?,
            usage: usage.subscribe(),
            tasks: JoinSet::new(),
        };
        let (sender, reports) = tokio::sync::mpsc::unbounded_channel();
        let opened = (!options.is_embedded).then(std::time::Instant::now);
        let mut gate = Gate { tls, token, hosts: None, desk: Some(desk.clone()), dormitory: dormitory.clone(), opened };
        let backend: Box<dyn Backend + Send> = match options.backend {
            BackendKind::Hosts => {
                Box::new(gate.hosts.insert((Hosts::new(sender, options.autoscaled), host_token)).0.clone())
            }
            BackendKind::Local => Box::new(service.local(&options, sender)?),
            BackendKind::Kubernetes => Box::new(service.kubernetes(&options, sender).await?),
            BackendKind::Command => Box::new(service.command(&options, sender).await?),
        };
        let mut scheduler = Scheduler::new(&options.common, backend);
        scheduler.dormitory = Some(dormitory);
        scheduler.reap_after = options.reap_after;
        scheduler.gathering_time = crate::backend::hosts::GATHERING_TIME;
        let mut stock = (options.stock.warm > 0.0).then_some((options.stock.warm, desk));
        if let Some((share, desk)) = stock.take_if(|_| options.advertise.is_some()) {
            scheduler.keep_stock(share, desk);
        }
        let mut server = Server::new(scheduler, options.backend == BackendKind::Local);
        server.images = match options.backend {
            BackendKind::Hosts | BackendKind::Local => crate::ImageUse::Commands,
            BackendKind::Kubernetes => crate::ImageUse::Engines,
            BackendKind::Command => crate::ImageUse::Opaque,
        };
        server.machines = match &gate.hosts {
            Some((hosts, _)) => Machines::Hosts(hosts.clone()),
            None if options.backend == BackendKind::Local => Machines::Own { capacity: options.common.capacity },
            None => Machines::Unknown,
        };
        (server.roaming_desk, server.usage, server.mandate) = (stock, usage, mandate);
        server.monitor = monitor.map(|listener| Monitor { listener, token: options.monitor_token });
        service.tasks.spawn(server.run(listener, reports, gate));
        Ok(service)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn usage(&self) -> Usage {
        self.usage.borrow().clone()
    }

    /// It holds the orchestrator's public key, if it has one of its own.
    pub fn url(&self) -> String {
        self.url.clone()
    }

    fn local(&mut self, options: &ServiceOptions, reports: Reports) -> io::Result<LocalBackend> {
        let owner = Some(format!("orchestrator at {}", self.address));
        let processes = Processes::new(
            options.engine_command.clone(),
            options.releases.clone(),
            options.common.scratch.clone(),
            owner,
            reports,
        )?;
        for (key, record) in processes.adopt() {
            processes.report(Report::Found { key, needs: record.needs });
        }
        let pace = Pace::new(THREADS_FOR_ENGINES);
        let (mut renewals, reporter) = (pace.renewals(), processes.clone());
        self.tasks.spawn(async move {
            while renewals.changed().await.is_ok() {
                reporter.report(Report::Room);
            }
        });
        Ok(LocalBackend(processes, Some(pace)))
    }

    async fn kubernetes(&mut self, options: &ServiceOptions, reports: Reports) -> io::Result<impl Backend + use<>> {
        let remote = Remote::new(Kubernetes::new(&options.kubernetes, engine_address(options))?, reports);
        let version = remote.list().await.map_err(|error| io::Error::other(format!("cannot list pods: {error}")))?;
        self.tasks.spawn(remote.clone().keep_watching(version));
        Ok(remote)
    }

    async fn command(&mut self, options: &ServiceOptions, reports: Reports) -> io::Result<impl Backend + use<>> {
        let program =
            options.program.clone().ok_or_else(|| io::Error::other("the command back end needs --program"))?;
        let scratch = options.common.scratch.clone().unwrap_or_else(offshoot_os::disk_temp_dir);
        let remote = Remote::new(UserCommand { program, scratch, listen: engine_address(options) }, reports);
        remote.list(options.list_every).await.map_err(io::Error::other)?;
        self.tasks.spawn(remote.clone().keep_listing(options.list_every));
        Ok(remote)
    }
}

fn own_key(path: &Path) -> io::Result<String> {
    let about = |error| io::Error::other(format!("cannot use the key in `{}`: {error}", path.display()));
    if !path.try_exists().map_err(about)? {
        let text = crate::transport::random_secret()? + "\n";
        offshoot_os::replace_private_file(&std::path::absolute(path)?, text.as_bytes()).map_err(about)?;
    }
    let text = std::fs::read_to_string(path).map_err(about)?;
    match text.trim_start_matches('\u{feff}').trim() {
        key if key.len() < TOKEN_BYTES_MIN => {
            Err(about(io::Error::other("it is too short: remove it to have one made")))
        }
        key => Ok(key.to_owned()),
    }
}

fn parse_warm(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=100.0).contains(share)).ok_or("expected a number from 0 to 100, as in 0.15")
}

fn parse_period(text: &str) -> Result<Duration, String> {
    let period = offshoot_lang::parse_duration(text)?;
    let sensible = (Duration::from_millis(100)..=Duration::from_secs(86_400)).contains(&period);
    sensible.then_some(period).ok_or_else(|| "expected a time from 100ms to 24h".to_owned())
}

/// A machine's address isn't known before it exists.
fn engine_address(options: &ServiceOptions) -> Option<IpAddr> {
    (!options.dial_out).then_some(Ipv4Addr::UNSPECIFIED.into())
}
