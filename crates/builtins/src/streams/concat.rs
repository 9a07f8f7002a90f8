//! Forwards inputs one after another.

use crate::Entry;
use crate::support::{Started, state};
use offshoot_treatment::{Cost, Fails, Fault, Input, Output, Reads, Skim, Start, Takes, Treatment, Want};

pub const CONCAT: Entry = Entry {
    signature: "concat<T>(streams: Stream<T>...) -> Stream<T>",
    doc: "All of the first stream, then all of the second, and so on.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Files,
    reads: Reads::Nothing,
    start,
};

pub const COPY: Entry = Entry {
    signature: "_copy<T>(items: Stream<T>) -> Stream<T>",
    doc: "Forwards any connection, a block too.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start,
};

fn start(start: &Start<'_>) -> Started {
    Ok(Box::new(Concat { current: state::decode(start)?.unwrap_or(0), inputs: start.inputs.len() }))
}

struct Concat {
    current: usize,
    inputs: usize,
}

impl Treatment for Concat {
    fn wants(&self) -> Want {
        if self.current < self.inputs { Want::Input(self.current) } else { Want::Nothing }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match input {
            Input::Piece(piece) => out.piece(piece),
            Input::End => self.current += 1,
            Input::Room => {}
        }
        Ok(())
    }

    fn skim(&mut self, _length: u64) -> Option<Skim> {
        Some(Skim::Pass)
    }

    fn skim_files(&mut self) -> Option<Skim> {
        self.skim(0)
    }

    fn saves_between_items(&self) -> bool {
        true
    }

    fn save(&self) -> Option<Vec<u8>> {
        state::encode(&self.current)
    }
}
