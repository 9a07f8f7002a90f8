//! A root that no service started can always be stopped, harms nothing of the user's, and gives advice that works.

use crate::relay::{mentions, relay};
use crate::support::{CLEANING, Process, Service, assert_contains, eventually};
use offshoot_core::Request;
use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

fn start(place: &Service, words: &[&str]) -> Process {
    Process(place.offshoot(words).stderr(Stdio::null()).spawn().unwrap())
}

fn place_with(program: &str) -> Service {
    let place = Service::stopped();
    place.write("p.flow", program);
    place.write("a.hold", "");
    place
}

#[test]
fn a_resume_that_is_still_starting_is_running_and_can_be_cancelled() {
    let program = r#"treatment main(gate: String, key: Secret) {
        sh('''echo >> "$GATE.starts"; exit 1''', env: { GATE: gate, KEY: key })
    }"#;
    let place = place_with(program);
    place.write("key", "secret");
    place.command(&["run", "p.flow", &place.gate("a"), "key=file:key", "--state", "state"], 1);
    place.shell("rm key; mkfifo key");
    let mut root = start(&place, &["resume", "state"]);
    let mut key = File::options().write(true).open(place.path("key")).unwrap();
    assert_contains(place.command(&["status", "state"], 0).0, "running");
    assert!(offshoot_engine::ask_root(&place.path("state"), Request::Cancel).unwrap().is_some());
    key.write_all(b"secret").unwrap();
    drop(key);
    assert_eq!((root.exit_code(), place.starts("a")), (Some(130), 1));
}

#[test]
fn a_cancel_whose_root_is_killed_meanwhile_runs_finally() {
    let place = place_with(
        &CLEANING.replace("    sh('''\n", "    sh('''\n set +e; trap 'echo >> \"$GATE-term.starts\"' TERM\n"),
    );
    let mut root =
        start(&place, &["run", "p.flow", &place.gate("a"), "out=out", "--state=state", "--lease=2s", "--grace=1h"]);
    place.await_starts("a", 1);
    let mut cancel = start(&place, &["cancel", "state"]);
    place.await_starts("a-term", 1);
    root.0.kill().unwrap();
    assert_eq!((cancel.exit_code(), &*place.read("a.cleaned")), (Some(0), "cancelled\n"));
}

#[test]
#[cfg(target_os = "linux")]
fn a_root_hears_a_signal_that_its_parent_had_blocked() {
    let place = place_with(CLEANING);
    let mut command = Command::new("env");
    command.args(["--block-signal=TERM", &crate::places::binary(), "run", "p.flow", &place.gate("a"), "out=out"]);
    let mut root = Process(command.current_dir(&place.folder).spawn().unwrap());
    place.await_starts("a", 1);
    offshoot_os::terminate_process(root.0.id()).unwrap();
    assert_eq!(root.exit_code(), Some(130));
}

