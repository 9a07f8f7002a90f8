//! A run's root process: starting it, finding it again, and waiting for its end.

use super::rows::Row;
use super::{Queue, seal};
use crate::folder::RunFolder;
use crate::model::Submission;
use crate::options::{DATABASE_VARIABLE, WEBHOOK_VARIABLE};
use crate::{Error, Result, ServeOptions, TOKEN_VARIABLE, reports};
use offshoot_core::Outcome;
use offshoot_engine::reporting::Report;
use offshoot_run::Briefing;
use offshoot_run::residence::has_begun;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

/// The lock of a root that is no child is tried after pauses that double from the first to the second of these.
const RECHECK_MIN: Duration = Duration::from_millis(10);
const RECHECK_MAX: Duration = Duration::from_millis(500);

/// What a new root is for.
pub enum StartMode {
    /// No root of this run has ever been started.
    Begin,
    /// Resume the run if anything of it was saved, and otherwise begin it.
    CarryOn,
    /// Something of it is known to be saved.
    Resume,
    /// Run only `finally`, and end like this.
    WindUp(Outcome),
}

#[cfg_attr(windows, expect(clippy::large_enum_variant, reason = "nearly every root is a child"))]
pub enum Root {
    Child(tokio::process::Child),
    /// An earlier service started it.
    Found {
        lock: File,
        pid: Option<u32>,
    },
}

impl Root {
    pub fn find(folder: &RunFolder) -> Result<Option<Self>> {
        // On NFS, only a file that is open for writing can be locked.
        let lock = match File::options().append(true).open(folder.root_lock()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other.map_err(Error::cannot("open the root's lock"))?,
        };
        let pid = fs::read_to_string(folder.root_pid()).ok().and_then(|text| text.parse().ok());
        let is_live = is_held(&lock).map_err(Error::cannot("try the root's lock"))?;
        Ok(is_live.then_some(Self::Found { lock, pid }))
    }

    pub fn start(
        queue: &Queue,
        row: &Row,
        submission: Option<Submission>,
        mode: StartMode,
        program: &Path,
    ) -> Result<Self> {
        let run = &row.run;
        let (folder, state) = (queue.folder(&run.id), Path::new(&run.state));
        offshoot_os::create_private_dir(&folder.local_state).map_err(Error::cannot_write("make the run's folder"))?;
        let lock = File::options().read(true).append(true).create(true).open(folder.root_lock());
        let lock = lock.map_err(Error::cannot_write("open the root's lock"))?;
        lock.try_lock().map_err(Error::cannot("lock the run's folder"))?;
        if queue.is_shared() {
            folder.note_term(&row.term)?;
        }

        let mut command = Command::new(program);
        let secrets = submission.as_ref().map(|submission| submission.secrets.clone()).unwrap_or_default();
        let ServeOptions { memory_max, spool_max, .. } = queue.options;
        let mut briefing =
            Briefing { secrets, term: row.term_in_store(), memory_max, spool_max, ..Briefing::default() };
        briefing.is_in_group = run.group.is_some();
        briefing.confinement = queue.options.teams.confinement_of(&run.team);
        // A state in object storage is named after the run that began it.
        let first_id = state
            .file_name()
            .filter(|_| briefing.term.is_some())
            .map_or(run.id.as_str().into(), |name| name.to_string_lossy());
        briefing.own_directory = Some((RunFolder::in_service(Path::new(""), &first_id).work(), folder.work()));
        let is_saved = || offshoot_storage::recorded_run(state).map_err(Error::cannot("read the run's state"));
        reports::before_root(&folder, &run.state, matches!(mode, StartMode::Begin) && submission.is_some())?;
        briefing.outbox = reports::is_url(&run.state).then(|| folder.path.clone());
        if let Some(prefix) = queue.options.shared_state().filter(|_| queue.is_shared()) {
            let is_covered = run.state.rsplit_once('/').is_some_and(|(folder, _)| folder == prefix);
            briefing.bulletin = is_covered.then(|| super::replicas::bulletin_path(queue));
        }
        let was_accepted_as_movable = queue.is_shared() && !row.has_home && submission.is_some();
        briefing.shared_paths = was_accepted_as_movable.then(|| queue.options.shared_path.clone());
        let is_new = match mode {
            StartMode::Begin => true,
            StartMode::Resume => false,
            StartMode::CarryOn => {
                submission.is_some() && !row.has_run && !has_begun(&folder.local_state) && is_saved()?.is_none()
            }
            StartMode::WindUp(outcome) => {
                briefing.ended = Some(outcome);
                false
            }
        };
        if let Some(submission) = submission.as_ref().filter(|it| it.directory.is_none()) {
            briefing.has_own_directory = true;
            let is_movable = || match offshoot_run::Record::read(state) {
                Ok(record) => Ok(record.is_some_and(|record| record.is_movable)),
                Err(error) => Err(Error::Failed(error.to_string())),
            };
            if !folder.work().exists()
                && (is_new || was_accepted_as_movable || briefing.outbox.is_some() && is_movable()?)
            {
                match submission.parts().next().is_none() {
                    true => fs::create_dir(folder.work()).map_err(Error::cannot_write("make the run's own folder"))?,
                    false => queue.uploads.unpack(row, submission, &folder.work())?,
                }
            }
        }
        match submission {
            Some(submission) if is_new => {
                // A root that died at once may have left names that a new run refuses.
                offshoot_run::folder::remove_run(&folder.local_state);
                let (program, directory) =
                    lay_out(&folder, &submission).map_err(Error::cannot_write("save the program"))?;
                command
                    .current_dir(directory)
                    .args(["run", "--state"])
                    .arg(state)
                    .args(submission.given_options()?.words());
                (briefing.arguments, briefing.edition) = (submission.arguments(), Some(row.edition));
                briefing.umask = submission.umask;
                command.args(queue.options_for_first_root(run, &submission));
                let seal = seal::path(&queue.options.data, &run.id);
                briefing.may_have_begun = briefing.term.is_none()
                    && (is_copied_since(queue, run.submitted_at)
                        || run.submitted_at < queue.opened_at && seal::is_a_copy(&seal));
                briefing.queue_seal = seal.exists().then_some(seal);
                add_service_options(&mut command, queue, row, &folder).arg(program)
            }
            _ => {
                command.current_dir(&folder.path).arg("resume");
                command.args(row.again.iter().chain(&folder.take_again()?).map(|name| format!("--again={name}")));
                add_service_options(&mut command, queue, row, &folder).arg(state)
            }
        };
        briefing.write(&folder.briefing()).map_err(Error::cannot_write("brief the root"))?;
        let stdout =
            if briefing.outbox.is_some() { Report::Stdout.url(&run.state).into() } else { folder.file(Report::Stdout) };
        command.env(offshoot_storage::OWN_STDOUT_VARIABLE, stdout);
        let action = format!("start the root in `{}`", command.get_current_dir().unwrap_or(&folder.path).display());
        spawn(command, &folder, lock).map(Self::Child).map_err(Error::cannot_write(action))
    }

