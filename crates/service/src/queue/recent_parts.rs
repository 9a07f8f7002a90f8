//! Which parts of uploads a team has lately asked about. They are kept, so that its next upload needn't send them.

use super::database::{Db, values};
use crate::Result;
use serde_json::Value;
use std::time::Duration;

/// It spans the gap between nightly runs.
const REUSED_FOR: Duration = Duration::from_hours(30);
/// By more than a sweep takes, so that none removes a part which a client has just been told is there.
const KEPT_FOR: Duration = Duration::from_hours(36);

/// Notes a use of each, and gives those that have had one lately. There is at least one name, and none is there twice.
pub fn renew(db: &dyn Db, names: &[String]) -> Result<Vec<String>> {
    let list = |item: fn(usize) -> String| Vec::from_iter((2..names.len() + 2).map(item)).join(", ");
    let with = |time: f64| Vec::from_iter([time.into()].into_iter().chain(names.iter().cloned().map(Value::from)));
    let (now, places, rows) = (db.now()?, list(|place| format!("?{place}")), list(|place| format!("(?{place}, ?1)")));
    let sql = format!("SELECT name FROM recent_parts WHERE used_at > ?1 AND name IN ({places})");
    let recent = db.column(&sql, &with(now - REUSED_FOR.as_secs_f64()))?;
    let sql = format!("INSERT INTO recent_parts VALUES {rows} ON CONFLICT (name) DO UPDATE SET used_at = ?1");
    db.execute(&sql, &with(now)).map(|()| recent)
}

pub fn forget_old(db: &dyn Db) -> Result {
    db.execute("DELETE FROM recent_parts WHERE used_at < ?1", values![db.now()? - KEPT_FOR.as_secs_f64()])
}

pub fn all(db: &dyn Db) -> Result<Vec<String>> {
    db.column("SELECT name FROM recent_parts", &[])
}
