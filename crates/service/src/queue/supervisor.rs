//! Sees one run through from its place in the queue to its end, over as many roots as that takes.

use super::root::{Errand, Root};
use super::rows::{self, Row};
use super::{Queue, compile, persist, succession};
use crate::changes::Listener;
use crate::folder::RunFolder;
use crate::{Error, Result, blocking, now};
use offshoot_core::{Outcome, Request, Status};
use offshoot_run::Ending;
use offshoot_run::turn::TAKEN_OVER;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::time::{Instant, sleep, timeout};

/// The pause before a dead root is replaced grows fourfold from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// A cancelled root that answers keeps to its own limits, such as `--finally-timeout`. One that has been silent for
/// this long is killed.
const CANCEL_SILENCE_MAX: Duration = Duration::from_secs(60);
/// How often a cancelled root is asked.
const CANCEL_REPEAT: Duration = Duration::from_secs(1);
const MESSAGE_BYTES_MAX: usize = 16 << 10;

struct Supervisor {
    queue: Arc<Queue>,
    row: Row,
    folder: RunFolder,
    changes: Listener<String>,
    /// No root of this run has ever been started.
    is_first: bool,
}

/// Keeps every `stdout` from being read until each of its holders has been dropped.
pub type Adoption = Arc<OwnedRwLockWriteGuard<()>>;

/// `adoption` is given for a run that an earlier service left running.
pub async fn supervise(queue: Arc<Queue>, row: Row, mut adoption: Option<Adoption>) {
    let (folder, changes) = (queue.folder(&row.run.id), queue.changes.listen(row.run.id.clone()));
    let is_first = adoption.is_none() && row.turns == 1;
    let mut this = Supervisor { queue, row, folder, changes, is_first };
    loop {
        this.refresh().await;
        let how = match adoption.take() {
            Some(adoption) => this.adopt(adoption).await,
            None => this.start().await,
        };
        this.refresh().await;
        if let Err(Error::Invalid(why)) = &how
            && !this.lacked_room(None).await
        {
            return this.finish(Status::Invalid, why.clone(), None).await;
        }
        let (how, ending) = (how.unwrap_or_else(|error| error.to_string()), this.new_ending().await);
        let (time, engine_seconds) = ending.as_ref().map(|ending| (ending.time, ending.outcome.engine_seconds)).unzip();
        this.queue.metrics.add_used_seconds(engine_seconds.unwrap_or_default());
        let lacked_room = this.lacked_room(ending.as_ref()).await;
        let has_died = ending.is_none();
        match verdict(&this.row, ending, &how, this.queue.options.resumes) {
            _ if lacked_room => this.wait_for_room().await,
            Some((status, message)) if has_died => return this.wind_up(status, message).await,
            Some((status, message)) => return this.finish(status, message, time).await,
            None if this.has_heir().await => return this.finish(Status::Failed, TAKEN_OVER.into(), time).await,
            None => this.mourn(&how, time).await,
        }
    }
}

/// How the run ends now that its root has, or `None` if it gets another.
fn verdict(row: &Row, ending: Option<Ending>, how: &str, resumes_max: u32) -> Option<(Status, String)> {
    match ending {
        // A root also ends as cancelled when its machine shuts down, which must not lose the run.
        Some(Ending { outcome, .. }) if outcome.status != Status::Cancelled || row.run.cancelling => {
            Some((outcome.status, shortened(outcome.message)))
        }
        _ if row.run.cancelling => Some((Status::Cancelled, "it was cancelled".into())),
        _ if row.run.deaths >= resumes_max => {
            Some((Status::Failed, format!("its root died again after {resumes_max} resumes: {how}")))
        }
        _ => None,
    }
}

/// Every list of runs carries each one's message.
fn shortened(mut message: String) -> String {
    if message.len() > MESSAGE_BYTES_MAX {
        message.truncate(message.floor_char_boundary(MESSAGE_BYTES_MAX));
        message += "... (the rest is in the run's stderr)";
    }
    message
}

impl Supervisor {
    async fn refresh(&mut self) {
        self.row = persist(|| self.queue.row(&self.row.run.id)).await;
    }

    /// It waits for the store, which the next root will need. That root asks again as it takes the run.
    async fn has_heir(&mut self) -> bool {
        let row = self.row.clone();
        self.unless_cancelled(persist(|| succession::has_heir(&row))).await.unwrap_or(false)
    }

    async fn adopt(&mut self, adoption: Adoption) -> Result<String> {
        let find = || {
            let (folder, watcher) = (self.folder.clone(), self.queue.watcher.clone());
            blocking(move || Root::find(&folder, &watcher))
        };
        if let Some(root) = persist(find).await {
            drop(adoption);
            return Ok(self.watch(root, false).await);
        }
        if self.new_ending().await.is_none() {
            let (folder, state) = (self.folder.clone(), self.row.run.state.clone());
            blocking(move || folder.mend_stdout(state.as_ref())).await?;
        }
        Ok("it was gone when the service started".into())
    }

    async fn start(&mut self) -> Result<String> {
        if self.row.run.cancelling {
            return Ok("it was never started".into());
        }
        let errand = if std::mem::take(&mut self.is_first) { Errand::Begin } else { Errand::CarryOn };
        let root = self.launch(errand).await?;
        Ok(self.watch(root, false).await)
    }

