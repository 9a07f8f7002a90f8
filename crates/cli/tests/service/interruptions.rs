//! What befalls a service or its roots is no fault of the runs.

use crate::support::{CLEANING, Process, Service, assert_contains, eventually};
use std::fs;

#[test]
fn a_root_that_is_stopped_by_anything_but_its_service_leaves_finally_to_the_runs_true_end() {
    let service = Service::new(&[]);
    let id = service.submit_cleaning("a", &[]);
    offshoot_os::terminate_process(service.root_pid(&id)).unwrap();
    service.await_starts("a", 2);
    service.offshoot(&["cancel"]).arg(service.run_path(&id, "state")).output().unwrap();
    service.await_starts("a", 3);
    service.release("a");
    service.expect(&id, "succeeded");
    assert_eq!(service.read("a.cleaned"), "succeeded\n");
}

#[test]
fn a_run_whose_resume_is_refused_after_a_death_still_runs_finally() {
    let service = Service::new(&[]);
    service.write("p.flow", &CLEANING.replace("    sh('''\n", "    read(\"in\") | sh('''\n cat\n"));
    service.write("in", "one");
    service.write("a.hold", "");
    let id = service.command(&["submit", "p.flow", &service.gate("a"), "out=out", "--lease=2s"], 0).0;
    service.await_starts("a", 1);
    service.write("in", "another");
    offshoot_os::kill_process(service.root_pid(id.trim())).unwrap();
    assert_contains(&service.expect(id.trim(), "failed")["message"], "has changed");
    assert_eq!(service.read("a.cleaned"), "failed\n");
}

#[test]
fn a_run_whose_replacement_root_is_refused_has_failed_and_is_not_invalid() {
    let service = Service::new(&[]);
    service.write("p.flow", &crate::support::HELD.replace("out: String", "out: String, key: Secret"));
    service.shell("echo secret > key; touch a.hold");
    let id =
        service.command(&["submit", "p.flow", &service.gate("a"), "out=out", "key=file:key", "--directory=."], 0).0;
    service.await_starts("a", 1);
    fs::remove_file(service.path("key")).unwrap();
    offshoot_os::kill_process(service.root_pid(id.trim())).unwrap();
    assert_contains(&service.expect(id.trim(), "failed")["message"], "cannot read `key`");
}

#[test]
fn a_restart_before_a_runs_root_has_started_costs_it_no_resume() {
    let mut service = Service::new(&["--concurrency", "0"]);
    service.write("p.flow", "treatment main() {}");
    let id = service.command(&["submit", "p.flow", "--upload", "p.flow"], 0).0.trim().to_owned();
    service.kill();
    // Unpacking waits here.
    service.shell("part=$(echo .offshoot/service/uploads/*); mv $part part; mkfifo $part");
    service.start(&["--resumes", "0"]);
    eventually("the run to leave the queue", || {
        (service.get(&format!("/v1/runs/{id}"))["status"] == "running").then_some(())
    });
    service.kill();
    service.shell("mv part .offshoot/service/uploads/*");
    service.start(&["--resumes", "0"]);
    assert_eq!(service.expect(&id, "succeeded")["deaths"], 0);
}

#[test]
fn a_database_that_is_older_than_a_runs_folder_does_not_begin_the_run_again() {
    let mut service = Service::new(&["--concurrency", "0"]);
    let id = service.submit(&service.submission("a"));
    service.kill();
    service.shell("mkdir backup; cp .offshoot/service/queue.db* backup");
    for _ in 0..2 {
        service.start(&[]);
        service.expect_output(&id, "a");
        service.kill();
        service.shell("rm .offshoot/service/queue.db*; cp backup/* .offshoot/service");
    }
    assert_eq!(service.starts("a"), 1);
}

#[test]
fn a_journal_that_is_damaged_from_its_first_byte_is_not_taken_for_a_power_loss() {
    let mut service = Service::new(&[]);
    let id = service.submit_held("a");
    let root = service.root_pid(&id);
    service.kill();
    offshoot_os::kill_process(root).unwrap();
    service.await_root_end(&id);
    fs::write(service.run_path(&id, "state/journal"), [0; 100]).unwrap();
    service.release("a");
    service.start(&[]);
    assert_contains(&service.expect(&id, "failed")["message"], "holds no run");
    assert_eq!(service.starts("a"), 1);
}

