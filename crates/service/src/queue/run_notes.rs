//! What replicas note of a run in their bucket before they confirm it, since a restored database may lack it. Without
//! replicas there are no such notes.

use super::Queue;
use super::database::from_json;
use crate::model::RunStatus;
use crate::{Error, Result, blocking};
use offshoot_core::Status;
use offshoot_s3::notes;

#[derive(Clone, Copy)]
pub enum RunNote {
    /// It has been cancelled, and not resumed since.
    Cancel,
    /// The names of its upload's parts, in JSON.
    Parts,
}

impl Queue {
    async fn with_note<T: Default + Send + 'static>(
        &self,
        note: RunNote,
        id: &str,
        call: impl FnOnce(&str) -> offshoot_s3::Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(prefix) = self.options.shared_state() else { return Ok(T::default()) };
        let url = match note {
            RunNote::Cancel => format!("{prefix}/.offshoot/cancels/{id}"),
            RunNote::Parts => format!("{prefix}/.offshoot/parts/{id}"),
        };
        let unavailable = |error| Error::Unavailable(format!("cannot use the note of a run: {error}"));
        blocking(move || call(url.trim_end_matches('/')).map_err(unavailable)).await
    }

    pub(super) async fn note_cancel(&self, id: &str) -> Result {
        self.with_note(RunNote::Cancel, id, |url| notes::write(url, b"yes".into())).await
    }

    pub(super) async fn is_cancel_noted(&self, id: &str) -> Result<bool> {
        Ok(self.with_note(RunNote::Cancel, id, notes::read).await?.is_some())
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
