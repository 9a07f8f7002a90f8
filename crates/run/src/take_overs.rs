//! Lets a replica look for take-overs on behalf of all its roots, so that none of them need poll the store.
//!
//! Whoever takes a run over [`announce`]s that beside the run's state, before its fence, and again if that was slow. Each replica
//! lists those notes, and writes what it saw in a [`Bulletin`] on its own disk. A root looks for a fence itself only if
//! the bulletin has another's note for its run, or is late. Every call blocks.

use offshoot_s3::{Result, notes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;
use std::{fs, io};

/// A root trusts a bulletin only if it was sure of its run this recently, since it could otherwise have missed a note.
const GAP_MAX: Duration = Duration::from_secs(30);
const NOTE_LIFE: Duration = Duration::from_secs(60);

/// It marks this process's notes.
static AUTHOR: LazyLock<String> = LazyLock::new(|| format!("{:x}", offshoot_os::random_id()));

/// It does nothing if this process's last note will outlast any root's trust in a bulletin from before now.
pub fn announce(state: &str) -> Result<()> {
    static SUFFICES_UNTIL: Mutex<Duration> = Mutex::new(Duration::ZERO);
    let (mut suffices_until, now) = (SUFFICES_UNTIL.lock().unwrap(), offshoot_os::now());
    if now >= *suffices_until {
        let (prefix, run) = state.rsplit_once('/').unwrap_or_default();
        notes::write(&format!("{}/{run}.{}-{:x}", folder(prefix), *AUTHOR, now.as_millis()), Vec::new())?;
        *suffices_until = now + (NOTE_LIFE - GAP_MAX) / 2;
    }
    Ok(())
}

fn folder(prefix: &str) -> String {
    format!("{prefix}/.offshoot/take-overs")
}

#[derive(Serialize, Deserialize)]
pub struct Bulletin {
    /// When the listing was asked for, by [`offshoot_os::now`].
    time: Duration,
    /// Each as `/RUN.AUTHOR`. Thousands of roots read thousands of these, and one text is parsed far faster than a list.
    runs: String,
}

impl Bulletin {
    pub fn read(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        fs::write(path.with_extension("new"), serde_json::to_vec(self)?)?;
        fs::rename(path.with_extension("new"), path)
    }

    /// No other root had been at work on the run by `sure_at`. Gives a later time of which that is true.
    pub fn vouches(&self, state: &str, sure_at: Duration, now: Duration) -> Option<Duration> {
        let run = format!("/{}.", state.rsplit('/').next()?);
        let is_named = self.runs.split(&run).skip(1).any(|rest| rest.split('/').next() != Some(&**AUTHOR));
        (!is_named && sure_at < self.time && self.time <= now && now < sure_at + GAP_MAX).then_some(self.time)
    }
}

/// A replica's side.
#[derive(Default)]
pub struct Lookout {
    /// When each note was first seen.
    seen: BTreeMap<String, Duration>,
}

impl Lookout {
    /// `prefix` is the service's `--state`. Old notes are removed in the background.
    pub fn look(&mut self, prefix: &str) -> Result<Bulletin> {
        let (time, folder) = (offshoot_os::now(), folder(prefix));
        let (names, now) = (notes::list(&folder)?, offshoot_os::now());
        let runs = names.iter().filter_map(|name| Some(["/", name.rsplit_once('-')?.0])).flatten().collect();
        self.seen = names.into_iter().map(|name| (name.clone(), *self.seen.get(&name).unwrap_or(&now))).collect();
        let folder = offshoot_s3::Object::parse(folder)?;
        let old = self.seen.extract_if(.., |_, seen| *seen + NOTE_LIFE < now);
        let old = Vec::from_iter(old.filter_map(|(name, _)| folder.below(&name).ok()));
        offshoot_s3::Task::detach(async move { folder.remove_all(old).await });
        Ok(Bulletin { time, runs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bulletin_vouches_only_for_a_root_that_can_have_missed_no_note() {
        let bulletin = Bulletin {
            time: Duration::from_secs(100),
            runs: format!("/another.1/other.{0}/taken.{0}/taken.1", *AUTHOR),
        };
        let vouches = |run, sure_at, now| {
            bulletin.vouches(&format!("s3://b/{run}"), Duration::from_secs(sure_at), Duration::from_secs(now))
        };
        assert_eq!(vouches("other", 98, 101), Some(bulletin.time));
        for (run, sure_at, now) in [("taken", 98, 101), ("other", 30, 101), ("other", 101, 102), ("other", 98, 99)] {
            assert_eq!(vouches(run, sure_at, now), None, "{run} {sure_at} {now}");
        }
    }
}
