//! Keys that SeaweedFS accepts, but at the cost of an object. It keeps objects in a tree of folders, and takes `\` for `/`.

use super::metadata::stamp_of;
use crate::error::{Result, fail};
use crate::root::Root;
use offshoot_s3::{ErrorKind, Object};
use std::path::Path;

/// For an object, or the marker of a folder, that is about to appear.
pub(super) async fn check_key(root: &Root, object: &Object, is_folder: bool) -> Result<()> {
    if !object.is_on_seaweed().await {
        return Ok(());
    }
    if object.key().contains('\\') {
        return fail(format!("can't write `{object}`: SeaweedFS would turn its `\\` into a `/`. Give it another name"));
    }
    let mut folder = if is_folder { object.clone() } else { object.parent() };
    while !folder.key().is_empty() {
        if is_an_object(root, &folder).await? {
            return fail(format!(
                "can't write `{object}`: SeaweedFS can't have both an object and a folder called `{folder}`. Give one of \
                 them another name"
            ));
        }
        folder = folder.parent();
    }
    Ok(())
}

/// It claims the name as a folder's, and asks the store only the first time.
async fn is_an_object(root: &Root, folder: &Object) -> Result<bool> {
    let name = folder.to_string();
    let (is_known, claimed) = {
        let mut claims = root.claims.lock();
        (claims.is_owned(Path::new(&name)), claims.write_folder(Path::new(&name)))
    };
    if is_known {
        return Ok(claimed.is_err());
    }
    claimed?;
    match folder.head().await {
        Err(error) if error.kind == ErrorKind::Denied => Ok(false),
        // Another program's empty object may stand for the folder.
        head => Ok(head?.is_some_and(|head| !head.is_folder && (head.len > 0 || stamp_of(&head.metadata).is_some()))),
    }
}
