//! What a run's state knows of the confidential values that the run has had. It never looks for them in data.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Default)]
pub struct Confidential {
    /// The last that an earlier root has made.
    secrets_note: Option<Vec<u8>>,
    has_read_login: AtomicBool,
    /// Hides the run's secrets in a name.
    pub mask: OnceLock<fn(String) -> String>,
}

impl Confidential {
    pub fn recalled(secrets_note: Option<Vec<u8>>, has_read_login: bool) -> Self {
        Self { secrets_note, has_read_login: has_read_login.into(), mask: OnceLock::new() }
    }

    pub fn secrets_note(&self) -> Option<&[u8]> {
        self.secrets_note.as_deref()
    }

    pub fn has_read_login(&self) -> bool {
        self.has_read_login.load(SeqCst)
    }

    /// `None` if it shows no secret.
    pub fn masked(&self, name: &[u8]) -> Option<String> {
        let (mask, name) = (self.mask.get()?, String::from_utf8_lossy(name));
        Some(mask(name.to_string())).filter(|masked| *masked != name)
    }

    pub fn note_login(&self) {
        self.has_read_login.store(true, SeqCst);
    }
}
