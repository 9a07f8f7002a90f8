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
            found | bytes() | exec(["cat"], once: true) | write("deployed")"#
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
