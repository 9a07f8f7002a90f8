//! Hosts that pass layers on to each other.

use crate::fleets::orchestrator;
use crate::registry::{Layer, PASSWORD};
use crate::site::*;
use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::spawn;

/// Each host has room for one engine, and stores of its own.
struct Fleet {
    url: String,
    hosts: Vec<Server>,
    _orchestrator: Server,
    site: Site,
}

impl Fleet {
    fn new(site: Site) -> Self {
        site.push_version("one");
        let (_orchestrator, url) = orchestrator(&site, "--autoscaled");
        Self { url, hosts: Vec::new(), _orchestrator, site }
    }

    fn add_host(&mut self) {
        let home = format!("host{}", self.hosts.len());
        let line = format!("host {} --name {home} --cpus 1 --scratch {home}/scratch", self.url);
        self.hosts.push(self.site.offshoot_with(&format!("HOME=$HERE/{home}"), &line));
    }

    /// Its commands never end.
    fn start(&self, count: usize) -> Server {
        let step = r#"exec(["sh", "-c", "mv /version started; sleep 1000"]) on engine(image: image, cpus: 1)"#;
        let body = format!("range({count}) | each(n => {step}, width: {count}) | stdout()");
        self.site.start(&body, &format!("--orchestrator {}", self.url))
    }

    fn await_commands(&self, count: usize) {
        let started = || self.site.shell("find host*/scratch -name started -exec cat {} + 2>&- || :");
        wait_for(|| (started() == "one".repeat(count)).then_some(()));
    }

    fn downloads(&self) -> usize {
        self.site.registry.downloads(&Layer::busybox())
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn sixteen_hosts_pull_a_layer_about_once() {
    let mut fleet = Fleet::new(Site::new(ROOT));
    (0..16).for_each(|_| fleet.add_host());
    let _run = fleet.start(16);
    fleet.await_commands(16);
    println!("{} downloads", fleet.downloads());
    // One that is silent for a while is passed over.
    assert!(fleet.downloads() <= 8);
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_kept_layer_that_is_damaged_costs_only_a_pull() {
    let mut fleet = Fleet::new(Site::new(ROOT));
    fleet.add_host();
    assert_eq!(fleet.site.output(crate::pulling::VERSION, &format!("--orchestrator {}", fleet.url)), "one");
    let _run = fleet.start(2);
    fleet.await_commands(1);
    fleet.site.shell("for it in host0/scratch/osb1-*/blob-*/content; do printf spoilt 1<> $it; done");
    fleet.add_host();
    fleet.await_commands(2);
    wait_for(|| (fleet.downloads() >= 2).then_some(()));
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_host_with_no_login_gets_no_private_layer_from_another() {
    let mut fleet = Fleet::new(Site::with(ROOT, true));
    let login =
        serde_json::json!({"auths": {&fleet.site.registry.address: {"username": "user", "password": PASSWORD}}});
    fleet
        .site
        .shell(&format!("for it in . host0; do mkdir -p $it/.docker; echo '{login}' > $it/.docker/config.json; done"));
    fleet.add_host();
    let run = fleet.start(2);
    fleet.await_commands(1);
    fleet.add_host();
    assert!(run.ends_with(1).contains("refused access"));
    assert_eq!(fleet.site.shell("find host1 -name busybox -o -name content 2>&- || :"), "");
}

/// Gives the address of a relay, and whether it has stalled. The first answer to pass 1.25 MiB goes no further.
fn stall_once(registry: String) -> (String, Arc<AtomicBool>) {
    let (listener, has_stalled) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicBool>::default());
    let given = (listener.local_addr().unwrap().to_string(), has_stalled.clone());
    spawn(move || {
        for client in listener.incoming().flatten().map(Arc::new) {
            let (server, has_stalled) = (Arc::new(TcpStream::connect(&registry)?), has_stalled.clone());
            let (from, to) = (client.clone(), server.clone());
            spawn(move || io::copy(&mut &*from, &mut &*to));
            spawn(move || {
                let is_long = io::copy(&mut (&*server).take(5 << 18), &mut &*client)? == 5 << 18;
                if is_long && !has_stalled.swap(true, SeqCst) { Ok(0) } else { io::copy(&mut &*server, &mut &*client) }
            });
        }
        io::Result::Ok(())
    });
    given
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_follower_finishes_a_layer_whose_puller_is_killed() {
    let mut fleet = Fleet::new(Site::new(ROOT));
    let has_stalled;
    (fleet.site.registry.address, has_stalled) = stall_once(fleet.site.registry.address.clone());
    fleet.add_host();
    let _run = fleet.start(2);
    wait_for(|| has_stalled.load(SeqCst).then_some(()));
    fleet.add_host();
    let for_engines = |host: usize, script: &str| {
        let engines = format!("$(cat /proc/{}/task/*/children 2>&-)", fleet.hosts[host].id());
        fleet.site.shell(&format!("for it in {engines}; do {script} 2>&- || :; done"))
    };
    let has_part = || for_engines(1, "stat -Lc %s /proc/$it/fd/*").lines().any(|size| size == "1048576");
    wait_for(|| (has_part() || !for_engines(1, "find host1/scratch -name started").is_empty()).then_some(()));
    for_engines(0, "kill -KILL $it");
    fleet.await_commands(2);
    println!("{} ranges", fleet.site.registry.server.log().matches("\" 206 ").count());
}
