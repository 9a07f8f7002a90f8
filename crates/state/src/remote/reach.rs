//! Whether this engine can use a bucket in the root's place.
//!
//! The program didn't ask for `_fetch` and `_stage` to run here, so they mustn't fail for it. Whatever goes wrong sends
//! them to the root, whose answer counts.

use super::download::{fetch, fetch_version};
use super::questions::{Question, ask, ask_for};
use super::wait;
use crate::access::Access;
use crate::encoding::key_of;
use crate::error::{Result, fail};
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
use tokio::sync::OnceCell;

/// A firewall may drop requests without a word.
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(5);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(120);
/// A run may compute a folder for each item.
const WRITABLE_MAX: usize = 256;
const VERSIONS_MAX: usize = 1024;

#[derive(Default)]
pub struct Reach {
    /// When each last failed, or `None` if it works.
    buckets: Mutex<BTreeMap<String, Option<Instant>>>,
    /// The folders in which this engine has been able to stage.
    writable: Mutex<BTreeSet<String>>,
    /// What the root has answered to [`Question::Endpoint`].
    root_endpoint: OnceLock<u64>,
}

impl Reach {
    pub fn is_writable(&self, folder: &Object) -> bool {
        self.writable.lock().contains(&folder.to_string())
    }

    pub fn note_writable(&self, folder: &Object) {
        let mut writable = self.writable.lock();
        if writable.len() == WRITABLE_MAX {
            writable.clear();
        }
        writable.insert(folder.to_string());
    }
}

/// Sends a source or a sink to the root if this engine has another endpoint, and so perhaps another store's bucket of that
/// name. A root without keys has no store that it could differ from.
pub fn check_same_store(store: &Arc<dyn Access>, url: &ObjectUrl) -> Result<()> {
    let bucket = store.line().and_then(|_| Object::parse(format!("s3://{}/", url.bucket)).ok());
    match bucket {
        Some(bucket) if ![0, endpoint_of(&bucket)].contains(&root_endpoint(store, &bucket)?) => Err(Fault::OnlyOnRoot),
        _ => Ok(()),
    }
}

fn root_endpoint(store: &Arc<dyn Access>, object: &Object) -> Result<u64> {
    if let Some(known) = store.reach().root_endpoint.get() {
        return Ok(*known);
    }
    let answer = wait(ask(store.clone(), Question::Endpoint { object: object.to_string() }))?;
    Ok(*store.reach().root_endpoint.get_or_init(|| answer))
}

/// For a bucket that the program itself reads on this engine.
pub fn trust(store: &Arc<dyn Access>, object: &Object) {
    store.reach().buckets.lock().insert(object.bucket().into(), None);
}

/// An engine whose endpoint isn't the root's may have another store's bucket of that name, so it sends it nothing.
pub fn object(store: &Arc<dyn Access>, url: &str) -> Result<Object> {
    if store.line().is_none() {
        return Ok(Object::parse(url)?);
    }
    let object = Object::parse(url).map_err(|_| Fault::OnlyOnRoot)?;
    let known = store.reach().buckets.lock().get(object.bucket()).copied();
    match known {
        Some(None) => return Ok(object),
        Some(Some(failed_at)) if failed_at.elapsed() < TRY_AGAIN_AFTER => return Err(Fault::OnlyOnRoot),
        _ => {}
    }
    let is_same = root_endpoint(store, &object)? == endpoint_of(&object);
    let works = wait(async {
        Ok(is_same && matches!(tokio::time::timeout(FIRST_ANSWER_WAIT, object.head()).await, Ok(Ok(_))))
    })?;
    store.reach().buckets.lock().insert(object.bucket().into(), (!works).then(Instant::now));
    if works { Ok(object) } else { Err(Fault::OnlyOnRoot) }
}

/// Reads here, or else has the root read. `None` if that version is gone.
pub async fn read(store: Arc<dyn Access>, part: ObjectRange) -> Result<Option<Bytes>> {
    here_or_on_root(store, part, read_here, Question::Range).await
}

/// The same for a caller that goes on to compare each object that it has read in several ranges with its [`checksum`].
pub async fn read_to_compare(store: Arc<dyn Access>, part: ObjectRange) -> Result<Option<Bytes>> {
    here_or_on_root(store, part, read_here_to_compare, Question::Range).await
}

/// The store's, if the range is a whole object.
pub async fn checksum(store: Arc<dyn Access>, part: ObjectRange) -> Result<Option<Checksum>> {
    if part.range.start > 0 { Ok(None) } else { here_or_on_root(store, part, checksum_here, Question::Checksum).await }
}

async fn here_or_on_root<T: DeserializeOwned, F: Future<Output = Result<T>>>(
    store: Arc<dyn Access>,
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

pub async fn checksum_here(ObjectRange { url, etag, range }: ObjectRange) -> Result<Option<Checksum>> {
    check_allowed(&url)?;
    Ok(Object::parse(url)?.checksum(etag.as_deref(), range.end).await?)
}

pub async fn read_here(ObjectRange { url, etag, range }: ObjectRange) -> Result<Option<Bytes>> {
    check_allowed(&url)?;
    Ok(fetch_version(&Object::parse(url)?, etag, None, range).await?.map(|(_, data)| data))
}

async fn read_here_to_compare(ObjectRange { url, etag, range }: ObjectRange) -> Result<Option<Bytes>> {
    /// Whether each version has a checksum. Its ranges share the requests that tell.
    static KNOWN: Mutex<BTreeMap<u64, Arc<OnceCell<bool>>>> = Mutex::new(BTreeMap::new());
    check_allowed(&url)?;
    let (object, key, size) = (Object::parse(&url)?, key_of(&(&url, &etag)), range.end - range.start);
    let (asked, wanted) = (object.clone(), etag.clone());
    let is_compared = move |len| async move {
        if size >= len {
            return false;
        }
        let known = {
            let mut known = KNOWN.lock();
            if known.len() == VERSIONS_MAX {
                known.clear();
            }
            known.entry(key).or_default().clone()
        };
        *known.get_or_init(|| async { matches!(asked.checksum(wanted.as_deref(), len).await, Ok(Some(_))) }).await
    };
    Ok(fetch(&object, etag, None, range, is_compared).await?.map(|(_, data)| data))
}

pub fn check_allowed(url: &str) -> Result<()> {
    let Ok(Location::Object(url)) = Location::parse(url.as_bytes()) else { return crate::locators::misplaced() };
    crate::confinement::check_object(&url)
}

pub fn endpoint_of(object: &Object) -> u64 {
    key_of(&object.endpoint())
}

/// What to report for a failure to use an object's bucket.
pub fn give_up(store: &Arc<dyn Access>, object: &Object, fault: Fault) -> Fault {
    if store.line().is_none() {
        return fault;
    }
    store.reach().buckets.lock().insert(object.bucket().into(), Some(Instant::now()));
    Fault::OnlyOnRoot
}
