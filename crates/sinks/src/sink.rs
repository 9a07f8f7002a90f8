//! What is known of a sink across its attempts.

use crate::root::{SinkAccess, SinkRoot};
use crate::{Publisher, Stager, destination, wake};
use offshoot_graph::Piece;
use offshoot_os::{path_bytes, path_from_bytes};
use offshoot_state::claims::Bid;
use offshoot_state::error::{Error, Result, diverged, fail, found};
use offshoot_state::events::OutputEvent;
use offshoot_state::journal::{Entry, OpenSink};
use offshoot_state::misses::Addition;
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::staging::{Label, LockedFile, Purpose};
use offshoot_state::syncs::Syncs;
use offshoot_state::table::Table;
use offshoot_state::watches::unwatch;
use offshoot_treatment::Fault;
use parking_lot::{Mutex, MutexGuard};
use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// While more are open, those that have all their input [rest](Sink::rest).
const AWAKE_SINKS_MAX: usize = 512;

pub type SharedSink = Arc<Mutex<Sink>>;

pub struct Sinks {
    open: HashMap<u64, SharedSink>,
    /// All that is kept of a finished sink: the digest of its last state.
    settled: Table,
    /// The length of each stored stream that has settled.
    stored: Table,
    /// The ids and generations of attempts that were given up, until the journal is told.
    abandoned: Vec<(u64, u64)>,
    is_closed: bool,
}

impl Sinks {
    pub fn new(state_folder: &Path) -> Self {
        let (settled, stored) = (Table::new(state_folder), Table::new(state_folder));
        Self { open: HashMap::new(), settled, stored, abandoned: Vec::new(), is_closed: false }
    }

