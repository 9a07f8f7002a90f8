//! Acknowledgement: check and sync, journal, publish.

use crate::own_stdout::OWN_STDOUT_VARIABLE;
use crate::placing::Route;
use crate::remote::completion::Completion;
use crate::remote::doubts::Doubts;
use crate::root::SinkRoot;
use crate::sink::{SharedSink, Sinks};
use offshoot_state::encoding::decode;
use offshoot_state::error::{Result, outdated};
use offshoot_state::events::OutputEvent;
use offshoot_state::footprint;
use offshoot_state::journal::{Entry, OpenSink, Summary};
use offshoot_state::own_folder::{back_up, remove_unused_packs};
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::syncs::{Syncs, map_shares};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Work on this many whole files is worth a thread.
const SHARE_SINKS_MIN: usize = 8;
/// How long a root looks for the object of an upload that has gone, which the last root may have been completing.
const LAST_COMPLETION_WAIT: Duration = Duration::from_secs(20);

/// A sink, and the state that it is to show.
type Due = (SharedSink, Arc<SinkState>);

/// The furthest state of each sink. They stay encoded until their turn, since there may be very many.
#[derive(Default)]
struct Newest<'a> {
    files: Vec<&'a [u8]>,
    uploads: Vec<&'a [u8]>,
    others: Vec<&'a [u8]>,
}

