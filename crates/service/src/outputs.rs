//! Chooses what a download holds. A run's folder also has its upload, so it is only what the run has written.

use crate::archive::about;
use crate::folder::RunFolder;
use crate::loose_outputs::{LooseOutputs, Source, failure};
use crate::model::{Run, RunStatus};
use crate::packed_outputs::PackedOutputs;
use crate::{Error, Result};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use offshoot_filetree::OwnedTree;
use offshoot_graph::{Location, Release};
use offshoot_run::Record;
use offshoot_storage::{BackedUpOutputs, Choice, OutputStatus, PathSet};
use std::collections::HashMap;
use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

/// Where a run's download comes from.
pub enum Outputs {
    Packed(PackedOutputs),
    Loose(Box<LooseOutputs>),
}

impl Outputs {
    /// It fails unless it knows of them all. It blocks.
    pub fn find(run: &Run, has_run: bool, folder: &RunFolder) -> Result<Self> {
        match PackedOutputs::find(run)? {
            Some(packed) => Ok(Self::Packed(packed)),
            None => finished_outputs(run, has_run, &folder.work()).map(|it| Self::Loose(it.into())),
        }
    }

    /// Their archive, which keeps `permit` until it ends.
    pub fn into_parts(
        self,
        state: String,
        permit: impl Send + 'static,
    ) -> Result<BoxStream<'static, std::io::Result<Bytes>>> {
        Ok(match self {
            Self::Packed(packed) => packed.into_parts(state).inspect(move |_| _ = &permit).boxed(),
            Self::Loose(loose) => {
                let mut parts = loose.into_parts(permit).map_err(Error::cannot("start a thread"))?;
                futures::stream::poll_fn(move |context| parts.poll_recv(context)).boxed()
            }
        })
    }

    pub fn is_empty(&self) -> bool {
        match self {
            Self::Packed(packed) => packed.is_empty,
            Self::Loose(loose) => loose.is_empty(),
        }
    }
}

/// Names what a download holds that is chosen after this call. It changes with any further output. It blocks.
pub fn receipt(run @ Run { state, .. }: &Run) -> Result<String> {
    let has_begun = offshoot_storage::recorded_run(state.as_ref()).map_err(unreadable)?.is_some();
    let outputs = has_begun.then(|| offshoot_storage::outputs(state.as_ref())).transpose().map_err(unreadable)?;
    let shown =
        outputs.iter().flatten().filter(|it| !it.is_stdout && (it.complete || it.is_partly_shown && is_at_rest(run)));
    let mut shown = Vec::from_iter(shown.map(|it| (&it.path, it.acknowledged_bytes, it.files, it.complete)));
    shown.sort_unstable();
    Ok(blake3::hash(&serde_json::to_vec(&shown).expect("they are plain data")).to_string())
}

/// Whether the run has written through `..` into what is removed with it. No download has that. It blocks.
pub fn has_any_beside_own_folder(run @ Run { id, state, .. }: &Run) -> Result<bool> {
    if offshoot_storage::recorded_run(state.as_ref()).map_err(unreadable)?.is_none() {
        return Ok(PackedOutputs::find(run)?.is_some_and(|packed| packed.has_any_beside));
    }
    let is_beside = |path: &Path| path.iter().skip_while(|part| *part != &**id).nth(1).is_some_and(|it| it != "work");
    has_written_any(state.as_ref(), is_beside)
}

fn has_written_any(state: &Path, is_it: impl Fn(&Path) -> bool) -> Result<bool> {
    let mut has_any = false;
    let note = |path: PathBuf| {
        has_any |= is_it(&path);
        Ok(())
    };
    offshoot_storage::visit_written(state, note).map_err(unreadable)?;
    Ok(has_any)
}

/// The names of the sources there. It blocks.
pub fn read_in_own_folder(run @ Run { id, state, .. }: &Run) -> Result<Vec<PathBuf>> {
    if let Some(packed) = PackedOutputs::find(run)?.filter(|packed| !packed.inputs.is_empty()) {
        return Ok(packed.inputs.iter().map(|name| offshoot_os::path_from_bytes(name)).collect());
    }
    let name_of = |path: &PathBuf| {
        let mut parts = path.iter().skip_while(|part| *part != &**id);
        (parts.nth(1)? == "work").then(|| parts.collect())
    };
    Ok(offshoot_storage::read_paths(state.as_ref()).map_err(unreadable)?.iter().filter_map(name_of).collect())
}

