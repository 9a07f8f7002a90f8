//! An engine's scratch folder, and what it tells of the engine after its supervisor has died.
//!
//! Two files in it are locked, and a lock ends with the processes that hold it. The engine and its guard hold
//! `engine.lock`, as their standard output. Its supervisor holds `engine.json`, which says what it was started for.

use super::Key;
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const LOCK_FILE: &str = "engine.lock";
const RECORD_FILE: &str = "engine.json";
pub(super) const SURVIVOR_FILE: &str = "survivor";
const SURVIVOR_BYTES_MAX: u64 = 1024;
const RECORD_VERSION: u32 = 1;
const RECORD_BYTES_MAX: u64 = 1 << 20;
/// A younger folder may belong to an engine that is about to start.
const ABANDONED_AGE_MIN: Duration = Duration::from_secs(60);
const ENDING_POLL_PERIOD: Duration = Duration::from_millis(50);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Record {
    version: u32,
    /// Only a supervisor of the same name takes the engine over.
    pub owner: String,
    pub pid: u32,
    pub needs: Needs,
    pub devices: Vec<String>,
}

/// An engine that runs with no supervisor.
pub(super) struct Orphan {
    pub key: Key,
    pub record: Record,
    folder: PathBuf,
    _supervised: File,
}

impl Orphan {
    pub fn is_alive(&self) -> bool {
        is_occupied(&self.folder)
    }
}

fn is_locked(file: &File) -> bool {
    matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock))
}

/// An engine of 0.3.0 that a script has redirected has only its signature.
pub(crate) fn is_occupied(folder: &Path) -> bool {
    open_plain(&folder.join(LOCK_FILE)).is_some_and(|lock| is_locked(&lock))
        || offshoot_os::signer(&folder.join(crate::Ticket::SIGNATURE_FILE)).is_some()
}

/// What its guard has said of a process that it could not kill.
pub(super) fn survivor(folder: &Path) -> Option<String> {
    io::read_to_string(open_plain(&folder.join(SURVIVOR_FILE))?.take(SURVIVOR_BYTES_MAX)).ok()
}

/// Gives the locked file that the engine must inherit.
pub(super) fn create(folder: &Path) -> io::Result<File> {
    offshoot_filetree::mark_own(folder)?;
    let lock = File::create_new(folder.join(LOCK_FILE))?;
    lock.lock_shared()?;
    Ok(lock)
}

/// For the engine itself, since a script that starts it may have given it another standard output.
#[cfg(unix)]
pub(crate) fn hold(folder: &Path) -> io::Result<()> {
    match File::options().read(true).append(true).open(folder.join(LOCK_FILE)) {
        // A cloud's engine has no supervisor on its machine.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
        Ok(lock) => match lock.try_lock_shared() {
            // That of a supervisor of 0.3.0 isn't shared.
            Err(fs::TryLockError::WouldBlock) => Ok(()),
            locked => locked.map_err(io::Error::from).and_then(|()| Ok(rustix::stdio::dup2_stdout(lock)?)),
        },
    }
}

/// The engine counts as supervised until the result is dropped.
pub(super) fn supervise(folder: &Path) -> io::Result<File> {
    let file = File::create_new(folder.join(RECORD_FILE))?;
    file.lock()?;
    Ok(file)
}

pub(super) fn record(
    mut supervised: &File,
    owner: &str,
    pid: u32,
    needs: Needs,
    devices: Vec<String>,
) -> io::Result<()> {
    let record = Record { version: RECORD_VERSION, owner: owner.into(), pid, needs, devices };
    supervised.write_all(&serde_json::to_vec(&record)?)
}

fn living_record(folder: &Path) -> Option<(File, Record)> {
    let file = open_plain(&folder.join(RECORD_FILE)).filter(|_| is_occupied(folder))?;
    let record = serde_json::from_reader(io::BufReader::new((&file).take(RECORD_BYTES_MAX))).ok()?;
    Some((file, record))
}

/// Those of these engines that live, whoever started them.
pub(crate) fn living(scratch: &Path, among: impl Fn(&Key) -> bool) -> impl Iterator<Item = (Key, Record)> {
    folders(scratch)
        .filter(move |(key, _)| among(key))
        .filter_map(|(key, folder)| Some((key, living_record(&folder)?.1)))
}

pub(super) fn orphans(scratch: &Path, owner: &str, among: impl Fn(&Key) -> bool) -> Vec<Orphan> {
    let orphan = |(key, folder): (Key, PathBuf)| {
        let (file, record) = living_record(&folder)?;
        let ours = record.version == RECORD_VERSION && record.owner == owner && file.try_lock().is_ok();
        ours.then_some(Orphan { key, record, folder, _supervised: file })
    };
    folders(scratch).filter(|(key, _)| among(key)).filter_map(orphan).collect()
}

