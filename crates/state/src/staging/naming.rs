//! How far a sink has got with giving its files their names.
//!
//! A staged file that has gone was either renamed, and may since have been taken away, or was lost. This mark is moved on
//! before each rename, and so tells a later root which. It isn't synced: where it lags or is missing, a file counts as
//! named only if its bytes are in place.

use offshoot_os::{private_file_options, write_at};
use std::cell::OnceCell;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

pub struct NamingMark {
    path: PathBuf,
    file: OnceCell<Option<File>>,
}

impl NamingMark {
    pub fn at(path: &Path) -> Self {
        Self { path: path.into(), file: OnceCell::new() }
    }

    /// Says that the file with this index is about to be named.
    pub fn reach(&self, index: u64) {
        let open = || private_file_options().write(true).create(true).truncate(false).open(&self.path).ok();
        _ = self.file.get_or_init(open).as_ref().map(|file| write_at(file, 0, &(index + 1).to_le_bytes()));
    }

    /// Says that none has been named after all.
    pub fn take_back(path: &Path) {
        _ = File::options().write(true).truncate(true).open(path);
    }

    /// How many files a root has begun to name.
    pub fn read(path: &Path) -> u64 {
        fs::read(path).ok().and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes)
    }
}
