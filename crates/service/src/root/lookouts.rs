//! A host looks for take-overs on behalf of its roots, as a replica does. That also shows whether it reaches their store.

use crate::{Error, Result};
use offshoot_run::take_overs::Lookout;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A host starts no root while it has had no answer for this long.
const STORE_SILENCE_MAX: Duration = Duration::from_secs(5);
/// And after this long it says so to the replicas of those that it has.
const CUT_OFF_AFTER: Duration = Duration::from_secs(10);

/// By a service's `--state`.
#[derive(Debug, Default)]
pub struct Lookouts(Mutex<HashMap<String, Weak<Watch>>>);

/// The looks go on for as long as a root holds this.
pub struct Watch {
    pub bulletin: PathBuf,
    /// The time of the last answer, or why the last look had none.
    answer: watch::Receiver<Result<Instant, String>>,
    answered_at: Arc<Mutex<Option<Instant>>>,
}

impl Lookouts {
    /// Whether the store did answer, and no longer does.
    pub fn is_cut_off(&self, prefix: &str) -> bool {
        let watch = self.0.lock().get(prefix).and_then(Weak::upgrade);
        watch.and_then(|it| *it.answered_at.lock()).is_some_and(|time| time.elapsed() > CUT_OFF_AFTER)
    }

    pub async fn join(&self, prefix: &str, folder: &Path) -> Result<Arc<Watch>> {
        let watch = {
            let mut watches = self.0.lock();
            let watch = watches.get(prefix).and_then(Weak::upgrade).map_or_else(|| Watch::start(prefix, folder), Ok)?;
            watches.retain(|_, watch| watch.strong_count() > 0);
            watches.insert(prefix.into(), Arc::downgrade(&watch));
            watch
        };
        let mut answer = watch.answer.clone();
        let answered = answer.wait_for(|it| it.as_ref().is_ok_and(|time| time.elapsed() < STORE_SILENCE_MAX));
        if timeout(STORE_SILENCE_MAX, answered).await.is_ok_and(|answered| answered.is_ok()) {
            return Ok(watch);
        }
        let why = watch.answer.borrow().clone().err().unwrap_or_else(|| NO_ANSWER.into());
        Err(Error::Unavailable(format!("cannot reach `{prefix}`: {why}")))
    }
}

const NO_ANSWER: &str = "it doesn't answer";

impl Watch {
    fn start(prefix: &str, folder: &Path) -> Result<Arc<Self>> {
        let bulletin = folder.join(format!("take-overs-{}.json", &blake3::hash(prefix.as_bytes()).to_hex()[..16]));
        let (answers, answer) = watch::channel(Err(NO_ANSWER.into()));
        let (listeners, answered_at) = (answers.clone(), Arc::new(Mutex::new(None)));
        let last = answered_at.clone();
        let on_answer = move |answer: offshoot_s3::Result<std::io::Result<()>>| {
            if answer.is_ok() {
                *last.lock() = Some(Instant::now());
            }
            let written = answer.map_err(|error| Error::Unavailable(error.to_string()));
            let written = written.and_then(|written| written.map_err(Error::cannot("note what it has")));
            _ = answers.send(written.map(|()| Instant::now()).map_err(|error| error.to_string()));
        };
        let started = Lookout::new(prefix, bulletin.clone()).start(move || !listeners.is_closed(), on_answer);
        started.map_err(|error| Error::Unavailable(format!("cannot start a thread: {error}")))?;
        Ok(Arc::new(Self { bulletin, answer, answered_at }))
    }
}
