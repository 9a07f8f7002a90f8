//! Engines as processes on this machine.

use super::{Backend, Key, Launch, Placement, Report, Reports};
use crate::Ticket;
use crate::protocol::VERSION;
use offshoot_graph::Needs;
use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::process::Child;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

/// How long a released engine has to end by itself. It isn't sent SIGTERM, which would tell it to drain.
pub(crate) const GRACE: Duration = Duration::from_secs(6);
/// Threads that start processes or remove folders, however many engines there are.
const CHORES_AT_ONCE_MAX: usize = 4;
/// A killed engine's commands may write in its folder for a moment longer.
const REMOVE_ATTEMPTS_MAX: u32 = 5;
const REMOVE_PAUSE: Duration = Duration::from_millis(200);
/// In an engine's folder. It is the engine's standard output, so its lock lasts exactly as long as the engine.
const LOCK_FILE: &str = "engine.lock";
/// A younger folder may belong to an engine that is about to start.
const ABANDONED_AGE_MIN: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wish {
    Run,
    End,
    Kill,
}

/// Engines outlive this, so that stopping an orchestrator stops no run.
#[derive(Clone)]
pub(crate) struct Processes(Arc<Shared>);

struct Shared {
    command: Vec<String>,
    scratch: PathBuf,
    reports: Reports,
    running: Mutex<HashMap<Key, watch::Sender<Wish>>>,
    chores: Semaphore,
    sweep: Once,
}

/// What an engine is told about its place.
pub(crate) struct Setting {
    pub listen: Option<IpAddr>,
    pub env: Vec<(&'static str, String)>,
}

impl Processes {
    pub fn new(command: Vec<String>, scratch: Option<PathBuf>, reports: Reports) -> io::Result<Self> {
        Ok(Self(Arc::new(Shared {
            command,
            scratch: std::path::absolute(scratch.unwrap_or_else(offshoot_os::disk_temp_dir))?,
            reports,
            running: Mutex::default(),
            chores: Semaphore::new(CHORES_AT_ONCE_MAX),
            sweep: Once::new(),
        })))
    }

    pub fn launch(&self, launch: Launch, setting: Setting) {
        let (sender, wish) = watch::channel(Wish::Run);
        self.0.running.lock().unwrap().insert(launch.key, sender);
        tokio::spawn(self.clone().supervise(launch, setting, wish));
        self.0.sweep.call_once(|| {
            let scratch = self.0.scratch.clone();
            // Not on the runtime, whose shutdown would wait for it.
            _ = std::thread::Builder::new().spawn(move || sweep(&scratch));
        });
    }

    pub fn stop(&self, key: Key, at_once: bool) {
        match self.0.running.lock().unwrap().get(&key) {
            Some(wish) => _ = wish.send(if at_once { Wish::Kill } else { Wish::End }),
            None => self.report(Report::Gone { key }),
        }
    }

    fn report(&self, report: Report) {
        _ = self.0.reports.send(report);
    }

    async fn supervise(self, launch: Launch, setting: Setting, mut wish: watch::Receiver<Wish>) {
        let key = launch.key;
        // The timer's resolution would add a millisecond to a start with no delay.
        if !launch.delay.is_zero() {
            _ = timeout(launch.delay, wish.changed()).await;
        }
        if *wish.borrow() == Wish::Run {
            let folder = self.0.scratch.join(key.to_string());
            let ticket = Ticket {
                engine: key.engine,
                bootstrap: launch.bootstrap.to_vec(),
                scratch: folder.clone(),
                listen: setting.listen,
                version: Some(VERSION.to_owned()),
            };
            self.report(match self.run(ticket, setting.env, wish).await {
                Ok(reason) => Report::Exited { key, reason },
                Err(error) => Report::Unaccounted { key, reason: format!("cannot start an engine: {error}") },
            });
            self.remove(folder).await;
        }
        self.0.running.lock().unwrap().remove(&key);
        self.report(Report::Gone { key });
    }

