//! Engines as processes on this machine.

use super::folder::{self, Orphan, Record};
use super::{Backend, Key, Launch, Placement, Report, Reports, VERSION_VARIABLE, Wish};
use crate::{HOST_TOKEN_VARIABLE, Releases, TOKEN_VARIABLE, Ticket};
use offshoot_fleet::EngineId;
use offshoot_graph::{Lack, Needs};
use offshoot_os::supervise::{CORES_VARIABLE, PASS_ENV_VARIABLE, SURVIVOR_VARIABLE};
use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::process::Child;
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

/// Threads that start processes or remove folders, however many engines there are.
const CHORES_AT_ONCE_MAX: usize = 4;
/// A killed engine's commands may write in its folder for a moment longer.
const REMOVE_ATTEMPTS_MAX: u32 = 5;
const REMOVE_PAUSE: Duration = Duration::from_millis(200);
/// An engine that was taken over isn't this process's child, so its end has to be looked for.
const ORPHAN_POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long a dead engine's guard gets to kill its commands. A wrapper's other children may hold the lock for ever.
const GUARD_PATIENCE: Duration = Duration::from_secs(10);
/// The same for one that was killed, whose place is wanted.
const KILLED_GUARD_PATIENCE: Duration = Duration::from_millis(500);
const GUARD_POLL_PERIOD: Duration = Duration::from_millis(5);

/// Engines outlive this, so that stopping an orchestrator or a host's agent stops no run.
#[derive(Clone)]
pub(crate) struct Processes(Arc<Shared>);

struct Shared {
    command: Vec<String>,
    releases: Releases,
    scratch: PathBuf,
    /// The name under which a successor can take the engines over.
    owner: Option<String>,
    reports: Reports,
    running: Mutex<HashMap<Key, Running>>,
    chores: Semaphore,
    sweep: Once,
}

struct Running {
    wish: watch::Sender<Wish>,
    /// While the process exists.
    pid: Option<u32>,
}

/// What an engine is told about its place.
pub(crate) struct Place {
    pub listen: Option<IpAddr>,
    /// Its GPUs. None leaves it those of this process.
    pub devices: Option<Vec<String>>,
    /// More variables that its commands inherit.
    pub pass_env: Vec<String>,
    /// For its commands alone. With none, they use any.
    pub cores: Vec<usize>,
    /// If it is on a host, so that other machines could take its work.
    pub host_name: Option<String>,
    /// How long its machine has left after a drain begins.
    pub notice: Option<Duration>,
    /// As in its [`Ticket`].
    pub exposed: Option<Vec<PathBuf>>,
}

impl Processes {
    pub fn new(
        command: Vec<String>,
        releases: Releases,
        scratch: Option<PathBuf>,
        owner: Option<String>,
        reports: Reports,
    ) -> io::Result<Self> {
        releases.keep_own()?;
        Ok(Self(Arc::new(Shared {
            command,
            releases,
            scratch: std::path::absolute(scratch.unwrap_or_else(offshoot_os::disk_temp_dir))?,
            owner,
            reports,
            running: Mutex::default(),
            chores: Semaphore::new(CHORES_AT_ONCE_MAX),
            sweep: Once::new(),
        })))
    }

    pub fn scratch(&self) -> &Path {
        &self.0.scratch
    }

    pub fn launch(&self, launch: Launch, place: Place) {
        let (this, key, mut wish) = (self.clone(), launch.key, self.track(launch.key, None));
        tokio::spawn(async move {
            if Wish::outlasts(&mut wish, launch.delay).await {
                this.report(match this.run(launch, place, wish).await {
                    Ok(exited) => exited,
                    Err(error) => Report::Unaccounted { key, reason: format!("cannot start an engine: {error}") },
                });
                this.remove_folder(key).await;
            } else {
                this.report(Report::Exited {
                    key,
                    reason: "it was never started".into(),
                    survivor: None,
                    is_quiet: true,
                });
            }
            this.forget(key);
        });
        self.sweep();
    }

