//! What a run's state knows of the confidential values that the run has had. It never looks for them in data.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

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

    pub fn secrets_note(&self) -> Option<&[u8]> {
        self.secrets_note.as_deref()
    }

    pub fn has_read_login(&self) -> bool {
        self.has_read_login.load(SeqCst)
    }

    pub fn note_login(&self) {
        self.has_read_login.store(true, SeqCst);
    }
}
