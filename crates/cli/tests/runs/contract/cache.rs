//! `cache: true`: what hits, what must miss, and what a broken cache costs.

use crate::seaweed::{keys, put, with_bucket};
use crate::support::*;
use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::{Duration, SystemTime};

const ENTRIES: &str = ".offshoot/cache/results-1";

/// Under one name, since a miss is explained by the same program's last run.
fn start<'f>(folder: &'f Folder, text: &str, words: &str) -> Run<'f> {
    let text = if text.contains("treatment main") { text.into() } else { format!("treatment main() {{\n{text}\n}}") };
    folder.write("main.flow", text);
    folder.start_file("main.flow", words)
}

fn run(folder: &Folder, text: &str, words: &str) -> Ended {
    start(folder, text, words).succeeds()
}

fn outcomes(ended: &Ended) -> Vec<&str> {
    ended.events.of("command_finished").into_iter().map(|it| it["outcome"].as_str().unwrap()).collect()
}

fn reasons(ended: &Ended) -> Vec<&str> {
    ended.events.of("cache_missed").into_iter().map(|it| it["reason"].as_str().unwrap()).collect()
}

fn entries(folder: &Folder) -> Vec<String> {
    folder.files(ENTRIES).into_iter().filter(|name| name.len() == 64).map(|name| format!("{ENTRIES}/{name}")).collect()
}

fn date(folder: &Folder, name: &str, seconds: u64) {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    File::open(folder.path(name)).unwrap().set_modified(time).unwrap();
}

#[test]
fn a_wide_each_of_hits_opens_few_entries_at_once() {
    let text = r#"treatment main(width: Int) {
        range(300) | each(n => exec(["seq", "{n}", "{n + 30000}"], cache: true), width: width)
            | sha256() | bytes() | stdout()
    }"#;
    let folder = Folder::new();
    let [made, taken] = ["width=4", "width=300 --memory 64MiB"].map(|words| run(&folder, text, words));
    taken.assert_kept_to(64);
    assert_eq!((taken.text(), outcomes(&taken)), (made.text(), vec!["cached"; 300]));
}

/// They don't all fit in memory, and those that begin first have to wait for their reader.
#[test]
fn hits_of_the_oldest_work_never_wait_for_one_that_waits_for_them() {
    let made = (0..100).map(|n| format!("let made{n} = exec([\"seq\", \"{n}\", \"30000\"], cache: true)\n"));
    let names = Vec::from_iter((0..100).rev().map(|n| format!("made{n}"))).join(", ");
    let (text, folder) = (format!("{}concat({names}) | write(\"out\")", String::from_iter(made)), Folder::new());
    run(&folder, &text, "");
    let expected = folder.read("out");
    assert_eq!(outcomes(&run(&folder, &text, "--memory 64MiB")), ["cached"; 100]);
    assert_same(&folder.read("out"), &expected);
}

const SEGMENTS: &str = r#"
    treatment encode(segment: File) -> Stream<File> {
        let encoded = segment.data | sh('''tally encode >&2; tr a-z A-Z; date +%N''', cache: true)
        encoded | file(segment.path)
    }
    treatment main() {
        let parts = read_files("in/*") | each(segment => encode(segment) on pool(size: 2), width: 4)
        let joined = sh('''tally join; cat * >all''', files: parts, keep: ["all"], cache: true) on engine(cpus: 1)
        joined.files | write_files("out")
    }"#;

#[test]
fn a_second_run_asks_for_no_engine_and_a_third_runs_only_what_changed() {
    let folder = Folder::new();
    (0..8).for_each(|number| folder.write(&format!("in/{number}"), format!("segment {number}\n")));
    let first = run(&folder, SEGMENTS, "");
    let made = folder.text("out/all");
    assert_eq!((folder.tally("encode"), folder.tally("join")), (8, 1));
    // The pool's first engine may do everything before its second has started.
    assert!(matches!(first.events.distinct_engines(), 2 | 3));

    fs::remove_dir_all(folder.path("out")).unwrap();
    let second = run(&folder, SEGMENTS, "--refuse 1");
    assert_eq!((outcomes(&second), folder.text("out/all")), (vec!["cached"; 9], made));
    assert!(second.events.of("engine_requested").is_empty() && second.outcome["engine_seconds"] == 0.0);

    folder.write("in/5", "another\n");
    let third = run(&folder, SEGMENTS, "");
    assert_eq!((folder.tally("encode"), folder.tally("join")), (9, 2));
    assert!(folder.text("out/all").contains("ANOTHER"));
    let status = folder.status(&third.state);
    assert_eq!(status["cache"]["hits"].as_array().unwrap().len(), 7);
    assert_eq!(status["cache"]["misses"][1]["reason"], "changed since its last result: `stdin`", "{status}");
    assert!(
        folder
            .ask(&format!("status {}", third.state))
            .contains("joined/sh: missed: changed since its last result: `files`")
    );
}

