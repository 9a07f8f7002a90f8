//! A run's files, one by one: the plain files of its [download](crate::outputs), and its commands' reports and artifacts.

use crate::archive::Packing;
use crate::folder::RunFolder;
use crate::loose_outputs::{LooseOutputs, Shape, Source, failure};
use crate::model::{FileList, ListedFile, Run};
use crate::outputs::Outputs;
use crate::{Error, Result};
use bytes::Bytes;
use offshoot_engine::reporting::{Attached, Manifest};
use offshoot_filetree::OwnedTree;
use offshoot_os::PathHandle;
use offshoot_run::folder::ATTACHED;
use offshoot_storage::{BackedUpBodies, BackedUpOutputs, Content, PathSet};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex};

const CHUNK_BYTES: u64 = 256 << 10;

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
    names: PathSet,
}

impl LastChoice {
    fn has(&self, run: &Run, name: &Path) -> bool {
        let choice = self.0.lock().expect("nothing panics with it");
        choice.as_ref().is_some_and(|it| {
            it.run == run.id && Some(it.finished_at) == run.finished_at && it.names.contains(name) == Ok(true)
        })
    }

    fn keep(&self, run: &Run, names: PathSet) {
        if let Some(finished_at) = run.finished_at {
            let choice = Choice { run: run.id.clone(), finished_at, names };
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
    Backup(BackedUpBodies),
    /// With the URL of the run's state.
    Store(Attached, String),
}

impl RunFiles {
    pub fn list(&self) -> Result<FileList> {
        let (outputs, failed) = (self.outputs()?, |error| Error::cannot("list the run's files")(error));
        let mut list = FileList { files: Vec::new(), elsewhere: outputs.elsewhere, only_in_archive: 0 };
        for name in outputs.names() {
            let name = name.map_err(failed)?;
            let bytes = match outputs.shape_of(&name).map_err(failed)? {
                Shape::Folder => continue,
                Shape::Link => None,
                Shape::File(bytes) => Some(bytes),
            };
            match listed(&name, "output", bytes).filter(|_| !is_attached(&name)) {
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
            open_on_disk(&OwnedTree::new(&self.folder.work()), name)
        } else {
            let LooseOutputs { names, source, .. } = self.outputs()?;
            names.contains(name).map_err(failure).and_then(|is_listed| match source {
                _ if !is_listed => Ok(None),
                Source::Backup(backup) => open_in_backup(&backup, name).map_err(failure),
                Source::Disk(tree) => {
                    self.last_choice.keep(&self.run, names);
                    open_on_disk(&tree, name)
                }
            })
        };
        opened.map_err(Error::cannot("open the run's file"))
    }

    fn outputs(&self) -> Result<LooseOutputs> {
        match Outputs::find(&self.run, self.has_run, &self.folder)? {
            Outputs::Loose(loose) => {
                if loose.is_backed_up() {
                    crate::reports::check_not_removed(&self.run.state, self.run.status.is_success())?;
                }
                Ok(*loose)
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
            for (name, source) in &attached.files {
                let file = source.symlink_metadata()?;
                files.extend(listed(name, kind, file.is_file().then_some(file.len())));
            }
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

fn open_on_disk(tree: &OwnedTree, name: &Path) -> io::Result<Option<OpenFile>> {
    tree.read(&tree.top().join(name), |_| open_through_no_link(tree.top(), name))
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

fn open_in_backup(backup: &BackedUpOutputs, name: &Path) -> Result<Option<OpenFile>, offshoot_treatment::Fault> {
    let Content::File(file) = backup.item(&PathBuf::from_iter(name))?.content else {
        return Ok(None);
    };
    Ok(Some(OpenFile { bytes: backup.layout_of(file)?.0, place: Place::Backup(backup.bodies_of(&[file])?) }))
}

impl OpenFile {
    /// Each step blocks.
    pub fn read(self, range: Range<u64>) -> Chunks {
        match self.place {
            Place::Backup(bodies) => Box::new(bodies.read(range).map(|it| it.map_err(io::Error::other))),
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
