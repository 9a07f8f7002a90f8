//! The agent that offers a machine to an orchestrator.

use crate::backend::hosts::{FromHost, HOST_PING_PERIOD, HOST_SILENCE_MAX, Join, Offer, ToHost};
use crate::backend::process::{Place, Processes};
use crate::backend::{Key, Launch, Report, folder};
use crate::dialer::Dialer;
use crate::pace::{Pace, THREADS_FOR_ENGINES, THREADS_FOR_ROOTS};
use crate::protocol::{PROTOCOL, VERSION, Welcome};
use crate::roots::{RootKeeper, RootOffer};
use crate::survey::{Survey, Surveyor};
use crate::tls::HOSTS_NAME;
use crate::transport::{self, Reader, STEP_TIME_MAX, Writer, within};
use offshoot_graph::{Lack, Needs};
use offshoot_lang::parse_size;
use offshoot_os::supervise::{PASS_ENV_VARIABLE, own_cores, prepare_cgroups, remove_abandoned_cgroups};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// An engine's default memory limit.
const MEMORY_PER_ENGINE: u64 = 256 << 20;
/// After a shortage no engine starts for this long, so that work with nowhere else to go doesn't spend its attempts at once.
const SHORTAGE_PAUSE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct HostOptions {
    /// The orchestrator to join, as in tls://KEY@HOST:7400
    #[arg(value_name = "URL")]
    pub url: String,
    /// What to call this machine [default: its host name]
    #[arg(long)]
    pub name: Option<String>,
    /// What programs can ask for by `tags`
    #[arg(long, value_name = "TAG,...", value_delimiter = ',', value_parser = trimmed)]
    pub tags: Vec<String>,
    /// What programs can ask for by `os` [default: linux, macos or windows]
    #[arg(long)]
    pub os: Option<String>,
    /// What programs can ask for by `arch` [default: its own, such as amd64 or arm64]
    #[arg(long)]
    pub arch: Option<String>,
    /// The cores that engines may reserve [default: all that its cgroup allows]
    #[arg(long, value_name = "N")]
    pub cpus: Option<u64>,
    /// The memory that engines may reserve [default: all that its cgroup allows]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub memory: Option<u64>,
    /// The scratch space that engines may reserve [default: what is free]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub disk: Option<u64>,
    /// The GPUs to hand out, as CUDA_VISIBLE_DEVICES names them, such as 0,1
    #[arg(long, value_name = "DEVICE,...", value_delimiter = ',', value_parser = trimmed)]
    pub gpu_devices: Vec<String>,
    /// How long this machine has left after SIGTERM. Commands work on until only their run's --grace is left
    #[arg(long, value_name = "TIME", value_parser = offshoot_lang::parse_duration)]
    pub notice: Option<Duration>,
    /// More variables of this environment that commands inherit
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = variable_name, env = PASS_ENV_VARIABLE)]
    pub pass_env: Vec<String>,
    /// The most engines at once [default: one for each 256 MiB of memory]
    #[arg(long, value_name = "N")]
    pub engines: Option<u64>,
    /// Also run this many roots of services that have --roots-on-hosts. They use this process's keys for the bucket
    #[arg(long, value_name = "N", requires = "scratch", conflicts_with = "dial_out")]
    pub roots: Option<u32>,
    #[arg(skip)]
    pub root_keeper: Option<Arc<dyn RootKeeper>>,
    /// Where engines accept connections [default: the address that reaches the orchestrator]
    #[arg(long, value_name = "IP")]
    pub listen: Option<IpAddr>,
    /// Engines accept no connections, as behind a NAT. Their streams are relayed where need be
    #[arg(long, conflicts_with = "listen")]
    pub dial_out: bool,
    /// Where engines get their folders, on a real disk [default: /var/tmp]
    #[arg(long, value_name = "DIR", env = "OFFSHOOT_SCRATCH")]
    pub scratch: Option<PathBuf>,
    #[command(flatten)]
    pub releases: crate::Releases,
    #[command(flatten)]
    pub isolation: crate::IsolationOptions,
    /// The command that starts an engine [default: this program, with `engine`]
    #[arg(last = true, value_name = "COMMAND")]
    pub engine_command: Vec<String>,
}

fn trimmed(item: &str) -> Result<String, Infallible> {
    Ok(item.trim().to_owned())
}

fn variable_name(item: &str) -> Result<String, &'static str> {
    match item.trim() {
        name if name.contains(['=', '*', ' ']) => Err("give whole names with commas between, and no values"),
        name => Ok(name.to_owned()),
    }
}

/// How a host leaves. Either way it takes no more engines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// Its engines and roots end their work.
    Finish,
    /// Its engines move it elsewhere. Its roots can't, and carry on without an agent.
    Drain,
}

pub type Departures = mpsc::UnboundedReceiver<Departure>;

