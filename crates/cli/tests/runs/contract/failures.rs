//! `try`, `fail`, keeping going, `finally` and the run's timeout.

use crate::support::processes::Signal;
use crate::support::*;

#[test]
fn try_gives_a_failure_as_a_value() {
    let body = r#"
        let bad = try { sh('''echo partial; exit 3''') on engine() }
        let good = try { sh('''echo whole''') | text() } on engine()
        let lost = try { exec(["no-such-program"]) | gzip(1) | count() }
        let own = try { if good.ok { fail("mine") } else { range(2) } }
        let first = bad.failures[0]
        let line = "{bad.ok} {bad.status ?? -1} {first.name} {first.exit_code ?? 0} {good.ok} {good.value ?? ""}"
        let more = "{lost.value ?? -1} {lost.failures[0].exit_code ?? -1} {own.failures[0].name} {own.failures[0].message}"
        concat(bad.stdout, line | bytes(), more | bytes()) | stdout()"#;
    assert_eq!(printed(body), "partial\nfalse -1 bad/sh 3 true whole\n-1 -1 own/fail mine");
}

#[test]
fn an_expression_fails_although_nothing_reads_it() {
    let word = r#"let word = exec(["printf", "six"]) | text()"#;
    let statements = [
        r#"to_int("six")"#,
        "to_int(word)",
        "word | to_int()",
        "{ to_int(word) } on engine()",
        r#"if word != "" { to_int(word) }"#,
        r#"word != "" && unwrap(some(to_int(word) > 0))"#,
        "items([word]) | each(item => to_int(item))",
        "(read: range(3), unread: to_int(word)) | count()",
        r#"(read: range(3), unread: to_int("six")).read | count()"#,
    ];
    for statement in statements {
        Folder::new().start_body(&format!("{word}\n{statement}"), "").ends("failed").assert_says("six");
    }
    let tries = statements.map(|statement| format!("(try {{ {statement}; 1 }}).ok")).join(" || ");
    let untaken = r#"if word == "" { to_int(word) }; word == "" && unwrap(some(to_int(word) > 0))"#;
    let body = format!("{word}\n{untaken}\nto_string({tries}) | bytes() | stdout()");
    assert_eq!(printed(&body), "false");
}

#[test]
fn a_try_catches_only_what_fails_inside_it() {
    let body = r#"
        let outer = try {
            let source = sh('''exit 1''')
            let inner = try { source | exec(["cat"]) }
            let other = try { sh('''exit 2''') }
            (inner: inner.ok, other: other.ok)
        }
        "{outer.inner == none} {outer.other ?? true} {len(outer.failures)}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "true false 1");
}

#[test]
fn a_failed_test_keeps_its_reports_and_a_skipped_write_leaves_no_file() {
    let folder = Folder::new();
    let body = r#"
        let tests = try {
            let run = sh('''tally test; echo red > report.xml; exit 1''', keep: ["*.xml"], retries: 1) on engine()
            run | write("cut")
            run
        }
        tests.files | write_files("reports")
        tests.stdout | write("log")
        let deploy = if tests.ok { sh('''tally deploy''', once: true) }
        let passed = if tests.ok { tests.stdout } else { fail("the tests are red") }
        passed | exec(["cat"], beside: [deploy]) on engine() | write("skipped")"#;
    let ended = folder.start_body(body, "").ends("failed");
    ended.assert_says("the tests are red");
    folder.resume(&ended.state, "").ends("failed").assert_says("the tests are red");
    assert_eq!((folder.text("reports/report.xml"), folder.text("log")), ("red\n".into(), "2\n".into()));
    assert_eq!(
        (folder.tally("test"), folder.tally("deploy"), folder.has("cut") || folder.has("skipped")),
        (2, 0, false)
    );
}

#[test]
fn a_command_that_times_out_gets_its_grace_and_keeps_its_files() {
    let folder = Folder::new();
    let body = r#"
        let slow = try { sh('''trap 'sleep 6; echo late > dump; exit 1' TERM; hold never & wait''', keep: ["dump"], timeout: 2s) }
        slow.files | write_files("out")
        slow.failures[0].message | bytes() | stdout()"#;
    assert_eq!(folder.start_body(body, "--grace 1m").succeeds().text(), "the command reached its timeout");
    assert_eq!(folder.text("out/dump"), "late\n");
}

#[test]
fn each_keeps_going_and_resume_runs_only_the_failed_items_on_the_saved_build() {
    let folder = Folder::new();
    let body = r#"
        let build = sh('''tally build''')
        build | write("build")
        range(5) | each(n => {
            build | sh('''cat; [ "$(tally "test$N")" -gt $((N % 2)) ]''', env: { N: n }) on engine() | write("out/{n}")
        }, width: 2, keep_going: true)"#;
    let ended = folder.start_body(body, "").ends("failed");
    ended.assert_says("2 steps failed").assert_says("each[1]/sh").assert_says("each[3]/sh");
    assert!(folder.has("build") && !folder.has("out/1") && !folder.has("out/3"));
    assert!(["out/0", "out/2", "out/4"].iter().all(|path| ended.events.is_complete(path)));
    folder.resume(&ended.state, "").succeeds();
    assert_eq!(
        ["build", "test0", "test1", "test2", "test3", "test4"].map(|name| folder.tally(name)),
        [1, 1, 2, 1, 2, 1]
    );
    assert_eq!(folder.text("out/3"), "1\n");
}

