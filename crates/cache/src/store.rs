//! What one run knows of the cache, and the small files that are kept beside the entries.
//!
//! | File in `results-1` | Holds |
//! |---|---|
//! | 64 hex digits | An entry |
//! | `used-`, those and more | The label of another step that has had that entry, as in [`crate::uses`] |
//! | `last-` and those | The key of a step's latest entry, to say why it misses |
//! | `dropped-` and those | Random bytes, which change when a version of a step's folders is dropped |
//! | `drops-` and those | A team's number in [`crate::drops`] |
//! | `folders-5-` and more | What [`crate::folders`] keeps |
//! | `salt` | The random bytes that keys with secrets, and those of folders, are made with |

use crate::allowance::Allowance;
use crate::blobs::{BlobStore, Opened};
use crate::catalogue::Label;
use crate::chunks::{COPIED_BYTES_MIN, Source};
use crate::entry::Reader;
use crate::key::{Circumstances, Digest, Key};
use crate::patience::Patience;
use offshoot_blobs::Drops;
use offshoot_graph::{CacheRequest, CommandSpec, Platform};
use offshoot_os::Locale;
use parking_lot::Mutex;
use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

/// Entries of an earlier format have other keys, and leave as new ones are added.
const FOLDER: &str = "results-1";
pub const SALT: &str = "salt";
/// The umask is kept with the locale under this name, since it too changes what every command makes.
pub const UMASK: &str = "umask";
/// It is trimmed whenever a run has added this share of the limit, and when the run ends.
const TRIMS_PER_LIMIT: u64 = 16;
const ALLOWANCES_PER_MEMORY: u64 = 12;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A folder or an `s3://` prefix. `None` with `--no-cache`.
    pub place: Option<PathBuf>,
    /// Nothing is shared between teams.
    pub team: String,
    pub scope: String,
    pub read_only_scopes: Vec<String>,
    /// Only folders go by it, since a result's key has all that the command was given.
    pub project: String,
    /// Folders go by the addresses that the run gives to `read_git` too. `None` if those aren't known as it starts.
    pub repositories: Option<Vec<String>>,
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
    pub locale: Locale,
    pub host_store: offshoot_blobs::Store,
    blobs: OnceLock<io::Result<BlobStore>>,
    folder_salt: OnceLock<Digest>,
    pub patience: Patience,
    pub machine: offshoot_blobs::Machine,
    /// Of `s3://` paths.
    pub endpoint: String,
    /// For what hits read ahead.
    blocks: Arc<Allowance>,
    /// For what is sent to a bucket. Hits hold theirs while they wait, so it is apart.
    pub parts: Arc<Allowance>,
    /// The entries that have failed this run, which may not be able to remove them.
    pub spoilt: Mutex<HashSet<String>>,
    /// Since it was last trimmed.
    added_bytes: AtomicU64,
    trimming: Mutex<()>,
}

pub fn files_at(place: &Path) -> io::Result<BlobStore> {
    let mut place = place.as_os_str().to_owned();
    place.push(if place.as_encoded_bytes().ends_with(b"/") { FOLDER.into() } else { format!("/{FOLDER}") });
    BlobStore::at(place.as_ref())
}

pub fn salt(blobs: &BlobStore) -> io::Result<Digest> {
    let read = || Ok::<_, io::Error>(blobs.read(SALT)?.map(|salt| Digest::try_from(&salt[..])));
    match read()? {
        Some(Ok(salt)) => Ok(salt),
        unusable => {
            let mut salt = Digest::default();
            getrandom::fill(&mut salt)?;
            // Of the runs that find none, the first to write wins.
            blobs.write(SALT, salt.into(), unusable.is_some())?;
            Ok(read()?.and_then(Result::ok).unwrap_or(salt))
        }
    }
}