    /// Says how the engine ended.
    async fn run(
        &self,
        ticket: Ticket,
        env: Vec<(&'static str, String)>,
        mut wish: watch::Receiver<Wish>,
    ) -> io::Result<String> {
        let line = ticket.to_line()?;
        let shared = self.0.clone();
        let mut child = self.chore(move || spawn(&shared.command, &ticket.scratch, env)).await?;
        let input = child.stdin.take();
        let life = async {
            if let Some(mut input) = input {
                // If the engine has died already, its status says more than this error.
                _ = input.write_all(&line).await;
            }
            child.wait().await
        };
        let patience = async {
            _ = wish.wait_for(|wish| *wish != Wish::Run).await;
            _ = timeout(GRACE, wish.wait_for(|wish| *wish == Wish::Kill)).await;
        };
        tokio::select! {
            status = life => return Ok(format!("its process ended ({})", status?)),
            () = patience => {}
        }
        // Only the engine: its guard must live to kill its commands.
        child.kill().await?;
        Ok("it was released".to_owned())
    }

    async fn remove(&self, folder: PathBuf) {
        for _ in 0..REMOVE_ATTEMPTS_MAX {
            let folder = folder.clone();
            match self.chore(move || remove_tree(&folder)).await {
                Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => sleep(REMOVE_PAUSE).await,
                _ => return,
            }
        }
    }

    async fn chore<T: Send + 'static>(&self, work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
        let _turn = self.0.chores.acquire().await;
        tokio::task::spawn_blocking(work).await?
    }
}

fn spawn(words: &[String], folder: &Path, env: Vec<(&'static str, String)>) -> io::Result<Child> {
    let about = |path: &Path, error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
    offshoot_os::create_private_dir(folder).map_err(|error| about(folder, error))?;
    let lock = File::create_new(folder.join(LOCK_FILE)).map_err(|error| about(folder, error))?;
    lock.lock()?;
    let words: Vec<OsString> = match words {
        [] => vec![std::env::current_exe()?.into(), "engine".into()],
        _ => words.iter().map(OsString::from).collect(),
    };
    let mut command = std::process::Command::new(&words[0]);
    command.args(&words[1..]).env_remove(Ticket::FILE_VARIABLE).envs(env).stdin(Stdio::piped()).stdout(lock);
    offshoot_os::own_process_group(&mut command);
    tokio::process::Command::from(command).spawn().map_err(|error| about(words[0].as_ref(), error))
}

/// Also removes the read-only folders that some build tools leave.
fn remove_tree(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
        outcome => return outcome,
    }
    let mut folders = vec![folder.to_owned()];
    while let Some(folder) = folders.pop() {
        offshoot_os::set_file_mode(&folder, 0o700)?;
        let entries = fs::read_dir(folder)?.flatten();
        folders.extend(
            entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())).map(|entry| entry.path()),
        );
    }
    fs::remove_dir_all(folder)
}

/// Removes the folders of engines that outlived their orchestrator and have since ended.
fn sweep(scratch: &Path) {
    for entry in fs::read_dir(scratch).into_iter().flatten().flatten() {
        let abandoned = || {
            Key::from_name(entry.file_name().to_str()?)?;
            entry.file_type().ok().filter(|kind| kind.is_dir())?;
            let path = entry.path().join(LOCK_FILE);
            let age =
                fs::symlink_metadata(&path).ok().filter(|lock| lock.is_file())?.modified().ok()?.elapsed().ok()?;
            (age >= ABANDONED_AGE_MIN).then(|| File::open(path).ok()?.try_lock().ok())?
        };
        if abandoned().is_some() {
            _ = remove_tree(&entry.path());
        }
    }
}

/// Grants any requirements.
pub(crate) struct LocalBackend(pub Processes);

impl Backend for LocalBackend {
    fn start(&mut self, launch: &Launch, _passed_over: &[Needs]) -> Placement {
        self.0.launch(launch.clone(), Setting { listen: Some(std::net::Ipv4Addr::LOCALHOST.into()), env: Vec::new() });
        Placement::Started
    }

    fn stop(&mut self, key: Key, at_once: bool) {
        self.0.stop(key, at_once);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Session;

    #[test]
    fn sweeps_only_old_unlocked_engine_folders() {
        let scratch = tempfile::tempdir().unwrap();
        let make = |name: String, age| {
            let folder = scratch.path().join(name);
            fs::create_dir(&folder).unwrap();
            let lock = File::create(folder.join(LOCK_FILE)).unwrap();
            lock.set_modified(std::time::SystemTime::now() - age).unwrap();
            (folder, lock)
        };
        let name = |engine| Key { session: Session(1), engine }.to_string();
        let old = 2 * ABANDONED_AGE_MIN;
        let folders = [make(name(1), old), make(name(2), old), make(name(3), Duration::ZERO), make("mine".into(), old)];
        folders[1].1.lock().unwrap();
        sweep(scratch.path());
        assert_eq!(folders.map(|(folder, _)| folder.exists()), [false, true, true, true]);
    }
}
