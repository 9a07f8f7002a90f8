//! What a `try` finds missing may be written only by a step that depends on that finding.

use crate::support::*;

const CLASH: &str = "both reads and writes";
const LOOKS: [&str; 2] = [r#"read("out/a{none}")"#, r#"read_files("out/*{none}")"#];

/// `t` looks once `look` is released, and `data` comes once `data` is.
fn racing(look: &str, write: &str) -> String {
    format!(
        r#"let none = sh("hold look", repeatable: true) | text()
        let data = sh("hold data; echo new", repeatable: true).stdout
        let t = try {{ {look} | count() }}
        "{{t.ok}}" | bytes() | write("found")
        {write}"#
    )
}

#[test]
fn a_write_that_does_not_depend_on_the_look_fails_whichever_comes_first() {
    let writes = [
        r#"data | write("out/a")"#,
        r#"let both = { "{t.ok}" | bytes() | write("note"); data | write("out/a") }"#,
        r#"concat(data | file("out/a"), "{t.ok}" | bytes() | file("note")) | write_files(".")"#,
    ];
    for (look, write) in LOOKS.into_iter().flat_map(|look| writes.map(|write| (look, write))) {
        for (first, sign, second) in [("look", "found", "data"), ("data", "out/a", "look")] {
            let folder = Folder::new();
            let mut run = folder.start_body(&racing(look, write), "");
            folder.release(first);
            run.until("the first had its way", |_| folder.has(sign));
            folder.release(second);
            run.ends("failed").assert_says(CLASH);
        }
    }
}

#[test]
fn a_resumed_run_remembers_the_look() {
    for look in LOOKS {
        for (write, status) in
            [(r#"data | write("out/a")"#, "failed"), (r#"if !t.ok { data | write("out/a") }"#, "succeeded")]
        {
            let folder = Folder::new();
            let mut run = folder.start_body(&racing(look, write), "");
            folder.release("look");
            run.until("it had looked", |_| folder.has("found"));
            let (state, _) = run.crash();
            folder.release("data");
            folder.resume(&state, "").ends(status);
            assert_eq!(folder.has("out/a"), status == "succeeded");
        }
    }
}

#[test]
fn a_write_that_depends_on_the_look_succeeds() {
    let treatments = r#"
        treatment exists(path: String) -> Block<Bool> { try { read(path) | count() }.ok }
        treatment make(path: String, there: Block<Bool>) { if !there { bytes("new") | write(path) } }"#;
    for body in [
        r#"make("out/a", exists("out/a") on engine()) on engine()"#,
        r#"if !exists("out/a") { bytes("new") | append("out/a") }"#,
        r#"if !try { read_files("out/*") | count() }.ok { bytes("new") | file("a") | write_files("out") }"#,
        r#"bytes(try { read("out/a") | text() }.value ?? "new") | write("out/a")"#,
        r#"bytes("new") | write("out/a", after: [sh("true", env: { THERE: "{exists("out/a")}" }, once: true)])"#,
        r#"items(["b", "a"]) | each(name => if exists("out/{name}") { bytes("") | file("x") | take(0) } else {
            sh("printf new") | file(name)
        }, width: 2) | write_files("out")"#,
    ] {
        let folder = Folder::new();
        folder.start(&format!("{treatments}\ntreatment main() {{ {body} }}"), "").succeeds();
        assert_eq!(folder.text("out/a"), "new", "{body}");
    }
}

#[test]
fn an_item_may_not_write_what_another_has_looked_for() {
    let body = r#"range(2) | each(n => if !try { read("{n}") | count() }.ok {
        sh("hold both") | write("{1 - n}")
    }, width: 2)"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "");
    run.until_held("both", 2);
    folder.release("both");
    run.ends("failed").assert_says(CLASH);
}

/// Item 0 gives `a` to `sink` once `data` is released, and item 1 makes its `look` once `look` is.
pub fn giving_what_another_item_seeks(look: &str, sink: &str) -> String {
    format!(
        r#"range(2) | each(n => if n == 0 {{ sh("hold data; echo new", repeatable: true) | file("a") }} else {{
            let none = sh("hold look", repeatable: true) | text()
            let t = try {{ {look} | count() }}
            "{{t.ok}}" | bytes() | write("found")
            bytes("") | file("b") | take(if t.ok {{ 0 }} else {{ 1 }})
        }}, width: 2) | {sink}"#
    )
}

#[test]
fn a_look_passes_over_what_another_item_has_given_whichever_comes_first() {
    let sinks = [
        r#"write_files("out")"#,
        r#"map(f => f.path) | each(name => bytes("new") | write("out/{name}"))"#,
        r#"map(f => f.path) | each(name => bytes("new") | append("out/{name}"))"#,
    ];
    for (look, sink) in LOOKS.into_iter().flat_map(|look| sinks.map(|sink| (look, sink))) {
        for (first, sign, second, crashes) in
            [("look", "found", "data", false), ("data", "out/a", "look", false), ("data", "out/a", "look", true)]
        {
            let folder = Folder::new();
            let mut run = folder.start_body(&giving_what_another_item_seeks(look, sink), "");
            folder.release(first);
            run.until("the first had its way", |_| folder.has(sign));
            if crashes {
                run = folder.resume(&run.crash().0, "");
            }
            folder.release(second);
            run.succeeds();
            assert_eq!(folder.text("found"), "false", "{look} {sink}");
        }
    }
}
