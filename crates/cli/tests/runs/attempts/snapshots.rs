//! Large sources that only commands read, which hosts keep from run to run.

use crate::support::*;
use offshoot_os::{file_identity, set_modified};

/// Prints a hash of all that a command can see of the tree.
const SURVEY: &str = r"(find * -printf '%p %y %T@ %l\n' | sort; find * -type f | sort | xargs cat) | sha256sum";
const OPTIONS: [&str; 2] = ["files", "shared"];
const SCRATCH: &str = "--scratch host";
/// An engine stores a shared tree as it ends, if the disk has synced that within the grace period.
const KEEPING: &str = "--scratch host --grace 1h";

fn project() -> Folder {
    let folder = Folder::new();
    (0..300).for_each(|n| folder.write(&format!("app/{}/f{n}", n / 10), noise(2000, n)));
    folder.input("app/large", 3 << 20);
    in_app(&folder, "mkdir empty; ln -s 1/f10 link; printf '#!/bin/sh\n' > tool; chmod 755 tool");
    folder
}

fn in_app(folder: &Folder, script: &str) -> String {
    let output = folder.command("sh").args(["-ec", script]).current_dir(folder.path("app")).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap()
}

fn shards(option: &str, script: &str, count: usize, place: &str) -> String {
    format!(
        r#"let app = read_files("app/**")
        range({count}) | each(n => sh('''{script}''', {option}: app) on {place}, width: {count}) | stdout()"#
    )
}

fn trees(folder: &Folder) -> usize {
    folder.files("host").iter().filter(|path| path.ends_with("/note")).count()
}

#[test]
fn a_later_run_gets_the_kept_files_and_every_change() {
    for option in OPTIONS {
        let folder = project();
        let body = shards(option, &format!("./tool; {SURVEY}; mv 3 4/moved; echo x > 5/made"), 1, "engine()");
        let run = || {
            assert_eq!(folder.start_body(&body, KEEPING).succeeds().text(), in_app(&folder, SURVEY));
            in_app(&folder, "stat -c '%i %w' ../host/osb1-*/tree-*/files/5/f50")
        };
        let birth = run();
        assert!(!folder.files("host").iter().any(|path| path.ends_with("made")));
        in_app(
            &folder,
            "cp -p 1/f11 ../old; cat 1/f12 > 1/f11; touch -r ../old 1/f11; rm -r 2; mv 6 sixth; echo new > 7/new",
        );
        assert_eq!(run(), birth);
        in_app(
            &folder,
            "for f in $(find ../host -name f90); do cp -p $f ../was; chmod u+w $f; cat 1/f12 > $f; touch -r ../was $f; done",
        );
        assert_eq!(run(), birth);
        assert_eq!(trees(&folder), 1);
    }
}

#[test]
fn nothing_that_a_command_does_to_its_files_reaches_another() {
    let spoil = "cp -p 1/f10 ../tmp/was; chmod u+w 1/f10; cat 1/f11 > 1/f10; touch -r ../tmp/was 1/f10; chmod --reference ../tmp/was 1/f10";
    let spoiling = format!("{SURVEY}; {spoil}; rm -f large");
    for (option, count) in [("files", 6), ("shared", 1)] {
        let folder = project();
        let run = |script| folder.start_body(&shards(option, script, count, "pool(size: 1)"), SCRATCH);
        for _ in 0..2 {
            if option == "shared" {
                assert!(run(&spoiling).ends("failed").stderr.contains("the shared file `1/f10` has been changed"));
            }
            let script = if option == "shared" { SURVEY } else { &spoiling };
            assert_eq!(run(script).succeeds().text(), in_app(&folder, SURVEY).repeat(count));
        }
    }
}

#[test]
#[ignore = "needs root"]
fn what_a_command_leaves_mounted_reaches_no_other() {
    namespace::isolated(|_, folder| {
        (0..300).for_each(|n| folder.write(&format!("app/in/deep/{n}"), ""));
        for (option, place) in OPTIONS.into_iter().flat_map(|it| [(it, "in/deep"), (it, "in/deep/1")]) {
            for script in [&format!("mount --bind {place} {place}"), "rm -rf in"] {
                folder.start_body(&shards(option, script, 1, "engine()"), SCRATCH).succeeds();
            }
        }
    });
}

#[test]
fn items_side_by_side_get_whole_trees_with_or_without_a_store() {
    for (option, flags) in
        OPTIONS.into_iter().flat_map(|it| ["", "--no-cache", "--relay", "--single"].map(|flags| (it, flags)))
    {
        let (folder, body) =
            (project(), shards(option, &format!("{SURVEY}; rm -rf large 8"), 8, "pool(size: 3, slots: 2)"));
        let ended = folder.start_body(&body, &format!("{KEEPING} {flags}")).succeeds();
        assert_eq!(ended.text(), in_app(&folder, SURVEY).repeat(8));
        assert_eq!(trees(&folder) == 0, flags == "--no-cache", "{option} {flags}");
    }
}

