//! A folder in which one step runs on this machine, and which keeps its folders from one run to the next.
//!
//! | Entry | Holds |
//! |---|---|
//! | `lock` | Nothing. It is locked while a command uses the slot |
//! | `run` | The run whose `same_path` command took it last |
//! | `at` | That command's `work`, `home` and `tmp` |
//! | `aside` | What its container must not see |
//! | `kept` | The folders, between commands |
//! | `hashes` | What is known of the files in them |
//! | `unsynced` | The same, until those files are known to be on the disk |
//! | `scope` | The scope whose command had them last |
//! | `drops` | Which cache they are a copy of, and how late a one |
//! | `foreign` | What the last command left, while it is sifted |
//! | `lists` | What the command that is running started with |
//! | `bytes` | How much they take, as text. Its time is that of the last use |

use crate::Digest;
use crate::dating::{Clock, SECOND_NS};
use crate::scan::Hashes;
use offshoot_blobs::{Drops, Store};
use offshoot_filetree::remove_tree;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// The number is the version of this layout. A name is short, since a socket's path may have only about 100 bytes.
const PREFIX: &str = "osf1-";
/// How many attempts at one step may have a slot on one machine at once.
pub const SLOTS_MAX: u32 = 64;
const AT: &str = "at";
const FOREIGN: &str = "foreign";
const HASHES: &str = "hashes";
const UNSYNCED: &str = "unsynced";
const SCOPE: &str = "scope";
const RUN: &str = "run";
const DROPS: &str = "drops";
const HASHES_FORMAT: &str = "offshoot slot hashes 5";
const KEY_DIGITS: usize = 16;
const UNUSED_AGE_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// Two readings of when the machine started differ by less than this, unless it has started again.
const BOOT_SLACK_S: u64 = 5;
/// The clock that dates files ticks at least this often, unless the disk is too coarse.
const TICK_MS_MAX: usize = 11;
/// Most file systems keep a tenth of it.
const STEP_NS_MIN: i64 = 1000;
const CLOCK_WAIT_MAX: Duration = Duration::from_secs(5);

/// Whose command has a step's `same_path`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    OwnRun,
    Another,
}

pub struct Slot {
    pub folder: PathBuf,
    /// Empty unless it was taken for a command.
    pub stash_key: String,
    lock: File,
    writes: Option<offshoot_os::DiskWatch>,
}

impl Slot {
    fn folder_of(base: &Path, key: &Digest, number: u32) -> PathBuf {
        let named = |number: u64| base.join(format!("{PREFIX}{}-{number}", &step_digits(key)[..KEY_DIGITS]));
        let mut folder = named(number.into());
        if folder.symlink_metadata().is_ok_and(|found| !offshoot_os::is_own_file(&found)) {
            folder = named((u64::from(offshoot_os::own_user()) + 1) * u64::from(SLOTS_MAX) + u64::from(number));
        }
        folder
    }

    /// The step's first slot, or else whether this same run has it.
    pub fn take_first(base: &Path, key: &Digest, run: &Digest) -> io::Result<Result<Self, Holder>> {
        let Some(slot) = Self::take(base, key, 0)? else {
            let is_own = fs::read(Self::folder_of(base, key, 0).join(RUN)).is_ok_and(|holder| holder == run);
            return Ok(Err(if is_own { Holder::OwnRun } else { Holder::Another }));
        };
        fs::write(slot.folder.join(RUN), run)?;
        Ok(Ok(slot))
    }

    /// The step's slot of this number, unless it is in use. `base` may be a folder that anybody can write in.
    pub fn take(base: &Path, key: &Digest, number: u32) -> io::Result<Option<Self>> {
        let folder = Self::folder_of(base, key, number);
        offshoot_os::create_private_dir(base)?;
        match offshoot_os::supervise::create_new_private_dir(&folder) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let Some(mut slot) = Self::lock(folder)? else { return Ok(None) };
        slot.stash_key = format!("{}-{number}", step_digits(key));
        offshoot_filetree::mark_own(&slot.folder)?;
        slot.clear_command()?;
        Ok(Some(slot))
    }

    /// `None` if it is in use, which includes being removed by its last holder.
    fn lock(folder: PathBuf) -> io::Result<Option<Self>> {
        match Self::lock_existing(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            locked => locked,
        }
    }

