//! Runs, keys, groups, the cache and grants all go by a team's name. So a name stays with its first bearer, for good.

use super::Queue;
use super::database::{Database, Db, from_json};
use super::opening::{set, setting};
use crate::Result;
use crate::tokens::{Known, Listed};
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

impl Queue {
    /// It needs the database only for what isn't `known`.
    pub async fn claim_names(&self, writers: Known, known: &Bearers) -> Result<Bearers> {
        if with_claims(known.clone(), &writers) == *known {
            return Ok(known.clone());
        }
        self.database.write(move |db| update(db, |bearers| with_claims(bearers, &writers))).await
    }

    pub(super) async fn take_names_from(&self, earlier: &Database) -> Result {
        let moved = earlier.read(read).await?;
        self.database.write(move |db| update(db, |bearers| moved.into_iter().chain(bearers).collect()).map(drop)).await
    }
}

/// A name that is new to both goes to the team. A lone token that joins the team of its name brings that along.
fn with_claims(mut bearers: Bearers, writers: &[Listed]) -> Bearers {
    let lone = || writers.iter().filter(|listed| listed.team.is_none()).map(|listed| &listed.name);
    for (name, team) in writers.iter().filter_map(|listed| Some((&listed.name, listed.team.as_ref()?))) {
        if !bearers.contains_key(team) || name == team && lone().all(|lone| lone != name) {
            bearers.insert(team.clone(), Bearer::Team);
        }
    }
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
