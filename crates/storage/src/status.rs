//! What a run has saved, read from its state folder.

use offshoot_filetree::OwnedTree;
use offshoot_graph::Location;
use offshoot_os::{path_bytes, path_from_bytes, read_at};
use offshoot_sinks::append::replacing;
use offshoot_sinks::printer::printed_part;
use offshoot_sinks::rolling;
use offshoot_sinks::tree::labelled_parts;
use offshoot_state::error::{Context, Error};
use offshoot_state::footprint::Written;
use offshoot_state::journal::{self, Entry, OpenSink};
use offshoot_state::mirror::Mirror;
use offshoot_state::path_map::PathMap;
use offshoot_state::prefix::{Checkpoints, Prefix};
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::staging::Label;
use offshoot_state::table::Table;
use offshoot_state::uploaded::{checksum_at, replaced_content};
use offshoot_treatment::Fault;
use std::collections::{BTreeSet, HashMap};
use std::fs::{File, Metadata};
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputStatus {
    /// As the program gave it, with any secret masked.
    pub path: String,
    /// The same, exactly.
    pub place: PathBuf,
    pub acknowledged_bytes: u64,
    /// How much of `staging` a resumed run needs. It is more only after a root has died in mid-acknowledgement.
    pub needed_bytes: u64,
    pub complete: bool,
    /// How many files have ended. A stream of bytes is one.
    pub files: u64,
    /// It is unfinished, but its sink shows under the final name what is acknowledged, and that is something.
    pub is_partly_shown: bool,
    /// Its sink replaces or removes its own files, so they hold less than was acknowledged.
    pub rolls: bool,
    /// A file may have that name too.
    pub is_stdout: bool,
    /// Where an unfinished output's bytes are, with any secret masked.
    pub staging: Option<PathBuf>,
}

impl OutputStatus {
    /// The places of the `append`s that may not replace a file which holds anything.
    pub fn sparing_places(state: &Path) -> Result<BTreeSet<PathBuf>, Error> {
        if Location::is_object(path_bytes(state)) {
            return Self::sparing_places(
                Mirror::peek(state, false)?.map_or_else(|| journal::no_run(state), Ok)?.path(),
            );
        }
        let place = |it: &SinkState| (it.kind == Kind::Append).then(|| (replacing(it.id), path_from_bytes(&it.path)));
        let mut places = HashMap::new();
        let (_, summary) = journal::read(state, |entry| {
            if let Entry::Settled(sink) = entry {
                places.extend(place(sink));
            }
        })?;
        places.extend(summary.sinks.values().filter_map(|sink| place(&sink.acknowledged)));
        if !places.is_empty() {
            journal::read(state, |entry| {
                if let Entry::Source { key, .. } = entry {
                    places.remove(key);
                }
            })?;
        }
        Ok(places.into_values().collect())
    }

    /// The files that an unfinished sink which [rolls](Self::rolls) has shown. Its path now leads to `place`.
    pub fn rolled_files(&self, state: &Path, place: &Path) -> Result<Vec<PathBuf>, Error> {
        if Location::is_object(path_bytes(state)) {
            let copy = Mirror::peek(state, true)?.map_or_else(|| journal::no_run(state), Ok)?;
            return self.rolled_files(copy.path(), place);
        }
        Ok(rolling::shown_files(state, &self.place, place)?)
    }
}

/// What the run was created with, or `None` if nothing of a run was ever saved. The run may be live.
pub fn recorded_run(dir: &Path) -> Result<Option<Vec<u8>>, Error> {
    Ok(last_root(dir)?.map(|(run, _)| run))
}

/// As [`crate::store::Store::secrets_note`]. The run may be live.
pub fn secrets_note(dir: &Path) -> Result<Option<Vec<u8>>, Error> {
    if Location::is_object(path_bytes(dir)) {
        return Mirror::peek(dir, false)?.map_or(Ok(None), |copy| secrets_note(copy.path()));
    }
    Ok(journal::read_if_begun(dir, |_| {})?.and_then(|(_, summary)| summary.secrets))
}

/// Whether a root has been at a state in object storage.
pub fn has_record(url: &Path) -> Result<bool, Error> {
    Ok(Mirror::exists(url)?)
}

/// What the run was created with, and how many roots it has had. The run may be live.
pub fn last_root(dir: &Path) -> Result<Option<(Vec<u8>, u32)>, Error> {
    if Location::is_object(path_bytes(dir)) {
        return Mirror::peek(dir, false)?.map_or(Ok(None), |copy| last_root(copy.path()));
    }
    Ok(journal::read_if_begun(dir, |_| {})?.map(|(header, summary)| (header.run, summary.incarnation)))
}

/// The offset that a resumed run would continue `stdout` from, if it has begun to print. No root may be running.
pub fn stdout_offset(dir: &Path) -> Result<Option<u64>, Error> {
    if Location::is_object(path_bytes(dir)) {
        return Mirror::peek(dir, true)?.map_or(Ok(None), |copy| stdout_offset(copy.path()));
    }
    let Some((_, summary)) = journal::read_if_begun(dir, |_| {})? else { return Ok(None) };
    Ok(printed_part(dir, &summary)?.map(|(_, printed)| printed))
}

