//! A secret reaches the commands that use it, and nothing else.

use crate::support::*;

const KEY: &str = "-----BEGIN KEY-----\nq7Zr0wXk3mPv\nn4Jd8sLc2bYt\n-----END KEY-----\n";
/// The value of `OFFSHOOT_TOKEN` in every test.
const TOKEN: &str = "the-token-of-a-test-orchestrator";

fn assert_hidden(place: &str, content: &[u8]) {
    for part in KEY.lines().chain([TOKEN]) {
        assert!(!String::from_utf8_lossy(content).contains(part), "{place} shows {part}");
    }
}

#[test]
fn a_key_printed_a_byte_at_a_time_is_in_no_log_or_record() {
    let program = r#"treatment main(key: Secret, token: Secret) {
        let user = { sh('''
            printf %s "$KEY" > key
            for at in $(seq 0 $(wc -c < key)); do dd if=key bs=1 skip=$at count=1 status=none; printf . >&2; done
            sed 's/^/> /' key >&2
            echo "token $TOKEN" >&2
            hold printed
            exit 1''', env: { KEY: key, TOKEN: token }) on engine() } on engine()
        sh('''env >&2; tally listed''') on engine()
    }"#;
    let folder = Folder::new();
    folder.write("key.pem", KEY);
    let mut run = folder.start(program, "key=file:key.pem token=env:OFFSHOOT_TOKEN");
    run.until_held("printed", 1);
    folder
        .processes()
        .into_iter()
        .for_each(|pid| assert_hidden("a command line", processes::command_line(pid).concat().as_bytes()));
    run.until_held("listed", 1);
    let engine = run.engine_at(2);
    run.lose(&engine);
    run.until_held("printed", 2);
    folder.release("printed");
    let ended = run.ends("failed");
    assert!(ended.stderr.contains("> ***") && ended.stderr.contains("token ***"), "{}", ended.stderr);
    // The events and what the root printed are among these.
    for path in folder.files(".").iter().filter(|path| *path != "key.pem") {
        assert_hidden(path, &folder.read(path));
    }
    let log = folder.ask(&format!("logs {}", ended.state));
    assert!(log.contains("PATH="));
    assert_hidden("the log", log.replace('.', "").as_bytes());
}

#[test]
fn a_replaced_secret_stays_hidden_while_saved_outputs_hold_it() {
    for (save, show) in [
        ("cat", "cat"),
        ("base64", "base64 -d"),
        ("base64 -w5", "base64 -d"),
        ("gzip", "gunzip <"),
        ("cat <(seq 200000) -", "tail -1"),
    ] {
        let program = r#"treatment main(word: Secret) {
            let login = sh('''echo "user:$WORD" | SAVE > config''', env: { WORD: word }, keep: ["config"], once: true)
            sh('''SHOW config >&2; [ "$WORD" = third-one ]''', files: login.files, env: { WORD: word }) on engine()
        }"#;
        let (folder, first) = (Folder::new(), "q7Zr0wXk3mPv");
        folder.write("word", first);
        let state =
            folder.start(&program.replace("SAVE", save).replace("SHOW", show), "word=file:word").ends("failed").state;
        if save.starts_with("base64") {
            assert_hidden("the journal", &folder.read(&format!("{state}/journal")));
        }
        for (word, status) in [("second-one", "failed"), ("third-one", "succeeded")] {
            folder.write("word", word);
            assert_hidden("a message", folder.resume(&state, "").ends(status).stderr.as_bytes());
        }
        assert!(folder.ask(&format!("logs {state}")).contains("user:***"));
        folder.files(".").iter().for_each(|path| assert_hidden(path, &folder.read(path)));
    }
}

#[test]
fn without_its_key_a_run_goes_on_only_with_the_secrets_that_it_last_had() {
    let folder = Folder::new();
    folder.write(
        "p.flow",
        r#"treatment main(word: Secret) {
            let login = sh('''echo "user:$WORD" | gzip > config''', env: { WORD: word }, keep: ["config"], once: true)
            sh('''gunzip < config >&2; tally tries; false''', files: login.files)
        }"#,
    );
    let said = |line: &str, settings: &str, word: &str, code| {
        let mut root = folder.command(env!("CARGO_BIN_EXE_offshoot"));
        let output = root
            .args(line.split(' '))
            .env("XDG_CONFIG_HOME", folder.path(settings))
            .env("WORD", word)
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        assert_eq!(output.status.code(), Some(code), "{said}");
        assert_hidden("a message", said.as_bytes());
        said
    };
    said("run p.flow word=env:WORD --state state", "here", "q7Zr0wXk3mPv", 1);
    assert!(said("resume state", "here", "second-one", 1).contains("user:***"));

    let journal = folder.read("state/journal");
    assert!(said("resume state", "elsewhere", "third-one", 2).contains("elsewhere/offshoot/secrets.key"));
    assert!(folder.read("state/journal") == journal && folder.tally("tries") == 2);
    assert!(said("resume state", "elsewhere", "second-one", 1).contains("user:***"));
    assert!(said("resume state", "elsewhere", "third-one", 1).contains("user:***"));
    folder.files(".").iter().for_each(|path| assert_hidden(path, &folder.read(path)));
}

