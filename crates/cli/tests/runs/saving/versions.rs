//! What a run has seen is never revised or forgotten.

use crate::support::processes::Signal;
use crate::support::*;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

const CHANGED: &str = "has changed";

/// `first` looks at once, and `second` once it is released.
pub fn two_looks(first: &str, second: &str) -> String {
    format!(
        r#"{first} | to_json() | write("first")
        if sh("hold second").status == 0 {{ {second} | to_json() | write("second") }}"#
    )
}

pub fn tried(source: &str) -> String {
    format!("(try {{ {source} | count() }} on engine()).ok")
}

/// Makes a change between two looks, with or without a `resume` there, and wants the run to fail for it.
#[track_caller]
pub fn assert_notices(folder: &Folder, body: &str, resumes: bool, change: impl FnOnce()) {
    let mut run = folder.start_body(body, "--lease 2s");
    run.until("it had looked", |events| events.is_complete("first"));
    run.until_held("second", 1);
    if resumes {
        let (state, _) = run.crash();
        change();
        run = folder.resume(&state, "");
    } else {
        change();
    }
    folder.release("second");
    run.ends("failed").assert_says(CHANGED);
    assert!(!folder.has("second"), "{body}");
}

/// Serves the file `in/a`, while it is there.
fn serve(folder: &Folder) -> String {
    let (listener, file) = (TcpListener::bind("127.0.0.1:0").unwrap(), folder.path("in/a"));
    let url = format!("http://{}/a", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            BufReader::new(&socket).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).for_each(drop);
            let status = if file.exists() { 200 } else { 404 };
            _ = write!(socket, "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: 1\r\n\r\na");
        }
    });
    url
}

