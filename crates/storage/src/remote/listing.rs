//! `read_files` on object storage.
//!
//! Not every server lists keys in the order of their bytes: SeaweedFS gives `a/b` before `a.txt`. So keys pass through
//! a window that sorts them, and a restart lists from the beginning, since "after this key" could skip some.

use super::bucket::Location;
use super::mirror::RecordFinder;
use super::objects::Object;
use super::{REQUESTS_MAX, wait};
use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::sources::files::{self, Listing, Match};
use crate::sources::pattern::Pattern;
use crate::store::Store;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{BoxStream, Fuse};
use object_store::{ObjectMeta, ObjectStore};
use offshoot_filetree::Glob;
use offshoot_graph::{FileHeader, ObjectUrl};
use offshoot_treatment::{Start, Treatment};
use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

/// How far out of order a server may list, at about 200 bytes a key.
const WINDOW_KEYS_MAX: usize = 8192;

pub fn read_files(store: &Arc<Store>, url: &ObjectUrl, start: Start) -> Result<Box<dyn Treatment>> {
    let (bucket, glob) = (&url.bucket, url.key.as_str());
    let bucket = format!("s3://{bucket}/");
    let excluded = start.args[1].as_slice().iter().map(|text| text.as_bytes());
    let excluded =
        excluded.map(|text| text.slice(if text.starts_with(bucket.as_bytes()) { bucket.len().. } else { 0.. }));
    let pattern = Pattern::new(if glob.is_empty() { "**" } else { glob }.to_owned().into(), excluded)?;
    let glob = pattern.to_glob()?;
    let base = Some(pattern.base.to_string_lossy()).filter(|base| base != ".").unwrap_or_default();
    let base = Location::parse(format!("{bucket}{base}").as_bytes())?;
    if let Ok(root) = store.root() {
        root.claims.lock().read_glob(
            Path::new(base.to_string().trim_end_matches('/')),
            key_of(&start.args),
            glob.clone(),
        );
    }
    files::start(&start, |position| {
        Ok(ObjectListing {
            listed: base.client().list(Some(&base.key)).fuse(),
            base,
            glob,
            is_literal: pattern.is_literal(),
            records: RecordFinder::default(),
            has_any: false,
            window: BTreeMap::new(),
            last: position.after.as_ref().map(|after| String::from_utf8_lossy(after).into_owned()).unwrap_or_default(),
            after: position.after.clone().unwrap_or_default(),
            buffer_bytes_max: start.value_bytes_max,
            upcoming: VecDeque::new(),
            current: None,
        })
    })
}

struct ObjectListing {
    listed: Fuse<BoxStream<'static, object_store::Result<ObjectMeta>>>,
    base: Location,
    glob: Glob,
    is_literal: bool,
    records: RecordFinder,
    /// Whether anything at all is below the base.
    has_any: bool,
    /// The ETag and size of each match that is waiting, by path.
    window: BTreeMap<String, (Option<String>, u64)>,
    /// The last path to leave the window, and the last that an earlier attempt gave.
    last: String,
    after: Bytes,
    buffer_bytes_max: usize,
    /// With their paths. The small ones are being fetched.
    upcoming: VecDeque<(String, Object)>,
    current: Option<Object>,
}

impl ObjectListing {
    async fn fill_window(&mut self) -> Result<()> {
        while self.window.len() < WINDOW_KEYS_MAX
            && let Some(meta) = self.listed.next().await
        {
            let meta = meta.map_err(|error| self.base.cant("list", &error))?;
            let key = meta.location.as_ref();
            let path = key.strip_prefix(self.base.key.as_ref()).unwrap_or(key).trim_start_matches('/');
            self.has_any = true;
            let is_wanted = path.as_bytes() > &self.after[..] && self.glob.matches(path.as_bytes());
            if !is_wanted || self.records.is_record(&self.base, key).await? {
                continue;
            }
            if path <= self.last.as_str() {
                // The marker `a/` rightly comes after every `a-1` and `a.txt`.
                if meta.size == 0 && self.base.below(path)?.head().await?.is_none() {
                    continue;
                }
                return fail(format!("can't read `{}` in order: the server lists `{key}` far too late", self.base));
            }
            // The marker `a/` is listed as `a`, and mustn't hide an object of that name.
            if meta.size > 0 || !self.window.contains_key(path) {
                self.window.insert(path.into(), (meta.e_tag, meta.size));
            }
        }
        Ok(())
    }

    async fn next_match(&mut self) -> Result<Option<(String, Object)>> {
        loop {
            self.fill_window().await?;
            let Some((path, (etag, len))) = self.window.pop_first() else { break };
            let location = self.base.below(&path)?;
            self.last.clone_from(&path);
            // A folder's marker is listed without its last `/`, so it looks like an empty object that isn't there.
            if len > 0 || location.head().await?.is_some() {
                return Ok(Some((path, Object::new(location, etag, len, self.buffer_bytes_max))));
            }
        }
        if !self.has_any && !self.base.key.is_root() || self.last.is_empty() && self.is_literal {
            return fail(format!("can't read files in `{}`: there is no such object or folder", self.base));
        }
        Ok(None)
    }
}

impl Listing for ObjectListing {
    fn next(&mut self) -> Result<Option<Match>> {
        while self.upcoming.len() < REQUESTS_MAX
            && let Some((path, mut object)) = wait(self.next_match())?
        {
            object.fetch_if_small()?;
            self.upcoming.push_back((path, object));
        }
        let Some((path, object)) = self.upcoming.pop_front() else { return Ok(None) };
        let object = self.current.insert(object);
        Ok(Some(Match { header: FileHeader::plain(path), identity: object.identity(), len: object.len }))
    }

    fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        self.current.as_mut().map_or(Ok(Bytes::new()), |object| object.read(offset, room))
    }
}
