//! A command has succeeded only when all that it was given has, and `after` waits for the checks in a whole block or call.

use super::checks::assert_refuses;
use super::made_by;
use crate::support::*;

const DEPLOY: &str = r#"sh("tally deployed", after: [checks])"#;

/// It fails once it is released.
const LINT: &str = r#"sh("hold lint; false")"#;

const TREATMENTS: &str = r#"
    treatment lint() { sh("hold lint; false") }
    treatment both() -> Block<Int> { lint(); sh("true").status }
    treatment descend(depth: Int) { if depth == 0 { lint() } else { descend(depth - 1) on engine() } }
    treatment look(data: Stream<Byte>) { data | sh("hold lint; cat; false") }
    treatment watch(data: Stream<Byte>) { data | sh("cat"); sh("true") }
    treatment save(data: Stream<Byte>) { data | write("saved") }
"#;

fn start<'a>(folder: &'a Folder, body: &str) -> Run<'a> {
    folder.start(&format!("{TREATMENTS}\ntreatment main() {{\n{body}\n}}"), "")
}

/// The steps beside the gate take longer than its own way would, if that were open.
#[track_caller]
fn assert_stays_shut(checks: &str) {
    let folder = Folder::new();
    let beside =
        r#"sh("hold beside", after: [sh("true", after: [sh("true", after: [sh("true") on engine()])]) on engine()])"#;
    let mut run = start(&folder, &format!("{checks}\n{DEPLOY}\n{beside}"));
    run.until_held("lint", 1);
    run.until_held("beside", 1);
    ["beside", "lint"].into_iter().for_each(|name| folder.release(name));
    run.ends("failed");
    assert_eq!(folder.tally("deployed"), 0, "{checks}");
}

