//! Keys that have to be fetched again and again. A failure to do so doesn't cost the keys in hand.

use crate::runtime::Task;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use offshoot_web::patience::{self, Setback};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedMutexGuard, oneshot};

/// A profile's keys are fetched again after this long, or once half of the time that they had left has passed.
const KEYS_AGE_MAX: Duration = Duration::from_secs(60);
/// The library renews a role's keys when they have this long left, and doesn't say when they expire.
const LIBRARY_MARGIN: Duration = Duration::from_secs(300);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// While the keys in hand are good, a slower renewal goes on in the background.
const RENEWAL_WAIT_MAX: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub enum Source {
    Profile(String),
    /// It has a cache and retries of its own.
    Library(AwsCredentialProvider),
}

pub struct Renewing(Arc<Keeper>);

struct Keeper {
    source: Source,
    held: Mutex<Option<Held>>,
    /// Held by the one renewal that is under way.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
struct Held {
    keys: Arc<AwsCredential>,
    renew_at: Instant,
    expires_at: Option<Instant>,
}

impl Source {
    pub fn renewing(self) -> Arc<Renewing> {
        Arc::new(Renewing(Keeper { source: self, held: Mutex::default(), turn: Arc::default() }.into()))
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
        let Some(held) = self.0.good_keys() else { return self.0.renew(self.0.turn.clone().lock_owned().await).await };
        if Instant::now() >= held.renew_at
            && let Ok(turn) = self.0.turn.clone().try_lock_owned()
        {
            let (keeper, (done, renewed)) = (self.0.clone(), oneshot::channel());
            Task::detach(async move { done.send(keeper.renew(turn).await) });
            if let Ok(Ok(keys)) = tokio::time::timeout(RENEWAL_WAIT_MAX, renewed).await {
                return keys;
            }
        }
        Ok(held.keys)
    }
}

impl Keeper {
    fn good_keys(&self) -> Option<Held> {
        self.held.lock().clone().filter(Held::is_good)
    }

    async fn renew(&self, _turn: OwnedMutexGuard<()>) -> object_store::Result<Arc<AwsCredential>> {
        if let Some(fresh) = self.good_keys().filter(|held| Instant::now() < held.renew_at) {
            return Ok(fresh.keys);
        }
        // A source that has never worked is most likely set up wrongly, and isn't waited for.
        let have_expired = || self.held.lock().as_ref().is_some_and(|held| !held.is_good());
        let must_wait = || have_expired() && matches!(self.source, Source::Profile(_));
        let setback = |_: &_| if must_wait() { Setback::Outage(None) } else { Setback::Lasting };
        let held = match patience::retry(|_| self.source.fetch(), setback).await {
            Ok(renewed) => renewed,
            Err(error) => Held { renew_at: Instant::now() + PAUSE_AFTER_FAILURE, ..self.good_keys().ok_or(error)? },
        };
        Ok(self.held.lock().insert(held).keys.clone())
    }
}

impl std::fmt::Debug for Renewing {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.source.fmt(out)
    }
}
