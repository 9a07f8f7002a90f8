//! A run's files, one by one: the plain files of its [download](crate::outputs), and its commands' reports and artifacts.

use crate::archive::Packing;
use crate::folder::RunFolder;
use crate::model::{FileList, ListedFile, Run};
use crate::outputs::Outputs;
use crate::{Error, Result};
use bytes::Bytes;
use offshoot_engine::reporting::{Attached, Manifest};
use offshoot_os::PathHandle;
use offshoot_run::folder::ATTACHED;
use offshoot_storage::{BackedUpBodies, BackedUpOutputs, Content};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex};

const CHUNK_BYTES: u64 = 256 << 10;
/// Bounds the memory of a [`LastChoice`].
const CHOSEN_NAMES_MAX: usize = 100_000;

pub type Chunks = Box<dyn Iterator<Item = io::Result<Bytes>> + Send>;

/// All of its methods block.
pub struct RunFiles {
    pub run: Run,
    pub has_run: bool,
    pub folder: RunFolder,
    pub last_choice: Arc<LastChoice>,
}

/// The names of the outputs on disk of the ended run that was last asked for one. Choosing them walks all of them.
#[derive(Default)]
pub struct LastChoice(Mutex<Option<Choice>>);

struct Choice {
    run: String,
    /// A run that is resumed ends at another time.
    finished_at: f64,
    names: HashSet<PathBuf>,
}

impl LastChoice {
    fn has(&self, run: &Run, name: &Path) -> bool {
        let choice = self.0.lock().expect("nothing panics with it");
        choice
            .as_ref()
            .is_some_and(|it| it.run == run.id && Some(it.finished_at) == run.finished_at && it.names.contains(name))
    }

    fn keep(&self, run: &Run, outputs: Packing) {
        if let Some(finished_at) = run.finished_at.filter(|_| outputs.files.len() <= CHOSEN_NAMES_MAX) {
            let choice = Choice { run: run.id.clone(), finished_at, names: outputs.files.into_keys().collect() };
            *self.0.lock().expect("nothing panics with it") = Some(choice);
        }
    }
}

pub struct OpenFile {
    pub bytes: u64,
    place: Place,
}

enum Place {
    Disk(File),
    Backup {
        bodies: BackedUpBodies,
        start: u64,
    },
    /// With the URL of the run's state.
    Store(Attached, String),
}

impl RunFiles {
    pub fn list(&self) -> Result<FileList> {
        let (outputs, elsewhere) = self.outputs()?;
        let mut list = FileList { files: Vec::new(), elsewhere, only_in_archive: 0 };
        for (name, bytes) in lengths(&outputs).map_err(Error::cannot("list the run's files"))? {
            match listed(name, "output", bytes).filter(|_| !is_attached(name)) {
                Some(file) => list.files.push(file),
                None => list.only_in_archive += 1,
            }
        }
        let mut in_store = self.attached_in_store()?;
        let mut attached = attached_only_in(&self.folder, &self.run.state)?;
        attached.retain(|file| !in_store.contains_key(&file.path));
        for (folder, kind) in ATTACHED {
            let start = list.files.len();
            let stored = in_store.extract_if(.., |path, _| Path::new(path).starts_with(folder));
            list.files.extend(stored.map(|(path, file)| ListedFile { path, kind, bytes: file.bytes }));
            list.files.extend(attached.extract_if(.., |file| file.kind == kind));
            list.files[start..].sort_by(|one, other| Path::new(&one.path).cmp(other.path.as_ref()));
        }
        Ok(list)
    }

    fn attached_in_store(&self) -> Result<BTreeMap<String, Attached>> {
        let all = crate::reports::is_url(&self.run.state).then(|| Attached::all(&self.run.state));
        all.unwrap_or(Ok(BTreeMap::new())).map_err(Error::cannot("list the run's reports and artifacts"))
    }

    /// `None` unless the list has it.
    pub fn open(&self, name: &Path) -> Result<Option<OpenFile>> {
        let opened = if is_attached(name) {
            match self.attached_in_store()?.remove(&*name.to_string_lossy()) {
                Some(file) => {
                    Ok(Some(OpenFile { bytes: file.bytes, place: Place::Store(file, self.run.state.clone()) }))
                }
                None => open_through_no_link(&self.folder.local_state, name),
            }
        } else if self.last_choice.has(&self.run, name) {
            open_through_no_link(&self.folder.work(), name)
        } else {
            match self.outputs()?.0 {
                Packing { backed_up: Some(outputs), .. } => Ok(open_in_backup(outputs, name)),
                outputs if outputs.files.contains_key(name) => {
                    self.last_choice.keep(&self.run, outputs);
                    open_through_no_link(&self.folder.work(), name)
                }
                _ => Ok(None),
            }
        };
        opened.map_err(Error::cannot("open the run's file"))
    }