#[test]
fn after_waits_for_every_check_in_a_block_or_call() {
    for checks in [
        format!(r#"{{ let lint = {LINT} on engine(); sh("true") on engine() }}"#),
        format!(r#"{{ {LINT}; 1 }} on engine()"#),
        format!(r#"if range(1) | count() > 0 {{ {LINT} }}"#),
        format!(r#"range(3) | each(n => if n == 2 {{ {LINT} }}, width: 3)"#),
        format!(r#"range(1) | each(n => {{ {LINT}; n }} on pool(size: 1), keep_going: true)"#),
        r#"{ sh("hold lint; false", check: false).status == 0 || fail("no"); 1 }"#.into(),
        "lint()".into(),
        "both() on engine()".into(),
        "descend(2)".into(),
        "{ let inner = both(); 1 }".into(),
        "both(); let checks = (all: checks, other: 1)".into(),
        r#"look(bytes("")); let other = { look(stdin()); 1 }; sh("true", after: [other], beside: [other])"#.into(),
    ] {
        assert_stays_shut(&format!("let checks = {checks}"));
    }
}

#[test]
fn a_whole_result_stays_whole_when_it_is_gathered_or_chosen() {
    for checks in [
        "both(); let checks = [checks] + [1]",
        "both(); let checks = { lint: checks }",
        "both(); let checks = if range(1) | count() > 0 { [checks] } else { [] }",
        r#"both(); let checks = { let inner = checks; let checks = sh("true"); inner } on engine()"#,
        r#"(lint: both(), test: sh("true").status)"#,
        "[1, both()]",
        "at([1], 1) ?? both()",
    ] {
        assert_stays_shut(&format!("let checks = {checks}"));
    }
}

#[test]
fn a_live_command_hides_no_other_check_of_its_each() {
    assert_stays_shut(&format!(r#"let checks = {{ range(1) | each(n => {{ sh("true", live: true); {LINT} }}); 1 }}"#));
}

#[test]
fn after_refuses_a_call_in_which_it_would_wait_for_nothing() {
    let of = |checks: &str| format!(r#"let checks = {checks}; exec(["deploy"], after: [checks])"#);
    let refused = [
        r#"if flag { stdin() | exec(["validate"]) }"#,
        r#"{ let saved = stdin() | write("out") }"#,
        r#"range(2) | each(n => if flag { exec(["test"], live: true) })"#,
    ]
    .map(of);
    let accepted =
        [r#"{ (stdin() | exec(["validate"])).status }"#, r#"if flag { exec(["test"], check: false) }"#].map(of);
    let [refused, accepted] = [&refused[..], &accepted].map(|all| Vec::from_iter(all.iter().map(String::as_str)));
    assert_refuses("", &refused, "would wait for nothing", &accepted);
}

#[test]
fn after_goes_ahead_once_the_checks_have_passed_or_been_caught() {
    for checks in [
        r#"{ let t = try { sh("false"); sh("hold slow; tally first") }; 1 }"#,
        r#"range(2) | each(n => if n == 1 { sh("hold slow; tally first") })"#,
        r#"{ sh("hold slow; tally first"); if false { fail("no") } }"#,
    ] {
        let folder = Folder::new();
        let mut run = start(&folder, &format!("let checks = {checks}\n{}", DEPLOY.replace("tally", "hold")));
        run.until_held("slow", 1);
        folder.release("slow");
        run.until_held("deployed", 1);
        assert_eq!(folder.tally("first"), 1, "{checks}");
        folder.release("deployed");
        run.succeeds();
    }
}

#[test]
fn after_waits_for_the_sinks_of_what_gives_no_block() {
    let folder = Folder::new();
    let saved = folder.path("saved");
    let look = format!(r#"exec(["cat", "{}"], after: [checks]) | stdout()"#, saved.display());
    let run = start(&folder, &format!(r#"let checks = save(sh("echo built") on engine()); {look}"#));
    assert_eq!(run.succeeds().text(), "built\n");
}

#[test]
fn after_does_not_wait_for_what_may_never_end_or_for_what_it_does_not_name() {
    let server = r#"sh("echo ready; hold server""#;
    for checks in [
        format!(r#"{{ let log = {server}, live: true); log | sh("cat"); sh("true") }}"#),
        format!(r#"{{ let log = {server}, check: false); log | write("log"); let ready = log | lines() | first() }}"#),
        format!(r#"{{ let log = {server}); (ready: log | lines() | first(), log: log.stdout) }}.ready"#),
        format!(r#"{server}) | lines() | first()"#),
        "watch(stdin())".into(),
        r#"{ stdin() | lines() | each(line => sh("true")); let t = try { watch(stdin()) }; 1 }"#.into(),
    ] {
        let folder = Folder::new();
        let mut run = start(
            &folder,
            &format!(r#"let checks = {checks}; sh("hold deployed", after: [checks], beside: [checks])"#),
        );
        let _open = run.take_input();
        run.until_held("deployed", 1);
        run.crash();
    }
}

#[test]
fn a_whole_each_is_no_gate_if_its_results_come_however_it_went() {
    let of = |body: &str| format!(r#"exec(["deploy"], after: [range(2) | each(n => {body})])"#);
    let accepted = [of(r#"exec(["test"])"#), of(r#"exec(["test"]) | write("{n}")"#), of(r#"n > 0 || fail("no")"#)];
    let accepted = Vec::from_iter(accepted.iter().map(String::as_str));
    assert_refuses("", &[&of(r#"exec(["test"], check: false)"#)], "after a failure too", &accepted);
    assert_refuses("", &[&of(r#"try { exec(["test"]) }"#), &of("n > 0")], "on `false` too", &[]);
}

#[test]
fn only_unwrap_of_the_part_itself_clears_a_try() {
    let before = r#"let t = try { exec(["test"]) }; let names = ["a": 1]; let status = t.status"#;
    let of = |gate: &str| format!(r#"exec(["deploy"], after: [{gate}])"#);
    let refused = [
        r#"items([t.ok]) | map(ok => unwrap(names["a"])) | collect()"#,
        r#"unwrap(names["{t.ok}"])"#,
        "unwrap(some(t.status ?? 1))",
        "unwrap(try { t.status }.value)",
    ]
    .map(of);
    let accepted = ["unwrap(status) + 1", r#"range(2) | each(n => unwrap(try { exec(["test"]) }.status))"#].map(of);
    let [refused, accepted] = [&refused[..], &accepted].map(|all| Vec::from_iter(all.iter().map(String::as_str)));
    assert_refuses(before, &refused, "after a failure too", &accepted);
}

#[test]
fn a_reader_that_has_exited_waits_for_every_fallible_step_before_it() {
    let tests = r#"sh("echo PASS; hold tests; false")"#;
    for input in [
        tests.into(),
        format!("range(1) | each(n => {tests} on engine())"),
        format!(r#"{tests} | sh("cat", check: false)"#),
        format!(r#"concat({tests}, sh("echo lint", check: false))"#),
        r#"concat(bytes("PASS\n"), if sh("hold tests").status == 0 { fail("no") } else { bytes("") })"#.into(),
    ] {
        let body = format!(r#"let checks = {input} | sh("grep -q PASS"); {DEPLOY}"#);
        for body in [format!(r#"try {{ {body} }}.ok || fail("caught")"#), body] {
            let folder = Folder::new();
            let mut run = start(&folder, &body);
            run.part_waiting_for("rest_of_input");
            folder.release("tests");
            run.ends("failed");
            assert_eq!(folder.tally("deployed"), 0, "{body}");
        }
    }
}

#[test]
fn a_block_that_has_arrived_keeps_no_reader_waiting() {
    let caught = r#"try { read("header") | text() }.value ?? """#;
    for (header, parts) in [(caught, r#"bytes(""), bytes(header)"#), (r#"sh("echo head") | text()"#, "bytes(header)")] {
        let folder = made_by("echo head > header");
        let body = format!(
            r#"let header = {header}; let data = concat({parts}, stdin())
            let result = try {{ (data | sh("head -2")).stdout }}
            concat(result.value, bytes("{{result.ok}}")) | stdout()"#
        );
        let mut run = start(&folder, &body);
        run.feed(b"y\ny\n");
        let _open = run.take_input();
        assert_eq!(run.succeeds().text(), "head\ny\ntrue");
    }
}

#[test]
fn nothing_is_read_of_an_archive_that_fails_its_checksum() {
    let damage = "printf '\\1\\2\\3\\4' | dd of=a.gz bs=1 seek=$(($(stat -c %s a.gz) - 8)) conv=notrunc";
    let folder = made_by(&format!("seq 3000000 | gzip -1 > a.gz; {damage}; echo old > out"));
    for reader in ["take(8)", r#"sh("cat", repeatable: true) | take(8)"#] {
        let body = format!(r#"read("a.gz") | gunzip() | {reader} | write("out")"#);
        for body in [format!(r#"try {{ {body} }}.ok || fail("caught")"#), body] {
            folder.start_body(&body, "").ends("failed");
            assert_eq!(folder.text("out"), "old\n", "{body}");
        }
    }
}