#[test]
fn a_hit_has_the_outputs_files_statuses_and_logs_of_its_steps() {
    const BODY: &str = r#"
        let built = steps((one: '''date +%N; echo first >&2; mkdir -m 700 d; echo z >d/z; sleep 0.02''',
            two: '''echo second >&2; date +%N >a; chmod 751 a; ln -s a link'''), keep: ["**"], cache: true) on engine()
        built.files | write_files("out")
        concat(built.stdout, built.stderr, "{built.status.two}" | bytes()) | stdout()"#;
    let folder = Folder::new();
    let listing = || {
        folder
            .command("sh")
            .args(["-c", "cat out/a; find out -printf '%p %m %y %l\\n' | sort"])
            .output()
            .unwrap()
            .stdout
    };
    let (first, made) = (run(&folder, BODY, ""), listing());
    fs::remove_dir_all(folder.path("out")).unwrap();
    let before = SystemTime::now() - Duration::from_millis(1);
    let second = run(&folder, BODY, "");
    assert_eq!((outcomes(&second), second.text(), listing()), (vec!["cached"], first.text(), made));
    let time = |name| folder.path(name).metadata().unwrap().modified().unwrap();
    assert!(before < time("out/d/z") && time("out/d/z") < time("out/a"));
    let log = |ended: &Ended| folder.ask(&format!("logs {} built/steps/two", ended.state));
    assert!(log(&second).contains("second") && log(&second) == log(&first));
}

#[test]
fn every_change_to_an_input_file_misses_but_a_new_date_in_the_same_order_hits() {
    const BODY: &str = r#"sh('''date +%N''', files: read_files("in/**"), cache: true) | stdout()"#;
    let folder = Folder::new();
    let redate = |a, b| [("in/a", a), ("in/b", b)].into_iter().for_each(|(name, time)| date(&folder, name, time));
    let fill = |a, b| {
        [("in/a", a), ("in/b", b)].into_iter().for_each(|(name, text)| folder.write(name, text));
        redate(100, 200);
    };
    let link = |target| {
        _ = fs::remove_file(folder.path("in/link"));
        symlink(target, folder.path("in/link")).unwrap();
    };
    let changes: [&dyn Fn(); 10] = [
        &|| fill("xy", "z"),
        &|| fill("xy", "Z"),
        &|| fill("x", "yZ"),
        &|| fill("yZ", "x"),
        &|| redate(200, 100),
        &|| fs::set_permissions(folder.path("in/a"), fs::Permissions::from_mode(0o755)).unwrap(),
        &|| link("a"),
        &|| link("./a"),
        &|| fs::create_dir(folder.path("in/empty")).unwrap(),
        &|| fs::rename(folder.path("in/link"), folder.path("in/link2")).unwrap(),
    ];
    for (number, change) in changes.iter().enumerate() {
        change();
        assert_eq!(outcomes(&run(&folder, BODY, "")), ["succeeded"], "change {number}");
    }
    redate(4000, 3000);
    assert_eq!(outcomes(&run(&folder, BODY, "")), ["cached"]);
}

