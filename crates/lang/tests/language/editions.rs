//! A stored run keeps the steps and scripts that it began with, and is spared new refusals.

use offshoot_graph::{Command, CommandOption, Edition, Expr, Op, Program, Value};
use offshoot_treatment::{Hidden, Registry};

fn recorded(edition: Edition, body: &str) -> Program {
    let mut registry = Registry::default();
    offshoot_builtins::register(&mut registry);
    for signature in [
        "write_files(files: Stream<File>, dir: String) -> Block<Int>",
        "write(data: Stream<Byte>, path: String) -> Block<Int>",
    ] {
        registry.add(offshoot_treatment::Builtin { signature, ..registry.get("count").unwrap().clone() });
    }
    let text = format!("treatment main() {{\n{body}\n}}");
    offshoot_lang::compile_recorded(edition, "main.flow", &|_| Ok(text.clone().into()), &registry).unwrap()
}

fn command(edition: Edition, body: &str) -> Command {
    let mut ops = recorded(edition, body).graphs.into_iter().flat_map(|graph| graph.nodes).map(|node| node.op);
    ops.find_map(|op| if let Op::Command(command) = op { Some(*command) } else { None }).unwrap()
}

#[test]
fn a_command_whose_times_are_saved_or_packed_is_not_repeatable() {
    for (option, rest, stays) in [
        ("keep", "tar(times: true)", false),
        ("emit", "filter(f => f.executable) | tar(times: true)", false),
        ("keep", r#"each(f => f) | write_files("out")"#, false),
        ("keep", "tar()", true),
        ("keep", r#"each(f => f.data | file(f.path)) | write_files("out")"#, true),
        ("emit", r#"write_files("out")"#, true),
        (r#"keep: ["index.m3u8"], emit"#, r#"write_files("out")"#, true),
        (r#"keep: ["*.o"], emit"#, r#"write_files("out")"#, false),
        (r#"keep: ["build"], emit"#, r#"write_files("out")"#, false),
        (r#"keep: ["a.o"], keep_optional: ["z.c"], emit"#, r#"write_files("out")"#, false),
    ] {
        let body = format!(r#"exec(["make"], {option}: ["*"], repeatable: true).files | {rest}"#);
        let is_repeatable = |edition| command(edition, &body).has(CommandOption::Repeatable);
        assert_eq!([Edition::Third, Edition::Fourth].map(is_repeatable), [true, stays], "{body}");
    }
}

#[test]
fn the_first_releases_scripts_keep_their_indentation() {
    for (edition, script) in [(Edition::Second, "\n  echo"), (Edition::Third, "\necho")] {
        assert_eq!(command(edition, "sh('''\n  echo''')").argv, Expr::List(vec![Expr::Const(Value::string(script))]));
    }
}

#[test]
fn a_stored_try_gains_no_steps() {
    let steps = |edition, body| recorded(edition, body).graphs.iter().map(|graph| graph.nodes.len()).sum::<usize>();
    let with = r#"let yes = true; try { if yes { to_int("x"); 1 } else { 2 } }.value"#;
    assert!(steps(Edition::Fourth, with) > steps(Edition::Third, with));
    let tar = |edition| {
        let graphs = recorded(edition, r#"try { bytes("") | file("a") | tar() }"#).graphs;
        graphs.into_iter().flat_map(|graph| graph.nodes).find(|node| node.label == "tar").unwrap().outputs.len()
    };
    assert_eq!([Edition::Third, Edition::Fourth].map(tar), [1, 2]);
}

#[test]
fn a_stored_program_is_not_refused() {
    let body = r#"1 == 2; exec(["deploy"], once: true, after: [true]); some(some(1)) | to_json()"#;
    assert_eq!(recorded(Edition::Third, body).edition, Edition::Third);
}

#[test]
fn nothing_is_staged_above_a_computed_folder() {
    for (url, stays) in [("s3://bucket/{name}/x", false), ("s3://bucket/{name}.ts", false), ("s3://bucket/x", true)] {
        let body = format!(r#"items(["a"]) | each(name => exec(["make"]) on engine() | write("{url}"))"#);
        let stages = |edition| {
            let mut program = recorded(edition, &body);
            offshoot_lang::fit_to_arguments(&mut program, &[]);
            program.graphs.iter().flat_map(|graph| &graph.nodes).any(|node| Hidden::of(&node.op) == Some(Hidden::Stage))
        };
        assert_eq!([Edition::Third, Edition::Fourth].map(stages), [true, stays], "{url}");
    }
}