#[test]
fn a_copied_data_folder_gives_what_is_finished_and_never_writes_in_the_original() {
    let mut first = Service::new(&[]);
    let program = r#"treatment main(gate: String) {
        let first = "first" | bytes() | file("a") | write_files("dist")
        sh('''test -e "$GATE"''', env: { GATE: gate }, after: [first]).stdout | write("second")
    }"#;
    first.write("p.flow", program);
    first.command(&["submit", "p.flow", &first.gate("a"), "--download", "got"], 1);
    let id = first.get("/v1/runs")["runs"][0]["id"].as_str().unwrap().to_owned();
    first.kill();
    first.write("a", "");
    let mut second = Service::stopped();
    second.shell(&format!("cp -a '{}' .", first.path(".offshoot").display()));
    second.start(&[]);
    let (_, said) = second.command(&["submit", "--resume", &id, "--download", "got"], 2);
    assert_contains(said, "data folder is now elsewhere");
    assert_eq!((&*second.read("got/dist/a"), first.run_path(&id, "work/second").exists()), ("first", false));

    first.shell(&format!("rm -r .offshoot; ln -s '{}' .offshoot", second.path(".offshoot").display()));
    second.command(&["submit", "--resume", &id, "--again=write", "--download", "again"], 0);
    assert_eq!(second.shell("find again -type f | sort"), "again/dist/a\nagain/second\n");
}

#[test]
#[cfg(target_os = "linux")]
fn a_service_whose_program_file_is_removed_still_starts_roots() {
    let mut place = Service::stopped();
    // By another process, so that no child of this one holds it open for writing.
    place.shell(&format!("cp '{}' copy", crate::places::binary()));
    let mut command = std::process::Command::new(place.path("copy"));
    let (_service, url) =
        Process::announced(command.args(["serve", "--listen=127.0.0.1:0"]).current_dir(&place.folder));
    place.url = url;
    fs::remove_file(place.path("copy")).unwrap();
    let id = place.submit(&place.submission("a"));
    place.expect_output(&id, "a");
    assert_eq!(place.get(&format!("/v1/runs/{id}/status"))["status"], "succeeded");
}

#[cfg(target_os = "linux")]
mod full_disk {
    use super::*;
    use std::path::Path;

    /// Gives the test a service that is yet to start, and its data folder, which is a disk of 64 MiB.
    fn on_small_disk(test: impl FnOnce(&mut Service, &Path) + Send) {
        use rustix::thread::{UnshareFlags, unshare_unsafe};
        let mut service = Service::stopped();
        let mounted = || {
            // SAFETY: only `FILES` could invalidate the descriptors of other threads.
            unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
            service.shell("mount --make-rprivate /; mkdir -p .offshoot/service; mount -t tmpfs -o size=64m tmpfs .offshoot/service");
            let data = service.path(".offshoot/service");
            test(&mut service, &data);
            service.kill();
        };
        std::thread::scope(|scope| scope.spawn(mounted).join()).unwrap();
    }

    fn fill(data: &Path, spare_bytes: u64) {
        fs::write(data.join("filler"), vec![1; offshoot_os::disk_bytes(data).unwrap() as usize]).unwrap_err();
        let filler = fs::File::options().write(true).open(data.join("filler")).unwrap();
        filler.set_len(filler.metadata().unwrap().len() - spare_bytes).unwrap();
    }

    fn await_waiting(service: &Service, id: &str) {
        eventually("the run to wait for room", || {
            let run = service.get(&format!("/v1/runs/{id}"));
            assert!(run["finished_at"].is_null(), "{run}");
            service.read("service.log").contains("disk is full").then_some(())
        });
    }

    #[test]
    #[ignore = "needs root"]
    fn an_upload_that_does_not_fit_yet_waits() {
        on_small_disk(|service, data| {
            service.start(&["--concurrency", "1", "--resumes", "0"]);
            service.submit_held("a");
            service.write("p.flow", "treatment main() {}");
            service.shell("head -c 12000000 /dev/urandom > big");
            let id = service.command(&["submit", "p.flow", "--upload", "big"], 0).0;
            fill(data, 4 << 20);
            service.release("a");
            await_waiting(service, id.trim());
            fs::remove_file(data.join("filler")).unwrap();
            service.expect(id.trim(), "succeeded");
        });
    }