#[test]
fn the_key_has_all_that_the_program_gives_and_nothing_of_its_place() {
    let folder = Folder::new();
    let inputs = "let x = \"x\" | bytes()\nlet y = \"y\" | bytes()\n";
    let calls = [
        r#"exec(["echo", "a b"], cache: true)"#,
        r#"exec(["echo", "a", "b"], cache: true)"#,
        r#"exec(["echo", "a b"], env: { A: 1 }, cache: true)"#,
        r#"exec(["echo", "a b"], env: { A: (x | count()) + 1 }, cache: true)"#,
        r#"exec(["echo", "a b"], stdin: x, cache: true)"#,
        r#"exec(["echo", "a b"], stdin: y, cache: true)"#,
        r#"exec(["echo", "a b"], pipes: (p: x, q: y), cache: true)"#,
        r#"exec(["echo", "a b"], pipes: (p: y, q: x), cache: true)"#,
        r#"exec(["echo", "a b"], keep_optional: ["*"], cache: true)"#,
        r#"exec(["echo", "a b"], cache: true) on engine()"#,
        r#"exec(["echo", "a b"], cache: true) on engine(cpus: 1)"#,
        r#"{ sh("true").status; exec(["echo", "a b"], cache: true) } on engine(disk: 100MiB)"#,
        r#"{ sh("true").status; exec(["echo", "a b"], cache: true) } on engine(disk: 200MiB)"#,
    ];
    let hits = |body: String, words| outcomes(&run(&folder, &format!("{inputs}{body}"), words)).contains(&"cached");
    for call in calls.map(|call| call.replace("sh(\"true\").status;", "let other = sh(\"true\")\n")) {
        assert!(!hits(format!("{call} | stdout()"), ""), "{call}");
        assert!(hits(format!("let moved = range(1) | each(n => {call})\nmoved | write(\"out\")"), ""), "{call}");
        assert_eq!(folder.text("out"), "a b\n");
    }
    assert!(hits(format!("{} on engine(memory: [100MiB, 1GiB]) | stdout()", calls[0]), ""));
    let plain = || format!("{} | stdout()", calls[0]);
    assert!(!hits(plain(), "--cache-scope other") && hits(plain(), "--cache-scope other"));
    assert!(!hits(plain(), "--no-cache") && !hits(plain(), "--cache elsewhere"));
    assert!(!hits(plain(), "--no-cache --cache-scope new") && !hits(plain(), "--cache-scope new"));
}

#[test]
fn a_secrets_value_is_in_the_key_and_nowhere_in_the_cache() {
    const PROGRAM: &str = r#"treatment main(token: Secret) {
        sh('''echo "using $T" >&2; printf %s "$T" | wc -c''', env: { T: token }, cache: true) on engine() | stdout()
    }"#;
    let folder = Folder::new();
    let with = |secret: &str| {
        folder.write("token", secret);
        let ended = run(&folder, PROGRAM, "token=file:token");
        format!("{} {}", outcomes(&ended)[0], ended.text().trim())
    };
    assert_eq!(
        [with("first-secret"), with("another-secret"), with("first-secret")],
        ["succeeded 12", "succeeded 14", "cached 12"]
    );
    let stored: Vec<u8> =
        folder.files(ENTRIES).iter().flat_map(|name| folder.read(&format!("{ENTRIES}/{name}"))).collect();
    let stored = String::from_utf8_lossy(&stored);
    assert!(stored.contains("using ") && !stored.contains("-secret"));
}

#[test]
fn only_an_exit_with_zero_is_kept() {
    let failing = "sh('''echo part; exit 3''', cache: true";
    for (body, words, status) in [
        (format!("{failing}) | write(\"out\")"), "", "failed"),
        (format!("{failing}) | write(\"out\")"), "--keep-going", "failed"),
        (format!("{failing}, check: false) on engine() | write(\"out\")"), "", "succeeded"),
        (format!("{failing}, check: [3]) | write(\"out\")"), "", "succeeded"),
        (
            format!(
                "let tried = try {{ {failing}) on engine() | text() }}\n\"{{tried.ok}}\" | bytes() | write(\"out\")"
            ),
            "",
            "succeeded",
        ),
        ("steps((a: '''exit 3''', b: '''true'''), check: false, cache: true) | write(\"out\")".into(), "", "succeeded"),
        ("sh('''true''', keep: [\"missing\"], cache: true) | write(\"out\")".into(), "", "failed"),
        (format!("try {{ {failing}) | sh('''cat''', cache: true) | write(\"out\") }}"), "", "succeeded"),
    ] {
        let folder = Folder::new();
        let ended = start(&folder, &body, words).ends(status);
        assert_eq!((entries(&folder), outcomes(&ended).len()), (vec![], 1), "{body}");
    }
}

