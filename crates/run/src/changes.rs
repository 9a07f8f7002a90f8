//! What has changed between releases. A stored run goes on only if its program uses none of it.
//!
//! A change belongs here if a run could give other results after it, a fixed wrong answer among them, or if what the run
//! has stored would no longer fit. A new check of what it meets doesn't, since that can only fail it by name. A row takes
//! the place of any older one that it covers.

use crate::error::{Error, Result};
use crate::{Briefing, Options, Record};
use offshoot_graph::CommandOption::{
    self, Cache, CacheFolders, DependencyFolders, Emit, Keep, KeepOptional, Live, Mounted, Once, Repeatable, Stdin,
};
use offshoot_graph::Release::{self, V0_1, V0_2, V0_3, V0_4, V0_5, V0_6};
use offshoot_graph::{Command, Expr, Graph, NeedsExpr, Node, OnFailure, Op, Program, Shape, Type, Value};
use offshoot_treatment::Hidden;

struct Change {
    /// The first release with the new meaning.
    since: Release,
    /// It completes "its program uses".
    what: &'static str,
    /// In doubt, it is.
    is_used: fn(&Usage) -> bool,
}

/// `changelog/stored-runs.md` has the same list.
const CHANGES: &[Change] = &[
    Change { since: V0_1, what: "scripts", is_used: |run| run.commands().any(|it| !it.scripts.is_empty()) },
    Change { since: V0_1, what: "streams of files", is_used: |run| run.program.graphs.iter().any(reads_files) },
    Change { since: V0_1, what: "`gzip`", is_used: |run| run.calls(&["gzip"]) },
    Change { since: V0_1, what: "a sink's result", is_used: reads_a_sink },
    Change { since: V0_1, what: "an `each` of commands that may be read in part", is_used: may_read_part_of_an_each },
    Change {
        since: V0_1,
        what: "a step after `&&`, `||` or `??`",
        is_used: |run| run.has_op(|op| matches!(op, Op::If { .. })) && run.mentions(&["&&", "||", "??"]),
    },
    Change { since: V0_1, what: "`finally` in a file that it uses", is_used: may_import_finally },
    Change {
        since: V0_2,
        what: "`read_files` or `write_files`",
        is_used: |run| run.calls(&["read_files", "write_files"]),
    },
    Change { since: V0_2, what: "`parse_json`", is_used: |run| run.calls(&["parse_json"]) },
    Change { since: V0_2, what: "an unread value that could fail", is_used: may_compute_unread_value },
    Change {
        since: V0_2,
        what: "commands beside `live` or `once`",
        is_used: |run| run.has_option(&[Live, Once]) && run.commands().count() > 1,
    },
    Change { since: V0_3, what: "`image`", is_used: |run| run.asks_for("image", |needs| &needs.image) },
    // A run that passes one could be finished by neither release.
    Change {
        since: V0_3,
        what: "an engine's `memory` or `disk`",
        is_used: |run| run.asks_for("memory", |needs| &needs.memory) || run.asks_for("disk", |needs| &needs.disk),
    },
    // Its places are in a stream of files, which is now a snapshot.
    Change {
        since: V0_3,
        what: "`read_files` or `read_git` beside commands and `on`",
        is_used: |run| run.calls(&["read_files", "read_git"]) && run.has_commands() && run.has_op(is_hand_off),
    },
    // Its offsets count the skipped bytes, which are no longer read.
    Change { since: V0_3, what: "`read` beside `skip`", is_used: |run| run.calls(&["read"]) && run.calls(&["skip"]) },
    Change {
        since: V0_3,
        what: "an `each` beside `live`",
        is_used: |run| run.has_op(is_each) && run.has_option(&[Live]),
    },
    Change { since: V0_4, what: "treatments written in Rust", is_used: |run| run.calls_own_treatments },
    Change {
        since: V0_4,
        what: "`--keep-going` in a service",
        is_used: |run| run.briefing.is_some() && run.options.keep_going,
    },
    Change {
        since: V0_4,
        what: "`untar`, `inside` or `parse_csv`",
        is_used: |run| run.calls(&["untar", "inside", "parse_csv"]),
    },
    Change { since: V0_4, what: "`approval`", is_used: |run| run.calls(&[Hidden::Approval.name()]) },
    Change { since: V0_4, what: "`mounted`", is_used: |run| run.has_option(&[Mounted]) },
    Change {
        since: V0_4,
        what: "`steps` with an input",
        is_used: |run| run.commands().any(|it| it.steps.len() > 1 && it.has(Stdin)),
    },
    Change { since: V0_4, what: "an unused value that could fail", is_used: has_unused_part },
    Change {
        since: V0_4,
        what: "a source beside a sink's result",
        is_used: |run| run.calls(&["read", "read_files", "read_git"]) && reads_a_sink(run),
    },
    Change { since: V0_5, what: "`after`", is_used: |run| run.has_argument("after") },
    Change { since: V0_5, what: "`try`, `keep_going` or `stop_early`", is_used: catches_failures },
    Change { since: V0_5, what: "`gunzip`, `unzstd` or `tar`", is_used: |run| run.calls(&["gunzip", "unzstd", "tar"]) },
    Change {
        since: V0_5,
        what: "the cache or `--reuse`",
        is_used: |run| run.options.reuse.is_some() || run.has_option(&[Cache, CacheFolders, DependencyFolders]),
    },
    Change {
        since: V0_5,
        what: "`keep`, `keep_optional` or `emit`",
        is_used: |run| run.has_option(&[Keep, KeepOptional, Emit]),
    },
    Change {
        since: V0_5,
        what: "secrets",
        is_used: |run| run.has_begun_before_0_5() && run.commands().any(|it| !it.secrets.is_empty()),
    },
    Change {
        since: V0_5,
        what: "`repeatable`",
        is_used: |run| run.has_option(&[Repeatable]) || run.has_argument("repeatable"),
    },
    Change { since: V0_5, what: "`check: false`", is_used: |run| run.commands().any(may_accept_any_status) },
    // Such a command may have passed although its input went on to fail, and now waits for that input's end.
    Change {
        since: V0_5,
        what: "a command's input beside another command or `fail`",
        is_used: |run| {
            run.has_option(&[Stdin, CommandOption::Pipes])
                && (run.commands().count() > 1 || run.calls(&[Hidden::Fail.name()]))
        },
    },
    // It may have recorded a file with an ACL that can't be read as open to more than its owner.
    Change {
        since: V0_5,
        what: "`read_files` beside `write_files` or commands",
        is_used: |run| {
            run.has_begun_before_0_5()
                && run.calls(&["read_files"])
                && (run.calls(&["write_files"]) || run.has_commands())
        },
    },
    // Such a stream is copied only as far as it is read, by steps with other numbers.
    Change {
        since: V0_5,
        what: "`take` or `first` beside commands and a sink's result",
        is_used: |run| run.calls(&["take", "first"]) && run.has_commands() && reads_a_sink(run),
    },
    // Such settings are saved, and have gained `prefer`.
    Change {
        since: V0_5,
        what: "a named pool whose settings wait for a step",
        is_used: |run| {
            let is_settings = |fields: &[(String, Type)]| fields.iter().any(|(name, _)| name == "wanted_arch");
            let mut wires = run.program.graphs.iter().flat_map(|graph| &graph.wires);
            wires.any(|wire| matches!(wire, Shape::Block(Type::Record(fields)) if is_settings(fields)))
        },
    },
    // They are now one hand-off, so their steps have other paths.
    Change { since: V0_5, what: "a chain of commands on a named pool", is_used: has_chain },
    Change { since: V0_5, what: "`stdin()`", is_used: |run| run.calls(&["stdin"]) },
    Change { since: V0_5, what: "`s3://` paths", is_used: |run| run.mentions(&["s3://"]) },
    Change {
        since: V0_6,
        what: "a script with a pipeline, a job or a substitution",
        is_used: |run| run.has_script(may_get_added_words),
    },
    // An item's id may now rest on its value, so a target would act again.
    Change {
        since: V0_6,
        what: "`OFFSHOOT_STEP_ID` beside `each`",
        is_used: |run| run.mentions(&["OFFSHOOT_STEP_ID"]) && run.has_op(is_each),
    },
    // They keep hard links whose first name comes late or not at all.
    Change { since: V0_6, what: "`tar` or `inside`", is_used: |run| run.calls(&["tar", "inside"]) },
];

