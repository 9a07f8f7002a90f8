//! A database from a backup in which a run was waiting for a resume that has since begun.

use crate::support::Service;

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
    crate::support::eventually("a place", || (!is_queued()).then_some(()));
    service.release("a");
    service.expect(&id, "succeeded");
    assert_eq!((service.starts("a"), &*service.read("a.cleaned")), (2, "cancelled\nsucceeded\n"));
}
