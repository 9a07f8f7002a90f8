//! Lets a replica look for take-overs on behalf of all its roots, so that none of them need poll the store.
//!
//! Whoever takes a run over [`announce`]s that beside the run's state, before its fence, and again if that was slow. Each replica
//! lists those notes, and writes what it saw in a [`Bulletin`] on its own disk. A root looks for a fence itself only if
//! the bulletin has another's note for its run, or is late. Every call blocks.

use crate::pulses::Pulses;
use offshoot_custody::Pulse;
use offshoot_s3::{Result, notes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;
use std::{fs, io};

/// A root trusts a bulletin only if it was sure of its run this recently, since it could otherwise have missed a note.
const GAP_MAX: Duration = Duration::from_secs(30);
const NOTE_LIFE: Duration = Duration::from_secs(60);
const PULSE_AGE_MAX: Duration = Duration::from_millis(250);
const PULSE_PATIENCE: Duration = Duration::from_secs(2);

/// It marks this process's notes.
static AUTHOR: LazyLock<String> = LazyLock::new(|| format!("{:x}", offshoot_os::random_id()));

/// It does nothing if this process's last note is for this run, and will outlast any root's trust in a bulletin from before now.
pub fn announce(state: &str) -> Result<()> {
    static LAST: Mutex<(String, Duration)> = Mutex::new((String::new(), Duration::ZERO));
    let ((announced, suffices_until), now) = (&mut *LAST.lock().unwrap(), offshoot_os::now());
    if announced != state || now >= *suffices_until {
        let (prefix, run) = state.rsplit_once('/').unwrap_or_default();
        notes::write(&format!("{}/{run}.{}-{:x}", folder(prefix), *AUTHOR, now.as_millis()), Vec::new())?;
        (*announced, *suffices_until) = (state.into(), now + (NOTE_LIFE - GAP_MAX) / 2);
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
    /// One of this machine's that was in the bucket by then.
    #[serde(default)]
    pulse: Option<Pulse>,
    /// Each as `/RUN.AUTHOR`. Thousands of roots read thousands of these, and one text is parsed far faster than a list.
    runs: String,
}

impl Bulletin {
    pub fn read(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        fs::write(path.with_extension("new"), serde_json::to_vec(self)?)?;
        fs::rename(path.with_extension("new"), path)
    }

    /// No other root had been at work on the run by `sure_at`. Gives a later time of which that is true. For a root that
    /// keeps to a `machine`'s pulses, it is that of a pulse.
    pub fn vouches(&self, state: &str, machine: Option<u64>, sure_at: Duration, now: Duration) -> Option<Duration> {
        let time = match machine {
            Some(machine) => self.pulse.filter(|pulse| pulse.machine == machine)?.time,
            None => self.time,
        };
        let run = format!("/{}.", state.rsplit('/').next()?);
        let is_named = self.runs.split(&run).skip(1).any(|rest| rest.split('/').next() != Some(&**AUTHOR));
        (!is_named && sure_at < time && self.time <= now && now < sure_at + GAP_MAX).then_some(time)
    }
}

/// A replica's or a host's side.
pub struct Lookout {
    /// The service's `--state`.
    prefix: String,
    bulletin: PathBuf,
    pulses: Option<Pulses>,
    /// When each note was first seen.
    seen: BTreeMap<String, Duration>,
}

impl Lookout {
    pub fn new(prefix: &str, bulletin: PathBuf) -> Self {
        Self { prefix: prefix.into(), pulses: Pulses::create(prefix, &bulletin), bulletin, seen: BTreeMap::new() }
    }

    /// Writes a pulse and the bulletin. The inner error is the disk's. Old notes are removed in the background.
    pub fn look(&mut self) -> Result<io::Result<()>> {
        let pulse = self.pulses.as_ref().and_then(|pulses| pulses.recent(PULSE_AGE_MAX, PULSE_PATIENCE));
        let (time, folder) = (offshoot_os::now(), folder(&self.prefix));
        let (names, now) = (notes::list(&folder)?, offshoot_os::now());
        let runs = names.iter().filter_map(|name| Some(["/", name.rsplit_once('-')?.0])).flatten().collect();
        self.seen = names.into_iter().map(|name| (name.clone(), *self.seen.get(&name).unwrap_or(&now))).collect();
        let folder = offshoot_s3::Object::parse(folder)?;
        let old = self.seen.extract_if(.., |_, seen| *seen + NOTE_LIFE < now);
        let old = Vec::from_iter(old.filter_map(|(name, _)| folder.below(&name).ok()));
        offshoot_s3::Task::detach(async move { folder.remove_all(old).await });
        Ok(Bulletin { time, pulse, runs }.write(&self.bulletin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bulletin_vouches_only_for_a_root_that_can_have_missed_no_note() {
        let bulletin = Bulletin {
            time: Duration::from_secs(100),
            pulse: Some(Pulse { machine: 7, time: Duration::from_secs(99) }),
            runs: format!("/another.1/other.{0}/taken.{0}/taken.1", *AUTHOR),
        };
        let vouches = |run, sure_at, now| {
            bulletin.vouches(&format!("s3://b/{run}"), None, Duration::from_secs(sure_at), Duration::from_secs(now))
        };
        assert_eq!(vouches("other", 98, 101), Some(bulletin.time));
        for (run, sure_at, now) in [("taken", 98, 101), ("other", 30, 101), ("other", 101, 102), ("other", 98, 99)] {
            assert_eq!(vouches(run, sure_at, now), None, "{run} {sure_at} {now}");
        }
        let on = |machine| bulletin.vouches("s3://b/other", Some(machine), Duration::from_secs(98), bulletin.time);
        assert_eq!((on(7), on(8)), (Some(Duration::from_secs(99)), None));
    }
}
