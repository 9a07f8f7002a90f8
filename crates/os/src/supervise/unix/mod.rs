#[cfg(target_os = "linux")]
pub mod container;
pub mod line;
#[cfg(target_os = "linux")]
mod name_servers;
#[cfg(target_os = "linux")]
pub mod network;
pub mod pipe;
#[cfg(target_os = "linux")]
pub mod sandbox;
mod spare_core;
pub mod trees;
#[cfg(target_os = "linux")]
pub mod waits;

#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(target_os = "macos", path = "macos.rs")]
pub(super) mod kernel;

pub use kernel::is_mount_point;

use rustix::io::Errno;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Whether the system lacks something for now. A program that has just been written can also be busy for a moment.
pub fn is_shortage(error: &io::Error) -> bool {
    const LACKS: [Errno; 6] = [Errno::MFILE, Errno::NFILE, Errno::AGAIN, Errno::NOMEM, Errno::NOBUFS, Errno::TXTBSY];
    Errno::from_io_error(error).is_some_and(|number| LACKS.contains(&number))
}

/// Fails if it exists.
pub fn create_new_private_dir(path: &Path) -> io::Result<()> {
    std::fs::DirBuilder::new().mode(0o700).create(path)
}
