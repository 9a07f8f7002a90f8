//! A `try` around built-ins that fail on their input.

use crate::support::*;

#[test]
fn a_stream_ends_at_its_bad_item() {
    let body = r#"
        let parsed = try { "1\n2\nthree\n4\n" | bytes() | parse_json<Int>() on engine() | to_json() }
        let mapped = try { items(["5", "six", "7"]) | map(word => to_int(word)) | to_json() } on engine()
        let plain = try { "plain text" | bytes() | gunzip() | text() }
        let none = try { range(0) | first() }
        let failures = parsed.failures + mapped.failures + plain.failures + none.failures
        let names = items(failures) | map(failure => failure.name) | unlines()
        concat(parsed.value, mapped.value, names, "{plain.value ?? "-"} {parsed.failures[0].message}" | bytes()) | stdout()"#;
    let expected = "1\n2\n5\nparsed/parse_json\nmapped/map\nplain/gunzip\nnone/first\n- bad JSON on line 3";
    let printed = printed(body);
    assert!(printed.starts_with(expected), "{printed}");
}

#[test]
fn a_reader_that_stops_early_neither_hides_a_failure_nor_waits_for_a_safe_step() {
    let body = r#"
        let late = try { range(3_000_000) | map(n => 1 / (2_999_999 - n)) | take(1) | count() }
        let endless = try { range(1_000_000_000_000) | map(n => "line {n}") | filter(line => contains(line, "7")) | first() }
        "{late.ok} {late.value ?? 0} {endless.value ?? "-"}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "false 1 line 7");
}

#[test]
fn a_missing_file_is_caught_and_stays_missing_after_a_resume() {
    let folder = Folder::new();
    folder.write("there", "text");
    let body = r#"
        let there = try { read("there") | text() }
        let cache = try { read("cache") | text() } on engine()
        let tree = try { read_files("nowhere/**") | count() }
        let line = "{there.value ?? "-"} {cache.value ?? "-"} {tree.value ?? -1} {cache.failures[0].message}"
        line | bytes() | sh('''cat; hold go''') | write("out")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("go", 1);
    let (state, _) = run.crash();
    folder.write("cache", "too late");
    folder.release("go");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("out"), "text - -1 can't read `cache`: there is no such file or folder");
}

#[test]
fn outside_a_try_a_missing_file_can_be_supplied_before_a_resume() {
    let folder = Folder::new();
    let ended =
        folder.start_body(r#"let late = read("late"); try { late | gzip() | gunzip() }.value | write("out")"#, "");
    let ended = ended.ends("failed");
    folder.write("late", "text");
    folder.resume(&ended.state, "").succeeds();
    assert_eq!(folder.text("out"), "text");
}
