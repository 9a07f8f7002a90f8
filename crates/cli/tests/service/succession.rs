//! Services that share a prefix in a real S3 server stand in for each other.

use crate::object_storage::seaweed;
use crate::support::{Service, assert_contains, eventually};
use std::time::Duration;

/// Other tests share the bucket, and their dead services would be stood in for too.
const STATE: [&str; 2] = ["--state", "s3://test/standbys"];

fn runs_of(service: &Service) -> Vec<serde_json::Value> {
    service.get("/v1/runs")["runs"].as_array().unwrap().clone()
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn one_standby_resumes_the_run_of_a_silent_service_which_then_leaves_it_alone() {
    seaweed::with_bucket(|| {
        let mut first = Service::new(&STATE);
        let standbys = [(); 2].map(|()| Service::new(&[STATE, ["--take-over-after", "10s"]].concat()));
        let taken =
            || standbys.iter().flat_map(|it| runs_of(it).into_iter().map(move |run| (it, run))).collect::<Vec<_>>();
        let mut submission = first.submission("a");
        submission["directory"].take();
        submission["parameters"]["out"] = "s3://test/inherited.out".into();
        first.write("a.hold", "");
        let id = first.submit(&submission);
        first.await_starts("a", 1);
        std::thread::sleep(Duration::from_secs(15));
        assert!(taken().is_empty(), "the service lives: {}", taken()[0].1);

        let root = first.root_pid(&id);
        first.kill();
        offshoot_os::kill_process(root).unwrap();
        first.await_starts("a", 2);
        first.start(&STATE);
        assert_contains(&first.expect(&id, "failed")["message"], "another service took it over");

        first.release("a");
        let (heir, run) = eventually("the heir", || taken().pop());
        heir.expect(run["id"].as_str().unwrap(), "succeeded");
        assert_eq!(taken().len(), 1);
        heir.write("show.flow", "treatment main() { read(\"s3://test/inherited.out\") | stdout() }");
        assert_eq!(heir.command(&["run", "show.flow"], 0).0, "DONE\n");
    });
}
