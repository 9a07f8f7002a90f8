//! `cache_folders` and `same_path`.

use crate::seaweed::{keys, put, with_bucket};
use crate::support::*;
use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

const CACHE: &str = ".offshoot/cache/results-1";

/// Under one name, since folders are kept apart by program.
pub fn start<'f>(folder: &'f Folder, body: &str, words: &str) -> Run<'f> {
    folder.write("main.flow", format!("treatment main() {{\n{body}\n}}"));
    let scratch = if words.contains("--scratch") { "" } else { "--scratch near" };
    folder.start_file("main.flow", &format!("{words} {scratch}"))
}

/// What a script prints that is given `src/**` and keeps `target`, and its log.
pub fn build(folder: &Folder, script: &str, words: &str) -> (String, String) {
    let call = format!(r#"sh('''{script}''', files: read_files("src/**"), cache_folders: ["target", "~/.tool"])"#);
    let ended = start(folder, &format!("{call} on engine() | stdout()"), words).succeeds();
    (ended.text().trim_end().into(), folder.ask(&format!("logs {}", ended.state)))
}

/// Puts this machine's copies aside as `left`, and takes up those that were put aside as `reached`, at the same path.
pub fn change_machine(folder: &Folder, left: &str, reached: &str) {
    fs::rename(folder.path("near"), folder.path(left)).unwrap();
    _ = fs::rename(folder.path(reached), folder.path("near"));
}

pub fn sources() -> Folder {
    let folder = Folder::new();
    for name in ["src/a", "src/b"] {
        folder.write(name, "first");
        offshoot_os::set_modified(&folder.path(name), 1 << 60).unwrap();
    }
    folder
}

fn write_long_ago(folder: &Folder, name: &str, content: &str) {
    folder.write(name, content);
    File::open(folder.path(name)).unwrap().set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30)).unwrap();
}