    /// With the count of those that aren't in the run's own folder.
    fn outputs(&self) -> Result<(Packing, usize)> {
        match Outputs::find(&self.run, self.has_run, &self.folder)? {
            Outputs::Loose(packing, elsewhere) => {
                if packing.backed_up.is_some() {
                    crate::reports::check_not_removed(&self.run.state, self.run.status.is_success())?;
                }
                Ok((*packing, elsewhere))
            }
            Outputs::Packed(_) => Err(Error::Conflict(
                "the run ended before its service had replicas, so its outputs come only as one archive".into(),
            )),
        }
    }
}

/// The reports and artifacts that no root was to send to the store: those of a local state, or of release 0.5.0.
pub fn attached_only_in(folder: &RunFolder, state: &str) -> Result<Vec<ListedFile>> {
    let list = || {
        let mut files = Vec::new();
        for (name, kind) in ATTACHED {
            let (mut attached, source) = (Packing::default(), folder.local_state.join(name));
            if source.is_dir() {
                attached.add(&source, name.into(), &|_| true)?;
            }
            files.extend(lengths(&attached)?.into_iter().filter_map(|(name, bytes)| listed(name, kind, bytes)));
        }
        // A move to replicas that was undone has left a manifest too.
        if crate::reports::is_url(state) {
            let for_store = Manifest::of(&folder.local_state).files()?;
            files.retain(|file| !for_store.contains_key(&file.path));
        }
        io::Result::Ok(files)
    };
    list().map_err(Error::cannot("list the run's files"))
}

fn listed(name: &Path, kind: &'static str, bytes: Option<u64>) -> Option<ListedFile> {
    Some(ListedFile { path: name.to_str()?.replace(std::path::MAIN_SEPARATOR, "/"), kind, bytes: bytes? })
}

fn is_attached(name: &Path) -> bool {
    ATTACHED.iter().any(|(folder, _)| name.starts_with(folder))
}

/// Of all but the folders. A link has none.
fn lengths(packing: &Packing) -> io::Result<Vec<(&Path, Option<u64>)>> {
    let mut lengths = Vec::new();
    for (name, source) in &packing.files {
        let file = source.symlink_metadata()?;
        lengths.extend((!file.is_dir()).then(|| (name.as_path(), file.is_file().then_some(file.len()))));
    }
    for (name, item, bytes) in packing.backed_up.iter().flat_map(|outputs| &outputs.items) {
        match item.content {
            Content::File(_) => lengths.push((name, Some(*bytes))),
            Content::Link(_) => lengths.push((name, None)),
            Content::Folder => {}
        }
    }
    Ok(lengths)
}

fn open_through_no_link(top: &Path, name: &Path) -> io::Result<Option<OpenFile>> {
    let mut handle = PathHandle::open(&top.canonicalize().unwrap_or_else(|_| top.into()));
    for part in name.components() {
        handle = match (handle, part) {
            (Ok(folder), Component::Normal(part)) if folder.metadata()?.is_dir() => folder.entry(part),
            (Ok(_), _) => return Ok(None),
            (error, _) => error,
        };
    }
    use io::ErrorKind::{InvalidFilename, InvalidInput, NotFound};
    let handle = match handle {
        Err(error) if matches!(error.kind(), NotFound | InvalidFilename | InvalidInput) => return Ok(None),
        handle => handle?,
    };
    let file = handle.metadata()?;
    file.is_file().then(|| Ok(OpenFile { bytes: file.len(), place: Place::Disk(handle.open_to_read()?) })).transpose()
}

fn open_in_backup(BackedUpOutputs { items, bodies, .. }: BackedUpOutputs, wanted: &Path) -> Option<OpenFile> {
    let (mut starts, mut end) = (HashMap::new(), 0);
    for (name, item, bytes) in items {
        let Content::File(file) = item.content else { continue };
        let start = *starts.entry(file).or_insert_with(|| {
            end += bytes;
            end - bytes
        });
        if name == wanted {
            return Some(OpenFile { bytes, place: Place::Backup { bodies, start } });
        }
    }
    None
}

impl OpenFile {
    /// Each step blocks.
    pub fn read(self, range: Range<u64>) -> Chunks {
        match self.place {
            Place::Backup { bodies, start } => {
                Box::new(bodies.read(start + range.start..start + range.end).map(|it| it.map_err(io::Error::other)))
            }
            Place::Store(file, state) => Box::new(file.read(state, range)),
            Place::Disk(file) => Box::new(range.clone().step_by(CHUNK_BYTES as usize).map(move |offset| {
                let wanted = CHUNK_BYTES.min(range.end - offset) as usize;
                match offshoot_os::read_at(&file, offset, wanted)? {
                    chunk if chunk.len() == wanted => Ok(chunk.into()),
                    _ => Err(io::Error::other("the file changed while it was read")),
                }
            })),
        }
    }
}