    fn sweep(&self) {
        self.0.sweep.call_once(|| {
            let scratch = self.0.scratch.clone();
            // Not on the runtime, whose shutdown would wait for it.
            _ = std::thread::Builder::new().spawn(move || folder::sweep(&scratch));
        });
    }

    /// Takes over the engines that a dead process with the same owner's name left running.
    pub fn adopt(&self) -> Vec<(Key, Record)> {
        self.adopt_among(|_| true)
    }

    pub fn adopt_among(&self, among: impl Fn(&Key) -> bool) -> Vec<(Key, Record)> {
        let orphans = self.0.owner.iter().flat_map(|owner| folder::orphans(&self.0.scratch, owner, &among));
        let adopt = |orphan: Orphan| {
            let found = (orphan.key, orphan.record.clone());
            let wish = self.track(orphan.key, Some(orphan.record.pid));
            tokio::spawn(self.clone().watch_orphan(orphan, wish));
            found
        };
        let adopted = orphans.map(adopt).collect();
        self.sweep();
        adopted
    }

    /// The living engines of other processes with the same owner's name. It blocks.
    pub fn of_namesakes(&self) -> Vec<(Key, Record)> {
        let is_foreign = |key: &Key| !self.0.running.lock().unwrap().contains_key(key);
        let mut found = Vec::from_iter(folder::living(&self.0.scratch, is_foreign));
        found.retain(|(_, record)| self.0.owner.as_ref() == Some(&record.owner));
        found.sort_by_key(|(key, _)| *key);
        found
    }

    pub fn stop(&self, key: Key, grace: Duration) {
        match self.0.running.lock().unwrap().get(&key) {
            Some(running) => running.wish.send_modify(|wish| *wish = Wish::to_stop(grace).max(*wish)),
            None => self.report(Report::Gone { key }),
        }
    }

    /// As [`Backend::orphan`].
    pub fn orphan(&self, key: Key, engine: EngineId) {
        match self.0.running.lock().unwrap().get(&key) {
            Some(Running { pid: None, wish }) => _ = wish.send(Wish::Kill),
            Some(_) => {
                let (this, shared) = (self.clone(), self.0.clone());
                // One that has yet to sign looks for the mark when it has.
                let tell = move || {
                    File::create_new(Ticket::orphan_mark(&shared.folder(key), engine))?;
                    shared.engine_pid(key).map_or(Ok(()), offshoot_os::nudge_process)
                };
                tokio::spawn(async move { this.chore(tell).await });
            }
            None => {}
        }
    }

    /// Asks each engine to move its work elsewhere, and starts no more.
    pub fn drain(&self) {
        for (&key, running) in self.0.running.lock().unwrap().iter() {
            match running.pid {
                Some(pid) => _ = offshoot_os::terminate_process(self.0.engine_pid(key).unwrap_or(pid)),
                None => _ = running.wish.send(Wish::Kill),
            }
        }
    }

    pub fn report(&self, report: Report) {
        _ = self.0.reports.send(report);
    }

    /// Unless it `is_engine`, what has ended may be only a script that started one elsewhere.
    fn exited(&self, key: Key, reason: String, is_engine: bool) -> Report {
        let folder = self.0.folder(key);
        let (is_vacant, survivor) = (!folder::is_occupied(&folder), folder::survivor(&folder));
        Report::Exited { key, reason, is_quiet: is_engine && is_vacant && survivor.is_none(), survivor }
    }

    fn track(&self, key: Key, pid: Option<u32>) -> watch::Receiver<Wish> {
        let (wish, receiver) = watch::channel(Wish::Run);
        self.0.running.lock().unwrap().insert(key, Running { wish, pid });
        receiver
    }

    fn set_pid(&self, key: Key, pid: Option<u32>) {
        self.0.running.lock().unwrap().entry(key).and_modify(|running| running.pid = pid);
    }

