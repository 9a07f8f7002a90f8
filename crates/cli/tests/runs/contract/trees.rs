//! A tree arrives as it left, and a glob gives what was meant or fails.

use crate::support::*;

const TREE: &str = "mkdir -p in/private/deep in/shut in/tmp in/empty; cd in
    head -c 300000 /dev/urandom > private/deep/a; for n in $(seq 200); do ln private/deep/a z$n; done
    echo head > sparse; truncate -s 20G sparse; echo tail >> sparse; echo su > su; echo ro > shut/ro
    ln -s /bin/sh abs; ln -s ../../../outside private/deep/up
    chmod 4755 su; chmod 555 shut; chmod 700 private; chmod 1755 tmp
    find . -exec touch -h -d '2001-02-03 04:05:06.789' {} +";
const DESCRIBE: &str = r"find . -mindepth 1 -type d -printf '%p %m %T@\n' -o -printf '%p %y %m %n %s %T@ %l\n' | sort";

fn shell(folder: &Folder, script: &str) -> String {
    let output = folder.command("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_tree_goes_through_commands_archives_and_sinks_unchanged_and_small() {
    let folder = Folder::new();
    shell(&folder, TREE);
    folder.write("describe", DESCRIBE);
    let program = r#"treatment main(out: String) {
        let kept = exec(["true"], files: read_files("in/**") | under("moved"), keep: ["moved"]) on engine()
        sh("cd moved; sh ../describe", files: concat(kept.files, read_files("describe"))) on engine() | write("seen")
        kept.files | write_files(out) | bytes_of() | write("carried")
        kept.files | tar(times: true) | write("whole.tar")
        read_files("in/**") | filter(f => f.kind != "") | each(f => f) | write_files("apart")
    }
    treatment bytes_of(n: Int) -> Stream<Byte> { "{n}" | bytes() }"#;
    folder.run(program, "out=out");
    let expected = shell(&folder, "cd in; sh ../describe");
    assert_eq!(folder.text("seen"), expected);
    for saved in ["out/moved", "apart"] {
        let script =
            format!("cmp {saved}/z7 in/z1; cd {saved}; sh \"$OLDPWD/describe\"; [ $(du -sk | cut -f1) -lt 2000 ]");
        assert_eq!(shell(&folder, &script), expected.replace("4755", "755"), "{saved}");
    }
    assert!(folder.text("carried").parse::<usize>().unwrap() < MIB && folder.read("whole.tar").len() < MIB);
    let unpacked = shell(&folder, "tar -xpf whole.tar; cd moved; sh ../describe; tail -c 5 sparse; chmod -R u+w ..");
    assert_eq!(unpacked, expected.replace(".789", ".000") + "tail\n");
}

