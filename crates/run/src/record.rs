//! What a run stores so that it can be resumed, whatever has become of its program's files.

use crate::error::{Error, Result};
use crate::options::GivenOptions;
use crate::sources::Sources;
use offshoot_graph::{Program, Value};
use offshoot_s3::notes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

const VERSION: u32 = 1;
/// The options as the last `resume` that changed them left them. It is named for its run, like the scratch folder.
const OPTIONS_FILE_STEM: &str = "options";

/// It opens the journal, and changes only when a success drops its arguments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// Random, in hex.
    pub id: String,
    pub sources: Sources,
    /// Each is `NAME=VALUE`.
    pub arguments: Vec<String>,
    pub options: GivenOptions,
    pub working_directory: PathBuf,
    /// The first root's, which every command gets. Releases before 0.2.0 stored none.
    pub locale: Option<offshoot_os::Locale>,
    /// The first root's, which every engine takes. Releases before 0.2.0 stored none.
    pub umask: Option<u32>,
    /// The first root's, which cached hand-offs ask for. Releases before 0.5.0 stored none.
    pub platform: Option<offshoot_graph::Platform>,
    /// The places of the secrets that a submitter sent. No service may put its own in their stead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sent_secrets: Vec<String>,
    /// The working directory is the run's own and is backed up in the store, so any replica can make it again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_movable: bool,
    /// Its first root was confined, and so must every later one be.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_isolated: bool,
    /// Of its page at the service that began it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub url: String,
    /// Each later root must [announce](crate::take_overs) itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub announces_take_overs: bool,
    /// The version of the binary's own treatments, if the program calls any. Releases before 0.4.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub treatments: Option<String>,
    /// Its roots keep a [history](crate::secret_history) of its secrets. Releases before 0.5.0 kept none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_secret_history: bool,
    /// It has succeeded, and its arguments have gone, since they may have been confidential.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_concluded: bool,
    /// Its id at the service that began it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub service_id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<crate::group::Place>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    content: T,
}

impl Record {
    pub fn encode(&self) -> Result<Vec<u8>> {
        encode(self).map_err(|error| Error::invalid(format!("cannot record the working directory: {error}")))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode(bytes)
    }

    /// `None` if nothing of a run was ever saved there. It changes nothing, so the run may be live.
    pub fn read(state: &Path) -> Result<Option<Self>> {
        offshoot_storage::recorded_run(state).map_err(Error::of)?.as_deref().map(decode).transpose()
    }

    /// The same where there must be one.
    pub fn require(state: &Path) -> Result<Self> {
        let advice = "Give the folder that `offshoot run` used for `--state`";
        Self::read(state)?.ok_or_else(|| Error::invalid(format!("`{}` holds no run. {advice}", state.display())))
    }

    /// What its steps' ids are made from. A service's run keeps it even if a restore makes the run begin again.
    pub fn step_seed(&self) -> [u8; 32] {
        blake3::hash(self.service_id.as_ref().unwrap_or(&self.id).as_bytes()).into()
    }

    /// A concluded run has none, and no root will need any.
    pub fn bind_arguments(&self, program: &Program) -> Result<Vec<Value>> {
        if self.is_concluded {
            return Ok(Vec::new());
        }
        offshoot_lang::bind_arguments(program, &self.arguments).map_err(Error::invalid)
    }

    /// The options that the run last had.
    pub fn latest_options(&self, state: &Path) -> Result<GivenOptions> {
        let read = || match self.with_options_note(state, notes::read)?.flatten() {
            Some(note) => Ok(note),
            // Earlier releases kept them here for any state.
            None => fs::read(self.options_path(state)),
        };
        match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(self.options.clone()),
            read => decode(&read.map_err(Error::cannot("read the run's options"))?),
        }
    }

    pub fn save_options(&self, state: &Path, options: &GivenOptions) -> io::Result<()> {
        let content = encode(options)?;
        match self.with_options_note(state, |url| notes::write(url, content.clone()))? {
            Some(()) => Ok(()),
            None => offshoot_os::replace_private_file(&self.options_path(state), &content),
        }
    }

    /// `None` for a local state. The note is in a folder that globs pass over.
    fn with_options_note<T>(
        &self,
        state: &Path,
        call: impl FnOnce(&str) -> offshoot_s3::Result<T>,
    ) -> io::Result<Option<T>> {
        let name = format!("{OPTIONS_FILE_STEM}-{}.json", self.id);
        let Some(url) = crate::folder::note_url(state, &name) else { return Ok(None) };
        let timeout = self.options.parse().ok().and_then(|options| options.timeout);
        offshoot_s3::limits::within(timeout, || call(&url)).map(Some).map_err(io::Error::other)
    }

    /// The run's folder in a `--scratch`. Two roots of a run may live at once, as with a copy of its state, but never
    /// with one local folder.
    pub fn scratch_name(&self, state: &Path) -> String {
        let local = crate::folder::local(state);
        let place = blake3::hash(offshoot_os::path_bytes(&local.canonicalize().unwrap_or(local)));
        format!("offshoot-{}-{}", self.id, &place.to_hex()[..8])
    }

    fn options_path(&self, state: &Path) -> PathBuf {
        crate::folder::local(state).join(format!("{OPTIONS_FILE_STEM}-{}.json", self.id))
    }
}

fn encode(content: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec(&Versioned { version: VERSION, content })
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let damaged = |error| Error::invalid(format!("the run's record is damaged: {error}"));
    match serde_json::from_slice::<Versioned<serde_json::Value>>(bytes).map_err(damaged)? {
        Versioned { version: VERSION, content } => serde_json::from_value(content).map_err(damaged),
        Versioned { version, .. } => {
            Err(Error::invalid(format!("the run's record has version {version}, and this offshoot reads {VERSION}")))
        }
    }
}
