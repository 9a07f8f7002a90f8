//! A power loss keeps only what was synced: the order of the root's system calls, and what follows a failed sync.

use crate::support::namespace::isolated;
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
    // A seal holds no data, and is replaced while other threads write to the journal.
    let is_staged = |line: &str| line.contains("state/data") && !line.contains("state/data/seal-");
    let removed = calls.iter().position(|line| line.contains("unlink") && is_staged(line)).unwrap();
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

#[test]
#[ignore = "needs root, loop devices and mkfs.ext4"]
fn a_failed_write_is_noticed_though_another_process_was_told_of_it_first() {
    isolated(|namespace, folder| {
        // The disk is larger than what holds it, so writes fail on their way from the cache.
        namespace.mount_small_disk(folder, "backing", 40);
        let script = "truncate -s 400M backing/image; mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 backing/image
            mkdir disk; mount -o loop,errors=continue backing/image disk";
        assert!(folder.command("sh").args(["-ec", script]).status().unwrap().success());
        // The command keeps all 300 files for one commit, which syncs their whole disk.
        let body = r#"concat(random_bytes(75MiB), sh('''hold go''')) | chunks(256KiB) | write_files("disk/out")"#;
        let mut run = folder.start_body(body, "");
        run.until("all were staged", |events| events.received("disk/out") == 75 * MIB);
        let is_synced = || folder.command("sync").args(["-f", "disk"]).status().unwrap().success();
        assert!(!is_synced());
        namespace.resize_disk(folder, "backing", 500);
        wait_until("nothing more failed", is_synced);
        folder.release("go");
        // The kernel calls it an I/O error or a full disk.
        let ended = run.exits();
        assert!(ended.stderr.contains("can't sync") && !folder.has("disk/out/00000000"), "{}", ended.stderr);
    });
}

#[test]
#[ignore = "needs root and strace"]
fn what_a_failed_sync_covered_is_staged_again() {
    let folder = Folder::new();
    let body = r#"
        let data = concat(random_bytes(9MiB), sh('''hold go'''))
        data | write("out")
        data | file("it") | write_files("tree")"#;
    let mut run = folder.start_body(body, "");
    run.until("all was staged", |events| events.received("out") + events.received("tree") == 18 * MIB);
    let mut strace = folder.command("strace");
    strace.args(["-f", "-qq", "-o", "calls", "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"]);
    let mut strace = strace.arg(format!("-p{}", run.pid())).spawn().unwrap();
    wait_until("strace attached", || processes::is_traced(run.pid()));
    folder.release("go");
    let state = run.ends("failed").state;
    strace.wait().unwrap();

    // The cache could go on showing bytes that the disk lacks, and a second sync would find nothing to write.
    let large = folder.files(".").into_iter().filter(|name| folder.path(name).metadata().unwrap().len() > MIB as u64);
    assert_eq!(Vec::from_iter(large), [""; 0]);
    folder.resume(&state, "").succeeds();
    ["out", "tree/it"].into_iter().for_each(|name| assert_same(&folder.read(name), &noise(9 * MIB, 0)));
}
