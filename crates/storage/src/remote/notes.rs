//! Small objects through which processes on different machines tell each other things. Every call blocks.

use super::bucket::Location;
use super::wait;
use crate::error::Error;
use futures::TryStreamExt;
use object_store::{ObjectStore, PutMode};

pub fn read(url: &str) -> Result<Option<Vec<u8>>, Error> {
    Ok(wait(Location::parse_object(url.as_bytes())?.content(Default::default()))?.map(Vec::from))
}

pub fn write(url: &str, content: Vec<u8>) -> Result<(), Error> {
    put(url, content, PutMode::Overwrite)
}

/// Leaves a note that exists as it is.
pub fn write_if_new(url: &str, content: Vec<u8>) -> Result<(), Error> {
    put(url, content, PutMode::Create)
}

fn put(url: &str, content: Vec<u8>, mode: PutMode) -> Result<(), Error> {
    let note = Location::parse_object(url.as_bytes())?;
    Ok(wait(async {
        match note.client().put_opts(&note.key, content.into(), mode.clone().into()).await {
            Ok(_) => Ok(()),
            // The library gives this error for any status of 409 too.
            Err(object_store::Error::AlreadyExists { .. }) if mode == PutMode::Create => Ok(()),
            Err(error) => Err(note.cant("write", &error)),
        }
    })?)
}

/// A note that can't be removed is left.
pub fn remove(url: &str) -> Result<(), Error> {
    let note = Location::parse_object(url.as_bytes())?;
    Ok(wait(async {
        note.remove().await;
        Ok(())
    })?)
}

/// The last part of the name of each note below a prefix.
pub fn list(prefix: &str) -> Result<Vec<String>, Error> {
    let folder = Location::parse(prefix.as_bytes())?;
    let listed = folder.client().list(Some(&folder.key));
    let names = listed.try_filter_map(async |meta| Ok(meta.location.filename().map(String::from)));
    Ok(wait(async { names.try_collect().await.map_err(|error| folder.cant("list", &error)) })?)
}