/// Removes the folders of engines that were killed along with their supervisor.
pub(super) fn sweep(scratch: &Path) {
    for (_, folder) in folders(scratch) {
        let old = |it: io::Result<fs::Metadata>| Some(it.ok()?.modified().ok()?.elapsed().ok()? >= ABANDONED_AGE_MIN);
        if offshoot_filetree::holds_only_mark(&folder) && old(folder.metadata()) == Some(true) {
            _ = offshoot_filetree::remove_tree(&folder);
        }
        let record = folder.join(RECORD_FILE);
        let unsupervised = open_plain(&record).is_some_and(|record| record.try_lock().is_ok());
        // An engine that was never recorded got no ticket, so it is about to end.
        let is_ending = || unsupervised && record.metadata().is_ok_and(|it| it.len() == 0) && is_occupied(&folder);
        let start = Instant::now();
        while is_ending() && start.elapsed() < ABANDONED_AGE_MIN {
            std::thread::sleep(ENDING_POLL_PERIOD);
        }
        let abandoned = |lock: File| (unsupervised || old(lock.metadata()) == Some(true)) && lock.try_lock().is_ok();
        if open_plain(&folder.join(LOCK_FILE)).is_some_and(abandoned) && !is_occupied(&folder) {
            _ = offshoot_filetree::remove_tree(&folder);
        }
    }
}

/// This user's engine folders. The scratch folder is often one that anybody can write in.
fn folders(scratch: &Path) -> impl Iterator<Item = (Key, PathBuf)> {
    let named = subfolders(scratch).filter_map(|entry| Some((Key::from_name(entry.file_name().to_str()?)?, entry)));
    named
        .filter(|(_, entry)| entry.metadata().is_ok_and(|it| offshoot_os::is_own_file(&it)))
        .map(|(key, entry)| (key, entry.path()))
}

fn subfolders(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder)
        .into_iter()
        .flatten()
        .flatten()
        .filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()))
}

fn open_plain(path: &Path) -> Option<File> {
    fs::symlink_metadata(path).ok().filter(fs::Metadata::is_file).and_then(|_| File::open(path).ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Session;

    fn name(engine: u64) -> String {
        Key { session: Session(1), engine }.to_string()
    }

    fn recorded(folder: &Path, owner: &str) -> File {
        let supervised = supervise(folder).unwrap();
        record(&supervised, owner, 0, Needs::default(), Vec::new()).unwrap();
        supervised
    }

    #[test]
    fn sweeps_the_folder_of_an_engine_whose_supervisor_died_while_starting_it() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join(name(1));
        let engine = create(&folder).unwrap();
        drop(supervise(&folder).unwrap());
        std::thread::spawn(move || {
            std::thread::sleep(ENDING_POLL_PERIOD);
            drop(engine);
        });
        sweep(scratch.path());
        assert!(!folder.exists());
    }

    #[test]
    fn sweeps_only_old_unlocked_engine_folders() {
        let scratch = tempfile::tempdir().unwrap();
        let old = 2 * ABANDONED_AGE_MIN;
        let cases = [
            (name(1), old, false),
            (name(2), old, true),
            (name(3), Duration::ZERO, false),
            ("mine".into(), old, false),
        ];
        let folders = cases.map(|(name, age, alive)| {
            let folder = scratch.path().join(name);
            let lock = create(&folder).unwrap();
            lock.set_modified(std::time::SystemTime::now() - age).unwrap();
            (folder, alive.then_some(lock))
        });
        sweep(scratch.path());
        assert_eq!(folders.map(|(folder, _)| folder.exists()), [false, true, true, true]);
    }

    #[test]
    fn sweeps_a_young_folder_whose_engine_and_supervisor_both_died() {
        let scratch = tempfile::tempdir().unwrap();
        let folders = [(1, false, false), (2, true, false), (3, false, true)].map(|(engine, alive, supervised)| {
            let folder = scratch.path().join(name(engine));
            let lock = create(&folder).unwrap();
            let record = recorded(&folder, "us");
            (folder, alive.then_some(lock), supervised.then_some(record))
        });
        sweep(scratch.path());
        assert_eq!(folders.map(|(folder, ..)| folder.exists()), [false, true, true]);
    }

    #[test]
    #[cfg(unix)]
    fn sweeps_an_old_folder_that_never_got_its_lock() {
        let scratch = tempfile::tempdir().unwrap();
        let old = 2 * ABANDONED_AGE_MIN;
        let folders = [(1, old, false), (2, old, true), (3, Duration::ZERO, false)].map(|(engine, age, has_data)| {
            let folder = scratch.path().join(name(engine));
            offshoot_filetree::mark_own(&folder).unwrap();
            has_data.then(|| fs::write(folder.join("data"), "").unwrap());
            File::open(&folder).unwrap().set_modified(std::time::SystemTime::now() - age).unwrap();
            folder
        });
        sweep(scratch.path());
        assert_eq!(folders.map(|folder| folder.exists()), [false, true, true]);
    }

    #[test]
    fn an_orphan_is_alive_unsupervised_and_ours() {
        let scratch = tempfile::tempdir().unwrap();
        let cases = [(1, true, false, "us"), (2, false, false, "us"), (3, true, true, "us"), (4, true, false, "them")];
        let _locks = cases.map(|(engine, alive, supervised, owner)| {
            let folder = scratch.path().join(name(engine));
            let lock = create(&folder).unwrap();
            let record = recorded(&folder, owner);
            (alive.then_some(lock), supervised.then_some(record))
        });
        assert_eq!(
            orphans(scratch.path(), "us", |_| true).iter().map(|orphan| orphan.key.engine).collect::<Vec<_>>(),
            [1]
        );
    }
}
