//! Test reports, and the shell among a failed step's files.

use crate::support::*;

const PYTEST: &str = include_str!("../../../../commands/src/attempt/reports/samples/pytest.xml");

fn message(ended: &Ended) -> &str {
    ended.outcome["message"].as_str().unwrap()
}

#[test]
fn reports_are_kept_however_the_command_ends() {
    let long = format!("{PYTEST}{}", "\n".repeat(1 << 20));
    for (end, status) in [("true", "succeeded"), ("exit 1", "failed"), ("sleep 1000", "failed")] {
        let (folder, timeout) = (Folder::new(), if end.starts_with("sleep") { "100ms" } else { "1h" });
        folder.write("made", &long);
        let body = format!(
            r#"let ci = steps((
                test: '''mkdir out; cp made out/junit.xml; echo hello > out/other.xml; ln -s ../made out/link.xml''',
                end: (run: '''{end}''', timeout: {timeout}),
                tidy: (run: '''true''', when: "always"),
            ), files: read_files("made"), reports: ["out/*.xml"], retries: 1) on engine()"#
        );
        let ended = folder.start_body(&body, "").ends(status);
        let (attempts, kept) = (1 + usize::from(status == "failed"), format!("{}/commands.reports", ended.state));
        assert_eq!(folder.files(&kept).len(), 2 * attempts);
        assert!(folder.text(&format!("{kept}/ci/steps/{attempts}/out/junit.xml")) == long);
        assert_eq!(message(&ended).contains(". 2 of 3 tests failed: `test_cart::test_label["), status == "failed");
        assert!(folder.ask(&format!("logs {}", ended.state)).contains("[reports: `out/other.xml`: it isn't JUnit"));
        let events = folder.text(&format!("{}/events.jsonl", ended.state));
        let event: serde_json::Value =
            events.lines().rfind(|it| it.contains("command_finished")).unwrap().parse().unwrap();
        assert_eq!(event["failed_step"].as_str(), (status == "failed").then_some("end"));
        assert_eq!(event["tests"]["failures"][1]["message"], r#"failed on setup with "RuntimeError: no database""#);
    }
}

#[test]
fn a_shell_has_the_failed_steps_files_and_variables() {
    let body = r#"let ci = steps((
        build: '''mkdir -p out/empty; echo 'cat given "$HOME/h"' > out/test; chmod +x out/test; chmod 555 out; ln -s out/test link
            mkfifo pipe; truncate -s 1G large; echo home > "$HOME/h"; tally build''',
        test: (run: '''exit 3''', env: { B: "own" }),
        logs: (run: '''true''', when: "failed", env: { B: "later" }),
    ), env: { A: "a", B: "b" }, files: "in\n" | bytes() | file("given")) on engine()"#;
    let folder = Folder::new();
    let state = folder.start_body(body, "").ends("failed").state;
    folder.write("look.sh", r#"set -e; ./link; echo "$A $B"; test -d out/empty; rm given; exit 7"#);
    for name in ["ci/steps/test", "ci"] {
        let typed = std::fs::File::open(folder.path("look.sh")).unwrap();
        let ran =
            folder.command(env!("CARGO_BIN_EXE_offshoot")).args(["shell", &state, name]).stdin(typed).output().unwrap();
        let [printed, said] = [ran.stdout, ran.stderr].map(|text| String::from_utf8(text).unwrap());
        assert_eq!((&*printed, ran.status.code()), ("in\nhome\na own\n", Some(7)), "{said}");
        assert!(said.contains("exit 3") && said.contains("only 64 MiB are saved"), "{said}");
    }
    let refused = folder.offshoot(&format!("shell {state} c"));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("no failure of `c`, but has those of `ci/steps`"));
    assert_eq!(folder.tally("build"), 1);
}

#[test]
fn no_secret_is_kept_with_a_failure() {
    let folder = Folder::new();
    folder.write("token", "hunter2-hunter2");
    let program = r#"treatment main(token: Secret) {
        steps((
            build: '''echo built > made''',
            publish: (env: { TOKEN: token }, run: '''
                echo "$TOKEN" | tr a-z A-Z > key; touch -d 2001-01-01 key
                echo "<testsuite><testcase name='$TOKEN'><error/></testcase></testsuite>" > junit.xml; exit 1'''),
        ), reports: ["junit.xml"]) on engine()
    }"#;
    let ended = folder.start(program, "token=file:token").ends("failed");
    assert!(message(&ended).ends_with("1 of 1 tests failed: `***`"), "{}", ended.outcome);
    assert_eq!(folder.ask(&format!("shell {} -- ls", ended.state)), "made\n");
    assert!(!folder.ask(&format!("shell {} -- env", ended.state)).contains("hunter2"));
    assert_eq!(folder.command("grep").args(["-r", "hunter2", &ended.state]).status().unwrap().code(), Some(1));
}

#[test]
fn a_secret_that_came_as_data_is_masked_in_all_that_is_kept() {
    let folder = Folder::new();
    folder.write("token", "hunter2-hunter2");
    let program = r#"treatment main(token: Secret) {
        let login = sh('''printf "key=$TOKEN;" | tee rc''', env: { TOKEN: token }, keep: ["rc"])
        let given = login.stdout | text()
        exec(["sh", "-c", "cp rc ~; cp rc junit.xml; exit 1", given],
            files: login.files, env: { GIVEN: given }, reports: ["junit.xml"]) on engine()
    }"#;
    let state = folder.start(program, "token=file:token").ends("failed").state;
    folder.write("look.sh", r#"cat rc ~/rc; echo "$GIVEN""#);
    let typed = std::fs::File::open(folder.path("look.sh")).unwrap();
    let ran = folder.command(env!("CARGO_BIN_EXE_offshoot")).args(["shell", &state]).stdin(typed).output().unwrap();
    let [printed, said] = [ran.stdout, ran.stderr].map(|text| String::from_utf8(text).unwrap());
    assert_eq!(printed, "key=***************;key=***************;key=***;\n", "{said}");
    assert!(said.contains("key=***;") && said.contains("a secret in them is overwritten"), "{said}");
    assert_eq!(folder.text(&format!("{state}/commands.reports/exec/1/junit.xml")), "key=***;");
}

