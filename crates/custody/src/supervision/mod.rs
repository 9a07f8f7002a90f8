//! Sees one term of a run through, over as many roots as that takes.

mod ending;
mod hindsight;
mod inheritance;

use crate::verdict::{Stop, Verdict, verdict};
use crate::{
    Cause, Change, Claim, Driver, Facts, Heir, Lack, Lineage, Refusal, RootEnd, RootEnding, Service, StartMode,
};
use offshoot_core::{Outcome, Status};
use std::convert::Infallible;
use std::mem::take;
use std::time::Duration;

/// The pause before a dead root is replaced grows fourfold from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// The pause after a root that has cost no resume.
pub const RETRY_PAUSE: Duration = Duration::from_secs(2);

struct Supervision<D: Driver> {
    driver: D,
    service: Service,
    /// `None` if the run's state is on this machine.
    lineage: Option<Lineage<D::Bucket>>,
    /// No root of this run has ever been started.
    is_first: bool,
    /// Its state is in object storage, from a root that may not have ended, and that its folder may not know of.
    has_root_elsewhere: bool,
    /// The time of the last ending that was looked at.
    seen_ending: Option<f64>,
    /// It, or a root of its term, has found the run in another's hands.
    has_met_heir: bool,
    /// As in [`crate::Outlasted`].
    parking: Option<Outcome>,
}

/// Returns once it has ended the run or the term. A run `is_adopted` if an earlier start of the service left it running.
pub async fn supervise<D: Driver>(driver: D, service: Service, is_adopted: bool) {
    let supervision = Supervision {
        service,
        lineage: driver.bucket().map(Lineage::new),
        is_first: !is_adopted && driver.claim().tenure.is_very_first(),
        has_root_elsewhere: false,
        seen_ending: None,
        has_met_heir: false,
        parking: None,
        driver,
    };
    supervision.run(is_adopted).await;
}

/// A driver's bucket waits out its failures.
fn sure<T>(Ok(value): Result<T, Infallible>) -> T {
    value
}

impl<D: Driver> Supervision<D> {
    fn claim(&self) -> Claim {
        self.driver.claim()
    }

    async fn run(mut self, mut is_adopted: bool) {
        let claim = self.claim();
        if claim.has_waited && !claim.is_restored && (self.service.has_replicas || !self.driver.folder().has_had_root) {
            // Its `stdout` needs no mending, and the store may be away.
            _ = self.driver.end_adoption(false).await;
            if self.has_left_while_waiting(is_adopted).await {
                self.has_met_heir = true;
                return self.finish(Status::Failed, crate::TAKEN_OVER.into(), None).await;
            }
        }
        let mut is_bereft = false;
        if self.service.has_replicas {
            self.driver.leave_to_its_release().await;
            self.recall_cancel().await;
            if let Some(outcome) = self.inherit().await {
                return self.finish_as_found(outcome).await;
            }
            // Only the store speaks for earlier terms.
            self.seen_ending = self.new_ending(self.driver.facts().await).map(|ending| ending.time);
            (is_bereft, self.is_first) = (self.has_root_elsewhere, self.is_first && !self.has_root_elsewhere);
        }
        loop {
            self.driver.refresh().await;
            let (folder, was_adopted) = (self.driver.folder(), take(&mut is_adopted));
            let end = if take(&mut is_bereft) {
                _ = self.driver.end_adoption(false).await;
                self.parking.take().map_or(RootEnd::Silent, |outcome| RootEnd::Parked(outcome.into()))
            // The database may be older than the run's folder, as after it was restored.
            } else if was_adopted || self.is_first && folder.exists {
                self.adopt().await
            } else if folder.has_had_root
                && let Some(how) = self.driver.watch_root().await
            {
                RootEnd::Exited(how)
            } else if let Some(outcome) = self.recall_ending().await {
                return self.finish_as_found(outcome).await;
            } else if let Some(why) = self.driver.bar() {
                RootEnd::Barred(why)
            } else {
                self.start().await
            };
            let stop = match end {
                RootEnd::Barred(why) => return self.end_as_barred(why).await,
                RootEnd::Unplaced(why) => return self.end_as_unplaced(why).await,
                end => self.examine(end).await,
            };
            if was_adopted && !self.service.has_replicas {
                self.catch_up(&stop).await;
            }
            self.driver.refresh().await;
            if stop.status() == Some(Status::Cancelled) && stop.cause.is_none() && !self.claim().is_cancelling {
                self.driver.yield_if_superseded().await;
            }
            let verdict = verdict(&self.claim(), &stop, self.service);
            if !matches!(verdict, Verdict::End(..) | Verdict::WindUp(..)) {
                self.driver.forget_root();
            }
            match verdict {
                Verdict::End(status, message) => return self.finish(status, message, stop.time()).await,
                _ if self.claim().is_restored => return self.end_as_restored(&stop).await,
                Verdict::WindUp(status, message) => return self.wind_up(status, message, &stop).await,
                Verdict::AwaitRoom if self.driver.wait_for_room().await => {}
                Verdict::AwaitRoom => return self.wind_up(Status::OverLimit, stop.message(), &stop).await,
                _ if self.has_left().await => {
                    return self.finish(Status::Failed, crate::TAKEN_OVER.into(), stop.time()).await;
                }
                // The next look at the row ends this term, unless a cancel has come first.
                Verdict::Park => self.driver.park(stop.ending.as_ref()).await,
                Verdict::Abandon => self.driver.change(Change::Abandon).await,
                Verdict::Mourn => self.mourn(&stop).await,
                Verdict::Retry if stop.cause.is_some() => self.driver.pause(RETRY_PAUSE).await,
                Verdict::Retry => {}
            }
        }
    }

