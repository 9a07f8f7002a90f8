//! What `resume` does about `once` and `live` commands that were cut off.

use crate::support::Folder;

#[test]
fn no_once_command_starts_while_another_still_needs_its_name_given() {
    let folder = Folder::new();
    let body = r#"
        let slow = sh('''[ ! -e "$LC_TEST_FOLDER/resumed" ] || hold slow; seq 200000''', repeatable: true)
        let early = exec(["hold", "early"], once: true, beside: [slow])
        let late = slow | sh("hold late; cat > /dev/null", once: true, beside: [slow, early])"#;
    let mut run = folder.start_body(body, "");
    ["early", "late"].into_iter().for_each(|name| run.until_held(name, 1));
    let (state, _) = run.crash();
    folder.write("resumed", "");
    folder.resume(&state, "--again early").ends("failed").assert_says("--again 'late/sh'");
    assert_eq!(folder.tally("early"), 1);
    ["slow", "early", "late"].into_iter().for_each(|name| folder.release(name));
    folder.resume(&state, "--again early --again late").succeeds();
}

#[test]
fn a_live_command_that_emits_a_saved_name_with_other_bytes_is_not_told_to_resume() {
    let folder = Folder::new();
    let body = r#"
        let camera = sh("echo $OFFSHOOT_SAVED_FILES > new; mv new seg0; hold camera", live: true, emit: ["seg*"], emit_when: "renamed")
        camera.files | write_files("out")"#;
    let mut run = folder.start_body(body, "");
    run.until("a file has appeared", |_| folder.has("out/seg0"));
    let (state, _) = run.crash();
    folder.release("camera");
    let failed = folder.resume(&state, "--again camera").ends("failed");
    failed.assert_says("twice");
    assert!(failed.stderr.contains("offshoot run") && !failed.stderr.contains("offshoot resume"));
}

#[test]
fn a_copied_state_is_told_of_all_its_once_commands_at_one_time() {
    let folder = Folder::new();
    let body = r#"
        let gate = sh('''test -e "$LC_TEST_FOLDER/mended"''')
        let deploy = range(4) | each(i => sh("tally deploy", once: true, after: [gate]).status, width: 2) | count()
        if deploy > 0 { let announce = exec(["tally", "announce"], once: true) }"#;
    let state = folder.start_body(body, "").ends("failed").state;
    assert!(folder.command("cp").args(["-a", &state, "copy"]).status().unwrap().success());
    folder.write("mended", "");
    folder.resume("copy", "").ends("failed").assert_says("`--again 'deploy' --again 'announce'`");
    folder.resume("copy", "--again deploy --again announce").succeeds();
    assert_eq!((folder.tally("deploy"), folder.tally("announce")), (4, 1));
}

/// The sink has staged two items beyond what is acknowledged, and the other reader has those replayed with new stamps.
#[test]
fn a_replay_for_one_reader_on_resume_does_not_restart_the_run_for_another() {
    let folder = Folder::new();
    let input = crate::support::data::numbered_lines(1000..1100);
    folder.write("in", &input);
    let body = r#"
        let sent = {
            read("in") | chunks(50) | each(p => p.data | sh("[ $(tally item) != 8 ] || hold item-8; cat", once: true))
        } on engine()
        sent | append("sent")
        sent | chunks(150) | each(p => p.data | sh("[ $(tally pack) != 2 ] || hold pack-2; cat")) | write("packed")
        sh("hold other", beside: [sent])"#;
    let mut run = folder.start_body(body, "");
    ["item-8", "pack-2", "other"].into_iter().for_each(|name| run.until_held(name, 1));
    run.until("the sink has got ahead", |events| events.received("sent") == 350 && events.acknowledged("sent") == 150);
    folder.signal(run.pid(), crate::support::processes::Signal::TERM);
    let state = run.ends("cancelled").state;
    let mut resumed = folder.resume(&state, "--again sent");
    resumed.until("both are saved", |events| events.is_complete("sent") && events.is_complete("packed"));
    folder.release("other");
    let ended = resumed.succeeds();
    assert_eq!([folder.text("sent"), folder.text("packed")], [&*input; 2]);
    assert!(ended.events.of("command_finished").iter().all(|it| it["outcome"] != "stopped"));
}

#[test]
fn a_run_whose_set_up_finally_may_have_undone_is_told_how_to_start_again() {
    let folder = Folder::new();
    let program = r#"
        treatment main() {
            let created = sh('''sleep .2; mkdir "$LC_TEST_FOLDER/cluster"''')
            sh('''cd "$LC_TEST_FOLDER/cluster"; test -e ../mended''', after: [created])
        }
        treatment finally() { sh('''rmdir "$LC_TEST_FOLDER/cluster"''') }"#;
    let failed = folder.start(program, "").ends("failed");
    assert!(failed.stderr.contains("If not, carry on: offshoot resume"), "{}", failed.stderr);
    let advice = failed.stderr.split_once("start again: offshoot ").unwrap().1.lines().next().unwrap();
    folder.write("mended", "");
    let line = format!("'{}' {advice}", env!("CARGO_BIN_EXE_offshoot"));
    assert!(folder.command("bash").args(["-c", &line]).output().unwrap().status.success(), "{line}");
}

#[test]
fn once_commands_that_share_a_name_are_let_run_again_one_by_one() {
    let folder = Folder::new();
    let body = r#"let paid = range(2) | each(n => sh("hold pay", once: true).status, label: n => "acme", width: 2)"#;
    let mut run = folder.start_body(body, "");
    run.until_held("pay", 2);
    let (state, _) = run.crash();
    folder.release("pay");
    for given in ["paid[acme]/sh", "paid[acme]/sh@1"] {
        folder.resume(&state, &format!("--again {given}")).ends("failed").assert_says("--again 'paid[acme]/sh@2'");
    }
    assert_eq!(folder.tally("pay"), 2);
    folder.resume(&state, "--again paid[acme]/sh@1 --again paid[acme]/sh@2").succeeds();
}
