//! Engines are scarce, slow, refused or broken.

use crate::support::data::numbered_lines;
use crate::support::processes::Signal;
use crate::support::*;
use std::fs::File;
use std::process::{Child, Stdio};

/// Four parents that each need a child.
const FAMILIES: &str = r#"
    range(4) | each(n => { sh('''sleep 0.2; echo "$N"''', env: { N: n }) on engine() | xor(0) } on engine(), width: 4)
        | stdout()"#;

#[test]
fn parents_do_not_take_the_places_that_their_children_need() {
    for capacity in [4, 2] {
        let ended = Folder::new().start_body(FAMILIES, &format!("--capacity {capacity} --deadline 30s")).succeeds();
        assert_eq!(ended.text(), numbered_lines(0..4));
    }
}

#[test]
fn the_tree_finishes_on_the_least_capacity_that_could_serve_it() {
    let folder = Folder::new();
    let inputs = [0, 1, 2, 3].map(|number| folder.input(&format!("in/{number}.bin"), 20 * MIB));
    folder.run(&program("tree"), "source=in out=out --capacity 4 --deadline 30s");
    for (number, input) in inputs.into_iter().enumerate() {
        assert_same(&folder.read(&format!("out/{number}.bin")), &xor(input, 15));
    }
}

#[test]
fn a_need_that_can_never_be_met_says_why() {
    let folder = Folder::new();
    folder.input("in", 100 * MIB);
    let cramped = folder.start(&program("nested"), "source=in out=out --capacity 3 --deadline 2s").ends("no_engine");
    cramped.assert_says("descend").assert_says("capacity");
    assert!(!folder.has("out"));
    let body = r#"let render = range(1) on engine(tags: ["gpu"])"#;
    Folder::new().start_body(body, "--quota gpu=0 --deadline 2s").ends("no_engine").assert_says("quota");
}

#[test]
fn at_the_deadline_only_what_was_acknowledged_is_reported() {
    let folder = Folder::new();
    let body = r#"
        let saved = "done" | bytes() | write("out/saved")
        let render = random_bytes(saved) on engine(tags: ["gpu"], cpus: 4)
        concat(sh('''echo start'''), render) | write("out/partial")"#;
    let started = now();
    let ended = folder.start_body(body, "--refuse 1 --deadline 3s").ends("no_engine");
    assert!(now() - started >= 3.0);
    assert_eq!(ended.outcome["subgraph"], "render/random_bytes");
    ended.assert_says("gpu").assert_says("cpus: 4");
    for output in folder.status(&ended.state)["outputs"].as_array().unwrap() {
        let path = output["path"].as_str().unwrap();
        assert_eq!(output["acknowledged_bytes"], ended.events.acknowledged(path));
        assert_eq!([output["complete"] == true, folder.has(path)], [path == "out/saved"; 2]);
    }
    assert!(ended.events.is_complete("out/saved") && !ended.events.is_complete("out/partial"));
    folder.resume(&ended.state, "--refuse 0").succeeds();
    assert_eq!(folder.read("out/partial"), [b"start\n", &noise(4, 0)[..]].concat());
}

#[test]
fn waiting_for_capacity_that_the_run_will_free_does_not_count_toward_the_deadline() {
    let body =
        r#"range(3) | each(n => sh('''sleep 2.5; echo "$N"''', env: { N: n }) on engine(), width: 3) | stdout()"#;
    let ended = Folder::new().start_body(body, "--capacity 1 --deadline 2s").succeeds();
    assert_eq!(ended.text(), numbered_lines(0..3));
}

#[test]
fn a_quota_holds_up_only_its_own_kind() {
    let folder = Folder::new();
    let body = r#"
        range(3) | each(n => sh('''hold gpu''') on engine(tags: ["gpu"]), width: 3)
        range(3) | each(n => sh('''hold plain''') on engine(), width: 3)"#;
    let mut run = folder.start_body(body, "--quota gpu=1");
    run.until_held("plain", 3);
    run.until_held("gpu", 1);
    keep_up_for(0.5);
    assert_eq!(folder.tally("gpu"), 1);
    folder.release("gpu");
    folder.release("plain");
    run.succeeds();
    assert_eq!(folder.tally("gpu"), 3);
}

#[test]
fn starts_keep_to_their_rate() {
    let started = now();
    let ended = Folder::new().run(&program("storm"), "out=out count=12 size=1 --starts-per-second 4");
    assert!(ended.events.distinct_engines() == 12 && now() - started >= 2.0);
}