#[test]
fn the_attempt_that_passes_is_kept_whatever_surrounds_it() {
    let flaky = "sh('''tally flaky >&2; date +%N; test -e \"$UP/failed\" || { touch \"$UP/failed\"; exit 1; }''', env: { UP: up }, retries: 1, cache: true)";
    for (body, words) in [
        (format!("{flaky} on engine() | stdout()"), ""),
        (format!("let tried = try {{ {flaky} }}; if tried.ok {{}}; tried.stdout | stdout()"), ""),
        (format!("range(1) | each(n => {flaky} on pool(size: 1)) | stdout()"), "--keep-going"),
        (format!("let it = {flaky} on engine(); it | sh('''cat''', once: true, beside: [it]) | stdout()"), ""),
        (
            format!(
                "let saved = {flaky} | write(\"a\")\nsh('''cat \"$UP/a\"''', env: {{ UP: up }}, after: [saved]) | stdout()"
            ),
            "",
        ),
    ] {
        let folder = Folder::new();
        let program = format!("treatment main() {{\nlet up = {:?}\n{body}\n}}", folder.root().to_str().unwrap());
        let (first, second) = (run(&folder, &program, words), run(&folder, &program, words));
        assert_eq!(
            (first.text().lines().count(), second.text(), folder.tally("flaky")),
            (1, first.text(), 2),
            "{body}"
        );
    }
}

/// Each attempt gives other bytes, so a mixture of two shows.
const BULKY: &str = r#"
    let data = sh('''tally bulky >&2; yes "$(date +%N)" | head -n 4000000''', cache: true) on engine()
    data | sh('''head -c 1; hold read; cat''') | sh('''uniq -c''') | stdout()"#;

fn assert_one_attempt(ended: &Ended) {
    assert!(ended.text().lines().count() == 1 && ended.text().starts_with("4000000 "), "{}", ended.text());
}

#[test]
fn a_damaged_or_missing_entry_is_a_miss_and_is_replaced() {
    let folder = Folder::new();
    folder.release("read");
    run(&folder, BULKY, "");
    let damages: [fn(&mut Vec<u8>); 5] = [
        |it| it[30] ^= 1,
        |it| it[30_000_000] ^= 1,
        |it| *it.last_mut().unwrap() ^= 1,
        |it| it.truncate(999),
        Vec::clear,
    ];
    for (number, damage) in damages.into_iter().enumerate() {
        let (name, mut bytes) = (entries(&folder).remove(0), folder.read(&entries(&folder)[0]));
        damage(&mut bytes);
        folder.write(&name, bytes);
        let ended = run(&folder, BULKY, "");
        assert_one_attempt(&ended);
        assert!(folder.tally("bulky") == number + 2 && reasons(&ended)[0].contains("damaged"), "{number}");
    }
    assert!(outcomes(&run(&folder, BULKY, "")).contains(&"cached"));
    fs::remove_file(folder.path(&entries(&folder)[0])).unwrap();
    assert_eq!(reasons(&run(&folder, BULKY, "")), ["its entry has been removed"]);
}

#[test]
fn a_damaged_note_of_the_last_result_names_no_change() {
    let (folder, body) = (Folder::new(), r#"sh("echo it", cache: true) | stdout()"#);
    run(&folder, body, "");
    fs::remove_file(folder.path(&entries(&folder)[0])).unwrap();
    let note = folder.files(ENTRIES).into_iter().find(|name| name.starts_with("last-")).unwrap();
    let mut bytes = folder.read(&format!("{ENTRIES}/{note}"));
    bytes[20] ^= 1;
    folder.write(&format!("{ENTRIES}/{note}"), bytes);
    assert_eq!(reasons(&run(&folder, body, "")), ["the cache has no earlier result of this step"]);
}

#[test]
fn an_entry_that_goes_while_it_is_read_takes_its_readers_back() {
    for kills_root in [false, true] {
        let folder = Folder::new();
        folder.release("read");
        run(&folder, BULKY, "");
        fs::remove_file(folder.path("read.released")).unwrap();
        // There is no room to read all of it ahead.
        let mut reading = start(&folder, BULKY, "--memory 64MiB --spool 8MiB");
        reading.until_held("read", 2);
        let empty = || File::create(folder.path(&entries(&folder)[0])).unwrap();
        if kills_root {
            let (state, _) = reading.crash();
            empty();
            reading = folder.resume(&state, "");
        } else {
            empty();
        }
        folder.release("read");
        assert_one_attempt(&reading.succeeds());
        assert_eq!(folder.tally("bulky"), 2);
    }
}

#[test]
fn a_command_that_loses_its_engine_is_kept_from_its_next() {
    const BODY: &str =
        r#"random_bytes(20MiB, seed: 1) | sh('''date +%N; hold go; sha256sum''', cache: true) on engine() | stdout()"#;
    let folder = Folder::new();
    let mut first = start(&folder, BODY, "");
    first.until_held("go", 1);
    let engine = first.engine("sh", 1);
    first.lose(&engine);
    folder.release("go");
    let (first, second) = (first.succeeds(), run(&folder, BODY, ""));
    assert_eq!(
        (outcomes(&first), outcomes(&second), second.text()),
        (vec!["lost", "succeeded"], vec!["cached"], first.text())
    );
}

const SIZED: &str = r#"treatment main(n: Int, size: Int = 300000) {
    sh('''head -c "$SIZE" /dev/zero | tr '\0' "$N"''', env: { N: n, SIZE: size }, cache: true) | stdout()
}"#;

