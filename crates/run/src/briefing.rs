//! What a service tells a root that it starts. It is a private file, since any user can read a command line.

use crate::error::{Error, Result};
use crate::term::Term;
use crate::{Options, secrets};
use offshoot_core::Outcome;
use offshoot_graph::Release;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Has the key to a briefing's secrets. Each has its own, which is on no disk, so a file that is left gives none away.
const KEY_VARIABLE: &str = "OFFSHOOT_BRIEFING_KEY";
const SECRETS_CONTEXT: &str = "offshoot briefing 1";
const REST_CONTEXT: &str = "offshoot briefing's arguments 1";

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Briefing {
    /// The parameters of a new run, each as `NAME=VALUE`.
    pub arguments: Vec<String>,
    /// The release that accepted a new run.
    pub edition: Option<Release>,
    /// Those of a new run's submitter.
    pub umask: Option<u32>,
    pub locale: Option<offshoot_os::Locale>,
    /// A new run was accepted before the service's data was copied, so it may have begun in the original.
    pub may_have_begun: bool,
    /// When the service accepted a new run, in seconds since 1970.
    pub submitted_at: Option<f64>,
    /// The `--again` of the resume that gives such a run its first root.
    pub again: Vec<String>,
    /// A new run's id at the service.
    pub id: Option<String>,
    pub secrets: secrets::Sent,
    /// In the file, they are here instead.
    pub encrypted_secrets: Vec<u8>,
    /// For the [history](crate::secret_history) of the run's secrets.
    pub secret_keys: Vec<crate::secret_history::Key>,
    /// In the file, those and the arguments are here instead.
    pub encrypted_rest: Vec<u8>,
    /// The places of the service's own that the run may have, unless it is isolated.
    pub allowed_secrets: Option<Vec<String>>,
    /// The run is to end like this, and only its `finally` is to run.
    pub ended: Option<Outcome>,
    /// As in [`offshoot_core::Settings`].
    pub request: Option<u64>,
    /// As in [`offshoot_core::Succession`].
    pub root_name: Option<u64>,
    pub exited_roots: Vec<u64>,
    /// The last root's machine may be among these.
    pub silences: Vec<offshoot_custody::Silence>,
    /// If the last root was parked for an engine.
    pub kept_turn: Option<KeptTurn>,
    /// If the run's state is in object storage.
    #[serde(rename = "turn")]
    pub term: Option<Term>,
    /// How the path of the working directory ends if a service made one for the run, and where this service keeps that.
    pub own_directory: Option<(PathBuf, PathBuf)>,
    /// This service has made the run's own folder, with any upload.
    pub has_own_directory: bool,
    /// The service's folder for the run, if what the root writes there is to be sent to the store.
    pub outbox: Option<PathBuf>,
    /// A root of release 0.4.0 exits once this file has been replaced. Later ones watch their journals.
    pub lock: Option<PathBuf>,
    /// The next run of its group starts as it ends, so no command may outlast it.
    pub is_in_group: bool,
    /// It counts instead of the record's, since the service's folder may have moved.
    pub place: Option<crate::group::Place>,
    /// Where a replica keeps its [`Bulletin`](crate::take_overs::Bulletin), if that covers the run.
    pub bulletin: Option<PathBuf>,
    /// If the run may move between replicas, the folders that all of them have.
    pub shared_paths: Option<Vec<PathBuf>>,
    /// The `--scratch` of the host that the root is on, which has that host's store.
    pub host_scratch: Option<PathBuf>,
    /// The most that the operator allows, whatever the run's own options say.
    pub memory_max: Option<u64>,
    pub spool_max: Option<u64>,
    /// Where the service gives tokens for `identity`, if the run may have any.
    pub identity_url: Option<String>,
    pub forbids_commands: bool,
    /// If the run is isolated. It leaves out the run's own folder.
    pub confinement: Option<offshoot_graph::Confinement>,
}

/// What a run has kept while it waited for an engine without a root.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptTurn {
    pub comeback: offshoot_core::Comeback,
    /// Since it was submitted.
    pub age: std::time::Duration,
    pub timeout_left: Option<std::time::Duration>,
}

