//! [Closes](closing) a run's reports before its end is made known.

use super::Supervisor;
use crate::model::RunStatus;
use crate::queue::Queue;
use crate::queue::rows::Row;
use crate::root::{Root, Traces};
use crate::{Error, Result, blocking, reports};
use offshoot_core::{Outcome, Status};
use offshoot_custody::{Driver, TAKEN_OVER, Tenure};
use offshoot_engine::reporting::Report;
use offshoot_engine::reporting::closing::{self, LastRoot};
use offshoot_run::term::Term;

impl Supervisor {
    /// `time` is that of the root's ending from which the `outcome` comes.
    pub(super) async fn close_reports(&self, outcome: Outcome, time: Option<f64>) {
        let traces = self.traces().await;
        let had_one_root = self.row.terms <= 1 && traces.incarnation <= 1;
        if had_one_root && closing::tells_ending(traces.last_status, outcome.status) {
            return;
        }
        let saved = traces.ending.filter(|it| Some(it.time) == time && it.outcome.status == outcome.status);
        let outcome = saved.map_or(outcome, |ending| ending.outcome);
        let closed = match self.row.term_in_store().filter(|it| reports::are_in_store(&self.folder, &it.state)) {
            None => {
                let events = self.folder.file(Report::Events);
                blocking(move || closing::close_file(&events, &outcome).map_err(Error::cannot("end the events"))).await
            }
            // They are its new keeper's.
            Some(_) if outcome.message == TAKEN_OVER => Ok(()),
            Some(term) => self.close_series(term, outcome, traces.incarnation).await,
        };
        _ = closed.inspect_err(|error| log!("run {}: {error}", self.row.run.id));
    }

    async fn close_series(&self, term: Term, outcome: Outcome, exited: u32) -> Result {
        let (tenure, asked) = (self.row.tenure(), term.clone());
        // The store may be why it failed, and then the ending doesn't wait for it.
        let answer = blocking(move || asked.has_heir().map_err(Error::cannot("look for the run's heir")));
        if outcome.status != Status::Succeeded && self.glance(answer).await.is_none_or(|it| it.is_err()) {
            return Err(Error::Unavailable("cannot close its reports, since the store is away".into()));
        }
        blocking(move || close_series(&term, &tenure, &outcome, exited)).await
    }
}

impl Queue {
    /// For a run that has ended, but whose events don't say so, since the store was away then.
    pub(in crate::queue) async fn close_reports_late(&self, row: &Row) -> Result {
        let (folder, tenure) = (self.folder(&row.run.id), row.tenure());
        let term =
            row.term_in_store().filter(|it| reports::are_in_store(&folder, &it.state) && !row.has_gone_elsewhere());
        let (Some(term), RunStatus::Ended(status)) = (term, row.run.status) else { return Ok(()) };
        let (outcome, traces) =
            (Outcome::new(status, row.run.message.clone().unwrap_or_default()), Traces::read(folder.clone()).await);
        let outcome = traces.ending.map(|it| it.outcome).filter(|it| it.status == status).unwrap_or(outcome);
        blocking(move || {
            if Root::find(&folder)?.is_some()
                || has_gone_on(&term, &tenure).map_err(Error::cannot("look for the run's heir"))?
            {
                return Ok(());
            }
            match reports::check_not_removed(&term.state, false) {
                Err(Error::Conflict(_)) => return Ok(()),
                checked => checked?,
            }
            reports::after_root(&folder, &term.state, false)?;
            close_series(&term, &tenure, &outcome, traces.incarnation)
        })
        .await
    }
}

/// The root numbered `exited` is known to have. It blocks.
fn close_series(term: &Term, tenure: &Tenure, outcome: &Outcome, exited: u32) -> Result {
    let last = offshoot_storage::last_root(term.state.as_ref()).map_err(Error::cannot("read its state"))?;
    let Some((_, incarnation)) = last else { return Ok(()) };
    // Asked second, since a root takes the run before it takes its number.
    if has_gone_on(term, tenure).map_err(Error::cannot("look for the run's heir"))? {
        return Ok(());
    }
    // A root sends all before it notes a success. A restored queue ends that run again, and must add nothing then.
    let root = LastRoot { incarnation, is_gone: exited >= incarnation || outcome.status == Status::Succeeded };
    closing::close_series(&term.state, root, outcome).map_err(Error::cannot("close its reports"))
}

fn has_gone_on(term: &Term, tenure: &Tenure) -> offshoot_s3::Result<bool> {
    let is_own = |keeper: Term| keeper == *term || tenure.count_at(&keeper.name).is_some_and(|it| it <= tenure.count);
    Ok(term.has_heir()? || !Term::last(&term.state)?.is_none_or(is_own))
}
