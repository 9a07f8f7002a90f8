//! Where a run's bodies are fetched and staged.

use crate::build_with;
use crate::examples::real_registry;
use offshoot_graph::{Op, Place, Program, Value};

/// The steps that move bodies, in order, with those of hand-offs in brackets and those of items in braces.
fn outline(program: &Program, graph: u32, depth: usize) -> String {
    let inside = |body| if depth < 4 { outline(program, body, depth + 1) } else { String::new() };
    let step = |node: &offshoot_graph::Node| match &node.op {
        Op::Builtin { name, .. }
            if ["_fetch", "_ranges", "_stage", "_stage_piece", "filter", "concat"].contains(&&**name) =>
        {
            name.clone()
        }
        Op::Scope { body, place: Place::Here } => inside(*body),
        Op::Scope { body, .. } => format!("[{}]", inside(*body)),
        Op::Each { body, .. } => format!("{{{}}}", inside(*body)),
        Op::If { then, otherwise, .. } => format!("({}/{})", inside(*then), inside(*otherwise)),
        _ => String::new(),
    };
    let steps: Vec<_> = program.graphs[graph as usize].nodes.iter().map(step).filter(|it| !it.is_empty()).collect();
    steps.join(" ")
}

const LIBRARY: &str = r#"
    treatment work(data: Stream<Byte>) -> Stream<Byte> { data | exec(["cat"]) on engine() }
    treatment copy(from: String, to: String) { read(from) | work() | write(to) }
    treatment save(files: Stream<File>, to: String) -> Block<Int> { files | under("new") | write_files(to) }
    treatment deep(data: Stream<Byte>, n: Int) -> Stream<Byte> { if n == 0 { data | work() } else { data | deep(n - 1) } }"#;

const NAMED_AND_JOINED: &str = r#"read_files("{s3}/*") | each(photo => {
    let done = sh("scale", files: photo.data | file("in"), keep: ["out"]) on pool(size: 4)
    done.files | each(it => it.data) | file(photo.path)
}) | write_files(s3)"#;

