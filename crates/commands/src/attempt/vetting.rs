//! Keeps back what an attempt gives after it has met a limit or a shutdown, if that could be used before its outcome is known.

use super::{Attempt, Step};
use offshoot_graph::CommandOutcome;
use offshoot_os::supervise::PipeReader;
use std::time::Duration;

/// How long output waits for its step's status while the scratch disk is short of room.
const HOLD_MAX: Duration = Duration::from_secs(2);
const HOLD_POLL: Duration = Duration::from_millis(1);
/// A pipe that holds this much may be full, so that the command can't come to its end.
const CROWDED_PIPE_BYTES: usize = 32 << 10;

impl Attempt {
    /// The output of a `repeatable` command is acknowledged at once, and a reader that has enough stops an unchecked one.
    fn is_trusted_early(&self) -> bool {
        (self.spec.repeatable || self.spec.check.is_none()) && !self.spec.live
    }

    /// Call it before the first program starts.
    pub(super) async fn count_stop_signals(&self) -> Step<()> {
        if self.is_trusted_early() && self.spec.read.contains(&true) {
            _ = self.stop_signals.set(self.guard.stop_signals().await?);
        }
        Ok(())
    }

    /// Asked between taking output and passing it on. It must not be what a shell made of a child that the kernel had killed,
    /// or what a program printed on a shutdown's signal. Only a `live` command's last words are wanted.
    pub(super) async fn may_give_output(&self) -> Step<()> {
        // That of an unchecked command counts even if it is stopped.
        if let Some(shared) =
            self.shared.get().filter(|_| self.spec.repeatable || self.spec.live || self.spec.check.is_none())
            && let Err(outcome) = Box::pin(shared.check(self, false)).await
        {
            _ = (self.voided.set(outcome), self.abandoned.set(()));
        }
        if (self.is_trusted_early() || self.spec.live)
            && let Err(outcome) = Box::pin(self.account.check()).await
        {
            _ = (self.voided.set(outcome), self.abandoned.set(()));
        } else if let Some(&before) = self.stop_signals.get()
            && Box::pin(self.guard.stop_signals()).await != Ok(before)
        {
            _ = self.voided.set(CommandOutcome::Lost);
        }
        self.voided.get().cloned().map_or(Ok(()), Err)
    }

    /// A shutdown has signalled it already, and a second signal could cut its clean-up short.
    pub(super) async fn abandon_once_void(&self) {
        self.voided.wait().await;
        tokio::time::sleep(self.resources.grace).await;
        _ = self.abandoned.set(());
    }

    /// Only a status tells whether a write was refused. A command may never end by itself, so the wait for that is bounded.
    pub(super) async fn outlasts_disk_lack(&self, step: usize, pipe: &PipeReader) -> bool {
        if !self.is_trusted_early() || !self.disk_lack.initialized() {
            return true;
        }
        let ended = async {
            while pipe.queued_bytes() < CROWDED_PIPE_BYTES && !self.exited[step].initialized() {
                tokio::time::sleep(HOLD_POLL).await;
            }
        };
        _ = Box::pin(tokio::time::timeout(HOLD_MAX, ended)).await;
        !self.abandoned.initialized()
    }
}
