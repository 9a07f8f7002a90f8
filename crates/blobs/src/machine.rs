//! What can be known of this machine's part in the result of a command that runs on it.

use offshoot_graph::{CommandSpec, HostProgram};
use offshoot_os::supervise::PASS_ENV_VARIABLE;
use offshoot_os::{FileIdentity, file_identity, os_str_bytes, os_string_from_bytes, path_from_bytes};
use std::collections::{BTreeMap, HashMap};
use std::env;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, SystemTime};

/// A file that changed less long ago may change again within one tick of its disk's clock.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// Of a script, of ELF, and of Mach-O for one processor or several.
const PROGRAM_STARTS: [&[u8]; 4] = [b"#!", b"\x7fELF", b"\xcf\xfa\xed\xfe", b"\xca\xfe\xba\xbe"];

type Digest = [u8; 32];

#[derive(Clone, Default, serde::Serialize)]
pub struct Provided {
    /// The hash of the file that each step starts, unless that is a script or one of its inputs.
    programs: Vec<Option<Digest>>,
    /// The same for each other program that it names.
    named: Vec<Digest>,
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
    found: HashMap<HostProgram, (Option<Digest>, bool)>,
}

impl Machine {
    pub fn provides(&self, spec: &CommandSpec) -> Provided {
        let words = Vec::from_iter(spec.named_programs().into_iter().map(|word| (names_program(&word), word)));
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (programs, mut changes): (_, Vec<bool>) =
            spec.host_programs().into_iter().map(|it| known.look_at(it)).unzip();
        let mut named = Vec::new();
        for (is_program, word) in words {
            // Most words are data, of which a run has no end.
            if is_program || known.found.contains_key(&word) {
                let (hash, has_changed) = known.look_at(word);
                named.extend(hash);
                changes.push(has_changed);
            }
        }
        Provided { programs, named, variables: passed_variables(), has_changed: changes.contains(&true) }
    }

    /// The hash of its file, if it has one. `None` if that may have changed `since`.
    pub fn steady_hash(&self, program: HostProgram, since: SystemTime) -> Option<Option<Digest>> {
        let since_ns = since.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as i64;
        let (hash, has_changed) = self.0.lock().unwrap_or_else(PoisonError::into_inner).look_at(program.clone());
        let metadata = find(&program).and_then(|file| file.metadata().ok());
        (!has_changed && metadata.is_none_or(|it| file_identity(&it).changed_ns <= since_ns)).then_some(hash)
    }
}

fn find(program: &HostProgram) -> Option<PathBuf> {
    let (name, path) = (path_from_bytes(&program.name), program.path.as_deref().map(os_string_from_bytes));
    let path = path.or_else(|| env::var_os("PATH")).filter(|_| name.components().count() == 1).unwrap_or_default();
    let can_run = |file: &PathBuf| {
        file.is_absolute() && file.metadata().is_ok_and(|it| it.is_file() && offshoot_os::file_mode(&it) & 0o111 != 0)
    };
    env::split_paths(&path).map(|folder| folder.join(&name)).chain([name.clone()]).find(can_run)
}

/// On some disks any file may be run, so a whole path may as well be that of a large piece of data.
fn names_program(word: &HostProgram) -> bool {
    let starts_as_program = |file: PathBuf| {
        let start = std::fs::File::open(file).and_then(|file| offshoot_os::read_at(&file, 0, 4));
        start.is_ok_and(|start| PROGRAM_STARTS.iter().any(|it| start.starts_with(it)))
    };
    find(word).is_some_and(|file| !word.name.contains(&b'/') || starts_as_program(file))
}

impl Programs {
    /// With whether it has changed.
    fn look_at(&mut self, program: HostProgram) -> (Option<Digest>, bool) {
        let hash = find(&program).and_then(|file| self.hash(&file));
        let (first, has_changed) = self.found.entry(program).or_insert((hash, false));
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
