//! A command finds the same things on any engine, and after any `resume`.

use crate::support::*;

#[test]
fn commands_keep_the_first_roots_zone_and_locale() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        let tell = ["sh", "-c", "test -e \"$LC_TEST_FOLDER/go\" && echo $TZ $LANG $LC_TIME $LC_PAPER"]
        concat(exec(tell).stdout, (exec(tell) on engine()).stdout) | write("out")
    }"#;
    folder.write("p.flow", program);
    let offshoot = |line: &str, variables: [(&str, &str); 3]| {
        let mut command = folder.command(&crate::places::binary());
        command.args(line.split(' ')).env_remove("LC_TIME").env_remove("LC_PAPER").envs(variables);
        command.output().unwrap().status.code()
    };
    assert_eq!(offshoot("run p.flow --state s", [("TZ", "UTC0"), ("LANG", "C"), ("LC_TIME", "POSIX")]), Some(1));
    folder.write("go", "");
    assert_eq!(offshoot("resume s", [("TZ", "PST8"), ("LANG", "C.UTF-8"), ("LC_PAPER", "C")]), Some(0));
    assert_eq!(folder.text("out"), "UTC0 C POSIX\n".repeat(2));
}

#[test]
fn a_command_with_no_stdin_reads_the_null_device() {
    let body = r#"
        let look = ["stat", "-Lc", "%F", "/dev/stdin"]
        concat(exec(look).stdout, ("in" | bytes() | steps((first: look, reader: "grep -q in", last: look))).stdout) | stdout()"#;
    assert_eq!(printed(body), "character special file\nfifo\ncharacter special file\n");
}

#[test]
fn items_with_one_label_have_their_own_cache_folders() {
    let body = r#"
        items(["a", "b"]) | each(kind => sh('''
            mkdir -p env; echo $KIND >> env/kinds; xargs < env/kinds
        ''', env: { KIND: kind }, cache_folders: ["env"]), label: kind => "same") | stdout()"#;
    let folder = Folder::new();
    folder.write("p.flow", format!("treatment main() {{{body}\n}}"));
    let run = || folder.start_file("p.flow", "--scratch scratch").succeeds().text().to_owned();
    assert_eq!([run(), run()], ["a\nb\n", "a a\nb b\n"]);
}

