//! Reaches a file one name at a time and through no link, whatever is renamed meanwhile.
//!
//! Only Linux has containers, whose links lead elsewhere when they are followed from outside. Other systems go by paths.

use std::ffi::OsStr;
use std::fs::Metadata;
use std::io;
use std::path::Path;

/// A folder, a file or a link itself. It needs no right to read that.
#[cfg(target_os = "linux")]
pub struct PathHandle(std::fs::File);

#[cfg(target_os = "linux")]
impl PathHandle {
    /// Links are followed in all but the last name.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_at(rustix::fs::CWD, path.as_os_str())
    }

    pub fn entry(&self, name: &OsStr) -> io::Result<Self> {
        Self::open_at(&self.0, name)
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.0.metadata()
    }

    pub fn hard_link_entry(&self, name: &OsStr, link: &Path) -> io::Result<()> {
        Ok(rustix::fs::linkat(&self.0, name, rustix::fs::CWD, link, rustix::fs::AtFlags::empty())?)
    }

    /// For a file.
    pub fn open_to_read(&self) -> io::Result<std::fs::File> {
        std::fs::File::open(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&self.0)))
    }

    pub fn link_target(&self) -> io::Result<std::path::PathBuf> {
        Ok(crate::path_from_bytes(rustix::fs::readlinkat(&self.0, "", Vec::new())?.as_bytes()).to_path_buf())
    }

    fn open_at(folder: impl std::os::fd::AsFd, name: &OsStr) -> io::Result<Self> {
        use rustix::fs::{Mode, OFlags, openat};
        Ok(Self(openat(folder, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into()))
    }
}

#[cfg(not(target_os = "linux"))]
pub struct PathHandle(std::path::PathBuf);

#[cfg(not(target_os = "linux"))]
impl PathHandle {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(path.into()))
    }

    pub fn entry(&self, name: &OsStr) -> io::Result<Self> {
        Ok(Self(self.0.join(name)))
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.0.symlink_metadata()
    }

    pub fn hard_link_entry(&self, name: &OsStr, link: &Path) -> io::Result<()> {
        std::fs::hard_link(self.0.join(name), link)
    }

    pub fn open_to_read(&self) -> io::Result<std::fs::File> {
        std::fs::File::open(&self.0)
    }

    pub fn link_target(&self) -> io::Result<std::path::PathBuf> {
        self.0.read_link()
    }
}