/// Encrypts or decrypts, with a key that is used for nothing else in that `context`.
fn apply_key(context: &str, key: &str, bytes: &[u8]) -> Vec<u8> {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_derive_key(context).update(key.as_bytes()).finalize_xof().fill(&mut stream);
    bytes.iter().zip(stream).map(|(byte, other)| byte ^ other).collect()
}

impl Briefing {
    /// Only that `root` can then read them. `key` must be random and new.
    pub fn encrypt_secrets(&mut self, key: &str, root: &mut std::process::Command) {
        if !self.secrets.is_empty() {
            let plain = serde_json::json!(std::mem::take(&mut self.secrets)).to_string();
            self.encrypted_secrets = apply_key(SECRETS_CONTEXT, key, plain.as_bytes());
            root.env(KEY_VARIABLE, key);
        }
    }

    /// The same for the arguments and the keys. Only a root of this release can read those.
    pub fn encrypt_rest(&mut self, key: &str, root: &mut std::process::Command) {
        let rest = serde_json::json!([std::mem::take(&mut self.arguments), std::mem::take(&mut self.secret_keys)]);
        self.encrypted_rest = apply_key(REST_CONTEXT, key, rest.to_string().as_bytes());
        root.env(KEY_VARIABLE, key);
    }

    /// It isn't synced, since each root gets its own.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let mut file = offshoot_os::private_file_options().write(true).create(true).truncate(true).open(path)?;
        io::Write::write_all(&mut file, &serde_json::to_vec(self)?)
    }

    /// Removes the file, since it may hold secrets.
    pub fn take(path: &Path) -> Result<Self> {
        let read = || -> io::Result<Self> {
            let content = fs::read(path)?;
            fs::remove_file(path)?;
            let mut briefing: Self = serde_json::from_slice(&content)?;
            if !briefing.encrypted_secrets.is_empty() {
                let key = std::env::var(KEY_VARIABLE).map_err(io::Error::other)?;
                briefing.secrets =
                    serde_json::from_slice(&apply_key(SECRETS_CONTEXT, &key, &briefing.encrypted_secrets))?;
            }
            if !briefing.encrypted_rest.is_empty() {
                let key = std::env::var(KEY_VARIABLE).map_err(io::Error::other)?;
                (briefing.arguments, briefing.secret_keys) =
                    serde_json::from_slice(&apply_key(REST_CONTEXT, &key, &briefing.encrypted_rest))?;
            }
            Ok(briefing)
        };
        read().map_err(|error| Error::invalid(format!("cannot read `{}`: {error}", path.display())))
    }

    /// Whether the run began in a folder of a service's that isn't this one's, as after its data folder was moved.
    pub fn has_left(&self, working_directory: &Path) -> bool {
        self.own_directory.as_ref().is_some_and(|(end, here)| {
            working_directory.ends_with(end)
                && working_directory.canonicalize().as_deref().unwrap_or(working_directory) != here
        })
    }

    /// The run's own folder, if its outputs there are backed up in the store.
    pub fn movable_directory(&self) -> Option<&Path> {
        self.own_directory.as_ref().filter(|_| self.has_own_directory && self.outbox.is_some()).map(|(_, here)| &**here)
    }

    /// Puts its confinement in force, for this whole process.
    pub fn confine(&self) -> Result<()> {
        use offshoot_storage::confinement::{check_links_in, confine};
        let Some(mut confinement) = self.confinement.clone() else { return Ok(()) };
        let own = self.own_directory.as_ref().and_then(|(_, here)| here.canonicalize().ok());
        confinement.own_folder = own.as_ref().map(|folder| folder.to_string_lossy().into());
        confinement.places.extend(confinement.own_folder.clone());
        confine(confinement);
        own.iter().try_for_each(|folder| check_links_in(folder)).map_err(|fault| Error::invalid(fault.to_string()))
    }

    pub fn cap(&self, options: &mut Options) {
        options.memory = options.memory.min(self.memory_max.unwrap_or(u64::MAX));
        options.spool = options.spool.min(self.spool_max.unwrap_or(u64::MAX));
    }
}
