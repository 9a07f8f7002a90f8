//! The guard process: one thread that starts commands, and sees to it that all they started is gone when they are over.

use super::leftovers::{Leftovers, Verdict};
use super::protocol::{Launch, Report, Request, decode, encode};
use offshoot_os::supervise::{EngineLine, PipeEnd, ProcessTrees};
use offshoot_os::{now, os_string_from_bytes, path_from_bytes};
use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

/// Waits don't count a suspend and the lease does, so the clock is read at least this often.
const LEASE_CHECK_PERIOD: Duration = Duration::from_millis(100);
/// How often a tree that is ending is looked at, besides whenever a child exits.
const SWEEP_PERIOD: Duration = Duration::from_millis(20);
const LAST_SWEEP_PERIOD: Duration = Duration::from_millis(1);
/// A process that is stuck in the kernel, or belongs to another user, may outlast SIGKILL.
const KILL_PATIENCE: Duration = Duration::from_secs(3);
const KILLED_STATUS: i64 = 128 + 9;

/// Serves the engine that started this process, and exits once that engine is gone.
pub fn guard_main() -> ! {
    match serve() {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
            eprintln!("The guard, which only an engine can start, has stopped: {error}");
            std::process::exit(1)
        }
        _ => std::process::exit(0),
    }
}

fn serve() -> io::Result<()> {
    let line = EngineLine::accept()?;
    offshoot_os::raise_open_file_limit()?;
    let mut server = Server { line, trees: ProcessTrees::new()?, commands: HashMap::new(), lease: None, folder: None };
    let reason = loop {
        if let Err(error) = server.step() {
            break error;
        }
    };
    server.clean_up();
    Err(reason)
}

struct Server {
    line: EngineLine,
    trees: ProcessTrees,
    commands: HashMap<u64, Running>,
    lease: Option<Duration>,
    folder: Option<PathBuf>,
}

#[derive(Default)]
struct Running {
    input_writers: Vec<Option<PipeEnd>>,
    /// The identities of the pipes that the engine gave it.
    pipes: Vec<u64>,
    grace: Duration,
    /// That of its own process, once that has exited.
    status: Option<i64>,
    /// From then until `kill_at` is set.
    leftovers: Option<Leftovers>,
    cut_off: Option<String>,
    /// Set once it is ending: when whatever is left of it gets SIGKILL.
    kill_at: Option<Duration>,
    lost: bool,
}

impl Running {
    fn is_ending(&self) -> bool {
        self.status.is_some() || self.kill_at.is_some()
    }
}

impl Server {
    fn step(&mut self) -> io::Result<()> {
        for message in self.line.wait(self.longest_wait())? {
            self.handle(decode(&message.bytes)?, message.ends);
        }
        if self.lease_is_over() {
            self.lose_all();
        }
        self.sweep();
        Ok(())
    }

    fn longest_wait(&self) -> Option<Duration> {
        let lease = self.lease.map(|until| until.saturating_sub(now()).min(LEASE_CHECK_PERIOD));
        let waits =
            self.commands.values().filter_map(|command| if command.is_ending() { Some(SWEEP_PERIOD) } else { lease });
        waits.min()
    }

    fn lease_is_over(&self) -> bool {
        self.lease.is_some_and(|until| now() >= until)
    }

    fn handle(&mut self, request: Request, ends: Vec<PipeEnd>) {
        match request {
            Request::Folder(path) => self.folder = Some(path_from_bytes(&path)),
            Request::Lease { until } => self.lease = Some(until),
            Request::Start { tag, .. } if self.lease_is_over() => self.report(tag, Report::Lost),
            Request::Start { tag, launch } => {
                let report = match self.start(tag, launch, ends) {
                    Ok(pid) => Report::Started { pid },
                    Err(error) => Report::NotStarted { os_error: error.raw_os_error(), message: error.to_string() },
                };
                self.report(tag, report);
            }
            Request::EndInput { tag, writer } => {
                self.commands.get_mut(&tag).and_then(|command| command.input_writers.get_mut(writer)?.take());
            }
            Request::Stop { tag } => {
                if let Some(command) = self.commands.get_mut(&tag).filter(|command| command.kill_at.is_none()) {
                    command.kill_at = Some(now().saturating_add(command.grace));
                    self.trees.survey();
                    self.trees.terminate(tag);
                }
            }
        }
    }

