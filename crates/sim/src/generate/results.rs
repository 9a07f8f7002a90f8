//! Steps that wait for a sink's result, and commands whose work is worth settling.
//!
//! Each says in its own name or arguments what must be saved before it, so the world can check that as it happens.

use super::scope::{Kind, Scope, Var};
use super::steps::BLOCK_BYTES;
use super::{Feature, Generator};
use crate::script::{Script, TAIL_BYTES_MAX};
use crate::storage::COMES_AFTER;
use offshoot_graph::OnFailure;

impl Generator {
    /// A sink, and something that uses its result and often its data too.
    pub(super) fn use_result(&mut self, scope: &mut Scope) {
        let path = format!("{}{}", scope.at, self.name("s"));
        let data = match self.sometimes(Feature::Commands, 70) {
            true => self.settling_command(scope, |script| script.saved_at = Some(path.clone())),
            false => self.read(scope, Kind::Bytes),
        };
        let saved = self.save(scope, &data.name, &path);
        scope.vars.push(Var { read: true, ..Var::new(&saved, Kind::Int, BLOCK_BYTES) });
        let other = if self.dice.percent(60) { data } else { self.read(scope, Kind::Bytes) };
        let later = format!("write(\"{}{}{COMES_AFTER}{path}\")", scope.at, self.name("s"));
        match self.dice.range(0..=3) {
            0 => {
                let place = self.place(scope);
                self.write_let(scope, &format!("concat({}, \"{{{saved}}}\" | bytes()) | {later}{place}", other.name));
            }
            1 => {
                let place = self.place(scope);
                self.write_let(scope, &format!("{} | xor({saved} % 32){place} | {later}", other.name));
            }
            _ if self.has(Feature::Commands) => {
                let script = Script { needs: Some(path), ..self.plain_script(scope) };
                let call = format!("{} | exec({}, after: [{saved}]){}", other.name, script.argv(), self.place(scope));
                let name = self.write_let(scope, &call);
                scope.vars.push(Var::new(format!("{name}.stdout"), Kind::Bytes, other.size + TAIL_BYTES_MAX));
            }
            _ => {
                let (then, otherwise) = (format!("{} | {later}", other.name), "0");
                self.write_let(scope, &format!("if {saved} >= 0 {{ {then} }} else {{ {otherwise} }}"));
            }
        }
    }

    /// A command that works for seconds, and a reader that goes on for seconds more.
    pub(super) fn long_work(&mut self, scope: &mut Scope) {
        let (first, second) = (self.dice.range(0..=3000), self.dice.range(1200..=6000));
        let built = self.settling_command(scope, |script| script.works_ms = first);
        let reader = Script { works_ms: second, ..self.plain_script(scope) };
        let (before, after) = (self.dice.one_of(["", " | xor(1)"]), self.place(scope));
        let name = self.write_let(scope, &format!("{}{before} | exec({}){after}", built.name, reader.argv()));
        scope.vars.push(Var::new(format!("{name}.stdout"), Kind::Bytes, built.size + TAIL_BYTES_MAX));
    }

    /// Binds an unrepeatable command, and gives its `stdout`, which later steps may read too.
    fn settling_command(&mut self, scope: &mut Scope, adjust: impl FnOnce(&mut Script)) -> Var {
        let mut script = Script { prelude: self.dice.magnitude(1..=self.input_bytes_max), ..self.plain_script(scope) };
        adjust(&mut script);
        let input = self.dice.percent(50).then(|| self.read(scope, Kind::Bytes));
        let (piped, size) = input.map_or((String::new(), 0), |input| (format!("{} | ", input.name), input.size));
        let place = self.place(scope);
        let name = self.write_let(scope, &format!("{piped}exec({}){place}", script.argv()));
        let stdout = Var { read: true, ..Var::new(format!("{name}.stdout"), Kind::Bytes, size + script.prelude) };
        scope.vars.push(stdout.clone());
        if self.has_followers {
            self.follower(scope, &name, script.name);
        }
        stdout
    }

    /// A command that waits for the one that is bound to `name`, by a value that is the same for all of its attempts.
    fn follower(&mut self, scope: &mut Scope, name: &str, follows: String) {
        let awaited = match self.dice.range(0..=6) {
            5 | 6 => {
                let passed = self.write_let(scope, &format!("{name}.stdout | xor(1)"));
                format!("({passed} | take(1) | count()){}", self.place(scope))
            }
            0 => format!("{name}.stdout | filter(byte => false) | count(){}", self.place(scope)),
            1 => format!("{{ {name}.status + 1 }}{}", self.place(scope)),
            2 => format!("range(2) | each(x => x + {name}.status) | count(){}", self.place(scope)),
            _ => format!("{name}.status"),
        };
        let awaited = self.write_let(scope, &awaited);
        let script = Script { prelude: 8, follows: Some(follows), ..self.plain_script(scope) };
        let input = if self.feeds_followers { r#", stdin: bytes("x")"# } else { "" };
        let (argv, place) = (script.argv() + input, self.place(scope));
        let call = match self.dice.range(0..=9) {
            0..=4 => format!("(exec({argv}, after: [{}]){place}).stdout", self.gate(&awaited)),
            5..=7 => format!("{name}.stdout | take(1) | map(byte => 0) | each(x => (exec({argv}){place}).stdout)"),
            _ => format!("if {awaited} >= 0 {{ (exec({argv}){place}).stdout }} else {{ \"\" | bytes() }}"),
        };
        self.bind(scope, Kind::Bytes, script.prelude + TAIL_BYTES_MAX, &call);
    }

    fn plain_script(&mut self, scope: &Scope) -> Script {
        Script {
            name: format!("{}{}", scope.at, self.name("c")),
            differs_from: Some(self.dice.one_of([0, 0, 30])),
            same_length: self.dice.percent(40),
            failures: u64::from(scope.on_failure == OnFailure::KeepGoing && self.dice.percent(30)),
            ..Script::default()
        }
    }

    /// Writes a sink in one of the places where it can stand, and gives the name of its result.
    fn save(&mut self, scope: &mut Scope, data: &str, path: &str) -> String {
        let sink = format!("{}(\"{path}\")", if self.sometimes(Feature::Append, 30) { "append" } else { "write" });
        let (place, inner_place) = (self.place(scope), self.place(&Scope { pool: None, ..scope.clone() }));
        let expression = match self.dice.range(0..=5) {
            0 if self.has(Feature::Calls) => format!("{{ {data} | xor(1){inner_place} | {sink} }}{place}"),
            1 if self.has(Feature::Each) => format!("range(1) | each(x => {data} | {sink}{inner_place}) | first()"),
            2 if self.has(Feature::Try) => {
                let tried = self.write_let(scope, &format!("try {{ {data} | {sink}{inner_place} }}{place}"));
                format!("{tried}.value ?? 0")
            }
            _ => format!("{data} | {sink}{place}"),
        };
        self.write_let(scope, &expression)
    }
}
