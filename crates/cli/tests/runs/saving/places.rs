//! Paths that lead elsewhere by the time that they are used, and folders that aren't like the one above them.

use super::{GATE, shell, write_main};
use crate::support::*;

#[test]
fn a_sink_follows_the_link_that_the_step_before_it_has_turned() {
    let folder = Folder::new();
    shell(&folder, "mkdir v1 v2; echo old | tee v1/{tree,file,log}; ln -s v1 next");
    let body = r#"let turned = sh("hold turn")
        bytes("new\n") | file("tree") | write_files("next", after: [turned])
        bytes("new\n") | write("next/file", after: [turned])
        bytes("new\n") | append("next/log", replace: true, after: [turned])"#;
    let mut run = folder.start_body(body, "");
    run.status_where("all have started", |status| status["outputs"].as_array().is_some_and(|all| all.len() == 3));
    shell(&folder, "ln -sfn v2 next");
    folder.release("turn");
    run.succeeds();
    assert_eq!(shell(&folder, "cat v1/* v2/* | xargs"), "old old old new new new");
}

#[test]
fn a_missing_folder_that_becomes_a_link_hides_no_clash() {
    let folder = Folder::new();
    folder.write("shared/config", "original");
    let body = r#"read("shared/config") | sh("hold link; tr a-z A-Z") | write("etc/config")"#;
    let mut run = folder.start_body(body, "");
    run.status_where("it stages", |status| status["outputs"][0]["staging"].is_string());
    shell(&folder, "ln -s shared etc");
    folder.release("link");
    run.ends("failed").assert_says("both reads and writes");
    assert_eq!(folder.text("shared/config"), "original");
}

#[test]
fn a_glob_of_a_missing_folder_behind_a_link_clashes_with_what_is_written_there() {
    let folder = Folder::new();
    shell(&folder, "mkdir real; ln -s real link");
    let body = r#"let found = read_files("link/out/*", optional: true) | count()
        bytes("{found}") | file("a") | write_files("link/out")"#;
    folder.start_body(body, "").ends("failed").assert_says("both reads and writes");
}

