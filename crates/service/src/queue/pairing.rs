//! Replicas' `--state` names their database. With any other, they would take all that the bucket holds for unused.

use super::database::Db;
use super::opening::{first, setting};
use crate::{Error, Result, random_hex};
use offshoot_s3::notes;

const SETTING: &str = "id";
/// Stands for the database of a prefix that only release 0.3.0 has used.
const UNNAMED: &str = "unnamed";

#[derive(Clone)]
pub struct Pairing {
    prefix: String,
    /// The id of the database that the prefix belongs to.
    owner: Option<String>,
    /// The operator has given that one up.
    is_replaced: bool,
}

impl Pairing {
    /// It blocks.
    pub fn read(prefix: &str, replaced: Option<&str>) -> Result<Self> {
        let has_any = |name| notes::list(&format!("{prefix}/.offshoot/{name}")).map(|names| !names.is_empty());
        let look = || -> offshoot_s3::Result<_> {
            Ok(match notes::read(&url(prefix))? {
                Some(id) => Some(String::from_utf8_lossy(&id).into_owned()),
                // A service without replicas notes keys too, but only a later release seals the prefix.
                None if notes::read(&super::restores::seal_url(prefix))?.is_some() => None,
                None => (has_any("keys")? || has_any("uploads")?).then(|| UNNAMED.into()),
            })
        };
        let owner = look().map_err(Error::cannot("read which database --state belongs to"))?;
        Ok(Self { prefix: prefix.into(), is_replaced: owner.is_some() && owner.as_deref() == replaced, owner })
    }

    pub fn takes_empty_database(&self) -> bool {
        self.owner.is_none() || self.is_replaced
    }

    pub fn refusal(&self) -> String {
        format!(
            "`--state {}` belongs to a queue that isn't in this --database. Correct its URL, or restore its backup. If \
             that queue is lost for good, start once with `--replace-database {}`",
            self.prefix,
            self.owner.as_deref().unwrap_or(UNNAMED)
        )
    }

    /// Gives the database's id, unless it is another queue's.
    pub fn admit(&self, db: &dyn Db) -> Result<String> {
        let owner = self.owner.clone().filter(|owner| !self.is_replaced && owner != UNNAMED);
        // A database of release 0.3.0 has no id, but names its prefix.
        let is_known = self.takes_empty_database() || setting(db, "state")?.is_some();
        let id = first(db, SETTING, &owner.clone().map_or_else(|| random_hex(super::ID_BYTES), Ok)?)?;
        if is_known && owner.is_none_or(|owner| owner == id) { Ok(id) } else { Err(Error::Invalid(self.refusal())) }
    }

    /// Names the database in the bucket. It blocks.
    pub fn claim(self, id: String) -> Result {
        if self.owner.as_ref() == Some(&id) {
            return Ok(());
        }
        let write = if self.is_replaced { notes::write } else { notes::write_if_new };
        write(&url(&self.prefix), id.clone().into())
            .map_err(Error::cannot("note which database --state belongs to"))?;
        let now = Self::read(&self.prefix, None)?;
        if now.owner == Some(id) { Ok(()) } else { Err(Error::Invalid(now.refusal())) }
    }
}

fn url(prefix: &str) -> String {
    format!("{prefix}/.offshoot/database")
}
