//! The database of a service that has no replicas: a file in its data folder.

use super::{Db, Record, Session};
use crate::{Error, Result};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};
use serde_json::Value;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Each takes the schema to the next version.
const MIGRATIONS: [&str; 7] = [
    include_str!("schema/1.sql"),
    include_str!("schema/2.sql"),
    include_str!("schema/3.sql"),
    include_str!("schema/4.sql"),
    include_str!("schema/5.sql"),
    concat!(include_str!("schema/6.sql"), include_str!("schema/run-counts.sql")),
    include_str!("schema/7.sql"),
];
const STATEMENTS_CACHED_MAX: usize = 96;
const TRIGRAMS_MAX: usize = 64;
/// The write-ahead log is kept this long, so that runs can end and expire on a full disk. It holds what gathers between
/// checkpoints, and the removal of the largest submission.
const LOG_BYTES: u64 = 6 << 20;
const CHECKPOINT_PAGES: u32 = 256;

pub struct Sqlite {
    connection: Connection,
    log: PathBuf,
}

impl Sqlite {
    pub fn open(path: &Path) -> Result<Self> {
        make_private(path).map_err(Error::cannot(format!("make `{}` private", path.display())))?;
        let mut connection = Connection::open(path)?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON")?;
        // Secrets that are removed must not stay in free pages.
        connection.execute_batch("PRAGMA secure_delete = ON")?;
        // A large job would otherwise need a temporary file, which a full disk refuses.
        connection.execute_batch("PRAGMA temp_store = MEMORY")?;
        connection.set_prepared_statement_cache_capacity(STATEMENTS_CACHED_MAX);
        connection.pragma_update(None, "wal_autocheckpoint", CHECKPOINT_PAGES)?;
        migrate(&mut connection)?;
        let log = path.with_extension("db-wal");
        reserve_room(&log);
        Ok(Self { connection, log })
    }

    #[cfg(test)]
    pub fn in_memory() -> Self {
        let mut connection = Connection::open_in_memory().unwrap();
        connection.set_prepared_statement_cache_capacity(STATEMENTS_CACHED_MAX);
        migrate(&mut connection).unwrap();
        Self { connection, log: PathBuf::new() }
    }
}

impl Db for Sqlite {
    fn query(&self, sql: &str, values: &[Value]) -> Result<Vec<Record>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        let columns = Arc::<[String]>::from_iter(statement.column_names().map(String::from));
        let records = statement.query_map(params_from_iter(values.iter().map(bind)), |row| {
            let values = (0..columns.len()).map(|index| row.get_ref(index).map(read)).collect::<Result<_, _>>()?;
            Ok(Record { columns: columns.clone(), values })
        })?;
        Ok(records.collect::<Result<_, _>>()?)
    }

    fn now(&self) -> Result<f64> {
        Ok(crate::now())
    }

    fn ended_runs_with(&self, text: &str, statuses: &[String], condition: &str) -> Option<(String, Value)> {
        let sql = format!(
            "SELECT runs.* FROM run_trigrams CROSS JOIN runs ON number = run_trigrams.rowid
            WHERE run_trigrams MATCH ?4 AND run_trigrams.rowid < ?2 AND status || '' IN ({}) AND {condition}
            ORDER BY run_trigrams.rowid DESC LIMIT ?3",
            statuses.join(", ")
        );
        let characters = Vec::from_iter(text.chars());
        let quoted = |trigram: &[char]| format!("\"{}\"", String::from_iter(trigram).replace('"', "\"\""));
        // Those that overlap would cost more than they rule out.
        let trigrams = characters.chunks_exact(3).chain(characters.rchunks_exact(3).take(1));
        let trigrams = Vec::from_iter(trigrams.filter(|it| !it.contains(&'\0')).take(TRIGRAMS_MAX).map(quoted));
        (!trigrams.is_empty()).then(|| (sql, trigrams.join(" ").into()))
    }

    fn announce(&self, _: &str) -> Result {
        Ok(())
    }
}

impl Session for Sqlite {
    fn begin(&mut self) -> Result {
        Ok(self.connection.execute_batch("BEGIN")?)
    }

    fn begin_job(&self) -> Result {
        // Some failures, such as a full disk, end the whole transaction. A later job must not then commit by itself.
        if self.connection.is_autocommit() {
            return Err(Error::Failed("cannot use the queue's database: its transaction was rolled back".into()));
        }
        Ok(self.connection.execute_batch("SAVEPOINT job")?)
    }

    fn end_job(&self, keeps: bool) -> Result {
        Ok(self.connection.execute_batch(if keeps { "RELEASE job" } else { "ROLLBACK TO job; RELEASE job" })?)
    }

    fn commit(&mut self) -> Result {
        let committed = self.connection.execute_batch("COMMIT");
        if !self.connection.is_autocommit() {
            _ = self.connection.execute_batch("ROLLBACK");
        }
        Ok(committed?)
    }

    fn close(&self) -> Result {
        match self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))? {
            false => Ok(()),
            true => Err(Error::Failed(format!(
                "another program is using the queue's database, so a part of it is still in `{}`",
                self.log.display()
            ))),
        }
    }

    fn purge(&self) {
        _ = self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
        reserve_room(&self.log);
    }
}

fn bind(value: &Value) -> ValueRef<'_> {
    match value {
        Value::Null => ValueRef::Null,
        Value::Bool(flag) => ValueRef::Integer((*flag).into()),
        Value::Number(number) => {
            number.as_i64().map_or(ValueRef::Real(number.as_f64().unwrap_or_default()), ValueRef::Integer)
        }
        Value::String(text) => text.as_str().into(),
        Value::Array(_) | Value::Object(_) => unreachable!("JSON is stored as text"),
    }
}

fn read(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => number.into(),
        ValueRef::Real(number) => number.into(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => String::from_utf8_lossy(bytes).into(),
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
