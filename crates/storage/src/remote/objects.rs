//! `read` on object storage. Every request names the ETag that the first one saw.

use super::answers::NO_REASON;
use super::bucket::Location;
use super::{REQUESTS_MAX, Task, wait};
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, fail};
use crate::sources::{READ_BYTES_MAX, changed};
use crate::store::Store;
use bytes::{Buf, Bytes};
use object_store::{GetOptions, GetResult, ObjectStore};
use offshoot_graph::ObjectUrl;
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

/// One connection is slow, so several ranges are fetched at once.
const RANGE_BYTES_MAX: usize = 4 << 20;
const RANGES_AHEAD: usize = 4;

pub(super) struct Object {
    location: Location,
    etag: Option<String>,
    pub len: u64,
    range_bytes: u64,
    /// What `held` and `ahead` cover.
    asked: Range<u64>,
    held: Bytes,
    ahead: VecDeque<Task<Bytes>>,
}

impl Object {
    pub fn new(location: Location, etag: Option<String>, len: u64, buffer_bytes_max: usize) -> Self {
        // A range is in memory twice while its chunks are joined.
        let range_bytes = (buffer_bytes_max / (2 * (RANGES_AHEAD + 2))).clamp(64 << 10, RANGE_BYTES_MAX) as u64;
        let (held, ahead) = Default::default();
        Self { location, etag, len, range_bytes, asked: 0..0, held, ahead }
    }

    /// Servers quote an ETag in some answers and not in others.
    pub fn identity(&self) -> u64 {
        key_of(&(self.etag.as_ref().map(|etag| etag.trim_matches('"')), self.len))
    }

    /// Starts on a small object before it is read, since its time is all in the round trip.
    pub fn fetch_if_small(&mut self) -> Result<()> {
        if self.len <= self.range_bytes / REQUESTS_MAX as u64 { self.fetch_ahead() } else { Ok(()) }
    }

    fn fetch_ahead(&mut self) -> Result<()> {
        while self.ahead.len() < RANGES_AHEAD && self.asked.end < self.len {
            let range = self.asked.end..self.len.min(self.asked.end + self.range_bytes);
            self.asked.end = range.end;
            self.ahead.push_back(Task::spawn(fetch(self.location.clone(), self.etag.clone(), range))?);
        }
        Ok(())
    }

    pub fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        if offset != self.asked.start {
            (self.asked, self.held, self.ahead) = (offset..offset, Bytes::new(), VecDeque::new());
        }
        if self.held.is_empty() {
            self.fetch_ahead()?;
            self.held = self.ahead.pop_front().map(wait).transpose()?.unwrap_or_default();
        }
        // A slice would keep its whole range in memory for as long as it is queued.
        let data = Bytes::copy_from_slice(&self.held[..self.held.len().min(room).min(READ_BYTES_MAX)]);
        self.held.advance(data.len());
        self.asked.start += data.len() as u64;
        Ok(data)
    }
}

async fn fetch(location: Location, etag: Option<String>, range: Range<u64>) -> Result<Bytes> {
    use object_store::Error::{NotFound, Precondition};
    let options = GetOptions { if_match: etag, range: Some(range.clone().into()), ..Default::default() };
    match async { location.client().get_opts(&location.key, options).await?.bytes().await }.await {
        Ok(data) if data.len() as u64 == range.end - range.start => Ok(data),
        Ok(_) | Err(NotFound { .. } | Precondition { .. }) => changed(location),
        Err(error) => Err(location.cant("read", &error)),
    }
}

/// The refusal of a `HEAD` has no body, so only another request tells expired keys from a wrong clock or a missing right.
async fn head_or_reason(location: &Location) -> Result<Option<GetResult>> {
    match location.head().await {
        Err(Fault::Failed(why)) if why.contains(NO_REASON) => {
            let first_byte = GetOptions { range: Some((0..1).into()), ..Default::default() };
            location.get(first_byte).await.and_then(|_| fail(why))
        }
        head => head,
    }
}

pub fn read(store: &Arc<Store>, url: &ObjectUrl, start: Start) -> Result<Box<dyn Treatment>> {
    let location = Location::parse_object(url.to_string().as_bytes())?;
    let name = location.to_string();
    let Some(head) = wait(head_or_reason(&location))? else {
        return fail(format!("can't read `{name}`: there is no such object or bucket"));
    };
    let object = Object::new(location, head.meta.e_tag, head.meta.size, start.value_bytes_max);
    let (identity, offset) = decode_state(start.state)?.unwrap_or((object.identity(), 0));
    if identity != object.identity() {
        return changed(name);
    }
    if let Ok(root) = store.root() {
        root.claims.lock().read(Path::new(&name))?;
        if !root.identities.lock().is_unchanged(&root.journal, key_of(&name), identity)? {
            return changed(name);
        }
    }
    Ok(Box::new(Reader { object, offset }))
}

struct Reader {
    object: Object,
    offset: u64,
}

impl Treatment for Reader {
    fn wants(&self) -> Want {
        if self.offset < self.object.len { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        let data = self.object.read(self.offset, out.room())?;
        self.offset += data.len() as u64;
        out.data(data);
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(encode(&(self.object.identity(), self.offset)))
    }
}
