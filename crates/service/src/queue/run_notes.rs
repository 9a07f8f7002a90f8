//! What a service notes of a run in its bucket before it confirms that, since a restored database may lack it.

use super::database::{Db, from_json};
use super::rows::{self, Row};
use super::{Queue, persist};
use crate::model::{Run, RunStatus};
use crate::{Error, Result, blocking};
use offshoot_core::Status;
use offshoot_run::term::Term;
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy)]
pub enum RunNote {
    /// It has been cancelled, at the [`Stage`] that this holds.
    Cancel,
    /// The names of its upload's parts, in JSON. Only replicas keep those in the bucket.
    Parts,
    /// It has been given a place in a group.
    Place,
}

/// How far a run has got. A resume may leave the note of a cancel in place, as one by release 0.3.0 does.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Stage {
    queued_at: u64,
    known_ending: Option<u64>,
}

impl Stage {
    pub fn of(row: &Row) -> Self {
        let microseconds = |seconds: f64| (seconds * 1e6).round() as u64;
        Self { queued_at: microseconds(row.run.queued_at), known_ending: row.known_ending.map(microseconds) }
    }

    pub fn is_passed_by(&self, row: &Row) -> bool {
        let now = Self::of(row);
        // A run that waits is also queued by an answer, but none begins to wait while it is being cancelled.
        if row.has_waited { now.known_ending > self.known_ending } else { now.queued_at > self.queued_at }
    }
}

/// A supervisor looks for a cancel only as it begins, and a run that waits has none. The database may have been restored
/// whenever it is reached anew, or has lost a heartbeat.
pub async fn keep_recalling_cancels(queue: Arc<Queue>) {
    let mut connections = queue.changes.listen(String::new());
    loop {
        let waiting = |db: &dyn Db| rows::all(db, "SELECT * FROM runs WHERE status = 'waiting'", &[]);
        for row in persist(|| queue.database.read(waiting)).await {
            if persist(|| queue.is_cancel_noted(&row)).await {
                persist(|| queue.change(&row.run.id, super::waiting::wake)).await;
            }
        }
        connections.next().await;
        let in_care = || {
            let replica = queue.replica.clone();
            queue.database.read(move |db| rows::in_care_of(db, &replica))
        };
        for row in persist(in_care).await.into_iter().filter(|row| !row.run.cancelling) {
            let cancel = || {
                let seen = row.clone();
                queue.change(&row.run.id, move |db, _| rows::note_cancelling(db, &seen))
            };
            if persist(|| queue.is_cancel_noted(&row)).await {
                persist(cancel).await;
            }
        }
    }
}

impl Queue {
    async fn with_note<T: Default + Send + 'static>(
        &self,
        note: RunNote,
        id: &str,
        call: impl FnOnce(&str) -> offshoot_s3::Result<T> + Send + 'static,
    ) -> Result<T> {
        let prefix = self.options.state.as_ref().filter(|_| self.is_shared() || !matches!(note, RunNote::Parts));
        let Some(prefix) = prefix else { return Ok(T::default()) };
        let url = match note {
            RunNote::Cancel => format!("{prefix}/.offshoot/cancels/{id}"),
            RunNote::Parts => format!("{prefix}/.offshoot/parts/{id}"),
            RunNote::Place => format!("{prefix}/.offshoot/places/{id}"),
        };
        let unavailable = |error| Error::Unavailable(format!("cannot use the note of a run: {error}"));
        blocking(move || call(url.trim_end_matches('/')).map_err(unavailable)).await
    }

    pub(super) async fn note_cancel(&self, row: &Row) -> Result {
        let json = serde_json::to_vec(&Stage::of(row)).expect("a stage is plain data");
        self.with_note(RunNote::Cancel, &row.run.id, |url| notes::write(url, json)).await
    }

    /// Without replicas, a store that is away doesn't keep a run from stopping. Says whether the cancel was noted.
    pub(super) async fn try_to_note_cancel(&self, row: &Row) -> Result<bool> {
        if self.is_shared() {
            return self.note_cancel(row).await.map(|()| true);
        }
        Ok(matches!(tokio::time::timeout(super::GLANCE_TIME_MAX, self.note_cancel(row)).await, Ok(Ok(()))))
    }

    /// Whether it has been cancelled, and not resumed since.
    pub(super) async fn is_cancel_noted(&self, row: &Row) -> Result<bool> {
        let note = self.with_note(RunNote::Cancel, &row.run.id, notes::read).await?;
        Ok(note.is_some_and(|json| !serde_json::from_slice(&json).is_ok_and(|stage: Stage| stage.is_passed_by(row))))
    }

    pub(super) async fn note_place(&self, run: &Run) -> Result {
        if run.group.is_none() {
            return Ok(());
        }
        let time = run.submitted_at.to_string();
        self.with_note(RunNote::Place, &run.id, |url| notes::write(url, time.into())).await
    }

    /// Whether the run has begun, or has been given a place or a cancel. If not, nothing is lost by accepting it anew, as is
    /// needed if its first request was cut short.
    pub(super) async fn has_left_trace(&self, id: &str, state: String) -> Result<bool> {
        Ok(self.has_had_place(id).await? || self.has_had_root_or_cancel(id, state).await?)
    }

    pub(super) async fn has_had_place(&self, id: &str) -> Result<bool> {
        Ok(self.with_note(RunNote::Place, id, notes::read).await?.is_some())
    }

    pub(super) async fn has_had_root_or_cancel(&self, id: &str, state: String) -> Result<bool> {
        if self.with_note(RunNote::Cancel, id, notes::read).await?.is_some() {
            return Ok(true);
        }
        let unavailable = |error| Error::Unavailable(format!("cannot look for the run's state: {error}"));
        blocking(move || Term::last(&state).map(|keeper| keeper.is_some()).map_err(unavailable)).await
    }

    pub(super) async fn note_parts(&self, id: &str, parts: &[String]) -> Result {
        if parts.is_empty() {
            return Ok(());
        }
        let json = serde_json::to_vec(parts).expect("names are plain data");
        self.with_note(RunNote::Parts, id, |url| notes::write(url, json)).await
    }

    pub(super) async fn remove_note(&self, note: RunNote, id: &str) -> Result {
        let remove =
            |url: &str| notes::read(url)?.map_or(Ok(None), |_| notes::remove(url).and_then(|()| notes::read(url)));
        match self.with_note(note, id, remove).await? {
            None => Ok(()),
            Some(_) => Err(Error::Unavailable(format!("the store doesn't remove a note of run {id}"))),
        }
    }

    /// Those of runs that the database lacks. It also clears away the notes of runs that have succeeded.
    pub(super) async fn parts_of_forgotten_runs(&self) -> Result<Vec<String>> {
        let mut parts = Vec::new();
        for id in self.with_note(RunNote::Parts, "", notes::list).await? {
            match self.run(&id).await.map(|run| run.status) {
                Err(Error::NotFound) => {
                    if let Some(json) = self.with_note(RunNote::Parts, &id, notes::read).await? {
                        parts.extend(from_json::<Vec<String>>(&String::from_utf8_lossy(&json))?);
                    }
                }
                Ok(RunStatus::Ended(Status::Succeeded)) => self.with_note(RunNote::Parts, &id, notes::remove).await?,
                status => _ = status?,
            }
        }
        Ok(parts)
    }
}
