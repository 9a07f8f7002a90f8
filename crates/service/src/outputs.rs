//! Chooses what a download holds. A run's folder also has its upload, so it is only what the run has written.

use crate::archive::Packing;
use crate::folder::RunFolder;
use crate::model::{Run, RunStatus};
use crate::packed_outputs::PackedOutputs;
use crate::{Error, Result};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use offshoot_graph::{Location, Release};
use offshoot_run::Record;
use offshoot_storage::{BackedUpOutputs, OutputStatus};
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};

/// Where a run's download comes from.
pub enum Outputs {
    Packed(PackedOutputs),
    /// With the count of those that aren't in the run's own folder.
    Loose(Box<Packing>, usize),
}

impl Outputs {
    /// It fails unless it knows of them all. It blocks.
    pub fn find(run: &Run, has_run: bool, folder: &RunFolder) -> Result<Self> {
        match PackedOutputs::find(run)? {
            Some(packed) => Ok(Self::Packed(packed)),
            None => {
                finished_outputs(run, has_run, &folder.work()).map(|(it, elsewhere)| Self::Loose(it.into(), elsewhere))
            }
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
            Self::Loose(packing, _) => {
                let mut parts = packing.into_parts(permit).map_err(Error::cannot("start a thread"))?;
                futures::stream::poll_fn(move |context| parts.poll_recv(context)).boxed()
            }
        })
    }

    pub fn is_empty(&self) -> bool {
        match self {
            Self::Packed(packed) => packed.is_empty,
            Self::Loose(packing, _) => packing.is_empty(),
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
    let is_beside =
        |path: &PathBuf| path.iter().skip_while(|part| *part != &**id).nth(1).is_some_and(|it| it != "work");
    Ok(offshoot_storage::written_paths(state.as_ref()).map_err(unreadable)?.iter().any(is_beside))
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

/// Also counts those that aren't in the folder.
pub fn finished_outputs(run: &Run, has_run: bool, work: &Path) -> Result<(Packing, usize)> {
    let (state, mut packing, mut elsewhere) = (run.state.as_ref(), Packing::default(), 0);
    let is_at_rest = is_at_rest(run);
    if let Some(mut outputs) = BackedUpOutputs::read(state, is_at_rest).map_err(unreadable)? {
        packing.tops = std::mem::take(&mut outputs.tops);
        let elsewhere = packing.backed_up.insert(outputs).elsewhere;
        return Ok((packing, elsewhere));
    }
    let record = match Record::read(state).map_err(unreadable)? {
        Some(record) => record,
        None if has_run => return Err(unreadable(format!("its record is gone from `{}`", run.state))),
        None => return Ok((packing, 0)),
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

    let recorded = offshoot_storage::written_paths(state).map_err(unreadable)?;
    let mut written = HashSet::<PathBuf>::from_iter(recorded.iter().map(|path| moved(path)));
    let sparing = OutputStatus::sparing_places(state).map_err(unreadable)?;
    let release = record.sources.release();
    // Whether each output is finished, by its real path.
    let mut outputs = HashMap::<PathBuf, bool>::new();
    for output in offshoot_storage::outputs(state).map_err(unreadable)? {
        let is_local = !Location::is_object(offshoot_os::path_bytes(&output.place));
        let path = moved(&record.working_directory.join(&output.place));
        let path = match path.canonicalize() {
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
        let is_file = |path: &PathBuf| {
            output.path != "stdout" || release == Release::V0_1Early || written.iter().any(|it| it.starts_with(path))
        };
        let path = path.filter(|path| is_local && path.starts_with(work) && is_file(path));
        let name = path.as_ref().and_then(|path| path.strip_prefix(work).ok());
        packing.tops.extend(name.map(|name| (name.into(), sparing.contains(&output.place))));
        match path {
            Some(path) if is_at_rest && output.is_partly_shown => {
                if output.rolls {
                    written.extend(output.rolled_files(state, &path).map_err(unreadable)?);
                }
                outputs.insert(path, true);
            }
            Some(path) => *outputs.entry(path).or_default() |= output.complete,
            None => elsewhere += usize::from(output.complete && output.path != "stdout"),
        }
    }
    let is_finished = |path: &Path| path.ancestors().find_map(|above| outputs.get(above)) == Some(&true);
    let finished = written.iter().filter(|path| is_finished(path));
    let places = recorded.iter().map(|path| (&**path, moved(path))).filter(|(_, here)| here.starts_with(work));
    let is_in_store = crate::reports::is_url(&run.state);
    let places = Vec::from_iter(places.filter(|(_, here)| is_in_store || is_finished(here)));
    if let Some(here) = offshoot_storage::first_lacking(state, &places).map_err(unreadable)? {
        return Err(lacks(here.strip_prefix(work).unwrap_or(here)));
    }
    let wanted = HashSet::<&Path>::from_iter(finished.flat_map(|path| path.ancestors()));
    let is_wanted = |path: &Path| match release {
        // That release listed nothing, and had no uploads.
        Release::V0_1Early => is_finished(path) && !offshoot_filetree::is_own(path),
        // That one listed no folders.
        Release::V0_1 => wanted.contains(path) || is_finished(path) && holds_empty_folder(path),
        _ => wanted.contains(path),
    };
    for path in outputs.iter().filter(|(_, is_finished)| **is_finished).map(|(path, _)| path) {
        let name = path.strip_prefix(work).expect("the others are elsewhere").into();
        packing
            .add(path, name, &|below| is_wanted(below) || outputs.get(below) == Some(&true))
            .map_err(Error::cannot("pack the outputs"))?;
    }
    Ok((packing, elsewhere))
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

fn unreadable(why: impl Display) -> Error {
    Error::Conflict(format!("the run's outputs aren't known: {why}"))
}
