//! Reads that no checksum of a whole object covers. TLS guards those on their way, and plain HTTP doesn't. There a multipart
//! object is compared with the checksums of its parts, and what is left is read twice.

use crate::bucket::Request;
use crate::checksum::Checksum;
use crate::error::{Error, Result};
use crate::limits::REQUESTS_MAX;
use crate::object::{Head, Object};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, ETAG};
use http::{HeaderMap, Method};
use object_store::GetOptions;
use std::ops::Range;

const READS_MAX: usize = 6;

/// Among the extensions of a request for bytes that are known to have no checksum.
#[derive(Clone)]
pub(crate) struct Repeat;

impl Object {
    fn is_exposed(&self) -> bool {
        self.bucket.settings.compares_checksums && !self.endpoint().starts_with("https:")
    }

    /// `head` is that of an object of `len` bytes. It has none unless all its parts but the last have one length.
    pub(crate) async fn checksum_of_parts(&self, head: &HeaderMap, len: u64) -> Result<Option<Checksum>> {
        let Some((checksum, count @ 2..)) = Checksum::of_parts(head).filter(|_| self.is_exposed()) else {
            return Ok(None);
        };
        let part_len = |number: u64| async move {
            let query = &[("partNumber", &*number.to_string())];
            let asked =
                self.bucket.answer(Request { method: Method::HEAD, key: self.key(), query, ..Default::default() });
            let answer = asked.await.map_err(|error| self.cant("read", error))?;
            let is_same = answer.status().is_success() && answer.headers().get(ETAG) == head.get(ETAG);
            let len = answer.headers().get(CONTENT_LENGTH).and_then(|len| len.to_str().ok()?.parse::<u64>().ok());
            Result::<_>::Ok(len.filter(|_| is_same))
        };
        let (first, last) = futures::future::try_join(part_len(1), part_len(count)).await?;
        let is_even = |&(first, last): &(u64, u64)| {
            (1..=first).contains(&last) && first.saturating_mul(count - 1).saturating_add(last) == len
        };
        let Some((first, _)) = first.zip(last).filter(is_even) else { return Ok(None) };
        // Longer and shorter parts may add up to the same.
        let others = stream::iter(2..count - 1).map(part_len).buffer_unordered(REQUESTS_MAX);
        let are_alike = others.try_all(|len| std::future::ready(len == Some(first))).await?;
        Ok(are_alike.then(|| checksum.with_part_len(first)))
    }

    /// As [`Self::read_range`]. `is_compared_later` gets the object's length, and says whether the caller compares all of
    /// it with its checksum.
    pub async fn read_sound_range<F: Future<Output = bool>>(
        &self,
        range: Range<u64>,
        etag: Option<String>,
        is_compared_later: impl FnOnce(u64) -> F,
    ) -> Result<(Head, Bytes)> {
        let first = self.read_range(range.clone(), etag.clone()).await?;
        if !self.is_exposed() || first.0.is_compared || is_compared_later(first.0.len).await {
            return Ok(first);
        }
        // Only one answer is in memory at a time.
        let mut last = crc(&first.1);
        drop(first);
        for _ in 1..READS_MAX {
            let mut options =
                GetOptions { if_match: etag.clone(), range: Some(range.clone().into()), ..Default::default() };
            options.extensions.insert(Repeat);
            let read = self.read_with(options).await?;
            let own = crc(&read.1);
            if std::mem::replace(&mut last, own) == own {
                return Ok(read);
            }
        }
        Err(self.cant("read", Error::other("what arrives is damaged: each download of it has other bytes")))
    }
}

fn crc(data: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, data)
}
