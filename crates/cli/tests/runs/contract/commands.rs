//! `exec` and `sh` as parts of a program.

use crate::support::*;

#[test]
fn a_command_gives_its_output_errors_files_and_status() {
    let body = r#"
        let script = '''#!/bin/sh
            ls -A; cat - extra; echo "$WORD" >&2; echo 2 > b.out; echo 1 > a.out; echo 3 > c.tmp; exit 3'''
        let given = script | bytes() | file("step.sh", executable: true)
        let step = "piped\n" | bytes() | exec(["./step.sh"], files: given,
            pipes: (extra: "named\n" | bytes()), env: { WORD: "$(two) words" }, keep: ["*.out"], check: [3]) on engine()
        let kept = step.files | each(it => concat("{it.path} " | bytes(), it.data))
        concat(step.stdout, step.stderr, kept, "{step.status}" | bytes()) | stdout()"#;
    assert_eq!(printed(body), "extra\nstep.sh\npiped\nnamed\n$(two) words\na.out 1\nb.out 2\n3");
}

#[test]
fn a_failure_names_the_step_and_never_looks_like_the_end_of_input() {
    for options in ["--single", ""] {
        let folder = Folder::new();
        let body = r#"
            let build = sh('''tally build; exec >&-; echo "no luck" >&2; hold go; (exit 7); tally after''') on engine()
            build | sh('''head -n 1; release go; cat; tally ended''') on engine() | write("out")"#;
        let ended = folder.start_body(body, options).ends("failed");
        assert_eq!((&ended.outcome["subgraph"], &ended.outcome["exit_code"]), (&"build/sh".into(), &7.into()));
        assert_eq!(["build", "after", "ended"].map(|name| folder.tally(name)), [1, 0, 0]);
        assert!(!folder.has("out") && ended.stderr.contains("no luck"));
    }
}

#[test]
fn an_unchecked_status_is_a_value() {
    let body = r#"
        let statuses = [sh('''exit 9''', check: false).status, (sh('''kill -ABRT $$''', check: false) on engine()).status]
        "{statuses[0]} {statuses[1]}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "9 134");
}

#[test]
fn a_sigkill_is_never_a_result() {
    let notes = tempfile::tempdir().unwrap();
    let killed_once = |name: &str| format!("mkdir {}/{name} 2>&- || exit 0; kill -9 0", notes.path().display());
    let body = format!(
        r#"let statuses = [sh('''{}''', check: false).status, (sh('''{}''', check: false) on engine()).status]
        "{{statuses[0]}} {{statuses[1]}}" | bytes() | stdout()"#,
        killed_once("near"),
        killed_once("far")
    );
    assert_eq!(printed(&body), "0 0");
}

#[test]
fn a_program_that_is_missing_is_named() {
    let body = r#"exec(["no-such-program"]) on engine()"#;
    Folder::new().start_body(body, "").ends("failed").assert_says("no-such-program");
}

#[test]
fn a_command_that_leaves_input_unread_stops_its_producer() {
    let body = r#"range(1_000_000_000_000) | to_json() on engine() | exec(["head", "-n", "2"]) on engine() | stdout()"#;
    assert_eq!(printed(body), "0\n1\n");
}

#[test]
fn a_checked_command_runs_to_its_end_after_its_readers_stop() {
    for options in ["--single", ""] {
        let body = "sh('''head -c 100000000 /dev/zero; exit 4''') on engine() | take(1) | stdout()";
        let ended = Folder::new().start_body(body, options).ends("failed");
        assert_eq!((ended.outcome["exit_code"].as_i64(), ended.text()), (Some(4), ""));
    }
}

#[test]
fn an_unchecked_command_is_killed_when_its_readers_stop_unless_its_status_is_read() {
    assert_eq!(printed(r#"exec(["yes"], check: false) on engine() | take(4) | stdout()"#), "y\ny\n");
    let body = r#"
        let step = sh('''seq 3000000; exit 5''', check: false) on engine()
        concat(step | take(2), "{step.status}" | bytes()) | stdout()"#;
    assert_eq!(printed(body), "1\n5");
}

#[test]
fn what_a_command_left_running_is_killed() {
    assert_eq!(printed("sh('''hold never >&2 & echo done''') on engine() | stdout()"), "done\n");
}

#[test]
fn a_retry_reads_its_input_again_and_only_its_output_counts() {
    let body = r#"
        let step = sh('''tally input; seq 2''') on engine()
            | sh('''n=$(tally step); echo "try $n"; cat; [ "$n" = 3 ]''', retries: 2) on engine()
        concat(step, step | lines() on engine() | take(1) | unlines()) | stdout()"#;
    assert_eq!(printed(body), "try 3\n1\n1\n2\ntry 3\n");
}

#[test]
fn retries_run_out() {
    let folder = Folder::new();
    let ended = folder.start_body("sh('''tally step; exit 6''', retries: 2) on engine()", "").ends("failed");
    assert_eq!((folder.tally("step"), ended.outcome["exit_code"].as_i64()), (3, Some(6)));
}

#[test]
fn a_timeout_leaves_out_time_blocked_on_input() {
    let body = r#"sh('''sleep 4; echo late''') | exec(["cat"], timeout: 2s) on engine() | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "").succeeds().text(), "late\n");
}

#[test]
fn after_waits_for_its_blocks() {
    let folder = Folder::new();
    let body = r#"
        let first = sh('''hold go''') on engine()
        sh('''tally second''', after: [first, range(3) | count()]) on engine() | stdout()"#;
    let mut run = folder.start_body(body, "");
    run.until_held("go", 1);
    keep_up_for(0.5);
    assert_eq!(folder.tally("second"), 0);
    folder.release("go");
    assert_eq!(run.succeeds().text(), "1\n");
}

/// Prints a line and stays. A second command says when the line has reached it.
fn early_output<'a>(folder: &'a Folder, option: &str) -> Run<'a> {
    let body = r#"
        let step = sh('''echo early; hold go''', OPTION) on engine()
        step | append("log")
        step | sh('''read -r line; tally seen''', repeatable: true) on engine()"#;
    let mut run = folder.start_body(&body.replace("OPTION", option), "");
    run.until_held("go", 1);
    run
}

