//! The folder that holds one engine's attempts.
//!
//! Its name is short, since the path of a Unix socket below it may have only about 100 bytes. The engine holds a lock
//! on a file in it, which lists its guards' tags. So if the engine and its guard are killed together, any later engine
//! can tell, and can remove the folder and the processes that were left.

use crate::guard::tags_from;
use offshoot_filetree::remove_tree;
use offshoot_os::supervise::kill_tagged;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

const PREFIX: &str = "osh-";
const RANDOM_LETTERS: usize = 5;
const LOCK: &str = "offshoot.lock";

pub struct Workplace {
    pub folder: PathBuf,
    lock: File,
    lock_path: PathBuf,
    /// The first tag of the last guard that was noted.
    noted: Option<u64>,
}

impl Workplace {
    /// `parent` may be a folder that anybody can write in.
    pub fn create(parent: &Path) -> io::Result<Self> {
        offshoot_os::create_private_dir(parent)?;
        let folder = loop {
            let letters: String = std::iter::repeat_with(fastrand::alphanumeric).take(RANDOM_LETTERS).collect();
            let folder = parent.join(format!("{PREFIX}{letters}"));
            match offshoot_os::supervise::create_new_private_dir(&folder) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                created => break created.map(|()| folder)?,
            }
        };
        let opened = offshoot_filetree::mark_own(&folder).and_then(|()| open_lock(&folder));
        let (lock, lock_path) = opened.inspect_err(|_| _ = remove_tree(&folder))?;
        Ok(Self { folder, lock, lock_path, noted: None })
    }

    /// False once a guard that failed, or a cleaner of temporary files, has removed it.
    pub fn stands(&self) -> bool {
        is_own(&self.folder) && self.lock_path.exists()
    }

    /// Gives whether the guard is new here.
    pub fn note_guard(&mut self, first_tag: u64) -> io::Result<bool> {
        if self.noted == Some(first_tag) {
            return Ok(false);
        }
        self.lock.write_all(&first_tag.to_le_bytes())?;
        self.noted = Some(first_tag);
        Ok(true)
    }
}

/// The file gets the name that others look for only once it is locked. If it can't be, they leave the folder alone.
fn open_lock(folder: &Path) -> io::Result<(File, PathBuf)> {
    let (first, last) = (folder.join("unlocked"), folder.join(LOCK));
    let file = File::create_new(&first)?;
    if file.try_lock().is_err() {
        return Ok((file, first));
    }
    fs::rename(&first, &last).map(|()| (file, last))
}

fn is_own(folder: &Path) -> bool {
    folder.symlink_metadata().is_ok_and(|metadata| metadata.is_dir() && offshoot_os::is_own_file(&metadata))
}

/// Removes the folders and kills the commands that this user's dead engines have left in `parent`. It blocks.
pub fn clear_abandoned(parent: &Path) {
    let entries = parent.read_dir().into_iter().flatten().flatten();
    let named = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(PREFIX));
    for folder in named.map(|entry| entry.path()).filter(|folder| is_own(folder)) {
        let lock = File::options().read(true).write(true).open(folder.join(LOCK));
        let Some(mut lock) = lock.ok().filter(|lock| lock.try_lock().is_ok()) else { continue };
        let mut first_tag = [0; size_of::<u64>()];
        while io::Read::read_exact(&mut lock, &mut first_tag).is_ok() {
            tags_from(u64::from_le_bytes(first_tag)).into_iter().for_each(kill_tagged);
        }
        _ = remove_tree(&folder);
    }
    offshoot_folders::clear_abandoned(parent);
}