    /// The sink that `state` belongs to, unless it has settled.
    pub fn find(root: &SinkRoot, state: &SinkState) -> Result<Option<SharedSink>> {
        let mut sinks = root.sinks.lock();
        match sinks.settled.get(state.id)? {
            _ if sinks.is_closed => fail("the run has ended"),
            Some(digest) if state.complete && digest != state.digest() => diverged(state.name()),
            Some(_) => Ok(None),
            None => Ok(Some(sinks.open.entry(state.id).or_insert_with(|| Sink::shared(state.first().into())).clone())),
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.open.len() > AWAKE_SINKS_MAX
    }

    pub fn stored_len(&self, id: u64) -> Result<Option<u64>> {
        self.stored.get(id)
    }

    /// How much of a stored stream is acknowledged, and whether that is all of it.
    pub fn stored_so_far(root: &SinkRoot, id: u64) -> Result<(u64, bool)> {
        let sinks = root.sinks.lock();
        let (whole, open) = (sinks.stored_len(id)?, sinks.open.get(&id).cloned());
        drop(sinks);
        Ok(whole.map_or_else(|| (open.map_or(0, |sink| sink.lock().published_len()), false), |len| (len, true)))
    }

    pub fn settle(&mut self, state: &SinkState) {
        self.open.remove(&state.id);
        self.settled.insert(state.id, state.digest());
        if state.kind == Kind::Stored {
            self.stored.insert(state.id, state.log.len);
        }
    }

    pub fn forget(&mut self, id: u64) {
        self.settled.forget(id);
        self.stored.forget(id);
    }

    /// Takes over a sink from the journal.
    pub fn recall(&mut self, open: OpenSink) -> SharedSink {
        let shared = Sink::shared(open.acknowledged);
        let mut sink = shared.lock();
        (sink.published, sink.staging) = (Some(open.published), Some(path_from_bytes(&open.staging)));
        sink.is_abandoned = true;
        self.open.insert(sink.acknowledged.id, shared.clone());
        drop(sink);
        shared
    }

    /// Takes a sink off the list of outputs until it starts again. Another thread does that, since it may wait for a commit.
    pub fn abandon(store: Arc<dyn SinkAccess>, id: u64, generation: u64) -> Result<()> {
        let mut sinks = store.sink_root()?.sinks.lock();
        sinks.abandoned.push((id, generation));
        let has_thread = sinks.abandoned.len() > 1;
        drop(sinks);
        if !has_thread {
            _ = std::thread::Builder::new().spawn(move || store.sink_root().map(Self::record_abandoned));
        }
        Ok(())
    }

    /// Each stays in the list until it is recorded, so that one thread serves them all.
    fn record_abandoned(root: &SinkRoot) {
        let mut sinks = root.sinks.lock();
        while let Some(&(id, generation)) = sinks.abandoned.first() {
            if let Some(sink) = sinks.open.get(&id).cloned() {
                _ = MutexGuard::unlocked(&mut sinks, || sink.lock().set_abandoned(root, generation, true));
            }
            if sinks.abandoned.first() == Some(&(id, generation)) {
                sinks.abandoned.swap_remove(0);
            }
        }
    }

    /// For a success: takes the sinks of abandoned attempts off the list of outputs.
    pub fn disown_abandoned(root: &SinkRoot) -> Result<()> {
        let open: Vec<_> = root.sinks.lock().open.values().cloned().collect();
        let is_abandoned = |state: &SinkState| state.is_first() && state.kind != Kind::Stored;
        let has_any = open.iter().any(|sink| is_abandoned(&sink.lock().acknowledged));
        if has_any { root.journal.append(&Entry::Succeeded) } else { Ok(()) }
    }

    /// Stops every sink. After a success it removes what abandoned attempts have staged, and otherwise only staging
    /// files that hold nothing for `resume`.
    pub fn close(root: &SinkRoot, succeeded: bool) {
        Self::record_abandoned(root);
        let mut sinks = root.sinks.lock();
        sinks.is_closed = true;
        let open: Vec<_> = sinks.open.values().cloned().collect();
        drop(sinks);
        for sink in open {
            let mut sink = sink.lock();
            sink.generation = u64::MAX;
            // What `append` has made is already under its final name.
            let is_hidden = sink.acknowledged.is_first() && sink.acknowledged.kind != Kind::Append;
            sink.pause(u64::MAX);
            // A service's other runs wait for that room.
            if offshoot_os::has_lacked_room() {
                sink.briefly(|sink| sink.shrink(root));
            }
            let is_unused = |staging: &Path| holds_nothing(staging) && !is_in_use(staging);
            if succeeded || is_hidden && sink.staging.as_deref().is_some_and(is_unused) {
                sink.discard(root);
            }
        }
        let left = root
            .areas
            .close(succeeded, |area| offshoot_state::lost_disks::is_landmark(root, area) != Ok(false))
            .err()
            .map(|fault| Error::from(fault).to_string());
        if let Some(notice) = left.or_else(|| root.areas.advice_on_room()) {
            (root.observer)(OutputEvent::Notice(notice));
        }
    }
}

pub struct Sink {
    /// Only the instance that was started with this may stage.
    generation: u64,
    /// The highest state that a commit has accepted. Nothing below it is staged again.
    acknowledged: Arc<SinkState>,
    /// The highest state that is visible and durable, or `None` for the first.
    published: Option<Arc<SinkState>>,
    /// Made when it is first needed.
    destination: Option<Box<dyn Publisher>>,
    /// All that it keeps of its destination while it rests.
    resting_place: Option<Box<Path>>,
    /// As the journal has it.
    staging: Option<PathBuf>,
    /// As the journal has it.
    is_abandoned: bool,
    /// The failed sync that has stopped it.
    fault: Option<Fault>,
}

impl Sink {
    pub fn published_len(&self) -> u64 {
        self.published.as_ref().map_or(0, |state| state.log.len)
    }

    fn published(&self) -> Arc<SinkState> {
        self.published.clone().unwrap_or_else(|| self.acknowledged.first().into())
    }

