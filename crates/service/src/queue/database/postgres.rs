//! One connection to the database that replicas share. It is made again whenever it has broken.

use super::{Address, Db, Record, Session};
use crate::{Error, Result};
use bytes::BytesMut;
use serde_json::Value;
use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio_postgres::error::{DbError, Severity, SqlState};
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{AsyncMessage, Client, Connection, NoTls, Row, Socket, Statement};

/// Each takes the schema to the next version. One that only adds columns with defaults, tables or indexes should put
/// `oldest_version` in `settings`: replicas whose last version is at least that can then still start.
const MIGRATIONS: [&str; 4] = [
    include_str!("schema/postgres-1.sql"),
    include_str!("schema/postgres-2.sql"),
    concat!(include_str!("schema/postgres-3.sql"), include_str!("schema/postgres-run-counts.sql")),
    include_str!("schema/postgres-4.sql"),
];
/// The lock makes writers take turns, as in SQLite. Its number is `offshoot` in ASCII.
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock(8027216031693893492)";
/// A replica that stands still or is cut off while it has that lock loses it after the timeout. A commit that the
/// server wouldn't wait for is no commit.
const SESSION: &str = "SET search_path = offshoot; SET idle_in_transaction_session_timeout = '3s'; SET jit = off;
    SELECT set_config('synchronous_commit', 'on', FALSE) WHERE current_setting('synchronous_commit') = 'off'";
/// That timeout doesn't run in the middle of a statement, so a writer that has given up waiting ends such a holder.
const END_SILENT_HOLDER: &str = "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE locktype = 'advisory' AND granted AND (classid::BIGINT << 32 | objid::BIGINT) = 8027216031693893492
    AND datname = current_database() AND usename = current_user AND wait_event IN ('ClientRead', 'ClientWrite')
    AND state_change < clock_timestamp() - INTERVAL '3s'";
/// Tells one start of a server from any other.
const SERVER: &str = "SELECT concat(date_part('epoch', pg_postmaster_start_time()), ' ', current_setting('port'))";
/// The server's time, unless a dump is only partly restored. That makes the keys after all rows, and foreign keys last.
const TIME_IF_WHOLE: &str = "SELECT date_part('epoch', clock_timestamp()) FROM pg_constraint
    WHERE connamespace = to_regnamespace('offshoot') AND conname IN ('belongings_id_fkey', 'submissions_id_fkey',
        'runs_pkey', 'expired_pkey', 'notices_pkey', 'recent_parts_pkey', 'replicas_pkey', 'settings_pkey')
    HAVING count(*) = 8";
/// An id from a request may be anything. One of letters and digits, up to this length, is safe in a script.
const PLAIN_ID_BYTES_MAX: usize = 64;
const NOT_WHOLE: &str = "it has lost its tables or their keys. Restore its backup, or wait until that is done";
const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
/// A search can fetch this many runs in a few milliseconds.
const FEW_MATCHES_MAX: u32 = if cfg!(test) { 5 } else { 500 };

/// What a replica hears from the database.
pub enum News<'a> {
    /// The id of a run.
    Changed(&'a str),
    /// Anything may have changed unheard.
    Connected,
}

