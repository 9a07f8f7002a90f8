//! `run --reuse`: only what failed or changed runs.

use crate::support::*;
use std::fs;

/// The build's output is too large to be noted, and has time to be settled while the tests run.
const BUILD_AND_TEST: &str = r#"treatment main() {
    let build = sh('''tally build; sleep 1; date +%N >id; yes "$(cat src id)" | head -c 1000000 >app''',
        files: read_files("src"), keep: ["app", "id"]) on engine()
    build.files | write_files("built")
    read_files("tests/*") | each(test => {
        exec(["sh", test.path], files: concat(build.files, test)) on pool(size: 3) | write("reports/{test.path}")
    }, width: 3, keep_going: true)
}"#;

/// Fails once the build is settled and the other tests have passed.
fn first_run(folder: &Folder) -> Ended {
    folder.write("src", "one");
    ["a", "b"]
        .iter()
        .for_each(|name| folder.write(&format!("tests/{name}"), format!("tally {name} >&2; cat id; date +%N")));
    folder.write("tests/c", "hold c; exit 1");
    let mut run = folder.start(BUILD_AND_TEST, "");
    run.until("two tests had passed", |events| events.is_complete("reports/a") && events.is_complete("reports/b"));
    folder.release("c");
    run.ends("failed")
}

fn tallies(folder: &Folder) -> [usize; 3] {
    ["build", "a", "b"].map(|name| folder.tally(name))
}

#[test]
fn a_mended_test_runs_alone_on_the_old_build_however_many_tries_it_takes() {
    let folder = Folder::new();
    let first = first_run(&folder);
    let (id, report) = (folder.text("built/id"), folder.text("reports/a"));
    folder.write("tests/c", "exit 2");
    let second = folder.start(BUILD_AND_TEST, &format!("--reuse {}", first.state)).ends("failed");
    ["built", "reports"].iter().for_each(|name| fs::remove_dir_all(folder.path(name)).unwrap());
    folder.write("tests/c", "cat id");
    let third = folder.run(BUILD_AND_TEST, &format!("--reuse {}", second.state));
    assert_eq!((tallies(&folder), folder.text("reports/a"), folder.text("reports/c")), ([1, 1, 1], report, id));
    assert_eq!(folder.read("built/app").len(), 1_000_000);
    assert_eq!(folder.status(&third.state)["cache"]["hits"].as_array().unwrap().len(), 3);
}

#[test]
fn a_changed_source_or_a_damaged_copy_runs_the_build_and_all_that_reads_it() {
    let damage_copies = |folder: &Folder, state: &str| {
        let copies = folder.files(&format!("{state}/data")).into_iter().map(|name| format!("{state}/data/{name}"));
        for name in copies.filter(|name| folder.read(name).len() > 500_000) {
            let mut bytes = folder.read(&name);
            bytes[400_000] ^= 1;
            folder.write(&name, bytes);
        }
    };
    for change in [|folder: &Folder, _: &str| folder.write("src", "two"), damage_copies] {
        let folder = Folder::new();
        let first = first_run(&folder);
        folder.write("tests/c", "true");
        change(&folder, &first.state);
        folder.run(BUILD_AND_TEST, &format!("--reuse {}", first.state));
        assert!(tallies(&folder) == [2, 2, 2] && folder.text("reports/a").starts_with(&folder.text("built/id")));
    }
}

