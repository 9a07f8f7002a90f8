//! Sees one run through from its place in the queue to its end, over as many roots as that takes.

mod group;
mod hindsight;
mod inheritance;
mod on_host;
mod release;

use super::database::Db;
use super::rows::{self, Row};
use super::{Queue, RETRY_PAUSE, compile, moving, persist, waiting};
use crate::changes::Listener;
use crate::folder::RunFolder;
use crate::model::RunStatus;
use crate::room::RoomWait;
use crate::root::{Assignment, NEVER_STARTED, Resumption, Root, StartMode, Traces};
use crate::{Error, Result, blocking};
use inheritance::in_store;
use offshoot_core::{Outcome, Status};
use offshoot_run::residence::is_last_root_by_hand;
use offshoot_run::term::{Heir, TAKEN_OVER, Term};
use offshoot_run::{Cause, Ending, Refusal};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, OwnedRwLockWriteGuard};
use tokio::task::JoinHandle;
use tokio::time::sleep;

/// The pause before a dead root is replaced grows fourfold from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(10);
const MESSAGE_BYTES_MAX: usize = 16 << 10;

struct Supervisor {
    queue: Arc<Queue>,
    row: Row,
    folder: RunFolder,
    changes: Listener<String>,
    /// No root of this run has ever been started.
    is_first: bool,
    /// Its state is in object storage, from a root that may not have ended, and that its folder may not know of.
    has_root_elsewhere: bool,
    /// Set once its roots run on hosts, and this machine's folder says nothing of them.
    traces_on_host: Option<Traces>,
    /// Raised once the row is no longer in this term, which ends the supervisor where it stands. Any root carries on,
    /// for the next term to deal with.
    dismissal: Arc<Notify>,
    /// The time of the last ending that was looked at.
    seen_ending: Option<f64>,
    /// It, or a root of its term, has found the run in another's hands.
    has_met_heir: bool,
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
    let supervisor = Supervisor {
        folder: queue.folder(&id),
        changes: queue.changes.listen(id.clone()),
        is_first: adoption.is_none() && row.terms == 1 && row.term == row.first_term,
        queue: queue.clone(),
        row,
        has_root_elsewhere: false,
        traces_on_host: None,
        dismissal: dismissal.clone(),
        seen_ending: None,
        has_met_heir: false,
        room_wait: RoomWait::default(),
        had_ample_room: false,
    };
    tokio::select! {
        () = supervisor.run(adoption) => {}
        () = dismissal.notified() => {}
    }
    let mut supervisors = queue.supervisors.lock();
    if supervisors.get(&id).is_some_and(|(_, task)| task.id() == tokio::task::id()) {
        supervisors.remove(&id);
    }
}

/// What a supervisor has seen of a root's end.
enum RootEnd {
    /// In words that are only for people.
    Exited(String),
    /// The run was cancelled first.
    NeverStarted,
    /// Before the service started.
    Gone,
    /// With its replica.
    Silent,
}

