//! Keys that a store accepts, but then leaves out of its listings, or that hide other objects there. SeaweedFS and MinIO
//! keep objects in a tree of folders.

use crate::root::SinkRoot;
use futures::TryStreamExt;
use offshoot_s3::{ErrorKind, Head, Object, Server};
use offshoot_state::error::{Result, fail};
use offshoot_state::remote::metadata::stamp_of;
use std::path::Path;

/// For an object, or the marker of a folder, that is about to appear.
pub(super) async fn check_key(root: &SinkRoot, object: &Object, is_folder: bool) -> Result<()> {
    let Some(server) = object.server().await else { return Ok(()) };
    let refuse = |culprit: Server, fault: &str| {
        let doubt = if server == Server::Unknown { "its server doesn't say which store it is, and " } else { "" };
        fail(format!("can't write `{object}`: {doubt}{culprit:?} {fault}"))
    };
    let clash = |folder: &Object| {
        let fault = format!("can't have both an object and a folder called `{folder}`. Give one of them another name");
        refuse(if server == Server::Unknown { Server::MinIO } else { server }, &fault)
    };
    if server.may_be(Server::SeaweedFS) && object.key().contains('\\') {
        return refuse(Server::SeaweedFS, "would turn its `\\` into a `/`. Give it another name");
    }
    if server.may_be(Server::MinIO) && !is_folder && is_a_folder(object).await? {
        return clash(object);
    }
    let mut folder = if is_folder { object.clone() } else { object.parent() };
    while !folder.key().is_empty() {
        if server.may_be(Server::SeaweedFS) && folder.has_name_that_seaweed_hides() {
            let fault = format!("leaves the folder `{folder}` out of its listings. Give it another name");
            return refuse(Server::SeaweedFS, &fault);
        }
        if is_an_object(root, server, &folder).await? {
            return clash(&folder);
        }
        folder = folder.parent();
    }
    Ok(())
}

async fn is_a_folder(object: &Object) -> Result<bool> {
    match object.list_level("").try_next().await {
        Err(error) if error.kind == ErrorKind::Denied => Ok(false),
        first => Ok(first?.is_some()),
    }
}

/// It claims the name as a folder's, and asks the store only the first time.
async fn is_an_object(root: &SinkRoot, server: Server, folder: &Object) -> Result<bool> {
    let name = folder.to_string();
    let (is_known, claimed) = {
        let mut claims = root.claims.lock();
        (claims.is_owned(Path::new(&name)), claims.write_folder(Path::new(&name)))
    };
    if is_known {
        return Ok(claimed.is_err());
    }
    claimed?;
    // On SeaweedFS, another program's empty object may stand for the folder.
    let hides = |head: &Head| server.may_be(Server::MinIO) || head.len > 0 || stamp_of(&head.metadata).is_some();
    match folder.head().await {
        Err(error) if error.kind == ErrorKind::Denied => Ok(false),
        head => Ok(head?.is_some_and(|head| !head.is_folder && hides(&head))),
    }
}
