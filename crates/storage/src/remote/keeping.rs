//! Keeps each object that the run replaces until the run succeeds.
//!
//! A step that starts later may yet read or write the same object. That clash fails the run, and names the copy.

use super::leftovers::{hidden_name, note_folder};
use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::root::Root;
use offshoot_s3::{ErrorKind, Head, Object};
use offshoot_treatment::Fault;

/// In place of the length of the URL of the folder that holds the copy.
const IN_VERSIONS: u64 = u64::MAX;

/// `head` is that of the object as it stands, and `folder` is one that the object is in.
pub(super) async fn keep(root: &Root, folder: &Object, object: &Object, head: &Head) -> Result<()> {
    let (name, folder_name) = (object.to_string(), folder.to_string());
    if root.identities.lock().get(fact(&name))?.is_some() {
        return Ok(());
    }
    if !head.is_versioned {
        note_folder(root, &folder_name)?;
        root.leftovers.note_copy();
        match object.copy_to(&folder.below(&hidden_name(root.run_id, key_of(&name)))?, head).await {
            // The keys may be for this one object, and an archived object can't be read at all.
            Err(error) if matches!(error.kind, ErrorKind::Denied | ErrorKind::Missing) => return Ok(()),
            copied => copied?,
        }
    }
    let place = if head.is_versioned { IN_VERSIONS } else { folder_name.trim_end_matches('/').len() as u64 };
    root.identities.lock().first_seen(&root.journal, fact(&name), place).map(drop)
}

/// Adds to the failure of a claim where the object's old content is.
pub(super) fn name_in_clash(root: &Root, object: &str, claimed: Result<()>) -> Result<()> {
    let Err(Fault::Failed(clash)) = &claimed else { return claimed };
    let place = match root.identities.lock().get(fact(object))? {
        None => return claimed,
        Some(IN_VERSIONS) => "among the bucket's versions of it".into(),
        Some(len) => format!("in `{}/{}`", &object[..len as usize], hidden_name(root.run_id, key_of(&object))),
    };
    fail(format!("{clash}. What it held before the run is kept {place}"))
}

fn fact(object: &str) -> u64 {
    key_of(&("kept", object))
}
