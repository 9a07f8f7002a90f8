//! A service whose roots the orchestrator starts on hosts.

use crate::replicas::{Shared, await_take_over, expect_success, submission, with_shared};
use crate::support::{Process, Service, assert_contains, eventually};
use serde_json::json;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

struct Fleet {
    _orchestrator: Process,
    url: String,
    replica: Service,
}

impl Fleet {
    fn start(shared: &Shared, options: &[&str]) -> Self {
        let mut replica = Service::stopped();
        replica.write("token", "0123456789abcdef");
        let words = ["orchestrator", "--token-file=token", "--listen=127.0.0.1:0", "--warm=0"];
        let (_orchestrator, url) = Process::announced(&mut replica.offshoot(&words));
        let usual = ["--orchestrator", &url, "--orchestrator-token-file=token", "--roots-on-hosts"];
        replica.environment.push(("ONLY_AT_THE_SERVICE", "hidden".into()));
        let lent = (!options.contains(&"--isolate")).then_some("--allow-secret=env:ONLY_AT_THE_SERVICE");
        shared.start(&mut replica, &[&usual, lent.as_slice(), options].concat());
        replica.environment.clear();
        Self { _orchestrator, url, replica }
    }

    fn host(&self, name: &str, options: &[&str]) -> Process {
        Process(self.host_command(name, "1").args(options).spawn().unwrap())
    }

    fn host_command(&self, name: &str, roots: &str) -> Command {
        let words = ["host", &self.url, "--name", name, "--scratch", name, "--roots", roots, "--engines=1"];
        let mut command = self.replica.offshoot(&words);
        command.env("OFFSHOOT_TOKEN", "0123456789abcdef");
        command
    }

    fn submit(&self, name: &str, lease: &str) -> String {
        let mut submission = submission(&self.replica, name, false);
        submission["options"] = json!({ "lease": lease });
        self.replica.submit(&submission)
    }

    fn stays(&self, host: &str) -> Vec<PathBuf> {
        self.replica.path(host).join("roots/runs").read_dir().unwrap().map(|stay| stay.unwrap().path()).collect()
    }

    fn kill_root(&self, host: &str, id: &str) {
        let read = |stay: &PathBuf| fs::read_to_string(stay.join("runs").join(id).join("root.pid")).ok()?.parse().ok();
        offshoot_os::kill_process(eventually("its root", || self.stays(host).iter().find_map(read))).unwrap();
    }