#[test]
fn a_cancel_with_a_changed_secret_and_no_key_cleans_up_and_shows_no_earlier_value() {
    let program = r#"treatment main(word: Secret) {
        sh('''echo "$WORD" > "$LC_TEST_FOLDER/saved"; hold go''', env: { WORD: word })
    }
    treatment finally(status: String, reason: String) {
        sh('''cp "$LC_TEST_FOLDER/saved" .; cat saved >&2; echo "$HOW" > "$LC_TEST_FOLDER/tidied"; ENDING''',
            env: { HOW: "{status}: {reason}" }) on engine()
            | lines() | filter(line => to_int(line) > 0) | each(line => exec(["echo", line]))
    }"#;
    for ending in ["exit 1", "cat saved"] {
        let folder = Folder::new();
        let program = program.replace("ENDING", ending);
        folder.write("word", "q7Zr0wXk3mPv");
        let mut run = folder.start(&program, "word=file:word --lease 1s");
        run.until_held("go", 1);
        let (state, _) = run.crash();
        folder.write("word", "second-one");
        let mut cancel = folder.command(env!("CARGO_BIN_EXE_offshoot"));
        let output = cancel.args(["cancel", &state]).env("XDG_CONFIG_HOME", folder.path("elsewhere")).output().unwrap();
        assert_hidden("a message", &[output.stdout, output.stderr.clone()].concat());
        assert_eq!(folder.text("tidied"), "cancelled: the run was cancelled\n");
        // The journal may have the command's `stdout`, which is data.
        for path in folder.files(&state).iter().filter(|path| *path != "journal") {
            assert_hidden(path, &folder.read(&format!("{state}/{path}")));
        }
        assert!(String::from_utf8_lossy(&output.stderr).contains("key is missing"));
    }
}

#[test]
fn resume_reads_a_secret_again() {
    let program = r#"treatment main(word: Secret) {
        sh('''[ "$WORD" = right ]; printf '<%s>' "$WORD"''', env: { WORD: word }) on engine() | write("out")
    }"#;
    let folder = Folder::new();
    folder.write("word", "wrong\n");
    let state = folder.start(program, "word=file:word").ends("failed").state;
    folder.write("word", "\u{feff}right\r\n");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("out"), "<right>");
}

#[test]
fn a_secret_that_is_written_out_missing_or_used_as_text_is_refused() {
    let folder = Folder::new();
    folder.write("empty", "\n");
    let plain = "treatment main(token: Secret) {}";
    for (program, words, reason) in [
        (plain, &*format!("token={TOKEN}"), "never as its value"),
        (plain, "token=env:NO_SUCH_VARIABLE", "isn't set"),
        (plain, "token=file:missing", "cannot read `missing`"),
        (plain, "token=file:empty", "from 4 bytes"),
        (r#"treatment main(token: Secret) { exec(["echo", "{token}"]) }"#, "", "can't be turned into text"),
        (r#"treatment main(token: Secret) { exec([token]) }"#, "", "mismatched types"),
        ("treatment main(tokens: List<Secret>) {}", "", "a parameter of its own"),
    ] {
        let ended = folder.start(program, words).ends("invalid");
        assert_hidden("the refusal", format!("{}{}", ended.assert_says(reason).stderr, ended.outcome).as_bytes());
        assert!(!folder.has(&ended.state));
    }
}

#[test]
fn a_secret_is_hidden_when_it_is_encoded_and_in_a_later_commands_log() {
    let program = r#"treatment main(word: Secret) {
        let given = sh('''set -x; test -n "$WORD"; set +x; echo "user:$WORD" | base64 >&2; echo "$WORD"''', env: { WORD: word })
        given | sh('''printf 'later ' >&2; while read -rn1 letter; do printf %s "$letter" >&2; sleep 0.01; done''') on engine()
    }"#;
    let folder = Folder::new();
    folder.write("word", "it's/Xq7Zr0wXk3");
    let ended = folder.start(program, "word=file:word").succeeds();
    for log in [folder.ask(&format!("logs {}", ended.state)), ended.stderr] {
        // A line that is slow to end is shown in parts.
        assert!(["test -n '***'", "dXNlcjp***", "later "].iter().all(|line| log.contains(line)), "{log}");
        assert!(log.matches("***").count() == 3 && !log.contains("Xq7"), "{log}");
    }
}

#[test]
fn stderr_is_masked_for_its_reader_and_stdout_is_not() {
    let program = r#"treatment main(word: Secret) {
        let plain = sh('''
            (set -x; : "$WORD"); printf %s "${WORD:0:6}" >&2; sleep 0.1; echo "${WORD:6}" >&2; printf q7 >&2; echo "$WORD"
        ''', env: { WORD: word }) on engine()
        let worker = items([0]) | to_json() | sh('''
            read -r line; printf "$WORD q7" >&2; echo "${line%%,*}, \"result\": 1}"; read -r line
        ''', env: { WORD: word }, worker: true)
        plain.stderr | write("stderr"); plain.stdout | write("stdout"); worker.stderr | write("worker")
    }"#;
    let folder = Folder::new();
    folder.write("word", "q7Zr0wXk3n4J");
    folder.start(program, "word=file:word").succeeds();
    let saved = ["stderr", "worker", "stdout"].map(|name| folder.text(name));
    assert_eq!(saved, ["+ : ***\n***\nq7", "*** q7", "q7Zr0wXk3n4J\n"]);
}

