//! Pulls OCI images, and keeps their checked and unpacked layers in a machine's store.
//!
//! [`pin`] turns a tag into a digest. All that [`Store::get`] then takes from a registry is checked against that digest,
//! directly or through a manifest, before it is used.

#[cfg(target_os = "linux")]
mod cover;
mod cpu;
mod digest;
#[cfg(target_os = "linux")]
mod layer;
mod login;
mod manifest;
mod registry;
#[cfg(target_os = "linux")]
mod seal;
mod session;
mod store;
mod turn;

pub use registry::pin;
pub use store::{Store, Unpacked};

#[cfg(not(target_os = "linux"))]
mod cover {
    use std::io;
    use std::path::{Path, PathBuf};

    pub fn make(_layers: &[PathBuf], _cover: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(not(target_os = "linux"))]
mod layer {
    use std::{io, path::Path};

    pub fn unpack(_archive: impl io::Read, _folder: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn hides_all_below(_folder: &Path) -> bool {
        false
    }
}

#[cfg(not(target_os = "linux"))]
mod seal {
    use std::{io, path::Path};

    pub fn of_tree(_layer: &Path) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn of_top(_layer: &Path) -> Option<[i64; 3]> {
        None
    }
}
