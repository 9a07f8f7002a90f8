//! Keeps each object that the run replaces until the run succeeds.
//!
//! A step that starts later may yet read or write the same object. That clash fails the run, and names the copy.

use super::Fact;
use super::leftovers::hidden_name;
use crate::claims::Claims;
use crate::encoding::key_of;
use crate::error::Result;
use crate::root::Root;
use offshoot_s3::{ErrorKind, Head, Object};
use offshoot_treatment::Fault;
use std::path::Path;

/// In place of the length of the URL of the folder that holds the copy.
const IN_VERSIONS: u64 = u64::MAX;

/// `head` is that of the object as it stands. The copy lies beside it, so that a bucket's rules for its folder cover both.
pub(super) async fn keep(root: &Root, object: &Object, head: &Head) -> Result<()> {
    let folder = object.parent();
    let (name, folder_name) = (object.to_string(), folder.to_string());
    if root.identities.lock().is_known(fact(&name))? {
        return Ok(());
    }
    if !head.is_versioned {
        Fact::Folder(folder_name.clone()).note_once(root)?;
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

/// Makes a claim on an object, and adds to a clash where the object's old content is.
pub(super) fn claim(root: &Root, object: &str, make: impl FnOnce(&mut Claims, &Path) -> Result<()>) -> Result<()> {
    let kept = root.identities.lock().get(fact(object))?;
    let mut claims = root.claims.lock();
    let (clash, place) = match (make(&mut claims, Path::new(object)), kept) {
        (Err(Fault::Failed(clash)), Some(IN_VERSIONS)) => (clash, "among the bucket's versions of it".into()),
        (Err(Fault::Failed(clash)), Some(len)) => {
            (clash, format!("as `{}/{}`", &object[..len as usize], hidden_name(root.run_id, key_of(&object))))
        }
        (claimed, _) => return claimed,
    };
    let clash = Fault::Failed(format!("{clash}. The object from before the run is kept {place}"));
    claims.reword_late_clash(&clash);
    Err(clash)
}

/// Fails if any root has read the object. A new root's claims have only what it has read itself.
pub(super) fn check_unread(root: &Root, object: &str) -> Result<()> {
    let is_read = root.identities.lock().is_known(key_of(&object))?;
    if is_read { claim(root, object, |claims, path| claims.read_and_written(path)) } else { Ok(()) }
}

fn fact(object: &str) -> u64 {
    key_of(&("kept", object))
}
