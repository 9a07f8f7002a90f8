//! A run whose state is in a real S3 server gets a second root while the first still lives.

use crate::object_storage::{seaweed, settings};
use crate::relay::relay;
use crate::support::{CLEANING, Process, Service, assert_contains, eventually};
use std::fs::{self, File};
use std::io;
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Arc, RwLock};
use std::thread;

/// So that a root which is unsure of its run soon stops, where it would hold still.
const IMPATIENT: &str = "--deadline=1s";

/// Starts a root whose messages go to `said`.
fn root(place: &Service, words: &[&str]) -> Process {
    Process(place.offshoot(words).stderr(File::create(place.path("said")).unwrap()).spawn().unwrap())
}

fn start_held(place: &Service, state: &str, out: &str, options: &[&str]) -> Process {
    place.write("p.flow", CLEANING);
    place.write("a.hold", "");
    let (gate, out) = (format!("gate={}", place.path("a").display()), format!("out={out}"));
    let first = root(place, &[&["run", "p.flow", &gate, &out, "--state", state], options].concat());
    place.await_starts("a", 1);
    first
}

fn exit_code(root: &mut Process) -> Option<i32> {
    eventually("a root to end", || root.0.try_wait().unwrap()).code()
}

fn signal(pid: u32, name: &str) {
    assert!(Command::new("sh").arg("-c").arg(format!("kill -{name} {pid}")).status().unwrap().success());
}