impl Store {
    pub fn new(settings: Settings, locale: Locale, host_store: offshoot_blobs::Store, memory_bytes: u64) -> Self {
        let [blocks, parts] = [(); 2].map(|()| Allowance::new(memory_bytes / ALLOWANCES_PER_MEMORY));
        let endpoint =
            offshoot_s3::Object::parse(b"s3://any/object").map(|it| it.endpoint().into()).unwrap_or_default();
        let (machine, blobs, folder_salt, patience, spoilt, added_bytes, trimming) = Default::default();
        Self {
            machine,
            settings,
            locale,
            host_store,
            endpoint,
            blocks,
            parts,
            blobs,
            folder_salt,
            patience,
            spoilt,
            added_bytes,
            trimming,
        }
    }

    pub fn blobs(&self) -> io::Result<&BlobStore> {
        self.patience.check()?;
        let blobs =
            self.blobs.get_or_init(|| files_at(self.settings.place.as_ref().ok_or(io::ErrorKind::Unsupported)?));
        blobs.as_ref().map_err(|error| io::Error::other(error.to_string()))
    }

    /// As [`Patience::wait_for`].
    pub fn briefly<T: Send + 'static>(
        self: &Arc<Self>,
        bytes: u64,
        work: impl FnOnce(&Arc<Self>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let this = self.clone();
        self.patience.wait_for(bytes, move || work(&this))
    }

    pub fn is_local(&self) -> bool {
        self.settings.fleet.is_none()
    }

    pub fn label(&self, step: String) -> Label {
        let Settings { team, scope, project, program, .. } = self.settings.clone();
        Label { team, scope, project, program, step }
    }

    pub fn read_entry(&self, opened: Opened, key: &Key, request: &CacheRequest) -> io::Result<Reader> {
        let step = blake3::hash(self.note_name("results", (&self.settings.program, &request.name)).as_bytes()).into();
        let (drops, origin) =
            if opened.len < COPIED_BYTES_MIN { Default::default() } else { (self.drops()?, self.origin()?) };
        let url = self.blobs()?.url(&key.name());
        let source = Source { key: key.digest(), step, drops, len: opened.len, url, origin };
        // Engines on this machine would only copy what is on its disk already.
        let has_far_readers = self.settings.fleet.is_some() && source.len >= COPIED_BYTES_MIN;
        Reader::new(opened, source, has_far_readers, (&self.patience, &self.blocks), &self.host_store)
    }

    /// Those that are read, with the run's own first.
    pub fn scopes(&self) -> impl Iterator<Item = &String> {
        let Settings { scope, read_only_scopes, .. } = &self.settings;
        [scope].into_iter().chain(read_only_scopes.iter().filter(move |other| *other != scope))
    }

    /// Whether its command runs on the root's machine.
    pub fn is_here(&self, request: &CacheRequest) -> bool {
        self.is_local() || request.needs.is_none()
    }

    pub fn provided(&self, spec: &CommandSpec, request: &CacheRequest) -> offshoot_blobs::Provided {
        if self.is_here(request) { self.machine.provides(spec) } else { Default::default() }
    }

    pub fn key(
        &self,
        spec: &CommandSpec,
        request: &CacheRequest,
        inputs: &[String],
        (scope, platform): (&str, &str),
    ) -> io::Result<Key> {
        let provided = self.provided(spec, request);
        let salt = if spec.secrets.is_empty()
            && !crate::key::gives_masked_stderr(spec, request)
            && provided.variables.is_empty()
        {
            Digest::default()
        } else {
            self.salt()?
        };
        Ok(Key::new(
            spec,
            request,
            &Circumstances {
                team: &self.settings.team,
                scope,
                platform,
                is_local: self.is_local(),
                endpoint: &self.endpoint,
                provided,
                locale: &self.locale,
                inputs,
                salt,
            },
        ))
    }