/// The local files, links and folders that the run has published, by their canonical paths. Some may come twice. Of the
/// folders that only hold others, it may lack any. Those of unfinished sinks are among them. Earlier releases noted no
/// folders, and the first one nothing at all.
pub fn visit_written(dir: &Path, mut visit: impl FnMut(PathBuf) -> Result<(), Fault>) -> Result<(), Error> {
    let copy = peek(dir)?;
    let mut outcome = Ok(());
    journal::read(copy.as_ref().map_or(dir, |copy| copy.path()), |entry| match entry {
        _ if outcome.is_err() => {}
        Entry::Written(paths) => outcome = paths.iter().try_for_each(|(path, _)| visit(path)),
        Entry::Folders(paths) => outcome = paths.iter().try_for_each(|(path, _)| visit(path)),
        _ => {}
    })?;
    Ok(outcome?)
}

/// A copy of the record, if that is in object storage.
fn peek(dir: &Path) -> Result<Option<tempfile::TempDir>, Fault> {
    let copy = || Mirror::peek(dir, false)?.map_or_else(|| journal::no_run(dir), Ok);
    Location::is_object(path_bytes(dir)).then(copy).transpose()
}

/// The sources that the run has read, sorted.
pub fn read_paths(dir: &Path) -> Result<BTreeSet<PathBuf>, Error> {
    if Location::is_object(path_bytes(dir)) {
        return Mirror::peek(dir, false)?.map_or(Ok(BTreeSet::new()), |copy| read_paths(copy.path()));
    }
    let mut read = BTreeSet::new();
    journal::read_if_begun(dir, |entry| {
        if let Entry::Read(paths) = entry {
            read.extend(paths.iter().map(|(path, _)| path));
        }
    })?;
    Ok(read)
}

/// The first place in `tree` that lacks what the run has written. `place_of` says where a written path is, if it counts. The
/// tree may have come from a backup and, with a state in object storage, a root on another machine may have written the file.
pub fn first_lacking(
    dir: &Path,
    tree: &OwnedTree,
    place_of: impl Fn(&Path) -> Option<PathBuf>,
) -> Result<Option<PathBuf>, Error> {
    // With the number of the entry that lists it, and the key of what it has replaced.
    let (places, copy) = (PathMap::<(Written, u64, u64)>::new()?, peek(dir)?);
    let (mut contents, mut sources) = (HashMap::new(), Table::new(&std::env::temp_dir()));
    let (mut entries, mut outcome) = (0, Ok(()));
    // An `append` notes its file while that is empty. What it holds counts only once it is finished.
    let content = |state: &SinkState| {
        let content = if state.complete { state.received } else { Prefix::default() };
        matches!(state.kind, Kind::Append | Kind::File).then_some((state.id, (state.kind, content)))
    };
    let (header, summary) = journal::read(copy.as_ref().map_or(dir, |copy| copy.path()), |entry| match entry {
        _ if outcome.is_err() => {}
        Entry::Written(paths) => {
            entries += 1;
            outcome = paths.iter().try_for_each(|(path, written)| {
                let facts = (written, entries, replaced_content(&path));
                place_of(&path).map_or(Ok(()), |here| places.insert(&here, &facts))
            });
        }
        Entry::Settled(state) => contents.extend(content(state)),
        Entry::Source { key, identity } => sources.insert(*key, *identity),
        _ => {}
    })?;
    outcome?;
    contents.extend(summary.sinks.values().filter_map(|sink| content(&sink.published)));
    // A backup may keep a file's label or its exact time, and a file system may have no labels.
    let has_label = |here: &Path| matches!(tree.read(here, |here| Label::read(header.run_id, here)), Ok(Some(_)));
    // A plain copy of a data folder keeps neither, of all that was written before it. So proof is needed only from the first
    // entry on that has a file with a label.
    let mut proved_from = if copy.is_some() { 0 } else { u64::MAX };
    for place in places.iter() {
        let (here, (_, entry, _)) = place?;
        if entry < proved_from && has_label(&here) {
            proved_from = entry;
        }
    }
    for place in places.iter() {
        let (here, (written, entry, replaced)) = place?;
        let is_whole = |file: Metadata| match contents.get(&written.owner) {
            _ if !file.is_file() => true,
            Some((Kind::File, _)) | None if written.is_version(&file) => true,
            Some((_, content)) => file.len() >= content.len && (has_label(&here) || starts_with(tree, &here, *content)),
            None => entry < proved_from || has_label(&here),
        };
        let is_uploaded = |old| !has_label(&here) && tree.read(&here, checksum_at).is_ok_and(|now| now == old);
        if !tree.look(&here).is_ok_and(is_whole) || sources.get(replaced)?.is_some_and(is_uploaded) {
            return Ok(Some(here));
        }
    }
    Ok(None)
}

