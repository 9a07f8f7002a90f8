//! A result is whole only when nothing can still write it, and its inputs were what it was given.
//!
//! The guard answers the first for the attempt's own processes, and an attempt's outcome for all of it. This asks the same of
//! a writer that outlives the attempt, and of what could be used before the outcome is known.

use super::disk::lack_of_room;
use super::steps::ALL_STEPS;
use super::{Attempt, KILLED, Step, failure};
use offshoot_graph::CommandOutcome;
use offshoot_os::supervise::PipeReader;
use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use tokio::sync::SetOnce;

/// How often a pipe whose output waits is looked at.
const HOLD_POLL: Duration = Duration::from_millis(20);
/// How long output waits for a command with no `timeout`, which may be waiting to be stopped by that output's reader.
const HOLD_PATIENCE: Duration = Duration::from_secs(60);

impl Attempt {
    /// The output of a `repeatable` command is acknowledged at once, and a reader that has enough stops an unchecked one.
    fn is_trusted_early(&self) -> bool {
        (self.spec.repeatable || self.spec.check.is_none()) && !self.spec.live
    }

    /// Call it before the first program starts.
    pub(super) async fn count_stop_signals(&self) -> Step<()> {
        if self.is_trusted_early() && self.spec.has_reader() {
            _ = self.stop_signals.set(self.account.stop_signals().await?);
        }
        Ok(())
    }

    /// Asked between taking output and passing it on. It must not be what a shell made of a child that the kernel had killed,
    /// or what a program printed on a shutdown's signal. Only a `live` command's last words are wanted.
    pub(super) async fn may_give_output(&self) -> Step<()> {
        if let Err(outcome) = self.check_inputs_early(false).await {
            _ = (self.voided.set(outcome), self.abandoned.set(()));
        }
        if (self.is_trusted_early() || self.spec.live)
            && let Err(outcome) = Box::pin(self.account.check()).await
        {
            _ = (self.voided.set(outcome), self.abandoned.set(()));
        } else if let Some(&before) = self.stop_signals.get()
            && Box::pin(self.account.stop_signals()).await != Ok(before)
        {
            _ = self.voided.set(CommandOutcome::Lost);
        }
        self.voided.get().cloned().map_or(Ok(()), Err)
    }

    /// With `reads`, it compares content where nothing else tells of every write.
    pub(super) async fn check_inputs(&self, reads: bool) -> Step<()> {
        let Some(shared) = self.shared.get() else { return Ok(()) };
        Box::pin(shared.check(self, reads)).await
    }

    /// For what is about to be given, if that won't wait for the outcome.
    pub(super) async fn check_inputs_early(&self, has_ended: bool) -> Step<()> {
        match self.shared.get().filter(|_| self.is_trusted_early() || self.spec.live) {
            Some(shared) if has_ended => Box::pin(shared.check_at_end(self)).await,
            Some(_) => self.check_inputs(false).await,
            None => Ok(()),
        }
    }

    /// Gives writers that can't be killed the grace to end. `find_open` names a result that has one, and may block.
    pub(super) async fn await_writers(
        &self,
        event: &str,
        advice: &str,
        find_open: impl Fn() -> io::Result<Option<String>> + Clone + Send + 'static,
    ) -> Step<()> {
        let (began, grace) = (Instant::now(), self.resources.grace);
        loop {
            let is_last_look = began.elapsed() >= grace;
            let open = self.resources.on_disk(find_open.clone()).await;
            let Some(name) = open.map_err(|error| failure("the files to keep could not be collected", error))? else {
                return Ok(());
            };
            if is_last_look {
                return Err(CommandOutcome::Failed(format!(
                    "`{name}` was still open for writing {grace:?} after {event}, so it may be incomplete. {advice}"
                )));
            } else if tokio::time::timeout(HOLD_POLL, self.abandoned.wait()).await.is_ok() {
                return Err(KILLED);
            }
        }
    }

    /// A shutdown has signalled it already, and a second signal could cut its clean-up short.
    pub(super) async fn abandon_once_void(&self) {
        self.voided.wait().await;
        tokio::time::sleep(self.resources.grace).await;
        _ = self.abandoned.set(());
    }

    /// Asked before each batch. Only a status tells whether a write was refused, so output that would be used at once must
    /// wait for that if the disk has lacked its reserve. Gives what it had.
    async fn lack_that_holds_output(&self) -> Option<&str> {
        let base = self.disk_base.get().filter(|_| self.is_trusted_early())?.clone();
        if !self.disk_lack.initialized() {
            _ = self.disk_lack.set(self.resources.on_disk(move || lack_of_room(&base, None)).await?);
        }
        self.disk_lack.get().map(String::as_str)
    }

    async fn tell_of_wait(&self, lack: &str) {
        if !self.has_told_of_wait.swap(true, Ordering::Relaxed) {
            self.say(&format!("[its output waits for its status, since its scratch disk had {lack}]")).await;
        }
    }

    fn refuse_to_wait(&self, lack: &str, why: &str) {
        _ = self.voided.set(CommandOutcome::OverLimit(format!(
            "its scratch disk had {lack}, so a write may have been refused. Only its status could tell, and {why}. Make room, \
             or give --scratch a larger disk"
        )));
        _ = self.abandoned.set(());
    }

    /// Returns once it has ended the attempt, whose output has waited too long for these steps.
    async fn lose_patience(&self, lack: &str, mut steps: std::ops::Range<usize>) {
        if steps.all(|step| self.spec.timeout_of(step).is_some()) {
            return std::future::pending().await;
        }
        tokio::time::sleep(HOLD_PATIENCE).await;
        self.refuse_to_wait(lack, "output waits only a minute for that, unless the command has a `timeout`");
    }

    /// Gives whether a declared file may be passed on.
    pub(super) async fn file_outlasts_disk_lack(&self, has_succeeded: &SetOnce<bool>) -> bool {
        let Some(lack) = self.lack_that_holds_output().await else { return true };
        self.tell_of_wait(lack).await;
        tokio::select! {
            biased;
            _ = has_succeeded.wait() => {}
            () = self.lose_patience(lack, 0..self.exited.len()) => {}
        }
        !self.abandoned.initialized()
    }

    /// Gives whether the batch that was taken from this pipe may be passed on. It can't wait if the command waits for it.
    pub(super) async fn outlasts_disk_lack(&self, step: usize, pipe: &PipeReader) -> bool {
        if self.end_of(step).initialized() {
            return !self.disk_lack.initialized() || !self.is_trusted_early() || !self.abandoned.initialized();
        }
        let Some(lack) = self.lack_that_holds_output().await else { return true };
        let steps = if step == ALL_STEPS { 0..self.exited.len() } else { step..step + 1 };
        let watch_pipe = async {
            let mut was_full = false;
            while !self.abandoned.initialized()
                && tokio::time::timeout(HOLD_POLL, self.end_of(step).wait()).await.is_err()
            {
                // Its last write may just have filled it.
                if std::mem::replace(&mut was_full, pipe.is_full()) && was_full {
                    self.refuse_to_wait(lack, "its output is too long to wait for that");
                } else {
                    self.tell_of_wait(lack).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = watch_pipe => {}
            () = self.lose_patience(lack, steps) => {}
        }
        !self.abandoned.initialized()
    }
}
