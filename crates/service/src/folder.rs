//! Where a run's files are.
//!
//! | In `runs/ID` | Content |
//! |---|---|
//! | `program/` | The submitted files. |
//! | `state/` | The state folder, or the local part of one in object storage. |
//! | `reused/` | A copy of the state of the run that it reuses, if that is in object storage. |
//! | `work/` | The working directory, if the submission names none. It starts with the upload. |
//! | `events.jsonl`, `stdout`, `stderr` | What all of its roots wrote or, beside `reported.json`, what the last one did. |
//! | `reported.json` | How much of those and of the log has been sent to [the store](crate::reports). |
//! | `stdout.start` | The offset of the first byte in `stdout`, if the run came from another service. |
//! | `resumed.json` | With a local state, how much the run had printed when it was last resumed. |
//! | `briefing.json` | What a new root is told, until it has read it. |
//! | `root.turn` | With replicas, the term in which the last root here was started. |
//! | `root.lock` | Empty, and the root's standard input, so that its lock lasts exactly as long as the root. |
//! | `root.pid` | The root's process id. It counts only while that lock is held. It goes once the run is due another root. |

use crate::{Error, Result, reports};
use offshoot_engine::reporting::Report;
use offshoot_run::{Ending, folder};
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct RunFolder {
    pub path: PathBuf,
    /// It holds the commands' log and the root's control endpoint.
    pub local_state: PathBuf,
}

impl RunFolder {
    pub fn in_service(data: &Path, id: &str) -> Self {
        // It may be a link to another disk, and a run knows its outputs by their real paths.
        let runs = data.join("runs");
        Self::at(runs.canonicalize().unwrap_or(runs).join(id))
    }

    /// That of another run of the same service.
    pub fn beside(&self, id: &str) -> Self {
        Self::at(self.path.with_file_name(id))
    }

    pub fn at(path: PathBuf) -> Self {
        Self { local_state: path.join("state"), path }
    }

    /// The state folder of a run that no service started.
    pub fn of_state(state: &Path) -> io::Result<Self> {
        let path = std::path::absolute(folder::local(state))?;
        Ok(Self { local_state: path.clone(), path })
    }

    pub fn file(&self, report: Report) -> PathBuf {
        if report == Report::Log { self.local_state.join(folder::LOG) } else { report.path(&self.path) }
    }

    pub fn work(&self) -> PathBuf {
        self.path.join("work")
    }

    pub fn briefing(&self) -> PathBuf {
        self.path.join("briefing.json")
    }

    fn again(&self) -> PathBuf {
        self.path.join("again.json")
    }

    /// Gives the names that a release before 0.3.0 has left for `--again`. It does so only once, whatever fails afterwards.
    pub fn take_again(&self) -> Result<Vec<String>> {
        let take = || -> io::Result<Vec<String>> {
            let text = match std::fs::read(self.again()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
                read => read?,
            };
            std::fs::remove_file(self.again())?;
            offshoot_os::sync_dir(&self.path).map(|()| serde_json::from_slice(&text).unwrap_or_default())
        };
        take().map_err(Error::cannot("read what may run again"))
    }

    pub fn root_lock(&self) -> PathBuf {
        self.path.join("root.lock")
    }

    pub fn root_pid(&self) -> PathBuf {
        self.path.join("root.pid")
    }

    fn root_term(&self) -> PathBuf {
        self.path.join("root.turn")
    }

    pub fn note_term(&self, name: &str) -> Result {
        std::fs::write(self.root_term(), name).map_err(Error::cannot_write("note the run's turn"))
    }

    pub fn has_term(&self) -> bool {
        self.root_term().exists()
    }

    pub fn term(&self) -> Option<String> {
        std::fs::read_to_string(self.root_term()).ok()
    }

    /// Whether a root has been started that isn't yet forgotten.
    pub fn has_had_root(&self) -> bool {
        self.root_pid().metadata().is_ok_and(|file| file.len() > 0)
    }

    /// Call it when the run is to get another root, so that no restart counts the last one's end again.
    pub fn forget_root(&self) {
        _ = std::fs::remove_file(self.root_pid());
    }

    /// Removes what a power loss may have left at the end of `stdout`. Its root must have died.
    pub fn mend_stdout(&self, state: &Path) -> Result {
        let confirmed = || offshoot_storage::stdout_offset(state).map_err(|error| io::Error::other(error.to_string()));
        offshoot_storage::mend_own_stdout(&self.file(Report::Stdout), confirmed)
            .map_err(Error::cannot("mend the run's stdout"))
    }

    /// Starts `stdout` afresh if another service has printed more since. Call it before anyone follows the run again.
    pub fn restart_stdout(&self, state: &Path) -> Result {
        if let Some(url) = state.to_str().filter(|url| reports::are_in_store(self, url)) {
            return reports::restart_stdout(url).map_err(Error::cannot("restart the run's stdout"));
        }
        let confirmed = || offshoot_storage::stdout_offset(state).map_err(|error| io::Error::other(error.to_string()));
        offshoot_storage::restart_own_stdout(&self.file(Report::Stdout), confirmed)
            .map_err(Error::cannot("restart the run's stdout"))
    }

    /// It may be that of an earlier root.
    pub fn ending(&self) -> Option<Ending> {
        Ending::last(&self.local_state)
    }
}

pub fn save_private(path: &Path, text: &str) -> Result {
    offshoot_os::replace_private_file(path, text.as_bytes())
        .map_err(Error::cannot(format!("write `{}`", path.display())))
}
