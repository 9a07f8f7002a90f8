//! A staging file outside the state folder.
//!
//! A root that runs from a copy of the state folder uses the same name. So the file is locked while it is open, and
//! what is known of its content is forgotten if it changes while it is closed. It is closed whenever no sink is
//! writing, since thousands may be waiting for their acknowledgement.

use super::Label;
use crate::error::{Context, Result, diverged, fail, found};
use crate::footprint::replaced;
use crate::prefix::{Checkpoints, Prefix};
use crate::root::Root;
use crate::watches::watch_write;
use offshoot_os::{FileIdentity, file_identity, read_at, start_writeback, try_lock_advisory, try_lock_apart, write_at};
use std::fs::{self, File, TryLockError};
use std::io::Seek;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// Each time that a file has grown by this much, the disk is asked to catch up.
const WRITEBACK_BYTES: u64 = 8 << 20;
const LOCK_PAUSE: Duration = Duration::from_millis(50);
const GIVING_WAY_TIME_MAX: Duration = Duration::from_secs(30);
/// Of the lock that every run takes on an output.
const COMMON_KEY: u32 = 0;

/// Who is in the way.
enum Contended {
    SameRun,
    AnotherRun,
}

/// What a file is, which decides how roots lock it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Staging,
    /// Other programs may lock it as well, and are no rivals. A root takes its run's lock before the common one, so the
    /// one that it finds held tells a copy of its state from another run.
    Output {
        run_key: u32,
    },
}

impl Purpose {
    pub fn output_of(root: &Root) -> Self {
        Self::Output { run_key: (root.run_id as u32).max(COMMON_KEY + 1) }
    }
}

pub struct LockedFile(pub File, Purpose);

impl LockedFile {
    /// `None` if the file is missing, and isn't to be made.
    pub fn open(root: &Root, path: &Path, purpose: Purpose, create: bool) -> Result<Option<Self>> {
        let began = Instant::now();
        loop {
            match Self::try_open(path, purpose, create)? {
                Ok(file) => return Ok(file),
                Err(_) if root.folder.may_be_shared() => std::thread::sleep(LOCK_PAUSE),
                Err(_) if Label::is_of_another_run(root.run_id, path) => return replaced("another run", path),
                Err(Contended::AnotherRun) => return fail(format!("another run is appending to `{}`", path.display())),
                Err(Contended::SameRun) => {
                    // One that has given way may be just ending, or may stand still.
                    let areas = if began.elapsed() < GIVING_WAY_TIME_MAX { root.areas.made() } else { Vec::new() };
                    let is_still_there = || {
                        std::thread::sleep(LOCK_PAUSE);
                        Self::is_held(path, purpose)
                    };
                    if !root.folder.gives_way(areas.first(), is_still_there) {
                        std::thread::sleep(LOCK_PAUSE);
                        continue;
                    }
                    return fail(format!(
                        "another root, with a copy of the state folder, is writing `{}`",
                        path.display()
                    ));
                }
            }
        }
    }

    pub fn open_if_free(path: &Path, purpose: Purpose) -> Option<Self> {
        Self::try_open(path, purpose, false).ok()?.ok()?
    }

    pub fn is_held(path: &Path, purpose: Purpose) -> bool {
        matches!(Self::try_open(path, purpose, false), Ok(Err(_)))
    }

    fn try_open(path: &Path, purpose: Purpose, create: bool) -> Result<Result<Option<Self>, Contended>> {
        let opened = File::options().read(true).write(true).create(create).truncate(false).open(path);
        let opened = if create { opened.map(Some) } else { found(opened) };
        let Some(file) = opened.cant("write", path)? else { return Ok(Ok(None)) };
        let file = Self(file, purpose);
        // Some network file systems have no locks, and must still be written to.
        let is_held = |locked| matches!(locked, Err(TryLockError::WouldBlock));
        Ok(match purpose {
            Purpose::Staging if is_held(try_lock_advisory(&file.0)) || !file.is_at(path)? => Err(Contended::SameRun),
            Purpose::Output { run_key } if is_held(try_lock_apart(&file.0, run_key)) => Err(Contended::SameRun),
            Purpose::Output { .. } if is_held(try_lock_apart(&file.0, COMMON_KEY)) || !file.is_at(path)? => {
                Err(Contended::AnotherRun)
            }
            _ => Ok(Some(file)),
        })
    }

    fn is_at(&self, path: &Path) -> Result<bool> {
        let named = found(fs::metadata(path)).cant("read", path)?;
        let inode = self.identity(path)?.inode;
        Ok(named.is_some_and(|named| file_identity(&named).inode == inode))
    }

    pub fn identity(&self, path: &Path) -> Result<FileIdentity> {
        Ok(file_identity(&self.0.metadata().cant("read", path)?))
    }
}

impl Drop for LockedFile {
    /// Closing isn't enough, since a command that is being started has a copy of the file.
    fn drop(&mut self) {
        match self.1 {
            Purpose::Staging => _ = offshoot_os::unlock_advisory(&self.0),
            Purpose::Output { run_key } => _ = [COMMON_KEY, run_key].map(|key| offshoot_os::unlock_apart(&self.0, key)),
        }
    }
}

pub struct Staged {
    pub path: PathBuf,
    owner: u64,
    file: Option<LockedFile>,
    known: Checkpoints,
    /// The file's inode, size and time when it was last closed.
    left: Option<(u64, u64, i64)>,
    is_changed: bool,
    /// Bytes below this are acknowledged, if only by a newer state folder. They are compared, and never written.
    protected: u64,
}

impl Staged {
    pub fn new(path: PathBuf, owner: u64) -> Self {
        Self { path, owner, file: None, known: Checkpoints::default(), left: None, is_changed: false, protected: 0 }
    }

