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

#[test]
fn a_step_has_its_own_condition_and_variables() {
    let body = r#"
        let missing: Option<String> = none
        let run = range(100000) | to_json() | steps((
            first: (run: ["echo", unwrap(missing)], if: is_some(missing)),
            own: (run: '''echo "$A $B ${C-unset}"; exit 1''', env: { B: 2, C: missing }),
            plain: '''echo "$A $B"''',
            publish: (run: '''echo published''', when: "succeeded"),
            logs: (run: '''echo collected''', when: "failed", if: exec(["true"]).status == 0),
        ), env: { A: "a", B: "x" } + { B: "b" }, check: false) on engine()
        concat(run.stdout, items([run.status]) | to_json()) | stdout()"#;
    let statuses = r#"{"first":null,"logs":0,"own":1,"plain":0,"publish":null}"#;
    assert_eq!(printed(body), format!("a 2 unset\na b\ncollected\n{statuses}\n"));
}

#[test]
fn steps_after_a_failure_have_the_services_and_leave_the_failure_as_it_was() {
    let failures = [
        ("'''exit 2'''", "status 2"),
        ("(run: '''sleep 1000''', timeout: 100ms)", "timeout"),
        (r#"["./nowhere"]"#, "could not be started"),
    ];
    for (test, cause) in failures {
        let body = format!(
            r#"let ci = steps((
                test: {test},
                ship: '''tally ship''',
                logs: (run: '''kill -0 "$(cat pid)"; echo collected; exit 9''', when: "failed"),
                tidy: (run: '''tally tidy''', when: "always"),
                last: '''tally ship''',
            ), services: (db: (run: '''echo $$ > pid; exec sleep 1000''', ready: '''test -s pid''')), repeatable: true) on engine()
            ci | append("out")"#
        );
        let folder = Folder::new();
        let ended = folder.start_body(&body, "").ends("failed");
        assert_eq!(ended.outcome["subgraph"], "ci/steps/test");
        assert!(ended.outcome["message"].as_str().unwrap().contains(cause), "{}", ended.outcome);
        assert_eq!((folder.tally("ship"), folder.tally("tidy")), (0, 1));
        let log = folder.ask(&format!("logs {} ci/steps/logs", ended.state));
        assert!(log.contains("collected\n[this step has failed too: it ended with status 9]"), "{log}");
        assert_eq!(std::fs::read(folder.path("out")).unwrap_or_default(), b"");
    }
}

#[test]
fn a_caught_failure_has_the_failed_steps_name_and_log() {
    let body = r#"
        let ci = try { steps((test: '''echo broken >&2; exit 2''', logs: (run: '''echo later >&2; echo 1 > kept''', when: "failed")), keep: ["kept"]) }
        concat(ci.files | each(f => f.data), "{ci.failures[0].name}: {ci.failures[0].message}" | bytes()) | stdout()"#;
    assert_eq!(printed(body), "1\nci/steps/test: the command ended with status 2 (its log ends: broken)");
}

#[test]
fn a_secret_reaches_only_its_step_and_a_condition_is_in_the_caches_key() {
    let folder = Folder::new();
    folder.write("token", "hunter2-hunter2");
    folder.write(
        "job.flow",
        r#"treatment main(token: Secret, release: Bool) {
            steps((
                test: '''echo "${TOKEN-none}"''',
                publish: (run: '''echo "is $TOKEN" >&2; echo "${#TOKEN}"''', if: release, env: { TOKEN: token }),
                last: '''echo "${TOKEN-none}"''',
            ), cache: true) on engine() | stdout()
        }"#,
    );
    for (state, release) in [true, false, true].into_iter().enumerate() {
        let printed =
            folder.ask(&format!("run job.flow token=file:token release={release} --cache cache --state s{state}"));
        assert_eq!(printed, if release { "none\n15\nnone\n" } else { "none\nnone\n" });
        let log = folder.ask(&format!("logs s{state}"));
        assert!(log.contains(if release { "is ***" } else { "[skipped: its `if` is false]" }), "{log}");
    }
}

#[test]
fn a_local_run_has_only_its_own_kind_of_processor() {
    let on = |arch| format!("let workers = pool(size: 1, arch: \"{arch}\")\nexec([\"echo\"]) on workers | stdout()");
    assert_eq!(printed(&on(std::env::consts::ARCH)), "\n");
    let ended = Folder::new().start_body(&on("s390x"), "").ends("no_engine");
    assert!(ended.outcome["message"].as_str().unwrap().contains("has s390x machines"), "{}", ended.outcome);
}

#[test]
fn a_step_after_a_failure_may_declare_more_than_a_pipe_holds() {
    let body = r#"steps((
        test: '''exit 3''',
        logs: (run: '''seq 50000 > "$OFFSHOOT_EMIT"; tally logs''', when: "failed"),
    ), emit: ["*.log"], emit_when: "named").files | write_files("logs")"#;
    let folder = Folder::new();
    folder.start_body(body, "").ends("failed").assert_says("status 3");
    assert_eq!(folder.tally("logs"), 1);
}
