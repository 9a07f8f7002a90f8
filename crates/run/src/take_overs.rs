//! Lets a replica look for take-overs on behalf of all its roots, so that none of them need poll the store.
//!
//! Whoever takes a run over [`announce`]s that beside the run's state, before its fence, and again if that was slow. Each replica
//! lists those notes, and writes what it saw in a [`Bulletin`] on its own disk. A root looks for a fence itself only if
//! the bulletin has another's note for its run, or if the replica gives no sign of life. Every call blocks.

use crate::pulses::Pulses;
use offshoot_custody::{Hold, LOOK_PATIENCE, LOOK_PERIOD, LOOKS_MAX, Pulse, SIGN_AGE_MAX, Word};
use offshoot_s3::{Result, notes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;
use std::{fs, io, thread};

/// A root trusts a bulletin only if it was sure of its run this recently, since it could otherwise have missed a note.
const GAP_MAX: Duration = Duration::from_secs(30);
const NOTE_LIFE: Duration = Duration::from_secs(60);
const PULSE_AGE_MAX: Duration = Duration::from_millis(250);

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

fn read<T: serde::de::DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn write(path: &Path, content: &impl Serialize) -> io::Result<()> {
    crate::pulses::replace(path, &serde_json::to_vec(content)?)
}

/// It has the time of the lookout's last sign of life.
fn sign_path(bulletin: &Path) -> PathBuf {
    bulletin.with_extension("sign")
}

/// What the bulletin at this path says to a root, which may keep to a `machine`'s pulses.
pub fn word(path: &Path, state: &str, machine: Option<u64>, hold: &Hold) -> Word {
    let (bulletin, now) = (read::<Bulletin>(path), offshoot_os::now());
    let is_alive = || read(&sign_path(path)).and_then(|time| now.checked_sub(time)).is_some_and(|it| it < SIGN_AGE_MAX);
    match bulletin.map_or(Word::Nothing, |bulletin| bulletin.word(state, machine, hold, now)) {
        Word::Waits if !is_alive() => Word::Nothing,
        word => word,
    }
}

impl Bulletin {
    /// For a root that keeps to a `machine`'s pulses, it vouches with the time of a pulse.
    fn word(&self, state: &str, machine: Option<u64>, hold: &Hold, now: Duration) -> Word {
        let time = match machine {
            Some(machine) => self.pulse.filter(|pulse| pulse.machine == machine).map(|pulse| pulse.time),
            None => Some(self.time),
        };
        let run = format!("/{}.", state.rsplit('/').next().unwrap_or_default());
        let is_named = self.runs.split(&run).skip(1).any(|rest| rest.split('/').next() != Some(&**AUTHOR));
        match time.filter(|_| !is_named && self.time <= now) {
            None => Word::Nothing,
            Some(time) if time <= hold.sure_at() => Word::Waits,
            Some(time) if now < hold.sure_at() + GAP_MAX => Word::Vouches(time),
            // The root must ask for itself once, which is of no use before the store answers in time.
            Some(time) if time.saturating_add(hold.lease()) <= now => Word::Waits,
            Some(_) => Word::Nothing,
        }
    }
}

/// A replica's or a host's side. Its looks may overlap.
pub struct Lookout {
    /// The service's `--state`.
    prefix: String,
    bulletin: PathBuf,
    pulses: Option<Pulses>,
    /// The time of the bulletin, and when each of its notes was first seen.
    seen: Mutex<(Duration, BTreeMap<String, Duration>)>,
    /// Its last look was refused, and not only late. Roots may fare better.
    is_failing: AtomicBool,
}

impl Lookout {
    pub fn new(prefix: &str, bulletin: PathBuf) -> Self {
        let (pulses, (seen, is_failing)) = (Pulses::create(prefix, &bulletin), Default::default());
        Self { prefix: prefix.into(), pulses, bulletin, seen, is_failing }
    }

    /// Looks at one pace however late the store is, on threads of its own, for as long as anybody `is_listening`. The inner
    /// error of an answer is the disk's.
    pub fn start(
        self,
        is_listening: impl Fn() -> bool + Send + 'static,
        on_answer: impl Fn(Result<io::Result<()>>) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let new_thread = || thread::Builder::new().name("lookout".into());
        let keep = move || {
            thread::scope(|scope| {
                let mut looks = Vec::<thread::ScopedJoinHandle<'_, _>>::new();
                while is_listening() {
                    looks.retain(|look| !look.is_finished());
                    if looks.len() < LOOKS_MAX {
                        looks.extend(new_thread().spawn_scoped(scope, || self.look().transpose().map(&on_answer)));
                    }
                    if !self.is_failing.load(Relaxed) && !looks.is_empty() {
                        _ = write(&sign_path(&self.bulletin), &offshoot_os::now());
                    }
                    thread::sleep(LOOK_PERIOD);
                }
            });
        };
        new_thread().spawn(keep).map(drop)
    }

    /// Writes a pulse and the bulletin, unless the store is too late.
    fn look(&self) -> Result<Option<io::Result<()>>> {
        let (began, pulses) = (offshoot_os::now(), self.pulses.as_ref());
        let has_pulse = pulses.is_none_or(|pulses| pulses.recent(PULSE_AGE_MAX, LOOK_PATIENCE).is_some());
        let (pulse, time) = (pulses.and_then(Pulses::latest), offshoot_os::now());
        let looked = notes::list_within(&folder(&self.prefix), LOOK_PATIENCE)
            .and_then(|names| names.map(|names| self.publish(time, pulse, names)).transpose());
        let is_pulse_refused = !has_pulse && time < began + LOOK_PATIENCE;
        self.is_failing.store(is_pulse_refused || matches!(looked, Err(_) | Ok(Some(Err(_)))), Relaxed);
        looked
    }

    /// Old notes are removed in the background.
    fn publish(&self, time: Duration, pulse: Option<Pulse>, names: Vec<String>) -> Result<io::Result<()>> {
        let ((last_time, seen), now) = (&mut *self.seen.lock().expect("no holder panics"), offshoot_os::now());
        if time < *last_time {
            return Ok(Ok(()));
        }
        let runs = names.iter().filter_map(|name| Some(["/", name.rsplit_once('-')?.0])).flatten().collect();
        *seen = names.into_iter().map(|name| (name.clone(), *seen.get(&name).unwrap_or(&now))).collect();
        *last_time = time;
        let folder = offshoot_s3::Object::parse(folder(&self.prefix))?;
        let old = seen.extract_if(.., |_, seen| *seen + NOTE_LIFE < now);
        let old = Vec::from_iter(old.filter_map(|(name, _)| folder.below(&name).ok()));
        offshoot_s3::Task::detach(async move { folder.remove_all(old).await });
        Ok(write(&self.bulletin, &Bulletin { time, pulse, runs }))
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
        let word = |run, machine, sure_at, now| {
            let hold = Hold::new(Duration::from_secs(10), Duration::from_secs(sure_at));
            bulletin.word(&format!("s3://b/{run}"), machine, &hold, Duration::from_secs(now))
        };
        assert_eq!(word("other", None, 98, 101), Word::Vouches(bulletin.time));
        for (run, sure_at, now) in [("taken", 98, 101), ("other", 30, 101), ("other", 98, 99)] {
            assert_eq!(word(run, None, sure_at, now), Word::Nothing, "{run} {sure_at} {now}");
        }
        assert_eq!([word("other", None, 101, 102), word("other", None, 30, 111)], [Word::Waits; 2]);
        let on = |machine| word("other", Some(machine), 98, 100);
        assert_eq!((on(7), on(8)), (Word::Vouches(Duration::from_secs(99)), Word::Nothing));
    }
}
