//! Runs whose progress someone outside is to be told of.
//!
//! A watch is a row that is open from a run's acceptance until its audience has heard of its end, and again after a resume. One
//! replica has it, and another takes it when that one is gone. It only reads the run, so it adds no rule to recovery.

use super::database::{Db, values};
use super::{Queue, log_failure, persist, pipelines, webhook};
use crate::changes::Listener;
use crate::http::{Growth, Source};
use crate::model::{Run, RunStatus};
use crate::{Error, Result, blocking};
use futures::future::OptionFuture;
use offshoot_engine::reporting::Report;
use offshoot_pipelines::Trigger;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// How often to look for watches that another replica has left.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// After a failure, the pauses double between these.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(15);
/// The replica `?1` may take it for the audience `?2`.
const IS_FREE: &str =
    "is_open AND audience = ?2 AND (replica IS NULL OR replica != ?1 AND replica NOT IN (SELECT id FROM replicas))";

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    Webhook,
    Forge,
}

#[derive(Default)]
pub struct Watches {
    /// Raised once one has been opened.
    pub news: Notify,
    growth: Growth,
    tasks: Mutex<HashMap<(String, Audience), JoinHandle<()>>>,
}

pub fn open(db: &dyn Db, id: &str, audience: Audience) -> Result {
    db.execute("INSERT INTO watches (id, audience) VALUES (?1, ?2)", values![id, audience])
}

/// It belongs in the transaction that queues an ended run again.
pub fn reopen(db: &dyn Db, id: &str) -> Result {
    db.execute("UPDATE watches SET is_open = TRUE WHERE id = ?1", values![id])
}

pub fn forget(db: &dyn Db, id: &str) -> Result {
    db.execute("DELETE FROM watches WHERE id = ?1", values![id])
}

impl Queue {
    /// Those that this replica can tell.
    fn audiences(&self) -> Vec<Audience> {
        let webhook = self.webhook.as_ref().filter(|it| it.wants_events()).map(|_| Audience::Webhook);
        webhook.into_iter().chain(self.pipelines.as_ref().map(|_| Audience::Forge)).collect()
    }

    pub(super) fn audiences_of(&self, trigger: Option<&Trigger>, team: &str) -> Vec<Audience> {
        let pipeline = trigger.and_then(|trigger| self.pipeline_of(trigger, team).ok());
        // A file that is being saved may lack it for a moment.
        let has_forge = trigger.is_some() && pipeline.is_none_or(|it| it.forge_to_tell().is_some());
        self.audiences().into_iter().filter(|&audience| audience != Audience::Forge || has_forge).collect()
    }
}

pub async fn keep_watching(queue: Arc<Queue>) {
    // An earlier start, or a request whose answer was lost, may have taken some.
    let (audiences, mut may_have_own) = (queue.audiences(), true);
    while !audiences.is_empty() {
        let with_own = std::mem::take(&mut may_have_own);
        for &audience in &audiences {
            let taken = take(&queue, audience, with_own).await.inspect_err(log_failure);
            may_have_own |= taken.is_err();
            for id in taken.unwrap_or_default() {
                let mut tasks = queue.watches.tasks.lock();
                let earlier = tasks.remove(&(id.clone(), audience));
                tasks.insert((id.clone(), audience), tokio::spawn(carry_out(queue.clone(), id, audience, earlier)));
            }
        }
        _ = timeout(LOOK_PERIOD, queue.watches.news.notified()).await;
    }
}

async fn take(queue: &Queue, audience: Audience, with_own: bool) -> Result<Vec<String>> {
    let values = [json!(queue.replica), json!(audience)];
    let (look, asked) = (format!("SELECT id FROM watches WHERE {IS_FREE} LIMIT 1"), values.clone());
    if !with_own && queue.database.read(move |db| db.query(&look, &asked)).await?.is_empty() {
        return Ok(Vec::new());
    }
    let own = if with_own { "OR is_open AND audience = ?2 AND replica = ?1" } else { "" };
    let sql = format!("UPDATE watches SET replica = ?1 WHERE {IS_FREE} {own} RETURNING id");
    queue.database.write(move |db| db.column(&sql, &values)).await
}

async fn carry_out(queue: Arc<Queue>, id: String, audience: Audience, earlier: Option<JoinHandle<()>>) {
    OptionFuture::from(earlier).await;
    let changes = queue.changes.listen(id.clone());
    let mut watch = Watch { queue: queue.clone(), id: id.clone(), audience, changes, growth: None, pause: PAUSE_MIN };
    match audience {
        Audience::Webhook => webhook::tell_events(&mut watch).await,
        Audience::Forge => pipelines::tell_forge(&mut watch).await,
    };
    let (key, mut tasks) = ((id, audience), queue.watches.tasks.lock());
    if tasks.get(&key).is_some_and(|task| task.id() == tokio::task::id()) {
        tasks.remove(&key);
    }
}

/// Its methods give `None` once there is no more to do: it is closed or another replica's, or its run has expired.
pub struct Watch {
    pub queue: Arc<Queue>,
    id: String,
    audience: Audience,
    changes: Listener<String>,
    growth: Option<watch::Receiver<()>>,
    pause: Duration,
}

const IS_OWN: &str = "id = ?1 AND audience = ?2 AND replica = ?3";

