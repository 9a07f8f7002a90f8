//! The durable queue. Its database is the only record of which runs exist and which have a place.

mod admission;
mod database;
mod retention;
mod room;
mod root;
mod rows;
mod seal;
mod shares;
mod succession;
mod supervisor;
mod uploads;
mod webhook;

pub use admission::compile;
pub use rows::{Key, Owner};

use crate::changes::{FileWatcher, Signals};
use crate::engines::Engines;
use crate::folder::RunFolder;
use crate::metrics::Metrics;
use crate::model::{Run, RunFilter, RunPage, RunStatus, Submission, TakeOver};
use crate::{Error, Result, ServeOptions, blocking, now, random_hex};
use database::Database;
use offshoot_core::Status;
use offshoot_graph::Release;
use offshoot_run::turn::{TAKEN_OVER, Turn};
use offshoot_treatment::Registry;
use room::Room;
use rows::{Cancel, NewRun, Row};
use rusqlite::Connection;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, RwLock, Semaphore};
use uploads::Uploads;
use webhook::Webhook;

const ID_BYTES: usize = 8;
/// Each takes a thread for a moment, and holds its program in memory.
const STARTS_AT_ONCE_MAX: usize = 8;
/// The pause before the database is tried again, after a failure such as a full disk.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

pub struct Queue {
    pub metrics: Metrics,
    /// Raised with a run's id when its row has changed.
    pub changes: Signals<String>,
    pub options: ServeOptions,
    pub uploads: Uploads,
    webhook: Option<Webhook>,
    database: Database,
    engines: Engines,
    registry: Arc<Registry>,
    room: Room,
    watcher: FileWatcher,
    executable: PathBuf,
    /// Raised when a run may have joined the queue or left a place.
    dispatch: Notify,
    /// Raised when the list of running runs may have changed.
    roll_changed: Notify,
    starts: Semaphore,
    /// In Unix seconds. A row from before then may be from a backup, and not know that its run has begun.
    opened_at: f64,
    /// Locked until the runs that an earlier service left have been looked over.
    adopting: Arc<RwLock<()>>,
}

pub enum Request {
    Submit(Submission),
    TakeOver(TakeOver),
}

impl Queue {
    /// Carries on where the last service stopped. The caller holds the lock on `options.data`, which is absolute.
    pub async fn start(
        options: ServeOptions,
        registry: Arc<Registry>,
        watcher: FileWatcher,
        executable: PathBuf,
    ) -> Result<Arc<Self>> {
        let queue = Arc::new(Self {
            metrics: Metrics::new(),
            changes: Signals::default(),
            database: Database::open(&options.data.join("queue.db"))?,
            engines: Engines::start(&options).await?,
            uploads: Uploads::open(&options.data)?,
            webhook: Webhook::of(&options)?,
            room: Room::new(&options.data),
            options,
            registry,
            watcher,
            executable,
            dispatch: Notify::new(),
            roll_changed: Notify::new(),
            starts: Semaphore::new(STARTS_AT_ONCE_MAX),
            opened_at: now(),
            adopting: Arc::default(),
        });
        succession::start(&queue)?;
        let adoption = Arc::new(queue.adopting.clone().write_owned().await);
        for row in queue.database.run(rows::running).await? {
            tokio::spawn(supervisor::supervise(queue.clone(), row, Some(adoption.clone())));
        }
        tokio::spawn(queue.clone().keep_dispatching());
        tokio::spawn(retention::keep_expiring(queue.clone()));
        tokio::spawn(uploads::keep_sweeping(queue.clone()));
        tokio::spawn(webhook::keep_telling(queue.clone()));
        Ok(queue)
    }

    /// Waits until no run's `stdout` can still end in what a power loss left there.
    pub async fn until_adopted(&self) {
        drop(self.adopting.read().await);
    }

    async fn keep_dispatching(self: Arc<Self>) {
        let claim = || {
            let queue = self.clone();
            self.database
                .run(move |db| shares::claim(db, queue.options.concurrency, |team| queue.options.concurrency_of(team)))
        };
        loop {
            self.room.wait().await;
            for row in persist(claim).await {
                self.metrics.wait_seconds.observe(now() - row.run.queued_at);
                tokio::spawn(supervisor::supervise(self.clone(), row, None));
            }
            self.roll_changed.notify_one();
            self.dispatch.notified().await;
        }
    }

