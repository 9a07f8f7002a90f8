//! Tells a URL of each run's end, and of its progress. What is still to be told is in the database, so it outlasts a restart.

use super::database::{Db, values};
use super::watches::{Events, Watch};
use super::{Queue, admission, persist, waiting};
use crate::model::{Run, RunStatus};
use crate::tokens::read_tokens;
use crate::{Error, Result, ServeOptions, client};
use offshoot_treatment::Hidden;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
/// How often to look for notices that have come due, or that another replica has left.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// After a failure, the pause is as long as the ending is old, within these seconds.
const PAUSE_MIN: f64 = 1.0;
const PAUSE_MAX: f64 = 300.0;
/// An ending that is older than this many seconds gets no further try.
const AGE_MAX: f64 = 24.0 * 3600.0;

/// Nothing announces an approval that is asked for while other steps go on.
const APPROVALS_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum WebhookEvent {
    Start,
    Command,
    Approval,
    Ending,
}

pub struct Webhook {
    events: Vec<WebhookEvent>,
    http: reqwest::Client,
    url: reqwest::Url,
    token_file: Option<PathBuf>,
    /// Raised once an ending has been noted.
    pub news: Notify,
}

pub struct Notice {
    pub number: i64,
    pub json: String,
    /// In seconds since the run ended.
    age: f64,
}

impl Webhook {
    pub fn of(options: &ServeOptions) -> Result<Option<Self>> {
        let Some(url) = options.webhook.clone() else { return Ok(None) };
        options.webhook_token_file.as_deref().map(read_tokens).transpose()?;
        let builder =
            client::builder_for(&url, None)?.timeout(ANSWER_TIME_MAX).redirect(reqwest::redirect::Policy::none());
        // A time-out doesn't drop an HTTP/2 connection, so one that has stalled would be used for ever.
        let http = builder.pool_max_idle_per_host(0).build().map_err(Error::cannot("use the webhook"))?;
        let (events, token_file) = (options.webhook_events.clone(), options.webhook_token_file.clone());
        Ok(Some(Self { events, http, url, token_file, news: Notify::new() }))
    }

    pub fn wants(&self, kind: WebhookEvent) -> bool {
        self.events.contains(&kind)
    }

    /// Besides endings.
    pub fn wants_events(&self) -> bool {
        self.events.iter().any(|&kind| kind != WebhookEvent::Ending)
    }

    async fn send_event(&self, run: &Run, id: &str, mut event: Value) -> Result {
        event["id"] = id.into();
        let mut body = json!(run);
        body["event"] = event;
        self.send(body.to_string()).await
    }

    /// No error shows the URL, which may be a secret.
    async fn send(&self, json: String) -> Result {
        let mut request = self.http.post(self.url.clone()).header("content-type", "application/json").body(json);
        if let Some(file) = &self.token_file {
            request = request.bearer_auth(&read_tokens(file)?[0]);
        }
        match request.send().await.map(|response| response.status()) {
            Ok(status) if status.is_success() => Ok(()),
            Ok(status) => Err(Error::Failed(format!("the webhook answered {status}"))),
            Err(error) => Err(Error::cannot("reach the webhook")(client::cause(&error.without_url()))),
        }
    }
}

/// It belongs in the transaction that ends the run.
pub fn note(db: &dyn Db, run: &Run) -> Result {
    let json = serde_json::to_string(run).expect("a run is plain data");
    db.execute("INSERT INTO notices (json, ended_at, due_at) VALUES (?1, ?2, ?2)", values![json, run.finished_at])
}

pub async fn keep_telling(queue: Arc<Queue>) {
    let Some(webhook) = &queue.webhook else { return };
    loop {
        let is_due = persist(|| queue.database.read(|db| Ok(first_due(db, db.now()?)?.is_some()))).await;
        let taken = if is_due { persist(|| queue.database.write(take)).await } else { None };
        let Some(Notice { number, json, age }) = taken else {
            _ = tokio::time::timeout(LOOK_PERIOD, webhook.news.notified()).await;
            continue;
        };
        let pause = webhook.send(json).await.err().and_then(|error| {
            log!("{error}. {}", if age < AGE_MAX { "It will be tried again" } else { "That was the last try" });
            (age < AGE_MAX).then(|| age.clamp(PAUSE_MIN, PAUSE_MAX))
        });
        persist(|| queue.database.write(move |db| settle(db, number, pause))).await;
    }
}

