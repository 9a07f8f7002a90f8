//! What a `once` or `live` command has given can't be made again, so a run saves it before it ends.

use crate::support::processes::Signal;
use crate::support::{Folder, Run};

/// It prints a last line when it is signalled. Another attempt prints nothing.
const CAMERA: &str = r#"sh('''
    [ ! -e "$LC_TEST_FOLDER/over" ] || exit 0
    trap 'echo last; exit' TERM
    echo first; hold camera-on & wait
    echo last; exit 3
''', live: true)"#;

fn saves_the_last_line(status: &str, end: impl Fn(&Folder, &mut Run<'_>)) {
    for (inner, outer) in [("", ""), ("on engine()", ""), ("", "on engine()")] {
        let folder = Folder::new();
        let other = r#"sh('''hold other; [ -e "$LC_TEST_FOLDER/over" ]''')"#;
        let body = format!("let seen = {{ {other}; {CAMERA} {inner} }} {outer}\nseen.stdout | append(\"out\")");
        let mut run = folder.start_body(&body, "");
        run.until_held("camera-on", 1);
        end(&folder, &mut run);
        let state = run.ends(status).state;
        folder.write("over", "");
        folder.release("other");
        folder.resume(&state, "--again seen").succeeds();
        assert_eq!(folder.text("out"), "first\nlast\n", "{body}");
    }
}

#[test]
fn a_cancel_saves_all_that_a_live_command_printed() {
    saves_the_last_line("cancelled", |folder, run| {
        folder.signal(run.pid(), Signal::TERM);
        run.until("the run ended", |events| !events.of("run_finished").is_empty());
        assert!(!run.stderr().contains("first"), "it is logged as if it had failed");
    });
}

#[test]
fn so_does_the_failure_of_another_step() {
    saves_the_last_line("failed", |folder, _| folder.release("other"));
}

#[test]
fn so_does_its_own_failure() {
    saves_the_last_line("failed", |folder, _| folder.release("camera-on"));
}

#[test]
fn a_once_command_that_has_exited_is_saved_though_the_run_fails_meanwhile() {
    let folder = Folder::new();
    let body = r#"
        let service = '''trap 'hold stopping; exit' TERM; touch "$LC_TEST_FOLDER/up"; sleep 1000 & wait'''
        let ready = '''test -e "$LC_TEST_FOLDER/up"'''
        let deploy = sh('''tally deploy > /dev/null; echo deployed''',
            once: true, services: (database: (run: ["bash", "-c", service], ready: ["sh", "-c", ready]))) | write("out")
        sh('''hold test; [ -e "$LC_TEST_FOLDER/fixed" ]''', beside: [deploy])
        sh('''trap 'release stopping; exit' TERM; [ -e "$LC_TEST_FOLDER/fixed" ] || { hold witness & wait; }''',
            beside: [deploy])"#;
    let mut run = folder.start_body(body, "--grace 60s");
    run.until_held("stopping", 1);
    run.until_held("witness", 1);
    folder.release("test");
    let state = run.ends("failed").state;
    folder.write("fixed", "");
    folder.resume(&state, "").succeeds();
    assert_eq!((folder.text("out"), folder.tally("deploy")), ("deployed\n".into(), 1));
}

#[test]
fn so_does_an_output_that_cannot_be_saved_or_a_value_over_its_limit() {
    let endings = [
        ("failed", r#"sh('''hold $(tally other); echo; mkdir "$LC_TEST_FOLDER/late"''') | write("late")"#),
        ("over_limit", r#"sh("hold $(tally other); head -c 30000000 /dev/zero") | text() | bytes() | write("large")"#),
    ];
    for ((status, other), place) in endings.into_iter().flat_map(|it| [(it, ""), (it, "on engine()")]) {
        let folder = Folder::new();
        let body = format!("let seen = {{ {other}; {CAMERA} }} {place}\nseen.stdout | append(\"out\")");
        let mut run = folder.start_body(&body, "");
        run.until_held("camera-on", 1);
        folder.release("1");
        let state = run.ends(status).state;
        folder.write("over", "");
        _ = std::fs::remove_dir(folder.path("late"));
        let is_whole = || std::fs::read(folder.path("out")).is_ok_and(|out| out == b"first\nlast\n");
        if !is_whole() {
            folder.resume(&state, "--again seen").until("the last line has appeared", |_| is_whole());
        }
    }
}

#[test]
fn a_cancel_saves_what_a_live_command_printed_ahead_of_a_slow_reader_with_a_small_spool() {
    for place in ["", "on engine()"] {
        let folder = Folder::new();
        let body = format!(
            r#"let feed = sh('''
                [ ! -e "$LC_TEST_FOLDER/over" ] || exit 0
                trap 'head -c 40000000 /dev/zero; exit' TERM
                head -c 2000000 /dev/zero; hold feed & wait
            ''', live: true) {place}
            feed | chunks(1000000) | each(piece => piece.data | sh("hold reader; cat")) | append("out")"#
        );
        let mut run = folder.start_body(&body, "--spool 16MiB --grace 30s");
        ["feed", "reader"].into_iter().for_each(|name| run.until_held(name, 1));
        folder.signal(run.pid(), Signal::TERM);
        let state = run.ends("cancelled").state;
        folder.write("over", "");
        folder.release("reader");
        folder.resume(&state, "--again feed").succeeds();
        assert_eq!(folder.read("out").len(), 42_000_000);
    }
}

#[test]
fn last_output_is_awaited_while_its_engine_stands_still_within_its_lease() {
    for is_signalled_twice in [false, true] {
        let folder = Folder::new();
        let body = format!("let seen = {CAMERA} on engine()\nseen | append(\"out\")");
        let mut run = folder.start_body(&body, "--lease 30s");
        run.until_held("camera-on", 1);
        let engine = run.engine_at(1).pid;
        folder.signal(engine, Signal::STOP);
        folder.signal(run.pid(), Signal::TERM);
        // Beyond the grace and five seconds.
        std::thread::sleep(std::time::Duration::from_secs(11));
        assert!(!run.has_ended());
        if is_signalled_twice {
            folder.signal(run.pid(), Signal::TERM);
            run.until("the run ended", |events| !events.of("run_finished").is_empty());
            assert!(run.events().of("engine_lost").is_empty());
            continue;
        }
        folder.signal(engine, Signal::CONT);
        let state = run.ends("cancelled").state;
        folder.write("over", "");
        folder.resume(&state, "--again seen").succeeds();
        assert_eq!(folder.text("out"), "first\nlast\n");
    }
}
