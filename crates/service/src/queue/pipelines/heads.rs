//! The table of [heads](Head). None is ever removed, so a ref that is away for a while starts nothing.

use super::boards;
use crate::Result;
use crate::model::{Run, RunStatus};
use crate::queue::database::{Db, from_json, values};
use offshoot_core::Status;
use offshoot_pipelines::{BEGUN, Head, Heads, Kind, Move, Trigger};
use serde_json::json;

pub fn get(db: &dyn Db, key: &str, name: &str) -> Result<Option<Head>> {
    let json = db.column::<String>("SELECT json FROM heads WHERE pipeline = ?1 AND name = ?2", values![key, name])?;
    json.first().map(|json| from_json(json)).transpose()
}

/// Those of these names, or else all.
pub fn read(db: &dyn Db, key: &str, names: Option<Vec<String>>) -> Result<Heads> {
    let Some(names) = names else {
        let all = db.tuples::<(String, String)>("SELECT name, json FROM heads WHERE pipeline = ?1", values![key])?;
        return all.into_iter().map(|(name, json)| Ok((name, from_json(&json)?))).collect();
    };
    names.into_iter().filter_map(|name| get(db, key, &name).map(|it| Some((name, it?))).transpose()).collect()
}

/// Under this key, or one that the pipeline had with another repository.
pub fn has_any(db: &dyn Db, pipeline: &str, key: &str) -> Result<bool> {
    let sql = "SELECT name FROM heads WHERE pipeline > ?1 AND pipeline < ?2 AND length(pipeline) = length(?3) LIMIT 1";
    Ok(!db.query(sql, values![format!("{pipeline}-"), format!("{pipeline}."), key])?.is_empty())
}

fn put(db: &dyn Db, key: &str, name: &str, head: &Head) -> Result {
    let sql = "INSERT INTO heads VALUES (?1, ?2, ?3) ON CONFLICT (pipeline, name) DO UPDATE SET json = ?3";
    db.execute(sql, values![key, name, json!(head).to_string()])
}

/// Says whether it still counted.
pub fn make(db: &dyn Db, pipeline: &str, key: &str, change: &Move) -> Result<bool> {
    for (name, head) in change.conditions() {
        if get(db, key, name)? != *head {
            return Ok(false);
        }
    }
    put(db, key, &change.name, &change.to)?;
    let mut of_pulls = change.from.iter().chain([&change.to]).filter(|head| head.target.is_some());
    of_pulls.try_for_each(|head| boards::review_pulls(db, pipeline, &head.commit)).map(|()| true)
}

/// Call it before a rerun is accepted. Its ending does so again, since a push that went before it may have succeeded.
pub fn note_rerun(db: &dyn Db, trigger: &Trigger) -> Result {
    let head = get(db, &trigger.pipeline_key(), &trigger.ref_name)?;
    let Some(mut head) = head.filter(|_| matches!(trigger.kind, Kind::Push | Kind::Schedule)) else { return Ok(()) };
    head.note_rerun(&trigger.commit);
    put(db, &trigger.pipeline_key(), &trigger.ref_name, &head)
}

/// It belongs in the transaction that ends the run.
pub fn note_ending(db: &dyn Db, run: &Run) -> Result {
    run.trigger.iter().filter(|_| run.rerun_of.is_some()).try_for_each(|trigger| note_rerun(db, trigger))?;
    let has_succeeded = run.status == RunStatus::Ended(Status::Succeeded);
    let Some(trigger) = run.trigger.as_ref().filter(|it| has_succeeded && it.kind == Kind::Push) else { return Ok(()) };
    let Some(mut head) = get(db, &trigger.pipeline_key(), &trigger.ref_name)? else { return Ok(()) };
    head.note_success(&trigger.commit);
    put(db, &trigger.pipeline_key(), &trigger.ref_name, &head)
}

/// For a queue that is a copy, whose original may have built anything since. Each pipeline and schedule begins anew.
pub fn forget_heads(db: &dyn Db) -> Result {
    let sql = "DELETE FROM heads WHERE name = ?1 OR name LIKE 'schedule %' AND name NOT LIKE 'schedule refs/%'";
    db.execute(sql, values![BEGUN])
}
