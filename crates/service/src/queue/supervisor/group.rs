//! Keeps a [group's order](crate::queue::groups) where the database can't.
//!
//! A restored database may have forgotten a later run. So replicas note in their bucket which run of a group started last.

use super::Supervisor;
use crate::queue::{groups, persist};
use crate::{Error, Result, blocking, reports};
use offshoot_core::Request;
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::sleep;

const ASK_PERIOD: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct Latest {
    id: String,
    state: String,
    submitted_at: f64,
}

impl Supervisor {
    /// Returns once the group's last run has no root that answers, or this one is being cancelled.
    pub(super) async fn take_turn_in_group(&mut self) {
        let (queue, run) = (self.queue.clone(), self.row.run.clone());
        let Some((prefix, group)) = queue.options.shared_state().zip(run.group) else { return };
        let url = format!("{prefix}/.offshoot/groups/{}", blake3::hash(format!("{}\n{group}", run.team).as_bytes()));
        let latest = with_note(&url, notes::read).await.and_then(|json| serde_json::from_slice::<Latest>(&json).ok());
        if let Some(Latest { id, state, submitted_at }) = latest.filter(|latest| latest.id != run.id) {
            if submitted_at > run.submitted_at {
                let id = id.clone();
                self.change(move |db, row| groups::yield_to(db, row, &id)).await;
                self.refresh().await;
            }
            let outlast = async {
                while reports::ask_root(queue.folder(&id), state.clone(), Request::Status).await.is_some() {
                    sleep(ASK_PERIOD).await;
                }
            };
            self.unless_cancelled(outlast).await;
        }
        if !self.row.run.cancelling {
            let own = Latest { id: run.id, state: run.state, submitted_at: run.submitted_at };
            let json = serde_json::to_vec(&own).expect("a note is plain data");
            with_note(&url, move |url| notes::write(url, json)).await;
        }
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
