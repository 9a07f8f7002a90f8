//! A root dies after it has journalled a commit, while it gives the files their names.

use super::{die_at, shell, write_main};
use crate::support::*;

const TREE: &str = r#"treatment main(text: String = "new") {
    sh('''for n in $(seq -w 40); do echo $T > $n; done''', env: { T: text }, keep: ["*"]).files | write_files("out")
}
treatment finally() { sh("tally finally") }"#;

/// Leaves the first of 40 old files replaced, and the last not. Gives the folder and where the rest are staged.
fn half_named() -> (Folder, String) {
    let folder = Folder::new();
    folder.write("main.flow", TREE);
    (1..=40).for_each(|n| folder.write(&format!("out/{n:02}"), "old\n"));
    die_at(&folder, "rename", 20);
    assert_eq!([folder.text("out/02"), folder.text("out/39")], ["new\n", "old\n"]);
    let staging = folder.status("state")["outputs"][0]["staging"].as_str().unwrap().to_owned();
    (folder, staging)
}

#[test]
#[ignore = "needs strace"]
fn a_dead_run_leaves_a_newer_runs_files_alone() {
    let (folder, _) = half_named();
    folder.ask("run main.flow text=newer");
    folder.ask("cancel state");
    folder.resume("state", "").ends("failed").assert_says("another run has replaced");
    assert_eq!((shell(&folder, "sort -u out/*"), folder.tally("finally")), ("newer".into(), 2));
}

#[test]
#[ignore = "needs strace"]
fn an_earlier_runs_files_are_no_rivals_once_their_kept_names_have_gone() {
    let folder = Folder::new();
    folder.write("main.flow", TREE);
    folder.ask("run main.flow text=old");
    die_at(&folder, "rename", 20);
    assert_eq!([folder.text("out/02"), folder.text("out/39")], ["new\n", "old\n"]);
    shell(&folder, "rm .offshoot-*/old-*");
    folder.resume("state", "").succeeds();
    assert_eq!(shell(&folder, "sort -u out/*"), "new");
}

#[test]
#[ignore = "needs strace"]
fn a_folder_that_has_come_in_the_way_stays() {
    let (folder, _) = half_named();
    shell(&folder, "rm out/40 .offshoot-*/old-*; mkdir out/40; echo precious > out/40/it");
    folder.resume("state", "").ends("failed").assert_says("it is a folder");
    assert_eq!([folder.text("out/40/it"), folder.text("out/39")], ["precious\n", "old\n"]);
    shell(&folder, "mv out/40 elsewhere");
    folder.resume("state", "").succeeds();
    assert_eq!(shell(&folder, "sort -u out/*"), "new");
}

#[test]
#[ignore = "needs strace"]
fn files_that_have_appeared_may_be_taken_away_or_edited() {
    let (folder, _) = half_named();
    shell(&folder, "mkdir sent; echo edited > out/02; mv $(grep -l new out/*) sent");
    folder.resume("state", "").succeeds();
    assert_eq!(shell(&folder, "cat out/02; cat out/* sent/* | grep -c new"), "edited\n39");
}

#[test]
#[ignore = "needs strace"]
fn a_file_that_was_taken_away_before_the_journal_had_its_name_counts() {
    let folder = Folder::new();
    write_main(
        &folder,
        "main.flow",
        r#"let made = sh("echo a")
        made | write("out/a")
        made | write("out/b")"#,
    );
    // Both are in one commit, and only their renames ask for a free name.
    die_at(&folder, "renameat2", 2);
    assert_eq!(folder.files("out").len(), 1);
    shell(&folder, "mv out sent");
    folder.resume("state", "").succeeds();
    assert_eq!(shell(&folder, "ls out sent | grep -x . | sort | xargs"), "a b");
}

#[test]
#[ignore = "needs strace"]
fn a_staged_file_that_was_removed_or_edited_fails_the_run() {
    for harm in ["rm 39", "echo bad > 39", "rm [0-9]*", "rm [0-9]* ../old-*"] {
        let (folder, staging) = half_named();
        shell(&folder, &format!("cd '{staging}'; {harm}"));
        folder.resume("state", "").ends("failed").assert_says("has been changed or removed");
        assert_eq!([folder.text("out/39"), folder.text("out/40")], ["old\n"; 2], "{harm}");
    }
}

#[test]
#[ignore = "needs strace"]
fn an_output_is_in_the_synced_journal_before_it_is_reported() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#"sh("true", after: ["x" | bytes() | write("out")])"#);
    shell(
        &folder,
        "strace -f -y -qq -s 999 -o calls -e trace=/^rename,fdatasync,write \"$OFFSHOOT\" run main.flow --state state",
    );
    let calls = folder.text("calls");
    let named = calls.lines().skip_while(|call| !(call.contains("rename") && call.contains("/out\"")));
    let mut unreported = named.take_while(|call| !call.contains("output_acknowledged"));
    assert!(unreported.any(|call| call.contains("fdatasync(") && call.contains("state/journal>")), "{calls}");
}
