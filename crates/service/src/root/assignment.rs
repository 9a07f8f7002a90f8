//! What a root is to do, and how it is started for that on a service's machine or on a host.

use super::Root;
use crate::folder::RunFolder;
use crate::model::Submission;
use crate::options::{DATABASE_VARIABLE, WEBHOOK_VARIABLE};
use crate::queue::Uploads;
use crate::{Error, Result, TOKEN_VARIABLE, reports, reuse};
use offshoot_custody::StartMode;
use offshoot_engine::reporting::Report;
use offshoot_graph::{Confinement, Release};
use offshoot_os::supervise::PASS_ENV_VARIABLE;
use offshoot_run::Briefing;
use offshoot_run::residence::has_begun;
use offshoot_run::term::Term;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

/// All that is the same on any machine.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub id: String,
    pub state: String,
    pub team: String,
    pub priority: i32,
    pub is_in_group: bool,
    pub place: Option<offshoot_run::group::Place>,
    /// `None` for a run that was taken over from another service.
    pub submission: Option<Submission>,
    pub mode: StartMode,
    pub edition: Release,
    pub has_run: bool,
    pub again: Vec<String>,
    /// As in a [`Briefing`].
    pub request: Option<u64>,
    #[serde(default)]
    pub submitted_at: Option<f64>,
    #[serde(default)]
    pub root_name: Option<u64>,
    #[serde(default)]
    pub exited_roots: Vec<u64>,
    #[serde(default)]
    pub silences: Vec<offshoot_custody::Silence>,
    pub kept_turn: Option<offshoot_run::KeptTurn>,
    /// If the state is in object storage.
    pub term: Option<Term>,
    /// The service's `--state`.
    pub prefix: Option<String>,
    pub has_replicas: bool,
    pub was_accepted_as_movable: bool,
    pub confinement: Option<Confinement>,
    pub allowed_secrets: Option<Vec<String>>,
    /// As in a [`Briefing`]. They open nothing of any other run.
    #[serde(default)]
    pub secret_keys: Vec<offshoot_run::secret_history::Key>,
    #[serde(default)]
    pub identity_url: Option<String>,
    #[serde(default)]
    pub forbids_commands: bool,
    /// The service's `--run-limit`s.
    #[serde(default)]
    pub limits: Vec<(String, String)>,
    pub memory_max: Option<u64>,
    pub spool_max: Option<u64>,
    pub cache: Option<PathBuf>,
    pub no_cache: bool,
    pub cache_limit: u64,
    pub log_limit: u64,
}

/// All that depends on the machine.
pub struct Site<'a> {
    pub folder: RunFolder,
    pub program: &'a Path,
    /// That program's version.
    pub release: &'a str,
    pub uploads: &'a Uploads,
    pub orchestrator: &'a str,
    pub token_file: &'a Path,
    pub listen: IpAddr,
    pub default_cache: PathBuf,
    pub host_scratch: Option<PathBuf>,
    /// A host's `--pass-env`.
    pub pass_env: &'a [String],
    /// The machine's GPUs are only for the engines that ask for them.
    pub hides_gpus: bool,
    /// Of the runs under the service's `--state`.
    pub bulletin: Option<PathBuf>,
    pub shared_paths: &'a [PathBuf],
    /// As in a [`Briefing`].
    pub may_have_begun: bool,
}

