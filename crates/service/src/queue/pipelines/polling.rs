//! Makes up for hooks that never came, and fires schedules. Every replica does both.

use super::intake::Cue;
use super::submitting::with_mirror;
use super::{Move, heads};
use crate::queue::Queue;
use crate::{Error, Result, now};
use futures::future::join_all;
use offshoot_pipelines::{Head, Kind, Listing, Pipeline};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

/// How often the file is read, and the clock.
const TICK: Duration = Duration::from_millis(500);
/// A new pipeline ignores what was pushed before its first look, so the service's start waits this long for that.
const FIRST_LOOK_TIME_MAX: Duration = Duration::from_secs(3);

impl Queue {
    pub async fn start_pipelines(self: &Arc<Self>) {
        let Some(pipelines) = &self.pipelines else { return };
        _ = timeout(FIRST_LOOK_TIME_MAX, join_all(pipelines.all().iter().map(|it| noted_commits(self, it)))).await;
        tokio::spawn(keep_polling(self.clone()));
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
    let (mut poller, mut polled_at, mut complaint) = (Poller::default(), None::<Instant>, None);
    while let Some(pipeline) = queue.pipelines.iter().flat_map(|it| it.all()).find(|it| it.key() == key) {
        if polled_at.is_none_or(|time| time.elapsed() >= pipeline.poll)
            || poller.due.take_if(|due| *due <= now() as i64).is_some()
        {
            let (fired, polled) = (poller.fire(&queue, &pipeline).await, poller.poll(&queue, &pipeline).await);
            let why = polled.and(fired).err().map(|error| error.to_string());
            why.iter()
                .filter(|&why| complaint.as_ref() != Some(why))
                .for_each(|why| log!("pipeline {}: {why}", pipeline.name));
            (polled_at, complaint) = (Some(Instant::now()), why);
        }
        sleep(TICK.min(pipeline.poll)).await;
        // So that a change to the file counts at once.
        if !queue.pipelines.iter().flat_map(|it| it.all()).any(|it| Arc::ptr_eq(&it, &pipeline)) {
            polled_at = None;
        }
    }
}

async fn list(queue: &Queue, pipeline: &Arc<Pipeline>) -> Result<Listing> {
    with_mirror(queue, pipeline, |mirror| mirror.list(true)).await
}

async fn noted_commits(queue: &Queue, pipeline: &Arc<Pipeline>) -> Result<BTreeMap<String, String>> {
    loop {
        let (key, same) = (pipeline.key(), pipeline.key());
        if let Some(commits) = queue.database.search(move |db| heads::commits(db, &key)).await? {
            return Ok(commits);
        }
        let commits = list(queue, pipeline).await?.commits;
        queue.database.write(move |db| heads::begin(db, &same, commits)).await?;
    }
}

#[derive(Default)]
struct Poller {
    /// The commits that need no look, by ref.
    settled: Option<BTreeMap<String, String>>,
    /// The schedule's next Unix time.
    due: Option<i64>,
    is_warm: bool,
}

impl Poller {
    async fn poll(&mut self, queue: &Arc<Queue>, pipeline: &Arc<Pipeline>) -> Result {
        let settled = match &mut self.settled {
            Some(settled) => settled,
            unknown => unknown.insert(noted_commits(queue, pipeline).await?),
        };
        let Listing { default, commits } = list(queue, pipeline).await?;
        let main =
            commits.get_key_value(&pipeline.main_ref(default.as_deref())).map(|(name, id)| (name.clone(), id.clone()));
        let moved = commits.into_iter().filter(|(name, commit)| settled.get(name) != Some(commit));
        let (wanted, others): (Vec<_>, Vec<_>) = moved.partition(|(name, _)| pipeline.kind_of(name).is_some());
        if !others.is_empty() {
            let (key, noted) = (pipeline.key(), others.clone());
            queue.database.write(move |db| heads::note(db, &key, noted)).await?;
            settled.extend(others);
        }
        let mut result = Ok(());
        for (name, _) in wanted {
            result = result.and(queue.look_at(pipeline, &name, Cue::Poll).await.map(drop));
            settled.extend(queue.head(pipeline, &name).await?.map(|head| (name, head.commit)));
        }
        // The first push then needn't wait for the whole history.
        if let Some((name, commit)) = main.filter(|_| !self.is_warm) {
            let _turn = queue.pipelines()?.turn(pipeline).await;
            with_mirror(queue, pipeline, move |mirror| mirror.fetch(&[(&name, &commit)])).await?;
            self.is_warm = true;
        }
        result
    }

    /// However many times it has been missed, it fires once.
    async fn fire(&mut self, queue: &Arc<Queue>, pipeline: &Arc<Pipeline>) -> Result {
        let Some(schedule) = &pipeline.schedule else { return Ok(()) };
        let (name, time) = (format!("schedule {}", schedule.name), now() as i64);
        let from = queue.head(pipeline, &name).await?;
        if let Some(last) = &from {
            let Some(due) = schedule.next_after(last.count).filter(|&due| due <= time) else {
                self.due = schedule.next_after(last.count);
                return Ok(());
            };
            let Listing { default, commits } = list(queue, pipeline).await?;
            for name in commits.keys().filter(|name| pipeline.protects(Kind::Schedule, name, default.as_deref())) {
                queue.look_at(pipeline, name, Cue::Schedule(due)).await?;
            }
        }
        let fired = Move { pipeline: pipeline.key(), name, from, to: Head { count: time, ..Head::default() } };
        self.due = schedule.next_after(time);
        match queue.database.write(move |db| fired.make(db)).await {
            Err(Error::Conflict(_)) => Ok(()),
            noted => noted,
        }
    }
}
