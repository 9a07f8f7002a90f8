//! Has an engine move the blobs of `cache_folders` to and from a bucket itself. After any trouble it leaves that to the root.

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

    /// `None` if the root must be asked. It blocks.
    pub fn answer(&self, request: &Request) -> Option<Reply> {
        let (blob, prefix, content) = match request {
            Request::Get { blob, bucket } => (blob, bucket.as_ref()?, None),
            Request::Put { blob, bucket, content } => (blob, bucket.as_ref()?, Some(content.clone())),
            _ => return None,
        };
        let has_failed = Some(&self.has_failed[usize::from(content.is_some())]).filter(|it| !it.load(Relaxed))?;
        let url = format!("{prefix}/{}", offshoot_folders::hex(blob));
        let object = offshoot_storage::object_in_reach(&self.store, &url).ok()?;
        let work = async {
            match content {
                Some(content) => object.write([content]).await.map(|()| Reply::Done),
                None => object.read_start(offshoot_folders::STORED_BLOB_BYTES_MAX).await.map(Reply::Blob),
            }
        };
        let reply = wait(async { briefly(BLOB_WAIT_MAX, work).await.transpose() }).ok().flatten();
        has_failed.fetch_or(reply.is_none(), Relaxed);
        reply
    }
}
