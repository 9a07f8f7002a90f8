//! What a service tells a root that it starts. It is a private file, since any user can read a command line.

use crate::error::{Error, Result};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::{fs, io};

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Briefing {
    /// The parameters of a new run, each as `NAME=VALUE`.
    pub arguments: Vec<String>,
}

impl Briefing {
    /// It isn't synced, since each root gets its own.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let mut file = offshoot_os::private_file_options().write(true).create(true).truncate(true).open(path)?;
        io::Write::write_all(&mut file, &serde_json::to_vec(self)?)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || -> io::Result<Self> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
        read().map_err(|error| Error::invalid(format!("cannot read `{}`: {error}", path.display())))
    }
}
