//! A standard output, or a copy of the events, that leads to one of the run's own outputs.

use super::{shell, write_main};
use crate::support::*;

#[test]
fn stdout_is_not_lost_to_an_output_that_replaces_its_file() {
    let printing = r#""printed" | bytes() | stdout()"#;
    for body in [
        format!(r#"{printing}; "written" | bytes() | write("out")"#),
        format!(r#"let first = {printing}; sh("echo written", after: [first]) | write("out")"#),
        format!(r#"let first = {printing}; sh("echo written", after: [first]) | file("out") | write_files(".")"#),
        r#"let first = "written" | bytes() | write("out"); sh("printf printed", after: [first]) | stdout()"#.into(),
    ] {
        let folder = Folder::new();
        write_main(&folder, "main.flow", &body);
        assert_eq!(shell(&folder, "offshoot run main.flow --state state > out 2> said || echo $?"), "1", "{body}");
        assert!(folder.text("said").contains("out`, which is also where `stdout` goes"), "{}", folder.text("said"));
        shell(&folder, "rm out; offshoot run main.flow > other");
        assert_eq!((&*folder.text("other"), folder.text("out").trim()), ("printed", "written"));
    }
}

#[test]
fn a_run_that_prints_nothing_may_write_the_file_behind_its_stdout() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#""written" | bytes() | write("out")"#);
    assert_eq!(shell(&folder, "offshoot run main.flow > out; cat out"), "written");
}

#[test]
fn the_events_are_not_lost_to_an_output_of_their_name() {
    for sink in [r#"write("out")"#, r#"append("out")"#, r#"file("out") | write_files(".")"#, r#"write("link")"#] {
        let folder = Folder::new();
        write_main(&folder, "main.flow", &format!(r#""written" | bytes() | {sink}"#));
        let run = "ln -s out link; offshoot run main.flow --state state --events out 2> said || echo $?";
        assert_eq!(shell(&folder, run), "1", "{sink}");
        assert!(folder.text("said").contains("out`: --events names it too"), "{}", folder.text("said"));
        assert_eq!(shell(&folder, "tail -n 1 out | grep -c run_finished"), "1", "{sink}");
        assert_eq!(shell(&folder, "rm out; offshoot resume state --events other; cat out"), "written", "{sink}");
    }
}

#[test]
fn a_run_does_not_read_the_file_that_it_prints_to() {
    for body in [
        r#"read_files("o*") | tar() | stdout()"#,
        r#"read("out") | stdout()"#,
        r#"if (read("out") | count()) >= 0 { bytes("late") | stdout() }"#,
    ] {
        let folder = Folder::new();
        write_main(&folder, "main.flow", body);
        for line in ["run main.flow --state .state", "resume .state"] {
            assert_eq!(shell(&folder, &format!("offshoot {line} >> out 2> .said || echo $?")), "1", "{body}");
            assert!(folder.text(".said").contains("also where `stdout` goes"), "{}", folder.text(".said"));
        }
    }
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#"read("out") | write("copy")"#);
    assert_eq!(shell(&folder, "echo old > out; offshoot run main.flow >> out; cat copy"), "old");
}

#[test]
fn a_sink_does_not_replace_the_file_behind_a_descriptor() {
    for sink in [r#"write("/dev/stdout")"#, r#"write("/dev/fd/3")"#, r#"append("link", replace: true)"#] {
        let folder = Folder::new();
        write_main(&folder, "main.flow", &format!(r#"bytes("new") | {sink}"#));
        let run = "echo old > log; ln -s /dev/stdout link; offshoot run main.flow >> log 3>> log 2> said || cat log";
        assert_eq!(shell(&folder, run), "old", "{sink}");
        assert!(folder.text("said").contains("Use `stdout()`"), "{}", folder.text("said"));
    }
}
