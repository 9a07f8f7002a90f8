//! What a copy of a tree needs beyond bytes and modes: times, hard links and holes.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::path::Path;

pub use system::*;

/// Makes one folder, with this mode as far as the umask allows.
#[cfg_attr(windows, allow(unused_variables))]
pub fn create_dir_with_mode(path: &Path, mode: u32) -> io::Result<()> {
    #[cfg(unix)]
    return std::os::unix::fs::DirBuilderExt::mode(&mut std::fs::DirBuilder::new(), mode).create(path);
    #[cfg(windows)]
    std::fs::create_dir(path)
}

#[cfg(unix)]
mod system {
    use super::*;
    use rustix::fs::{AtFlags, CWD, SeekFrom, Timespec, Timestamps, UTIME_NOW, seek, utimensat};
    use std::os::unix::fs::MetadataExt;

    /// Sets when it was last modified, in nanoseconds since 1970. A link isn't followed.
    pub fn set_modified(path: &Path, time: i64) -> io::Result<()> {
        const SECOND: i64 = 1_000_000_000;
        let last_modification = Timespec { tv_sec: time.div_euclid(SECOND), tv_nsec: time.rem_euclid(SECOND) as _ };
        // Some FUSE mounts ignore a change of one time alone.
        let times = Timestamps { last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_NOW }, last_modification };
        Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    /// How many names a file has.
    pub fn name_count(metadata: &Metadata) -> u64 {
        metadata.nlink()
    }

    /// Whether it takes less of the disk than its length.
    pub fn may_have_holes(metadata: &Metadata) -> bool {
        metadata.blocks().saturating_mul(512) < metadata.len()
    }

    /// The first range from `from` on that isn't a hole. It is empty if there is none before `length`.
    pub fn next_data(file: &File, from: u64, length: u64) -> Range<u64> {
        match seek(file, SeekFrom::Data(from)) {
            Ok(start) => start.min(length)..seek(file, SeekFrom::Hole(start)).unwrap_or(length).min(length),
            Err(rustix::io::Errno::NXIO) => length..length,
            Err(_) => from..length,
        }
    }
}

#[cfg(windows)]
mod system {
    use super::*;
    use std::os::windows::fs::OpenOptionsExt;
    use std::time::{Duration, UNIX_EPOCH};

    pub fn set_modified(path: &Path, time: i64) -> io::Result<()> {
        const WRITE_ATTRIBUTES: u32 = 0x100;
        const FOLDERS_AND_LINKS_THEMSELVES: u32 = 0x0220_0000;
        let file =
            File::options().access_mode(WRITE_ATTRIBUTES).custom_flags(FOLDERS_AND_LINKS_THEMSELVES).open(path)?;
        let distance = Duration::from_nanos(time.unsigned_abs());
        file.set_modified(if time < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance })
    }

    pub fn name_count(_: &Metadata) -> u64 {
        1
    }

    pub fn may_have_holes(_: &Metadata) -> bool {
        false
    }

    pub fn next_data(_: &File, from: u64, length: u64) -> Range<u64> {
        from..length
    }
}

/// Of a file's content or attributes. No program can set it. Windows doesn't tell.
pub fn time_of_last_change(metadata: &std::fs::Metadata) -> Option<std::time::SystemTime> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        let since = std::time::Duration::new(metadata.ctime().try_into().ok()?, metadata.ctime_nsec().try_into().ok()?);
        std::time::UNIX_EPOCH.checked_add(since)
    }
    #[cfg(not(unix))]
    {
        _ = metadata;
        None
    }
}
