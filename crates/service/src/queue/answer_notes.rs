//! Says which waiting runs may have an answer that the queue hasn't heard of, so that replicas needn't read every run's.
//!
//! Whoever answers [leaves a note](offshoot_run::approvals::announce) first, and it stays until the run has ended.

use super::Queue;
use crate::changes::Listener;
use crate::{Error, blocking};
use futures::FutureExt;
use offshoot_run::approvals;
use std::collections::HashSet;
use std::time::Duration;
use tokio::time::Instant;

/// For answers that an earlier release has saved, and runs that came from elsewhere.
const ALL_PERIOD: Duration = Duration::from_hours(1);

pub struct AnswerNotes {
    /// A database that is reached anew may have been restored to before a run's end.
    connections: Listener<String>,
    all_due: Instant,
}

impl AnswerNotes {
    pub fn new(queue: &Queue) -> Self {
        Self { connections: queue.changes.listen(String::new()), all_due: Instant::now() }
    }

    /// Leaves out those that have no answer.
    pub async fn sift(&mut self, queue: &Queue, mut ids: Vec<String>) -> Vec<String> {
        let Some(prefix) = queue.options.shared_state().map(String::from) else { return ids };
        if self.connections.next().now_or_never().is_some() || self.all_due <= Instant::now() {
            self.all_due = Instant::now() + ALL_PERIOD;
            return ids;
        }
        let listed = prefix.clone();
        let noted = blocking(move || approvals::announced(&listed).map_err(Error::cannot("list the answers"))).await;
        let (noted, waiting) =
            (HashSet::<String>::from_iter(noted.unwrap_or_default()), HashSet::<&String>::from_iter(&ids));
        for id in noted.iter().filter(|id| !waiting.contains(id)) {
            if queue.row_if_any(id).await.is_ok_and(|row| row.is_none_or(|row| row.run.status.is_over())) {
                let state = format!("{prefix}/{id}");
                _ = blocking(move || Ok(approvals::withdraw(&state))).await;
            }
        }
        ids.retain(|id| noted.contains(id));
        ids
    }
}