#[test]
fn a_changed_shared_file_fails_the_run() {
    let (folder, body) = (project(), shards("shared", "chmod u+w 1/f10", 1, "engine()"));
    folder.start_body(&body, SCRATCH).ends("failed").assert_says("the shared file `1/f10` has been changed");
}

#[test]
fn a_store_may_be_deleted_while_its_tree_is_in_use() {
    for option in OPTIONS {
        let folder = project();
        folder.start_body(&shards(option, "true", 2, "engine()"), SCRATCH).succeeds();
        let mut run = folder.start_body(&shards(option, &format!("hold it >&2; {SURVEY}"), 2, "engine()"), SCRATCH);
        run.until_held("it", 2);
        in_app(&folder, "rm -r ../host/osb1-*");
        folder.release("it");
        assert_eq!(run.succeeds().text(), in_app(&folder, SURVEY).repeat(2));
    }
}

#[test]
fn a_new_root_or_engine_gets_the_files_unless_they_have_changed() {
    let body = format!(r#"sh('''hold it >&2; {SURVEY}''', files: read_files("app/**")) on engine() | write("out")"#);
    for (loses_root, changes) in [(false, false), (false, true), (true, false), (true, true)] {
        let folder = project();
        let mut run = folder.start_body(&body, &format!("{SCRATCH} --no-cache"));
        run.until_held("it", 1);
        if changes {
            folder.write("app/1/f10", noise(2000, 999));
        }
        if loses_root {
            run = folder.resume(&run.crash().0, "");
        } else {
            let engine = run.engine_at(1);
            folder.kill(engine.pid);
        }
        folder.release("it");
        if changes {
            run.ends("failed").assert_says("f10` has changed since the run first read it");
        } else {
            run.succeeds();
            assert_eq!(folder.text("out"), in_app(&folder, SURVEY));
        }
    }
}

#[test]
fn the_caches_key_has_the_content_and_the_order_of_times() {
    let folder = project();
    let body = r#"sh("tally ran >&2; cat 1/f10", files: read_files("app/**"), cache: true) on engine() | write("out")"#;
    let runs = || {
        folder.start_body(body, SCRATCH).succeeds();
        assert_eq!(folder.read("out"), folder.read("app/1/f10"));
        folder.tally("ran")
    };
    assert_eq!([runs(), runs()], [1, 1]);
    let time = |name: &str| file_identity(&folder.path(name).symlink_metadata().unwrap()).modified_ns;
    for name in folder.files("app").iter().map(|name| format!("app/{name}")) {
        set_modified(&folder.path(&name), time(&name) - 5_000_000_000).unwrap();
    }
    assert_eq!(runs(), 1);
    in_app(&folder, "cp -p 1/f10 ../old; cat 1/f12 > 1/f10; touch -r ../old 1/f10");
    assert_eq!(runs(), 2);
    in_app(&folder, "touch 1/f11");
    assert_eq!(runs(), 3);
}

#[test]
fn a_cached_command_gets_the_true_ties_of_its_files_and_the_key_has_them() {
    for source in [r#"read_files("app/**")"#, r#"read_files("app/**") | filter(f => f.path != "")"#] {
        let folder = Folder::new();
        let body = format!(r#"sh("stat -c %y * | uniq | wc -l", files: {source}, cache: true) on engine() | stdout()"#);
        folder.write("p.flow", format!("treatment main() {{ {body} }}"));
        for (tied, printed) in [(50, "6\n"), (100, "3\n")] {
            for n in 100..400 {
                folder.write(&format!("app/{n}"), "");
                set_modified(&folder.path(&format!("app/{n}")), n / tied * 4_000_000).unwrap();
            }
            assert_eq!(folder.start_file("p.flow", SCRATCH).succeeds().text(), printed);
        }
    }
}

#[test]
fn reuse_sees_a_change_in_a_snapshot() {
    let folder = project();
    folder.write(
        "p.flow",
        r#"treatment main() { sh("tally ran >&2; cat 1/f10", files: read_files("app/**")) on engine() | write("out") }"#,
    );
    let earlier = folder.start_file("p.flow", SCRATCH).succeeds().state;
    in_app(&folder, "cp -p 1/f10 ../old; cat 1/f12 > 1/f10; touch -r ../old 1/f10");
    folder.start_file("p.flow", &format!("{SCRATCH} --reuse {earlier}")).succeeds();
    assert_eq!(folder.read("out"), folder.read("app/1/f12"));
}

#[test]
fn other_files_and_cache_folders_go_on_top_of_a_snapshot() {
    let folder = project();
    folder.write(
        "p.flow",
        r#"treatment main() {
            let all = concat(read_files("app/**"), bytes("on top\n") | file("1/f10"))
            let got = try { sh("mkdir -p 1/kept; cat 1/f10 >> 1/kept/all; cat 1/kept/all", files: all, cache_folders: ["1/kept"]) | text() } on engine()
            bytes(got.value ?? "failed") | stdout()
        }"#,
    );
    for runs in 1..=2 {
        assert_eq!(folder.start_file("p.flow", SCRATCH).succeeds().text(), "on top\n".repeat(runs));
        assert_eq!(trees(&folder), 1);
    }
}
