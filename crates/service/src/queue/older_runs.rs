//! Makes up for what releases before 0.4.0 didn't note of a run: its token, its team, and whether it is isolated.

use super::database::{Database, Db, from_json, values};
use super::opening::{set, setting};
use super::{Owner, Queue, RETRY_PAUSE, persist, rows};
use crate::folder::RunFolder;
use crate::model::RunStatus;
use crate::tokens::{Holder, default_name};
use crate::{Error, Result, blocking};
use offshoot_graph::Release;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// A setting with the hashes of each name's tokens at this release's first start. It is encrypted.
const FIRST_TOKENS: &str = "first tokens";
/// And with their team, if they had only one.
const FIRST_TEAM: &str = "first team";

type HashesByName = BTreeMap<String, BTreeSet<String>>;

impl Queue {
    /// Only the first `writers` ever count. If they have one team, it gets the runs that isolation would hide from all.
    pub async fn note_first_writers(&self, writers: Vec<Holder>) -> Result {
        let (mut hashes, mut teams) = (HashesByName::new(), BTreeSet::new());
        for Holder { name, team, hash, .. } in writers {
            hashes.entry(name).or_default().insert(hash.to_string());
            teams.insert(team);
        }
        let hashes = self.keys.encrypt(FIRST_TOKENS, &serde_json::json!(hashes).to_string())?;
        let isolates = self.options.teams.isolation.isolate;
        let note = move |db: &dyn Db| {
            if setting(db, FIRST_TOKENS)?.is_none() {
                set(db, FIRST_TOKENS, &hashes)?;
                teams.iter().filter(|_| teams.len() == 1).try_for_each(|only| set(db, FIRST_TEAM, only))?;
            }
            let heir = setting(db, FIRST_TEAM)?.filter(|_| isolates);
            heir.map_or(Ok(()), |team| db.execute("UPDATE runs SET team = ?1 WHERE team = ''", values![team]))
        };
        self.database.write(note).await
    }

    /// Fails for a run that has yet to begin, if it may have been accepted with fewer rights than it would now get. Replicas
    /// have always noted whether they isolate, and a lone team could give itself those rights anyway.
    pub(super) async fn check_rights_are_known(&self, row: &rows::Row) -> Result {
        let teams = &self.options.teams;
        if row.edition >= Release::V0_4 || row.run.team.is_empty() || teams.isolation.isolate || self.is_shared() {
            return Ok(());
        }
        let read = |db: &dyn Db| setting(db, FIRST_TOKENS)?.map(|_| setting(db, FIRST_TEAM)).transpose();
        // The tokens are noted just after the queue has opened.
        let only_team = loop {
            match persist(|| self.database.read(read)).await {
                Some(noted) => break noted,
                None => tokio::time::sleep(RETRY_PAUSE).await,
            }
        };
        if only_team.as_ref() == Some(&row.run.team) && !teams.may_be_several() {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "this run is from offshoot {}, which didn't note whether it was isolated, and this service has other teams. \
             Resume it under `--isolate`, or start a new run",
            row.edition
        )))
    }

    /// Whether a run that is known only by this owner's name is that very token's.
    pub(super) async fn is_known_by_name(&self, owner: &Owner) -> Result<bool> {
        let stored = self.database.read(|db| setting(db, FIRST_TOKENS)).await?;
        let json = stored.and_then(|stored| self.keys.decrypt(FIRST_TOKENS, &stored));
        let first: HashesByName = json.as_deref().map(from_json).transpose()?.unwrap_or_default();
        Ok(owner.name == default_name(&owner.token_hash)
            || first.get(&owner.name).is_some_and(|hashes| hashes.iter().eq([&owner.token_hash])))
    }
}

/// Whether 0.3.0 has left queued runs, and had `--isolate` when it last began one. Only that run's state tells.
pub async fn were_queued_in_isolation(database: &Database, data: &Path) -> Result<bool> {
    /// The roots of the very last may not have got as far as a record.
    const LOOKS_MAX: usize = 8;
    let last_begun = |db: &dyn Db| {
        let queued =
            rows::all(db, "SELECT * FROM runs WHERE status = ?1 ORDER BY number LIMIT 1", values![RunStatus::Queued])?;
        if queued.iter().all(|row| row.edition >= Release::V0_4) || setting(db, FIRST_TOKENS)?.is_some() {
            return Ok(Vec::new());
        }
        rows::all(
            db,
            "SELECT * FROM runs WHERE turns = 1 AND started_at IS NOT NULL ORDER BY started_at DESC LIMIT ?1",
            values![LOOKS_MAX],
        )
    };
    for rows::Row { run, .. } in database.read(last_begun).await? {
        let state =
            if run.state.is_empty() { RunFolder::in_service(data, &run.id).local_state } else { run.state.into() };
        if let Ok(Some(record)) = blocking(move || Ok(offshoot_run::Record::read(&state))).await? {
            return Ok(record.is_isolated);
        }
    }
    Ok(false)
}
