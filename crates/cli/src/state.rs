//! The state folder that a command is about.

use crate::error::{Error, Result};
use offshoot_core::{Reply, Request};
use offshoot_run::{Record, folder, residence};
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
        set_aside_other_run(&self.state, None)?;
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

/// A URL's local folder is named by the URL alone, which may have been cleared and used again from elsewhere. The earlier
/// run's folder is then renamed, so that its notes, log and events don't pass for those of the run that is there now.
///
/// It comes before any use of a URL that a user names. The `record` is fetched if it is needed and not given.
pub fn set_aside_other_run(state: &Path, record: Option<&Record>) -> std::result::Result<(), offshoot_run::Error> {
    let (local, is_named) = (folder::local(state), std::env::var_os(folder::LOCAL_STATE_VARIABLE).is_some());
    // In this order, since a new run may be starting in a folder that holds nothing.
    if local == state
        || is_named
        || folder::taken_name(state).is_none()
        || offshoot_engine::is_live(state).unwrap_or(false)
    {
        return Ok(());
    }
    let Some(resident) = residence::resident_of(&local) else { return Ok(()) };
    let id = match record {
        Some(record) => Some(record.id.clone()),
        None => Record::read(state)?.map(|record| record.id),
    };
    if id.is_none_or(|id| id == resident) {
        return Ok(());
    }
    let aside = local.with_extension(&resident);
    match std::fs::rename(&local, &aside) {
        Ok(()) => {
            say!("`{}` holds another run than it did. That one's log is now in {}", state.display(), aside.display())
        }
        // Another process has just done so.
        Err(_) if residence::resident_of(&local) != Some(resident) => {}
        Err(error) => {
            return Err(offshoot_run::Error::cannot(&format!(
                "rename `{}`, which is an earlier run's",
                local.display()
            ))(error));
        }
    }
    Ok(())
}
