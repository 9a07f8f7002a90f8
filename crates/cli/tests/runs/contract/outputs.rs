//! What a run does to the files that were there before it, and what it leaves behind.

use crate::support::*;
use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::symlink;

/// A clash leaves the old file where it was, or says where it is kept.
#[track_caller]
fn assert_old_file_survives(folder: &Folder, ended: &Ended, name: &str) {
    let kept = ended.outcome["message"].as_str().unwrap().split_once("is kept as `");
    assert_eq!(folder.text(kept.map_or(name, |(_, kept)| kept.trim_end_matches('`'))), "precious");
}

#[test]
fn a_late_clash_names_the_old_file_also_on_resume() {
    let firsts = [r#"write("out/f")"#, r#"append("out/f", replace: true)"#, r#"file("f") | write_files("out")"#];
    let seconds = [
        r#""again" | bytes() | write("out/f")"#,
        r#"read("out/f") | write("copy")"#,
        r#"read_files("out/*") | write_files("copy")"#,
    ];
    for (first, second) in firsts.into_iter().flat_map(|first| seconds.map(|second| (first, second))) {
        let folder = Folder::new();
        folder.write("out/f", "precious");
        let body = format!("\"new\" | bytes() | {first}\nif sh('''hold go''').status == 0 {{ {second} }}");
        let mut run = folder.start_body(&body, "");
        run.until("the file was replaced", |events| events.is_complete("out/f") || events.is_complete("out"));
        folder.release("go");
        let ended = run.ends("failed");
        assert_old_file_survives(&folder, ended.assert_says("is kept as"), "out/f");
        assert_old_file_survives(
            &folder,
            folder.resume(&ended.state, "").ends("failed").assert_says("is kept as"),
            "out/f",
        );
        assert_eq!((folder.files("out"), folder.text("out/f")), (vec!["f".into()], "new".into()));
    }
}

#[test]
fn a_clash_that_races_the_first_commit_loses_nothing() {
    let bodies = [
        r#"range(2) | each(i => "{i}" | bytes() | write("f"))"#,
        r#""new" | bytes() | write("f"); read("f") | write("copy")"#,
    ];
    for body in bodies.repeat(10) {
        let folder = Folder::new();
        folder.write("f", "precious");
        assert_old_file_survives(&folder, &folder.start_body(body, "").ends("failed"), "f");
    }
}

#[test]
fn resume_does_not_write_a_path_that_an_earlier_root_read() {
    for source in [r#"read("in/f")"#, r#"read_files("in/*") | tar()"#] {
        let folder = Folder::new();
        folder.write("in/f", "precious");
        let body = format!(r#"if ({source} | count()) > 0 {{ sh('''echo new''') | write("in/f") }}"#);
        let state = folder.start_body(&body, "").ends("failed").state;
        folder.resume(&state, "").ends("failed").assert_says("both reads and writes");
        assert_eq!(folder.text("in/f"), "precious");
    }
}

#[test]
fn resume_refuses_a_source_that_was_edited_and_names_one_that_has_gone() {
    for source in [r#"read("in/f") | file("f")"#, r#"read_files("in/*")"#] {
        let body =
            format!(r#"sh('''hold go; test -e "$LC_TEST_FOLDER/fixed"; cat f''', files: {source}) | write("out")"#);
        let folder = Folder::new();
        folder.write("in/f", "old");
        folder.release("go");
        let state = folder.start_body(&body, "").ends("failed").state;
        folder.write("fixed", "");
        folder.write("in/f", "new");
        folder.resume(&state, "").ends("failed").assert_says("in/f` has changed");
        assert_eq!(folder.tally("go"), 1);
        fs::remove_file(folder.path("in/f")).unwrap();
        assert!(folder.resume(&state, "").exits().stderr.contains("in/f` has gone"));
    }
}

#[test]
fn append_leaves_the_old_file_until_bytes_are_acknowledged() {
    let folder = Folder::new();
    folder.write("log", "precious");
    let mut run = folder.start_body(
        r#"sh('''echo new; hold go; test -e "$LC_TEST_FOLDER/fixed"''') | append("log", replace: true)"#,
        "",
    );
    run.until("bytes arrived", |events| events.received("log") > 0);
    folder.release("go");
    let state = run.ends("failed").state;
    assert_eq!(folder.text("log"), "precious");
    folder.write("fixed", "");
    folder.resume(&state, "").succeeds();
    assert_eq!((folder.text("log"), folder.leftovers()), ("new\n".into(), Vec::new()));
}

#[test]
fn a_stopped_run_stages_outside_the_output_folder_and_its_success_leaves_nothing() {
    let body = r#"
        let data = concat(random_bytes(9MiB), sh('''hold go'''))
        data | write("site/whole")
        data | file("deep/page") | write_files("site")
        "new" | bytes() | write("site/replaced")"#;
    let folder = Folder::new();
    folder.write("site/replaced", "old");
    let mut run = folder.start_body(body, "");
    run.until("all was staged", |events| events.received("site/whole") + events.received("site") == 18 * MIB);
    run.until("a file was replaced", |events| events.is_complete("site/replaced"));
    let (state, _) = run.crash();
    assert_eq!(fs::read_dir(folder.path("site")).unwrap().count(), 1);
    assert_eq!(folder.leftovers().len(), 1);
    folder.release("go");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.files("site"), ["deep/page", "replaced", "whole"]);
    assert_eq!(folder.leftovers(), [""; 0]);
}

#[test]
fn a_link_whose_file_is_missing_is_written_through() {
    let folder = Folder::new();
    fs::create_dir(folder.path("big")).unwrap();
    for (link, target) in [("whole", "hop"), ("hop", "big/whole"), ("log", "big/log"), ("lost", "unmounted/it")] {
        symlink(target, folder.path(link)).unwrap();
    }
    folder.start_body(r#""a" | bytes() | write("whole"); "b" | bytes() | append("log")"#, "").succeeds();
    assert_eq!([folder.text("big/whole"), folder.text("big/log")], ["a", "b"]);
    for sink in [r#"write("lost")"#, r#"write("lost/f")"#, r#"file("f") | write_files("lost")"#] {
        folder.start_body(&format!(r#""a" | bytes() | {sink}"#), "").ends("failed").assert_says("in a missing folder");
    }
    assert!(["whole", "hop", "log", "lost"].iter().all(|link| folder.path(link).is_symlink()));
}

#[test]
fn a_tilde_that_no_shell_expanded_makes_no_folder() {
    let folder = Folder::new();
    for sink in [r#"write("~/a")"#, r#"append("~root/a")"#, r#"file("a") | write_files("~")"#] {
        folder.start_body(&format!(r#""a" | bytes() | {sink}"#), "").ends("failed").assert_says("home folder");
    }
    assert!(!folder.has("~") && !folder.has("~root"));
    folder.start_body(r#""a" | bytes() | write("./~/a"); "b" | bytes() | write("~no such user/b")"#, "").succeeds();
    assert_eq!([folder.text("~/a"), folder.text("~no such user/b")], ["a", "b"]);
}

#[test]
fn a_folder_left_empty_by_an_unset_variable_is_not_the_working_directory() {
    let folder = Folder::new();
    let program = r#"treatment main(out: String) { "a" | bytes() | file("a") | write_files(out) }"#;
    folder.start(program, "out=").ends("failed").assert_says("empty path");
    assert!(!folder.has("a"));
}

#[test]
fn a_file_that_is_read_through_a_link_cannot_be_written() {
    let folder = Folder::new();
    folder.write("data", "old");
    std::os::unix::fs::symlink("data", folder.path("link")).unwrap();
    let body = r#"read_files("lin?") | each(link => link.data) | xor(1) | write("data")"#;
    folder.start_body(body, "").ends("failed").assert_says("both reads and writes");
    assert_eq!(folder.text("data"), "old");
}

/// Writes `out/NAME-0` and `out/NAME-1`, and holds before the second.
fn two_files(sink: &str) -> String {
    let part = |index| sink.replace("FILE", &format!("{{name}}-{index}"));
    format!(
        r#"treatment main(tag: String, name: String) {{
            tag | bytes() | {}
            sh('''hold "$T"; printf "$T"''', env: {{ T: tag }}) | {}
        }}"#,
        part(0),
        part(1)
    )
}

const SINKS: [&str; 3] =
    [r#"write("out/FILE")"#, r#"append("out/FILE", replace: true)"#, r#"file("FILE") | write_files("out")"#];

#[test]
fn a_run_that_is_overtaken_fails_and_leaves_the_other_whole() {
    for (sink, is_resumed) in SINKS.into_iter().flat_map(|sink| [(sink, false), (sink, true)]) {
        let (folder, text) = (Folder::new(), two_files(sink));
        let mut slow = folder.start(&text, "tag=slow name=f");
        slow.until("it saved a file", |events| events.is_complete("out/f-0") || events.is_complete("out"));
        let (state, mut slow) = (slow.state.clone(), Some(slow));
        slow.take_if(|_| is_resumed).map(Run::crash);
        folder.release("fast");
        assert_eq!(folder.start(&text, "tag=fast name=f").exits().status, "succeeded");
        folder.release("slow");
        slow.unwrap_or_else(|| folder.resume(&state, "")).ends("failed").assert_says("another run has replaced");
        assert_eq!([folder.text("out/f-0"), folder.text("out/f-1")], ["fast"; 2], "{sink}");
    }
}

#[test]
fn a_run_notices_at_its_end_that_another_replaced_its_file() {
    let folder = Folder::new();
    let mut slow = folder.start(&two_files(SINKS[0]), "tag=slow name=f");
    slow.until("it saved a file", |events| events.is_complete("out/f-0"));
    assert_eq!(folder.start_body(r#""x" | bytes() | write("out/f-0")"#, "").exits().status, "succeeded");
    folder.release("slow");
    let ended = slow.ends("failed");
    ended.assert_says("another run has replaced").assert_says("out/f-0");
    assert!(!ended.stderr.contains("offshoot resume"), "{}", ended.stderr);
}

#[test]
fn runs_share_a_folder_with_each_other_and_with_a_reader_that_takes_files() {
    for sink in SINKS {
        let (folder, text) = (Folder::new(), two_files(sink));
        let mut slow = folder.start(&text, "tag=slow name=a");
        slow.until("it saved a file", |events| events.is_complete("out/a-0") || events.is_complete("out"));
        fs::rename(folder.path("out/a-0"), folder.path("taken")).unwrap();
        folder.release("fast");
        assert_eq!(folder.start(&text, "tag=fast name=b").exits().status, "succeeded");
        folder.release("slow");
        slow.succeeds();
        assert_eq!(folder.files("out"), ["a-1", "b-0", "b-1"]);
    }
}

#[test]
fn standard_streams_may_be_non_blocking() {
    let folder = Folder::new();
    folder.write("main.flow", "treatment main() { stdin() | stdout() }");
    let ((input, mut feed), (mut drain, output)) = (std::io::pipe().unwrap(), std::io::pipe().unwrap());
    rustix::io::ioctl_fionbio(&input, true).unwrap();
    rustix::io::ioctl_fionbio(&output, true).unwrap();
    let mut command = folder.command(&crate::places::binary());
    let mut root = command.args(["run", "main.flow", "--state", "state"]).stdin(input).stdout(output).spawn().unwrap();
    drop(command);
    let (content, mut printed) = (noise(2 * MIB, 0), Vec::new());
    wait_until("it began to read", || folder.has("state/data/stdin"));
    keep_up_for(0.2);
    feed.write_all(&content).unwrap();
    drop(feed);
    keep_up_for(0.5);
    drain.read_to_end(&mut printed).unwrap();
    assert!(root.wait().unwrap().success());
    assert_same(&printed, &content);
}

#[test]
fn files_appear_while_the_command_behind_them_is_silent() {
    let folder = Folder::new();
    let body = r#"
        let late = exec(["hold", "late"], repeatable: true) | file("late")
        concat("a" | bytes() | file("early"), late) | write_files("out")"#;
    let mut run = folder.start_body(body, "");
    run.until("the first file has appeared", |_| folder.has("out/early"));
    folder.release("late");
    run.succeeds();
}
