//! `resume` and `cancel` check before they change anything.

use super::{GATE, shell, write_main};
use crate::seaweed::{get, put, with_bucket};
use crate::support::*;

#[test]
fn a_run_that_cannot_be_resumed_can_still_be_cancelled() {
    let program = r#"treatment main() { read("source") | sh("cat; hold main") | write("out") }
        treatment finally() { sh("tally finally") }"#;
    let folder = Folder::new();
    folder.write("source", "one");
    let mut run = folder.start(program, "--lease 1s");
    run.until_held("main", 1);
    let (state, _) = run.crash();
    folder.write("source", "another");
    folder.ask(&format!("cancel {state}"));
    assert_eq!(folder.tally("finally"), 1);
}

#[test]
fn cancel_leaves_what_is_unprinted_for_resume() {
    let program = r#"treatment main() { random_bytes(3MiB) | stdout() }
        treatment finally() { sh("true") }"#;
    let folder = Folder::new();
    let mut run = folder.start(program, "--lease 1s");
    run.until("all is acknowledged", |events| events.acknowledged("stdout") == 3 * MIB);
    let (state, first) = run.crash();
    assert_eq!(folder.offshoot(&format!("cancel {state}")).stdout.len(), 0);
    let rest = folder.resume(&state, "").succeeds().stdout;
    assert_same(&[&first[..3 * MIB - rest.len()], &rest].concat(), &noise(3 * MIB, 0));
}

#[test]
fn a_run_whose_folder_has_moved_is_refused_until_it_is_back() {
    let folder = Folder::new();
    let body = format!(r#"sh('''{GATE}; echo b''', after: [sh("echo a") | write("out/a")]) | write("out/b")"#);
    write_main(&folder, "project/main.flow", &body);
    let script = "(cd project; ! offshoot run main.flow --state .offshoot/state); touch go; mv project renamed
        (cd renamed; offshoot resume .offshoot/state 2>&1 | grep -c 'working directory .*project. has gone'); test ! -e project
        mv renamed project; offshoot resume project/.offshoot/state; cat project/out/*";
    assert_eq!(shell(&folder, script), "1\na\nb");
}

#[test]
fn a_refused_copy_leaves_the_live_roots_empty_staging_file() {
    let folder = Folder::new();
    let mut run = folder.start_body(r#"sh("hold main; echo it") | write("out")"#, "");
    run.until_held("main", 1);
    run.status_where("it stages", |status| status["outputs"][0]["staging"].is_string());
    shell(&folder, &format!("cp -a {} copy", run.state));
    folder.resume("copy", "--again write").exits().assert_says("another root");
    folder.release("main");
    run.succeeds();
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_resume_that_a_changed_source_refuses_leaves_the_live_root() {
    let body = r#"let saved = read("s3://test/refused/in") | write("s3://test/refused/copy")
        sh("hold main; echo done", after: [saved]) | write("s3://test/refused/last")"#;
    with_bucket(|| {
        let folder = Folder::new();
        put("refused/in", b"one");
        let mut run = folder.start_in("s3://test/refused-state", &format!("treatment main() {{\n{body}\n}}"), "");
        run.until_held("main", 1);
        put("refused/in", b"two");
        let resume = "OFFSHOOT_LOCAL_STATE=elsewhere offshoot resume s3://test/refused-state --events other 2>&1 || :";
        let said = shell(&folder, resume);
        assert!(said.contains("has changed"), "{said}");
        folder.release("main");
        run.succeeds();
        assert_eq!(get("refused/last").unwrap(), b"done\n");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_acknowledged_object_that_was_taken_away_is_not_made_again() {
    let program = r#"treatment main() {
        sh("hold main", after: [sh("tally made; echo first") | write("s3://test/taken/first")])
    }"#;
    with_bucket(|| {
        let folder = Folder::new();
        let mut run = folder.start_in("s3://test/taken-state", program, "--lease 1s");
        run.until_held("main", 1);
        let (state, _) = run.crash();
        offshoot_s3::wait(async {
            offshoot_s3::Object::parse("s3://test/taken/first")?.remove().await;
            Ok::<_, offshoot_s3::Error>(())
        })
        .unwrap();
        folder.release("main");
        folder.resume(&state, "").succeeds();
        assert_eq!((get("taken/first"), folder.tally("made")), (None, 1));
    });
}
