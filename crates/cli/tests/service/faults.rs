//! The service and the roots are killed.

use crate::support::{Service, assert_contains, eventually};
use offshoot_os::{kill_process, terminate_process};
use std::fs;

#[test]
fn runs_carry_on_while_the_service_is_dead_and_are_found_again() {
    let mut service = Service::new(&["--concurrency", "2"]);
    let [kept, cancelled] = ["a", "b"].map(|name| service.submit_held(name));
    let (queued, root) = (service.submit(&service.submission("c")), service.root_pid(&kept));
    service.kill();
    service.start(&["--concurrency", "2"]);
    assert_eq!(service.get(&format!("/v1/runs/{queued}"))["status"], "queued");
    service.order(&cancelled, "cancel", 200);
    service.expect(&cancelled, "cancelled");
    service.expect_output(&queued, "c");
    service.release("a");
    assert_eq!(service.expect_output(&kept, "a")["deaths"], 0);
    assert_eq!((service.starts("a"), service.root_pid(&kept)), (1, root));
}

#[test]
fn a_run_that_ends_while_the_service_is_dead_is_not_run_again() {
    let mut service = Service::new(&[]);
    let id = service.submit_held("a");
    service.kill();
    service.write("a.fail", "");
    service.release("a");
    service.await_root_end(&id);
    service.start(&[]);
    assert_eq!((service.expect(&id, "failed")["deaths"].as_u64(), service.starts("a")), (Some(0), 1));
}

#[test]
fn a_root_is_resumed_whether_it_is_killed_or_shut_down_and_whoever_started_it() {
    let mut service = Service::new(&[]);
    let id = service.submit_held("a");
    kill_process(service.root_pid(&id)).unwrap();
    service.await_starts("a", 2);
    terminate_process(service.root_pid(&id)).unwrap();
    service.await_starts("a", 3);
    let root = service.root_pid(&id);
    service.kill();
    service.start(&[]);
    kill_process(root).unwrap();
    service.await_starts("a", 4);
    service.release("a");
    assert_eq!(service.expect_output(&id, "a")["deaths"], 3);
}

/// Gives a run that has printed "one ", and will print "two" once "a" is released.
fn submit_half_printed(service: &Service) -> String {
    let program = r#"treatment main(gate: String, out: String) {
        let pause = sh('''echo >> "$GATE.starts"; while [ -e "$GATE.hold" ]; do sleep 0.05; done''',
            env: { GATE: gate }, repeatable: true)
        concat("one " | bytes(), pause, "two" | bytes()) | stdout()
    }"#;
    let mut submission = service.submission("a");
    submission["files"]["held.flow"] = program.into();
    service.write("a.hold", "");
    let id = service.submit(&submission);
    let stdout = service.run_path(&id, "stdout");
    eventually("the first word", || (fs::read(&stdout).ok()? == b"one ").then_some(()));
    service.await_starts("a", 1);
    id
}

#[test]
fn what_a_power_loss_left_at_the_end_of_stdout_is_never_served() {
    let mut service = Service::new(&[]);
    let id = submit_half_printed(&service);
    let root = service.root_pid(&id);
    service.kill();
    kill_process(root).unwrap();
    service.await_root_end(&id);
    fs::write(service.run_path(&id, "stdout"), "one \0\0\0").unwrap();
    service.start(&[]);
    let served = service.text(&format!("/v1/runs/{id}/stdout"));
    assert!("one ".starts_with(&served), "{served:?}");
    service.release("a");
    service.expect(&id, "succeeded");
    assert_eq!(service.text(&format!("/v1/runs/{id}/stdout")), "one two");
}

#[test]
fn what_a_dead_root_half_printed_is_replaced() {
    let service = Service::new(&[]);
    let id = submit_half_printed(&service);
    fs::write(service.run_path(&id, "stdout"), "one t\0\0").unwrap();
    kill_process(service.root_pid(&id)).unwrap();
    service.await_starts("a", 2);
    service.release("a");
    service.expect(&id, "succeeded");
    assert_eq!(service.text(&format!("/v1/runs/{id}/stdout")), "one two");
}

#[test]
fn resumes_are_bounded_and_an_old_ending_is_not_taken_for_a_new_one() {
    let service = Service::new(&["--resumes", "1"]);
    service.write("a.fail", "");
    let id = service.submit(&service.submission("a"));
    service.expect(&id, "failed");
    fs::remove_file(service.path("a.fail")).unwrap();
    service.write("a.hold", "");
    service.order(&id, "resume", 200);
    for starts in [2, 3] {
        service.await_starts("a", starts);
        kill_process(service.root_pid(&id)).unwrap();
    }
    assert_contains(&service.expect(&id, "failed")["message"], "root died again after 1 resumes");
    service.release("a");
    service.order(&id, "resume", 200);
    service.expect_output(&id, "a");
}

