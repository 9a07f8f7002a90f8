//! A root file system made of an image's layers, which commands enter as they start. Only Linux has it.
//!
//! A container is a mount namespace, inside a user namespace unless this is root. It shares the machine's processes and
//! network, so a guard watches and ends its commands like any others. It is no security boundary, unless it is a *sandbox*.

use std::path::{Path, PathBuf};

#[cfg(target_os = "linux")]
pub(super) use super::unix::container::spawn_inside;
#[cfg(target_os = "linux")]
pub use super::unix::container::{become_container, loaded_libraries, open_beneath};
#[cfg(target_os = "linux")]
pub use super::unix::sandbox::{SandboxHandle, become_sandbox};
#[cfg(not(target_os = "linux"))]
pub use unsupported::*;

/// Is given the container's root once all is mounted there, while the machine's files can still be reached.
type Finish = Box<dyn Fn(&Path) -> std::io::Result<()>>;

pub struct ContainerPlan {
    /// From the top down. A sandbox may have none.
    pub layers: Vec<PathBuf>,
    /// An empty folder, for what is written to the image's files.
    pub scratch: PathBuf,
    /// Each of these folders and files is seen at a second path, read-only.
    pub binds: Vec<(PathBuf, PathBuf)>,
    /// Like those, but writable. The folders that are in it now can't be moved or removed there, so no link can take their place.
    pub fixed: (PathBuf, PathBuf),
    /// Like `binds`, but among the image's own files, where its links lead.
    pub drivers: Vec<(PathBuf, PathBuf)>,
    /// More of the machine's devices for a sandbox, each with its path there. Any other container has them all.
    pub devices: Vec<(PathBuf, PathBuf)>,
    /// The first process of another sandbox, whose network this one is to share.
    pub neighbour: Option<u32>,
    pub finish: Finish,
}

/// Where a command starts.
#[derive(Clone, Copy)]
pub struct Entrance {
    /// The process that has become the container.
    pub keeper: u32,
    pub is_sandbox: bool,
    pub folder: &'static str,
}

/// Runs a command to its end in a container that is no sandbox.
pub fn run_inside(
    command: std::process::Command,
    keeper: u32,
    folder: &'static str,
) -> std::io::Result<std::process::ExitStatus> {
    let entrance = Entrance { keeper, is_sandbox: false, folder };
    #[cfg(target_os = "linux")]
    {
        let mut child = None;
        spawn_inside(command, entrance, |mut command| {
            Ok((rustix::process::Pid::from_child(child.insert(command.spawn()?)), super::Starting::default()))
        })?;
        child.expect("it has started").wait()
    }
    #[cfg(not(target_os = "linux"))]
    {
        _ = (command, entrance);
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

/// Whether this folder of a container's upper layer was made in the place of the image's, so that nothing of that shows.
pub fn hides_lower_layers(_folder: &Path) -> bool {
    #[cfg(target_os = "linux")]
    return rustix::fs::lgetxattr(_folder, "user.overlay.opaque", &mut [0u8; 0]).is_ok();
    #[cfg(not(target_os = "linux"))]
    false
}

/// What this program needs beside it to run in any image. A static one needs nothing.
#[derive(Default)]
pub struct Libraries {
    pub loader: Option<PathBuf>,
    pub others: Vec<PathBuf>,
}

#[cfg(not(target_os = "linux"))]
mod unsupported {
    use std::io;

    pub fn become_container(_plan: &super::ContainerPlan) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn become_sandbox(_plan: &super::ContainerPlan) -> io::Result<u32> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub struct SandboxHandle;

    impl SandboxHandle {
        pub fn open(_first: u32) -> io::Result<Self> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub async fn empty(&self) -> io::Result<()> {
            Ok(())
        }
    }

    #[cfg(unix)]
    pub fn spawn_inside<T>(
        _command: std::process::Command,
        _entrance: super::Entrance,
        _spawn: impl FnOnce(std::process::Command) -> io::Result<T>,
    ) -> io::Result<T> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn open_beneath(_folder: &std::path::Path, _file: &std::path::Path) -> io::Result<std::fs::File> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn loaded_libraries() -> super::Libraries {
        super::Libraries::default()
    }
}
