//! Gives [the rules for one term of a run](offshoot_custody) this service's database, store, folders and roots.

mod closing;
mod driver;
mod group;
mod notes;
mod on_host;
mod outlasting;
mod release;
mod root_names;

use super::database::Db;
use super::rows::{self, Row};
use super::{Queue, compile, persist};
use crate::changes::Listener;
use crate::folder::RunFolder;
use crate::room::RoomWait;
use crate::root::{Assignment, Resumption, Root, Traces};
use crate::{Result, blocking};
use offshoot_custody::{Driver, RootEnd, Service, StartMode};
use offshoot_graph::Release;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, OwnedRwLockWriteGuard};
use tokio::task::JoinHandle;

struct Supervisor {
    queue: Arc<Queue>,
    row: Row,
    folder: RunFolder,
    changes: Listener<String>,
    adoption: Option<Adoption>,
    /// Set once its roots run on hosts, and this machine's folder says nothing of them.
    traces_on_host: Option<Traces>,
    host_wait: on_host::HostWait,
    /// Raised once the row is no longer in this term, which ends the supervisor where it stands. Any root carries on,
    /// for the next term to deal with.
    dismissal: Arc<Notify>,
    roots: root_names::RootNames,
    room_wait: RoomWait,
    /// Most of the disk was free after it had last stopped the run.
    had_ample_room: bool,
}

/// Keeps every `stdout` from being read until each of its holders has been dropped.
pub type Adoption = Arc<OwnedRwLockWriteGuard<()>>;

/// By run, the term and the task of its latest supervisor.
pub type Supervisors = Mutex<HashMap<String, (String, JoinHandle<()>)>>;

/// Does nothing if the row's term has a supervisor. `adoption` is given for a run that an earlier start left running.
pub fn start(queue: &Arc<Queue>, row: Row, adoption: Option<Adoption>) {
    let (id, term, mut supervisors) = (row.run.id.clone(), row.term.clone(), queue.supervisors.lock());
    if supervisors.get(&id).is_none_or(|(supervised, _)| *supervised != term) {
        queue.changes.raise(&id);
        let earlier = supervisors.remove(&id).map(|(_, task)| task);
        supervisors.insert(id, (term, tokio::spawn(supervise(queue.clone(), row, adoption, earlier))));
    }
}

async fn supervise(queue: Arc<Queue>, row: Row, adoption: Option<Adoption>, earlier: Option<JoinHandle<()>>) {
    if let Some(earlier) = earlier {
        _ = earlier.await;
    }
    let (id, dismissal) = (row.run.id.clone(), Arc::new(Notify::new()));
    let service = Service { has_replicas: queue.is_shared(), resumes_max: queue.options.resumes };
    let is_adopted = adoption.is_some();
    let supervisor = Supervisor {
        folder: queue.folder(&id),
        changes: queue.changes.listen(id.clone()),
        queue: queue.clone(),
        row,
        adoption,
        traces_on_host: None,
        host_wait: Default::default(),
        dismissal: dismissal.clone(),
        roots: Default::default(),
        room_wait: RoomWait::default(),
        had_ample_room: false,
    };
    tokio::select! {
        () = offshoot_custody::supervise(supervisor, service, is_adopted) => {}
        () = dismissal.notified() => {}
    }
    let mut supervisors = queue.supervisors.lock();
    if supervisors.get(&id).is_some_and(|(_, task)| task.id() == tokio::task::id()) {
        supervisors.remove(&id);
    }
}

