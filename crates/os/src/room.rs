//! Whether a disk has room, now or when a write last failed for lack of it.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

/// Several times what a small run's folder takes.
const PROBE_BYTES: usize = 512 << 10;
const PROBE_INODES: usize = 48;
const PROBE_FILE: &str = "room";

static WATCHED: OnceLock<PathBuf> = OnceLock::new();
static SCRATCH_IS_WATCHED: AtomicBool = AtomicBool::new(false);
static HAS_LACKED_ROOM: AtomicBool = AtomicBool::new(false);

/// Whether the disk, or the user's quota on it, has no room left. If so, the watched folder is tried at once, before
/// the failure frees anything.
pub fn is_disk_full(error: &io::Error) -> bool {
    let is_full = says_full(error);
    if is_full && !has_lacked_room() && WATCHED.get().is_some_and(|folder| lacks_room(folder)) {
        HAS_LACKED_ROOM.store(true, Relaxed);
    }
    is_full
}

/// The same for a write to the engine's scratch folder. If that is in the watched one nothing is tried, since the
/// writer may have freed its files already.
pub fn is_scratch_full(error: &io::Error) -> bool {
    HAS_LACKED_ROOM.fetch_or(says_full(error) && SCRATCH_IS_WATCHED.load(Relaxed), Relaxed);
    is_disk_full(error)
}

/// Says where the engine's scratch folder is, for [`is_scratch_full`].
pub fn note_scratch(folder: &Path) {
    SCRATCH_IS_WATCHED.store(WATCHED.get().is_some_and(|watched| folder.starts_with(watched)), Relaxed);
}

/// Chooses the one folder that [`has_lacked_room`] is about. No user's file may be in it.
pub fn watch_room(folder: &Path) {
    _ = WATCHED.set(folder.into());
}

/// Whether a write has failed in this process while the watched folder's disk was full.
pub fn has_lacked_room() -> bool {
    HAS_LACKED_ROOM.load(Relaxed)
}

/// It makes files, since the disk's free space would say nothing of quotas or inodes.
pub fn lacks_room(folder: &Path) -> bool {
    static PROBING: Mutex<()> = Mutex::new(());
    let (_alone, probe) = (PROBING.lock(), folder.join(PROBE_FILE));
    let written = std::fs::File::create(&probe).and_then(|mut file| file.write_all(&vec![0; PROBE_BYTES]));
    let written =
        written.and_then(|()| (1..PROBE_INODES).map(|_| tempfile::tempfile_in(folder)).collect::<io::Result<Vec<_>>>());
    _ = std::fs::remove_file(probe);
    written.is_err_and(|error| says_full(&error))
}

fn says_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub struct Inodes {
    pub free: u64,
    pub all: u64,
}

/// Of the disk that holds `path`, if it has a fixed number.
#[cfg(unix)]
pub fn inodes(path: &Path) -> Option<Inodes> {
    let disk = rustix::fs::statvfs(path).ok().filter(|disk| disk.f_files > 0 && disk.f_ffree <= disk.f_files)?;
    Some(Inodes { free: disk.f_ffree, all: disk.f_files })
}

#[cfg(windows)]
pub fn inodes(_: &Path) -> Option<Inodes> {
    None
}

/// The size of the disk that holds `path`.
#[cfg(unix)]
pub fn disk_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_blocks.saturating_mul(disk.f_frsize))
}

/// The size of the disk that holds `path`.
#[cfg(windows)]
pub fn disk_bytes(path: &Path) -> io::Result<u64> {
    use std::{os::windows::ffi::OsStrExt, ptr::null_mut};
    use windows_sys::Win32::Storage::FileSystem::GetDiskFreeSpaceExW;
    let (wide, mut total) = (Vec::from_iter(path.as_os_str().encode_wide().chain([0])), 0);
    // SAFETY: the name ends in a zero, and the two results that aren't wanted may be null.
    let done = unsafe { GetDiskFreeSpaceExW(wide.as_ptr(), null_mut(), &mut total, null_mut()) };
    if done == 0 { Err(io::Error::last_os_error()) } else { Ok(total) }
}
