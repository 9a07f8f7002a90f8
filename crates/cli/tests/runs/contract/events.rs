//! The events' fields and order, and the names in them.

use crate::support::*;
use serde_json::Value;

const MOVIE: &str = r#"
    treatment encode(n: Int) -> Stream<Byte> {
        let noise = random_bytes(8MiB, seed: n) on engine()
        noise | sh('''hold go; cat''')
    }
    treatment main() {
        let movie = range(2) | each(n => encode(n) on engine(), width: 2)
        movie | write("movie")
    }"#;

fn run_with_a_loss() -> Events {
    let folder = Folder::new();
    let mut run = folder.start(MOVIE, "");
    run.until_held("go", 2);
    let engine = run.engine("movie[1]/encode", 1);
    run.lose(&engine);
    folder.release("go");
    run.succeeds().events
}

#[test]
fn every_event_has_its_fields() {
    let events = run_with_a_loss();
    let kinds = [
        ("engine_requested", "attempt event parent subgraph time"),
        ("engine_started", "attempt depth engine event parent pid subgraph time"),
        ("engine_lost", "engine event reason time"),
        ("engine_finished", "engine event time"),
        ("command_started", "attempt engine event name time"),
        ("command_finished", "attempt engine event name outcome seconds time"),
        ("output_progress", "bytes event path time"),
        ("output_acknowledged", "bytes complete event path time"),
        ("run_finished", "bytes_redone engine_seconds event message status time"),
    ];
    for (kind, fields) in kinds {
        assert!(!events.of(kind).is_empty(), "no {kind}");
        for event in events.of(kind) {
            assert!(fields.split(' ').all(|field| !event[field].is_null()), "{event}");
            assert!((now() - event["time"].as_f64().unwrap()).abs() < 600.0, "{event}");
        }
    }
    assert!(events.of("run_finished")[0]["engine_seconds"].as_f64().unwrap() > 0.0);
    assert!(events.is_complete("movie") && events.acknowledged("movie") == 16 * MIB);
}

#[test]
fn an_engine_is_requested_then_started_by_its_parent_then_ended_once() {
    let events = run_with_a_loss();
    let position = |fits: &dyn Fn(&Value) -> bool| events.all.iter().position(fits);
    for engine in events.started() {
        let start = position(&|it| it["event"] == "engine_started" && it["engine"] == engine.engine);
        let request = position(&|it| {
            it["event"] == "engine_requested"
                && it["subgraph"] == engine.subgraph
                && it["attempt"] == engine.attempt
                && it["parent"] == engine.parent
        });
        assert!(request.is_some() && request < start, "{engine:?}");
        let ends = |it: &Value| {
            it["engine"] == engine.engine && (it["event"] == "engine_lost" || it["event"] == "engine_finished")
        };
        assert!(start < position(&ends) && events.all.iter().filter(|it| ends(it)).count() == 1, "{engine:?}");
        let parent = events.started().into_iter().find(|parent| parent.engine == engine.parent);
        assert_eq!(engine.depth, parent.map_or(0, |parent| parent.depth) + 1);
    }
    assert_eq!(events.of("run_finished"), [events.all.last().unwrap()]);
}

#[test]
fn each_attempt_at_a_command_starts_and_finishes_once() {
    let endings = |events: &Events| {
        let attempts = |kind| {
            let mut all = Vec::from_iter(
                events.of(kind).iter().map(|it| ["name", "attempt", "engine"].map(|field| it[field].to_string())),
            );
            all.sort();
            all
        };
        assert_eq!(attempts("command_started"), attempts("command_finished"));
        let ending = |it: &Value| {
            format!("{} {} {} {}", it["name"], it["attempt"], it["outcome"], it["exit_code"]).replace('"', "")
        };
        let mut all = Vec::from_iter(events.of("command_finished").into_iter().map(ending));
        all.sort();
        all
    };
    let expected = ["[0]/encode/sh 1 succeeded 0", "[1]/encode/sh 1 lost null", "[1]/encode/sh 2 succeeded 0"];
    assert_eq!(endings(&run_with_a_loss()), expected.map(|ending| format!("movie{ending}")));

    for place in ["", "on engine()"] {
        let body = format!(
            "let a = sh(\"hold never\") {place}\nlet b = steps((x: \"hold go\", y: \"exit 7\"), retries: 1) {place}"
        );
        let folder = Folder::new();
        let mut run = folder.start_body(&body, "");
        run.until_held("never", 1);
        folder.release("go");
        assert_eq!(
            endings(&run.ends("failed").events),
            ["a/sh 1 stopped null", "b/steps 1 failed 7", "b/steps 2 failed 7"]
        );
    }
}

