//! Which replicas live, and who takes the runs of one that doesn't.
//!
//! One heartbeat renews all of a replica's claims, so their cost doesn't grow with its runs. They expire on the
//! database's clock. An expiry only moves a run's supervision: its root is left alone for as long as it answers.

use super::database::{Db, values};
use super::{Queue, rows, supervisor};
use crate::{Result, blocking};
use offshoot_custody::{SILENCE_MAX, Witness};
use offshoot_orchestrator::Releases;
use offshoot_run::pulses;
use offshoot_run::take_overs::Lookout;
use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(250);
/// A replica that has had no answer from the store for this long lets its claims expire, since others may reach it.
const STORE_SILENCE_MAX: Duration = Duration::from_secs(15);
const STORE_PROBE_PERIOD: Duration = Duration::from_secs(1);
const CLAIMS_REVIEW_PERIOD: Duration = Duration::from_secs(5);
/// Fewer orphans than this aren't worth sharing out.
const TAKEN_AT_ONCE_MIN: u32 = 32;

/// Renews a replica's claims, and ends those that have expired.
pub fn heartbeat(db: &dyn Db, replica: &str, now: f64, witness: &mut Witness) -> Result {
    let sql = "INSERT INTO replicas (id, heard_at) VALUES (?1, ?2) ON CONFLICT (id) DO UPDATE SET heard_at = ?2";
    db.execute(sql, values![replica, now])?;
    let expired = witness.heard(now);
    db.execute("DELETE FROM replicas WHERE heard_at >= ?1 AND heard_at < ?2", values![expired.start, expired.end])
}

pub fn offer_releases(db: &dyn Db, replica: &str, versions: &[String]) -> Result {
    let sql = "UPDATE replicas SET releases = ?2 WHERE id = ?1 AND releases != ?2";
    db.execute(sql, values![replica, format!(",{},", versions.join(","))])
}

pub fn can_another_start(db: &dyn Db, replica: &str, release: &str) -> Result<bool> {
    let sql = "SELECT id FROM replicas WHERE id != ?1 AND instr(releases, ?2) > 0";
    Ok(!db.query(sql, values![replica, format!(",{release},")])?.is_empty())
}

/// Whether any replica starts runs, but can't start this release's. One that starts none offers no release.
pub fn has_other_release(db: &dyn Db) -> Result<bool> {
    let own = format!(",{},", offshoot_orchestrator::protocol::VERSION);
    let sql = "SELECT id FROM replicas WHERE releases != '' AND instr(releases, ?1) = 0";
    Ok(!db.query(sql, values![own])?.is_empty())
}

pub fn count(db: &dyn Db) -> Result<u32> {
    Ok(db.column("SELECT count(*) FROM replicas", &[])?[0])
}

pub fn is_any_alive(db: &dyn Db) -> Result<bool> {
    let since = db.now()? - SILENCE_MAX.as_secs_f64();
    Ok(!db.query("SELECT id FROM replicas WHERE heard_at >= ?1", values![since])?.is_empty())
}

