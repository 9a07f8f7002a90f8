//! Acknowledgement: check and sync, journal, publish.

use crate::encoding::decode;
use crate::error::{Result, fail};
use crate::footprint;
use crate::journal::{Entry, OpenSink, Summary};
use crate::own_folder::{back_up, remove_unused_packs};
use crate::remote;
use crate::root::Root;
use crate::sinks::{Kind, Route, SharedSink, SinkState, Sinks};
use crate::store::OutputEvent;
use crate::syncs::{Syncs, map_shares};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;

/// Work on this many whole files is worth a thread.
const SHARE_SINKS_MIN: usize = 8;
/// How long a root looks for the object of an upload that has gone, which the last root may have been completing.
const LAST_COMPLETION_WAIT: Duration = Duration::from_secs(20);

pub fn commit(root: &Root, record: &[u8], acks: &[&[u8]], is_salvage: bool) -> Result<()> {
    let mut newest = BTreeMap::<u64, SinkState>::new();
    for ack in acks {
        let state: SinkState = decode(ack)?;
        if newest.get(&state.id).is_none_or(|known| known.position() < state.position()) {
            newest.insert(state.id, state);
        }
    }
    let _committing = root.misses.committing.lock();
    *root.route.lock() = Route::default();
    root.rivals.lock().clear();
    // It was reported to whoever met it, and the path itself remembers it.
    _ = root.claims.lock().take_late_clash();
    let mut syncs = Syncs::default();
    let batch = Mutex::new(Vec::new());
    let prepare = |state: &SinkState, syncs: &mut Syncs| {
        if let Some(sink) = Sinks::find(root, state)?
            && sink.lock().prepare(root, state, syncs)?
        {
            batch.lock().push((sink, state.clone()));
        }
        Ok(())
    };
    let (uploads, local): (Vec<_>, Vec<_>) = newest.into_values().partition(|state| state.kind == Kind::Uploads);
    let (files, others): (Vec<_>, Vec<_>) = local.into_iter().partition(|state| state.kind == Kind::File);
    let prepare_all =
        |states: &[SinkState], syncs: &mut Syncs| states.iter().try_for_each(|state| prepare(state, syncs));
    let prepared = prepare_all(&others, &mut syncs).and_then(|()| syncs.gather(&files, SHARE_SINKS_MIN, prepare_all));
    let prepared = prepared.and_then(|()| remote::at_once(&uploads, |state| prepare(state, &mut Syncs::default())));
    drop((uploads, files, others));
    let (sinks, acks): (Vec<_>, Vec<_>) = batch.into_inner().into_iter().unzip();
    // Even after a refusal, since the new folders of other sinks are among them.
    let new_folders = std::mem::take(&mut *root.unsynced.lock());
    let synced = syncs.run().and(new_folders.run());
    synced
        .inspect_err(|fault| sinks.iter().for_each(|sink| sink.lock().drop_unpublished(root, fault)))
        .and(prepared)?;
    footprint::check_if_suspicious(root)?;
    root.claims.lock().take_late_clash()?;
    back_up(root, acks.iter())?;
    let entry = if is_salvage { Entry::Salvaged { record, acks } } else { Entry::Commit { record, acks } };
    root.journal.append(&entry)?;
    let (Entry::Commit { acks, .. } | Entry::Salvaged { acks, .. }) = entry else { unreachable!("it is one of those") };
    if acks.iter().any(|state| state.kind == Kind::Uploads) {
        root.journal.append(&Entry::Completing)?;
    }
    root.journal.sync()?;
    publish(root, sinks.into_iter().zip(acks).collect())
}

