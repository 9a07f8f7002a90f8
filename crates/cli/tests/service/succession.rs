//! Services that share a prefix in a real S3 server stand in for each other.

use crate::object_storage::seaweed;
use crate::support::{Service, assert_contains, eventually};
use std::time::Duration;

/// Other tests share the bucket, and their dead services would be stood in for too.
const STATE: [&str; 2] = ["--state", "s3://test/standbys"];

fn runs_of(service: &Service) -> Vec<serde_json::Value> {
    service.get("/v1/runs")["runs"].as_array().unwrap().clone()
}

/// A held run that writes `s3://test/NAME.out`, and so needs nothing of its service's disk.
fn submit_movable(service: &Service, name: &str) -> String {
    let mut submission = service.submission(name);
    submission["directory"].take();
    submission["parameters"]["out"] = format!("s3://test/{name}.out").into();
    service.write(&format!("{name}.hold"), "");
    let id = service.submit(&submission);
    service.await_starts(name, 1);
    id
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn one_standby_resumes_the_run_of_a_silent_service_which_then_leaves_it_alone() {
    seaweed::with_bucket(|| {
        let mut first = Service::new(&STATE);
        let standbys = [(); 2].map(|()| Service::new(&[STATE, ["--take-over-after", "10s"]].concat()));
        let taken =
            || standbys.iter().flat_map(|it| runs_of(it).into_iter().map(move |run| (it, run))).collect::<Vec<_>>();
        let id = submit_movable(&first, "inherited");
        std::thread::sleep(Duration::from_secs(15));
        assert!(taken().is_empty(), "the service lives: {}", taken()[0].1);

        let root = first.root_pid(&id);
        first.kill();
        offshoot_os::kill_process(root).unwrap();
        first.await_starts("inherited", 2);
        first.start(&STATE);
        assert_contains(&first.expect(&id, "failed")["message"], "another service took it over");

        first.release("inherited");
        let (heir, run) = eventually("the heir", || taken().pop());
        heir.expect(run["id"].as_str().unwrap(), "succeeded");
        assert_eq!(taken().len(), 1);
        heir.write("show.flow", "treatment main() { read(\"s3://test/inherited.out\") | stdout() }");
        assert_eq!(heir.command(&["run", "show.flow"], 0).0, "DONE\n");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_run_that_was_cancelled_or_failed_is_left_alone_though_it_is_still_listed() {
    const STATE: [&str; 2] = ["--state", "s3://test/last-moments"];
    seaweed::with_bucket(|| {
        let mut first = Service::new(&STATE);
        let [living, cancelled, failed] = ["living", "cancelled", "failed"].map(|name| submit_movable(&first, name));
        let rolls = format!("{}/services/{}", STATE[1], first.read(".offshoot/service/identity").trim());
        let (roll, place) = (format!("{rolls}.*"), Service::stopped());
        let copy = |from: &str, to: &str| {
            place.write("copy.flow", "treatment main(from: String, to: String) { read_files(from) | take(1) | each(file => file.data) | write(to) }");
            let (from, to) = (format!("from={from}"), format!("to={to}"));
            place.offshoot(&["run", "copy.flow", &from, &to]).output().unwrap().status.success()
        };
        eventually("all three to be listed", || {
            (copy(&roll, "roll") && [&living, &cancelled, &failed].iter().all(|id| place.read("roll").contains(*id)))
                .then_some(())
        });
        first.order(&cancelled, "cancel", 200);
        first.write("failed.fail", "");
        first.release("failed");
        first.expect(&failed, "failed");
        // The roll of a service that died before it could write the next.
        first.kill();
        assert!(copy("roll", &format!("{rolls}.1000000")));
        // An earlier one, whose request arrived last.
        place.write("stale", r#"{"version":1,"runs":[]}"#);
        assert!(copy("stale", &format!("{rolls}.999999")));

        let standby = Service::new(&[STATE, ["--take-over-after", "10s"]].concat());
        eventually("the roll to be dealt with", || (!copy(&roll, "left")).then_some(()));
        let states = Vec::from_iter(runs_of(&standby).iter().map(|run| run["state"].clone()));
        assert_eq!(states, [format!("{}/{living}", STATE[1])]);
        first.await_starts("living", 2);
        first.release("living");
        standby.expect(runs_of(&standby)[0]["id"].as_str().unwrap(), "succeeded");
        first.await_root_end(&living);
    });
}