/// `offshoot orchestrator` with local engines, in a folder of its own.
struct Shared {
    folder: Folder,
    process: Child,
    option: String,
}

impl Shared {
    fn start(words: &[&str]) -> Self {
        let folder = Folder::new();
        let mut command = folder.command(&crate::places::binary());
        command.args(["orchestrator", "--backend", "local", "--listen", "127.0.0.1:0", "--scratch", "scratch"]);
        let printed = File::create(folder.path("url")).unwrap();
        let process = command.args(words).stdout(printed).stderr(Stdio::null()).spawn().unwrap();
        wait_until("it printed its URL", || folder.text("url").ends_with('\n'));
        let option = format!("--orchestrator {}", folder.text("url"));
        Self { folder, process, option }
    }

    fn kill(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[test]
fn runs_that_share_an_orchestrator_do_not_deadlock() {
    let mut shared = Shared::start(&["--capacity", "3"]);
    let folders = [(); 4].map(|()| Folder::new());
    for run in folders.each_ref().map(|folder| folder.start_body(FAMILIES, &shared.option)) {
        assert_eq!(run.succeeds().text(), numbered_lines(0..4));
    }
    shared.kill();
    shared.folder.assert_no_process_is_left();
}

#[test]
fn a_cancelled_run_returns_its_places() {
    let (mut shared, folder) = (Shared::start(&["--capacity", "2"]), Folder::new());
    let body = "range(5) | each(n => sh('''hold never''') on engine(), width: 5)";
    let mut run = folder.start_body(body, &shared.option);
    run.until("it held every place", |_| folder.tally("never") == 2);
    folder.signal(run.pid(), Signal::INT);
    run.ends("cancelled");
    let next = folder.start_body(FAMILIES, &format!("{} --deadline 30s", shared.option)).succeeds();
    assert_eq!(next.text(), numbered_lines(0..4));
    shared.kill();
    shared.folder.assert_no_process_is_left();
}

#[test]
fn running_subgraphs_carry_on_without_their_orchestrator() {
    let (mut shared, folder, input) = (Shared::start(&[]), Folder::new(), noise(20 * MIB, 0));
    let mut run = folder.start(&piped_program("nested"), &format!("out=out {}", shared.option));
    run.engine_at(4);
    shared.kill();
    run.feed(&input);
    run.succeeds().assert_nothing_restarted();
    assert_same(&folder.read("out"), &xor(input, NESTED_MASK));
    shared.folder.assert_no_process_is_left();
}

#[test]
fn engines_that_crash_at_start_are_retried_slowly_until_the_deadline() {
    let mut shared = Shared::start(&["--", "sh", "-c", "tally start > /dev/null; exit 1"]);
    let folder = Folder::new();
    folder.start_body("range(1) on engine()", &format!("{} --deadline 4s", shared.option)).ends("no_engine");
    assert!((2..40).contains(&shared.folder.tally("start")), "{} starts", shared.folder.tally("start"));
    shared.kill();
}

#[test]
fn steps_take_turns_on_one_place_however_much_passes_between_them() {
    let body = r#"
        let build = sh('''head -c 30000000 /dev/zero > app''', keep: ["app"]) on engine(cpus: 2)
        sh('''cat app''', files: build.files) on engine() | xor(1) on engine(tags: ["a"]) | write("out")"#;
    let folder = Folder::new();
    folder.start_body(body, "--capacity 1 --lease 2s --deadline 1s").succeeds();
    assert_same(&folder.read("out"), &vec![1; 30_000_000]);
}

#[test]
fn parents_side_by_side_make_room_for_the_first_ones_child() {
    let job =
        |name| format!(r#"{{ exec(["echo", sh('''echo -n {name}''') | text()]).stdout on engine() }} on engine()"#);
    let body = format!("concat({}) | stdout()", ["a", "b", "c"].map(job).join(", "));
    assert_eq!(Folder::new().start_body(&body, "--capacity 2 --deadline 5s").succeeds().text(), "a\nb\nc\n");
}

#[test]
fn a_pause_of_the_root_does_not_count_toward_the_deadline() {
    let folder = Folder::new();
    let mut run = folder.start_body(r#"sh("hold it; echo late") on engine() | stdout()"#, "--delay 1 --deadline 3s");
    run.until("it asked for an engine", |events| !events.of("engine_requested").is_empty());
    folder.signal(run.pid(), Signal::STOP);
    keep_up_for(4.0);
    folder.signal(run.pid(), Signal::CONT);
    folder.release("it");
    assert_eq!(run.succeeds().text(), "late\n");
}

/// A build that ends when it is released, and tests that need its files.
fn build_and_test(expect: &str) -> String {
    format!(
        r#"
        let build = sh('''hold build; echo built > app''', keep: ["app"]{expect}) on engine(cpus: 2)
        range(8) | each(n => sh('''cat app''', files: build.files) on engine(), width: 8) | stdout()"#
    )
}

#[test]
fn no_engine_is_started_for_inputs_that_are_expected_much_later() {
    let folder = Folder::new();
    let mut run = folder.start_body(&build_and_test(", expect: 1h"), "");
    run.until_held("build", 1);
    keep_up_for(1.0);
    assert_eq!(run.events().started().iter().filter(|engine| engine.depth > 0).count(), 1);
    folder.release("build");
    let ended = run.succeeds();
    assert_eq!(ended.text(), "built\n".repeat(8));
    ended.assert_nothing_restarted();
}

#[test]
fn a_run_goes_by_how_long_the_last_one_took() {
    let folder = Folder::new();
    folder.write("p.flow", format!("treatment main() {{{}\n}}", build_and_test("").replace("hold build", "sleep 6")));
    let starts_late = |options: &str| {
        folder.ask(&format!("run p.flow --events events {options}"));
        let times: Vec<f64> = (folder.text("events").lines().filter(|line| line.contains("engine_started")))
            .map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()["time"].as_f64().unwrap())
            .collect();
        times[times.len() - 8] - times[0] > 3.0
    };
    starts_late("--cache kept");
    assert_eq!(folder.files("kept/durations-1").iter().filter(|name| name.ends_with(".json")).count(), 1);
    assert!(starts_late("--cache kept"));
}

#[test]
fn a_step_that_is_held_back_gets_its_engine_if_the_command_before_it_needs_a_reader() {
    let body = r#"
        let build = sh('''head -c 50000000 /dev/zero; echo built > app''', keep: ["app"], expect: 1h) on engine()
        build.stdout | sh('''wc -c; cat app''', files: build.files) on engine() | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "--lease 2s").succeeds().text(), "50000000\nbuilt\n");
}

#[test]
fn a_pool_keeps_to_its_size_when_its_items_differ_in_their_needs() {
    let body = r#"range(40) | each(n => exec(["echo", "{n}"]) on pool(size: 3, cpus: 1 + n % 5), width: 6) | stdout()"#;
    let ended = Folder::new().start_body(body, "").succeeds();
    assert_eq!(ended.text(), numbered_lines(0..40));
    let mut working = std::collections::BTreeSet::new();
    for event in ended.events.all.iter().filter(|event| event["engine"].as_u64().is_some_and(|engine| engine > 0)) {
        match event["event"].as_str().unwrap() {
            "engine_started" => working.insert(event["engine"].as_u64()),
            "engine_finished" => working.remove(&event["engine"].as_u64()),
            _ => continue,
        };
        assert!(working.len() <= 3, "{working:?}");
    }
}

#[test]
fn a_retry_goes_to_another_engine_and_one_that_keeps_failing_is_given_up() {
    let folder = Folder::new();
    // The first guard to come is that of the broken machine.
    let body = format!(
        r#"range(60) | each(n => sh('''
            ln -s "$PPID" "$BROKEN" 2>/dev/null || true
            sleep 0.3
            if [ "$(readlink "$BROKEN")" = "$PPID" ]; then tally failed > /dev/null; exit 1; fi
            echo "$N"''', env: {{ N: n, BROKEN: "{}" }}, retries: 3) on pool(size: 3), width: 3) | stdout()"#,
        folder.path("broken").display()
    );
    assert_eq!(folder.start_body(&body, "").succeeds().text(), numbered_lines(0..60));
    assert!((3..10).contains(&folder.tally("failed")), "{} failures", folder.tally("failed"));
}

#[test]
fn retries_in_a_pool_are_counted_across_its_engines() {
    let folder = Folder::new();
    let body = r#"range(3) | each(n => sh('''[ "$N" != 1 ] || { tally tried; false; }''', env: { N: n }, retries: 4) on pool(size: 3), width: 3)"#;
    folder.start_body(body, "").ends("failed");
    assert_eq!(folder.tally("tried"), 5);
}

#[test]
fn an_item_that_asks_for_fewer_than_no_gpus_fails_by_name() {
    let body = r#"range(1) | each(n => exec(["true"]) on engine(gpus: n - 1)) | stdout()"#;
    Folder::new().start_body(body, "").ends("failed").assert_says("`gpus` must be at least 0");
}
