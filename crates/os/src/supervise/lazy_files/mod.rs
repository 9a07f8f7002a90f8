//! Read-only files whose bytes this process gives as they are read. Only Linux has them, and only for root.
//!
//! Each is mounted over an ordinary file, in a mount namespace that only its readers enter. So the machine never sees the
//! mounts, and they end with the last process that holds the namespace, however that dies.

#[cfg(target_os = "linux")]
mod barring;
#[cfg(target_os = "linux")]
mod fuse;
#[cfg(target_os = "linux")]
mod mounting;

#[cfg(not(target_os = "linux"))]
pub use unsupported::{LazyMounts, admit_others, bar_others, start_in_namespace};
#[cfg(target_os = "linux")]
pub use {
    barring::{admit_others, bar_others},
    mounting::{LazyMounts, start_in_namespace},
};

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

pub struct LazyFile {
    pub size: u64,
    pub mode: u32,
    pub modified_ns: i64,
}

/// Knows the files by their numbers.
pub trait LazySource: Send + Sync + 'static {
    fn describe(&self, number: u64) -> io::Result<LazyFile>;

    /// It is called in the order of the reads. The range may pass the file's end. With `None`, the reader waits for as long
    /// as the files are served, since it might take an error for the end.
    fn read(self: Arc<Self>, number: u64, range: Range<u64>) -> impl Future<Output = Option<Vec<u8>>> + Send + 'static;
}

pub struct MountPlan {
    /// A process in whose namespace they are mounted. Without one, they get a new namespace.
    pub container: Option<u32>,
    /// Where the files are, as seen in that namespace.
    pub folder: PathBuf,
    /// Another folder there, which is covered meanwhile.
    pub spare_folder: PathBuf,
    /// Each file's number, and its path in `folder`. Neither it nor a folder in that path can then be renamed. It
    /// runs in that namespace, on a thread that has none of this process's descriptors.
    pub files: Box<dyn Iterator<Item = io::Result<(u64, PathBuf)>> + Send>,
}

#[cfg(not(target_os = "linux"))]
mod unsupported {
    use super::*;

    #[derive(Default)]
    pub struct LazyMounts {}

    impl LazyMounts {
        pub async fn mount(
            &mut self,
            _plan: MountPlan,
            _source: Arc<impl LazySource>,
            _until: impl Future<Output = ()>,
        ) -> io::Result<()> {
            Err(io::Error::other("only Linux can mount them"))
        }

        pub fn duplicate_device(&self) -> Option<io::Result<crate::supervise::PipeEnd>> {
            None
        }

        pub fn namespace(&self) -> Option<&str> {
            None
        }
    }

    pub fn bar_others(_path: &std::path::Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn admit_others(_path: &std::path::Path) -> io::Result<()> {
        Ok(())
    }

    pub fn start_in_namespace(_command: &mut std::process::Command, _namespace: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
