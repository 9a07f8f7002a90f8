//! What each pipeline last saw of each ref. None is ever removed, so a ref that is away for a while starts nothing.

use crate::queue::database::{Db, from_json, values};
use crate::{Error, Result};
use offshoot_pipelines::Head;
use serde_json::json;
use std::collections::BTreeMap;

/// A pipeline has this head once it has noted the refs that were there before it.
const BEGUN: &str = "";

/// It counts only if the head is still as it was *before the repository was asked*. So no replica with an old view can
/// start a run after one with a newer view has.
#[derive(Clone)]
pub struct Move {
    pub pipeline: String,
    pub name: String,
    pub from: Option<Head>,
    pub to: Head,
}

impl Move {
    pub fn make(&self, db: &dyn Db) -> Result {
        if get(db, &self.pipeline, &self.name)? != self.from {
            return Err(Error::Conflict("another replica has seen to it".into()));
        }
        let sql = "INSERT INTO heads VALUES (?1, ?2, ?3) ON CONFLICT (pipeline, name) DO UPDATE SET json = ?3";
        db.execute(sql, values![self.pipeline, self.name, json!(self.to).to_string()])
    }
}

pub fn get(db: &dyn Db, pipeline: &str, name: &str) -> Result<Option<Head>> {
    let json =
        db.column::<String>("SELECT json FROM heads WHERE pipeline = ?1 AND name = ?2", values![pipeline, name])?;
    json.first().map(|json| from_json(json)).transpose()
}

/// By ref. `None` if the pipeline hasn't begun.
pub fn commits(db: &dyn Db, pipeline: &str) -> Result<Option<BTreeMap<String, String>>> {
    let heads = db.tuples::<(String, String)>("SELECT name, json FROM heads WHERE pipeline = ?1", values![pipeline])?;
    let commits = heads.into_iter().map(|(name, json)| Ok((name, from_json::<Head>(&json)?.commit)));
    Ok(Some(commits.collect::<Result<BTreeMap<_, _>>>()?).filter(|commits| commits.contains_key(BEGUN)))
}

/// Notes commits that start no run.
pub fn note(db: &dyn Db, pipeline: &str, commits: Vec<(String, String)>) -> Result {
    commits.into_iter().try_for_each(|(name, commit)| {
        let from = get(db, pipeline, &name)?;
        let to = Head { count: from.as_ref().map_or(0, |head| head.count + 1), commit, run: None };
        let is_known = from.as_ref().is_some_and(|head| head.commit == to.commit);
        if is_known { Ok(()) } else { Move { pipeline: pipeline.into(), name, from, to }.make(db) }
    })
}

/// So a new pipeline neither deploys a branch unasked, nor publishes every old tag.
pub fn begin(db: &dyn Db, pipeline: &str, commits: BTreeMap<String, String>) -> Result {
    if get(db, pipeline, BEGUN)?.is_some() {
        return Ok(());
    }
    commits.into_iter().chain([(BEGUN.into(), String::new())]).try_for_each(|(name, commit)| {
        let json = json!(Head { commit, ..Head::default() }).to_string();
        db.execute("INSERT INTO heads VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING", values![pipeline, name, json])
    })
}

/// For a queue that is a copy, whose original may have built anything since.
pub fn forget_heads(db: &dyn Db) -> Result {
    db.execute("DELETE FROM heads", &[])
}
