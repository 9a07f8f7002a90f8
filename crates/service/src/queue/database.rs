//! SQLite on a thread of its own. Jobs that arrive together share one transaction, and so one sync.

use crate::{Error, Result};
use rusqlite::Connection;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use tokio::sync::{mpsc, oneshot};

/// Each takes the schema to the next version.
const MIGRATIONS: [&str; 3] =
    [include_str!("schema/1.sql"), include_str!("schema/2.sql"), include_str!("schema/3.sql")];
/// Callers wait beyond this. It also bounds a transaction.
const JOBS_QUEUED_MAX: usize = 512;
const STATEMENTS_CACHED_MAX: usize = 32;
/// The write-ahead log is kept this long, so that runs can end and expire on a full disk. It holds what gathers between
/// checkpoints, and the removal of the largest submission.
const LOG_BYTES: u64 = 6 << 20;
const CHECKPOINT_PAGES: u32 = 256;

/// Does its work, and gives what tells its caller once the commit's result is known.
type Job = Box<dyn FnOnce(&mut Connection) -> Answer + Send>;
type Answer = Box<dyn FnOnce(&Connection, Result)>;

pub struct Database {
    jobs: mpsc::Sender<Job>,
    log: PathBuf,
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        make_private(path).map_err(Error::cannot(format!("make `{}` private", path.display())))?;
        let mut connection = Connection::open(path)?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON")?;
        // Secrets that are removed must not stay in free pages.
        connection.execute_batch("PRAGMA secure_delete = ON")?;
        connection.set_prepared_statement_cache_capacity(STATEMENTS_CACHED_MAX);
        connection.pragma_update(None, "wal_autocheckpoint", CHECKPOINT_PAGES)?;
        migrate(&mut connection)?;
        let log = path.with_extension("db-wal");
        reserve_room(&log);
        let (sender, jobs) = mpsc::channel(JOBS_QUEUED_MAX);
        let thread = std::thread::Builder::new().name("database".into());
        thread.spawn(move || work(connection, jobs)).map_err(Error::cannot("start a thread"))?;
        Ok(Self { jobs: sender, log })
    }

    /// Removes from the write-ahead log what has been deleted, such as a secret.
    pub async fn purge(&self) {
        let log = self.log.clone();
        let purge = move |connection: &Connection, _| {
            _ = connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
            reserve_room(&log);
        };
        _ = self.jobs.send(Box::new(|_| Box::new(purge))).await;
    }

    /// Returns once the job's changes are on disk. A job that fails changes nothing.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, reply) = oneshot::channel();
        let job: Job = Box::new(move |connection| {
            let result = in_savepoint(connection, job);
            Box::new(move |_, committed| _ = sender.send(committed.and(result)))
        });
        _ = self.jobs.send(job).await;
        reply.await.map_err(Error::cannot("reach the queue's database"))?
    }
}

/// Pads the log with zeros, which SQLite takes for its end and writes over. No transaction may be under way.
fn reserve_room(log: &Path) {
    _ = std::fs::File::options().append(true).open(log).and_then(|mut log| {
        let missing = LOG_BYTES.saturating_sub(log.metadata()?.len());
        io::copy(&mut io::repeat(0).take(missing), &mut io::BufWriter::with_capacity(1 << 20, &mut log))
    });
}

/// The data folder may be open to all. SQLite gives the files that it adds later the mode of the first.
fn make_private(path: &Path) -> std::io::Result<()> {
    offshoot_os::private_file_options().append(true).create(true).open(path)?;
    let files = ["db", "db-wal", "db-shm"].map(|extension| path.with_extension(extension));
    files.iter().filter(|file| file.exists()).try_for_each(|file| offshoot_os::set_file_mode(file, 0o600))
}

fn in_savepoint<T>(connection: &mut Connection, job: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
    // Some failures, such as a full disk, end the whole transaction. A later job must not then commit by itself.
    if connection.is_autocommit() {
        return Err(Error::Failed("cannot use the queue's database: its transaction was rolled back".into()));
    }
    let savepoint = connection.savepoint()?;
    let value = job(&savepoint)?;
    savepoint.commit()?;
    Ok(value)
}

