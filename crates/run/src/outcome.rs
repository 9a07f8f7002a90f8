//! How a run last ended.

use crate::folder::{self, OUTCOME};
use offshoot_core::Outcome;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

const VERSION: u32 = 1;

#[derive(Clone, Debug)]
pub struct Ending {
    /// Unix seconds. It tells one ending of a run from the next.
    pub time: f64,
    pub outcome: Outcome,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    version: u32,
    /// Without it, the file's own time counts.
    time: Option<f64>,
    #[serde(flatten)]
    outcome: Outcome,
}

impl Ending {
    /// `None` while the run goes on, and if its root died.
    pub fn last(state: &Path) -> Option<Self> {
        let path = folder::local(state).join(OUTCOME);
        let Saved { version, time, outcome } = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
        let time = time.or_else(|| path.metadata().ok()?.modified().ok().map(seconds))?;
        (version == VERSION).then_some(Self { time, outcome })
    }

    /// It need be `durable` only if a service would otherwise resume the run. The journal is the record of the work.
    pub fn save(state: &Path, outcome: Outcome, durable: bool) -> io::Result<()> {
        let content = serde_json::to_vec(&Saved { version: VERSION, time: Some(seconds(SystemTime::now())), outcome })?;
        let path = folder::local(state).join(OUTCOME);
        if durable { offshoot_os::replace_private_file(&path, &content) } else { fs::write(path, content) }
    }

    pub fn forget(state: &Path) {
        _ = fs::remove_file(folder::local(state).join(OUTCOME));
    }
}

/// Whether the last root that began here left no ending, and so may not have run `finally`. It must not be live.
pub fn is_interrupted(state: &Path) -> bool {
    folder::local(state).join(folder::LOG).exists() && Ending::last(state).is_none()
}

fn seconds(time: SystemTime) -> f64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_core::Status;

    #[test]
    fn an_outcome_that_was_saved_without_a_time_has_that_of_its_file() {
        let state = tempfile::tempdir().unwrap();
        let saved = r#"{"version":1,"status":"failed","message":"no","subgraph":null,"exit_code":3,
            "engine_seconds":0.5,"bytes_redone":0}"#;
        fs::write(state.path().join(OUTCOME), saved).unwrap();
        let file = fs::File::options().write(true).open(state.path().join(OUTCOME)).unwrap();
        file.set_modified(UNIX_EPOCH + std::time::Duration::from_secs(7)).unwrap();
        let Ending { time, outcome } = Ending::last(state.path()).unwrap();
        assert_eq!((time, outcome.status, outcome.exit_code), (7.0, Status::Failed, Some(3)));
    }
}