#[test]
fn a_subgraph_is_named_by_its_lets_calls_and_item_numbers() {
    let folder = Folder::new();
    folder.release("go");
    let mut names: Vec<_> = folder.run(MOVIE, "").events.started().into_iter().map(|it| it.subgraph).collect();
    names.sort();
    let expected = |item| [format!("movie[{item}]/encode"), format!("movie[{item}]/encode/noise/random_bytes")];
    assert_eq!(names, [expected(0), expected(1)].concat());
}

#[test]
fn progress_comes_at_most_ten_times_a_second_and_acknowledgements_only_grow() {
    let folder = Folder::new();
    let body = r#"sh('''for n in $(seq 150); do echo "$n"; sleep 0.01; done''', repeatable: true) | append("log")"#;
    let started = now();
    let events = folder.start_body(body, "").succeeds().events;
    let reports = events.of("output_progress").len() as f64;
    assert!(1.0 < reports && reports <= 10.0 * (now() - started) + 1.0, "{reports} reports");
    let sizes: Vec<_> = events.of("output_acknowledged").iter().map(|event| event["bytes"].as_u64().unwrap()).collect();
    assert!(sizes.is_sorted() && sizes.last() == Some(&(folder.read("log").len() as u64)), "{sizes:?}");
}

#[test]
fn progress_catches_up_when_a_stream_pauses() {
    let folder = Folder::new();
    let body = r#"sh('''head -c 1000000 /dev/zero; hold go''') on engine() | write("out")"#;
    let mut run = folder.start_body(body, "");
    run.until("all that had come was reported", |events| events.received("out") == 1_000_000);
    folder.release("go");
    run.succeeds();
}

#[test]
fn engine_seconds_include_the_wait_for_an_engine() {
    let ended = Folder::new().start_body("range(1) on engine() | count() on engine()", "--delay 1..1").succeeds();
    assert!(ended.outcome["engine_seconds"].as_f64().unwrap() >= 2.0, "{}", ended.outcome);
}

#[test]
fn an_item_goes_by_its_label_in_events_logs_and_failures() {
    let program = r#"treatment main(os: String = "linux") {
        let tests = items(["a/b.txt", "x[1]\n", "", "bad"]) | each(name => {
            sh('''echo "of $NAME" >&2; test "$NAME" != bad''', env: { NAME: name }) on pool(size: 2)
        }, label: name => if name == "" { [os][1] } else { "{os}-{name}" }, keep_going: true)
        let files = bytes("abc") | chunks(2) | each(f => exec(["true"]), label: f => "{f.size}B")
    }"#;
    let folder = Folder::new();
    let ended = folder.start_in("state", program, "--keep-going").ends("failed");
    ended.assert_says("tests[linux-bad]/sh");
    let mut names: Vec<_> = ended.events.of("command_started").iter().map(|it| it["name"].as_str().unwrap()).collect();
    names.sort_unstable();
    let items = ["tests[2]/sh", "tests[linux-a/b.txt]/sh", "tests[linux-bad]/sh", "tests[linux-x(1) ]/sh"];
    assert_eq!(names, [&["files[1B]/exec", "files[2B]/exec"][..], &items].concat());
    let log = folder.ask("logs state tests[linux-a/b.txt]");
    assert!(log.contains("of a/b.txt") && !log.contains("of bad"), "{log}");
}