/// Whether some hand-off may be one that the compiler has made of four or more `let`s.
fn has_chain(run: &Usage) -> bool {
    run.nodes().any(|node| match &node.op {
        Op::Scope { body, place: offshoot_graph::Place::Pool { named: Some(_), .. } } if node.label.is_empty() => {
            let lets = &run.program.graphs[*body as usize].nodes;
            lets.len() >= 4 && lets.iter().all(|it| matches!(it.op, Op::Scope { .. }))
        }
        _ => false,
    })
}

impl Record {
    /// Refuses a run whose `program` uses something that has changed since the release that began it.
    pub fn check_unchanged(
        &self,
        program: &Program,
        briefing: Option<&Briefing>,
        calls_own_treatments: bool,
    ) -> Result<()> {
        let (release, options) = (self.sources.release(), self.options.parse()?);
        let usage = Usage { record: self, program, options, briefing, calls_own_treatments };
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
    let message = format!(
        "this run is from offshoot {release}, and its program {problem}\nNothing was changed. Finish it with offshoot {}, \
         or start a new run",
        release.last_compatible()
    );
    Error::Other(message, offshoot_core::FailureKind::EarlierRelease)
}

/// A stored run, with its program as it compiles today.
struct Usage<'a> {
    record: &'a Record,
    program: &'a Program,
    options: Options,
    /// From the service that runs it.
    briefing: Option<&'a Briefing>,
    calls_own_treatments: bool,
}

