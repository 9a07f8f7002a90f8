//! Acknowledgement: check and sync, journal, publish.

use crate::claims::STDOUT;
use crate::encoding::decode;
use crate::error::Result;
use crate::footprint;
use crate::journal::{Entry, Summary};
use crate::remote;
use crate::root::Root;
use crate::sinks::{Kind, Route, SharedSink, SinkState, Sinks, printed_part};
use crate::store::OutputEvent;
use crate::syncs::Syncs;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::Path;

pub fn commit(root: &Root, record: &[u8], acks: &[&[u8]]) -> Result<()> {
    let mut newest = BTreeMap::<u64, SinkState>::new();
    for ack in acks {
        let state: SinkState = decode(ack)?;
        if newest.get(&state.id).is_none_or(|known| known.position() < state.position()) {
            newest.insert(state.id, state);
        }
    }
    *root.route.lock() = Route::default();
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
    let prepared = local.iter().try_for_each(|state| prepare(state, &mut syncs));
    let prepared = prepared.and_then(|()| remote::at_once(&uploads, |state| prepare(state, &mut Syncs::default())));
    let (sinks, acks): (Vec<_>, Vec<_>) = batch.into_inner().into_iter().unzip();
    // Even after a refusal, since the new folders of other sinks are among them.
    let new_folders = std::mem::take(&mut *root.unsynced.lock());
    let synced = syncs.run().and(new_folders.run());
    synced
        .inspect_err(|fault| sinks.iter().for_each(|sink| sink.lock().drop_unpublished(root, fault)))
        .and(prepared)?;
    footprint::check_if_suspicious(root)?;
    root.claims.lock().take_late_clash()?;
    root.journal.append(&Entry::Commit { record, acks: acks.clone() })?;
    root.journal.sync()?;
    publish(root, sinks.into_iter().zip(acks).collect())
}

/// Makes journalled states visible. Every step of it can be done again.
fn publish(root: &Root, batch: Vec<(SharedSink, SinkState)>) -> Result<()> {
    let mut syncs = Syncs::default();
    let (uploads, local): (Vec<_>, Vec<_>) = batch.iter().partition(|(_, state)| state.kind == Kind::Uploads);
    for (sink, state) in local {
        sink.lock().publish(root, state, &mut syncs)?;
    }
    remote::at_once(&uploads, |(sink, state)| sink.lock().publish(root, state, &mut Syncs::default()))?;
    syncs.run()?;
    root.footprint.flush()?;
    let settles = |state: &SinkState| state.complete && state.kind != Kind::Stdout;
    for (_, state) in &batch {
        let entry = if settles(state) { Entry::Settled } else { Entry::Published };
        root.journal.append(&entry(state.clone()))?;
    }
    // Once its list of files is removed, nothing but the journal could say whether all of a tree was published.
    if batch.iter().any(|(_, state)| state.complete && (state.kind == Kind::Tree || state.uploads.earlier.is_some())) {
        root.journal.sync()?;
    }
    for (sink, state) in batch {
        sink.lock().tidy(&state);
        if settles(&state) {
            root.sinks.lock().settle(&state);
        }
        if let Some(path) = state.shown_path() {
            (root.observer)(OutputEvent::Acknowledged { path, bytes: state.received.len, complete: state.complete });
        }
    }
    Ok(())
}

/// Takes over the sinks that the journal has open, finishes their commits, and checks that the run can go on.
pub fn recover(root: &Root, summary: Summary) -> Result<()> {
    if let Some((state, printed)) = printed_part(&root.folder.path, &summary)? {
        root.stdout.resume(root, state, printed, summary.printed_file)?;
        if !state.is_first() {
            root.claims.lock().write(Path::new(STDOUT), state.id)?;
        }
    }
    let mut unfinished = Vec::new();
    for open in summary.sinks.into_values() {
        let acknowledged = open.acknowledged.clone();
        let is_published = open.published.position() == acknowledged.position();
        let sink = root.sinks.lock().recall(open);
        if !is_published {
            unfinished.push((sink, acknowledged));
        }
    }
    publish(root, unfinished)?;
    footprint::recall(root)
}