#[test]
fn a_command_says_which_steps_it_waits_for_through_built_ins_and_engines() {
    let program = r#"treatment main() {
        let build = sh('''echo a | tee a''', keep: ["a"]) on engine()
        let lint = sh("true") on engine()
        let test = sh("cat a", files: build.files, after: [lint]) on engine()
        let pack = build | xor(1) | sh("cat") on engine()
        let shards = range(2) | each(n => sh("true", after: [test]), label: n => "same", width: 1)
    }"#;
    let events = Folder::new().start(program, "").succeeds().events;
    let waits = |kind: &str, key: &str, name: &str, items: Value| {
        let event = events.of(kind).into_iter().find(|it| it[key] == name && it["items"] == items).unwrap();
        let show = |it: &Value| format!("{} of {}", it["what"].as_str().unwrap(), it["name"].as_str().unwrap());
        Vec::from_iter(event["waits_for"].as_array().unwrap().iter().map(show)).join(", ")
    };
    let of_command = |name, items: &[u64]| waits("command_started", "name", name, items.into());
    assert_eq!(of_command("build/sh", &[]), "");
    assert_eq!(of_command("test/sh", &[]), "files of build/sh, value of lint/sh");
    assert_eq!(of_command("pack/sh", &[]), "stream of build/sh");
    assert_eq!(of_command("shards[same]/sh", &[0]), "value of test/sh");
    assert_eq!(of_command("shards[same]/sh", &[1]), "place of shards, value of test/sh");
    assert_eq!(
        waits("engine_started", "subgraph", "test/sh", Value::Array(vec![])),
        "stream of build/sh, value of lint/sh"
    );
}

#[test]
fn a_command_waits_for_the_step_whose_saved_output_it_reads() {
    let body = r#"let build = sh("echo a")
        let saved = build | write("a")
        let test = build | sh("cat", after: [saved]) on engine()"#;
    let events = Folder::new().start_body(body, "").succeeds().events;
    let test = events.of("command_started").into_iter().find(|it| it["name"] == "test/sh").unwrap();
    let is_build = |it: &Value| it["name"] == "build" && it["what"] == "stream";
    assert!(test["waits_for"].as_array().unwrap().iter().any(is_build), "{test}");
}

#[test]
fn a_command_says_which_of_its_steps_began_and_why_it_failed() {
    let program = r#"treatment main() { steps((wait: "sleep 600", never: "true"), timeout: 100ms) }"#;
    let events = Folder::new().start(program, "").ends("failed").events;
    assert_eq!(Vec::from_iter(events.of("step_started").iter().map(|it| &it["step"])), ["wait"]);
    assert_eq!(events.of("command_finished")[0]["reason"], "the command reached its timeout");
}

#[test]
fn a_reader_of_events_that_stalls_holds_the_run_back() {
    let (folder, name) = (Folder::new(), "n".repeat(8000));
    let each = "each(n => range(1) | count() on pool(size: 1, slots: 8), width: 8)";
    let body = format!("let {name} = range(3000) | {each}\n{name} | count() | to_string() | bytes() | write(\"out\")");
    folder.write("p.flow", format!("treatment main() {{\n{body}\n}}"));
    let script = r#"
        "$0" run p.flow --state state --events /dev/stdout | {
            until "$0" status state --json 2>&1 | grep '"disk"' > /dev/null || [ -e out ]; do
                test $SECONDS -lt 100; sleep .1
            done
            test ! -e out && wc -c
        }"#;
    let output =
        folder.command("bash").args(["-eo", "pipefail", "-c", script]).arg(crate::places::binary()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).trim().parse::<usize>().unwrap() > 20 * MIB);
    assert_eq!(folder.text("out"), "3000");
}

