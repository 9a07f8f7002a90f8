//! The queue's database, which is SQLite or PostgreSQL. Each operation is written once, in SQL that both take.
//!
//! An operation is a job on a connection's own thread. Jobs that write run one at a time among all replicas, so one may
//! count and then claim. Those that arrive together share one transaction, and so one sync.

mod address;
mod postgres;
mod sqlite;

pub use address::Address;
pub use postgres::News;
#[cfg(test)]
pub use sqlite::Sqlite;

use crate::{Error, Result};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::path::Path;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

/// Callers wait beyond this. It also bounds a transaction.
const JOBS_QUEUED_MAX: usize = 512;

/// The values of a statement's `?1`, `?2` and so on.
macro_rules! values {
    ($($value:expr),* $(,)?) => { &[$(serde_json::json!($value)),*] };
}
pub(super) use values;

/// What a job can do.
pub trait Db {
    fn query(&self, sql: &str, values: &[Value]) -> Result<Vec<Record>>;
    /// Unix seconds on the database's clock, which all replicas share.
    fn now(&self) -> Result<f64>;
    /// A query for the latest `?3` ended runs before `?2` that may hold this text, have one of these quoted statuses and meet
    /// the condition, which confines them to the team `?5` unless that is null. It comes with the value of its `?4`.
    /// `None` if the index of trigrams can't tell.
    fn ended_runs_with(&self, text: &str, statuses: &[String], condition: &str) -> Option<(String, Value)>;
    /// Tells every replica that a run has changed, once the transaction commits.
    fn announce(&self, id: &str) -> Result;
    /// Makes this transaction's commit wait until all that it has read is as safe as a change would be.
    fn confirm_reads(&self) -> Result {
        Ok(())
    }
}

impl dyn Db + '_ {
    pub fn execute(&self, sql: &str, values: &[Value]) -> Result {
        self.query(sql, values).map(drop)
    }

    /// Gives each row as a tuple.
    pub fn tuples<T: DeserializeOwned>(&self, sql: &str, values: &[Value]) -> Result<Vec<T>> {
        self.query(sql, values)?.into_iter().map(|record| parse(record.values.into())).collect()
    }

    /// For a statement that gives one column.
    pub fn column<T: DeserializeOwned>(&self, sql: &str, values: &[Value]) -> Result<Vec<T>> {
        Ok(self.tuples(sql, values)?.into_iter().map(|(value,)| value).collect())
    }
}

/// One row of an answer.
pub struct Record {
    pub columns: Arc<[String]>,
    pub values: Vec<Value>,
}

impl Record {
    pub fn get<T: DeserializeOwned>(&self, column: &str) -> Result<T> {
        parse(self.value(column).clone())
    }

    /// SQLite has only numbers for these.
    pub fn flag(&self, column: &str) -> bool {
        *self.value(column) == true || *self.value(column) == 1
    }

    pub fn set(&mut self, column: &str, value: impl Into<Value>) {
        let index = self.index(column);
        self.values[index] = value.into();
    }

    fn value(&self, column: &str) -> &Value {
        &self.values[self.index(column)]
    }

    fn index(&self, column: &str) -> usize {
        self.columns.iter().position(|name| name == column).expect("the statement gives this column")
    }
}

fn parse<T: DeserializeOwned>(value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(Error::cannot("read the queue's database"))
}

/// For a column that holds JSON.
pub fn from_json<T: DeserializeOwned>(text: &str) -> Result<T> {
    serde_json::from_str(text).map_err(Error::cannot("read the queue's database"))
}

/// A connection, as its thread sees it.
trait Session: Db + Send {
    fn begin(&mut self) -> Result;
    fn begin_job(&self) -> Result;
    /// Undoes the job's changes unless they are to be kept.
    fn end_job(&self, keeps: bool) -> Result;
    /// No transaction is open afterwards, even if it fails.
    fn commit(&mut self) -> Result;
    /// Removes from the database's files what has been deleted, as far as that can be done.
    fn purge(&self) {}
    /// Leaves all that is committed in the database's main file.
    fn close(&self) -> Result {
        Ok(())
    }
}

/// Does its work, and gives what tells its caller once the commit's result is known.
type Job = Box<dyn FnOnce(Result<&dyn Session>) -> Answer + Send>;
type Answer = Box<dyn FnOnce(&dyn Session, Result)>;

