//! Notes in the service's bucket that lead from an idempotency key to its run's id, and so to its state. Every call
//! blocks.
//!
//! A database that is restored forgets later runs. A repeat of such a run's request is then refused, and starts no
//! second run. A note is written before its row, and removed before it too.

use super::rows::Key;
use super::secrets::Keys;
use crate::{Error, Result, ServeOptions};
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};

const OWNER: &str = "key note";

pub struct KeyNote {
    url: String,
}

#[derive(Serialize, Deserialize)]
struct Content {
    id: String,
    /// It is encrypted if it would allow guesses at parameters.
    digest: String,
}

impl KeyNote {
    /// `None` without a bucket, or without a key.
    pub fn of(options: &ServeOptions, key: Option<&Key>) -> Option<Self> {
        Some(Self { url: format!("{}/.offshoot/keys/{}", options.state.as_ref()?, key?.hash()) })
    }

    /// Names the key's run unless it has one, and gives whichever was named first.
    pub fn propose(&self, id: String, digest: &str, keys: &Keys, encrypts: bool) -> Result<String> {
        let stored = if encrypts { keys.encrypt(OWNER, digest)? } else { digest.into() };
        let content = serde_json::to_vec(&Content { id, digest: stored }).expect("a note is plain data");
        notes::write_if_new(&self.url, content).map_err(unavailable)?;
        let first = self.read()?.ok_or_else(|| unavailable("it has just been removed"))?;
        let first_digest = keys.decrypt(OWNER, &first.digest).unwrap_or(first.digest);
        if first_digest == digest { Ok(first.id) } else { Err(Key::conflict(&first.id)) }
    }

    /// For one that was written by 0.4.0, or beside a replica of another release.
    pub fn encrypt_if_plain(&self, keys: &Keys) -> Result {
        let encrypted = |json: &[u8]| {
            let Content { id, digest } = serde_json::from_slice(json).ok()?;
            blake3::Hash::from_hex(&digest).ok()?;
            serde_json::to_vec(&Content { id, digest: keys.encrypt(OWNER, &digest).ok()? }).ok()
        };
        notes::revise(&self.url, encrypted).map_err(unavailable)
    }

    /// Frees the key, unless a later run has it.
    pub fn remove(&self, id: &str) -> Result {
        let is_there = || -> Result<_> { Ok(self.read()?.is_some_and(|content| content.id == id)) };
        if is_there()? {
            notes::remove(&self.url).map_err(unavailable)?;
            if is_there()? {
                return Err(unavailable(format!("the store doesn't remove `{}`", self.url)));
            }
        }
        Ok(())
    }

    fn read(&self) -> Result<Option<Content>> {
        let content = notes::read(&self.url).map_err(unavailable)?.map(|json| serde_json::from_slice(&json));
        content.transpose().map_err(Error::cannot(format!("read `{}`", self.url)))
    }
}

fn unavailable(why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("cannot use the note of a run's key: {why}"))
}
