//! Waits for the root of an earlier term, on whichever machine it is.

use super::Supervisor;
use super::notes::ending;
use crate::queue::persist;
use crate::{Error, blocking};
use offshoot_core::{Outcome, Reply, Request, Status, Wait};
use offshoot_custody::{Driver, Outlasted};
use offshoot_engine::Endpoint;
use offshoot_engine::reporting::Notice;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How often a root on another machine is asked whether it lives, and the least time that it has to pick up.
const ASK_PERIOD: Duration = Duration::from_millis(500);
const REACH_TIME_MIN: Duration = Duration::from_secs(1);
/// A watch may take nearly this long to notice silence.
const WATCH_PATIENCE_MIN: Duration = Duration::from_secs(6);
const LOOK_EVERY_MISSES: u32 = 12;
/// However long the run's `--lease` is.
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// What has become of that root.
enum Last {
    Ended(Outcome),
    /// It no longer says where to reach it, and may have been parked.
    Gone,
    Silent,
}

impl Supervisor {
    pub(super) async fn outlast_root(&mut self, keeper: &str, claimed: Instant) -> Outlasted {
        // Asked first, since it takes a while, and the wait is counted from the claim.
        let endpoint = self.endpoint().await;
        let had_begun = if endpoint.is_some() { self.has_record().await } else { self.holds_run().await };
        let (ending, parking) = match self.await_ending(keeper, claimed, endpoint).await {
            Last::Ended(ending) => (Some(ending), None),
            Last::Gone => (None, self.parking().await),
            Last::Silent => (None, None),
        };
        Outlasted { ending, holds_run: had_begun || self.holds_run().await, parking }
    }

    async fn await_ending(&mut self, keeper: &str, claimed: Instant, mut endpoint: Option<Endpoint>) -> Last {
        if self.folder.term().is_some_and(|term| term == keeper) {
            persist(|| self.queue.end_root_with_withdrawn_rights(&self.row.run)).await;
            if let Some(root) = self.find_root().await {
                self.watch(root, false).await;
            }
            self.send_reports().await;
            return ending(&self.row.run.state, keeper).await.map_or(Last::Gone, Last::Ended);
        }
        // The rest of a lease is for the next root to start in.
        let patience = SILENCE_MAX.min(self.options().await.map_or(SILENCE_MAX, |options| options.lease) * 3 / 4);
        let mut deadline = claimed + patience.saturating_sub(offshoot_custody::SILENCE_MAX);
        let (mut misses, mut vetted) = (0u32, None);
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let request = if self.row.run.cancelling { Request::CancelMain } else { Request::Status };
            // Only a call that began near the deadline decides, so that a pause of this process doesn't pass for silence.
            let wait = left.saturating_sub(REACH_TIME_MIN).max(REACH_TIME_MIN);
            let pause_end = Instant::now() + ASK_PERIOD.min(left);
            let reply = async { endpoint.clone()?.ask_if_reached_in(wait, request).await.ok() }.await;
            if reply.is_some_and(|reply| !self.waits_for_its_replica(&reply)) {
                if let Some(root) = endpoint.as_ref().filter(|_| vetted != endpoint) {
                    if self.queue.has_withdrawn_rights(&self.row.run, root, false) {
                        return Last::Silent;
                    }
                    vetted = endpoint.clone();
                }
                let is_watched = self.queue.options.orchestrator.is_some() && patience >= WATCH_PATIENCE_MIN;
                (deadline, misses) = (self.listen_to(endpoint.clone().filter(|_| is_watched)).await + patience, 0);
            } else {
                misses += 1;
                let is_last = left <= REACH_TIME_MIN && Instant::now() >= deadline;
                // Thousands of runs may be waiting like this, so the store is asked seldom.
                if is_last || [1, 3].contains(&(misses % LOOK_EVERY_MISSES)) {
                    if let Some(ending) = ending(&self.row.run.state, keeper).await {
                        return Last::Ended(ending);
                    }
                    if vetted.is_some() && self.parking().await.is_some() {
                        return Last::Gone;
                    }
                    let newer = if misses > 1 && endpoint.is_none() || is_last { self.endpoint().await } else { None };
                    let last = if newer.is_none() { Last::Gone } else { Last::Silent };
                    match newer.filter(|newer| Some(newer) != endpoint.as_ref()) {
                        None if is_last => return last,
                        newer => endpoint = newer.or(endpoint),
                    }
                }
            }
            if timeout_at(pause_end, self.changes.next()).await.is_ok() {
                self.refresh().await;
            }
        }
    }

    /// Holds one connection in place of many calls, until it breaks or the run is cancelled. Gives the time of its last sign.
    async fn listen_to(&mut self, endpoint: Option<Endpoint>) -> Instant {
        let heard = parking_lot::Mutex::new(Instant::now());
        if let Some(endpoint) = endpoint {
            self.unless_cancelled(endpoint.watch(|_| *heard.lock() = Instant::now())).await;
        }
        heard.into_inner()
    }

    async fn endpoint(&self) -> Option<Endpoint> {
        let (folder, state) = (self.folder.clone(), self.row.run.state.clone());
        blocking(move || crate::reports::endpoint(&folder, &state)).await.ok()?
    }

    /// Without `--orchestrator`, a root gets engines only from the replica that started it. To wait is then to be silent.
    fn waits_for_its_replica(&self, reply: &Reply) -> bool {
        let Reply::Status(engines) = reply else { return false };
        let mut waits = engines.iter().flat_map(|engine| &engine.parts).map(|part| &part.wait);
        self.queue.options.orchestrator.is_none()
            && waits.any(|wait| matches!(wait, Wait::Engine(why) if why.contains(offshoot_orchestrator::UNUSABLE)))
    }

    /// For a run that is known to have begun, this says as much, and reads nothing.
    async fn has_record(&self) -> bool {
        let look = || {
            let state = self.row.run.state.clone();
            blocking(move || {
                offshoot_storage::has_record(state.as_ref()).map_err(Error::cannot("read the run's state"))
            })
        };
        persist(look).await
    }

    /// How the last root has ended, if it was parked.
    async fn parking(&self) -> Option<Outcome> {
        let state = self.row.run.state.clone();
        let look = move || {
            const ACTION: &str = "look for the run's last root";
            let last = offshoot_storage::last_root(state.as_ref()).map_err(Error::cannot(ACTION))?;
            last.map_or(Ok(None), |(_, number)| Notice::of_root(&state, number).map_err(Error::cannot(ACTION)))
        };
        // Without it, the root is only taken for dead.
        let Ok(Some(Notice::Ended(outcome))) = blocking(look).await else { return None };
        Some(outcome).filter(|outcome| outcome.status == Status::Cancelled && outcome.parked.is_some())
    }
}
