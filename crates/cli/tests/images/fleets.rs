//! What each back end of the orchestrator does with an image.

use crate::cluster::Cluster;
use crate::pulling::VERSION;
use crate::site::*;

/// Also gives its URL.
pub fn orchestrator(site: &Site, options: &str) -> (Server, String) {
    let server = site.offshoot(&format!("orchestrator --listen 127.0.0.1:0 {options}"));
    let url = wait_for(|| server.log().lines().find(|line| line.starts_with("tls://")).map(str::to_owned));
    (server, url)
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_host_runs_it_even_when_its_program_has_been_replaced() {
    for site in [ROOT, ORDINARY_USER].map(Site::new) {
        site.push_version("one");
        let (_orchestrator, url) = orchestrator(&site, "");
        let host = site.offshoot(&format!("host {url} --scratch scratch"));
        wait_for(|| host.log().find("joined"));
        assert_eq!(site.output(VERSION, &format!("--orchestrator {url}")), "one");
        site.shell("cp offshoot newer; mv newer offshoot");
        assert_eq!(site.output(VERSION, &format!("--orchestrator {url}")), "one");
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_script_gets_the_name_as_it_was_written() {
    let site = Site::new(ROOT);
    site.shell(r#"printf '#!/bin/sh\n[ -z "$OFFSHOOT_IMAGE" ] || echo "$OFFSHOOT_IMAGE" >> asked\n' > cloud; chmod +x cloud; : > asked"#);
    let (_orchestrator, url) = orchestrator(&site, "--backend command --program ./cloud");
    let _run = site.start(r#"exec(["true"]) on engine(image: "A Machine")"#, &format!("--orchestrator {url}"));
    assert_eq!(wait_for(|| site.text("asked").lines().next().map(str::to_owned)), "A Machine");
}

#[test]
#[ignore = "needs docker-registry, a static busybox, etcd and kube-apiserver"]
fn a_pod_has_the_digest() {
    let (site, runtime) = (Site::new(ROOT), tokio::runtime::Runtime::new().unwrap());
    let (digest, cluster) = (site.push_version("one"), runtime.block_on(Cluster::start()));
    let (api, account) = (&cluster.admin.url, cluster.account().display().to_string());
    let (_orchestrator, url) =
        orchestrator(&site, &format!("--backend kubernetes --image own --kube-url {api} --kube-account {account}"));
    // The engine inherits this test's variables, which stand for its image's.
    let body = r#"sh('''test "$CARGO_PKG_NAME,$OFFSHOOT_ADDED_ENV" = offshoot,''') on engine(image: image)"#;
    let run = site.start(body, &format!("--orchestrator {url}"));
    let pod = wait_for(|| runtime.block_on(cluster.admin.pods()).pop());
    assert_eq!(pod["spec"]["containers"][0]["image"], format!("{}/tools:1@{digest}", site.registry.address));
    runtime.spawn(cluster.kubelet(vec![crate::places::binary(), "engine".into()]));
    run.ends_with(0);
    assert!(!site.path(".cache").exists(), "only the pod's node pulls the image");

    let script = pod["spec"]["initContainers"][0]["command"][2].as_str().unwrap();
    std::fs::write(site.path("init"), script).unwrap();
    let copy = |program| {
        site.shell(&format!("mkdir -p bin pod; cp {program} bin/offshoot; PATH=bin:$PATH sh -ec '. ./init' pod || :"))
    };
    assert!(copy("/bin/bash").contains("needs a static offshoot"));
    assert_eq!(copy("/bin/busybox") + &site.shell("cmp /bin/busybox pod/offshoot"), "");
}

#[test]
#[ignore = "needs root, mkfs.ext4, nft, docker-registry and a static busybox"]
fn a_host_holds_disk_with_a_file_system() {
    crate::own_network::enter();
    let site = Site::new(ROOT);
    site.push_version("one");
    let (_orchestrator, url) = orchestrator(&site, "");
    let host = site.offshoot_with("PATH=/usr/bin:/usr/sbin", &format!("host {url} --scratch scratch --isolate"));
    wait_for(|| host.log().find("joined"));
    let options = format!("--orchestrator {url}");
    let step = |script| format!(r#"exec(["sh", "-c", '''{script}''']).stdout on engine(image: image, disk: 10MiB)"#);
    for blocks in site.output(&step("stat -f -c %b . /"), &options).lines() {
        assert!((1034..1200).contains(&(blocks.parse::<u64>().unwrap() >> 8)), "{blocks}");
    }
    let greedy = format!("({}) | stdout()", step("fallocate -l 2000000000 /large || :"));
    assert!(site.start(&greedy, &options).ends_with(5).contains("`disk` of 10 MiB"));
    let folder = site.path("").display().to_string();
    wait_for(|| (!site.shell("cat /sys/block/loop*/loop/backing_file 2>&- || :").contains(&folder)).then_some(()));
}
