//! Tells which groups have a living guard, without opening them.
//!
//! Opening a group waits for whoever makes or removes any other, several times over. So a guard also locks one byte of the
//! folder above, at its group's inode number, which a listing shows. See journal/abandoned-cgroups.md.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;

/// A group that isn't on it may still be held, as by an earlier release.
pub struct Roll(File);

impl Roll {
    pub fn open(base: &Path) -> Option<Self> {
        File::open(base).ok().map(Self)
    }

    /// The group stays on it until the result is dropped, or this process dies.
    pub fn enter(self, inode: u64) -> Option<Self> {
        self.ask(libc::F_OFD_SETLK, libc::F_RDLCK, inode).map(|_| self)
    }

    pub fn has(&self, inode: u64) -> bool {
        self.ask(libc::F_OFD_GETLK, libc::F_WRLCK, inode) == Some(libc::F_RDLCK)
    }

    /// Gives the kind of lock that the kernel answers with.
    fn ask(&self, command: libc::c_int, kind: libc::c_int, inode: u64) -> Option<libc::c_int> {
        // SAFETY: it has only numbers. Zero counts from the file's start, and names no process.
        let mut lock: libc::flock = unsafe { std::mem::zeroed() };
        (lock.l_type, lock.l_start, lock.l_len) = (kind.try_into().ok()?, inode.try_into().ok()?, 1);
        // SAFETY: the file is open, and both commands take a `flock`.
        (unsafe { libc::fcntl(self.0.as_raw_fd(), command, &raw mut lock) } == 0).then_some(lock.l_type.into())
    }
}
