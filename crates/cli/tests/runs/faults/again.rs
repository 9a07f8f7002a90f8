//! What `resume` does about `once` and `live` commands that were cut off.

use crate::support::Folder;

#[test]
fn no_once_command_starts_while_another_still_needs_its_name_given() {
    let folder = Folder::new();
    let body = r#"
        let slow = sh('''[ ! -e "$LC_TEST_FOLDER/resumed" ] || hold slow; seq 200000''', repeatable: true)
        let early = exec(["hold", "early"], once: true)
        let late = slow | sh("hold late; cat > /dev/null", once: true)"#;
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
fn a_live_command_that_emits_a_saved_name_again_is_not_told_to_resume() {
    let folder = Folder::new();
    let body = r#"
        let camera = sh("echo 0 > seg0; echo 1 > seg1; hold camera", live: true, emit: ["seg*"])
        camera.files | write_files("out")"#;
    let mut run = folder.start_body(body, "");
    run.until("a file has appeared", |_| folder.has("out/seg0"));
    let (state, _) = run.crash();
    folder.release("camera");
    let failed = folder.resume(&state, "--again camera").ends("failed");
    failed.assert_says("twice");
    assert!(failed.stderr.contains("offshoot run") && !failed.stderr.contains("offshoot resume"));
}
