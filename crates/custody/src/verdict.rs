//! How a root has ended, and what follows from that.

use crate::{Claim, Service};
use offshoot_core::{Outcome, Status};
use serde::{Deserialize, Serialize};

pub const NEVER_STARTED: &str = "it was never started";

/// Why a run isn't a root's to carry on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// Another root has its local folder.
    StillGoing,
    /// Its term had an heir before it could begin.
    TakenOver,
    /// Another root has fenced it since.
    Replaced,
}

/// What ended a service's root through no fault of the run. The service resumes such a run, so `finally` waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// By anything but the service, such as a shutdown.
    Stopped,
    /// That of the run's folder.
    FullDisk,
    /// Of the store that holds the state.
    Outage,
    /// The run had nothing left to do but to wait, for an approval or an engine.
    #[serde(rename = "approval")]
    Parked,
    /// It was to begin the run, but a root of an earlier term, which had stalled, did so first.
    Forestalled,
}

/// What a supervisor has seen of a root's end. The words are only for people.
#[derive(Debug)]
pub enum RootEnd {
    Exited(String),
    /// The run was cancelled first.
    NeverStarted,
    /// Before the service started.
    Gone,
    /// With its replica.
    Silent,
    /// It has ended in order to wait, in an earlier term that didn't get to note that.
    Parked(Box<Outcome>),
    /// No host has taken it within the run's deadline.
    Unplaced(String),
    /// It couldn't be started this time.
    Unstarted(String, Option<Lack>),
    /// None ever could be.
    Barred(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lack {
    Room,
    /// Something that it needs is out of reach.
    Reach,
}

impl RootEnd {
    pub(crate) fn describe(self) -> String {
        match self {
            Self::Exited(how) | Self::Unstarted(how, _) | Self::Barred(how) | Self::Unplaced(how) => how,
            Self::Parked(outcome) => outcome.message,
            Self::NeverStarted => NEVER_STARTED.into(),
            Self::Gone => "it was gone when the service started".into(),
            Self::Silent => "it and its replica fell silent".into(),
        }
    }
}

/// What a root has saved as it ended.
#[derive(Clone, Debug)]
pub struct RootEnding {
    /// It tells one ending of a run from the next.
    pub time: f64,
    pub outcome: Outcome,
    pub cause: Option<Cause>,
    /// Something has run since the last `finally`.
    pub owes_finally: bool,
    pub refusal: Option<Refusal>,
}

/// What the last root's folder says, once no root lives there.
#[derive(Clone, Default)]
pub struct Facts {
    pub ending: Option<RootEnding>,
    /// Any of its roots has got as far as running the program.
    pub has_begun: bool,
    pub is_on_host: bool,
}

/// How a root ended, or why none began.
pub(crate) struct Stop {
    pub how: String,
    pub ending: Option<RootEnding>,
    pub cause: Option<Cause>,
    /// Nothing was even tried, as when the service was restarted first.
    pub is_untried: bool,
    /// `offshoot cancel` has wound the run up in place of a dead root.
    pub is_cancelled_by_hand: bool,
    /// It never got as far as replacing a root on another machine.
    pub has_left_earlier_root: bool,
}

impl Stop {
    pub fn message(&self) -> String {
        self.ending.as_ref().map_or(&self.how, |ending| &ending.outcome.message).clone()
    }

    pub fn time(&self) -> Option<f64> {
        self.ending.as_ref().map(|ending| ending.time)
    }

    pub fn status(&self) -> Option<Status> {
        self.ending.as_ref().map(|ending| ending.outcome.status)
    }

    /// It has died, or lost touch with its state, before the end of a run that had failed.
    pub fn is_cut_short(&self) -> bool {
        self.ending.as_ref().is_none_or(|it| it.owes_finally && it.outcome.is_recalled)
    }

    /// It has died, and so hasn't tidied up.
    pub fn is_abrupt(&self) -> bool {
        self.ending.is_none() && !self.is_untried
    }
}

pub(crate) enum Verdict {
    End(Status, String),
    /// The same, after any `finally` that it owes.
    WindUp(Status, String),
    /// It gets another root, which costs one of its resumes.
    Mourn,
    /// These cost none.
    Retry,
    AwaitRoom,
    Park,
    Abandon,
}

pub(crate) fn verdict(claim: &Claim, stop: &Stop, Service { has_replicas, resumes_max }: Service) -> Verdict {
    let status = stop.status();
    match (&stop.ending, stop.cause) {
        // A root of an earlier release gives no cause when its machine shuts down.
        (Some(RootEnding { outcome, owes_finally, refusal, .. }), None)
            if status != Some(Status::Cancelled)
                || claim.is_cancelling
                || stop.is_cancelled_by_hand
                || outcome.is_recalled =>
        {
            let owes_finally = *owes_finally || stop.has_left_earlier_root && outcome.status != Status::Succeeded;
            let verdict =
                if owes_finally && *refusal != Some(Refusal::TakenOver) { Verdict::WindUp } else { Verdict::End };
            // `invalid` would say that nothing ran, to someone who never asked for this root.
            let is_unasked = outcome.status == Status::Invalid && owes_finally;
            verdict(if is_unasked { Status::Failed } else { outcome.status }, outcome.message.clone())
        }
        // A restored database may have forgotten that root's term, and the next looks for it.
        (_, Some(Cause::Forestalled)) if claim.tenure.is_very_first() && has_replicas => Verdict::Abandon,
        // The run has had no earlier root, so the state is another's.
        (_, Some(Cause::Forestalled)) if claim.tenure.is_very_first() => Verdict::End(Status::Invalid, stop.message()),
        _ if claim.is_cancelling => Verdict::WindUp(Status::Cancelled, "it was cancelled".into()),
        (_, Some(Cause::FullDisk)) => Verdict::AwaitRoom,
        (_, Some(Cause::Parked)) => Verdict::Park,
        (_, Some(Cause::Outage)) if status == Some(Status::Invalid) => Verdict::Retry,
        (_, Some(Cause::Forestalled)) => Verdict::Retry,
        _ if stop.is_untried => Verdict::Retry,
        _ if claim.deaths >= resumes_max => Verdict::WindUp(
            Status::Failed,
            format!("its root died again after {resumes_max} resumes: {}", stop.message()),
        ),
        _ => Verdict::Mourn,
    }
}
