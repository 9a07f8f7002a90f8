//! The ways in which a term ends its run.

use super::{RETRY_PAUSE, Supervision, sure};
use crate::verdict::Stop;
use crate::{Cause, Change, Driver, RootEnd, RootEnding, StartMode, TAKEN_OVER};
use offshoot_core::{Outcome, Status};

const MESSAGE_BYTES_MAX: usize = 16 << 10;
const RESTORED: &str = "its queue is a copy or a restored backup, and can't know what the run has done or been told since. \
    Resume it if it is still to run";

/// Every list of runs carries each one's message.
fn shortened(mut message: String) -> String {
    if message.len() > MESSAGE_BYTES_MAX {
        message.truncate(message.floor_char_boundary(MESSAGE_BYTES_MAX));
        message += "... (the rest is in the run's stderr)";
    }
    message
}

impl<D: Driver> Supervision<D> {
    pub(super) async fn end_as_barred(mut self, why: String) {
        if !(self.has_root_elsewhere || self.claim().has_run || self.driver.facts().await.has_begun) {
            return self.finish(Status::Invalid, why, None).await;
        }
        // `invalid` would say that nothing ran.
        let stop = self.examine(RootEnd::Barred(why.clone())).await;
        self.wind_up(Status::Failed, why, &stop).await;
    }

    pub(super) async fn end_as_unplaced(mut self, why: String) {
        let stop = self.examine(RootEnd::Unplaced(why.clone())).await;
        self.wind_up(Status::NoEngine, why, &stop).await;
    }

    /// A copy does nothing unasked, and the original may have run even its `finally`.
    pub(super) async fn end_as_restored(self, last: &Stop) {
        if last.is_abrupt() {
            self.driver.outwait_commands_for_group().await;
        }
        let (status, message) = if self.claim().is_cancelling {
            (Status::Cancelled, "it was cancelled")
        } else {
            (Status::Failed, RESTORED)
        };
        self.finish(status, message.into(), last.time()).await;
    }

    /// Ends a run whose root has stopped, with one more that runs only its `finally`.
    pub(super) async fn wind_up(mut self, status: Status, message: String, last: &Stop) {
        if !(self.claim().has_waited || last.has_left_earlier_root || self.driver.owes_finally().await) {
            if last.is_abrupt() {
                self.driver.remove_pieces();
            }
            let refusal = last.ending.as_ref().filter(|ending| ending.cause.is_none());
            return self.finish(status, message, refusal.map(|ending| ending.time)).await;
        }
        let (message, mut deaths) = (shortened(message), 0);
        // A root that has left its `finally` to the next knows the step at fault.
        let own = last.ending.as_ref().filter(|it| it.cause.is_none() && it.outcome.status == status);
        let ended = own.map_or_else(|| Outcome::new(status, ""), |ending| ending.outcome.clone());
        let ended = Outcome { message: message.clone(), ..ended };
        let stop = loop {
            self.has_root_elsewhere |= self.driver.leave_host();
            let end = self.driver.run_root(StartMode::WindUp(ended.clone())).await;
            let is_unplaced = matches!(end, RootEnd::Unplaced(_));
            let stop = self.examine(end).await;
            match stop.cause {
                _ if is_unplaced => break stop,
                Some(Cause::FullDisk) => self.driver.wait_for_any_room().await,
                Some(Cause::Outage) => {}
                // It was killed or shut down, or lost touch with its state.
                Some(Cause::Stopped) if deaths < self.service.resumes_max => deaths += 1,
                None if stop.is_cut_short() && deaths < self.service.resumes_max => deaths += 1,
                _ => break stop,
            }
            if self.heir().await.is_some() {
                break stop;
            }
            self.driver.pause(RETRY_PAUSE).await;
            self.driver.refresh().await;
        };
        let (status, message) = match &stop.ending {
            Some(RootEnding { outcome, owes_finally, .. })
                if outcome.status == Status::Succeeded
                    || (outcome.status == status || outcome.is_recalled) && !owes_finally =>
            {
                (outcome.status, outcome.message.clone())
            }
            _ => {
                self.driver.outwait_commands_for_group().await;
                (status, format!("{message}\n`finally` did not finish: {}", stop.message()))
            }
        };
        self.finish(status, message, stop.time()).await;
    }

    /// For an ending that only the store knows of.
    pub(super) async fn finish_as_found(self, Outcome { status, message, .. }: Outcome) {
        let time = self.driver.unix_seconds();
        self.finish(status, message, Some(time)).await;
    }

    pub(super) async fn finish(self, status: Status, message: String, ending: Option<f64>) {
        let mut outcome = Outcome::new(status, shortened(message));
        if status == Status::Succeeded {
            self.note_success(&outcome).await;
        } else if self.lineage.is_some() {
            // The store may be why it failed, so the ending doesn't wait for it to come back without a reason.
            let must_know = self.has_met_heir && self.service.has_replicas;
            let heir = if must_know { self.heir().await } else { self.driver.glance(self.heir()).await.flatten() };
            match heir {
                Some(heir) if self.is_stranger(&heir) => outcome = Outcome::new(Status::Failed, TAKEN_OVER),
                // The database has forgotten a later term, in which the run may have gone on.
                Some(_) if must_know => return self.driver.change(Change::Abandon).await,
                _ => {}
            }
        }
        self.driver.conclude(outcome, ending).await;
    }

    /// A download needs this proof, which a root may have failed to leave.
    async fn note_success(&self, success: &Outcome) {
        let term = self.claim().tenure.term;
        if let Some(lineage) = &self.lineage
            && sure(lineage.ending(&term).await).is_none_or(|ending| ending.status != Status::Succeeded)
        {
            sure(lineage.end(&term, success).await);
        }
    }
}
