//! Behind a source that may never end, outputs grow and old input is dropped, whatever else the program does.

use crate::support::{Folder, MIB};
use std::io::Write;

const LINE_BYTES: usize = 1000;
const LINES: usize = 48 * MIB / LINE_BYTES;

/// Passes three spools' worth through `body`, which calls it `input`.
fn outlasts_the_spool(body: &str) -> Folder {
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("let input = stdin()\n{body}"), "--spool 16MiB --lease 5s");
    let lines: String = (0..LINES).map(|number| format!("{number:0width$}\n", width = LINE_BYTES - 1)).collect();
    _ = run.take_input().write_all(lines.as_bytes());
    run.succeeds();
    folder
}

#[test]
fn a_reader_that_has_finished_keeps_nothing() {
    for head in ["input | lines() | first() | bytes()", "{ input | lines() | take(1) | unlines() } on engine()"] {
        let folder = outlasts_the_spool(&format!("input | append(\"all\")\n{head} | write(\"head\")"));
        assert_eq!(folder.read("all").len(), LINES * LINE_BYTES);
    }
}

#[test]
fn items_that_give_nothing_are_dropped_though_they_are_in_a_let() {
    let body = r#"
        let counts = input | chunks_at(1MB) | each(piece => piece.data | exec(["wc", "-l"]))
        let alerts = counts | lines() | filter(line => line == "0") | unlines()
        alerts | append("alerts")"#;
    assert_eq!(outlasts_the_spool(body).text("alerts"), "");
}

#[test]
fn the_output_of_once_commands_finds_room_beside_the_input() {
    let body =
        r#"input | chunks_at(500kB) | each(piece => piece.data | exec(["wc", "-l"], once: true)) | append("counts")"#;
    let counts = outlasts_the_spool(body).text("counts");
    assert_eq!(counts.lines().map(|count| count.parse::<usize>().unwrap()).sum::<usize>(), LINES);
}

#[test]
fn what_is_stored_for_finished_items_leaves_the_spool_free() {
    let saved = r#"input | chunks(1MiB) | each(piece => {
        let saved = piece.data | exec(["cat"]) | write("out/{piece.path}")
        exec(["true"], after: [saved])
    }, width: 2)"#;
    assert_eq!(outlasts_the_spool(saved).files("out").len(), 48);
    let once = r#"input | chunks(1MiB) | each(piece => piece.data | exec(["cat"], once: true)) | append("all")"#;
    assert_eq!(outlasts_the_spool(once).read("all").len(), LINES * LINE_BYTES);
}

#[test]
fn a_value_from_a_command_holds_nothing_back() {
    let uses = [
        r#"input | lines() | map(line => "{line}{suffix}") | unlines() | append("all")"#,
        r#"if made.status == 0 { input | append("all") }"#,
        r#"input | append("all", after: [made])"#,
    ];
    for used in uses {
        let folder = outlasts_the_spool(&format!("let made = exec([\"true\"])\nlet suffix = made | text()\n{used}"));
        assert_eq!(folder.read("all").len(), LINES * LINE_BYTES);
    }
}

#[test]
fn a_try_that_hands_on_the_result_of_an_each_keeps_nothing() {
    for item in [r#"(piece.data | exec(["cat"])).stdout"#, "piece.data | xor(0)"] {
        let body = format!(
            r#"let t = try {{ input | chunks_at(1MB) | each(piece => {item}, width: 2) }}
            t.value | append("all")
            if !t.ok {{ fail("a piece failed") }}"#
        );
        assert_eq!(outlasts_the_spool(&body).read("all").len(), LINES * LINE_BYTES);
    }
}

#[test]
fn a_value_that_comes_from_outside_a_let_by_way_of_a_command_does_not_hold_up_stdin() {
    let folder = Folder::new();
    let body = r#"
        let numbers = sh("head -c 60000000 /dev/zero").stdout
        let chosen = { if (numbers | exec(["wc", "-c"]) | text()) != "" { stdin() | count() } else { 0 } }
        "{chosen}" | bytes() | stdout()"#;
    let mut run = folder.start_body(body, "--timeout 60s");
    run.feed(b"abc");
    assert_eq!(run.succeeds().text(), "3");
}