/// Makes journalled states visible. Every step of it can be done again.
fn publish(root: &Root, batch: Vec<(SharedSink, SinkState)>) -> Result<()> {
    let mut syncs = Syncs::default();
    let (uploads, local): (Vec<_>, Vec<_>) = batch.iter().partition(|(_, state)| state.kind == Kind::Uploads);
    // These first, so that a commit which has to be revoked has shown nothing else.
    remote::at_once(&uploads, |(sink, state)| sink.lock().publish(root, state, &mut Syncs::default()))?;
    let (files, others): (Vec<_>, Vec<_>) = local.into_iter().partition(|(_, state)| state.kind == Kind::File);
    let publish_all = |share: &[&(SharedSink, SinkState)], syncs: &mut Syncs| {
        share.iter().try_for_each(|(sink, state)| sink.lock().publish(root, state, syncs))
    };
    publish_all(&others, &mut syncs)?;
    syncs.gather(&files, SHARE_SINKS_MIN, publish_all)?;
    syncs.run()?;
    back_up(root, batch.iter().map(|(_, state)| state))?;
    root.footprint.flush()?;
    if batch.iter().any(|(_, state)| !matches!(state.kind, Kind::Stored | Kind::Stdout | Kind::Uploads)) {
        crate::lost_disks::note_landmarks(root)?;
    }
    let settles = |state: &SinkState| state.complete && state.kind != Kind::Stdout;
    for (_, state) in &batch {
        let entry = if settles(state) { Entry::Settled } else { Entry::Published };
        root.journal.append(&entry(state.clone()))?;
    }
    // Once an output is reported, anyone may take it away, and only the journal can say that it was there.
    if batch.iter().any(|(_, state)| !matches!(state.kind, Kind::Stored | Kind::Stdout)) {
        root.journal.sync()?;
        remove_unused_packs(root);
    }
    others.iter().chain(&uploads).for_each(|(sink, state)| sink.lock().tidy(state));
    map_shares(&files, SHARE_SINKS_MIN, |share| {
        share.iter().for_each(|(sink, state)| sink.lock().tidy(state));
        Ok(())
    })?;
    for (_, state) in batch {
        if settles(&state) {
            root.sinks.lock().settle(&state);
        }
        if let Some(path) = state.shown_path() {
            (root.observer)(OutputEvent::Acknowledged { path, bytes: state.received.len, complete: state.complete });
        }
    }
    Ok(())
}

/// An object counts only once the store has completed it. If the store has lost one of an unfinished commit, the run
/// goes back to before that commit, for which nothing has been dropped yet. `last_acks` came with the last record.
pub fn revoke_if_lost(root: &Root, summary: &mut Summary, last_acks: &[SinkState]) -> Result<()> {
    let unfinished = || summary.sinks.values().filter(|sink| !sink.is_published());
    let mut lost = None;
    for sink in unfinished().filter(|sink| sink.acknowledged.kind == Kind::Uploads) {
        let completion = remote::Completion::new(&sink.acknowledged)?;
        match completion.check_unfinished(root, &sink.published, &sink.acknowledged, LAST_COMPLETION_WAIT) {
            Err(Fault::StaleState) => lost = Some(sink.acknowledged.name()),
            checked => checked?,
        }
    }
    let Some(name) = lost else { return Ok(()) };
    // An earlier release printed before it completed its uploads.
    let has_printed =
        |sink: &OpenSink| sink.acknowledged.kind == Kind::Stdout && summary.printed > sink.published.received.len;
    if unfinished().any(has_printed) || !unfinished().any(|sink| last_acks.contains(&sink.acknowledged)) {
        return fail(format!("can't write `{name}`: its staged upload has expired or been aborted. Start a new run"));
    }
    for sink in unfinished().filter(|sink| sink.acknowledged.kind == Kind::Uploads) {
        remote::Completion::new(&sink.acknowledged)?.note_stranded(root, &sink.published, &sink.acknowledged)?;
    }
    root.journal.append(&Entry::Revoked)?;
    summary.apply(&Entry::Revoked);
    root.journal.sync()
}

/// Takes over the sinks that the journal has open, and finishes their commit. It shows nothing unless it can show all.
pub fn recover(root: &Root, sinks: impl Iterator<Item = OpenSink>) -> Result<()> {
    let (mut unfinished, mut syncs) = (Vec::new(), Syncs::default());
    for open in sinks {
        let (acknowledged, is_published) = (open.acknowledged.clone(), open.is_published());
        let sink = root.sinks.lock().recall(open);
        if !is_published {
            sink.lock().prepare_again(root, &mut syncs)?;
            unfinished.push((sink, acknowledged));
        }
    }
    let new_folders = std::mem::take(&mut *root.unsynced.lock());
    syncs.run().and(new_folders.run())?;
    publish(root, unfinished)
}
