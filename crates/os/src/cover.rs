//! Makes the folder of a host's token read as empty to its agent and all that the agent starts. It takes root, on Linux.
//!
//! A mount belongs to a folder, and not to its name. So the name is covered anew before each command starts, and, for those that
//! are running, as soon as the system tells of a new folder.

use std::io;
use std::path::Path;

/// Tells engines the name.
const VARIABLE: &str = "OFFSHOOT_COVERED_FOLDER";

/// `name` is absolute. Call it before any thread starts.
pub fn cover_folder(name: &Path) -> io::Result<()> {
    system::begin(name)
}

/// Covers whatever folder has taken the name, if an agent has covered one.
pub fn renew_cover() -> io::Result<()> {
    let Some(name) = std::env::var_os(VARIABLE) else { return Ok(()) };
    system::renew(name.as_ref()).map_err(|error| io::Error::other(format!("`{}`: {error}", name.display())))
}

#[cfg(target_os = "linux")]
mod system {
    use super::*;
    use rustix::fs::{StatVfsMountFlags, inotify};
    use rustix::mount::{self, MountFlags, MountPropagationFlags};
    use std::io::Read;

    pub fn begin(name: &Path) -> io::Result<()> {
        // SAFETY: the table of descriptors isn't unshared.
        unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
        // Mounts stay out of the parent's view, and reach the namespaces that are made from this one.
        for propagation in [MountPropagationFlags::DOWNSTREAM, MountPropagationFlags::SHARED] {
            mount::mount_change("/", propagation | MountPropagationFlags::REC)?;
        }
        cover(name)?;
        // SAFETY: there is no other thread.
        unsafe { std::env::set_var(VARIABLE, name) };
        let (mut news, name) = (std::fs::File::from(inotify::init(inotify::CreateFlags::CLOEXEC)?), name.to_owned());
        let watch = move || {
            loop {
                let real = name.ancestors().filter_map(|folder| folder.canonicalize().ok());
                for folder in real.flat_map(|folder| Vec::from_iter(folder.ancestors().map(Path::to_owned))) {
                    _ = inotify::add_watch(&news, folder, inotify::WatchFlags::CREATE | inotify::WatchFlags::MOVED_TO);
                }
                // The next command meets the same error, and reports it.
                _ = renew(&name);
                _ = news.read(&mut [0; 4096]);
            }
        };
        std::thread::Builder::new().name("cover".into()).spawn(watch).map(drop)
    }

    pub fn renew(name: &Path) -> io::Result<()> {
        let entries = match name.read_dir() {
            Ok(entries) => entries.take(2).count(),
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        match entries {
            0 if rustix::fs::statvfs(name)?.f_flag.contains(StatVfsMountFlags::RDONLY) => Ok(()),
            2 if name.is_symlink() => Err(io::Error::other("it is now a link to a folder that has other files")),
            _ => cover(name),
        }
    }

    fn cover(name: &Path) -> io::Result<()> {
        Ok(mount::mount("none", name, "tmpfs", MountFlags::RDONLY, None)?)
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;
    pub use begin as renew;

    pub fn begin(_: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
