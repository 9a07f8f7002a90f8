//! A service without replicas knows its root only by a lock in the run's folder. Once that file has been moved, removed or
//! replaced, no cancel can reach the root, and another may start. So it ends as if it were killed, and touches nothing more.

use offshoot_os::file_identity;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// The lock's path and inode. No other file can get that inode, since this process has it open.
static LOCK: OnceLock<(PathBuf, u64)> = OnceLock::new();

fn inode(path: &Path) -> io::Result<u64> {
    path.metadata().map(|file| file_identity(&file).inode)
}

pub(crate) fn begin(lock: &Path) -> io::Result<()> {
    _ = LOCK.set((lock.into(), inode(lock)?));
    let keep_looking = || {
        loop {
            std::thread::sleep(LOOK_PERIOD);
            exit_if_over();
        }
    };
    std::thread::Builder::new().name("tenancy".into()).spawn(keep_looking).map(drop)
}

/// Call it before each commit.
pub fn exit_if_over() {
    let Some((lock, own)) = LOCK.get() else { return };
    if inode(lock).map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |found| found != *own) {
        std::process::exit(1);
    }
}
