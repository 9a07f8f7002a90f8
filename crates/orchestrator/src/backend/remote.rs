//! Engines that some other system runs: it is told to create and destroy them, and says which exist.

use super::{Backend, Key, Launch, Placement, Report, Reports, Wish};
use offshoot_graph::Needs;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep};

/// For creating, and again for destroying.
const CALLS_AT_ONCE_MAX: usize = 64;
/// After that the engine is forgotten, until the provider's next listing brings it up again.
const DESTROY_ATTEMPTS_MAX: u32 = 6;
const DESTROY_PAUSE_MIN: Duration = Duration::from_secs(1);

/// How long the provider's word is believed that it is full, unless an engine goes first, and that it forbids a kind.
const FULL_TIME: Duration = Duration::from_secs(5);
const FORBIDDEN_TIME: Duration = Duration::from_secs(30);

/// Why an engine wasn't created.
#[derive(Clone, Debug)]
pub(crate) enum Refusal {
    Passing(String),
    /// There will be room when other engines have gone.
    Full(String),
    /// Asking again for the same can't help.
    Lasting(String),
}

impl From<String> for Refusal {
    fn from(reason: String) -> Self {
        Self::Passing(reason)
    }
}

pub(crate) trait Provider: Send + Sync + 'static {
    /// Why it can never create such an engine.
    fn forbids(&self, _launch: &Launch) -> Option<String> {
        None
    }

    fn create(&self, launch: &Launch) -> impl Future<Output = Result<(), Refusal>> + Send;

    /// Also called after `create` has failed. It succeeds if there is no such engine.
    fn destroy(&self, key: Key) -> impl Future<Output = Result<(), String>> + Send;
}

pub(crate) struct Remote<P> {
    pub provider: P,
    reports: Reports,
    engines: Mutex<HashMap<Key, Tracked>>,
    /// What the next requests for a kind are answered with, and until when.
    refusals: Mutex<HashMap<Needs, (Refusal, Instant)>>,
    creations: Semaphore,
    destructions: Semaphore,
}

struct Tracked {
    wish: watch::Sender<Wish>,
    /// Since when it has been known to exist.
    exists_since: Option<Instant>,
}

impl<P: Provider> Remote<P> {
    pub fn new(provider: P, reports: Reports) -> Arc<Self> {
        let [creations, destructions] = [CALLS_AT_ONCE_MAX; 2].map(Semaphore::new);
        Arc::new(Self {
            provider,
            reports,
            engines: Mutex::default(),
            refusals: Mutex::default(),
            creations,
            destructions,
        })
    }

    /// The provider has this engine.
    pub fn seen(self: &Arc<Self>, key: Key, needs: impl FnOnce() -> Needs) {
        if self.track(key, Wish::Run, None) {
            self.report(Report::Found { key, needs: needs() });
        }
    }

    /// The engine has ended, or has been destroyed by somebody else.
    pub fn ended(&self, key: Key, reason: String) {
        if self.wish(key, Wish::Kill) == Some(Wish::Run) {
            self.report(Report::Exited { key, reason, survivor: None, is_quiet: false });
        }
    }

    /// The engine can't start, or can no longer be watched.
    pub fn lost_track(&self, key: Key, reason: String) {
        if self.wish(key, Wish::Run) == Some(Wish::Run) {
            self.report(Report::Unaccounted { key, reason });
        }
    }

    /// A listing that shows all engines that existed at `time` had only these. The others may only be cut off, so their
    /// leases decide.
    pub fn listed(&self, time: Instant, keys: &HashSet<Key>) {
        let engines = self.engines.lock().unwrap();
        let missing =
            engines.iter().filter(|(key, it)| it.exists_since.is_some_and(|since| since < time) && !keys.contains(key));
        let missing: Vec<_> = missing.map(|(key, _)| *key).collect();
        drop(engines);
        for key in missing {
            match self.wish(key, Wish::Run) {
                // Its run has released it, so its place needn't be held for the rest of its grace.
                Some(Wish::End(_)) => _ = self.wish(key, Wish::Kill),
                _ => self.lost_track(key, "it no longer exists".to_owned()),
            }
        }
    }

