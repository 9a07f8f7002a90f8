//! The table of [boards](Board).

use super::heads;
use crate::Result;
use crate::model::Run;
use crate::queue::database::{Db, from_json, values};
use offshoot_pipelines::{Board, Trigger, WAIT_SECONDS_MAX};
use serde_json::json;

/// A condition on a row, at the time `?1`, which is [`WAIT_SECONDS_MAX`] before `?2`.
const IS_DUE: &str = "due_at IS NOT NULL AND (due_at <= ?1 OR due_at > ?2)";

/// It goes by the pipeline's name, so a repository that gets another address still gets its statuses.
#[derive(Clone)]
pub struct BoardKey {
    pipeline: String,
    pub commit: String,
    context: String,
}

impl BoardKey {
    pub fn of(trigger: &Trigger) -> Self {
        let context = trigger.context().to_lowercase();
        Self { pipeline: trigger.pipeline.clone(), commit: trigger.commit.clone(), context }
    }

    pub fn read(&self, db: &dyn Db) -> Result<Option<Board>> {
        let sql = "SELECT json FROM boards WHERE pipeline = ?1 AND commit_id = ?2 AND context = ?3";
        let json = db.column::<String>(sql, values![self.pipeline, self.commit, self.context])?;
        json.first().map(|json| from_json(json)).transpose()
    }

    pub fn write(&self, db: &dyn Db, board: &Board, due_at: Option<f64>) -> Result {
        let sql = "INSERT INTO boards VALUES (?1, ?2, ?3, ?4, ?5)
            ON CONFLICT (pipeline, commit_id, context) DO UPDATE SET due_at = ?4, json = ?5";
        db.execute(sql, values![self.pipeline, self.commit, self.context, due_at, json!(board).to_string()])
    }

    /// A sender then finds out whether anything is owed.
    pub fn change(&self, db: &dyn Db, change: impl FnOnce(&mut Board)) -> Result {
        let before = self.read(db)?.unwrap_or_default();
        let mut board = before.clone();
        change(&mut board);
        board.review(|trigger| heads::get(db, &trigger.pipeline_key(), &trigger.ref_name))?;
        if board == before {
            Ok(())
        } else if board.is_spent() {
            let sql = "DELETE FROM boards WHERE pipeline = ?1 AND commit_id = ?2 AND context = ?3";
            db.execute(sql, values![self.pipeline, self.commit, self.context])
        } else {
            self.write(db, &board, Some(db.now()?))
        }
    }
}

/// A pull request has come to this commit or left it, has another target, or has been opened or closed.
pub fn review_pulls(db: &dyn Db, pipeline: &str, commit: &str) -> Result {
    let context = Trigger::context_of_pulls(pipeline).to_lowercase();
    BoardKey { pipeline: pipeline.into(), commit: commit.into(), context }.change(db, |_| {})
}

/// It belongs in the transaction that forgets the run.
pub fn note_expiry(db: &dyn Db, run: &Run) -> Result {
    run.trigger.iter().try_for_each(|trigger| BoardKey::of(trigger).change(db, |board| board.note_expiry(&run.id)))
}

pub fn owing_pipelines(db: &dyn Db) -> Result<Vec<String>> {
    let now = db.now()?;
    db.column(&format!("SELECT DISTINCT pipeline FROM boards WHERE {IS_DUE}"), values![now, now + WAIT_SECONDS_MAX])
}

/// The one that has been due for longest.
pub fn first_due(db: &dyn Db, pipeline: &str, now: f64) -> Result<Option<BoardKey>> {
    let sql = format!("SELECT commit_id, context FROM boards WHERE pipeline = ?3 AND {IS_DUE} ORDER BY due_at LIMIT 1");
    let found = db.tuples(&sql, values![now, now + WAIT_SECONDS_MAX, pipeline])?.pop();
    Ok(found.map(|(commit, context)| BoardKey { pipeline: pipeline.into(), commit, context }))
}