    fn start(&mut self, tag: u64, launch: Launch, ends: Vec<PipeEnd>) -> io::Result<u32> {
        let pipes = ends.iter().map(PipeEnd::identity).collect();
        let mut ends = ends.into_iter();
        let mut next_end = || ends.next().ok_or(io::ErrorKind::InvalidInput);
        let mut command = Command::new(os_string_from_bytes(&launch.program));
        command
            .args(launch.arguments.iter().map(|argument| os_string_from_bytes(argument)))
            .env_clear()
            .envs(launch.env.iter().map(|(name, value)| (os_string_from_bytes(name), os_string_from_bytes(value))))
            .current_dir(path_from_bytes(&launch.folder))
            .stdin(Some(next_end()?).filter(|_| launch.has_stdin).map_or_else(Stdio::null, Stdio::from))
            .stdout(next_end()?)
            .stderr(next_end()?);
        let pid = self.trees.spawn(tag, command)?;
        let input_writers = ends.map(Some).collect();
        self.commands.insert(tag, Running { input_writers, pipes, grace: launch.grace, ..Running::default() });
        Ok(pid)
    }

    /// With no grace: the lease is the promise that nothing here writes any more.
    fn lose_all(&mut self) {
        let now = now();
        for command in self.commands.values_mut() {
            command.lost |= command.status.is_none() || command.kill_at.is_none();
            command.kill_at = Some(command.kill_at.unwrap_or(now).min(now));
        }
    }

    /// Notes exits, kills what is due, and reports the commands of which nothing is left.
    fn sweep(&mut self) {
        let now = now();
        for (tag, status) in self.trees.reap() {
            if let Some(command) = self.commands.get_mut(&tag) {
                command.status = Some(status);
                command.leftovers = Some(Leftovers::new(now, command.grace));
            }
        }
        if !self.commands.values().any(Running::is_ending) {
            return;
        }
        self.trees.survey();
        self.judge_leftovers(now);
        let ending: Vec<_> = self.commands.iter().filter_map(|(&tag, command)| Some((tag, command.kill_at?))).collect();
        // A process that has shed its tag could be any command's, so it goes with the last.
        let all_due = ending.len() == self.commands.len() && ending.iter().all(|&(_, kill_at)| kill_at <= now);
        let strays_remain = all_due && self.trees.kill_strays();
        for (tag, kill_at) in ending {
            let gone = self.trees.is_gone(tag);
            if !gone && kill_at <= now {
                self.trees.kill(tag);
            }
            if (gone && !strays_remain) || now.saturating_sub(kill_at) > KILL_PATIENCE {
                self.finish(tag);
            }
        }
    }

    /// Those of a command that is being stopped keep their grace: a shell dies at once, and its program still cleans up.
    fn judge_leftovers(&mut self, now: Duration) {
        for (&tag, command) in self.commands.iter_mut().filter(|(_, command)| command.kill_at.is_none()) {
            let Some(leftovers) = &mut command.leftovers else { continue };
            match leftovers.judge(now, &self.trees.survivors(tag, &command.pipes)) {
                Verdict::Wait(daemons) => daemons.into_iter().for_each(|pid| _ = offshoot_os::kill_process(pid)),
                Verdict::Over => command.kill_at = Some(now),
                Verdict::CutOff(program) => (command.kill_at, command.cut_off) = (Some(now), Some(program)),
            }
        }
    }

    fn finish(&mut self, tag: u64) {
        self.trees.forget(tag);
        match self.commands.remove(&tag) {
            Some(Running { lost: false, status, cut_off, .. }) => {
                self.report(tag, Report::Exited { status: status.unwrap_or(KILLED_STATUS), cut_off });
            }
            _ => self.report(tag, Report::Lost),
        }
    }

    fn report(&mut self, tag: u64, report: Report) {
        self.line.send(&encode(&(tag, report)));
    }

    fn clean_up(&mut self) {
        self.lose_all();
        self.sweep();
        while !self.commands.is_empty() {
            std::thread::sleep(LAST_SWEEP_PERIOD);
            self.sweep();
        }
        self.trees.survey();
        self.trees.kill_strays();
        if let Some(folder) = &self.folder {
            // Nobody is left to tell.
            offshoot_filetree::remove_tree(folder).ok();
        }
    }
}
