mod allotment;
mod attempt;
mod cores;
mod counters;
mod freezer;
mod hierarchy;
mod removal;
mod roll;
mod spawn;
mod vfork;
mod waiting;
mod witness;

pub use allotment::Allotment;
pub use attempt::Cgroup;
pub use cores::own_cores;
pub use freezer::may_freeze_commands;
pub use hierarchy::prepare_cgroups;
pub use removal::{remove_abandoned_cgroups, remove_cgroups_of};
pub use vfork::{Birth, Spawners};
pub use waiting::WaitingChild;
pub use witness::Witnesses;

use super::CgroupError;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

fn set(group: &Path, file: &str, value: impl ToString) -> io::Result<()> {
    File::options().write(true).open(group.join(file))?.write_all(value.to_string().as_bytes())
}

/// Empty if there is no such file.
fn text(group: &Path, file: &str) -> String {
    fs::read_to_string(group.join(file)).unwrap_or_default()
}

/// The number after `key` on a line of the file. A file that is one number has the empty key.
fn number(group: &Path, file: &str, key: &str) -> Option<u64> {
    // Such a file is short, and comes in one read.
    let mut bytes = [0; 1024];
    let length = File::open(group.join(file)).ok()?.read(&mut bytes).ok()?;
    number_in(str::from_utf8(&bytes[..length]).ok()?, key)
}

fn number_in(text: &str, key: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(key)?.trim().parse().ok())
}

fn is_removed(group: &Path) -> bool {
    matches!(group.try_exists(), Ok(false))
}

fn about(group: &Path, error: io::Error) -> io::Error {
    CgroupError::unless_passing(error, |error| format!("{}: {error}", group.display()))
}
