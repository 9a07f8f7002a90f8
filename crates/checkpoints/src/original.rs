//! One of a command's files, as it was when a snapshot was taken. The command may still write to it.

use crate::Site;
use offshoot_os::{FileIdentity, PathHandle, file_identity, file_mode, next_data, read_at, write_at};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

const READ_BYTES: u64 = 256 << 10;
/// A short file that changes while it is copied gets this many more tries, however late it is.
const QUICK_TRIES: u32 = 3;

/// How many are open in this process.
static OPEN: AtomicU64 = AtomicU64::new(0);

struct Open(Arc<File>);

impl Drop for Open {
    fn drop(&mut self) {
        OPEN.fetch_sub(1, Relaxed);
    }
}

/// Ends the taking of a snapshot, so that the next isn't late.
#[derive(Clone, Default)]
pub struct Interruption(Arc<AtomicBool>);

impl Interruption {
    pub fn raise(&self) {
        self.0.store(true, Relaxed);
    }

    pub fn check(&self) -> io::Result<()> {
        if self.0.load(Relaxed) { Err(io::Error::other("the next came too soon")) } else { Ok(()) }
    }
}

pub struct Original {
    /// From the working folder.
    pub path: PathBuf,
    pub was: FileIdentity,
    mode: u32,
    /// With this, the command may remove or replace it.
    open: Option<Open>,
    /// With this, it may grow.
    digest: Option<blake3::Hash>,
}

impl Original {
    pub fn new(path: PathBuf, handle: &PathHandle, metadata: &Metadata) -> io::Result<Self> {
        let open = Some(Open(handle.open_to_read()?.into()));
        OPEN.fetch_add(1, Relaxed);
        Ok(Self { path, was: file_identity(metadata), mode: file_mode(metadata), open, digest: None })
    }

    /// Snapshots may have a quarter of the process's open files.
    pub fn close_if_too_many(&mut self) {
        self.open.take_if(|_| OPEN.load(Relaxed) > offshoot_os::open_file_limit() / 4);
    }

    pub fn file(&self, work: &Path) -> io::Result<Arc<File>> {
        if let Some(open) = &self.open {
            return Ok(open.0.clone());
        }
        let is_same = |now: FileIdentity| (now.device, now.inode) == (self.was.device, self.was.inode);
        match PathHandle::open(&work.join(&self.path)) {
            Ok(handle) if handle.metadata().is_ok_and(|it| it.is_file() && is_same(file_identity(&it))) => {
                handle.open_to_read().map(Arc::new)
            }
            _ => Err(self.changed()),
        }
    }

    /// Fails unless `file` still starts with all that it had.
    pub fn check(&self, file: &File) -> io::Result<()> {
        let is_sound = self.is_unchanged(file)?
            || self.digest.is_some() && self.digest == self.digest_of(file, &Interruption::default())?;
        if is_sound { Ok(()) } else { Err(self.changed()) }
    }

    /// The part of [`Self::check`] that costs next to nothing.
    pub fn glance(&self) -> io::Result<()> {
        self.open.iter().filter(|_| self.digest.is_none()).try_for_each(|open| self.check(&open.0))
    }

    pub fn let_grow(&mut self, site: &Site) -> io::Result<()> {
        self.digest_of(&*self.file(&site.work)?, &site.interruption).map(|digest| self.digest = digest)
    }

    /// If it has changed, a later state will do until the `deadline`.
    pub fn copy_to(&mut self, site: &Site, copy: &File, deadline: Instant) -> io::Result<()> {
        let file = self.file(&site.work)?;
        for tries in 0.. {
            let is_short = self.was.size <= READ_BYTES;
            if !self.is_unchanged(&file)? {
                if Instant::now() > deadline && !(is_short && tries <= QUICK_TRIES) {
                    break;
                }
                self.was = file_identity(&file.metadata()?);
            }
            if tries > 0 {
                copy.set_len(0)?;
            }
            copy_start(&file, copy, self.was.size, &site.interruption)?;
            let start_will_do = !is_short || tries >= QUICK_TRIES;
            let digest = |file| self.digest_of(file, &site.interruption);
            if self.is_unchanged(&file)? || start_will_do && digest(&file)? == digest(copy)? {
                return Ok(());
            }
        }
        Err(self.changed())
    }

    pub fn give_time_and_mode(&self, copy: &Path) -> io::Result<()> {
        offshoot_os::set_modified(copy, self.was.modified_ns)?;
        offshoot_os::set_file_mode(copy, self.mode)
    }

    fn is_unchanged(&self, file: &File) -> io::Result<bool> {
        let now = file_identity(&file.metadata()?);
        Ok((now.size, now.modified_ns) == (self.was.size, self.was.modified_ns))
    }

    /// Of as much as this had. `None` if `file` is shorter.
    fn digest_of(&self, file: &File, interruption: &Interruption) -> io::Result<Option<blake3::Hash>> {
        let mut hasher = blake3::Hasher::new();
        for at in (0..self.was.size).step_by(READ_BYTES as usize) {
            interruption.check()?;
            hasher.update(&read_at(file, at, (self.was.size - at).min(READ_BYTES) as usize)?);
        }
        Ok((hasher.count() == self.was.size).then(|| hasher.finalize()))
    }

    fn changed(&self) -> io::Error {
        changed(&self.path)
    }
}

pub fn changed(path: &Path) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, format!("`{}` was changed after the rename", path.display()))
}

/// Holes stay open.
fn copy_start(file: &File, copy: &File, length: u64, interruption: &Interruption) -> io::Result<()> {
    let mut data = next_data(file, 0, length);
    while !data.is_empty() {
        for at in data.clone().step_by(READ_BYTES as usize) {
            interruption.check()?;
            write_at(copy, at, &read_at(file, at, (data.end - at).min(READ_BYTES) as usize)?)?;
        }
        data = next_data(file, data.end, length);
    }
    copy.set_len(length)
}
