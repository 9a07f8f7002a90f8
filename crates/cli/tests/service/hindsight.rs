//! Runs that have gone on behind their queue's back: elsewhere while they waited, or since its backup.

use crate::approvals::await_waiting;
use crate::object_storage::{seaweed, settings};
use crate::replicas::with_shared;
use crate::support::{Process, Service, answer, assert_contains, eventually};
use object_store::ObjectStoreExt;

const DEPLOY: &str = r#"
    let check = sh('''echo >> "$G.starts"; while [ -e "$G.hold" ]; do sleep 0.05; done''', env: { G: gate }, after: [go])
    sh('''echo >> "$G.deployed"; [ ! -e "$G.fail" ]''', env: { G: gate }, once: true, after: [check])"#;
const AT_ONCE: &str = r#"exec(["true"])"#;
const APPROVAL: &str = r#"approval("go")"#;
/// A file may be renamed while it copies.
const BACK_UP: &str = "until cp -a .offshoot backup; do rm -rf backup; done";
const RESTORE: &str = "rm -r .offshoot; cp -a backup .offshoot; rm -r backup";

fn deploy(service: &Service, go: &str) -> String {
    service.write("p.flow", &format!("treatment main(gate: String) {{ let go = {go} {DEPLOY} }}"));
    service.command(&["submit", "p.flow", &service.gate("a")], 0).0.trim().into()
}

fn bucket() -> object_store::aws::AmazonS3 {
    seaweed::client_for(&settings().iter().find(|(name, _)| *name == "AWS_ENDPOINT_URL").unwrap().1)
}

fn restart(service: &mut Service, script: &str, options: &[&str]) {
    service.kill();
    service.shell(script);
    service.start(options);
}

fn stopped_with_waiting_run(options: &[&str]) -> (Service, String) {
    let mut service = Service::new(options);
    service.write("a.hold", "");
    let id = deploy(&service, APPROVAL);
    await_waiting(&service, &id);
    service.kill();
    (service, id)
}