#[test]
fn times_change_no_bytes_unless_they_are_asked_for() {
    let folder = Folder::new();
    let pack = |day: u8| {
        shell(&folder, &format!("mkdir -p in/sub; echo x > in/sub/a; touch -d 2020-01-0{day} in/sub/a in/sub"));
        folder.start_body(r#"read_files("in/**") | tar() | write("out.tar")"#, "").succeeds();
        folder.read("out.tar")
    };
    assert!(pack(1) == pack(2));
}

#[test]
fn a_links_data_is_its_content_or_a_failure_that_names_it() {
    let folder = Folder::new();
    shell(
        &folder,
        "mkdir in; echo content > real; ln -s ../real in/a; ln real in/b; ln real in/c; ln -s gone in/d; tar -cf t in",
    );
    let each = r#"each(f => {
        let content = try { f.data | text() }
        if content.ok { "{f.target}: {content.value ?? ""}" } else { "{content.failures[0].message}\n" }
    }) | bytes() | stdout()"#;
    let read = |source: &str| folder.start_body(&format!("{source} | {each}"), "").succeeds().text().to_owned();
    assert!(
        read(r#"read_files("in/*", links_to: ["."])"#)
            .starts_with("../real: content\n: content\n: content\n`d` has no `data`: it is a link to `gone`")
    );
    let linked = r#"sh("echo secret > real; ln -s real a", keep: ["a", "real"]).files"#;
    assert!(read(linked).starts_with("`a` has no `data`"));
    let unpacked = read(r#"read("t") | untar()"#);
    assert!(unpacked.contains("`in/a` has no `data`") && unpacked.contains("it is a hard link to `in/"), "{unpacked}");
}

#[test]
fn shards_that_give_different_files_with_one_path_fail_the_command_that_takes_them() {
    let folder = Folder::new();
    let body = |second: &str| {
        format!(
            r#"let reports = items(["ok", "{second}"]) | each(word => sh("echo $W > report", env: {{ W: word }}, keep: ["report"]).files, width: 2)
            exec(["cat", "report", "patch"], files: concat(reports, "a" | bytes() | file("patch"), "b" | bytes() | file("patch"))) | stdout()"#
        )
    };
    assert_eq!(folder.start_body(&body("ok"), "").succeeds().text(), "ok\nb");
    folder.start_body(&body("FAIL"), "").ends("failed").assert_says("different files as `report`");
}

#[test]
fn a_glob_that_matches_nothing_fails_unless_it_may() {
    let folder = Folder::new();
    shell(&folder, "mkdir in; touch in/a.log; mkfifo in/pipe");
    for glob in ["in/*.lgo", "in/pipe"] {
        folder
            .start_body(&format!(r#"read_files("{glob}") | tar() | write("out")"#), "")
            .ends("failed")
            .assert_says(glob);
    }
    folder
        .start_body(r#"sh("touch a", keep: ["a", "b"]).files | write_files("out")"#, "")
        .ends("failed")
        .assert_says("`b`");
    assert!(!folder.has("out/a"));
    let body = r#"
        let kept = sh("touch a", keep_optional: ["a", "b"]).files
        let none = concat(read_files("in/*.lgo", optional: true), read_files("nowhere/*", optional: true))
        let caught = [try { read_files("in/*", exclude: ["*.log"]) | count() }.ok, try { sh("true", keep: ["b"]).status }.ok]
        let bad = try { read_files("in/*/../x") | count() }
        "{concat(kept, none) | count()} {caught[0]} {caught[1]} {bad.ok}" | bytes() | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "1 false false false");
}

#[test]
fn a_wildcard_packs_no_engines_folder_that_is_yet_to_be_marked() {
    let folder = Folder::new();
    folder.write("project/main.c", "");
    let listing = r#"let made = sh('''cd "$LC_TEST_FOLDER"/project/scratch/offshoot-*; mkdir young''').status
        if made == 0 { read_files("project/**") | map(f => f.path) | unlines() | stdout() }"#;
    assert_eq!(folder.start_body(listing, "--scratch project/scratch").succeeds().text(), "main.c\n");
}

#[test]
fn a_wildcard_packs_nothing_of_another_runs() {
    let folder = Folder::new();
    folder.write("project/main.c", "");
    let failing = "treatment main() { exec([\"false\"]) }";
    folder.start_in("project/old", failing, "").ends("failed");
    let listing =
        r#"treatment main() { read_files("project/**") | map(f => f.path) | unlines() on engine() | stdout() }"#;
    assert_eq!(folder.start_in("project/new", listing, "--scratch project/scratch").succeeds().text(), "main.c\n");
}

/// The first attempt dates its files in one order and is lost part of the way. The second dates them in the other.
#[test]
fn a_commands_files_have_the_times_of_one_attempt() {
    for repeatable in [true, false] {
        let folder = Folder::new();
        let body = format!(
            r#"let build = sh('''
                echo a > a; head -c 200000000 /dev/zero > m; echo z > z
                if [ -e "$PLACE/second" ]; then touch -d 2020-01-01 a z; else touch -d 2010-01-01 a z; fi; tally build
            ''', env: {{ PLACE: "{}" }}, keep: ["*"], repeatable: {repeatable}) on engine()
            let gate = sh("hold gate") | file("gate")
            sh("date -r a +%Y; date -r z +%Y", files: concat(build.files | take(1), gate, build.files | skip(1))) | stdout()"#,
            folder.root().display()
        );
        let mut run = folder.start_body(&body, "--memory 64MiB --spool 16MiB");
        run.until_held("gate", 1);
        run.until("the build has run", |_| folder.tally("build") == 1);
        keep_up_for(1.0);
        folder.write("second", "");
        let builder = run.engine("build/sh", 1);
        run.lose(&builder);
        folder.release("gate");
        assert_eq!(run.succeeds().text(), "2020\n2020\n", "repeatable: {repeatable}");
    }
}

#[test]
#[ignore = "needs root, FUSE and exfat-fuse"]
fn names_that_differ_only_by_case_are_both_named_where_they_would_be_one() {
    struct Mounted<'a>(&'a Folder);
    impl Drop for Mounted<'_> {
        fn drop(&mut self) {
            shell(self.0, "umount --lazy fat; losetup --detach $(cat device)");
        }
    }
    let folder = Folder::new();
    shell(
        &folder,
        "mkdir in fat; echo 1 > in/Makefile; echo 2 > in/makefile; truncate -s 32M disk; mkfs.exfat disk
        losetup --find --show disk > device; env -i /sbin/mount.exfat-fuse $(cat device) fat",
    );
    let _mounted = Mounted(&folder);
    let both = "`Makefile` and `makefile` would be one file";
    folder.start_body(r#"read_files("in/*") | write_files("fat/out")"#, "").ends("failed").assert_says(both);
    folder
        .start_body(r#"exec(["true"], files: read_files("in/*"))"#, "--scratch fat/scratch")
        .ends("failed")
        .assert_says(both);
    folder.start_body(r#"read_files("in/M*") | write_files("fat/one")"#, "").succeeds();
    assert_eq!(folder.text("fat/one/Makefile"), "1\n");
}
