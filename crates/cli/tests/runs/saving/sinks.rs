//! What sinks refuse, count and leave behind.

use super::{as_a_user, shell, write_main};
use crate::support::*;

#[test]
fn append_replaces_what_a_file_holds_only_if_it_is_told_to() {
    let folder = Folder::new();
    let run = |call: &str| folder.start_body(&format!(r#""new" | bytes() | {call}"#), "");
    for call in [r#"append("log")"#, r#"append("log", after: [sh("true")])"#] {
        folder.write("log", "old");
        run(call).ends("failed").assert_says("`replace: true`");
        assert_eq!(folder.text("log"), "old");
        run(&call.replace("\"log\"", "\"log\", replace: true")).succeeds();
        assert_eq!(folder.text("log"), "new");
        folder.write("log", "");
        run(call).succeeds();
    }
}

#[test]
fn no_output_may_have_a_name_that_the_state_folder_needs() {
    for name in ["scratch/a", "outcome.json", "control.json", "events.jsonl"] {
        let (folder, program) =
            (Folder::new(), format!(r#"treatment main() {{ "x" | bytes() | write("state/{name}") }}"#));
        folder.start_in("state", &program, "").ends("failed").assert_says("its own record");
    }
}

#[test]
fn the_count_of_a_tree_does_not_depend_on_its_other_readers() {
    let folder = Folder::new();
    shell(&folder, "mkdir in; echo hello > in/a; ln in/a in/b; ln -s a in/c");
    for reader in ["", "files | count()", "files | each(f => f.data | sha256())"] {
        let body =
            format!("let files = read_files(\"in/*\")\n{reader}\nfiles | write_files(\"out\") | to_json() | stdout()");
        assert_eq!(folder.start_body(&body, "").succeeds().text(), "6\n", "{reader}");
    }
}

#[test]
fn an_attempt_that_is_discarded_leaves_no_folder() {
    for sink in [r#"write("out/{it}/app")"#, r#"append("out/{it}/app")"#, r#"file("app") | write_files("out/{it}")"#] {
        let folder = Folder::new();
        let body = format!(
            r#"let versions = sh('''if [ -e "$LC_TEST_FOLDER/first.released" ]; then echo v2; else echo v1; hold first; false; fi''', retries: 1)
            versions | lines() | each(it => "app" | bytes() | {sink})"#
        );
        let mut run = folder.start_body(&body, "");
        run.status_where("it has staged", |status| status["outputs"][0]["staging"].is_string());
        folder.release("first");
        run.succeeds();
        assert_eq!(shell(&folder, "find out | sort | xargs"), "out out/v2 out/v2/app", "{sink}");
    }
}

#[test]
fn an_output_that_never_appears_leaves_no_folder() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#""app" | bytes() | write("out/v3/app", after: [sh("hold tests; false")])"#);
    let mut run = folder.start_file("main.flow", "");
    run.until("it has staged", |events| events.received("out/v3/app") == 3);
    folder.release("tests");
    run.ends("failed");
    assert!(!folder.has("out"));
}

#[test]
#[ignore = "needs root"]
fn a_late_file_gets_into_a_folder_that_the_run_has_made_read_only() {
    let body = r#"let saved = read_files("tree/**") | write_files("out")
        sh('''test -e "$LC_TEST_FOLDER/go"''', after: [saved]) | file("lib/VERSION") | write_files("out")"#;
    for run in [
        "touch go; offshoot run main.flow",
        "offshoot run main.flow --state state && exit 1; touch go; offshoot resume state",
    ] {
        let script = format!(
            "umask 022; mkdir -p tree/lib; echo x > tree/lib/a; chmod 555 tree/lib; {run}; cd out/lib; stat -c %a .; ls | LC_ALL=C sort"
        );
        assert_eq!(as_a_user(body, &script), "555\nVERSION\na");
    }
}

#[test]
#[ignore = "needs root"]
fn folders_that_their_owner_may_not_read_are_saved() {
    let body = r#"read("in.tar") | untar() | write_files("out")"#;
    // With many files, the whole disk is synced.
    for (mode, files) in [("300", 1), ("0", 1), ("0", 300)] {
        let script = format!(
            "mkdir -p $(seq -f a/%g/c {files}) d; for it in a/*/c d; do echo x > $it/x; done
            tar cf in.tar --mode {mode} a d; offshoot run main.flow; stat -c %a out/a out/d
            chmod -R u+rwx out; find out -name x | wc -l"
        );
        assert_eq!(as_a_user(body, &script), format!("{mode}\n{mode}\n{}", files + 1));
    }
}