pub fn finished_outputs(run: &Run, has_run: bool, work: &Path) -> Result<LooseOutputs> {
    let (state, is_at_rest) = (run.state.as_ref(), is_at_rest(run));
    let outputs_in =
        |source, Choice { names, tops, elsewhere }| LooseOutputs { names, source, tops, elsewhere, lists_top: false };
    if let Some((backup, choice)) = BackedUpOutputs::read(state, is_at_rest).map_err(unreadable)? {
        return Ok(outputs_in(Source::Backup(backup), choice));
    }
    let none = Choice { names: PathSet::new().map_err(unlisted)?, tops: HashMap::new(), elsewhere: 0 };
    let (mut loose, tree) = (outputs_in(Source::Disk(OwnedTree::new(work)), none), OwnedTree::new(work));
    let record = match Record::read(state).map_err(unreadable)? {
        Some(record) => record,
        None if has_run => return Err(unreadable(format!("its record is gone from `{}`", run.state))),
        None => return Ok(loose),
    };
    // The data folder may have been moved since.
    let was_here = record.working_directory.ends_with(Path::new(&run.id).join("work"));
    let real_directory = record.working_directory.canonicalize().unwrap_or_else(|_| record.working_directory.clone());
    let moved = |path: &Path| match path.strip_prefix(&record.working_directory).or(path.strip_prefix(&real_directory))
    {
        Ok(below) if was_here => work.join(below),
        _ => path.to_owned(),
    };
    if was_here && !work.exists() {
        return Err(unreadable("its folder is gone"));
    }

    let mut rolled = Vec::new();
    let sparing = OutputStatus::sparing_places(state).map_err(unreadable)?;
    let release = record.sources.release();
    // Whether each output is finished, by its real path.
    let mut outputs = HashMap::<PathBuf, bool>::new();
    for output in offshoot_storage::outputs(state).map_err(unreadable)? {
        let is_local = !Location::is_object(offshoot_os::path_bytes(&output.place));
        let path = moved(&record.working_directory.join(&output.place));
        let path = match tree.read(&path, Path::canonicalize) {
            Err(error)
                if is_local
                    && output.path != "stdout"
                    && is_below(&path, work)
                    && (output.complete && output.files > 0 || output.is_partly_shown && is_at_rest) =>
            {
                return Err(match error.kind() {
                    std::io::ErrorKind::NotFound => lacks(&output.place),
                    _ => unreadable(format!("cannot find `{}`: {error}", output.path)),
                });
            }
            path => path.ok(),
        };
        // `stdout()` has that name too, which an uploaded file may share.
        let mut path = path.filter(|path| is_local && path.starts_with(work));
        if let Some(file) = path.as_ref().filter(|_| output.path == "stdout" && release != Release::V0_1Early)
            && !has_written_any(state, |it| moved(it).starts_with(file))?
        {
            path = None;
        }
        let name = path.as_ref().and_then(|path| path.strip_prefix(work).ok());
        loose.tops.extend(name.map(|name| (name.into(), sparing.contains(&output.place))));
        match path {
            Some(path) if is_at_rest && output.is_partly_shown => {
                if output.rolls {
                    rolled.extend(output.rolled_files(state, &path).map_err(unreadable)?);
                }
                outputs.insert(path, true);
            }
            Some(path) => *outputs.entry(path).or_default() |= output.complete,
            None => loose.elsewhere += usize::from(output.complete && output.path != "stdout"),
        }
    }
    let is_finished = |path: &Path| path.ancestors().find_map(|above| outputs.get(above)) == Some(&true);
    let is_in_store = crate::reports::is_url(&run.state);
    let place_of =
        |path: &Path| Some(moved(path)).filter(|it| it.starts_with(work) && (is_in_store || is_finished(it)));
    if let Some(here) = offshoot_storage::first_lacking(state, &tree, place_of).map_err(unreadable)? {
        return Err(lacks(here.strip_prefix(work).unwrap_or(&here)));
    }
    let wanted = PathSet::new().map_err(unlisted)?;
    let want = |path: PathBuf| if is_finished(&path) { wanted.insert_with_way(&path) } else { Ok(()) };
    offshoot_storage::visit_written(state, |path| want(moved(&path))).map_err(unreadable)?;
    rolled.into_iter().try_for_each(want).map_err(unlisted)?;
    let is_wanted = |path: &Path| {
        Ok(match release {
            _ if outputs.get(path) == Some(&true) => true,
            // That release listed nothing, and had no uploads.
            Release::V0_1Early => is_finished(path) && !offshoot_filetree::is_own(path),
            // That one listed no folders.
            Release::V0_1 if is_finished(path) && holds_empty_folder(path) => true,
            _ => wanted.contains(path).map_err(failure)?,
        })
    };
    for path in outputs.iter().filter(|(_, is_finished)| **is_finished).map(|(path, _)| path) {
        list(&tree, path, &loose.names, &is_wanted).map_err(Error::cannot("pack the outputs"))?;
    }
    Ok(loose)
}

/// Adds a file, or a folder with all in it that `is_wanted`. Links are not followed.
fn list(
    tree: &OwnedTree,
    path: &Path,
    names: &PathSet,
    is_wanted: &dyn Fn(&Path) -> io::Result<bool>,
) -> io::Result<()> {
    let (file, name) = (tree.look(path).map_err(about(path))?, path.strip_prefix(tree.top()));
    if !(file.is_file() || file.is_dir() || file.is_symlink()) {
        return Err(about(path)(io::Error::other("it is a socket, a pipe or a device")));
    }
    if names.insert_if_new(name.expect("the others are elsewhere"), &()).map_err(failure)? && file.is_dir() {
        for entry in tree.read(path, Path::read_dir).map_err(about(path))? {
            let inner = entry.map_err(about(path))?.path();
            if is_wanted(&inner)? {
                list(tree, &inner, names, is_wanted)?;
            }
        }
    }
    Ok(())
}

/// What a live run shows as it goes would change while it is packed.
fn is_at_rest(run: &Run) -> bool {
    run.status != RunStatus::Running
}

fn holds_empty_folder(path: &Path) -> bool {
    let Some(entries) =
        (!path.is_symlink() && !offshoot_filetree::is_own(path)).then(|| path.read_dir().ok()).flatten()
    else {
        return false;
    };
    let entries = Vec::from_iter(entries.flatten());
    entries.is_empty() || entries.iter().any(|entry| holds_empty_folder(&entry.path()))
}

fn is_below(path: &Path, folder: &Path) -> bool {
    path.strip_prefix(folder).is_ok_and(|below| !below.components().any(|part| part == std::path::Component::ParentDir))
}

fn lacks(name: &Path) -> Error {
    Error::Conflict(format!(
        "`{}` isn't here as the run wrote it: it was written on another machine, or after this folder's backup",
        name.display()
    ))
}

fn unlisted(fault: offshoot_treatment::Fault) -> Error {
    Error::cannot("list the outputs")(failure(fault))
}

fn unreadable(why: impl Display) -> Error {
    Error::Conflict(format!("the run's outputs aren't known: {why}"))
}