#[test]
fn unrepeatable_output_flows_at_once_and_is_acknowledged_at_its_end() {
    let folder = Folder::new();
    let mut run = early_output(&folder, "repeatable: false");
    run.until_held("seen", 1);
    keep_up_for(1.0);
    assert_eq!(run.events().acknowledged("log"), 0);
    assert_eq!(std::fs::read(folder.path("log")).unwrap_or_default(), b"");
    folder.release("go");
    run.succeeds();
    assert_eq!(folder.text("log"), "early\n");
}

#[test]
fn repeatable_output_is_acknowledged_while_the_command_runs() {
    let folder = Folder::new();
    let mut run = early_output(&folder, "repeatable: true");
    run.until("the line was acknowledged", |events| events.acknowledged("log") == 6);
    assert_eq!(folder.text("log"), "early\n");
    folder.release("go");
    run.succeeds();
}

#[test]
fn a_once_command_releases_its_output_only_after_it_exits() {
    let folder = Folder::new();
    let run = early_output(&folder, "once: true");
    keep_up_for(1.0);
    assert_eq!(folder.tally("seen"), 0);
    folder.release("go");
    run.succeeds();
    assert_eq!((folder.text("log"), folder.tally("seen")), ("early\n".into(), 1));
}

#[test]
fn a_once_command_does_not_start_after_a_failed_check() {
    let folder = Folder::new();
    let body = "sh('''tally deploy''', once: true, after: [sh('''exit 1''') on engine()]) on engine()";
    folder.start_body(body, "").ends("failed");
    assert_eq!(folder.tally("deploy"), 0);
}

#[test]
fn a_caught_failure_gives_the_end_of_its_log() {
    let body = r#"let test = try { sh('''seq 1000 >&2; printf 'no\r\nsuch file\n' >&2; exit 2''') }
        test.failures[0].message | bytes() | stdout()"#;
    let folder = Folder::new();
    let ended = folder.start_body(body, "").succeeds();
    let message = ended.text();
    assert!(message.starts_with("the command ended with status 2 (its log ends: ") && message.len() <= 1000);
    assert!(message.ends_with(" 999 | 1000 | no | such file)"), "{message}");
}

#[test]
fn pipelines_in_text_that_is_evaluated_or_sourced_follow_the_same_rules() {
    let body = r#"sh('''
        cat > lib.sh <<'END'
        eval 'first() { yes "$1" | head -1; }'
        if yes | grep -q y; then echo "sourced with $1"; fi
        return 0
        END
        . ./lib.sh "it's" > said
        eval "$KIT" | cat said -
        echo 'echo $BASH_SOURCE' > named; source named
        eval 'false | cat' || echo failed
    ''', env: { KIT: "first one; yes | grep -q y && echo two" }) | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "").succeeds().text(), "sourced with it's\none\ntwo\nnamed\nfailed\n");
}

#[test]
fn a_process_substitution_that_fails_saves_nothing_even_if_the_shell_has_exited() {
    let folder = Folder::new();
    folder.write("out", "old");
    for script in
        ["sort <(exit 3)", "echo a > >(cat; sleep 0.3; exit 3)", "x='sort <(exit 3)'; eval $x", "exec sort <(exit 3)"]
    {
        let body = format!(r#"sh('''{script} ''') | write("out")"#);
        folder.start_body(&body, "").ends("failed").assert_says("status 3");
        assert_eq!(folder.text("out"), "old");
    }
    let body = "let ran = steps((a: '''cat <(exit 3)''', b: '''cat <(true)'''), check: false)
        \"{ran.status.a} {ran.status.b}\" | bytes() | write(\"out\")";
    folder.start_body(body, "").succeeds();
    assert_eq!(folder.text("out"), "3 0");
}

#[test]
fn each_retry_waits_twice_as_long_as_the_last() {
    for place in ["", "on pool(size: 2)"] {
        let folder = Folder::new();
        let script = format!("date +%s.%N >> \"{0}\"; test $(wc -l < \"{0}\") = 3", folder.path("times").display());
        folder.start_body(&format!("range(1) | each(n => sh('''{script}''', retries: 2) {place})"), "").succeeds();
        let times: Vec<f64> = folder.text("times").lines().map(|time| time.parse().unwrap()).collect();
        assert!(times[1] - times[0] >= 0.49 && times[2] - times[1] >= 0.99, "{times:?}");
    }
}