#[test]
fn a_run_that_is_cancelled_while_its_events_are_unread_cleans_up() {
    let (folder, name) = (Folder::new(), "n".repeat(8000));
    let each = "each(n => range(1) | count() on pool(size: 1, slots: 8), width: 8)";
    let body = format!("let {name} = range(3000) | {each}\n{name} | count() | to_string() | bytes() | write(out)");
    let clean_up = r#"range(2) | each(n => exec(["touch", "{out}.cleaned{n}"]))"#;
    let main = format!("treatment main(out: String) {{\n{body}\n}}");
    folder.write("p.flow", format!("{main}\ntreatment finally(out: String) {{ {clean_up} }}"));
    let script = r#"
        mkfifo unread; exec 3<> unread
        "$0" run p.flow out="$PWD/out" --state state --events unread --finally-timeout 100s &
        until "$0" status state --json 2>&1 | grep '"disk"' > /dev/null; do
            test $SECONDS -lt 100; sleep .1
        done
        "$0" cancel state; wait $! || test $? = 130
        ls out.cleaned0 out.cleaned1
        tail -n 1 state/events.jsonl | grep run_finished"#;
    let output =
        folder.command("bash").args(["-eo", "pipefail", "-c", script]).arg(crate::places::binary()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn unread_events_do_not_hold_back_a_large_clean_up_and_none_is_lost() {
    let (folder, name) = (Folder::new(), "n".repeat(4000));
    let each = "each(n => range(1) | count() on pool(size: 1, slots: 8), width: 8)";
    let clean_up = format!("let {name} = range(3000) | {each}\nexec([\"touch\", out], after: [{name} | count()])");
    let main = r#"treatment main(out: String) { exec(["true"]) }"#;
    folder.write("p.flow", format!("{main}\ntreatment finally(out: String) {{\n{clean_up}\n}}"));
    let script = r#"
        mkfifo unread
        "$0" run p.flow out="$PWD/cleaned" --state state --events unread &
        exec 3< unread
        until test -e cleaned; do
            test $SECONDS -lt 200; sleep .1
        done
        cat <&3 > copy; wait $!
        cmp copy state/events.jsonl"#;
    let output =
        folder.command("bash").args(["-eo", "pipefail", "-c", script]).arg(crate::places::binary()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn the_reader_of_a_once_command_waits_for_it() {
    for (option, what) in [("once", "value"), ("live", "stream")] {
        let body = format!("let deploy = sh(\"echo a\", {option}: true)\nlet check = deploy | sh(\"cat\")");
        let events = Folder::new().start_body(&body, "").succeeds().events;
        let started = events.of("command_started");
        let check = started.iter().find(|event| event["name"] == "check/sh").unwrap();
        assert_eq!(check["waits_for"], serde_json::json!([{ "name": "deploy/sh", "items": [], "what": what }]));
    }
}

#[test]
fn engine_seconds_include_those_of_a_root_that_died() {
    let folder = Folder::new();
    let mut run = folder.start_body(r#"sh("hold go") on engine()"#, "--lease 2s");
    let last = |events: &Events| events.of("engine_time").last().and_then(|event| event["engine_seconds"].as_f64());
    let before = run.wait_for("three seconds of an engine", |events| last(events).filter(|&seconds| seconds >= 3.0));
    let (state, _) = run.crash();
    assert!(folder.status(&state)["engine_seconds"].as_f64().unwrap() >= before);
    folder.release("go");
    let ended = folder.resume(&state, "").succeeds();
    let finish = ended.events.of("run_finished")[0];
    let seconds = finish["engine_seconds"].as_f64().unwrap();
    assert!(seconds > before && finish["added_engine_seconds"] == seconds, "{finish} after {before}");
    assert_eq!(folder.status(&state)["engine_seconds"], seconds);
}

/// The commands and approvals on the critical path that `status` gives.
fn critical_path(folder: &Folder, state: &str) -> Vec<String> {
    let path = &folder.status(state)["critical_path"];
    let seconds = |of: &serde_json::Value| of["seconds"].as_f64().unwrap();
    let stretches = path["stretches"].as_array().unwrap();
    assert!((stretches.iter().map(seconds).sum::<f64>() - seconds(path)).abs() < 1e-3, "{path}");
    let named = stretches.iter().filter(|it| it["what"] == "command" || it["what"] == "approval");
    named.map(|it| it["name"].as_str().unwrap().into()).collect()
}

#[test]
fn the_critical_path_goes_through_files_a_once_command_and_finally() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        let build = sh("echo a > a", keep: ["a"]) on engine()
        let sign = sh("cat a", files: build.files, after: [build.status], once: true)
        let ship = sh("true", after: [sign.status]) on engine()
    }
    treatment finally(status: String) { let tidy = sh("true") }"#;
    let ended = folder.start(program, "").ends("succeeded");
    assert_eq!(critical_path(&folder, &ended.state), ["build/sh", "sign/sh", "ship/sh", "finally/tidy/sh"]);
    let text = folder.ask(&format!("status {}", ended.state));
    assert!(text.contains("Its floor, the longest chain of commands, is") && text.contains("Critical path:"), "{text}");
}

#[test]
fn the_critical_path_of_a_resumed_run_has_the_attempt_that_failed() {
    let folder = Folder::new();
    let body = r#"let test = sh('''test -e "$LC_TEST_FOLDER/mended"''')"#;
    let ended = folder.start_body(body, "").ends("failed");
    assert_eq!(critical_path(&folder, &ended.state), ["test/sh"]);
    folder.write("mended", "");
    folder.resume(&ended.state, "").ends("succeeded");
    assert_eq!(critical_path(&folder, &ended.state), ["test/sh", "test/sh"]);
    assert!(folder.status(&ended.state)["critical_path"]["totals"]["resume"].as_f64().unwrap() > 0.0);
}
