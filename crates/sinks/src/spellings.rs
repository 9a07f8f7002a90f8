//! Finds two paths of a `write_files` that would be one file, where the file system ignores case.
//!
//! Systems differ in which names they take for one, so the system itself is asked: each path gets a twin in the staging
//! folder that holds its spelling.

use offshoot_filetree::one_name;
use offshoot_os::path_from_bytes;
use offshoot_state::error::{Context, Result, fail};
use std::fs;
use std::path::{Path, PathBuf};

pub struct Spellings(PathBuf);

impl Spellings {
    /// `None` if the system tells cases apart. `sample` is the lower-case name of a file in `staging`.
    pub fn if_needed(staging: &Path, sample: &str) -> Option<Self> {
        staging.join(sample.to_uppercase()).exists().then(|| Self(staging.join("spellings")))
    }

    pub fn add(&self, dir: &Path, path: &[u8]) -> Result<()> {
        let twin = self.0.join(path_from_bytes(path));
        match fs::read(&twin).ok().filter(|other| !other.is_empty()) {
            Some(other) if other == path => Ok(()),
            Some(other) => fail(format!("can't write in `{}`: {}", dir.display(), one_name(&other, path))),
            None => {
                let made = twin.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&twin, path));
                made.cant("write", &dir.join(path_from_bytes(path)))
            }
        }
    }
}
