//! `shared` files: one copy on each engine, and what becomes of it after a loss, a write, or its last use.

use crate::support::*;
use std::collections::BTreeSet;

fn distinct(text: &str, field: usize) -> usize {
    text.lines().map(|line| line.split(' ').nth(field).unwrap()).collect::<BTreeSet<_>>().len()
}

/// Each item prints the file's inode and time of birth, its mode, and a checksum of its own part of it.
fn seeking(options: &str, place: &str) -> String {
    format!(
        r#"let source = read_files("in/**")
        range(24) | each(n => sh('''
            tally item > /dev/null
            echo "$(stat -c '%i-%.W %a' deep/film) $(dd if=link bs=1000 skip=$N count=1 status=none | sha256sum) $(cat note)"
        ''', env: {{ N: n }}, shared: source, files: bytes("own") | file("note"){options}) {place}, width: 6) | write("out")"#
    )
}

fn prepare(folder: &Folder) -> Vec<u8> {
    folder.write("in/note", "shared");
    std::os::unix::fs::symlink("deep/film", folder.path("in/link")).unwrap();
    folder.input("in/deep/film", 8 << 20)
}

fn assert_parts(folder: &Folder, film: &[u8]) {
    let ends = folder.text("out").lines().map(|line| line.split_once(' ').unwrap().1.to_owned()).collect::<Vec<_>>();
    let expected = film.chunks(1000).take(24).map(|part| format!("444 {}  - own", sha256(part).trim_end()));
    assert_eq!(ends, expected.collect::<Vec<_>>());
}

#[test]
fn items_seek_in_one_copy_on_each_engine() {
    for (place, engines) in [("", 1), ("on pool(size: 2)", 2), ("on pool(size: 2, slots: 3)", 2)] {
        let folder = Folder::new();
        let film = prepare(&folder);
        folder.start_body(&seeking("", place), "").succeeds();
        assert_parts(&folder, &film);
        assert!(distinct(&folder.text("out"), 0) <= engines, "{}", folder.text("out"));
    }
}

#[test]
fn a_source_may_be_larger_than_the_spool() {
    let folder = Folder::new();
    prepare(&folder);
    let film = folder.input("in/deep/film", 120 << 20);
    folder.start_body(&seeking("", "on pool(size: 2)"), "--spool 20MB --memory 100MB").succeeds();
    assert_parts(&folder, &film);
}

#[test]
fn they_are_part_of_the_cache_key() {
    let (folder, body) = (Folder::new(), seeking(", cache: true", "on pool(size: 2)"));
    let mut film = prepare(&folder);
    for started in [24, 24, 48] {
        if started == 48 {
            film[1500] ^= 1;
            folder.write("in/deep/film", &film);
        }
        folder.start_body(&body, "").succeeds();
        assert_parts(&folder, &film);
        assert_eq!(folder.tally("item"), started);
    }
}

#[test]
fn every_item_sees_the_build_that_was_made_again() {
    let folder = Folder::new();
    // The build has given all of its file, and can still be lost.
    let body = r#"
        let build = sh('''head -c 3000000 /dev/urandom | tee app; hold build''') on engine()
        let app = build | take(3000000) | file("app")
        let sums = range(6) | each(n => sh('''cksum < app; tally shard >&2''', shared: app) on pool(size: 2), width: 2)
        concat(build | sh('''cksum'''), sums) | write("sums")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("build", 1);
    let engine = run.engine("build/sh", 1);
    run.until("a shard has read the first build", |_| folder.tally("shard") > 0);
    run.lose(&engine);
    folder.release("build");
    run.succeeds();
    let sums = folder.text("sums");
    assert_eq!((sums.lines().count(), distinct(&sums, 0), folder.tally("build")), (7, 1, 2), "{sums}");
}

#[test]
fn a_new_engine_lays_them_out_again() {
    let folder = Folder::new();
    let film = prepare(&folder);
    let body = seeking("", "on pool(size: 1)").replace("tally item > /dev/null", "[ $N != 5 ] || hold item");
    let mut run = folder.start_body(&body, "");
    run.until_held("item", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    folder.release("item");
    run.succeeds();
    assert_parts(&folder, &film);
}

#[test]
fn a_command_can_replace_its_own_name_for_one_but_a_change_in_place_ends_the_run() {
    let program = |script: &str| {
        format!(
            r#"let source = read_files("in/**")
            let tried = try {{ range(3) | each(n => sh('''cat note; {script}''', shared: source, retries: 1)) }}
            if tried.ok {{}}
            tried.stdout | write("out")"#
        )
    };
    let folder = Folder::new();
    folder.write("in/note", "a");
    folder.start_body(&program("sed -i s/a/b/ note; cat note; rm -f note"), "").succeeds();
    assert_eq!(folder.text("out"), "ababab");
    let ended = folder.start_body(&program("chmod u+w note; printf b > note; chmod u-w note"), "").ends("failed");
    ended.assert_says("the shared file `note` has been changed");
    assert_eq!((folder.text("out"), folder.text("in/note")), ("ababab".into(), "a".into()));
}

#[test]
fn they_are_removed_while_their_engine_goes_on() {
    let folder = Folder::new();
    // The pool outlives the inner `each`. The last command waits until it is alone in its engine's folder.
    let body = r#"
        range(2) | each(round => {
            let source = bytes("{round}") | file("number")
            range(3) | each(n => sh('''
                [ $R$N != 12 ] || until [ $(find ../.. -name number | wc -l) = 2 ]; do sleep 0.05; done
                cat number
            ''', env: { R: round, N: n }, shared: source) on pool(size: 1))
        }) | write("out")"#;
    folder.start_body(body, "").succeeds();
    assert_eq!(folder.text("out"), "000111");
}

#[test]
fn files_that_are_made_for_one_item_are_refused() {
    let body = r#"range(2) | each(n => exec(["ls"], shared: read_files("in/**"))) | stdout()"#;
    let folder = Folder::new();
    folder.write("main.flow", format!("treatment main() {{ {body} }}"));
    let refusal = String::from_utf8(folder.offshoot("check main.flow").stderr).unwrap();
    assert!(refusal.contains("made anew for each item"), "{refusal}");
}