    fn await_log(&self, words: &str) {
        eventually(words, || self.replica.read("service.log").contains(words).then_some(()));
    }
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_that_is_killed_on_a_host_costs_no_lease() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let _hosts = ["one", "two"].map(|name| fleet.host(name, &[]));
        crate::quiet::expect_second_attempt_after(&fleet.replica, |id| {
            fleet.kill_root(if fleet.stays("one").is_empty() { "two" } else { "one" }, id);
        });
    });
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_silence_of_a_lost_host_counts_towards_its_engines_lease() {
    lose_host_in(0, |service, fault| crate::quiet::expect_one_lease_for(service, fault));
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_silence_of_a_lost_host_does_not_count_if_its_root_had_commands() {
    lose_host_in(9, |service, fault| crate::quiet::expect_own_commands_to_be_outwaited(service, fault));
}

#[cfg(target_os = "linux")]
fn lose_host_in(silent_seconds: u64, story: impl Fn(&Service, &mut dyn FnMut(&str))) {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let (lost, mut heir) = (fleet.host("one", &[]), None);
        story(&fleet.replica, &mut |id| {
            offshoot_os::kill_process(lost.0.id()).unwrap();
            fleet.kill_root("one", id);
            std::thread::sleep(std::time::Duration::from_secs(silent_seconds));
            heir = Some(fleet.host("two", &[]));
        });
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn roots_keep_to_their_own_places_and_a_run_that_needs_the_services_machine_stays_there() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let (replica, _host) = (&fleet.replica, fleet.host("a", &[]));
        let first = fleet.submit("first", "100s");
        replica.await_starts("first", 1);
        let cancelled = fleet.submit("cancelled", "100s");
        fleet.await_log("has all its --roots");
        replica.order(&cancelled, "cancel", 200);
        replica.expect(&cancelled, "cancelled");

        replica.write("own.flow", "treatment main(key: Secret) { sh('''[ $KEY = hidden ]''', env: { KEY: key }) }");
        replica.command(&["submit", "--wait", "own.flow", "key=env:ONLY_AT_THE_SERVICE", "--upload=own.flow"], 0);
        expect_success(replica, &first, (replica, "first"), 1);
        assert!(!replica.run_path(&first, "").exists() && replica.starts("cancelled") == 0);

        // The host's only place for a root is then taken, and its only engine isn't.
        replica.write("in", "quiet");
        replica.write(
            "p.flow",
            r#"treatment main() { read("in") | exec(["tr", "a-z", "A-Z"]) on engine() | write("out") }"#,
        );
        replica.command(&["submit", "--wait", "p.flow", "--upload=in", "--download=got"], 0);
        assert_eq!(replica.read("got/out"), "QUIET");
        eventually("the folders to go", || fleet.stays("a").is_empty().then_some(()));

        replica.write("kept.flow", r#"treatment main() { sh("mkdir t; echo > t/a", cache_folders: ["t"]) }"#);
        replica.command(&["submit", "--wait", "kept.flow", "--upload=kept.flow"], 0);
        assert!(replica.path("a").join(format!("osb1-{}", offshoot_os::own_user())).is_dir(), "its root's store");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_sees_none_of_the_gpus_that_its_host_hands_out() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let (replica, _host) = (&fleet.replica, fleet.host("a", &["--gpu-devices=0,1"]));
        replica.write("p.flow", r#"treatment main() { sh('''echo "[${CUDA_VISIBLE_DEVICES-all}]"''') | stdout() }"#);
        assert_eq!(replica.command(&["submit", "--wait", "p.flow", "--upload=p.flow"], 0).0, "[]\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_lost_hosts_root_is_replaced_on_another() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let (replica, lost, id) = (&fleet.replica, fleet.host("a", &[]), fleet.submit("run", "10s"));
        replica.await_starts("run", 1);
        drop(lost);
        fleet.kill_root("a", &id);
        let _heir = fleet.host("b", &[]);
        assert_ne!(expect_success(replica, &id, (replica, "run"), 2)["deaths"], 0);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_whose_host_alone_loses_the_store_is_replaced_on_another() {
    with_shared(|shared| {
        let mut fleet = Fleet::start(&shared, &[]);
        let is_out = crate::shared_state::with_outages(&mut fleet.replica, "");
        let _cut_off = fleet.host("a", &[]);
        fleet.replica.environment.clear();
        let (replica, id) = (&fleet.replica, fleet.submit("run", "10s"));
        replica.await_starts("run", 1);
        let _heir = fleet.host("b", &[]);
        is_out.store(true, std::sync::atomic::Ordering::SeqCst);
        fleet.await_log("it can't reach the store");
        expect_success(replica, &id, (replica, "run"), 2);
        is_out.store(false, std::sync::atomic::Ordering::SeqCst);
        eventually("the old root to end", || fleet.stays("a").is_empty().then_some(()));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_outlives_its_agent_and_keeps_its_place_and_a_cancel_reaches_the_next() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let (replica, agent, id) = (&fleet.replica, fleet.host("a", &[]), fleet.submit("first", "100s"));
        replica.await_starts("first", 1);
        drop(agent);
        await_take_over(replica, &id);
        let (_agent, next) = (fleet.host("a", &[]), fleet.submit("next", "100s"));
        fleet.await_log("has all its --roots");
        assert_eq!(replica.starts("next"), 0);
        expect_success(replica, &id, (replica, "first"), 1);
        replica.await_starts("next", 1);
        replica.order(&next, "cancel", 200);
        replica.expect(&next, "cancelled");
        assert_eq!(replica.read("next.cleaned"), "cancelled\n");
        eventually("the folders to go", || fleet.stays("a").is_empty().then_some(()));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_host_that_refuses_a_root_does_not_use_up_its_again() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let (replica, host) = (&fleet.replica, fleet.host("a", &[]));
        let program = r#"treatment main(gate: String) {
            sh('''echo >> "$G.starts"; test -e "$G.mended" ''', env: { G: gate }, once: true)
        }"#;
        let (parameters, options) = (json!({ "gate": replica.path("run") }), json!({ "lease": "100s" }));
        let files = json!({ "p": program });
        let id =
            replica.submit(&json!({ "program": "p", "files": files, "parameters": parameters, "options": options }));
        replica.expect(&id, "failed");
        drop(host);
        replica.write("run.mended", "");
        let _keyless =
            Process(fleet.host_command("keyless", "1").env("AWS_SECRET_ACCESS_KEY", "wrong").spawn().unwrap());
        replica.command(&["submit", "--resume", &id, "--again=sh"], 0);
        fleet.await_log("\"keyless\" can't start the root");
        // Places are drawn at random.
        let _host = Process(fleet.host_command("b", "1000").spawn().unwrap());
        replica.expect(&id, "succeeded");
        assert_eq!(replica.starts("run"), 2);
    });
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs root, `nft`, `weed`, `initdb` and `pg_ctl`"]
fn an_isolated_runs_root_waits_for_a_host_that_isolates() {
    if crate::own_network::has_passed_inside() {
        return;
    }
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &["--isolate"]);
        let (replica, _plain) = (&fleet.replica, fleet.host("plain", &[]));
        let program = r#"treatment main(at: String) { exec(["cat", at]) }"#;
        let parameters = json!({ "at": replica.path("token") });
        let id = replica.submit(&json!({ "program": "p", "files": { "p": program }, "parameters": parameters }));
        fleet.await_log("no host with --isolate has --roots");
        let _isolating = fleet.host("isolating", &["--isolate"]);
        replica.expect(&id, "failed");
        assert_contains(replica.text(&format!("/v1/runs/{id}/stderr")), "No such file");
        assert!(!replica.run_path(&id, "").exists() && !replica.read("service.log").contains("\"plain\""));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_roots_own_commands_see_what_its_host_passes_on() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let _host =
            Process(fleet.host_command("a", "1").arg("--pass-env=REGION").env("REGION", "east").spawn().unwrap());
        fleet.replica.write("p.flow", r#"treatment main() { sh("echo $REGION") | stdout() }"#);
        assert_eq!(fleet.replica.command(&["submit", "--wait", "p.flow", "--upload=p.flow"], 0).0, "east\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_goes_on_a_spot_host_only_if_no_steady_one_takes_it() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let replica = &fleet.replica;
        let keyless =
            Process(fleet.host_command("keyless", "1000").env("AWS_SECRET_ACCESS_KEY", "wrong").spawn().unwrap());
        let first = fleet.submit("first", "100s");
        fleet.await_log("\"keyless\" can't start the root");
        let _spot = Process(fleet.host_command("spot", "1000").arg("--tags=spot").spawn().unwrap());
        expect_success(replica, &first, (replica, "first"), 1);
        drop(keyless);

        let _steady = Process(fleet.host_command("steady", "2").arg("--tags=joined").spawn().unwrap());
        replica.write("p.flow", r#"treatment main() { sh("true") on engine(tags: ["joined"]) }"#);
        replica.command(&["submit", "--wait", "p.flow", "--upload=p.flow"], 0);
        let second = fleet.submit("second", "100s");
        replica.await_starts("second", 1);
        assert!(fleet.stays("steady").iter().any(|stay| stay.join("runs").join(&second).exists()));
        expect_success(replica, &second, (replica, "second"), 1);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_artifact_of_a_hosts_root_is_given() {
    with_shared(|shared| {
        let fleet = Fleet::start(&shared, &[]);
        let _host = fleet.host("one", &[]);
        let id = crate::files::leave_artifact(&fleet.replica);
        assert!(!fleet.replica.run_path(&id, "state/commands.artifacts").exists());
        crate::files::expect_artifact(&fleet.replica, &id);
    });
}
