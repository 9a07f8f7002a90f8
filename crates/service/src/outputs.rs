//! Chooses what a download holds. A run's folder also has its upload, so it is only what the run has written.

use crate::archive::Packing;
use crate::model::Run;
use crate::{Error, Result};
use offshoot_graph::{Location, Release};
use offshoot_run::Record;
use offshoot_storage::BackedUpOutputs;
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};

/// Whether a download would hold anything.
pub fn has_outputs(run: &Run, folder: &crate::folder::RunFolder) -> Result<bool> {
    if let Some(outputs) = BackedUpOutputs::read(run.state.as_ref()).map_err(unreadable)? {
        return Ok(!outputs.items.is_empty());
    }
    Ok(folder.work().exists() && !finished_outputs(run, false, &folder.work())?.0.is_empty())
}

/// Also counts those that aren't in the folder.
pub fn finished_outputs(run: &Run, has_run: bool, work: &Path) -> Result<(Packing, usize)> {
    let (state, mut packing, mut elsewhere) = (run.state.as_ref(), Packing::default(), 0);
    if let Some(outputs) = BackedUpOutputs::read(state).map_err(unreadable)? {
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
    let moved = |path: &Path| match path.strip_prefix(&record.working_directory) {
        Ok(below) if was_here => work.join(below),
        _ => path.to_owned(),
    };
    if was_here && !work.exists() {
        return Err(unreadable("its folder is gone"));
    }

    let recorded = offshoot_storage::written_paths(state).map_err(unreadable)?;
    let written = HashSet::<PathBuf>::from_iter(recorded.iter().map(|path| moved(path)));
    let release = record.sources.release();
    // Whether each output is finished, by its real path.
    let mut outputs = HashMap::<PathBuf, bool>::new();
    for output in offshoot_storage::outputs(state).map_err(unreadable)? {
        let is_local = !Location::is_object(output.path.as_bytes());
        let path = moved(&record.working_directory.join(&output.place)).canonicalize().ok();
        // `stdout()` has that name too, which an uploaded file may share.
        let is_file = |path: &PathBuf| {
            output.path != "stdout" || release == Release::V0_1Early || written.iter().any(|it| it.starts_with(path))
        };
        match path.filter(|path| is_local && path.starts_with(work) && is_file(path)) {
            Some(path) => *outputs.entry(path).or_default() |= output.complete,
            None => elsewhere += usize::from(output.complete && output.path != "stdout"),
        }
    }
    let is_finished = |path: &Path| path.ancestors().find_map(|above| outputs.get(above)) == Some(&true);
    let finished = written.iter().filter(|path| is_finished(path));
    let is_lacking = offshoot_storage::lacking(state).map_err(unreadable)?;
    let mut places = recorded.iter().map(|path| (path, moved(path)));
    if let Some((_, here)) = places.find(|(path, here)| here.starts_with(work) && is_lacking(path, here)) {
        let name = here.strip_prefix(work).unwrap_or(&here).display();
        return Err(Error::Conflict(format!(
            "`{name}` isn't here as the run wrote it: it was written on another machine, or after this folder's backup"
        )));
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

fn holds_empty_folder(path: &Path) -> bool {
    let Some(entries) =
        (!path.is_symlink() && !offshoot_filetree::is_own(path)).then(|| path.read_dir().ok()).flatten()
    else {
        return false;
    };
    let entries = Vec::from_iter(entries.flatten());
    entries.is_empty() || entries.iter().any(|entry| holds_empty_folder(&entry.path()))
}

fn unreadable(why: impl Display) -> Error {
    Error::Conflict(format!("the run's outputs aren't known: {why}"))
}
