//! What can be known of this machine's part in the result of a command that runs on it.

use offshoot_graph::CommandSpec;
use offshoot_os::supervise::PASS_ENV_VARIABLE;
use offshoot_os::{FileIdentity, file_identity, os_str_bytes, os_string_from_bytes, path_from_bytes};
use std::collections::{BTreeMap, HashMap};
use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, SystemTime};

/// A file that changed less long ago may change again within one tick of its disk's clock.
const SETTLING_TIME: Duration = Duration::from_secs(3);

type Digest = [u8; 32];

#[derive(Clone, Default, serde::Serialize)]
pub struct Provided {
    /// The hash of the file that each step starts, unless that is a script or one of its inputs.
    programs: Vec<Option<Digest>>,
    pub variables: BTreeMap<String, Vec<u8>>,
    /// One of the programs has been seen with other content, so there is no telling which a command has run.
    #[serde(skip)]
    pub has_changed: bool,
}

/// Those of `OFFSHOOT_PASS_ENV`.
pub fn passed_variables() -> BTreeMap<String, Vec<u8>> {
    let with_value = |name: &str| Some((name.into(), os_str_bytes(&env::var_os(name)?).into()));
    env::var(PASS_ENV_VARIABLE).unwrap_or_default().split(',').map(str::trim).filter_map(with_value).collect()
}

#[derive(Default)]
pub struct Machine(Mutex<Programs>);

#[derive(Default)]
struct Programs {
    hashes: HashMap<FileIdentity, Digest>,
    /// What each name first led to on each `PATH`, and whether it has led to anything else since.
    found: HashMap<(PathBuf, OsString), (Option<Digest>, bool)>,
}

impl Machine {
    pub fn provides(&self, spec: &CommandSpec) -> Provided {
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let steps = (0..=spec.later_steps.len()).filter(|step| spec.image.is_none() && !spec.scripts.contains(step));
        let (programs, changes): (_, Vec<bool>) = steps.map(|step| known.of_step(spec, step)).unzip();
        Provided { programs, variables: passed_variables(), has_changed: changes.contains(&true) }
    }
}

impl Programs {
    /// With whether it has changed.
    fn of_step(&mut self, spec: &CommandSpec, step: usize) -> (Option<Digest>, bool) {
        let name = [&spec.argv].into_iter().chain(&spec.later_steps).nth(step).and_then(|argv| argv.first());
        let name = name.map(|name| path_from_bytes(name)).unwrap_or_default();
        let mut own = spec.env.iter().chain(spec.step_settings.get(step).into_iter().flat_map(|it| &it.env));
        let path = own.rfind(|(name, _)| name == "PATH").map(|(_, path)| os_string_from_bytes(path));
        let path = path.or_else(|| env::var_os("PATH")).filter(|_| name.components().count() == 1).unwrap_or_default();
        let can_run = |file: &PathBuf| {
            file.is_absolute()
                && file.metadata().is_ok_and(|it| it.is_file() && offshoot_os::file_mode(&it) & 0o111 != 0)
        };
        let file = env::split_paths(&path).map(|folder| folder.join(&name)).chain([name.clone()]).find(can_run);
        let hash = file.and_then(|file| self.hash(&file));
        let (first, has_changed) = self.found.entry((name, path)).or_insert((hash, false));
        *has_changed |= *first != hash;
        (hash, *has_changed)
    }

    fn hash(&mut self, file: &Path) -> Option<Digest> {
        let settled = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(SETTLING_TIME);
        let identity = file_identity(&file.metadata().ok()?);
        let hash = self.hashes.get(&identity).copied().or_else(|| crate::hash_of_file(file).ok())?;
        if identity.changed_ns < settled.as_nanos() as i64 {
            self.hashes.insert(identity, hash);
        }
        Some(hash)
    }
}
