//! Anonymous pipes on Windows can't be waited on, so everything here polls.

pub mod line;
pub mod pipe;
pub mod trees;

use std::io;
use std::time::Duration;

const POLL_PERIOD: Duration = Duration::from_millis(2);

fn check(succeeded: i32) -> io::Result<()> {
    if succeeded == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

pub fn is_shortage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
}

pub fn create_new_private_dir(path: &std::path::Path) -> io::Result<()> {
    std::fs::create_dir(path)
}

/// One counts as a link there, so it is never entered.
pub fn is_mount_point(_path: &std::path::Path) -> bool {
    false
}
