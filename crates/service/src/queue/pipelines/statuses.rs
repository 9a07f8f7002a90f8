//! Keeps what a run says on its [board](super::boards).

use super::boards::BoardKey;
use crate::Result;
use crate::model::{Run, RunStatus};
use crate::queue::database::Db;
use crate::queue::watches::{Events, Watch};
use crate::queue::{Queue, persist};
use offshoot_core::Status as Ending;
use offshoot_pipelines::{Board, Claim, Jobs, State, Status};

pub async fn tell_forge(watch: &mut Watch) -> Option<()> {
    let (queue, first) = (watch.queue.clone(), watch.run().await?);
    let (number, trigger) = (persist(|| queue.row_if_any(&first.id)).await?.group_number, first.trigger?);
    let (key, mut jobs, mut events, mut reported) = (BoardKey::of(&trigger), Jobs::default(), Events::from(0), None);
    // Release 0.5.0 saved the names of the jobs here.
    watch.progress::<Vec<String>>().await?.iter().for_each(|name| jobs.begin(name));
    loop {
        let run = watch.run().await?;
        // The run's own status needn't wait for a store that is away.
        let (read, own) = (catch_up(&mut jobs, &mut events, &queue, &run).await, status_of(&run));
        let claim = Claim {
            run: run.id.clone(),
            number,
            trigger: trigger.clone(),
            has_started: run.started_at.is_some(),
            ended_at: run.finished_at,
            jobs: jobs.statuses(own.state).map(|(name, status)| (name.clone(), status)).collect(),
            own,
        };
        let report = (claim, read.is_ok());
        if reported.as_ref() != Some(&report) {
            let (key, (claim, is_whole)) = (key.clone(), reported.insert(report).clone());
            let report = move |board: &mut Board| {
                let jobs = if is_whole { claim.jobs.clone() } else { board.jobs_of(&claim.run) };
                board.report(Claim { jobs, ..claim });
            };
            watch.write_if_own(move |db: &dyn Db| key.change(db, report)).await?;
            queue.pipelines.as_ref()?.owed.notify_one();
        }
        match read {
            Ok(()) => watch.rest(&run, None).await?,
            Err(error) => watch.back_off(error).await,
        }
    }
}

async fn catch_up(jobs: &mut Jobs, events: &mut Events, queue: &Queue, run: &Run) -> Result {
    // One that has never left the queue has none.
    while run.started_at.is_some() || run.queued_at != run.submitted_at {
        let next = events.next(queue, run).await?;
        if next.is_empty() {
            break;
        }
        next.iter().for_each(|(_, event)| jobs.note(event));
    }
    Ok(())
}

fn status_of(run: &Run) -> Status {
    let state = match run.status {
        RunStatus::Queued => State::Queued,
        RunStatus::Running | RunStatus::Waiting | RunStatus::Interrupted => State::Running,
        RunStatus::Ended(Ending::Succeeded) => State::Succeeded,
        RunStatus::Ended(Ending::Cancelled | Ending::NoEngine) => State::Stopped,
        RunStatus::Ended(_) => State::Failed,
    };
    let description = match run.message.as_ref().or(run.waits_for.as_ref()).filter(|it| !it.is_empty()) {
        Some(reason) if run.status == RunStatus::Waiting => format!("waiting for {reason}"),
        Some(reason) if run.status.is_over() && state != State::Succeeded => format!("{}: {reason}", run.status.name()),
        _ => run.status.name(),
    };
    Status { state, description: description.lines().next().unwrap_or_default().into() }
}
