//! A cache that branches, pull requests and projects share, and `offshoot cache`.

use super::cache_folders::{COUNT, build, bytes, change_machine, sources, start};
use crate::seaweed::{keys, put, with_bucket};
use crate::support::tap::Tap;
use crate::support::*;
use serde_json::Value;
use std::fs;

/// Like `make`, it builds what is newer than its product, and never removes a product. It prints what it built, and then all.
const MAKE: &str =
    "mkdir -p target; for it in ?; do [ target/$it -nt $it ] || { sleep 0.02; cp $it target; printf $it; }; done
    printf ' '; cat target/?";

/// Makes `src` hold just these, each of which is a name of one letter and then more.
fn check_out(folder: &Folder, files: &str) {
    _ = fs::remove_dir_all(folder.path("src"));
    for file in files.split(' ') {
        let name = format!("src/{}", &file[..1]);
        folder.write(&name, file);
        offshoot_os::set_modified(&folder.path(&name), 1 << 60).unwrap();
    }
}

fn make(folder: &Folder, files: &str, words: &str) -> (String, String) {
    check_out(folder, files);
    build(folder, MAKE, words)
}

fn list(folder: &Folder, words: &str) -> Vec<Value> {
    serde_json::from_str(&folder.ask(&format!("cache list --json {words}"))).unwrap()
}

#[test]
fn interleaved_branches_rebuild_only_their_own_changes_and_ship_no_removed_source() {
    let folder = Folder::new();
    for (files, printed) in [
        ("a1 b1", "ab a1b1"),
        ("a1 b1 c1", "abc a1b1c1"),
        ("a2 b1", "a a2b1"),
        ("a1 b2 c1", "b a1b2c1"),
        ("a2 b1 d1", "abd a2b1d1"),
        ("a2", "a a2"),
        ("a1 b1", " a1b1"),
    ] {
        let (made, log) = make(&folder, files, "");
        assert!(made == printed && (!log.contains("fetched") || bytes(&log, "fetched") == 0), "{files}: {made}\n{log}");
    }
    change_machine(&folder, "first", "second");
    assert_eq!(make(&folder, "a1 b2 c2", "").0, "c a1b2c2");
}

#[test]
fn damage_to_the_hosts_store_costs_only_a_fetch() {
    let folder = Folder::new();
    make(&folder, "a1", "");
    for harm in [|path: &std::path::Path| fs::write(path, "wrong"), |path: &std::path::Path| fs::remove_file(path)] {
        make(&folder, "a2", "");
        let stored = folder.files("near").into_iter().filter(|name| name.starts_with("osb"));
        stored.for_each(|name| harm(&folder.path(&format!("near/{name}"))).unwrap());
        let (made, log) = make(&folder, "a1", "");
        assert!(made == " a1" && bytes(&log, "fetched") > 0, "{made}\n{log}");
    }
}

