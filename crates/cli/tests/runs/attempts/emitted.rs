//! `emit` gives only whole files, and gives them as `keep` would.

use crate::support::processes::{Signal, guard_of};
use crate::support::*;
use std::os::unix::fs::PermissionsExt;

/// The files that a call gives in a `try`, each with its content.
fn given(call: &str) -> String {
    let body = format!(
        r#"let made = try {{ {call} }}
        concat(made.files | each(it => concat("{{it.path}}=" | bytes(), it.data)), "{{made.ok}}" | bytes()) | stdout()"#
    );
    Folder::new().start_body(&body, "").succeeds().text().replace('\n', " ")
}

/// A call whose script has `give PATH TEXT`, which writes a file in `o` and declares it.
fn emitting(when: &str, script: &str, options: &str) -> String {
    let give = match when {
        "named" => r#"mkdir -p o; give() { echo $2 > o/$1; echo o/$1 > "$OFFSHOOT_EMIT"; }"#,
        _ => "give() { echo $2 > o/part; mv o/part o/$1; }",
    };
    format!(r#"sh('''{give}; {script}''', emit: ["o/*.ts"], emit_when: "{when}", {options})"#)
}

const WAYS: [&str; 2] = ["named", "renamed"];
/// Prints the files, and ends a `hold seen` at the first.
const READER: &str = ".files | each(it => it.data | sh('''release seen; cat''')) | stdout()";

#[test]
fn emit_is_refused_with_the_upgrade_step_unless_it_says_when() {
    for (options, said) in [
        (r#"emit: ["*.ts"]"#, "`emit` needs `emit_when`"),
        (r#"emit: ["*.ts"]"#, "-segment_list \"$OFFSHOOT_EMIT\""),
        (r#"emit: ["*.ts"], emit_when: "closed""#, "`emit_when` must be written as"),
        (r#"emit_when: "named""#, "`emit_when` needs `emit`"),
    ] {
        let folder = Folder::new();
        folder.start_body(&format!("sh('''tally ran''', {options})"), "").ends("invalid").assert_says(said);
        assert_eq!(folder.tally("ran"), 0);
    }
}

#[test]
fn a_command_that_fails_gives_only_what_it_declared() {
    let killed_writer = "bash -c 'exec 3> o/2.ts; echo half >&3; echo whole > o/3.ts; kill -9 $$' || :";
    for when in WAYS {
        for (end, options, is_ok) in [
            ("exit 2", "", false),
            ("kill -SEGV $$", r#"keep: ["o/*"]"#, false),
            ("exit 2", "check: false", true),
            ("{ echo half; hold never; } > o/4.ts & exit 1", "", false),
        ] {
            let call = emitting(when, &format!("give 1.ts one; {killed_writer}; give 5.ts five; {end}"), options);
            assert_eq!(given(&call), format!("o/1.ts=one o/5.ts=five {is_ok}"), "{call}");
        }
    }
    let call = r#"steps((a: '''echo half > 1.ts; exit 1''', b: (run: '''echo later > t; mv t 2.ts''', when: "always")),
        emit: ["*.ts"], emit_when: "renamed", keep: ["never made"], check: false)"#;
    assert_eq!(given(call), "2.ts=later true");
    assert_eq!(given(&call.replace(r#", when: "always""#, "")), "2.ts=later false");
}

#[test]
fn what_a_command_declares_after_its_timeout_is_not_given() {
    for when in WAYS {
        let script = "trap 'give 2.ts short; sleep 0.5; exit' TERM; give 1.ts one; sleep 600 & wait";
        assert_eq!(given(&emitting(when, script, "timeout: 5s")), "o/1.ts=one false");
    }
}

#[test]
fn what_a_repeatable_command_declares_in_a_shutdown_is_not_given() {
    let script =
        "give 1.ts one; if [ $(tally runs) = 1 ]; then hold cut; give 2.ts short; sleep 1; else give 2.ts two; fi";
    let call = emitting("named", script, "repeatable: true");
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("{call}.files | each(it => it.data) | stdout()"), "");
    run.until_held("cut", 1);
    folder.signal(guard_of(run.pid()).unwrap(), Signal::TERM);
    folder.release("cut");
    assert_eq!(run.succeeds().text(), "one\ntwo\n");
}

#[test]
fn a_declared_file_that_changes_fails_the_step() {
    for when in WAYS {
        for (change, said) in [
            ("echo more >> o/1.ts", "`o/1.ts` was changed after it was declared"),
            ("sleep 0.1; echo uno > o/1.ts", "`o/1.ts` was changed"),
            ("truncate -s 1 o/1.ts", "`o/1.ts` was changed"),
            ("ln o/1.ts other; echo more >> other", "`o/1.ts` was changed"),
            ("chmod 700 o/1.ts", "`o/1.ts` was changed"),
            ("mv o/1.ts old; cp -p old o/1.ts", "`o/1.ts` was changed"),
            ("chmod 710 o", "`o/1.ts` is in a folder that got another mode"),
        ] {
            let sent = "until [ $(stat -c %h o/1.ts) = 1 ]; do sleep 0.01; done";
            let call = emitting(when, &format!("give 1.ts one; hold seen; {sent}; {change}"), "");
            Folder::new().start_body(&(call + READER), "").ends("failed").assert_says(said);
        }
    }
}

/// Runs a script from start to end while its engine and guard are paused.
fn unwatched(when: &str, script: &str, status: &str) -> Ended {
    let call = emitting(when, &format!("hold start; {script}; tally done"), "");
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("{call}.files | each(it => it.data) | stdout()"), "--lease 10m");
    run.until_held("start", 1);
    let both = [run.pid(), guard_of(run.pid()).unwrap()];
    both.iter().for_each(|&pid| folder.pause(pid));
    folder.release("start");
    run.until_held("done", 1);
    both.iter().for_each(|&pid| folder.signal(pid, Signal::CONT));
    run.ends(status)
}

#[test]
fn a_file_that_came_and_went_while_the_engine_was_paused_is_not_missed() {
    for when in WAYS {
        unwatched(when, "give 1.ts 1; give 2.ts 2; rm o/1.ts", "failed").assert_says("`o/1.ts` was declared, but");
    }
}

#[test]
fn opens_and_writes_while_the_engine_is_paused_do_no_harm() {
    let script = "{ echo a >> o/1.ts; give 2.ts c; echo b >> o/1.ts; } >> o/1.ts
        for n in {1..20000}; do echo >> o/a.tmp; echo >> o/b.tmp; done";
    for when in WAYS {
        assert_eq!(unwatched(when, script, "succeeded").text(), "c\na\nb\n");
    }
}

#[test]
fn folders_and_links_come_as_with_keep() {
    let folder = Folder::new();
    let body = r#"sh('''
        mkdir -m 700 o; mkdir o/empty; echo 1 > o/1.ts; ln -s "$PWD/o/1.ts" o/latest; echo o/latest > "$OFFSHOOT_EMIT"
    ''', emit: ["o/**"], emit_when: "named", keep: ["o"]).files | write_files("out")"#;
    folder.start_body(body, "").succeeds();
    let mode = folder.path("out/o").metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((mode, folder.has("out/o/empty"), folder.text("out/o/latest")), (0o700, true, "1\n".into()));
}

#[test]
fn a_cached_reader_of_emitted_and_kept_files_hits_in_the_second_run() {
    let folder = Folder::new();
    let call = emitting("named", "give 1.ts 1; echo 2 > o/2.ts; echo 3 > list", r#"keep: ["list"], cache: true"#);
    folder.write("p.flow", format!("treatment main() {{ sh('''tally reader''', files: {call}.files, cache: true) }}"));
    (0..2).for_each(|_| drop(folder.start_file("p.flow", "").succeeds()));
    assert_eq!(folder.tally("reader"), 1);
}

#[test]
fn files_that_cache_folders_brought_back_may_be_pruned_and_made_again() {
    for when in WAYS {
        let folder = Folder::new();
        let script = "if [ -e o/1.ts ]; then give 3.ts C; rm o/1.ts; else for n in 1 2 3; do give $n.ts $n; done; fi";
        let call = emitting(when, script, r#"dependency_folders: ["o"]"#);
        folder.write("p.flow", format!("treatment main() {{ {call}.files | each(it => it.data) | stdout() }}"));
        let run = || folder.start_file("p.flow", "--scratch scratch").succeeds().text().to_owned();
        assert_eq!([run(), run()], ["1\n2\n3\n", "C\n2\n"]);
    }
}
