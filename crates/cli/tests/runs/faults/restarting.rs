//! A `live` command with `restart` starts again after any loss, and numbers on from what was saved.

use crate::support::{Folder, processes};

/// Each attempt gives three files in a folder, and a line for each.
const CAMERA: &str = r#"
    let camera = sh('''
        for n in 0 1 2; do
            name=cut/$((OFFSHOOT_SAVED_FILES + n + 10))
            echo $name > new; mv new $name
            echo $((OFFSHOOT_SAVED_STDOUT / 3 + n + 10))
        done
        hold camera
    ''', live: true, restart: true, emit: ["cut/*"], emit_when: "renamed") on engine()
    camera.files | write_files("out")
    camera | append("lines")"#;

fn has_given(folder: &Folder, count: usize) -> bool {
    let lines = String::from_iter((10..10 + count).map(|n| format!("{n}\n")));
    folder.has(&format!("out/cut/{}", 9 + count)) && folder.has("lines") && folder.text("lines") == lines
}

#[test]
fn it_numbers_on_after_losing_its_guard_its_engine_and_the_root_and_after_a_move() {
    let folder = Folder::new();
    let mut run = folder.start_body(CAMERA, "--lease 3s");
    run.until("the first attempt is saved", |_| has_given(&folder, 3));
    let engine = run.engine("camera/sh", 1);
    run.lose(&engine);
    run.until("the second is", |_| has_given(&folder, 6));
    folder.kill(processes::guard_of(run.engine("camera/sh", 2).pid).unwrap());
    run.until("the third is", |_| has_given(&folder, 9));
    let (state, _) = run.crash();
    let mut run = folder.resume(&state, "");
    run.until("the fourth is", |_| has_given(&folder, 12));
    folder.ask(&format!("hand-off {state} camera/sh"));
    run.until("the fifth is", |_| has_given(&folder, 15));
    folder.release("camera");
    run.succeeds();
    assert!(has_given(&folder, 15) && folder.files("out").len() == 15);
    (10..25).for_each(|n| assert_eq!(folder.text(&format!("out/cut/{n}")), format!("cut/{n}\n")));
}

#[test]
fn without_restart_it_is_told_the_same_when_it_is_let_run_again() {
    let folder = Folder::new();
    let mut run = folder.start_body(&CAMERA.replace("restart: true, ", "").replace("on engine()", ""), "");
    run.until("the first attempt is saved", |_| has_given(&folder, 3));
    let (state, _) = run.crash();
    folder.release("camera");
    folder.resume(&state, "").ends("failed").assert_says("--again");
    folder.resume(&state, "--again camera").succeeds();
    assert!(has_given(&folder, 6));
}

#[test]
fn its_own_failure_ends_the_run_and_resume_starts_it_unasked() {
    let folder = Folder::new();
    let body =
        r#"sh('''echo $OFFSHOOT_SAVED_STDOUT; [ $(tally take) = 2 ]''', live: true, restart: true) | append("out")"#;
    let failed = folder.start_body(body, "").ends("failed");
    assert!(!failed.stderr.contains("--again"));
    folder.resume(&failed.state, "").succeeds();
    assert_eq!(folder.text("out"), "0\n2\n");
}

#[test]
fn only_a_live_command_may_have_it() {
    Folder::new().start_body(r#"sh("true", restart: true)"#, "").exits().assert_says("needs `live: true`");
    let once = r#"sh("true", live: true, once: true, restart: true)"#;
    Folder::new().start_body(once, "").exits().assert_says("can't have `once`");
}

#[test]
fn no_output_is_called_lost_if_a_live_command_had_ended_when_its_input_failed() {
    let body = r#"sh("echo x; hold source; exit 1") | gzip(1) | gunzip()
        | sh("echo whole", live: true, restart: true) | append("feed")"#;
    for (options, cause) in [("--keep-going", "its input failed"), ("", "status 1")] {
        let folder = Folder::new();
        let mut run = folder.start_body(body, options);
        run.until("the live command had ended", |events| !events.of("command_finished").is_empty());
        folder.release("source");
        let message = run.ends("failed").outcome["message"].to_string();
        assert!(message.contains(cause) && !message.contains("couldn't be saved"), "{message}");
        assert_eq!(folder.text("feed"), "whole\n");
    }
}

#[test]
fn a_move_saves_what_it_prints_as_it_is_stopped_though_its_readers_stand_still() {
    let folder = Folder::new();
    let body = r#"
        let camera = sh('''
            echo $OFFSHOOT_SAVED_STDOUT >> "$LC_TEST_FOLDER/told"
            [ $(tally take) = 1 ] || { release reader; exit; }
            trap 'head -c 40000000 /dev/zero; exit 1' TERM
            head -c 2000000 /dev/zero; hold camera & wait
        ''', live: true, restart: true) on engine()
        camera | chunks(1000000) | each(piece => piece.data | sh("hold reader; cat")) | append("out")"#;
    let mut run = folder.start_in("state", &format!("treatment main() {{ {body} }}"), "--spool 16MiB --grace 60s");
    ["camera", "reader"].into_iter().for_each(|name| run.until_held(name, 1));
    folder.ask("hand-off state camera/sh");
    run.succeeds();
    assert_eq!((folder.text("told"), folder.read("out").len()), ("0\n42000000\n".into(), 42_000_000));
}

#[test]
fn what_it_is_told_after_losing_its_process_is_saved_though_its_readers_stand_still() {
    let folder = Folder::new();
    let body = r#"
        let camera = sh('''
            echo $OFFSHOOT_SAVED_STDOUT >> "$LC_TEST_FOLDER/told"
            [ $(tally take) != 1 ] || { timeout 3 cat /dev/zero || kill -9 $$; }
            hold camera
        ''', live: true, restart: true) on engine()
        camera | chunks(1000000) | each(piece => piece.data | sh("hold reader; cat")) | append("out")"#;
    let mut run = folder.start_body(body, "--spool 16MiB");
    run.until_held("camera", 1);
    let engine = run.engine("camera/sh", 1);
    run.lose(&engine);
    run.until_held("camera", 2);
    ["camera", "reader"].into_iter().for_each(|name| folder.release(name));
    run.succeeds();
    assert_eq!(folder.text("told"), format!("0\n{0}\n{0}\n", folder.read("out").len()));
}