#[test]
fn a_standard_error_that_nobody_reads_holds_up_neither_the_timeout_nor_a_signal() {
    let place = place_with(r#"treatment main() { sh("seq 200000 >&2; sleep 1000") }"#);
    let start = |words: &[&str]| Process(place.offshoot(words).stderr(Stdio::piped()).spawn().unwrap());
    let [mut timed, mut signalled] =
        [start(&["run", "p.flow", "--timeout=3s"]), start(&["run", "p.flow", "--state=state"])];
    eventually("a pipe's worth", || {
        place.path("state/commands.log").metadata().ok().filter(|log| log.len() > 16 << 10)
    });
    offshoot_os::terminate_process(signalled.0.id()).unwrap();
    assert_eq!([timed.exit_code(), signalled.exit_code()], [Some(5), Some(130)]);
}

#[test]
fn a_silent_store_holds_up_neither_the_timeout_of_a_resume_nor_a_signal() {
    let (mut place, store) = (Service::stopped(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoint = ("AWS_ENDPOINT_URL", format!("http://{}", store.local_addr().unwrap()));
    place.environment = vec![endpoint, ("AWS_ACCESS_KEY_ID", "key".into()), ("AWS_SECRET_ACCESS_KEY", "secret".into())];
    let mut signalled = start(&place, &["resume", "s3://test/state"]);
    let _request = store.accept().unwrap();
    offshoot_os::terminate_process(signalled.0.id()).unwrap();
    let mut timed = start(&place, &["resume", "s3://test/state", "--timeout=1s"]);
    assert_eq!([timed.exit_code(), signalled.exit_code()], [Some(2), Some(130)]);
}

#[test]
#[ignore = "needs strace"]
fn a_resume_makes_the_removal_of_the_last_ending_durable_before_any_command_starts() {
    let place = place_with(r#"treatment main(gate: String) { exec(["test", "-e", gate]) }"#);
    place.command(&["run", "p.flow", &place.gate("a"), "--state=state"], 1);
    place.write("a", "");
    let calls = place.traced("fsync,unlink,unlinkat,execve", &["resume", "state"]);
    let between =
        calls.lines().skip_while(|line| !line.contains("outcome.json")).take_while(|line| !line.contains("execve"));
    assert!(between.into_iter().any(|line| line.contains("fsync") && line.contains("/state>")), "{calls}");
}

#[test]
fn the_resume_of_a_copy_leaves_the_live_roots_scratch_folder_alone() {
    let place = place_with(
        r#"treatment main(gate: String) {
            sh('''echo early; touch mine; echo >> "$GATE.starts"; while [ -e "$GATE.hold" ]; do sleep 0.05; done; ls mine''',
                env: { GATE: gate }) | write("out")
        }"#,
    );
    let mut root = start(&place, &["run", "p.flow", &place.gate("a"), "--state=state", "--scratch=scratch"]);
    eventually("staged bytes", || place.read("state/events.jsonl").contains("output_progress").then_some(()));
    place.await_starts("a", 1);
    place.shell("cp -a state copy");
    assert_ne!(start(&place, &["resume", "copy"]).exit_code(), Some(0));
    place.release("a");
    assert_eq!((root.exit_code(), &*place.read("out")), (Some(0), "early\nmine\n"));
}

#[test]
fn a_users_own_file_of_events_in_the_state_folder_is_left_as_it_is() {
    let place = place_with("treatment main() {}");
    place.write("events.jsonl", "{\"user\":\"ann\"}\n");
    assert_contains(place.command(&["run", "p.flow", "--state", "."], 2).1, "already holds `events.jsonl`");
    assert_eq!(place.read("events.jsonl"), "{\"user\":\"ann\"}\n");
}

#[test]
fn advice_leaves_out_a_urls_password_and_query() {
    let place = place_with(
        r#"treatment main(url: String, mirror: String, plain: String) { read("p.flow") | gunzip() | write("out") }"#,
    );
    let urls =
        ["url=postgres://ann:hunter2@db/main", "mirror=https://host/file?signature=0123abcd", "plain=https://host/a"];
    let (_, failure) = place.command(&[&["run", "p.flow", "--state=state"], &urls[..]].concat(), 1);
    for said in [failure, place.command(&["status", "state"], 0).0] {
        assert_contains(&said, "plain=https://host/a");
        assert!(!said.contains("hunter2") && !said.contains("0123abcd"), "{said}");
    }
}

#[test]
fn advice_names_every_once_command_that_was_cut_off_and_none_that_finished() {
    let place = place_with(
        r#"treatment main(gate: String) {
            let done = sh("true", once: true)
            range(2) | each(n => { sh('''echo >> "$GATE.starts"; while [ -e "$GATE.hold" ]; do sleep 0.05; done''',
                env: { GATE: gate }, once: true, after: [done]) }, width: 2)
        }"#,
    );
    let mut root = start(&place, &["run", "p.flow", &place.gate("a"), "--state=state", "--grace=1s"]);
    place.await_starts("a", 2);
    place.command(&["cancel", "state"], 0);
    assert_eq!(root.exit_code(), Some(130));
    fs::remove_file(place.path("a.hold")).unwrap();
    let (_, said) = place.command(&["resume", "state"], 1);
    let advice = said.rsplit_once("To carry on: offshoot ").unwrap().1.replace('\'', "");
    assert_eq!(advice.matches("--again").count(), 2, "{said}");
    place.command(&Vec::from_iter(advice.split_whitespace()), 0);
    assert_eq!(place.starts("a"), 4);
}

#[test]
fn a_root_that_dies_as_it_winds_a_run_up_is_replaced() {
    let service = Service::new(&[]);
    let program = r#"treatment main(gate: String) { sh('''echo >> "$G.starts"; sleep 600''', env: { G: gate }) }
        treatment finally(gate: String) {
            sh('''echo >> "$G.starts"; while [ -e "$G.hold" ]; do sleep 0.05; done; echo >> "$G.cleaned"''', env: { G: gate })
        }"#;
    service.write("p.flow", program);
    service.write("a.hold", "");
    let id = service.command(&["submit", "p.flow", &service.gate("a"), "--lease=2s"], 0).0.trim().to_owned();
    service.await_starts("a", 1);
    service.freeze(service.root_pid(&id));
    service.order(&id, "cancel", 200);
    for starts in [2, 3] {
        offshoot_os::kill_process(service.root_pid(&id)).unwrap();
        service.await_starts("a", starts);
    }
    service.release("a");
    assert_eq!(service.expect(&id, "cancelled")["message"], "it was cancelled");
    assert_eq!(service.read("a.cleaned"), "\n");
}

#[test]
fn a_run_whose_own_folder_has_outputs_expires_only_once_they_are_fetched() {
    let service = Service::new(&["--keep-for=1s"]);
    service.write("p.flow", r#"treatment main() { read("in") | write("out") }"#);
    service.write("in", "kept");
    let id = service.command(&["submit", "p.flow", "--upload=in", "--key=k"], 0).0.trim().to_owned();
    let await_metric =
        |line| crate::support::eventually(line, || service.text("/metrics").contains(line).then_some(()));
    await_metric("offshoot_runs_unfetched 1");
    assert_contains(service.text(&format!("/v1/runs/{id}/outputs")), "kept");
    assert_contains(service.text("/metrics"), "offshoot_runs_unfetched 1");
    service.command(&["submit", "p.flow", "--upload=in", "--key=k", "--download=got"], 0);
    await_metric("offshoot_runs_expired_total 1");
    assert!(!service.run_path(&id, "").exists());
}

#[test]
fn a_download_asks_nothing_of_a_run_that_it_has_let_expire() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { read("in") | write("out") }"#);
    service.write("in", "kept");
    let is_fetched = Arc::new(AtomicBool::new(false));
    let (seen, asked_later) = (is_fetched.clone(), Arc::new(AtomicBool::new(false)));
    let noted = asked_later.clone();
    let url = relay(&service.url, move |is_request, piece| {
        if is_request && mentions(piece, " /v1/runs/") {
            noted.fetch_or(seen.fetch_or(mentions(piece, "/fetched "), SeqCst), SeqCst);
        }
        true
    });
    let mut submit = service.offshoot(&["submit", "p.flow", "--upload=in", "--download=got", "--service", &url]);
    assert!(submit.env("OFFSHOOT_SERVICE_TOKEN", service.token()).status().unwrap().success());
    assert_eq!((&*service.read("got/out"), is_fetched.load(SeqCst), asked_later.load(SeqCst)), ("kept", true, false));
}
