//! The example's own binary, as the root and as every engine.
#![cfg(target_os = "linux")]

#[path = "../../../crates/cli/tests/places/mod.rs"]
mod places;

use serde_json::Value;
use std::fmt::Write as _;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Several times what lies between two marks.
const READINGS: usize = 4_000_000;
/// As a connection carries one: a record of two numbers.
const READING_BYTES: usize = 27;
const WINDOW: usize = 8;

fn spikes(folder: &Path, parameters: &str) -> Command {
    let mut command = Command::new("timeout");
    command.args(["-s", "KILL", "300"]).arg(places::built().join("spikes")).arg("run").current_dir(folder);
    command.arg(std::path::absolute("spikes.flow").unwrap()).args(parameters.split(' '));
    command
}

fn last_event(folder: &Path, kind: &str) -> Value {
    let text = std::fs::read_to_string(folder.join("events")).unwrap();
    text.lines()
        .rev()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok())
        .find(|it| it["event"] == kind)
        .unwrap()
}

#[test]
fn a_killed_engine_is_replaced_by_one_that_carries_on_from_a_mark() {
    let folder = tempfile::tempdir_in(places::disk()).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    let values: Vec<f64> = (0..READINGS).map(|_| random.u8(..).into()).collect();
    let mut source = String::new();
    values
        .iter()
        .enumerate()
        .for_each(|(time, value)| writeln!(source, r#"{{"time":{time},"value":{value}}}"#).unwrap());
    std::fs::write(folder.path().join("readings"), source).unwrap();
    let mean_before = |time: usize| values[time - WINDOW..time].iter().sum::<f64>() / WINDOW as f64;
    let mut expected = (WINDOW..READINGS).filter(|&time| values[time] > 0.1 * mean_before(time)).peekable();

    let line = format!("source=readings window={WINDOW} factor=0.1 --memory 64MiB --events events --quiet");
    let mut root = spikes(folder.path(), &line).stdout(Stdio::piped()).spawn().unwrap();
    let mut killed = false;
    for line in BufReader::new(root.stdout.take().unwrap()).lines() {
        let (spike, time) = (serde_json::from_str::<Value>(&line.unwrap()).unwrap(), expected.next().unwrap());
        assert!(
            spike["time"] == time && spike["value"] == values[time] && spike["mean"] == mean_before(time),
            "{spike}"
        );
        // The unread output holds the engine back, so it is still at work.
        if time >= READINGS / 3 && !std::mem::replace(&mut killed, true) {
            let pid = last_event(folder.path(), "engine_started")["pid"].as_u64().unwrap();
            offshoot_os::kill_process(pid as u32).unwrap();
        }
    }
    assert!(root.wait().unwrap().success());
    assert_eq!(expected.peek(), None);
    assert_eq!(last_event(folder.path(), "engine_started")["attempt"], 2);
    let redone = last_event(folder.path(), "run_finished")["bytes_redone"].as_u64().unwrap() as usize;
    assert!(redone < READINGS / 3 * READING_BYTES, "it went back to the start: {redone} bytes were redone");
}

#[test]
fn a_wrong_parameter_fails_the_run_in_the_treatments_own_words() {
    let folder = tempfile::tempdir_in(places::disk()).unwrap();
    std::fs::write(folder.path().join("readings"), "").unwrap();
    let output = spikes(folder.path(), "source=readings window=0").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("spikes: the window must be from 1 to 1000, not 0"));
}

fn other_build(folder: &Path) -> PathBuf {
    let other = folder.join("other");
    // Other processes write it, so that no child of this one inherits it while it is open.
    let mut copy = Command::new("sh");
    copy.args(["-c", r#"cp "$0" "$1" && echo >> "$1""#]).arg(places::built().join("spikes")).arg(&other);
    assert!(copy.status().unwrap().success());
    other
}

#[test]
fn only_the_build_that_began_a_run_resumes_it() {
    let folder = tempfile::tempdir_in(places::disk()).unwrap();
    assert_eq!(spikes(folder.path(), "source=readings --state state").output().unwrap().status.code(), Some(1));
    std::fs::write(folder.path().join("readings"), "").unwrap();
    let resume = |build| Command::new(build).args(["resume", "state"]).current_dir(&folder).output().unwrap();
    let refused = resume(other_build(folder.path()));
    let is_named = String::from_utf8_lossy(&refused.stderr).contains("began with treatments of build");
    assert!(refused.status.code() == Some(2) && is_named, "{refused:?}");
    assert!(resume(places::built().join("spikes")).status.success());
}

#[test]
fn an_engine_of_another_build_is_refused() {
    let folder = tempfile::tempdir_in(places::disk()).unwrap();
    std::fs::write(folder.path().join("readings"), "").unwrap();
    let token = ("OFFSHOOT_TOKEN", "the-token-of-a-test-orchestrator");
    let mut orchestrator = Command::new(other_build(folder.path()));
    orchestrator.args("orchestrator --backend local --listen 127.0.0.1:0 --scratch scratch".split(' '));
    let mut orchestrator = orchestrator.current_dir(&folder).envs([token]).stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(orchestrator.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let output =
        spikes(folder.path(), &format!("source=readings --orchestrator {url}")).envs([token]).output().unwrap();
    offshoot_os::terminate_process(orchestrator.id()).unwrap();
    orchestrator.wait().unwrap();
    let is_named = String::from_utf8_lossy(&output.stderr).contains("with treatments of build");
    assert!(!output.status.success() && is_named, "{output:?}");
}

#[test]
fn the_manual_shows_this_code() {
    let (_, code) = include_str!("../src/main.rs").split_once("\n\n").unwrap();
    assert!(include_str!("../../../docs/rust-treatments.md").contains(code));
}