#[test]
fn the_gap_in_a_logged_stdout_leaves_no_part_of_a_secret() {
    let handed_on =
        "sh('''echo $WORD''', env: { WORD: word }) | sh('''yes | head -c 4194260; cat; seq 20000; exit 1''')";
    let encoded = "sh('''seq 700000; echo $WORD | base64; yes | head -c 16000; exit 1''', env: { WORD: word })";
    for call in [handed_on, encoded] {
        let folder = Folder::new();
        folder.write("word", "q7Zr0w".repeat(100));
        let program = format!("treatment main(word: Secret) {{ {call} | write(\"out\") }}");
        let ended = folder.start(&program, "word=file:word").ends("failed");
        let log = folder.ask(&format!("logs {}", ended.state));
        assert!(log.contains("the middle of its stdout is left out"));
        assert!(!log.contains("q7Zr0w") && !log.contains("cTdacjB3"), "{call}");
    }
}

#[test]
fn no_process_shows_a_secret_or_a_token_in_its_environment() {
    let folder = Folder::new();
    folder.write(
        "p.flow",
        r#"treatment main(word: Secret) {
        sh('''echo "$WORD"; for ((p = PPID, n = 0; n < 3; n++)); do
            tr '\0' '\n' < /proc/$p/environ || :; p=$(grep PPid /proc/$p/status | cut -f2)
        done''', env: { WORD: word }) on engine() | write("out")
    }"#,
    );
    let mut root = folder.command(env!("CARGO_BIN_EXE_offshoot"));
    assert!(
        root.args(["run", "-q", "p.flow", "word=env:PLAIN"]).env("PLAIN", "q7Zr0wXk3mPv").status().unwrap().success()
    );
    let out = folder.text("out");
    let shown = out.strip_prefix("q7Zr0wXk3mPv\n").unwrap();
    assert!(shown.contains("OFFSHOOT_TOKEN="));
    assert_hidden("an environment", shown.as_bytes());
}

#[test]
fn a_failure_that_quotes_data_hides_a_secret_in_it_even_when_cut_short() {
    let program = r#"treatment main(key: Secret) {
        sh('''echo "$KEY"''', env: { KEY: key }) | text() | to_int() | range() | count()
    }"#;
    for secret in ["q7Zr0wXk".to_owned(), format!("q7Zr0wXk{}", "n4Jd8sLc2b".repeat(9))] {
        let folder = Folder::new();
        folder.write("key", secret);
        let ended = folder.start(program, "key=file:key").ends("failed");
        ended.assert_says("can't turn \"***");
        let kept = ["events.jsonl", "outcome.json"].map(|name| folder.text(&format!("{}/{name}", ended.state)));
        assert!(kept.iter().chain([&ended.stderr]).all(|text| !text.contains("q7Zr")));
    }
}

#[test]
fn an_optional_secret_that_is_missing_sets_no_variable() {
    let program = r#"treatment main(token: Option<Secret>) {
        sh('''echo "$A ${T-unset}" | tee /dev/stderr''', env: { A: is_some(token), T: token }) on engine() | stdout()
    }"#;
    let folder = Folder::new();
    assert_eq!(folder.run(program, "").text(), "false unset\n");
    assert_eq!(folder.run(program, "token=").text(), "false unset\n");
    let given = folder.start_in("given", program, "token=env:OFFSHOOT_TOKEN").succeeds();
    assert_eq!(given.text(), format!("true {TOKEN}\n"));
    assert!(folder.ask("logs given").contains("true ***"));
}