#[test]
fn the_list_of_failures_is_bounded() {
    let body = r#"range(130) | each(n => fail("item {n}"), keep_going: true) | count()"#;
    let folder = Folder::new();
    let ended = folder.start_body(body, "").ends("failed");
    ended.assert_says("130 steps failed").assert_says("item 99\n  and 30 more");
}

#[test]
fn keep_going_finishes_what_does_not_depend_on_the_failure() {
    let body = r#"
        let bad = sh('''echo some; release slow; [ "$(tally bad)" -gt 1 ]''') on engine()
        bad | exec(["cat"]) | write("dependent")
        sh('''hold slow; sleep 1; echo done''') on engine() | write("independent")"#;
    let folder = Folder::new();
    let ended = folder.start_body(body, "--keep-going").ends("failed");
    assert_eq!((&ended.outcome["subgraph"], &ended.outcome["exit_code"]), (&"bad/sh".into(), &1.into()));
    assert!(folder.text("independent") == "done\n" && !folder.has("dependent"));
    let refusal = folder.offshoot(&format!("resume {} --keep-going=false", ended.state));
    assert_eq!(refusal.status.code(), Some(2));
    folder.resume(&ended.state, "").succeeds();
    assert_eq!((folder.text("dependent"), folder.tally("slow")), ("some\n".into(), 1));
}

const CLEANING: &str = r#"
treatment main(work: String, tidy: String = "true") {
    sh('''$WORK go''', env: { WORK: work }) on engine()
}

treatment finally(status: String, tidy: String) {
    sh('''$TIDY tidy ; echo "$STATUS" > "$LC_TEST_FOLDER/tidied"''', env: { TIDY: tidy, STATUS: status }) on engine()
}"#;

#[test]
fn finally_runs_however_the_run_ends() {
    for (words, status) in
        [("work=true", "succeeded"), ("work=false", "failed"), ("work=hold --timeout 1s", "over_limit")]
    {
        let folder = Folder::new();
        folder.start(CLEANING, words).ends(status);
        assert_eq!(folder.text("tidied").trim(), status);
    }
    let folder = Folder::new();
    let mut run = folder.start(CLEANING, "work=hold");
    run.until_held("go", 1);
    folder.signal(run.pid(), Signal::INT);
    let state = run.ends("cancelled").state;
    assert_eq!(folder.text("tidied"), "cancelled\n");
    folder.release("go");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("tidied"), "succeeded\n");
}

#[test]
fn finally_runs_when_the_terminal_closes_or_a_signal_comes_twice() {
    // Under `nohup`, runs would inherit an ignored SIGHUP. They inherit no handler.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let _handler =
        runtime.block_on(async { tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup()) }).unwrap();
    for signals in [&[Signal::HUP][..], &[Signal::TERM, Signal::TERM], &[Signal::INT, Signal::HUP]] {
        let folder = Folder::new();
        let mut run = folder.start(CLEANING, "work=hold tidy=hold");
        run.until_held("go", 1);
        for &signal in signals {
            folder.signal(run.pid(), signal);
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        run.until_held("tidy", 1);
        folder.release("tidy");
        run.ends("cancelled");
        assert_eq!(folder.text("tidied"), "cancelled\n");
    }
}

#[test]
fn a_run_under_nohup_outlives_its_terminal() {
    let folder = Folder::new();
    folder.write("p.flow", CLEANING);
    let mut command = folder.command("nohup");
    let mut root = command.arg(crate::places::binary()).args(["run", "-q", "p.flow", "work=hold"]).spawn().unwrap();
    wait_until("the command started", || folder.tally("go") == 1);
    folder.signal(root.id(), Signal::HUP);
    folder.release("go");
    assert!(root.wait().unwrap().success());
}

#[test]
fn finally_is_bounded_and_its_failure_is_reported() {
    let folder = Folder::new();
    let writing = r#"treatment main() {}
        treatment finally() { range(1) | each(n => "x" | bytes() | write("out")) }"#;
    folder.start(writing, "").ends("invalid").assert_says("`finally` can't write outputs");
    folder.start(CLEANING, "work=true tidy=false").ends("failed").assert_says("finally/sh");
    let ended = folder.start(CLEANING, "work=false tidy=hold --finally-timeout 1s").ends("failed");
    ended.assert_says("status 1").assert_says("--finally-timeout");

    let folder = Folder::new();
    let mut run = folder.start(CLEANING, "work=hold tidy=hold");
    for step in ["go", "tidy"] {
        run.until_held(step, 1);
        // Any sooner, the second would count as an echo of the first.
        std::thread::sleep(std::time::Duration::from_millis(1100));
        folder.signal(run.pid(), Signal::INT);
    }
    run.ends("cancelled").assert_says("`finally` did not finish");
}
