//! Opens the queue's database, and checks that a replica is set up like the others.

use super::database::{Address, Database, Db, News, values};
use super::pairing::Pairing;
use super::secrets::Keys;
use super::{Queue, moving, older_runs, replicas, rows};
use crate::changes::Signals;
use crate::model::RunStatus;
use crate::tokens::{TOKEN_FILE, new_token};
use crate::{Error, Result, ServeOptions, blocking};
use std::sync::Arc;
use std::time::Duration;

/// In the data folder.
const SQLITE_FILE: &str = "queue.db";
/// A setting that is there once the service, or any replica, has had `--isolate`.
const ISOLATE: &str = "isolate";
pub const KEY_LOOK_PERIOD: Duration = Duration::from_secs(1);

pub async fn open(options: &ServeOptions, keys: &Arc<Keys>, changes: Signals<String>) -> Result<Database> {
    let Some((url, prefix)) = options.database.as_deref().zip(options.shared_state()) else {
        let database = open_sqlite(options, keys.clone()).await?;
        if database.read(|db| setting(db, moving::MOVED)).await?.is_some() {
            let data = options.data.display();
            return Err(Error::Invalid(format!("the queue in `{data}` has moved to PostgreSQL: give its --database")));
        }
        return Ok(database);
    };
    let hear = move |news: News<'_>| match news {
        News::Changed(id) => changes.raise(&id.to_owned()),
        News::Connected => changes.raise_all(),
    };
    let (address, state, replaced) = (Address::parse(url)?, prefix.to_owned(), options.replace_database.clone());
    let pairing = blocking(move || Pairing::read(&state, replaced.as_deref())).await?;
    let if_empty = if pairing.takes_empty_database() { Ok(()) } else { Err(Error::Invalid(pairing.refusal())) };
    let database = Database::postgres(address, if_empty, hear).await?;
    let (file, prefix, keys) = (options.data.join(TOKEN_FILE), prefix.to_owned(), keys.clone());
    let own = std::fs::read_to_string(&file).or_else(|_| new_token().map(|token| token + "\n"))?;
    let admit = move |db: &dyn Db| {
        let id = pairing.admit(db)?;
        agree(db, &keys, &prefix, &own).map(|()| (pairing, id))
    };
    let (pairing, id) = database.write(admit).await?;
    blocking(move || pairing.claim(id)).await?;
    let isolates = options.teams.isolation.isolate;
    database.write(move |db| agree_on_isolation(db, isolates)).await?;
    Ok(database)
}

pub fn has_sqlite(options: &ServeOptions) -> bool {
    options.data.join(SQLITE_FILE).exists()
}

/// The queue that a replica's data folder had before. It may yet have to serve without the replicas' key.
pub async fn open_earlier(options: &ServeOptions, keys: &Arc<Keys>) -> Result<Option<Database>> {
    if options.database.is_none() || !has_sqlite(options) {
        return Ok(None);
    }
    open_sqlite(options, Keys::of_folder(options)?.map_or_else(|| keys.clone(), Arc::new)).await.map(Some)
}

async fn open_sqlite(options: &ServeOptions, keys: Arc<Keys>) -> Result<Database> {
    let database = Database::sqlite(&options.data.join(SQLITE_FILE))?;
    let isolates = options.teams.isolation.isolate;
    if !isolates && older_runs::were_queued_in_isolation(&database, &options.data).await? {
        database.write(|db| keep_runs_isolated(db, true)).await?;
    }
    database.write(move |db| keep_runs_isolated(db, isolates)).await?;
    if database.write(move |db| keys.encrypt_plain(db)).await? {
        database.purge().await;
    }
    Ok(database)
}

/// The first replica's prefix holds for all. It also stores the first default tokens, which prove the key.
fn agree(db: &dyn Db, keys: &Keys, prefix: &str, tokens: &str) -> Result {
    let agreed = first(db, "state", prefix)?;
    if agreed != prefix {
        return Err(Error::Invalid(format!(
            "the replicas of this --database have `--state {agreed}`. Give that, or a database of its own"
        )));
    }
    let tokens =
        keys.decrypt(TOKEN_FILE, &first(db, TOKEN_FILE, &keys.encrypt(TOKEN_FILE, tokens)?)?).ok_or_else(|| {
            let advice = "give every replica the same --secrets-key-file, or none, and the same store";
            Error::Invalid(format!("the secrets in this --database are encrypted with another key: {advice}"))
        })?;
    set(db, TOKEN_FILE, &keys.encrypt(TOKEN_FILE, &tokens)?)
}