fn starts_with(tree: &OwnedTree, path: &Path, wanted: Prefix) -> bool {
    let Ok(file) = tree.read(path, |path| File::open(path)) else { return false };
    let read = |offset, length| read_at(&file, offset, length).cant("read", path);
    Checkpoints::default().holds(wanted, read).unwrap_or(false)
}

/// How many bytes the run's `stdout()` has had acknowledged.
pub fn printed_bytes(dir: &Path) -> Result<u64, Error> {
    Ok(outputs(dir)?.iter().find(|output| output.is_stdout).map_or(0, |output| output.acknowledged_bytes))
}

/// Every output that has started, sorted by path. It takes no lock and changes nothing, so the run may be live.
pub fn outputs(dir: &Path) -> Result<Vec<OutputStatus>, Error> {
    if Location::is_object(path_bytes(dir)) {
        return outputs(Mirror::peek(dir, false)?.map_or_else(|| journal::no_run(dir), Ok)?.path());
    }
    let (mut outputs, mut masked) = (Vec::new(), HashMap::new());
    let (header, summary) = journal::read(dir, |entry| match entry {
        Entry::Settled(state) => outputs.extend(describe(state, state, None)),
        Entry::Masked { path, shown } => _ = masked.insert(path_from_bytes(path), shown.to_string()),
        _ => {}
    })?;
    let base = path_from_bytes(&header.base);
    // Until the store has completed its uploads, the last commit may be revoked. An earlier release may have reported it.
    let is_in_doubt = summary.is_completing
        && summary.sinks.values().any(|sink| sink.acknowledged.kind == Kind::Uploads && !sink.is_published());
    let is_abandoned = |sink: &OpenSink| sink.acknowledged.is_first() && (sink.is_abandoned || summary.has_succeeded);
    for sink in summary.sinks.values().filter(|sink| !is_abandoned(sink)) {
        let staging = Some(path_from_bytes(&sink.staging)).filter(|staging| staging.exists());
        let state = if is_in_doubt {
            SinkState::clone(&sink.published)
        } else {
            shown(sink, header.run_id, &base, staging.as_deref())
        };
        outputs.extend(describe(&state, &sink.acknowledged, staging.filter(|_| !state.complete)));
    }
    for OutputStatus { path, place, staging, .. } in &mut outputs {
        masked.get(place).inspect(|shown| path.clone_from(shown));
        *staging = staging.take().map(|staging| masked.get(&staging).map_or(staging, PathBuf::from));
    }
    outputs.sort_by(|a, b| (&a.path, &a.place).cmp(&(&b.path, &b.place)));
    outputs.dedup();
    Ok(outputs)
}

/// A root that died between its journal record and publishing has not shown that state yet, and nor has it labelled the
/// staged bytes, which a root with an older state folder would therefore replace.
fn shown(sink: &OpenSink, run_id: u64, base: &Path, staging: Option<&Path>) -> SinkState {
    let state = &sink.acknowledged;
    let is_shorter = |path: PathBuf| !path.metadata().is_ok_and(|file| file.len() >= state.received.len);
    // The file from before the run is still there.
    let is_old = |path: &Path| path.canonicalize().is_ok_and(|path| matches!(Label::read(run_id, &path), Ok(None)));
    let is_unprotected =
        |path: &Path, len| len > Label::of_staged(run_id, path).ok().flatten().map_or(0, |label| label.acknowledged);
    let is_unpublished = match (state.kind, staging) {
        (Kind::File, Some(staging)) => is_unprotected(staging, state.received.len),
        (Kind::Tree, Some(staging)) => {
            // A live root may have finished the open file, and named it, since the journal was read.
            labelled_parts(staging, state).any(|(path, len)| is_unprotected(&path, len) && path.exists())
        }
        (Kind::Append, _) => {
            let path = base.join(path_from_bytes(&state.path));
            sink.published.is_first() && is_old(&path) || is_shorter(path)
        }
        (Kind::Rolling(_), _) => true,
        _ => false,
    };
    let state = if is_unpublished { &sink.published } else { state };
    // Until the last rename, some acknowledged bytes are only staged.
    let is_staged = matches!(state.kind, Kind::File | Kind::Tree) && staging.is_some();
    SinkState { complete: state.complete && !is_staged, ..SinkState::clone(state) }
}

fn describe(state: &SinkState, journalled: &SinkState, staging: Option<PathBuf>) -> Option<OutputStatus> {
    let (path, rolls) = (state.shown_path()?, matches!(state.kind, Kind::Rolling(_)));
    // A rolling sink shows only whole files, and may end with none.
    let files = if rolls { state.boundaries / 2 } else { state.files() };
    let has_shown =
        if rolls || state.kind == Kind::Tree { files > 0 } else { state.kind == Kind::Append && !state.is_first() };
    Some(OutputStatus {
        path,
        place: path_from_bytes(&state.path),
        acknowledged_bytes: state.received.len,
        needed_bytes: journalled.received.len,
        complete: state.complete,
        files,
        is_partly_shown: has_shown && !state.complete,
        rolls,
        is_stdout: state.kind == Kind::Stdout,
        staging,
    })
}