fn work(mut connection: Connection, mut jobs: mpsc::Receiver<Job>) {
    let mut batch = Vec::new();
    while jobs.blocking_recv_many(&mut batch, JOBS_QUEUED_MAX) > 0 {
        let begun = connection.execute_batch("BEGIN");
        let answers: Vec<Answer> = batch.drain(..).map(|job| job(&mut connection)).collect();
        let committed = begun.and_then(|()| connection.execute_batch("COMMIT")).map_err(Error::from);
        if !connection.is_autocommit() {
            _ = connection.execute_batch("ROLLBACK");
        }
        answers.into_iter().for_each(|answer| answer(&connection, committed.clone()));
    }
}

fn migrate(connection: &mut Connection) -> Result {
    let transaction = connection.transaction()?;
    let version: u32 = transaction.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let latest = MIGRATIONS.len() as u32;
    let missing = MIGRATIONS.get(version as usize..).ok_or_else(|| {
        Error::Invalid(format!("the queue's database has version {version}, and this offshoot reads up to {latest}"))
    })?;
    missing.iter().try_for_each(|migration| transaction.execute_batch(migration))?;
    transaction.pragma_update(None, "user_version", latest)?;
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::queue::{rows, shares};

    #[tokio::test]
    async fn the_runs_of_version_1_keep_their_order_keys_and_submissions() {
        const SUBMISSION: &str = r#"{"program":"p.flow","files":{"p.flow":"é"},"parameters":{"a":"b"},"options":{},"directory":null,"name":null}"#;
        let folder = tempfile::tempdir().unwrap();
        let old = Connection::open(folder.path().join("queue.db")).unwrap();
        old.execute_batch(MIGRATIONS[0]).unwrap();
        old.execute_batch(&format!(
            "PRAGMA user_version = 1;
            INSERT INTO runs (id, idempotency_key, digest, name, status, submitted_at, queued_at) VALUES
                ('z', NULL, '', 'ended', 'failed', 1, 1), ('y', 'key', '{}', 'first', 'queued', 2, 2),
                ('x', NULL, '', 'second', 'queued', 3, 3);
            INSERT INTO submissions VALUES ('y', '{SUBMISSION}')",
            blake3::hash(SUBMISSION.as_bytes())
        ))
        .unwrap();
        drop(old);
        let check = |db: &Connection| {
            let again = rows::submission(db, "y")?.unwrap().digest();
            let repeated = rows::repeat(db, Some(&rows::Key::of_team("any", "key")), &again)?;
            assert_eq!(repeated.unwrap().run.name, "first");
            rows::resume(db, "z", 10)?;
            Ok(Vec::from_iter(shares::claim(db, 10, |_| 10)?.into_iter().map(|row| row.run.name)))
        };
        let claimed = Database::open(&folder.path().join("queue.db")).unwrap().run(check).await.unwrap();
        assert_eq!(claimed, ["ended", "first", "second"]);
    }

    #[tokio::test]
    async fn a_failed_job_undoes_only_itself_and_a_newer_schema_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("queue.db");
        let database = Database::open(&path).unwrap();
        let add = |id: u32| {
            database.run(move |connection| {
                connection.execute("INSERT INTO expired (id) VALUES (?)", [id.to_string()])?;
                if id.is_multiple_of(2) { Ok(()) } else { Err(Error::NotFound) }
            })
        };
        let results = futures::future::join_all((0..100).map(add)).await;
        assert!(results.iter().enumerate().all(|(id, result)| result.is_ok() == id.is_multiple_of(2)));

        let other = Connection::open(&path).unwrap();
        let kept =
            other.query_row("SELECT count(*), sum(CAST(id AS INTEGER) % 2) FROM expired", [], |row| row.try_into());
        assert_eq!(kept, Ok((50, 0)));
        other.pragma_update(None, "user_version", 99).unwrap();
        assert!(Database::open(&path).err().unwrap().to_string().contains("version 99"));
    }
}