#[test]
fn runs_share_a_cache_at_once_and_the_least_used_entries_go() {
    let folder = Folder::new();
    folder.write("main.flow", SIZED.replace("stdout()", "write(out)").replace("n: Int", "out: String, n: Int"));
    let runs = Vec::from_iter(
        (0..12).map(|n| folder.start_file("main.flow", &format!("out={n} n={} --cache-limit 1MB", n % 6))),
    );
    runs.into_iter().for_each(|run| _ = run.succeeds());
    assert!((0..12).all(|n| folder.text(&n.to_string()) == (n % 6).to_string().repeat(300_000)));
    assert!(entries(&folder).len() <= 3);
    let hits = |words: &str| outcomes(&run(&folder, SIZED, &format!("{words} --cache-limit 1MB"))) == ["cached"];
    let seen =
        ["n=6", "n=7", "n=8", "n=6", "n=9", "n=6", "n=7", "n=1 size=2000000", "n=1 size=2000000", "n=6"].map(hits);
    assert_eq!(seen, [false, false, false, true, false, true, false, false, false, true]);
}

#[test]
fn a_hand_off_that_holds_an_each_gets_one_engine_and_only_for_a_miss() {
    for (place, most) in [("engine()", 2), ("pool(size: 1)", 1)] {
        let folder = Folder::new();
        let items = r#"range(N) | each(n => sh('''echo $N''', env: { N: n, M: m }, cache: true), width: 3)"#;
        let body = |count: &str| {
            format!("range(2) | each(m => {{ {} }} on {place}, width: 2) | stdout()", items.replacen('N', count, 1))
        };
        let engines = |count| run(&folder, &body(count), "").events.distinct_engines();
        assert_eq!([engines("8"), engines("8"), engines("9")], [most, 0, most], "on {place}");
    }
}

#[test]
fn a_cache_that_cannot_be_used_only_misses() {
    let folder = Folder::new();
    folder.write("taken", "");
    let ended = run(&folder, SIZED, "n=1 --cache taken");
    assert!(ended.text().len() == 300_000 && reasons(&ended)[0].starts_with("the cache can't be read"));
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_cache_in_object_storage_hits_and_keeps_to_its_limit() {
    with_bucket(|| {
        let hits = |n: u8, size: usize| {
            let ended =
                run(&Folder::new(), SIZED, &format!("n={n} size={size} --cache s3://test/cache/ --cache-limit 30MB"));
            assert!(ended.text() == n.to_string().repeat(size));
            outcomes(&ended) == ["cached"]
        };
        let is_entry = |key: &String| key.rsplit('/').next().is_some_and(|name| name.len() == 64);
        let entries = || Vec::from_iter(keys("cache/results-1").into_iter().filter(is_entry));
        assert!(!hits(1, 20_000_000) && hits(1, 20_000_000));
        put(&format!("cache/results-1/{}", entries()[0].rsplit('/').next().unwrap()), b"something else");
        assert!(!hits(1, 20_000_000) && hits(1, 20_000_000));
        keep_up_for(1.1);
        assert!(!hits(2, 20_000_000) && hits(2, 20_000_000) && entries().len() == 1);
    });
}
