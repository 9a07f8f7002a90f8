//! A command gives several streams at once, through named pipes.

use crate::support::*;

/// With `SCRIPT` in a command whose pipes are `a`, `b` and `c`, and which is named `it`.
fn body(script: &str, options: &str, reader: &str) -> String {
    format!(
        "let it = sh('''{script}''', output_pipes: [\"a\", \"b\", \"c\"]{options}) on engine()\n{reader} | stdout()"
    )
}

#[test]
fn pipes_may_be_opened_in_any_order_again_or_never() {
    let script = "echo 1 > b; echo 2 > a; echo 3; (sleep 0.1; echo 5 > b) & echo 4 > a";
    assert_eq!(printed(&body(script, "", "concat(it.pipes.c, it.pipes.a, it.stdout, it.pipes.b)")), "2\n4\n3\n1\n5\n");
    let steps = r#"let it = steps((one: "echo 1 > a", two: "echo 2 > a"), output_pipes: ["a"])
        concat(it.pipes.a, "{it.status.two}" | bytes()) | stdout()"#;
    assert_eq!(printed(steps), "1\n2\n0");
}

#[test]
fn a_reader_that_is_behind_or_has_stopped_holds_no_other_pipe_back() {
    let folder = Folder::new();
    let data = folder.input("data", 80 << 20);
    let body = r#"let it = read("data") | sh('''tee a b c > d''', output_pipes: ["a", "b", "c", "d"]) on engine()
        let sums = sh('''sha256sum < b; sha256sum < a''', pipes: (a: it.pipes.a, b: it.pipes.b)) on engine()
        concat(sums, it.pipes.c | take(0)) | stdout()"#;
    let ended = folder.start_body(body, "--memory 64MiB").succeeds();
    assert_eq!(ended.text(), format!("{}  -\n", sha256(&data).trim_end()).repeat(2));
    ended.assert_kept_to(64);
}

#[test]
fn a_pipe_that_is_replaced_or_cut_off_fails_its_command() {
    for (script, said) in [
        ("echo 1 > new; mv new a", "removed or replaced its pipe `a`"),
        ("rm a; echo 1 > a; rm a", "removed or replaced its pipe `a`"),
        ("(sleep 100; echo 1 > a) > /dev/null 2>&1 &", "its background job"),
    ] {
        Folder::new().start_body(&body(script, "", "it.pipes.a"), "--grace 1s").ends("failed").assert_says(said);
    }
}

#[test]
fn an_unchecked_command_stops_with_the_last_of_its_readers() {
    let reader = "concat(it.pipes.a | take(2), it.pipes.b | take(4))";
    assert_eq!(printed(&body("yes | tee a > b", ", check: false", reader)), "y\ny\ny\n");
}

#[test]
fn a_lost_attempt_leaves_nothing_in_any_pipe() {
    let folder = Folder::new();
    let body = r#"let it = sh('''echo $$ > a; echo $$ > b; hold midway; echo $$ > a; echo $$ > b''', output_pipes: ["a", "b"]) on engine()
        it.pipes.a | sh('''read -r line; tally seen > /dev/null; echo $line; cat''') | write("a")
        it.pipes.b | write("b")"#;
    let mut run = folder.start_body(body, "");
    wait_until("a line is read", || folder.tally("seen") == 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    wait_until("a line is read again", || folder.tally("seen") == 2);
    folder.release("midway");
    run.succeeds();
    let text = folder.text("a");
    assert_eq!((&text, &text), (&folder.text("b"), &format!("{}\n", text.lines().next().unwrap()).repeat(2)));
}

#[test]
fn what_cannot_work_does_not_compile() {
    for (options, said) in [
        (r#"output_pipes: ["a", "a"]"#, "another pipe named"),
        (r#"output_pipes: ["a"], pipes: (a: "" | bytes(), b: "" | bytes())"#, "another pipe named"),
        (r#"output_pipes: ["../a"]"#, "can't be the name of a pipe"),
        (r#"output_pipes: ["a" + "b"]"#, "names that are written out"),
        (r#"output_pipes: ["a"], cache: true"#, "can't have `cache`"),
    ] {
        Folder::new().start_body(&format!("exec([\"true\"], {options})"), "").ends("invalid").assert_says(said);
    }
}
