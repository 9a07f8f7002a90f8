//! Runs, keys, groups, the cache and grants all go by a team's name. So a name stays with its first bearer, for good.

use super::Queue;
use super::database::{Database, Db, from_json, values};
use super::opening::{set, setting};
use crate::Result;
use crate::tokens::Known;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SETTING: &str = "team names";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bearer {
    Team,
    LoneToken,
}

pub type Bearers = BTreeMap<String, Bearer>;

/// All that name teams.
#[derive(Clone)]
pub struct Claimants {
    /// Tokens and users.
    pub writers: Known,
    pub teams_of_pipelines: Vec<String>,
}

impl Queue {
    /// It needs the database only for what isn't `known`.
    pub async fn claim_names(&self, claimants: Claimants, known: &Bearers) -> Result<Bearers> {
        if with_claims(known.clone(), &claimants) == *known {
            return Ok(known.clone());
        }
        self.database.write(move |db| claim(db, claimants)).await
    }

    pub(super) async fn take_names_from(&self, earlier: &Database) -> Result {
        let moved = earlier.read(read).await?;
        self.database.write(move |db| update(db, |bearers| moved.into_iter().chain(bearers).collect()).map(drop)).await
    }
}

fn claim(db: &dyn Db, mut claimants: Claimants) -> Result<Bearers> {
    let known = read(db)?;
    // The pipelines of 0.5.0 claimed no names, and may have left the file since.
    for listed in claimants.writers.iter().filter(|listed| listed.team.is_none() && !known.contains_key(&listed.name)) {
        let sql = "SELECT team FROM runs WHERE team = ?1 AND triggered_by IS NOT NULL LIMIT 1";
        claimants.teams_of_pipelines.extend(db.column::<String>(sql, values![listed.name])?);
    }
    update(db, |bearers| with_claims(bearers, &claimants))
}

/// A name that is new to both goes to the team. A lone token that joins the team of its name brings that along.
fn with_claims(mut bearers: Bearers, Claimants { writers, teams_of_pipelines }: &Claimants) -> Bearers {
    let lone = || writers.iter().filter(|listed| listed.team.is_none()).map(|listed| &listed.name);
    for (name, team) in writers.iter().filter_map(|listed| Some((&listed.name, listed.team.as_ref()?))) {
        if !bearers.contains_key(team) || name == team && lone().all(|lone| lone != name) {
            bearers.insert(team.clone(), Bearer::Team);
        }
    }
    teams_of_pipelines.iter().for_each(|team| _ = bearers.entry(team.clone()).or_insert(Bearer::Team));
    lone().for_each(|name| _ = bearers.entry(name.clone()).or_insert(Bearer::LoneToken));
    bearers
}

fn read(db: &dyn Db) -> Result<Bearers> {
    setting(db, SETTING)?.map_or(Ok(Bearers::new()), |json| from_json(&json))
}

fn update(db: &dyn Db, change: impl FnOnce(Bearers) -> Bearers) -> Result<Bearers> {
    let before = read(db)?;
    let after = change(before.clone());
    if after != before {
        set(db, SETTING, &serde_json::json!(after).to_string())?;
    }
    Ok(after)
}
