//! Joins what the orchestrator says of its hosts with the queue's runs. Only the queue says whose a run is.

use super::database::{Db, values};
use super::{GLANCE_TIME_MAX, Queue, rows, waiting};
use crate::model::{Run, RunStatus};
use crate::{Error, Result};
use futures::{StreamExt, stream};
use offshoot_orchestrator::overview::{HostOverview, HostState, Overview, Wait};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::ToSchema;

/// Of each status.
const WAITING_RUNS_MAX: usize = 100;
const LOOKS_AT_ONCE_MAX: usize = 16;

#[derive(Serialize, ToSchema)]
pub struct HostList {
    /// By name. An orchestrator that starts pods or runs a program of yours has none.
    pub hosts: Vec<Host>,
    /// The first 100 each of the runs that are `running` and lack an engine or an approval, `waiting` and `queued`. A
    /// running one of which that can't be told is here too, and its `waits_for` starts with `not known`.
    pub waiting: Vec<WaitingRun>,
    /// Why the orchestrator hasn't told its part.
    pub trouble: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Host {
    pub name: String,
    /// `ready`, `slow`, `failing` or `leaving`, or `silent` if it is out of touch while runs have engines there.
    pub state: String,
    pub version: String,
    pub tags: Vec<String>,
    pub os: String,
    pub arch: String,
    /// By `engines`, `cpus`, `memory`, `disk`, `gpus` and `roots`. It includes the runs that aren't shown.
    pub load: BTreeMap<String, Load>,
    pub runs: Vec<RunOnHost>,
}

#[derive(Serialize, ToSchema)]
pub struct Load {
    pub reserved: u64,
    /// Null if there is no limit.
    pub offered: Option<u64>,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct NamedRun {
    pub id: String,
    pub name: String,
    pub team: String,
}

#[derive(Serialize, ToSchema)]
pub struct RunOnHost {
    #[serde(flatten)]
    pub run: NamedRun,
    pub engines: u32,
}

#[derive(Serialize, ToSchema)]
pub struct WaitingRun {
    #[serde(flatten)]
    pub run: NamedRun,
    pub status: RunStatus,
    pub waits_for: String,
}

impl Queue {
    pub async fn hosts(self: &Arc<Self>, only_team: Option<String>) -> Result<HostList> {
        let silent = |_| Err(Error::Unavailable("the orchestrator doesn't answer".into()));
        let overview = timeout(GLANCE_TIME_MAX, self.engines.overview()).await.unwrap_or_else(silent);
        let trouble = overview.as_ref().err().map(ToString::to_string);
        let Overview { hosts, waits, .. } = overview.unwrap_or_default();
        let look = move |db: &dyn Db| {
            let only_team = only_team.as_deref();
            Ok((running(db, only_team)?, may_ask(db, only_team)?, placeless(db, only_team)?))
        };
        let (running, may_ask, placeless) = self.database.search(look).await?;

        let mut hosts = Vec::from_iter(hosts.into_iter().map(|host| describe(host, &running)));
        hosts.sort_by(|one, other| one.name.cmp(&other.name));
        let mut reasons = self.open_approvals(may_ask).await;
        reasons.extend(waits.into_iter().map(|Wait { run, needs, reason }| (run, format!("{needs}: {reason}"))));
        if let Some(trouble) = &trouble {
            let unknown = BTreeSet::from_iter(running.keys()).into_iter();
            reasons.extend(unknown.map(|id| (id.clone(), format!("not known whether it lacks an engine: {trouble}"))));
        }
        let lacking = reasons.into_iter().filter_map(|(id, waits_for)| {
            Some(WaitingRun { run: running.get(&id)?.clone(), status: RunStatus::Running, waits_for })
        });
        let placeless = self.explained(placeless).await?.into_iter().map(|run| WaitingRun {
            run: NamedRun { id: run.id, name: run.name, team: run.team },
            status: run.status,
            waits_for: run.waits_for.unwrap_or_default(),
        });
        Ok(HostList { hosts, waiting: lacking.take(WAITING_RUNS_MAX).chain(placeless).collect(), trouble })
    }

    /// In words, with their runs' ids. Only its state tells of those that a run waits for while it keeps its root.
    async fn open_approvals(&self, rows: Vec<rows::Row>) -> Vec<(String, String)> {
        let deadline = Instant::now() + GLANCE_TIME_MAX;
        let look = async |row| {
            let Run { id, state, .. } = self.located(row).run;
            let is_in_time = Instant::now() < deadline;
            let read = if is_in_time { timeout_at(deadline, waiting::approvals(state)).await.ok() } else { None };
            match read.unwrap_or_else(|| Err(Error::Unavailable("its state doesn't answer".into()))) {
                Ok(approvals) => (id, waiting::describe(&approvals).0),
                Err(error) => (id, format!("not known whether it waits for an approval: {error}")),
            }
        };
        let mut all: Vec<_> = stream::iter(rows).map(look).buffered(LOOKS_AT_ONCE_MAX).collect().await;
        all.retain(|(_, words)| !words.is_empty());
        all
    }
}

/// With the team in `?1`.
fn is_shown(only_team: Option<&str>) -> &'static str {
    if only_team.is_some() { "team = ?1" } else { "CAST(?1 AS TEXT) IS NULL" }
}

fn running(db: &dyn Db, only_team: Option<&str>) -> Result<HashMap<String, NamedRun>> {
    let sql = format!("SELECT id, name, team FROM runs WHERE status = 'running' AND {}", is_shown(only_team));
    let named = |(id, name, team): (String, _, _)| (id.clone(), NamedRun { id, name, team });
    Ok(db.tuples(&sql, values![only_team])?.into_iter().map(named).collect())
}

/// Those that are running, but for the many whose program never names an approval.
fn may_ask(db: &dyn Db, only_team: Option<&str>) -> Result<Vec<rows::Row>> {
    let never_asks = "SELECT 1 FROM submissions WHERE submissions.id = runs.id AND json NOT LIKE '%approval%'";
    let condition = format!("status = 'running' AND {} AND NOT EXISTS ({never_asks})", is_shown(only_team));
    rows::all(db, &format!("SELECT * FROM runs WHERE {condition} ORDER BY number"), values![only_team])
}

fn placeless(db: &dyn Db, only_team: Option<&str>) -> Result<Vec<rows::Row>> {
    let oldest = |status| {
        let condition = format!("status = '{status}' AND {}", is_shown(only_team));
        let sql = format!("SELECT * FROM runs WHERE {condition} ORDER BY number LIMIT {WAITING_RUNS_MAX}");
        rows::all(db, &sql, values![only_team])
    };
    Ok([oldest("waiting")?, oldest("queued")?].concat())
}

fn describe(HostOverview { state, engines }: HostOverview, running: &HashMap<String, NamedRun>) -> Host {
    let HostState { name, state, version, tags, os, arch, offered, reserved, .. } = state;
    let load = |(what, reserved): (String, _)| {
        let offered = offered.get(&what).copied();
        (what, Load { reserved, offered })
    };
    let runs =
        engines.into_iter().filter_map(|(id, engines)| Some(RunOnHost { run: running.get(&id)?.clone(), engines }));
    Host { name, state, version, tags, os, arch, load: reserved.into_iter().map(load).collect(), runs: runs.collect() }
}
