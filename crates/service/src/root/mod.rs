//! A run's root process: starting it, finding it again, waiting for its end, and what it leaves.

mod assignment;
pub mod hosted;
mod keeper;
mod lookouts;
mod remains;
mod resumptions;

pub use assignment::{Assignment, Site};
pub use keeper::root_keeper;
pub use resumptions::Resumption;

use crate::folder::RunFolder;
use crate::{Error, Result, blocking};
use offshoot_core::{Request, Status};
use offshoot_custody::{NEVER_STARTED, StartMode};
use offshoot_engine::reporting::{Outbox, Report, closing};
use offshoot_graph::Release;
use offshoot_run::{Ending, Record};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// The lock of a root that is no child is tried after pauses that double from the first to the second of these.
const RECHECK_MIN: Duration = Duration::from_millis(10);
const RECHECK_MAX: Duration = Duration::from_millis(500);
/// A cancelled root that answers keeps to its own limits, such as `--finally-timeout`. One that has been silent for
/// this long is killed.
const CANCEL_SILENCE_MAX: Duration = Duration::from_secs(60);
/// How soon a root that is still starting is told of a cancel again, and how often one that knows is asked.
const CANCEL_RETRY: Duration = Duration::from_millis(20);
const CANCEL_REPEAT: Duration = Duration::from_secs(1);

/// How long a dead root's guard gets to kill its commands.
const GUARD_PATIENCE: Duration = Duration::from_secs(2);

/// What a folder says of its roots, once none is live.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Traces {
    pub ending: Option<Ending>,
    pub has_begun: bool,
    /// The last that began may not have run `finally`.
    pub is_interrupted: bool,
    /// On a host: as [`Root::outwait_guard`] said.
    #[serde(default)]
    pub is_guard_gone: bool,
    /// Of the last one, if it has reported to the store. Else 0.
    #[serde(default)]
    pub incarnation: u32,
    /// What the folder's events end with, if that is an ending.
    #[serde(default)]
    pub last_status: Option<Status>,
}

impl Traces {
    pub async fn read(folder: RunFolder) -> Self {
        let read = move || {
            let (ending, state) = (folder.ending(), &folder.local_state);
            let has_begun = offshoot_run::residence::has_begun(state);
            Ok(Self {
                ending,
                has_begun,
                is_interrupted: offshoot_run::is_interrupted(state),
                is_guard_gone: false,
                incarnation: Outbox::last_incarnation(&folder.path),
                last_status: closing::last_status(&folder.file(Report::Events)),
            })
        };
        blocking(read).await.unwrap_or(Self { is_interrupted: true, ..Self::default() })
    }
}

#[cfg_attr(windows, expect(clippy::large_enum_variant, reason = "nearly every root is a child"))]
pub enum Root {
    Child {
        child: tokio::process::Child,
        /// The root and its guard hold a lock on it, by their own descriptor.
        stdout: Option<File>,
    },
    /// An earlier service started it.
    Found { lock: File, pid: Option<u32> },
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

    /// Unlike the lock alone, which whoever looks for a root holds for a moment, this is proof of one. It blocks.
    pub fn answers_in(folder: &RunFolder) -> Result<bool> {
        Ok(takes(&folder.local_state, Request::Status) && Self::find(folder)?.is_some())
    }

    /// Says how it ended. Cancelling this loses nothing.
    pub async fn wait(&mut self) -> String {
        match self {
            Self::Child { child, .. } => {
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

    /// The same for a run that is cancelled. A root that `is_ending` anyway isn't told.
    pub async fn cancel(&mut self, folder: &RunFolder, is_ending: bool) -> String {
        // Not by a signal, which a root can't tell from a shutdown.
        let (mut is_told, mut heard, mut pause) = (is_ending, Instant::now(), Duration::ZERO);
        loop {
            if let Ok(how) = timeout(pause, self.wait()).await {
                return how;
            }
            let state = folder.local_state.clone();
            let ask = move || Ok(if is_told { takes(&state, Request::Status) } else { takes_cancel(&state) });
            if blocking(ask).await.unwrap_or(false) {
                (is_told, heard) = (true, Instant::now());
            } else if heard.elapsed() > CANCEL_SILENCE_MAX {
                _ = self.pid().map(offshoot_os::kill_process);
            }
            pause = if is_told { CANCEL_REPEAT } else { CANCEL_RETRY };
        }
    }

    /// For a root that has ended. Says whether its own commands are known to be gone.
    pub async fn outwait_guard(&self) -> bool {
        let Self::Child { stdout: Some(stdout), .. } = self else { return false };
        let wait = async {
            while is_held(stdout).unwrap_or(true) {
                tokio::time::sleep(RECHECK_MIN).await;
            }
        };
        timeout(GUARD_PATIENCE, wait).await.is_ok()
    }

    /// `None` once it has ended, and if the service that started it died before noting its id.
    pub fn pid(&self) -> Option<u32> {
        match self {
            Self::Child { child, .. } => child.id(),
            Self::Found { lock, pid, .. } => pid.filter(|_| is_held(lock).unwrap_or(false)),
        }
    }
}

fn takes(state: &Path, request: Request) -> bool {
    matches!(offshoot_engine::ask_root(state, request), Ok(Some(_)))
}

/// A root of the first 0.1.0 hangs up on `CancelMain`. It is asked twice, as a later one may have been starting.
fn takes_cancel(state: &Path) -> bool {
    let may_be_early =
        || Record::read(state).is_ok_and(|it| it.is_some_and(|it| it.sources.release() == Release::V0_1Early));
    takes(state, Request::CancelMain)
        || takes(state, Request::Status)
            && may_be_early()
            && (takes(state, Request::CancelMain) || takes(state, Request::Cancel))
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