impl Usage<'_> {
    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.program.graphs.iter().flat_map(|graph| &graph.nodes)
    }

    fn commands(&self) -> impl Iterator<Item = &Command> {
        self.nodes().filter_map(|node| if let Op::Command(command) = &node.op { Some(&**command) } else { None })
    }

    /// One that was only queued then gets its record from this release.
    fn has_begun_before_0_5(&self) -> bool {
        !self.record.has_secret_history
    }

    fn has_commands(&self) -> bool {
        self.commands().next().is_some()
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

    /// Whether a call may have an argument of this name. It goes by the text, since the compiler takes some away.
    fn has_argument(&self, name: &str) -> bool {
        let is_given = |rest: &str| rest.trim_start().starts_with(':');
        self.record.sources.files.values().any(|text| text.split(name).skip(1).any(is_given))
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

fn is_each(op: &Op) -> bool {
    matches!(op, Op::Each { .. })
}

fn is_hand_off(op: &Op) -> bool {
    matches!(op, Op::Scope { place, .. } if *place != offshoot_graph::Place::Here)
}

fn may_accept_any_status(command: &Command) -> bool {
    let is_checked = |check: &Expr| matches!(check, Expr::List(_) | Expr::Const(Value::Bool(true) | Value::List(_)));
    !command.options.get(&CommandOption::Check).is_none_or(is_checked)
}

/// It doesn't parse the script, so a sign in a quoted text counts too.
fn may_get_added_words(script: &str) -> bool {
    let plain = ["||", "&&", ">&", "<&", "&>"].iter().fold(script.to_owned(), |text, sign| text.replace(sign, " "));
    let has_word = |word| script.split(|letter: char| !letter.is_alphanumeric()).any(|it| it == word);
    plain.contains(['|', '&'])
        || script.contains("<(")
        || script.contains(">(")
        || ["coproc", "setsid", "wait"].into_iter().any(has_word)
        || script.lines().any(has_more_than_assigned_substitution)
}

/// As `echo $(a)`, `v=$(a)$(b)`, `V=$(a) make`, `v=$(($(a) + 1))` and `v[$(a)]=1` do.
fn has_more_than_assigned_substitution(line: &str) -> bool {
    let line = line.replace("$((", "((");
    let substitutions = line.matches("$(").count() + line.matches('`').count().div_ceil(2);
    let is_alone = |(_, value): (&str, &str)| {
        let rest = value.trim_start_matches('"').strip_prefix("$(").and_then(|it| it.split_once(')'));
        rest.is_some_and(|(_, rest)| matches!(rest.trim_start_matches(['"', ' ']).chars().next(), None | Some(';')))
    };
    substitutions > 0
        && !(substitutions == 1 && line.match_indices('=').map(|(at, _)| (&line[..at], &line[at + 1..])).any(is_alone))
}

fn reads_files(graph: &Graph) -> bool {
    let mut inputs = graph.nodes.iter().flat_map(|node| &node.inputs);
    inputs.any(|&wire| graph.wires[wire as usize] == Shape::Stream(Type::File))
}

fn reads_a_sink(run: &Usage) -> bool {
    run.program.graphs.iter().any(|graph| {
        let read = || graph.nodes.iter().flat_map(|node| &node.blocks).chain(&graph.outputs);
        let is_sink = |node: &&Node| is_call(&node.op, &["write", "append", "write_files", "publish", "stdout"]);
        graph.nodes.iter().filter(is_sink).flat_map(|sink| &sink.outputs).any(|result| read().any(|it| it == result))
    })
}

fn may_read_part_of_an_each(run: &Usage) -> bool {
    run.has_op(is_each)
        && (run.has_commands() || run.calls(&[Hidden::Fail.name()]))
        && (run.calls(&["take", "first", "zip"]) || run.has_option(&[Stdin, CommandOption::Pipes]))
}

fn may_import_finally(run: &Usage) -> bool {
    let sources = &run.record.sources;
    sources.files.iter().any(|(name, text)| *name != sources.main && text.contains("finally"))
}

fn catches_failures(run: &Usage) -> bool {
    run.calls(&[Hidden::Recover.name()])
        || run.commands().any(|it| it.on_failure == OnFailure::Catch)
        || run.has_argument("keep_going")
        || run.has_op(|op| matches!(op, Op::Each { stop_early: Some(_), .. }))
}

fn may_compute_unread_value(run: &Usage) -> bool {
    let mut values = run.program.graphs.iter().flat_map(|graph| &graph.values);
    values.any(Expr::can_fail) || run.nodes().any(|node| node.op == Op::Value && node.args[0].can_fail())
}

/// The compiler works it out as the unused part of a record.
fn has_unused_part(run: &Usage) -> bool {
    fn is_in(expr: &Expr) -> bool {
        matches!(expr, Expr::Field(record, _) if matches!(**record, Expr::Record(_)) && record.can_fail())
            || expr.children().into_iter().any(is_in)
    }
    run.program.graphs.iter().flat_map(|graph| &graph.values).any(is_in)
        || run.nodes().any(|node| offshoot_lang::expressions(&mut node.clone()).into_iter().any(|expr| is_in(expr)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal_of(text: &str, edition: &str, calls_own_treatments: bool) -> Option<String> {
        let sources = serde_json::json!({ "main": "p", "files": { "p": text }, "edition": edition });
        let record = serde_json::json!({
            "id": "", "sources": sources, "arguments": [], "options": {}, "working_directory": "/",
        });
        let record: Record = serde_json::from_value(record).unwrap();
        let program = record.sources.compile(&Default::default()).unwrap();
        record.check_unchanged(&program, None, calls_own_treatments).err().map(|error| error.to_string())
    }

    #[test]
    fn a_command_that_may_be_unchecked_is_refused_however_that_is_written() {
        let refusal = |check: &str| {
            let text = format!(r#"treatment main(lenient: Bool) {{ exec(["make"], check: {check}) }}"#);
            refusal_of(&text, "0.4.0", false)
        };
        for check in ["false", "!lenient"] {
            assert!(refusal(check).is_some_and(|it| it.contains("`check: false`")), "{check}");
        }
        assert_eq!([refusal("true"), refusal("[0, 1]")], [None, None]);
    }

    #[test]
    fn treatments_written_in_rust_go_on_only_where_their_version_is_recorded() {
        let refusal = |edition, calls_own_treatments| refusal_of("treatment main() {}", edition, calls_own_treatments);
        assert!(refusal("0.3.0", true).unwrap().contains("treatments written in Rust"));
        assert_eq!([refusal("0.3.0", false), refusal("0.4.0", true)], [None, None]);
    }

    #[test]
    fn only_a_script_of_plain_commands_has_kept_its_meaning() {
        for script in [
            "a | b",
            "a |& b",
            "a &\nb",
            "while read x; do :; done < <(a)",
            "setsid a",
            "v=$(a)$(b)",
            "A=1 B=\"$(a)/b\" make",
            "if V=$(a) make",
            "f() { v=($(a) `b`); }",
            "v=$(($(a) + 1))",
            "v[$(a)]=1",
            "echo $(a; b)",
        ] {
            assert!(may_get_added_words(script), "{script}");
        }
        for script in ["a && b || c", "a >&2 2>&1 &> log", "out=$(pwd); make", "v=\"$(a)\"", "n=$((n + 1))"] {
            assert!(!may_get_added_words(script), "{script}");
        }
    }
}