#[test]
fn what_may_rest_on_the_outside_or_differs_runs_again() {
    const CALL: &str = r#"sh('''cat; tally it'''"#;
    let same = |body: &'static str| (body, body);
    let cases = [
        (1, same("x | CALL)")),
        (1, ("x | CALL) on engine()", "x | CALL, retries: 2) on engine()")),
        (2, ("x | CALL) on engine()", "let moved = { x | CALL, retries: 2) } on engine()")),
        (2, same("sh('''echo same''') | CALL)")),
        (1, same("x | sh('''cat''') | CALL)")),
        (1, same("sh('''echo same''', cache: true) | CALL)")),
        (1, same("x | CALL, after: [x | sh('''cat''')])")),
        (1, same("let build = x | sh('''cat''') on engine()\nx | CALL, after: [build]) on engine()")),
        (1, same("if (x | sh('''cat''')).status == 0 { x | CALL) | write(\"out\") }")),
        (1, same("x | CALL, env: { A: x | sh('''cat''') | text() })")),
        (2, same("x | CALL, env: { A: sh('''echo same''') | text() })")),
        (2, same("x | CALL, env: { A: sh('''date +%N''') | text() })")),
        (2, same("let build = sh('''date +%N''') | sh('''cat''') on engine()\nx | CALL, after: [build]) on engine()")),
        (2, same("let n = range(2) | each(i => sh('''true''').status) | count()\nx | CALL, after: [n])")),
        (2, same("x | CALL, after: [x | sh('''cat''', after: [sh('''true''')])])")),
        (2, same("sh('''date +%N''') | CALL)")),
        (2, same("CALL)")),
        (2, same("x | CALL, once: true)")),
        (2, same("x | sh('''cat; tally it; exit 1''', check: false)")),
        (2, same("x | CALL, after: [sh('''true''')]) on engine()")),
        (2, same("let saved = x | write(\"out\")\n\"{saved}\" | bytes() | CALL)")),
        (2, same("if sh('''true''').status == 0 { x | CALL) | write(\"out\") }")),
        (2, same("sh('''echo y''') | lines() | each(y => if y == \"y\" { x | CALL) | write(\"out\") })")),
        (2, ("x | CALL)", "x | xor(1) | CALL)")),
        (2, ("x | CALL, env: { A: 1 })", "x | CALL, env: { A: 2 })")),
        (2, ("x | CALL) on engine(cpus: 1)", "x | CALL) on engine()")),
        (2, ("x | CALL)", "x | CALL) | write(\"out\")")),
    ];
    for (runs, (first, second)) in cases {
        let folder = Folder::new();
        let body = |body: &str| format!("let x = \"x\" | bytes()\n{}", body.replace("CALL", CALL));
        let earlier = folder.start_body(&body(first), "").succeeds();
        folder.start_body(&body(second), &format!("--reuse {}", earlier.state)).succeeds();
        assert_eq!(folder.tally("it"), runs, "{second}");
    }
}

#[test]
fn a_test_that_fails_at_once_does_not_cost_the_build() {
    for place in ["", "on engine()"] {
        let folder = Folder::new();
        let body = format!(
            r#"let build = sh('''tally build; sleep 0.5; head -c 500000 /dev/urandom >app''', files: read_files("src"), keep: ["app"]) {place}
            exec(["sh", "test"], files: concat(build.files, read_files("test"))) {place}"#
        );
        folder.write("src", "one");
        folder.write("test", "exit 1");
        let first = folder.start_body(&body, "").ends("failed");
        folder.write("test", "test -s app");
        folder.start_body(&body, &format!("--reuse {}", first.state)).succeeds();
        assert_eq!(folder.tally("build"), 1);
    }
}

#[test]
fn a_success_after_an_older_build_does_not_stand_for_one_after_the_present() {
    let folder = Folder::new();
    let body = r#"let build = read("src") | sh('''cat >"HERE/installed" ''')
        "x" | bytes() | sh('''cat; grep good "HERE/installed" ''', after: [build])"#
        .replace("HERE", &folder.root().display().to_string());
    folder.write("src", "good");
    let first = folder.start_body(&body, "").succeeds();
    folder.write("src", "bad");
    let second = folder.start_body(&body, &format!("--reuse {}", first.state)).ends("failed");
    folder.start_body(&body, &format!("--reuse {}", second.state)).ends("failed");
}

#[test]
fn a_command_is_reused_with_the_same_secret_unless_it_printed_that() {
    for (script, runs) in [("echo done", [1, 2]), ("echo $T", [2, 3])] {
        let folder = Folder::new();
        let program = format!(
            r#"treatment main(token: Secret) {{
                "x" | bytes() | sh('''cat; tally it; {script}''', env: {{ T: token }}) | sh('''wc; exit 1''') on engine()
            }}"#
        );
        ["one", "two"].iter().for_each(|name| folder.write(name, format!("the secret is {name}")));
        let first = folder.start(&program, "token=file:one").ends("failed");
        let tally_with = |name: &str| {
            folder.start(&program, &format!("token=file:{name} --reuse {}", first.state)).ends("failed");
            folder.tally("it")
        };
        assert_eq!([tally_with("one"), tally_with("two")], runs);
    }
}