#[test]
fn only_a_failure_that_fails_the_run_sends_its_folders() {
    let body = r#"let caught = try { steps((a: '''touch made''', b: '''tally caught; exit 1''')).stdout }
        sh('''exit 1''', check: false)
        sh('''test "$(tally retried)" = 2''', retries: 1)"#;
    let folder = Folder::new();
    let state = folder.start_body(body, "").ends("succeeded").state;
    assert_eq!((folder.tally("caught"), folder.tally("retried")), (1, 2));
    assert!(!folder.has(&format!("{state}/commands.failed")));
}

#[test]
fn a_report_that_is_huge_or_in_utf_16_is_passed_over_by_name() {
    let body = r#"sh('''truncate -s 1G huge.xml; printf '\377\376<\0' > wide.xml''', reports: ["*.xml"])"#;
    let folder = Folder::new();
    let state = folder.start_body(body, "").ends("succeeded").state;
    let log = folder.ask(&format!("logs {state}"));
    assert!(log.contains("`huge.xml`: it is passed over") && log.contains("`wide.xml`: it is UTF-16"), "{log}");
    assert!(!folder.has(&format!("{state}/commands.reports")));
}

#[test]
fn artifacts_are_kept_byte_for_byte_however_the_command_ends() {
    for (end, status) in [("true", "succeeded"), ("exit 1", "failed")] {
        let folder = Folder::new();
        folder.write("given.png", b"\xFF\xFE\0<");
        let body = format!(
            r#"let ui = sh('''mkdir shots; cp given.png shots/a.png; seq 200000 > shots/long.png; : > empty.png
                truncate -s 65M large.png; ln -s given.png link.png; echo '<testsuite/>' > r.xml; {end}''',
                files: read_files("given.png"), artifacts: ["**/*.png", "none"], reports: ["r.xml"]) on engine()"#
        );
        let ended = folder.start_body(&body, "").ends(status);
        let kept = format!("{}/commands.artifacts/ui/sh/1", ended.state);
        assert_eq!(folder.files(&kept).len(), 3);
        assert_eq!(folder.read(&format!("{kept}/shots/a.png")), folder.read("given.png"));
        let numbers = String::from_iter((1..=200_000).map(|number| format!("{number}\n")));
        assert!(folder.text(&format!("{kept}/shots/long.png")) == numbers);
        assert!(folder.read(&format!("{kept}/empty.png")).is_empty());
        assert_eq!(folder.files(&format!("{}/commands.reports", ended.state)).len(), 1);
        let log = folder.ask(&format!("logs {}", ended.state));
        assert!(log.contains("[artifacts: `large.png`: it isn't kept") && !log.contains("JUnit"), "{log}");
    }
}

#[test]
fn artifacts_are_masked_and_a_hit_in_the_cache_gives_them_again() {
    let folder = Folder::new();
    folder.write("word", "hunter2");
    let program = r#"treatment main(word: Secret) {
        let ui = sh('''tally ui; echo "key=$W" > a.txt; : > b.txt; echo c > c.txt''',
            env: { W: word }, artifacts: ["*.txt"], cache: true)
    }"#;
    for _ in 0..2 {
        let ended = folder.start(program, "word=file:word --cache cache").ends("succeeded");
        let read = |name| folder.read(&format!("{}/commands.artifacts/ui/sh/1/{name}.txt", ended.state));
        assert_eq!(["a", "b", "c"].map(read), [&b"key=***\n"[..], b"", b"c\n"]);
    }
    assert_eq!(folder.tally("ui"), 1);
}

#[test]
fn artifacts_in_cache_folders_are_neither_kept_twice_nor_expected_again() {
    let folder = Folder::new();
    let body = r#"let ui = sh('''tally ui; mkdir -p target; echo >> target/runs; : > "target/$(wc -l < target/runs).png"''',
        cache_folders: ["target"], artifacts: ["target/*.png"]) on engine()"#;
    for run in 1..=2 {
        let kept = format!("{}/commands.artifacts", super::cache_folders::start(&folder, body, "").succeeds().state);
        assert!(folder.has(&format!("{kept}/ui/sh/1/target/{run}.png")));
        assert_eq!(folder.files(&kept).len(), 1);
    }
    assert_eq!(folder.tally("ui"), 2);
}

#[test]
fn naming_a_file_in_artifacts_does_not_take_it_from_a_warm_build() {
    for name in ["target", "**/t*t"] {
        let folder = Folder::new();
        let body = format!(
            r#"let site = sh('''mkdir -p target; cd target
                if [ ! -e stamp ]; then tally draw >&2; echo picture > a.png; touch stamp; fi
                cat ../page $(find . -name '*.png') | tee site.txt''',
                files: read_files("page"), cache_folders: ["{name}"], artifacts: ["target/*.png", "target/*.txt"]) on engine()
            site.stdout | stdout()"#
        );
        for (page, artifacts) in [("one", 2), ("two", 1)] {
            folder.write("page", page);
            let ended = super::cache_folders::start(&folder, &body, "").succeeds();
            assert_eq!(ended.text().trim_end(), format!("{page}picture"));
            assert_eq!(folder.files(&format!("{}/commands.artifacts", ended.state)).len(), artifacts);
        }
        assert_eq!(folder.tally("draw"), 1);
    }
}