    /// Says how it ended. Cancelling this loses nothing.
    pub async fn wait(&mut self) -> String {
        match self {
            Self::Child(child) => {
                child.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string())
            }
            Self::Found { lock, .. } => {
                let mut pause = RECHECK_MIN;
                while is_held(lock).unwrap_or(true) {
                    tokio::time::sleep(pause).await;
                    pause = RECHECK_MAX.min(pause * 2);
                }
                "it ended without a result".into()
            }
        }
    }

    /// `None` once it has ended, and if the service that started it died before noting its id.
    pub fn pid(&self) -> Option<u32> {
        match self {
            Self::Child(child) => child.id(),
            Self::Found { lock, pid, .. } => pid.filter(|_| is_held(lock).unwrap_or(false)),
        }
    }
}

/// Whether the data folder was made after this Unix time. No copy can keep the time at which its lock was born.
fn is_copied_since(queue: &Queue, seconds: f64) -> bool {
    let born = queue.options.data.join("lock").metadata().and_then(|lock| lock.created()).ok();
    born.and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok())
        .is_some_and(|born| born.as_secs_f64() > seconds)
}

/// An error says nothing about the root.
fn is_held(lock: &File) -> io::Result<bool> {
    match lock.try_lock() {
        // Closing wouldn't free it at once, since another root that is being started has a copy of every open file.
        Ok(()) => lock.unlock().map(|()| false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Gives the program's path and the working directory. Nothing is synced: the database has the files, and the root
/// keeps its own copy.
fn lay_out(folder: &RunFolder, submission: &Submission) -> io::Result<(PathBuf, PathBuf)> {
    let programs = folder.path.join("program");
    for (name, text) in &submission.files {
        let path = programs.join(name);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(path, text)?;
    }
    Ok((programs.join(&submission.program), submission.directory.clone().map_or_else(|| folder.work(), PathBuf::from)))
}

/// They are given on every start, since they may have changed. What follows them is never read as an option.
fn add_service_options<'a>(command: &'a mut Command, queue: &Queue, row: &Row, folder: &RunFolder) -> &'a mut Command {
    command.arg("--briefing").arg(folder.briefing()).arg("--events").arg(folder.file(Report::Events));
    command.arg("--orchestrator").arg(&queue.engines.url).arg("--token-file").arg(&queue.engines.token_file);
    command.arg("--cache").arg(queue.options.cache.clone().unwrap_or_else(|| queue.options.data.join("cache")));
    command.args(queue.options.no_cache.then_some("--no-cache"));
    command.env(offshoot_orchestrator::protocol::TEAM_VARIABLE, &row.run.team);
    command.env(offshoot_orchestrator::protocol::PRIORITY_VARIABLE, row.run.priority.to_string());
    command.arg("--cache-limit").arg(format!("{}B", queue.options.cache_limit));
    command.arg("--log-limit").arg(format!("{}B", queue.options.log_limit));
    command.arg("--listen").arg(queue.options.root_address().to_string()).arg("--")
}

fn spawn(mut command: Command, folder: &RunFolder, lock: File) -> io::Result<tokio::process::Child> {
    let output = |file| File::options().append(true).create(true).open(folder.file(file));
    command.stdin(lock).stdout(output(Report::Stdout)?).stderr(output(Report::Stderr)?);
    offshoot_os::sync_dir(&folder.path)?;
    command.env(offshoot_run::folder::LOCAL_STATE_VARIABLE, &folder.local_state);
    command.env_remove(TOKEN_VARIABLE).env_remove(WEBHOOK_VARIABLE).env_remove(DATABASE_VARIABLE);
    offshoot_os::own_process_group(&mut command);
    // Emptied first, so that it never names an earlier root.
    let mut pid_file = File::create(folder.root_pid())?;
    let child = tokio::process::Command::from(command).spawn()?;
    _ = child.id().map(|pid| io::Write::write_all(&mut pid_file, pid.to_string().as_bytes()));
    Ok(child)
}
