//! What waits for a step doesn't go ahead on its failure, and no reader that never starts stops it.

use super::checks::{assert_refuses, refusal};
use crate::support::*;

#[track_caller]
fn assert_gates(before: &str, refused: &[&str], words: &str, accepted: &[&str]) {
    let gated = |gates: &[&str]| Vec::from_iter(gates.iter().map(|it| format!(r#"exec(["deploy"], after: [{it}])"#)));
    let (refused, accepted) = (gated(refused), gated(accepted));
    let [refused, accepted] = [&refused, &accepted].map(|all| Vec::from_iter(all.iter().map(String::as_str)));
    assert_refuses(before, &refused, words, &accepted);
}

#[test]
fn nothing_that_a_try_gives_is_a_gate_but_its_failures() {
    let before = r#"let tests = try { exec(["test"]) on engine() }; let other = try { exec(["lint"]) }"#;
    let refused = [
        "tests.status",
        "tests.status ?? 1",
        "{ ok: tests.ok }",
        "tests | count()",
        "{ tests.status } on engine()",
        r#"try { read("a") | sha256() }.value"#,
        r#"(range(2) | each(n => try { exec(["test"]) })).status | collect()"#,
        r#"if other.ok { exec(["a"]); tests.status } else { fail("no") }"#,
    ];
    let accepted = [
        "tests.failures",
        "unwrap(tests.status)",
        r#"tests.status ?? fail("no")"#,
        r#"if tests.ok { tests.status } else { fail("no") }"#,
        r#"(range(2) | each(n => try { exec(["test"]) })).failures | collect()"#,
        r#"tests | exec(["judge"])"#,
    ];
    assert_gates(before, &refused, "after a failure too", &accepted);
    let under = |name| format!(r#"if {name}.ok {{ exec(["deploy"], after: [tests.status]) }}"#);
    assert_refuses(before, &[&under("other")], "after a failure too", &[&under("tests")]);
}

#[test]
fn an_unchecked_command_is_no_gate() {
    let refused = [
        "tests",
        "tests.status",
        "tests | count()",
        r#"steps((a: ["a"], b: ["b"]), check: false)"#,
        r#"unwrap(try { exec(["test"], check: false) }.status)"#,
        r#"(range(2) | each(n => exec(["test"], check: false))).status | collect()"#,
    ];
    let accepted = [r#"tests.status == 0 || fail("no")"#, "tests | lines() | first()", r#"exec(["a"], check: [0, 1])"#];
    assert_gates(r#"let tests = exec(["test"], check: false) on engine()"#, &refused, "`check: false`", &accepted);
}

#[test]
fn a_bundle_is_a_gate_only_if_its_blocks_wait_for_what_makes_its_streams() {
    let of = |block: &str| {
        refusal(&format!(
            r#"treatment test(app: Stream<Byte>) -> (log: Stream<Byte>, size: Block<Int>) {{
                let run = app | exec(["test"]) on engine()
                (log: run | zstd(), size: {block})
            }}
            treatment deploy(tests: (log: Stream<Byte>, size: Block<Int>)) {{ exec(["deploy"], after: [tests]) }}
            treatment main() {{ deploy(exec(["make"]) | test()) }}"#
        ))
    };
    for block in ["1", "app | count()", "run | take(1) | count()", r#"exec(["other"]).status"#] {
        assert!(of(block).contains("could still fail"), "{block}: {}", of(block));
    }
    for block in ["run.status", "run | count()", r#"exec(["other"], after: [run]).status"#] {
        assert_eq!(of(block), "", "{block}");
    }
}

#[test]
fn a_try_hides_no_part_of_its_result() {
    let refused = [
        "let t = try { (log: run.stdout, ok: run.status == 0) }",
        "let t = try { (all: (log: run.stdout, failures: run.status), size: 1) }",
        "let t = try { try { run } }",
    ];
    let accepted = ["let t = try { (log: run.stdout, passed: run.status == 0) }; t.passed | to_json() | stdout()"];
    assert_refuses(r#"let run = exec(["test"], check: false)"#, &refused, "would hide", &accepted);
}

#[test]
fn a_reader_that_never_starts_stops_no_unchecked_command() {
    for reader in [
        r#"if false { tests | write("log") }"#,
        r#"let packed = tests | gzip(); if false { packed | write("log") }"#,
        "ignore(tests)",
        r#"range(0) | each(n => exec(["true"], files: tests.files))"#,
    ] {
        // It prints so much that it can't end before its engine has had a say.
        let folder = Folder::new();
        let tests = format!(
            r#"sh('''head -c 99000000 /dev/zero | tr "\0" "\n"; touch "{}"''', check: false)"#,
            folder.path("done").display()
        );
        let body = format!("let tests = {tests}; {reader}");
        folder
            .start(&format!("treatment ignore(log: Stream<Byte>) {{}}\ntreatment main() {{ {body} }}"), "")
            .succeeds();
        assert!(folder.has("done"), "{reader}");
    }
}

#[test]
fn an_unchecked_command_that_might_be_stopped_unread_is_refused() {
    let before = r#"let all = exec(["yes"], check: false)"#;
    let refused = [r#"if flag { all | exec(["head"]) }"#, "range(len(text)) | each(n => all | take(1)) | stdout()"];
    let accepted = [
        "(if flag { all | take(1) } else { all | take(2) }) | stdout()",
        "all | take(0) | stdout(); if flag { all | take(1) }",
        r#"if flag { all | exec(["head"]) }; all.status | to_json() | stdout()"#,
    ];
    assert_refuses(before, &refused, "may never start", &accepted);

    let each = |more: &str, reader: &str| {
        format!(r#"range(6) | each(n => exec(["test"], check: false) on engine(){more}) | {reader}"#)
    };
    let (refused, accepted) = (
        [each("", "take(1)"), each("", "lines() | first()")],
        [each(", stop_early: true", "take(1)"), each("", "stdout()")],
    );
    assert_refuses("", &[&refused[0], &refused[1]], "`stop_early: true`", &[&accepted[0], &accepted[1]]);
    let (refused, accepted) = (each("", r#"sh("head")"#), each(", stop_early: true", r#"take(9) | sh("head")"#));
    assert_refuses("", &[&refused], "`stop_early: true`", &[&accepted]);
}

#[test]
fn the_first_step_that_runs_gets_the_input() {
    let skipped = r#"no: (run: ["false"], if: false), mend: (run: ["false"], when: "failed")"#;
    let body = format!(r#"bytes("a") | steps(({skipped}, yes: ["cat", "-", "more"]), pipes: (more: bytes("b")))"#);
    assert_eq!(printed(&format!("{body} | stdout()")), "ab");
}

#[test]
fn a_line_that_was_meant_to_go_on_is_not_dropped() {
    let refused =
        ["let n = 9\n-len(text)", "let q = text\n\" and {text}\"\nq | bytes() | stdout()", "let n = [1]\n[0]"];
    let accepted = ["let n = 9 -\nlen(text)", "let n = 1\n[1][n]", r#"range(2) | each(n => { exec(["a"]); "done" })"#];
    assert_refuses("", &refused, "a statement of its own", &accepted);
}

#[test]
fn a_number_that_looks_octal_is_refused() {
    assert_refuses("", &["let mode = 0600"], "`0o600`", &["let all = [0, 007, 09, 0o600]", "let part = 0.644"]);
    Folder::new().start("treatment main(modes: List<Int>) {}", "modes=1,0755").ends("invalid").assert_says("`0o755`");
}

#[test]
fn the_verdict_of_tests_that_may_have_failed_is_not_dropped() {
    let of =
        |body: &str| refusal(&format!("treatment tests() -> Block<Bool> {{ {body} }}\ntreatment main() {{ tests() }}"));
    for body in [r#"exec(["test"], check: false).status == 0"#, r#"try { exec(["test"]) }.ok"#] {
        assert!(of(body).contains("never used"), "{body}");
        assert_eq!(of(&format!(r#"{body} || fail("no")"#)), "");
    }
}

#[test]
fn a_try_has_no_verdict_before_git_has_answered() {
    // It takes the connection, and says nothing.
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let source = format!(r#"read_git("http://{}/a.git")"#, server.local_addr().unwrap());
    let body = format!(
        r#"let found = try {{ {source} }}; let verdict = exec(["echo", "{{found.ok}}"]); sh("hold later", after: [sh("true")])"#
    );
    let folder = Folder::new();
    let mut run = folder.start_body(&body, "");
    run.until_held("later", 1);
    assert!(run.events().of("command_started").iter().all(|event| event["name"] != "verdict/exec"));
    run.crash();
}

#[test]
fn each_call_of_a_treatment_is_a_gate_of_its_own() {
    let of = |check: bool| {
        refusal(&format!(
            r#"treatment size(data: Stream<Byte>, depth: Int) -> Block<Int> {{
                if depth > 0 {{ data | size(depth - 1) }} else {{ data | count() }}
            }}
            treatment main() {{
                exec(["lint"], check: false) | size(1) | to_json() | stdout()
                exec(["deploy"], after: [exec(["test"], check: {check}) | size(1)])
            }}"#
        ))
    };
    assert_eq!(of(true), "");
    assert!(of(false).contains("after a failure too"));
}

#[test]
fn saving_the_log_of_failed_tests_opens_no_gate() {
    let accepted = ["log, tests.failures", "unwrap(tests.status), log"];
    let before = r#"let tests = try { exec(["test"]) }; let log = tests | write("log"); if tests.ok {}"#;
    assert_gates(before, &["log", r#"tests.files | write_files("out")"#], "after a failure too", &accepted);
    assert_gates("", &[r#"exec(["test"], check: false) | write("log")"#], "after a failure too", &[]);
}

#[test]
fn the_first_line_of_a_result_is_not_dropped() {
    let refused = [
        "let n = { len(text)\n-len(text) }",
        "let n = { to_int(text)\n-1 }",
        "let n = { range(3) | count()\n-1 > 0 && flag }",
        "let q = { \"{[1][len(text)]} and \"\n\"{text}\" }",
        "text\n\"b\" | bytes() | stdout()",
    ];
    let accepted = ["let q = { to_int(text)\n\"fine\" }", "let n = { bytes(text) | write(text)\n-1 }"];
    assert_refuses("", &refused, "a statement of its own", &accepted);
}

#[test]
fn a_try_drops_no_comparison() {
    let of = |body: &str, part: &str| format!("let t = try {{ {body} }}; t.{part} | to_json() | stdout()");
    for body in [r#"text == "a""#, r#"if flag { starts_with(text, "a") } else { true }"#] {
        assert_refuses("", &[&of(body, "ok")], "never used", &[&of(body, "value"), &of(r#"flag || fail("no")"#, "ok")]);
    }
}

#[test]
fn a_let_that_only_an_unused_one_reads_is_computed_in_a_lambda() {
    for (unused, status) in [("a > 0", "failed"), ("n < 1 && a > 0", "succeeded")] {
        let lambda = format!("n => {{ let a = [1][n]; let b = {unused}; n }}");
        Folder::new().start_body(&format!("range(2) | map({lambda}) | to_json() | stdout()"), "").ends(status);
    }
}

#[test]
fn a_command_that_would_start_before_its_answer_is_refused() {
    let before = r#"let answer = approval("go"); let input = concat(stdin(), answer | bytes())"#;
    let refused =
        [r#"input | exec(["deploy"])"#, r#"input | exec(["deploy"], after: [approval("other")]) on engine()"#];
    let accepted = [
        r#"input | exec(["deploy"], after: [answer]) on engine()"#,
        r#"input | exec(["deploy"], live: true)"#,
        r#"if answer != "" { input | exec(["deploy"]) }"#,
    ];
    assert_refuses(before, &refused, "before this answer", &accepted);
}

#[test]
fn a_playlist_is_not_parted_from_its_segments() {
    let before = r#"let all = read_files("*") | playlist("list", 3, w => join(w.paths, " "))"#;
    let of = |step: &str| format!(r#"all | {step} | write_files("out", retain: 6)"#);
    for step in [r#"filter(f => f.path != "1.ts")"#, "skip(1)", "each(f => f)", "sort_by(f => f.path) on engine()"] {
        assert_refuses(before, &[&of(step)], "in front of the `playlist`", &[&of(r#"under("a") | take(9)"#)]);
    }
}
