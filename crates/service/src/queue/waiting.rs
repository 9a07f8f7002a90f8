//! Runs that only wait, for approvals or [for an engine](super::lines). Such a run has no root and no place, and joins the queue again at its `wake_at`.
//!
//! An answer is saved in the run's state, and then makes that time 0. That also holds for a run which is still running, so
//! one whose root has just missed the answer doesn't wait.

use super::database::{Db, values};
use super::rows::{self, Row};
use super::{Queue, endings, lines, log_failure};
use crate::model::RunStatus;
use crate::{Error, Result, blocking};
use offshoot_custody::RootEnding;
use offshoot_run::approvals::{Approval, Approvals, Verdict, announce};
use std::sync::Arc;
use std::time::Duration;

const WAKE_PERIOD: Duration = Duration::from_secs(1);
const ANSWERS_PERIOD: Duration = Duration::from_secs(60);
const IS_DUE: &str = "(status = 'waiting' AND wake_at <= ?1 OR status = 'waiting' AND deadline_at <= ?1)";

/// `approvals` is as [`describe`] gives it.
pub fn park(db: &dyn Db, row: &Row, approvals: (String, f64), ending: Option<&RootEnding>) -> Result<Option<Row>> {
    let parked = ending.and_then(|ending| ending.outcome.parked.as_deref());
    let (waits_for, until) = lines::describe(parked, approvals, db.now()?);
    if let Some(parked) = parked {
        rows::restore_again(db, row, &parked.again)?;
    }
    let changed = rows::park(db, row, &waits_for, until, ending.map(|ending| ending.time))?;
    changed.iter().try_for_each(|row| lines::join(db, &row.run.id, parked)).map(|()| changed)
}

pub fn wake(db: &dyn Db, id: &str) -> Result {
    db.execute("UPDATE runs SET wake_at = 0 WHERE id = ?1 AND finished_at IS NULL", values![id])?;
    wake_due(db).map(drop)
}

/// The queue has accepted them before, so its limit doesn't count.
pub(super) fn wake_due(db: &dyn Db) -> Result<Vec<String>> {
    if lines::has_any(db)? {
        lines::tend(db)?;
    }
    let sql = format!(
        "UPDATE runs SET status = 'queued', queued_at = ?1, started_at = NULL, waits_for = NULL, deaths = 0
        WHERE {IS_DUE} RETURNING id"
    );
    let woken = db.column::<String>(&sql, values![db.now()?])?;
    woken.iter().try_for_each(|id| db.announce(id)).map(|()| woken)
}

pub async fn keep_waking(queue: Arc<Queue>) {
    tokio::join!(wake_on_time(&queue), wake_on_untold_answers(&queue));
}

/// A service may have stopped between saving an answer and telling the queue, and one can be saved without a service.
async fn wake_on_untold_answers(queue: &Arc<Queue>) {
    // One that also lacks an engine gets a root by its deadline.
    let sql = "SELECT id FROM runs WHERE status = 'waiting' AND lacks IS NULL";
    let mut notes = super::answer_notes::AnswerNotes::new(queue);
    loop {
        let waiting = super::persist(|| queue.database.read(|db| db.column::<String>(sql, values![]))).await;
        for id in notes.sift(queue, waiting).await {
            if let Ok(run) = queue.run(&id).await
                && let Some(waits_for) = run.waits_for.filter(|_| run.status == RunStatus::Waiting)
                && approvals(run.state)
                    .await
                    .is_ok_and(|all| all.iter().any(|it| it.answer.is_some()) && describe(&all).0 != waits_for)
            {
                _ = queue.change(&id, wake).await.inspect_err(log_failure);
            }
        }
        tokio::time::sleep(ANSWERS_PERIOD).await;
    }
}

async fn wake_on_time(queue: &Arc<Queue>) {
    let look = |db: &dyn Db| {
        let due = db.query(&format!("SELECT id FROM runs WHERE {IS_DUE} LIMIT 1"), values![db.now()?])?;
        Ok(!due.is_empty() || lines::has_any(db)? || endings::is_any_queued(db)?)
    };
    let wake = |db: &dyn Db| Ok((wake_due(db)?, endings::is_any_queued(db)?));
    loop {
        tokio::time::sleep(WAKE_PERIOD).await;
        if queue.database.read(look).await.unwrap_or(false)
            && let Ok((woken, has_endings)) = queue.database.write(wake).await.inspect_err(log_failure)
            && (has_endings || !woken.is_empty())
        {
            woken.iter().for_each(|id| queue.changes.raise(id));
            queue.dispatch.notify_one();
        }
    }
}

pub async fn approvals(state: String) -> Result<Vec<Approval>> {
    blocking(move || Approvals::of(state.as_ref()).all().map_err(unavailable)).await
}

/// What the run waits for, in words, and until when. That is 0 if an answer has come since its root last looked.
pub fn describe(approvals: &[Approval]) -> (String, f64) {
    let open = Vec::from_iter(approvals.iter().filter(|approval| approval.answer.is_none()));
    let deadline = open.iter().map(|approval| approval.deadline).reduce(f64::min).unwrap_or_default();
    let others = if open.len() > 1 { format!(", and {} more", open.len() - 1) } else { String::new() };
    (open.first().map(|first| format!("{first}{others}")).unwrap_or_default(), deadline)
}

impl Queue {
    pub async fn answer(
        self: &Arc<Self>,
        id: String,
        name: String,
        verdict: Verdict,
        by: String,
        comment: String,
    ) -> Result<Approval> {
        let (queue, run) = (self.clone(), self.run(&id).await?);
        if run.cancelling || run.status.is_over() {
            // The request may be a repeat of the one that let the run end.
            let is_same = |it: &Approval| it.name == name && it.answer.as_ref().is_some_and(|it| it.verdict == verdict);
            let same = approvals(run.state).await?.into_iter().find(is_same);
            return same.ok_or_else(|| Error::Conflict("the run has ended, or is being cancelled".into()));
        }
        // A task of its own, since the caller may hang up.
        let task = tokio::spawn(async move {
            let must_announce =
                queue.options.shared_state().is_some_and(|prefix| run.state == format!("{prefix}/{id}"));
            let save = move || {
                must_announce.then(|| announce(&run.state)).transpose().map_err(unavailable)?;
                Approvals::of(run.state.as_ref()).answer(&name, verdict, &by, &comment).map_err(unavailable)
            };
            let approval = blocking(save).await?.map_err(Error::Conflict)?;
            super::persist(|| queue.change(&id, wake)).await;
            queue.outdate_backups().await.map(|()| approval)
        });
        task.await.map_err(Error::cannot("save the answer"))?
    }
}

fn unavailable(error: std::io::Error) -> Error {
    Error::Unavailable(format!("cannot use the run's approvals: {error}"))
}
