//! Sends those parts of an upload that the service lacks.

use super::{Client, FIRST_OUTAGE_MAX, OUTAGE_MAX};
use crate::archive::Packing;
use crate::contents::Contents;
use crate::model::{About, PartIds, Submission, UploadedPart};
use crate::splitting::Part;
use crate::{Error, Result, blocking};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use std::collections::BTreeMap;

/// The service is asked about this much at a time.
const BATCH_BYTES: usize = 8 << 20;
const UNHASHED_PIECES_MAX: usize = 256;
const PARTS_AT_ONCE_MAX: usize = 4;
/// A smaller upload has only a part or two, however it is cut.
const SPLIT_BYTES_MIN: u64 = 1 << 20;

impl Client {
    pub async fn upload(&self, mut packing: Packing, submission: &mut Submission) -> Result {
        let (witness, pieces) = std::sync::mpsc::sync_channel(UNHASHED_PIECES_MAX);
        packing.witness = Some(witness);
        let digest =
            blocking(move || Ok(Contents::read(pieces.into_iter().map(Ok)).map_err(Error::cannot("upload"))?.digest()));
        let (digest, sent) = tokio::join!(digest, self.send_parts(packing, submission));
        sent.and(digest).map(|digest| submission.origin.upload_digest = Some(digest))
    }

    async fn send_parts(&self, packing: Packing, submission: &mut Submission) -> Result {
        let About { upload_bytes_max, reuses_parts, .. } = self.about().await?;
        if packing.bytes > upload_bytes_max {
            return Err(Error::upload_over(packing.bytes, upload_bytes_max));
        }
        let mut parts = match reuses_parts && packing.bytes >= SPLIT_BYTES_MIN {
            true => packing.into_split_parts().map(|mut parts| stream::poll_fn(move |cx| parts.poll_recv(cx)).boxed()),
            false => packing.into_parts(()).map(|mut parts| {
                stream::poll_fn(move |cx| parts.poll_recv(cx)).map_ok(|data| Part { is_index: false, data }).boxed()
            }),
        }
        .map_err(Error::cannot("start a thread"))?;
        let mut outage_max = FIRST_OUTAGE_MAX;
        loop {
            let (mut batch, mut bytes) = (BTreeMap::new(), 0);
            while bytes < BATCH_BYTES
                && let Some(Part { is_index, data }) = parts.try_next().await.map_err(Error::cannot("upload"))?
            {
                let id = blake3::hash(&data).to_string();
                (if is_index { &mut submission.upload_index } else { &mut submission.upload }).push(id.clone());
                bytes += data.len();
                batch.insert(id, data);
            }
            if batch.is_empty() {
                return Ok(());
            } else if reuses_parts {
                let asked = PartIds { ids: batch.keys().cloned().collect() };
                let request = || self.request(Method::POST, &["uploads", "missing"]).json(&asked);
                let missing: PartIds = self.json_from(request, outage_max).await?;
                batch.retain(|id, _| missing.ids.contains(id));
            }
            let send = async |data: bytes::Bytes| {
                let request = || self.request(Method::POST, &["uploads"]).body(data.clone());
                self.json_from::<UploadedPart>(request, outage_max).await.map(drop)
            };
            stream::iter(batch.into_values()).map(Ok).try_for_each_concurrent(PARTS_AT_ONCE_MAX, send).await?;
            outage_max = OUTAGE_MAX;
        }
    }
}
