//! Where a run's files are.
//!
//! | In `runs/ID` | Content |
//! |---|---|
//! | `program/` | The submitted files. |
//! | `state/` | The state folder, or the local part of one in object storage. |
//! | `work/` | The working directory, if the submission names none. |
//! | `events.jsonl`, `stdout`, `stderr` | What all of its roots wrote. |
//! | `root.lock` | Empty, and the root's standard input, so that its lock lasts exactly as long as the root. |
//! | `root.pid` | The root's process id. It counts only while that lock is held. |

use crate::{Error, Result, RunFile};
use offshoot_core::Status;
use serde::Deserialize;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

/// How far from the end of the events the last one is looked for.
pub const EVENT_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone)]
pub struct RunFolder {
    pub path: PathBuf,
    /// It holds the commands' log and the root's control endpoint.
    pub local_state: PathBuf,
}

/// A `run_finished` event.
#[derive(Clone, Debug, Deserialize)]
pub struct Ending {
    pub time: f64,
    pub status: Status,
    pub message: String,
    pub engine_seconds: f64,
}

impl RunFolder {
    pub fn in_service(data: &Path, id: &str) -> Self {
        let path = data.join("runs").join(id);
        Self { local_state: path.join("state"), path }
    }

    /// The state folder of a run that no service started.
    pub fn of_state(state: &Path) -> io::Result<Self> {
        let path = std::path::absolute(offshoot_engine::local_folder(state))?;
        Ok(Self { local_state: path.clone(), path })
    }

    pub fn file(&self, file: RunFile) -> PathBuf {
        self.path.join(match file {
            RunFile::Events => "events.jsonl",
            other => other.name(),
        })
    }

    pub fn commands_log(&self) -> PathBuf {
        self.local_state.join("commands.log")
    }

    pub fn root_lock(&self) -> PathBuf {
        self.path.join("root.lock")
    }

    pub fn root_pid(&self) -> PathBuf {
        self.path.join("root.pid")
    }

    /// Cuts `stdout` back to where the next root would carry on, since a power loss can leave zeros in place of the last
    /// write. No root may be running.
    pub fn cut_unconfirmed_stdout(&self, state: &Path) -> Result {
        let path = self.file(RunFile::Stdout);
        let Some(len) = path.metadata().ok().map(|file| file.len()).filter(|&len| len > 0) else { return Ok(()) };
        let offset = offshoot_storage::stdout_offset(state).map_err(Error::cannot("read the run's state"))?;
        let cut = |offset| File::options().write(true).open(&path)?.set_len(offset);
        offset.filter(|&offset| offset < len).map_or(Ok(()), cut).map_err(Error::cannot("mend the run's stdout"))
    }

    /// The last event, if it ends the run. It may be that of an earlier root.
    pub fn ending(&self) -> Option<Ending> {
        let mut file = File::open(self.file(RunFile::Events)).ok()?;
        file.seek(SeekFrom::Start(file.metadata().ok()?.len().saturating_sub(EVENT_BYTES_MAX))).ok()?;
        let mut tail = Vec::new();
        file.take(EVENT_BYTES_MAX).read_to_end(&mut tail).ok()?;
        serde_json::from_slice(tail.strip_suffix(b"\n")?.rsplit(|&byte| byte == b'\n').next()?).ok()
    }
}

pub fn save_private(path: &Path, text: &str) -> Result {
    offshoot_os::replace_private_file(path, text.as_bytes())
        .map_err(Error::cannot(format!("write `{}`", path.display())))
}
