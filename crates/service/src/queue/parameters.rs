//! Keeps the database's parameters encrypted, since any may be a part of a signed URL. Unlike secrets they last until the run
//! expires, for a rerun, so they follow each change of the key. They have a copy for each key in use, so it doesn't matter
//! which a replica has first.

use super::database::{Db, from_json, values};
use super::key_notes::KeyNote;
use super::opening::{KEY_LOOK_PERIOD, set, setting};
use super::secrets::Keys;
use super::{Queue, persist, replicas, rows};
use crate::model::Submission;
use crate::{Error, Result, blocking};
use std::sync::Arc;

/// A setting with a hash of the keys with which all parameters were last encrypted anew.
pub(super) const LAST_KEYS: &str = "parameters' keys";
/// A setting that is `yes` while no run whose digest is withheld has it plain in its key's note.
const ARE_NOTES_ENCRYPTED: &str = "key notes encrypted";
/// Stands for the digest of a submission with parameters, which would allow guesses at them.
pub(super) const WITHHELD: &str = "withheld";
/// Each may have some MiB.
const SUBMISSIONS_AT_ONCE: usize = 16;

fn owner(id: &str) -> String {
    format!("{id} parameters")
}

/// A replica of an earlier release tells a repeat by the digest alone. [`keep_encrypted`] waits until it has left.
pub(super) fn may_withhold_digests(db: &dyn Db) -> Result<bool> {
    Ok(!replicas::has_other_release(db)?)
}

impl Keys {
    pub fn encrypt_parameters(&self, id: &str, mut submission: Submission) -> Result<Submission> {
        if !submission.parameters.is_empty() {
            let plain = serde_json::json!(std::mem::take(&mut submission.parameters)).to_string();
            let copies = self.in_use().into_iter().map(|token| Self::of(&[token]).encrypt(&owner(id), &plain));
            submission.encrypted_parameters = copies.collect::<Result<Vec<_>>>()?.join(" ");
        }
        Ok(submission)
    }

    pub fn decrypt_parameters(&self, id: &str, mut submission: Submission) -> Result<Submission> {
        let stored = std::mem::take(&mut submission.encrypted_parameters);
        if !stored.is_empty() {
            let lost = || Error::Invalid(super::secrets::lost_key("parameters"));
            let plain = stored.split(' ').find_map(|copy| self.decrypt(&owner(id), copy));
            submission.parameters = from_json(&plain.ok_or_else(lost)?)?;
        }
        Ok(submission)
    }
}

/// Encrypts those that an earlier release has stored, or that other keys than those in use have encrypted.
pub async fn keep_encrypted(queue: Arc<Queue>) {
    // It couldn't start its own runs any more.
    while queue.is_shared() && persist(|| queue.database.read(replicas::has_other_release)).await {
        tokio::time::sleep(KEY_LOOK_PERIOD).await;
    }
    // In the midst of a change, this replica may have stored some with fewer keys since another's pass.
    let mut last = persist(|| queue.database.read(keys_of_all)).await.filter(|_| queue.keys.in_use().len() == 1);
    let mut notes = None;
    loop {
        let keys = Arc::new(queue.keys.at_this_moment());
        let tokens = keys.tokens();
        let hash =
            blake3::Hash::from(blake3::derive_key("offshoot service keys 1", tokens.join("\n").as_bytes())).to_string();
        if last.as_ref() != Some(&hash) {
            encrypt_all(&queue, keys).await;
            let note = || {
                let hash = hash.clone();
                queue.database.write(move |db| set(db, LAST_KEYS, &hash))
            };
            persist(note).await;
            last = Some(hash);
        }
        // Apart, since it may wait long for the store.
        notes.get_or_insert_with(|| tokio::spawn(encrypt_key_notes(queue.clone())));
        tokio::time::sleep(KEY_LOOK_PERIOD).await;
    }
}

