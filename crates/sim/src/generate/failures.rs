//! Steps that catch failures.

use super::scope::{Kind, Scope, Var};
use super::steps::BLOCK_BYTES;
use super::{Feature, Generator, REFUSAL};
use offshoot_graph::OnFailure;

impl Generator {
    /// A `try` around any steps. Its result is read only if nothing failed.
    pub(super) fn attempt(&mut self, scope: &mut Scope) {
        let mut inner = Scope { on_failure: OnFailure::Catch, ..scope.inner() };
        let (mut result, size) = self.body(&mut inner);
        if self.dice.percent(30) {
            let (number, whole) = (self.read(&mut inner, Kind::Int).name, self.write_let(&mut inner, &result));
            result = format!("if {number} % 2 == 0 {{ {whole} }} else {{ fail(\"odd\") }}");
        }
        scope.absorb(&inner);
        let place = self.place(scope);
        let name = self.write_let(scope, &format!("try {}{place}", inner.block(&format!("(x: {result})"))));
        let choice = format!("if {name}.ok {{ {name}.x }} else {{ \"failed\" | bytes() }}");
        self.bind(scope, Kind::Bytes, size + BLOCK_BYTES, &choice);
    }

    /// A `try` around a built-in that may fail part of the way through. What it gave until then is read.
    pub(super) fn rejection(&mut self, scope: &mut Scope) {
        let mut inner = Scope { on_failure: OnFailure::Catch, ..scope.inner() };
        let (data, place) = (self.read(&mut inner, Kind::Bytes), self.place(&inner));
        let (number, rest) = (self.dice.range(0..=data.size), self.dice.one_of(["", " | take(40)"]));
        let pipeline = match self.dice.percent(50) {
            true => format!("gzip(1) | take({number}) | gunzip(){place}"),
            false => format!("lines() | map(x => \"{{99 / (len(x) - {})}}\"){place} | unlines()", number % 30),
        };
        scope.absorb(&inner);
        let name = self.write_let(scope, &format!("try {}", inner.block(&format!("{} | {pipeline}{rest}", data.name))));
        self.accept_any_part(scope, &name);
        scope.vars.push(Var::new(format!("{name}.value"), Kind::Bytes, data.size));
        scope.vars.push(Var::new(format!("len({name}.failures)"), Kind::Int, BLOCK_BYTES));
    }

    /// The real compiler refuses to save what a `try` gives unless it is told this.
    fn accept_any_part(&self, scope: &mut Scope, name: &str) {
        scope.lines.extend(self.real_commands.then(|| format!("if {name}.ok {{}}")));
    }

    /// A `fail` that nothing catches. It costs the run its success and one output.
    pub(super) fn refusal(&mut self, scope: &mut Scope) {
        if self.real_commands {
            return self.attempt(scope);
        }
        let (number, data) = (self.read(scope, Kind::Int).name, self.read(scope, Kind::Bytes).name);
        let choice =
            self.write_let(scope, &format!("if {number} % 2 == 0 {{ {data} }} else {{ fail(\"{REFUSAL}\") }}"));
        let (place, sink) = (self.place(scope), self.name("s"));
        self.write_let(scope, &format!("{choice} | xor(1){place} | write(\"{}{sink}\")", scope.at));
    }

    /// A `try` around one command, whose outputs are read even if it fails.
    pub(super) fn salvage(&mut self, scope: &mut Scope) {
        let mut inner = Scope { on_failure: OnFailure::Catch, ..scope.inner() };
        if self.sometimes(Feature::Races, 60) {
            // What it reads may then fail, after it has printed or even exited.
            self.command(&mut inner);
        }
        let (command, parts) = self.command_parts(&mut inner);
        if scope.allows_sinks() && scope.depth == 0 && self.dice.percent(30) {
            let sink = self.sink_call(&inner);
            inner.lines.push(format!("{command}.stdout | {sink}"));
        }
        scope.absorb(&inner);
        let name = self.write_let(scope, &format!("try {}", inner.block(&command)));
        self.accept_any_part(scope, &name);
        for (part, kind, size) in parts {
            let var = if kind == Kind::Int { format!("({name}.{part} ?? 7)") } else { format!("{name}.{part}") };
            scope.vars.push(Var::new(var, kind, size));
        }
        scope.vars.push(Var::new(format!("len({name}.failures)"), Kind::Int, BLOCK_BYTES));
    }
}