const SOURCES: [&str; 3] = [r#"read("in/a")"#, r#"read_files("in/*")"#, r#"read("URL")"#];

#[test]
fn a_source_that_comes_or_goes_between_two_looks_fails_the_run() {
    for (source, comes, has_plain_reader) in
        SOURCES.into_iter().flat_map(|it| [(it, true, false), (it, true, true), (it, false, false), (it, false, true)])
    {
        let folder = Folder::new();
        let source = source.replace("URL", &serve(&folder));
        let missing = tried(&source);
        let there = if has_plain_reader { format!("{source} | count()") } else { missing.clone() };
        if comes {
            assert_notices(&folder, &two_looks(&missing, &there), false, || folder.write("in/a", "a"));
        } else {
            folder.write("in/a", "a");
            let remove = || std::fs::remove_file(folder.path("in/a")).unwrap();
            assert_notices(&folder, &two_looks(&there, &missing), false, remove);
        }
    }
}

#[test]
fn a_path_is_missing_under_every_spelling() {
    for second in [r#"read("./in/../in/a")"#, r#"read_files("in/**")"#] {
        let folder = Folder::new();
        assert_notices(&folder, &two_looks(&tried(SOURCES[0]), &tried(second)), false, || folder.write("in/a", "a"));
    }
}

/// Wants a run to fail if a file comes after a `try` has missed `glob` and before `source` reads it, or goes between
/// the two in the other order. Each is tried across a `resume` too. `set` makes or removes the file.
pub fn assert_missed_glob_binds(glob: &str, source: &str, set: impl Fn(&Folder, bool)) {
    let (missing, there) = (tried(glob), format!("{source} | count()"));
    for (comes, resumes) in [(true, false), (true, true), (false, false)] {
        let folder = Folder::new();
        set(&folder, !comes);
        let body = if comes { two_looks(&missing, &there) } else { two_looks(&there, &missing) };
        assert_notices(&folder, &body, resumes, || set(&folder, comes));
    }
    // After a crash, the source may start again and fail by itself. A cancelled run has saved its end.
    let folder = Folder::new();
    set(&folder, true);
    let mut run = folder.start_body(&two_looks(&there, &missing), "");
    run.until("it had read", |events| events.is_complete("first"));
    run.until_held("second", 1);
    folder.signal(run.pid(), Signal::INT);
    let state = run.ends("cancelled").state;
    set(&folder, false);
    folder.release("second");
    folder.resume(&state, "").ends("failed").assert_says("it was there, and is now missing");
}

#[test]
fn a_missed_glob_binds_reads_by_name_and_by_other_globs() {
    for source in [SOURCES[0], r#"read_files("./in/**") | tar()"#] {
        assert_missed_glob_binds(SOURCES[1], source, |folder, is_there| match is_there {
            true => folder.write("in/a", "a"),
            false => _ = std::fs::remove_file(folder.path("in/a")),
        });
    }
}

#[test]
fn a_missed_glob_notices_a_link_that_comes() {
    for source in [SOURCES[0], r#"read_files("./in/**")"#] {
        let folder = Folder::new();
        folder.write("in/b", "b");
        let body = two_looks(&tried(r#"read_files("in/a*")"#), &tried(source));
        assert_notices(&folder, &body, false, || std::os::unix::fs::symlink("b", folder.path("in/a")).unwrap());
    }
}

#[test]
fn a_missed_glob_notices_that_its_folder_comes_as_a_link() {
    for source in [SOURCES[0], r#"read_files("./in/**")"#] {
        let folder = Folder::new();
        folder.write("data/a", "a");
        let body = two_looks(&tried(SOURCES[1]), &tried(source));
        assert_notices(&folder, &body, false, || std::os::unix::fs::symlink("data", folder.path("in")).unwrap());
    }
}

#[test]
fn a_missed_glob_binds_reads_behind_the_links_that_it_enters() {
    for source in [r#"read("in/link/a")"#, r#"read("short/a")"#, r#"read_files("in/l*/*") | tar()"#] {
        assert_missed_glob_binds(r#"read_files("in/*/a")"#, source, |folder, is_there| {
            std::fs::create_dir_all(folder.path("in/deep/er")).unwrap();
            _ = std::os::unix::fs::symlink("deep/er", folder.path("in/link"));
            _ = std::os::unix::fs::symlink("in/link", folder.path("short"));
            if is_there { folder.write("in/link/a", "a") } else { _ = std::fs::remove_file(folder.path("in/link/a")) }
        });
    }
}

#[test]
fn a_missed_glob_binds_the_real_names_of_what_is_behind_its_links() {
    for (glob, real) in [("in/*/a", "real/a"), ("in/*/*/b/a", "far/b/a")] {
        assert_missed_glob_binds(
            &format!(r#"read_files("{glob}")"#),
            &format!(r#"read("{real}")"#),
            |folder, is_there| {
                ["in", "real"].into_iter().for_each(|name| std::fs::create_dir_all(folder.path(name)).unwrap());
                _ = std::os::unix::fs::symlink("../real", folder.path("in/link"));
                _ = std::os::unix::fs::symlink("../far", folder.path("real/on"));
                _ = std::fs::remove_dir_all(folder.path("far"));
                if is_there { folder.write(real, "a") } else { _ = std::fs::remove_file(folder.path(real)) }
            },
        );
    }
}

#[test]
fn a_missed_glob_allows_reads_behind_the_links_that_it_passes_over() {
    let (missing, there) = (tried(r#"read_files("in/**/a")"#), r#"read("in/link/a") | count()"#);
    for body in [two_looks(&missing, there), two_looks(there, &missing)] {
        let folder = Folder::new();
        ["in/other", "data/a"].into_iter().for_each(|name| folder.write(name, "x"));
        std::os::unix::fs::symlink("../data", folder.path("in/link")).unwrap();
        let mut run = folder.start_body(&body, "");
        run.until("it had looked", |events| events.is_complete("first"));
        folder.release("second");
        run.succeeds();
    }
}

#[test]
fn a_file_that_has_gone_is_noticed_among_many_missed_globs() {
    let folder = Folder::new();
    folder.write("in/199.a", "a");
    let body = r#"
        let size = read("in/199.a") | count()
        if size > 0 { if sh('''rm "$LC_TEST_FOLDER/in/199.a"''').status == 0 {
            range(200) | each(n => try { read_files("in/{n}.*") | count() }.ok) | count() | to_json() | write("out")
        } }"#;
    folder.start_body(body, "").ends("failed").assert_says("199.a` has changed");
    assert!(!folder.has("out"), "it has acted on the finding");
}

#[test]
fn a_missed_glob_leaves_other_reads_and_its_own_writes_alone() {
    let folder = Folder::new();
    ["in/b.txt", "in/left-out.csv", "other/c.csv"].into_iter().for_each(|name| folder.write(name, "x"));
    let text = r#"treatment main() {
        let before = read("in/../other/c.csv") | count()
        if before > 0 { if !try { read_files("in/**/*.csv", exclude: ["in/left-out.csv"]) | count() }.ok {
            concat(read("in/b.txt"), read("in/left-out.csv"), read("in/../other/c.csv")) | write("in/own.csv")
            sh('''echo 7 > "$LC_TEST_FOLDER/in/cluster.csv"''')
        } }
    }
    treatment finally() { read("in/cluster.csv") | sh("cat; tally deleted") }"#;
    folder.run(text, "");
    assert_eq!((folder.text("in/own.csv").as_str(), folder.tally("deleted")), ("xxx", 1));
}

#[test]
fn resume_refuses_a_source_that_has_come_though_nothing_looks_again() {
    for source in SOURCES {
        let folder = Folder::new();
        let body = two_looks(&tried(&source.replace("URL", &serve(&folder))), "range(1)");
        assert_notices(&folder, &body, true, || folder.write("in/a", "a"));
    }
}

#[test]
fn finally_may_find_what_a_command_has_made_since() {
    let folder = Folder::new();
    let text = r#"treatment main() {
        if !try { read("cluster") | count() }.ok { sh('''echo 7 > "$LC_TEST_FOLDER/cluster"''') }
    }
    treatment finally() { if try { read("cluster") | count() }.ok { sh("tally deleted") } }"#;
    folder.run(text, "");
    assert_eq!(folder.tally("deleted"), 1);
}

#[test]
fn a_build_that_is_larger_than_the_spool_is_compared_a_stretch_at_a_time() {
    let body = r#"
        let build = sh('''yes "$(cat "$LC_TEST_FOLDER/tool")" | head -c 60000000''', repeatable: true)
        let gate = sh("hold gate", after: [sh("true", after: [build])])
        if gate.status == 0 { READER | write("out") }"#;
    for (tool, reader, status) in [
        ("broken", "build | take(7)", "diverged"),
        ("tested", "build | take(7)", "succeeded"),
        ("tested", r#"build | sh("tail -n 2 | sed -n 1p", once: true)"#, "succeeded"),
    ] {
        let folder = Folder::new();
        folder.write("tool", "tested");
        let mut run = folder.start_body(&body.replace("READER", reader), "--spool 8MiB --memory 64MiB");
        run.until_held("gate", 1);
        folder.signal(run.pid(), Signal::INT);
        let state = run.ends("cancelled").state;
        folder.write("tool", tool);
        folder.release("gate");
        folder.resume(&state, "").ends(status);
        let saved = folder.has("out").then(|| folder.text("out"));
        assert_eq!(saved.as_deref(), (status == "succeeded").then_some("tested\n"), "{tool}, {reader}");
    }
}

#[test]
fn emitted_files_are_saved_with_the_times_of_one_attempt() {
    let body = r#"
        let build = sh('''
            echo source > a.c; touch -d "@$(($(tally attempts) * 1000))" a.c
            echo object > a.o; touch -r a.c -d '+1 second' a.o
            echo a.o > "$OFFSHOOT_EMIT"; hold build; echo a.c > "$OFFSHOOT_EMIT"
        ''', emit: ["a.*"], emit_when: "named", repeatable: true) on engine()
        build.files | write_files("out")
        build.files | each(file => sh("hold seen"))"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "");
    run.until_held("seen", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("build", 2);
    ["build", "seen"].into_iter().for_each(|name| folder.release(name));
    run.succeeds();
    let time = |name| folder.path(name).metadata().unwrap().modified().unwrap();
    assert!(time("out/a.o") > time("out/a.c"));
}

#[test]
fn tar_forgets_no_path_of_an_endless_input() {
    let folder = Folder::new();
    let body = r#"stdin() | lines() | each(name => bytes("") | file(name)) | tar() | write("out.tar")"#;
    let mut run = folder.start_body(body, "");
    let between = String::from_iter((0..2000).map(|n| format!("{n}\n")));
    run.take_input().write_all(format!("x\n{between}x/y\n").as_bytes()).unwrap();
    run.ends("failed").assert_says("both a file and a folder");
}
