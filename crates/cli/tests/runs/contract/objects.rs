//! Whole runs on object storage, whose sources and sinks are on other engines than the root.

use crate::seaweed::{get, keys, put, with_bucket};
use crate::support::*;
use offshoot_s3::{Object, wait};
use std::cell::Cell;

/// Counts the unfinished uploads below a prefix, and aborts them if asked.
fn uploads(prefix: &str, aborts: bool) -> usize {
    let (folder, count) = (Object::parse(format!("s3://test/{prefix}")).unwrap(), Cell::new(0));
    let choose = |_: &Object| {
        count.set(count.get() + 1);
        aborts
    };
    wait(folder.abort_uploads(choose)).unwrap();
    count.get()
}

/// Whether the object is as it was, or the run's message names a copy of that.
fn is_kept(key: &str, ended: &Ended) -> bool {
    let copies = ended.stderr.split('`').filter_map(|word| std::fs::read(word).ok());
    copies.chain(get(key)).any(|content| content == b"PRECIOUS")
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_clash_loses_no_object_wherever_its_steps_run() {
    let bodies = [
        r#"{ read("URL") | sh("tr A-Z a-z") } on engine() | write("URL")"#,
        r#"{ read_files("URL*") | tar() } on engine() | write("URL")"#,
        r#"let sizes = range(2) | each(n => { "{n}" | bytes() | write("URL") } on engine()) | collect()
           if len(sizes) > 2 { read("URL") | stdout() }"#,
        r#"let saved = "new" | bytes() | write("URL")
           if saved > 0 { { read("URL") | sh("cat") } on engine() | write("copy") }"#,
    ];
    with_bucket(|| {
        for (index, body) in bodies.iter().enumerate() {
            let (folder, key) = (Folder::new(), format!("clash/{index}/it"));
            put(&key, b"PRECIOUS");
            let ended = folder.start_body(&body.replace("URL", &format!("s3://test/{key}")), "").ends("failed");
            assert!(is_kept(&key, &ended), "{body}: {}", ended.stderr);
            let again = folder.resume(&ended.state, "").ends("failed");
            assert!(is_kept(&key, &again), "{body}: {}", again.stderr);
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_second_write_of_an_object_that_nothing_reads_takes_back_no_acknowledged_one() {
    let body = r#"let saved = "first" | bytes() | write("s3://test/twice/it")
        if saved > 0 { { "second" | bytes() | write("s3://test/twice/it") } on engine() }"#;
    with_bucket(|| {
        let folder = Folder::new();
        put("twice/it", b"old");
        let ended = folder.start_body(body, "").ends("failed");
        assert!(ended.stderr.contains("twice/it` twice") && !ended.stderr.contains("is kept"), "{}", ended.stderr);
        folder.resume(&ended.state, "").ends("failed");
        assert_eq!((keys("twice").len(), get("twice/it").unwrap()), (1, b"first".into()));
    });
}

const HELD_FILES: &str = r#"{
    sh("seq 100; hold more; seq 100 | sed s/^/late/") | lines() | each(name => name | bytes() | file(name))
        | write_files("s3://test/PREFIX/")
} on engine()"#;

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_success_leaves_only_its_outputs_though_engines_and_roots_were_lost() {
    with_bucket(|| {
        let folder = Folder::new();
        put("tidy/1", b"from before the run");
        let stranger = wait(Object::parse("s3://test/tidy/stranger").unwrap().begin_upload(&Default::default()));
        wait(stranger.unwrap().put_part(0, ["x".into()])).unwrap();
        let mut run = folder.start_in("s3://test/tidy-state", &main_of(&HELD_FILES.replace("PREFIX", "tidy")), "");
        run.until("it has staged", |_| uploads("tidy", false) > 90);
        let engine = run.engine_at(1);
        run.lose(&engine);
        run.until("it has staged again", |_| uploads("tidy", false) > 180);
        let (state, _) = run.crash();
        folder.release("more");
        folder.resume(&state, "").succeeds();
        assert_eq!((keys("tidy").len(), get("tidy/1").unwrap(), uploads("tidy", false)), (200, b"1".into(), 1));
        let local = std::env::var(offshoot_storage::LOCAL_STATE_VARIABLE).unwrap();
        let mut left = std::fs::read_dir(local).unwrap().flatten();
        assert!(left.all(|entry| !entry.path().join("journal").exists()));
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn uploads_that_the_store_has_lost_are_made_again() {
    // Nothing is acknowledged before the command has succeeded.
    let body = r#"let made = sh("seq 50; hold end")
        concat(range(50) | each(n => "{n}" | bytes() | file("early{n}")), made | file("made")) | write_files("s3://test/PREFIX")
        concat(random_bytes(20MiB), made.stdout) | write("s3://test/PREFIX/big")"#;
    with_bucket(|| {
        for (prefix, is_root_killed) in [("lost-live", false), ("lost-stopped", true)] {
            let folder = Folder::new();
            let mut run = folder.start_body(&body.replace("PREFIX", prefix), "");
            run.until_held("end", 1);
            run.until("it has staged", |_| uploads(prefix, false) + keys(prefix).len() > 50);
            if is_root_killed {
                let (state, _) = run.crash();
                assert!(uploads(prefix, true) > 0);
                folder.release("end");
                folder.resume(&state, "").succeeds();
            } else {
                assert!(uploads(prefix, true) > 0);
                folder.release("end");
                run.succeeds();
            }
            assert_eq!((keys(prefix).len(), get(&format!("{prefix}/early49"))), (52, Some(b"49".into())));
            assert!(get(&format!("{prefix}/big")).unwrap().ends_with(b"\n50\n"));
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_run_replaces_another_runs_object_but_fails_if_its_own_is_replaced() {
    let program = r#"treatment main(text: String, early: String, gate: String) {
        text | bytes() | write("s3://test/rivals/{early}")
        if sh("hold $G", env: { G: gate }).status == 0 { text | bytes() | write("s3://test/rivals/late") }
    }"#;
    with_bucket(|| {
        let folder = Folder::new();
        let start = |text: &str, early: &str| {
            let mut run = folder.start(program, &format!("text={text} early={early} gate={text}"));
            run.until("it has written", |events| events.is_complete(&format!("s3://test/rivals/{early}")));
            run
        };
        let (apart, _) = start("apart", "own").crash();
        let (stopped, _) = start("stopped", "shared").crash();
        let overtaken = start("overtaken", "shared");
        ["apart", "stopped", "winner"].into_iter().for_each(|gate| folder.release(gate));
        folder.write("winner.flow", program);
        folder.ask("run winner.flow text=winner early=shared gate=winner");
        folder.release("overtaken");
        overtaken.ends("failed").assert_says("another run has replaced `s3://test/rivals/shared`");
        folder.resume(&stopped, "").ends("failed").assert_says("another run has replaced");
        folder.resume(&apart, "").succeeds();
        assert_eq!(get("rivals/late").unwrap(), b"apart");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_tree_comes_back_with_its_modes_times_and_empty_folders() {
    let list =
        "find . -mindepth 1 '(' -type f -printf '%p %m %s %T@\\n' ')' -o -printf '%p %m\\n' | sort; cat holes | cksum";
    with_bucket(|| {
        let folder = Folder::new();
        let shell = |script: &str| folder.command("sh").args(["-ec", script]).output().unwrap().stdout;
        shell(
            "mkdir -p in/bin in/empty in/private/deep/none; cd in; echo a > bin/tool; : > bin/nothing; echo b > private/key
             truncate -s 9M holes; echo middle >> holes; truncate -s 12M holes; ln private/key twin
             chmod 755 bin/tool; chmod 600 private/key; chmod 700 private empty; touch -d 2001-02-03 bin/tool",
        );
        folder.start_body(r#"read_files("in/**") | write_files("s3://test/trip")"#, "").succeeds();
        folder.start_body(r#"read_files("s3://test/trip/**") on engine() | write_files("out")"#, "").succeeds();
        let [before, after] = ["in", "out"].map(|top| String::from_utf8(shell(&format!("cd {top}; {list}"))).unwrap());
        assert!(before.contains("./empty 700"));
        assert_eq!(after, before);
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_resume_notices_an_object_that_has_changed_though_it_has_read_it_all() {
    let body = r#"let text = read("s3://test/edited") on engine()
        text | write("first")
        text | sh("cat; hold end") | write("second")"#;
    with_bucket(|| {
        let folder = Folder::new();
        put("edited", b"old");
        let mut run = folder.start_body(body, "");
        run.until_held("end", 1);
        run.until("it has written", |events| events.is_complete("first"));
        let (state, _) = run.crash();
        put("edited", b"new");
        folder.release("end");
        folder.resume(&state, "").ends("failed").assert_says("`s3://test/edited` has changed");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_try_catches_a_missing_object_and_a_glob_without_a_match() {
    let sources = [r#"read("s3://test/tried/NAME")"#, r#"read_files("s3://test/tried/NAME*") | tar()"#];
    with_bucket(|| {
        put("tried/here", b"x");
        for (source, name) in sources.into_iter().flat_map(|source| [(source, "here"), (source, "gone")]) {
            let (folder, source) = (Folder::new(), source.replace("NAME", name));
            let body = format!(
                r#"let got = try {{ {source} | sha256() }} on engine()
                (if got.ok {{ "here" }} else {{ "gone" }}) | bytes() | write("out")"#
            );
            folder.start_body(&body, "").succeeds();
            assert_eq!(folder.text("out"), name);
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_object_that_comes_after_a_try_has_missed_it_fails_the_run() {
    use crate::saving::versions::{assert_notices, tried, two_looks};
    let (object, glob) = (r#"read("s3://test/KEY")"#, r#"read_files("s3://test/KEY*")"#);
    let ways = [object, glob].map(|it| [(it, tried(it), false), (it, format!("{it} | count()"), false)]);
    with_bucket(|| {
        for (n, (first, second, resumes)) in
            ways.concat().into_iter().chain([(object, "range(1)".into(), true)]).enumerate()
        {
            let key = format!("coming/{n}");
            let body = two_looks(&tried(first), &second).replace("KEY", &key);
            assert_notices(&Folder::new(), &body, resumes, || put(&key, b"x"));
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_missed_glob_of_objects_binds_reads_by_name_and_by_other_globs() {
    use crate::saving::versions::{assert_missed_glob_binds, tried};
    let (glob, other) = (r#"read_files("s3://test/bound/*")"#, r#"read_files("s3://test/bound/**") | tar()"#);
    let remove = |key: &str| {
        let object = Object::parse(format!("s3://test/{key}")).unwrap();
        wait(async {
            object.remove().await;
            object.head().await.map(|head| assert!(head.is_none()))
        })
        .unwrap();
    };
    with_bucket(|| {
        for (source, content) in [(r#"read("s3://test/bound/a")"#, "x"), (other, "x"), (other, "")] {
            assert_missed_glob_binds(glob, source, |_, is_there| match is_there {
                true => put("bound/a", content.as_bytes()),
                false => remove("bound/a"),
            });
        }
        // The folder that this leaves is no match.
        put("marked/empty/a", b"x");
        remove("marked/empty/a");
        let missing = tried(r#"read_files("s3://test/marked/*")"#);
        let rest = r#"read_files("s3://test/marked/**", optional: true) | count() | to_json() | write("out")"#;
        let folder = Folder::new();
        folder.start_body(&format!("if !{missing} {{ {rest} }}"), "").succeeds();
        assert_eq!(folder.text("out").trim(), "0");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_object_that_a_try_finds_missing_is_written_only_by_a_step_that_depends_on_that() {
    with_bucket(|| {
        for (name, look) in [("one", r#"read("{url}")"#), ("glob", r#"read_files("{url}*")"#)] {
            let late = r#"sh("hold data") | write(url) on engine()"#;
            for (write, status) in [(late.into(), "failed"), (format!("if !t.ok {{ {late} }}"), "succeeded")] {
                let body = format!(
                    r#"let url = "s3://test/sought/{name}"
                    let t = try {{ {look} | count() }} on engine()
                    "{{t.ok}}" | bytes() | write("found")
                    {write}"#
                );
                let folder = Folder::new();
                let mut run = folder.start_body(&body, "");
                run.until("it had looked", |_| folder.has("found"));
                folder.release("data");
                assert_eq!(run.ends(status).stderr.contains("both reads and writes"), status == "failed");
                assert_eq!(folder.text("found"), "false");
            }
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_look_passes_over_an_object_that_another_item_has_given() {
    with_bucket(|| {
        for (name, look) in [("one", r#"read("URL/a{none}")"#), ("glob", r#"read_files("URL/*{none}")"#)] {
            let body = crate::saving::looking::giving_what_another_item_seeks(look, r#"write_files("URL")"#);
            let folder = Folder::new();
            let mut run = folder.start_body(&body.replace("URL", &format!("s3://test/given/{name}")), "");
            folder.release("data");
            run.until("it had appeared", |_| get(&format!("given/{name}/a")).is_some());
            folder.release("look");
            run.succeeds();
            assert_eq!(folder.text("found"), "false");
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_pipe_that_is_far_behind_goes_on_from_its_offset_with_the_state_in_a_bucket() {
    with_bucket(|| {
        let (folder, state) = (Folder::new(), "s3://test/piped-state");
        let numbers = String::from_iter((0..1_000_000).map(|n| format!("{n}\n")));
        folder.write("in", &numbers);
        let mut run = folder.start_in(state, &main_of(r#"read("in") | stdout()"#), "");
        run.read_to(1000);
        run.until("all was acknowledged", |events| events.acknowledged("stdout") == numbers.len());
        let (_, printed) = run.crash();
        let resumed = folder.resume(state, "").succeeds();
        assert!([printed, resumed.stdout].concat() == numbers.as_bytes());
    });
}

fn main_of(body: &str) -> String {
    format!("treatment main() {{\n{body}\n}}\n")
}
