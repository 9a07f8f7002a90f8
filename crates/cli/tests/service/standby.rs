//! Orchestrators that share a lease in a real S3 server, through the loss of the one that leads.

use crate::object_storage::seaweed::{self, ports};
use crate::support::{HELD, Process, Service, assert_contains, eventually};
use reqwest::Method;
use std::fs::File;

struct Orchestrator {
    process: Process,
    address: String,
    monitor: Service,
}

impl Orchestrator {
    fn start(place: &Service, lease: &str) -> Self {
        let address = format!("127.0.0.1:{}", ports::reserve());
        let words = ["orchestrator", "--token-file=token", "--listen=127.0.0.1:0", "--capacity=2", lease];
        let (process, url) = Process::announced(place.offshoot(&words).args(["--monitor", &address]));
        let mut monitor = Service::stopped();
        monitor.url = format!("http://{address}");
        Self { process, address: url.strip_prefix("tls://").unwrap().into(), monitor }
    }

    fn answers(&self, path: &str) -> Option<u16> {
        self.monitor.anonymous(Method::GET, path).send().ok().map(|answer| answer.status().as_u16())
    }

    fn await_lead(&self) {
        eventually("it to lead", || (self.answers("/leader") == Some(200)).then_some(()));
    }

    fn signal(&self, name: &str) {
        self.monitor.shell(&format!("kill -{name} {}", self.process.0.id()));
    }
}

fn with_lease(test: impl FnOnce(&Service, &str)) {
    seaweed::with_bucket(|| {
        let place = Service::stopped();
        place.write("token", "0123456789abcdef");
        test(&place, &format!("--leader-lease=s3://test/leader-{}", ports::reserve()));
    });
}

/// A run has one engine when the leader gets the signal, and needs another afterwards.
fn outlive_the_leader(signal: &str, then: impl FnOnce(Orchestrator, Orchestrator)) {
    with_lease(|place, lease| {
        let first = Orchestrator::start(place, lease);
        first.await_lead();
        let second = Orchestrator::start(place, lease);
        let url = format!("tls://{},{}", second.address, first.address);
        let _host = Process(
            place
                .offshoot(&["host", &url, "--scratch=host", "--tags=done"])
                .env("OFFSHOOT_TOKEN", place.read("token"))
                .spawn()
                .unwrap(),
        );
        place.write("held.flow", HELD);
        place.write("a.hold", "");
        let mut run = place.offshoot(&["run", "held.flow", &place.gate("a"), "out=out", "--lease=100s"]);
        run.args(["--orchestrator", &url, "--token-file=token"]).stderr(File::create(place.path("log")).unwrap());
        let mut run = Process(run.spawn().unwrap());
        place.await_starts("a", 1);

        first.signal(signal);
        place.release("a");
        assert_eq!(run.exit_code(), Some(0), "{}", place.read("log"));
        assert_eq!((place.starts("a"), &*place.read("out")), (1, "DONE\n"));
        then(first, second);
    });
}

#[test]
#[ignore = "needs `weed` on PATH"]
fn a_standby_takes_over_from_a_leader_that_is_killed() {
    outlive_the_leader("KILL", |_, _| ());
}

#[test]
#[ignore = "needs `weed` on PATH"]
fn a_standby_takes_over_from_a_leader_that_is_stopped() {
    outlive_the_leader("TERM", |mut first, _| assert_eq!(first.process.exit_code(), Some(0)));
}

#[test]
#[ignore = "needs `weed` on PATH"]
fn a_leader_that_was_paused_stands_by_and_can_lead_again() {
    outlive_the_leader("STOP", |first, second| {
        second.signal("STOP");
        first.signal("CONT");
        eventually("it to stand by", || (first.answers("/leader") == Some(503)).then_some(()));
        eventually("it to be healthy", || (first.answers("/health") == Some(200)).then_some(()));
        first.await_lead();
    });
}

#[test]
#[ignore = "needs `weed` on PATH"]
fn a_standby_that_no_client_would_accept_says_so_before_it_is_needed() {
    with_lease(|place, lease| {
        let leader = Orchestrator::start(place, lease);
        leader.await_lead();
        place.write("other", "fedcba9876543210");
        let words = ["orchestrator", "--token-file=other", "--listen=127.0.0.1:0"];
        for (option, other, why) in [
            (lease, "--warm=0", "has another key or token"),
            (lease, "--backend=local", "can have no standby"),
            ("--leader-lease=folder", "--warm=0", "must be `s3://"),
        ] {
            assert_contains(place.command(&[&words[..], &[option, other]].concat(), 2).1, why);
        }
    });
}
