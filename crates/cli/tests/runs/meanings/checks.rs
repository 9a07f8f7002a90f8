//! A check that a program makes either counts, or the program is refused.

use super::{made_by, shell};
use crate::support::*;

/// What `offshoot check` says of a program, which is nothing if it is accepted.
pub fn refusal(text: &str) -> String {
    let folder = Folder::new();
    folder.write("main.flow", text);
    let output = folder.offshoot("check main.flow");
    if output.status.success() { String::new() } else { String::from_utf8(output.stderr).unwrap() }
}

#[track_caller]
pub fn assert_refuses(before: &str, refused: &[&str], words: &str, accepted: &[&str]) {
    let of = |rest: &str| refusal(&format!("treatment main(flag: Bool, text: String) {{\n{before}\n{rest}\n}}"));
    refused.iter().for_each(|rest| assert!(of(rest).contains(words), "{rest}: {}", of(rest)));
    accepted.iter().for_each(|rest| assert_eq!(of(rest), "", "{rest}"));
}

#[test]
fn a_statement_in_the_chosen_branch_of_an_if_over_values_is_computed() {
    for choice in [
        r#"if yes { unwrap(ports["a"]); "x" } else { "y" }"#,
        r#"if !yes { "y" } else { let n = unwrap(ports["a"]); if yes { "x" } else { "{n}" } }"#,
        r#"yes && { unwrap(ports["a"]); true }"#,
    ] {
        let start = |value: &str, words| {
            let body = format!("let value = {value}\n\"{{value}}\" | bytes() | stdout()");
            let text = format!("treatment main(yes: Bool, ports: Map<String, Int> = [:]) {{\n{body}\n}}");
            Folder::new().start(&text, words).exits()
        };
        assert_eq!(start(choice, "yes=true").assert_says("`unwrap`").status, "failed");
        assert_eq!([start(choice, "yes=false").status, start(choice, "yes=true ports=a=1").status], ["succeeded"; 2]);
        assert_eq!(start(&format!("try {{ {choice} }}.ok"), "yes=true").text(), "false");
    }
}

