//! Sends what [boards](super::boards) owe. Among all replicas, each login at a forge has one request under way at a time.

use super::boards::{self, BoardKey};
use crate::queue::database::{Db, values};
use crate::queue::{Queue, log_failure, persist};
use crate::{Error, Result};
use offshoot_pipelines::{Answer, Api, Forge, Pipeline, Post, Trouble, WAIT_SECONDS_MAX};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// How often to look for what has come due, or what another replica has left.
const LOOK_PERIOD: Duration = Duration::from_millis(250);

pub async fn keep_sending(queue: Arc<Queue>) {
    let Some(pipelines) = &queue.pipelines else { return };
    let (mut senders, mut accounts) = (JoinSet::new(), HashMap::<tokio::task::Id, String>::new());
    loop {
        while let Some(ended) = senders.try_join_next_with_id() {
            accounts.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
        }
        let owing = queue.database.read(boards::owing_pipelines).await.inspect_err(log_failure).unwrap_or_default();
        for account in pipelines
            .all()
            .iter()
            .filter(|it| owing.contains(&it.name) && it.forge_to_tell().is_some())
            .map(|it| it.account())
        {
            if accounts.values().all(|busy| *busy != account) {
                accounts.insert(senders.spawn(send_all(queue.clone(), account.clone())).id(), account);
            }
        }
        tokio::select! {
            () = pipelines.owed.notified() => {}
            () = sleep(LOOK_PERIOD) => {}
        }
    }
}

/// Its pipelines take turns.
async fn send_all(queue: Arc<Queue>, account: String) {
    let (replica, name) = (queue.replica.clone(), account.clone());
    if !queue.database.read(move |db| may_send(db, &name, &replica)).await.unwrap_or(false) {
        return;
    }
    let mut has_sent = true;
    while std::mem::take(&mut has_sent) {
        for pipeline in queue.pipelines.iter().flat_map(|it| it.all()).filter(|it| it.account() == account) {
            has_sent |= persist(|| send_next(&queue, &pipeline)).await;
        }
    }
    let release = || {
        let sql = "UPDATE senders SET replica = NULL WHERE account = ?1 AND replica = ?2";
        let values = values![account, queue.replica].clone();
        queue.database.write(move |db| db.execute(sql, &values))
    };
    persist(release).await;
}

/// Says whether there was anything.
async fn send_next(queue: &Arc<Queue>, pipeline: &Arc<Pipeline>) -> Result<bool> {
    let (own, replica, name) = (pipeline.clone(), queue.replica.clone(), pipeline.name.clone());
    // Unlike a write, a look holds up no other replica.
    if queue.database.read(move |db| boards::first_due(db, &name, db.now()?)).await?.is_none() {
        return Ok(false);
    }
    let Some((forge, key, post)) = queue.database.write(move |db| begin(db, &own, &replica)).await? else {
        return Ok(false);
    };
    let link = format!("{}/#run={}", queue.options.own_public_url().trim_end_matches('/'), post.run);
    let send = async {
        let http = queue.pipelines().and_then(|it| it.client(pipeline)).map_err(|error| error.to_string())?;
        Ok(Api::new(&http, pipeline)?.post(&key.commit, &post, &link).await)
    };
    let answer = Arc::new(send.await.unwrap_or_else(|why| Answer::Failed(Trouble { why, ..Trouble::default() })));
    if let Answer::Failed(trouble) = &*answer {
        heed(queue, pipeline, trouble).await;
    }
    let finish = || {
        let (key, post, answer) = (key.clone(), post.clone(), answer.clone());
        queue.database.write(move |db| {
            let (Some(mut board), now) = (key.read(db)?, db.now()?) else { return Ok(false) };
            let is_first_failure = board.finish(post, &answer, now);
            key.write(db, &board, board.due_at(forge, now)).map(|()| is_first_failure)
        })
    };
    match (persist(finish).await, &*answer) {
        (true, Answer::Failed(trouble)) => log!("run {}: {}. It will be tried again", post.run, trouble.why),
        (_, Answer::Rejected(why)) => log!("run {}: {why}", post.run),
        _ => {}
    }
    Ok(true)
}

fn begin(db: &dyn Db, pipeline: &Pipeline, replica: &str) -> Result<Option<(Forge, BoardKey, Post)>> {
    let (account, now) = (pipeline.account(), db.now()?);
    let may_send = may_send(db, &account, replica)?;
    let Some(forge) = pipeline.forge_to_tell().filter(|_| may_send) else { return Ok(None) };
    while let Some(key) = boards::first_due(db, &pipeline.name, now)? {
        let mut board = key.read(db)?.unwrap_or_default();
        let post = board.begin(forge, now);
        key.write(db, &board, board.due_at(forge, now))?;
        if let Some(post) = post {
            let sql = "INSERT INTO senders VALUES (?1, ?2, 0) ON CONFLICT (account) DO UPDATE SET replica = ?2";
            return db.execute(sql, values![account, replica]).map(|()| Some((forge, key, post)));
        }
    }
    Ok(None)
}

fn may_send(db: &dyn Db, account: &str, replica: &str) -> Result<bool> {
    let sql =
        "SELECT replica FROM senders WHERE account = ?1 AND replica != ?2 AND replica IN (SELECT id FROM replicas)";
    Ok(db.query(sql, values![account, replica])?.is_empty() && !is_paused(db, account)?)
}

fn is_paused(db: &dyn Db, account: &str) -> Result<bool> {
    let (sql, now) = ("SELECT paused_until FROM senders WHERE account = ?1", db.now()?);
    Ok(db.column::<f64>(sql, values![account])?.iter().any(|&end| now < end && end <= now + WAIT_SECONDS_MAX))
}

pub async fn check_pause(queue: &Queue, pipeline: &Pipeline) -> Result {
    let account = pipeline.account();
    match queue.database.read(move |db| is_paused(db, &account)).await? {
        true => Err(Error::Busy("pull requests wait for the end of a pause that the forge has asked for".into())),
        false => Ok(()),
    }
}

/// Tells all replicas of a pause that the forge asks for.
pub async fn heed(queue: &Queue, pipeline: &Pipeline, trouble: &Trouble) {
    let Some(seconds) = trouble.pause_seconds.map(|seconds| seconds.min(WAIT_SECONDS_MAX)) else { return };
    let pause = || {
        let account = pipeline.account();
        let sql = "INSERT INTO senders VALUES (?1, NULL, ?2) ON CONFLICT (account) DO UPDATE SET paused_until = ?2";
        queue.database.write(move |db| db.execute(sql, values![account, db.now()? + seconds]))
    };
    persist(pause).await;
}
