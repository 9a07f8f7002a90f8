//! What a replica finds out before it starts a root in a new term.
//!
//! The database says who should run, but it may have lost its last commits, and knows nothing of what a root did after
//! its replica fell silent. So the run's state alone says whether the run has begun or ended.

use super::Supervisor;
use crate::queue::{holds_run, persist, replicas, rows};
use crate::{Error, Result, blocking};
use offshoot_core::{Outcome, Reply, Request, Status, Wait};
use offshoot_engine::Endpoint;
use offshoot_run::term::{Heir, TAKEN_OVER, Term};
use std::collections::HashSet;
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

impl Supervisor {
    /// Returns once no earlier term can start a root, and none has one that answers. Gives the run's ending if it has
    /// one by then.
    pub(super) async fn inherit(&mut self) -> Option<Outcome> {
        let (own, claimed) = (self.row.term_in_store()?, Instant::now());
        if self.is_first && self.queue.new_ids.has(&self.row.run.id) && own.state.ends_with(&self.row.run.id) {
            return None;
        }
        let mut keeper = self.keeper().await;
        let is_take_over = self.row.term != self.row.first_term;
        if let Some(keeper) = keeper.clone().filter(|keeper| is_take_over && self.row.is_later(keeper)) {
            // That term has ended the row's as a stranger would. The next look at the row ends this supervisor.
            self.change(move |db, row| rows::catch_up_with(db, row, &keeper)).await;
            self.refresh().await;
        }
        if let Some(ending) = self.outlast(keeper.as_ref(), claimed).await {
            return Some(ending);
        }
        if is_take_over {
            if !self.succeed_terms_from(own.named(self.row.first_term.clone()), &own).await {
                self.has_met_heir = true;
                return Some(Outcome::new(Status::Failed, TAKEN_OVER));
            }
            // A root may have begun just before its term ended.
            let earlier = std::mem::replace(&mut keeper, self.keeper().await);
            if let Some(ending) = self.outlast(keeper.as_ref().filter(|_| keeper != earlier), Instant::now()).await {
                return Some(ending);
            }
        }
        if keeper.map_or(is_take_over, |keeper| !self.folder.is_of_term(&keeper)) {
            self.discard_folder().await;
        }
        None
    }

    /// Waits until the keeper's root has ended or fallen silent. To replace a root that works would fail its `once`
    /// commands, and its replica may only be restarting.
    async fn outlast(&mut self, keeper: Option<&Term>, claimed: Instant) -> Option<Outcome> {
        let keeper = keeper.filter(|keeper| self.row.is_recent(keeper))?;
        // Asked first, since it takes a while, and the wait is counted from the claim.
        let endpoint = self.endpoint().await;
        let had_begun = if endpoint.is_some() { self.has_record().await } else { self.holds_run().await };
        let ending = self.await_ending(keeper.clone(), claimed, endpoint).await;
        self.has_root_elsewhere = had_begun || self.holds_run().await;
        ending
    }

    async fn await_ending(
        &mut self,
        keeper: Term,
        claimed: Instant,
        mut endpoint: Option<Endpoint>,
    ) -> Option<Outcome> {
        if self.folder.is_of_term(&keeper) {
            persist(|| self.queue.end_root_with_withdrawn_rights(&self.row.run)).await;
            if let Some(root) = self.find_root().await {
                self.watch(root, false).await;
            }
            self.send_reports().await;
            return ending_of(&keeper).await;
        }
        // The rest of a lease is for the next root to start in.
        let patience = SILENCE_MAX.min(self.lease().await * 3 / 4);
        let mut deadline = claimed + patience.saturating_sub(replicas::SILENCE_MAX);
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
                        return None;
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
                    if let Some(ending) = ending_of(&keeper).await {
                        return Some(ending);
                    }
                    let newer = if misses > 1 && endpoint.is_none() || is_last { self.endpoint().await } else { None };
                    match newer.filter(|newer| Some(newer) != endpoint.as_ref()) {
                        None if is_last => return None,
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

    /// Makes this term the heir of the last one before it. False if the run has been resumed by hand instead.
    pub(super) async fn succeed_terms_from(&mut self, mut term: Term, own: &Term) -> bool {
        let mut seen = HashSet::from([own.name.clone()]);
        while seen.insert(term.name.clone()) {
            // A term is in the database before it is in the store. So if `term` is a later one, this finds out.
            self.refresh().await;
            let heir = Heir::Term(own.name.clone());
            match in_store("claim the run", &term, move |term| term.propose_heir(&heir)).await {
                heir if heir.is_stranger(self.queue.is_shared()) => return false,
                Heir::Term(next) | Heir::Kin(next) => term.name = next,
                Heir::ByHand | Heir::Barred => break,
            }
        }
        true
    }

    /// Another machine has had a root since the last one here.
    async fn discard_folder(&self) {
        if let Some(mut root) = self.find_root().await {
            _ = root.pid().map(offshoot_os::kill_process);
            root.wait().await;
        }
        let remove = || {
            let path = self.folder.path.clone();
            blocking(move || offshoot_filetree::remove_tree(&path).map_err(Error::cannot("remove a run's old folder")))
        };
        persist(remove).await;
    }

    pub(super) fn keeper(&self) -> impl Future<Output = Option<Term>> + use<> {
        let own = self.row.term_in_store();
        async move { in_store("look for the run's last root", &own?, |own| Term::last(&own.state)).await }
    }

    pub(super) async fn holds_run(&self) -> bool {
        let look = || {
            let state = self.row.run.state.clone();
            blocking(move || holds_run(&state))
        };
        persist(look).await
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

    async fn lease(&self) -> Duration {
        let submission = persist(|| self.queue.submission(&self.row.run.id)).await.unwrap_or_default();
        let lease = || -> Result<_> { Ok(submission.given_options()?.parse()?.lease) };
        lease().unwrap_or(SILENCE_MAX)
    }
}

pub async fn ending_of(term: &Term) -> Option<Outcome> {
    in_store("look for the run's ending", term, Term::ending).await
}

/// Waits out a failure of the store.
pub async fn in_store<T: Send + 'static>(
    action: &'static str,
    term: &Term,
    call: impl FnOnce(&Term) -> offshoot_s3::Result<T> + Clone + Send + 'static,
) -> T {
    persist(|| {
        let (term, call) = (term.clone(), call.clone());
        blocking(move || call(&term).map_err(Error::cannot(action)))
    })
    .await
}
