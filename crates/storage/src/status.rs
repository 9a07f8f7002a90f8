//! What a run has saved, read from its state folder.

use crate::error::Error;
use crate::journal::{self, Entry, OpenSink};
use crate::remote::{Mirror, is_object};
use crate::sinks::{Kind, SinkState};
use offshoot_os::{path_bytes, path_from_bytes};
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputStatus {
    /// As the program gave it.
    pub path: String,
    pub acknowledged_bytes: u64,
    pub complete: bool,
    /// Where an unfinished output's bytes are.
    pub staging: Option<PathBuf>,
}

/// What the run was created with, or `None` if nothing of a run was ever saved. The run may be live.
pub fn recorded_run(dir: &Path) -> Result<Option<Vec<u8>>, Error> {
    if is_object(path_bytes(dir)) {
        return Mirror::peek(dir)?.map_or(Ok(None), |copy| recorded_run(copy.path()));
    }
    Ok(journal::read_if_begun(dir, |_| {})?.map(|(header, _)| header.run))
}

/// Every output that has started, sorted by path. It takes no lock and changes nothing, so the run may be live.
pub fn outputs(dir: &Path) -> Result<Vec<OutputStatus>, Error> {
    if is_object(path_bytes(dir)) {
        return outputs(Mirror::peek(dir)?.map_or_else(|| journal::no_run(dir), Ok)?.path());
    }
    let mut outputs = Vec::new();
    let (header, summary) = journal::read(dir, |entry| {
        if let Entry::Settled(state) = entry {
            outputs.extend(describe(state, None));
        }
    })?;
    let base = path_from_bytes(&header.base);
    for sink in summary.sinks.values() {
        let staging = Some(path_from_bytes(&sink.staging)).filter(|staging| staging.exists());
        let state = shown(sink, &base, staging.as_deref());
        outputs.extend(describe(&state, staging.filter(|_| !state.complete)));
    }
    outputs.sort_by(|a, b| a.path.cmp(&b.path));
    outputs.dedup();
    Ok(outputs)
}

/// A root that died between its journal record and publishing has not shown that state yet.
fn shown(sink: &OpenSink, base: &Path, staging: Option<&Path>) -> SinkState {
    let state = sink.acknowledged.clone();
    let is_shorter = |path: PathBuf| !path.metadata().is_ok_and(|file| file.len() >= state.received.len);
    match state.kind {
        // Until the rename, the staging file is all that holds the acknowledged bytes.
        Kind::File if staging.is_some() => SinkState { complete: false, ..state },
        Kind::Append if is_shorter(base.join(path_from_bytes(&state.path))) => sink.published.clone(),
        _ => state,
    }
}

fn describe(state: &SinkState, staging: Option<PathBuf>) -> Option<OutputStatus> {
    let path = state.shown_path()?;
    Some(OutputStatus { path, acknowledged_bytes: state.received.len, complete: state.complete, staging })
}
