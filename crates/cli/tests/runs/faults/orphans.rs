//! What is cut off from its parent stops writing within the lease, and is redone only through that parent.

use crate::support::data::numbered_lines;
use crate::support::namespace::isolated;
use crate::support::processes::{Signal, children, is_runnable, signal};
use crate::support::*;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Stdio};

const LEASE_SECONDS: f64 = 2.0;
/// For the kernel to schedule the guard on a loaded machine.
const SLACK_SECONDS: f64 = 0.5;

/// Starts `orphans.flow`, and waits until its command writes.
fn start(folder: &Folder, may_freeze: bool) -> Run<'_> {
    // As a default, because the path has a space.
    let text =
        program("orphans").replace("trace: String, out", &format!("trace: String = {:?}, out", folder.path("trace")));
    let text = text.replace("TRACE: trace }", &format!("TRACE: trace }}, freeze: {may_freeze}"));
    let mut run = folder.start(&text, &format!("out=out --lease {LEASE_SECONDS}s"));
    run.until("the command wrote", |_| folder.has("trace"));
    run
}

/// When the first attempt last wrote, and when the second first did.
fn handover(folder: &Folder) -> (f64, Option<f64>) {
    let trace = folder.text("trace");
    let ticks = &Vec::from_iter(trace.lines().filter_map(|line| line.split_once(' ')));
    // An attempt that is killed while it asks for the time writes none.
    let times =
        |first| ticks.iter().filter(move |tick| (tick.0 == ticks[0].0) == first).flat_map(|tick| tick.1.parse());
    (times(true).next_back().unwrap(), times(false).next())
}

/// `fault` hits level 2, and returns once it is in force. `heal` follows when the work has been started again.
fn check(folder: &Folder, fault: impl FnOnce(&Engine), heal: impl FnOnce(&mut Run<'_>, &Engine)) {
    let mut run = start(folder, false);
    // The victim must have reported its own child.
    let [parent, victim, ..] = [1, 2, 3, 4].map(|depth| run.engine_at(depth));
    fault(&victim);
    let fault_time = now();
    run.until_lost(&victim);
    heal(&mut run, &victim);
    let ended = run.succeeds();
    assert_eq!(folder.text("out"), numbered_lines(1..101));
    let (last_write, next_attempt) = handover(folder);
    assert!(last_write < fault_time + LEASE_SECONDS + SLACK_SECONDS, "it wrote for {} s", last_write - fault_time);
    assert!(next_attempt.is_some());
    let mut started = ended.events.started();
    // Each parent reports over a connection of its own, so the root may hear of a level before the one above it.
    started[4..].sort_by_key(|engine| engine.depth);
    let redone: Vec<_> = started[4..].iter().map(|engine| (engine.depth, engine.parent)).collect();
    assert_eq!(redone, [(2, parent.engine), (3, started[4].engine), (4, started[5].engine)]);
}

#[test]
fn everything_below_a_killed_engine_stops() {
    let folder = Folder::new();
    check(&folder, |victim| folder.kill(victim.pid), |_, _| {});
}

#[test]
fn everything_below_a_frozen_engine_stops_and_its_waking_changes_nothing() {
    let folder = Folder::new();
    let wake = |run: &mut Run<'_>, victim: &Engine| {
        run.until("the second attempt wrote", |_| handover(&folder).1.is_some());
        folder.try_signal(victim.pid, Signal::CONT);
    };
    check(&folder, |victim| folder.signal(victim.pid, Signal::STOP), wake);
}

#[test]
#[ignore = "needs root and nftables"]
fn everything_below_a_silent_partition_stops() {
    isolated(|namespace, folder| {
        let cut_off = |victim: &Engine| {
            namespace.drop_packets("tcp flags syn / syn,ack");
            namespace.silence_connections_of(victim.pid);
        };
        check(folder, cut_off, |_, _| namespace.heal());
    });
}

#[test]
fn a_frozen_engines_own_command_stops() {
    let folder = Folder::new();
    let mut run = start(&folder, true);
    let victim = run.engine_at(4);
    folder.signal(victim.pid, Signal::STOP);
    let fault_time = now();
    run.succeeds();
    assert!(handover(&folder).0 < fault_time + LEASE_SECONDS + SLACK_SECONDS);
    assert_eq!(folder.text("out"), numbered_lines(1..101));
}

