//! A run that has failed stays failed.
//!
//! How `main` ended is journalled before `finally` starts, and a failure as soon as it is known to end the run. A root of the
//! same request then only winds the run up. Only another request, which takes a person, goes back into `main`.

use super::Coordinator;
use crate::{JournalOrder, MainEnding, Outcome, Status};

/// How `main` is to end without starting, if it is. `ended` is the wish of whoever has started this root.
///
/// A success needs no such care: all its steps are on record as done, and a root that goes through them checks the outputs.
pub(super) fn recall(last: Option<&MainEnding>, request: Option<u64>, ended: Option<Outcome>) -> Option<Outcome> {
    let stands =
        |last: &&MainEnding| last.outcome.status != Status::Succeeded && !is_asked_anew(last, request, ended.is_some());
    last.filter(stands).map(|last| Outcome { is_recalled: true, ..last.outcome.clone() }).or(ended)
}

/// A root with no request is a person's `resume`, or else their `cancel`, which `only_ends` the run.
fn is_asked_anew(last: &MainEnding, request: Option<u64>, only_ends: bool) -> bool {
    if request.is_some() { request != last.request } else { !only_ends }
}

impl Coordinator {
    /// For a root that starts `main`.
    pub(super) fn forget_ending(&mut self, last: Option<&MainEnding>) {
        if last.is_some_and(|last| is_asked_anew(last, self.settings.request, false)) {
            self.journal(JournalOrder::NoteEnding(None));
        }
    }

    /// `main` is going to end like this, once its commands have stopped and their output is saved.
    pub(super) fn note_if_standing(&mut self, main: &Outcome) {
        if main.stands() && self.standing_failure.is_none() {
            let ending = self.ending(main.clone());
            self.standing_failure = Some(ending.outcome.clone());
            // Otherwise no root comes unasked.
            if ending.request.is_some() {
                self.journal(JournalOrder::NoteEnding(Some(ending)));
            }
        }
    }

    pub(super) fn ending(&self, main: Outcome) -> Box<MainEnding> {
        let message = String::from_utf8_lossy(&(self.mask)(main.message.clone().into())).into();
        MainEnding { request: self.settings.request, outcome: Outcome { message, ..main } }.into()
    }

    pub fn standing_failure(&self) -> Option<&Outcome> {
        self.standing_failure.as_ref()
    }
}
