//! Keys that have to be fetched again and again. A failure to do so doesn't cost the keys in hand.

use crate::limits::{self, PAUSES};
use backon::Retryable;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// A profile's keys are fetched again after this long, or once half of the time that they had left has passed.
const KEYS_AGE_MAX: Duration = Duration::from_secs(60);
/// The library renews a role's keys when they have this long left, and doesn't say when they expire.
const LIBRARY_MARGIN: Duration = Duration::from_secs(300);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub enum Source {
    Profile(String),
    /// It has a cache and retries of its own.
    Library(AwsCredentialProvider),
}

pub struct Renewing {
    source: Source,
    held: Mutex<Option<Held>>,
}

struct Held {
    keys: Arc<AwsCredential>,
    renew_at: Instant,
    expires_at: Option<Instant>,
}

impl Source {
    pub fn renewing(self) -> Arc<Renewing> {
        Arc::new(Renewing { source: self, held: Mutex::default() })
    }

    async fn fetch(&self) -> object_store::Result<Held> {
        let (keys, age_max, life) = match self {
            Self::Library(provider) => (provider.get_credential().await?, Duration::ZERO, Some(LIBRARY_MARGIN)),
            Self::Profile(name) => {
                let name = name.clone();
                let fetched = tokio::task::spawn_blocking(move || crate::profile::fetch_keys(&name)).await?;
                let (keys, life) =
                    fetched.map_err(|why| object_store::Error::Generic { store: "S3", source: why.into() })?;
                (Arc::new(keys), life.map_or(KEYS_AGE_MAX, |life| KEYS_AGE_MAX.min(life / 2)), life)
            }
        };
        let now = Instant::now();
        Ok(Held { keys, renew_at: now + age_max, expires_at: life.and_then(|life| now.checked_add(life)) })
    }
}

impl Held {
    fn is_good(&self) -> bool {
        self.expires_at.is_none_or(|end| Instant::now() < end)
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Renewing {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut slot = self.held.lock().await;
        // A source that has never worked is most likely set up wrongly, and isn't waited for.
        let Some(held) = &mut *slot else { return Ok(slot.insert(self.source.fetch().await?).keys.clone()) };
        if Instant::now() >= held.renew_at || !held.is_good() {
            let must_wait =
                |_: &_| !held.is_good() && !limits::is_ending() && matches!(self.source, Source::Profile(_));
            match (|| self.source.fetch()).retry(PAUSES).when(must_wait).await {
                Ok(renewed) => *held = renewed,
                Err(_) if held.is_good() => held.renew_at = Instant::now() + PAUSE_AFTER_FAILURE,
                Err(error) => return Err(error),
            }
        }
        Ok(held.keys.clone())
    }
}

impl std::fmt::Debug for Renewing {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.source.fmt(out)
    }
}
