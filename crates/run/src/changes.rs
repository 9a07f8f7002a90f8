//! What has changed between releases. A stored run goes on only if its program uses none of it.
//!
//! A change belongs here if a run could give other results after it, or if what the run has stored would no longer fit.
//! A new check of the files that it meets doesn't, since that can only fail it by name.

use crate::error::{Error, Result};
use crate::{Options, Record};
use offshoot_graph::CommandOption::{self, Cache, CacheFolders, Emit, Keep, KeepOptional, Live, Once};
use offshoot_graph::Release::{self, V0_1, V0_2};
use offshoot_graph::{Command, Expr, Graph, GraphId, NeedsExpr, Node, Op, Program, Shape, Type, Value};
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

struct Change {
    /// The first release with the new meaning.
    since: Release,
    /// It completes "its program uses".
    what: &'static str,
    /// In doubt, it is.
    is_used: fn(&Usage) -> bool,
}

/// `docs/upgrading.md` has the same list.
const CHANGES: &[Change] = &[
    Change { since: V0_1, what: "scripts", is_used: |run| run.commands().any(|it| !it.scripts.is_empty()) },
    Change { since: V0_1, what: "streams of files", is_used: |run| run.program.graphs.iter().any(reads_files) },
    Change { since: V0_1, what: "`gzip`", is_used: |run| run.calls(&["gzip"]) },
    Change { since: V0_1, what: "a sink's result", is_used: |run| run.program.graphs.iter().any(reads_a_sink) },
    Change { since: V0_1, what: "an `each` of commands that may be read in part", is_used: may_read_part_of_an_each },
    Change {
        since: V0_1,
        what: "a step after `&&`, `||` or `??`",
        is_used: |run| run.has_op(|op| matches!(op, Op::If { .. })) && run.mentions(&["&&", "||", "??"]),
    },
    Change { since: V0_1, what: "`finally` in a file that it uses", is_used: may_import_finally },
    Change {
        since: V0_2,
        what: "globs",
        is_used: |run| run.calls(&["read_files"]) || run.has_option(&[Keep, KeepOptional, Emit]),
    },
    Change { since: V0_2, what: "`tar` or `untar`", is_used: |run| run.calls(&["tar", "untar"]) },
    Change { since: V0_2, what: "`parse_json`", is_used: |run| run.calls(&["parse_json"]) },
    Change { since: Release::V0_3, what: "`parse_csv`", is_used: |run| run.calls(&["parse_csv"]) },
    Change { since: V0_2, what: "`s3://` paths", is_used: |run| run.mentions(&["s3://"]) },
    Change { since: V0_2, what: "`try` or `stop_early`", is_used: catches_failures },
    Change {
        since: V0_2,
        what: "`<(...)` or `>(...)` in a script",
        is_used: |run| run.mentions(&["<(", " >(", "=>("]),
    },
    Change { since: V0_2, what: "an unread value that could fail", is_used: may_compute_unread_value },
    Change {
        since: V0_2,
        what: "commands beside `stdin()`, `live` or `once`",
        is_used: |run| {
            run.calls(&["stdin"]) && run.commands().count() > 0
                || run.has_option(&[Live, Once]) && run.commands().count() > 1
        },
    },
    Change {
        since: V0_2,
        what: "the cache or `--reuse`",
        is_used: |run| run.options.reuse.is_some() || run.has_option(&[Cache, CacheFolders]),
    },
    Change {
        since: Release::V0_3,
        what: "`s3://` paths together with `on` and a sink",
        is_used: |run| run.mentions(&["s3://"]) && run.calls(&["write", "write_files"]) && run.has_op(is_hand_off),
    },
    Change {
        since: Release::V0_3,
        what: "a command with an input inside a `try`, beside `stdin()` or `live`",
        is_used: |run| {
            let is_caught =
                |op: &Op| matches!(op, Op::Command(it) if it.on_failure == offshoot_graph::OnFailure::Catch);
            (run.calls(&["stdin"]) || run.has_option(&[Live]))
                && run.nodes().any(|node| is_caught(&node.op) && !node.inputs.is_empty())
        },
    },
    Change {
        since: Release::V0_3,
        what: "`stderr` beside a command that has secrets",
        is_used: |run| run.mentions(&[".stderr"]) && run.commands().any(|it| !it.secrets.is_empty()),
    },
    Change {
        since: Release::V0_3,
        what: "`<(...)` or `>(...)` beside `coproc` or aliases",
        is_used: |run| run.mentions(&["<(", ">("]) && run.mentions(&["coproc", "expand_aliases"]),
    },
    Change { since: Release::V0_3, what: "`image`", is_used: |run| run.asks_for("image", |needs| &needs.image) },
    // It has one step fewer, and stored checkpoints go by the steps' numbers.
    Change { since: Release::V0_3, what: "an `each` with `after`", is_used: |run| run.calls(&[Hidden::Order.name()]) },
    // Such settings are saved, and have gained `arch`.
    Change {
        since: Release::V0_3,
        what: "a named pool whose settings wait for a step",
        is_used: |run| {
            let is_settings = |fields: &[(String, Type)]| fields.iter().any(|(name, _)| name == "wanted_arch");
            let mut wires = run.program.graphs.iter().flat_map(|graph| &graph.wires);
            wires.any(|wire| matches!(wire, Shape::Block(Type::Record(fields)) if is_settings(fields)))
        },
    },
    // A run that passes one could be finished by neither release.
    Change {
        since: Release::V0_3,
        what: "an engine's `memory` or `disk`",
        is_used: |run| run.asks_for("memory", |needs| &needs.memory) || run.asks_for("disk", |needs| &needs.disk),
    },
    Change {
        since: Release::V0_4,
        what: "exclusions beside both `keep` and `keep_optional`",
        is_used: |run| run.mentions(&["!"]) && run.commands().any(|it| it.has(Keep) && it.has(KeepOptional)),
    },
    Change {
        since: Release::V0_4,
        what: "`steps` with an input",
        is_used: |run| run.commands().any(|it| it.steps.len() > 1 && it.has(CommandOption::Stdin)),
    },
    Change {
        since: Release::V0_4,
        what: "a script's `wait` for several programs",
        is_used: |run| run.has_script(may_wait_for_several),
    },
    Change {
        since: Release::V0_4,
        what: "a script's reader that may stop early",
        is_used: |run| run.has_script(may_stop_reading),
    },
    Change {
        since: Release::V0_4,
        what: "a script's substitution whose failure was ignored",
        is_used: |run| {
            run.has_script(|it| it.contains("<(") || it.contains(">(") || it.lines().any(may_assign_before_more))
        },
    },
    Change {
        since: Release::V0_4,
        what: "an `approval` that waits for a `repeatable` command",
        is_used: |run| run.program.approves_unsaved_output,
    },
    Change {
        since: Release::V0_4,
        what: "an `each` with `after` whose items pass an outer source on",
        is_used: may_pass_snapshot_to_items,
    },
];