    fn report(&self, report: Report) {
        _ = self.reports.send(report);
    }

    /// Gives the wish before, which is never made milder.
    fn wish(&self, key: Key, wish: Wish) -> Option<Wish> {
        let engines = self.engines.lock().unwrap();
        let sender = &engines.get(&key)?.wish;
        let before = *sender.borrow();
        Some(sender.send_replace(wish.max(before)))
    }

    /// False if it is tracked already.
    fn track(self: &Arc<Self>, key: Key, wish: Wish, launch: Option<Launch>) -> bool {
        let mut engines = self.engines.lock().unwrap();
        let std::collections::hash_map::Entry::Vacant(entry) = engines.entry(key) else { return false };
        let (wish, receiver) = watch::channel(wish);
        entry.insert(Tracked { wish, exists_since: launch.is_none().then(Instant::now) });
        let this = self.clone();
        tokio::spawn(async move {
            this.supervise(key, launch, receiver).await;
            if this.engines.lock().unwrap().remove(&key).is_some_and(|engine| engine.exists_since.is_some()) {
                this.refusals.lock().unwrap().retain(|_, (refusal, _)| !matches!(refusal, Refusal::Full(_)));
            }
            this.report(Report::Gone { key });
        });
        true
    }

    fn refused(&self, launch: Launch, refusal: Refusal) {
        let (reason, time) = match &refusal {
            Refusal::Passing(reason) => (reason.clone(), Duration::ZERO),
            Refusal::Full(reason) => (reason.clone(), FULL_TIME),
            Refusal::Lasting(reason) => (reason.clone(), FORBIDDEN_TIME),
        };
        if !time.is_zero() {
            self.refusals.lock().unwrap().insert(launch.needs, (refusal, Instant::now() + time));
            let reports = self.reports.clone();
            tokio::spawn(async move {
                sleep(time).await;
                _ = reports.send(Report::Room);
            });
        }
        self.report(Report::Unaccounted { key: launch.key, reason });
    }

    async fn supervise(&self, key: Key, launch: Option<Launch>, mut wish: watch::Receiver<Wish>) {
        if let Some(launch) = launch {
            Wish::outlasts(&mut wish, launch.delay).await;
            let _permit = self.creations.acquire().await;
            if *wish.borrow() != Wish::Run {
                return;
            }
            match self.provider.create(&launch).await {
                Ok(()) => {
                    _ = self.engines.lock().unwrap().entry(key).and_modify(|it| it.exists_since = Some(Instant::now()))
                }
                Err(refusal) => self.refused(launch, refusal),
            }
        }
        Wish::time_up(&mut wish).await;
        for attempt in 0..DESTROY_ATTEMPTS_MAX {
            let permit = self.destructions.acquire().await;
            let Err(error) = self.provider.destroy(key).await else { return };
            drop(permit);
            log!("cannot stop {key}: {error}");
            sleep(DESTROY_PAUSE_MIN * (1 << attempt)).await;
        }
    }
}

impl<P: Provider> Backend for Arc<Remote<P>> {
    fn start(&mut self, launch: &Launch, _passed_over: &[Needs]) -> Placement {
        if let Some(reason) = self.provider.forbids(launch) {
            return Placement::Refused { reason, permanent: true };
        }
        let mut refusals = self.refusals.lock().unwrap();
        refusals.retain(|_, (_, until)| Instant::now() < *until);
        match refusals.get(&launch.needs).map(|(refusal, _)| refusal.clone()) {
            Some(Refusal::Full(reason)) => return Placement::Full { reason, among: Needs::default() },
            Some(Refusal::Lasting(reason)) => return Placement::Refused { reason, permanent: true },
            _ => drop(refusals),
        }
        self.track(launch.key, Wish::Run, Some(launch.clone()));
        Placement::Started
    }

    fn stop(&mut self, key: Key, grace: Duration) {
        // One that isn't tracked may have been started before a restart.
        if !self.track(key, Wish::to_stop(grace), None) {
            self.wish(key, Wish::to_stop(grace));
        }
    }
}