    /// Returns once the run is on disk. Also says whether it is new, and not a repeat of an earlier request.
    pub async fn accept(self: &Arc<Self>, request: Request, owner: Owner, key: Option<Key>) -> Result<(Run, bool)> {
        let new = self.describe(&request, owner, key)?;
        let (key, digest) = (new.key.clone(), new.digest.clone());
        if let Some(row) = self.database.run(move |db| rows::repeat(db, key.as_ref(), &digest)).await? {
            return Ok((self.located(row).run, false));
        }
        let queue = self.clone();
        let has_effects = blocking(move || match request {
            Request::Submit(submission) => Ok(admission::has_effects(&admission::check(&submission, &queue)?)),
            Request::TakeOver(TakeOver { state }) => {
                holds_run(&state)?.then_some(()).ok_or(Error::Invalid(format!("`{state}` holds no run")))?;
                let noted = Turn::last(state.trim_end_matches('/'))
                    .and_then(|last| last.iter().try_for_each(Turn::note_queued_elsewhere));
                noted.map(|()| false).map_err(Error::cannot("tell the run's last service"))
            }
        })
        .await?;
        let (id, queued_max) = (new.id.clone(), self.options.queue);
        // The store knows whether a run with its state there has begun.
        let seal = (has_effects && new.state_url.is_none()).then(|| seal::path(&self.options.data, &id));
        let insert = move |db: &Connection, _: &str| {
            let (row, is_new) = rows::insert(db, new, queued_max)?;
            if let Some(seal) = seal.filter(|_| is_new) {
                seal::make(&seal).map_err(Error::cannot_write("seal the run"))?;
            }
            Ok((row, is_new))
        };
        let (row, is_new) = self.change(&id, insert).await?;
        self.metrics.accepted.inc_by(is_new.into());
        Ok((self.located(row).run, is_new))
    }

    fn describe(&self, request: &Request, owner: Owner, key: Option<Key>) -> Result<NewRun> {
        let id = random_hex(ID_BYTES)?;
        let (secrets, parts) = match request {
            Request::Submit(submission) => (submission.secrets.clone(), submission.upload.clone()),
            Request::TakeOver(_) => Default::default(),
        };
        let (name, state_url, submission) = match request {
            Request::Submit(submission) => (
                submission.name.as_ref().unwrap_or(&submission.program).clone(),
                self.options.state.as_ref().map(|prefix| format!("{prefix}/{id}")),
                Some(
                    serde_json::to_string(&Submission { secrets: Default::default(), ..submission.clone() })
                        .expect("a submission is plain data"),
                ),
            ),
            Request::TakeOver(TakeOver { state }) => (state.clone(), Some(state.trim_end_matches('/').into()), None),
        };
        let digest = match request {
            Request::Submit(submission) => submission.digest(),
            Request::TakeOver(_) => blake3::hash(name.as_bytes()).to_string(),
        };
        Ok(NewRun { id, key, digest, name, owner, state_url, submission, secrets, parts })
    }

    pub async fn cancel(self: &Arc<Self>, id: &str) -> Result<Run> {
        let (queue, row) = (self.clone(), self.row(id).await?);
        let may_have_begun = match row.turns {
            0 => self.may_be_in_store(&row) || self.folder(id).path.exists(),
            _ => self.folder(id).has_had_root(),
        };
        let cancel = move |db: &Connection, id: &str| match rows::cancel(db, id, may_have_begun)? {
            (row, Cancel::Ended) => queue.note_ending(db, &row).map(|()| (row, Cancel::Ended)),
            unended => Ok(unended),
        };
        let (queue, id) = (self.clone(), id.to_owned());
        // A task of its own, since the caller may hang up.
        let task = tokio::spawn(async move {
            let (row, done) = queue.change(&id, cancel).await?;
            match done {
                Cancel::Ended => queue.count_finished(Status::Cancelled),
                Cancel::Dequeued => drop(tokio::spawn(supervisor::supervise(queue, row.clone(), None))),
                Cancel::Noted => {}
            }
            Ok::<_, Error>(row)
        });
        let row = task.await.map_err(Error::cannot("cancel the run"))??;
        if row.run.message.as_deref() == Some(TAKEN_OVER) {
            return Err(Error::Conflict(TAKEN_OVER.into()));
        }
        if row.turns > 0 && (row.run.cancelling || row.run.status == RunStatus::Ended(Status::Cancelled)) {
            succession::bar_heirs(&row).await?;
        }
        Ok(self.located(row).run)
    }

    pub async fn resume(self: &Arc<Self>, id: &str, again: Vec<String>) -> Result<Run> {
        succession::reclaim(&self.row(id).await?).await?;
        let (run, folder) = (self.run(id).await?, self.folder(id));
        if run.status.is_over() && run.state.starts_with("s3://") {
            // If the store is out of reach, the root still refuses to leave a gap.
            _ = crate::blocking(move || folder.restart_stdout(run.state.as_ref())).await;
        }
        let queue = self.clone();
        let resume = move |db: &Connection, id: &str| {
            let was_over = rows::get(db, id)?.run.status.is_over();
            let row = rows::resume(db, id, queue.options.queue)?;
            if was_over {
                queue.folder(id).forget_root();
                queue.folder(id).allow_again(&again)?;
            }
            Ok(row)
        };
        Ok(self.located(self.change(id, resume).await?).run)
    }