fn first_due(db: &dyn Db, now: f64) -> Result<Option<Notice>> {
    let sql = "SELECT number, json, ?1 - ended_at FROM notices WHERE due_at <= ?1 ORDER BY due_at LIMIT 1";
    Ok(db.tuples(sql, values![now])?.pop().map(|(number, json, age)| Notice { number, json, age }))
}

/// No other replica gets the notice for as long as sending it may take.
pub fn take(db: &dyn Db) -> Result<Option<Notice>> {
    let Some(notice) = first_due(db, db.now()?)? else { return Ok(None) };
    settle(db, notice.number, Some(ANSWER_TIME_MAX.as_secs_f64() + PAUSE_MIN)).map(|()| Some(notice))
}

/// Puts a notice off for some seconds, or else removes it.
pub fn settle(db: &dyn Db, number: i64, pause: Option<f64>) -> Result {
    match pause {
        Some(pause) => {
            db.execute("UPDATE notices SET due_at = ?1 WHERE number = ?2", values![db.now()? + pause, number])
        }
        None => db.execute("DELETE FROM notices WHERE number = ?1", values![number]),
    }
}

/// What the webhook has taken of a run's progress.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Told {
    offset: u64,
    /// The ids of the events of approvals.
    approvals: BTreeSet<String>,
}

/// Each is sent once the one before it has been taken, so a webhook that is away costs no room.
pub async fn tell_events(watch: &mut Watch) -> Option<()> {
    let (queue, mut told) = (watch.queue.clone(), watch.progress::<Told>().await?);
    let (webhook, mut events) = (queue.webhook.as_ref()?, Events::from(told.offset));
    let has_approvals = webhook.wants(WebhookEvent::Approval) && may_ask(&queue, &watch.run().await?.id).await;
    loop {
        let (run, before) = (watch.run().await?, told.clone());
        let mut tell = async || {
            let next = events.next(&queue, &run).await?;
            if next.is_empty() && has_approvals {
                tell_approvals(webhook, &run, &mut told).await?;
            }
            let is_all = next.is_empty();
            tell_next(webhook, &run, next, &mut told).await.map(|()| is_all)
        };
        let is_all: Result<bool> = tell().await;
        if told != before {
            watch.save(&told).await?;
        }
        match is_all {
            Ok(true) => {
                watch
                    .rest(&run, (has_approvals && run.status == RunStatus::Running).then_some(APPROVALS_PERIOD))
                    .await?
            }
            Ok(false) => {}
            Err(error) => {
                events = Events::from(told.offset);
                watch.back_off(error).await;
            }
        }
    }
}

async fn tell_next(webhook: &Webhook, run: &Run, events: Vec<(u64, Value)>, told: &mut Told) -> Result {
    for (end, event) in events {
        let kind = match event["event"].as_str() {
            Some("root_started") => WebhookEvent::Start,
            Some("command_started" | "command_finished") => WebhookEvent::Command,
            _ => continue,
        };
        if webhook.wants(kind) {
            webhook.send_event(run, &end.to_string(), event).await?;
            told.offset = end;
        }
    }
    Ok(())
}

async fn tell_approvals(webhook: &Webhook, run: &Run, told: &mut Told) -> Result {
    for approval in waiting::approvals(run.state.clone()).await? {
        let asked = json!({ "event": "approval_asked", "time": approval.asked_at, "name": approval.name,
            "by": approval.by, "deadline": approval.deadline });
        let answered = approval.answer.map(|it| {
            json!({ "event": "approval_answered", "time": it.at, "name": approval.name, "verdict": it.verdict,
                "by": it.by, "comment": it.comment })
        });
        for (stage, event) in ["asked", "answered"].into_iter().zip([asked].into_iter().chain(answered)) {
            let id = format!("{stage} {}", approval.name);
            if !told.approvals.contains(&id) {
                webhook.send_event(run, &id, event).await?;
                told.approvals.insert(id);
            }
        }
    }
    Ok(())
}

/// Whether the run's program may ask for an approval.
async fn may_ask(queue: &Arc<Queue>, id: &str) -> bool {
    let program = admission::stored_program(queue, id).await;
    program.is_none_or(|it| it.graphs.iter().flat_map(|graph| &graph.nodes).any(|node| node.op == Hidden::Verdict.op()))
}
