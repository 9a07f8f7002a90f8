//! A root that is started by hand finds its group's note through its state. So when the notes get another place, as with a new
//! `--state` or a copy of the data folder, each state that could be resumed is told. That includes those of release 0.4.0, which
//! name no group.

use super::database::{Db, values};
use super::opening::{set, setting};
use super::rows::{self, Row};
use super::{Queue, groups, persist};
use crate::{Error, Result, ServeOptions, blocking, reports};
use offshoot_run::group::Place;
use std::sync::Arc;

/// Where the states were last told that the notes are.
const SETTING: &str = "groups' notes";
const BATCH_RUNS_MAX: u32 = 256;

/// They are to be told anew.
pub fn forget_telling(db: &dyn Db) -> Result {
    db.execute("DELETE FROM settings WHERE name = ?1", values![SETTING])
}

/// Whether a state is under an earlier `--state`. That store may be gone, or closed to the service, so nothing waits for it.
pub fn is_in_former_store(options: &ServeOptions, state: &str) -> bool {
    reports::is_url(state) && state.rsplit_once('/').map(|(prefix, _)| prefix) != options.state.as_deref()
}

pub async fn tell_states(queue: Arc<Queue>) {
    let home = queue.options.state.clone().unwrap_or_else(|| queue.options.data.to_string_lossy().into());
    if persist(|| queue.database.read(|db| setting(db, SETTING))).await.as_ref() == Some(&home) {
        return;
    }
    let (mut before, mut are_all_told) = (i64::MAX, true);
    while let (Some(number), are_told) = persist(|| tell_some(&queue, before)).await {
        (before, are_all_told) = (number, are_all_told && are_told);
    }
    if !are_all_told {
        return log!("some states under an earlier --state can't be told of their groups. The next start tries again");
    }
    persist(|| {
        let home = home.clone();
        queue.database.write(move |db| set(db, SETTING, &home))
    })
    .await;
}

/// The latest go first. Gives the number of the last that it has tried, and whether it has told them all.
async fn tell_some(queue: &Arc<Queue>, before: i64) -> Result<(Option<i64>, bool)> {
    let read = move |db: &dyn Db| {
        let sql =
            "SELECT * FROM runs WHERE number < ?1 AND group_name IS NOT NULL AND status != 'succeeded' AND turns > 0
            AND home = '' ORDER BY number DESC LIMIT ?2";
        let with_holder = |row: Row| Ok((groups::holder(db, &row)?, row));
        rows::all(db, sql, values![before, BATCH_RUNS_MAX])?.into_iter().map(with_holder).collect::<Result<Vec<_>>>()
    };
    let (batch, queue) = (queue.database.search(read).await?, queue.clone());
    let last = batch.last().map(|(_, row)| row.number);
    let tell = move |(holder, row): (Option<Row>, Row)| {
        if let Some(Place { note, member, .. }) = holder.and_then(|it| groups::place(&queue.options, &it)) {
            note.add(&member)?;
        }
        let row = queue.located(row);
        match groups::place(&queue.options, &row).map_or(Ok(()), |place| place.leave_in(row.run.state.as_ref())) {
            Err(_) if is_in_former_store(&queue.options, &row.run.state) => Ok(false),
            told => told.map(|()| true),
        }
    };
    let tell_all =
        move || batch.into_iter().try_fold(true, |are_told, run| tell(run).map(|is_told| are_told && is_told));
    Ok((last, blocking(move || tell_all().map_err(Error::cannot("tell a run's state of its group"))).await?))
}