impl Assignment {
    /// It blocks.
    pub fn start(&self, site: &Site<'_>) -> Result<Root> {
        let folder = &site.folder;
        offshoot_os::create_private_dir(&folder.local_state).map_err(Error::cannot_write("make the run's folder"))?;
        let lock = File::options().read(true).append(true).create(true).open(folder.root_lock());
        let lock = lock.map_err(Error::cannot_write("open the root's lock"))?;
        lock.try_lock().map_err(Error::cannot("lock the run's folder"))?;
        self.term.iter().filter(|_| self.has_replicas).try_for_each(|term| folder.note_term(&term.name))?;

        let is_first = matches!(self.mode, StartMode::Begin) && self.submission.is_some();
        reports::before_root(folder, &self.state, is_first)?;
        let is_new = self.is_new(folder)?;
        self.make_own_folder(site, is_new)?;
        let (mut command, mut briefing) = (Command::new(site.program), self.briefing(site));
        match &self.submission {
            Some(submission) if is_new && !submission.encrypted_parameters.is_empty() => {
                return Err(Error::Invalid(crate::queue::lost_key("parameters")));
            }
            Some(submission) if is_new => {
                // A root that died at once may have left names that a new run refuses.
                offshoot_run::folder::remove_run(&folder.local_state);
                let (program, directory) =
                    lay_out(folder, submission).map_err(Error::cannot_write("save the program"))?;
                command.current_dir(directory).args(["run", "--state", &self.state]);
                command.args(submission.given_options()?.words()).args(self.options_for_first_root(submission, folder));
                (briefing.arguments, briefing.edition) = (submission.arguments(), Some(self.edition));
                (briefing.umask, briefing.locale) = (submission.umask, submission.origin.locale.clone());
                (briefing.id, briefing.may_have_begun) = (Some(self.id.clone()), site.may_have_begun);
                briefing.submitted_at = self.submitted_at;
                briefing.again = self.again.clone();
                self.add_service_options(&mut command, site).arg(program)
            }
            _ => {
                command.current_dir(&folder.path).arg("resume").args(self.options_for_limits()?);
                command.args(self.again.iter().chain(&folder.take_again()?).map(|name| format!("--again={name}")));
                self.add_service_options(&mut command, site).arg(&self.state)
            }
        };
        // A run that an earlier release accepted may get a root of that release. 0.3.0 reads only a plain briefing.
        let (key, is_own_release) =
            (crate::tokens::new_token()?, site.release == offshoot_orchestrator::protocol::VERSION);
        if is_own_release || self.edition >= Release::V0_4 {
            briefing.encrypt_secrets(&key, &mut command);
        }
        if is_own_release {
            briefing.secret_keys = self.secret_keys.clone();
            briefing.encrypt_rest(&key, &mut command);
        }
        briefing.write(&folder.briefing()).map_err(Error::cannot_write("brief the root"))?;
        let stdout = if briefing.outbox.is_some() {
            Report::Stdout.url(&self.state).into()
        } else {
            folder.file(Report::Stdout)
        };
        command.env(offshoot_storage::OWN_STDOUT_VARIABLE, stdout);
        let action = format!("start the root in `{}`", command.get_current_dir().unwrap_or(&folder.path).display());
        spawn(command, folder, lock, !self.was_accepted_as_movable)
            .inspect_err(|_| _ = fs::remove_file(folder.briefing()))
            .map_err(Error::cannot_write(action))
    }

    fn is_new(&self, folder: &RunFolder) -> Result<bool> {
        let saved =
            || offshoot_storage::recorded_run(self.state.as_ref()).map_err(Error::cannot("read the run's state"));
        Ok(match self.mode {
            StartMode::Begin => true,
            StartMode::Resume | StartMode::WindUp(_) => false,
            StartMode::CarryOn => {
                self.submission.is_some() && !self.has_run && !has_begun(&folder.local_state) && saved()?.is_none()
            }
        })
    }

    fn make_own_folder(&self, site: &Site<'_>, is_new: bool) -> Result {
        let Some(submission) = self.submission.as_ref().filter(|it| it.directory.is_none()) else { return Ok(()) };
        let is_movable = || match offshoot_run::Record::read(self.state.as_ref()) {
            Ok(record) => Ok(record.is_some_and(|record| record.is_movable)),
            Err(error) => Err(Error::Failed(error.to_string())),
        };
        let work = site.folder.work();
        if work.exists() || !(is_new || self.was_accepted_as_movable || self.term.is_some() && is_movable()?) {
            return Ok(());
        }
        match submission.parts().next() {
            None => fs::create_dir(work).map_err(Error::cannot_write("make the run's own folder")),
            Some(_) => site.uploads.unpack(self.edition, &self.team, submission, &work),
        }
    }

    fn briefing(&self, Site { folder, bulletin, shared_paths, host_scratch, .. }: &Site<'_>) -> Briefing {
        // A state in object storage is named after the run that began it.
        let (prefix, first_id) = self.state.rsplit_once('/').filter(|_| self.term.is_some()).unzip();
        let own_directory = RunFolder::at(first_id.unwrap_or(&self.id).into()).work();
        Briefing {
            secrets: self.submission.as_ref().map(|submission| submission.secrets.clone()).unwrap_or_default(),
            ended: if let StartMode::WindUp(outcome) = &self.mode { Some(outcome.clone()) } else { None },
            request: self.request,
            root_name: self.root_name,
            exited_roots: self.exited_roots.clone(),
            silences: self.silences.clone(),
            kept_turn: self.kept_turn.clone(),
            term: self.term.clone(),
            own_directory: Some((own_directory, folder.work())),
            has_own_directory: self.submission.as_ref().is_some_and(|submission| submission.directory.is_none()),
            outbox: self.term.is_some().then(|| folder.path.clone()),
            lock: (!self.has_replicas).then(|| folder.root_lock()),
            is_in_group: self.is_in_group,
            place: self.place.clone(),
            host_scratch: host_scratch.clone(),
            bulletin: bulletin.clone().filter(|_| prefix == self.prefix.as_deref()),
            shared_paths: self.was_accepted_as_movable.then(|| shared_paths.to_vec()),
            identity_url: self.identity_url.clone(),
            forbids_commands: self.forbids_commands,
            memory_max: self.memory_max,
            spool_max: self.spool_max,
            confinement: self.confinement.clone(),
            allowed_secrets: self.allowed_secrets.clone(),
            ..Briefing::default()
        }
    }

