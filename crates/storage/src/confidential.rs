//! What a run's state knows of the confidential values that the run has had. It never looks for them in data.

use crate::error::Result;
use crate::journal::Entry;
use crate::store::Store;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

#[derive(Default)]
pub struct Confidential {
    /// The last that an earlier root has made.
    secrets_note: Option<Vec<u8>>,
    has_read_login: AtomicBool,
}

impl Confidential {
    pub fn recalled(secrets_note: Option<Vec<u8>>, has_read_login: bool) -> Self {
        Self { secrets_note, has_read_login: has_read_login.into() }
    }

    pub fn note_login(&self) {
        self.has_read_login.store(true, SeqCst);
    }
}

impl Store {
    /// The last that an earlier root has given to [`Self::note_secrets`].
    pub fn secrets_note(&self) -> Option<&[u8]> {
        self.root().ok()?.confidential.secrets_note.as_deref()
    }

    /// Call it before any step starts. It is then durable before anything that could hold those secrets.
    pub fn note_secrets(&self, encrypted: Vec<u8>) -> Result<()> {
        let root = self.root()?;
        if root.keeps_records { root.journal.append(&Entry::Secrets(encrypted)) } else { Ok(()) }
    }

    /// Whether any root of the run has read a URL with a login or a query.
    pub fn has_read_login(&self) -> bool {
        self.root().is_ok_and(|root| root.confidential.has_read_login.load(SeqCst))
    }
}
