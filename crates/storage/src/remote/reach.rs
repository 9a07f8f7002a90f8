//! Whether this engine can use a bucket in the root's place.
//!
//! The program didn't ask for `_fetch` and `_stage` to run here, so they mustn't fail for it. Whatever goes wrong sends
//! them to the root, whose answer counts.

use super::download::fetch_version;
use super::leftovers::hidden_name;
use super::registrar::{Question, ask, ask_for};
use super::wait;
use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::store::Store;
use bytes::Bytes;
use offshoot_graph::objects::ObjectRange;
use offshoot_graph::{Location, ObjectUrl};
use offshoot_s3::{Checksum, Object};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// A firewall may drop requests without a word.
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(5);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(120);
/// A run may compute a folder for each item.
const WRITABLE_MAX: usize = 256;

#[derive(Default)]
pub struct Reach {
    /// When each last failed, or `None` if it works.
    buckets: Mutex<BTreeMap<String, Option<Instant>>>,
    /// The folders in which this engine has been able to stage.
    writable: Mutex<BTreeSet<String>>,
    /// What the root has answered to [`Question::Endpoint`].
    root_endpoint: OnceLock<u64>,
}

/// Sends a source or a sink to the root if this engine has another endpoint, and so perhaps another store's bucket of that
/// name. A root without keys has no store that it could differ from.
pub fn check_same_store(store: &Arc<Store>, url: &ObjectUrl) -> Result<()> {
    let bucket = store.line.get().and_then(|_| Object::parse(format!("s3://{}/", url.bucket)).ok());
    match bucket {
        Some(bucket) if ![0, endpoint_of(&bucket)].contains(&root_endpoint(store, &bucket)?) => Err(Fault::OnlyOnRoot),
        _ => Ok(()),
    }
}

fn root_endpoint(store: &Arc<Store>, object: &Object) -> Result<u64> {
    if let Some(known) = store.reach.root_endpoint.get() {
        return Ok(*known);
    }
    let answer = wait(ask(store.clone(), Question::Endpoint { object: object.to_string() }))?;
    Ok(*store.reach.root_endpoint.get_or_init(|| answer))
}

/// For a bucket that the program itself reads on this engine.
pub(super) fn trust(store: &Store, object: &Object) {
    store.reach.buckets.lock().insert(object.bucket().into(), None);
}

/// An engine whose endpoint isn't the root's may have another store's bucket of that name, so it sends it nothing.
pub fn object(store: &Arc<Store>, url: &str) -> Result<Object> {
    if store.line.get().is_none() {
        return Ok(Object::parse(url)?);
    }
    let object = Object::parse(url).map_err(|_| Fault::OnlyOnRoot)?;
    let known = store.reach.buckets.lock().get(object.bucket()).copied();
    match known {
        Some(None) => return Ok(object),
        Some(Some(failed_at)) if failed_at.elapsed() < TRY_AGAIN_AFTER => return Err(Fault::OnlyOnRoot),
        _ => {}
    }
    let is_same = root_endpoint(store, &object)? == endpoint_of(&object);
    let works = wait(async {
        Ok(is_same && matches!(tokio::time::timeout(FIRST_ANSWER_WAIT, object.head()).await, Ok(Ok(_))))
    })?;
    store.reach.buckets.lock().insert(object.bucket().into(), (!works).then(Instant::now));
    if works { Ok(object) } else { Err(Fault::OnlyOnRoot) }
}

/// Reads here, or else has the root read. `None` if that version is gone.
pub async fn read(store: Arc<Store>, part: ObjectRange) -> Result<Option<Bytes>> {
    here_or_on_root(store, part, read_here, Question::Range).await
}

/// The store's, if the range is a whole object.
pub async fn checksum(store: Arc<Store>, part: ObjectRange) -> Result<Option<Checksum>> {
    if part.range.start > 0 { Ok(None) } else { here_or_on_root(store, part, checksum_here, Question::Checksum).await }
}

async fn here_or_on_root<T: DeserializeOwned, F: Future<Output = Result<T>>>(
    store: Arc<Store>,
    part: ObjectRange,
    here: fn(ObjectRange) -> F,
    question: fn(ObjectRange) -> Question,
) -> Result<T> {
    let (own, url) = (store.clone(), part.url.clone());
    let reached = tokio::task::spawn_blocking(move || check_allowed(&url).and_then(|()| object(&own, &url))).await;
    if let Ok(object) = reached.or_else(|error| fail(error.to_string()))? {
        match here(part.clone()).await.map_err(|fault| give_up(&store, &object, fault)) {
            Err(Fault::OnlyOnRoot) => {}
            done => return done,
        }
    }
    ask_for(store, question(part)).await
}

pub(super) async fn checksum_here(ObjectRange { url, etag, range }: ObjectRange) -> Result<Option<Checksum>> {
    check_allowed(&url)?;
    Ok(Object::parse(url)?.checksum(etag.as_deref(), range.end).await?)
}

pub(super) async fn read_here(ObjectRange { url, etag, range }: ObjectRange) -> Result<Option<Bytes>> {
    check_allowed(&url)?;
    Ok(fetch_version(&Object::parse(url)?, etag, None, range).await?.map(|(_, data)| data))
}

pub(super) fn check_allowed(url: &str) -> Result<()> {
    let Ok(Location::Object(url)) = Location::parse(url.as_bytes()) else { return crate::locators::misplaced() };
    crate::confinement::check_object(&url)
}

/// Tries to begin an upload for a sink at `url`, since the keys may allow only reading. Gives the sink's place.
pub(super) fn try_writing(store: &Arc<Store>, url: &str, is_tree: bool) -> Result<Object> {
    if store.line.get().is_none() {
        return Ok(Object::parse(url)?);
    }
    let sink = Object::parse(url).map_err(|_| Fault::OnlyOnRoot)?;
    let folder = if is_tree { sink.clone() } else { sink.parent() };
    object(store, &folder.below(&hidden_name(0, 0))?.to_string())?;
    if !store.reach.writable.lock().contains(&folder.to_string()) {
        let tried = wait(async {
            let trial = folder.below(&hidden_name(ask(store.clone(), Question::RunId).await?, 0))?;
            super::upload::begin(store.clone(), trial, Default::default()).await?.abort().await;
            Ok(())
        });
        tried.map_err(|fault| give_up(store, &sink, fault))?;
        let mut writable = store.reach.writable.lock();
        if writable.len() == WRITABLE_MAX {
            writable.clear();
        }
        writable.insert(folder.to_string());
    }
    Ok(sink)
}

pub(super) fn endpoint_of(object: &Object) -> u64 {
    key_of(&object.endpoint())
}

/// What to report for a failure to use an object's bucket.
pub fn give_up(store: &Store, object: &Object, fault: Fault) -> Fault {
    if store.line.get().is_none() {
        return fault;
    }
    store.reach.buckets.lock().insert(object.bucket().into(), Some(Instant::now()));
    Fault::OnlyOnRoot
}