/// A power loss can leave any of these, since a run starts before its own files are synced.
#[test]
fn an_accepted_run_survives_the_loss_of_all_that_was_not_synced() {
    let mut service = Service::new(&[]);
    let names = ["whole", "no folder", "empty journal"];
    let ids = names.map(|name| service.submit_held(name));
    let roots = ids.each_ref().map(|id| service.root_pid(id));
    service.kill();
    for (id, root) in ids.iter().zip(roots) {
        kill_process(root).unwrap();
        service.await_root_end(id);
    }
    fs::remove_dir_all(service.run_path(&ids[1], "")).unwrap();
    fs::write(service.run_path(&ids[2], "state/journal"), "").unwrap();
    // This is written only once the journal is synced.
    fs::remove_file(service.run_path(&ids[2], "state/control.root")).unwrap();
    service.start(&[]);
    for (id, name) in ids.iter().zip(names) {
        service.release(name);
        // With no folder, nothing shows that it ever had a root.
        assert_eq!(service.expect_output(id, name)["deaths"], u32::from(name != "no folder"));
    }
}

#[test]
fn a_damaged_record_is_never_taken_for_a_run_that_has_not_begun() {
    let service = Service::new(&["--resumes", "0"]);
    service.write("a.fail", "");
    let id = service.submit(&service.submission("a"));
    service.expect(&id, "failed");
    fs::write(service.run_path(&id, "state/journal"), [b'x'; 100]).unwrap();
    service.order(&id, "resume", 200);
    assert_contains(&service.expect(&id, "invalid")["message"], "holds no run");
    assert_eq!(service.starts("a"), 1);
}

#[test]
fn every_accepted_run_succeeds_once_though_the_service_is_killed_again_and_again() {
    let options = ["--concurrency", "4", "--resumes", "20"];
    let (mut service, mut random) = (Service::new(&options), fastrand::Rng::with_seed(1));
    let mut runs = Vec::new();
    for _ in 0..8 {
        for _ in 0..3 {
            let name = format!("run{}", runs.len());
            runs.push((service.submit(&service.submission(&name)), name));
        }
        std::thread::sleep(std::time::Duration::from_millis(random.u64(..60)));
        service.kill();
        service.start(&options);
    }
    for (id, name) in &runs {
        service.expect_output(id, name);
        assert_eq!(service.text(&format!("/v1/runs/{id}/events")).matches("run_finished").count(), 1);
    }
}

#[test]
fn a_failure_with_a_huge_message_is_an_ending_and_not_a_death() {
    let service = Service::new(&[]);
    let mut submission = service.submission("a");
    submission["files"]["held.flow"] = r#"treatment main(gate: String, out: String) {
        let name = sh('''echo >> "$GATE.starts"; printf %02000000d 0''', env: { GATE: gate }) | text()
        read(name) | write(out)
    }"#
    .into();
    let id = service.submit(&submission);
    let run = service.expect(&id, "failed");
    assert_eq!((run["deaths"].as_u64(), service.starts("a")), (Some(0), 1));
    assert!(run["message"].as_str().unwrap().len() < 20_000);
    assert_eq!(service.text(&format!("/v1/runs/{id}/events")).matches("run_finished").count(), 1);
}

/// Gives a run that waits in `main`, and whose `finally` notes its status in `a.tidied` once `tidy` is released.
fn submit_cleaning(service: &Service) -> String {
    let finally = r#"treatment finally(gate: String, status: String) {
        sh('''
            echo >> "$GATE-tidy.starts"; while [ -e "$GATE-tidy.hold" ]; do sleep 0.05; done
            echo "$STATUS" >> "$GATE.tidied"
        ''', env: { GATE: gate, STATUS: status })
    }"#;
    let mut submission = service.submission("a");
    submission["files"]["held.flow"] = format!("{}{finally}", crate::support::HELD).into();
    submission["options"] = serde_json::json!({ "lease": "2s" });
    service.write("a.hold", "");
    service.write("a-tidy.hold", "");
    let id = service.submit(&submission);
    service.await_starts("a", 1);
    id
}

#[test]
fn a_cancel_that_a_restarted_service_repeats_does_not_stop_finally() {
    let mut service = Service::new(&[]);
    let id = submit_cleaning(&service);
    service.order(&id, "cancel", 200);
    service.await_starts("a-tidy", 1);
    service.kill();
    std::thread::sleep(std::time::Duration::from_millis(1100));
    service.start(&[]);
    std::thread::sleep(std::time::Duration::from_millis(500));
    service.release("a-tidy");
    service.expect(&id, "cancelled");
    assert_eq!(service.read("a.tidied"), "cancelled\n");
}

#[test]
fn a_run_that_is_given_up_after_its_root_was_killed_still_runs_finally() {
    let service = Service::new(&["--resumes", "0"]);
    let id = submit_cleaning(&service);
    service.release("a-tidy");
    kill_process(service.root_pid(&id)).unwrap();
    assert_contains(&service.expect(&id, "failed")["message"], "root died again");
    assert_eq!((&*service.read("a.tidied"), service.starts("a")), ("failed\n", 1));
}