#[test]
fn a_link_after_a_wildcard_must_keep_its_target() {
    let folder = Folder::new();
    shell(&folder, "mkdir -p apps/shop/v{1,2}; touch apps/shop/v{1,2}/a; ln -s v1 apps/shop/current");
    let body = format!(r#"sh('''{GATE}''', after: [read_files("apps/*/current/*") | write_files("out")])"#);
    let state = folder.start_body(&body, "").ends("failed").state;
    shell(&folder, "touch go; ln -sfn v2 apps/shop/current");
    folder.resume(&state, "").ends("failed").assert_says("current` has changed");
    shell(&folder, "ln -sfn v1 apps/shop/current");
    folder.resume(&state, "").succeeds();
}

#[test]
fn a_name_that_is_too_long_is_refused_before_anything_is_acknowledged() {
    let long = "文".repeat(90);
    let tree = |name: &str| {
        let rename = format!(r#"each(f => f.data | file(if f.path == "m" {{ "{name}" }} else {{ f.path }}))"#);
        format!(r#"sh("echo > a; echo > m", keep: ["*"]).files | {rename} | write_files("out")"#)
    };
    let whole = format!(r#"bytes("x") | write("out/{long}")"#);
    for body in [tree(&format!("docs/{long}")), tree(&format!("docs/{long}/a")), whole] {
        let folder = Folder::new();
        let ended = folder.start_body(&body, "").ends("failed");
        let status = folder.status(&ended.assert_says("too long").state);
        assert!(status["outputs"].as_array().unwrap().iter().all(|it| it["acknowledged_bytes"] == 0), "{status}");
        assert_eq!(folder.files("out"), [""; 0]);
    }
}

#[test]
#[ignore = "needs root and setfacl"]
fn a_new_file_has_the_group_and_the_acl_that_its_own_folder_gives() {
    let folder = Folder::new();
    write_main(
        &folder,
        "main.flow",
        r#"sh("mkdir hr plain; touch hr/run plain/run", keep: ["**"]).files | write_files("out")"#,
    );
    let script = "mkdir -p out/{hr,plain}; setfacl -d -m u:1000:r,o::- out
        chgrp 50 out/hr; chmod 2755 out/hr; setfacl -d -m g::r,u:1001:r,o::- out/hr; offshoot run main.flow
        for below in hr plain; do cd out/$below; touch shell; diff <(getfacl -n run | tail -n +2) <(getfacl -n shell | tail -n +2); cd ../..; done";
    shell(&folder, script);
}

#[test]
fn an_append_that_is_skipped_after_a_resume_leaves_nothing() {
    let folder = Folder::new();
    let body = r#"let t = try { sh("echo report", after: [sh("hold build; exit 3")]) | append("out/report.log") }
        "{t.ok}" | bytes() | stdout()"#;
    let mut run = folder.start_body(body, "--lease 1s");
    run.until("the file is there", |_| folder.has("out/report.log") && folder.tally("build") == 1);
    let (state, _) = run.crash();
    folder.release("build");
    assert_eq!(folder.resume(&state, "").succeeds().text(), "false");
    assert!(!folder.has("out"));
}

#[test]
fn an_append_does_not_put_another_file_in_the_place_of_an_empty_one() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#"bytes("monday") | append("log")"#);
    // Whoever has it open would otherwise write where nobody can read.
    let script = "exec 3>> log; offshoot run main.flow; echo -n ' tuesday' >&3; cat log";
    assert_eq!(shell(&folder, script), "monday tuesday");
}

#[test]
fn a_readers_lock_on_a_file_does_not_fail_its_append() {
    let folder = Folder::new();
    let mut run = folder.start_body(r#"sh("hold read; echo line") | append("log")"#, "");
    run.until("the file is there", |_| folder.has("log"));
    let reader = std::fs::File::open(folder.path("log")).unwrap();
    reader.lock_shared().unwrap();
    folder.release("read");
    run.succeeds();
    assert_eq!(folder.text("log"), "line\n");
}

#[test]
fn a_resumed_tree_goes_on_where_its_first_files_are() {
    let folder = Folder::new();
    shell(&folder, "mkdir blue green; ln -s blue next");
    let body =
        r#"range(2) | each(n => sh("[ $N = 0 ] || hold last", env: { N: n }) | file("{n}")) | write_files("next")"#;
    let mut run = folder.start_body(body, "--lease 1s");
    run.until("the first has appeared", |_| folder.has("blue/0"));
    let (state, _) = run.crash();
    shell(&folder, "ln -sfn green next");
    folder.release("last");
    folder.resume(&state, "").succeeds();
    assert_eq!((folder.files("blue").len(), folder.files("green").len()), (2, 0));
}

#[test]
fn a_write_that_is_partly_acknowledged_outlasts_a_new_name_behind_its_link() {
    let folder = Folder::new();
    shell(&folder, "ln -s monday latest");
    let body = r#"sh("head -c 30000000 /dev/zero; hold end", repeatable: true) | write("latest")"#;
    let mut run = folder.start_body(body, "");
    run.until("some is acknowledged", |events| events.acknowledged("latest") > 0);
    shell(&folder, "ln -sfn tuesday latest");
    folder.release("end");
    run.succeeds();
    assert_eq!(folder.read("monday").len(), 30_000_000);
}

#[test]
#[ignore = "needs root and setfacl"]
fn a_new_file_gets_its_folders_group_although_its_user_is_not_in_that() {
    let (folder, home) = (Folder::new(), tempfile::tempdir().unwrap());
    write_main(&folder, "main.flow", r#"sh("mkdir pub; echo a > pub/run", keep: ["**"]).files | write_files("out")"#);
    let script = format!(
        "cp main.flow \"$OFFSHOOT\" '{0}'; cd '{0}'; mkdir -p out/pub; chown -R 47001:47100 .
        chgrp 47200 out/pub; chmod 2775 out/pub; setfacl -d -m u:47002:rX,g::rX out/pub
        setpriv --reuid 47001 --regid 47100 --clear-groups ./offshoot run main.flow
        stat -c '%a %g' out/pub/run; cat out/pub/run; getfacl -n out/pub/run | grep 47002",
        home.path().display()
    );
    assert!(shell(&folder, &script).starts_with("644 47200\na\nuser:47002:r"));
}