#[test]
fn a_comparison_whose_value_is_dropped_is_refused() {
    let refused = [
        "digest == text",
        "(digest != text)",
        "if flag { len(text) > 0 }",
        "flag && digest == text",
        "!flag",
        "digest | contains(text)",
    ];
    let accepted = [r#"digest == text || fail("no")"#, r#"unwrap(["a": true][text])"#, "let same = digest == text"];
    assert_refuses(r#"let digest = read("a") | sha256()"#, &refused, "never used", &accepted);
}

#[test]
fn a_bool_is_no_gate_for_what_cannot_be_undone() {
    let refused = [
        r#"text | bytes() | write("a", after: [tests.ok])"#,
        r#"text | bytes() | append("a", after: tests)"#,
        r#"exec(["deploy"], after: [tests.ok])"#,
        r#"exec(["deploy"], after: [tests.ok], once: true)"#,
        r#"exec(["deploy"], after: [tests.ok], live: true)"#,
        r#"text | bytes() | write("a", after: [range(2) | each(n => n < 2) | collect()])"#,
        r#"let gates = [tests.ok]; text | bytes() | write("a", after: gates)"#,
        r#"text | bytes() | write("a", after: [try { exec(["test"]).status == 0 }.value])"#,
        r#"let half = flag && (tests.ok || fail("no")); text | bytes() | write("a", after: [half])"#,
    ];
    let accepted = [
        r#"exec(["tell"], once: true, after: [tests.failures])"#,
        r#"let all = range(2) | each(n => n < 2 || fail("no")); text | bytes() | write("a", after: [all | collect()])"#,
        r#"let passed = tests.ok || fail("no"); text | bytes() | write("a", after: [passed])"#,
        r#"exec(["deploy"], once: true, after: [(flag || fail("no")) && if tests.ok { true } else { fail("no") }])"#,
    ];
    assert_refuses(r#"let tests = try { exec(["test"]) }"#, &refused, "`if tests.ok", &accepted);
}

#[test]
fn what_a_try_gives_is_not_saved_while_nothing_asks_how_it_went() {
    let refused = [
        r#"dump | gzip() | write("a")"#,
        r#"dump | text() | trim() | bytes() | write("a")"#,
        r#"let all = dump | lines() | collect(); if flag { items(all) | unlines() | write("a") }"#,
        r#"dump | exec(["deploy"], once: true)"#,
        r#"dump | lines() | each(line => line | bytes() | write("a")) | count()"#,
        r#"let t = try { { (data: exec(["a"]).stdout, name: exec(["b"]) | text()) } on engine() }; t.data | write(t.name ?? "a")"#,
        r#"dump | write("a", after: [dump.status])"#,
        r#"let unused = dump.ok; if flag { dump.files | write_files("a") }"#,
        r#"range(2) | each(n => try { exec(["dump"]) on engine() }) | exec(["cat"]) | write("a")"#,
    ];
    let accepted = [
        r#"if dump.ok { dump | write("a") }"#,
        r#"dump | write("a"); dump.ok || fail("no")"#,
        r#"dump | write("a"); dump.failures | to_json() | stdout()"#,
        r#"let all = range(2) | each(n => try { exec(["dump"]) }); all | write("a"); all.ok | to_json() | stdout()"#,
        r#"dump | exec(["cat"])"#,
        r#"if is_some(dump.status) { dump | write("a") }"#,
        r#"let t = try { exec(["a"]) on engine() }; if is_some(t.status) { t | write("a") }"#,
        r#"dump | write("a", after: [unwrap(dump.status)])"#,
        r#"text | bytes() | write("a", after: [dump | exec(["cat"])])"#,
        r#"(if (dump | text()) == "yes" { bytes("a") } else { bytes("b") }) | write("a")"#,
    ];
    assert_refuses(r#"let dump = try { exec(["dump"], keep: ["a"]) }"#, &refused, "`ok`", &accepted);
}

#[test]
fn an_option_of_an_option_has_no_json() {
    let refused = ["limits[text] | to_json()", r#"read("a") | parse_json<{ a: List<Option<Option<Int>>> }>()"#];
    let accepted = ["limits | to_json()", "(unwrap(limits[text])) | to_json()"];
    assert_refuses(r#"let limits = ["a": some(1)]"#, &refused, "one `null`", &accepted);
}

#[test]
fn finally_holds_nothing_that_must_run_only_once() {
    for option in ["once", "live"] {
        let text = format!("treatment main() {{}}\ntreatment finally() {{ exec([\"refund\"], {option}: true) }}");
        assert!(refusal(&text).contains("`finally` can't hold"));
    }
}

#[test]
fn two_files_behind_one_name_are_not_taken_for_one() {
    let folder = made_by(
        r#"mkdir -p project vendor/ci; ln -s ../vendor/ci project/ci
           for d in project vendor; do echo "treatment target() -> String { \"$d\" }" > $d/common.flow; done
           echo 'use "../common.flow"' > vendor/ci/steps.flow
           printf 'use "common.flow"\nuse "ci/steps.flow"\ntreatment main() {}' > project/main.flow"#,
    );
    assert!(String::from_utf8(folder.offshoot("check project/main.flow").stderr).unwrap().contains("follows a link"));
    shell(&folder, "cp project/common.flow vendor");
    folder.ask("check project/main.flow");
}

#[test]
fn try_catches_a_hard_link_that_tar_cannot_pack() {
    let folder = made_by("echo x > a; ln a b; tar cf in.tar a b");
    let body = r#"let packed = try { read("in.tar") | untar() | filter(f => f.path != "a") | tar() | count() }
        packed.failures[0].message | bytes() | stdout()"#;
    assert!(folder.start_body(body, "").succeeds().text().contains("`b` can't be packed"));
}

#[test]
fn what_stands_in_after_is_computed_first() {
    let folder = Folder::new();
    let body =
        r#"let dump = try { exec(["false"]) }; if dump.ok {}; dump | write("out", after: [unwrap(dump.status)])"#;
    folder.start_body(body, "").ends("failed").assert_says("`unwrap`");
    assert!(!folder.has("out"));
}

#[test]
fn a_search_that_cannot_fail_may_be_bound_inside_a_try_or_another_search() {
    let bound = r#"let all = range(2) | each(n => bytes("x{n}"), stop_early: true); all"#;
    assert_eq!(printed(&format!("let it = try {{ {bound} }}; if it.ok {{ it.value | stdout() }}")), "x0x1");
    assert_eq!(printed(&format!("range(2) | each(m => {{ {bound} }}, stop_early: true) | stdout()")), "x0x1x0x1");
}

#[test]
fn the_verdict_of_a_treatment_that_does_nothing_else_is_not_dropped() {
    let of = |body: &str| {
        refusal(&format!(
            "treatment fits(data: Stream<Byte>) -> Block<Bool> {{ {body} }}\ntreatment main() {{ read(\"a\") | fits() }}"
        ))
    };
    assert!(of(r#"data | sha256() == "0""#).contains("never used"));
    assert_eq!(
        [r#"data | sha256() == "0" || fail("no")"#, r#"exec(["cmp", "b"], stdin: data).status == 0"#].map(of),
        [""; 2]
    );
}

#[test]
fn a_statement_in_a_lambda_is_computed_unless_its_branch_is_not_taken() {
    let start = |lambda: &str| {
        Folder::new().start_body(&format!("range(2) | map(n => {lambda}) | to_json() | stdout()"), "").exits()
    };
    for lambda in [
        "{ unwrap(at([1], n)); n }",
        "{ let spare = unwrap(at([1], n)); n }",
        "if n > 0 { unwrap(at([1], n)); n } else { n }",
    ] {
        assert_eq!(start(lambda).assert_says("`unwrap`").status, "failed");
    }
    for lambda in [
        "{ let spare = unwrap(at([1], n)); if n < 1 { spare - 1 } else { n } }",
        "if n < 1 { unwrap(at([1], n)); n } else { n }",
    ] {
        assert_eq!(start(lambda).text(), "0\n1\n");
    }
}

#[test]
fn a_check_is_a_gate_wherever_it_is_moved() {
    let treatments = r#"
        treatment verify(n: Int) -> Block<Bool> { n > 0 || fail("no") }
        treatment again(n: Int) -> Block<Bool> { if n > 9 { again(n - 1) } else { verify(n) } }
        treatment ask(n: Int) -> Block<Bool> { if n > 9 { ask(n - 1) } else { n > 0 } }
        treatment both(n: Int) -> (sure: Block<Bool>, maybe: Block<Bool>) { (sure: verify(n), maybe: ask(n)) }
        treatment save<T>(gate: Block<Bool>, other: T) { bytes("a") | write("a", after: [gate]) }"#;
    let of = |body: &str| refusal(&format!("{treatments}\ntreatment main(flag: Bool, n: Int) {{ {body} }}"));
    let handed_off = r#"{ exec(["a"]).status == 0 || fail("no") } on engine()"#;
    for gate in ["verify(n)", "verify(n) on engine()", "again(n)", "both(n).sure", handed_off] {
        assert_eq!(of(&format!(r#"let g = {gate}; bytes("b") | write("b", after: [g]); save(g, 1)"#)), "", "{gate}");
    }
    for gate in
        ["flag", "ask(n)", "both(n).maybe", "{ ask(n) } on engine()", "verify(n) && flag", "try { verify(n) }.ok"]
    {
        for usage in [r#"bytes("b") | write("b", after: [g])"#, "save(verify(n), 1); save(g, 2)"] {
            assert!(of(&format!("let g = {gate}; {usage}")).contains("would go ahead on `false`"), "{gate}: {usage}");
        }
    }
}

#[test]
fn a_status_that_is_read_tells_of_a_try_with_steps_or_in_an_each() {
    let refused = [
        r#"let t = try { steps((a: ["a"], b: ["b"])) }; t | write("a", after: [t.status])"#,
        r#"all | write("a", after: [all.status | collect()])"#,
        r#"all | write("a"); (all.status | count()) == 3 || fail("no")"#,
        r#"let t = try { let c = exec(["a"]); (data: c | gunzip(), status: c.status) }; if is_some(t.status) { t.data | write("a") }"#,
    ];
    let accepted = [
        r#"let t = try { steps((a: ["a"], b: ["b"])) on engine() }; t | write("a"); is_some(t.status) || fail("no")"#,
        r#"all | write("a"); (all.status | filter(it => is_none(it)) | count()) == 0 || fail("no")"#,
        r#"all | write("a"); all.status | to_json() | stdout()"#,
        r#"all | write("a"); all.status | each(it => is_some(it) || fail("no"))"#,
        r#"let t = try { let c = exec(["a"]); (log: c | file("l"), status: c.status) }; t.log | write_files("a"); unwrap(t.status)"#,
    ];
    assert_refuses(r#"let all = range(3) | each(n => try { exec(["test"]) })"#, &refused, "`ok`", &accepted);
}

#[test]
fn a_status_tells_of_a_stream_only_through_steps_that_cannot_fail() {
    let through = |step| {
        let tried = format!(r#"let t = try {{ let c = exec(["a"]); (data: c | {step}, status: c.status) }}"#);
        refusal(&format!(r#"treatment main(n: Int) {{ {tried}; if is_some(t.status) {{ t.data | write("a") }} }}"#))
    };
    for step in ["gzip(level: n)", "gzip(level: 19)", "take(-1)", r#"lines() | map(it => "{1 / n}") | unlines()"#] {
        assert!(through(step).contains("`ok`"), "{step}: {}", through(step));
    }
    for step in ["gzip()", "zstd(level: 9) | take(5)", r#"lines() | filter(it => it != "") | unlines()"#] {
        assert_eq!(through(step), "", "{step}");
    }
}

#[test]
fn a_step_that_could_fail_on_what_an_endless_input_may_have_taken_back_is_refused() {
    let with = |source: &str, outside: &str| {
        format!("let t = try {{ {source} | to_json() | exec([\"cat\"]) }}\nif t.ok {{}}\n{outside} | stdout()")
    };
    let (endless, parsed) = ("stdin() | parse_json<Int>()", "t.stdout | parse_json<Int>() | to_json()");
    let refused = [
        with(endless, parsed),
        with(r#"sh("tail -F log", live: true) | lines() | map(line => len(line))"#, parsed),
        with(endless, "let late = t.stdout | lines() | each(line => to_int(line)) on engine()\nlate | to_json()"),
        with(endless, r#"t.stdout | sh("grep x")"#),
        with(endless, "to_int(t.stdout | take(1) | text()) | to_json()"),
    ];
    let accepted = [
        with(endless, "t.stdout | lines() | map(line => len(line)) | to_json()"),
        with(endless, "t.stdout | lines() | map(line => len(line) % 2) | to_json()"),
        with(endless, "to_int(t.stdout | text()) | to_json()"),
        with(endless, &format!("let second = try {{ {parsed} }}\nif second.ok {{}}\nsecond.value")),
        with(endless, &format!("(if t.ok {{ {parsed} }} else {{ bytes(\"\") }})")),
        with("stdin() | lines() | map(line => len(line))", parsed),
        with("read(text) | parse_json<Int>()", parsed),
        format!("let numbers = {endless}\n{}", with("numbers", parsed)),
    ];
    let words = "timing would decide which failure counts";
    assert_refuses("", &refused.each_ref().map(String::as_str), words, &accepted.each_ref().map(String::as_str));
}
