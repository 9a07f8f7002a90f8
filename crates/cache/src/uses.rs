//! Who else has had a result than the step that made it, so that it can be listed and dropped under their names too.

use crate::blobs::BlobStore;
use crate::catalogue::Label;
use std::io;

pub const PREFIX: &str = "used-";

/// Comes before the hit. A user keeps the maker's scope, since dropping one scope must leave those that it only reads.
pub fn note(files: &BlobStore, entry: &str, maker: Label, user: Label) -> io::Result<()> {
    let user = Label { scope: maker.scope.clone(), ..user };
    if user == maker {
        return Ok(());
    }
    let encoded = postcard::to_stdvec(&user).map_err(io::Error::other)?;
    let name = format!("{PREFIX}{entry}-{}", &blake3::hash(&encoded).to_hex()[..32]);
    if files.peek(&name)?.is_some_and(|noted| noted == encoded) { Ok(()) } else { files.write(&name, encoded, true) }
}

/// The entry that a file of this name is about.
pub fn entry_of(name: &str) -> Option<&str> {
    Some(name.strip_prefix(PREFIX)?.split_once('-')?.0).filter(|entry| blake3::Hash::from_hex(entry).is_ok())
}

pub fn label(files: &BlobStore, name: &str) -> io::Result<Option<Label>> {
    Ok(files.peek(name)?.and_then(|noted| postcard::from_bytes(&noted).ok()))
}
