//! Whether a run succeeds, and what has run when it does, doesn't depend on who reads a result or how soon.

use crate::support::*;

/// Each way of running a body ends with this status, in a folder of its own.
fn ended(body: &str, status: &str) -> [(Folder, Ended); 3] {
    ["--single", "", "--delay 0..0.2"].map(|options| {
        let folder = Folder::new();
        let ended = folder.start_body(body, options).ends(status);
        (folder, ended)
    })
}

#[test]
fn an_each_with_effects_runs_every_item_however_little_is_read() {
    for reader in ["if false { sh('''true''', after: [results | count()]) }", "results | take(0)", "results | first()"]
    {
        let each = "let results = range(6) | each(n => exec([\"tally\", \"item\"]).status on engine(), width: 2)";
        for (folder, _) in ended(&format!("{each}\n{reader}"), "succeeded") {
            assert_eq!(folder.tally("item"), 6, "{reader}");
        }
    }
}

#[test]
fn every_failure_in_it_counts() {
    for (item, says) in [
        (r#"exec(["test", "{n}", "-lt", "5"]).status"#, "each[5]/exec"),
        (r#"if n < 5 { n } else { fail("the last") }"#, "the last"),
        (r#"exec(["echo", if n < 5 { "1" } else { "x" }]) | lines() | map(line => to_int(line))"#, "each[5]/map"),
    ] {
        for (_, ended) in ended(&format!("range(6) | each(n => {item}) on engine() | first()"), "failed") {
            ended.assert_says(says);
        }
    }
}

#[test]
fn an_unchecked_command_in_it_is_still_stopped() {
    let body = r#"range(3) | each(n => exec(["yes"], check: false) on engine(), width: 2, stop_early: true) | take(4) | stdout()"#;
    assert_eq!(printed(body), "y\ny\n");
}

#[test]
fn a_failure_in_a_stream_counts_only_if_a_reader_comes_to_it() {
    for step in [
        "map(n => 6 / (3 - n))",
        "each(n => 6 / (3 - n), width: 8)",
        "each(n => { let share = 6 / (3 - n); share } on engine(), width: 4)",
        "each(n => items([n]) | map(n => 6 / (3 - n)) on engine(), width: 4)",
    ] {
        let body = |count| {
            format!("range(9) | {step} on engine() | skip(0) on engine() | take({count}) | to_json() | stdout()")
        };
        ended(&body(3), "succeeded").iter().for_each(|(_, ended)| assert_eq!(ended.text(), "2\n3\n6\n"));
        ended(&body(4), "failed").iter().for_each(|(_, ended)| _ = ended.assert_says("6 / 0"));
    }
}

#[test]
fn a_block_that_could_fail_is_computed_for_an_untaken_branch() {
    let body =
        "let late = range(300_000) | map(n => 1 / (299_999 - n)) on engine() | count()\nif false { late | range() }";
    ended(body, "failed").iter().for_each(|(_, ended)| _ = ended.assert_says("1 / 0"));
}

/// Item 2 is a hit, item 3 fails, and the later ones would take very long.
const SEARCH: &str = r#"range(1_000_000_000) | each(n => {
    sh('''case $N in 2) sleep 0.3; echo hit;; 3) exit 7;; ?) [ $N -lt 2 ] || sleep 600;; esac''', env: { N: n }) on engine()
}, width: 6, stop_early: true) | lines()"#;

#[test]
fn a_search_stops_with_its_reader_and_only_a_needed_item_can_fail_it() {
    for (folder, ended) in ended(&format!("{SEARCH} | first() on engine() | bytes() | stdout()"), "succeeded") {
        assert_eq!(ended.text(), "hit");
        folder.assert_no_process_is_left();
    }
    for reader in ["take(2) on engine()", "unlines() | exec([\"head\", \"-1\"])"] {
        for (_, ended) in ended(&format!("{SEARCH} | {reader}"), "failed") {
            ended.assert_says("each[3]/sh").assert_says("status 7");
        }
    }
}

#[test]
fn a_try_hears_only_of_the_needed_failure_of_a_search() {
    for (count, expected) in [(1, "true 0"), (2, "false 1")] {
        let body = format!(
            r#"let t = try {{ {SEARCH} | take({count}) }}
            if len(t.failures) < 9 {{ concat(t.value | unlines(), "{{t.ok}} {{len(t.failures)}}" | bytes()) | stdout() }}"#
        );
        assert_eq!(printed(&body), format!("hit\n{expected}"));
    }
}

#[test]
fn a_search_ends_although_its_reader_is_skipped() {
    let body = r#"
        let t = try {
            let late = sh('''sleep 0.3; exit 1''').status
            range(3) | each(n => sh('''exit 2''').status, stop_early: true) | to_json() | exec(["cat"], env: { N: late })
        }
        "{len(t.failures)}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "2");
}

#[test]
fn resume_tries_the_needed_item_of_a_search_again() {
    for options in ["", "--keep-going"] {
        let folder = Folder::new();
        let body = format!(
            r#"range(9) | each(n => exec(["cat", "{}/{{n}}"]), width: 3, stop_early: true) | take(2) | write("found")"#,
            folder.root().display()
        );
        folder.write("0", "a");
        let ended = folder.start_body(&body, options).ends("failed");
        ended.assert_says("each[1]/exec");
        folder.write("1", "b");
        folder.resume(&ended.state, "").succeeds();
        assert_eq!(folder.text("found"), "ab");
    }
}

#[test]
fn a_command_whose_input_fails_gives_nothing() {
    for reader in ["cat", "head -1", "sleep 0.6; cat", "head -1; exit 5", "echo unread"] {
        let body = format!(
            r#"let t = try {{ sh('''seq 3; sleep 0.3; exit 3''') | xor(0) on engine() | sh('''{reader}''') on engine() }}
            let seen = t.stdout | exec(["cat"])
            concat(seen, "{{t.status ?? -1}} {{len(t.failures)}}" | bytes()) | stdout()"#
        );
        assert_eq!(printed(&body), "-1 1", "{reader}");
    }
}

#[test]
fn it_gives_nothing_although_an_unchecked_command_is_further_up() {
    let body = r#"
        let endless = exec(["yes"], check: false)
        let t = try {
            let failing = endless | sh('''head -3; sleep 0.3; exit 3''')
            failing | exec(["head", "-1"])
        }
        if t.ok {}
        concat(t.stdout | exec(["cat"]), "{t.status ?? -1}" | bytes()) | stdout()"#;
    assert_eq!(printed(body), "-1");
}

#[test]
fn a_command_in_a_try_still_stops_an_input_that_cannot_break_off() {
    let body = r#"
        let a = try { exec(["yes"], check: false) | exec(["head", "-1"]) }
        let b = try { random_bytes(1_000_000GiB * len("x")) | exec(["head", "-c", "3"]) | count() }
        if a.ok {}
        concat(a.stdout, "{b.value ?? 0}" | bytes()) | stdout()"#;
    assert_eq!(printed(body), "y\n3");
}

#[test]
fn a_search_may_hold_no_sink_or_once_command() {
    for item in ["save(n)", "sh('''true''', once: true)", "sh('''true''', live: true)"] {
        let program = format!(
            "treatment save(n: Int) {{ bytes(\"\") | write(\"{{n}}\") }}
            treatment main() {{ range(3) | each(n => {item}, stop_early: true) }}"
        );
        let folder = Folder::new();
        folder.write("p.flow", program);
        let said = folder.offshoot("check p.flow");
        assert!(String::from_utf8_lossy(&said.stderr).contains("can't hold a sink, or a `once` or `live` command"));
    }
}

#[test]
fn a_sink_with_after_shows_nothing_until_its_blocks_arrive() {
    let folder = Folder::new();
    let body = r#"
        let tests = sh('''hold tests''')
        let parts = range(3) | each(n => exec(["echo", "{n}"]) on engine())
        parts | write("whole", after: [tests])
        parts | append("growing", replace: true, after: [tests]) on engine()
        range(3) | each(n => "{n}" | bytes() | file("{n}")) | write_files("tree", after: [tests.status])
        parts | write("free")"#;
    folder.write("growing", "old");
    let mut run = folder.start_body(body, "");
    run.until_held("tests", 1);
    run.until("the data to be staged", |events| events.received("whole") == 6 && events.received("growing") == 6);
    keep_up_for(0.5);
    assert!(!folder.has("whole") && folder.text("growing") == "old" && !folder.has("tree/0"));
    folder.release("tests");
    run.succeeds();
    assert_eq!(["whole", "growing", "tree/2"].map(|path| folder.text(path)), ["0\n1\n2\n", "0\n1\n2\n", "2"]);
}

#[test]
fn a_sink_whose_after_fails_keeps_the_old_output() {
    let sinks = r#"
        let tests = sh('''sleep 0.3; exit 1''')
        bytes("new") | write("whole", after: [tests])
        bytes("new") | append("growing", after: [tests])
        bytes("new") | file("a") | write_files("tree", after: [tests])"#;
    for (body, options, status) in [
        (sinks.into(), "", "failed"),
        (sinks.into(), "--keep-going", "failed"),
        (format!("try {{{sinks}}}"), "", "succeeded"),
    ] {
        let folder = Folder::new();
        ["whole", "growing", "tree/a"].iter().for_each(|path| folder.write(path, "old"));
        folder.start_body(&body, options).ends(status);
        assert_eq!(["whole", "growing", "tree/a"].map(|path| folder.text(path)), ["old"; 3], "{options} {status}");
    }
}

#[test]
fn a_try_is_skipped_by_a_failure_from_outside_even_if_nothing_comes_of_it() {
    let insides = [
        "let unused = failing.status",
        "let unused = (a: failing.status, b: 1).b",
        "let unused = failing.stdout | skip(0)",
        "failing.stdout | skip(0)",
        "let unused = failing.stdout | lines() | each(line => line)",
        "let inner = try { failing.stdout }",
        "let inner = try { let unused = failing.status }",
    ];
    for inside in insides {
        let body = format!(
            r#"let outer = try {{
                let failing = sh('''echo a; sleep 0.1; exit 1''')
                let inner = try {{ {inside}; 1 }}
                inner.ok
            }}
            "{{outer.value == none}} {{len(outer.failures)}}" | bytes() | stdout()"#
        );
        assert_eq!(printed(&body), "true 1", "{inside}");
    }
}

