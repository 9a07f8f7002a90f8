//! Fetches an object. Every request names the ETag that the first one saw.
//!
//! An object that is read from its start to its end is compared with the store's checksum before its last bytes are given.
//! The running hash is in each checkpoint.

use super::questions::{Question, ask};
use super::wait;
use crate::access::Access;
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, outdated};
use crate::locators::Locator;
use crate::reads::identities::changed;
use crate::root::Root;
use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::{Shared, ready};
use offshoot_graph::objects::ObjectRange;
use offshoot_s3::{Checksum, Comparison, ErrorKind, Head, Metadata, Object, SavedComparison, Task};
use offshoot_treatment::{Fault, Memory};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

/// One connection is slow, so several ranges are fetched at once.
const RANGE_BYTES_MAX: usize = 4 << 20;
const RANGES_AHEAD: usize = 4;
const FIRST_RANGE_BYTES: u64 = 128 << 10;

pub struct Download {
    /// Told of damage, if the bytes go to a stream.
    store: Option<Arc<dyn Access>>,
    pub object: Object,
    etag: Option<String>,
    pub len: u64,
    /// Whether the object may go on beyond `len`.
    pub is_piece: bool,
    range_bytes: u64,
    /// It grows to `range_bytes`.
    next_range_bytes: u64,
    /// What `held` and `ahead` cover.
    asked: Range<u64>,
    held: Bytes,
    ahead: VecDeque<Task<Result<(Metadata, Bytes)>>>,
    /// The client itself compares what comes in one request.
    checksum: Option<Shared<Task<offshoot_s3::Result<Option<Checksum>>>>>,
    comparison: Option<Comparison>,
}

impl Download {
    /// It takes at most half of `buffer_bytes_max`.
    pub fn new(
        store: Option<Arc<dyn Access>>,
        object: Object,
        etag: Option<String>,
        len: u64,
        buffer_bytes_max: usize,
    ) -> Self {
        let range_bytes = match (buffer_bytes_max / 2).min(RANGE_BYTES_MAX) as u64 {
            // In one request, damage is found before any of it is given, and is fetched again.
            whole_bytes_max if len <= whole_bytes_max => len,
            _ => (buffer_bytes_max / (2 * (RANGES_AHEAD + 1))).clamp(64 << 10, RANGE_BYTES_MAX) as u64,
        };
        let (held, ahead, checksum, comparison) = Default::default();
        Self {
            store,
            object,
            etag,
            len,
            is_piece: false,
            range_bytes,
            next_range_bytes: range_bytes,
            asked: 0..0,
            held,
            ahead,
            checksum,
            comparison,
        }
    }

    pub fn identity(&self) -> u64 {
        identity(self.etag.as_deref(), self.len)
    }

    pub fn whole(&self) -> ObjectRange {
        ObjectRange { url: self.object.to_string(), etag: self.etag.clone(), range: 0..self.len }
    }

    /// The record that stands in for all of it.
    pub fn to_record(&self) -> Bytes {
        Locator::Object { url: self.object.to_string(), etag: self.etag.clone(), range: 0..self.len }.to_record()
    }

    /// Its metadata, without any of its bytes.
    pub fn look(&self) -> impl Future<Output = Result<Metadata>> + use<> {
        let (object, etag, len) = (self.object.clone(), self.etag.clone(), self.len);
        async move {
            match object.head_or_reason().await? {
                Some(head) if head.len == len && head.has_etag(etag.as_deref()) => Ok(head.metadata),
                _ => changed(object),
            }
        }
    }

    /// What it holds, or has asked for.
    pub fn memory_bytes(&self) -> u64 {
        self.asked.end - self.asked.start
    }

    /// Ranges that were dropped would have to be fetched again, so all are held.
    pub fn memory(&self) -> Memory {
        let most = (self.len - self.asked.start).min(self.range_bytes * (RANGES_AHEAD as u64 + 1));
        Memory::held_up_to(self.memory_bytes() as usize, most as usize)
    }

    pub fn fetch_ahead(&mut self, ranges: usize) -> Result<()> {
        while self.ahead.len() < ranges && self.asked.end < self.len {
            let range = self.asked.end..self.len.min(self.asked.end + self.next_range_bytes);
            self.next_range_bytes = self.range_bytes.min(self.next_range_bytes * 3 / 2);
            self.asked.end = range.end;
            if range.start == 0 && range.end < self.len {
                let (object, etag, len) = (self.object.clone(), self.etag.clone(), self.len);
                self.checksum = Some(Task::spawn(async move { object.checksum(etag.as_deref(), len).await })?.shared());
            }
            let whole_len = (!self.is_piece).then_some(self.len);
            let (object, etag, is_compared) = (self.object.clone(), self.etag.clone(), self.is_compared());
            self.ahead.push_back(Task::spawn(async move {
                fetch(&object, etag, whole_len, range, |_| is_compared).await?.map_or_else(|| changed(object), Ok)
            })?);
        }
        Ok(())
    }