#[test]
fn a_failure_that_would_recur_advises_a_new_run() {
    let folder = Folder::new();
    folder.write("numbers", "{");
    let recurring = [
        r#"fail("no")"#,
        r#"range(2) | map(n => 1 / n) | count() on engine()"#,
        r#"read("numbers") | gunzip() | write("o")"#,
    ];
    for (body, options) in recurring.map(|body| (body, "")).into_iter().chain([(recurring[0], "--keep-going")]) {
        let failed = folder.start_body(body, options).ends("failed");
        for text in [&failed.stderr, &folder.ask(&format!("status {}", failed.state))] {
            assert!(text.contains(&format!("--reuse {}", failed.state)) && !text.contains("offshoot resume"), "{text}");
        }
    }
    let greedy =
        folder.start_body(r#"sh("head -c 9000000 /dev/urandom > big") on engine(disk: 1MiB)"#, "").ends("over_limit");
    assert!(greedy.stderr.contains("--reuse") && !greedy.stderr.contains("offshoot resume"), "{}", greedy.stderr);
    for body in [r#"sh("exit 1")"#, r#"read("missing") | write("o")"#, r#"exec(["no-such-program"])"#] {
        assert!(folder.start_body(body, "").ends("failed").stderr.contains("offshoot resume"), "{body}");
    }
}

#[test]
fn a_folder_that_holds_no_run_is_refused() {
    Folder::new().start_body("", "--reuse nowhere").ends("invalid").assert_says("holds no run");
}

#[test]
fn a_failed_run_prints_a_command_that_works() {
    let follow = |folder: &Folder, stderr: &str| {
        let (_, command) = stderr.trim_end().rsplit_once(": offshoot ").unwrap();
        let script = format!("\"$0\" {command}");
        assert!(
            folder.command("sh").args(["-c", &script]).arg(crate::places::binary()).status().unwrap().success(),
            "{stderr}"
        );
    };
    let folder = Folder::new();
    let failed =
        folder.start_body("let deploy = sh('''test \"$(tally deploy)\" = 2''', once: true)", "").ends("failed");
    follow(&folder, &failed.stderr);

    let first = first_run(&folder);
    folder.write("tests/c", "true");
    follow(&folder, &folder.resume(&first.state, "").exits().stderr);
    assert_eq!(tallies(&folder), [1, 1, 1]);
}

#[test]
fn without_the_cache_a_cached_command_runs_again_and_the_run_says_why() {
    const CACHED: &str = r#"treatment main() {
    read("src") | sh('''cat; tally it''', cache: true) | write("out")
}"#;
    let folder = Folder::new();
    folder.write("src", "one");
    let first = folder.run(CACHED, "");
    let with = folder.run(CACHED, &format!("--reuse {}", first.state));
    assert_eq!((folder.tally("it"), with.stderr.contains("run again")), (1, false));
    let without = folder.run(CACHED, &format!("--reuse {} --no-cache", first.state));
    assert_eq!(folder.tally("it"), 2);
    assert!(without.stderr.contains("commands with `cache: true` run again"), "{}", without.stderr);
}

#[test]
fn a_result_is_not_taken_once_a_later_run_has_started_its_step_again() {
    for is_killed in [false, true] {
        let folder = Folder::new();
        let body = r#"read("src") | sh('''cat >"HERE/installed"; if grep new "HERE/installed"; then hold it; fi''')"#
            .replace("HERE", &folder.root().display().to_string());
        folder.write("src", "old");
        let first = folder.start_body(&body, "").succeeds();
        folder.write("src", "new");
        let mut second = folder.start_body(&body, &format!("--reuse {}", first.state));
        let state = second.state.clone();
        second.until_held("it", 1);
        if is_killed {
            second.crash();
        } else {
            folder.release("it");
            second.succeeds();
        }
        folder.write("src", "old");
        folder.start_body(&body, &format!("--reuse {state}")).succeeds();
        assert_eq!(folder.text("installed"), "old");
    }
}

