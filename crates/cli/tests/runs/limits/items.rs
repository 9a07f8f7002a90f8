//! What an `each` remembers of its finished items keeps to `--memory`.

use crate::support::*;

const ITEMS: &str = r#"range(8300) | each(n => "{n}" | bytes() | write("out/{n % 100}/{n}"), width: 64)"#;

#[test]
#[ignore = "saves 8,000 files one by one"]
fn saved_items_are_forgotten_if_nothing_reads_their_results() {
    let folder = Folder::in_memory();
    folder.start_body(ITEMS, "--memory 64MiB").succeeds().assert_kept_to(64);
    assert_eq!(folder.files("out").len(), 8300);
}

#[test]
#[ignore = "saves 20,000 files one by one"]
fn saved_items_whose_results_are_read_are_all_remembered_across_a_resume() {
    const COUNT: usize = 20_000;
    let folder = Folder::in_memory();
    let body = format!(
        r#"let sizes = {} | map(size => "{{size}}") | unlines()
        sizes | exec(["sh", "-c", "cat && test -e '{}'"]) | write("sizes")"#,
        ITEMS.replace("8300", &COUNT.to_string()),
        folder.path("go").display(),
    );
    let ended = folder.start_body(&body, "--memory 64MiB").ends("failed");
    ended.assert_kept_to(64);
    // An item that ran again would put its file back.
    std::fs::remove_file(folder.path("out/7/7")).unwrap();
    std::fs::write(folder.path("go"), "").unwrap();
    folder.resume(&ended.state, "--memory 64MiB").succeeds().assert_kept_to(64);
    assert_eq!(folder.text("sizes"), String::from_iter((0..COUNT).map(|n| format!("{}\n", n.to_string().len()))));
    assert_eq!(folder.files("out").len(), COUNT - 1);
}

#[test]
fn linked_items_that_are_all_skipped_at_once_are_joined_in_batches() {
    let folder = Folder::new();
    let body = r#"let built = try {
            range(25000) | each(n => if n == 0 { sh("exit 1", keep: ["base"]).files } else { "x" | bytes() | file("f{n}") },
                label: n => "{n}", after: n => if n == 0 { [] } else { ["{n / 2}"] }, width: 8) | count()
        }
        "{built.ok}" | bytes() | write("out")"#;
    folder.start_body(body, "--memory 64MiB").succeeds().assert_kept_to(64);
    assert_eq!(folder.text("out"), "false");
}

/// Each of its items saves a file, which waits for the command that lists them all.
fn with_waiting_outputs(count: usize, sink: &str) -> String {
    format!(
        r#"sh("seq {count}; hold listing") | lines() | each(n => {{
            n | bytes() | {sink}
            if n == "{count}" {{ sh("release listing") }}
        }}, width: 8)"#
    )
}

#[test]
#[ignore = "saves 20,000 files one by one"]
fn thousands_of_outputs_wait_for_a_command_within_the_limit() {
    for sink in [r#"write("out/{n}")"#, r#"file(n) | write_files("out")"#] {
        let folder = Folder::new();
        folder.start_body(&with_waiting_outputs(10_000, sink), "--memory 64MiB").succeeds().assert_kept_to(64);
        assert_eq!(folder.files("out").len(), 10_000);
        (1..=10_000).for_each(|n| assert_eq!(folder.text(&format!("out/{n}")), n.to_string()));
    }
}

#[test]
#[ignore = "stages over 11,000 folders"]
fn too_many_outputs_that_wait_for_a_command_end_the_run_within_the_limit() {
    let body = with_waiting_outputs(30_000, r#"file(n) | write_files("out")"#);
    Folder::new().start_body(&body, "--memory 64MiB").ends("over_limit").assert_says("--memory").assert_kept_to(64);
}