/// The number before a word of the log, as in `12 sent`.
pub fn bytes(log: &str, word: &str) -> usize {
    log.split_once(&format!(" {word}]"))
        .unwrap_or_else(|| panic!("{log}"))
        .0
        .rsplit(' ')
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

/// Prints how many times it has run on these folders.
pub const COUNT: &str = "mkdir -p target; echo >>target/runs; wc -l <target/runs";

#[test]
fn another_machine_gets_every_kind_of_entry_and_then_only_what_changed() {
    const MAKE: &str = "mkdir -p target/empty target/shut ~/.tool; head -c 5000000 /dev/urandom >target/large
        echo kept >~/.tool/note; echo x >'target/shut/é f'; ln target/large target/again; ln -s ../nowhere target/link
        touch target/nothing; chmod 555 target/shut target/nothing; touch -d 2001-02-03 target/large";
    const LIST: &str = "find target ~/.tool -printf '%P %y %m %T@ %l\\n' | sort; cat target/large ~/.tool/* | cksum";
    let folder = sources();
    let (made, log) = build(&folder, &format!("{MAKE}\n{LIST}"), "");
    assert!((5_000_000..5_100_000).contains(&bytes(&log, "sent")), "{log}");

    change_machine(&folder, "first", "second");
    let (far, log) = build(&folder, LIST, "");
    assert!(far == made && bytes(&log, "fetched") > 5_000_000 && bytes(&log, "sent") < 10_000, "{far}\n{made}\n{log}");
    let change = "head -c 50000 /dev/urandom >target/new; rm -r target/link target/empty; mkdir target/link";
    let (changed, log) = build(&folder, &format!("{change}\n{LIST}"), "");
    assert!(bytes(&log, "fetched") == 0 && bytes(&log, "sent") < 60_000, "{log}");
    change_machine(&folder, "second", "first");
    // To a new command the latest version is the nearest.
    let (near, log) = build(&folder, &format!("true\n{LIST}"), "");
    assert!(near == changed && bytes(&log, "fetched") < 60_000, "{near}\n{changed}\n{log}");
}

#[test]
fn only_an_input_that_differs_is_newer_than_the_folders_whatever_the_clocks_say() {
    const STALE: &str = "for it in a b c; do if [ $it -nt target/out ]; then echo $it; fi; done";
    for stamp in ["now", "tomorrow"] {
        let folder = sources();
        let stale = || build(&folder, &format!("{STALE}; mkdir -p target; touch -d {stamp} target/out"), "").0;
        assert_eq!(stale(), "a\nb");
        folder.write("src/a", "first");
        assert_eq!(stale(), "");
        write_long_ago(&folder, "src/a", "first");
        write_long_ago(&folder, "src/b", "other");
        assert_eq!((stale(), stale()), ("b".into(), String::new()));
        write_long_ago(&folder, "src/c", "new");
        assert_eq!((stale(), stale()), ("a\nb\nc".into(), String::new()));
    }
}

#[test]
fn cargo_builds_an_older_commit_anew_and_an_unchanged_one_not_at_all() {
    let (folder, tools) = (Folder::new(), Path::new(env!("CARGO")).parent().unwrap().display().to_string());
    let script =
        format!("PATH={tools}:$PATH; cargo run --frozen 2>~/said; grep -c Compiling ~/said || true; rm ~/said");
    let build = || {
        let folders = r#"cache_folders: ["target"], dependency_folders: ["~/.cargo"]"#;
        let body = format!(r#"sh('''{script}''', files: read_files("src/**"), {folders}) on engine() | stdout()"#);
        start(&folder, &body, "").succeeds().text().trim_end().to_owned()
    };
    folder.write("src/Cargo.toml", "[package]\nname = \"app\"\nedition = \"2021\"\n[workspace]\n");
    folder.write("src/Cargo.lock", "version = 3\n\n[[package]]\nname = \"app\"\nversion = \"0.0.0\"\n");
    folder.write("src/src/main.rs", r#"fn main() { println!("newer") }"#);
    assert_eq!(build(), "newer\n1");
    write_long_ago(&folder, "src/src/main.rs", r#"fn main() { println!("older") }"#);
    assert_eq!(build(), "older\n1");
    folder.write("src/src/main.rs", r#"fn main() { println!("older") }"#);
    assert_eq!(build(), "older\n0");
}

#[test]
fn another_argument_variable_or_secret_makes_every_input_newer_than_the_folders() {
    let folder = sources();
    folder.write(
        "main.flow",
        r#"treatment main(argument: String, flags: String, key: Secret) {
            let script = '''mkdir -p target; if [ a -nt target/out ]; then echo built; touch target/out; fi
                echo >>target/runs; wc -l <target/runs'''
            exec(["bash", "-ec", script, argument], files: read_files("src/**"), env: { FLAGS: flags, KEY: key },
                cache_folders: ["target"]) | stdout()
        }"#,
    );
    let run = |argument: &str, flags: &str, key: &str| {
        folder.write("key", key);
        let words = format!("argument={argument} flags={flags} key=file:key --scratch near");
        folder.start_file("main.flow", &words).succeeds().text().replace(['\n', ' '], "")
    };
    assert_eq!([run("x", "x", "first"), run("x", "x", "first")], ["built1", "2"]);
    assert_eq!(
        [run("y", "x", "first"), run("y", "y", "first"), run("y", "y", "other")],
        ["built3", "built4", "built5"]
    );
    assert_eq!([run("y", "y", "other"), run("x", "x", "first")], ["6", "3"]);
}

#[test]
fn runs_that_overlap_get_only_folders_that_were_made_at_their_own_paths() {
    let folder = Folder::new();
    let body = r#"sh('''mkdir -p target; pwd >>target/paths; hold "$(cat gate)" >&2; cat target/paths''',
        files: read_files("gate"), cache_folders: ["target"]) on engine() | stdout()"#;
    let overlap = |gate: &str| {
        folder.write("gate", gate);
        let runs = [1, 2].map(|count| {
            let mut run = start(&folder, body, "");
            run.until_held(gate, count);
            run
        });
        folder.release(gate);
        runs.map(|run| run.succeeds().text().to_owned())
    };
    let paths = overlap("cold");
    assert_ne!(paths[0], paths[1]);
    assert_eq!(overlap("warm"), paths.map(|path| path.repeat(2)));
}

#[test]
fn they_come_back_only_if_the_success_left_nothing_outside_them() {
    for (script, stray) in [
        ("touch log", Some("`log`")),
        ("mkdir -p empty/within", Some("`empty`")),
        ("mkfifo pipe", Some("`pipe`")),
        ("mkdir -p ~/stage; cp a ~/stage", Some("`~/stage`")),
        (r#"ln -s a "$TMPDIR/link""#, Some("`$TMPDIR/link`")),
        ("mkfifo target/pipe", Some("`target/pipe`")),
        ("touch ~/.tool", Some("`~/.tool`")),
        ("mkdir -p ~/.deps/in; touch ~/.deps/beside", Some("`~/.deps/beside`")),
        (r#"touch log ~/log "$TMPDIR/log"; rm log ~/log "$TMPDIR/log""#, None),
        ("mkdir -p ~/.tool ~/.deps/in target/empty; mkfifo ~/.deps/in/pipe", None),
        ("mkdir reports; echo '<testsuite/>' >reports/all.xml", None),
    ] {
        let folder = sources();
        let options =
            r#"cache_folders: ["target", "~/.tool"], dependency_folders: ["~/.deps/in"], reports: ["reports/*"]"#;
        let script = format!("tally ran >&2; {COUNT}; {script}; true");
        let body = format!(
            r#"sh('''{script}''', files: read_files("src/**"), pipes: (given: bytes("x")), {options}) on engine() | stdout()"#
        );
        let [first, second] = [(); 2].map(|()| start(&folder, &body, "").succeeds());
        assert_eq!((second.text().trim(), folder.tally("ran")), (stray.map_or("2", |_| "1"), 2), "{script}");
        for told in ["logs", "status"].map(|verb| folder.ask(&format!("{verb} {}", first.state))) {
            let advice = format!("since it left {}", stray.unwrap_or_default());
            assert_eq!(told.contains(&advice) && told.contains("`dependency_folders`"), stray.is_some(), "{told}");
        }
    }
}

#[test]
fn status_names_a_product_that_keeps_them_from_coming_back() {
    let folder = Folder::new();
    let body = format!(r#"sh('''{COUNT}; touch app''', cache_folders: ["target"], keep: ["app"]).stdout | stdout()"#);
    let [_, second] = [(); 2].map(|()| start(&folder, &body, "").succeeds());
    let told = folder.status(&second.state)["cache"]["withheld_folders"][0]["reason"].to_string();
    assert!(second.text().trim() == "1" && told.contains("`app`") && told.contains("`keep`"), "{told}");
}

#[test]
fn dependencies_come_back_whatever_was_left() {
    for others in ["", r#", cache_folders: ["build"]"#] {
        let folder = Folder::new();
        let body = format!(r#"sh('''{COUNT}; mktemp >&2''', dependency_folders: ["target"]{others}) | stdout()"#);
        assert_eq!([(); 3].map(|()| start(&folder, &body, "").succeeds().text().trim().to_owned()), ["1", "2", "3"]);
    }
}

#[test]
fn they_are_kept_apart_by_the_repositories_that_the_run_reads() {
    let make =
        "for it in a b; do git init -qb main $it; touch $it/file; git -C $it add .; git -C $it commit -qm $it; done";
    let call = |input: &str| format!(r#"sh('''{COUNT}''', {input}, dependency_folders: ["target"])"#);
    let (direct, first) = (call("files: read_git(url)"), "let url = job.urls[0]");
    for (body, counts) in [
        (format!("{first}\n{direct}"), ["1", "1", "2"]),
        (format!("{first}\nread_git(url) | tar() | {}", call("retries: 0")), ["1", "1", "2"]),
        (format!("items(job.urls) | each(url => {direct})"), ["11", "11", "22"]),
        (
            format!(
                "let urls = items(job.urls)\nurls | each(url => try {{ {direct} | text() }}.value ?? \"\" ) | each(it => bytes(it))"
            ),
            ["11", "11", "22"],
        ),
        (format!("let url = bytes(job.urls[0]) | sh(\"cat\") | text()\n{direct}"), ["1", "1", "1"]),
    ] {
        let folder = Folder::new();
        crate::git_server::with_git(folder.root(), make);
        let job = "job: { urls: List<String>, number: Int }";
        folder.write("main.flow", format!("treatment main({job}) {{\n{body} | stdout()\n}}"));
        let count = |(number, urls): (usize, &str)| {
            let ended =
                folder.start_file("main.flow", &format!(r#"job={{"urls":{urls},"number":{number}}} --scratch near"#));
            ended.succeeds().text().replace(['\n', ' '], "")
        };
        let runs = [r#"["a","b"]"#, r#"["b","a"]"#, r#"["a","b"]"#].into_iter().enumerate();
        assert_eq!(Vec::from_iter(runs.map(count)), counts, "{body}");
    }
}

#[test]
fn they_start_empty_once_an_input_has_gone() {
    let folder = sources();
    assert_eq!([build(&folder, COUNT, "").0, build(&folder, COUNT, "").0], ["1", "2"]);
    fs::remove_file(folder.path("src/a")).unwrap();
    let (count, log) = build(&folder, COUNT, "");
    assert!(count == "1" && log.contains("the input `a` has gone"), "{log}");
}

#[test]
fn nothing_of_a_failed_or_killed_attempt_comes_back() {
    let folder = sources();
    let call = |end: &str| {
        let files = r#"files: read_files("src/**"), cache_folders: ["target", "~/.tool"]"#;
        format!("sh('''{COUNT}; {end}''', {files}, check: [0, 3]) on engine() | stdout()")
    };
    build(&folder, COUNT, "");
    start(&folder, &call("exit 1"), "").ends("failed");
    start(&folder, &call("exit 3"), "").succeeds();
    let mut run = start(&folder, &call("hold it"), "");
    run.until_held("it", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    folder.release("it");
    assert_eq!(run.succeeds().text().trim(), "2");
}

#[test]
fn an_input_inside_a_folder_wins_and_one_that_the_command_rewrote_for_a_while_counts_as_changed() {
    let folder = sources();
    folder.write("src/target/given", "old");
    let script = "if test -e target/out; then cat target/given target/out; find a b -newer target/out
        else echo rewritten >a; echo made >target/out; printf first >a; fi";
    build(&folder, script, "");
    folder.write("src/target/given", "new ");
    assert_eq!(build(&folder, script, "").0, "new made\na");
}

#[test]
fn they_start_empty_after_a_command_changed_the_target_kind_or_mode_of_an_input() {
    for (change, second) in [
        ("ln -sf a link; chmod u+r a empty", ""),
        ("ln -sf b link", "made"),
        ("rm link; cp a link", "made"),
        ("rm link", "made"),
        ("chmod u+x a", "made"),
        ("chmod 701 empty", "made"),
        ("rmdir empty", "made"),
    ] {
        let folder = sources();
        std::os::unix::fs::symlink("a", folder.path("src/link")).unwrap();
        fs::create_dir(folder.path("src/empty")).unwrap();
        let script = format!("if ! test -e target; then mkdir target; {change}; echo made; fi");
        assert_eq!([(); 2].map(|()| build(&folder, &script, "").0), ["made", second], "{change}");
    }
}

#[test]
fn they_are_kept_apart_by_scope_program_step_and_kind_of_engine() {
    let folder = Folder::new();
    let call = format!(r#"sh('''{COUNT}''', cache_folders: ["./target/"])"#);
    let count = |body: &str, words: &str| start(&folder, body, words).succeeds().text().replace(['\n', ' '], "");
    let one = format!("{call} on engine() | stdout()");
    assert_eq!([count(&one, ""), count(&one, ""), count(&one, "--cache-scope other")], ["1", "2", "1"]);
    assert_eq!([count(&one.replace("engine()", "engine(cpus: 1)"), ""), count(&one, "--no-cache")], ["1", "1"]);
    assert_eq!(folder.start_body(&one, "--scratch near").succeeds().text().trim(), "1");
    let several = format!("concat({call}, {call}, range(2) | each(n => {call})) | stdout()");
    assert_eq!([count(&several, ""), count(&several, ""), count(&one, "")], ["1111", "2222", "3"]);
}

#[test]
fn a_damaged_or_missing_part_costs_one_build_from_nothing() {
    let script = format!("{COUNT}; test -e target/large || seq 500000 >target/large; seq 500000 | cmp - target/large");
    let first = sources();
    build(&first, &script, "");
    let parts =
        |folder: &Folder| Vec::from_iter(folder.files(CACHE).into_iter().filter(|it| it.starts_with("folders-")));
    for number in 0..parts(&first).len() {
        let folder = sources();
        build(&folder, &script, "");
        let part = format!("{CACHE}/{}", parts(&folder)[number]);
        if number % 2 == 0 {
            folder.write(&part, [7; 40])
        } else {
            fs::remove_file(folder.path(&part)).unwrap()
        }
        for count in ["1", "2"] {
            change_machine(&folder, count, "new");
            assert_eq!(build(&folder, &script, "").0, count);
        }
    }
}

#[test]
fn the_cache_and_the_machine_keep_to_the_limit() {
    let folder = sources();
    // The host's store has a limit of its own.
    let size = |place: &str| {
        folder
            .files(place)
            .iter()
            .filter(|it| !it.starts_with("osb"))
            .map(|it| folder.read(&format!("{place}/{it}")).len())
            .sum::<usize>()
    };
    let fill = |bytes: usize| format!("mkdir -p target; head -c {bytes} /dev/urandom >target/large");
    for scope in ["a", "a", "a", "b", "c", "d"] {
        build(&folder, &fill(2_000_000), &format!("--cache-limit 5MB --cache-scope {scope}"));
        let most = if scope == "a" { 2_100_000 } else { 5_000_000 };
        assert!(size(CACHE) <= most && size("near") <= most, "{} and {} in {scope}", size(CACHE), size("near"));
    }
    assert!(build(&folder, &fill(6_000_000), "--cache-limit 5MB").1.contains("over --cache-limit"));
    assert!(size(CACHE) <= 5_000_000 && size("near") <= 5_000_000);
}

#[test]
fn same_path_holds_on_any_machine_and_a_second_run_waits_for_it() {
    let folder = Folder::new();
    let body = "sh('''hold it; pwd; echo ~''', same_path: true) on engine() | stdout()";
    let mut first = start(&folder, body, "");
    first.until_held("it", 1);
    let mut second = start(&folder, body, "--scratch far");
    second.until("it was waiting", |_| {
        folder.files(".").iter().any(|name| {
            name.ends_with("commands.log")
                && String::from_utf8_lossy(&folder.read(name)).contains("it waits for another")
        })
    });
    folder.release("it");
    let (first, second) = (first.succeeds(), second.succeeds());
    assert_eq!(first.text(), second.text());
    assert!(first.text().lines().all(|path| Path::new(path).is_absolute() && !Path::new(path).exists()));
}

#[test]
fn a_name_that_leaves_the_folder_fails_the_step_and_a_link_is_not_followed() {
    let folder = Folder::new();
    for name in ["../up", "/tmp", ".", "target/**", "*/../.."] {
        start(&folder, &format!(r#"sh("true", cache_folders: ["{name}"])"#), "")
            .ends("failed")
            .assert_says("cache_folders");
    }
    folder.write("outside/target/file", "mine");
    let body = format!(r#"sh("ln -s '{}' way", cache_folders: ["way/target"])"#, folder.path("outside").display());
    (0..2).for_each(|_| drop(start(&folder, &body, "").succeeds()));
    assert_eq!(folder.text("outside/target/file"), "mine");
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn they_come_back_from_object_storage_which_holds_only_the_latest() {
    with_bucket(|| {
        // A new server takes longer over its first write than a run waits for a cache.
        put("first", b"write");
        let script = format!("{COUNT}; head -c 3000000 /dev/urandom >target/large");
        let folder = sources();
        let run = || {
            _ = fs::remove_dir_all(folder.path("near"));
            (build(&folder, &script, "--cache s3://test/folders").0, keys("folders/results-1").len())
        };
        let (count, objects) = run();
        assert_eq!([count, run().0], ["1", "2"]);
        assert_eq!(run(), ("3".into(), objects));
    });
}
