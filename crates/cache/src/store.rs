//! What one run knows of the cache, and the small files that are kept beside the entries.
//!
//! | File in `results-1` | Holds |
//! |---|---|
//! | 64 hex digits | An entry |
//! | `last-` and those | The key of a step's latest entry, to say why it misses |
//! | `platform-` and those | The system and processor that a fleet last gave for some needs |
//! | `folders-1-` and more | What [`crate::folders`] keeps |
//! | `salt` | The random bytes that keys with secrets, and those of folders, are made with |

use crate::key::{Circumstances, Digest, Key};
use crate::shelf::Shelf;
use offshoot_graph::{CacheErrand, CommandSpec, Needs};
use parking_lot::Mutex;
use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

/// The number is the version of the entries' format, and of the way that keys are made.
const FOLDER: &str = "results-1";
const SALT: &str = "salt";
/// A cache that takes longer than this to say what it has is left alone for the rest of the run.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
/// It is trimmed whenever a run has added this share of the limit, and when the run ends.
const TRIMS_PER_LIMIT: u64 = 16;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A folder or an `s3://` prefix. `None` with `--no-cache`.
    pub place: Option<PathBuf>,
    pub scope: String,
    pub bytes_max: u64,
    /// The program's name. It is no part of any key.
    pub program: String,
    /// Tells orchestrators apart, unless engines are started on this machine.
    pub fleet: Option<String>,
    /// The state folder that `--reuse` names.
    pub reuses: Option<PathBuf>,
}

pub struct Store {
    pub settings: Settings,
    shelf: OnceLock<io::Result<Shelf>>,
    folder_salt: OnceLock<Digest>,
    /// Why it isn't asked any more.
    silence: OnceLock<String>,
    /// The entries that have failed this run, which may not be able to remove them.
    pub spoilt: Mutex<HashSet<String>>,
    /// Since it was last trimmed.
    added_bytes: AtomicU64,
}

impl Store {
    pub fn new(settings: Settings) -> Self {
        let (shelf, folder_salt, silence, spoilt, added_bytes) = Default::default();
        Self { settings, shelf, folder_salt, silence, spoilt, added_bytes }
    }

    pub fn shelf(&self) -> io::Result<&Shelf> {
        if let Some(why) = self.silence.get() {
            return Err(io::Error::other(why.clone()));
        }
        let shelf = self.shelf.get_or_init(|| {
            let mut place = self.settings.place.clone().ok_or(io::ErrorKind::Unsupported)?.into_os_string();
            place.push(if place.as_encoded_bytes().ends_with(b"/") { FOLDER.into() } else { format!("/{FOLDER}") });
            Shelf::at(place.as_ref())
        });
        shelf.as_ref().map_err(|error| io::Error::other(error.to_string()))
    }

