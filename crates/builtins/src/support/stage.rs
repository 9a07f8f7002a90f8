//! The driver of every treatment that has one input.

use super::{Started, state};
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece};
use offshoot_treatment::{Failing, Fault, Input, Memory, Output, Skim, Start, Treatment, Want};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::Path;

pub trait Stage: Send + 'static {
    type State: Serialize + DeserializeOwned;
    /// Whether it can go a long way without a state to save.
    const MAY_HOLD_MUCH: bool = false;

    /// Whether it is fed the bodies of files, and not their headers as items.
    const TAKES_BODIES: bool = false;

    /// Takes some of `data`, which isn't empty. The rest comes again at the next step.
    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault>;

    /// Whether feeding it `length` more bytes would only pass them on. If so, it counts them as fed.
    fn passes(&mut self, _length: u64) -> bool {
        false
    }

    /// Whether it would throw away what it is fed now.
    fn drops(&self) -> bool {
        false
    }

    /// The input has ended.
    fn finish(&mut self, _out: &mut Output) -> Result<(), Fault> {
        Ok(())
    }

    /// It has failed, or its input has. Says whether it has made a backlog of what came before, to give first.
    fn salvage(&mut self) -> bool {
        false
    }

    /// Whether it has output left over. Until it doesn't, it is only asked to `flush`.
    fn has_backlog(&self) -> bool {
        false
    }

    fn flush(&mut self, _out: &mut Output) -> Result<(), Fault> {
        Ok(())
    }

    /// As [`Treatment::input_bytes_wanted`].
    fn input_bytes_wanted(&self) -> Option<usize> {
        None
    }

    /// Whether it needs no more input.
    fn is_satisfied(&self) -> bool {
        false
    }

    /// Only for a stage that takes whole files. Their bodies come through `feed`.
    fn start_file(&mut self, _header: FileHeader, _out: &mut Output) -> Result<(), Fault> {
        Ok(())
    }

    fn end_file(&mut self, _out: &mut Output) -> Result<(), Fault> {
        Ok(())
    }

    /// As [`Treatment::memory`].
    fn memory(&self, _input_bytes: usize) -> Memory {
        Memory::default()
    }

    fn shed(&mut self, _scratch: &Path) -> Result<(), Fault> {
        Ok(())
    }

    /// Never called with a backlog, or after `finish`.
    fn save(&self) -> Option<Self::State>;

    fn restore(&mut self, state: Self::State);

    /// Whether it can carry on from what it has just restored.
    fn is_sound(&self, _start: &Start<'_>) -> bool {
        true
    }
}

pub fn drive<S: Stage>(start: &Start<'_>, stage: S) -> Started {
    let mut driver = Box::new(Driver { stage, unread: Bytes::new(), ended: false, fault: None, caught: None });
    if let Some((unread, state)) = state::decode(start)? {
        driver.unread = unread;
        driver.stage.restore(state);
        let is_readable = S::TAKES_BODIES || state::is_readable(&driver.unread, &start.inputs[0]);
        state::require(is_readable && driver.stage.is_sound(start))?;
    }
    Ok(driver)
}

struct Driver<S> {
    stage: S,
    /// What the stage has yet to take of the last piece.
    unread: Bytes,
    ended: bool,
    /// Its own failure, and the level of its input's. Either waits behind the backlog.
    fault: Option<Fault>,
    caught: Option<u16>,
}

impl<S: Stage> Driver<S> {
    fn hand_on(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match input {
            Input::Piece(Piece::Data(data)) => {
                self.unread = data;
                self.stage.feed(&mut self.unread, out)
            }
            Input::Piece(Piece::FileStart(header)) => self.stage.start_file(FileHeader::decode(&header), out),
            Input::Piece(Piece::FileEnd) => self.stage.end_file(out),
            Input::End => {
                self.ended = true;
                self.stage.finish(out)
            }
            Input::Room if self.stage.has_backlog() => self.stage.flush(out),
            Input::Room => self.fault.take().map_or_else(|| self.stage.feed(&mut self.unread, out), Err),
        }
    }
}

impl<S: Stage> Treatment for Driver<S> {
    fn wants(&self) -> Want {
        if self.stage.has_backlog() || self.fault.is_some() {
            Want::Room
        } else if self.ended || self.stage.is_satisfied() {
            Want::Nothing
        } else if self.unread.is_empty() {
            Want::Input(0)
        } else {
            Want::Room
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match self.hand_on(input, out) {
            Err(fault @ Fault::Failed(_)) if self.stage.salvage() => self.fault = Some(fault),
            outcome => outcome?,
        }
        if out.pieces.is_empty() && self.stage.has_backlog() {
            self.stage.flush(out)?;
        }
        if self.unread.is_empty() || self.stage.is_satisfied() {
            // Even an empty slice keeps its allocation alive.
            self.unread = Bytes::new();
        }
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        self.stage.memory(input_bytes + self.unread.len()) + Memory::held(self.unread.len())
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.stage.shed(scratch)
    }

    fn take_failure(&mut self, level: u16, _: &mut Output) -> bool {
        self.caught = self.stage.salvage().then_some(level);
        self.ended |= self.caught.is_some();
        self.caught.is_some()
    }

    fn failing(&self) -> Option<Failing> {
        self.caught.filter(|_| !self.stage.has_backlog()).map(|level| Failing::Caught { level })
    }

    fn saves_between_items(&self) -> bool {
        !S::MAY_HOLD_MUCH
    }

    fn input_bytes_wanted(&self) -> Option<usize> {
        self.stage.input_bytes_wanted()
    }

    fn skim(&mut self, length: u64) -> Option<Skim> {
        if self.stage.drops() { Some(Skim::Drop) } else { self.stage.passes(length).then_some(Skim::Pass) }
    }

    fn save(&self) -> Option<Vec<u8>> {
        if self.ended || self.stage.has_backlog() || self.fault.is_some() {
            return None;
        }
        state::encode(&(state::small(&self.unread)?, self.stage.save()?))
    }
}