    fn forget(&self, key: Key) {
        self.0.running.lock().unwrap().remove(&key);
        self.report(Report::Gone { key });
    }

    /// Says how the engine ended.
    async fn run(&self, launch: Launch, place: Place, mut wish: watch::Receiver<Wish>) -> io::Result<Report> {
        let (key, shared, is_on_host) = (launch.key, self.0.clone(), place.host_name.is_some());
        let line = Ticket {
            exposed: place.exposed.clone(),
            disk: launch.needs.disk.filter(|_| launch.has_own_disk),
            host_name: place.host_name.clone(),
            ..launch.ticket(shared.folder(key), place.listen)
        }
        .to_line()?;
        let (mut child, _supervised) = self.chore(move || shared.spawn(launch, place)).await?;
        self.set_pid(key, child.id());
        // It outlives `life`, or an engine that is about to be killed would complain of an empty ticket.
        let mut input = child.stdin.take();
        let life = async {
            if let Some(input) = &mut input {
                // If the engine has died already, its status says more than this error.
                _ = input.write_all(&line).await;
            }
            input = None;
            child.wait().await
        };
        let (patience, is_engine) = tokio::select! {
            status = life => (if status?.success() { Duration::ZERO } else { GUARD_PATIENCE }, true),
            // Only the engine is killed: its guard must live to kill its commands.
            () = Wish::time_up(&mut wish) => {
                let has_signed = self.0.engine_pid(key).map(offshoot_os::kill_process).is_some();
                _ = child.start_kill();
                (KILLED_GUARD_PATIENCE, has_signed || self.0.command.is_empty())
            }
        };
        self.set_pid(key, None);
        if !patience.is_zero() {
            _ = tokio::time::timeout(patience, self.outwait_guard(key)).await;
        }
        let status = child.wait().await?;
        let lack = status.code().and_then(Lack::from_exit_code).filter(|_| is_on_host);
        let reason = lack.map_or_else(|| format!("its process ended ({status})"), |lack| lack.reason().to_owned());
        Ok(self.exited(key, reason, is_engine))
    }

    /// A run takes an engine's end to mean that its commands are gone, and starts them again.
    async fn outwait_guard(&self, key: Key) {
        while folder::is_occupied(&self.0.folder(key)) {
            sleep(GUARD_POLL_PERIOD).await;
        }
    }

    async fn watch_orphan(self, orphan: Orphan, mut wish: watch::Receiver<Wish>) {
        let ended = || async {
            while orphan.is_alive() {
                sleep(ORPHAN_POLL_PERIOD).await;
            }
        };
        tokio::select! {
            () = ended() => {}
            () = Wish::time_up(&mut wish) => if orphan.is_alive() {
                _ = self.0.engine_pid(orphan.key).map(offshoot_os::kill_process);
                _ = offshoot_os::kill_process(orphan.record.pid);
            },
        }
        self.set_pid(orphan.key, None);
        ended().await;
        self.report(self.exited(orphan.key, "its process ended".to_owned(), true));
        self.remove_folder(orphan.key).await;
        self.forget(orphan.key);
    }

    async fn remove_folder(&self, key: Key) {
        for _ in 0..REMOVE_ATTEMPTS_MAX {
            let folder = self.0.folder(key);
            match self.chore(move || offshoot_filetree::remove_tree(&folder)).await {
                Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => sleep(REMOVE_PAUSE).await,
                _ => return,
            }
        }
    }

    pub async fn chore<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let _permit = self.0.chores.acquire().await;
        tokio::task::spawn_blocking(work).await?
    }
}

impl Shared {
    fn folder(&self, key: Key) -> PathBuf {
        self.scratch.join(key.to_string())
    }

    /// It differs from the spawned process's if that is a script which runs the engine as its child.
    fn engine_pid(&self, key: Key) -> Option<u32> {
        offshoot_os::signer(&self.folder(key).join(Ticket::SIGNATURE_FILE))
    }

