//! A root starts commands as soon as those of earlier roots are known to have stopped.

use crate::support::{Service, eventually};
use offshoot_os::kill_process;
use serde_json::{Value, json};

/// An attempt that meets another fails the run.
const ALONE: &str = r#"treatment main(gate: String) {
    let inner = {
        sh('''
            exec 9>> "$GATE.lock"; flock -n 9
            echo >> "$GATE.starts"
            while [ -e "$GATE.hold" ]; do sleep 0.05; done
        ''', env: { GATE: gate }, freeze: false) on engine()
    } on engine()
    inner | stdout()
}"#;

fn submit_alone(service: &Service, program: &str, lease: &str) -> String {
    service.write("a.hold", "");
    let (files, parameters) = (json!({ "p.flow": program }), json!({ "gate": service.path("a") }));
    let id = service.submit(
        &json!({ "program": "p.flow", "files": files, "parameters": parameters, "options": { "lease": lease } }),
    );
    service.await_starts("a", 1);
    id
}

/// Waits for that many.
fn events(service: &Service, id: &str, name: &str, count: usize) -> Vec<Value> {
    eventually(name, || {
        let text = service.text(&format!("/v1/runs/{id}/events"));
        let events = text.lines().flat_map(serde_json::from_str::<Value>).filter(|it| it["event"] == name);
        Some(Vec::from_iter(events)).filter(|events| events.len() >= count)
    })
}

/// A root that counts a lease from its own start holds its commands for that long, less a moment before its first event.
pub fn expect_one_lease_for(service: &Service, fault: impl FnOnce(&str)) {
    assert!(leases_held(service, &ALONE.replace("} on engine()", "}"), fault) < 0.9, "the silence was paid for twice");
}

/// `fault` must keep the next root away for most of a lease, so that one which counts the silence has little left.
pub fn expect_own_commands_to_be_outwaited(service: &Service, fault: impl FnOnce(&str)) {
    let on_root = ALONE.replace("freeze: false) on engine()", r#"after: [sh("true") on engine()])"#);
    assert!(leases_held(service, &on_root.replace("} on engine()", "}"), fault) > 0.5, "the silence was counted");
}

/// From the second root's start to its first command.
fn leases_held(service: &Service, program: &str, fault: impl FnOnce(&str)) -> f64 {
    const LEASE_SECONDS: f64 = 12.0;
    let id = submit_alone(service, program, &format!("{LEASE_SECONDS}s"));
    events(service, &id, "command_started", 1);
    fault(&id);
    service.await_starts("a", 2);
    service.release("a");
    service.expect(&id, "succeeded");
    let time = |event: &Value| event["time"].as_f64().unwrap();
    let root = time(&events(service, &id, "root_started", 2)[1]);
    let later = || events(service, &id, "command_started", 1).iter().map(time).find(|&at| at > root);
    (eventually("the second root's command", later) - root) / LEASE_SECONDS
}

pub fn expect_second_attempt_after(service: &Service, fault: impl FnOnce(&str)) {
    let id = submit_alone(service, ALONE, "1h");
    fault(&id);
    service.await_starts("a", 2);
    service.release("a");
    service.expect(&id, "succeeded");
}

#[test]
fn a_killed_roots_successor_waits_for_its_engines_and_no_longer() {
    let service = Service::new(&[]);
    expect_second_attempt_after(&service, |id| {
        let engine = events(&service, id, "engine_started", 2)[1]["pid"].as_u64().unwrap() as u32;
        service.freeze(engine);
        kill_process(service.root_pid(id)).unwrap();
        events(&service, id, "engine_started", 4);
        assert_eq!(service.starts("a"), 1);
        service.shell(&format!("kill -CONT {engine}"));
    });
}

#[test]
fn a_protected_command_is_frozen_and_thaws() {
    if !offshoot_os::supervise::may_freeze_commands() {
        return;
    }
    let service = Service::new(&[]);
    let id = submit_alone(&service, &ALONE.replace("freeze: false", "once: true"), "20s");
    let is_protected = |engine: &Value| engine["protected_commands"] == 1;
    let engines = || service.get(&format!("/v1/runs/{id}/status"))["engines"].as_array().cloned();
    eventually("the command to be protected", || engines()?.into_iter().find(is_protected));
    kill_process(service.root_pid(&id)).unwrap();
    events(&service, &id, "root_started", 2);
    service.release("a");
    service.expect(&id, "succeeded");
    assert_eq!(service.starts("a"), 1);
}