    fn shared(acknowledged: Arc<SinkState>) -> SharedSink {
        Arc::new(Mutex::new(Self {
            generation: 0,
            acknowledged,
            published: None,
            destination: None,
            resting_place: None,
            staging: None,
            is_abandoned: false,
            fault: None,
        }))
    }

    pub fn published_files(&self) -> u64 {
        self.published().files()
    }

    pub fn acknowledged(&self) -> &SinkState {
        &self.acknowledged
    }

    pub fn check_generation(&self, generation: u64) -> Result<()> {
        self.fault.clone().map_or(Ok(()), Err)?;
        if generation < self.generation { fail("a newer attempt has taken this sink over") } else { Ok(()) }
    }

    fn set_abandoned(&mut self, root: &SinkRoot, generation: u64, is_abandoned: bool) -> Result<()> {
        if generation == self.generation && self.acknowledged.is_first() && is_abandoned != self.is_abandoned {
            root.journal.append(&Entry::Abandoned { sink: self.acknowledged.id, is_abandoned })?;
            self.is_abandoned = is_abandoned;
        }
        Ok(())
    }

    /// Hands the sink to a new instance, which must withdraw the bid when it ends. One that `waits_for_others` makes
    /// none for a path through a link, which those may yet turn.
    pub fn take_over(
        &mut self,
        root: &SinkRoot,
        generation: u64,
        state: &SinkState,
        waits_for_others: bool,
    ) -> Result<Option<Bid>> {
        self.check_generation(generation)?;
        self.generation = generation;
        self.set_abandoned(root, generation, false)?;
        self.follow_path(root, state)?;
        if !self.acknowledged.is_first() {
            return Ok(None);
        }
        let target = self.destination(root)?.target();
        let target = target.filter(|path| !waits_for_others || *path == root.locate(&state.path));
        target.map(|path| root.claims.lock().bid(path, state.id, generation)).transpose()
    }

    pub fn appear(&mut self, root: &SinkRoot) -> Result<()> {
        if self.acknowledged.is_first() { self.stager(root)?.appear(root) } else { Ok(()) }
    }

    pub fn spare_old_file(&mut self, root: &SinkRoot) -> Result<()> {
        if self.acknowledged.is_first() { self.stager(root).map(Stager::spare_old_file) } else { Ok(()) }
    }

    pub fn check_bid(&mut self, root: &SinkRoot, bid: Bid) -> Result<()> {
        let is_outbid = root.claims.lock().is_outbid(bid);
        self.destination(root)?
            .target()
            .filter(|_| is_outbid)
            .map_or(Ok(()), |path| root.claims.lock().written_twice(path))
    }

    /// Gets ready for what follows `state`. If that is below what is acknowledged, it returns that: the instance
    /// must stage nothing until it gets there.
    pub fn rewind(&mut self, root: &SinkRoot, state: &SinkState) -> Result<Option<SinkState>> {
        let acknowledged = SinkState::clone(&self.acknowledged);
        if state.position() == acknowledged.position() && state.digest() != acknowledged.digest() {
            return Err(Fault::StaleState);
        }
        let is_behind = state.position() <= acknowledged.position();
        if !acknowledged.complete {
            let destination = self.stager(root)?;
            let rewound = destination.rewind(root, &acknowledged, if is_behind { &acknowledged } else { state });
            if state.complete || rewound != Ok(true) {
                destination.pause();
            }
            match rewound? {
                true => {}
                false if is_behind => return crate::not_staged(state, self.destination(root)?.staging()),
                false => return Err(Fault::StaleState),
            }
        } else if !is_behind {
            return Err(Fault::StaleState);
        }
        Ok(is_behind.then_some(acknowledged))
    }

    /// An attempt may compute another path than the last one did, as long as nothing is acknowledged.
    fn follow_path(&mut self, root: &SinkRoot, state: &SinkState) -> Result<()> {
        if state.path != self.acknowledged.path {
            if !self.acknowledged.is_first() {
                return diverged(self.acknowledged.name());
            }
            self.discard(root);
            (self.acknowledged, self.published) = (state.first().into(), None);
        }
        Ok(())
    }

