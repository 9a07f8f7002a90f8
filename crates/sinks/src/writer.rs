//! The treatment behind every sink: one attempt at writing it.

use crate::rolling::version_pieces;
use crate::root::{SinkAccess, SinkRoot};
use crate::seats::Seat;
use crate::sink::{SharedSink, Sinks};
use crate::tally::Tally;
use bytes::Bytes;
use offshoot_graph::{Piece, Value, item};
use offshoot_state::claims::Bid;
use offshoot_state::encoding::{decode_state, encode, key_of};
use offshoot_state::error::{Result, diverged};
use offshoot_state::quota::Writing;
use offshoot_state::sink_state::{Kind, Roll, SinkState};
use offshoot_treatment::{Fault, Input, OnAbandoned, Output, Start, Treatment, Want};
use std::cell::Cell;
use std::sync::Arc;

/// More than the engine gives a sink between two saves. Only a saved state can be acknowledged, so waiting for room any
/// sooner could be waiting for itself.
const UNASKED_BYTES_MAX: u64 = 8 << 20;
const TINY_BYTES_MAX: u64 = 1024;

pub fn start(store: &Arc<dyn SinkAccess>, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
    let root = store.sink_root()?;
    let path = start.args.first().map_or(Bytes::from_static(b"stdout"), |path| path.as_bytes().clone());
    // Nothing replays what is stored without a key.
    let id = if kind == Kind::Stored && !path.is_empty() {
        offshoot_state::stored_stream::id(&path)
    } else {
        key_of(&start.path)
    };
    root.misses.note_sink(start.path);
    let first = SinkState::new(id, kind, path);
    let state = decode_state(start.state)?.unwrap_or_else(|| first.clone());
    if state.first() != first {
        return Err(Fault::StaleState);
    }
    let saved_tally =
        || decode_state::<(SinkState, Tally)>(start.state).map(|saved| saved.unzip().1.unwrap_or_default());
    let tally = (kind == Kind::Tree).then(saved_tally).transpose()?;
    match kind {
        Kind::Stdout => root.claims.lock().print()?,
        Kind::File | Kind::Append => root.check_is_no_descriptor(&state.path)?,
        Kind::Tree | Kind::Stored | Kind::Uploads | Kind::Rolling(_) => {}
    }
    if kind == Kind::Stdout {
        root.stdout.name_offset(root);
    }
    let sink = Sinks::find(root, &state).map_err(|_| Fault::StaleState)?;
    let mut writer = Writer {
        store: store.clone(),
        sink,
        generation: start.generation,
        bid: None,
        seat: None,
        state,
        tally,
        behind: None,
        was_saved: Cell::new(true),
        asked_at: 0,
        is_spare: kind == Kind::Stored && start.args.get(1) == Some(&Value::Int(1)),
        has_unwritten_files: false,
        is_done: false,
    };
    if let Some(mut sink) = writer.sink.as_ref().map(|sink| sink.lock()) {
        let replaces = start.args.get(1) == Some(&Value::Bool(true));
        let waits_for_others = matches!(kind, Kind::File | Kind::Append) && start.args.last() == Some(&Value::Int(1));
        writer.bid = sink.take_over(root, writer.generation, &writer.state, waits_for_others)?;
        writer.behind = sink.rewind(root, &writer.state)?;
        if kind == Kind::Append && replaces {
            root.identities.lock().first_seen(&root.journal, crate::append::replacing(writer.state.id), 0)?;
        } else if kind == Kind::Append {
            sink.spare_old_file(root)?;
        }
        if !waits_for_others {
            sink.appear(root)?;
        }
        writer.seat = Seat::try_take();
        if writer.lacks_seat() {
            sink.pause(writer.generation);
        }
    }
    writer.catch_up()?;
    Ok(Box::new(writer))
}