#[test]
fn a_waiting_run_that_went_on_by_hand_is_not_taken_back() {
    let (mut service, id) = stopped_with_waiting_run(&[]);
    let state = service.run_path(&id, "state").display().to_string();
    service.command(&["submit", "--approve", &state], 0);
    let mut root = Process(service.offshoot(&["resume", &state, "--orchestrator=local"]).spawn().unwrap());
    service.await_starts("a", 1);
    service.command(&["cancel", &state], 0);
    root.exit_code();
    service.release("a");
    service.start(&[]);
    assert_contains(&service.expect(&id, "failed")["message"], "took it over");
    assert_eq!(service.read("a.deployed"), "");
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_waiting_run_that_went_on_at_another_service_is_not_taken_back() {
    const STATE: &str = "--state=s3://test/left-waiting";
    seaweed::with_bucket(|| {
        let ((mut first, id), second) = (stopped_with_waiting_run(&[STATE]), Service::new(&[STATE]));
        let state = format!("s3://test/left-waiting/{id}");
        second.command(&["submit", "--approve", &state], 0);
        let heir = second.command(&["submit", "--resume", &state], 0).0;
        first.await_starts("a", 1);
        second.command(&["submit", "--cancel", heir.trim(), "--wait"], 130);
        first.release("a");
        first.start(&[STATE]);
        assert_contains(&first.expect(&id, "failed")["message"], "took it over");
        assert_eq!(first.read("a.deployed"), "");
    });
}

/// `after_ending` is given the run's id.
fn again_is_not_restored(options: &[&str], mut after_ending: impl FnMut(&str)) {
    let mut service = Service::new(options);
    service.write("a.fail", "");
    let id = deploy(&service, AT_ONCE);
    service.expect(&id, "failed");
    after_ending(&id);
    restart(&mut service, "true", &[options, &["--concurrency=0"]].concat());
    service.command(&["submit", "--resume", &id, "--again", "sh"], 0);
    for script in [BACK_UP, RESTORE] {
        restart(&mut service, script, options);
        let run = service.expect(&id, "failed");
        assert_eq!(service.read("a.deployed"), "\n\n", "{run}");
        after_ending(&id);
    }
}

#[test]
fn a_backup_does_not_bring_back_a_spent_again() {
    again_is_not_restored(&[], |_| {});
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_backup_does_not_bring_back_an_again_that_the_store_knows_to_be_spent() {
    seaweed::with_bucket(|| again_is_not_restored(&["--state=s3://test/spent"], |_| {}));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_late_write_of_the_first_keeper_does_not_bring_back_a_spent_again() {
    let mut first = None;
    let land_late = |id: &str| {
        let key = format!("late-keeper/{id}/keeper").into();
        let now = seaweed::block_on(async { bucket().get(&key).await?.bytes().await }).unwrap();
        seaweed::block_on(bucket().put(&key, first.get_or_insert(now).clone().into())).unwrap();
    };
    seaweed::with_bucket(|| again_is_not_restored(&["--state=s3://test/late-keeper"], land_late));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_cancel_is_taken_without_the_store_but_confirmed_only_with_it() {
    const IDLE: &[&str] = &["--state=s3://test/unnoted", "--concurrency=0"];
    seaweed::with_bucket(|| {
        let mut service = Service::new(IDLE);
        let id = deploy(&service, AT_ONCE);
        service.environment.push(("AWS_SECRET_ACCESS_KEY", "refused".into()));
        restart(&mut service, BACK_UP, IDLE);
        service.order(&id, "cancel", 503);
        assert_eq!(service.get(&format!("/v1/runs/{id}"))["cancelling"], true);
        service.environment.clear();
        restart(&mut service, "true", IDLE);
        service.expect(&id, "cancelled");
        service.order(&id, "cancel", 200);
        restart(&mut service, RESTORE, &IDLE[..1]);
        service.expect(&id, "cancelled");
        assert_eq!(service.read("a.deployed"), "");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_restored_folder_does_not_undo_a_cancel() {
    const STATE: &str = "--state=s3://test/undone";
    seaweed::with_bucket(|| {
        for (before, after) in [(0, 0), (0, 1), (1, 1)] {
            let mut service = Service::new(&[STATE, &format!("--concurrency={before}")]);
            service.write("a.hold", "");
            let id = deploy(&service, AT_ONCE);
            service.await_starts("a", before);
            restart(&mut service, BACK_UP, &[STATE, &format!("--concurrency={after}")]);
            service.await_starts("a", after);
            service.command(&["submit", "--cancel", &id, "--wait"], 130);
            service.release("a");
            restart(&mut service, RESTORE, &[STATE]);
            service.expect(&id, "cancelled");
            assert_eq!(service.read("a.deployed"), "");
            service.command(&["submit", "--resume", &id, "--wait"], 0);
        }
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_run_that_has_expired_since_its_backup_gives_no_empty_output() {
    const STATE: &str = "--state=s3://test/expired-since";
    seaweed::with_bucket(|| {
        let mut service = Service::new(&[STATE]);
        service.write("p.flow", r#"treatment main() { bytes("a") | stdout(); bytes("b") | write("out") }"#);
        let id = service.command(&["submit", "p.flow", "--upload=p.flow"], 0).0.trim().to_owned();
        service.expect(&id, "succeeded");
        restart(&mut service, BACK_UP, &[STATE, "--keep-for=1s", "--keep-unfetched-for=1s"]);
        eventually("the expiry", || service.text("/metrics").contains("expired_total 1").then_some(()));
        restart(&mut service, RESTORE, &[STATE]);
        let expect_refusals = || {
            for file in ["stdout", "outputs"] {
                let request = service.request(reqwest::Method::GET, &format!("/v1/runs/{id}/{file}"));
                assert_contains(answer(request, 409), "has expired");
            }
        };
        expect_refusals();
        // Release 0.3.0 left no such note.
        let note = format!("expired-since/{id}/endings/expired").into();
        seaweed::block_on(bucket().head(&note)).unwrap();
        seaweed::block_on(bucket().delete(&note)).unwrap();
        expect_refusals();
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_keeps_a_moved_run_that_has_written_beside_its_folder_on_another() {
    with_shared(|shared| {
        let mut first = Service::new(&[]);
        let program = r#"treatment main(at: String) {
            let path = sh('''until [ -s "$AT" ]; do sleep 0.05; done; cat "$AT"''', env: { AT: at }) | text()
            bytes("only") | write(path)
        }"#;
        first.write("p.flow", program);
        let at = format!("at={}", first.path("where").display());
        let id = first.command(&["submit", "p.flow", &at, "--upload=p.flow"], 0).0.trim().to_owned();
        first.write("where", &first.run_path(&id, "out").display().to_string());
        first.expect(&id, "succeeded");
        first.kill();
        shared.start(&mut first, &[]);
        first.kill();
        let _second = shared.replica(&["--keep-for=1s"]);
        let fate =
            || Some(shared.database.sql("SELECT outputs FROM offshoot.runs")).filter(|it| !it.contains("unknown"));
        assert_eq!(eventually("its fate", fate).trim(), "unfetched");
    });
}