async fn encrypt_key_notes(queue: Arc<Queue>) {
    let is_done = || queue.database.read(|db| Ok(setting(db, ARE_NOTES_ENCRYPTED)?.is_some_and(|it| it == "yes")));
    if !queue.is_shared() || persist(is_done).await {
        return;
    }
    let mut after = 0;
    loop {
        let sql = "SELECT * FROM runs WHERE number > ?1 AND digest = ?2 AND idempotency_key IS NOT NULL ORDER BY number LIMIT ?3";
        let read =
            || queue.database.search(move |db| rows::all(db, sql, values![after, WITHHELD, SUBMISSIONS_AT_ONCE]));
        let batch = persist(read).await;
        let Some(last) = batch.last() else { break };
        after = last.number;
        for row in &batch {
            let encrypt = || {
                let (note, keys) = (KeyNote::of(&queue.options, row.key.as_ref()), queue.keys.clone());
                blocking(move || note.map_or(Ok(()), |note| note.encrypt_if_plain(&keys)))
            };
            persist(encrypt).await;
        }
    }
    persist(|| queue.database.write(|db| set(db, ARE_NOTES_ENCRYPTED, "yes"))).await;
}

/// The hash of the keys with which all parameters are encrypted, if they are.
pub(super) fn keys_of_all(db: &dyn Db) -> Result<Option<String>> {
    // An earlier release may have stored some since the last pass. Within a text, these quotes would be escaped.
    let sql = r#"SELECT id FROM submissions JOIN runs USING (id) WHERE json LIKE '%"parameters":{"%'
        OR digest != ?1 AND json LIKE '%"(parameters)":"%' LIMIT 1"#;
    let plain = db.query(sql, values![WITHHELD])?;
    Ok(setting(db, LAST_KEYS)?.filter(|_| plain.is_empty()))
}

async fn encrypt_all(queue: &Queue, keys: Arc<Keys>) {
    let mut done = Some(String::new());
    while let Some(after) = done {
        let batch = || {
            let (keys, after) = (keys.clone(), after.clone());
            queue.database.write(move |db| encrypt_batch(db, &keys, &after))
        };
        done = persist(batch).await;
    }
    queue.database.purge().await;
}

/// Gives the last id that it came to. One that can't be read is left as it is.
fn encrypt_batch(db: &dyn Db, keys: &Keys, after: &str) -> Result<Option<String>> {
    let sql = "SELECT id, json FROM submissions WHERE id > ?1 ORDER BY id LIMIT ?2";
    let mut batch = db.tuples::<(String, String)>(sql, values![after, SUBMISSIONS_AT_ONCE])?;
    for (id, json) in &batch {
        let Some(stored) = Submission::from_stored(json).ok().filter(Submission::has_parameters) else { continue };
        let sql = "UPDATE runs SET digest = ?2 WHERE id = ?1 AND digest != ?2 RETURNING id";
        if !db.query(sql, values![id, WITHHELD])?.is_empty() {
            set(db, ARE_NOTES_ENCRYPTED, "no")?;
        }
        let Ok(plain) = keys.decrypt_parameters(id, stored) else { continue };
        let stored = keys.encrypt_parameters(id, plain)?.to_stored();
        db.execute("UPDATE submissions SET json = ?2 WHERE id = ?1", values![id, stored])?;
    }
    Ok(batch.pop().map(|(id, _)| id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_key_of_a_replicas_file_opens_them_and_none_that_has_left_it() {
        let plain = Submission { parameters: [("pin".into(), "1234".into())].into(), ..Submission::default() };
        let opens = |key: &str, stored: &Submission| {
            let opened = Keys::of(&[key.into()]).decrypt_parameters("run", stored.clone());
            opened.is_ok_and(|opened| opened.parameters == plain.parameters)
        };
        for in_file in [&["old"][..], &["old", "new"], &["new", "old"], &["new"]] {
            let stored = Keys::of_file(in_file, &["folder's"]).encrypt_parameters("run", plain.clone()).unwrap();
            for key in ["old", "new", "folder's"] {
                assert_eq!(opens(key, &stored), in_file.contains(&key), "{key} after {in_file:?}");
            }
        }
    }
}
