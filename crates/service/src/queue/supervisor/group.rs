//! Keeps a [group's order](crate::queue::groups) where the database can't.
//!
//! A restored database may have forgotten a later run. So replicas note in their bucket which run of a group started last.
//! Without replicas, a data folder that is known to be a copy starts none of its groups' earlier runs unasked.

use super::Supervisor;
use super::inheritance::in_store;
use crate::queue::{Queue, groups, persist};
use crate::{Error, Result, blocking, reports};
use offshoot_core::Request;
use offshoot_run::term::Term;
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const ASK_PERIOD: Duration = Duration::from_millis(500);
pub(super) const MAY_BE_OVERTAKEN: &str = "the data folder is a copy, so a later run of its group may have run since, and this \
    one could undo that. Resume it if none has";

#[derive(Serialize, Deserialize)]
struct Latest {
    id: String,
    state: String,
    submitted_at: f64,
}

impl Supervisor {
    /// Returns once the group's last run has no root and no commands, or this one is being cancelled.
    pub(super) async fn take_turn_in_group(&mut self) {
        let (queue, run) = (self.queue.clone(), self.row.run.clone());
        let Some((prefix, group)) = queue.options.shared_state().zip(run.group) else { return };
        if run.superseded_by.is_some() && !run.cancelling {
            self.change(groups::cancel_if_overtaken).await;
            self.refresh().await;
        }
        let url = format!("{prefix}/.offshoot/groups/{}", blake3::hash(format!("{}\n{group}", run.team).as_bytes()));
        let latest = with_note(&url, notes::read).await.and_then(|json| serde_json::from_slice::<Latest>(&json).ok());
        if let Some(Latest { id, state, submitted_at }) = latest.filter(|latest| latest.id != run.id) {
            if submitted_at > run.submitted_at {
                let id = id.clone();
                self.change(move |db, row| groups::yield_to(db, row, &id)).await;
                self.refresh().await;
            }
            self.unless_cancelled(outlast(&queue, &id, &state)).await;
        }
        if !self.row.run.cancelling {
            let own = Latest { id: run.id, state: run.state, submitted_at: run.submitted_at };
            let json = serde_json::to_vec(&own).expect("a note is plain data");
            with_note(&url, move |url| notes::write(url, json)).await;
        }
    }

    pub(super) async fn may_be_overtaken(&self) -> bool {
        let (run, is_in_own_folder) = (&self.row.run, !self.queue.is_shared() || self.row.has_home);
        run.group.is_some() && !run.cancelling && is_in_own_folder && self.is_copied_since_asked().await
    }

    /// For a run that ends without a root that has seen its commands stop.
    pub(super) async fn outwait_commands_for_group(&self) {
        if self.row.run.group.is_some() {
            let submission = persist(|| self.queue.submission(&self.row.run.id)).await.unwrap_or_default();
            let options = || -> Result<_> { Ok(submission.given_options()?.parse()?) };
            sleep(options().map_or(Duration::ZERO, |options| options.lease + options.grace)).await;
        }
    }
}

/// Waits until another run has stopped for certain. No supervisor sees to that if the database has forgotten its last term.
async fn outlast(queue: &Queue, id: &str, state: &str) {
    let ask = || reports::ask_root(queue.folder(id), state.into(), Request::Status);
    while ask().await.is_some() {
        sleep(ASK_PERIOD).await;
    }
    if !is_left_running(queue, id, state).await {
        return;
    }
    let Some((lease, grace)) = on_state(state, lease_and_grace).await else { return };
    let mut heard = Instant::now();
    while heard.elapsed() < lease * 3 / 4 {
        sleep(ASK_PERIOD).await;
        if ask().await.is_some() {
            heard = Instant::now();
        }
    }
    if is_left_running(queue, id, state).await {
        on_state(state, fence).await;
        sleep(lease + grace).await;
    }
}

async fn is_left_running(queue: &Queue, id: &str, state: &str) -> bool {
    let Some(keeper) = with_note(state, Term::last).await else { return false };
    let row = persist(|| queue.row_if_any(id)).await;
    !row.is_some_and(|row| row.run.status.is_over() && !row.is_later(&keeper))
        && keeper.name.starts_with(id)
        && in_store("look for a run's ending", &keeper, Term::ending).await.is_none()
}

fn lease_and_grace(state: &str) -> Result<Option<(Duration, Duration)>> {
    let Some(record) = offshoot_run::Record::read(state.as_ref())? else { return Ok(None) };
    let options = record.latest_options(state.as_ref())?.parse()?;
    Ok(Some((options.lease, options.grace)))
}

/// A root that was only paused then stops as it wakes.
fn fence(state: &str) -> Result {
    const ACTION: &str = "stop the last run of a group";
    offshoot_run::take_overs::announce(state).map_err(Error::cannot(ACTION))?;
    offshoot_storage::Store::fence(state.as_ref()).map_err(Error::cannot(ACTION))
}

async fn on_state<T: Send + 'static>(state: &str, call: fn(&str) -> Result<T>) -> T {
    persist(|| {
        let state = state.to_owned();
        blocking(move || call(&state))
    })
    .await
}

async fn with_note<T: Send + 'static>(
    url: &str,
    call: impl FnOnce(&str) -> offshoot_s3::Result<T> + Clone + Send + 'static,
) -> T {
    persist(|| {
        let (url, call) = (url.to_owned(), call.clone());
        blocking(move || call(&url).map_err(Error::cannot("use the note of a run's group")))
    })
    .await
}
