//! Sees one run through from its place in the queue to its end, over as many roots as that takes.

use super::root::{Errand, Root, replace_if_stranded};
use super::rows::{self, Row};
use super::{Queue, RETRY_PAUSE, admission, compile, persist, succession};
use crate::changes::Listener;
use crate::folder::RunFolder;
use crate::{Error, Result, blocking, now};
use offshoot_core::{Outcome, Request, Status};
use offshoot_graph::Release;
use offshoot_run::residence::{has_begun, is_last_root_by_hand};
use offshoot_run::turn::TAKEN_OVER;
use offshoot_run::{Cause, Ending};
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
/// How soon a root that is still starting is told of a cancel again, and how often one that knows is asked.
const CANCEL_RETRY: Duration = Duration::from_millis(20);
const CANCEL_REPEAT: Duration = Duration::from_secs(1);
/// If the disk gains no room, a run that it has stopped is tried again after pauses that double between these.
const ROOM_PATIENCE_MIN: Duration = Duration::from_secs(15);
const ROOM_PATIENCE_MAX: Duration = Duration::from_hours(1);
const MESSAGE_BYTES_MAX: usize = 16 << 10;
const WAS_GONE: &str = "it was gone when the service started";

struct Supervisor {
    queue: Arc<Queue>,
    row: Row,
    folder: RunFolder,
    changes: Listener<String>,
    /// No root of this run has ever been started.
    is_first: bool,
    /// Its state is in object storage, from a root that neither its row nor its folder knows of.
    was_forgotten: bool,
    /// The time of the last ending that was looked at.
    seen_ending: Option<f64>,
    room_patience: Duration,
    /// Most of the disk was free after it had last stopped the run.
    had_ample_room: bool,
}

/// Keeps every `stdout` from being read until each of its holders has been dropped.
pub type Adoption = Arc<OwnedRwLockWriteGuard<()>>;

/// `adoption` is given for a run that an earlier service left running.
pub async fn supervise(queue: Arc<Queue>, row: Row, mut adoption: Option<Adoption>) {
    let (folder, changes) = (queue.folder(&row.run.id), queue.changes.listen(row.run.id.clone()));
    let is_first = adoption.is_none() && row.turns == 1;
    let (seen_ending, room_patience, had_ample_room) = (None, ROOM_PATIENCE_MIN, false);
    let mut this = Supervisor {
        queue,
        row,
        folder,
        changes,
        is_first,
        was_forgotten: false,
        seen_ending,
        room_patience,
        had_ample_room,
    };
    loop {
        this.refresh().await;
        let how = match adoption.take() {
            Some(adoption) => this.adopt(Some(adoption)).await,
            // The database is older than the run's folder, as after it was restored.
            None if this.is_first && this.folder.path.exists() => this.adopt(None).await,
            None if this.folder.has_had_root() && this.find_root().await.is_some() => this.adopt(None).await,
            None => match this.inherited_ending().await {
                Some(Outcome { status, message, .. }) => return this.finish(status, shortened(message), None).await,
                None => this.start().await,
            },
        };
        if let Err(Error::Invalid(why)) = how {
            return this.finish(Status::Invalid, why, None).await;
        }
        let stop = this.examine(how).await;
        this.refresh().await;
        let time = stop.ending.as_ref().map(|ending| ending.time);
        let verdict = verdict(&this.row, &stop, this.queue.options.resumes);
        if !matches!(verdict, Verdict::End(..) | Verdict::WindUp(..)) {
            this.folder.forget_root();
        }
        match verdict {
            Verdict::End(status, message) => return this.finish(status, message, time).await,
            Verdict::WindUp(status, message) => return this.wind_up(status, message, &stop).await,
            Verdict::AwaitRoom if this.can_never_fit().await => {
                return this.wind_up(Status::OverLimit, shortened(stop.message()), &stop).await;
            }
            Verdict::AwaitRoom => this.wait_for_room().await,
            _ if this.has_heir().await => return this.finish(Status::Failed, TAKEN_OVER.into(), time).await,
            Verdict::Mourn => this.mourn(&stop.message(), time).await,
            Verdict::Retry if stop.cause.is_some() => sleep(RETRY_PAUSE).await,
            Verdict::Retry => {}
        }
    }
}

/// How a root ended, or why none began.
struct Stop {
    how: String,
    ending: Option<Ending>,
    cause: Option<Cause>,
    /// Nothing was even tried, as when the service was restarted first.
    is_untried: bool,
    /// `offshoot cancel` has wound the run up in place of a dead root.
    is_cancelled_by_hand: bool,
}

impl Stop {
    fn message(&self) -> String {
        self.ending.as_ref().map_or(&self.how, |ending| &ending.outcome.message).clone()
    }
}