    /// It differs between caches, so that projects which share a machine don't take turns at one copy of their folders.
    /// It is the same in every scope, since the command's path has it, and folders come back only at their own path.
    pub fn folder_key(&self, step: &Digest) -> io::Result<Digest> {
        let salt = match self.folder_salt.get() {
            Some(&salt) => salt,
            None if self.settings.place.is_none() => Digest::default(),
            None => self.salt().map(|salt| *self.folder_salt.get_or_init(|| salt))?,
        };
        let Settings { project, repositories, program, .. } = &self.settings;
        let name = self.note_name("folders", (project, repositories, program, step, self.locale.get(UMASK)));
        Ok(blake3::keyed_hash(&salt, name.as_bytes()).into())
    }

    fn salt(&self) -> io::Result<Digest> {
        salt(self.blobs()?)
    }

    /// As it is now.
    pub fn drops(&self) -> io::Result<Drops> {
        crate::drops::read(self.blobs()?, &self.settings.team)
    }

    pub fn origin(&self) -> io::Result<bytes::Bytes> {
        let place = self.settings.place.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        crate::drops::origin(place, self.blobs()?, &self.settings.team)
    }

    fn note_name(&self, kind: &str, about: impl serde::Serialize) -> String {
        format!("{kind}-{}", blake3::hash(serde_json::json!((&self.settings.team, about)).to_string().as_bytes()))
    }

    /// The one that it asks for. An entry is filed under the one that it was made on, so an engine of another gives no hit.
    pub fn platform_of(&self, request: &CacheRequest) -> String {
        let asked = request.needs.clone().filter(|_| !self.is_local()).unwrap_or_default();
        let own = Platform::own();
        Platform { os: asked.os.unwrap_or(own.os), arch: asked.arch.unwrap_or(own.arch) }.to_string()
    }

    fn last_note(&self, scope: &str, request: &CacheRequest) -> String {
        self.note_name("last", (scope, &self.settings.program, &request.name))
    }

    pub fn last_key(&self, scope: &str, request: &CacheRequest) -> io::Result<Option<Key>> {
        let note = self.blobs()?.read(&self.last_note(scope, request))?;
        let noted: Option<(Key, Digest)> = note.and_then(|note| postcard::from_bytes(&note).ok());
        Ok(noted.and_then(|(key, digest)| (key.digest() == digest).then_some(key)))
    }

    /// Follows the writing of an entry of `bytes`.
    pub fn note_added(self: &Arc<Self>, request: &CacheRequest, key: &Key, bytes: u64) -> io::Result<()> {
        let blobs = self.blobs()?;
        self.spoilt.lock().remove(&key.name());
        self.count_added(bytes);
        if bytes >= COPIED_BYTES_MIN {
            // Its readers need one for their copies, and may have no right to write.
            self.salt()?;
        }
        blobs.write(
            &self.last_note(&self.settings.scope, request),
            postcard::to_stdvec(&(key, key.digest())).map_err(io::Error::other)?,
            true,
        )?;
        self.trim_if_due()
    }

    pub fn count_added(&self, bytes: u64) {
        self.added_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// It doesn't wait, since a large cache is slow to list.
    pub fn trim_if_due(self: &Arc<Self>) -> io::Result<()> {
        let (this, added_bytes) = (self.clone(), self.added_bytes.load(Ordering::Relaxed));
        if added_bytes < self.settings.bytes_max / TRIMS_PER_LIMIT {
            return Ok(());
        }
        crate::threads::start(move || _ = this.trimming.try_lock().map(|_only| this.trim()))
    }

    pub fn trim_at_last(self: &Arc<Self>) -> io::Result<()> {
        if self.added_bytes.load(Ordering::Relaxed) == 0 && !self.trimming.is_locked() {
            return self.patience.check();
        }
        self.briefly(0, |this| {
            let _only = this.trimming.lock();
            this.trim()
        })
    }

    fn trim(&self) -> io::Result<()> {
        match self.added_bytes.swap(0, Ordering::Relaxed) {
            0 => Ok(()),
            _ => crate::eviction::trim(self.blobs()?, self.settings.bytes_max),
        }
    }
}
