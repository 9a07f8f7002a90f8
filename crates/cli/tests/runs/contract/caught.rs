//! What a program learns from a `try`, and when.

use crate::support::Folder;

#[test]
fn a_failures_message_hides_the_secrets_of_other_commands() {
    let folder = Folder::new();
    folder.write("token", "s3cr3t-value-123");
    let program = r#"treatment main(token: Secret) {
        let config = sh('''echo "token=$T"''', env: { T: token })
        let checked = try { config | sh('''read line; echo "cannot parse $line" >&2; exit 1''') on engine() }
        checked.failures[0].message | bytes() | stdout()
    }"#;
    let ended = folder.run(program, "token=file:token");
    assert!(ended.text().ends_with("cannot parse token=***)"), "{}", ended.text());
}

/// The failed attempt exits only once its reader has had time to choke on what it printed.
fn outlasts_an_error_page(reader: &str) {
    let body = format!(
        r#"sh('''
            [ $(tally fetch) = 1 ] || {{ echo 42; exit; }}
            yes '<html>' | head -c 30000000 || true; exit 22
        ''', retries: 1) | {reader} | stdout()"#
    );
    assert_eq!(crate::support::printed(&body), "42\n");
}

#[test]
fn a_step_that_fails_on_an_attempt_which_is_retried_does_not_fail_the_run() {
    outlasts_an_error_page("parse_json<Int>() | to_json()");
    outlasts_an_error_page("lines() on engine() | map(line => to_int(line)) on engine() | to_json()");
    outlasts_an_error_page("sh('''read n; [ $n = 42 ]; echo $n''')");
}

#[test]
fn nor_does_one_that_fails_on_what_a_caught_command_takes_back() {
    let body = r#"
        let caught = try { range(3000000) | map(n => "{n / (2999999 - n)}") | unlines() | exec(["cat"]) }
        if caught.ok {}
        caught.stdout | lines() | map(line => "{100 / to_int(line)}") | unlines() | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "").succeeds().text(), "");
}

const FLAKY: &str = r#"sh('''[ ! -e "$LC_TEST_FOLDER/fixed" ] || { echo sound; exit; }; echo broken; exit 1''')"#;

#[test]
fn a_command_that_fails_in_a_search_gives_nothing_that_lasts_and_runs_again() {
    let searches = [
        format!("range(2) | each(n => {FLAKY}.stdout, stop_early: true)"),
        format!("range(2) | each(n => ({FLAKY} | exec([\"cat\"])).stdout on engine(), stop_early: true)"),
        format!("range(2) | each(n => range(2) | each(m => {FLAKY}.stdout, stop_early: true), stop_early: true)"),
    ];
    for (search, options) in searches.iter().flat_map(|search| [(search, ""), (search, "--keep-going")]) {
        let folder = Folder::new();
        let body = format!(
            r#"let found = {search} | lines() | first()
            found | bytes() | write("release")
            found | bytes() | exec(["cat"], once: true, beside: [found]) | write("deployed")"#
        );
        let failed = folder.start_body(&body, options).ends("failed");
        failed.assert_says("status 1");
        assert!(!folder.has("release") && !folder.has("deployed"), "{body} {options}");
        folder.write("fixed", "");
        folder.resume(&failed.state, "").succeeds();
        assert_eq!([folder.text("release"), folder.text("deployed")], ["sound"; 2]);
    }
}

#[test]
fn a_try_does_not_catch_an_outside_failure_by_way_of_a_live_command() {
    let folder = Folder::new();
    let body = r#"
        let feed = range(1) | each(n => sh('''echo frame; hold feed; exit 1''', repeatable: true).stdout, keep_going: true)
        let shown = try { concat("title" | bytes(), feed) | sh("release feed; cat", live: true) }
        if shown.ok {}
        shown.stdout | append("out")"#;
    folder.start_body(body, "--timeout 60s").ends("failed");
}

/// The new attempt at `report` ends before the files in front of it have been sorted again.
#[test]
fn a_try_that_joins_saved_files_with_a_new_attempts_is_resumed() {
    let folder = Folder::new();
    let body = r#"
        let numbers = sh('''[ ! -e "$LC_TEST_FOLDER/resumed" ] || hold numbers; seq 100000''', repeatable: true)
        let report = sh('''hold report; echo ok > report''', keep: ["report"])
        let all = try { concat(numbers | chunks(100000) | sort_by(part => part.path), report.files) }
        if all.ok {}
        all.value | each(part => exec(["echo", "done"], repeatable: true).stdout) | append("out")"#;
    let mut run = folder.start_body(body, "");
    run.until("the sorted files were acknowledged", |events| events.acknowledged("out") == 30);
    let (state, _) = run.crash();
    folder.write("resumed", "");
    folder.release("report");
    let mut resumed = folder.resume(&state, "");
    resumed.until("the report was made", |events| !events.of("command_finished").is_empty());
    folder.release("numbers");
    resumed.succeeds();
    assert_eq!(folder.text("out"), "done\n".repeat(7));
}

#[test]
fn a_caught_failure_hides_a_long_secret_that_it_quotes_in_part() {
    let folder = Folder::new();
    folder.write("token", "0123456789abcdef".repeat(4));
    let program = r#"treatment main(token: Secret) {
        let printed = sh('''printf "$T"''', env: { T: token }) | text()
        let checked = try { to_int(printed) }
        checked.failures[0].message | bytes() | stdout()
    }"#;
    let message = folder.start(program, "token=file:token").succeeds().text().to_owned();
    assert!(message.contains("***") && !message.contains("0123"), "{message}");
}

#[test]
fn a_built_ins_failure_hides_the_secret_that_it_quotes() {
    let folder = Folder::new();
    folder.write("token", "s3cr3t-value-123");
    let program = r#"treatment main(token: Secret) {
        let config = sh('''echo "$T"''', env: { T: token })
        let checked = try { config | lines() | map(line => to_int(line)) on engine() | count() }
        checked.failures[0].message | bytes() | stdout()
    }"#;
    let ended = folder.run(program, "token=file:token");
    assert!(ended.text().contains("\"***\""), "{}", ended.text());
}

#[test]
fn an_item_that_fails_on_an_attempt_which_is_retried_does_not_fail_the_run() {
    let check = r#"sh('''[ "$N" = 42 ]; echo $N''', env: { N: n })"#;
    outlasts_an_error_page(&format!("lines() | each(n => {check}.stdout)"));
    outlasts_an_error_page(&format!("lines() | each(n => range(1) | each(m => {check}.stdout) on pool(size: 2))"));
    outlasts_an_error_page("lines() | each(n => to_int(n)) on engine() | to_json()");
}

#[test]
fn an_item_that_fails_on_the_last_attempt_does() {
    let body = r#"sh("seq 300000", retries: 1) | lines() | each(n => exec(["false"]).stdout on engine()) | stdout()"#;
    Folder::new().start_body(body, "").ends("failed").assert_says("status 1");
}

#[test]
fn a_failure_on_an_endless_stream_does_not_wait_for_a_retry_that_has_no_part_in_it() {
    let tail = r#"sh("echo x; hold tail", live: true)"#;
    let logs = [
        format!(r#"{{ sh("true", retries: 1); {tail}.stdout }} on engine()"#),
        format!(r#"concat(sh("echo 0", retries: 1), {tail})"#),
        r#"concat(sh("echo 0", retries: 1), stdin())"#.into(),
        r#"concat(sh("echo 0", retries: 1), stdin() | lines() | each(line => trim(line)) | unlines())"#.into(),
        r#"stdin() | exec(["cat"], retries: 1)"#.into(),
    ];
    for log in logs {
        let folder = Folder::new();
        let body = format!("let log = {log}\nlog | lines() | map(line => to_int(line)) | to_json() | append(\"out\")");
        let mut run = folder.start_body(&body, "");
        run.feed(b"x\n");
        let _open = run.take_input();
        run.ends("failed").assert_says("into an Int");
    }
}

#[test]
fn a_lost_engine_renews_no_retries() {
    let command = r#"sh('''[ $(tally attempt) != 3 ] || hold third; exit 1''', retries: 2, freeze: false) on engine()"#;
    let pooled = format!("range(1) | each(_ => {}) on engine()", command.replace("engine()", "pool(size: 2)"));
    for body in [command.into(), format!("{{ {command} }} on engine()"), pooled] {
        let folder = Folder::new();
        let mut run = folder.start_body(&body, "");
        run.until_held("third", 1);
        let engine = run.engine_at(1);
        run.lose(&engine);
        run.ends("failed");
        assert_eq!(folder.tally("attempt"), 4, "{body}");
    }
}

#[test]
fn a_search_that_is_lost_after_its_item_gave_its_result_hears_out_a_search_inside_that() {
    let folder = Folder::new();
    let body = r#"
        range(2) | each(i => {
            let probe = try { range(3) | each(j => sh("hold probe; exit 1").status, stop_early: true) | first() }
            i
        }, stop_early: true) on engine() | to_json() | write("out")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("probe", 1);
    run.until("the first result has come", |events| events.received("out") > 0);
    let engine = run.engine_at(1);
    run.lose(&engine);
    folder.release("probe");
    run.succeeds();
    assert_eq!(folder.text("out"), "0\n1\n");
}

#[test]
fn a_failed_item_does_not_wait_for_a_command_that_reads_all_of_an_endless_stream() {
    let folder = Folder::new();
    let body =
        r#"stdin() | exec(["cat"], retries: 1) | lines() | each(line => exec(["false"]).stdout) | append("out")"#;
    let mut run = folder.start_body(body, "");
    run.feed(b"x\n");
    let _open = run.take_input();
    run.ends("failed").assert_says("status 1");
}

#[test]
fn a_retried_item_of_an_endless_stream_is_still_heard_out() {
    let body = r#"
        stdin() | lines() | each(line => sh('''
            [ $(tally fetch) = 1 ] || { echo 42; exit; }
            yes '<html>' | head -c 30000000 || true; exit 22
        ''', retries: 1).stdout) | parse_json<Int>() | to_json() | stdout()"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "");
    run.feed(b"one\n");
    assert_eq!(run.succeeds().text(), "42\n");
}

#[test]
fn a_file_that_is_cut_short_behind_stdin_is_left_out_by_a_sink_that_waits() {
    let folder = Folder::new();
    let body = r#"
        let ready = exec(["true"])
        let saved = try { stdin() | gunzip() | file("cut") | write_files("out", after: [ready]) } on engine()
        "{saved.ok}" | bytes() | stdout()"#;
    let mut run = folder.start_body(body, "--attempts 1");
    run.feed(b"not gzip");
    assert_eq!(run.succeeds().text(), "false");
    assert!(!folder.has("out/cut"));
}

#[test]
fn a_step_that_is_moved_off_the_root_keeps_its_count_of_retries() {
    let folder = Folder::new();
    let body = r#"let job = sh('''[ $(tally attempt) != 3 ] || hold third; exit 1''', retries: 2); job | stdout()"#;
    let mut run = folder.start_body(body, "");
    run.until_held("third", 1);
    folder.ask(&format!("hand-off {} job", run.state));
    run.ends("failed");
    assert_eq!(folder.tally("attempt"), 4);
}

/// The failed attempt can exit only once the `each` has passed on far more than a pipe and a stream's window hold.
#[test]
fn a_step_behind_an_each_that_fails_on_an_attempt_which_is_retried_does_not_fail_the_run() {
    let passed = r#"chunks(1000000) | each(piece => piece.data | exec(["cat"]))"#;
    let check = r#"lines() | each(n => sh('''[ "$N" = 42 ]; echo $N''', env: { N: n }).stdout)"#;
    outlasts_an_error_page(&format!("{passed} | {check}"));
    outlasts_an_error_page(&format!("{passed} on engine() | parse_json<Int>() on engine() | to_json()"));
    outlasts_an_error_page(&format!("{passed} | {passed} | sh('''read n; [ $n = 42 ]; echo $n''')"));
    outlasts_an_error_page("lines() | each(line => trim(line)) | map(line => to_int(line)) | to_json()");
}

#[test]
fn a_true_failure_behind_an_each_does_not_wait_for_all_of_its_items() {
    for place in ["", "on engine()"] {
        let folder = Folder::new();
        let body = format!(
            r#"sh("yes x | head -c 100000000; release printed", retries: 1) | chunks(100000)
            | each(piece => piece.data | sh("[ $(tally item) -lt 100 ] || hold printed; cat")) {place}
            | lines() | map(line => to_int(line)) {place} | to_json() | stdout()"#
        );
        folder.start_body(&body, "").ends("failed").assert_says("into an Int");
        assert!(folder.tally("item") < 500, "{} of 1,000 items ran", folder.tally("item"));
    }
}

/// The command ends only after the next `each` has joined all that it printed, and no more input comes.
#[test]
fn a_failure_on_an_endless_stream_counts_once_the_retried_item_has_succeeded() {
    let betweens = [
        r#"lines() | each(line => exec(["echo", line]).stdout)"#,
        r#"lines() | each(line => exec(["echo", line]).stdout) on engine()"#,
        "gunzip()",
    ];
    for between in betweens {
        let folder = Folder::new();
        let pack = if between == "gunzip()" { "gzip" } else { "cat" };
        let body = format!(
            r#"stdin() | lines() | each(line => sh("echo x | {pack}; hold fetch", retries: 1).stdout) | {between}
            | lines() | each(line => sh("release fetch; exit 3").stdout) | append("out")"#
        );
        let mut run = folder.start_body(&body, "");
        run.feed(b"one\n");
        let _open = run.take_input();
        run.ends("failed").assert_says("status 3");
    }
}

#[test]
fn a_build_that_is_saved_and_tested_before_an_ok_may_be_larger_than_the_spool() {
    let body = r#"
        let t = try {
            let build = sh("head -c 60000000 /dev/zero").stdout
            build | write("artifact")
            build | sh("cksum")
        }
        if t.ok { sh("echo deployed") | stdout() }"#;
    assert_eq!(Folder::new().start_body(body, "--spool 16MiB").succeeds().text(), "deployed\n");
}

#[test]
fn a_caught_command_may_start_a_client_before_it_reads_its_input() {
    let body = r#"
        let t = try {
            let server = sh("head -c 100000000 /dev/zero") | sh("echo ready; hold client; wc -c")
            sh("release client", after: [server | lines() | first()])
            server.stdout
        }
        if t.ok { t.value | stdout() }"#;
    assert_eq!(Folder::new().start_body(body, "--timeout 40s").succeeds().text(), "ready\n100000000\n");
}

#[test]
fn a_live_server_starts_before_the_tests_that_tell_it_to_stop_have_ended() {
    let body = r#"
        let tests = sh("echo testing; hold up; echo passed")
        sh("release up; cat stop", pipes: (stop: tests), live: true) | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "--timeout 40s").succeeds().text(), "testing\npassed\n");
}
