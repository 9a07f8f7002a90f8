//! Replicas without `--token-file` share the `token` file that an operator has changed last.

use super::Queue;
use super::database::Db;
use super::opening::{set, setting};
use crate::folder::save_private;
use crate::tokens::{TOKEN_FILE, ensure_token_file};
use crate::{Error, Result};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// In the data folder.
const MARK_FILE: &str = "token.shared";
/// The setting that counts changes.
const EDITION: &str = "token edition";
const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// What this replica's file held when it was last given or taken.
#[derive(Serialize, Deserialize)]
struct Mark {
    digest: String,
    edition: u64,
    /// It came from the database, so it follows that.
    is_copy: bool,
}

impl Queue {
    /// Leaves a file in the data folder, and keeps it shared from then on.
    pub async fn provide_default_tokens(self: &Arc<Self>) -> Result {
        // A file that somebody has removed must not come back.
        if !self.is_shared() || self.mark()?.is_some() {
            ensure_token_file(&self.options.data.join(TOKEN_FILE))?;
        }
        if self.is_shared() {
            self.share_default_tokens().await?;
            tokio::spawn(self.clone().keep_sharing_default_tokens());
        }
        Ok(())
    }

    /// The file of a service that joins the replicas is no change to theirs.
    pub(super) fn keep_default_tokens_apart(&self) -> Result {
        let own = read_if_there(&self.options.data.join(TOKEN_FILE))?;
        own.map_or(Ok(()), |text| self.set_mark(&text, 0, false))
    }

    async fn keep_sharing_default_tokens(self: Arc<Self>) {
        let mut has_complained = false;
        loop {
            tokio::time::sleep(LOOK_PERIOD).await;
            let failure = self.share_default_tokens().await.err();
            failure.iter().filter(|_| !has_complained).for_each(|error| log!("cannot share the token: {error}"));
            has_complained = failure.is_some();
        }
    }

    async fn share_default_tokens(&self) -> Result {
        let (edition, stored) = self.database.read(|db| Ok((edition(db)?, setting(db, TOKEN_FILE)?))).await?;
        let file = self.options.data.join(TOKEN_FILE);
        let take = || {
            let text = stored.and_then(|stored| self.keys.decrypt(TOKEN_FILE, &stored));
            let text = text.ok_or_else(|| Error::Failed("the replicas' token can't be decrypted".into()))?;
            save_private(&file, &text).and_then(|()| self.set_mark(&text, edition, true))
        };
        let (text, mark) = match (read_if_there(&file)?, self.mark()?) {
            (None, None) => return take(),
            (text, mark) => (text.unwrap_or_default(), mark),
        };
        let own_edition = mark.as_ref().map_or(0, |mark| mark.edition);
        match mark.filter(|mark| mark.digest == digest(&text)) {
            None => self.give_default_tokens(text, own_edition + 1, false).await,
            // The database is from a backup.
            Some(mark) if mark.edition > edition => self.give_default_tokens(text, mark.edition, mark.is_copy).await,
            Some(mark) if mark.edition < edition && mark.is_copy => take(),
            Some(_) => Ok(()),
        }
    }

    async fn give_default_tokens(&self, text: String, edition_min: u64, is_copy: bool) -> Result {
        let stored = self.keys.encrypt(TOKEN_FILE, &text)?;
        let give = move |db: &dyn Db| {
            let next = edition_min.max(edition(db)? + 1);
            set(db, TOKEN_FILE, &stored)?;
            set(db, EDITION, &next.to_string()).map(|()| next)
        };
        self.set_mark(&text, self.database.write(give).await?, is_copy)
    }

    fn mark(&self) -> Result<Option<Mark>> {
        Ok(read_if_there(&self.options.data.join(MARK_FILE))?.and_then(|json| serde_json::from_str(&json).ok()))
    }

    fn set_mark(&self, text: &str, edition: u64, is_copy: bool) -> Result {
        let mark = serde_json::json!(Mark { digest: digest(text), edition, is_copy });
        save_private(&self.options.data.join(MARK_FILE), &mark.to_string())
    }
}

fn edition(db: &dyn Db) -> Result<u64> {
    setting(db, EDITION)?.map_or(Ok(0), |text| super::database::from_json(&text))
}

fn digest(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_string()
}

fn read_if_there(path: &Path) -> Result<Option<String>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => text.map(Some).map_err(Error::cannot(format!("read `{}`", path.display()))),
    }
}
