//! The cache and `--reuse` keep only what one attempt read and gave, and give it only to the step that it is due to.

use crate::support::*;
use std::fs;

/// `HERE` in the body stands for the folder.
fn start<'f>(folder: &'f Folder, body: &str, options: &str) -> Run<'f> {
    folder.start_body(&body.replace("HERE", &folder.root().display().to_string()), options)
}

fn reuse<'f>(folder: &'f Folder, body: &str, earlier: &Ended) -> Run<'f> {
    start(folder, body, &format!("--reuse {}", earlier.state))
}

#[test]
fn results_of_an_input_that_was_taken_back_are_not_filed_under_the_new_one() {
    let body = r#"let all = {
        let checkout = sh('''head -c 5000000 /dev/zero | tr '\0' "$(cat "HERE/head")" >code''', keep: ["code"]) on engine()
        let tested = range(16) | each(shard =>
            sh('''head -c 1 code''', files: checkout.files, env: { SHARD: shard }, cache: true) on pool(size: 4), width: 4)
        let packed = sh('''hold packing; head -c 1 code''', files: checkout.files, freeze: false) on engine()
        concat(tested, packed.stdout)
    } on engine()
    all | write("out")"#;
    let tested = |events: &Events| {
        events.of("command_finished").iter().filter(|it| it["name"].as_str().unwrap().contains("tested[")).count()
    };
    // The digests and the outputs race to the cache, so it takes a few rounds.
    for _ in 0..4 {
        let folder = Folder::new();
        folder.write("head", "A");
        let mut run = start(&folder, body, "");
        run.until("all had been tested", |events| tested(events) == 16);
        keep_up_for(0.2);
        folder.write("head", "B");
        let engine = run.engine_at(1);
        run.lose(&engine);
        run.until_held("packing", 2);
        folder.release("packing");
        run.succeeds();
        assert!(["A", "B"].iter().any(|it| folder.text("out") == it.repeat(17)), "{}", folder.text("out"));
        start(&folder, body, "").succeeds();
        assert_eq!(folder.text("out"), "B".repeat(17));
    }
}

#[test]
fn a_cached_command_that_reads_little_of_its_input_is_kept() {
    let folder = Folder::new();
    folder.input("in", 20 * MIB);
    for _ in 0..2 {
        start(&folder, r#"read("in") | sh('''head -c 1; tally it''', cache: true) on engine() | write("out")"#, "")
            .succeeds();
    }
    assert_eq!(folder.tally("it"), 1);
}

#[test]
fn cached_items_with_one_label_keep_their_own_results_and_logs() {
    let folder = Folder::new();
    let body = r#"range(4) | each(n => sh('''hold all >/dev/null; echo "log of $N" >&2; echo $N''', env: { N: n }, cache: true)
        on pool(size: 4), label: n => "same", width: 4) | write("out")"#;
    let mut first = start(&folder, body, "");
    first.until_held("all", 4);
    folder.release("all");
    first.succeeds();
    let second = start(&folder, body, "").succeeds();
    assert_eq!((folder.tally("all"), folder.text("out")), (4, "0\n1\n2\n3\n".into()));
    assert_eq!(folder.ask(&format!("logs {}", second.state)).matches("log of").count(), 4);
}

#[test]
fn a_cached_log_hides_all_of_the_runs_secrets() {
    let folder = Folder::new();
    folder.write("token", "hunter2-s3cr3t-value");
    let program = r#"treatment main(token: Option<Secret>) {
        let login = sh('''[ -z "${T-}" ] || echo "at $T." >"HERE/rc" ''', env: { T: token })
        sh('''cat "HERE/rc" >&2''', after: [login], cache: true)
    }"#
    .replace("HERE", &folder.root().display().to_string());
    folder.run(&program, "token=file:token");
    fs::remove_file(folder.path("rc")).unwrap();
    let later = folder.run(&program, "");
    assert!(folder.ask(&format!("logs {}", later.state)).contains("at ***."));
}

#[test]
fn a_test_that_failed_after_a_migration_is_not_given_the_pass_of_its_twin() {
    let folder = Folder::new();
    folder.write("db", "sound");
    let body = r#"let x = "x" | bytes()
        let before = x | sh('''cat; grep sound "HERE/db" ''')
        let migrate = x | sh('''cat >"HERE/db" ''', after: [before])
        let afterwards = x | sh('''cat; grep sound "HERE/db" ''', after: [migrate])"#;
    let first = start(&folder, body, "").ends("failed");
    reuse(&folder, body, &first).ends("failed").assert_says("afterwards");
}

