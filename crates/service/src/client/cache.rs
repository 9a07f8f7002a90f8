//! The team's entries in the service's cache.

use super::{Client, FIRST_OUTAGE_MAX};
use crate::Result;
use crate::model::{CacheIds, Freed};
use offshoot_run::cache::Entry;
use reqwest::Method;

/// They fit in one request.
const IDS_MAX: usize = 10_000;

impl Client {
    pub async fn cache_entries(&self) -> Result<Vec<Entry>> {
        self.json_from(|| self.request(Method::GET, &["cache"]), FIRST_OUTAGE_MAX).await
    }

    /// Gives the bytes that this has freed.
    pub async fn drop_cache_entries(&self, ids: &[String]) -> Result<u64> {
        let mut bytes = 0;
        for some in ids.chunks(IDS_MAX).map(|ids| CacheIds { ids: ids.into() }) {
            let request = || self.request(Method::POST, &["cache", "drop"]).json(&some);
            bytes += self.json_from::<Freed>(request, FIRST_OUTAGE_MAX).await?.bytes;
        }
        Ok(bytes)
    }
}