    async fn adopt(&mut self) -> RootEnd {
        self.is_first = false;
        if let Some(how) = self.driver.watch_root().await {
            return RootEnd::Exited(how);
        }
        let has_ended = self.new_ending(self.driver.facts().await).is_some();
        self.driver.end_adoption(!has_ended).await.err().unwrap_or(RootEnd::Gone)
    }

    async fn start(&mut self) -> RootEnd {
        self.has_root_elsewhere |= self.driver.leave_host();
        if self.is_first && !self.service.has_replicas && self.lineage.is_some() && self.claim().was_submitted_earlier {
            self.has_root_elsewhere = self.driver.holds_run().await;
            self.is_first = !self.has_root_elsewhere;
            self.driver.refresh().await;
        }
        self.forget_spent_again().await;
        self.driver.take_turn_in_group().await;
        if self.claim().is_cancelling || self.claim().is_restored {
            return RootEnd::NeverStarted;
        }
        let mode = match take(&mut self.is_first) {
            true => StartMode::Begin,
            false if self.has_root_elsewhere => StartMode::Resume,
            false => StartMode::CarryOn,
        };
        self.driver.run_root(mode).await
    }

    async fn examine(&mut self, end: RootEnd) -> Stop {
        self.driver.send_reports().await;
        let (was_started, facts) = (self.driver.folder().has_had_root, self.driver.facts().await);
        let Facts { has_begun, is_on_host, .. } = facts;
        let ending = match &end {
            RootEnd::Parked(outcome) => Some(RootEnding {
                time: self.driver.unix_seconds(),
                outcome: (**outcome).clone(),
                cause: Some(Cause::Parked),
                owes_finally: true,
                refusal: None,
            }),
            _ => self.new_ending(facts),
        };
        let lack = if let RootEnd::Unstarted(_, lack) = end { lack } else { None };
        let cause = match (&ending, lack) {
            (Some(ending), _) => ending.cause,
            (None, Some(Lack::Room)) => Some(Cause::FullDisk),
            (None, Some(Lack::Reach)) => Some(Cause::Outage),
            // A root can't save that the disk is full for as long as it is.
            (None, None) => self.driver.is_disk_full(!matches!(end, RootEnd::Silent)).await.then_some(Cause::FullDisk),
        };
        // Another host may have room.
        let cause = if cause == Some(Cause::FullDisk) && is_on_host { Some(Cause::Stopped) } else { cause };
        if let Some(ending) = &ending {
            self.seen_ending = Some(ending.time);
            self.has_met_heir |= matches!(ending.refusal, Some(Refusal::TakenOver | Refusal::Replaced));
            self.driver.account_for_ending().await;
        }
        let is_untried = !was_started && ending.is_none() && matches!(end, RootEnd::Gone) || lack == Some(Lack::Reach);
        let is_cancelled_by_hand =
            ending.as_ref().is_some_and(|it| it.outcome.status == Status::Cancelled && !it.owes_finally)
                && self.lineage.is_none()
                && self.driver.is_last_root_by_hand().await;
        let has_left_earlier_root = self.has_root_elsewhere && !has_begun;
        Stop { how: end.describe(), ending, cause, is_untried, is_cancelled_by_hand, has_left_earlier_root }
    }

    fn new_ending(&self, facts: Facts) -> Option<RootEnding> {
        facts.ending.filter(|ending| ![self.claim().known_ending, self.seen_ending].contains(&Some(ending.time)))
    }

    async fn mourn(&self, stop: &Stop) {
        self.driver.count_death(&stop.message(), stop.time()).await;
        self.driver.pause(PAUSE_MIN.saturating_mul(4u32.saturating_pow(self.claim().deaths)).min(PAUSE_MAX)).await;
    }

    /// It waits for the store, which the next root will need. That root asks again as it takes the run.
    async fn has_left(&mut self) -> bool {
        let heir = self.heir();
        self.lineage.is_some()
            && self.driver.unless_cancelled(heir).await.flatten().is_some_and(|heir| self.is_stranger(&heir))
    }

    fn is_stranger(&self, heir: &Heir) -> bool {
        heir.is_stranger(self.service.has_replicas)
    }

    /// That of this term.
    fn heir(&self) -> impl Future<Output = Option<Heir>> + use<D> {
        let (lineage, term) = (self.lineage.clone(), self.claim().tenure.term);
        async move { sure(lineage?.heir(&term).await) }
    }

    fn keeper(&self) -> impl Future<Output = Option<String>> + use<D> {
        let lineage = self.lineage.clone();
        async move { sure(lineage?.keeper().await) }
    }
}