#[test]
fn the_whole_tree_stops_with_a_dead_or_frozen_root() {
    // A dormant engine would wait for a root that is only frozen.
    for (signal, may_freeze) in [(Signal::KILL, true), (Signal::STOP, false)] {
        let folder = Folder::new();
        let mut run = start(&folder, may_freeze);
        let root = run.pid();
        run.engine_at(4);
        folder.signal(root, signal);
        let fault_time = now();
        wait_until("only the root was left", || folder.processes().iter().all(|&pid| pid == root));
        assert!(handover(&folder).0 < fault_time + LEASE_SECONDS + SLACK_SECONDS);
        run.crash();
        assert!(!folder.has("out"));
    }
}

fn start_orchestrator(folder: &Folder, options: &str) -> (Child, String) {
    let line = format!("orchestrator --backend local --listen 127.0.0.1:0 --scratch scratch --warm 0 {options}");
    let mut command = folder.command(&crate::places::binary());
    let mut orchestrator = command.args(line.split_whitespace()).stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(orchestrator.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (orchestrator, url)
}

fn endless_tracer(folder: &Folder, out: &str) -> String {
    let script = r#"while :; do echo "$$ $(date +%s.%N)" >> "$TRACE"; sleep 0.1; done"#;
    let step = format!("sh('''{script}''', env: {{ TRACE: {:?} }}, freeze: false)", folder.path("trace"));
    format!("treatment main() {{ {step} on engine() | write({out:?}) }}")
}

/// The delays aim at the worst order: the root looks for a fence, is replaced, and renews the lease just before it looks again.
#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn the_engines_of_a_replaced_root_stop_before_its_successor_starts_commands() {
    crate::seaweed::with_bucket(|| {
        let (old, new) = (Folder::new(), Folder::of_other_machine());
        let (mut orchestrator, url) = start_orchestrator(&old, "--delay 1.6..1.6");
        let text = endless_tracer(&old, "s3://test/outlived.out");
        let mut first = old.start_in("s3://test/outlived", &text, &format!("--lease 8s --orchestrator {url}"));
        first.until("the command wrote", |_| old.has("trace") && old.text("trace").contains('\n'));
        let engine = first.engine_at(1);
        keep_up_for(0.5);
        let mut second = new.resume("s3://test/outlived", "--orchestrator local");
        second.until("the next attempt wrote", |_| handover(&old).1.is_some());
        first.exits().assert_says("another root has taken over");
        wait_until("the first engine has ended", || !old.is_alive(engine.pid));
        orchestrator.kill().and_then(|()| orchestrator.wait()).unwrap();
        new.signal(second.pid(), Signal::INT);
        second.exits();
        let (last_write, next_attempt) = handover(&old);
        let overlap = last_write - next_attempt.unwrap();
        assert!(overlap < SLACK_SECONDS, "both attempts ran for {overlap} s");
    });
}

/// The delay aims at the time before the root next looks for a fence. If it misses that, the engine runs nothing.
#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_engine_that_starts_after_its_root_was_replaced_stops_before_the_next_attempt() {
    crate::seaweed::with_bucket(|| {
        let (old, new) = (Folder::new(), Folder::of_other_machine());
        let (mut orchestrator, url) = start_orchestrator(&old, "--delay 2.2..2.2");
        old.write("trace", "");
        let text = endless_tracer(&old, "s3://test/late.out");
        let mut first = old.start_in("s3://test/late", &text, &format!("--lease 12s --orchestrator {url}"));
        first.until("it asked for an engine", |events| !events.of("engine_requested").is_empty());
        let mut second = new.resume("s3://test/late", "--orchestrator local");
        second.until("its attempt started", |events| !events.of("command_started").is_empty());
        second.until("an attempt wrote", |_| old.text("trace").lines().count() > 1);
        first.exits();
        wait_until("the first engine has ended", || children(orchestrator.id()).is_empty());
        orchestrator.kill().and_then(|()| orchestrator.wait()).unwrap();
        new.signal(second.pid(), Signal::INT);
        second.exits();
        let (last_write, next_attempt) = handover(&old);
        let overlap = next_attempt.map_or(0.0, |next_attempt| last_write - next_attempt);
        assert!(overlap < SLACK_SECONDS, "both attempts ran for {overlap} s");
    });
}

