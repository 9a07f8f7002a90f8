//! What the compiler makes of a stored program, which no lint refuses.

use offshoot_graph::{Command, CommandOption, Op, Program};
use offshoot_treatment::{Hidden, Registry};

fn recorded(body: &str) -> Program {
    let mut registry = Registry::default();
    offshoot_builtins::register(&mut registry);
    for signature in [
        "write_files(files: Stream<File>, dir: String) -> Block<Int>",
        "write(data: Stream<Byte>, path: String) -> Block<Int>",
    ] {
        registry.add(offshoot_treatment::Builtin { signature, ..registry.get("count").unwrap().clone() });
    }
    let text = format!("treatment main() {{\n{body}\n}}");
    offshoot_lang::compile_recorded("main.flow", &|_| Ok(text.clone().into()), &registry).unwrap()
}

fn command(body: &str) -> Command {
    let mut ops = recorded(body).graphs.into_iter().flat_map(|graph| graph.nodes).map(|node| node.op);
    ops.find_map(|op| if let Op::Command(command) = op { Some(*command) } else { None }).unwrap()
}

#[test]
fn a_command_whose_times_are_saved_or_packed_is_not_repeatable() {
    for (option, rest, stays) in [
        ("keep", "tar(times: true)", false),
        (r#"emit_when: "named", emit"#, "filter(f => f.executable) | tar(times: true)", false),
        ("keep", r#"each(f => f) | write_files("out")"#, false),
        ("keep", "tar()", true),
        ("keep", r#"each(f => f.data | file(f.path)) | write_files("out")"#, true),
        (r#"emit_when: "named", emit"#, r#"write_files("out")"#, false),
        (r#"keep: ["index.m3u8"], emit_when: "named", emit"#, r#"write_files("out")"#, false),
        (r#"emit_when: "named", emit"#, r#"each(f => f.data | file(f.path)) | write_files("out")"#, true),
    ] {
        let body = format!(r#"exec(["make"], {option}: ["*"], repeatable: true).files | {rest}"#);
        assert_eq!(command(&body).has(CommandOption::Repeatable), stays, "{body}");
    }
}

#[test]
fn a_stored_program_is_not_refused() {
    let body = r#"1 == 2; exec(["deploy"], once: true, after: [true]); some(some(1)) | to_json()"#;
    assert!(recorded(body).is_recorded);
}

#[test]
fn a_result_is_staged_at_a_computed_key_but_not_in_a_computed_bucket() {
    for (url, stays) in [("s3://bucket/{name}/x", true), ("s3://bucket/{name}.ts", true), ("s3://{name}/x", false)] {
        let body = format!(r#"items(["a"]) | each(name => exec(["make"]) on engine() | write("{url}"))"#);
        let mut program = recorded(&body);
        offshoot_lang::fit_to_arguments(&mut program, &[]);
        let mut nodes = program.graphs.iter().flat_map(|graph| &graph.nodes);
        assert_eq!(nodes.any(|node| Hidden::of(&node.op) == Some(Hidden::Stage)), stays, "{url}");
    }
}