impl<'a> Newest<'a> {
    fn of(acks: &[&'a [u8]]) -> Result<Self> {
        let mut furthest = BTreeMap::new();
        for &ack in acks {
            let state: SinkState = decode(ack)?;
            if furthest.get(&state.id).is_none_or(|&(known, _)| known < state.position()) {
                furthest.insert(state.id, (state.position(), ack));
            }
        }
        let mut newest = Self::default();
        for (_, ack) in furthest.into_values() {
            match decode::<SinkState>(ack)?.kind {
                Kind::File => newest.files.push(ack),
                Kind::Uploads => newest.uploads.push(ack),
                _ => newest.others.push(ack),
            }
        }
        Ok(newest)
    }
}

pub fn commit(root: &SinkRoot, record: &[u8], acks: &[&[u8]], is_salvage: bool) -> Result<()> {
    let Newest { files, uploads, others } = Newest::of(acks)?;
    let _committing = root.misses.committing.lock();
    *root.route.lock() = Route::default();
    root.rivals.lock().clear();
    // It was reported to whoever met it, and the path itself remembers it.
    _ = root.claims.lock().take_late_clash();
    let mut syncs = Syncs::default();
    let batch = Mutex::new(Vec::new());
    let prepare = |ack: &[u8], syncs: &mut Syncs| {
        let state = Arc::new(decode(ack)?);
        if let Some(sink) = Sinks::find(root, &state)?
            && sink.lock().prepare(root, &state, syncs)?
        {
            batch.lock().push((sink, state));
        }
        Ok(())
    };
    let prepare_all = |acks: &[&[u8]], syncs: &mut Syncs| acks.iter().try_for_each(|ack| prepare(ack, syncs));
    let prepared = prepare_all(&others, &mut syncs).and_then(|()| syncs.gather(&files, SHARE_SINKS_MIN, prepare_all));
    let prepared =
        prepared.and_then(|()| crate::remote::completion::at_once(&uploads, |ack| prepare(ack, &mut Syncs::default())));
    let batch: Vec<Due> = batch.into_inner();
    // Even after a refusal, since the new folders of other sinks are among them.
    let new_folders = std::mem::take(&mut *root.unsynced.lock());
    let synced = syncs.run().and(new_folders.run());
    synced
        .inspect_err(|fault| batch.iter().for_each(|(sink, _)| sink.lock().drop_unpublished(root, fault)))
        .and(prepared)?;
    footprint::check_if_suspicious(root)?;
    root.claims.lock().take_late_clash()?;
    let states = Vec::from_iter(batch.iter().map(|(_, state)| &**state));
    back_up(root, states.iter().copied())?;
    root.journal.append_commit(record, &states, is_salvage)?;
    if states.iter().any(|state| state.kind == Kind::Uploads) {
        root.journal.append(&Entry::Completing)?;
    }
    let shows = |state: &&SinkState| match state.kind {
        Kind::Stored => false,
        // A pipe replaces the seal as it prints, and a run's own file goes back with its state.
        Kind::Stdout => !offshoot_os::is_stdout_piped() && std::env::var_os(OWN_STDOUT_VARIABLE).is_none(),
        Kind::File => state.complete,
        _ => true,
    };
    if states.iter().any(shows) { offshoot_state::seal::sync_before_showing(root) } else { root.journal.sync() }?;
    publish(root, batch)
}

/// Makes journalled states visible. Every step of it can be done again.
fn publish(root: &SinkRoot, batch: Vec<Due>) -> Result<()> {
    let mut syncs = Syncs::default();
    let (uploads, local): (Vec<_>, Vec<_>) = batch.iter().partition(|(_, state)| state.kind == Kind::Uploads);
    // These first, so that a commit which has to be revoked has shown nothing else.
    crate::remote::completion::at_once(&uploads, |(sink, state)| {
        sink.lock().publish(root, state, &mut Syncs::default())
    })?;
    let (files, others): (Vec<_>, Vec<_>) = local.into_iter().partition(|(_, state)| state.kind == Kind::File);
    let publish_all = |share: &[&Due], syncs: &mut Syncs| {
        share.iter().try_for_each(|(sink, state)| sink.lock().publish(root, state, syncs))
    };
    publish_all(&others, &mut syncs)?;
    syncs.gather(&files, SHARE_SINKS_MIN, publish_all)?;
    syncs.run()?;
    back_up(root, batch.iter().map(|(_, state)| &**state))?;
    root.footprint.flush()?;
    if batch.iter().any(|(_, state)| !matches!(state.kind, Kind::Stored | Kind::Stdout | Kind::Uploads)) {
        offshoot_state::lost_disks::note_landmarks(root)?;
    }
    let settles = |state: &SinkState| state.complete && state.kind != Kind::Stdout;
    for (_, state) in &batch {
        let entry = if settles(state) { Entry::Settled } else { Entry::Published };
        root.journal.append(&entry(SinkState::clone(state)))?;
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
pub fn revoke_if_lost(root: &SinkRoot, summary: &mut Summary, last_acks: &[Arc<SinkState>]) -> Result<()> {
    let unfinished = || summary.sinks.values().filter(|sink| !sink.is_published());
    let mut lost = None;
    let uploading = || unfinished().filter(|sink| sink.acknowledged.kind == Kind::Uploads);
    for sink in uploading() {
        let completion = Completion::new(&sink.acknowledged)?;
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
        return outdated(format!(
            "can't write `{name}`: its staged upload has expired or been aborted. Start a new run"
        ));
    }
    let mut doubts = Doubts::default();
    for sink in uploading() {
        Completion::new(&sink.acknowledged)?.add_doubts(root, &sink.published, &sink.acknowledged, &mut doubts)?;
    }
    // The commit stands meanwhile, so an object that is only late finds all as it was.
    doubts.check(root)?;
    for sink in uploading() {
        Completion::new(&sink.acknowledged)?.note_stranded(root, &sink.published, &sink.acknowledged)?;
    }
    root.journal.append(&Entry::Revoked)?;
    summary.apply(&Entry::Revoked);
    root.journal.sync()
}

/// Takes over the sinks that the journal has open, and finishes their commit. It shows nothing unless it can show all.
pub fn recover(root: &SinkRoot, sinks: impl Iterator<Item = OpenSink>) -> Result<()> {
    let (mut unfinished, mut syncs) = (Vec::new(), Syncs::default());
    for open in sinks {
        let (acknowledged, is_published) = (open.acknowledged.clone(), open.is_published());
        let sink = root.sinks.lock().recall(open);
        if !is_published {
            sink.lock().prepare_again(root, &mut syncs)?;
            if root.sinks.lock().is_crowded() {
                sink.lock().rest();
            }
            unfinished.push((sink, acknowledged));
        }
    }
    let new_folders = std::mem::take(&mut *root.unsynced.lock());
    syncs.run().and(new_folders.run())?;
    publish(root, unfinished)
}