#[test]
fn a_result_stands_for_one_of_several_equal_items_and_not_for_the_one_that_failed() {
    let folder = Folder::new();
    let body = r#"range(4) | each(n => "x" | bytes() | sh('''cat; n=$(tally it); echo $n; test $n != 3'''),
        width: 1, keep_going: true) | write("out")"#;
    let first = start(&folder, body, "").ends("failed");
    reuse(&folder, body, &first).succeeds();
    assert_eq!(folder.text("out"), "x1\nx2\nx5\nx4\n");
}

#[test]
fn an_item_is_reused_under_another_number() {
    let folder = Folder::new();
    let body = r#"read_files("in/*") | each(f => f.data | sh('''cat; tally it >&2''')) | write("out")"#;
    ["b", "c"].iter().for_each(|name| folder.write(&format!("in/{name}"), name));
    let first = start(&folder, body, "").succeeds();
    folder.write("in/a", "a");
    reuse(&folder, body, &first).succeeds();
    assert_eq!((folder.text("out"), folder.tally("it")), ("abc".into(), 3));
}

#[test]
fn a_result_from_before_the_step_that_it_now_waits_for_is_not_reused() {
    let folder = Folder::new();
    folder.write("db", "old");
    let body = |migrate: &str, dump: &str| {
        format!(
            r#"let x = "new" | bytes()
            let migrate = x | sh('''hold migrate >&2; cat >"HERE/db" '''{migrate})
            let dump = x | sh('''cat >/dev/null; cat "HERE/db" '''{dump})
            dump | write("out")"#
        )
    };
    let mut first = start(&folder, &body("", ""), "");
    first.until("the dump was saved", |events| events.is_complete("out"));
    folder.release("migrate");
    let first = first.succeeds();
    reuse(&folder, &body("", ", after: [migrate]"), &first).succeeds();
    assert_eq!((folder.text("out"), folder.tally("migrate")), ("new".into(), 1));
}

#[test]
fn a_pass_that_a_retry_took_back_is_not_reused() {
    let folder = Folder::new();
    let body = r#"let download = sh('''if [ "$(tally download)" = 1 ]; then echo A; hold first >&2; exit 1; fi; echo B''', retries: 1)
        let migrate = download.stdout | take(1) | sh('''tee "HERE/db" ''')
        let test = "x" | bytes() | sh('''cat; grep A "HERE/db" ''', after: [migrate])
        concat(migrate.stdout, test.stdout) | write("report")"#;
    let mut first = start(&folder, body, "");
    first.until("the test had passed on A", |events| events.of("command_finished").len() == 2);
    folder.release("first");
    let first = first.ends("failed");
    reuse(&folder, body, &first).ends("failed").assert_says("test/sh");
}

#[test]
fn a_command_that_printed_its_secret_among_much_else_is_not_reused() {
    for (printed, runs) in [("$T", 2), ("nothing", 1)] {
        let folder = Folder::new();
        folder.write("token", "made-up-token-1234");
        let program = format!(
            r#"treatment main(token: Secret) {{
            let made = "x" | bytes() | sh('''cat; tally it; sleep 1; head -c 200000 /dev/zero; echo {printed}; head -c 99999 /dev/zero''',
                env: {{ T: token }}) on engine()
            made.stdout | sh('''wc -c; exit 1''') on engine()
        }}"#
        );
        let first = folder.start(&program, "token=file:token").ends("failed");
        folder.start(&program, &format!("token=file:token --reuse {}", first.state)).ends("failed");
        assert_eq!(folder.tally("it"), runs);
    }
}

/// Data that ends in its own CRC has the same CRC as any other such data of its length.
fn sealed(byte: u8, len: usize) -> Vec<u8> {
    let body = vec![byte; len];
    [&body[..], &crc_fast::crc64_nvme(&body).to_le_bytes()].concat()
}

#[test]
fn inputs_of_one_length_and_crc_are_told_apart() {
    let folder = Folder::new();
    let body = r#"read("in") | sh('''cat''') | write("out")"#;
    folder.write("in", sealed(b'a', 100));
    let first = start(&folder, body, "").succeeds();
    folder.write("in", sealed(b'b', 100));
    reuse(&folder, body, &first).succeeds();
    assert_eq!(folder.read("out"), sealed(b'b', 100));
}