type Hear = Arc<dyn Fn(News<'_>) + Send + Sync>;

/// The server that the latest of a replica's connections found to take writes.
pub type Primary = Arc<parking_lot::Mutex<Sighting>>;

#[derive(Clone, Default, PartialEq)]
pub struct Sighting {
    server: String,
    /// How often any connection has found the tables not whole. The heartbeat's may miss all of a quick restore.
    breaks: u64,
}

#[derive(Clone)]
pub enum Purpose {
    Writes,
    Reads,
    Searches,
    /// This one also listens, since it is the first to find out that it has broken.
    Heartbeats(Hear),
}

impl Purpose {
    /// A connection that gives no answer in this time is given up.
    fn patience(&self) -> Duration {
        Duration::from_secs(match self {
            Self::Heartbeats(_) => 3,
            Self::Writes | Self::Reads => 10,
            Self::Searches => 30,
        })
    }
}

pub struct Postgres {
    address: Address,
    purpose: Purpose,
    runtime: Handle,
    /// Its own. One that no longer takes writes goes on answering reads, with old rows.
    sighting: Sighting,
    primary: Primary,
    /// Whether a database without a queue is to get one.
    if_empty: Result,
    /// Or why there is none.
    link: RefCell<Result<Link>>,
    /// The server's time once this transaction had the lock, and when that was heard.
    began: Cell<Option<(f64, Instant)>>,
}

struct Link {
    client: Client,
    statements: HashMap<String, Statement>,
    /// A script that goes ahead of the next statement. Each round trip of a writer holds up all others.
    deferred: String,
    driver: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

/// Why no connection was made, with any option that could help.
fn with_advice(error: &tokio_postgres::Error) -> String {
    // The library shows an error's kind only as its text. A handshake that has begun fails with an error of I/O.
    let lacks_tls = error.to_string().contains("TLS")
        && std::error::Error::source(error).is_some_and(|cause| !cause.is::<std::io::Error>());
    let advice = match offshoot_trust::Untrusted::behind(error) {
        Some(untrusted) if untrusted.lacks_authorities => {
            ". Add sslrootcert=FILE to the URL for the certificates to trust"
        }
        None if lacks_tls => ". Add sslmode=disable to the URL on a network that you trust",
        _ => "",
    };
    cause(error) + advice
}

impl Postgres {
    /// Call it within the runtime. It connects at its first use.
    pub fn new(address: Address, purpose: Purpose, if_empty: Result, primary: Primary) -> Self {
        let link = Err(unavailable("it isn't connected")).into();
        Self {
            address,
            purpose,
            if_empty,
            sighting: Sighting::default(),
            primary,
            runtime: Handle::current(),
            link,
            began: Cell::default(),
        }
    }

    fn connect(&mut self) -> Result {
        let Address { config, tls } = &self.address;
        let connect = async {
            Ok(match tls {
                Some(tls) => self.drive(config.connect(tls.clone()).await?),
                None => self.drive(config.connect(NoTls).await?),
            })
        };
        let link = self.within(CONNECT_TIME_MAX, connect)?.map_err(|error| unavailable(&with_advice(&error)))?;
        self.link = Ok(link).into();
        let breaks = self.primary.lock().breaks;
        let server = self.set_up().and_then(|()| (self as &dyn Db).column(SERVER, &[]));
        let server = server.inspect_err(|error| self.link = Err(error.clone()).into())?.remove(0);
        self.primary.lock().server.clone_from(&server);
        self.sighting = Sighting { server, breaks };
        // New tables would clash with those of a backup that is about to be restored.
        self.if_empty = Err(unavailable("it has lost its tables. Restore its backup"));
        Ok(())
    }

    fn set_up(&self) -> Result {
        self.script(&format!("SET statement_timeout = {}; {SESSION}", self.purpose.patience().as_millis()))?;
        if !matches!(self.purpose, Purpose::Writes) {
            self.time_if_whole()?;
        }
        match &self.purpose {
            Purpose::Writes => self.script(END_SILENT_HOLDER).and_then(|()| self.migrate()),
            Purpose::Heartbeats(hear) => self.script("LISTEN offshoot").map(|()| hear(News::Connected)),
            // The best plan depends on what is looked for.
            Purpose::Searches => {
                self.script("SET plan_cache_mode = force_custom_plan; SET work_mem = '32MB'; SET enable_seqscan = off")
            }
            Purpose::Reads => Ok(()),
        }
    }

    fn time_if_whole(&self) -> Result<f64> {
        (self as &dyn Db).column(TIME_IF_WHOLE, &[])?.pop().ok_or_else(|| {
            // So the other connections are made anew too.
            self.primary.lock().breaks += 1;
            unavailable(NOT_WHOLE)
        })
    }

    fn drive<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        &self,
        (client, mut connection): (Client, Connection<Socket, S>),
    ) -> Link {
        let purpose = self.purpose.clone();
        let driver = tokio::spawn(async move {
            while let Some(Ok(message)) = std::future::poll_fn(|context| connection.poll_message(context)).await {
                match (message, &purpose) {
                    (AsyncMessage::Notification(note), Purpose::Heartbeats(hear)) => {
                        hear(News::Changed(note.payload()))
                    }
                    // The server has stopped waiting for its standby, and is about to call the commit a success.
                    (AsyncMessage::Notice(warning), _) if is_of_lacking_standby(&warning) => break,
                    _ => {}
                }
            }
        });
        Link { client, statements: HashMap::new(), deferred: String::new(), driver: driver.abort_handle() }
    }

    fn migrate(&self) -> Result {
        let db: &dyn Db = self;
        self.script(BEGIN)?;
        if db
            .column::<String>("SELECT current_setting('server_encoding')", &[])?
            .iter()
            .any(|it| !["UTF8", "SQL_ASCII"].contains(&&**it))
        {
            return Err(Error::Invalid(
                "the queue's database can't hold all text: make it with ENCODING 'UTF8'".into(),
            ));
        }
        let has_settings = "SELECT TRUE FROM pg_tables WHERE schemaname = 'offshoot' AND tablename = 'settings'";
        if db.query(has_settings, &[])?.is_empty() || db.query("SELECT TRUE FROM settings LIMIT 1", &[])?.is_empty() {
            self.if_empty.clone()?;
        } else if db.query("SELECT TRUE WHERE to_regclass('settings_pkey') IS NOT NULL", &[])?.is_empty() {
            return Err(unavailable(NOT_WHOLE));
        }
        // A user who is given the schema needn't have the right to make one.
        if db.query("SELECT TRUE FROM pg_namespace WHERE nspname = 'offshoot'", &[])?.is_empty() {
            self.script("CREATE SCHEMA offshoot")?;
        }
        self.script("CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value TEXT NOT NULL)")?;
        self.script("INSERT INTO settings VALUES ('version', '0') ON CONFLICT DO NOTHING")?;
        let version = db.column::<usize>("SELECT value::BIGINT FROM settings WHERE name = 'version'", &[])?[0];
        let latest = MIGRATIONS.len();
        let oldest = db.column::<usize>("SELECT value::BIGINT FROM settings WHERE name = 'oldest_version'", &[])?;
        if version > latest && oldest.first().is_some_and(|oldest| *oldest <= latest) {
            return self.script("COMMIT");
        }
        let missing = MIGRATIONS.get(version..).ok_or_else(|| {
            Error::Invalid(format!(
                "the queue's database has version {version}, and this offshoot reads up to {latest}"
            ))
        })?;
        missing.iter().try_for_each(|migration| self.script(migration))?;
        self.script(&format!("UPDATE settings SET value = '{latest}' WHERE name = 'version'; COMMIT"))
    }

    /// A failure ends the connection, so that nothing is taken for committed in a transaction that has failed.
    fn script(&self, sql: &str) -> Result {
        let done = self.call(async |link| link.client.batch_execute(&(std::mem::take(&mut link.deferred) + sql)).await);
        done.inspect_err(|error| *self.link.borrow_mut() = Err(error.clone()))
    }

    fn script_if_writing(&self, sql: &str) -> Result {
        if matches!(self.purpose, Purpose::Writes) { self.script(sql) } else { Ok(()) }
    }

    fn defer_if_writing(&self, sql: &str) -> Result {
        if matches!(self.purpose, Purpose::Writes) {
            self.link.borrow_mut().as_mut().map_err(|error| error.clone())?.deferred.extend([sql, "; "]);
        }
        Ok(())
    }

    fn call<T>(&self, call: impl AsyncFnOnce(&mut Link) -> Result<T, tokio_postgres::Error>) -> Result<T> {
        let mut link = self.link.borrow_mut();
        let loss = match self.within(self.purpose.patience(), call(link.as_mut().map_err(|error| error.clone())?)) {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) if error.code().is_some_and(is_the_statements_own) => {
                return Err(Error::cannot("use the queue's database")(cause(&error)));
            }
            Ok(Err(error)) => unavailable(&cause(&error)),
            Err(silence) => silence,
        };
        *link = Err(loss.clone());
        Err(loss)
    }

    fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Result<T> {
        let answer = self.runtime.block_on(async { tokio::time::timeout(patience, work).await });
        answer.map_err(|_| unavailable(&format!("there was no answer in {patience:?}")))
    }
}

