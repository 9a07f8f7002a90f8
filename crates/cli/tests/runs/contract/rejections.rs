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
    folder.resume(&state, "").ends("failed").assert_says("it was missing, and is now there");
    std::fs::remove_file(folder.path("cache")).unwrap();
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("out"), "text - -1 can't read `cache`: there is no such file or folder");
}

#[test]
fn outside_a_try_a_missing_file_can_be_supplied_before_a_resume() {
    let folder = Folder::new();
    let ended = folder.start_body(
        r#"let late = read("late"); let t = try { late | gzip() | gunzip() }; if t.ok {}; t.value | write("out")"#,
        "",
    );
    let ended = ended.ends("failed");
    folder.write("late", "text");
    folder.resume(&ended.state, "").succeeds();
    assert_eq!(folder.text("out"), "text");
}

#[test]
fn an_expression_is_caught_wherever_it_stands() {
    let program = r#"
        treatment half(text: String) -> Int { let whole = to_int(text); whole / 2 }
        treatment main() {
            items(["8", "N/A"]) | each(text => {
                let late = text | bytes() | text()
                let all = [
                    try { to_int(text) }.ok,
                    try { let unread = to_int(late) }.ok,
                    try { half(text) on engine() }.ok,
                    try { exec(["echo", "{to_float(late)}"]) on engine() }.ok,
                    try { if to_int(text) > 0 { range(1) } else { range(2) } }.ok,
                    try { range(1) | each(n => n + to_int(text), width: to_int(late)) }.ok,
                    try { "x" | bytes() | file(if text == "8" { text } else { "../{text}" }) }.ok,
                    try { range(9) | take(parse_int(late) ?? -1) }.ok,
                    try { items([text]) | sort_by(key => to_int(key)) }.ok,
                    try { items([text]) | fold_by(key => key, 0, (sum, n) => sum + to_int(n)) }.ok,
                    try { matches("", if text == "8" { "" } else { "(" }) }.ok,
                ]
                "{unique(all)}"
            }) | unlines() | stdout()
        }"#;
    for options in ["--single", ""] {
        assert_eq!(Folder::new().run(program, options).text(), "[true]\n[false]\n");
    }
}

#[test]
fn a_failed_expression_names_its_step_and_skips_only_what_needs_it() {
    let body = r#"
        let t = try {
            let bad = [1, 2][5]
            let both = { (fine: range(3) | count(), lost: range(bad) | count()) }
            exec(["echo", "{1 / (both.fine - 3)}"])
            both
        }
        let first = t.failures[0]
        "{t.fine ?? -1} {t.lost ?? -1} {first.name}: {first.message}, {t.failures[1].name}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "3 -1 t/bad: index 5 is out of range for a list of 2, t/exec");
}

#[test]
fn a_step_with_a_computed_argument_still_stops_early() {
    let body = r#"let t = try { random_bytes(1_000_000GiB) | xor(len("a")) | take(2) | count() }
        "{t.ok} {t.value ?? 0}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "true 2");
}

#[test]
fn a_file_that_is_cut_short_is_left_out_and_those_before_it_are_saved() {
    let folder = Folder::new();
    folder.write("tree/a", "whole");
    folder.input("tree/b", 3 << 20);
    ["outside/b", "inside/b", "printed/b"].iter().for_each(|path| folder.write(path, "old"));
    let body = r#"
        let cut = read_files("tree/*") | tar() | take(2MiB)
        let unpacked = try { cut | untar() on engine() }
        unpacked.value | write_files("outside")
        let saved = try { cut | untar() | write_files("inside") }
        let made = try { concat(bytes("whole") | file("a"), sh('''echo half; exit 1''') | file("b")) }
        made.value | write_files("printed")
        if unpacked.ok || made.ok {}
        "{saved.ok} {saved.value ?? -1}" | bytes() | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "false -1");
    for output in ["outside", "inside", "printed"] {
        assert_eq!(["a", "b"].map(|name| folder.text(&format!("{output}/{name}"))), ["whole", "old"], "{output}");
    }
}

#[test]
fn a_try_that_takes_in_a_failure_is_never_ok() {
    let body = r#"
        let t = try {
            let failed = sh('''echo 1; exit 1''')
            (
                named: try { "{failed.status}" }.ok,
                passed: try { failed.stdout | lines() }.ok,
                counted: try { range(2) | each(n => { sh('''true'''); failed.stdout | count() }) }.ok,
            )
        }
        "{[t.named, t.passed, t.counted] == [none, none, none]}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "true");
}