struct Writer {
    store: Arc<dyn SinkAccess>,
    /// `None` if it had settled, so that a replay is only compared.
    sink: Option<SharedSink>,
    generation: u64,
    bid: Option<Bid>,
    seat: Option<Seat>,
    state: SinkState,
    /// It is saved behind the state, where a commit passes over it.
    tally: Option<Tally>,
    /// An acknowledged state that is still ahead. Input is only compared until it gets there.
    behind: Option<SinkState>,
    was_saved: Cell<bool>,
    /// How much it had received when it last asked the quota.
    asked_at: u64,
    /// A copy that only saves work is made while the core knows that there is room, and never waits for any.
    is_spare: bool,
    has_unwritten_files: bool,
    is_done: bool,
}

impl Writer {
    fn takes_versions(&self) -> bool {
        matches!(self.state.kind, Kind::Rolling(Roll { retain: None, .. }))
    }

    /// Its files are then closed between pieces.
    fn lacks_seat(&self) -> bool {
        self.seat.is_none() && matches!(self.state.kind, Kind::File | Kind::Append | Kind::Tree)
    }

    fn catch_up(&mut self) -> Result<()> {
        let Some(target) = &self.behind else { return Ok(()) };
        if self.state.digest() == target.digest() {
            self.state = target.clone();
            self.behind = None;
        } else if self.state.position() >= target.position() || self.state.complete {
            return diverged(self.state.name());
        }
        Ok(())
    }

    /// Counts what is already acknowledged of a piece, and returns the rest.
    fn skip_acknowledged(&mut self, mut piece: Piece) -> Result<Option<Piece>> {
        let Some(target) = &self.behind else { return Ok(Some(piece)) };
        let missing = target.received.len - self.state.received.len;
        let rest = match &mut piece {
            Piece::Data(data) if missing > 0 && data.len() as u64 > missing => Some(data.split_off(missing as usize)),
            _ => None,
        };
        self.state.count(&piece);
        self.catch_up()?;
        rest.map_or(Ok(None), |rest| self.skip_acknowledged(Piece::Data(rest)))
    }

    /// Takes a piece, or the end.
    fn take(&mut self, piece: Option<Piece>) -> Result<()> {
        let store = self.store.clone();
        let root = store.sink_root()?;
        let piece = match (piece, &self.sink) {
            (Some(piece), None) => {
                self.state.count(&piece);
                return Ok(());
            }
            (Some(piece), Some(_)) => match self.skip_acknowledged(piece)? {
                None => return Ok(()),
                rest => rest,
            },
            (None, Some(_)) if self.behind.is_none() => None,
            (None, _) => {
                self.state.complete = true;
                return Sinks::find(root, &self.state).and_then(|_| self.catch_up());
            }
        };
        let Some(shared) = self.sink.clone() else { return Ok(()) };
        if piece.as_ref().is_some_and(|piece| !self.stays_tiny(piece)) {
            self.wait_for_room(root, &shared)?;
        }
        let mut sink = shared.lock();
        sink.check_generation(self.generation)?;
        self.bid.map_or(Ok(()), |bid| sink.check_bid(root, bid))?;
        if self.lacks_seat() {
            // It fails unless they still hold what was staged.
            sink.rewind(root, &self.state)?;
            self.seat = Seat::try_take();
        }
        let logged_before = self.state.log.len;
        self.has_unwritten_files = sink.stage(root, &mut self.state, self.was_saved.take(), piece.as_ref())?;
        if self.lacks_seat() {
            sink.pause(self.generation);
        }
        drop(sink);
        if self.is_spare {
            root.folder.quota.excuse(self.state.id, self.state.log.len);
        } else if self.state.kind == Kind::Stored && piece.is_none() {
            root.folder.quota.note_whole(self.state.id, self.state.log.len);
        } else if self.state.kind == Kind::Stored {
            root.folder.quota.note_stored(self.state.log.len - logged_before);
        }
        if matches!(piece, Some(Piece::Data(_))) {
            root.report_progress(&self.state);
        }
        Ok(())
    }