impl Db for Postgres {
    fn query(&self, sql: &str, values: &[Value]) -> Result<Vec<Record>> {
        let mut is_out_of_step = false;
        let answer = self.call(async |Link { client, statements, deferred, .. }| {
            let script = std::mem::take(deferred);
            let ahead = async { if script.is_empty() { Ok(()) } else { client.batch_execute(&script).await } };
            // Requests are sent in the order in which they are first polled.
            let (ahead, answer) = tokio::join!(biased; ahead, query(client, statements, sql, values));
            is_out_of_step = ahead.is_err();
            ahead.and(answer)
        });
        if let (Err(error), true) = (&answer, is_out_of_step) {
            *self.link.borrow_mut() = Err(error.clone());
        }
        answer
    }

    fn now(&self) -> Result<f64> {
        if let Some((time, heard)) = self.began.get() {
            return Ok(((time + heard.elapsed().as_secs_f64()) * 1e6).round() / 1e6);
        }
        Ok((self as &dyn Db).column("SELECT date_part('epoch', clock_timestamp())", &[])?[0])
    }

    fn ended_runs_with(&self, text: &str, statuses: &[String], condition: &str) -> Option<(String, Value)> {
        // In the collation of the runs' text, `lower` changes only ASCII.
        let may_match = r#"finished_at IS NOT NULL AND as_one_word(run_text(name, id, owner, team, group_name, message))
            LIKE '%' || as_one_word(CAST(?4 AS TEXT) COLLATE "C") || '%'"#;
        let (statuses, labels) = (statuses.join(", "), statuses.join(" || block, "));
        // A few matches are found in one pass, and many by blocks. The sums keep the server from reading all runs in order.
        let sql = format!(
            "WITH some_runs AS MATERIALIZED (SELECT * FROM runs WHERE {may_match} LIMIT {FEW_MATCHES_MAX} + 1)
            (SELECT * FROM some_runs WHERE (SELECT count(*) FROM some_runs) <= {FEW_MATCHES_MAX}
                AND number < ?2 AND status IN ({statuses}) AND {condition} ORDER BY number DESC LIMIT ?3)
            UNION ALL (SELECT found.* FROM generate_series(run_block(?2), (SELECT run_block(min(number)) FROM runs), -1)
                    WITH ORDINALITY AS blocks (block, age),
                LATERAL (SELECT * FROM runs WHERE {may_match} AND number + 0 < ?2 AND {condition}
                    AND run_labels(number, status, team) && ARRAY[{labels} || block]
                    AND (CAST(?5 AS TEXT) IS NULL OR run_labels(number, status, team) @> ARRAY[' ' || ?5])
                    ORDER BY number + 0 DESC LIMIT ?3) AS found
                WHERE (SELECT count(*) FROM some_runs) > {FEW_MATCHES_MAX} ORDER BY age LIMIT ?3)"
        );
        let is_indexed = |it: char| it.is_alphanumeric() || it.is_ascii_punctuation() || it == ' ';
        text.split(|it| !is_indexed(it)).any(|word| word.chars().count() >= 3).then(|| (sql, text.into()))
    }

