//! Tells an unfinished sink's files from others in its folder. The journal lists them only once it is complete.

use super::{Record, logs, showing};
use crate::layout::has_body;
use offshoot_os::{path_bytes, path_from_bytes};
use offshoot_state::error::{Context, Result};
use offshoot_state::journal::{self, Entry, OpenSink};
use offshoot_state::sink_state::{Kind, Roll};
use offshoot_state::staging::{Label, read_segments, segments_path};
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

/// The sink's path is `given`, and now leads to `place`. A file without a label must be in its list, or be a version.
pub fn shown_files(state_folder: &Path, given: &Path, place: &Path) -> Result<Vec<PathBuf>> {
    let (header, summary) = journal::read(state_folder, |_| {})?;
    let is_own = |path: &PathBuf| path == place || matches!(Label::read(header.run_id, path), Ok(Some(_)));
    let (mut shown, others): (Vec<_>, Vec<_>) = files_at(place)?.into_iter().partition(is_own);
    let mut others = HashSet::<PathBuf>::from_iter(others);
    if others.is_empty() {
        return Ok(shown);
    }
    let is_it = |sink: &&OpenSink| {
        matches!(sink.acknowledged.kind, Kind::Rolling(_)) && sink.acknowledged.path[..] == *path_bytes(given)
    };
    for sink in summary.sinks.values().filter(is_it) {
        let [_, (id, end)] = logs(&sink.acknowledged);
        let (list, mut open, mut offset) = (segments_path(state_folder, id), None, Roll::of(&sink.published).kept_from);
        while offset < end.len {
            let record =
                Record::read_with(|at, length| read_segments(&list, &mut open, at, length), &list, &mut offset)?;
            let path = place.join(path_from_bytes(&record.header.path));
            if others.contains(&path) && has_body(&path, &record.header, record.body)? {
                shown.extend(others.take(&path));
            }
        }
    }
    // The folder may have been moved before a version was first shown, or since.
    let (first_place, mut versions) = (path_from_bytes(&header.base).join(given), HashMap::new());
    for path in &others {
        let at_first = PathBuf::from_iter(first_place.iter().chain(path.strip_prefix(place).unwrap_or(path)));
        versions.extend([(showing(path), path), (showing(&at_first), path)]);
    }
    journal::read(state_folder, |entry| {
        if let Entry::Source { key, .. } = entry {
            shown.extend(versions.remove(key).cloned());
        }
    })?;
    Ok(shown)
}

fn files_at(place: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, mut unseen) = (Vec::new(), vec![place.to_owned()]);
    while let Some(path) = unseen.pop() {
        if !path.symlink_metadata().cant("read", &path)?.is_dir() {
            files.push(path);
            continue;
        }
        for entry in path.read_dir().cant("read", &path)? {
            unseen.extend(Some(entry.cant("read", &path)?.path()).filter(|it| !offshoot_filetree::is_own(it)));
        }
    }
    Ok(files)
}
