//! Says when to poll, which makes up for hooks that never came and fires schedules. Every replica does so.

use super::intake::Served;
use crate::now;
use crate::queue::Queue;
use futures::future::join_all;
use offshoot_pipelines::{Polled, World};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

/// How often the file is read, and the clock.
const TICK: Duration = Duration::from_millis(500);
/// A new pipeline ignores what was pushed before its first look, so the service's start waits this long for that.
const FIRST_LOOK_TIME_MAX: Duration = Duration::from_secs(3);
/// After a failure, the pauses double between these, unless `poll` is shorter.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(30);

impl Queue {
    pub async fn start_pipelines(self: &Arc<Self>) {
        let Some(pipelines) = &self.pipelines else { return };
        let begin = async |pipeline| Served { queue: self.clone(), pipeline }.starts().begin().await;
        _ = timeout(FIRST_LOOK_TIME_MAX, join_all(pipelines.all().into_iter().map(begin))).await;
        tokio::spawn(keep_polling(self.clone()));
        tokio::spawn(super::sending::keep_sending(self.clone()));
    }
}

async fn keep_polling(queue: Arc<Queue>) {
    let mut tasks = HashMap::<String, JoinHandle<()>>::new();
    while let Some(pipelines) = &queue.pipelines {
        tasks.retain(|_, task| !task.is_finished());
        for key in pipelines.all().iter().map(|pipeline| pipeline.key()) {
            tasks.entry(key.clone()).or_insert_with(|| tokio::spawn(look_after(queue.clone(), key)));
        }
        sleep(TICK).await;
        queue.reload_pipelines().await;
    }
}

/// Until the pipeline leaves the file.
async fn look_after(queue: Arc<Queue>, key: String) {
    let Some(pipelines) = &queue.pipelines else { return };
    // The database may have been restored whenever it is reached anew.
    let (mut connections, mut may_be_restored) = (queue.changes.listen(String::new()), true);
    let (mut is_warm, mut pause, mut complaint) = (false, PAUSE_MIN, None);
    while let Some(pipeline) = queue.pipeline_keyed(&key) {
        let (served, began_at) = (Served { queue: queue.clone(), pipeline: pipeline.clone() }, now());
        let polled = poll(&served, &mut may_be_restored, &mut is_warm).await;
        if served.is_outdated() {
            continue;
        }
        let why = polled.clone().err();
        why.iter().filter(|_| why != complaint).for_each(|why| log!("pipeline {}: {why}", pipeline.name));
        let poll_at = Instant::now() + if why.is_some() { pause.min(pipeline.poll) } else { pipeline.poll };
        (pause, complaint) = (if why.is_some() { PAUSE_MAX.min(pause * 2) } else { PAUSE_MIN }, why);
        let due = polled.ok().flatten().map(|seconds| began_at.floor() + seconds as f64);
        let wait = async {
            loop {
                sleep(TICK.min(pipeline.poll)).await;
                // A change to the file counts at once.
                let has_changed = served.is_outdated();
                if has_changed || poll_at <= Instant::now() || due.is_some_and(|due| !(began_at..due).contains(&now()))
                {
                    break;
                }
            }
        };
        let desk = pipelines.desk(&pipeline);
        tokio::select! {
            () = wait => {}
            () = desk.failed_hooks.notified() => sleep(pause.min(pipeline.poll)).await,
            () = connections.next() => may_be_restored = true,
        }
    }
}

/// Gives the seconds until the schedule's next time.
async fn poll(served: &Served, may_be_restored: &mut bool, is_warm: &mut bool) -> Result<Option<i64>, String> {
    if *may_be_restored {
        served.starts().recall_all().await?;
        *may_be_restored = false;
    }
    let Polled { listing, seconds_left } = served.starts().poll().await?;
    let main = listing.commits.get_key_value(&served.pipeline.main_ref(listing.default.as_deref()));
    // The first push then needn't wait for the whole history.
    if let Some((name, commit)) = main.filter(|_| !*is_warm) {
        let _turn = served.turn().await;
        *is_warm = served.fetch(name, commit).await?;
    }
    Ok(seconds_left)
}