#[test]
fn a_live_command_that_outruns_its_readers_waits_for_them() {
    let folder = Folder::new();
    let body = r#"
        sh("head -c 30000000 /dev/zero", live: true) | chunks(1000000)
            | each(piece => piece.data | sh("sleep .3; cat")) | append("out")"#;
    folder.start_body(body, "--spool 16MiB --lease 5s").succeeds();
    assert_eq!(folder.read("out").len(), 30_000_000);
}

const COPIED: &str = r#"let copied = input | chunks(500kB) | each(piece => piece.data | exec(["cat"]), width: 2)"#;

#[test]
fn the_result_of_an_each_can_be_cut_anew_for_another() {
    let cuts =
        ["lines() | batches(731) | each(batch => items(batch) | unlines()", "chunks(731kB) | each(it => it.data"];
    for cut in cuts {
        let folder = outlasts_the_spool(&format!("{COPIED}\ncopied | {cut} | exec([\"cat\"])) | append(\"all\")"));
        assert_eq!(folder.read("all").len(), LINES * LINE_BYTES);
    }
}

#[test]
fn a_reader_of_an_each_that_has_finished_holds_nothing_back() {
    let readers = "copied | append(\"all\")\n{ copied | lines() | first() | bytes() } on engine() | write(\"head\")";
    let folder = outlasts_the_spool(&format!("{COPIED}\n{readers}"));
    assert_eq!((folder.read("all").len(), folder.read("head").len()), (LINES * LINE_BYTES, LINE_BYTES - 1));
}

#[test]
fn what_old_items_have_stored_is_removed_and_they_never_run_again() {
    let folder = Folder::new();
    let body = r#"{ stdin() | lines() | each(n => sh("tally item", once: true)) } on engine() | append("out")"#;
    let (mut run, mut lines) = (folder.start_in("state", &format!("treatment main() {{ {body} }}"), ""), 0);
    while lines < 30 || folder.files("state/data").len() > lines {
        run.feed(b"line\n");
        lines += 1;
        run.until("the item is shown", |_| folder.has("out") && folder.text("out").lines().count() == lines);
    }
    let (state, _) = run.crash();
    let mut run = folder.resume(&state, "");
    run.take_input().write_all("line\n".repeat(lines + 1).as_bytes()).unwrap();
    run.succeeds();
    assert_eq!(folder.text("out"), String::from_iter((1..=lines + 1).map(|n| format!("{n}\n"))));
}

#[test]
fn the_oldest_events_and_logs_make_room_for_the_newest() {
    use std::os::unix::fs::MetadataExt;
    let folder = Folder::new();
    let program = r#"treatment main() {
        stdin() | lines() | each(n => sh('''printf "%020000d\n" $N >&2; echo''', env: { N: n }), width: 4) | append("out")
    }"#;
    let numbers = |count: usize| String::from_iter((0..count).map(|n| format!("{n}\n")));
    let mut run = folder.start_in("state", program, "--log-limit 1MiB -q");
    run.feed(numbers(150).as_bytes());
    run.until("those are shown", |events| events.acknowledged("out") == 150);
    let mut run = folder.resume(&run.crash().0, "-q");
    run.take_input().write_all(numbers(300).as_bytes()).unwrap();
    run.succeeds();
    let disk_bytes = |name: &str| folder.path(&format!("state/{name}")).metadata().unwrap().blocks() as usize * 512;
    assert!(disk_bytes("commands.log") < 2 * MIB);
    let events = folder.text("state/events.jsonl.1") + &folder.text("state/events.jsonl");
    assert!(events.contains("[299]") && events.contains("run_finished") && !events.contains("[0]"));
    let logs = folder.ask("logs state");
    assert!(logs.contains("000299\n") && !logs.contains("000100\n"));
}