    /// Returns whether the file is there.
    pub fn open(&mut self, root: &Root, create: bool) -> Result<bool> {
        if let Some(file) = &self.file
            && file.is_at(&self.path)?
        {
            return Ok(true);
        }
        self.close();
        self.file = LockedFile::open(root, &self.path, Purpose::Staging, create)?;
        let Some(file) = &self.file else { return Ok(false) };
        if self.left != Some(self.look()?) {
            (self.known, self.protected) = (Checkpoints::default(), 0);
            match Label::of_staged(root.run_id, &self.path).cant("read", &self.path)? {
                Some(label) => self.protected = label.acknowledged.min(file.identity(&self.path)?.size),
                None => self.protect(root, 0)?,
            }
        }
        Ok(true)
    }

    /// Makes the file if it is missing, and says whether it did. It takes no lock, so another must cover it.
    pub fn create(&mut self, root: &Root) -> bool {
        let Ok(file) = File::create_new(&self.path) else { return false };
        self.close();
        (self.file, self.known, self.protected) = (Some(LockedFile(file, Purpose::Staging)), Checkpoints::default(), 0);
        self.protect(root, 0).is_ok()
    }

    /// Closes a file whose checkpoints won't be used again.
    pub fn forget(mut self) {
        self.file = None;
    }

    pub fn close(&mut self) {
        if let (Some(file), true) = (&self.file, std::mem::take(&mut self.is_changed)) {
            // The system's own times can be too coarse to tell two writers apart.
            let _ = file.0.set_modified(SystemTime::now());
        }
        if self.file.is_some() {
            self.left = self.look().ok();
        }
        self.file = None;
    }

    /// Runs `work` with the file open if it exists, and leaves it open only if it was.
    pub fn visit<T>(&mut self, root: &Root, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        let was_open = self.file.is_some();
        let outcome = self.open(root, false)?.then(|| work(self)).transpose();
        if !was_open {
            self.close();
        }
        outcome
    }

    pub fn file(&self) -> Result<&File> {
        self.file.as_ref().map_or_else(|| self.tampered(), |file| Ok(&file.0))
    }

    fn look(&self) -> Result<(u64, u64, i64)> {
        let identity = file_identity(&self.file()?.metadata().cant("read", &self.path)?);
        Ok((identity.inode, identity.size, identity.modified_ns))
    }

    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> Result<u64> {
        Ok(self.look()?.1)
    }

    pub fn holds(&mut self, prefix: Prefix) -> Result<bool> {
        let (true, Some(file)) = (self.len()? >= prefix.len, &self.file) else { return Ok(false) };
        self.known.holds(prefix, |offset, length| read_at(&file.0, offset, length).cant("read", &self.path))
    }

    /// Takes the first bytes as given, even if they are gone, because nothing will read them again.
    pub fn assume(&mut self, prefix: Prefix) -> Result<()> {
        if self.len()? < prefix.len {
            self.file()?.set_len(prefix.len).cant("write", &self.path)?;
        }
        self.known.start_at(prefix);
        Ok(())
    }

    pub fn remember(&mut self, prefix: Prefix, was_saved: bool) {
        self.known.advance(prefix, was_saved);
    }

    pub fn protect(&mut self, root: &Root, acknowledged: u64) -> Result<()> {
        self.protected = self.protected.max(acknowledged);
        let label = Label { owner: self.owner, acknowledged: self.protected };
        match &self.file {
            Some(file) if !label.attach(root, &file.0) && self.protected > 0 => label.put_beside(root, &self.path),
            _ => Ok(()),
        }
    }

    pub fn protected(&self) -> u64 {
        self.protected
    }

    /// Drops what follows `len`, unless it is acknowledged.
    pub fn truncate(&mut self, len: u64) -> Result<()> {
        let len = len.max(self.protected);
        self.known.truncate(len);
        if self.len()? > len {
            self.is_changed = true;
            self.file()?.set_len(len).cant("write", &self.path)?;
        }
        Ok(())
    }

    /// `output` names the file in messages.
    pub fn write(&mut self, offset: u64, data: &[u8], output: &Path) -> Result<()> {
        self.is_changed = true;
        let file = self.file()?;
        if self.len()? != offset.max(self.protected) {
            return self.tampered();
        }
        let (repeated, fresh) = data.split_at(self.protected.saturating_sub(offset).min(data.len() as u64) as usize);
        if read_at(file, offset, repeated.len()).cant("read", &self.path)? != repeated {
            return diverged(output.display());
        }
        let (start, end) = (offset + repeated.len() as u64, offset + data.len() as u64);
        watch_write(&self.path, file, || write_at(file, start, fresh).cant("write", output))?;
        let (from, to) = (start - start % WRITEBACK_BYTES, end - end % WRITEBACK_BYTES);
        if from < to {
            start_writeback(file, from, to - from);
        }
        Ok(())
    }

    /// Fills the file with an output that this run has already published, so that a replay is compared with it.
    pub fn restore(&mut self, root: &Root, published: &Path) -> Result<()> {
        self.open(root, true)?;
        self.protected = 0;
        self.truncate(0)?;
        self.is_changed = true;
        let mut source = File::open(published).cant("read", published)?;
        let mut copy = self.file()?;
        let len = watch_write(&self.path, copy, || {
            copy.rewind().and_then(|()| std::io::copy(&mut source, &mut copy)).cant("write", &self.path)
        })?;
        self.protect(root, len)
    }

    pub fn tampered<T>(&self) -> Result<T> {
        fail(format!("something else has changed or removed the staging file `{}`", self.path.display()))
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        self.close();
    }
}