    #[test]
    #[ignore = "needs root"]
    fn a_run_waits_for_inodes() {
        for left in [10, 14, 18] {
            on_small_disk(|service, data| {
                service.shell("mount -o remount,nr_inodes=300 .offshoot/service");
                service.start(&[]);
                fs::create_dir(data.join("other")).unwrap();
                let other = |number: usize| data.join(format!("other/{number}"));
                // The service's first look for room borrows inodes, which it may give back after these have run out.
                eventually("files to have every inode", || {
                    assert!((0..300).any(|number| fs::write(other(number), "").is_err()));
                    let named = service.shell("find .offshoot/service -ignore_readdir_race ! -name room");
                    (named.lines().count() == 300).then_some(())
                });
                (0..left).for_each(|number| fs::remove_file(other(number)).unwrap());
                service.write("p.flow", r#"treatment main() { sh("seq 1000") | stdout() }"#);
                let id = service.command(&["submit", "p.flow"], 0).0;
                await_waiting(service, id.trim());
                fs::remove_dir_all(data.join("other")).unwrap();
                service.expect(id.trim(), "succeeded");
            });
        }
    }

    const SORT: &str = r#"treatment main(gate: String, lines: Int) {
        sh('''seq 1000000; echo >> "$GATE.starts"; while [ -e "$GATE.hold" ]; do sleep 0.05; done; seq $LINES''', env: { GATE: gate, LINES: "{lines}" })
            | lines() | sort_by(line => line) | unlines() | write("out")
    }
    treatment finally(gate: String, status: String) { sh('''echo $S >> "$GATE.cleaned"''', env: { GATE: gate, S: status }) }"#;

    fn submit_sort(service: &Service, lines: &str) -> String {
        service.write("p.flow", SORT);
        service
            .command(&["submit", "p.flow", &service.gate("a"), lines, "--memory=64MiB", "--lease=2s"], 0)
            .0
            .trim()
            .into()
    }

    #[test]
    #[ignore = "needs root"]
    fn a_run_whose_end_frees_the_room_that_it_lacked_waits_without_its_finally() {
        on_small_disk(|service, data| {
            // The sort takes 53 MiB. If the machine is slow, its input and output are also worth keeping in case of a loss.
            service.shell("mount -o remount,size=160m .offshoot/service");
            service.start(&["--resumes", "0"]);
            service.write("a.hold", "");
            let free_bytes = || offshoot_os::free_disk_bytes(data).unwrap();
            let (before, id) = (free_bytes(), submit_sort(service, "lines=1000000"));
            eventually("the sort to use the disk", || (free_bytes() + (1 << 20) < before).then_some(()));
            fill(data, 0);
            service.release("a");
            await_waiting(service, &id);
            fs::remove_file(data.join("filler")).unwrap();
            service.expect(&id, "succeeded");
            assert_eq!(service.read("a.cleaned"), "succeeded\n");
        });
    }

    #[test]
    #[ignore = "needs root"]
    fn a_run_whose_own_scratch_files_can_never_fit_ends() {
        on_small_disk(|service, _| {
            service.start(&[]);
            service.expect(&submit_sort(service, "lines=100000000"), "over_limit");
            assert_eq!(service.read("a.cleaned"), "over_limit\n");
        });
    }