#[test]
fn the_steps_that_need_bodies_on_the_root_are_named() {
    let cases: [(&str, &[&str]); 7] = [
        (NAMED_AND_JOINED, &[]),
        (r#"read("{s3}/a") | gzip() | write("{s3}/b")"#, &[]),
        (r#"{ read("{s3}/a") | gzip() | write("{s3}/b") } on engine()"#, &[]),
        (
            r#"read("{s3}/a") | gunzip() | work() | write("{s3}/b")"#,
            &["What `read` reads crosses the root, because of `gunzip`"],
        ),
        (
            r#"read("{s3}/a") | work() | gzip() | write("{s3}/b")"#,
            &["What `write` saves crosses the root, because of `gzip`"],
        ),
        (
            "let made = work(bytes(\"a\"))\nmade | write(\"{s3}/a\")\nmade | stdout()",
            &["What `write` saves crosses the root, because of `stdout`"],
        ),
        (
            r#"read("{s3}/a") | exec(["cat"], cache: true) on engine() | write("{s3}/b")"#,
            &[
                "What `read` reads crosses the root, because of `exec`",
                "What `write` saves crosses the root, because of `exec`",
            ],
        ),
    ];
    for (body, expected) in cases {
        let source = format!("{LIBRARY}\ntreatment main(s3: String) {{\n{body}\n}}");
        let program = build_with(&[("main.flow", source.as_bytes())], &real_registry()).unwrap();
        assert_eq!(offshoot_lang::bulk_on_root(&program, &[Value::string("s3://bucket/folder")]), expected, "{body}");
    }
}

#[test]
fn bodies_are_fetched_late_and_staged_early() {
    let cases = [
        (r#"read_files("{s3}/*") | each(f => f.data | work() | file(f.path)) | write_files(s3)"#, "{[_fetch _stage]}"),
        (
            r#"read("{s3}/a") | chunks(1MiB) | each(f => f.data | work()) | write("{s3}/b")"#,
            "_ranges {[_fetch _stage_piece]}",
        ),
        (r#"range(9) | each(n => bytes("a") | work()) | file("a") | write_files(s3)"#, "{[]}"),
        (r#"read_files("in/*") | each(f => f.data | work() | file(f.path)) | write_files("out")"#, "{[]}"),
        (r#"read_files("in/*") | filter(f => true) | each(f => f.data | work()) | write("o")"#, "filter _fetch {[]}"),
        (r#"read_files("{s3}/*") | map(f => f.path) | unlines() | write("{s3}/b")"#, ""),
        (r#"read("{s3}/a") | lines() | each(line => line | bytes() | work()) | gzip() | write("{s3}/b")"#, "{[]}"),
        (r#"read("{s3}/a") | chunks(1KiB) | each(f => f.data | work()) | write("b")"#, "{[]}"),
        // Each call of a treatment is fitted to its own arguments.
        ("copy(\"{s3}/a\", \"b\")\ncopy(\"c\", \"{s3}/d\")", "[_fetch] [_stage]"),
        // A read stays in the hand-off that it was put in.
        (r#"read_files("{s3}/*") on engine() | filter(f => true) | write_files("out")"#, "[] filter"),
        // An outer stream reaches each engine once, which a fetch for every item wouldn't.
        ("let all = read(\"{s3}/a\")\nrange(9) | each(n => all | work()) | write(\"out\")", "{[]}"),
        // What keeps files keeps only their locators.
        (r#"read_files("in/*") | sort_by(f => f.size) | batches(9) | each(b => tar(b)) | write("o")"#, "{_fetch}"),
        (r#"read_files("{s3}/*") | batches(9) | each(b => tar(b) on engine()) | write("o")"#, "{[_fetch]}"),
        (r#"zip(read_files("in/*"), bytes("") | file("a")) | each(p => tar(p.left)) | write("o")"#, "{}"),
        // A second reader needs the bytes.
        ("let made = work(bytes(\"a\"))\nmade | write(\"{s3}/a\")\nmade | write(\"b\")", "[]"),
        (r#"concat(read_files("{s3}/*"), read_files("{s3}2/*")) | tar() on engine() | write("o")"#, "concat [_fetch]"),
        (r#"concat(read_files("{s3}/*"), read_files("in/*")) | filter(f => true) | write_files("o")"#, "concat filter"),
        (r#"concat(bytes("a"), bytes("b") | work()) | write("{s3}/a")"#, "[] concat"),
        (
            r#"concat(bytes("a") | file("a"), bytes("b") | work() | file("b")) | write_files(s3)"#,
            "[_stage] _stage concat",
        ),
        // An upload needs its key when its hand-off starts.
        (r#"range(9) | each(n => bytes("a") | work() | write("{s3}/{n}"))"#, "{[_stage]}"),
        (r#"bytes("a") | work() | file("{count(range(3))}") | write_files(s3)"#, "[]"),
        (r#"bytes("a") | work() | file("a") | filter(f => true) | write_files(s3)"#, "[] filter"),
        // What may have to be settled keeps its bytes.
        (r#"bytes("a") | work() | file("a") | save(s3)"#, "[_stage]"),
        ("let saved = bytes(\"a\") | work() | file(\"a\") | save(s3)\nsh(\"true\", after: [saved])", "[]"),
        ("let saved = bytes(\"a\") | work() | write(\"{s3}/a\")\nsh(\"true\", after: [saved])", "[_stage]"),
        ("let made = sh(\"make\", keep: [\"a\"]) on engine()\nmade.files | write_files(s3)\nmade | stdout()", "[]"),
        (
            "let made = sh(\"make\", keep: [\"a\"]) on engine()\nmade.files | write_files(s3)\nsh(\"true\", after: [made])",
            "[]",
        ),
        // Steps around a hand-off that only name or join its bodies make no difference.
        (NAMED_AND_JOINED, "{[_fetch {} _stage]}"),
        (r#"read("{s3}/a") | file("a") | filter(f => f.size > 0) | tar() on engine() | write("o")"#, "filter []"),
        // One graph serves every level of a recursion, so it takes and gives bytes.
        (r#"read_files("{s3}/*") | take(1) | each(f => f.data | deep(2)) | write("{s3}/b")"#, "_fetch {([]/(/))}"),
    ];
    for (body, expected) in cases {
        let source = format!("{LIBRARY}\ntreatment main(s3: String) {{\n{body}\n}}");
        let mut program = build_with(&[("main.flow", source.as_bytes())], &real_registry()).unwrap();
        offshoot_lang::fit_to_arguments(&mut program, &[Value::String("s3://bucket/folder".into())]);
        assert_eq!(outline(&program, program.main, 0), expected, "{body}");
    }
}