    fn options_for_first_root(&self, submission: &Submission, folder: &RunFolder) -> Vec<OsString> {
        let service = submission.service_url.as_deref().unwrap_or_default().trim_end_matches('/');
        let mut words = vec![format!("--url={service}/#run={}", self.id).into()];
        // The earlier run may have expired since, or never have begun.
        let reused = submission.reuse.as_ref().and_then(|id| match &self.prefix {
            Some(prefix) => reuse::fetch(&format!("{prefix}/{id}"), folder)
                .inspect_err(|error| log!("run {} goes on without reusing run {id}: {error}", self.id))
                .ok(),
            None => Some(folder.beside(id).local_state),
        });
        if let Some(state) = reused.filter(|state| offshoot_storage::recorded_run(state).is_ok_and(|it| it.is_some())) {
            words.extend(["--reuse".into(), state.into()]);
        }
        words
    }

    /// A resumed run has its own options, which may be from before a limit, or from elsewhere.
    fn options_for_limits(&self) -> Result<Vec<String>> {
        if self.limits.is_empty() {
            return Ok(Vec::new());
        }
        let state = Path::new(&self.state);
        let stored = offshoot_run::Record::read(state).and_then(|it| it.map(|it| it.latest_options(state)).transpose());
        let Some(stored) = stored.map_err(Error::cannot("read the run's options"))? else { return Ok(Vec::new()) };
        let mut words = Vec::new();
        for (name, limit) in crate::policy::passed_limits(&self.limits, |name| stored.get(name)) {
            match (&*name, &self.mode) {
                ("keep-going", StartMode::WindUp(_)) => {}
                ("keep-going", _) => {
                    let why =
                        "the run has --keep-going, which a resume can't change, and the service's --run-limit forbids";
                    return Err(Error::Invalid(why.into()));
                }
                _ => words.push(format!("--{name}={limit}")),
            }
        }
        Ok(words)
    }

    /// They are given on every start, since they may have changed. What follows them is never read as an option.
    fn add_service_options<'a>(&self, command: &'a mut Command, site: &Site<'_>) -> &'a mut Command {
        command.arg("--briefing").arg(site.folder.briefing()).arg("--events").arg(site.folder.file(Report::Events));
        command.arg("--orchestrator").arg(site.orchestrator).arg("--token-file").arg(site.token_file);
        command.arg("--cache").arg(self.cache.as_ref().unwrap_or(&site.default_cache));
        command.args(self.no_cache.then_some("--no-cache"));
        command.env(offshoot_orchestrator::protocol::TEAM_VARIABLE, &self.team);
        command.env(offshoot_orchestrator::protocol::SERVED_AS_VARIABLE, &self.id);
        command
            .envs(self.submitted_at.map(|at| (offshoot_orchestrator::protocol::SUBMITTED_AT_VARIABLE, at.to_string())));
        command.env(offshoot_orchestrator::protocol::PRIORITY_VARIABLE, self.priority.to_string());
        command.envs((!site.pass_env.is_empty()).then(|| (PASS_ENV_VARIABLE, site.pass_env.join(","))));
        command.envs(site.hides_gpus.then_some(("CUDA_VISIBLE_DEVICES", "")));
        command.arg("--cache-limit").arg(format!("{}B", self.cache_limit));
        command.arg("--log-limit").arg(format!("{}B", self.log_limit));
        command.arg("--listen").arg(site.listen.to_string()).arg("--")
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

/// A folder that `is_only_copy` of something must outlast a power loss.
fn spawn(mut command: Command, folder: &RunFolder, lock: File, is_only_copy: bool) -> io::Result<Root> {
    let output = |file| File::options().append(true).create(true).open(folder.file(file));
    let stdout = output(Report::Stdout)?;
    // On Windows a lock would keep readers out.
    let probe = (cfg!(unix) && stdout.try_lock().is_ok()).then(|| output(Report::Stdout)).transpose()?;
    command.stdin(lock).stdout(stdout).stderr(output(Report::Stderr)?);
    if is_only_copy {
        offshoot_os::sync_dir(&folder.path)?;
    }
    command.env(offshoot_run::folder::LOCAL_STATE_VARIABLE, &folder.local_state);
    command.env_remove(TOKEN_VARIABLE).env_remove(WEBHOOK_VARIABLE).env_remove(DATABASE_VARIABLE);
    offshoot_os::own_process_group(&mut command);
    // Emptied first, so that it never names an earlier root.
    let mut pid_file = File::create(folder.root_pid())?;
    let child = tokio::process::Command::from(command).spawn()?;
    _ = child.id().map(|pid| io::Write::write_all(&mut pid_file, pid.to_string().as_bytes()));
    Ok(Root::Child { child, stdout: probe })
}
