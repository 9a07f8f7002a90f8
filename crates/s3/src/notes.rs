//! Small objects through which processes on different machines tell each other things. Every call blocks.

use crate::limits::briefly;
use crate::{Object, Result, wait};
use futures::TryStreamExt;
use std::time::Duration;

pub fn read(url: &str) -> Result<Option<Vec<u8>>> {
    Ok(wait(Object::parse(url)?.read())?.map(Vec::from))
}

pub fn write(url: &str, content: Vec<u8>) -> Result<()> {
    wait(Object::parse(url)?.write([content.into()]))
}

/// Leaves a note that exists as it is.
pub fn write_if_new(url: &str, content: Vec<u8>) -> Result<()> {
    wait(Object::parse(url)?.write_if_new([content.into()])).map(drop)
}

/// Leaves a note that `revise` gives nothing for, or that has changed or gone meanwhile.
pub fn revise(url: &str, revise: impl FnOnce(&[u8]) -> Option<Vec<u8>>) -> Result<()> {
    let object = Object::parse(url)?;
    let Some((etag, old)) = wait(object.read_with_etag())? else { return Ok(()) };
    revise(&old).map_or(Ok(()), |new| wait(object.write_if_unchanged([new.into()], etag)).map(drop))
}

/// A note that can't be removed is left.
pub fn remove(url: &str) -> Result<()> {
    wait(async {
        Object::parse(url)?.remove().await;
        Ok(())
    })
}

/// The last part of the name of each note below a prefix.
pub fn list(prefix: &str) -> Result<Vec<String>> {
    wait(names(prefix))
}

/// The same, or `None` if it takes longer.
pub fn list_within(prefix: &str, patience: Duration) -> Result<Option<Vec<String>>> {
    wait(async { briefly(patience, names(prefix)).await.transpose() })
}

/// As [`read`], or `None` if it takes longer.
pub fn read_within(url: &str, patience: Duration) -> Result<Option<Option<Vec<u8>>>> {
    let object = Object::parse(url)?;
    Ok(wait(async { briefly(patience, object.read()).await.transpose() })?.map(|note| note.map(Vec::from)))
}

async fn names(prefix: &str) -> Result<Vec<String>> {
    let listed = Object::parse(prefix)?.list_tree("");
    listed.map_ok(|note| note.into_object().key.filename().unwrap_or_default().to_owned()).try_collect().await
}
