//! Whether a local folder speaks for a run whose state is in object storage.
//!
//! The folder is named by the URL alone. The run may have been resumed from another since, or the URL may have been
//! cleared and used again.

use crate::error::{Error, Result};
use crate::{Record, folder};
use offshoot_graph::Release;
use std::path::Path;
use std::{fs, io};

/// It holds the run's id, and the number of the last root that began here.
const FILE: &str = "control.root";

/// The record must be durable by now. A local state needs the note only if it `is_served`.
pub fn note_root(state: &Path, run_id: &str, incarnation: u32, is_served: bool) -> io::Result<()> {
    let local = folder::local(state);
    if local == state && !is_served {
        Ok(())
    } else if local != state && incarnation == 1 && is_served {
        // Its service asks the store if a power loss has taken the note.
        fs::write(local.join(FILE), name(run_id, incarnation))
    } else {
        offshoot_os::replace_private_file(&local.join(FILE), name(run_id, incarnation).as_bytes())
    }
}

/// Whether a root has begun in a service's local folder. If so, a missing record is damage, and no power loss's doing.
pub fn has_begun(local: &Path) -> bool {
    local.join(FILE).exists()
}

/// The id of the run whose root last began in this local folder.
pub fn resident_of(local: &Path) -> Option<String> {
    Some(fs::read_to_string(local.join(FILE)).ok()?.split_once(' ')?.0.into())
}

/// The last root of this run that began in this local folder.
pub fn last_incarnation(local: &Path, run_id: &str) -> Option<u32> {
    fs::read_to_string(local.join(FILE)).ok()?.strip_prefix(run_id)?.strip_prefix(' ')?.parse().ok()
}

/// If not, the local folder says nothing of whether the run lives, or how it ended.
pub fn is_last_root_here(state: &Path) -> Result<bool> {
    let local = folder::local(state);
    if local == state {
        return Ok(true);
    }
    let Some((record, incarnation)) = offshoot_storage::last_root(state).map_err(Error::of)? else {
        return Ok(false);
    };
    let record = Record::decode(&record)?;
    Ok(match fs::read_to_string(local.join(FILE)) {
        Ok(noted) => noted == name(&record.id, incarnation),
        // Earlier releases left no note.
        Err(_) => record.sources.release() < Release::V0_2 && local.join(folder::LOG).exists(),
    })
}

/// Whether the last root of a service's local state came after the last that the service started. In doubt, it didn't.
pub fn is_last_root_by_hand(state: &Path) -> bool {
    let look = || {
        let noted = fs::read_to_string(state.join(FILE)).ok()?;
        let (record, incarnation) = offshoot_storage::last_root(state).ok()??;
        Some(noted != name(&Record::decode(&record).ok()?.id, incarnation))
    };
    look().unwrap_or(false)
}

fn name(run_id: &str, incarnation: u32) -> String {
    format!("{run_id} {incarnation}")
}