#[test]
fn only_dependencies_stay_when_a_source_has_gone() {
    const BODY: &str = r#"sh('''find . ~/.tool -type f -printf '%P\n' 2>/dev/null | sort | xargs || true
            for it in target target/fetched modules modules/.cache ~/.tool; do mkdir -p "$it"; echo >"$it/x"; done''',
        files: read_files("src/**"), cache_folders: ["target", "modules/.cache"],
        dependency_folders: ["modules", "target/fetched", "~/.tool"]) on engine() | stdout()"#;
    let folder = sources();
    folder.write("src/modules/own", "an input");
    assert_eq!(start(&folder, BODY, "").succeeds().text(), "a b modules/own\n");
    fs::remove_dir_all(folder.path("src/modules")).unwrap();
    assert_eq!(start(&folder, BODY, "").succeeds().text(), "a b modules/x target/fetched/x x\n");
    fs::remove_file(folder.path("src/b")).unwrap();
    change_machine(&folder, "first", "second");
    assert_eq!(start(&folder, BODY, "").succeeds().text(), "a modules/x target/fetched/x x\n");
}

#[test]
fn wildcards_name_the_folders_of_every_package_and_a_removed_packages_stay_away() {
    const BODY: &str = r#"sh('''find . -mindepth 1 ! -name '?' -printf '%P\n' | sort | xargs
            for it in . p/*; do mkdir -p $it/modules/.cache; echo >$it/modules/own; echo >$it/modules/.cache/built; done''',
        files: read_files("src/**"), cache_folders: ["**/modules/.cache"], dependency_folders: ["modules", "p/*/modules"])
        on engine() | stdout()"#;
    let folder = sources();
    ["src/p/x/a", "src/p/y/a"].into_iter().for_each(|name| folder.write(name, ""));
    let found = |packages: &[&str], names: &[&str]| {
        let paths = packages.iter().flat_map(|package| names.iter().map(move |name| format!("{package}modules{name}")));
        assert_eq!(start(&folder, BODY, "").succeeds().text().trim(), Vec::from_iter(paths).join(" "));
    };
    found(&[], &[]);
    found(&["", "p/x/", "p/y/"], &["", "/.cache", "/.cache/built", "/own"]);
    fs::rename(folder.path("src/p/y"), folder.path("src/p/z")).unwrap();
    found(&["", "p/x/"], &["", "/own"]);
    change_machine(&folder, "first", "second");
    found(&["", "p/x/", "p/z/"], &["", "/.cache", "/.cache/built", "/own"]);
}

#[test]
fn a_kept_link_to_what_came_back_by_a_wildcard_is_refused_and_one_to_an_input_is_not() {
    let folder = Folder::new();
    let body = r#"sh('''mkdir -p out; cd out; [ -e made ] || { tally make; echo > made; }; rm -f kept; $(cat ../order) kept''',
        files: read_files("order"), cache_folders: ["o*"], keep: ["out/kept"]).files on engine() | write_files("saved")"#;
    for (order, status) in [("cp made", "succeeded"), ("ln -s made", "failed"), ("ln -s ../order", "succeeded")] {
        folder.write("order", order);
        let ended = super::cache_folders::start(&folder, body, "").ends(status);
        assert_eq!(ended.outcome.to_string().contains("which isn't kept"), status == "failed");
    }
    assert_eq!(folder.tally("make"), 1);
}

#[test]
fn a_wildcard_follows_no_link_and_takes_no_file() {
    const BODY: &str = r#"sh('''ls; mkdir -p real.d/x; ln -s real.d link.d; echo >file.d''', dependency_folders: ["*.d", "*/x"])
        | stdout()"#;
    let folder = Folder::new();
    assert_eq!([(); 2].map(|()| start(&folder, BODY, "").succeeds().text().to_owned()), ["", "real.d\n"]);
}