/// Serves the orchestrator, and rejoins it whenever it can, until it is told to leave. Then it returns when its engines
/// are gone. It fails if the options are wrong, or if the orchestrator denies it the first time.
pub async fn run_host(options: HostOptions, token: String, mut departures: Departures) -> io::Result<()> {
    let dialer = Dialer::new(&options.url, &token, HOSTS_NAME)?;
    let mut agent = Agent::new(options, token, &dialer)?;
    let (mut welcomed, mut failures) = (false, 0u32);
    while !agent.is_done() {
        let join = agent.join_message();
        let attempt = async {
            if welcomed || failures > 0 {
                transport::pause_before_reconnecting(failures).await;
            }
            within(STEP_TIME_MAX, greet(&dialer, join)).await
        };
        let outcome = tokio::select! {
            outcome = attempt => outcome,
            Some(departure) = departures.recv() => {
                agent.leave(departure);
                continue;
            }
        };
        match outcome {
            Ok((reader, writer, address, welcome)) => {
                log!("joined {}", transport::without_key(&agent.options.url));
                (welcomed, failures, agent.address) = (true, 0, dialer.address().to_owned());
                if let Err(error) = agent.exchange(reader, writer, (address, welcome), &mut departures).await {
                    log!("lost the orchestrator, and will keep trying: {error}");
                }
                continue;
            }
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && !welcomed => return Err(error),
            Err(error) if failures == 0 => log!("cannot join {}, and will keep trying: {error}", agent.options.url),
            Err(_) => {}
        }
        failures = failures.saturating_add(1);
        while let Ok(report) = agent.reports.try_recv() {
            agent.note(&report);
        }
        while agent.roots.try_join_next().is_some() {}
    }
    Ok(())
}

async fn greet(dialer: &Dialer, join: Join) -> io::Result<(Reader, Writer, IpAddr, Welcome)> {
    let (mut reader, mut writer, address) = dialer.dial().await?;
    writer.send(&[join]).await?;
    let welcome = reader.welcome().await?;
    Ok((reader, writer, address, welcome))
}

struct Agent {
    options: HostOptions,
    /// The orchestrator's, as `HOST:PORT`.
    address: String,
    /// With its standbys'.
    all_addresses: String,
    join: Join,
    processes: Processes,
    reports: mpsc::UnboundedReceiver<Report>,
    /// Each with its GPUs.
    engines: BTreeMap<Key, (Needs, Vec<String>)>,
    /// Of the engines that this agent started.
    cores: BTreeMap<Key, Vec<usize>>,
    survey: watch::Receiver<Survey>,
    roots: JoinSet<()>,
    leaving: bool,
    is_drained: bool,
    starts_from: Instant,
    engine_pace: Pace,
    root_pace: Pace,
}

impl Agent {
    fn new(mut options: HostOptions, token: String, dialer: &Dialer) -> io::Result<Self> {
        let name = options.name.clone().unwrap_or_else(offshoot_os::host_name);
        remove_abandoned_cgroups();
        let lacking = prepare_cgroups().join(", ");
        if !lacking.is_empty() {
            log!(
                "commands here aren't held to limits on: {lacking}. That takes Linux, and a cgroup that is delegated to this host"
            );
        }
        let (sender, reports) = mpsc::unbounded_channel();
        let owner = Some(format!("host {name} of {}", transport::without_key(&options.url)));
        let processes = Processes::new(
            options.engine_command.clone(),
            options.releases.clone(),
            options.scratch.clone(),
            owner,
            sender,
        )?;
        let scratch = processes.scratch();
        let free_disk = offshoot_os::create_private_dir(scratch).and_then(|()| offshoot_os::free_disk_bytes(scratch));
        let free_disk =
            free_disk.map_err(|error| io::Error::other(format!("cannot use {}: {error}", scratch.display())))?;
        options.gpu_devices.sort();
        options.gpu_devices.dedup();
        options.gpu_devices.retain(|device| !device.is_empty());
        let disk = options.disk.unwrap_or(free_disk);
        let memory = options.memory.unwrap_or_else(offshoot_os::usable_memory_bytes);
        let amounts = [
            options.engines.unwrap_or((memory / MEMORY_PER_ENGINE).max(1)),
            options.cpus.unwrap_or(std::thread::available_parallelism()?.get() as u64),
            memory,
            disk,
            options.gpu_devices.len() as u64,
        ];
        let os = options.os.clone().unwrap_or_else(|| std::env::consts::OS.to_owned());
        let arch = options.arch.as_deref().map_or_else(offshoot_graph::own_architecture, offshoot_graph::architecture);
        let has_own_disks = offshoot_os::supervise::may_mount_own_disks();
        let offer = Offer { name, tags: options.tags.clone(), os, arch, amounts, has_own_disks };
        let join = Join {
            version: VERSION.to_owned(),
            protocol: PROTOCOL,
            releases: Vec::new(),
            token,
            agent: transport::random()?,
            offer,
            engines: Vec::new(),
            gpu_users: Vec::new(),
            unoffered_bytes: free_disk.saturating_sub(disk),
            orphans: true,
            others: Vec::new(),
        };
        let engines =
            processes.adopt().into_iter().map(|(key, record)| (key, (record.needs, record.devices))).collect();
        let (gpu_devices, is_disk_given) = (options.gpu_devices.clone(), options.disk.is_some());
        Ok(Self {
            survey: Surveyor { processes: processes.clone(), gpu_devices, is_disk_given }.start(disk),
            roots: options.root_keeper.clone().into_iter().flat_map(RootKeeper::adopt).collect(),
            is_drained: false,
            options,
            address: dialer.address().to_owned(),
            all_addresses: dialer.addresses(),
            join,
            processes,
            reports,
            engines,
            cores: BTreeMap::new(),
            leaving: false,
            starts_from: Instant::now(),
            engine_pace: Pace::new(THREADS_FOR_ENGINES),
            root_pace: Pace::new(THREADS_FOR_ROOTS),
        })
    }

