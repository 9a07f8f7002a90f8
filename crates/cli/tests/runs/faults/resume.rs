//! The root dies or the run fails, and `resume` carries on from the journal.

use crate::support::data::{assert_one_build, numbered_lines};
use crate::support::*;
use std::os::unix::fs::MetadataExt;

const HALF: usize = 48 * MIB;
const SAVED_MIN: usize = HALF * 3 / 4;
/// Stays between its two files until the test releases it.
const HALVES: &str = r#"
    let first = read("first")
    let pause = sh('''hold go''', repeatable: true, after: [first | count()])
    concat(first, pause, read("second")) | xor(1) on engine() | xor(2) on engine() | SINK("out")"#;

/// Gives the run with most of its first half acknowledged, and the whole output that is due.
fn half_done<'a>(folder: &'a Folder, sink: &str) -> (Run<'a>, Vec<u8>) {
    let expected = xor([folder.input("first", HALF), folder.input("second", HALF)].concat(), 3);
    let mut run = folder.start_body(&HALVES.replace("SINK", sink), "--lease 3s");
    run.until("enough was acknowledged", |events| events.acknowledged("out") >= SAVED_MIN);
    (run, expected)
}

fn crash_half_done(folder: &Folder, sink: &str) -> (String, Vec<u8>) {
    let (run, expected) = half_done(folder, sink);
    let (state, _) = run.crash();
    folder.release("go");
    (state, expected)
}

#[test]
fn resume_carries_on_from_what_was_acknowledged() {
    for sink in ["write", "append"] {
        let folder = Folder::new();
        let (state, expected) = crash_half_done(&folder, sink);
        let status = folder.status(&state);
        let saved = status["outputs"][0]["acknowledged_bytes"].as_u64().unwrap();
        assert!(status["status"] == "interrupted" && saved >= SAVED_MIN as u64, "{status}");
        assert_eq!(folder.has("out"), sink == "append");
        let ended = folder.resume(&state, "").succeeds();
        assert_same(&folder.read("out"), &expected);
        assert!(ended.bytes_redone() < SAVED_MIN, "{}", ended.outcome);
        let mut reports = ended.events.all.iter().filter(|event| event["path"] == "out");
        assert!(reports.all(|event| event["bytes"].as_u64().unwrap() >= saved));
    }
}

#[test]
fn a_resume_that_cannot_begin_ends_the_events_that_the_run_was_given() {
    let folder = Folder::new();
    let (state, _) = crash_half_done(&folder, "write");
    let is_ended = |name: &&String| folder.text(name).contains("run_finished");
    assert_eq!(folder.offshoot(&format!("resume {state} --keep-going")).status.code(), Some(2));
    let names = folder.files("");
    assert_eq!(names.iter().filter(|name| name.starts_with("events")).filter(is_ended).count(), 1);
}

#[test]
fn acknowledged_items_never_run_again() {
    let folder = Folder::new();
    let body = r#"
        range(10) | each(n => sh('''
            [ "$N" != 6 ] || hold go; tally item > /dev/null; echo "$N"
        ''', env: { N: n }) on engine()) | append("log")"#;
    let mut run = folder.start_body(body, "--lease 3s");
    run.until("six items were acknowledged", |events| events.acknowledged("log") == 12);
    let (state, _) = run.crash();
    folder.assert_no_process_is_left();
    folder.release("go");
    assert_eq!(folder.resume(&state, "").succeeds().events.started().len(), 4);
    assert_eq!((folder.text("log"), folder.tally("item")), (numbered_lines(0..10), 10));
}

#[test]
fn a_failed_run_resumes_without_its_finished_steps_and_with_new_options() {
    let folder = Folder::new();
    let body = r#"
        let saved = sh('''tally build''') on engine() | write("built")
        sh('''hold go; [ "$(tally test)" != 1 ]; echo passed''') on engine() | write("tested")"#;
    let mut run = folder.start_body(body, "");
    run.until("the build was saved", |events| events.is_complete("built"));
    folder.release("go");
    let state = run.ends("failed").state;
    assert_eq!(folder.resume(&state, "--single").succeeds().events.distinct_engines(), 0);
    assert_eq!([folder.text("built"), folder.text("tested")], ["1\n", "passed\n"]);
    assert_eq!(folder.tally("build"), 1);
}

#[test]
fn an_unrepeatable_build_is_not_joined_across_roots() {
    let folder = Folder::new();
    let mut run = folder.start(&held_build(), "out=out --lease 3s");
    run.until("the build gave output", |events| events.received("out/artifact") > MIB);
    let (state, _) = run.crash();
    folder.release("build");
    folder.resume(&state, "").succeeds();
    assert_one_build(&folder);
}

#[test]
fn stdout_continues_from_the_offset_that_resume_names() {
    let folder = Folder::new();
    let expected = xor(folder.input("in", 160 * MIB), 15);
    let mut run = folder.start(&printing_program("relay"), "source=in --lease 3s");
    run.read_to(80 * MIB);
    let (state, printed) = run.crash();
    assert_same(&printed, &expected[..printed.len()]);
    let ended = folder.resume(&state, "").succeeds();
    let (_, notice) = ended.stderr.split_once("from offset ").unwrap();
    let offset: usize = notice.split_whitespace().next().unwrap().parse().unwrap();
    assert!(0 < offset && offset <= printed.len(), "{offset}");
    assert_same(&ended.stdout, &expected[offset..]);
}

