//! A queue or a data folder that is older than what its run has done.

use crate::support::{Process, Service, eventually};

/// Gives a stopped service, and a run whose second root is waiting.
fn restored() -> (Service, String) {
    let mut service = Service::new(&[]);
    let id = service.submit_cleaning("a", &[]);
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    service.kill();
    service.start(&["--concurrency=0"]);
    service.order(&id, "resume", 200);
    service.kill();
    service.shell("mkdir backup; cp .offshoot/service/queue.db* backup");
    service.start(&[]);
    service.await_starts("a", 2);
    service.root_pid(&id);
    service.kill();
    service.shell("rm .offshoot/service/queue.db*; cp backup/* .offshoot/service");
    (service, id)
}

#[test]
fn a_cancel_reaches_the_root_of_a_resume_that_the_database_has_as_queued() {
    let (mut service, id) = restored();
    service.start(&["--concurrency=0"]);
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    let cleaned = service.read("a.cleaned");
    service.release("a");
    assert_eq!(cleaned, "cancelled\ncancelled\n");
}

#[test]
fn that_root_is_adopted_when_the_run_gets_a_place() {
    let (mut service, id) = restored();
    service.start(&["--resumes=0"]);
    let is_queued = || service.get(&format!("/v1/runs/{id}"))["status"] == "queued";
    eventually("a place", || (!is_queued()).then_some(()));
    service.release("a");
    service.expect(&id, "succeeded");
    assert_eq!((service.starts("a"), &*service.read("a.cleaned")), (2, "cancelled\nsucceeded\n"));
}

#[test]
fn a_cancel_reaches_the_root_of_a_run_that_the_database_has_as_ended() {
    let mut service = Service::new(&[]);
    let id = service.submit_cleaning("a", &[]);
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    service.kill();
    service.shell("mkdir backup; cp .offshoot/service/queue.db* backup");
    service.start(&[]);
    service.order(&id, "resume", 200);
    service.await_starts("a", 2);
    service.root_pid(&id);
    service.kill();
    service.shell("rm .offshoot/service/queue.db*; cp backup/* .offshoot/service");
    service.start(&[]);
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    let cleaned = service.read("a.cleaned");
    service.release("a");
    assert_eq!(cleaned, "cancelled\ncancelled\n");
}

#[test]
fn a_root_whose_folder_is_replaced_does_nothing_more() {
    let mut service = Service::new(&[]);
    let id = service.submit_cleaning("a", &[]);
    service.kill();
    let lock = std::fs::File::open(service.run_path(&id, "root.lock")).unwrap();
    service.shell("mv .offshoot/service/runs old; until cp -aT old .offshoot/service/runs; do :; done");
    eventually("the root to end", || lock.try_lock().ok());
    service.release("a");
    assert_eq!(service.read("a.out"), "");
}

#[test]
fn a_run_with_local_state_is_resumed_after_it_has_printed_by_hand() {
    let service = Service::new(&[]);
    let program = r#"treatment main(gate: String) {
        let wait = '''until [ -e "$0.$1" ]; do sleep 0.05; done; echo $1'''
        range(3) | each(n => exec(["sh", "-c", wait, gate, "{n}"]).stdout, width: 1) | stdout()
    }"#;
    service.write("p.flow", program);
    service.write("a.0", "");
    let id = service.command(&["submit", "p.flow", &service.gate("a")], 0).0.trim().to_owned();
    let state = service.run_path(&id, "state").display().to_string();
    let await_printed = |bytes| {
        let printed = || offshoot_storage::stdout_offset(state.as_ref()).ok().flatten();
        eventually("the output", || printed().filter(|printed| *printed == bytes))
    };
    await_printed(2);
    service.command(&["submit", "--cancel", &id, "--wait"], 130);
    service.write("a.1", "");
    let mut by_hand = service.offshoot(&["resume", &state, "--orchestrator=local"]);
    let mut root = Process(by_hand.stdout(std::fs::File::create(service.path("printed")).unwrap()).spawn().unwrap());
    await_printed(4);
    service.command(&["cancel", &state], 0);
    root.exit_code();
    service.write("a.2", "");
    service.order(&id, "resume", 200);
    service.expect(&id, "succeeded");
    assert_eq!(service.text(&format!("/v1/runs/{id}/stdout")), "2\n");
}