impl Record {
    /// Refuses a run whose `program` uses something that has changed since the release that began it.
    pub fn check_unchanged(&self, program: &Program) -> Result<()> {
        let (release, usage) =
            (self.sources.release(), Usage { record: self, program, options: self.options.parse()? });
        let used = CHANGES.iter().filter(|change| change.since > release && (change.is_used)(&usage));
        let names = Vec::from_iter(used.map(|change| change.what));
        if names.is_empty() {
            return Ok(());
        }
        Err(refusal(release, &format!("uses what has changed since: {}", names.join("; "))))
    }
}

/// `problem` completes "its program".
pub(crate) fn refusal(release: Release, problem: &str) -> Error {
    Error::invalid(format!(
        "this run is from offshoot {release}, and its program {problem}\nNothing was changed. Finish it with offshoot {}, \
         or start a new run",
        release.last_compatible()
    ))
}

/// A stored run, with its program as it compiles today.
struct Usage<'a> {
    record: &'a Record,
    program: &'a Program,
    options: Options,
}

impl Usage<'_> {
    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.program.graphs.iter().flat_map(|graph| &graph.nodes)
    }

    fn commands(&self) -> impl Iterator<Item = &Command> {
        self.nodes().filter_map(|node| if let Op::Command(command) = &node.op { Some(&**command) } else { None })
    }

    fn has_script(&self, is_wanted: fn(&str) -> bool) -> bool {
        fn is_in(expr: &Expr, is_wanted: fn(&str) -> bool) -> bool {
            match expr {
                Expr::Const(Value::String(text)) => is_wanted(&String::from_utf8_lossy(text)),
                Expr::Const(Value::List(items)) => items.iter().any(|it| is_in(&Expr::Const(it.clone()), is_wanted)),
                _ => expr.children().into_iter().any(|it| is_in(it, is_wanted)),
            }
        }
        self.commands().any(|it| !it.scripts.is_empty() && is_in(&it.argv, is_wanted))
    }

    fn has_op(&self, is_wanted: impl Fn(&Op) -> bool) -> bool {
        self.nodes().any(|node| is_wanted(&node.op))
    }

    fn calls(&self, builtins: &[&str]) -> bool {
        self.has_op(|op| is_call(op, builtins))
    }

    fn has_option(&self, options: &[CommandOption]) -> bool {
        self.commands().any(|command| options.iter().any(|&option| command.has(option)))
    }

    /// Whether a hand-off may give the setting of this name.
    fn asks_for(&self, name: &str, setting: fn(&NeedsExpr) -> &Option<Expr>) -> bool {
        use offshoot_graph::Place::{Engine, Pool};
        let gives_it = |op: &Op| match op {
            Op::Scope { place: Engine(needs) | Pool { needs, .. }, .. } => setting(needs).is_some(),
            _ => false,
        };
        self.mentions(&[name]) && self.has_op(gives_it)
    }

    /// Whether any of `texts` is in the program's files or its arguments.
    fn mentions(&self, texts: &[&str]) -> bool {
        let mut places = self.record.sources.files.values().chain(&self.record.arguments);
        places.any(|place| texts.iter().any(|text| place.contains(text)))
    }
}