    fn confirm_reads(&self) -> Result {
        // Only a commit that has changed something waits for a standby.
        self.defer_if_writing("UPDATE settings SET value = value WHERE name = 'version'")
    }

    fn announce(&self, id: &str) -> Result {
        let is_plain = id.len() <= PLAIN_ID_BYTES_MAX && id.bytes().all(|byte| byte.is_ascii_alphanumeric());
        if is_plain && matches!(self.purpose, Purpose::Writes) {
            return self.defer_if_writing(&format!("NOTIFY offshoot, '{id}'"));
        }
        self.query("SELECT TRUE FROM pg_notify('offshoot', ?1)", &[id.into()]).map(drop)
    }
}

impl Session for Postgres {
    fn begin(&mut self) -> Result {
        if self.sighting != *self.primary.lock()
            || !self.link.get_mut().as_ref().is_ok_and(|link| !link.client.is_closed())
        {
            self.connect()?;
        }
        // Reads are too many for a further round trip, so they rely on the heartbeat's check.
        if !matches!(self.purpose, Purpose::Reads) {
            self.defer_if_writing(BEGIN)?;
            let time = self.time_if_whole().inspect_err(|error| self.link = Err(error.clone()).into())?;
            self.began.set(matches!(self.purpose, Purpose::Writes).then(|| (time, Instant::now())));
        }
        Ok(())
    }