impl Watch {
    fn values(&self, more: &[Value]) -> Vec<Value> {
        [values![self.id, self.audience, self.queue.replica], more].concat()
    }

    /// What was last saved.
    pub async fn progress<T: DeserializeOwned + Default>(&self) -> Option<T> {
        let read = || {
            let (sql, values) = (format!("SELECT progress FROM watches WHERE {IS_OWN}"), self.values(&[]));
            self.queue.database.read(move |db| db.column::<String>(&sql, &values))
        };
        persist(read).await.pop().map(|json| serde_json::from_str(&json).unwrap_or_default())
    }

    pub async fn save(&self, progress: &impl Serialize) -> Option<()> {
        self.update("progress = ?4", "TRUE", json!(progress).to_string().into()).await.then_some(())
    }

    /// Read a run's events after this, so that all of an ended run's are seen.
    pub async fn run(&self) -> Option<Run> {
        self.progress::<Value>().await?;
        persist(|| self.queue.row_if_any(&self.id)).await.map(|row| row.run)
    }

    /// The job must be safe to repeat.
    pub async fn write_if_own(
        &self,
        job: impl FnOnce(&dyn Db) -> Result + Clone + Send + Sync + 'static,
    ) -> Option<()> {
        let write = || {
            let (sql, values, job) = (format!("SELECT id FROM watches WHERE {IS_OWN}"), self.values(&[]), job.clone());
            self.queue.database.write(move |db| db.query(&sql, &values)?.pop().map(|_| job(db)).transpose())
        };
        persist(write).await
    }

    /// Call it when all that is known of `run` has been told. It returns once there may be more.
    pub async fn rest(&mut self, run: &Run, time_max: Option<Duration>) -> Option<()> {
        self.pause = PAUSE_MIN;
        if let Some(ending) = run.finished_at {
            let has_that_ending = "EXISTS (SELECT 1 FROM runs WHERE runs.id = ?1 AND finished_at = ?4)";
            let is_closed = self.update("is_open = FALSE, replica = NULL", has_that_ending, ending.into()).await;
            return (!is_closed).then_some(());
        }
        if run.status != RunStatus::Running {
            self.growth = None;
        } else if self.growth.is_none() {
            self.growth = Some(self.queue.watches.growth.listen(&self.queue.folder(&self.id), &run.state));
            // They may have grown before that was listened for.
            return Some(());
        }
        tokio::select! {
            Some(_) = OptionFuture::from(self.growth.as_mut().map(watch::Receiver::changed)) => {}
            Some(()) = OptionFuture::from(time_max.map(sleep)) => {}
            () = self.changes.next() => {}
        }
        // A run that prints all the time then costs a few looks a second.
        if !self.queue.run(&self.id).await.is_ok_and(|run| run.status.is_over()) {
            _ = timeout(PAUSE_MIN, self.changes.next()).await;
        }
        Some(())
    }

    /// Call it instead after a failure. Only the first of a row is logged.
    pub async fn back_off(&mut self, error: impl std::fmt::Display) {
        if self.pause == PAUSE_MIN {
            log!("run {}: {error}. It will be tried again", self.id);
        }
        sleep(self.pause).await;
        self.pause = PAUSE_MAX.min(self.pause * 2);
    }

    async fn update(&self, columns: &str, condition: &str, fourth: Value) -> bool {
        let write = || {
            let sql = format!("UPDATE watches SET {columns} WHERE {IS_OWN} AND {condition} RETURNING id");
            let values = self.values(std::slice::from_ref(&fourth));
            self.queue.database.write(move |db| db.query(&sql, &values))
        };
        !persist(write).await.is_empty()
    }
}

/// Reads a run's events.
pub struct Events {
    source: Option<Source>,
    /// Of the next event.
    offset: u64,
    unread: Vec<u8>,
}

impl Events {
    pub fn from(offset: u64) -> Self {
        Self { source: None, offset, unread: Vec::new() }
    }

    /// The next few, each with the offset of its end, which no loss of power takes back. Empty if there are none yet.
    pub async fn next(&mut self, queue: &Queue, run: &Run) -> Result<Vec<(u64, Value)>> {
        let mut source = match self.source.take() {
            Some(source) => source,
            None => {
                let open = |offset| Source::open(queue.folder(&run.id), run.state.clone(), Report::Events, offset);
                let source = open(self.offset).await?;
                // Release 0.5.0 saved offsets that a loss of power could leave beyond the end.
                let source = if source.offset > source.length { open(source.length).await? } else { source };
                (self.offset, self.unread) = (source.offset, Vec::new());
                source
            }
        };
        let mut events = Vec::new();
        while events.is_empty() {
            let chunk = source.read().await?;
            if chunk.is_empty() {
                break;
            }
            self.unread.extend(chunk);
            let whole = self.unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            for line in self.unread[..whole].split_inclusive(|&byte| byte == b'\n') {
                self.offset += line.len() as u64;
                events.extend(serde_json::from_slice(line).map(|event| (self.offset, event)));
            }
            self.unread.drain(..whole);
        }
        if !events.is_empty() && !source.is_in_store().await? {
            let path = source.folder.file(Report::Events);
            let sync = move || std::fs::File::options().append(true).open(path)?.sync_data();
            blocking(move || sync().map_err(Error::cannot("sync the run's events"))).await?;
        }
        self.source = Some(source);
        Ok(events)
    }
}
