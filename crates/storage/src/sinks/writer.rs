//! The treatment behind every sink: one attempt at writing it.

use super::{Kind, Progress, SharedSink, SinkState, Sinks};
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, diverged};
use crate::store::Store;
use bytes::Bytes;
use offshoot_graph::{Piece, Value};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use std::cell::Cell;
use std::sync::Arc;

pub fn start(store: &Arc<Store>, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
    let root = store.root()?;
    let path = start.args.first().map_or(Bytes::from_static(b"stdout"), |path| path.as_bytes().clone());
    let id = if kind == Kind::Stored { super::stored::id(&path) } else { key_of(&start.path) };
    let first = SinkState::new(id, kind, path);
    let state = decode_state(start.state)?.unwrap_or_else(|| first.clone());
    if state.first() != first {
        return Err(Fault::StaleState);
    }
    let sink = Sinks::find(root, &state).map_err(|_| Fault::StaleState)?;
    let behind = sink.as_ref().map(|sink| sink.lock().start(root, start.generation, &state)).transpose()?.flatten();
    let (store, generation) = (store.clone(), start.generation);
    let mut writer = Writer { store, sink, generation, state, behind, was_saved: Cell::new(true), is_done: false };
    writer.catch_up()?;
    Ok(Box::new(writer))
}

struct Writer {
    store: Arc<Store>,
    /// `None` if it had settled, so that a replay is only compared.
    sink: Option<SharedSink>,
    generation: u64,
    state: SinkState,
    /// An acknowledged state that is still ahead. Input is only compared until it gets there.
    behind: Option<SinkState>,
    was_saved: Cell<bool>,
    is_done: bool,
}

impl Writer {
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
        let root = store.root()?;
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
        let Some(shared) = &self.sink else { return Ok(()) };
        if self.state.kind == Kind::Stdout {
            root.stdout.wait_for_room(root, || shared.lock().check_generation(self.generation))?;
        }
        let mut sink = shared.lock();
        sink.check_generation(self.generation)?;
        sink.stage(root, &mut self.state, self.was_saved.take(), piece.as_ref())?;
        let is_due = piece.is_some() && sink.progress.is_due();
        drop(sink);
        if is_due {
            Progress::report(root, &self.state);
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
            Input::Piece(piece) => return self.take(Some(piece)),
            Input::End => self.take(None)?,
            Input::Room => {}
        }
        out.value(&Value::Int(self.state.received.len as i64));
        self.is_done = true;
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        self.was_saved.set(true);
        Some(encode(&self.state))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // It may be dropped on the engine's own thread, which mustn't wait for a commit. The files then stay open
        // until the sink is next started or has settled.
        if let Some(mut sink) = self.sink.as_ref().and_then(|sink| sink.try_lock()) {
            sink.pause(self.generation);
        }
    }
}
