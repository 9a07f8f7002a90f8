//! A root file system made of an image's layers, which commands enter as they start. Only Linux has it.
//!
//! A container is a mount namespace, inside a user namespace unless this is root. It shares the machine's processes and
//! network, so a guard watches and ends its commands like any others. It is no security boundary.

use std::path::PathBuf;

#[cfg(target_os = "linux")]
pub use super::unix::container::{become_container, enter_container, loaded_libraries, open_beneath};
#[cfg(not(target_os = "linux"))]
pub use unsupported::*;

pub struct ContainerPlan {
    /// From the top down.
    pub layers: Vec<PathBuf>,
    /// An empty folder, for what is written to the image's files.
    pub scratch: PathBuf,
    /// Each of these folders and files is seen at a second path. The files are read-only.
    pub binds: Vec<(PathBuf, PathBuf)>,
    /// Like those, but the folders that are in it now can't be moved or removed there, so no link can take their place.
    pub fixed: (PathBuf, PathBuf),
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

    pub fn enter_container(_command: &mut std::process::Command, _keeper: u32, _folder: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn open_beneath(_folder: &std::path::Path, _file: &std::path::Path) -> io::Result<std::fs::File> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn loaded_libraries() -> super::Libraries {
        super::Libraries::default()
    }
}