#[test]
fn settled_outputs_of_one_length_and_crc_are_told_apart() {
    let folder = Folder::new();
    let body = r#"let a = "a" | bytes() | sh('''sleep 1; cat "HERE/$(cat)"; tally it >&2''') on engine()
        let b = "b" | bytes() | sh('''sleep 1; cat "HERE/$(cat)"; tally it >&2''') on engine()
        concat(a.stdout, b.stdout) | sh('''cat; test -e "HERE/mended" ''') on engine() | write("out")"#;
    let (a, b) = (sealed(b'a', 200_000), sealed(b'b', 200_000));
    folder.write("a", &a);
    folder.write("b", &b);
    let first = start(&folder, body, "").ends("failed");
    folder.write("mended", "");
    reuse(&folder, body, &first).succeeds();
    assert_same(&folder.read("out"), &[a, b].concat());
}

#[test]
#[ignore = "needs root and bindfs"]
fn a_cache_that_stops_answering_after_the_lookup_does_not_hold_the_run() {
    let folder = Folder::new();
    ["real", "mount"].iter().for_each(|name| fs::create_dir(folder.path(name)).unwrap());
    let mut disk = folder.command("bindfs").args(["-f", "real", "mount"]).spawn().unwrap();
    let ask = |line: &[&str]| folder.command(line[0]).args(&line[1..]).status().unwrap().success();
    wait_until("the disk was mounted", || ask(&["mountpoint", "-q", "mount"]));
    let mut run =
        start(&folder, r#"sh('''hold it''', cache: true) | write("out")"#, "--cache mount/cache --timeout 60s");
    run.until_held("it", 1);
    folder.pause(disk.id());
    folder.release("it");
    run.until("the run had ended", |events| !events.of("run_finished").is_empty());
    folder.signal(disk.id(), processes::Signal::CONT);
    let ended = run.exits();
    assert!(ask(&["umount", "-l", "mount"]) && disk.wait().is_ok());
    assert_eq!(ended.outcome["status"], "succeeded");
    assert!(ended.stderr.contains("without some of the cache"), "{}", ended.stderr);
}

#[test]
fn a_result_from_another_time_zone_is_neither_a_hit_nor_reused() {
    let folder = Folder::new();
    folder.write(
        "main.flow",
        r#"treatment main() {
            concat(sh('''date -d @0 +%H''', cache: true), "" | bytes() | sh('''cat; date -d @0 +%H''')) | write("out")
        }"#,
    );
    for (zone, options, hours) in [("UTC0", "--state first", "00\n00\n"), ("EAST-9", "--reuse first", "09\n09\n")] {
        let mut run = folder.command(&crate::places::binary());
        assert!(
            run.args(["run", "-q", "main.flow"]).args(options.split(' ')).env("TZ", zone).status().unwrap().success()
        );
        assert_eq!(folder.text("out"), hours);
    }
}