    fn begin_job(&self) -> Result {
        self.defer_if_writing("SAVEPOINT job")
    }

    fn end_job(&self, keeps: bool) -> Result {
        if keeps {
            self.defer_if_writing("RELEASE job")
        } else {
            self.script_if_writing("ROLLBACK TO job; RELEASE job")
        }
    }

    fn commit(&mut self) -> Result {
        self.script_if_writing("COMMIT")
    }
}

async fn query(
    client: &Client,
    statements: &mut HashMap<String, Statement>,
    sql: &str,
    values: &[Value],
) -> Result<Vec<Record>, tokio_postgres::Error> {
    if !statements.contains_key(sql) {
        statements.insert(sql.into(), client.prepare(&sql.replace('?', "$")).await?);
    }
    let (statement, values) = (&statements[sql], Vec::from_iter(values.iter().map(Bound)));
    let columns = Arc::<[String]>::from_iter(statement.columns().iter().map(|column| column.name().into()));
    let rows = client.query(statement, &Vec::from_iter(values.iter().map(|value| value as _))).await?;
    let values = |row: &Row| (0..row.len()).map(|index| read(row, index)).collect::<Result<_, _>>();
    rows.iter().map(|row| Ok(Record { columns: columns.clone(), values: values(row)? })).collect()
}

pub fn cause(error: &tokio_postgres::Error) -> String {
    // The server's details may repeat a statement's values.
    let source = || std::error::Error::source(error).map_or_else(|| error.to_string(), ToString::to_string);
    error.as_db_error().map_or_else(source, |error| error.message().into())
}

/// Its words depend on the server's language, and it has no code of its own.
fn is_of_lacking_standby(notice: &DbError) -> bool {
    notice.parsed_severity() == Some(Severity::Warning) && notice.file().is_some_and(|file| file.ends_with("syncrep.c"))
}

fn unavailable(why: &str) -> Error {
    Error::Unavailable(format!("cannot reach the queue's database: {why}"))
}

/// Otherwise the server is shutting down, is no longer the primary, or has run out of patience.
fn is_the_statements_own(state: &SqlState) -> bool {
    // `0A` is for a prepared statement whose table a later release has added to. A new connection prepares it again.
    !["08", "0A", "25", "57"].iter().any(|class| state.code().starts_with(class))
}

/// It takes the type that the server expects.
#[derive(Debug)]
struct Bound<'a>(&'a Value);

impl ToSql for Bound<'_> {
    fn to_sql(&self, ty: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn std::error::Error + Send + Sync>> {
        match (self.0, ty) {
            (Value::Null, _) => Ok(IsNull::Yes),
            // Text can't hold a zero byte there, and a run whose message has one must still end.
            (Value::String(text), _) => text.replace('\0', "\u{fffd}").to_sql_checked(ty, out),
            (flag, &Type::BOOL) => (*flag == true || *flag == 1).to_sql(ty, out),
            (number, &Type::FLOAT8) => number.as_f64().ok_or("expected a number")?.to_sql(ty, out),
            (number, _) => number.as_i64().ok_or("expected an integer")?.to_sql_checked(ty, out),
        }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

fn read(row: &Row, index: usize) -> Result<Value, tokio_postgres::Error> {
    Ok(match *row.columns()[index].type_() {
        Type::BOOL => row.try_get::<_, Option<bool>>(index)?.into(),
        Type::INT8 => row.try_get::<_, Option<i64>>(index)?.into(),
        Type::FLOAT8 => row.try_get::<_, Option<f64>>(index)?.into(),
        _ => row.try_get::<_, Option<String>>(index)?.into(),
    })
}
