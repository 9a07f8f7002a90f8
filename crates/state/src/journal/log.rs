//! A file of frames that one thread can append to while another syncs it.

use super::frames;
use crate::error::{Context, Result, fail, found};
use crate::folder::{Folder, open_private};
use crate::prefix::BLOCK_BYTES;
use crate::resaving::save_again;
use offshoot_os::{file_identity, sync_dir, write_at};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

pub struct Log {
    folder: Arc<Folder>,
    path: PathBuf,
    file: File,
    /// Held while appending. After a failed sync the system may have dropped any write, so nothing more is accepted.
    fault: Mutex<Option<Fault>>,
    /// Outside that lock, so that a reader never waits for a write.
    len: AtomicU64,
    durable: AtomicU64,
    /// Held while syncing. It says whether the file's name is durable.
    named: Mutex<bool>,
}

impl Log {
    /// Opens or makes a log, replays its first `limit` bytes, and cuts off what follows the last whole frame.
    pub fn open(folder: &Arc<Folder>, name: &str, limit: u64, visit: impl FnMut(&[u8]) -> Result<()>) -> Result<Self> {
        let path = folder.path.join(name);
        let file = open_private(&path)?;
        let mut len = frames::scan(&file, &path, limit, visit)?;
        if limit != u64::MAX && len < limit {
            return frames::damaged(&path, len);
        }
        if file.metadata().cant("read", &path)?.len() > len {
            file.set_len(len).cant("write", &path)?;
        }
        // All of a working copy has come from its mirror.
        let durable = if folder.is_mirrored() { len } else { 0 };
        if len == 0 {
            write_at(&file, 0, frames::MAGIC).cant("write", &path)?;
            len = frames::MAGIC.len() as u64;
        }
        let (len, durable, fault) = (len.into(), durable.into(), Mutex::new(None));
        Ok(Self { folder: folder.clone(), path, file, fault, len, durable, named: Mutex::new(false) })
    }

    /// Call it before reading a log that an earlier root has written, whose last sync may have failed.
    pub fn save_end_again(folder: &Folder, name: &str) -> Result<()> {
        let path = folder.path.join(name);
        let Some(file) = found(File::open(&path)).cant("read", &path)?.filter(|_| !folder.is_mirrored()) else {
            return Ok(());
        };
        let (end, durable) = frames::scan_with_durable(&file, &path, u64::MAX, |_| Ok(()))?;
        if end == 0 { Ok(()) } else { save_again(&path, durable).cant("sync", &path) }
    }

    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> u64 {
        self.len.load(SeqCst)
    }

    pub fn durable_len(&self) -> u64 {
        self.durable.load(SeqCst)
    }

    pub fn append(&self, payload: &[u8]) -> Result<()> {
        self.append_parts(&[payload])
    }

    /// Appends them as one frame. A large one isn't copied.
    pub fn append_parts(&self, parts: &[&[u8]]) -> Result<()> {
        let fault = self.fault.lock();
        fault.clone().map_or(Ok(()), Err)?;
        // A write would hide that a backup has been copied over the file.
        if self.file.metadata().cant("read", &self.path)?.len() != self.len() {
            return fail(format!("`{}` was overwritten while its run went on", self.path.display()));
        }
        let header = frames::header(self.len(), self.durable_len(), parts)?;
        let frame = [&[&header[..]], parts].concat();
        let write = |at: u64, bytes: &[u8]| write_at(&self.file, at, bytes).map(|()| at + bytes.len() as u64);
        let end = match frame.iter().map(|part| part.len()).sum() {
            ..=BLOCK_BYTES => write(self.len(), &frame.concat()),
            _ => frame.into_iter().try_fold(self.len(), write),
        };
        self.len.store(end.inspect_err(|_| _ = self.file.set_len(self.len())).cant("write", &self.path)?, SeqCst);
        Ok(())
    }

    /// Whether its name leads to another file, to none, or to another length. A disk that gives no answer says neither.
    pub fn is_displaced(&self) -> bool {
        let fault = self.fault.lock();
        let (Ok(named), Ok(own), None) = (found(self.path.metadata()), self.file.metadata(), &*fault) else {
            return false;
        };
        named.is_none_or(|named| file_identity(&named).inode != file_identity(&own).inode || named.len() != self.len())
    }

    pub fn read(&self, offset: u64) -> Result<Vec<u8>> {
        frames::read(&self.file, &self.path, offset)
    }

    pub fn scan(&self, visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let len = self.len();
        let end = frames::scan(&self.file, &self.path, len, visit)?;
        if end < len { frames::damaged(&self.path, end) } else { Ok(()) }
    }

    /// Makes all that has been appended durable, and the file's name too.
    pub fn sync(&self) -> Result<()> {
        let mut named = self.named.lock();
        self.fault.lock().clone().map_or(Ok(()), Err)?;
        let (durable, len) = (self.durable_len(), self.len());
        if durable == len && *named {
            return Ok(());
        }
        let outcome = match self.folder.is_mirrored() {
            true if durable == len => Ok(()),
            true => self.folder.mirror_open(&self.file, &self.path, durable..len),
            false => self.sync_locally(*named).cant("sync", &self.path),
        };
        *named = true;
        match &outcome {
            Ok(()) => self.durable.store(len, SeqCst),
            Err(fault) => *self.fault.lock() = Some(fault.clone()),
        }
        outcome
    }

    fn sync_locally(&self, is_named: bool) -> std::io::Result<()> {
        self.file.sync_data()?;
        let folders = self.path.ancestors().skip(1).take_while(|folder| folder.starts_with(&self.folder.path));
        folders.filter(|_| !is_named).try_for_each(sync_dir)
    }

    /// Takes the place of `other` in one step.
    pub fn replace(mut self, other: &Log) -> Result<Self> {
        self.file.sync_data().cant("sync", &self.path)?;
        fs::rename(&self.path, &other.path).cant("replace", &other.path)?;
        other.close();
        self.path.clone_from(&other.path);
        self.sync()?;
        Ok(self)
    }

    /// Refuses all further writes.
    pub fn close(&self) {
        *self.fault.lock() = fail::<()>("the journal is closed").err();
    }
}
