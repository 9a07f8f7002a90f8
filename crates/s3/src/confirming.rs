//! Reads that no checksum covers. TLS guards those on their way, and plain HTTP doesn't, so there they are made twice.

use crate::error::{Error, Result};
use crate::object::{Head, Object};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use std::ops::Range;

const READS_MAX: usize = 6;

impl Object {
    /// As [`Self::read_range`]. `is_compared_later` says whether the caller compares all of the object with its checksum.
    pub async fn read_sound_range(
        &self,
        range: Range<u64>,
        etag: Option<String>,
        is_compared_later: impl Future<Output = bool>,
    ) -> Result<(Head, Bytes)> {
        let is_exposed = self.bucket.settings.compares_checksums && !self.endpoint().starts_with("https:");
        let first = self.read_range(range.clone(), etag.clone()).await?;
        if !is_exposed || first.0.is_compared || is_compared_later.await {
            return Ok(first);
        }
        // Only one answer is in memory at a time.
        let mut last = crc(&first.1);
        drop(first);
        for _ in 1..READS_MAX {
            let read = self.read_range(range.clone(), etag.clone()).await?;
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
