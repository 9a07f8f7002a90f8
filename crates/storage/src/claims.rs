//! Which paths the run reads and writes, so that it writes none twice, and none that it reads.

use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::table::Table;
use offshoot_os::path_bytes;
use std::collections::HashMap;
use std::path::Path;

/// Owners that aren't sinks.
const READ: u64 = 0;
const READ_AND_WRITTEN: u64 = 1;
const WRITTEN_TWICE: u64 = 2;
const FOLDER: u64 = 3;

/// Says whether a glob covers a path, which is given relative to the glob's base.
pub type Covers = Box<dyn Fn(&[u8]) -> bool + Send>;

/// Paths must be canonical. A conflict is remembered, so the sink that came first can't publish either.
#[derive(Default)]
pub struct Claims {
    owners: Table,
    /// By their base folder, with their own keys. A glob claims whatever it could match, at no cost for each file.
    globs: HashMap<u64, Vec<(u64, Covers)>>,
}

impl Claims {
    pub fn read(&mut self, path: &Path) -> Result<()> {
        self.check_unwritten(path)?;
        self.owners.insert(key(path), READ);
        Ok(())
    }

    pub fn check_unwritten(&mut self, path: &Path) -> Result<()> {
        if matches!(self.owners.get(key(path)), None | Some(READ)) {
            return Ok(());
        }
        self.owners.insert(key(path), READ_AND_WRITTEN);
        read_and_written(path)
    }

    pub fn read_glob(&mut self, base: &Path, glob: u64, covers: Covers) {
        let globs = self.globs.entry(key(base)).or_default();
        if globs.iter().all(|(known, _)| *known != glob) {
            globs.push((glob, covers));
        }
    }

    /// The same owner may ask again.
    pub fn write(&mut self, path: &Path, owner: u64) -> Result<()> {
        if self.is_globbed(path) {
            return read_and_written(path);
        }
        self.take(path, owner)
    }

    /// Any number of sinks may need one folder, but it can't be a file too.
    pub fn write_folder(&mut self, path: &Path) -> Result<()> {
        self.take(path, FOLDER)
    }

    fn take(&mut self, path: &Path, owner: u64) -> Result<()> {
        let key = key(path);
        match self.owners.get(key) {
            None => self.owners.insert(key, owner),
            Some(known) if known == owner => {}
            Some(READ | READ_AND_WRITTEN) => return read_and_written(path),
            Some(_) => {
                self.owners.insert(key, WRITTEN_TWICE);
                return written_twice(path);
            }
        }
        Ok(())
    }

    pub fn release(&mut self, path: &Path, owner: u64) {
        if self.owners.get(key(path)) == Some(owner) {
            self.owners.remove(key(path));
        }
    }

    fn is_globbed(&self, path: &Path) -> bool {
        let covered_from = |base: &Path| {
            let (Some(globs), Ok(rest)) = (self.globs.get(&key(base)), path.strip_prefix(base)) else { return false };
            let parts: Vec<_> = rest.iter().map(offshoot_os::os_str_bytes).collect();
            globs.iter().any(|(_, covers)| covers(&parts.join(&b'/')))
        };
        !self.globs.is_empty() && path.ancestors().skip(1).any(covered_from)
    }
}

fn key(path: &Path) -> u64 {
    key_of(&path_bytes(path))
}

pub fn read_and_written<T>(path: &Path) -> Result<T> {
    fail(format!(
        "the run both reads and writes `{}`. Write to another path, or exclude it from the glob",
        path.display()
    ))
}

pub fn written_twice<T>(path: &Path) -> Result<T> {
    fail(format!("the run writes `{}` twice. Give each output its own path", path.display()))
}
