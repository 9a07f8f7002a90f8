//! `stdin()` can't be read twice, so what is saved of it must be whole, and the same on `resume`.

use crate::support::processes::Signal;
use crate::support::{Folder, MIB, Run, assert_same, noise};
use std::io::Write;

/// The run may refuse its input half-way.
fn offer(run: &mut Run<'_>, input: &[u8]) {
    _ = run.take_input().write_all(input);
}

#[test]
fn an_end_that_comes_with_a_signal_is_not_the_end_of_the_input() {
    let folder = Folder::new();
    let program = r#"
        treatment main() { stdin() | append("out") }
        treatment finally() { exec(["hold", "finally"]) }"#;
    let mut run = folder.start(program, "");
    run.feed(b"first ");
    run.until("it was acknowledged", |events| events.acknowledged("out") > 0);
    folder.signal(run.pid(), Signal::INT);
    run.until_held("finally", 1);
    drop(run.take_input());
    folder.release("finally");
    let state = run.ends("cancelled").state;
    let mut resumed = folder.resume(&state, "");
    offer(&mut resumed, b"first second");
    resumed.succeeds();
    assert_eq!(folder.text("out"), "first second");
}

#[test]
fn resume_compares_the_input_that_was_dropped() {
    let (folder, input) = (Folder::new(), noise(24 * MIB, 0));
    let mut run = folder.start_body(r#"stdin() | append("out")"#, "--spool 8MiB");
    run.feed(&input[..20 * MIB]);
    run.until("it was acknowledged", |events| events.acknowledged("out") == 20 * MIB);
    let (state, _) = run.crash();
    let mut other = input.clone();
    other[0] ^= 1;
    let mut refused = folder.resume(&state, "");
    offer(&mut refused, &other);
    refused.ends("failed").assert_says("differs in its first");
    let mut resumed = folder.resume(&state, "");
    offer(&mut resumed, &input);
    resumed.succeeds();
    assert_same(&folder.read("out"), &input);
}

#[test]
fn input_is_kept_for_a_call_that_has_yet_to_start() {
    let (folder, input) = (Folder::new(), noise(24 * MIB, 0));
    let body = r#"
        stdin() | append("early")
        if exec(["hold", "late"], repeatable: true).status == 0 { stdin() | append("late") }"#;
    let mut run = folder.start_body(body, "--spool 40MiB");
    offer(&mut run, &input);
    run.until("one reader had it all", |events| events.acknowledged("early") == input.len());
    folder.release("late");
    run.succeeds();
    assert_same(&folder.read("late"), &input);
}

#[test]
fn input_that_two_calls_have_read_is_dropped() {
    let (folder, input) = (Folder::new(), noise(64 * MIB, 0));
    let mut run = folder.start_body("stdin() | append(\"one\")\nstdin() | append(\"other\")", "--spool 32MiB");
    offer(&mut run, &input);
    run.succeeds();
    ["one", "other"].into_iter().for_each(|name| assert_same(&folder.read(name), &input));
}

#[test]
fn an_input_that_cannot_be_read_is_not_an_empty_one() {
    let folder = Folder::new();
    folder.write("copy.flow", r#"treatment main() { stdin() | write("out") }"#);
    let mut command = folder.command(&crate::places::binary());
    let unreadable = std::fs::File::create(folder.path("input")).unwrap();
    let output = command.args(["run", "copy.flow"]).stdin(unreadable).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("can't read `stdin`"), "{output:?}");
    assert!(!folder.has("out"));
}

#[test]
fn a_saved_end_is_final_though_nothing_is_acknowledged() {
    let body = r#"
        let size = stdin() | count()
        "{size}" | bytes() | sh("cat; hold reader") | write("out")"#;
    for input in ["", "first "] {
        let folder = Folder::new();
        let mut run = folder.start_body(body, "");
        offer(&mut run, input.as_bytes());
        run.until_held("reader", 1);
        let (state, _) = run.crash();
        folder.release("reader");
        let mut refused = folder.resume(&state, "--compare-stdin");
        offer(&mut refused, b"first second");
        refused.ends("failed").assert_says(&format!("goes on after {} bytes", input.len()));
        let mut unasked = folder.resume(&state, "--compare-stdin");
        offer(&mut unasked, b"");
        unasked.ends("failed").assert_says("`--saved-stdin`");
        folder.resume(&state, "--saved-stdin").succeeds();
        assert_eq!(folder.text("out"), input.len().to_string());
    }
}

#[test]
fn resume_takes_an_empty_input_only_if_it_is_told_to() {
    let folder = Folder::new();
    let mut run = folder.start_body("stdin() | write(\"out\")\nsh(\"hold other\")", "");
    run.until_held("other", 1);
    let (state, _) = run.crash();
    folder.release("other");
    let mut refused = folder.resume(&state, "--compare-stdin");
    offer(&mut refused, b"");
    refused.ends("failed").assert_says("`--empty-stdin`");
    let mut resumed = folder.resume(&state, "--empty-stdin");
    offer(&mut resumed, b"");
    resumed.succeeds();
    assert_eq!(folder.text("out"), "");
}

#[test]
fn resume_refuses_more_input_than_a_once_command_was_given() {
    let folder = Folder::new();
    let mut run = folder.start_body(r#"stdin() | sh("cat > /dev/null; hold reader", once: true)"#, "");
    offer(&mut run, b"first ");
    run.until_held("reader", 1);
    let mut refused = folder.resume(&run.crash().0, "--compare-stdin");
    offer(&mut refused, b"first second");
    refused.ends("failed").assert_says("goes on after 6 bytes");
}

const RESTS_ON_END: &str = r#"
    let input = stdin()
    let copy = input | write("copy")
    input | sh("cat; hold reader", after: [copy]) | write("out")"#;

#[test]
fn resume_refuses_more_input_than_there_was_before_its_saved_end() {
    let folder = Folder::new();
    let mut run = folder.start_body(RESTS_ON_END, "");
    offer(&mut run, b"first ");
    run.until_held("reader", 1);
    let (state, _) = run.crash();
    folder.release("reader");
    for (given, problem) in [("first second", "goes on after 6 bytes"), ("other ", "differs at byte 0")] {
        let mut refused = folder.resume(&state, "--compare-stdin");
        offer(&mut refused, given.as_bytes());
        refused.ends("failed").assert_says(problem);
        assert!(!folder.has("out"));
    }
    let mut resumed = folder.resume(&state, "--compare-stdin");
    offer(&mut resumed, b"first ");
    resumed.succeeds();
    assert_eq!(folder.text("out"), "first ");
}

/// `early` finds no place, so the root takes in a stream that had gone round it. Nothing tells when, hence the pause.
#[test]
fn input_that_was_dropped_is_not_asked_for_on_behalf_of_a_reader_that_waits() {
    let (folder, input) = (Folder::new(), noise(32 * MIB, 0));
    let body = r#"
        let gate = exec(["hold", "gate"], repeatable: true)
        let early = exec(["true"], after: [gate], repeatable: true) on engine()
        stdin() | xor(1) on engine() | xor(1) on engine() | append("out")"#;
    let mut run = folder.start_body(body, "--spool 8MiB --capacity 2 --no-ask-ahead");
    run.feed(&input[..30 * MIB]);
    run.until("it was acknowledged", |events| events.acknowledged("out") == 30 * MIB);
    folder.release("gate");
    crate::support::keep_up_for(14.0);
    offer(&mut run, &input[30 * MIB..]);
    run.succeeds();
    assert_same(&folder.read("out"), &input);
}

#[test]
fn a_branch_that_an_early_value_of_the_input_chose_may_wait_for_a_command() {
    let folder = Folder::new();
    let body = r#"
        let data = stdin()
        if (data | sh("wc -l") | lines() | first()) != "0" {
            let login = sh("true")
            data | write("out", after: [login])
        } else { 0 }"#;
    let mut run = folder.start_body(body, "--timeout 60s");
    offer(&mut run, b"one\n");
    run.succeeds();
    assert_eq!(folder.text("out"), "one\n");
}

#[test]
fn input_that_was_dropped_is_not_asked_for_before_a_nested_reader_has_its_engine() {
    let (folder, input) = (Folder::new(), noise(20 * MIB, 0));
    let body = r#"
        let input = stdin()
        let work = {
            let sizes = { input | chunks(524288) | each(part => {
                (part.data | sh('''wc -c; [ "$N" != 39 ] || hold last''', env: { N: to_int(part.path) })).stdout
            }) } on engine()
            sizes | append("sizes")
            input | append("copy")
        } on engine()"#;
    let mut run = folder.start_body(body, "--spool 16MiB");
    offer(&mut run, &input);
    run.until("the copy was acknowledged", |events| events.acknowledged("copy") == 20 * MIB);
    run.until("the sizes were acknowledged", |events| events.acknowledged("sizes") >= 39 * "524288\n".len());
    run.until_held("last", 1);
    folder.signal(run.pid(), Signal::INT);
    let state = run.ends("cancelled").state;
    folder.release("last");
    let mut resumed = folder.resume(&state, "--compare-stdin");
    offer(&mut resumed, &input);
    resumed.succeeds();
    assert_eq!(folder.text("sizes"), "524288\n".repeat(40));
}

#[test]
fn resume_waits_for_an_input_that_is_slow_to_begin_until_it_is_stopped() {
    let folder = Folder::new();
    let mut run = folder.start_body(RESTS_ON_END, "");
    offer(&mut run, b"first ");
    run.until_held("reader", 1);
    let (state, _) = run.crash();
    folder.release("reader");
    let mut unasked = folder.resume(&state, "");
    let _silent = unasked.take_input();
    unasked.ends("failed").assert_says("`--compare-stdin`");
    let waiting = |options| {
        let mut resumed = folder.resume(&state, options);
        resumed.until_it_says("waiting for standard input");
        (resumed.take_input(), resumed)
    };
    let (mut input, refused) = waiting("--compare-stdin");
    input.write_all(b"first second").unwrap();
    refused.ends("failed").assert_says("goes on after 6 bytes");
    let (_open, interrupted) = waiting("--compare-stdin");
    folder.signal(interrupted.pid(), Signal::INT);
    interrupted.ends("cancelled");
    let mut late = folder.resume(&state, "--compare-stdin --timeout 1s");
    let _open = late.take_input();
    late.ends("over_limit").assert_says("waited for standard input");
    assert!(!folder.has("out"));
    let (mut input, resumed) = waiting("--compare-stdin");
    input.write_all(b"first ").unwrap();
    drop(input);
    resumed.succeeds();
    assert_eq!(folder.text("out"), "first ");
}

#[test]
fn a_once_command_leaves_the_last_place_to_its_input_beside_an_unrelated_stdin() {
    let body = r#"
        let source = sh("hold source; echo x", repeatable: true)
        source | lines() | each(line => bytes(line) | gzip() on engine())
            | sh("gunzip", once: true, beside: [source]) on engine() | write("out")
        stdin() | write("notes")"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "--capacity 1");
    run.engine_at(1);
    folder.release("source");
    run.succeeds();
    assert_eq!(folder.text("out"), "x");
}

#[test]
fn a_once_command_asks_its_question_before_the_answer_comes() {
    let answers = [
        "stdin()",
        "stdin() | sh('''head -1''')",
        "bytes(stdin() | lines() | first())",
        "stdin() | lines() | unlines() on engine()",
    ];
    // Without a name for `beside`, an answer must hold no check.
    let unchecked = |it: &str| {
        it.replace("-1'''", "-1''', check: false").replace("first()", r#"take(1) | fold("", (all, it) => all + it)"#)
    };
    let unnamed = answers.map(|it| (unchecked(it), "")).into_iter();
    let named = answers.map(|it| (format!("let answer = {it}\nanswer"), ", beside: [answer]"));
    for (answer, beside) in unnamed.chain(named) {
        let folder = Folder::new();
        let body = format!("{answer} | sh('''hold question; head -c 3''', once: true{beside}) on engine() | stdout()");
        let mut run = folder.start_body(&body, "");
        run.until_held("question", 1);
        folder.release("question");
        run.feed(b"yes\n");
        assert_eq!(run.succeeds().text(), "yes");
    }
}