#[test]
fn an_unread_stream_that_stops_before_a_failure_from_outside_skips_no_try() {
    let body = r#"
        let outer = try {
            let failing = sh('''echo a; exit 1''')
            let inner = try { let unused = failing.stdout | take(1); 1 }
            inner.ok
        }
        "{outer.value ?? false}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "true");
}

#[test]
fn a_joined_stream_ends_in_its_first_failure_although_one_from_outside_follows() {
    let body = r#"
        let outer = try {
            let numbers = sh('''echo 1; echo 0; exit 1''') | parse_json<Int>()
            let inner = try { numbers | each(n => 6 / n) }
            let shown = inner.value | collect()
            (shown: shown, verdict: inner.ok)
        }
        "{outer.shown ?? []} {outer.verdict == none}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "[6] true");
}

const NUMBERS: &str = r#"lines() | map(line => "{to_int(line)}") | unlines()"#;

#[test]
fn a_failure_past_what_a_command_reads_counts_however_late_it_comes() {
    for pipeline in [
        format!("{NUMBERS} | sh('''head -1''')"),
        format!("{NUMBERS} on engine() | sh('''head -1''', retries: 1) on engine()"),
        format!("{NUMBERS} | sh('''cat''', check: false) | take(2)"),
        "lines() | each(line => to_int(line)) | to_json() | sh('''head -1''')".into(),
    ] {
        for (rest, status) in [("2\n", "succeeded"), ("bad\n", "failed")] {
            let folder = Folder::new();
            let mut run = folder.start_body(&format!("stdin() | {pipeline} | write(\"out\")"), "");
            run.feed(b"1\n");
            assert!(run.part_waiting_for("rest_of_input")["reason"].as_str().unwrap().contains("`take`"));
            let logs = format!("logs {}", run.state);
            run.until("the log advised `take`", |_| folder.ask(&logs).contains("put `take` before the command"));
            run.feed(rest.as_bytes());
            run.ends(status);
        }
    }
}

