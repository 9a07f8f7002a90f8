//! `stdin()` and `live` commands that give far more than the spool holds.

use crate::support::*;
use std::io::Write;

const SPOOL: &str = "--spool 64MiB";
const BYTES: usize = 200 * MIB;

/// Feeds `bytes` on another thread, and then ends the input or holds it open until the thread is joined.
fn feed(run: &mut Run<'_>, bytes: &[u8], ends: bool) -> std::thread::JoinHandle<Option<std::process::ChildStdin>> {
    let (mut input, bytes) = (run.take_input(), bytes.to_vec());
    std::thread::spawn(move || (input.write_all(&bytes).is_ok() && !ends).then_some(input))
}

fn until_acknowledged(run: &mut Run<'_>, bytes: usize) {
    run.until("much was acknowledged", |events| events.acknowledged("out") >= bytes);
}

#[test]
fn stdin_outlasts_the_spool_an_engine_and_the_root() {
    outlast_everything("state");
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn so_it_does_with_its_state_in_a_bucket() {
    crate::seaweed::with_bucket(|| outlast_everything("s3://test/publishing-state"));
}

fn outlast_everything(state: &str) {
    let (folder, input) = (Folder::new(), noise(BYTES, 1));
    let program = r#"treatment main() { stdin() | xor(1) on engine() | xor(2) | append("out") }"#;
    let mut run = folder.start_in(state, program, SPOOL);
    let feeder = feed(&mut run, &input[..BYTES / 2], false);
    until_acknowledged(&mut run, BYTES / 2);
    let engine = run.engine_at(1);
    run.lose(&engine);
    let mut pipe = feeder.join().unwrap().unwrap();
    pipe.write_all(&input[BYTES / 2..BYTES / 4 * 3]).unwrap();
    until_acknowledged(&mut run, BYTES / 4 * 3);
    let (state, _) = run.crash();

    let mut short = folder.resume(&state, SPOOL);
    feed(&mut short, &input[..MIB], true);
    short.ends("failed").assert_says(&format!("ends after {MIB} bytes"));
    let mut run = folder.resume(&state, SPOOL);
    feed(&mut run, &input, true);
    run.succeeds();
    assert_same(&folder.read("out"), &xor(input, 3));
}

#[test]
fn a_live_command_outlasts_the_spool_through_commands_on_a_pool() {
    let (folder, input) = (Folder::new(), noise(BYTES, 2));
    // What comes while an engine is being replaced has to fit in the spool.
    let before_loss = BYTES / 4 * 3 - 6 * MIB;
    folder.write("first", &input[..before_loss]);
    folder.write("more", &input[before_loss..BYTES / 4 * 3 + 1]);
    folder.write("second", &input[BYTES / 4 * 3 + 1..]);
    let body = r#"
        let camera = sh('''
            cd "$LC_TEST_FOLDER"
            if [ $(tally camera) = 1 ]; then cat first; hold more; cat more; hold never; else cat second; fi
        ''', live: true)
        camera | append("all")
        camera | chunks(2MiB) | each(piece => piece.data | exec(["cat"]) on pool(size: 2), width: 2) | append("out")"#;
    let mut run = folder.start_body(body, SPOOL);
    until_acknowledged(&mut run, before_loss - 2 * MIB);
    let engine = run.engine_at(1);
    folder.kill(engine.pid);
    folder.release("more");
    run.until_lost(&engine);
    run.until("all was acknowledged", |events| events.acknowledged("all") > BYTES / 4 * 3);
    let (state, _) = run.crash();
    folder.resume(&state, &format!("{SPOOL} --again camera/sh")).succeeds();
    assert_same(&folder.read("all"), &input);
    assert_same(&folder.read("out"), &input);
}

#[test]
fn stdin_waits_for_items_that_take_their_time() {
    let (folder, input) = (Folder::new(), noise(32 * MIB, 4));
    let body = r#"stdin() | chunks(2MiB) | each(piece => piece.data | sh("sleep 3; cat") on pool(size: 4, slots: 2), width: 8)
        | append("out")"#;
    let mut run = folder.start_body(body, "--spool 16MiB");
    feed(&mut run, &input, true);
    run.succeeds();
    assert_same(&folder.read("out"), &input);
}

#[test]
fn copies_that_only_save_work_never_fill_the_spool() {
    let folder = Folder::new();
    let body = r#"range(24) | each(n => sh("sleep 1; head -c 2097152 /dev/zero") on pool(size: 4, slots: 2), width: 8)
        | sh("cat >/dev/null; sleep 5; echo done") | write("out")"#;
    folder.start_body(body, "--spool 16MiB").succeeds();
    assert_eq!(folder.text("out"), "done\n");
}

#[test]
fn nothing_is_dropped_that_a_command_would_need_again() {
    let (folder, input) = (Folder::new(), noise(BYTES / 2, 3));
    let body = r#"let input = stdin()
        input | append("out")
        input | exec(["cat"], repeatable: true) | append("copy")"#;
    let mut run = folder.start_body(body, SPOOL);
    feed(&mut run, &input, true);
    let ended = run.ends("over_limit");
    let mut run = folder.resume(&ended.state, "--spool 1GiB --compare-stdin");
    feed(&mut run, &input, true);
    run.succeeds();
    assert_same(&folder.read("copy"), &input);
}

#[test]
fn a_long_silence_of_the_later_steps_keeps_nothing() {
    let input = ["alarm\nalarm\n", &format!("{}\n", "-".repeat(1023)).repeat(BYTES / 2 / 1024), "alarm\n"].concat();
    let sifting = [
        r#"lines() | filter(line => line == "alarm") | unlines()"#,
        r#"chunks(2MiB) | each(piece => piece.data | sh('''grep -x alarm || true'''), width: 2)"#,
    ];
    for sift in sifting {
        let folder = Folder::new();
        let mut run = folder.start_body(&format!(r#"stdin() | {sift} | xor(0) | append("out")"#), SPOOL);
        feed(&mut run, input.as_bytes(), true);
        run.succeeds();
        assert_eq!(folder.text("out"), "alarm\n".repeat(3));
    }
}

#[test]
fn stdin_outlasts_the_spool_through_large_batches_and_a_crash() {
    let (folder, input) = (Folder::new(), data::numbered_lines(0..16_000_000));
    let body = r#"stdin() | lines() | batches(100000) | each(batch => items(batch) | unlines() | exec(["cat"])) | append("out")"#;
    let mut run = folder.start_body(body, "--spool 16MiB");
    let feeder = feed(&mut run, &input.as_bytes()[..input.len() / 2], false);
    until_acknowledged(&mut run, input.len() / 2 - 4 * MIB);
    let (state, _) = run.crash();
    drop(feeder.join());
    let mut run = folder.resume(&state, "--spool 16MiB");
    feed(&mut run, input.as_bytes(), true);
    run.succeeds();
    assert_same(&folder.read("out"), input.as_bytes());
}
