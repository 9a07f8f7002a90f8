//! A command outlives the engines above it: it is frozen, and their successors thaw it.

use crate::support::data::numbered_lines;
use crate::support::*;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

/// With a small `--memory`, most of what it prints first is taped on the disk.
const JOB: &str = "sh('''head -c 6; seq 200000; hold job; cat'''";
const OPTIONS: &str = "--memory 64MiB --lease 16s";

fn below_a_parent(step: &str) -> String {
    format!(r#"{{ "first last" | bytes() | {step} on engine() }} on engine() | append("out")"#)
}

fn assert_job_is_whole(folder: &Folder) {
    assert_same(&folder.read("out"), format!("first {}last", numbered_lines(1..200_001)).as_bytes());
}

fn until_protected(run: &mut Run<'_>, thaws: usize) {
    run.until("it was thawed", |events| self::thaws(events) >= thaws);
    let is_protected = |engine: &serde_json::Value| engine["protected_commands"] == 1;
    run.status_where("it was protected", |status| status["engines"].as_array().unwrap().iter().any(is_protected));
    run.until_held("job", 1);
}

fn thaws(events: &Events) -> usize {
    events.of("command_started").iter().filter(|event| event["thawed"] == true).count()
}

/// Kills the parent twice, and then lets the job finish.
fn outlive_two_parents(folder: &Folder, body: &str) {
    let mut run = folder.start_body(body, OPTIONS);
    for thaws in 0..2 {
        until_protected(&mut run, thaws);
        let parent = run.engine_at(1);
        run.lose(&parent);
    }
    until_protected(&mut run, 2);
    folder.release("job");
    run.succeeds();
    assert_eq!(folder.tally("job"), 1);
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_command_and_its_streams_outlive_two_parents() {
    for options in ["", ", once: true", ", live: true"] {
        let folder = Folder::new();
        outlive_two_parents(&folder, &below_a_parent(&format!("{JOB}{options})")));
        assert_job_is_whole(&folder);
    }
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_worker_outlives_two_parents_in_the_middle_of_an_item() {
    let folder = Folder::new();
    let script = r#"tally worker > /dev/null
        while read -r line; do
            case $line in *'"slow"'*) hold job;; esac
            echo "${line/\"item\"/\"result\"}"
        done"#;
    let body = format!(
        r#"{{ items<String>(["quick", "slow", "last"]) | each(it => "\"{{it}}\"" | bytes()
            | sh('''{script}''', worker: true) on pool(size: 1, slots: 1), width: 1) }} on engine() | append("out")"#
    );
    outlive_two_parents(&folder, &body);
    assert_eq!(folder.text("out").replace('\n', ""), r#""quick""slow""last""#);
    assert_eq!(folder.tally("worker"), 1);
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_drain_of_their_parent_stops_only_the_command_that_opts_out() {
    let folder = Folder::new();
    let body = format!(
        r#"{{
            sh("hold other", freeze: false) on engine() | write("other")
            "first last" | bytes() | {JOB}, after: [sh("hold gate", freeze: false, repeatable: true)]) on engine()
        }} on engine() | append("out")"#
    );
    let mut run = folder.start_body(&body, OPTIONS);
    run.until_held("other", 1);
    folder.release("gate");
    until_protected(&mut run, 0);
    folder.ask(&format!("drain {} {}", run.state.clone(), run.engine_at(1).engine));
    until_protected(&mut run, 1);
    run.until_held("other", 2);
    ["job", "other"].into_iter().for_each(|name| folder.release(name));
    assert_eq!(run.succeeds().events.lost(), [0; 0]);
    assert_eq!(folder.tally("job"), 1);
    assert_job_is_whole(&folder);
}

struct Orchestrator(Child, String);

