//! A power loss keeps only what was synced, so these check the order of the root's system calls.

use crate::support::*;

/// The calls that a successful run of this body makes on files, each with the path behind its descriptor.
fn calls_of(body: &str) -> Vec<String> {
    let folder = Folder::new();
    folder.write("main.flow", format!("treatment main() {{\n{body}\n}}"));
    let mut strace = folder.command("strace");
    strace.args(["-f", "-y", "-qq", "-s", "4096", "-o", "calls"]);
    strace.args(["-e", "trace=write,pwrite64,fsync,fdatasync,fsetxattr,/^unlink"]);
    let output = strace.arg(crate::places::binary()).args(["run", "main.flow", "--state", "state"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    folder.text("calls").lines().map(Into::into).collect()
}

#[track_caller]
fn last(calls: &[String], call: &str, detail: &str) -> usize {
    let found = calls.iter().rposition(|line| line.contains(call) && line.contains(detail));
    found.unwrap_or_else(|| panic!("no {call} of {detail} in {calls:#?}"))
}

#[test]
#[ignore = "needs strace"]
fn the_journal_is_synced_before_staged_data_is_removed() {
    let calls = calls_of(r#""word" | bytes() | stdout()"#);
    let removed = calls.iter().position(|line| line.contains("unlink") && line.contains("state/data")).unwrap();
    let before = &calls[..removed];
    assert!(last(before, "write", "state/journal>") < last(before, "sync(", "state/journal>"), "{calls:#?}");
}

#[test]
#[ignore = "needs strace"]
fn a_staging_file_is_labelled_durably_before_its_bytes_are_reported() {
    let pause = r#"sh('''until grep -q acknowledged "$LC_TEST_FOLDER/state/events.jsonl"; do sleep 0.03; done''',
        repeatable: true)"#;
    let calls = calls_of(&format!(r#"concat(random_bytes(9MiB), {pause}) | write("out")"#));
    let reported = calls.iter().position(|line| line.contains("output_acknowledged")).unwrap();
    let labels = calls.iter().enumerate().filter(|(_, line)| line.contains("fsetxattr(")).map(|(at, _)| at);
    // The first label is that of the empty file.
    let labelled = labels.take(2).last().unwrap();
    assert!(labelled < last(&calls[..reported], "fsync(", ".out.offshoot-"), "{calls:#?}");
}