enum Verdict {
    End(Status, String),
    /// The same, after any `finally` that it owes.
    WindUp(Status, String),
    /// It gets another root, which costs one of its resumes.
    Mourn,
    /// These cost none.
    Retry,
    AwaitRoom,
}

fn verdict(row: &Row, stop: &Stop, resumes_max: u32) -> Verdict {
    let status = stop.ending.as_ref().map(|ending| ending.outcome.status);
    match (&stop.ending, stop.cause) {
        // A root of an earlier release gives no cause when its machine shuts down.
        (Some(Ending { outcome, owes_finally, .. }), None)
            if status != Some(Status::Cancelled) || row.run.cancelling || stop.is_cancelled_by_hand =>
        {
            let verdict = if *owes_finally && outcome.message != TAKEN_OVER { Verdict::WindUp } else { Verdict::End };
            // `invalid` would say that nothing ran, to someone who never asked for this root.
            let is_unasked =
                outcome.status == Status::Invalid && (*owes_finally || succession::is_newly_inherited(row));
            verdict(if is_unasked { Status::Failed } else { outcome.status }, shortened(outcome.message.clone()))
        }
        _ if row.run.cancelling => Verdict::WindUp(Status::Cancelled, "it was cancelled".into()),
        (_, Some(Cause::FullDisk)) => Verdict::AwaitRoom,
        (_, Some(Cause::Outage)) if status == Some(Status::Invalid) => Verdict::Retry,
        _ if stop.is_untried => Verdict::Retry,
        _ if row.run.deaths >= resumes_max => {
            let message = format!("its root died again after {resumes_max} resumes: {}", stop.message());
            Verdict::WindUp(Status::Failed, shortened(message))
        }
        _ => Verdict::Mourn,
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

    /// How a run that has come from a silent service has meanwhile ended there. Its root outlives that service.
    async fn inherited_ending(&mut self) -> Option<Outcome> {
        let row = self.row.clone();
        persist(|| succession::inherited_ending(&row)).await
    }

    async fn examine(&mut self, how: Result<String>) -> Stop {
        let folder = self.folder.clone();
        let was_started = blocking(move || Ok(folder.has_had_root())).await.unwrap_or(true);
        let ending = self.new_ending().await;
        let cause = match (&ending, &how) {
            (Some(ending), _) => ending.cause,
            (None, Err(Error::FullDisk(_))) => Some(Cause::FullDisk),
            // A root can't save that the disk is full for as long as it is.
            (None, _) => self.queue.room.is_full().await.then_some(Cause::FullDisk),
        };
        if let Some(ending) = &ending {
            self.seen_ending = Some(ending.time);
            self.queue.metrics.add_used_seconds(ending.outcome.engine_seconds);
        }
        let is_untried = !was_started && ending.is_none() && how.as_ref().is_ok_and(|how| how == WAS_GONE);
        let state = self.folder.local_state.clone();
        let is_cancelled_by_hand =
            ending.as_ref().is_some_and(|it| it.outcome.status == Status::Cancelled && !it.owes_finally)
                && succession::turn_of(&self.row).is_none()
                && blocking(move || Ok(is_last_root_by_hand(&state))).await.unwrap_or(false);
        Stop { how: how.unwrap_or_else(|error| error.to_string()), ending, cause, is_untried, is_cancelled_by_hand }
    }

    async fn find_root(&self) -> Option<Root> {
        let find = || {
            let (folder, watcher) = (self.folder.clone(), self.queue.watcher.clone());
            blocking(move || Root::find(&folder, &watcher))
        };
        persist(find).await
    }

    async fn adopt(&mut self, adoption: Option<Adoption>) -> Result<String> {
        self.is_first = false;
        if let Some(root) = self.find_root().await {
            drop(adoption);
            if has_begun(&self.folder.local_state) {
                return Ok(self.watch(root, false).await);
            }
            let (has_effects, has_own_engines) = (self.has_effects().await, self.queue.options.orchestrator.is_none());
            let folder = self.folder.clone();
            let rescue =
                tokio::spawn(replace_if_stranded(folder, self.queue.watcher.clone(), has_effects, has_own_engines));
            let how = self.watch(root, false).await;
            rescue.abort();
            return Ok(how);
        }
        if self.new_ending().await.is_none() {
            let (folder, state) = (self.folder.clone(), self.row.run.state.clone());
            blocking(move || folder.mend_stdout(state.as_ref())).await?;
        }
        Ok(WAS_GONE.into())
    }

    /// Whether killing its root could lose a `once` or `live` command. In doubt, it could.
    async fn has_effects(&self) -> bool {
        let (queue, edition) = (self.queue.clone(), self.row.edition);
        let Some(submission) = persist(|| queue.submission(&self.row.run.id)).await else { return true };
        let Ok(program) = blocking(move || compile(&submission, edition, &queue.registry)).await else { return true };
        admission::has_effects(&program)
    }

    async fn start(&mut self) -> Result<String> {
        if self.is_first && self.queue.may_be_in_store(&self.row) {
            let holds_run = || {
                let state = self.row.run.state.clone();
                blocking(move || super::holds_run(&state))
            };
            self.was_forgotten = persist(holds_run).await;
            self.is_first = !self.was_forgotten;
            self.refresh().await;
        }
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

    /// Ends a run whose root has stopped, with one more that runs only its `finally`.
    async fn wind_up(mut self, status: Status, message: String, last: &Stop) {
        if !(self.was_forgotten && !self.folder.path.exists() || self.owes_finally().await) {
            let refusal = last.ending.as_ref().filter(|ending| ending.cause.is_none());
            return self.finish(status, message, refusal.map(|ending| ending.time)).await;
        }
        let stop = loop {
            let how = match self.launch(Errand::WindUp(Outcome::new(status, &*message))).await {
                Ok(root) => Ok(self.watch(root, true).await),
                Err(error) => Err(error),
            };
            let stop = self.examine(how).await;
            match stop.cause {
                Some(Cause::FullDisk) => self.queue.room.wait().await,
                Some(Cause::Outage) => _ = persist(|| succession::has_heir(&self.row)).await,
                _ => break stop,
            }
            sleep(RETRY_PAUSE).await;
        };
        if let Some(Ending { outcome, time, .. }) =
            stop.ending.as_ref().filter(|it| it.outcome.status == Status::Succeeded)
        {
            return self.finish(outcome.status, outcome.message.clone(), Some(*time)).await;
        }
        let message = match &stop.ending {
            Some(Ending { outcome, owes_finally: false, .. }) if outcome.status == status => outcome.message.clone(),
            _ => format!("{message}\n`finally` did not finish: {}", stop.message()),
        };
        self.finish(status, shortened(message), stop.ending.map(|ending| ending.time)).await;
    }

    /// It does unless it is known to have none, or to have run nothing since its last. A run that was taken over, and
    /// has yet to run here, also has an earlier root to stop.
    async fn owes_finally(&self) -> bool {
        let (queue, folder, edition) = (self.queue.clone(), self.folder.clone(), self.row.edition);
        let submission = persist(|| queue.submission(&self.row.run.id)).await;
        let owes = blocking(move || {
            let is_interrupted = offshoot_run::is_interrupted(&folder.local_state);
            let Some(submission) = submission else { return Ok(is_interrupted || !folder.commands_log().exists()) };
            let program = compile(&submission, edition, &queue.registry).ok();
            Ok(is_interrupted && program.is_none_or(|program| program.finally.is_some()))
        });
        owes.await.unwrap_or(true)
    }

    /// A root that `is_ending` anyway isn't told of a cancel.
    async fn watch(&mut self, mut root: Root, is_ending: bool) -> String {
        if let Some(how) = self.unless_cancelled(root.wait()).await {
            return how;
        }
        // Not by a signal, which a root can't tell from a shutdown. But the first release's know no such request.
        if self.row.edition == Release::V0_1Early && !is_ending && matches!(root, Root::Found { .. }) {
            _ = root.pid().map(offshoot_os::terminate_process);
        }
        let (mut is_told, mut heard, mut pause) = (is_ending, Instant::now(), Duration::ZERO);
        loop {
            if let Ok(how) = timeout(pause, root.wait()).await {
                return how;
            }
            let state = self.folder.local_state.clone();
            let request = if is_told { Request::Status } else { Request::CancelMain };
            if let Ok(Ok(Some(_))) = blocking(move || Ok(offshoot_engine::ask_root(&state, request))).await {
                (is_told, heard) = (true, Instant::now());
            } else if heard.elapsed() > CANCEL_SILENCE_MAX {
                _ = root.pid().map(offshoot_os::kill_process);
            }
            pause = if is_told { CANCEL_REPEAT } else { CANCEL_RETRY };
        }
    }

    /// Whether the run by itself fills the disk. Once, most of that may be free because something else has just gone.
    async fn can_never_fit(&mut self) -> bool {
        let is_ample = self.queue.room.is_ample().await;
        std::mem::replace(&mut self.had_ample_room, is_ample) && is_ample
    }

    async fn wait_for_room(&mut self) {
        log!("run {} waits, since the data folder's disk is full", self.row.run.id);
        let (queue, patience) =
            (self.queue.clone(), if self.had_ample_room { Duration::ZERO } else { self.room_patience });
        self.room_patience = ROOM_PATIENCE_MAX.min(self.room_patience * 2);
        self.unless_cancelled(queue.room.wait_for_more(patience)).await;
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
        (![self.row.known_ending, self.seen_ending].contains(&Some(ending.time))).then_some(ending)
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