impl Orchestrator {
    /// `setup` may change the mounts that it and its engines see.
    fn start(folder: &Folder, setup: &str) -> Self {
        let script = format!(r#"{setup}; exec "$0" orchestrator --backend local --listen 127.0.0.1:0 "$@""#);
        let mut command = folder.command("unshare");
        command.args(["--mount", "sh", "-ec", &script, &crate::places::binary()]);
        command.args("--scratch scratch --warm 0 --capacity 2".split(' '));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self(child, format!("--orchestrator {url}"))
    }

    /// Gives the state folder, once the job is frozen.
    fn orphan_job(&self, folder: &Folder, options: &str) -> String {
        let mut run =
            folder.start_body(&below_a_parent(&format!("{JOB}{options})")), &format!("--memory 64MiB {}", self.1));
        until_protected(&mut run, 0);
        let (state, _) = run.crash();
        wait_until("the job was frozen", || is_frozen(folder.text("job.tally").trim()));
        state
    }

    fn assert_is_all_that_is_left(mut self, folder: &Folder) {
        let began = now();
        wait_until("only the orchestrator was left", || folder.processes() == [self.0.id()]);
        assert!(now() < began + 60.0, "it was left to the limit on dormancy");
        wait_until("the engines' folders were gone", || folder.files("scratch").is_empty());
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn is_frozen(pid: &str) -> bool {
    let groups = std::fs::read_to_string(format!("/proc/{pid}/cgroup")).expect("the job is alive");
    let files = [("", "cgroup.events"), ("unified", "cgroup.events"), ("freezer", "freezer.state")];
    groups.lines().filter_map(|line| line.splitn(3, ':').last()).any(|group| {
        let mut texts =
            files.iter().flat_map(|(at, file)| std::fs::read_to_string(format!("/sys/fs/cgroup/{at}{group}/{file}")));
        texts.any(|text| text.contains("frozen 1") || text == "FROZEN\n")
    })
}

fn outlive_the_root(setup: &str, options: &str) {
    let folder = Folder::new();
    let orchestrator = Orchestrator::start(&folder, setup);
    let state = orchestrator.orphan_job(&folder, options);
    folder.release("job");
    let ended = folder.resume(&state, "").exits();
    assert_eq!((&*ended.status, thaws(&ended.events), folder.tally("job")), ("succeeded", 1, 1));
    assert_job_is_whole(&folder);
    orchestrator.assert_is_all_that_is_left(&folder);
}

/// The job logs `1`, a secret that it reads as data, and the numbers from 2 to `last`. Its root is then lost, and the
/// log is cut back to where it stood in the middle of that secret. Gives the lines of the job's log in the end.
fn lose_the_end_of_the_log(last: u32) -> String {
    let folder = Folder::new();
    let orchestrator = Orchestrator::start(&folder, "true");
    let program = r#"treatment main(key: Secret, last: String) {
        sh("true", env: { KEY: key })
        let job = sh('''printf '1\n%s' $(head -c 6 "$FOLDER/key") >&2; hold middle
            { tail -c +7 "$FOLDER/key"; echo; seq 2 $LAST; } >&2; hold written; echo >&2; hold job; echo end >&2''',
            env: { LAST: last }) on engine()
    }"#;
    folder.write("key", "k9Xw2-Lp7Qz-u4Rt");
    let program = program.replace("$FOLDER", folder.root().to_str().unwrap());
    let mut run = folder.start(&program, &format!("key=file:key last={last} {}", orchestrator.1));
    let (line, file) = (format!("logs {} job", run.state), format!("{}/commands.log", run.state));
    run.until("the start was logged", |_| folder.has(&file) && folder.ask(&line).contains("\n1\n"));
    let start = folder.read(&file);
    folder.release("middle");
    run.until("all was logged", |_| folder.ask(&line).contains(&format!("\n{last}\n")));
    // A later piece shows that the engine has had its receipts.
    folder.release("written");
    run.until("all was confirmed", |_| folder.ask(&line).contains(&format!("\n{last}\n\n")));
    until_protected(&mut run, 0);
    let (state, _) = run.crash();
    wait_until("the job was frozen", || is_frozen(folder.text("job.tally").trim()));
    folder.write(&file, start);
    folder.release("job");
    let ended = folder.resume(&state, "").exits();
    assert_eq!((&*ended.status, thaws(&ended.events)), ("succeeded", 1));
    let log = folder.ask(&line);
    orchestrator.assert_is_all_that_is_left(&folder);
    log.lines().filter(|line| !line.is_empty() && !line.starts_with(['=', '*'])).flat_map(|line| [line, "\n"]).collect()
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_thaw_restores_what_the_log_has_lost() {
    assert_eq!(lose_the_end_of_the_log(50), numbered_lines(1..51) + "end\n");
}

#[test]
#[ignore = "needs root and cgroups"]
fn the_log_says_so_if_it_has_lost_more_than_a_thaw_restores() {
    let log = lose_the_end_of_the_log(100_000);
    let rest = log.strip_prefix("1\n[offshoot: lines are missing here, which were lost with an earlier root]\n");
    let rest = rest.and_then(|rest| rest.strip_suffix("end\n")).expect("the gap is marked");
    assert!(!rest.is_empty() && numbered_lines(1..100_001).ends_with(rest));
}

fn give_way_to_another_run(setup: &str) {
    let folder = Folder::new();
    let orchestrator = Orchestrator::start(&folder, setup);
    orchestrator.orphan_job(&folder, "");
    let body = r#"{ sh("echo done") on engine() } on engine() | stdout()"#;
    assert_eq!(folder.start_body(body, &format!("{} --deadline 60s", orchestrator.1)).exits().text(), "done\n");
    orchestrator.assert_is_all_that_is_left(&folder);
}

/// A machine without that freezer tests the unified one again.
const ONLY_VERSION_1: &str = "[ ! -d /sys/fs/cgroup/freezer ] || umount --all --types cgroup2";

#[test]
#[ignore = "needs root and cgroups"]
fn a_resumed_root_thaws_what_the_last_one_left() {
    outlive_the_root("true", "");
}

#[test]
#[ignore = "needs root and cgroups"]
fn so_it_does_a_live_command_which_needs_no_again() {
    outlive_the_root("true", ", live: true");
}

#[test]
#[ignore = "needs root and cgroups"]
fn so_it_does_with_the_freezer_of_cgroup_v1() {
    outlive_the_root(ONLY_VERSION_1, "");
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_frozen_command_is_killed_when_another_run_needs_its_place() {
    give_way_to_another_run("true");
}

#[test]
#[ignore = "needs root and cgroups"]
fn so_it_is_with_the_freezer_of_cgroup_v1() {
    give_way_to_another_run(ONLY_VERSION_1);
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_cancel_kills_a_command_that_waits_to_be_thawed() {
    let folder = Folder::new();
    let gate = r#"sh("[ $(tally gate) = 1 ] || hold stuck; echo first; hold never", repeatable: true, freeze: false)"#;
    let body = format!(r#"{{ {gate} | {JOB}) on engine() }} on engine() | write("out")"#);
    let mut run = folder.start_body(&body, OPTIONS);
    until_protected(&mut run, 0);
    let parent = run.engine_at(1);
    run.lose(&parent);
    run.until_held("stuck", 1);
    assert!(is_frozen(folder.text("job.tally").trim()));
    folder.ask(&format!("cancel {}", run.state));
    assert_eq!(thaws(&run.ends("cancelled").events), 0);
}

/// No `repeatable` command is settled.
#[test]
#[ignore = "needs root and cgroups"]
fn finished_results_outlive_their_parent_where_nothing_can_be_frozen() {
    let folder = Folder::new();
    let orchestrator = Orchestrator::start(&folder, "mount -t tmpfs none /sys/fs/cgroup");
    let script = "tally part$N > /dev/null; sleep 0.3; [ $N != 2 ] || hold last; seq 200000";
    let part = format!(r#"sh("{script}", env: {{ N: "{{n}}" }}, repeatable: true)"#);
    let parts = format!("range(3) | each(n => {part} on pool(size: 1), width: 1)");
    let body = format!(r#"{{ {parts} | sh("cat") }} on engine() | write("out")"#);
    let mut run = folder.start_body(&body, &format!("{OPTIONS} {}", orchestrator.1));
    run.until_held("last", 1);
    // Word of it follows the tokens up the tree.
    run.engine_where("the last part started", |engine| engine.subgraph.contains("[2]"));
    let parent = run.engine_at(1);
    run.lose(&parent);
    run.until_held("last", 2);
    folder.release("last");
    let ended = run.exits();
    assert_eq!((&*ended.status, thaws(&ended.events)), ("succeeded", 2));
    assert_eq!(["part0", "part1", "part2"].map(|name| folder.tally(name)), [1, 1, 2]);
    assert_same(&folder.read("out"), numbered_lines(1..200_001).repeat(3).as_bytes());
    orchestrator.assert_is_all_that_is_left(&folder);
}
