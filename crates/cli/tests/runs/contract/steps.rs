//! Several commands in one working folder.

use crate::support::*;

#[test]
fn steps_share_a_folder_and_have_their_own_statuses() {
    let body = r#"
        let run = "in\n" | bytes() | steps((
            zero: '''cat - given > made; seq 50000; exit 3''',
            last: ["cat", "-", "made"],
            also: '''exit 4''',
        ), files: "file\n" | bytes() | file("given"), keep: ["made"], check: false) on engine()
        let statuses = "{run.status.zero} {run.status.last} {run.status.also}" | bytes()
        concat(run.stdout | lines() | skip(49999) | unlines(), run.files | each(f => f.data), statuses) | stdout()"#;
    assert_eq!(printed(body), "50000\nin\nfile\nin\nfile\n3 0 4");
}

#[test]
fn a_failed_step_is_named_with_its_own_log_and_ends_the_sequence() {
    let steps = r#"steps((
        build: '''echo compiling; echo built > made''',
        test: '''echo broken; exit 2''',
        ship: '''tally ship''',
    ), keep: ["made"]) on engine()"#;
    let folder = Folder::new();
    let ended = folder.start_body(&format!("let ci = {steps}"), "").ends("failed");
    assert_eq!((&ended.outcome["subgraph"], &ended.outcome["exit_code"]), (&"ci/steps/test".into(), &2.into()));
    let [build, test] = ["build", "test"].map(|step| folder.ask(&format!("logs {} ci/steps/{step}", ended.state)));
    assert!(build.contains("compiling") && !build.contains("broken"), "{build}");
    assert!(test.contains("broken") && !test.contains("compiling"), "{test}");

    folder
        .start_body(&format!("let ci = try {{ {steps} }}\nif ci.ok {{}}\nci.files | write_files(\"out\")"), "")
        .succeeds();
    assert_eq!((folder.text("out/made"), folder.tally("ship")), ("built\n".into(), 0));
}

#[test]
fn a_lost_engine_redoes_the_sequence_and_a_cancel_starts_no_further_step() {
    let body = r#"
        steps((first: '''tally first >> made''', wait: '''hold go''', last: '''tally last >&2; cat made'''), check: false)
            on engine() | write("out")"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "");
    run.until_held("go", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("go", 2);
    folder.ask(&format!("cancel {}", run.state));
    let state = run.ends("cancelled").state;
    folder.release("go");
    folder.resume(&state, "").succeeds();
    assert_eq!((folder.text("out"), folder.tally("last")), ("3\n".into(), 1));
}
