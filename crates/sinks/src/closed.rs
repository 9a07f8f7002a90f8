//! The folders that a run has saved read-only. It opens them again for files that come later.

use offshoot_os::path_bytes;
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::table::Table;
use std::path::Path;

/// The rights that a folder's owner needs to put files in it.
pub const OWNER: u32 = 0o700;

pub struct ClosedFolders {
    modes: Table,
    is_empty: bool,
}

impl ClosedFolders {
    pub fn new(state_folder: &Path) -> Self {
        Self { modes: Table::new(state_folder), is_empty: true }
    }

    /// Notes the mode that a folder came with.
    pub fn note(&mut self, folder: &Path, mode: u32) {
        self.is_empty &= mode & OWNER == OWNER;
        if !self.is_empty {
            self.modes.insert(key_of(&path_bytes(folder)), mode.into());
        }
    }

    /// The mode that it came with, if that closed it.
    pub fn mode_of(&self, folder: &Path) -> Result<Option<u32>> {
        let mode = if self.is_empty { None } else { self.modes.get(key_of(&path_bytes(folder)))? };
        Ok(mode.map(|mode| mode as u32).filter(|mode| mode & OWNER != OWNER))
    }
}