    /// For the orchestrator, which is to go by the same.
    fn take_survey(&mut self) -> Survey {
        let survey = self.survey.borrow_and_update().clone();
        self.join.offer.set_disk(survey.disk);
        survey
    }

    fn join_message(&mut self) -> Join {
        Join {
            others: self.take_survey().others,
            engines: self.engines.iter().map(|(&key, (needs, _))| (key, needs.clone())).collect(),
            gpu_users: self.options.gpu_devices.iter().map(|device| self.gpu_users(device)).collect(),
            releases: self.options.releases.versions(),
            ..self.join.clone()
        }
    }

    fn leave(&mut self, departure: Departure) {
        let is_drain = departure == Departure::Drain;
        log!("leaving once {} engines have {}", self.engines.len(), if is_drain { "drained" } else { "finished" });
        (self.leaving, self.is_drained) = (true, self.is_drained || is_drain);
        if is_drain {
            self.processes.drain();
        }
    }

    fn is_done(&self) -> bool {
        self.leaving && self.engines.is_empty() && (self.is_drained || self.roots.is_empty())
    }

    /// `tickets` is how many have come on this connection.
    fn root_offer(&self, tickets: u64) -> Option<FromHost> {
        let (places, isolates) = (u64::from(self.options.roots?), self.options.isolation.isolate);
        let tickets_max = (tickets + places).saturating_sub(self.roots.len() as u64);
        let paced_tickets_max = Some(tickets + self.root_pace.left());
        Some(FromHost::Roots(RootOffer { places, tickets_max, isolates, paced_tickets_max }))
    }

    fn note(&mut self, report: &Report) {
        match report {
            Report::Gone { key } => _ = (self.engines.remove(key), self.cores.remove(key)),
            Report::Exited { reason, .. } if Lack::is_given_in(reason) => {
                self.starts_from = Instant::now() + SHORTAGE_PAUSE
            }
            _ => {}
        }
    }

    async fn exchange(
        &mut self,
        mut reader: Reader,
        mut writer: Writer,
        (address, Welcome { paces, surveys, .. }): (IpAddr, Welcome),
        departures: &mut Departures,
    ) -> io::Result<()> {
        let listen = (!self.options.dial_out).then(|| self.options.listen.unwrap_or(address));
        let mut pings = tokio::time::interval(HOST_PING_PERIOD);
        let mut heard = Instant::now();
        if self.leaving {
            writer.send(&[FromHost::Leaving]).await?;
        }
        let (mut root_tickets, mut launches) = (0, 0);
        let [mut engine_renewals, mut root_renewals] = [&self.engine_pace, &self.root_pace].map(Pace::renewals);
        engine_renewals.mark_changed();
        writer.send(self.root_offer(root_tickets).as_slice()).await?;
        while !self.is_done() {
            tokio::select! {
                biased;
                _ = pings.tick() => writer.send(&[FromHost::Ping]).await?,
                Some(departure) = departures.recv() => {
                    self.leave(departure);
                    writer.send(&[FromHost::Leaving]).await?;
                }
                Some(report) = self.reports.recv() => {
                    self.note(&report);
                    writer.send(&[FromHost::Report(report)]).await?;
                }
                Some(_) = self.roots.join_next() => writer.send(self.root_offer(root_tickets).as_slice()).await?,
                Ok(()) = engine_renewals.changed(), if paces => {
                    writer.send(&[FromHost::LaunchesMax(launches + self.engine_pace.left())]).await?;
                }
                Ok(()) = self.survey.changed(), if surveys => writer.send(&[FromHost::Survey(self.take_survey())]).await?,
                Ok(()) = root_renewals.changed() => writer.send(self.root_offer(root_tickets).as_slice()).await?,
                order = reader.receive() => {
                    heard = Instant::now();
                    match order? {
                        ToHost::Launch(launch) => {
                            launches += 1;
                            self.engine_pace.take(1);
                            self.launch(*launch, listen);
                        }
                        ToHost::LaunchRoot(ticket) => {
                            root_tickets += 1;
                            self.root_pace.take(1);
                            if let Some((keeper, listen)) = self.options.root_keeper.clone().zip(listen) {
                                self.roots.spawn(keeper.keep(ticket, listen));
                            }
                        }
                        ToHost::Stop { key, grace } => {
                            if !self.engines.contains_key(&key) {
                                self.processes.adopt_among(|other| *other == key);
                            }
                            self.processes.stop(key, grace);
                        }
                        ToHost::Orphan { key, engine } => self.processes.orphan(key, engine),
                        ToHost::Pong => {}
                    }
                }
                () = sleep_until(heard + HOST_SILENCE_MAX) => return Err(transport::silence(HOST_SILENCE_MAX)),
            }
        }
        Ok(())
    }