    /// Lets go of its destination until that is next needed. A hundred thousand may wait for one commit.
    pub fn rest(&mut self) {
        let made = self.destination.as_ref().filter(|made| Some(made.staging()) == self.staging.as_deref());
        if let Some(place) = made.and_then(|made| made.resting_place()) {
            (self.resting_place, self.destination) = (Some(place.into()), None);
        }
    }

    fn wake(&mut self) {
        if let Some((place, staging)) = self.resting_place.take().zip(self.staging.as_ref()) {
            self.destination = Some(wake(&self.acknowledged, place.into(), staging.clone()));
        }
    }

    /// One that was resting rests again after `work`.
    fn briefly<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let was_resting = self.resting_place.is_some();
        self.wake();
        let result = work(self);
        if was_resting {
            self.rest();
        }
        result
    }

    fn destination(&mut self, root: &SinkRoot) -> Result<&mut dyn Publisher> {
        self.wake();
        let made = match self.destination.take() {
            Some(made) => made,
            None if self.acknowledged.is_first() => destination(root, &self.acknowledged)?,
            None => {
                let made = destination(root, &self.acknowledged)?;
                claim(root, made.as_ref(), self.acknowledged.id)?;
                made
            }
        };
        let made = self.destination.insert(made);
        if self.staging.as_ref().is_none_or(|known| self.acknowledged.is_first() && known != made.staging()) {
            let (state, staging) = (self.acknowledged.first(), path_bytes(made.staging()).to_vec());
            for path in [&state.path[..], &staging] {
                if let Some(shown) = &root.confidential.masked(path) {
                    root.journal.append(&Entry::Masked { path, shown })?;
                }
            }
            root.journal.append(&Entry::Opened { state, staging })?;
            self.staging = Some(made.staging().to_owned());
        }
        Ok(made.as_mut())
    }

    fn stager(&mut self, root: &SinkRoot) -> Result<&mut dyn Stager> {
        self.destination(root)?.stager().ok_or(Fault::StaleState)
    }

    /// Stages the piece that follows `state`, or the end, and advances the state. Says whether files are left unwritten.
    pub fn stage(
        &mut self,
        root: &SinkRoot,
        state: &mut SinkState,
        was_saved: bool,
        piece: Option<&Piece>,
    ) -> Result<bool> {
        if self.acknowledged.complete {
            return diverged(state.name());
        }
        let destination = self.stager(root)?;
        if was_saved || piece.is_none() {
            destination.catch_up(root)?;
        }
        if let Some(piece) = piece {
            destination.stage(root, state, piece)?;
            state.count(piece);
            destination.remember(state, was_saved);
        } else if state.open_file.is_some() {
            return crate::out_of_order();
        } else {
            destination.pause();
            state.complete = true;
        }
        Ok(destination.has_unwritten_files())
    }

    pub fn catch_up(&mut self, root: &SinkRoot, generation: u64) -> Result<()> {
        self.check_generation(generation)?;
        self.stager(root)?.catch_up(root)
    }

    pub fn pause(&mut self, generation: u64) {
        if let (true, Some(destination)) =
            (generation == self.generation, self.destination.as_mut().and_then(|made| made.stager()))
        {
            destination.pause();
        }
    }

    fn shrink(&mut self, root: &SinkRoot) {
        let stager = self.destination.as_mut().and_then(|made| made.stager()).filter(|_| !self.acknowledged.complete);
        stager.into_iter().for_each(|stager| stager.shrink(root, &self.acknowledged));
    }

