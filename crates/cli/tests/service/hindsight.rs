//! Runs of which more is known elsewhere than in their service's data folder.

use crate::object_storage::seaweed;
use crate::replicas::with_shared;
use crate::support::{Service, answer, assert_contains, eventually};

/// A file may be renamed while it copies.
const BACK_UP: &str = "until cp -a .offshoot backup; do rm -rf backup; done";
const RESTORE: &str = "rm -r .offshoot; cp -a backup .offshoot; rm -r backup";

fn restart(service: &mut Service, script: &str, options: &[&str]) {
    service.kill();
    service.shell(script);
    service.start(options);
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
        for file in ["stdout", "outputs"] {
            let request = service.request(reqwest::Method::GET, &format!("/v1/runs/{id}/{file}"));
            assert_contains(answer(request, 409), "has expired");
        }
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_keeps_a_moved_run_that_has_written_beside_its_folder_on_another() {
    with_shared(|shared| {
        let mut first = Service::new(&[]);
        first.write("p.flow", r#"treatment main() { bytes("only") | write("../out") }"#);
        let id = first.command(&["submit", "p.flow", "--upload=p.flow"], 0).0.trim().to_owned();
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
