//! What an `each` remembers of its finished items keeps to `--memory`.

use crate::support::*;

const ITEMS: &str = r#"range(8300) | each(n => "{n}" | bytes() | write("out/{n % 100}/{n}"), width: 64)"#;

#[test]
#[ignore = "saves 8,000 files one by one"]
fn saved_items_are_forgotten_if_nothing_reads_their_results() {
    let folder = Folder::new();
    folder.start_body(ITEMS, "--memory 64MiB").succeeds().assert_kept_to(64);
    assert_eq!(folder.files("out").len(), 8300);
}

#[test]
#[ignore = "saves 8,000 files one by one"]
fn too_many_saved_items_are_named_and_resume_with_more_memory() {
    let folder = Folder::new();
    let body = format!(r#"{ITEMS} | map(size => "{{size}}") | unlines() | write("sizes")"#);
    let ended = folder.start_body(&body, "--memory 64MiB").ends("over_limit");
    ended.assert_says("has room for 8192").assert_kept_to(64);
    folder.resume(&ended.state, "--memory 128MiB").succeeds();
    assert_eq!(folder.text("sizes"), String::from_iter((0..8300).map(|n| format!("{}\n", n.to_string().len()))));
    assert_eq!(folder.files("out").len(), 8300);
}