impl RootEnd {
    fn describe(self) -> String {
        match self {
            Self::Exited(how) => how,
            Self::NeverStarted => NEVER_STARTED.into(),
            Self::Gone => "it was gone when the service started".into(),
            Self::Silent => "it and its replica fell silent".into(),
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
    /// It never got as far as replacing a root on another machine.
    has_left_earlier_root: bool,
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
    AwaitApproval,
}

fn verdict(row: &Row, stop: &Stop, resumes_max: u32) -> Verdict {
    let status = stop.ending.as_ref().map(|ending| ending.outcome.status);
    match (&stop.ending, stop.cause) {
        // A root of an earlier release gives no cause when its machine shuts down.
        (Some(Ending { outcome, owes_finally, refusal, .. }), None)
            if status != Some(Status::Cancelled) || row.run.cancelling || stop.is_cancelled_by_hand =>
        {
            let owes_finally = *owes_finally || stop.has_left_earlier_root && outcome.status != Status::Succeeded;
            let verdict =
                if owes_finally && *refusal != Some(Refusal::TakenOver) { Verdict::WindUp } else { Verdict::End };
            // `invalid` would say that nothing ran, to someone who never asked for this root.
            let is_unasked = outcome.status == Status::Invalid && owes_finally;
            verdict(if is_unasked { Status::Failed } else { outcome.status }, shortened(outcome.message.clone()))
        }
        // The run has had no earlier root, so the state is another's.
        (_, Some(Cause::Forestalled)) if row.terms == 1 && row.term == row.first_term => {
            Verdict::End(Status::Invalid, shortened(stop.message()))
        }
        _ if row.run.cancelling => Verdict::WindUp(Status::Cancelled, "it was cancelled".into()),
        (_, Some(Cause::FullDisk)) => Verdict::AwaitRoom,
        (_, Some(Cause::Approval)) => Verdict::AwaitApproval,
        (_, Some(Cause::Outage)) if status == Some(Status::Invalid) => Verdict::Retry,
        (_, Some(Cause::Forestalled)) => Verdict::Retry,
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

async fn heir_of(term: &Term) -> Option<Heir> {
    in_store("look for the run's heir", term, Term::heir).await
}

impl Supervisor {
    async fn run(mut self, mut adoption: Option<Adoption>) {
        let (mut is_bereft, mut is_adopted) = (false, adoption.is_some());
        if self.row.has_waited && !self.row.is_restored && (self.queue.is_shared() || !self.folder.has_had_root()) {
            // Its `stdout` needs no mending, and the store may be away.
            adoption = None;
            if self.has_left_while_waiting(is_adopted).await {
                self.has_met_heir = true;
                return self.finish(Status::Failed, TAKEN_OVER.into(), None).await;
            }
        }
        if self.queue.is_shared() {
            self.leave_to_its_release().await;
            self.recall_cancel().await;
            if let Some(Outcome { status, message, .. }) = self.inherit().await {
                return self.finish(status, shortened(message), Some(crate::now())).await;
            }
            // Only the store speaks for earlier terms.
            self.seen_ending = self.new_ending().await.map(|ending| ending.time);
            (is_bereft, self.is_first) = (self.has_root_elsewhere, self.is_first && !self.has_root_elsewhere);
        }
        loop {
            self.refresh().await;
            let how = match std::mem::take(&mut is_adopted).then(|| adoption.take()) {
                _ if std::mem::take(&mut is_bereft) => Ok(RootEnd::Silent),
                Some(adoption) => self.adopt(adoption).await,
                // The database is older than the run's folder, as after it was restored.
                None if self.is_first && self.folder.path.exists() => self.adopt(None).await,
                None if self.folder.has_had_root() && self.find_root().await.is_some() => self.adopt(None).await,
                None if let Some(Outcome { status, message, .. }) = self.recall_ending().await => {
                    return self.finish(status, shortened(message), Some(crate::now())).await;
                }
                None if self.row.is_moved => Err(Error::Invalid(moving::CANNOT_GO_ON.into())),
                None => self.start().await,
            };
            if let Err(Error::Invalid(why)) = how {
                if !(self.has_root_elsewhere || self.row.has_run || self.traces().await.has_begun) {
                    return self.finish(Status::Invalid, why, None).await;
                }
                // `invalid` would say that nothing ran.
                let stop = self.examine(Err(Error::Invalid(why.clone()))).await;
                return self.wind_up(Status::Failed, why, &stop).await;
            }
            let stop = self.examine(how).await;
            self.refresh().await;
            let is_cancelled = stop.ending.as_ref().is_some_and(|it| it.outcome.status == Status::Cancelled);
            if is_cancelled && stop.cause.is_none() && !self.row.run.cancelling {
                self.yield_if_superseded().await;
            }
            let time = stop.ending.as_ref().map(|ending| ending.time);
            let verdict = verdict(&self.row, &stop, self.queue.options.resumes);
            if !matches!(verdict, Verdict::End(..) | Verdict::WindUp(..)) {
                self.folder.forget_root();
            }
            match verdict {
                Verdict::End(status, message) => return self.finish(status, message, time).await,
                _ if self.row.is_restored => return self.end_as_restored(&stop).await,
                Verdict::WindUp(status, message) => return self.wind_up(status, message, &stop).await,
                Verdict::AwaitRoom if self.can_never_fit().await || !self.wait_for_room().await => {
                    return self.wind_up(Status::OverLimit, shortened(stop.message()), &stop).await;
                }
                Verdict::AwaitRoom => {}
                _ if self.has_left().await => return self.finish(Status::Failed, TAKEN_OVER.into(), time).await,
                // The next look at the row ends this supervisor, unless a cancel has come first.
                Verdict::AwaitApproval => self.park(time).await,
                Verdict::Mourn => self.mourn(&stop.message(), time).await,
                Verdict::Retry if stop.cause.is_some() => sleep(RETRY_PAUSE).await,
                Verdict::Retry => {}
            }
        }
    }

    /// The database may be from before a cancel.
    async fn recall_cancel(&mut self) {
        let (queue, row) = (self.queue.clone(), self.row.clone());
        if !queue.new_ids.has(&row.run.id)
            && self.unless_cancelled(persist(|| queue.is_cancel_noted(&row))).await == Some(true)
        {
            self.change(rows::note_cancelling).await;
            self.refresh().await;
        }
    }

    /// Never returns once the term has ended.
    async fn refresh(&mut self) {
        match persist(|| self.queue.row_if_any(&self.row.run.id)).await {
            Some(mut row) if row.term == self.row.term && row.run.status == RunStatus::Running => {
                // Only a database that has lost commits takes a cancel back within a term.
                if self.row.run.cancelling && !row.run.cancelling {
                    self.change(rows::note_cancelling).await;
                    row.run.cancelling = true;
                }
                self.row = row;
            }
            _ => {
                self.dismissal.notify_one();
                std::future::pending().await
            }
        }
    }

    /// Waits out an outage of the database.
    async fn change<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Db, &Row) -> Result<T> + Clone + Send + 'static,
    ) -> T {
        persist(|| {
            let (job, row) = (job.clone(), self.row.clone());
            self.queue.change(&self.row.run.id, move |db, _| job(db, &row))
        })
        .await
    }

    /// It waits for the store, which the next root will need. That root asks again as it takes the run.
    async fn has_left(&mut self) -> bool {
        let Some(term) = self.row.term_in_store() else { return false };
        self.unless_cancelled(heir_of(&term))
            .await
            .flatten()
            .is_some_and(|heir| heir.is_stranger(self.queue.is_shared()))
    }

    async fn send_reports(&self) {
        if self.traces_on_host.is_none() {
            let term = self.row.term_in_store().filter(|_| self.queue.is_shared());
            crate::reports::send_rest(&self.folder, &self.row.run.state, term.as_ref()).await;
        }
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

    async fn examine(&mut self, how: Result<RootEnd>) -> Stop {
        self.send_reports().await;
        let folder = self.folder.clone();
        let was_started = blocking(move || Ok(folder.has_had_root())).await.unwrap_or(true);
        let ending = self.new_ending().await;
        let cause = match (&ending, &how) {
            (Some(ending), _) => ending.cause,
            (None, Err(Error::FullDisk(_))) => Some(Cause::FullDisk),
            (None, Err(Error::Unavailable(_))) => Some(Cause::Outage),
            (None, Ok(RootEnd::Silent)) => self.queue.room.is_full().await.then_some(Cause::FullDisk),
            // A root can't save that the disk is full for as long as it is.
            (None, _) => self.queue.room.is_full_now().await.then_some(Cause::FullDisk),
        };
        // Another host may have room.
        let is_hosts_fault = cause == Some(Cause::FullDisk) && self.traces_on_host.is_some();
        let cause = if is_hosts_fault { Some(Cause::Stopped) } else { cause };
        if let Some(ending) = &ending {
            self.seen_ending = Some(ending.time);
            self.has_met_heir |= matches!(ending.refusal, Some(Refusal::TakenOver | Refusal::Replaced));
            self.queue.metrics.add_used_seconds(ending.added_engine_seconds);
            if ending.is_left_to_its_release {
                self.give_back_to_its_release().await;
            }
        }
        let is_untried = !was_started && ending.is_none() && matches!(how, Ok(RootEnd::Gone))
            || matches!(how, Err(Error::Unavailable(_)));
        let state = self.folder.local_state.clone();
        let is_cancelled_by_hand =
            ending.as_ref().is_some_and(|it| it.outcome.status == Status::Cancelled && !it.owes_finally)
                && self.row.term_in_store().is_none()
                && blocking(move || Ok(is_last_root_by_hand(&state))).await.unwrap_or(false);
        let (how, has_left_earlier_root) =
            (how.map_or_else(|error| error.to_string(), RootEnd::describe), self.has_root_to_replace().await);
        Stop { how, ending, cause, is_untried, is_cancelled_by_hand, has_left_earlier_root }
    }

    async fn has_root_to_replace(&self) -> bool {
        self.has_root_elsewhere && !self.traces().await.has_begun
    }

    async fn find_root(&self) -> Option<Root> {
        let find = || {
            let folder = self.folder.clone();
            blocking(move || Root::find(&folder))
        };
        persist(find).await
    }

    async fn adopt(&mut self, adoption: Option<Adoption>) -> Result<RootEnd> {
        self.is_first = false;
        if let Some(root) = self.find_root().await {
            drop(adoption);
            return Ok(RootEnd::Exited(self.watch(root, false).await));
        }
        if self.new_ending().await.is_none() {
            let (folder, state) = (self.folder.clone(), self.row.run.state.clone());
            blocking(move || folder.mend_stdout(state.as_ref())).await?;
        }
        Ok(RootEnd::Gone)
    }

    async fn start(&mut self) -> Result<RootEnd> {
        self.leave_host();
        if self.is_first && !self.queue.is_shared() && self.queue.may_be_in_store(&self.row) {
            self.has_root_elsewhere = self.holds_run().await;
            self.is_first = !self.has_root_elsewhere;
            self.refresh().await;
        }
        self.forget_spent_again().await;
        self.take_turn_in_group().await;
        if self.row.run.cancelling {
            return Ok(RootEnd::NeverStarted);
        }
        let mode = match std::mem::take(&mut self.is_first) {
            true => StartMode::Begin,
            false if self.has_root_elsewhere => StartMode::Resume,
            false => StartMode::CarryOn,
        };
        let again = self.row.again.clone();
        let how = self.run_root(mode).await;
        if matches!(how, Err(Error::Unavailable(_))) && !again.is_empty() {
            self.change(move |db, row| rows::restore_again(db, row, &again)).await;
        }
        how
    }

    /// Says how it ended. After an error, it was never started.
    async fn run_root(&mut self, mode: StartMode) -> Result<RootEnd> {
        let (program, is_ending) = (self.program().await?, matches!(mode, StartMode::WindUp(_)));
        let (queue, may_have_begun) = (self.queue.clone(), self.row.may_have_begun);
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

    /// The names for `--again` are given to only one root, so they are forgotten before it can start.
    async fn spend_again(&self) {
        if !self.row.again.is_empty() {
            self.change(rows::forget_again).await;
        }
    }

    async fn assignment(&self, mode: StartMode) -> Result<Assignment> {
        let read = || {
            let id = self.row.run.id.clone();
            self.queue.database.read(move |db| rows::submission_and_secrets(db, &id))
        };
        let (submission, secrets) = persist(read).await;
        let secrets = self.queue.keys.decrypt_secrets(&self.row.run.id, &secrets)?;
        // Only a run's first root needs them.
        let submission =
            submission.map(|it| self.queue.keys.decrypt_parameters(&self.row.run.id, it.clone()).unwrap_or(it));
        let submission = submission.map(|submission| crate::model::Submission { secrets, ..submission });
        Ok(self.queue.assignment(&self.row, submission, mode))
    }

    /// Ends a run whose root has stopped, with one more that runs only its `finally`.
    async fn wind_up(mut self, status: Status, message: String, last: &Stop) {
        if !(self.row.has_waited || self.has_root_to_replace().await || self.owes_finally().await) {
            if last.ending.is_none() && !last.is_untried {
                // A store that is away mustn't hold up the end.
                let state = self.row.run.state.clone();
                _ = std::thread::Builder::new().spawn(move || offshoot_storage::remove_pieces(state.as_ref()));
            }
            let refusal = last.ending.as_ref().filter(|ending| ending.cause.is_none());
            return self.finish(status, message, refusal.map(|ending| ending.time)).await;
        }
        let mut deaths = 0;
        let stop = loop {
            self.leave_host();
            let how = self.run_root(StartMode::WindUp(Outcome::new(status, &*message))).await;
            let stop = self.examine(how).await;
            match stop.cause {
                Some(Cause::FullDisk) => self.queue.room.wait().await,
                Some(Cause::Outage) => {}
                // It was killed or shut down, or lost touch with its state.
                Some(Cause::Stopped) if deaths < self.queue.options.resumes => deaths += 1,
                None if stop.ending.is_none() && deaths < self.queue.options.resumes => deaths += 1,
                _ => break stop,
            }
            if let Some(term) = self.row.term_in_store()
                && heir_of(&term).await.is_some()
            {
                break stop;
            }
            sleep(RETRY_PAUSE).await;
            self.refresh().await;
        };
        if let Some(Ending { outcome, time, .. }) =
            stop.ending.as_ref().filter(|it| it.outcome.status == Status::Succeeded)
        {
            return self.finish(outcome.status, outcome.message.clone(), Some(*time)).await;
        }
        let message = match &stop.ending {
            Some(Ending { outcome, owes_finally: false, .. }) if outcome.status == status => outcome.message.clone(),
            _ => {
                self.outwait_commands_for_group().await;
                format!("{message}\n`finally` did not finish: {}", stop.message())
            }
        };
        self.finish(status, shortened(message), stop.ending.map(|ending| ending.time)).await;
    }

    /// It does unless it is known to have none, or to have run nothing since its last. A run that was taken over, and
    /// has yet to run here, also has an earlier root to stop.
    async fn owes_finally(&self) -> bool {
        let (queue, folder, edition) = (self.queue.clone(), self.folder.clone(), self.row.edition);
        let submission = persist(|| queue.submission(&self.row.run.id)).await;
        let (is_in_group, is_interrupted) = (self.row.run.group.is_some(), self.traces().await.is_interrupted);
        let owes = blocking(move || {
            let Some(submission) = submission else {
                return Ok(is_interrupted || !folder.file(offshoot_engine::reporting::Report::Log).exists());
            };
            let program = compile(&submission, edition, &queue.registry).ok();
            Ok(is_interrupted && (is_in_group || program.is_none_or(|program| program.finally.is_some())))
        });
        owes.await.unwrap_or(true)
    }

    /// A root that `is_ending` anyway isn't told of a cancel.
    async fn watch(&mut self, mut root: Root, is_ending: bool) -> String {
        match self.unless_cancelled(root.wait()).await {
            Some(how) => how,
            None => root.cancel(&self.folder, is_ending).await,
        }
    }

    /// Whether the run by itself fills the disk. Once, most of that may be free because something else has just gone.
    async fn can_never_fit(&mut self) -> bool {
        let is_ample = self.queue.room.is_ample().await;
        std::mem::replace(&mut self.had_ample_room, is_ample) && is_ample
    }

    /// False if its deadline has passed. It is tried once more at the deadline.
    async fn wait_for_room(&mut self) -> bool {
        let (queue, began) = (self.queue.clone(), std::time::Instant::now());
        let submission = persist(|| queue.submission(&self.row.run.id)).await.unwrap_or_default();
        let deadline = || -> Result<_> { Ok(submission.given_options()?.parse()?.deadline) };
        let deadline = deadline().unwrap_or_default();
        let Some(time_left) = self.room_wait.time_left(queue.room.free_bytes().await, deadline) else { return false };
        log!("run {} waits, since the data folder's disk is full", self.row.run.id);
        let pause = if self.had_ample_room { Duration::ZERO } else { self.room_wait.next_pause() };
        self.unless_cancelled(tokio::time::timeout(time_left, queue.room.wait_for_more(pause))).await;
        self.room_wait.note_waited(began.elapsed());
        true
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
        let ending = self.traces().await.ending?;
        (![self.row.known_ending, self.seen_ending].contains(&Some(ending.time))).then_some(ending)
    }

    async fn park(&self, ending: Option<f64>) {
        let approvals = persist(|| waiting::approvals(self.row.run.state.clone())).await;
        self.save_for_reuse(false).await;
        let (waits_for, until) = waiting::describe(&approvals);
        self.change(move |db, row| rows::park(db, row, &waits_for, until, ending)).await;
    }

    async fn mourn(&mut self, how: &str, ending: Option<f64>) {
        let id = &self.row.run.id;
        log!("resuming run {id}, whose root died: {how}");
        self.queue.metrics.root_deaths.inc();
        self.change(move |db, row| rows::count_death(db, row, ending)).await;
        sleep(PAUSE_MIN.saturating_mul(4u32.saturating_pow(self.row.run.deaths)).min(PAUSE_MAX)).await;
    }

    async fn finish(self, status: Status, message: String, ending: Option<f64>) {
        // The store may be why it failed, so the ending doesn't wait for it to come back.
        let (status, message) = match status {
            Status::Succeeded => (status, message),
            _ if self.queue.has_left(&self.row).await => (Status::Failed, TAKEN_OVER.into()),
            // The database has forgotten a later term, in which the run may have gone on.
            _ if self.was_replaced_by_replica().await => return drop(self.change(rows::abandon).await),
            _ => (status, message),
        };
        self.save_for_reuse(status == Status::Succeeded).await;
        if let Some(term) = self.row.term_in_store().filter(|_| status == Status::Succeeded) {
            // A download needs this proof, which a root may have failed to leave.
            let success = Outcome::new(status, &*message);
            let note = move |term: &Term| {
                term.ending()?.filter(|it| it.status == status).map_or_else(|| term.end(&success), |_| Ok(()))
            };
            in_store("note the run's success", &term, note).await;
        }
        let queue = self.queue.clone();
        let save = move |db: &dyn Db, row: &Row| {
            let Some(ended) = rows::finish(db, row, status, &message, ending)? else { return Ok(None) };
            queue.note_ending(db, &ended)?;
            Ok(Some((status == Status::Succeeded && rows::forget_belongings(db, &row.run.id)?, ended.run)))
        };
        let Some((had_secrets, run)) = self.change(save).await else { return };
        if had_secrets {
            self.queue.database.purge().await;
        }
        self.queue.after_ending(status);
        self.queue
            .metrics
            .run_seconds
            .observe(run.finished_at.zip(run.started_at).map_or(0.0, |(end, start)| end - start));
    }

    async fn was_replaced_by_replica(&self) -> bool {
        let Some(term) = self.row.term_in_store().filter(|_| self.has_met_heir && self.queue.is_shared()) else {
            return false;
        };
        matches!(heir_of(&term).await, Some(Heir::Term(_) | Heir::Kin(_)))
    }
}