    fn lock_existing(folder: PathBuf) -> io::Result<Option<Self>> {
        let found = folder.symlink_metadata()?;
        if !found.is_dir() || !offshoot_os::is_own_file(&found) {
            return Err(io::Error::other(format!("{} isn't a folder of this user's", folder.display())));
        }
        let path = folder.join("lock");
        let lock = File::options().append(true).create(true).open(&path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        // Its last holder may have removed the slot.
        let inode = |metadata: io::Result<fs::Metadata>| metadata.ok().map(|it| offshoot_os::file_identity(&it).inode);
        let writes = offshoot_os::DiskWatch::begin(&folder);
        Ok((inode(lock.metadata()) == inode(path.metadata())).then_some(Self {
            folder,
            stash_key: String::new(),
            lock,
            writes,
        }))
    }

    pub fn at(&self) -> PathBuf {
        self.folder.join(AT)
    }

    pub fn aside(&self) -> PathBuf {
        self.folder.join("aside")
    }

    pub fn clear_command(&self) -> io::Result<()> {
        remove_tree(&self.aside())?;
        remove_tree(&self.folder.join(FOREIGN))?;
        remove_tree(&self.folder.join(UNSYNCED))?;
        remove_tree(&self.at())
    }

    pub fn kept(&self) -> PathBuf {
        self.folder.join("kept")
    }

    pub fn lists(&self) -> PathBuf {
        self.folder.join("lists")
    }

    /// By the file system's own clock, which dates what the command writes.
    fn now(&self) -> io::Result<i64> {
        let path = self.folder.join("now");
        fs::write(&path, "now")?;
        Ok(offshoot_os::file_identity(&path.metadata()?).modified_ns)
    }

    pub fn clock(&self) -> io::Result<Clock> {
        let (now, path) = (self.now()?, self.folder.join("now"));
        // The disk rounds this down by all that it can't keep.
        let even = now - now.rem_euclid(2 * SECOND_NS);
        offshoot_os::set_modified(&path, even - 1)?;
        let step_ns = even - offshoot_os::file_identity(&path.metadata()?).modified_ns;
        Ok(Clock { now, step_ns: step_ns.max(STEP_NS_MIN) })
    }

    /// Gives the clock once it has reached `time`.
    pub fn await_time(&self, time: i64) -> io::Result<Clock> {
        loop {
            let clock = self.clock()?;
            match Duration::from_nanos((time - clock.now).max(0) as u64) {
                Duration::ZERO => return Ok(clock),
                left if left > CLOCK_WAIT_MAX => return Err(io::Error::other("the disk's times are too coarse")),
                left => std::thread::sleep(left.clamp(Duration::from_millis(1), Duration::from_millis(100))),
            }
        }
    }

    /// A change in the same tick as the last leaves a file's stamp as it was. `false` if no tick comes soon.
    pub fn await_tick(&self) -> bool {
        let first = self.now().ok();
        let has_ticked = |waits| {
            std::thread::sleep(Duration::from_millis(u64::from(waits > 0)));
            self.now().ok() > first
        };
        (0..=TICK_MS_MAX).any(has_ticked)
    }

    /// The note isn't synced, so it counts only until the machine stops.
    pub fn last_scope(&self) -> Option<String> {
        let (boot, scope): (u64, String) = postcard::from_bytes(&fs::read(self.folder.join(SCOPE)).ok()?).ok()?;
        (boot.abs_diff(boot_time()) < BOOT_SLACK_S).then_some(scope)
    }

    pub fn note_scope(&self, scope: &str) -> io::Result<()> {
        fs::write(self.folder.join(SCOPE), postcard::to_stdvec(&(boot_time(), scope)).map_err(io::Error::other)?)
    }

    pub fn note_drops(&self, drops: Drops) -> io::Result<()> {
        fs::write(self.folder.join(DROPS), drops.to_string())
    }

    /// Leaves only untouched files, in new folders, since a job that the last command had a server start may still be in the old
    /// ones. Unless that command `is_trusted`, they must be pristine: no scan sees owners, ACLs, flags or hard links.
    pub fn sift(&self, hashes: &mut Hashes, is_trusted: bool) -> io::Result<()> {
        let foreign = self.folder.join(FOREIGN);
        match fs::rename(self.kept(), &foreign) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => hashes.move_untouched(&foreign, &self.kept(), is_trusted),
        }
        remove_tree(&foreign)
    }

    /// After the machine has stopped every file is read again. So it always is on a disk where a
    /// write may leave no trace.
    pub fn hashes(&self) -> Hashes {
        if !offshoot_os::dates_every_change(&self.folder) {
            return Hashes::default();
        }
        let stored =
            [UNSYNCED, HASHES].iter().find_map(|name| fs::read(self.folder.join(name)).ok()).unwrap_or_default();
        let sound =
            stored.split_at_checked(32).filter(|(hash, rest)| blake3::derive_key(HASHES_FORMAT, rest) == **hash);
        let decoded = sound.and_then(|(_, rest)| postcard::from_bytes::<(u64, Hashes)>(rest).ok());
        decoded.filter(|(boot, _)| boot.abs_diff(boot_time()) < BOOT_SLACK_S).unwrap_or_default().1
    }

    /// They last only for this visit.
    pub fn keep_hashes(&self, hashes: &Hashes) -> io::Result<()> {
        let path = self.folder.join(UNSYNCED);
        let mut file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        let unsealed = (Digest::default(), boot_time(), hashes);
        postcard::to_io(&unsealed, io::BufWriter::new(&file)).map_err(io::Error::other)?.flush()?;
        file.seek(io::SeekFrom::Start(size_of::<Digest>() as u64))?;
        offshoot_os::write_at(
            &file,
            0,
            blake3::Hasher::new_derive_key(HASHES_FORMAT).update_reader(&file)?.finalize().as_bytes(),
        )
    }