#[test]
fn a_result_that_took_longer_than_the_new_timeout_is_not_reused() {
    let folder = Folder::new();
    let body = |timeout| format!(r#""x" | bytes() | sh('''cat; tally it; sleep 2''', timeout: {timeout})"#);
    let first = start(&folder, &body("1h"), "").succeeds();
    reuse(&folder, &body("10m"), &first).succeeds();
    assert_eq!(folder.tally("it"), 1);
    reuse(&folder, &body("200ms"), &first).ends("failed").assert_says("timeout");
}

#[test]
fn items_that_clash_fail_although_the_same_files_were_cached_as_an_overlay() {
    let folder = Folder::new();
    ["a", "b"].iter().for_each(|name| folder.write(&format!("{name}/report"), name));
    let body = |groups| {
        format!(
            r#"let reports = items({groups}) | each(group => {{
                let first = read_files("{{group[0]}}/*")
                if len(group) > 1 {{ concat(first, read_files("{{group[1]}}/*")) }} else {{ first }}
            }})
            exec(["cat", "report"], files: reports, cache: true) | write("out")"#
        )
    };
    start(&folder, &body(r#"[["b", "a"]]"#), "").succeeds();
    start(&folder, &body(r#"[["b"], ["a"]]"#), "").ends("failed").assert_says("different files");
}

#[test]
fn a_test_whose_failure_was_accepted_is_not_given_the_pass_of_its_twin() {
    let folder = Folder::new();
    let body = r#"let x = "x" | bytes()
        let before = x | sh('''cat; grep fixed "HERE/db" ''', check: false)
        let migrate = sh('''echo fixed >"HERE/db" ''', after: [before.status < 2 || fail("no")])
        let later = x | sh('''cat; grep fixed "HERE/db" ''', check: false, after: [migrate])
        "{before.status} {later.status}" | bytes() | stdout()"#;
    folder.write("db", "broken");
    let first = start(&folder, body, "").succeeds();
    folder.write("db", "broken");
    assert_eq!(reuse(&folder, body, &first).succeeds().text(), "1 0");
}

#[test]
fn a_result_that_followed_a_step_is_not_reused_when_that_step_is_left_out() {
    const MIGRATE: &str = r#"(bytes("{i}") | sh('''tally migrate >/dev/null; cat >"HERE/db" ''')).status"#;
    const TEST: &str = r#"bytes("1") | sh('''tally test >/dev/null; cmp - "HERE/db" ''', after: [migrated])"#;
    let branch = format!("let i = 1; let migrated = if COUNT == 2 {{ {MIGRATE} }} else {{ 0 }}; {TEST}");
    let list = format!("let migrated = range(COUNT) | each(i => {MIGRATE}, width: 1) | count(); {TEST}");
    let in_item = format!("range(1) | each(_ => {{ {branch} }})");
    for body in [branch, list, in_item] {
        let folder = Folder::new();
        let body = body.replace("COUNT", r#"(read("count") | count())"#);
        folder.write("count", "..");
        let first = start(&folder, &body, "").succeeds();
        let migrations = folder.tally("migrate");
        let second = reuse(&folder, &body, &first).succeeds();
        assert_eq!((folder.tally("migrate"), folder.tally("test")), (migrations, 1), "{body}");

        folder.write("count", ".");
        folder.write("db", "0");
        reuse(&folder, &body, &first).ends("failed");
        reuse(&folder, &body, &second).ends("failed");
    }
}

#[test]
fn another_items_steps_are_not_among_those_that_a_result_followed() {
    let folder = Folder::new();
    let body = r#"range(read("count") | count()) | each(i => {
        let built = if i >= 0 { (bytes("{i}") | sh("cat")).status } else { 0 }
        bytes("{i}") | sh("tally test >/dev/null; cat", after: [built])
    }) | stdout()"#;
    folder.write("count", "...");
    let first = start(&folder, body, "").succeeds();
    folder.write("count", "..");
    assert_eq!((reuse(&folder, body, &first).succeeds().text(), folder.tally("test")), ("01", 3));
}

#[test]
fn a_result_from_before_the_data_made_it_wait_is_not_reused() {
    const WORK: &str = r#"sh('''cd "HERE"; if [ $JOB = report ]; then cat db; touch seen
        else until [ -e seen ]; do sleep 0.01; done; echo new >db; fi''', env: { JOB: NAME }, stdin: bytes("x"))"#;
    let job = |name: &str| WORK.replace("NAME", name);
    let listed = format!(
        r#"items([{{ name: "report", needs: if wait {{ ["migrate"] }} else {{ [] }} }}, {{ name: "migrate", needs: [] }}])
        | each(job => {}, label: job => job.name, after: job => job.needs, width: 2).stdout | stdout()"#,
        job("job.name")
    );
    let gated = format!(
        "let migrate = {}\nlet gate = if wait {{ migrate.stdout | count() }} else {{ 0 }}\n{} | stdout()",
        job(r#""migrate""#),
        job(r#""report""#).replace("stdin:", "after: [gate], stdin:")
    );
    for body in [listed, gated] {
        let (folder, body) = (Folder::new(), format!("let wait = (read(\"wait\") | count()) > 0\n{body}"));
        folder.write("db", "old\n");
        folder.write("wait", "");
        let first = start(&folder, &body, "").succeeds();
        assert_eq!(first.text(), "old\n");
        folder.write("wait", "yes");
        assert_eq!(reuse(&folder, &body, &first).succeeds().text(), "new\n", "{body}");
    }
}

#[test]
fn a_result_that_followed_a_step_is_not_reused_when_that_step_is_deleted() {
    let migrate = r#"let migrated = (bytes("1") | sh('''cat >"HERE/db" ''')).status"#;
    let test = |options| format!(r#"(bytes("1") | sh('''cmp - "HERE/db" '''{options})).status"#);
    for followed in [test(", after: [migrated]"), format!("if migrated == 0 {{ {} }} else {{ 0 }}", test(""))] {
        let folder = Folder::new();
        let first = start(&folder, &format!("{migrate}\nlet test = {followed}"), "").succeeds();
        folder.write("db", "0");
        reuse(&folder, &format!("let test = {}", test("")), &first).ends("failed");
    }
}

#[test]
fn a_result_that_followed_a_step_is_not_reused_when_a_caught_failure_skips_that_step() {
    let folder = Folder::new();
    let body = r#"let migration = try { (read("patch") | sh('''cat >"HERE/db" ''')).status }
        bytes("1") | sh('''cmp - "HERE/db" ''', after: [migration.failures])"#;
    folder.write("patch", "1");
    let first = start(&folder, body, "").succeeds();
    folder.write("db", "0");
    fs::remove_file(folder.path("patch")).unwrap();
    reuse(&folder, body, &first).ends("failed");
}

#[test]
fn a_branch_on_a_status_that_is_an_argument_waits_for_its_command() {
    let folder = Folder::new();
    let program = r#"
        treatment verify(status: Int) { if status == 0 { (bytes("2") | exec(["cmp", "-", "HERE/db"])).status } else { 0 } }
        treatment main(version: String) {
            let migration = bytes(version) | exec(["tee", "HERE/db"])
            verify(migration.status)
        }"#
    .replace("HERE", &folder.root().display().to_string());
    let first = folder.start(&program, "version=2").succeeds();
    folder.start(&program, &format!("version=3 --reuse {}", first.state)).ends("failed");
}

#[test]
fn what_a_result_followed_is_known_wherever_either_step_ran() {
    let migrate = r#"(bytes("1") | sh('''cat >"HERE/db" ''') PLACE).status"#;
    let test = |after| format!(r#"let test = (bytes("1") | sh('''cmp - "HERE/db" '''{after}) PLACE).status"#);
    let (waiting, lint) = (test(", after: [migrated]"), r#"let lint = bytes("x") | sh("cat")"#);
    let chosen =
        format!(r#"{lint}; let migrated = if (read("size") | count()) == 1 {{ {migrate} }} else {{ 0 }}; {waiting}"#);
    let listed = format!(
        r#"{lint}; let migrated = range(2 - (read("size") | count())) | each(_ => {migrate}) | count(); {waiting}"#
    );
    let plain = format!("let migrated = {migrate}; {waiting}");
    for (earlier, later) in [(&chosen, &chosen), (&listed, &listed), (&plain, &test(""))] {
        let [earlier, later] = [earlier, later].map(|body| body.replace("PLACE", "on engine()"));
        let folder = Folder::new();
        folder.write("size", ".");
        let first = start(&folder, &earlier, "").succeeds();
        folder.write("size", "..");
        folder.write("db", "0");
        reuse(&folder, &later, &first).ends("failed").assert_says("test/sh");
    }
}

#[test]
fn a_command_of_finally_is_never_reused() {
    let folder = Folder::new();
    let program = r#"
        treatment note(name: String) { bytes(name) | sh('''tally "$(cat)" ''') }
        treatment main() { note("main") }
        treatment finally() { note("shared"); bytes("own") | sh('''tally "$(cat)" ''') on engine() }"#;
    let first = folder.start(program, "").succeeds();
    folder.start(program, &format!("--reuse {}", first.state)).succeeds();
    assert_eq!(["main", "shared", "own"].map(|name| folder.tally(name)), [1, 2, 2]);
}

#[test]
fn a_step_that_no_result_could_stand_for_does_not_wait_for_the_end_of_its_input() {
    let first_line = r#"let version = bytes("1\n") | exec(["head", "-1"])"#;
    let both = format!(
        r#"{first_line}
        let log = sh("echo ready; while sleep 0.05; do echo tick; done", check: false)
        concat(version, log | exec(["head", "-1"])) | stdout()"#
    );
    for earlier in [both.clone(), format!("{first_line}; version | stdout()")] {
        let folder = Folder::new();
        let first = start(&folder, &earlier, "").succeeds();
        assert_eq!(reuse(&folder, &both, &first).succeeds().text(), "1\nready\n");
    }
}

#[test]
fn nothing_that_was_made_under_another_umask_is_used() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        concat(
            sh("umask", cache: true),
            "" | bytes() | sh("cat; umask"),
            sh("mkdir -p t; [ -e t/first ] || umask > t/first; cat t/first", cache_folders: ["t"]),
        ) | write("out")
    }"#;
    folder.write("main.flow", program);
    for (umask, options) in [("0077", "--state first"), ("0022", "--reuse first")] {
        let line = format!("umask {umask}; exec \"$0\" run -q main.flow {options}");
        assert!(folder.command("sh").args(["-c", &line]).arg(crate::places::binary()).status().unwrap().success());
        assert_eq!(folder.text("out"), format!("{umask}\n").repeat(3));
    }
}