    /// Returns false if `state` has been published already.
    pub fn prepare(&mut self, root: &SinkRoot, state: &Arc<SinkState>, syncs: &mut Syncs) -> Result<bool> {
        if state.position() == self.acknowledged.position()
            && !state.is_first()
            && state.digest() != self.acknowledged.digest()
        {
            return diverged(state.name());
        }
        if state.position() <= self.published().position() || state.position() < self.acknowledged.position() {
            return Ok(false);
        }
        self.follow_path(root, state)?;
        self.briefly(|sink| sink.prepare_destination(root, state, syncs))?;
        self.acknowledged = state.clone();
        Ok(true)
    }

    fn prepare_destination(&mut self, root: &SinkRoot, state: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let from = self.published();
        let destination = self.destination(root)?;
        let began_at = destination.target().map(Path::to_owned);
        destination.follow_links(root, &from)?;
        if let Some(left) = began_at.filter(|path| Some(&**path) != destination.target()) {
            root.claims.lock().release(&left, state.id);
        }
        claim(root, destination, state.id)?;
        destination.prepare(root, &from, state, syncs)
    }

    /// For a commit that an earlier root left unfinished.
    pub fn prepare_again(&mut self, root: &SinkRoot, syncs: &mut Syncs) -> Result<()> {
        let (from, to) = (self.published(), self.acknowledged.clone());
        self.destination(root)?.prepare_again(root, &from, &to, syncs)
    }

    /// Follows a failed sync. The cache may go on showing bytes that the disk lacks, so `resume` must not find them.
    pub fn drop_unpublished(&mut self, root: &SinkRoot, fault: &Fault) {
        let published = self.published();
        (self.fault, self.acknowledged) = (Some(fault.clone()), published.clone());
        self.briefly(|sink| {
            if let Ok(stager) = sink.stager(root) {
                _ = stager.rewind(root, &published, &published);
                stager.pause();
            }
        });
    }

    pub fn publish(&mut self, root: &SinkRoot, state: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let from = self.published();
        self.briefly(|sink| sink.destination(root)?.publish(root, &from, state, syncs))
    }

    /// Follows `publish`, once that is durable.
    pub fn tidy(&mut self, state: &Arc<SinkState>) {
        let from = self.published();
        self.published = Some(state.clone());
        self.briefly(|sink| {
            let Some(destination) = &mut sink.destination else { return };
            if state.complete {
                unwatch(destination.staging());
            }
            destination.tidy(&from, state);
        });
    }

    fn discard(&mut self, root: &SinkRoot) {
        self.wake();
        // An earlier root may have made its empty file.
        if self.destination.is_none()
            && self.staging.is_some()
            && self.acknowledged.kind == Kind::Append
            && self.acknowledged.is_first()
        {
            self.destination = destination(root, &self.acknowledged).ok();
        }
        if let Some(mut destination) = self.destination.take() {
            destination.discard(root);
            destination.target().inspect(|path| root.claims.lock().release(path, self.acknowledged.id));
        }
        if let Some(staging) = self.staging.take() {
            unwatch(&staging);
            Label::remove_beside(&staging);
            let _ = fs::remove_file(&staging).or_else(|_| offshoot_filetree::remove_tree(&staging));
        }
    }
}

fn holds_nothing(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.all(|entry| entry.is_ok_and(|entry| holds_nothing(&entry.path()))),
        Err(_) => found(fs::symlink_metadata(path)).is_ok_and(|file| file.is_none_or(|file| file.len() == 0)),
    }
}

/// Whether a root with a copy of the state folder has a staging file open, or the manifest of a staging folder.
fn is_in_use(staging: &Path) -> bool {
    let locked = if staging.is_dir() { &staging.join(crate::tree::MANIFEST) } else { staging };
    LockedFile::is_held(locked, Purpose::Staging)
}

fn claim(root: &SinkRoot, destination: &dyn Publisher, sink: u64) -> Result<()> {
    let Some(path) = destination.target() else { return Ok(()) };
    root.claims.lock().write(path, sink)?;
    Addition::note_if_missing(root, path, sink)?;
    root.misses.check_write(path, sink)
}