    #[test]
    #[ignore = "needs root"]
    fn a_run_that_never_fits_beside_other_files_ends_at_its_deadline() {
        on_small_disk(|service, data| {
            service.start(&[]);
            fill(data, offshoot_os::disk_bytes(data).unwrap() * 2 / 5);
            service.write("p.flow", r#"treatment main() { sh("head -c 100M /dev/zero") | write("out") }"#);
            let id = service.command(&["submit", "p.flow", "--upload", "p.flow", "--deadline=2s"], 0).0;
            await_waiting(service, id.trim());
            service.expect(id.trim(), "over_limit");
        });
    }

    #[test]
    #[ignore = "needs root"]
    fn a_run_whose_output_can_never_fit_ends_and_frees_the_disk() {
        for output in [r#"write("out")"#, r#"chunks(1MB) | write_files("out")"#] {
            on_small_disk(|service, data| {
                service.start(&[]);
                service.write("p.flow", &format!(r#"treatment main() {{ sh("head -c 100M /dev/zero") | {output} }}"#));
                let id = service.command(&["submit", "p.flow", "--upload", "p.flow"], 0).0;
                service.expect(id.trim(), "over_limit");
                assert!(offshoot_os::free_disk_bytes(data).unwrap() > 32 << 20);
            });
        }
    }

    #[test]
    #[ignore = "needs root"]
    fn retention_leaves_what_is_mounted_in_a_runs_folder() {
        on_small_disk(|service, _| {
            service.start(&["--keep-for", "1s"]);
            let id = service.submit_held("a");
            let inside = service.run_path(&id, "mounted");
            service.shell(&format!("mkdir mine '{0}'; echo kept > mine/a; mount --bind mine '{0}'", inside.display()));
            service.release("a");
            eventually("retention", || {
                service.text("/metrics").contains("offshoot_runs_expired_total 1").then_some(())
            });
            assert_eq!(service.read("mine/a"), "kept\n");
        });
    }

    #[test]
    #[ignore = "needs root"]
    fn runs_end_and_expire_on_a_full_disk() {
        on_small_disk(|service, data| {
            service.start(&["--keep-runs", "1", "--keep-for", "1h", "--concurrency", "0"]);
            let ids = ["a", "b", "c", "d"].map(|name| service.submit(&service.submission(name)));
            for (index, pair) in ids.chunks(2).enumerate() {
                // The first expiry has emptied the database's log by then.
                if index == 1 {
                    fill(data, 0);
                }
                pair.iter().for_each(|id| _ = service.order(id, "cancel", 200));
                let expired = format!("offshoot_runs_expired_total {}", 1 + 2 * index);
                eventually("retention", || service.text("/metrics").contains(&expired).then_some(()));
            }
        });
    }
}

#[test]
fn a_run_that_is_being_resumed_by_hand_does_not_expire() {
    let mut service = Service::new(&[]);
    service.write("p.flow", CLEANING);
    service.write("a.fail", "");
    let submit = || service.command(&["submit", "p.flow", &service.gate("a"), "out=out"], 0).0.trim().to_owned();
    let [resumed, other] = [(); 2].map(|()| {
        let id = submit();
        service.expect(&id, "failed");
        id
    });
    service.kill();
    service.shell("rm a.fail; touch a.hold");
    let state = service.run_path(&resumed, "state").display().to_string();
    let mut root = service.offshoot(&["resume", &state, "-q", "--orchestrator=local"]).spawn().unwrap();
    service.await_starts("a", 3);
    service.start(&["--keep-for=1ms"]);
    eventually("the other to expire", || (!service.run_path(&other, "").exists()).then_some(()));
    let was_kept = service.run_path(&resumed, "state/journal").exists();
    service.release("a");
    assert!(root.wait().unwrap().success() && was_kept);
    eventually("it to expire too", || (!service.run_path(&resumed, "").exists()).then_some(()));
}

#[test]
fn a_cancel_by_hand_after_a_crash_stands() {
    let mut service = Service::new(&[]);
    let id = service.submit_cleaning("a", &["--lease=2s"]);
    let root = service.root_pid(&id);
    service.kill();
    offshoot_os::kill_process(root).unwrap();
    service.await_root_end(&id);
    service.command(&["cancel", service.run_path(&id, "state").to_str().unwrap()], 0);
    service.release("a");
    service.start(&[]);
    service.expect(&id, "cancelled");
    assert_eq!(service.read("a.cleaned"), "cancelled\n");
}

#[test]
fn a_stdout_that_was_printed_by_hand_is_known_to_be_lacking() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main(gate: String) { sh("cat \"$G\"", env: { G: gate }) | stdout() }"#);
    let words = ["submit", "p.flow", &service.gate("a"), "--key=k", "--wait"];
    let id = service.command(&words[..4], 0).0.trim().to_owned();
    service.expect(&id, "failed");
    service.write("a", "late");
    service.command(&["resume", service.run_path(&id, "state").to_str().unwrap(), "--orchestrator=local"], 0);
    service.order(&id, "resume", 200);
    service.expect(&id, "succeeded");
    assert_contains(service.command(&words, 1).1, "only 0 of the 4 bytes");
}
