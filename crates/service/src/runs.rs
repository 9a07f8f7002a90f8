//! The runs that the API shows: those of a queue, or the one in a state folder.

use crate::folder::RunFolder;
use crate::model::{Run, RunFilter, RunPage, RunStatus};
use crate::queue::Queue;
use crate::{Error, Result, blocking};
use offshoot_engine::reporting::Report;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The id of a state folder's run.
const ONLY_RUN: &str = "run";

pub enum Runs {
    Queue(Arc<Queue>),
    One { state: PathBuf, folder: RunFolder },
}

impl Runs {
    pub fn queue(&self) -> Result<&Arc<Queue>> {
        match self {
            Self::Queue(queue) => Ok(queue),
            Self::One { .. } => Err(Error::Conflict("`offshoot view` has no queue: it only shows a run".into())),
        }
    }

    pub async fn find(&self, id: &str) -> Result<(Run, RunFolder)> {
        match self {
            Self::Queue(queue) => Ok((queue.run(id).await?, queue.folder(id))),
            Self::One { state, folder } if id == ONLY_RUN => {
                let (state, folder) = (state.clone(), folder.clone());
                blocking(move || Ok((describe(&state, &folder), folder))).await
            }
            Self::One { .. } => Err(Error::NotFound),
        }
    }

    pub async fn list(&self, filter: RunFilter, before: Option<i64>, limit: u32) -> Result<RunPage> {
        if let Self::Queue(queue) = self {
            return queue.list(filter, before, limit).await;
        }
        let run = Some(self.find(ONLY_RUN).await?.0)
            .filter(|run| filter.statuses().contains(&run.status) && filter.labels.is_empty());
        let run = run.filter(|run| run.name.to_ascii_lowercase().contains(&filter.search.to_ascii_lowercase()));
        Ok(RunPage { runs: run.into_iter().collect(), next: None })
    }
}

fn describe(state: &Path, folder: &RunFolder) -> Run {
    // A root saves its outcome before it stops being live, so these are read in the opposite order.
    let is_live = offshoot_engine::is_live(&folder.local_state).unwrap_or(false);
    let ending = folder.ending().filter(|_| !is_live);
    let without_ending = if is_live { RunStatus::Running } else { RunStatus::Interrupted };
    let started_at = first_event_time(folder).unwrap_or_else(crate::now);
    Run {
        id: ONLY_RUN.into(),
        name: state.file_name().unwrap_or_default().to_string_lossy().into(),
        status: ending.as_ref().map_or(without_ending, |ending| RunStatus::Ended(ending.outcome.status)),
        submitted_at: started_at,
        queued_at: started_at,
        started_at: Some(started_at),
        finished_at: ending.as_ref().map(|ending| ending.time),
        ended_at: ending.as_ref().map(|ending| ending.time),
        message: ending.map(|ending| ending.outcome.message),
        state: state.to_string_lossy().into(),
        ..Run::default()
    }
}

fn first_event_time(folder: &RunFolder) -> Option<f64> {
    let line = BufReader::new(File::open(folder.file(Report::Events)).ok()?).lines().next()?.ok()?;
    serde_json::from_str::<serde_json::Value>(&line).ok()?["time"].as_f64()
}