impl Supervisor {
    /// Waits out an outage of the database.
    async fn change_row<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Db, &Row) -> Result<T> + Clone + Send + 'static,
    ) -> T {
        persist(|| {
            let (job, row) = (job.clone(), self.row.clone());
            self.queue.change(&self.row.run.id, move |db, _| job(db, &row))
        })
        .await
    }

    /// `None` if this release can't read them.
    async fn options(&self) -> Option<offshoot_run::Options> {
        let submission = persist(|| self.queue.submission(&self.row.run.id)).await.unwrap_or_default();
        self.queue.options.policy.options_of(&submission).ok()
    }

    async fn deadline(&self) -> Duration {
        let usual = || self.queue.options.policy.options_of(&Default::default()).ok();
        self.options().await.or_else(usual).map_or(Duration::MAX, |options| options.deadline)
    }

    async fn save_for_reuse(&self, has_succeeded: bool) {
        if self.traces_on_host.is_none() {
            self.queue.save_for_reuse(&self.row, has_succeeded).await;
        }
    }

    async fn traces(&self) -> Traces {
        match &self.traces_on_host {
            Some(traces) => traces.clone(),
            None => Traces::read(self.folder.clone()).await,
        }
    }

    async fn find_root(&self) -> Option<Root> {
        let find = || {
            let folder = self.folder.clone();
            blocking(move || Root::find(&folder))
        };
        persist(find).await
    }

    /// Says how it ended. After an error, it was never started.
    async fn start_root(&mut self, mode: StartMode) -> Result<RootEnd> {
        let (program, is_ending) = (self.program().await?, matches!(mode, StartMode::WindUp(_)));
        let (queue, may_have_begun) = (self.queue.clone(), self.may_have_begun().await);
        let mut resumption = None;
        if queue.engines.roots.is_none() && matches!(mode, StartMode::Resume) {
            let Some(turn) = self.unless_cancelled(Resumption::await_turn()).await else {
                return Ok(RootEnd::NeverStarted);
            };
            resumption = Some(turn);
        }
        if self.row.term_in_store().is_none() {
            persist(|| queue.outdate_backups()).await;
        }
        let permit = queue.starts.acquire().await;
        let mut assignment = self.assignment(mode).await?;
        if let Some(client) = &queue.engines.roots {
            let judge = queue.clone();
            let suits_a_host;
            (suits_a_host, assignment) = blocking(move || Ok((judge.suits_a_host(&assignment), assignment))).await?;
            if suits_a_host {
                drop(permit);
                let mode = { assignment }.mode;
                return self.run_on_host(client, mode).await;
            }
        }
        self.spend_again().await;
        let (starter, release) = (queue.clone(), self.row.release.clone());
        let root = blocking(move || starter.start_root(&assignment, may_have_begun, &program, &release)).await?;
        drop(permit);
        resumption.into_iter().for_each(|it| it.end_once_begun(self.folder.clone()));
        // The run's folder exists now, for those who follow its files.
        queue.changes.raise(&self.row.run.id);
        Ok(RootEnd::Exited(self.watch(root, is_ending).await))
    }

    /// Each run that a release before 0.4.0 has queued is in doubt, restored or not. Only `once` and `live` commands wait for that.
    async fn may_have_begun(&self) -> bool {
        if !self.row.may_have_begun || self.row.edition >= Release::V0_4 {
            return self.row.may_have_begun;
        }
        let (queue, edition) = (self.queue.clone(), self.row.edition);
        let submission = persist(|| queue.submission(&self.row.run.id)).await.unwrap_or_default();
        blocking(move || Ok(offshoot_run::has_effects(&compile(&submission, edition, &queue.registry)?)))
            .await
            .unwrap_or(true)
    }

    /// The names for `--again` are given to only one root, so they are forgotten before it can start. One that is parked hands back the rest.
    async fn spend_again(&self) {
        if !self.row.again.is_empty() {
            self.change_row(rows::forget_again).await;
        }
    }

    async fn assignment(&mut self, mode: StartMode) -> Result<Assignment> {
        let read = || {
            let id = self.row.run.id.clone();
            self.queue.database.read(move |db| rows::submission_and_secrets(db, &id))
        };
        let (submission, secrets) = persist(read).await;
        // Only a run's first root needs them, and a pipeline's secrets.
        let submission =
            submission.map(|it| self.queue.keys.decrypt_parameters(&self.row.run.id, it.clone()).unwrap_or(it));
        let secrets = match self.row.run.trigger.as_ref().zip(submission.as_ref()) {
            Some((trigger, submission)) => self.queue.renew_rights(&self.row, trigger, submission, &mode).await?,
            None => self.queue.keys.decrypt_secrets(&self.row.run.id, &secrets)?,
        };
        let submission = submission.map(|submission| crate::model::Submission { secrets, ..submission });
        Ok(self.roots.name(self.queue.assignment(&self.row, submission, mode)))
    }

    /// A root that `is_ending` anyway isn't told of a cancel.
    async fn watch(&mut self, mut root: Root, is_ending: bool) -> String {
        let how = match self.unless_cancelled(root.wait()).await {
            Some(how) => how,
            None => root.cancel(&self.folder, is_ending).await,
        };
        self.roots.note_end(root.outwait_guard().await);
        how
    }
}
