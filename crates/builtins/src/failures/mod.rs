//! `fail`, and the steps that the compiler builds `try` from.

mod trials;
mod whole_files;

use crate::Entry;
use crate::support::{Started, state};
use bytes::Bytes;
use offshoot_graph::{Failure, Piece, Shape, Type, Value, item};
use offshoot_treatment::{Cost, Failing, Fails, Fault, Input, Output, Reads, Skim, Start, Takes, Treatment, Want};
use serde::{Deserialize, Serialize};

pub(crate) const ALL: &[Entry] = &[
    trials::EVALUATE,
    trials::STARTS,
    whole_files::WHOLE_FILES,
    Entry {
        signature: "_salvage<T>(items: Stream<T>) -> Stream<T>",
        doc: "Forwards a stream, and ends it as usual where any `try` catches its failure.",
        cost: Cost::Light,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::Nothing,
        start: |start| forward(start, Rule::Salvage),
    },
    Entry {
        signature: "_fail(message: String) -> Block<Int>",
        doc: "Fails where no `try` is around it.",
        cost: Cost::Light,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::All,
        start: |start| Ok(Box::new(Fail(start.args[0].to_text()))),
    },
    Entry {
        signature: "_failure<T>(message: String) -> Stream<T>",
        doc: "Gives the record of its own failure.",
        // Only these are told their whole name.
        cost: Cost::Blocking,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::All,
        start: |start| Ok(Box::new(Describe(Some(Failure::new(start.name, &start.args[0].to_text(), None))))),
    },
    Entry {
        signature: "_failures<T>(kept: Int, streams: Stream<T>...) -> Stream<T>",
        doc: "Joins the first `kept` streams and waits for the others, whether or not the innermost `try` cut them short.",
        cost: Cost::Light,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::All,
        start: |start| forward(start, Rule::Gather { kept: start.args[0].as_int() as usize }),
    },
    Entry {
        signature: "_unless<T>(connections: Stream<T>...) -> Stream<T>",
        doc: "Forwards all but the last connection, and then fails if the last holds a failure.",
        cost: Cost::Light,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::Nothing,
        start: |start| forward(start, Rule::Unless),
    },
    Entry {
        signature: "_until<T>(connections: Stream<T>...) -> Stream<T>",
        doc: "Forwards the first connection, and ends once the others have.",
        cost: Cost::Light,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::Nothing,
        start: |start| forward(start, Rule::Until),
    },
    Entry {
        signature: "_enter<T>(items: Stream<T>) -> Stream<T>",
        doc: "Forwards a connection into a `try`, which must not catch its failure.",
        cost: Cost::Light,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::Nothing,
        start: |start| forward(start, Rule::Enter),
    },
    Entry {
        signature: "_recover<T>(items: Stream<T>) -> Stream<T>",
        doc: "Forwards a connection out of a `try`. A stream ends where it failed, and a block becomes optional.",
        cost: Cost::Light,
        fails: Fails::Never,
        takes: Takes::Declared,
        reads: Reads::Nothing,
        start: |start| forward(start, Rule::Recover { block: matches!(start.output, Shape::Block(_)) }),
    },
];

struct Fail(String);

impl Treatment for Fail {
    fn wants(&self) -> Want {
        Want::Nothing
    }

    fn step(&mut self, _: Input, _: &mut Output) -> Result<(), Fault> {
        Ok(())
    }

    fn failing(&self) -> Option<Failing> {
        Some(Failing::Uncaught(self.0.clone()))
    }
}

struct Describe(Option<Failure>);

impl Treatment for Describe {
    fn wants(&self) -> Want {
        if self.0.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<(), Fault> {
        self.0.take().into_iter().for_each(|failure| out.value(&failure.to_value()));
        Ok(())
    }
}

#[derive(Clone, Copy)]
enum Rule {
    Gather { kept: usize },
    Unless,
    Until,
    Enter,
    Salvage,
    Recover { block: bool },
}

#[derive(Default, Serialize, Deserialize)]
struct Place {
    input: usize,
    in_file: bool,
}

/// Reads its inputs one after another.
struct Forward {
    rule: Rule,
    inputs: usize,
    place: Place,
    /// A block's value, until it is known not to have failed.
    held: Option<Bytes>,
    failing: Option<u16>,
}

fn forward(start: &Start<'_>, rule: Rule) -> Started {
    let place: Place = state::decode(start)?.unwrap_or_default();
    state::require(!place.in_file || *start.output == Shape::Stream(Type::File))?;
    Ok(Box::new(Forward { rule, inputs: start.inputs.len(), place, held: None, failing: None }))
}

impl Forward {
    fn end_input(&mut self, out: &mut Output) {
        self.place.input += 1;
        if let Rule::Recover { block: true } = self.rule {
            out.value(&Value::List(self.held.take().iter_mut().map(item::take).collect()));
        } else if std::mem::take(&mut self.place.in_file) {
            out.piece(Piece::FileEnd);
        }
    }
}

impl Treatment for Forward {
    fn wants(&self) -> Want {
        let going = self.place.input < self.inputs && self.failing.is_none();
        if going { Want::Input(self.place.input) } else { Want::Nothing }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match (input, self.rule) {
            (Input::End, _) => self.end_input(out),
            (Input::Room, _) => {}
            (_, Rule::Gather { kept }) if self.place.input >= kept => {}
            (_, Rule::Until) if self.place.input > 0 => {}
            (_, Rule::Unless) if self.place.input + 1 == self.inputs => self.failing = Some(0),
            (Input::Piece(Piece::Data(value)), Rule::Recover { block: true }) => self.held = Some(value),
            (Input::Piece(piece), Rule::Recover { .. }) if !matches!(piece, Piece::Data(_)) => {
                self.place.in_file = piece != Piece::FileEnd;
                out.piece(piece);
            }
            (Input::Piece(piece), _) => out.piece(piece),
        }
        Ok(())
    }

    fn skim(&mut self, _length: u64) -> Option<Skim> {
        let passes = match self.rule {
            Rule::Gather { .. } | Rule::Recover { block: true } => false,
            Rule::Unless => self.place.input + 1 < self.inputs,
            Rule::Until => self.place.input == 0,
            Rule::Salvage | Rule::Enter | Rule::Recover { .. } => true,
        };
        passes.then_some(Skim::Pass)
    }

    fn skim_files(&mut self) -> Option<Skim> {
        self.skim(0)
    }

    fn saves_between_items(&self) -> bool {
        true
    }

    fn save(&self) -> Option<Vec<u8>> {
        state::encode(&self.place).filter(|_| self.held.is_none())
    }

    fn take_failure(&mut self, level: u16, out: &mut Output) -> bool {
        match (self.rule, level) {
            (Rule::Gather { .. } | Rule::Recover { .. }, 0) | (Rule::Salvage, _) => {
                self.held = None;
                self.end_input(out);
            }
            (Rule::Recover { .. }, _) => self.failing = Some(level - 1),
            (Rule::Enter, _) => self.failing = Some(level + 1),
            (Rule::Gather { .. } | Rule::Unless | Rule::Until, _) => return false,
        }
        true
    }

    fn failing(&self) -> Option<Failing> {
        self.failing.map(|level| Failing::Caught { level })
    }
}
