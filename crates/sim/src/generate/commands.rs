//! Steps that run a command.

use super::scope::{Kind, Scope, Var};
use super::steps::BLOCK_BYTES;
use super::{Feature, Generator};
use crate::script::{Script, TAIL_BYTES_MAX};
use offshoot_graph::OnFailure;

/// Which of a command's optional connections the program uses.
struct Ports {
    stdin: bool,
    pipes: bool,
    files_in: bool,
    files_out: bool,
    stderr: bool,
}

impl Generator {
    pub(super) fn command(&mut self, scope: &mut Scope) {
        let (name, parts) = self.command_parts(scope);
        scope.vars.extend(parts.into_iter().map(|(part, kind, size)| Var::new(format!("{name}.{part}"), kind, size)));
    }

    /// Gives the name that it binds, and the parts of that which may be read, with their sizes.
    pub(super) fn command_parts(&mut self, scope: &mut Scope) -> (String, Vec<(&'static str, Kind, u64)>) {
        let ports = Ports {
            stdin: self.dice.percent(75),
            pipes: self.sometimes(Feature::Pipes, 25),
            files_in: self.sometimes(Feature::Files, 25),
            files_out: self.sometimes(Feature::Files, 25),
            stderr: self.sometimes(Feature::Pipes, 25),
        };
        let (piped, mut arguments, input_size) = self.command_inputs(scope, &ports);
        let mut script = self.script(scope, &ports, input_size);
        arguments.extend(self.command_options(scope, &script));
        // Beyond its retries. In a `try` it fails always, or only until it is lost and run again.
        script.failures += match scope.on_failure {
            OnFailure::KeepGoing if !script.once => self.dice.one_of([0, 0, 1]),
            OnFailure::Catch => self.dice.one_of([0, 0, 1, 1000]),
            _ => 0,
        };
        if ports.files_out {
            let emits = !self.real_commands && self.lifetimes.percent(30);
            arguments.push(format!("{}: [\"kept*\"]", if emits { r#"emit_when: "named", emit"# } else { "keep" }));
        }
        let program =
            if self.real_commands { real_program(&script, &ports) } else { format!("exec({}", script.argv()) };
        let call = format!("{piped}{}){}", [vec![program], arguments].concat().join(", "), self.place(scope));
        let name = self.write_let(scope, &call);
        let size = script.prelude + script.head.unwrap_or(input_size).min(input_size) + TAIL_BYTES_MAX;
        let outputs = [
            (self.sometimes(Feature::Blocks, 30), "status", Kind::Int, BLOCK_BYTES),
            (ports.stderr, "stderr", Kind::Bytes, size),
            (ports.files_out, "files", Kind::Files, size),
            (self.dice.percent(90), "stdout", Kind::Bytes, size),
        ];
        (
            name,
            outputs.into_iter().filter_map(|(wanted, part, kind, size)| wanted.then_some((part, kind, size))).collect(),
        )
    }

    /// Gives what precedes the call, its arguments, and the size of all its inputs.
    fn command_inputs(&mut self, scope: &mut Scope, ports: &Ports) -> (String, Vec<String>, u64) {
        let mut size = 0;
        let mut read = |kind| {
            let var = self.read(scope, kind);
            size += var.size;
            var.name
        };
        let piped = if ports.stdin { format!("{} | ", read(Kind::Bytes)) } else { String::new() };
        // Every other name is shared, which leaves the dice as they are.
        let files = ports.files_in.then(|| read(Kind::Files)).map(|name| {
            let is_shared = name.bytes().map(u32::from).sum::<u32>() % 2 == 0;
            format!("{}: {name}", if is_shared { "shared" } else { "files" })
        });
        let pipes = ports.pipes.then(|| format!("pipes: (p: {}, q: {})", read(Kind::Bytes), read(Kind::Bytes)));
        (piped, files.into_iter().chain(pipes).collect(), size)
    }

    fn script(&mut self, scope: &Scope, ports: &Ports, input_size: u64) -> Script {
        let is_extra =
            self.has_many_live_commands && self.lifetimes.percent(30) && scope.on_failure == OnFailure::EndRun;
        let once = !scope.is_search && (self.sometimes(Feature::Once, 20) || is_extra);
        let unrepeatable = once || self.sometimes(Feature::Unrepeatable, 65);
        let prelude = self.dice.range(0..=if ports.stdin { 8 } else { self.input_bytes_max });
        let stops = input_size > 3 * self.input_bytes_max || self.sometimes(Feature::Stops, 15);
        let size = prelude + input_size;
        let (anywhere, head) = (self.dice.range(0..=size), self.dice.range(0..=input_size.min(self.input_bytes_max)));
        Script {
            name: format!("{}{}", scope.at, self.name("c")),
            prelude,
            head: stops.then_some(head),
            differs_from: unrepeatable.then(|| self.dice.one_of([0, anywhere, size])),
            same_length: unrepeatable && self.dice.percent(40),
            failures: if !once && self.sometimes(Feature::Retries, 30) { self.dice.range(1..=2) } else { 0 },
            unchecked: self.sometimes(Feature::Unchecked, 25),
            once,
            duplicate: !once && self.sometimes(Feature::Duplicates, 80),
            ..Script::default()
        }
    }

    fn command_options(&mut self, scope: &mut Scope, script: &Script) -> Vec<String> {
        let after = self.sometimes(Feature::Blocks, 15).then(|| self.read(scope, Kind::Int).name);
        // In a `try`, timing decides how much a live command has printed when its input fails.
        let is_live = !self.real_commands
            && scope.on_failure != OnFailure::Catch
            && (self.lifetimes.percent(40) || self.has_many_live_commands);
        let options = [
            script.differs_from.is_none().then(|| "repeatable: true".into()),
            script.once.then(|| format!("{}: true", if is_live { "live" } else { "once" })),
            script.duplicate.then(|| "duplicate: true".into()),
            (self.caching.0.percent(self.caching.1) && !script.once).then(|| "cache: true".into()),
            script.unchecked.then(|| "check: false".into()),
            (script.failures > 0 && !script.unchecked).then(|| format!("retries: {}", script.failures)),
            self.beside(scope),
            after.map(|block| format!("after: [{}]", self.gate(&block))),
        ];
        options.into_iter().flatten().collect()
    }

    /// A new run may wait for what comes from a `try` or an unchecked command only once an `if` has looked at it.
    pub(super) fn gate(&self, number: &str) -> String {
        if self.real_commands {
            format!("if {number} > 0 {{ range(1) | count() }} else {{ 0 }}")
        } else {
            number.into()
        }
    }
}

/// The start of a call of real programs that use the same connections as `script` would.
fn real_program(script: &Script, ports: &Ports) -> String {
    let plain = !(ports.pipes || ports.files_in || ports.files_out || ports.stderr) && ports.stdin;
    if plain && script.head.is_none() {
        return "exec([\"cat\"]".into();
    }
    let readers = [
        (!ports.stdin, format!("yes line | head -c {}", script.prelude)),
        (ports.files_in, "for f in 0* whole; do if [ -f $f ]; then cat $f; fi; done".into()),
        (ports.stdin, "cat".into()),
        (ports.pipes, "cat q p".into()),
    ];
    let readers: Vec<String> = readers.into_iter().filter(|(used, _)| *used).map(|(_, reader)| reader).collect();
    // What a reader says about a broken pipe depends on timing.
    let mut text = format!("{{ {}; }} 2>/dev/null", readers.join("; "));
    text += &script.head.map(|count| format!(" | head -c {count}")).unwrap_or_default();
    text += " | LC_ALL=C tr a-y b-z";
    if ports.files_out || ports.stderr {
        text += " | tee kept";
    }
    if ports.stderr {
        text += "; cat kept >&2";
    }
    format!("sh('''{text}'''")
}
