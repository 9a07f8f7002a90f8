//! Steps that try what another is about to do. They can be caught where it couldn't, and give `true` if all is well.

use crate::support::{Started, lambda};
use crate::{Entry, entries};
use offshoot_graph::{Arena, Shape, Type, Value};
use offshoot_treatment::{Cost, Fails, Fault, Input, Output, Reads, Start, Takes, Treatment, Want};

pub const EVALUATE: Entry = Entry {
    signature: "_evaluate() -> Block<Bool>",
    doc: "Evaluates each of its lambdas, which take nothing.",
    cost: Cost::Light,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let evaluate = |index| lambda(start, index).call(&[], &Arena::new()).map(drop);
        report((0..start.lambdas.len()).try_for_each(evaluate).map_err(Fault::from))
    },
};

pub const STARTS: Entry = Entry {
    signature: "_starts() -> Block<Bool>",
    doc: "Starts the built-in that its last argument names with the others, and drops it.",
    cost: Cost::Light,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        const BYTES: Shape = Shape::Stream(Type::Byte);
        let (name, args) = start.args.split_last().expect("it is given a name");
        let is_named = |entry: &&Entry| entry.signature.split(['<', '(']).next() == Some(&name.to_text());
        let trial = Start { args, inputs: &[BYTES], output: &BYTES, state: None, ..*start };
        report(entries().find(is_named).map_or(Ok(()), |entry| (entry.start)(&trial).map(drop)))
    },
};

fn report(outcome: Result<(), Fault>) -> Started {
    Ok(Box::new(Report(Some(outcome))))
}

struct Report(Option<Result<(), Fault>>);

impl Treatment for Report {
    fn wants(&self) -> Want {
        if self.0.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<(), Fault> {
        self.0.take().transpose()?;
        out.value(&Value::Bool(true));
        Ok(())
    }
}
