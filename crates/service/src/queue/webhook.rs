//! Tells a URL of each run's end. What is still to be told is in the database, so it outlasts a restart.

use super::{Queue, persist};
use crate::model::Run;
use crate::tokens::read_tokens;
use crate::{Error, Result, ServeOptions, client, now};
use rusqlite::{Connection, OptionalExtension, params};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
/// After a failure, the pause is as long as the ending is old, within these seconds.
const PAUSE_MIN: f64 = 1.0;
const PAUSE_MAX: f64 = 300.0;
/// An ending that is older than this many seconds gets no further try.
const AGE_MAX: f64 = 24.0 * 3600.0;

pub struct Webhook {
    http: reqwest::Client,
    url: reqwest::Url,
    token_file: Option<PathBuf>,
    /// Raised once an ending has been noted.
    pub news: Notify,
}

struct Notice {
    number: i64,
    json: String,
    ended_at: f64,
    due_at: f64,
}

impl Webhook {
    pub fn of(options: &ServeOptions) -> Result<Option<Self>> {
        let Some(url) = options.webhook.clone() else { return Ok(None) };
        options.webhook_token_file.as_deref().map(read_tokens).transpose()?;
        let builder = client::builder_for(&url).timeout(ANSWER_TIME_MAX).redirect(reqwest::redirect::Policy::none());
        let http = builder.build().map_err(Error::cannot("use the webhook"))?;
        Ok(Some(Self { http, url, token_file: options.webhook_token_file.clone(), news: Notify::new() }))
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
pub fn note(db: &Connection, run: &Run) -> Result {
    let json = serde_json::to_string(run).expect("a run is plain data");
    db.prepare_cached("INSERT INTO notices (json, ended_at, due_at) VALUES (?1, ?2, ?2)")?
        .execute(params![json, now()])?;
    Ok(())
}

pub async fn keep_telling(queue: Arc<Queue>) {
    let Some(webhook) = &queue.webhook else { return };
    loop {
        let Notice { number, json, ended_at, .. } = match persist(|| queue.database.run(next)).await {
            Some(notice) if notice.due_at <= now() => notice,
            later => {
                let pause = later.map_or(PAUSE_MAX, |notice| (notice.due_at - now()).clamp(0.0, PAUSE_MAX));
                _ = tokio::time::timeout(Duration::from_secs_f64(pause), webhook.news.notified()).await;
                continue;
            }
        };
        let (sent, age) = (webhook.send(json).await, now() - ended_at);
        let due_at = sent.err().and_then(|error| {
            log!("{error}. {}", if age < AGE_MAX { "It will be tried again" } else { "That was the last try" });
            (age < AGE_MAX).then(|| now() + age.clamp(PAUSE_MIN, PAUSE_MAX))
        });
        persist(|| queue.database.run(move |db| settle(db, number, due_at))).await;
    }
}

fn next(db: &Connection) -> Result<Option<Notice>> {
    let mut statement =
        db.prepare_cached("SELECT number, json, ended_at, due_at FROM notices ORDER BY due_at LIMIT 1")?;
    let read = |(number, json, ended_at, due_at)| Notice { number, json, ended_at, due_at };
    Ok(statement.query_row([], |row| row.try_into().map(read)).optional()?)
}

fn settle(db: &Connection, number: i64, due_at: Option<f64>) -> Result {
    match due_at {
        Some(time) => db.execute("UPDATE notices SET due_at = ? WHERE number = ?", params![time, number])?,
        None => db.execute("DELETE FROM notices WHERE number = ?", [number])?,
    };
    Ok(())
}
