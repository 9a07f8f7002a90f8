//! Encrypts what the database keeps of secrets. The key is never in the database, so a dump of that gives none away.

use super::database::{Db, from_json, values};
use crate::tokens::{ensure_token_file, new_token, read_tokens};
use crate::{Error, Result, ServeOptions};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use base64::prelude::{BASE64_STANDARD, Engine};
use offshoot_run::secrets::Sent;
use offshoot_s3::notes;
use parking_lot::Mutex;
use std::path::PathBuf;

/// In the data folder, or for replicas in the bucket.
const KEY_FILE: &str = "secrets.token";
/// Among a run's stored secrets, the hash of the token that sent them. No place has such a name.
const SENDER: &str = "sender";
const KEY_CONTEXT: &str = "offshoot service secrets 1";

/// The first encrypts, and any decrypts, so that a key can be replaced.
pub struct Keys {
    /// The `--secrets-key-file`. It is read for each use, so that nothing is encrypted with a key that has left it.
    file: Option<PathBuf>,
    /// What that held when it was last sound.
    in_file: Mutex<Vec<String>>,
    others: Vec<String>,
}

impl Keys {
    /// Makes one unless there is one. It blocks.
    pub fn load(options: &ServeOptions) -> Result<Self> {
        let own = options.data.join(KEY_FILE);
        if options.secrets_key_file.is_none() && super::opening::has_sqlite(options) {
            ensure_token_file(&own)?;
        }
        let (in_file, mut others) = match (&options.secrets_key_file, options.shared_state()) {
            (Some(file), _) => (read_tokens(file)?, Vec::new()),
            (None, Some(prefix)) => {
                (Vec::new(), vec![key_in_store(&format!("{prefix}/{}/{KEY_FILE}", offshoot_storage::NOTES_FOLDER))?])
            }
            (None, None) => ensure_token_file(&own).map(|()| Default::default())?,
        };
        // It may have encrypted some before the service had another.
        if in_file.is_empty() && others.is_empty() || own.exists() {
            others.extend(read_tokens(&own)?);
        }
        // A pipe can be read only once.
        let file = options.secrets_key_file.clone().filter(|file| file.is_file());
        Ok(Self { file, in_file: in_file.into(), others })
    }

    /// Those that the service would have without replicas, if they are others. It blocks.
    pub fn of_folder(options: &ServeOptions) -> Result<Option<Self>> {
        let own = options.secrets_key_file.is_none().then(|| read_tokens(&options.data.join(KEY_FILE)));
        Ok(own.transpose()?.as_deref().map(Self::of))
    }

    pub fn of(tokens: &[String]) -> Self {
        Self { file: None, in_file: Mutex::default(), others: tokens.into() }
    }

    #[cfg(test)]
    pub fn of_file(in_file: &[&str], others: &[&str]) -> Self {
        let owned = |tokens: &[&str]| Vec::from_iter(tokens.iter().map(|token| token.to_string()));
        Self { file: None, in_file: owned(in_file).into(), others: owned(others) }
    }

    /// They don't follow the file.
    pub fn at_this_moment(&self) -> Self {
        let mut in_file = self.tokens();
        let others = in_file.split_off(in_file.len() - self.others.len());
        Self { file: None, in_file: in_file.into(), others }
    }

    /// What the keys are made from at this moment.
    pub fn tokens(&self) -> Vec<String> {
        let mut in_file = self.in_file.lock();
        if let Some(Ok(tokens)) = self.file.as_deref().map(read_tokens) {
            *in_file = tokens;
        }
        [&in_file[..], &self.others].concat()
    }

    /// Without those that only decrypt what is from before the `--secrets-key-file`.
    pub fn in_use(&self) -> Vec<String> {
        let mut tokens = self.tokens();
        tokens.truncate((tokens.len() - self.others.len()).max(1));
        tokens
    }

    fn current(&self) -> impl Iterator<Item = RandomizedNonceKey> {
        let keys = self.tokens().into_iter().map(|token| blake3::derive_key(KEY_CONTEXT, token.as_bytes()));
        keys.map(|key| RandomizedNonceKey::new(&AES_256_GCM, &key).expect("it has 256 bits"))
    }

    /// What a run's root encrypts the history of its secrets with.
    pub fn for_run(&self, id: &str) -> Vec<offshoot_run::secret_history::Key> {
        let derive = |token| blake3::derive_key("offshoot run's secrets 1", format!("{id} {token}").as_bytes());
        self.tokens().iter().map(derive).collect()
    }