    /// A command's status waits for no room, since its other outputs may be dropped only once it is stored.
    fn stays_tiny(&self, piece: &Piece) -> bool {
        self.state.kind == Kind::Stored && self.state.log.len + piece.size() as u64 <= TINY_BYTES_MAX
    }

    /// Holds back a sink that stages in the state folder. It mustn't hold the sink's lock, which commits need.
    fn wait_for_room(&mut self, root: &SinkRoot, sink: &SharedSink) -> Result<()> {
        let still_wanted = || sink.lock().check_generation(self.generation);
        let kept = match self.state.kind {
            Kind::Append | Kind::Rolling(_) => "what isn't acknowledged of",
            Kind::Stdout => root.stdout.wait_for_room(root, still_wanted).map(|()| "what isn't yet printed of")?,
            Kind::Stored if self.is_spare => return Ok(()),
            Kind::Stored => "the output of",
            Kind::File | Kind::Tree | Kind::Uploads => return Ok(()),
        };
        if self.was_saved.get() || self.state.received.len - self.asked_at >= UNASKED_BYTES_MAX {
            let lengths = (sink.lock().published_len(), self.state.log.len);
            root.folder.quota.wait_for_follower(self.state.id, lengths, still_wanted)?;
            let purpose = || format!("{kept} `{}`", self.state.name());
            let writing = if self.state.kind == Kind::Stored { Writing::Stored } else { Writing::Output };
            root.folder.quota.wait_for_room(writing, purpose, still_wanted)?;
            self.asked_at = self.state.received.len;
        }
        Ok(())
    }
}

impl Treatment for Writer {
    fn wants(&self) -> Want {
        self.state.wants(self.is_done)
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        match input {
            Input::Piece(Piece::Data(mut versions)) if self.takes_versions() => {
                while !versions.is_empty() {
                    let content = item::take(&mut versions).as_bytes().clone();
                    version_pieces(content).try_for_each(|piece| self.take(Some(piece)))?;
                }
                return Ok(());
            }
            Input::Piece(piece) => {
                self.tally.iter_mut().for_each(|tally| tally.add(&piece));
                return self.take(Some(piece));
            }
            Input::End => self.take(None)?,
            Input::Room if !self.state.complete => {
                self.has_unwritten_files = false;
                return self
                    .sink
                    .iter()
                    .try_for_each(|sink| sink.lock().catch_up(self.store.sink_root()?, self.generation));
            }
            Input::Room => {}
        }
        out.value(&Value::Int(self.tally.map_or(self.state.received.len, |tally| tally.bytes) as i64));
        self.is_done = true;
        Ok(())
    }

    fn on_abandoned(&self) -> Option<OnAbandoned> {
        let (store, id, generation) = (self.store.clone(), self.state.id, self.generation);
        (self.state.kind != Kind::Stored).then(|| Box::new(move || _ = Sinks::abandon(store, id, generation)) as _)
    }

    fn has_deferred_files(&self) -> Option<bool> {
        self.has_unwritten_files.then_some(self.state.open_file.is_none())
    }

    fn saves_between_items(&self) -> bool {
        true
    }

    fn save(&self) -> Option<Vec<u8>> {
        self.was_saved.set(true);
        Some(self.tally.map_or_else(|| encode(&self.state), |tally| encode(&(&self.state, tally))))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let (Some(bid), Ok(root)) = (self.bid, self.store.sink_root()) {
            root.claims.lock().withdraw(bid);
        }
        // It may be dropped on the engine's own thread, which mustn't wait for a commit. The files then stay open
        // until the sink is next started or has settled.
        let rests = self.state.complete && self.store.sink_root().is_ok_and(|root| root.sinks.lock().is_crowded());
        if let Some(mut sink) = self.sink.as_ref().and_then(|sink| sink.try_lock()) {
            sink.pause(self.generation);
            if rests && sink.check_generation(self.generation).is_ok() {
                sink.rest();
            }
        }
    }
}