    /// Whether the bytes from here on will be compared with a checksum.
    fn is_compared(&self) -> impl Future<Output = bool> + use<> {
        let (checksum, has_begun) = (self.checksum.clone(), self.comparison.is_some());
        async move { if let Some(checksum) = checksum { matches!(checksum.await, Ok(Some(_))) } else { has_begun } }
    }

    /// Waits for the next range, with which the object's metadata comes.
    pub fn fill(&mut self) -> Result<Metadata> {
        self.fetch_ahead(RANGES_AHEAD)?;
        let metadata;
        (metadata, self.held) = self.ahead.pop_front().map(wait).transpose()?.unwrap_or_default();
        Ok(metadata)
    }

    fn compare(&mut self, next: &[u8]) -> Result<()> {
        if let Some(checksum) = self.checksum.take() {
            self.comparison = offshoot_s3::wait(checksum)?.map(Checksum::compare);
        }
        self.comparison.iter_mut().for_each(|comparison| comparison.add(next));
        let is_last = self.asked.start + next.len() as u64 == self.len;
        let Some(Err(why)) = self.comparison.take_if(|_| is_last).map(Comparison::finish) else { return Ok(()) };
        let name = self.object.to_string();
        if let Some(store) = self.store.clone() {
            wait(ask(store, Question::FirstSeen { key: damage(&name), value: 0 }))?;
        }
        outdated(format!("can't read `{name}`: {why}. Start a new run"))
    }

    /// For a checkpoint. It is empty if nothing is being compared.
    pub fn save_comparison(&self) -> Vec<u8> {
        self.comparison.as_ref().map(|comparison| encode(&comparison.save())).unwrap_or_default()
    }

    /// Takes what was saved when the bytes before `offset` had been read.
    pub fn restore_comparison(&mut self, offset: u64, saved: &[u8]) -> Result<()> {
        if let Some(saved) = decode_state::<SavedComparison>(Some(saved).filter(|saved| !saved.is_empty()))? {
            self.go_to(offset);
            self.comparison = Some(saved.restore().ok_or(Fault::StaleState)?);
        }
        Ok(())
    }

    /// Ranges of one size that share a link all end together, so a long download begins with short ones.
    pub fn begin_at(&mut self, offset: u64) -> Result<()> {
        self.go_to(offset);
        if self.len - offset > 2 * self.range_bytes {
            self.next_range_bytes = FIRST_RANGE_BYTES.min(self.range_bytes);
        }
        self.fetch_ahead(1)
    }

    fn go_to(&mut self, offset: u64) {
        if offset != self.asked.start {
            (self.asked, self.held, self.ahead) = (offset..offset, Bytes::new(), VecDeque::new());
            (self.checksum, self.comparison) = (None, None);
        }
    }

    pub fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        self.go_to(offset);
        if self.held.is_empty() {
            self.fill()?;
        }
        // A slice would keep its whole range in memory for as long as it is queued.
        let data = Bytes::copy_from_slice(&self.held[..self.held.len().min(room).min(READ_BYTES_MAX)]);
        self.compare(&data)?;
        self.held.advance(data.len());
        self.asked.start += data.len() as u64;
        Ok(data)
    }
}

/// Names the fact that the run has been given damaged bytes of an object.
fn damage(object: &str) -> u64 {
    key_of(&("damaged download", object))
}

/// For a resumed run, which would carry on after the damage.
pub fn check_undamaged(root: &Root, object: &str) -> Result<()> {
    if !root.identities.lock().is_known(damage(object))? {
        return Ok(());
    }
    outdated(format!("what the run has read of `{object}` didn't have the store's checksum. Start a new run"))
}

/// Servers quote an ETag in some answers and not in others.
pub fn identity(etag: Option<&str>, len: u64) -> u64 {
    key_of(&(etag.map(|etag| etag.trim_matches('"')), len))
}

/// `None` if that version is gone.
pub async fn fetch_version(
    object: &Object,
    etag: Option<String>,
    len: Option<u64>,
    range: Range<u64>,
) -> Result<Option<(Metadata, Bytes)>> {
    fetch(object, etag, len, range, |_| ready(false)).await
}

pub(super) async fn fetch<F: Future<Output = bool>>(
    object: &Object,
    etag: Option<String>,
    len: Option<u64>,
    range: Range<u64>,
    is_compared_later: impl FnOnce(u64) -> F,
) -> Result<Option<(Metadata, Bytes)>> {
    // Not every store heeds `If-Match`.
    let is_same = |head: &Head| len.is_none_or(|len| head.len == len) && head.has_etag(etag.as_deref());
    match object.read_sound_range(range.clone(), etag.clone(), is_compared_later).await {
        Ok((head, data)) if is_same(&head) && data.len() as u64 == range.end - range.start => {
            Ok(Some((head.metadata, data)))
        }
        Err(error) if !matches!(error.kind, ErrorKind::Missing | ErrorKind::Changed) => Err(error.into()),
        _ => Ok(None),
    }
}

/// The most that a source reads in one step.
pub const READ_BYTES_MAX: usize = 1 << 20;