    /// The result can be decrypted only for the same `owner`.
    pub fn encrypt(&self, owner: &str, text: &str) -> Result<String> {
        let (key, mut bytes) = (self.current().next().expect("there is a key"), text.as_bytes().to_vec());
        let nonce = key.seal_in_place_append_tag(Aad::from(owner), &mut bytes).map_err(Error::cannot("encrypt"))?;
        Ok(BASE64_STANDARD.encode([&nonce.as_ref()[..], &bytes].concat()))
    }

    pub fn decrypt(&self, owner: &str, stored: &str) -> Option<String> {
        let bytes = BASE64_STANDARD.decode(stored).ok()?;
        let (nonce, bytes) = bytes.split_first_chunk::<NONCE_LEN>()?;
        self.current().find_map(|key| {
            let text = key.open_in_place(Nonce::from(nonce), Aad::from(owner), &mut bytes.to_vec()).ok()?.to_vec();
            String::from_utf8(text).ok()
        })
    }

    /// Empty if there are none.
    pub fn encrypt_secrets(&self, id: &str, mut secrets: Sent, sender: &str) -> Result<String> {
        if secrets.is_empty() {
            return Ok(String::new());
        }
        secrets.insert(SENDER.into(), sender.to_string());
        self.encrypt(id, &serde_json::json!(secrets).to_string())
    }

    pub fn decrypt_secrets(&self, id: &str, stored: &str) -> Result<Sent> {
        let mut secrets = self.secrets_and_sender(id, stored)?;
        secrets.remove(SENDER);
        Ok(secrets)
    }

    /// For a run under this owner's name. Empty unless that very token is known to have sent them.
    pub fn secrets_sent_by(
        &self,
        owner: &super::Owner,
        is_known_by_name: bool,
        id: &str,
        stored: &str,
    ) -> Result<Sent> {
        let mut secrets = self.secrets_and_sender(id, stored)?;
        let is_own = match secrets.remove(SENDER) {
            Some(sender) => sender == owner.token_hash,
            // Releases before 0.4.0 kept only the name.
            None => is_known_by_name,
        };
        Ok(if is_own { secrets } else { Sent::new() })
    }

    fn secrets_and_sender(&self, id: &str, stored: &str) -> Result<Sent> {
        if stored.is_empty() {
            return Ok(Sent::new());
        }
        let lost = || Error::Invalid(lost_key("secrets"));
        from_json(&self.decrypt(id, stored).ok_or_else(lost)?)
    }

    /// Encrypts the secrets that a release before 0.3.0 has stored. Says whether there were any.
    pub fn encrypt_plain(&self, db: &dyn Db) -> Result<bool> {
        let plain = db.tuples::<(String, String)>("SELECT id, secrets FROM belongings WHERE secrets LIKE '{%'", &[])?;
        for (id, json) in &plain {
            db.execute("UPDATE belongings SET secrets = ?1 WHERE id = ?2", values![self.encrypt(id, json)?, id])?;
        }
        Ok(!plain.is_empty())
    }
}

pub fn lost_key(what: &str) -> String {
    let advice = format!("put back the service's `{KEY_FILE}` or its --secrets-key-file, and resume the run");
    format!("the run's {what} were encrypted with another key: {advice}")
}

/// The first replica to ask makes it.
fn key_in_store(url: &str) -> Result<String> {
    let new = new_token()?;
    let key = notes::write_if_new(url, new.into()).and_then(|()| notes::read(url));
    let key = key.map_err(Error::cannot("get the key for secrets"))?.unwrap_or_default();
    let key = String::from_utf8_lossy(&key).split_whitespace().next().map(String::from);
    key.ok_or_else(|| Error::Invalid(format!("`{url}` holds no key")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_opens_only_with_one_of_its_keys_and_for_its_own_run() {
        let keys = |tokens: &[&str]| Keys::of(&Vec::from_iter(tokens.iter().map(|token| token.to_string())));
        let stored = keys(&["old"]).encrypt("run", "hidden").unwrap();
        assert_ne!(keys(&["old"]).encrypt("run", "hidden").unwrap(), stored);
        assert_eq!(keys(&["new", "old"]).decrypt("run", &stored).as_deref(), Some("hidden"));
        assert_eq!(keys(&["new"]).decrypt("run", &stored), None);
        assert_eq!(keys(&["old"]).decrypt("other", &stored), None);
        assert_eq!(keys(&["old"]).decrypt("run", &stored[..8]), None);
    }
}