#[test]
fn a_command_still_stops_an_endless_input_that_cannot_fail() {
    let unchecked = r#"{ range(3) | map(n => n % 2) | to_json() | sh("cat >&2; seq 0 inf", check: false) }"#;
    for input in [
        "range(1_000_000_000_000) | to_json()",
        "range(1_000_000_000_000) | each(n => \"{n}\") | unlines()",
        "range(1_000_000_000_000) | map(n => n * 1) | take(5) | to_json()",
        "range(1_000_000_000_000) | map(n => n % 2) | to_json()",
        "range(1_000_000_000_000) | filter(n => n / (60 * 60) > -1) | each(n => n % 10) | to_json()",
        r#"range(1_000_000_000_000) | map(n => "{n}") | map(n => n + "" + slice(n, 0, 0)) | unlines()"#,
        &format!("{unchecked} on engine()"),
    ] {
        assert_eq!(printed(&format!("let input = {input}\ninput | sh(\"head -2\") | stdout()")), "0\n1\n", "{input}");
    }
}

#[test]
fn arithmetic_that_fails_far_past_what_a_command_reads_counts() {
    let least = "(if n < 2_000_000 { 0 } else { -9223372036854775807 - 1 })";
    for sum in ["1 % (2_000_000 - n)", "if n < 2_000_000 { n } else { n / (1 - 1) }", &format!("{least} / -1")] {
        let body = format!("range(2_000_001) | map(n => {sum}) | to_json() | sh(\"head -1\")");
        Folder::new().start_body(&body, "").ends("failed");
    }
}

#[test]
fn a_command_that_fails_does_not_wait_for_the_rest_of_its_input() {
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("stdin() | {NUMBERS} | sh('''exit 3''', retries: 1)"), "");
    let _open = run.take_input();
    run.ends("failed").assert_says("status 3");
}
