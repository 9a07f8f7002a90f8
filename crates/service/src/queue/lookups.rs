//! Reads many runs' rows with one query. After a machine's loss, thousands of supervisors ask for theirs at once.

use super::database::{Database, Db};
use super::rows::{self, Row};
use crate::{Error, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::oneshot;

type Lookup = (String, oneshot::Sender<Result<Row>>);

#[derive(Clone, Default)]
pub struct Lookups(Arc<Mutex<Vec<Lookup>>>);

impl Lookups {
    /// It sees what was committed before the call.
    pub async fn row(&self, database: &Database, id: &str) -> Result<Row> {
        let ((sender, answer), lookups) = (oneshot::channel(), self.clone());
        self.0.lock().push((id.into(), sender));
        let answer_all = move |db: &dyn Db| {
            lookups.answer_all(db);
            Ok(())
        };
        if let Err(error) = database.read(answer_all).await {
            drop(answer);
            self.0.lock().retain(|(_, sender)| !sender.is_closed());
            return Err(error);
        }
        answer.await.map_err(Error::cannot("read the queue's database"))?
    }

    fn answer_all(&self, db: &dyn Db) {
        let mut waiting = std::mem::take(&mut *self.0.lock());
        while !waiting.is_empty() {
            let some = waiting.split_off(waiting.len().saturating_sub(rows::IDS_AT_ONCE_MAX));
            let found = rows::get_each(db, &Vec::from_iter(some.iter().map(|(id, _)| &**id)));
            some.into_iter().zip(found).for_each(|((_, sender), row)| _ = sender.send(row));
        }
    }
}