    pub async fn run(&self, id: &str) -> Result<Run> {
        Ok(self.row(id).await?.run)
    }

    pub async fn submission(&self, id: &str) -> Result<Option<Submission>> {
        let id = id.to_owned();
        self.database.run(move |db| rows::submission(db, &id)).await
    }

    /// Whether a root has run it to an ending.
    pub async fn has_run(&self, id: &str) -> Result<bool> {
        Ok(self.row(id).await?.has_run)
    }

    /// Fails if a run with local state has succeeded and its folder doesn't say so, as after a backup of a live service.
    pub async fn check_folder(&self, id: &str) -> Result {
        let (row, folder) = (self.row(id).await?, self.folder(id));
        if row.run.status != RunStatus::Ended(Status::Succeeded)
            || succession::turn_of(&row).is_some()
            // An earlier release may have saved no ending there.
            || row.edition < Release::V0_2
            || blocking(move || Ok(folder.ending())).await?.is_some_and(|it| it.outcome.status == Status::Succeeded)
        {
            return Ok(());
        }
        Err(Error::Conflict(
            "the run's record is gone or older than its success, as after a restore, so its output isn't whole".into(),
        ))
    }

    /// That in which the run was accepted.
    pub async fn edition(&self, id: &str) -> Result<Release> {
        Ok(self.row(id).await?.edition)
    }

    pub(crate) async fn list(&self, filter: RunFilter, before: Option<i64>, limit: u32) -> Result<RunPage> {
        let before = before.unwrap_or(i64::MAX);
        let mut found = self.database.run(move |db| rows::list(db, &filter, before, limit + 1)).await?;
        let has_more = found.len() > limit as usize;
        found.truncate(limit as usize);
        let next = found.last().filter(|_| has_more).map(|row| row.number);
        Ok(RunPage { runs: found.into_iter().map(|row| self.located(row).run).collect(), next })
    }

    pub async fn render_metrics(&self) -> Result<String> {
        let count = |db: &Connection| Ok((rows::count(db, RunStatus::Queued)?, rows::count(db, RunStatus::Running)?));
        let (queued, running) = self.database.run(count).await?;
        self.metrics.queued.set(queued.into());
        self.metrics.running.set(running.into());
        Ok(self.metrics.render(self.engines.warm_seconds()))
    }

    /// The id must be that of a row.
    pub fn folder(&self, id: &str) -> RunFolder {
        RunFolder::in_service(&self.options.data, id)
    }

    async fn row(&self, id: &str) -> Result<Row> {
        let id = id.to_owned();
        Ok(self.located(self.database.run(move |db| rows::get(db, &id)).await?))
    }

    /// Whether a run that has never been started, as far as its row knows, may yet have a state in object storage.
    fn may_be_in_store(&self, row: &Row) -> bool {
        row.run.submitted_at < self.opened_at && succession::turn_of(row).is_some()
    }

    fn located(&self, mut row: Row) -> Row {
        if row.run.state.is_empty() {
            row.run.state = self.folder(&row.run.id).local_state.to_string_lossy().into();
        }
        row
    }

    /// Changes a row and tells those who wait, even if the caller has hung up meanwhile.
    async fn change<T: Send + 'static>(
        self: &Arc<Self>,
        id: &str,
        job: impl FnOnce(&Connection, &str) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (queue, id) = (self.clone(), id.to_owned());
        let task = tokio::spawn(async move {
            let row_id = id.clone();
            let value = queue.database.run(move |db| job(db, &row_id)).await?;
            queue.changes.raise(&id);
            queue.dispatch.notify_one();
            Ok(value)
        });
        task.await.map_err(Error::cannot("change the run"))?
    }

    /// It belongs in the transaction that ends the run.
    fn note_ending(&self, db: &Connection, row: &Row) -> Result {
        let Some(webhook) = &self.webhook else { return Ok(()) };
        // Its look at the database can't be answered before this transaction has ended.
        webhook.news.notify_one();
        webhook::note(db, &self.located(row.clone()).run)
    }

    fn count_finished(&self, status: Status) {
        self.metrics.finished.get_or_create(&[("status", status.name().into())]).inc();
    }
}

/// An error says nothing about the run.
fn holds_run(state: &str) -> Result<bool> {
    if !offshoot_graph::Location::is_object(state.as_bytes()) {
        return Err(Error::Invalid("only a run whose state is at an s3:// URL can be taken over".into()));
    }
    Ok(offshoot_storage::recorded_run(Path::new(state)).map_err(Error::cannot("read the run's state"))?.is_some())
}

/// For what an accepted run can't do without. Giving up would lose the run, so it is tried until the operator has
/// mended the cause.
async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => log!("{error}"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