fn is_call(op: &Op, builtins: &[&str]) -> bool {
    matches!(op, Op::Builtin { name, .. } if builtins.contains(&name.as_str()))
}

fn has_word(script: &str, word: &str) -> bool {
    script.split(|letter: char| !letter.is_alphanumeric() && !"_-".contains(letter)).any(|it| it == word)
}

fn may_wait_for_several(script: &str) -> bool {
    let starts_pipeline = |command: &str| command.contains(" | ") && command.replace("&&", "").contains(" &");
    has_word(&script.replace("wait $!", ""), "wait")
        || has_word(script, "wait") && script.split('\n').any(starts_pipeline)
}

fn may_stop_reading(script: &str) -> bool {
    let stops = |stage: &str| {
        ["head", "cmp", "read", "exit"].iter().any(|word| has_word(stage, word))
            || has_word(stage, "grep") && stage.split(' ').any(|it| it.starts_with('-') && it.contains(['q', 'm']))
            || has_word(stage, "sed") && stage.contains('q')
    };
    script.replace("||", "\n").split('|').skip(1).filter_map(|rest| rest.trim_start().lines().next()).any(stops)
}

/// As `v=$(a)$(b)` and `V=$(a) make` do.
fn may_assign_before_more(line: &str) -> bool {
    const OPENERS: [&str; 11] = ["", "if", "then", "elif", "else", "while", "until", "do", "time", "eval", "trap"];
    let starts_command = |before: &str| {
        let command = before.rsplit(|it| ";&|()`".contains(it)).next().unwrap_or_default();
        let word = command.split_whitespace().nth_back(1).unwrap_or_default();
        before.ends_with(']') || OPENERS.contains(&word.trim_matches(['{', '!', '"', '\'']))
    };
    line.match_indices('=').any(|(at, _)| starts_command(&line[..at]) && may_substitute_before_more(&line[at..]))
}

fn may_substitute_before_more(value: &str) -> bool {
    let is_more = |it| !" ;&|)}#".contains(it);
    let goes_on = |rest: &str| rest.trim_start_matches(is_more).trim_start_matches(['"', ' ']).starts_with(is_more);
    let value = value.replace("$((", "");
    value.matches("$(").count() + value.matches('`').count() / 2 > 1
        || value.split_once("$(").and_then(|(_, rest)| rest.split_once(')')).is_some_and(|(_, rest)| goes_on(rest))
}

fn reads_files(graph: &Graph) -> bool {
    let mut inputs = graph.nodes.iter().flat_map(|node| &node.inputs);
    inputs.any(|&wire| graph.wires[wire as usize] == Shape::Stream(Type::File))
}

