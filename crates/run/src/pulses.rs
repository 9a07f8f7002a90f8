//! Keeps [pulses](offshoot_custody::Pulse) in the bucket, as empty notes named `MACHINE.MILLISECONDS`. Every call blocks.
//!
//! A replica or a host's agent writes its machine's. Any root there does so while that doesn't, so none stops with it.

pub use offshoot_custody::{PULSE_LIFE, Pulse, Sightings, Silence};
use offshoot_s3::limits::briefly;
use offshoot_s3::{Object, Result, Task, notes, wait};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// While another process writes a pulse, one that needs it looks this often and this many times, before it writes its own.
const WAIT_PERIOD: Duration = Duration::from_millis(25);
const WAITS_MAX: u32 = 10;

fn folder(prefix: &str) -> String {
    format!("{prefix}/.offshoot/pulses")
}

fn object(prefix: &str, Pulse { machine, time }: Pulse) -> Result<Object> {
    Object::parse(format!("{}/{machine:x}/{machine:x}.{:020}", folder(prefix), time.as_millis()))
}

fn list(url: &str) -> Result<Vec<Pulse>> {
    let parse = |name: &String| {
        let (machine, time) = name.split_once('.')?;
        Some(Pulse { machine: u64::from_str_radix(machine, 16).ok()?, time: Duration::from_millis(time.parse().ok()?) })
    };
    Ok(notes::list(url)?.iter().filter_map(parse).collect())
}

/// A replica's look at all machines. `prefix` is the service's `--state`. Old pulses are removed in the background.
pub fn look(prefix: &str, sightings: &std::sync::Mutex<Sightings>) -> Result<()> {
    let listed = list(&folder(prefix))?;
    let old = sightings.lock().expect("no holder panics").note(listed, offshoot_os::now());
    let old = Vec::from_iter(old.into_iter().filter_map(|pulse| object(prefix, pulse).ok()));
    let folder = Object::parse(folder(prefix))?;
    Task::detach(async move { folder.remove_all(old).await });
    Ok(())
}

/// For a root that has fenced the last one. As [`Silence::confirm`].
pub fn confirm(prefix: &str, silence: &Silence) -> Option<Duration> {
    silence.confirm(list(&format!("{}/{:x}", folder(prefix), silence.last.machine)).ok()?)
}

/// This machine's. Its processes share them through two files beside their [bulletin](crate::take_overs::Bulletin).
#[derive(Clone)]
pub struct Pulses {
    prefix: String,
    pub machine: u64,
    /// A random word, which tells apart services and hosts on one machine. Whoever is writing a pulse has its lock.
    name_file: PathBuf,
    /// A pulse that is in the bucket, and nearly always the last.
    latest_file: PathBuf,
}

impl Pulses {
    /// For a replica or an agent.
    pub fn create(prefix: &str, bulletin: &Path) -> Option<Self> {
        Self::open(prefix, bulletin).or_else(|| {
            replace(&bulletin.with_extension("machine"), offshoot_os::random_id().to_string().as_bytes()).ok()?;
            Self::open(prefix, bulletin)
        })
    }

    /// `None` if the system doesn't say when its clock has started afresh.
    pub fn open(prefix: &str, bulletin: &Path) -> Option<Self> {
        let (name_file, latest_file) = (bulletin.with_extension("machine"), bulletin.with_extension("pulse"));
        let name = fs::read_to_string(&name_file).ok().filter(|name| !name.is_empty())?;
        let hash = blake3::hash((offshoot_os::boot_id()? + &name).as_bytes());
        let machine = u64::from_le_bytes(*hash.as_bytes().first_chunk()?);
        Some(Self { prefix: prefix.into(), machine, name_file, latest_file })
    }

    pub(crate) fn latest(&self) -> Option<Pulse> {
        let latest: Pulse = serde_json::from_slice(&fs::read(&self.latest_file).ok()?).ok()?;
        (latest.machine == self.machine).then_some(latest)
    }

    /// Gives one that is in the bucket, and no older than `age_max` when this was called. It writes one if it must.
    pub fn recent(&self, age_max: Duration, patience: Duration) -> Option<Pulse> {
        let (since, lock) = (offshoot_os::now().saturating_sub(age_max), File::open(&self.name_file));
        let recent = || self.latest().filter(|pulse| pulse.time >= since);
        for _ in 0..WAITS_MAX {
            if recent().is_some() || lock.as_ref().is_ok_and(|lock| lock.try_lock().is_ok()) {
                break;
            }
            std::thread::sleep(WAIT_PERIOD.min(patience / WAITS_MAX / 2));
        }
        let pulse = recent().or_else(|| self.write(patience));
        // Closing wouldn't free it at once, since a process that is being started has a copy of every open file.
        _ = lock.and_then(|lock| lock.unlock());
        pulse
    }

    fn write(&self, patience: Duration) -> Option<Pulse> {
        let pulse = Pulse { machine: self.machine, time: Duration::from_millis(offshoot_os::now().as_millis() as u64) };
        let note = object(&self.prefix, pulse).ok()?;
        wait(async { briefly(patience, note.write([Vec::new().into()])).await.transpose() }).ok()??;
        let other = self.latest();
        if other < Some(pulse) {
            _ = replace(&self.latest_file, &serde_json::to_vec(&pulse).ok()?);
        }
        if let Some(Ok(earlier)) = other.filter(|it| *it != pulse).map(|it| object(&self.prefix, it.min(pulse))) {
            Task::detach(async move { earlier.remove().await });
        }
        Some(pulse)
    }
}

pub(crate) fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    let new = path.with_extension(format!("{:x}.new", offshoot_os::random_id()));
    fs::write(&new, content).and_then(|()| fs::rename(&new, path)).inspect_err(|_| _ = fs::remove_file(&new))
}
