//! A state that isn't the only record of its run: a copy, or one that another machine has carried on.

use super::shell;
use crate::seaweed::{get, keys, put, with_bucket};
use crate::support::*;

const DEPLOYS: &str = r#"treatment main() {
    let first = sh("tally first", once: true)
    let deploy = sh("tally deploy", once: true, after: [sh("hold main", after: [first | write("first")])])
}"#;

/// A run that has died before its deployment.
fn interrupted(folder: &Folder, state: &str) {
    let mut run = folder.start_in(state, DEPLOYS, "--lease 1s");
    run.until_held("main", 1);
    run.crash();
    folder.release("main");
}

#[track_caller]
fn assert_deploys_only_if_asked(folder: &Folder, state: &str) {
    // The doubt outlasts a resume.
    for _ in 0..2 {
        folder.resume(state, "").ends("failed").assert_says("is a copy").assert_says("--again 'deploy'");
    }
    assert_eq!(folder.tally("deploy"), 1);
    folder.resume(state, "--again deploy").succeeds();
    assert_eq!((folder.tally("first"), folder.tally("deploy")), (1, 2));
}

#[test]
fn a_restored_state_does_not_repeat_a_once_command_that_ran_after_its_backup() {
    for restore in ["rm -r state; mv backup state", "rm state/outcome.json; cp -a backup/. state"] {
        let folder = Folder::new();
        interrupted(&folder, "state");
        shell(&folder, "cp -a state backup");
        folder.resume("state", "").succeeds();
        shell(&folder, restore);
        assert_deploys_only_if_asked(&folder, "state");
    }
}

#[test]
fn a_journal_that_alone_is_restored_does_not_repeat_it_either() {
    let folder = Folder::new();
    let program = DEPLOYS.replace("tally deploy", r#"tally deploy; test -e \"$LC_TEST_FOLDER/mended\""#);
    let mut run = folder.start_in("state", &program, "--lease 1s");
    run.until_held("main", 1);
    shell(&folder, "cp state/journal backup");
    folder.release("main");
    run.ends("failed");
    shell(&folder, "cp backup state/journal; touch mended");
    assert_deploys_only_if_asked(&folder, "state");
}

#[test]
fn a_state_that_was_renamed_or_backed_up_by_links_is_no_copy() {
    let folder = Folder::new();
    interrupted(&folder, "state");
    shell(&folder, "mv state moved; chmod -R u+w moved; cp -al moved links");
    folder.resume("moved", "").succeeds();
    assert_eq!(folder.tally("deploy"), 1);
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_state_that_is_copied_in_a_store_does_not_repeat_it_either() {
    with_bucket(|| {
        let folder = Folder::new();
        interrupted(&folder, "s3://test/original");
        for key in keys("original") {
            put(&key.replace("original", "backup"), &get(&key).unwrap());
        }
        folder.resume("s3://test/original", "").succeeds();
        assert_deploys_only_if_asked(&folder, "s3://test/backup");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_success_is_known_on_another_machine() {
    let program = r#"treatment main() {} treatment finally() { sh("tally finally") }"#;
    with_bucket(|| {
        let folder = Folder::new();
        folder.start_in("s3://test/known-success", program, "").succeeds();
        shell(&folder, r#"rm -r "$OFFSHOOT_LOCAL_STATE"/*"#);
        let ended = folder.resume("s3://test/known-success", "").succeeds();
        assert_eq!(folder.tally("finally"), 1, "{}", ended.stderr);
    });
}
