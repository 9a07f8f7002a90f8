//! From a name to checked layers.

use crate::registry::{ARCHITECTURE, Layer, PASSWORD};
use crate::site::*;
use base64::prelude::{BASE64_STANDARD, Engine};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

pub const VERSION: &str = r#"exec(["cat", "/version"]).stdout on engine(image: image)"#;
const NOTHING: &str = r#"exec(["true"]) on engine(image: image)"#;

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn the_cache_and_reuse_go_by_the_digest() {
    let site = Site::new(ROOT);
    for (number, (cache, options)) in
        [(true, ""), (true, "--single"), (false, ""), (false, "--single")].iter().enumerate()
    {
        let step = format!(
            r#"exec(["cat", "/version", "/proc/sys/kernel/random/uuid"], stdin: "in" | bytes(), cache: {cache}).stdout
            on engine(image: image)"#
        );
        let later = if *cache { options.to_string() } else { format!("{options} --reuse state{number}") };
        site.push_version(&format!("old{number}"));
        let first = site.output(&step, &format!("{options} --state state{number}"));
        assert_eq!(site.output(&step, &later), first, "case {number}");
        site.push_version("new");
        assert!(site.output(&step, &later).starts_with("new"), "case {number}");
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_resumed_run_keeps_its_digest() {
    let site = Site::new(ROOT);
    site.push_version("one");
    let body = format!(
        r#"let first = {VERSION}
        let gate = sh('''cat; touch "$AT/waits"; until [ -e "$AT/open" ]; do sleep 0.05; done''', stdin: first, env: {{ AT: "{}" }})
        let second = exec(["cat", "-", "/version"], stdin: gate.stdout, after: gate.status).stdout on engine(image: image)
        second | write("out")"#,
        site.path("").display()
    );
    let mut run = site.start(&body, "--state state");
    wait_for(|| (site.path("waits").exists() || !run.log().is_empty()).then_some(()));
    assert_eq!(run.log(), "");
    run.kill();
    site.push_version("two");
    site.shell("touch open");
    site.offshoot("resume state").ends_with(0);
    assert_eq!(site.text("out"), "oneone");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn engines_share_one_pull_and_a_digest_then_needs_no_registry() {
    let mut site = Site::new(ORDINARY_USER);
    let digest = site.push_version("one");
    assert_eq!(site.output(&format!("range(6) | each(n => {VERSION}, width: 6)"), ""), "one".repeat(6));
    assert_eq!(site.registry.downloads(&Layer::busybox()), 1);
    site.registry.server.kill();
    assert_eq!(site.output(VERSION, &format!("image={}/tools@{digest}", site.registry.address)), "one");
    // This waits out the registry. The tag's earlier meaning must not stand in for it.
    site.assert_fails(NOTHING, "", "Connection refused");
}

/// `answer` is given a request's head.
fn serve(listener: TcpListener, answer: impl Fn(String) -> Vec<u8>) {
    for mut socket in listener.incoming().flatten() {
        let lines = BufReader::new(&socket).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let reply = answer(String::from_iter(lines.map(|line| line + "\r\n")));
        _ = socket.write_all(&reply);
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_layer_comes_through_any_number_of_broken_connections() {
    let site = Site::new(ROOT);
    site.push_version("one");
    let (relay, registry) = (TcpListener::bind("127.0.0.1:0").unwrap(), site.registry.address.clone());
    let image = format!("image={}/tools:1", relay.local_addr().unwrap());
    let cut_short = move |head: String| {
        let (mut socket, mut reply) = (TcpStream::connect(&registry).unwrap(), Vec::new());
        write!(socket, "{}\r\n", head.replace("HTTP/1.1", "HTTP/1.0")).unwrap();
        socket.take(200_000).read_to_end(&mut reply).unwrap();
        reply
    };
    std::thread::spawn(move || serve(relay, cut_short));
    assert_eq!(site.output(VERSION, &image), "one");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_damaged_layer_is_never_used() {
    let site = Site::new(ROOT);
    site.push_version("one");
    site.registry.flip_a_bit(&Layer::busybox());
    site.assert_fails(NOTHING, "", "digest");
    site.registry.flip_a_bit(&Layer::busybox());
    assert_eq!(site.output(VERSION, ""), "one");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn an_image_that_cannot_be_had_is_ignored_only_on_request() {
    let site = Site::new(ROOT);
    for options in ["", "--single"] {
        site.assert_fails(NOTHING, options, "/tools:1` can't be had");
        site.assert_fails(
            r#"exec(["true"], check: false) on engine(image: "{registry}/a b")"#,
            options,
            "isn't the name",
        );
        let step = r#"exec(["echo", "ran"]).stdout on engine(image: image)"#;
        assert_eq!(site.output(step, &format!("{options} --ignore-images")), "ran\n");
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn an_index_gives_the_image_for_this_machine() {
    let site = Site::new(ROOT);
    let push = |kind| site.registry.push("1", kind, &[Layer::busybox(), Layer::default().file("version", kind)]);
    let [own, other] = [ARCHITECTURE, "s390x"].map(push);
    site.assert_fails(NOTHING, "", "it is for linux/s390x");
    site.registry.push_index("1", &[other, own]);
    assert_eq!(site.output(VERSION, ""), ARCHITECTURE);
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_private_registry_takes_the_login_of_docker() {
    let site = Site::with(ROOT, true);
    site.push_version("one");
    site.assert_fails(NOTHING, "", "config.json` has no login for 127.");
    let log_in = |password| {
        let auth = BASE64_STANDARD.encode(format!("user:{password}"));
        let text = serde_json::json!({"auths": {&site.registry.address: {"auth": auth}}});
        site.shell(&format!("mkdir -p .docker; echo '{text}' > .docker/config.json"));
    };
    log_in("wrong");
    site.assert_fails(NOTHING, "", "refused access");
    log_in(PASSWORD);
    assert_eq!(site.output(VERSION, ""), "one");
}