/// Returns after the first heartbeat, before which this replica's claims would be taken for orphans.
pub async fn join(queue: &Arc<Queue>) -> Result {
    // Its time may be from before this machine was restarted.
    _ = std::fs::remove_file(bulletin_path(queue));
    let heart = beat(queue, Heart::default()).await?;
    let (news_of_store, store_answered_at) = (queue.store_answered_at.clone(), queue.store_answered_at.subscribe());
    news_of_store.send_replace(Instant::now());
    let lookout = Lookout::new(queue.options.shared_state().unwrap_or_default(), bulletin_path(queue));
    // The probe of the store is a look for take-overs, which spares each root its own.
    let on_answer =
        move |answer: offshoot_s3::Result<_>| _ = answer.map(|_| news_of_store.send_replace(Instant::now()));
    let queue_lives = Arc::downgrade(queue);
    lookout.start(move || queue_lives.strong_count() > 0, on_answer).map_err(crate::Error::cannot("start a thread"))?;
    tokio::spawn(keep_beating(queue.clone(), heart, store_answered_at));
    tokio::spawn(super::opening::keep_proving_key(queue.clone()));
    tokio::spawn(keep_reviewing_claims(queue.clone()));
    if queue.options.takes_runs() {
        tokio::spawn(keep_sighting_pulses(queue.clone()));
        tokio::spawn(keep_taking_orphans(queue.clone()));
        tokio::spawn(super::root_quota::keep_helping(queue.clone()));
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct Heart {
    witness: Witness,
    /// The database's time at the last heartbeat that it has confirmed.
    heard_at: Option<f64>,
}

/// Whether the database has lost a heartbeat that it had confirmed. It has then been restored, whatever its tables and
/// connections look like.
pub fn has_forgotten(db: &dyn Db, replica: &str, heard_at: f64) -> Result<bool> {
    Ok(db.query("SELECT id FROM replicas WHERE id = ?1 AND heard_at >= ?2", values![replica, heard_at])?.is_empty())
}

async fn beat(queue: &Queue, Heart { mut witness, heard_at }: Heart) -> Result<Heart> {
    let (replica, takes_runs) = (queue.replica.clone(), queue.options.takes_runs());
    let (releases, changes) = (queue.options.releases.clone(), queue.changes.clone());
    let beat = move |db: &dyn Db| {
        if heard_at.map_or(Ok(false), |time| has_forgotten(db, &replica, time))? {
            changes.raise_all();
        }
        let now = db.now()?;
        heartbeat(db, &replica, now, &mut witness)?;
        if takes_runs {
            let versions = Vec::from_iter(releases.versions().into_iter().filter(|it| !Releases::is_later(it)));
            offer_releases(db, &replica, &versions)?;
        }
        Ok(Heart { witness, heard_at: Some(now) })
    };
    queue.database.heartbeat(beat).await
}

/// It alone logs an outage, for all who wait it out.
async fn keep_beating(queue: Arc<Queue>, mut heart: Heart, mut store_answered_at: watch::Receiver<Instant>) {
    let mut last_failure = None;
    loop {
        sleep(HEARTBEAT_PERIOD).await;
        if store_answered_at.borrow_and_update().elapsed() > STORE_SILENCE_MAX {
            log!("the store doesn't answer, so other replicas may take this one's runs");
            _ = store_answered_at.changed().await;
        }
        let failure = beat(&queue, heart).await.map(|later| heart = later).err().map(|error| error.to_string());
        match &failure {
            _ if failure == last_failure => {}
            Some(failure) => log!("{failure}. Runs carry on, and it is tried again"),
            None => log!("the queue's database answers again"),
        }
        last_failure = failure;
    }
}

pub fn bulletin_path(queue: &Queue) -> PathBuf {
    queue.options.data.join("take-overs.json")
}

/// So that a new root can be told for how long the last one's machine has been silent.
async fn keep_sighting_pulses(queue: Arc<Queue>) {
    loop {
        let queue = queue.clone();
        _ = blocking(move || Ok(pulses::look(queue.options.shared_state().unwrap_or_default(), &queue.sightings)))
            .await;
        sleep(STORE_PROBE_PERIOD).await;
    }
}

/// A database that has lost its last commits gives this replica back the runs that it has since ended or lost.
async fn keep_reviewing_claims(queue: Arc<Queue>) {
    loop {
        sleep(CLAIMS_REVIEW_PERIOD).await;
        let replica = queue.replica.clone();
        // A supervisor that ends during the query has dealt with the row that it gives.
        let supervised = HashSet::<String>::from_iter(queue.supervisors.lock().keys().cloned());
        let unsupervised = move |db: &dyn Db| {
            let ids = rows::ids_in_care_of(db, &replica)?.into_iter().filter(|id| !supervised.contains(id));
            ids.filter_map(|id| rows::if_in_care_of(db, &replica, &id).transpose()).collect::<Result<Vec<_>>>()
        };
        for row in queue.database.read(unsupervised).await.unwrap_or_default() {
            supervisor::start(&queue, row, None);
        }
    }
}

async fn keep_taking_orphans(queue: Arc<Queue>) {
    loop {
        sleep(HEARTBEAT_PERIOD).await;
        let replica = queue.replica.clone();
        let counts = queue.database.read(move |db| Ok((rows::count_orphans(db, &replica)?, count(db)?))).await;
        if let Ok((orphans @ 1.., replicas)) = counts
            && queue.may_have_room()
            && !queue.room.is_full().await
        {
            let share = orphans.div_ceil(replicas.max(1)).max(TAKEN_AT_ONCE_MIN);
            for row in queue
                .claim(move |db, queue| take_orphans(db, &queue.replica, share.min(queue.room_for_roots(db)?)))
                .await
            {
                log!("run {} takes over here from a replica that is silent", row.run.id);
            }
        }
    }
}

/// A replica that has expired itself takes none until its next heartbeat, since its own runs are among them.
pub fn take_orphans(db: &dyn Db, replica: &str, limit: u32) -> Result<Vec<rows::Row>> {
    let is_gone = db.query("SELECT id FROM replicas WHERE id = ?1", values![replica])?.is_empty();
    if is_gone { Ok(Vec::new()) } else { rows::take_orphans(db, replica, limit) }
}
