//! A run reads one version of each source, however it is spelt and whichever root reads it.

use super::{GATE, shell, write_main};
use crate::seaweed::{put, with_bucket};
use crate::support::*;

/// Starts a run that saves `first`, and then, once `between` is released, `second`.
fn between<'a>(folder: &'a Folder, first: &str, second: &str) -> Run<'a> {
    let body = format!(
        "let pause = sh(\"hold between\", after: [{first} | write(\"first\")])
        if pause.status == 0 {{ {second} | write(\"second\") }} else {{ 0 }}"
    );
    let mut run = folder.start_body(&body, "");
    run.until_held("between", 1);
    run
}

#[test]
fn a_link_that_a_glob_went_through_must_not_be_turned() {
    let folder = Folder::new();
    shell(&folder, "mkdir -p v{1,2}/{a,b}; touch v{1,2}/{a,b}/it; ln -s v1 current");
    let run = between(&folder, r#"read_files("current/a/*") | tar()"#, r#"read_files("current/b/*") | tar()"#);
    let (state, _) = run.crash();
    shell(&folder, "ln -sfn v2 current");
    folder.release("between");
    folder.resume(&state, "").ends("failed").assert_says("current/a` has changed");
}

#[test]
fn a_changed_file_is_noticed_under_another_spelling() {
    for second in [r#"read("in/../in/it")"#, r#"read_files("in/*") | tar()"#] {
        let folder = Folder::new();
        folder.write("in/it", "one");
        let run = between(&folder, r#"read("in/it")"#, second);
        folder.write("in/it", "another");
        folder.release("between");
        run.ends("failed").assert_says("has changed");
    }
}

#[test]
fn two_calls_with_one_glob_have_one_listing_whoever_reads_them() {
    let folder = Folder::new();
    shell(&folder, "mkdir in; touch in/{a,b,c}");
    let run = between(&folder, r#"read_files("in/*") | tar()"#, r#"read_files("in/*") | map(f => f.path) | unlines()"#);
    shell(&folder, "rm in/b");
    folder.release("between");
    run.ends("failed").assert_says("added or removed at `c`");
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn two_calls_with_one_glob_have_one_listing_in_object_storage() {
    with_bucket(|| {
        let (folder, source) = (Folder::new(), r#"{ read_files("s3://test/listed/*") | tar() } on engine()"#);
        ["listed/a", "listed/c"].into_iter().for_each(|key| put(key, b"x"));
        let run = between(&folder, source, source);
        put("listed/b", b"x");
        folder.release("between");
        run.ends("failed").assert_says("added or removed at `b`");
    });
}

#[test]
fn a_glob_that_has_been_read_still_claims_its_paths_after_resume() {
    let folder = Folder::new();
    folder.write("in/a", "1");
    let body = format!(
        r#"let gate = sh('''{GATE}''', after: [read_files("in/*") | write_files("copy")])
        if gate.status == 0 {{ "x" | bytes() | write("in/new") }} else {{ 0 }}"#
    );
    let state = folder.start_body(&body, "").ends("failed").state;
    folder.write("go", "");
    folder.resume(&state, "").ends("failed").assert_says("both reads and writes");
    assert!(!folder.has("in/new"));
}

#[test]
fn more_sources_may_wait_than_there_are_descriptors() {
    let folder = Folder::new();
    folder.input("input", 4 * MIB);
    let body = r#"range(700) | each(n => read("input") | exec(["head", "-c", "1"]) on pool(size: 1, slots: 2), width: 700) | write("out")"#;
    write_main(&folder, "main.flow", body);
    assert_eq!(shell(&folder, "ulimit -n 512; offshoot run main.flow --memory 2GiB; wc -c < out"), "700");
}
