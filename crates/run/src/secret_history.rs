//! Every value that an unfinished run's secrets have had. Its saved data may hold any, in any form, so each root masks them all.
//!
//! A note holds them twice, under AES-256-GCM. One copy is for the user's or the service's key. The other is for a key made
//! from the latest values, so a root that has those needs no other. An old value opens only old notes, which lack the later ones.

use crate::error::{Error, Result};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::pbkdf2;
use offshoot_core::Secrets;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::path::PathBuf;

/// What one guess at the values costs whoever has the state. A run with secrets pays it once, as it begins.
const ROUNDS: NonZeroU32 = NonZeroU32::new(50_000).expect("it isn't zero");

pub type Key = [u8; 32];
type Values = BTreeSet<Vec<u8>>;

#[derive(Serialize, Deserialize)]
struct Note {
    for_key: Option<Vec<u8>>,
    for_values: Vec<u8>,
}

/// One root's means to read and write notes.
pub struct SecretHistory {
    run_id: String,
    /// The first encrypts, and any decrypts.
    keys: Vec<Key>,
    /// It completes "put back".
    where_key_is: String,
}

pub struct Recalled {
    /// Those that the secrets no longer have.
    pub earlier: Vec<Vec<u8>>,
    /// To be saved, unless the last one will do.
    pub note: Option<Vec<u8>>,
}

impl SecretHistory {
    pub fn in_service(run_id: &str, keys: Vec<Key>) -> Self {
        Self { run_id: run_id.into(), keys, where_key_is: "the service's key for secrets".into() }
    }

    /// Makes the user's key unless there is one. If that fails, the secrets just can't be changed.
    pub fn of_user(run_id: &str) -> Self {
        let file = key_file();
        let key = file.as_ref().and_then(|file| read_or_make(file).ok());
        let keys = Vec::from_iter(key.map(|key| blake3::derive_key("offshoot user's secrets 1", key.trim_ascii())));
        let name = file.unwrap_or("~/.config/offshoot/secrets.key".into());
        Self { run_id: run_id.into(), keys, where_key_is: format!("the `{}` that it last had", name.display()) }
    }

    /// Fails if the secrets have changed since the `last` note, and no key opens that.
    pub fn recall(&self, last: Option<&[u8]>, secrets: &Secrets) -> Result<Recalled> {
        let last = last.map(postcard::from_bytes::<Note>).transpose();
        let last = last.map_err(|_| Error::invalid("the run's note of its secrets is damaged"))?;
        let by_key = |key| self.open(key, last.as_ref()?.for_key.as_ref()?);
        let current = Vec::from_iter(secrets.values().map(|value| value.to_vec()));
        let (latest, mut all) = match &last {
            None => Default::default(),
            Some(note) => (self.keys.iter().find_map(by_key))
                .or_else(|| self.open(&self.key_of(&current), &note.for_values))
                .ok_or_else(|| self.refusal())?,
        };
        let is_noted = latest == current && self.keys.first().is_none_or(|key| by_key(key).is_some());
        let earlier = Vec::from_iter(all.iter().filter(|value| !current.contains(value)).cloned());
        all.extend(current.clone());
        let note = (!is_noted).then(|| self.note(&current, &all)).transpose()?;
        Ok(Recalled { earlier, note })
    }

    fn refusal(&self) -> Error {
        Error::invalid(format!(
            "a secret has changed, and the run's saved data may hold its earlier value, which can't be masked without the run's \
             key. Give the secrets their last values, put back {}, or start a new run",
            self.where_key_is
        ))
    }

    fn key_of(&self, values: &[Vec<u8>]) -> Key {
        let mut key = Key::default();
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ROUNDS, self.run_id.as_bytes(), &encode(&values), &mut key);
        key
    }

    fn note(&self, current: &[Vec<u8>], all: &Values) -> Result<Vec<u8>> {
        let seal = |key: &Key| {
            let mut bytes = encode(&(current, all));
            let nonce = cipher(key).seal_in_place_append_tag(Aad::from(&self.run_id), &mut bytes);
            let nonce = nonce.map_err(|_| Error::invalid("cannot encrypt the run's secrets"))?;
            Ok::<_, Error>([&nonce.as_ref()[..], &bytes].concat())
        };
        Ok(encode(&Note {
            for_key: self.keys.first().map(seal).transpose()?,
            for_values: seal(&self.key_of(current))?,
        }))
    }

    /// The values at that time, and all until then.
    fn open(&self, key: &Key, sealed: &[u8]) -> Option<(Vec<Vec<u8>>, Values)> {
        let (nonce, bytes) = sealed.split_first_chunk::<NONCE_LEN>()?;
        let mut bytes = bytes.to_vec();
        postcard::from_bytes(cipher(key).open_in_place(Nonce::from(nonce), Aad::from(&self.run_id), &mut bytes).ok()?)
            .ok()
    }
}

pub(crate) fn cipher(key: &Key) -> RandomizedNonceKey {
    RandomizedNonceKey::new(&AES_256_GCM, key).expect("it has 256 bits")
}

fn encode(content: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(content).expect("it is plain data")
}

fn key_file() -> Option<PathBuf> {
    let given = std::env::var_os("XDG_CONFIG_HOME").map(PathBuf::from).filter(|folder| folder.is_absolute());
    Some(given.or_else(|| Some(std::env::home_dir()?.join(".config")))?.join("offshoot/secrets.key"))
}

/// Of several runs that make it at once, all take the first one's.
fn read_or_make(file: &std::path::Path) -> io::Result<Vec<u8>> {
    if let Some(folder) = file.parent().filter(|_| !file.exists()) {
        let mut key = Key::default();
        aws_lc_rs::rand::fill(&mut key).map_err(|_| io::Error::other("there are no random bytes"))?;
        offshoot_os::create_private_dir(folder)?;
        let mut new = tempfile::NamedTempFile::new_in(folder)?;
        writeln!(new, "{}", blake3::Hash::from(key))?;
        new.as_file().sync_all()?;
        _ = new.persist_noclobber(file);
        offshoot_os::sync_dir(folder)?;
    }
    let key = std::fs::read(file)?;
    if key.trim_ascii().is_empty() { Err(io::ErrorKind::InvalidData.into()) } else { Ok(key) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recall(run_id: &str, keys: &[u8], last: Option<&Recalled>, value: &'static str) -> Result<Recalled> {
        let history = SecretHistory::in_service(run_id, keys.iter().map(|&byte| [byte; 32]).collect());
        history.recall(last.and_then(|it| it.note.as_deref()), &Secrets::from([("env:A".into(), value.into())]))
    }

    #[test]
    fn earlier_values_come_back_with_a_key_or_with_the_latest_values() {
        let first = recall("run", &[1], None, "first").unwrap();
        assert!(recall("run", &[1], Some(&first), "first").unwrap().note.is_none());
        let second = recall("run", &[2, 1], Some(&first), "second").unwrap();
        assert_eq!(second.earlier, [b"first"]);
        assert_eq!(recall("run", &[2], Some(&second), "third").unwrap().earlier, [&b"first"[..], b"second"]);
        assert_eq!(recall("run", &[], Some(&second), "second").unwrap().earlier, [b"first"]);

        assert!(recall("run", &[1], Some(&second), "third").is_err());
        assert!(recall("run", &[], Some(&second), "first").is_err());
        assert!(recall("other", &[2], Some(&second), "second").is_err());
    }
}
