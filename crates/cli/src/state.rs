//! The state folder that a command is about.

use crate::error::{Error, Result};
use offshoot_core::{Reply, Request};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct StateArg {
    /// The run's state folder
    #[arg(value_name = "DIR")]
    pub state: PathBuf,
}

impl StateArg {
    /// The folder, if it holds a run.
    pub fn existing(&self) -> Result<&Path> {
        if !offshoot_engine::is_live(&self.state).unwrap_or(false) {
            offshoot_storage::outputs(&self.state).map_err(Error::invalid)?;
        }
        Ok(&self.state)
    }

    /// Has the live root carry out a request.
    pub fn order(&self, request: Request) -> Result {
        match offshoot_engine::ask_root(self.existing()?, request).map_err(Error::failed_to("reach the run"))? {
            Some(Reply::Refused(reason)) => Err(Error::failed(reason)),
            Some(_) => Ok(()),
            None => Err(Error::failed(format!("the run in `{}` is not running", self.state.display()))),
        }
    }
}
