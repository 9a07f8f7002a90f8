//! What follows once the queue, or its bucket, has turned out to be a copy.
//!
//! A bucket that stays is the witness of all that a restored database has lost. One that is restored too is none, so it has a
//! seal as [a data folder does](super::seal): an empty object, whose time the database knows.

use super::database::{Db, from_json};
use super::opening::{first, set, setting};
use super::rows::{self, States};
use super::{Queue, persist};
use crate::model::Submission;
use crate::policy::Policy;
use crate::{Error, Result, blocking};
use offshoot_s3::{Object, notes, wait};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

const SETTING: &str = "restored";
const ASK_PERIOD: Duration = Duration::from_millis(500);

/// The last time that the queue was found to be a copy. Its original's commands may outlive that by their lease and grace.
#[derive(Serialize, Deserialize)]
struct Restore {
    at: f64,
    /// The longest of those among the open runs of groups.
    commands_last: Duration,
    /// The orchestrator has said since that no engine works for a root from before.
    #[serde(default)]
    is_quiet: bool,
}

impl Restore {
    fn last(db: &dyn Db) -> Result<Option<Self>> {
        setting(db, SETTING)?.as_deref().map(from_json).transpose()
    }

    fn save(&self, db: &dyn Db) -> Result {
        set(db, SETTING, &serde_json::json!(self).to_string())
    }

    fn age(&self, db: &dyn Db) -> Result<Duration> {
        Ok(Duration::try_from_secs_f64(db.now()? - self.at).unwrap_or_default())
    }
}

pub fn commands_outlive_root_by(policy: &Policy, submission: &Submission) -> Duration {
    policy.options_of(submission).map_or(Duration::ZERO, |options| options.lease + options.grace)
}

/// Stops the open runs that were submitted by `time`, and have states of this kind.
pub fn meet(db: &dyn Db, policy: &Policy, states: States, time: f64) -> Result {
    let mut commands_last = Duration::ZERO;
    for row in rows::mark_restored(db, states, time)?.iter().filter(|row| row.run.group.is_some()) {
        let submission = rows::submission(db, &row.run.id)?.unwrap_or_default();
        commands_last = commands_last.max(commands_outlive_root_by(policy, &submission));
    }
    Restore { at: db.now()?, commands_last, is_quiet: false }.save(db)?;
    super::rehoming::forget_telling(db).and_then(|()| super::pipelines::forget_heads(db))
}

/// For how long a group's turn may still be held by a run that a restore has forgotten. One that the queue lacks altogether
/// is taken to be like the run that asks, whose commands last for `own`.
pub fn turn_in_doubt_for(db: &dyn Db, own: Duration) -> Result<Duration> {
    let Some(restore) = Restore::last(db)? else { return Ok(Duration::ZERO) };
    Ok(restore.commands_last.max(own).saturating_sub(restore.age(db)?))
}

pub fn seal_url(prefix: &str) -> String {
    format!("{prefix}/.offshoot/seal")
}

impl Queue {
    /// A forgotten run may have had any lease. But its orchestrator knows its engines, and ends them after `--reap-after`.
    pub(super) async fn outwait_forgotten_engines(&self) {
        while !persist(|| self.are_forgotten_engines_quiet()).await {
            tokio::time::sleep(ASK_PERIOD).await;
        }
    }

    async fn are_forgotten_engines_quiet(&self) -> Result<bool> {
        let in_doubt =
            |db: &dyn Db| Restore::last(db)?.filter(|it| !it.is_quiet).map(|it| Ok((it.at, it.age(db)?))).transpose();
        let Some((at, age)) = self.database.read(in_doubt).await? else { return Ok(true) };
        if self.engines.orphans_age().await?.is_some_and(|orphans_age| orphans_age >= age) {
            return Ok(false);
        }
        let note = move |db: &dyn Db| match Restore::last(db)?.filter(|it| it.at == at) {
            Some(restore) => Restore { is_quiet: true, ..restore }.save(db).map(|()| true),
            None => Ok(false),
        };
        self.database.write(note).await
    }

    /// No root starts before this has been done. Without replicas, the service answers meanwhile.
    pub(super) async fn examine_bucket(self: Arc<Self>) {
        if let Some(prefix) = &self.options.state
            && persist(|| self.is_bucket_a_copy(prefix)).await
        {
            log!("`{prefix}` is a copy or a restored backup, so its open runs go no further");
            self.find_unanswered_claims().await;
        }
        self.is_bucket_examined.send_replace(true);
    }

    async fn is_bucket_a_copy(&self, prefix: &str) -> Result<bool> {
        let url = seal_url(prefix);
        let (name, opened_at, policy) = (url.clone(), self.opened_at, self.options.policy.clone());
        let look = move || {
            let head = || wait(Object::parse(&url)?.head());
            head()?.map_or_else(|| notes::write_if_new(&url, Vec::new()).and_then(|()| head()), |head| Ok(Some(head)))
        };
        let unavailable = |why: String| Error::Unavailable(format!("cannot read the seal of --state: {why}"));
        let head = blocking(move || look().map_err(|error| unavailable(error.to_string()))).await?;
        let made = head.ok_or_else(|| unavailable("it has just been removed".into()))?.modified_s.to_string();
        let compare = move |db: &dyn Db| {
            let is_a_copy = first(db, &name, &made)? != made;
            if is_a_copy {
                set(db, &name, &made).and_then(|()| meet(db, &policy, States::InBucket, opened_at))?;
            }
            Ok(is_a_copy)
        };
        self.database.write(compare).await
    }
}