#[test]
fn a_pull_request_starts_from_mains_folders_and_results_and_changes_neither() {
    let folder = sources();
    let script = format!("{COUNT}; test -e target/large || head -c 2000000 /dev/urandom >target/large");
    let (main, request) = ("--cache-scope main", "--cache-scope pr --cache-from gone,main");
    assert_eq!(build(&folder, &script, main).0, "1");
    let (count, log) = build(&folder, &script, request);
    assert!(count == "2" && log.contains("of the scope `main`") && bytes(&log, "sent") < 10_000, "{log}");
    assert_eq!([request, main, "--cache-scope apart"].map(|words| build(&folder, &script, words).0), ["3", "2", "1"]);

    let result = |(name, words): (&str, &str)| {
        start(&folder, &format!(r#"sh("tally {name}", cache: true) | stdout()"#), words)
            .succeeds()
            .text()
            .trim()
            .to_owned()
    };
    assert_eq!([("old", main), ("old", request), ("new", request), ("new", main)].map(result), ["1", "1", "1", "2"]);
}

#[test]
fn a_folder_that_is_named_in_both_lists_keeps_no_product_of_a_removed_source() {
    for spelling in ["target", "./target/"] {
        let folder = sources();
        let body = format!(
            r#"sh("mkdir -p target; cp ? target; ls target", files: read_files("src/**"),
                cache_folders: ["target"], dependency_folders: ["{spelling}"]) | stdout()"#
        );
        assert_eq!(start(&folder, &body, "").succeeds().text(), "a\nb\n");
        fs::remove_file(folder.path("src/b")).unwrap();
        assert_eq!(start(&folder, &body, "").succeeds().text(), "a\n");
    }
}

#[test]
fn what_a_pull_request_changes_unseen_on_a_machine_does_not_reach_main() {
    const LOOK: &str = "echo changed >target/x; echo >target/new; cat target/y; stat -c '%n %A %h' target/*
        getfacl --skip-base -R target";
    let folder = sources();
    let run = |script: &str, words: &str| {
        folder.write("src/script", script);
        let body =
            r#"sh(". ./script", files: read_files("src/**"), cache_folders: ["target"], check: false) | stdout()"#;
        start(&folder, body, words).succeeds().text().to_owned()
    };
    run("mkdir target; echo same | tee target/x >target/z; cp -p target/x target/y; echo >target/alone", "");
    change_machine(&folder, "first", "second");
    let right = run(&format!("{LOOK}; exit 1"), "");
    for status in [0, 1] {
        let harm = "setfacl -dm o::rwx target; setfacl -m u:1234:r target/z; ln -f target/x target/y; echo done";
        assert_eq!(
            run(&format!("{harm}; exit {status}"), &format!("--cache-scope pr{status} --cache-from=")),
            "done\n"
        );
        assert_eq!(run(&format!("{LOOK}; exit 1"), ""), right);
    }
    assert!(right.starts_with("same\ntarget/alone"), "{right}");
}

#[test]
fn clones_of_one_repository_share_folders_and_other_projects_do_not() {
    let folder = Folder::new();
    let count = |project: &str, origin: &str, words: &str| {
        let program = format!(r#"treatment main() {{ sh('''{COUNT}''', cache_folders: ["target"]) | stdout() }}"#);
        folder.write(&format!("{project}/ci.flow"), program);
        let set_up =
            if origin.is_empty() { String::new() } else { format!("git init -q; git remote add origin {origin}") };
        let script = format!("cd {project}\n{set_up}\n\"$0\" run ci.flow --cache ../cache --scratch ../near {words}");
        let output = folder.command("sh").args(["-ec", &script]).arg(crate::places::binary()).output().unwrap();
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    assert_eq!([count("a", "", ""), count("b", "", ""), count("a", "", "")], ["1", "1", "2"]);
    assert_eq!([count("a", "", "--cache-project one"), count("b", "", "--cache-project one")], ["1", "2"]);
    let clones =
        [("c", "git@git.invalid:x.git"), ("d", "https://ci:token@git.invalid/x"), ("e", "git@git.invalid:y.git")];
    assert_eq!(clones.map(|(project, origin)| count(project, origin, "")), ["1", "2", "1"]);
    assert_eq!(list(&folder, "--cache cache --project git.invalid/x --step sh").len(), 1);
}

#[test]
fn entries_are_listed_and_dropped_without_harm_to_those_that_share_their_content() {
    let folder = Folder::new();
    make(&folder, "a1", "--cache-scope main");
    make(&folder, "a1", "--cache-scope pr --cache-from main");
    start(&folder, "let said = sh(\"echo it\", cache: true)\nsaid | stdout()", "").succeeds();
    for old in ["0".repeat(64), "folders-1-ab.manifest".into(), "folders-1-ab.cd".into()] {
        folder.write(&format!(".offshoot/cache/results-1/{old}"), "of an earlier release");
    }
    let counts = || {
        let entries = list(&folder, "");
        ["result", "folders", "unusable"].map(|kind| entries.iter().filter(|it| it["kind"] == kind).count())
    };
    assert_eq!(counts(), [1, 2, 2]);
    let id = list(&folder, "--step said")[0]["id"].as_str().unwrap().to_owned();
    assert!(folder.ask("cache list").lines().any(|line| line.starts_with(&id) && line.ends_with("said/sh")));
    for words in ["cache drop", "cache drop 123", "cache drop --all --scope pr", "cache list --cache nowhere"] {
        let refused = folder.command(&crate::places::binary()).args(words.split(' ')).output().unwrap();
        assert_eq!(refused.status.code(), Some(2), "{words}");
    }

    folder.ask(&format!("cache drop {id}"));
    folder.ask("cache drop --scope main");
    assert_eq!(counts(), [0, 1, 2]);
    change_machine(&folder, "first", "second");
    assert_eq!(["pr", "main"].map(|scope| make(&folder, "a1", &format!("--cache-scope {scope}")).0), [" a1", "a a1"]);
    let versions = folder.files(".offshoot/cache").into_iter().filter(|name| name.contains(".versions."));
    versions.for_each(|name| folder.write(&format!(".offshoot/cache/{name}"), "damaged"));
    folder.ask("cache drop --all");
    assert_eq!(counts(), [0, 0, 0]);
    assert!(!folder.files(".offshoot/cache").iter().any(|name| name.contains("folders-")));
}

#[test]
fn another_host_removes_its_copies_when_it_next_uses_the_cache_after_a_drop() {
    let folder = Folder::new();
    let fill = |cache: &str, words: &str| {
        let body = format!(r#"sh("mkdir -p target; echo in-{cache} | rev >target/it", cache_folders: ["target"])"#);
        start(&folder, &body, &format!("--cache {cache} {words}")).succeeds();
    };
    let copies = |text: &str| {
        let has_text = |name: &String| String::from_utf8_lossy(&folder.read(&format!("near/{name}"))).contains(text);
        folder.files("near").into_iter().filter(has_text).count()
    };
    ["one", "two"].into_iter().for_each(|cache| fill(cache, ""));
    let before = copies("eno-ni");
    assert!(before >= 2, "it has a slot and a stash");
    for _ in 0..2 {
        folder.ask("cache drop --all --cache one");
        assert_eq!(copies("eno-ni"), before);
        start(&folder, r#"let other = sh("true", cache_folders: ["other"])"#, "--cache one").succeeds();
        assert_eq!([copies("eno-ni"), copies("owt-ni")], [0, before]);
        fill("one", "");
    }
}

/// Gives what it printed, and how many bytes the root and the other engines swapped with the bucket.
fn run_tapped(folder: &Folder, body: &str, flags: &[&str], others_bytes_max: usize) -> (String, usize, usize) {
    folder.write("main.flow", format!("treatment main() {{\n{body}\n}}"));
    let (tap, mut command) = (Tap::start(others_bytes_max), folder.command(&crate::places::binary()));
    command.args("run main.flow --timeout 2m --scratch near --cache".split(' '));
    command.arg(format!("s3://test/tapped-{}", blake3::hash(folder.root().as_os_str().as_encoded_bytes())));
    let output = command.args(flags).env("AWS_ENDPOINT_URL", &tap.endpoint).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    (String::from_utf8(output.stdout).unwrap(), tap.root.total(), tap.others.total())
}

fn folders_in_a_bucket_cross_the_root_only_for_an_engine_that_it_refuses() {
    const BODY: &str = r#"sh('''mkdir -p t; test -e t/large || head -c 4M /dev/urandom >t/large; cksum t/large''',
        cache_folders: ["t"]) on engine() | stdout()"#;
    for allowed in [usize::MAX, 0] {
        let folder = Folder::new();
        let [first, second] = ["first", "second"].map(|name| {
            let (printed, root, others) = run_tapped(&folder, BODY, &[], allowed);
            let (carrier, bystander) = if allowed == 0 { (root, others) } else { (others, root) };
            assert!(carrier >= 4 * MIB && bystander < MIB / 4, "{root} and {others}");
            change_machine(&folder, name, "new");
            printed
        });
        assert_eq!(first, second);
    }
}

fn a_hit_in_a_bucket_fetches_only_the_chunks_that_the_host_lacks() {
    let folder = Folder::new();
    let hit = |name: &str| {
        let body = format!(r#"sh("seq 1000000; tally {name}", cache: true) | stdout()"#);
        let (printed, root, _) = run_tapped(&folder, &body, &[], 0);
        assert!(printed.lines().map(|line| line.parse::<u32>().unwrap()).eq((1..=1_000_000).chain([1])));
        root / MIB
    };
    assert_eq!(["a", "a", "a", "b", "b"].map(hit), [6, 6, 0, 6, 0]);
    let stored = folder.files("near").into_iter().filter(|name| name.starts_with("osb"));
    stored.for_each(|name| folder.write(&format!("near/{name}"), "wrong"));
    assert_eq!(["a", "a"].map(hit), [6, 0]);
}

/// It prints two equal lines: what the cached command made, and what another engine got.
const BUILD_AND_USE: &str = r#"let build = sh('''tally build >&2; mkdir out; head -c 4M /dev/urandom > out/large
    for n in $(seq 40); do head -c 40K /dev/urandom > out/$n; echo $n > out/$n.small; done
    cat out/* | cksum > sum''', keep: ["out", "sum"], cache: true)
    sh("cat sum; cat out/* | cksum", files: build.files) on engine() | stdout()"#;

fn a_hit_crosses_the_root_only_for_an_engine_that_the_bucket_refuses_and_hosts_keep_it() {
    for allowed in [usize::MAX, 0] {
        let folder = Folder::new();
        let mebibytes = || {
            let (printed, root, others) = run_tapped(&folder, BUILD_AND_USE, &["--events=events"], allowed);
            assert_eq!(printed, format!("{}\n", printed.lines().next().unwrap()).repeat(2));
            let (carrier, bystander) = if allowed == 0 { (root, others) } else { (others, root) };
            // On a busy machine a hit can take so long that the root settles it, and so reads it as well.
            let events = folder.text("events");
            let mut events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
            let hit = events.rfind(|event| event["outcome"] == "cached");
            match hit.is_some_and(|hit| hit["seconds"].as_f64().unwrap() > 1.0) {
                true if allowed == 0 => ((root / MIB).min(5), root < 12 * MIB && others < MIB / 4),
                // They share the host's store, so either may find there what the other has fetched.
                true => (((root + others) / MIB).min(5), root.max(others) < 6 * MIB),
                false => (carrier / MIB, bystander < MIB / 4),
            }
        };
        // An engine doesn't stay to store what it got from the root, so that may take several runs.
        let is_soon_kept = || (0..5).any(|_| mebibytes() == (0, true));
        mebibytes();
        assert_eq!((mebibytes(), is_soon_kept()), ((5, true), true));
        let stored = folder.files("near").into_iter().filter(|name| name.starts_with("osb"));
        stored.for_each(|name| folder.write(&format!("near/{name}"), "wrong"));
        assert_eq!(mebibytes(), (5, true));
        assert_eq!(folder.tally("build"), 1);
    }
}

fn an_entry_that_is_lost_or_damaged_while_an_engine_reads_it_costs_only_a_rerun() {
    const BODY: &str = r#"let build = sh('''n=$(tally build); seq ${n}0000000 ${n}2999999''', cache: true)
        sh("hold reader >&2; uniq -c -w1", stdin: build.stdout) on engine() | write("out")"#;
    for is_dropped in [true, false] {
        let folder = Folder::new();
        let prefix = format!("lost-{}", blake3::hash(folder.root().as_os_str().as_encoded_bytes()));
        let cache = format!("--cache s3://test/{prefix}");
        // With little room, the reader's engine can't have fetched it all ahead.
        let flags = format!("{cache} --scratch near --memory 64MiB --spool 8MiB");
        folder.start_body(&BODY.replace("hold reader", "true"), &flags).succeeds();
        let mut run = folder.start_body(BODY, &flags);
        run.until_held("reader", 1);
        run.until("a hit", |events| events.of("command_started").len() > 1);
        if is_dropped {
            folder.ask(&format!("cache drop --all {cache}"));
        } else {
            keys(&prefix).iter().for_each(|key| put(key, b"damaged"));
        }
        folder.release("reader");
        run.succeeds();
        assert_eq!(folder.text("out").trim(), "3000000 20000000");
    }
}

/// They share a server, which takes longer to start than they do to run.
#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn only_what_is_needed_moves_to_and_from_a_bucket() {
    with_bucket(|| {
        // A new server takes longer over its first write than a run waits for a cache.
        put("first", b"write");
        folders_in_a_bucket_cross_the_root_only_for_an_engine_that_it_refuses();
        a_hit_in_a_bucket_fetches_only_the_chunks_that_the_host_lacks();
        an_entry_that_is_lost_or_damaged_while_an_engine_reads_it_costs_only_a_rerun();
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn engines_read_hits_for_themselves() {
    with_bucket(|| {
        put("first", b"write");
        a_hit_crosses_the_root_only_for_an_engine_that_the_bucket_refuses_and_hosts_keep_it();
    });
}
