//! Brings a forge's statuses in line with a run. What has been sent is kept only in memory, so a new watcher sends all.

use crate::model::{Run, RunStatus};
use crate::queue::Queue;
use crate::queue::database::{from_json, values};
use crate::queue::watches::{Audience, Events, Watch};
use crate::{Error, Result};
use offshoot_core::Status as Ending;
use offshoot_pipelines::{Api, Jobs, State, Status, Trigger};
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;
use tokio::time::sleep;

const TURN_PERIOD: Duration = Duration::from_millis(500);
/// A forge that comes back may yet carry out a request that was given up. So after this long, all is sent once more.
const DOUBT_TIME: Duration = Duration::from_secs(2);

pub async fn tell_forge(watch: &mut Watch) -> Option<()> {
    let (queue, first) = (watch.queue.clone(), watch.run().await?);
    let (trigger, mut saved) = (first.trigger?, watch.progress::<BTreeSet<String>>().await?);
    let mut jobs = Jobs::default();
    saved.iter().for_each(|name| jobs.begin(name));
    let (mut events, mut sent, mut is_in_doubt) = (Events::from(0), HashMap::new(), false);
    loop {
        let run = watch.run().await?;
        if follows_another(&queue, &run, &trigger).await.unwrap_or(true) {
            sent.clear();
            sleep(TURN_PERIOD).await;
            continue;
        }
        // The run's own status needn't wait for a store that is away.
        let read = catch_up(&mut jobs, &mut events, &queue, &run).await;
        if jobs.names().any(|name| !saved.contains(name)) {
            saved.extend(jobs.names().cloned());
            watch.save(&saved).await?;
        }
        let mut due = statuses(&run, &trigger, read.is_ok().then_some(&jobs));
        due.retain(|(context, status)| sent.get(context) != Some(status));
        let has_news = !due.is_empty();
        let posted = post(&queue, &run, &trigger, due, &mut sent).await;
        if has_news {
            watch.redo_unless_own().await?;
        }
        is_in_doubt |= posted.is_err();
        if let Err(error) = posted.and(read) {
            watch.back_off(error).await;
        } else if std::mem::take(&mut is_in_doubt) {
            sent.clear();
            sleep(DOUBT_TIME).await;
        } else {
            watch.rest(&run, None).await?;
        }
    }
}

/// An earlier run of its group at the same commit has the same statuses, and must have had its last word.
async fn follows_another(queue: &Queue, run: &Run, trigger: &Trigger) -> Result<bool> {
    let sql =
        "SELECT runs.triggered_by FROM watches CROSS JOIN runs WHERE is_open AND audience = ?1 AND runs.id = watches.id
        AND group_name || '' = ?2 AND number < (SELECT number FROM runs AS own WHERE own.id = ?3)";
    let values = values![Audience::Forge, run.group, run.id].clone();
    let earlier = queue.database.read(move |db| db.column::<String>(sql, &values)).await?;
    Ok(earlier.iter().any(|json| from_json(json).is_ok_and(|it: Trigger| it.commit == trigger.commit)))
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

/// By their names, in the order in which to send them: the run is pending before any job, and ends after all.
fn statuses(run: &Run, trigger: &Trigger, jobs: Option<&Jobs>) -> Vec<(String, Status)> {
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
    let of_jobs = jobs.into_iter().flat_map(|jobs| jobs.statuses(state));
    let mut all = Vec::from_iter(of_jobs.map(|(name, status)| (format!("{} / {name}", trigger.context()), status)));
    all.insert(if run.status.is_over() { all.len() } else { 0 }, (trigger.context(), Status { state, description }));
    all
}

async fn post(
    queue: &Queue,
    run: &Run,
    trigger: &Trigger,
    due: Vec<(String, Status)>,
    sent: &mut HashMap<String, Status>,
) -> Result {
    let pipeline = queue.pipeline_of(trigger, &run.team)?;
    let http = queue.pipelines()?.client(&pipeline)?;
    let api = Api::new(&http, &pipeline).map_err(Error::Failed)?;
    let link = format!("{}/#run={}", queue.options.own_public_url().trim_end_matches('/'), run.id);
    for (context, status) in due {
        sent.remove(&context);
        if let Err(why) = api.post(&trigger.commit, &context, &status, &link).await.map_err(Error::Failed)? {
            log!("run {}: {why}", run.id);
        }
        sent.insert(context, status);
    }
    Ok(())
}
