//! Which files a glob gives, and who may read their copies.

use super::{made_by, paths, shell};
use crate::support::namespace::isolated;
use crate::support::*;

#[test]
fn a_glob_for_folders_matches_no_plain_file() {
    let folder =
        made_by("mkdir -p in/{build,tools}; touch in/{main.c,build/a.o,tools/build}; ln -s ../build in/tools/linked");
    for leave in ["**/build/", "**/build/**"] {
        let read = format!(r#"read_files("in/**", exclude: ["{leave}", "**/linked/"])"#);
        let kept =
            format!(r#"exec(["true"], files: read_files("in/**"), keep: ["**", "!{leave}", "!**/linked/"]).files"#);
        assert_eq!([paths(&folder, &read), paths(&folder, &kept)], ["main.c tools/build"; 2]);
    }
    assert_eq!(paths(&folder, r#"read_files("in/**/build/")"#), "build/a.o");
    assert_eq!(paths(&folder, r#"read_files("in/*/**", exclude: ["tools"])"#), "build/a.o");
}

#[test]
fn a_glob_may_start_with_an_exclamation_mark() {
    let folder = made_by("mkdir '!in'; touch '!in'/{a,b} '!c'");
    assert_eq!(paths(&folder, r#"read_files("!in/*", exclude: ["./!in/b"], optional: true)"#), "a");
    assert_eq!(paths(&folder, r#"read_files("!c")"#), "!c");
}

#[test]
fn an_exclusion_may_be_written_from_above_the_fixed_folders() {
    let folder = made_by("mkdir -p site/public/tls; touch site/public/{index,tls/a.key}");
    let without = |leave: &str| paths(&folder, &format!(r#"read_files("site/public/**", exclude: ["{leave}"])"#));
    assert_eq!(["site/**/*.key", "site/*/tls", "**/public/tls"].map(without), ["index"; 3]);
    assert_eq!(["*/*/*", "**/public/**", "**/site", "other/**/*.key"].map(without), ["index tls/a.key"; 4]);
    assert_eq!(
        ["**/public/**/*.key", "**/site/**/*.key", "**/site/*/tls"].map(without),
        ["index", "index tls/a.key", "index tls/a.key"]
    );
}

#[test]
fn a_users_folder_is_not_taken_for_one_of_offshoots() {
    let folder = made_by(
        "mkdir -p in/{a/runs,b,c}; touch in/a/{queue.db,lock,runs/x,tokenizer.py} in/b/{commands.log,data} in/c/offshoot.lock
         echo '{\"version\":1}' | tee in/b/{outcome,control}.json",
    );
    let all = shell(&folder, "cd in; find * -type f | LC_ALL=C sort | xargs");
    assert_eq!(paths(&folder, r#"read_files("in/**")"#), all.trim_end());
}

/// All that a state in object storage has on the disk.
#[test]
fn a_state_folder_is_passed_over_even_without_its_journal() {
    let folder = made_by("mkdir -p in/live; touch in/mine");
    let copy = format!("cp {0}/state/control.json {0}/state/commands.log {0}/live", folder.path("in").display());
    let program =
        format!("treatment main() {{ sh('''{}; exit 1''') }}", copy.replace(' ', "\\ ").replace("\\ /", " /"));
    folder.start_in("in/state", &program, "").ends("failed");
    shell(&folder, "rm in/state/journal; test -s in/state/outcome.json -a -s in/live/control.json");
    assert_eq!(paths(&folder, r#"read_files("in/**")"#), "mine");
}

#[test]
fn a_link_that_a_glob_could_enter_is_a_match_if_nothing_in_it_is() {
    let folder = made_by("mkdir -p t/{api/v1,web}; touch t/api/v1/index t/web/current; ln -s v1 t/api/current");
    assert_eq!(paths(&folder, r#"read_files("t/**/*/current")"#), "api/current web/current");
    assert_eq!(paths(&folder, r#"read_files("t/**/*/*")"#), "api/current/index api/v1/index web/current");
}

#[test]
fn keep_takes_a_folder_that_a_wildcard_matches_with_its_content() {
    let kept = r#"sh('''mkdir -p assets/js empty; touch index.html assets/js/app''', keep: ["*"]).files"#;
    assert_eq!(paths(&Folder::new(), kept), "assets/js/app empty index.html");
}

#[test]
fn a_pattern_for_another_tool_never_matches_nothing_in_silence() {
    let folder = made_by("mkdir -p in 'x{1,2}'; touch in/a.key 'in/{a,b}' 'x{1,2}/'{a,b}");
    for call in [
        r#"read_files("in/**", exclude: ["**/*.\{key,pem}"])"#,
        r#"read_files("in/*.\{key,pem}", optional: true)"#,
        r#"exec(["touch", "a.key"], keep: ["**", "!*.\{key,pem}"]).files"#,
        r#"exec(["touch", "a.key"], keep_optional: ["*.\{key,pem}"]).files"#,
        r#"exec(["touch", "1.key"], emit: ["*.\{key,pem}"], emit_when: "named").files"#,
    ] {
        folder.start_body(&format!(r#"{call} | write_files("out")"#), "").ends("failed").assert_says("no `{a,b}`");
    }
    let negated = r#"read_files("in/**", exclude: ["*", "!a.key"], optional: true) | write_files("out")"#;
    folder.start_body(negated, "").ends("failed").assert_says("starts with `!`");
    assert_eq!(paths(&folder, r#"read_files("in/*", exclude: ["[\{]a,b}"])"#), "a.key");
    assert_eq!(paths(&folder, r#"read_files("x\{1,2}/*", exclude: ["x\{1,2}/a"], optional: true)"#), "b");
}

#[test]
fn a_link_gives_content_only_from_the_globs_folders_and_those_that_are_named() {
    let folder = made_by(
        "umask 022; mkdir -p in/{own,links} real real-keys; echo own > in/own/a; chmod 600 in/own/a; echo log > real/a
         echo key > real-keys/id; ln -s real alias; ln -s ../real-keys/id real/onward; ln -s ../real in/folder
         cd in/links; ln -s ../own/a inside; ln -s /etc/passwd public; ln -s ../../real/{a,onward} ../../real-keys/id .",
    );
    let print = |glob: &str, named: &str| {
        let body =
            format!(r#"read_files("{glob}", links_to: [{named}]) | each(f => f.data | xor(0) on engine()) | stdout()"#);
        folder.start_body(&body, "")
    };
    assert_eq!(print("in/*/inside", "").succeeds().text(), "own\n");
    for named in [r#""real""#, r#""missing", "alias/""#] {
        assert_eq!(print("in/*/a", named).succeeds().text(), "log\nlog\nown\n");
    }
    for (glob, named, said) in [
        ("in/*/public", "", "`links/public`"),
        ("in/links/a", "", "`a`"),
        ("in/*/a", "", "`folder/a`"),
        ("in/*/id", r#""real""#, "`links/id`"),
        ("in/l*/onward", r#""real""#, "`links/onward`"),
        ("in/f*/onward", r#""real""#, "`folder/onward`"),
        ("in/*/a", r#""in/folder""#, "goes through a link"),
        ("in/*/a", r#""in/folder/""#, "goes through a link"),
        ("in/*/id", r#""in/folder/..""#, "goes through a link"),
        ("in/*/id", r#""""#, "empty name"),
    ] {
        assert_eq!(print(glob, named).ends("failed").assert_says(said).assert_says("`links_to`").text(), "");
    }
}

#[test]
fn a_link_gives_no_hidden_file_that_a_folder_around_the_tree_protects() {
    let folder = made_by(
        "umask 022; mkdir -p in .config; echo key > .config/id; echo key > .env; chmod 700 .
         ln -s ../.config/id in/key; ln -s ../.env in/env; ln -s ../.config in/config",
    );
    for glob in ["in/k*", "in/e*", "in/*/id"] {
        let run = folder.start_body(&format!(r#"read_files("{glob}") | each(f => f.data) | stdout()"#), "");
        assert_eq!(run.ends("failed").assert_says("`links_to`").text(), "");
    }
}

#[test]
fn a_link_out_of_a_checkout_gives_no_file_that_a_folder_around_it_protects() {
    let folder = made_by(
        "umask 022; mkdir -p repos/a/{.git,docs} keys; echo key > keys/id; echo page > repos/a/page; chmod 700 .
         cd repos/a/docs; ln -s ../../../keys/id key; ln -s ../../../keys folder; ln -s ../page own",
    );
    let print = |glob: &str| folder.start_body(&format!(r#"read_files("{glob}") | each(f => f.data) | stdout()"#), "");
    for glob in ["repos/a/docs/k*", "repos/*/docs/key", "repos/a/docs/*/id"] {
        assert_eq!(print(glob).ends("failed").assert_says("`links_to`").text(), "");
    }
    assert_eq!(print("repos/a/*/own").succeeds().text(), "page\n");
}

#[test]
#[ignore = "needs setfacl"]
fn a_copy_of_a_file_with_an_acl_is_open_to_nobody_else() {
    let folder = made_by(
        "umask 077; mkdir -p in/folder; touch in/{shared,denied,open,folder/a}; chmod 644 in/{denied,open}
         setfacl -m u:1234:rx in/{shared,folder}; setfacl -m u:1234:- in/denied; setfacl -m u:1234:rw in/open",
    );
    let body =
        r#"exec(["stat", "-c", "%a", "shared", "denied", "open", "folder"], files: read_files("in/**")) | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "600\n600\n644\n700\n");
}

#[test]
#[ignore = "needs root, nftables and bindfs"]
fn files_of_two_volumes_with_one_inode_number_keep_their_own_bytes() {
    isolated(|_, folder| {
        shell(
            folder,
            "mkdir -p disks/{a,b} in; for d in a b; do mount -t tmpfs $d disks/$d; done
             echo short > disks/a/data; echo much longer > disks/b/data; for d in a b; do ln disks/$d/{data,other}; done
             bindfs disks in; test $(stat -c %i in/a/data) = $(stat -c %i in/b/data)",
        );
        let ended = folder.start_body(r#"read_files("in/*/data") | write_files("out")"#, "").exits();
        shell(folder, "umount -l in");
        assert_eq!([ended.status, folder.text("out/b/data")], ["succeeded", "much longer\n"]);
    });
}

#[test]
fn try_catches_a_path_that_no_system_could_read() {
    let folder = made_by("ln -s loop loop");
    let long = "n".repeat(300);
    for source in [r#"read("loop")"#.into(), r#"read_files("loop/*")"#.into(), format!(r#"read("{long}")"#)] {
        let body = format!("let read = try {{ {source} | count() }}\n\"{{read.ok}}\" | bytes() | stdout()");
        assert_eq!(folder.start_body(&body, "").succeeds().text(), "false");
    }
}

#[test]
fn waiting_globs_of_a_large_folder_keep_to_the_memory() {
    let folder = made_by("mkdir in; cd in; seq -f '%0200g' 8000 | xargs touch");
    let body = r#"range(100) | each(n => exec(["true"], files: read_files("in/*")) on engine(), width: 100)"#;
    folder.start_body(body, "--memory 64MiB --refuse 1 --deadline 10s").ends("no_engine").assert_kept_to(64);
}

#[test]
fn an_empty_folder_stays_a_match_when_the_run_has_put_excluded_files_in_it() {
    let folder = made_by("mkdir -p in/{dist,src}; touch in/src/a");
    let body = r#"read_files("in/**", exclude: ["**/*.tar"]) | tar() | write("in/dist/1.tar")
        let saved = sh('''until [ -e "$LC_TEST_FOLDER/in/dist/1.tar" ]; do sleep 0.01; done''').status
        if saved == 0 { read_files("in/**", exclude: ["**/*.tar"]) | tar() | write("in/dist/2.tar") }"#;
    folder.start_body(body, "").succeeds();
    assert_eq!(shell(&folder, "cd in/dist; cmp 1.tar 2.tar; tar tf 1.tar"), "dist/\nsrc/a\n");
    let staging = made_by("mkdir -p in/dist; touch in/dist/.offshoot-0123456789abcdef-0123456789abcdef");
    assert_eq!(paths(&staging, r#"read_files("in/**")"#), "dist");
}

#[test]
fn an_optional_glob_may_match_nothing_in_a_folder_with_braces_in_its_name() {
    let folder = made_by("mkdir 'x{1,2}'");
    assert_eq!(paths(&folder, r#"read_files("x\{1,2}/*.srt", optional: true)"#), "");
    assert_eq!(paths(&folder, r#"exec(["mkdir", "x\{1,2}"], keep_optional: ["x\{1,2}/*.srt"]).files"#), "");
    let missing = r#"read_files("y\{1,2}/*.srt", optional: true) | write_files("out")"#;
    folder.start_body(missing, "").ends("failed").assert_says("no `{a,b}`");
}

#[test]
fn an_exclusion_that_names_no_folder_before_its_stars_does_not_match_above_the_source() {
    let folder = Folder::new();
    ["index.js", "src/build/made.js"].into_iter().for_each(|name| folder.write(&format!("build/a/app/{name}"), ""));
    let body = format!(
        r#"read_files("{}/**", exclude: ["*/**/build/**/*.js"]) | map(f => f.path) | unlines() | stdout()"#,
        folder.path("build/a/app").display()
    );
    assert_eq!(folder.start_body(&body, "").succeeds().text(), "index.js\n");
}

#[test]
fn an_exclusion_from_above_the_source_applies_however_that_is_spelt() {
    let folder = made_by(
        "for s in site 'Show [2020]'; do mkdir -p \"$s/public/d\"; touch \"$s\"/public/{a,x.key,d/y.key}; done",
    );
    let (whole, above) = (folder.root().display(), folder.root().file_name().unwrap().display());
    for source in
        ["Show [2020]".into(), format!("{whole}/site"), format!("{whole}/Show [2020]"), format!("../{above}/site")]
    {
        assert_eq!(
            paths(&folder, &format!(r#"read_files("{source}/public/**", exclude: ["{source}/**/*.key"])"#)),
            "a"
        );
    }
    let elsewhere = r#"read_files("site/public/**", exclude: ["/elsewhere/**/*.key"]) | write_files("out")"#;
    folder.start_body(elsewhere, "").ends("failed").assert_says("leaves its fixed leading folders");
}

#[test]
fn a_wildcard_in_an_exclusion_stands_for_neither_the_root_nor_a_step_up() {
    let folder = made_by("mkdir app; touch app/package.json");
    let first_of_all = folder.root().iter().nth(1).unwrap().display();
    let own = folder.root().file_name().unwrap().display();
    for (source, named) in [(folder.root().display().to_string(), first_of_all), (format!("../{own}"), own)] {
        let read = format!(r#"read_files("{source}/app/**", exclude: ["*/{named}/**/*.json"], optional: true)"#);
        assert_eq!(paths(&folder, &read), "package.json", "{read}");
    }
}

#[test]
fn a_try_catches_a_place_that_is_malformed() {
    let folder = Folder::new();
    folder.write("list", "list\n https://me:hunter2@host/x\nftp://me:hunter2@host/x\nhttp:/host\ns3://\n");
    for source in ["read", "read_files"] {
        let body = format!(
            r#"read("list") | lines() | each(place => {{
                let found = try {{ {source}(place) | count() }}
                if found.ok {{ "read" }} else {{ found.failures[0].message }}
            }}) | unlines() | stdout()"#
        );
        let said = folder.start_body(&body, "").succeeds().text().to_owned();
        assert!(
            said.starts_with("read\na URL has a blank") && said.lines().count() == 5 && !said.contains("hunter2"),
            "{said}"
        );
    }
}

#[test]
fn an_exclusion_that_could_mean_two_files_fails() {
    let folder = made_by("mkdir -p site/{,site/}static; touch site/{,site/}{local.py,static/a} site/only");
    let without = |exclusion: &str| format!(r#"read_files("site/**", exclude: ["{exclusion}"])"#);
    for exclusion in ["site/local.py", "site/static"] {
        let ended = folder.start_body(&format!("{} | tar() | stdout()", without(exclusion)), "").ends("failed");
        ended.assert_says(&format!("write `site/{exclusion}`"));
    }
    let of = |exclusion| paths(&folder, &without(exclusion));
    assert_eq!(of("site/site/local.py"), "local.py only site/static/a static/a");
    assert_eq!(of("local.py"), "only site/local.py site/static/a static/a");
    assert_eq!(of("site/**/*.py"), "only site/static/a static/a");
}