#[test]
fn a_labelled_item_keeps_its_cache_folders_when_its_place_in_the_list_changes() {
    for place in ["", "on engine()"] {
        let folder = Folder::new();
        let run = |kinds: &str| {
            let body = format!(
                r#"items(split("{kinds}", " ")) | each(kind => sh('''
                    mkdir -p env; echo $KIND >> env/kinds; xargs < env/kinds
                ''', env: {{ KIND: kind }}, cache_folders: ["env"]) {place}, label: kind => lower(kind)) | stdout()"#
            );
            folder.write("p.flow", format!("treatment main() {{{body}\n}}"));
            folder.start_file("p.flow", "--scratch scratch").succeeds().text().to_owned()
        };
        assert_eq!([run("a b B"), run("c b a B")], ["a\nb\nB\n", "c\nb b\na a\nB B\n"]);
    }
}

#[test]
fn a_labelled_item_never_gets_its_namesakes_cache_folders_after_a_resume() {
    let body = r#"
        items(["a", "b"]) | each(kind => sh('''
            [ $KIND = a ] || [ -e "$GO" ] || { until [ -e "$OUT/a" ]; do sleep 0.05; done; exit 1; }
            mkdir -p env; echo $KIND >> env/kinds; cp env/kinds $KIND
        ''', env: { KIND: kind, GO: "HERE/go", OUT: "HERE/out" }, cache_folders: ["env"], keep: [kind]).files,
        label: kind => "same", width: 1) | write_files("out")"#;
    let folder = Folder::new();
    let here = folder.path("").display().to_string();
    folder.write("p.flow", format!("treatment main() {{{}\n}}", body.replace("HERE/", &here)));
    let state = folder.start_file("p.flow", "--scratch scratch").ends("failed").state;
    folder.write("go", "");
    folder.resume(&state, "--scratch scratch").succeeds();
    assert_eq!(folder.text("out/b"), "b\n");
}

#[test]
fn checkouts_share_a_cached_result_only_if_their_ties_are_the_same() {
    for option in ["files", "shared"] {
        let folder = Folder::new();
        let script = "tally ran > /dev/null; for pair in 'b a' 'c b' 'd c'; do set -- $pair; [ $1 -nt $2 ] && echo -n y || echo -n n; done";
        let body =
            format!("let tree = read_files(\"in/*\"); sh('''{script}''', {option}: tree, cache: true) | stdout()");
        folder.write("p.flow", format!("treatment main() {{ {body} }}"));
        let run = |milliseconds: [u64; 4]| {
            for (name, milliseconds) in ["in/a", "in/b", "in/c", "in/d"].into_iter().zip(milliseconds) {
                folder.write(name, "");
                let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(100_000 + milliseconds);
                std::fs::File::open(folder.path(name)).unwrap().set_modified(time).unwrap();
            }
            folder.start_file("p.flow", "").succeeds().text().to_owned()
        };
        assert_eq!([run([0, 0, 4, 4]), run([0, 4, 4, 4]), run([0, 4, 8, 12])], ["nyn", "ynn", "yyy"]);
        assert_eq!((run([1, 1, 9, 9]), folder.tally("ran")), ("nyn".into(), 3));
        assert_eq!([run([0; 4]), run([4, 4, 0, 8]), run([0, 0, 0, 5000])], ["nnn", "nny", "nny"]);
    }
}

#[test]
fn the_cache_tells_equal_times_from_a_later_path_that_is_newer() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        let tree = read_files("in/*")
        sh('''tally ran > /dev/null; [ parser.y -nt parser.c ] && echo stale || echo current''', files: SOURCE, cache: true) | stdout()
    }"#;
    let run = |source: &str, seconds: u64| {
        for (name, seconds) in [("in/parser.c", 100), ("in/parser.y", seconds)] {
            folder.write(name, "");
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
            std::fs::File::open(folder.path(name)).unwrap().set_modified(time).unwrap();
        }
        folder.write("p.flow", program.replace("SOURCE", source));
        folder.start_file("p.flow", "").succeeds().text().to_owned()
    };
    assert_eq!([run("tree", 100), run("tree", 200), run("tree", 300)], ["current\n", "stale\n", "stale\n"]);
    assert_eq!(folder.tally("ran"), 2);
    let undated = "tree | tar() | untar()";
    assert_eq!([run(undated, 100), run(undated, 200)], ["current\n"; 2]);
    assert!(folder.tally("ran") <= 3);
}

#[test]
fn the_ties_of_a_cached_commands_files_are_the_same_on_a_hit() {
    let folder = Folder::new();
    let body = r#"let made = sh("touch -d @100 a b; touch -d @200 c", keep: ["*"], cache: true)
        sh('''tally ran > /dev/null; [ b -nt a ] && echo newer || echo tied''', files: made.files, cache: true) | stdout()"#;
    folder.write("p.flow", format!("treatment main() {{ {body} }}"));
    let texts = [(); 2].map(|()| folder.start_file("p.flow", "").succeeds().text().to_owned());
    assert_eq!((texts, folder.tally("ran")), (["tied\n"; 2].map(String::from), 1));
}

#[test]
fn the_ties_among_some_of_a_reused_commands_files_are_as_they_were_in_its_own_run() {
    for (times, expected) in [("100.004 200", "newer\n"), ("100 100.004", "tied\n")] {
        let folder = Folder::new();
        let body = format!(
            r#"let made = bytes("x") | sh("cat; set {times}; touch -d @100 a; touch -d @$1 b; touch -d @$2 c d", keep: ["*"])
            let some = made.files | filter(f => f.path != "d")
            sh("[ b -nt a ] && echo newer || echo tied", files: some, cache: true) | stdout()"#
        );
        let first = folder.start_body(&body, "").succeeds();
        let second = folder.start_body(&body, &format!("--reuse {}", first.state)).succeeds();
        let third = folder.start_body(&body, &format!("--reuse {}", second.state)).succeeds();
        assert_eq!([first.text(), second.text(), third.text()], [expected; 3]);
    }
}

#[test]
fn a_reused_commands_ties_are_as_they_were_in_its_own_run() {
    for (second, expected) in [("100.004", "newer\n"), ("100", "tied\n")] {
        let folder = Folder::new();
        let body = format!(
            r#"let made = bytes("x") | sh("cat; touch -d @100 a; touch -d @{second} b; touch -d @100.008 c", keep: ["*"])
            sh("[ b -nt a ] && echo newer || echo tied", files: made.files, cache: true) | stdout()"#
        );
        let first = folder.start_body(&body, "").succeeds();
        let second = folder.start_body(&body, &format!("--reuse {}", first.state)).succeeds();
        assert_eq!([first.text(), second.text()], [expected; 2]);
    }
}

#[test]
fn the_manuals_packages_may_depend_on_one_another() {
    let manual = include_str!("../../../../../docs/language.md");
    let program = manual.split("```flow\n").find(|it| it.starts_with("type Package")).unwrap().split("```").next();
    let folder = Folder::new();
    folder.write("repo/packages.jsonl", r#"{"name":"app","dependencies":["lib"]} {"name":"lib","dependencies":[]}"#);
    for name in ["app", "lib"] {
        folder.write(
            &format!("repo/{name}/Makefile"),
            format!("all:\n\tmkdir -p dist/{name}; ls dist > dist/{name}/seen\n"),
        );
    }
    folder.run(program.unwrap(), "source=repo out=out");
    assert_eq!([folder.text("out/dist/app/seen"), folder.text("out/dist/lib/seen")], ["app\nlib\n", "lib\n"]);
}

#[test]
fn commands_and_sinks_keep_the_first_roots_umask() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        let tell = ["sh", "-c", "test -e \"$LC_TEST_FOLDER/go\" && umask"]
        let told = concat(exec(tell).stdout, (exec(tell) on engine()).stdout)
        told | file("told") | write_files("out")
    }"#;
    folder.write("p.flow", program);
    let offshoot = |umask: &str, line: &str| {
        let mut command = folder.command("sh");
        command.args(["-c", &format!("umask {umask}; exec \"$0\" {line}")]).arg(crate::places::binary());
        command.output().unwrap().status.code()
    };
    assert_eq!(offshoot("077", "run p.flow --state s"), Some(1));
    folder.write("go", "");
    assert_eq!(offshoot("022", "resume s"), Some(0));
    assert_eq!(folder.text("out/told"), "0077\n".repeat(2));
    assert_eq!(offshoot_os::file_mode(&folder.path("out/told").metadata().unwrap()) & 0o777, 0o600);
}