    /// Keeps them for later visits. A write that the disk refuses later leaves a file's stamp as it was, so a file counts
    /// only once it is synced. That waits for every other program's writes too, so in a hurry the rest are forgotten.
    pub fn hand_hashes_on(&self, mut hashes: Hashes, is_hurried: bool) -> io::Result<()> {
        match &self.writes {
            None => return remove_tree(&self.folder.join(HASHES)),
            Some(_) if is_hurried => hashes.forget_unsynced(),
            Some(writes) => writes.sync().map(|()| hashes.mark_synced())?,
        }
        self.keep_hashes(&hashes)?;
        match self.await_tick() {
            true => fs::rename(self.folder.join(UNSYNCED), self.folder.join(HASHES)),
            false => remove_tree(&self.folder.join(HASHES)),
        }
    }

    pub fn leave(&self, bytes: u64) -> io::Result<()> {
        remove_tree(&self.lists())?;
        fs::write(self.folder.join("bytes"), bytes.to_string())
    }

    /// The lock goes last, so that nobody begins here while the rest is being removed.
    pub fn remove(&self) {
        for entry in self.folder.read_dir().into_iter().flatten().flatten().filter(|it| it.file_name() != "lock") {
            _ = remove_tree(&entry.path());
        }
        _ = fs::remove_file(self.folder.join("lock"));
        _ = fs::remove_dir(&self.folder);
    }
}

impl Drop for Slot {
    /// A process that is being started may have a copy of the descriptor, so closing it isn't enough.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

/// How a step's slots, and its files in the cache, are named.
pub fn step_digits(key: &Digest) -> String {
    blake3::hash(key).to_hex()[..32].into()
}

/// Removes the machine's idle copies of what a cache had before its last drop: those in `store`, and the slots beside it, in
/// `bases` and in the usual place. An earlier release's slot doesn't say what it is a copy of, so it goes too.
pub fn sweep(store: &Store, bases: &[PathBuf], drops: Drops) {
    if drops.number == 0 {
        return;
    }
    store.sweep(drops);
    let stale = marked_slots(store, bases).filter(|(_, noted)| noted.is_none_or(|noted| noted.precede(drops)));
    stale.filter_map(|(folder, _)| Slot::lock(folder).ok()?).for_each(|slot| slot.remove());
}

/// Those that a [`sweep`] looks at, with what each is a copy of.
pub fn marked_slots(store: &Store, bases: &[PathBuf]) -> impl Iterator<Item = (PathBuf, Option<Drops>)> + use<> {
    let bases = bases.iter().cloned().chain(store.base().map(PathBuf::from)).chain([offshoot_os::disk_temp_dir()]);
    Vec::from_iter(bases).into_iter().flat_map(|base| slots_in(&base)).map(|folder| {
        let noted = fs::read_to_string(folder.join(DROPS)).ok().and_then(|text| Drops::parse(&text));
        (folder, noted)
    })
}

fn slots_in(base: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = base.read_dir().into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_str().is_some_and(is_slot_name)).map(|entry| entry.path())
}

fn boot_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(offshoot_os::now()).as_secs()
}

/// Removes what commands whose engines died have left in this user's slots in `base`, such as a key in their `HOME`.
pub fn clear_abandoned(base: &Path) {
    for slot in slots_in(base).filter(|folder| folder.join(AT).exists()).filter_map(|folder| Slot::lock(folder).ok()?) {
        _ = slot.clear_command();
    }
}

/// Removes this user's idle slots in `base` that are long unused, and the least recently used beyond `bytes_max`.
pub fn trim(base: &Path, bytes_max: u64) {
    clear_abandoned(base);
    let entries = base.read_dir().into_iter().flatten().flatten();
    let described = |entry: fs::DirEntry| {
        let note = entry.path().join("bytes");
        let own = entry.metadata().ok().filter(offshoot_os::is_own_file)?;
        let bytes = fs::read_to_string(&note).ok().and_then(|text| text.parse().ok());
        Some((note.metadata().unwrap_or(own).modified().ok()?, bytes.unwrap_or(0), entry.path()))
    };
    let mut slots: Vec<(SystemTime, u64, PathBuf)> =
        entries.filter(|entry| entry.file_name().to_str().is_some_and(is_slot_name)).filter_map(described).collect();
    slots.sort_unstable();
    let mut total = 0_u64;
    for (used, bytes, folder) in slots.into_iter().rev() {
        total = total.saturating_add(bytes);
        if total > bytes_max || used.elapsed().is_ok_and(|age| age > UNUSED_AGE_MAX) {
            Slot::lock(folder).into_iter().flatten().for_each(|slot| slot.remove());
        }
    }
}

fn is_slot_name(name: &str) -> bool {
    name.strip_prefix(PREFIX).and_then(|rest| rest.split_once('-')).is_some_and(|(digits, number)| {
        digits.len() == KEY_DIGITS && u64::from_str_radix(digits, 16).is_ok() && number.parse::<u64>().is_ok()
    })
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_slot_that_is_being_removed_counts_as_in_use() {
        let base = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    for _ in 0..2000 {
                        Slot::take(base.path(), &Digest::default(), 0).unwrap().inspect(Slot::remove);
                    }
                });
            }
        });
    }
}
