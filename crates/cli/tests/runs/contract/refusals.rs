//! Wrong programs and inputs get a clear message and their exit code, and leave no output or process.

use crate::support::*;

#[test]
fn an_ill_typed_cut_is_invalid_and_nothing_runs() {
    let folder = Folder::new();
    let body = r#"
        sh('''tally ran''')
        range(3) | xor(1) on engine() | write("out/a")
        random_bytes(1) | sha265()"#;
    let ended = folder.start_body(body, "").ends("invalid");
    for words in [".flow:4", "Stream<Int>", "Stream<Byte>", "sha265", "sha256"] {
        assert!(ended.stderr.contains(words), "no {words} in {}", ended.stderr);
    }
    assert_eq!((ended.events.all.len(), folder.tally("ran")), (1, 0));
    assert!(!folder.has("out") && !folder.has(&ended.state));
}

#[test]
fn a_wrong_parameter_is_invalid_and_named() {
    let cases = [("source=in", "out"), ("source=in out=out depth=deep", "depth"), ("source=in out=out dept=2", "dept")];
    for (words, named) in cases {
        let folder = Folder::new();
        folder.input("in", 10);
        let ended = folder.start(&program("nested"), words).ends("invalid");
        ended.assert_says(named);
        assert!(!folder.has("out") && !folder.has(&ended.state));
    }
}

#[test]
fn a_missing_input_fails_the_run_and_leaves_no_output() {
    for options in ["--single", ""] {
        let folder = Folder::new();
        let ended = folder.start(&program("relay"), &format!("source=absent.bin out=out/a {options}")).ends("failed");
        ended.assert_says("absent.bin");
        assert!(ended.stderr.contains("absent.bin"));
        assert_eq!(folder.files("out"), [""; 0]);
    }
}

#[test]
fn a_treatment_that_fails_on_another_engine_is_named_and_not_retried() {
    let folder = Folder::new();
    let body = r#"let plain = random_bytes(1MiB) | gunzip() on engine(); plain | write("out")"#;
    let ended = folder.start_body(body, "").ends("failed");
    assert_eq!(ended.outcome["subgraph"], "plain/gunzip");
    assert!(!folder.has("out"));
    ended.assert_nothing_restarted();
}

#[test]
fn a_failed_expression_fails_the_run() {
    let folder = Folder::new();
    let body = r#"range(5) | map(n => 12 / (3 - n)) on engine() | to_json() | write("out")"#;
    folder.start_body(body, "").ends("failed").assert_says("zero");
    assert!(!folder.has("out"));
}

#[test]
fn endless_recursion_ends_the_run() {
    let text = r#"
        treatment down(n: Int) -> Block<Int> { if n < 0 { 0 } else { down(n + 1) + 1 } }
        treatment main() { "{down(0)}" | bytes() | stdout() }"#;
    Folder::new().start(text, "--memory 64MiB").ends("over_limit").assert_kept_to(64);
}

#[test]
fn an_unknown_scheme_is_refused_before_the_run_if_it_is_written_out_and_never_becomes_a_folder() {
    let folder = Folder::new();
    let written_out = r#"range(1) | each(n => "x" | bytes() | write("gs://bucket/{n}"))"#;
    folder.start_body(written_out, "").ends("invalid").assert_says("`gs://` isn't supported");
    let computed = r#"["gs"] | items() | each(scheme => "x" | bytes() | write("{scheme}://bucket/f"))"#;
    folder.start_body(computed, "").ends("failed").assert_says("`gs://` isn't supported");
    assert!(!folder.has("gs:"));
}
