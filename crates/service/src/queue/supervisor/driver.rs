//! What the rules call.

use super::Supervisor;
use super::notes::Notes;
use crate::model::RunStatus;
use crate::queue::database::Db;
use crate::queue::rows::{self, Row};
use crate::queue::{GLANCE_TIME_MAX, compile, moving, persist, tallies, waiting};
use crate::root::Traces;
use crate::{Error, blocking};
use offshoot_core::{Outcome, Status};
use offshoot_custody::{Change, Claim, Driver, Facts, Folder, Lack, Outlasted, RootEnd, RootEnding, StartMode};
use offshoot_run::Ending;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

impl From<Error> for RootEnd {
    fn from(error: Error) -> Self {
        match error {
            Error::Invalid(why) => Self::Barred(why),
            Error::FullDisk(why) => Self::Unstarted(why, Some(Lack::Room)),
            Error::Unavailable(why) => Self::Unstarted(why, Some(Lack::Reach)),
            other => Self::Unstarted(other.to_string(), None),
        }
    }
}

impl Driver for Supervisor {
    type Bucket = Notes;
    type Instant = Instant;

    fn now(&self) -> Instant {
        Instant::now()
    }

    fn unix_seconds(&self) -> f64 {
        crate::now()
    }

    async fn pause(&self, time: Duration) {
        sleep(time).await;
    }

    async fn glance<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        timeout(GLANCE_TIME_MAX, work).await.ok()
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

    fn claim(&self) -> Claim {
        self.row.claim(self.queue.opened_at, self.queue.new_ids.has(&self.row.run.id))
    }

