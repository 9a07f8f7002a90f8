//! How a run last ended.

use crate::folder::{self, OUTCOME};
use offshoot_core::{FailureKind, Outcome, Status};
use offshoot_custody::{Cause, Refusal};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

const VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// Unix seconds. It tells one ending of a run from the next.
    pub time: f64,
    pub outcome: Outcome,
    pub cause: Option<Cause>,
    /// Something has run since the last `finally`.
    pub owes_finally: bool,
    pub refusal: Option<Refusal>,
    /// The part of the outcome's `engine_seconds` that no earlier ending had.
    #[serde(default)]
    pub added_engine_seconds: f64,
    /// Its root refused it, since an earlier release began or accepted it.
    #[serde(default)]
    pub is_left_to_its_release: bool,
}

/// Roots before release 0.5.0 said it only in words, which can't change any more.
fn refusal_in_earlier_words(message: &str) -> Option<Refusal> {
    let words = [
        ("another service took it over, or it was resumed elsewhere", Refusal::TakenOver),
        ("another root has taken over the run", Refusal::Replaced),
    ];
    words.into_iter().find(|(words, _)| message.starts_with(words)).map(|(_, refusal)| refusal)
}

/// What a service can wait out, if that has ended the run. `state` is as it was given, and must be a service's.
pub fn cause_of(outcome: &Outcome, state: &Path) -> Option<Cause> {
    let local = folder::local(state);
    // The failure may have freed the room that it lacked.
    let is_own_disk = || offshoot_os::has_lacked_room() || offshoot_os::lacks_room(&local);
    match outcome.kind {
        FailureKind::Outage => (local != state).then_some(Cause::Outage),
        FailureKind::NoRoom => is_own_disk().then_some(Cause::FullDisk),
        // Nothing has run, so another try costs nothing.
        _ => (outcome.status == Status::Invalid && offshoot_os::lacks_room(&local)).then_some(Cause::FullDisk),
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    version: u32,
    /// Without it, the file's own time counts.
    time: Option<f64>,
    #[serde(flatten)]
    outcome: Outcome,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cause: Option<Cause>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    owes_finally: bool,
    /// Without it, the outcome has only the last root's.
    added_engine_seconds: Option<f64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_left_to_its_release: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    refusal: Option<Refusal>,
}

impl Ending {
    pub fn now(outcome: Outcome, cause: Option<Cause>, owes_finally: bool) -> Self {
        Self {
            time: seconds(SystemTime::now()),
            is_left_to_its_release: outcome.kind == FailureKind::EarlierRelease,
            outcome,
            cause,
            owes_finally,
            refusal: None,
            added_engine_seconds: 0.0,
        }
    }

    /// `None` while the run goes on, and if its root died.
    pub fn last(state: &Path) -> Option<Self> {
        let path = folder::local(state).join(OUTCOME);
        let Saved {
            version,
            time,
            outcome,
            cause,
            owes_finally,
            refusal,
            added_engine_seconds,
            is_left_to_its_release,
        } = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
        let time = time.or_else(|| path.metadata().ok()?.modified().ok().map(seconds))?;
        let is_of_earlier_release = added_engine_seconds.is_none();
        let refusal = if is_of_earlier_release { refusal_in_earlier_words(&outcome.message) } else { refusal };
        let added_engine_seconds = added_engine_seconds.unwrap_or(outcome.engine_seconds);
        (version == VERSION).then_some(Self {
            time,
            outcome,
            cause,
            owes_finally,
            refusal,
            added_engine_seconds,
            is_left_to_its_release,
        })
    }

    /// It need be `durable` only if a service would otherwise resume the run. The journal is the record of the work.
    pub fn save(self, state: &Path, durable: bool) -> io::Result<()> {
        let Self { time, outcome, cause, owes_finally, refusal, added_engine_seconds, is_left_to_its_release } = self;
        let (time, added_engine_seconds) = (Some(time), Some(added_engine_seconds));
        let content = serde_json::to_vec(&Saved {
            version: VERSION,
            time,
            outcome,
            cause,
            owes_finally,
            refusal,
            added_engine_seconds,
            is_left_to_its_release,
        })?;
        let path = folder::local(state).join(OUTCOME);
        if durable { offshoot_os::replace_private_file(&path, &content) } else { fs::write(path, content) }
    }

    /// Says whether there was one. The caller syncs the folder.
    pub fn forget(state: &Path) -> io::Result<bool> {
        match fs::remove_file(folder::local(state).join(OUTCOME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            removed => removed.map(|()| true),
        }
    }
}

/// Whether the last root that began here may not have run `finally`. It must not be live.
pub fn is_interrupted(state: &Path) -> bool {
    Ending::last(state).map_or_else(|| folder::local(state).join(folder::LOG).exists(), |ending| ending.owes_finally)
}

pub(crate) fn seconds(time: SystemTime) -> f64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_releases_refusal_is_read_from_its_words() {
        let state = tempfile::tempdir().unwrap();
        let saved = r#"{"version":1,"status":"failed","message":"another root has taken over the run, and carries it on",
            "subgraph":null,"exit_code":null,"engine_seconds":0.5,"bytes_redone":0}"#;
        fs::write(state.path().join(OUTCOME), saved).unwrap();
        let earlier = Ending::last(state.path()).unwrap();
        assert_eq!(earlier.refusal, Some(Refusal::Replaced));
        for refusal in [None, Some(Refusal::TakenOver)] {
            Ending { refusal, ..earlier.clone() }.save(state.path(), false).unwrap();
            assert_eq!(Ending::last(state.path()).unwrap().refusal, refusal);
        }
    }

    #[test]
    fn an_outcome_that_was_saved_without_a_time_has_that_of_its_file() {
        let state = tempfile::tempdir().unwrap();
        let saved = r#"{"version":1,"status":"failed","message":"no","subgraph":null,"exit_code":3,
            "engine_seconds":0.5,"bytes_redone":0}"#;
        fs::write(state.path().join(OUTCOME), saved).unwrap();
        let file = fs::File::options().write(true).open(state.path().join(OUTCOME)).unwrap();
        file.set_modified(UNIX_EPOCH + std::time::Duration::from_secs(7)).unwrap();
        let Ending { time, outcome, .. } = Ending::last(state.path()).unwrap();
        assert_eq!((time, outcome.status, outcome.exit_code), (7.0, Status::Failed, Some(3)));
    }
}