    async fn launch(&self, errand: Errand) -> Result<Root> {
        let (queue, row) = (self.queue.clone(), self.row.clone());
        let _turn = self.queue.starts.acquire().await;
        let submission = queue.submission(&row.run.id).await?;
        let root = blocking(move || Root::start(&queue, &row, submission, errand)).await?;
        // The run's folder exists now, for those who follow its files.
        self.queue.changes.raise(&self.row.run.id);
        Ok(root)
    }

    /// Ends a run whose root has died, with one more that runs only its `finally`.
    async fn wind_up(mut self, status: Status, message: String) {
        if !self.owes_finally().await {
            return self.finish(status, message, None).await;
        }
        let how = match self.launch(Errand::WindUp(Outcome::new(status, &*message))).await {
            Ok(root) => self.watch(root, true).await,
            Err(error) => error.to_string(),
        };
        let ending = self.new_ending().await;
        let time = ending.as_ref().map(|ending| ending.time);
        let message = match ending.map(|ending| ending.outcome) {
            Some(outcome) if outcome.status == status => outcome.message,
            other => format!("{message}\n`finally` did not finish: {}", other.map_or(how, |outcome| outcome.message)),
        };
        self.finish(status, shortened(message), time).await;
    }

    /// It does unless it is known to have none, or to have run nothing since its last.
    async fn owes_finally(&self) -> bool {
        let (queue, folder) = (self.queue.clone(), self.folder.clone());
        let submission = queue.submission(&self.row.run.id).await.ok().flatten();
        let owes = blocking(move || {
            let program = submission.and_then(|submission| compile(&submission, &queue.registry).ok());
            let is_interrupted = offshoot_run::is_interrupted(&folder.local_state);
            Ok(is_interrupted && program.is_none_or(|program| program.finally.is_some()))
        });
        owes.await.unwrap_or(true)
    }

    /// A root that `is_ending` anyway isn't told of a cancel.
    async fn watch(&mut self, mut root: Root, is_ending: bool) -> String {
        if let Some(how) = self.unless_cancelled(root.wait()).await {
            return how;
        }
        // Unlike a request, a signal also reaches a root that is still starting.
        let mut is_told = is_ending || root.pid().is_some_and(|pid| offshoot_os::terminate_process(pid).is_ok());
        let mut heard = Instant::now();
        loop {
            if let Ok(how) = timeout(CANCEL_REPEAT, root.wait()).await {
                return how;
            }
            let state = self.folder.local_state.clone();
            let request = if is_told { Request::Status } else { Request::CancelMain };
            if let Ok(Ok(Some(_))) = blocking(move || Ok(offshoot_engine::ask_root(&state, request))).await {
                (is_told, heard) = (true, Instant::now());
            } else if heard.elapsed() > CANCEL_SILENCE_MAX {
                _ = root.pid().map(offshoot_os::kill_process);
            }
        }
    }

    /// Whether the service's full disk may be why the root ended.
    async fn lacked_room(&self, ending: Option<&Ending>) -> bool {
        let is_in_doubt = ending.is_none_or(|it| matches!(it.outcome.status, Status::Invalid | Status::OverLimit));
        is_in_doubt && !self.row.run.cancelling && self.queue.room.is_full().await
    }

    /// It costs the run none of its resumes.
    async fn wait_for_room(&mut self) {
        let (queue, state) = (self.queue.clone(), self.folder.local_state.clone());
        _ = blocking(move || {
            Ending::forget(&state);
            Ok(())
        })
        .await;
        self.unless_cancelled(queue.room.wait()).await;
    }

    async fn unless_cancelled<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        while !self.row.run.cancelling {
            tokio::select! {
                result = &mut work => return Some(result),
                () = self.changes.next() => self.refresh().await,
            }
        }
        None
    }

    async fn new_ending(&self) -> Option<Ending> {
        let folder = self.folder.clone();
        let ending = blocking(move || Ok(folder.ending())).await.ok()??;
        (Some(ending.time) != self.row.known_ending).then_some(ending)
    }

    async fn mourn(&mut self, how: &str, ending: Option<f64>) {
        let id = &self.row.run.id;
        log!("resuming run {id}, whose root died: {how}");
        self.queue.metrics.root_deaths.inc();
        persist(|| self.queue.change(id, move |db, id| rows::count_death(db, id, ending))).await;
        sleep(PAUSE_MIN.saturating_mul(4u32.saturating_pow(self.row.run.deaths)).min(PAUSE_MAX)).await;
    }

    async fn finish(self, status: Status, message: String, ending: Option<f64>) {
        // The store may be why it failed, so the ending doesn't wait for it to come back.
        let barred = if status == Status::Succeeded { Ok(()) } else { succession::bar_heirs(&self.row).await };
        let (status, message) = match barred.inspect_err(|error| log!("run {}: {error}", self.row.run.id)) {
            Err(Error::Conflict(_)) => (Status::Failed, TAKEN_OVER.into()),
            _ => (status, message),
        };
        let save = || {
            let (queue, message) = (self.queue.clone(), message.clone());
            self.queue.change(&self.row.run.id, move |db, id| {
                queue.note_ending(db, &rows::finish(db, id, status, &message, ending)?)?;
                Ok(status == Status::Succeeded && rows::forget_belongings(db, id)?)
            })
        };
        if persist(save).await {
            self.queue.database.purge().await;
        }
        self.queue.count_finished(status);
        self.queue.metrics.run_seconds.observe(now() - self.row.run.started_at.unwrap_or_else(now));
    }
}