#[test]
fn stdin_is_resumed_with_the_same_input() {
    let (folder, input) = (Folder::new(), noise(40 * MIB, 0));
    let mut run = folder.start(&piped_program("relay"), "out=out --lease 3s");
    run.feed(&input[..20 * MIB]);
    run.until("some was acknowledged", |events| events.acknowledged("out") > 0);
    let mut resumed = folder.resume(&run.crash().0, "");
    resumed.feed(&input);
    resumed.succeeds();
    assert_same(&folder.read("out"), &xor(input, 15));
}

#[test]
fn a_root_may_die_again_and_again() {
    let folder = Folder::new();
    let body = r#"
        range(60) | each(n => sh('''
            head -c 150000 /dev/urandom | od -An -v | sed "s/.*/$N $$/" | uniq -c; [ "$N" != 59 ] || hold go
        ''', env: { N: n }) on pool(size: 3), width: 3) | append("log")"#;
    let (mut run, mut saved) = (folder.start_body(body, "--lease 3s"), Vec::new());
    while saved.len() < 400 {
        run.until("more was acknowledged", |events| events.acknowledged("log") > saved.len());
        let (acknowledged, state) = (run.events().acknowledged("log"), run.crash().0);
        let log = folder.read("log");
        assert!(log.starts_with(&saved) && log.len() >= acknowledged);
        (saved, run) = (log, folder.resume(&state, ""));
    }
    folder.release("go");
    run.succeeds();
    let log = folder.text("log");
    let items: String = log.lines().map(|line| line.split_whitespace().nth(1).unwrap().to_owned() + "\n").collect();
    assert!(log.as_bytes().starts_with(&saved) && items == numbered_lines(0..60), "{log}");
}

#[test]
fn a_second_root_is_refused_while_the_first_lives() {
    let folder = Folder::new();
    let (run, expected) = half_done(&folder, "write");
    assert_eq!(folder.resume(&run.state, "").exits().status, "invalid");
    assert_eq!(folder.start_in(&run.state, &program("relay"), "source=first out=out").exits().status, "invalid");
    folder.release("go");
    run.succeeds().assert_nothing_restarted();
    assert_same(&folder.read("out"), &expected);
}

#[test]
fn a_torn_journal_loses_nothing_that_was_acknowledged() {
    let folder = Folder::new();
    let (state, expected) = crash_half_done(&folder, "append");
    let journal = format!("{state}/journal");
    folder.write(&journal, [folder.read(&journal), noise(37, 0)].concat());
    folder.resume(&state, "").succeeds();
    assert_same(&folder.read("out"), &expected);
}

#[test]
fn a_state_folder_older_than_the_outputs_replaces_nothing() {
    let folder = Folder::new();
    let body = r#"sh('''hold go; tally build''') on engine() | write("out")"#;
    let mut run = folder.start_body(body, "--lease 3s");
    run.until_held("go", 1);
    let (state, _) = run.crash();
    folder.assert_no_process_is_left();
    assert!(folder.command("cp").args(["-a", &state, "backup"]).status().unwrap().success());
    folder.release("go");
    folder.resume(&state, "").succeeds();
    let older = folder.resume("backup", "").exits();
    assert_eq!(folder.text("out"), "1\n");
    assert!(older.status != "succeeded" || folder.tally("build") == 1, "{}", older.outcome);
    folder.assert_no_process_is_left();
}

#[test]
fn a_source_that_changed_is_noticed() {
    let folder = Folder::new();
    let mut input = folder.input("in", 160 * MIB);
    let mut run = folder.start(&printing_program("relay"), "source=in --lease 3s");
    run.read_to(20 * MIB);
    let (state, _) = run.crash();
    input[0] ^= 1;
    folder.write("in", input);
    folder.resume(&state, "").ends("failed").assert_says("changed");
}

#[test]
fn a_root_killed_as_its_output_appears_does_not_make_it_again() {
    for _ in 0..10 {
        let folder = Folder::new();
        let body = r#"sh('''tally build''') on engine() | write("out/file"); sh('''hold go''')"#;
        let run = folder.start_body(body, "--lease 3s");
        let started = now();
        // No pause between looks, to land between the rename and the journal's next word.
        while !folder.has("out/file") && now() < started + 60.0 {
            std::thread::yield_now();
        }
        let (state, _) = run.crash();
        let inode = || folder.path("out/file").metadata().unwrap().ino();
        let before = inode();
        folder.release("go");
        assert_eq!(folder.resume(&state, "").exits().status, "succeeded");
        assert_eq!((folder.files("out"), inode(), folder.tally("build")), (vec!["file".into()], before, 1));
    }
}

#[test]
fn a_repeatable_command_that_runs_again_is_compared_by_its_output_and_not_by_its_log() {
    let folder = Folder::new();
    let body = r#"
        let build = sh('''date +%N >&2; seq $(cat "$LC_TEST_FOLDER/tool") 9000000''', repeatable: true) on engine()
        let test = build | sh("cat > /dev/null", once: true, beside: [build])
        let gate = sh('''test -e "$LC_TEST_FOLDER/go"''', after: [test])
        build | sh("tally deploy; cat > /dev/null", after: [gate], once: true)"#;
    folder.write("tool", "1");
    let state = folder.start_body(body, "").ends("failed").state;
    folder.write("tool", "2");
    folder.write("go", "");
    (0..2).for_each(|_| _ = folder.resume(&state, "").ends("diverged"));
    assert_eq!(folder.tally("deploy"), 0);
    folder.write("tool", "1");
    folder.resume(&state, "--memory 64MiB --spool 16MiB").succeeds();
    assert_eq!(folder.tally("deploy"), 1);
}
