//! The folders in which a run has put its files. An old file at one of its paths has either come with another folder, or was
//! put there by a rival, on a disk that doesn't count a rename as a change.

use crate::encoding::key_of;
use crate::error::Result;
use crate::root::Root;
use offshoot_os::{file_identity, path_bytes};
use std::path::Path;

/// What a folder is to the run.
#[derive(PartialEq)]
pub enum Home {
    /// It has put files in no other under this name.
    Only,
    /// It has also put some in a later one.
    First,
    Other,
}

/// Names the inode of the first folder of this name in which the run has put a file.
fn first(folder: &Path) -> u64 {
    key_of(&("home", path_bytes(folder)))
}

fn changing(folder: &Path) -> u64 {
    key_of(&("several homes", path_bytes(folder)))
}

fn inode_of(folder: &Path) -> Option<u64> {
    folder.metadata().ok().map(|it| file_identity(&it).inode)
}

pub fn note(root: &Root, folder: &Path) -> Result<()> {
    let Some(inode) = inode_of(folder) else { return Ok(()) };
    let mut facts = root.identities.lock();
    if !facts.is_unchanged(&root.journal, first(folder), inode)? {
        facts.first_seen(&root.journal, changing(folder), 0)?;
    }
    Ok(())
}

pub fn of(root: &Root, folder: &Path) -> Result<Home> {
    let (inode, facts) = (inode_of(folder), root.identities.lock());
    Ok(match facts.get(first(folder))? {
        known if known.is_none() || known != inode => Home::Other,
        _ if facts.is_known(changing(folder))? => Home::First,
        _ => Home::Only,
    })
}

/// Whether the run's folder of this name is now elsewhere, since it or one above it has been renamed within its own
/// folder. Another inode alone doesn't show that, as not every disk keeps its numbers.
pub fn has_moved(root: &Root, folder: &Path) -> Result<bool> {
    if of(root, folder)? != Home::Other {
        return Ok(false);
    }
    let Some(home) = root.identities.lock().get(first(folder))? else { return Ok(false) };
    let device = folder.metadata().ok().map(|it| file_identity(&it).device);
    let is_home = |it: std::fs::Metadata| {
        it.is_dir() && file_identity(&it).inode == home && Some(file_identity(&it).device) == device
    };
    let is_beside = |renamed: &Path| {
        let (siblings, rest) = (renamed.parent()?.read_dir().ok()?, folder.strip_prefix(renamed).ok()?);
        siblings.flatten().find(|sibling| sibling.path().join(rest).metadata().is_ok_and(is_home))
    };
    Ok(folder.ancestors().find_map(is_beside).is_some())
}
