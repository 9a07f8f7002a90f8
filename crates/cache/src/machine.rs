//! What the root can know of the machine's part in a result, for a command that runs on the root's own.

use crate::key::Digest;
use offshoot_graph::CommandSpec;
use offshoot_os::supervise::PASS_ENV_VARIABLE;
use offshoot_os::{os_str_bytes, os_string_from_bytes, path_from_bytes};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::env;
use std::path::PathBuf;

#[derive(Clone, Default, serde::Serialize)]
pub struct Provided {
    /// The hash of the file that each step starts, unless that is a script or one of its inputs.
    programs: Vec<Option<Digest>>,
    pub variables: BTreeMap<String, Vec<u8>>,
}

/// Each program is read once in a run.
#[derive(Default)]
pub struct Machine(Mutex<HashMap<PathBuf, Option<Digest>>>);

impl Machine {
    pub fn provides(&self, spec: &CommandSpec) -> Provided {
        let passed = env::var(PASS_ENV_VARIABLE).unwrap_or_default();
        let with_value = |name: &str| Some((name.into(), os_str_bytes(&env::var_os(name)?).into()));
        let steps = (0..=spec.later_steps.len()).filter(|step| spec.image.is_none() && !spec.scripts.contains(step));
        Provided {
            programs: steps.map(|step| self.program(spec, step)).collect(),
            variables: passed.split(',').map(str::trim).filter_map(with_value).collect(),
        }
    }

    fn program(&self, spec: &CommandSpec, step: usize) -> Option<Digest> {
        let name = path_from_bytes([&spec.argv].into_iter().chain(&spec.later_steps).nth(step)?.first()?);
        let mut own = spec.env.iter().chain(spec.step_settings.get(step).into_iter().flat_map(|it| &it.env));
        let path = own.rfind(|(name, _)| name == "PATH").map(|(_, path)| os_string_from_bytes(path));
        let path = path.or_else(|| env::var_os("PATH")).filter(|_| name.components().count() == 1).unwrap_or_default();
        let can_run = |file: &PathBuf| {
            file.is_absolute()
                && file.metadata().is_ok_and(|it| it.is_file() && offshoot_os::file_mode(&it) & 0o111 != 0)
        };
        let file = env::split_paths(&path).map(|folder| folder.join(&name)).chain([name.clone()]).find(can_run)?;
        *self.0.lock().entry(file).or_insert_with_key(|file| offshoot_blobs::hash_of_file(file).ok())
    }
}