#[test]
fn files_whose_times_are_packed_keep_those_that_their_command_gives() {
    let folder = Folder::new();
    let body = r#"read("src") | sh('''cat >app; touch -d @1000000000 app''', keep: ["app"]).files
        | tar(times: true) | write("out")"#;
    folder.write("src", "x");
    let first = folder.start_body(body, "").succeeds();
    let archive = folder.read("out");
    folder.start_body(body, &format!("--reuse {}", first.state)).succeeds();
    assert!(folder.read("out") == archive);
}

#[test]
fn another_item_takes_no_result_that_a_later_run_has_replaced() {
    let folder = Folder::new();
    let body = r#"read_files("in/*")
        | each(f => f.data | sh('''cat >"$LC_TEST_FOLDER/$NAME"''', env: { NAME: stem(f.path) })) | write("out")"#;
    folder.write("in/b", "old");
    let first = folder.start_body(body, "").succeeds();
    folder.write("in/b", "new");
    let second = folder.start_body(body, &format!("--reuse {}", first.state)).succeeds();
    ["in/a", "in/b"].iter().for_each(|name| folder.write(name, "old"));
    folder.start_body(body, &format!("--reuse {}", second.state)).succeeds();
    assert_eq!(folder.text("b"), "old");
}

/// `DEPLOY` prints the same whatever it is given.
#[test]
fn whatever_a_loss_would_run_again_with_a_command_is_reused_only_with_it() {
    const AFTER: &str = "TEST, after: [gate])";
    let ways = [
        ("DEPLOY).stdout | lines()", "gate | each(host => TEST, env: { HOST: host }))"),
        ("DEPLOY, keep: [\"hosts\"]).files", "gate | each(f => TEST, files: f) on pool(size: 1))"),
        ("DEPLOY, keep: [\"hosts\"]).files", "TEST, shared: gate) on engine()"),
        ("DEPLOY) | lines() | first()", "TEST, env: { HOST: gate })"),
        ("range(DEPLOY).status + 1)", "gate | each(n => TEST))"),
        ("DEPLOY) | sh(\"cat\")", AFTER),
        ("DEPLOY, repeatable: true)", AFTER),
        ("DEPLOY, cache: true)", AFTER),
        ("sh(\"true\", after: [DEPLOY)], cache: true)", AFTER),
        ("(try { DEPLOY).status }).failures", AFTER),
        ("range(3) | each(n => DEPLOY, env: { N: n }).stdout on pool(size: 2)) | count()", AFTER),
        (
            "range(2) | each(n => { range(2) | each(m => { DEPLOY, env: { N: n, M: m }); m }) on engine(); n }) | count()",
            "TEST, after: [gate], beside: [gate])",
        ),
        (
            "range(2)",
            r#"gate | each(n => if n == 0 { DEPLOY, keep: ["hosts"]).files } else { TEST, keep: ["hosts"]).files },
            label: n => "{n}", after: n => if n == 0 { [] } else { ["0"] }) | count()"#,
        ),
    ];
    for (gate, waiting) in ways {
        let body = format!("let gate = {gate}\nlet tested = {waiting}")
            .replace("DEPLOY", r#"sh("cat >/dev/null; echo web | tee hosts", stdin: read("app")"#)
            .replace("TEST", r#"sh("cat; tally it; test -e hosts || touch hosts", stdin: bytes("x")"#);
        let (folder, mut reuse) = (Folder::new(), String::new());
        // With `--keep-going`, what the test waits for is stored first.
        let runs = [
            ("a", "--keep-going", 1),
            ("a", "", 1),
            ("b", "", 2),
            ("b", "--keep-going", 2),
            ("c", "--keep-going", 3),
            ("c", "", 3),
        ];
        for (app, options, tests) in runs {
            folder.write("app", app);
            reuse = format!("--reuse {}", folder.start_body(&body, &format!("{options} {reuse}")).succeeds().state);
            assert_eq!(folder.tally("it"), tests, "{app} {options}: {body}");
        }
    }
}

#[test]
fn an_item_that_was_replaced_under_another_number_runs_again() {
    let body = r#"read_files("in/*")
        | each(f => f.data | sh('''cat >"$LC_TEST_FOLDER/$NAME"''', env: { NAME: stem(f.path) })) | write("out")"#;
    for last_names in [&["in/b"][..], &["in/a", "in/b"]] {
        let folder = Folder::new();
        ["in/a", "in/b"].iter().for_each(|name| folder.write(name, "old"));
        let first = folder.start_body(body, "").succeeds();
        fs::remove_file(folder.path("in/a")).unwrap();
        folder.write("in/b", "new");
        let second = folder.start_body(body, &format!("--reuse {}", first.state)).succeeds();
        last_names.iter().for_each(|name| folder.write(name, "old"));
        folder.start_body(body, &format!("--reuse {}", second.state)).succeeds();
        assert_eq!(folder.text("b"), "old");
    }
}

#[test]
fn a_killed_root_may_not_have_noted_that_a_finished_command_began_again() {
    let body = r#"let both = {
        let install = bytes("x") | sh('''
            cat; cd "$LC_TEST_FOLDER"; echo half >app; [ $(tally it) != 2 ] || hold again; echo whole >app; seq 10000
        ''', repeatable: true)
        install | sh("cat; hold reader")
    } on engine()
    both | write("out")"#;
    let folder = Folder::new();
    let mut first = folder.start_body(body, "");
    let (state, notes) = (first.state.clone(), folder.path(&format!("{}/finished-1/1", first.state)));
    first.until_held("reader", 1);
    let input_digest = |bytes: &[u8]| bytes.iter().all(u8::is_ascii_hexdigit);
    first.until("its result was noted", |_| fs::read(&notes).is_ok_and(|it| it.windows(64).any(input_digest)));
    // No later note reaches the file, as when the disk is slow.
    let written = fs::read(&notes).unwrap();
    fs::remove_file(&notes).unwrap();
    fs::write(&notes, written).unwrap();
    let engine = first.engine("both", 1);
    first.lose(&engine);
    first.until_held("again", 1);
    first.crash();
    folder.release("reader");
    folder.start_body(body, &format!("--reuse {state}")).succeeds();
    assert_eq!(folder.text("app"), "whole\n");
}