    /// Does work that should be quick, without letting a store or a network disk hold the run up.
    pub fn briefly<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (this, (sender, answer)) = (self.clone(), mpsc::channel());
        crate::threads::start(move || drop(sender.send(work(&this))))?;
        answer.recv_timeout(ANSWER_WAIT_MAX).unwrap_or_else(|_| {
            let why = self.silence.get_or_init(|| format!("it gave no answer in {ANSWER_WAIT_MAX:?}"));
            Err(io::Error::other(why.clone()))
        })
    }

    pub fn key(&self, spec: &CommandSpec, errand: &CacheErrand, inputs: &[String], platform: &str) -> io::Result<Key> {
        let salt = if spec.secrets.is_empty() { Digest::default() } else { self.salt()? };
        Ok(Key::new(spec, errand, &Circumstances { scope: &self.settings.scope, platform, inputs, salt }))
    }

    /// It differs between caches, so that projects which share a machine don't take turns at one copy of their folders.
    pub fn folder_key(&self, step: &Digest) -> io::Result<Digest> {
        let salt = match self.folder_salt.get() {
            Some(&salt) => salt,
            None if self.settings.place.is_none() => Digest::default(),
            None => self.salt().map(|salt| *self.folder_salt.get_or_init(|| salt))?,
        };
        Ok(blake3::keyed_hash(&salt, self.note_name("folders", (&self.settings.program, step)).as_bytes()).into())
    }

    fn salt(&self) -> io::Result<Digest> {
        let shelf = self.shelf()?;
        let read = || Ok::<_, io::Error>(shelf.read(SALT)?.map(|salt| Digest::try_from(&salt[..])));
        match read()? {
            Some(Ok(salt)) => Ok(salt),
            unusable => {
                let mut salt = Digest::default();
                getrandom::fill(&mut salt)?;
                // Of the runs that find none, the first to write wins.
                shelf.write(SALT, salt.into(), unusable.is_some())?;
                Ok(read()?.and_then(Result::ok).unwrap_or(salt))
            }
        }
    }

    fn note_name(&self, kind: &str, about: impl serde::Serialize) -> String {
        format!("{kind}-{}", blake3::hash(serde_json::json!((&self.settings.scope, about)).to_string().as_bytes()))
    }

    /// The note about where a hand-off runs, unless that is on this machine.
    fn platform_note(&self, needs: Option<&Needs>) -> Option<String> {
        Some(self.note_name("platform", (self.settings.fleet.as_ref()?, needs?)))
    }

    /// No engine has been asked for yet, so this goes by the last that ran a cached command for the same needs.
    pub fn expected_platform(&self, errand: &CacheErrand) -> io::Result<Option<String>> {
        let Some(note) = self.platform_note(errand.needs.as_ref()) else { return Ok(Some(offshoot_graph::platform())) };
        Ok(self.shelf()?.read(&note)?.map(|platform| String::from_utf8_lossy(&platform).into()))
    }

    fn last_note(&self, errand: &CacheErrand) -> String {
        self.note_name("last", (&self.settings.program, &errand.name))
    }

    pub fn last_key(&self, errand: &CacheErrand) -> io::Result<Option<Key>> {
        let note = self.shelf()?.read(&self.last_note(errand))?;
        let noted: Option<(Key, Digest)> = note.and_then(|note| postcard::from_bytes(&note).ok());
        Ok(noted.and_then(|(key, digest)| (key.digest() == digest).then_some(key)))
    }

    /// Follows the writing of an entry of `bytes`.
    pub fn note_added(&self, errand: &CacheErrand, key: &Key, platform: &str, bytes: u64) -> io::Result<()> {
        let shelf = self.shelf()?;
        self.spoilt.lock().remove(&key.name());
        self.count_added(bytes);
        if let Some(note) = self.platform_note(errand.needs.as_ref()) {
            shelf.write(&note, platform.into(), true)?;
        }
        shelf.write(
            &self.last_note(errand),
            postcard::to_stdvec(&(key, key.digest())).map_err(io::Error::other)?,
            true,
        )?;
        self.trim_if_due()
    }

    pub fn count_added(&self, bytes: u64) {
        self.added_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn trim_if_due(&self) -> io::Result<()> {
        let is_due = self.added_bytes.load(Ordering::Relaxed) >= self.settings.bytes_max / TRIMS_PER_LIMIT;
        if is_due { self.trim() } else { Ok(()) }
    }

    /// Only entries, steps' notes and folders ever go, so nothing else that is kept in the same place is harmed.
    pub fn trim(&self) -> io::Result<()> {
        let is_digest = |name: &str| blake3::Hash::from_hex(name.strip_prefix("last-").unwrap_or(name)).is_ok();
        match self.added_bytes.swap(0, Ordering::Relaxed) {
            0 => Ok(()),
            _ => self
                .shelf()?
                .trim(self.settings.bytes_max, |name| is_digest(name) || name.starts_with(crate::folders::PREFIX)),
        }
    }
}