/// A way to this test's S3 server. It holds everything back while the flag is set.
fn reach_store_through_relay(place: &mut Service) -> Arc<RwLock<bool>> {
    let (name, url) = settings().into_iter().find(|(name, _)| name.contains("ENDPOINT")).unwrap();
    let (listener, is_cut) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(RwLock::new(false)));
    place.environment.push((name, format!("http://{}", listener.local_addr().unwrap())));
    let shared = is_cut.clone();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(url.trim_start_matches("http://")) else { return };
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let (is_cut, mut buffer) = (shared.clone(), [0; 16 << 10]);
                thread::spawn(move || {
                    while let Ok(length @ 1..) = io::Read::read(&mut from, &mut buffer) {
                        eventually("the relay to heal", || (!*is_cut.read().unwrap()).then_some(()));
                        _ = io::Write::write_all(&mut to, &buffer[..length]);
                    }
                    _ = to.shutdown(std::net::Shutdown::Write);
                });
            }
        }
    });
    is_cut
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_replaced_root_leaves_the_clean_up_the_scratch_folder_and_a_local_output_to_its_successor() {
    seaweed::with_bucket(|| {
        let (old, new, state) = (Service::stopped(), Service::stopped(), "s3://test/replaced");
        let scratch = format!("--scratch={}", old.path("scratch").display());
        let mut first = start_held(&old, state, "out", &["--lease", "8s", &scratch]);
        let mut second = root(&new, &["resume", state, &scratch]);
        assert_eq!(exit_code(&mut first), Some(1));
        assert_eq!(old.read("said"), "error: another root has taken over the run, and carries it on\n");
        old.await_starts("a", 2);
        assert_eq!(fs::read_dir(old.path("scratch")).unwrap().count(), 1);
        old.release("a");
        assert_eq!((exit_code(&mut second), &*old.read("a.cleaned")), (Some(0), "succeeded\n"));
        assert_eq!(old.read("out"), "early\nlate\n");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_replaced_root_that_fails_before_it_knows_says_that_it_was_replaced() {
    seaweed::with_bucket(|| {
        let (old, new, state) = (Service::stopped(), Service::stopped(), "s3://test/unaware");
        // With this lease, its command ends long before its next look for a fence.
        let mut first = start_held(&old, state, "s3://test/unaware.out", &["--lease", "1h"]);
        let mut second = root(&new, &["resume", state, "--events=events"]);
        eventually("the take-over", || new.read("events").contains("root_started").then_some(()));
        second.0.kill().unwrap();
        old.write("a.fail", "");
        old.release("a");
        assert_eq!(exit_code(&mut first), Some(1));
        assert_contains(old.read("said"), "error: another root has taken over");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_resume_that_is_refused_leaves_the_live_root_alone() {
    seaweed::with_bucket(|| {
        let (old, new, state) = (Service::stopped(), Service::stopped(), "s3://test/undisturbed");
        let mut first = start_held(&old, state, "s3://test/undisturbed.out", &[]);
        assert_contains(old.command(&["resume", state], 2).1, "still going");
        new.write("file", "");
        new.write("token", "the-token-of-no-orchestrator");
        for wrong in [
            &["--keep-going"][..],
            &["--events", "file/events"],
            &["--scratch", "file/scratch"],
            &["--orchestrator", "nonsense", "--token-file", "token"],
            &["--orchestrator", "tcp://127.0.0.1:1", "--token-file", "missing"],
        ] {
            new.command(&[&["resume", state], wrong].concat(), 2);
        }
        old.release("a");
        assert_eq!((exit_code(&mut first), old.starts("a")), (Some(0), 1), "{}", old.read("said"));
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_root_that_cannot_reach_its_state_stops_but_one_that_was_only_paused_carries_on() {
    seaweed::with_bucket(|| {
        let (mut place, state) = (Service::stopped(), "s3://test/cut-off");
        let is_cut = reach_store_through_relay(&mut place);
        let mut first = start_held(&place, state, "s3://test/cut-off.out", &["--lease", "3s", IMPATIENT]);
        signal(first.0.id(), "STOP");
        thread::sleep(std::time::Duration::from_secs(4));
        signal(first.0.id(), "CONT");
        thread::sleep(std::time::Duration::from_secs(1));
        assert_eq!(first.0.try_wait().unwrap(), None, "{}", place.read("said"));

        *is_cut.write().unwrap() = true;
        await_stop(&place);
        let ticks = place.read("a.ticks");
        signal(first.0.id(), "TERM");
        assert_eq!(exit_code(&mut first), Some(130));
        *is_cut.write().unwrap() = false;
        assert_contains(place.command(&["status", state], 0).0, "interrupted");
        assert_eq!((place.read("a.ticks"), &*place.read("a.cleaned")), (ticks, ""));
        place.release("a");
        place.command(&["resume", state], 0);
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_root_that_cannot_carry_on_after_an_outage_exits_by_itself() {
    seaweed::with_bucket(|| {
        let (mut place, state) = (Service::stopped(), "s3://test/no-way-back");
        let is_cut = reach_store_through_relay(&mut place);
        place.write("p.flow", &CLEANING.replacen("sh(", "stdin() | sh(", 1));
        place.write("a.hold", "");
        let mut root =
            root(&place, &["run", "p.flow", &place.gate("a"), "out=out", "--lease=3s", IMPATIENT, "--state", state]);
        place.await_starts("a", 1);
        *is_cut.write().unwrap() = true;
        assert_eq!(exit_code(&mut root), Some(1));
        assert_contains(place.read("said"), "couldn't be reached for a whole --lease");
        let ticks = place.read("a.ticks");
        *is_cut.write().unwrap() = false;
        assert_contains(place.command(&["status", state], 0).0, "interrupted");
        assert_eq!((place.read("a.ticks"), &*place.read("a.cleaned")), (ticks, ""));
        place.release("a");
        place.command(&["resume", state, "--empty-stdin"], 0);
    });
}

fn await_stillness(place: &Service) {
    eventually("the root to hold still", || place.read("said").contains("so the run holds still").then_some(()));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_run_that_reads_stdin_holds_still_in_an_outage_and_keeps_its_root() {
    seaweed::with_bucket(|| {
        let mut place = Service::stopped();
        let is_cut = reach_store_through_relay(&mut place);
        place.write("p.flow", &CLEANING.replacen("sh(", "stdin() | sh(", 1));
        place.write("a.hold", "");
        let words = ["run", "p.flow", &place.gate("a"), "out=out", "--lease=3s", "--events=events"];
        let mut root = root(&place, &[&words[..], &["--state=s3://test/still"]].concat());
        place.await_starts("a", 1);
        *is_cut.write().unwrap() = true;
        await_stillness(&place);
        eventually("its command to be lost", || place.read("events").contains(r#""lost""#).then_some(()));
        *is_cut.write().unwrap() = false;
        place.release("a");
        assert_eq!(exit_code(&mut root), Some(0), "{}", place.read("said"));
        assert_eq!([place.read("out"), place.read("a.cleaned")], ["early\nlate\n", "succeeded\n"]);
        assert_eq!(place.read("events").matches("root_started").count(), 1);
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_root_that_holds_still_can_be_stopped() {
    seaweed::with_bucket(|| {
        let mut place = Service::stopped();
        let is_cut = reach_store_through_relay(&mut place);
        let mut root = start_held(&place, "s3://test/still-stopped", "out", &["--lease=3s", "--deadline=1h"]);
        *is_cut.write().unwrap() = true;
        await_stillness(&place);
        signal(root.0.id(), "TERM");
        assert_eq!(exit_code(&mut root), Some(130), "{}", place.read("said"));
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_cancel_from_another_folder_reaches_the_root_but_leaves_a_services_run_alone() {
    seaweed::with_bucket(|| {
        let (place, other, state) = (Service::stopped(), Service::stopped(), "s3://test/from-afar");
        let mut root = start_held(&place, state, "out", &[]);
        other.command(&["cancel", state], 0);
        assert_eq!((&*place.read("a.cleaned"), exit_code(&mut root)), ("cancelled\n", Some(130)));
        place.release("a");
        place.command(&["resume", state], 0);
        assert_contains(other.command(&["cancel", state], 0).1, "nothing to cancel");

        let service = Service::new(&["--state=s3://test/served-afar"]);
        let id = service.submit_cleaning("a", &[]);
        assert_contains(other.command(&["cancel", &format!("s3://test/served-afar/{id}")], 1).1, "submit --cancel");
        service.release("a");
        assert_eq!(service.expect(&id, "succeeded")["deaths"], 0);
    });
}

fn await_stop(place: &Service) {
    eventually("the root to stop", || place.read("said").contains("so the run has stopped").then_some(()));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_plain_run_carries_on_with_its_secret_when_its_store_is_back() {
    seaweed::with_bucket(|| {
        let (mut place, state) = (Service::stopped(), "s3://test/back-again");
        let is_cut = reach_store_through_relay(&mut place);
        place.environment.push(("WORD", "open sesame".into()));
        place.write("p.flow", &CLEANING.replace("out: String", "out: String, word: Secret"));
        place.write("a.hold", "");
        let words = ["run", "p.flow", &place.gate("a"), "out=out", "word=env:WORD", "--lease=3s", "--events=events"];
        let mut root = root(&place, &[&words[..], &["--state", state, IMPATIENT]].concat());
        place.await_starts("a", 1);
        *is_cut.write().unwrap() = true;
        await_stop(&place);
        place.release("a");
        *is_cut.write().unwrap() = false;
        assert_eq!(exit_code(&mut root), Some(0), "{}", place.read("said"));
        assert_eq!([place.read("out"), place.read("a.cleaned")], ["early\nlate\n", "succeeded\n"]);
        assert_eq!(place.read("events").matches("run_finished").count(), 1);
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_root_that_resumes_itself_heeds_the_cancel_that_it_had_missed() {
    seaweed::with_bucket(|| {
        let (mut place, other, state) = (Service::stopped(), Service::stopped(), "s3://test/missed-cancel");
        let is_cut = reach_store_through_relay(&mut place);
        let mut root = start_held(&place, state, "out", &["--lease=3s", IMPATIENT]);
        *is_cut.write().unwrap() = true;
        await_stop(&place);
        assert_contains(other.command(&["cancel", state], 1).1, "will be cancelled");
        place.release("a");
        *is_cut.write().unwrap() = false;
        assert_eq!(exit_code(&mut root), Some(130), "{}", place.read("said"));
        assert_eq!(place.read("a.cleaned"), "cancelled\n");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_root_that_could_not_resume_itself_also_ends_as_cancelled_when_it_holds_still() {
    seaweed::with_bucket(|| {
        let mut place = Service::stopped();
        let is_cut = reach_store_through_relay(&mut place);
        place.write("p.flow", &CLEANING.replacen("sh(", "stdin() | sh(", 1));
        place.write("a.hold", "");
        let words = ["run", "p.flow", &place.gate("a"), "out=out", "--lease=3s", "--state=s3://test/still-piped"];
        let mut root = root(&place, &words);
        place.await_starts("a", 1);
        *is_cut.write().unwrap() = true;
        await_stillness(&place);
        signal(root.0.id(), "TERM");
        assert_eq!(exit_code(&mut root), Some(130), "{}", place.read("said"));
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_plain_run_carries_on_printing_to_a_pipe_when_its_store_is_back() {
    const PROGRAM: &str = r#"treatment main(gate: String) {
        range(2) | each(i => sh('''
            while [ $I = 1 ] && [ -e "$GATE.hold" ]; do sleep 0.05; done
            seq 500000
        ''', env: { GATE: gate, I: "{i}" })) | stdout()
    }"#;
    seaweed::with_bucket(|| {
        let mut place = Service::stopped();
        // What is sent meanwhile is lost, and with it the last count.
        let is_cut = Arc::new(RwLock::new(false));
        let (name, url) = settings().into_iter().find(|(name, _)| name.contains("ENDPOINT")).unwrap();
        let shared = is_cut.clone();
        place.environment.push((name, relay(&url, move |_, _| !*shared.read().unwrap())));
        place.write("p.flow", PROGRAM);
        place.write("a.hold", "");
        let mut run =
            place.offshoot(&["run", "p.flow", &place.gate("a"), "--lease=3s", IMPATIENT, "--state=s3://test/piped"]);
        let mut root =
            Process(run.stdout(Stdio::piped()).stderr(File::create(place.path("said")).unwrap()).spawn().unwrap());
        let (mut pipe, mut printed) = (io::BufReader::new(root.0.stdout.take().unwrap()), String::new());
        io::BufRead::read_line(&mut pipe, &mut printed).unwrap();
        *is_cut.write().unwrap() = true;
        // More than a pipe holds is left to print, so the count moves on while the store is away.
        let rest = thread::spawn(move || io::read_to_string(pipe).unwrap());
        await_stop(&place);
        place.release("a");
        *is_cut.write().unwrap() = false;
        assert_eq!(exit_code(&mut root), Some(0), "{}", place.read("said"));
        let numbers = String::from_iter((1..=500_000).map(|number| format!("{number}\n")));
        assert!(printed + &rest.join().unwrap() == numbers.repeat(2), "other bytes were printed");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_plain_run_that_was_resumed_elsewhere_in_an_outage_is_not_taken_back() {
    seaweed::with_bucket(|| {
        let (mut place, other, state) = (Service::stopped(), Service::stopped(), "s3://test/gone-meanwhile");
        let is_cut = reach_store_through_relay(&mut place);
        let mut first = start_held(&place, state, "s3://test/gone-meanwhile.out", &["--lease=3s", IMPATIENT]);
        *is_cut.write().unwrap() = true;
        await_stop(&place);
        let mut second = root(&other, &["resume", state]);
        place.await_starts("a", 2);
        *is_cut.write().unwrap() = false;
        assert_eq!(exit_code(&mut first), Some(1));
        assert_contains(place.read("said"), "another root has taken over");
        // As if that had come just after the first root's last look.
        assert_contains(place.command(&["resume", state, "--returns-after=1"], 1).1, "another root has taken over");
        place.release("a");
        assert_eq!(exit_code(&mut second), Some(0));
        assert_eq!((place.starts("a"), &*place.read("a.cleaned")), (2, "succeeded\n"));
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_plain_run_waits_for_its_store_only_until_its_timeout() {
    seaweed::with_bucket(|| {
        let mut place = Service::stopped();
        let is_cut = reach_store_through_relay(&mut place);
        let mut root = start_held(&place, "s3://test/never-back", "out", &["--lease=3s", "--timeout=30s"]);
        *is_cut.write().unwrap() = true;
        assert_eq!(exit_code(&mut root), Some(5), "{}", place.read("said"));
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_service_resumes_a_run_after_an_outage_of_its_store_unless_somebody_else_has() {
    seaweed::with_bucket(|| {
        let (mut service, other) = (Service::stopped(), Service::stopped());
        let is_cut = reach_store_through_relay(&mut service);
        service.start(&["--state", "s3://test/outage"]);
        let [kept, taken] = ["kept", "taken"].map(|name| {
            let mut submission = service.submission(name);
            submission["options"] = serde_json::json!({ "lease": "3s", "deadline": "1s" });
            service.write(&format!("{name}.hold"), "");
            let id = service.submit(&submission);
            service.await_starts(name, 1);
            id
        });
        *is_cut.write().unwrap() = true;
        service.await_root_end(&kept);
        service.await_root_end(&taken);
        let state = format!("s3://test/outage/{taken}");
        let mut second = root(&other, &["resume", &state, "--orchestrator", "local", "--events", "events"]);
        service.await_starts("taken", 2);
        *is_cut.write().unwrap() = false;
        assert_contains(&service.expect(&taken, "failed")["message"], "took it over");
        service.release("kept");
        service.release("taken");
        service.expect_output(&kept, "kept");
        assert_eq!((exit_code(&mut second), service.starts("taken")), (Some(0), 2), "{}", other.read("said"));
    });
}