#[test]
fn a_run_goes_on_reusing_after_its_own_root_was_killed() {
    let body = r#"read_files("in/*") | each(file => {
        exec(["sh", file.path], files: file)
    }, width: 1) | write("out")"#;
    let folder = Folder::new();
    ["a", "b", "c"].iter().for_each(|name| folder.write(&format!("in/{name}"), format!("tally {name}")));
    let first = folder.start_body(body, "").succeeds();
    folder.write("in/b", "tally b >&2; hold changed; echo new");
    let mut second = folder.start_body(body, &format!("--reuse {}", first.state));
    let state = second.state.clone();
    second.until_held("changed", 1);
    second.crash();
    folder.release("changed");
    folder.resume(&state, "").succeeds();
    assert_eq!((["a", "b", "c"].map(|name| folder.tally(name)), folder.text("out")), ([1, 3, 1], "1\nnew\n1\n".into()));
}

#[test]
fn a_command_does_not_wait_for_the_end_of_an_input_that_is_made_anew() {
    // Its output is too large to be kept, so the server runs again whether or not it could be reused.
    for files in ["", r#", files: read_files("src")"#] {
        let program = format!(
            r#"treatment main() {{
                let server = sh('''echo up; cd "$LC_TEST_FOLDER"; until rm quit; do sleep .1; done; head -c 5000000 /dev/zero'''{files})
                server | sh('''read -r ready; touch "$LC_TEST_FOLDER/quit"; wc -c; tally client''') | write("out")
            }}"#
        );
        let folder = Folder::new();
        folder.write("src", "");
        let first = folder.run(&program, "");
        folder.run(&program, &format!("--reuse {}", first.state));
        assert_eq!(folder.tally("client"), 2);
    }
}