#[derive(Clone)]
struct Connection(mpsc::Sender<Job>);

/// With PostgreSQL, each kind of job has a connection of its own, so that none waits behind a slower kind.
pub struct Database {
    writes: Connection,
    reads: Connection,
    searches: Connection,
    heartbeats: Connection,
}

impl Database {
    pub fn sqlite(path: &Path) -> Result<Self> {
        let only = Connection::start(sqlite::Sqlite::open(path)?)?;
        Ok(Self { writes: only.clone(), reads: only.clone(), searches: only.clone(), heartbeats: only })
    }

    /// `hear` is told what any replica announces. A database without a queue gets one unless `if_empty` is an error.
    pub async fn postgres(
        address: Address,
        if_empty: Result,
        hear: impl Fn(News<'_>) + Send + Sync + 'static,
    ) -> Result<Self> {
        use postgres::{Postgres, Purpose};
        let primary = postgres::Primary::default();
        let start =
            |purpose| Connection::start(Postgres::new(address.clone(), purpose, if_empty.clone(), primary.clone()));
        let database = Self {
            writes: start(Purpose::Writes)?,
            reads: start(Purpose::Reads)?,
            searches: start(Purpose::Searches)?,
            heartbeats: start(Purpose::Heartbeats(Arc::new(hear)))?,
        };
        // The first connection for writes makes the tables.
        database.write(|_| Ok(())).await.map(|()| database)
    }

    /// Returns once the job's changes are durable. A job that fails changes nothing. If the database is
    /// [`Error::Unavailable`], the changes may have been made all the same.
    pub async fn write<T: Send + 'static>(&self, job: impl FnOnce(&dyn Db) -> Result<T> + Send + 'static) -> Result<T> {
        self.writes.run(job).await
    }

    /// Each statement sees what was committed before it.
    pub async fn read<T: Send + 'static>(&self, job: impl FnOnce(&dyn Db) -> Result<T> + Send + 'static) -> Result<T> {
        self.reads.run(job).await
    }

    /// The same for a job that may look at many rows.
    pub async fn search<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.searches.run(job).await
    }

    /// It waits for no other replica's writes, so each statement must make sense alone.
    pub async fn heartbeat<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.heartbeats.run(job).await
    }

    /// No later write is carried out, or answered.
    pub async fn close(&self) -> Result {
        let (sender, reply) = oneshot::channel();
        let close = |session: &dyn Session, _| {
            _ = sender.send(session.close());
            loop {
                std::thread::park();
            }
        };
        _ = self.writes.0.send(Box::new(|_| Box::new(close))).await;
        reply.await.map_err(Error::cannot("reach the queue's database"))?
    }

    /// Call it once a secret has been deleted.
    pub async fn purge(&self) {
        _ = self.writes.0.send(Box::new(|_| Box::new(|session, _| session.purge()))).await;
    }
}

impl Connection {
    fn start(session: impl Session + 'static) -> Result<Self> {
        let (sender, jobs) = mpsc::channel(JOBS_QUEUED_MAX);
        let thread = std::thread::Builder::new().name("database".into());
        thread.spawn(move || work(session, jobs)).map_err(Error::cannot("start a thread"))?;
        Ok(Self(sender))
    }

    async fn run<T: Send + 'static>(&self, job: impl FnOnce(&dyn Db) -> Result<T> + Send + 'static) -> Result<T> {
        let (sender, reply) = oneshot::channel();
        let job: Job = Box::new(move |session| {
            let result = session.and_then(|session| {
                session.begin_job()?;
                let result = job(session);
                let ended = session.end_job(result.is_ok());
                result.and_then(|value| ended.map(|()| value))
            });
            Box::new(move |_, committed| _ = sender.send(committed.and(result)))
        });
        _ = self.0.send(job).await;
        reply.await.map_err(Error::cannot("reach the queue's database"))?
    }
}

fn work(mut session: impl Session, mut jobs: mpsc::Receiver<Job>) {
    let mut batch = Vec::new();
    while jobs.blocking_recv_many(&mut batch, JOBS_QUEUED_MAX) > 0 {
        let begun = session.begin();
        let answers = Vec::from_iter(batch.drain(..).map(|job| job(begun.clone().map(|()| &session as _))));
        let committed = begun.and_then(|()| session.commit());
        answers.into_iter().for_each(|answer| answer(&session, committed.clone()));
    }
}
