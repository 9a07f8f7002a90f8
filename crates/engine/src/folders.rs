//! Has an engine use a cache in a bucket itself, for the blobs of `cache_folders` and the chunks of hits. After any trouble it
//! leaves that to the root.

use offshoot_folders::{Reply, Request};
use offshoot_s3::limits::briefly;
use offshoot_s3::wait;
use offshoot_storage::Store;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// As long as the root would wait.
const BLOB_WAIT_MAX: Duration = Duration::from_secs(18);

pub struct Shortcut {
    store: Arc<Store>,
    /// For reads, and for writes, since its keys may allow only reading.
    has_failed: [AtomicBool; 2],
}

impl Shortcut {
    pub fn new(store: Arc<Store>) -> Self {
        Self { store, has_failed: Default::default() }
    }

    /// As [`Self::answer`].
    pub fn read(&self, url: &str, range: std::ops::Range<u64>) -> Option<bytes::Bytes> {
        self.attempt(url, false, async |object| Ok(object.read_range(range, None).await?.1))
    }

    /// `None` if the root must be asked. It blocks.
    pub fn answer(&self, request: &Request) -> Option<Reply> {
        let (blob, prefix, content) = match request {
            Request::Get { blob, bucket } => (blob, bucket.as_ref()?, None),
            Request::Put { blob, bucket, content } => (blob, bucket.as_ref()?, Some(content.clone())),
            _ => return None,
        };
        let url = format!("{prefix}/{}", offshoot_folders::hex(blob));
        self.attempt(&url, content.is_some(), async |object| match content {
            Some(content) => object.write([content]).await.map(|()| Reply::Done),
            None => object.read_start(offshoot_folders::STORED_BLOB_BYTES_MAX).await.map(Reply::Blob),
        })
    }

    fn attempt<T>(
        &self,
        url: &str,
        is_write: bool,
        work: impl AsyncFnOnce(offshoot_s3::Object) -> offshoot_s3::Result<T>,
    ) -> Option<T> {
        let has_failed = Some(&self.has_failed[usize::from(is_write)]).filter(|it| !it.load(Relaxed))?;
        let object = offshoot_storage::object_in_reach(&self.store, url).ok()?;
        let result = wait(async { briefly(BLOB_WAIT_MAX, work(object)).await.transpose() }).ok().flatten();
        has_failed.fetch_or(result.is_none(), Relaxed);
        result
    }
}