/// Puts the proof of the key under each new first key, so that replicas still start once the old one is gone.
pub async fn keep_proving_key(queue: Arc<Queue>) {
    let mut proven = queue.keys.tokens();
    loop {
        tokio::time::sleep(KEY_LOOK_PERIOD).await;
        let tokens = queue.keys.tokens();
        let keys = Keys::of(&[&tokens[..], &proven].concat());
        let prove = move |db: &dyn Db| {
            let proof = setting(db, TOKEN_FILE)?.and_then(|stored| keys.decrypt(TOKEN_FILE, &stored));
            proof.map_or(Ok(()), |proof| set(db, TOKEN_FILE, &keys.encrypt(TOKEN_FILE, &proof)?))
        };
        if tokens[0] == proven[0] || queue.database.write(prove).await.is_ok() {
            proven = tokens;
        }
    }
}

/// A run that was accepted with `--isolate` must not go on without it.
fn keep_runs_isolated(db: &dyn Db, isolates: bool) -> Result {
    if setting(db, ISOLATE)?.is_some() == isolates || setting(db, moving::MOVED)?.is_some() {
        return Ok(());
    } else if isolates {
        return set(db, ISOLATE, "");
    }
    for status in [RunStatus::Queued, RunStatus::Running, RunStatus::Waiting] {
        if rows::count(db, status)? > 0 {
            let advice = "Give that option until they have ended or are cancelled";
            return Err(Error::Invalid(format!(
                "this service has unfinished runs from when it had `--isolate`. {advice}"
            )));
        }
    }
    db.execute("DELETE FROM settings WHERE name = ?1", values![ISOLATE])
}

/// Any replica may start any run, so one that didn't isolate would open every team to the others.
fn agree_on_isolation(db: &dyn Db, isolates: bool) -> Result {
    let refusal = match (setting(db, ISOLATE)?.is_some(), isolates) {
        (true, false) => "the replicas of this --database have `--isolate`. Give that, or a database of its own",
        (false, true) if replicas::is_any_alive(db)? => {
            "a replica of this --database runs without `--isolate`. Stop them all before you turn it on"
        }
        (false, true) => return set(db, ISOLATE, ""),
        _ => return Ok(()),
    };
    Err(Error::Invalid(refusal.into()))
}

pub fn setting(db: &dyn Db, name: &str) -> Result<Option<String>> {
    Ok(db.column("SELECT value FROM settings WHERE name = ?1", values![name])?.pop())
}

pub fn set(db: &dyn Db, name: &str, value: &str) -> Result {
    db.execute("INSERT INTO settings VALUES (?1, ?2) ON CONFLICT (name) DO UPDATE SET value = ?2", values![name, value])
}

/// Gives a setting this value unless it has one, and gives that.
pub fn first(db: &dyn Db, name: &str, value: &str) -> Result<String> {
    setting(db, name)?.map_or_else(|| set(db, name, value).map(|()| value.into()), Ok)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn isolation_begins_only_once_the_replicas_without_it_are_silent_and_then_stays() {
        let folder = tempfile::tempdir().unwrap();
        let test = |db: &dyn Db| {
            let hear_in = |seconds: f64| replicas::heartbeat(db, "other", db.now()? + seconds, &mut Default::default());
            let admits = || [false, true, false].map(|isolates| agree_on_isolation(db, isolates).is_ok());
            let beside_one = hear_in(3600.0).map(|()| admits())?;
            hear_in(-60.0).map(|()| [beside_one, admits()])
        };
        let admitted = Database::sqlite(&folder.path().join(SQLITE_FILE)).unwrap().write(test).await.unwrap();
        assert_eq!(admitted, [[true, false, true], [true, true, false]]);
    }
}
