//! Tells a queued run from its copy in a backup, which may be older than its `once` commands, or its group's next run.
//!
//! Such a run has a file that holds its own inode and time of birth, until a root has made the run's state. A restore
//! after that makes the file anew, even if it leaves the others of the data folder in place. Without the file, or a time
//! of birth, nothing is known.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

pub fn path(data: &Path, id: &str) -> PathBuf {
    data.join("seals").join(id)
}

pub fn make(seal: &Path) -> io::Result<()> {
    seal.parent().map_or(Ok(()), offshoot_os::create_private_dir)?;
    let mut file = File::create_new(seal)?;
    file.write_all(identity(&file.metadata()?).unwrap_or_default().as_bytes())
}

pub fn is_a_copy(seal: &Path) -> bool {
    // A power loss may have left it without its content.
    let noted = fs::read_to_string(seal).ok().filter(|noted| noted.ends_with('\n'));
    noted.zip(seal.metadata().ok().as_ref().and_then(identity)).is_some_and(|(noted, own)| noted != own)
}

fn identity(file: &Metadata) -> Option<String> {
    let born = file.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|born| !born.is_zero())?;
    Some(format!("{} {}\n", offshoot_os::file_identity(file).inode, born.as_nanos()))
}