    async fn refresh(&mut self) {
        match persist(|| self.queue.row_if_any(&self.row.run.id)).await {
            Some(mut row) if row.term == self.row.term && row.run.status == RunStatus::Running => {
                // Only a database that has lost commits takes a cancel back within a term.
                if self.row.run.cancelling && !row.run.cancelling {
                    self.change_row(rows::note_cancelling).await;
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

    async fn change(&self, change: Change) {
        let changed = self.change_row(move |db, row| rows::change(db, row, &change)).await;
        if let Some(row) = changed.filter(|row| row.term != self.row.term && !self.queue.is_shared()) {
            super::start(&self.queue, row, None);
        }
    }

    async fn count_death(&self, how: &str, ending: Option<f64>) {
        log!("resuming run {}, whose root died: {how}", self.row.run.id);
        self.queue.metrics.root_deaths.inc();
        self.change_row(move |db, row| rows::count_death(db, row, ending)).await;
    }

    async fn park(&self, ending: Option<&RootEnding>) {
        let approvals = persist(|| waiting::approvals(self.row.run.state.clone())).await;
        self.save_for_reuse(false).await;
        let (approvals, ending) = (waiting::describe(&approvals), ending.cloned());
        let replica = self.queue.replica.clone();
        let park = move |db: &dyn Db, row: &Row| {
            tallies::note_due(db, &replica, row)
                .and_then(|()| waiting::park(db, row, approvals.clone(), ending.as_ref()))
        };
        self.change_row(park).await;
        self.queue.tallies.news.notify_one();
    }

    async fn conclude(&self, Outcome { status, message, .. }: Outcome, ending: Option<f64>) {
        self.close_reports(Outcome::new(status, message.clone()), ending).await;
        self.save_for_reuse(status == Status::Succeeded).await;
        let queue = self.queue.clone();
        let save = move |db: &dyn Db, row: &Row| {
            let Some(ended) = rows::finish(db, row, status, &message, ending)? else { return Ok(None) };
            queue.note_ending(db, &ended)?;
            Ok(Some((status == Status::Succeeded && rows::forget_belongings(db, &row.run.id)?, ended.run)))
        };
        let Some((had_secrets, run)) = self.change_row(save).await else { return };
        if had_secrets {
            self.queue.database.purge().await;
        }
        self.queue.after_ending(status);
        self.queue
            .metrics
            .run_seconds
            .observe(run.ended_at.zip(run.started_at).map_or(0.0, |(end, start)| end - start));
    }

    fn bucket(&self) -> Option<Notes> {
        self.row.term_in_store().map(|term| Notes(term.state))
    }

    fn is_cancel_noted(&self) -> impl Future<Output = bool> + use<> {
        let (queue, row) = (self.queue.clone(), self.row.clone());
        async move { persist(|| queue.is_cancel_noted(&row)).await }
    }

    async fn holds_run(&self) -> bool {
        let look = || {
            let state = self.row.run.state.clone();
            blocking(move || crate::queue::holds_run(&state))
        };
        persist(look).await
    }

    async fn outlast(&mut self, keeper: &str, since: Instant) -> Outlasted {
        self.outlast_root(keeper, since).await
    }

    fn folder(&self) -> Folder {
        Folder { exists: self.folder.path.exists(), has_had_root: self.folder.has_had_root(), term: self.folder.term() }
    }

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

    fn forget_root(&self) {
        self.folder.forget_root();
    }

    async fn is_last_root_by_hand(&self) -> bool {
        let state = self.folder.local_state.clone();
        blocking(move || Ok(offshoot_run::residence::is_last_root_by_hand(&state))).await.unwrap_or(false)
    }

    async fn watch_root(&mut self) -> Option<String> {
        let root = self.find_root().await?;
        self.adoption = None;
        Some(self.watch(root, false).await)
    }

    async fn end_adoption(&mut self, may_have_lost_power: bool) -> Result<(), RootEnd> {
        let _adoption = self.adoption.take();
        if may_have_lost_power {
            let (folder, state) = (self.folder.clone(), self.row.run.state.clone());
            blocking(move || folder.mend_stdout(state.as_ref())).await?;
        }
        Ok(())
    }

    fn leave_host(&mut self) -> bool {
        self.traces_on_host.as_mut().is_some_and(|traces| std::mem::take(traces).has_begun)
    }

    fn bar(&self) -> Option<String> {
        self.row.is_moved.then(|| moving::CANNOT_GO_ON.into()).or(self.queue.bar_to(self.row.run.trigger.as_ref()))
    }

    async fn run_root(&mut self, mode: StartMode) -> RootEnd {
        let again = if let StartMode::WindUp(_) = mode { Vec::new() } else { self.row.again.clone() };
        let end = self.start_root(mode).await;
        if matches!(end, Err(Error::Unavailable(_))) && !again.is_empty() {
            self.change_row(move |db, row| rows::restore_again(db, row, &again)).await;
        }
        end.unwrap_or_else(RootEnd::from)
    }

    async fn send_reports(&self) {
        if self.traces_on_host.is_none() {
            let term = self.row.term_in_store().filter(|_| self.queue.is_shared());
            crate::reports::send_rest(&self.folder, &self.row.run.state, term.as_ref()).await;
        }
    }

    async fn facts(&self) -> Facts {
        let Traces { ending, has_begun, .. } = self.traces().await;
        let ending = ending.map(|Ending { time, outcome, cause, owes_finally, refusal, .. }| RootEnding {
            time,
            outcome,
            cause,
            owes_finally,
            refusal,
        });
        Facts { ending, has_begun, is_on_host: self.traces_on_host.is_some() }
    }

    async fn account_for_ending(&mut self) {
        let Some(ending) = self.traces().await.ending else { return };
        if ending.is_left_to_its_release {
            self.give_back_to_its_release().await;
        }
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

    fn remove_pieces(&self) {
        let state = self.row.run.state.clone();
        _ = std::thread::Builder::new().spawn(move || offshoot_storage::remove_pieces(state.as_ref()));
    }

    async fn is_disk_full(&self, looks_now: bool) -> bool {
        if looks_now { self.queue.room.is_full_now().await } else { self.queue.room.is_full().await }
    }

    async fn wait_for_room(&mut self) -> bool {
        // Once, most of the disk may be free because something else has just gone.
        let is_ample = self.queue.room.is_ample().await;
        if std::mem::replace(&mut self.had_ample_room, is_ample) && is_ample {
            return false;
        }
        let (queue, began) = (self.queue.clone(), Instant::now());
        let deadline = self.deadline().await;
        let Some(time_left) = self.room_wait.time_left(queue.room.free_bytes().await, deadline) else { return false };
        log!("run {} waits, since the data folder's disk is full", self.row.run.id);
        let pause = if self.had_ample_room { Duration::ZERO } else { self.room_wait.next_pause() };
        self.unless_cancelled(timeout(time_left, queue.room.wait_for_more(pause))).await;
        self.room_wait.note_waited(began.elapsed());
        true
    }

    async fn wait_for_any_room(&self) {
        self.queue.room.wait().await;
    }

    async fn leave_to_its_release(&mut self) {
        Self::leave_to_its_release(self).await;
    }

    async fn take_turn_in_group(&mut self) {
        let mut is_examined = self.queue.is_bucket_examined.subscribe();
        if self.row.term_in_store().is_some() && !self.queue.is_shared() && self.claim().was_submitted_earlier {
            self.unless_cancelled(async { _ = is_examined.wait_for(|is_done| *is_done).await }).await;
            self.refresh().await;
        }
        if !self.row.is_restored {
            Self::take_turn_in_group(self).await;
        }
    }

    async fn yield_if_superseded(&mut self) {
        Self::yield_if_superseded(self).await;
    }

    async fn outwait_commands_for_group(&self) {
        Self::outwait_commands_for_group(self).await;
    }
}