    fn spawn(&self, Launch { key, needs, version, .. }: Launch, place: Place) -> io::Result<(Child, Option<File>)> {
        let Place { notice, devices, pass_env, host_name, cores, .. } = place;
        let about =
            |path: &Path, error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        let folder = self.folder(key);
        let lock = folder::create(&folder).map_err(|error| about(&folder, error))?;
        let supervised = self.owner.as_ref().and_then(|_| folder::supervise(&folder).ok());
        let own = offshoot_os::follow_program(std::env::current_exe()?);
        let program = self.releases.other(&version).unwrap_or(own);
        let words: Vec<OsString> = match &self.command[..] {
            [] => vec![program.into(), "engine".into()],
            words => words.iter().map(OsString::from).collect(),
        };
        let mut command = std::process::Command::new(&words[0]);
        command.args(&words[1..]).stdin(Stdio::piped()).stdout(lock);
        command.envs((!self.command.is_empty()).then_some((VERSION_VARIABLE, version)));
        command.env_remove(Ticket::FILE_VARIABLE).env_remove(TOKEN_VARIABLE).env_remove(HOST_TOKEN_VARIABLE);
        command.envs(devices.as_ref().map(|devices| ("CUDA_VISIBLE_DEVICES", devices.join(","))));
        command.envs((!pass_env.is_empty()).then(|| (PASS_ENV_VARIABLE, pass_env.join(","))));
        command.envs(host_name.map(|_| (Lack::MOVES_VARIABLE, "1")));
        command.envs(notice.map(|notice| (Ticket::NOTICE_VARIABLE, notice.as_millis().to_string())));
        let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
        command.envs((!cores.is_empty()).then_some((CORES_VARIABLE, cores)));
        command.env(SURVIVOR_VARIABLE, folder.join(folder::SURVIVOR_FILE));
        offshoot_os::own_process_group(&mut command);
        let child = tokio::process::Command::from(command).spawn().map_err(|error| about(words[0].as_ref(), error))?;
        // Without its record the engine runs just as well, but can't be taken over.
        if let (Some(supervised), Some(owner), Some(pid)) = (&supervised, &self.owner, child.id()) {
            _ = folder::record(supervised, owner, pid, needs, devices.unwrap_or_default());
        }
        Ok((child, supervised))
    }
}

/// Grants any requirements but another processor, for which a build here would give the wrong files.
pub(crate) struct LocalBackend(pub Processes, pub Option<crate::pace::Pace>);

impl Backend for LocalBackend {
    fn start(&mut self, launch: &Launch, _passed_over: &[Needs]) -> Placement {
        let own = offshoot_graph::own_architecture();
        if let Some(arch) = launch.needs.arch.as_ref().filter(|arch| **arch != own) {
            let reason = format!("this machine is {own}: name an --orchestrator that has {arch} machines");
            return Placement::Refused { reason, permanent: true };
        }
        if !self.0.0.releases.has(&launch.version) {
            let (run, own) = (&launch.version, crate::protocol::VERSION);
            let reason =
                format!("the run is Offshoot {run}, but the orchestrator is Offshoot {own}, and --releases lacks it");
            return Placement::Refused { reason, permanent: true };
        }
        if self.1.as_ref().is_some_and(|pace| pace.left() == 0) {
            return Placement::Busy { reason: "the orchestrator's machine is short of processor time".into() };
        }
        self.1.iter().for_each(|pace| pace.take(1));
        self.0.launch(
            launch.clone(),
            Place {
                listen: Some(Ipv4Addr::LOCALHOST.into()),
                devices: None,
                pass_env: Vec::new(),
                host_name: None,
                notice: None,
                exposed: None,
                cores: Vec::new(),
            },
        );
        Placement::Started
    }

    fn stop(&mut self, key: Key, grace: Duration) {
        self.0.stop(key, grace);
    }

    fn orphan(&mut self, key: Key, engine: EngineId) {
        self.0.orphan(key, engine);
    }
}
