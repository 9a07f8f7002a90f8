//! Finds runs by their labels. The table `labels` is only an index of the column of that name in `runs`.

use super::database::{Db, values};
use super::rows::Row;
use crate::model::Labels;
use crate::{Error, Result};

const LABELS_MAX: usize = 32;
const KEY_BYTES_MAX: usize = 63;
const VALUE_BYTES_MAX: usize = 255;

pub fn check(labels: &Labels) -> Result {
    if labels.len() > LABELS_MAX {
        return Err(Error::Invalid(format!("there may be at most {LABELS_MAX} labels")));
    }
    labels.iter().try_for_each(|(key, value)| {
        let is_plain = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-/".contains(&byte));
        if !is_plain || !(1..=KEY_BYTES_MAX).contains(&key.len()) {
            return Err(Error::Invalid(format!("a label's key has 1 to {KEY_BYTES_MAX} letters, digits and `._-/`")));
        }
        if value.len() > VALUE_BYTES_MAX || value.contains(char::is_control) {
            return Err(Error::Invalid(format!("the label `{key}` must be one line of up to {VALUE_BYTES_MAX} bytes")));
        }
        Ok(())
    })
}

/// From words of the form `KEY=VALUE`.
pub fn parse<'a>(words: impl IntoIterator<Item = &'a String>) -> Result<Labels> {
    let mut labels = Labels::new();
    for word in words {
        let (key, value) = word.split_once('=').ok_or_else(|| Error::Invalid("a label is KEY=VALUE".into()))?;
        if labels.insert(key.into(), value.into()).is_some_and(|earlier| earlier != value) {
            return Err(Error::Invalid(format!("the label `{key}` is given two values")));
        }
    }
    check(&labels).map(|()| labels)
}

/// As the index has them.
pub fn entries(labels: &Labels) -> impl Iterator<Item = String> {
    labels.iter().map(|(key, value)| format!("{key}={value}"))
}

pub fn index(db: &dyn Db, row: &Row) -> Result {
    let sql = "INSERT INTO labels VALUES (?1, ?2) ON CONFLICT DO NOTHING";
    entries(&row.run.labels).try_for_each(|label| db.execute(sql, values![label, row.number]))
}

pub fn forget(db: &dyn Db, row: &Row) -> Result {
    let sql = "DELETE FROM labels WHERE label = ?1 AND run_number = ?2";
    entries(&row.run.labels).try_for_each(|label| db.execute(sql, values![label, row.number]))
}