#[test]
fn a_zombie_that_wakes_after_its_parent_died_changes_nothing() {
    let folder = Folder::new();
    let body = r#"{ { {
        sh('''n=$(tally step); yes "$n" | head -c 30000000; hold go''', freeze: false) | write("out")
    } on engine() } on engine() } on engine()"#;
    let (mut orchestrator, url) = start_orchestrator(&folder, "");
    let mut run = folder.start_body(body, &format!("--orchestrator {url}"));
    run.until("the first attempt gave output", |events| events.received("out") > 0);
    let (parent, zombie) = (run.engine_at(2), run.engine_at(3));
    folder.signal(zombie.pid, Signal::STOP);
    run.lose(&parent);
    run.engine(&zombie.subgraph, 2);
    // It would end the zombie, whose lease the second attempt waits out.
    folder.signal(orchestrator.id(), Signal::STOP);
    run.until_held("step", 2);
    let woke = folder.try_signal(zombie.pid, Signal::CONT);
    folder.signal(orchestrator.id(), Signal::CONT);
    folder.release("go");
    let ended = run.exits();
    assert_eq!(ended.status, "succeeded");
    wait_until("only the orchestrator is left", || folder.processes() == [orchestrator.id()]);
    assert_eq!(folder.files(&format!("{}/scratch", ended.state)), [""; 0], "scratch data is left");
    wait_until("the engines' scratch data is gone", || folder.files("scratch").is_empty());
    orchestrator.kill().and_then(|()| orchestrator.wait()).unwrap();
    assert!(woke, "the zombie was ended before it could wake");
    assert_same(&folder.read("out"), "2\n".repeat(15_000_000).as_bytes());
}

/// Streams through 8 levels as fast as it can for ten leases, with a busy command at each level, on eight cores that it
/// shares with eight spinners.
pub(super) fn check_busy_tree(folder: &Folder) {
    let text = r#"
        treatment descend(data: Stream<Byte>, depth: Int) -> Stream<Byte> {
            exec(["sh", "-c", "while :; do :; done"], check: false).status
            if depth == 1 { data } else { data | xor(depth) | descend(depth - 1) on engine() }
        }
        treatment main() { random_bytes(1000TB) | descend(8) on engine() | count() }"#;
    let _crowd = Crowd::new(8, 8);
    let mut run = folder.start(text, &format!("--lease {LEASE_SECONDS}s"));
    run.engine_at(8);
    keep_up_for(10.0 * LEASE_SECONDS);
    assert_eq!(run.events().lost(), [0; 0]);
    run.status_where("bytes had come back", |status| {
        let parts = status["engines"][0]["parts"].as_array().unwrap();
        parts.iter().any(|part| part["name"] == "count" && part["bytes_in"].as_u64().unwrap() > MIB as u64)
    });
    folder.signal(run.pid(), Signal::INT);
    assert_eq!(run.ends("cancelled").events.started().len(), 8);
}

#[test]
#[ignore = "needs cores that no other test fills"]
fn a_busy_tree_8_levels_deep_loses_no_engine() {
    check_busy_tree(&Folder::new());
}

/// For three leases, keeps stopping a process for an eighth of one on average, as a machine does whose processors are taken away.
fn stutter(folder: &Path, pid: u32, lease_seconds: f64) {
    let (mut dice, end) = (fastrand::Rng::with_seed(pid.into()), now() + 3.0 * lease_seconds);
    while now() < end && signal(pid, folder, Signal::STOP) {
        keep_up_for(lease_seconds / 8.0 * (0.5 + dice.f64()));
        signal(pid, folder, Signal::CONT);
        keep_up_for(lease_seconds / 100.0);
        wait_until("it had had a processor", || !is_runnable(pid));
    }
}

#[test]
fn short_stops_of_every_engine_lose_none_of_16_levels() {
    const DEPTH: u32 = 16;
    /// At worst the stops leave a sixteenth of it, which must cover the machine's own stalls.
    const LEASE: f64 = 24.0;
    let folder = Folder::new();
    let text = r#"
        treatment descend(depth: Int) -> Stream<Byte> {
            if depth == 1 { sh("hold go; echo done", freeze: false) } else { descend(depth - 1) on engine() }
        }
        treatment main(depth: Int) { descend(depth) on engine() | write("out") }"#;
    let mut run = folder.start(text, &format!("depth={DEPTH} --lease {LEASE}s"));
    run.until_held("go", 1);
    let (path, pids) = (folder.root(), Vec::from_iter((1..=DEPTH).map(|depth| run.engine_at(depth).pid)));
    std::thread::scope(|scope| pids.into_iter().for_each(|pid| _ = scope.spawn(move || stutter(path, pid, LEASE))));
    folder.release("go");
    run.succeeds().assert_nothing_restarted();
    assert_eq!((folder.tally("go"), &*folder.text("out")), (1, "done\n"));
}