    /// None, unless this host offers exactly the cores that it has, and knows who has each.
    fn free_cores(&self, wanted: usize) -> Vec<usize> {
        let mut cores = own_cores();
        let is_known =
            self.engines.iter().all(|(key, (needs, _))| needs.cpus.is_none() || self.cores.contains_key(key))
                && self.survey.borrow().others.iter().all(|(_, needs)| needs.cpus.is_none());
        if cores.is_empty() || cores.len() as u64 != self.join.offer.amounts[1] || !is_known {
            return Vec::new();
        }
        // Hosts that share a machine shouldn't all begin with the same core.
        let first = std::process::id() as usize % cores.len();
        cores.rotate_left(first);
        cores.retain(|core| self.cores.values().all(|taken| !taken.contains(core)));
        cores.get(..wanted).unwrap_or_default().to_vec()
    }

    /// The GPUs that engines of another agent hold, such as one that is finishing.
    fn gpus_held_by_others(&self) -> Vec<String> {
        let others = folder::living(self.processes.scratch(), |key| !self.engines.contains_key(key));
        others.flat_map(|(_, record)| record.devices).collect()
    }

    fn gpu_users(&self, device: &String) -> Vec<Key> {
        self.engines.iter().filter(|(_, (_, own))| own.contains(device)).map(|(&key, _)| key).collect()
    }

    /// The device that it is to share, or up to `wanted` unused ones. The orchestrator chooses who shares, since it
    /// must know what is left of each.
    fn gpus_for(&self, launch: &Launch, wanted: usize) -> Vec<String> {
        let (devices, taken_max) = match launch.gpu_sharers.iter().find_map(|key| self.engines.get(key)) {
            Some((_, shared)) => (shared, Needs::WHOLE_GPU - launch.needs.gpu_share()),
            None => (&self.options.gpu_devices, 0),
        };
        let taken = |device| self.gpu_users(device).iter().map(|key| self.engines[key].0.gpu_share()).sum::<u64>();
        let held = if wanted > 0 { self.gpus_held_by_others() } else { Vec::new() };
        devices
            .iter()
            .filter(|&device| taken(device) <= taken_max && !held.contains(device))
            .take(wanted)
            .cloned()
            .collect()
    }

    fn launch(&mut self, mut launch: Launch, listen: Option<IpAddr>) {
        launch.desk.iter_mut().for_each(|pass| pass.address.clone_from(&self.address));
        launch.badge.iter_mut().for_each(|badge| badge.address.clone_from(&self.all_addresses));
        let (key, wanted) = (launch.key, self.join.offer.gpus_for(&launch.needs) as usize);
        let devices = self.gpus_for(&launch, wanted);
        if self.leaving || devices.len() < wanted {
            self.processes.report(Report::Unaccounted {
                key,
                reason: format!("host {:?} can't take it now", self.join.offer.name),
            });
            return self.processes.report(Report::Gone { key });
        }
        let cores = self.free_cores(launch.needs.cpus.unwrap_or_default() as usize);
        self.cores.insert(key, cores.clone());
        self.engines.insert(key, (launch.needs.clone(), devices.clone()));
        launch.delay = launch.delay.max(self.starts_from.saturating_duration_since(Instant::now()));
        // On a host that hands GPUs out, an engine that asked for none must see none.
        let devices = (!self.options.gpu_devices.is_empty()).then_some(devices);
        self.processes.launch(
            launch,
            Place {
                listen,
                devices,
                pass_env: self.options.pass_env.clone(),
                host_name: Some(self.join.offer.name.clone()),
                notice: self.options.notice,
                exposed: self.options.isolation.exposed(),
                cores,
            },
        );
    }
}
