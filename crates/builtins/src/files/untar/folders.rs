//! The folders that an archive has listed on the way to its latest entry.

use offshoot_graph::{FileHeader, FileTime};
use serde::{Deserialize, Serialize};

/// Outermost first, each with its path, mode and time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OpenFolders(Vec<(Vec<u8>, u32, Option<FileTime>)>);

pub fn is_inside(path: &[u8], folder: &[u8]) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| rest.starts_with(b"/"))
}

impl OpenFolders {
    /// Forgets those that `path` isn't in.
    pub fn move_to(&mut self, path: &[u8]) {
        self.0.retain(|(folder, ..)| is_inside(path, folder));
    }

    pub fn open(&mut self, path: Vec<u8>, mode: u32, time: Option<FileTime>) {
        self.0.push((path, mode, time));
    }

    /// Gives a header what is known of the folders above it, and a folder's its own time.
    pub fn describe(&self, header: &mut FileHeader) {
        for (folder, mode, time) in &self.0 {
            if header.path == folder[..] {
                header.notes.time = *time;
            } else if is_inside(&header.path, folder) {
                let depth = memchr::memchr_iter(b'/', folder).count();
                header.layout.folder_modes.resize(depth, None);
                header.layout.folder_modes.push(Some(*mode));
                header.notes.folder_times.resize(depth, None);
                header.notes.folder_times.push(*time);
            }
        }
    }
}