fn reads_a_sink(graph: &Graph) -> bool {
    let read = || graph.nodes.iter().flat_map(|node| &node.blocks).chain(&graph.outputs);
    let sinks = graph.nodes.iter().filter(|node| is_call(&node.op, &["write", "append", "write_files", "stdout"]));
    sinks.flat_map(|sink| &sink.outputs).any(|result| read().any(|wire| wire == result))
}

fn may_read_part_of_an_each(run: &Usage) -> bool {
    run.has_op(|op| matches!(op, Op::Each { .. }))
        && (run.commands().count() > 0 || run.calls(&[Hidden::Fail.name()]))
        && (run.calls(&["take", "first", "zip"]) || run.has_option(&[CommandOption::Stdin, CommandOption::Pipes]))
}

fn may_pass_snapshot_to_items(run: &Usage) -> bool {
    let passes_files_on = |node: &Node| {
        let port = node.outputs.iter().position(|&wire| Some(wire) == node.output_for_items());
        port.is_some_and(|port| may_forward_files(run.program, &node.op, port, &mut BTreeSet::new()))
    };
    run.calls(&["read_files", "read_git"]) && run.has_op(is_hand_off) && run.nodes().any(passes_files_on)
}

/// Whether an output may hold an input's files, unread. A graph's output that has been `seen` before counts as one that does.
fn may_forward_files(program: &Program, op: &Op, port: usize, seen: &mut BTreeSet<(GraphId, usize)>) -> bool {
    let bodies = match *op {
        Op::Scope { body, .. } | Op::Each { body, .. } => vec![body],
        Op::If { then, otherwise, .. } => vec![then, otherwise],
        _ => return is_call(op, &["concat", Hidden::Copy.name(), Hidden::Enter.name()]),
    };
    bodies.into_iter().any(|id| {
        let graph = &program.graphs[id as usize];
        if !seen.insert((id, port)) {
            return true;
        }
        let mut wires = BTreeSet::from_iter(graph.outputs.get(port).copied());
        for node in graph.nodes.iter().rev() {
            let mut wanted = node.outputs.iter().enumerate().filter(|(_, wire)| wires.contains(wire));
            if wanted.any(|(port, _)| may_forward_files(program, &node.op, port, seen)) {
                wires.extend(&node.inputs);
            }
        }
        wires.range(..graph.inputs).any(|&wire| graph.wires[wire as usize] == Shape::Stream(Type::File))
    })
}

fn is_hand_off(op: &Op) -> bool {
    matches!(op, Op::Scope { place, .. } if *place != offshoot_graph::Place::Here)
}

fn may_import_finally(run: &Usage) -> bool {
    let sources = &run.record.sources;
    sources.files.iter().any(|(name, text)| *name != sources.main && text.contains("finally"))
}

fn catches_failures(run: &Usage) -> bool {
    run.calls(&[Hidden::Recover.name()]) || run.has_op(|op| matches!(op, Op::Each { stop_early: Some(_), .. }))
}

/// It is a step of its own, or the unused part of a record that only the compiler writes.
fn may_compute_unread_value(run: &Usage) -> bool {
    fn has_unused_part(expr: &Expr) -> bool {
        matches!(expr, Expr::Field(record, _) if matches!(**record, Expr::Record(_)) && record.can_fail())
            || expr.children().into_iter().any(has_unused_part)
    }
    let mut values = run.program.graphs.iter().flat_map(|graph| &graph.values);
    values.any(Expr::can_fail)
        || run.nodes().any(|node| {
            node.op == Op::Value && node.args[0].can_fail()
                || offshoot_lang::expressions(&mut node.clone()).into_iter().any(|expr| has_unused_part(expr))
        })
}

#[cfg(test)]
mod tests {
    use super::may_assign_before_more;

    #[test]
    fn only_a_substitution_in_an_assignment_that_goes_on_has_changed() {
        for line in ["v=$(a)$(b)", "A=1 B=\"$(a)/b\" make", "if V=$(a) make", "f() { v=($(a) `b`); }", "a && V=$(a) b"]
        {
            assert!(may_assign_before_more(line), "{line}");
        }
        for line in [
            "out=$(pwd)/dist; make",
            "export PATH=\"$(pwd)/bin:$PATH\"",
            "make --jobs=$(nproc) all",
            "echo \"version=$(a)\" > b",
            "if [ a = \"$(b)\" ]; then",
        ] {
            assert!(!may_assign_before_more(line), "{line}");
        }
    }
}
