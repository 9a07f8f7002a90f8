//! A link that is asked for far more than it carries costs only time.

mod busy_root;

use crate::support::namespace::{Namespace, isolated};
use crate::support::*;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

const ENGINES: usize = 48;
const PIECE_BYTES: usize = 400_000;

/// Killed when it is dropped.
struct Daemon(Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Joins this namespace, as 10.9.0.1, to one called `far`, as 10.9.1.1. The queue must be in a router, since one at
/// the sender would hold TCP back by itself.
fn build_slow_link(namespace: &Namespace) {
    namespace.tool("mount -t tmpfs tmpfs /run");
    namespace.tool("ip netns add router");
    namespace.tool("ip netns add far");
    namespace.tool("ip netns exec router sysctl -w net.ipv4.ip_forward=1");
    for (ip, side) in [("ip", 0), ("ip -n far", 1)] {
        namespace.tool(&format!("{ip} link add wire gso_max_segs 1 type veth peer name side{side} netns router"));
        namespace.tool(&format!("{ip} address add 10.9.{side}.1/24 dev wire"));
        namespace.tool(&format!("{ip} link set wire up"));
        namespace.tool(&format!("{ip} link set lo up"));
        namespace.tool(&format!("ip -n router address add 10.9.{side}.9/24 dev side{side}"));
        namespace.tool(&format!("ip -n router link set side{side} up"));
        namespace.tool(&format!("{ip} route add 10.9.0.0/16 via 10.9.{side}.9"));
        namespace.tool(&format!("tc -n router qdisc add dev side{side} root tbf rate 8mbit burst 128k limit 20m"));
    }
}

fn start_far(folder: &Folder, words: &str) -> Daemon {
    let mut command = folder.command("ip");
    // They outlive the run, so they must not count among its processes.
    command.env_remove("LC_TEST_FOLDER");
    command.args(["netns", "exec", "far"]).arg(crate::places::binary()).args(words.split(' '));
    Daemon(command.stdout(Stdio::piped()).spawn().unwrap())
}

#[test]
#[ignore = "needs root and nftables"]
fn many_engines_behind_one_long_queue_keep_their_leases() {
    isolated(|namespace, folder| {
        build_slow_link(namespace);
        let mut orchestrator = start_far(folder, "orchestrator --listen 10.9.1.1:7400");
        let url = BufReader::new(orchestrator.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let _host = start_far(folder, &format!("host {url} --engines 1000 --scratch scratch"));
        let expected = xor(folder.input("in", ENGINES * PIECE_BYTES), 1);
        let body = format!(
            "read(\"in\") | chunks({PIECE_BYTES}) | each(piece => piece.data | xor(1) on engine(), width: {ENGINES}) | write(\"out\")"
        );
        let ended = folder.start_body(&body, &format!("--orchestrator {url} --listen 10.9.0.1 --lease 5s")).succeeds();
        assert_same(&folder.read("out"), &expected);
        ended.assert_nothing_restarted();
    });
}

/// Gives the options of a run whose engines are all behind the slow link.
fn far_cluster(namespace: &Namespace, folder: &Folder, host_options: &str) -> (String, [Daemon; 2]) {
    build_slow_link(namespace);
    let mut orchestrator = start_far(folder, "orchestrator --listen 10.9.1.1:7400");
    let url = BufReader::new(orchestrator.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let host = start_far(folder, format!("host {url} --engines 1000 --scratch scratch {host_options}").trim_end());
    (format!("--orchestrator {url} --listen 10.9.0.1"), [orchestrator, host])
}

/// The link is asked for three leases' worth, all of which fits in a window.
fn assert_lease_is_kept(body: &str, expected: impl FnOnce(Vec<u8>) -> Vec<u8> + Send) {
    isolated(|namespace, folder| {
        let (options, _daemons) = far_cluster(namespace, folder, "");
        for side in 0..2 {
            namespace
                .tool(&format!("tc -n router qdisc change dev side{side} root tbf rate 4mbit burst 32k limit 128k"));
        }
        let input = Vec::from_iter(noise(7 * MIB, 1).into_iter().map(|byte| b' ' + byte % 95));
        folder.write("in", &input);
        let body = body.replace("HERE", folder.root().to_str().unwrap());
        let mut run = folder.start_body(&body, &format!("{options} --lease 5s"));
        run.until("it has written", |events| events.is_complete("out") || !events.lost().is_empty());
        assert_eq!(run.events().lost(), [0; 0]);
        run.succeeds().assert_nothing_restarted();
        assert_same(&folder.read("out"), &expected(input));
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_lease_does_not_wait_behind_small_writes() {
    let slowly = "split -b 4096 --filter=cat";
    assert_lease_is_kept(&format!(r#"sh("{slowly} 'HERE/in'") on engine() | write("out")"#), |input| input);
}

#[test]
#[ignore = "needs root and nftables"]
fn a_lease_does_not_wait_behind_small_pieces_of_input() {
    let body = r#"sh("split -b 4096 --filter=cat 'HERE/in'") | exec(["sha256sum"]) on engine() | write("out")"#;
    assert_lease_is_kept(body, |input| format!("{}  -\n", sha256(&input).trim()).into());
}

#[test]
#[ignore = "needs root and nftables"]
fn a_lease_does_not_wait_behind_a_large_argument() {
    let body = r#"let table = read("in") | text()
        if len(table) > 0 {
            range(1) | each(n => { bytes("{len(table) + n}") | exec(["cat"]) } on pool(size: 1)) | write("out")
        }"#;
    assert_lease_is_kept(body, |input| input.len().to_string().into());
}

#[test]
#[ignore = "needs root and nftables"]
fn an_argument_of_many_engines_is_in_memory_once() {
    isolated(|namespace, folder| {
        let (options, _daemons) = far_cluster(namespace, folder, "");
        namespace.tool("tc -n router qdisc change dev side1 root tbf rate 400mbit burst 128k limit 1m");
        folder.write("in", vec![b'a'; 3 * MIB]);
        let program = r#"
            treatment work(table: String) -> Stream<Byte> {
                range(40) | each(n => { bytes("{len(table) + n - n}") | exec(["cat"]) } on engine(), width: 40)
            }
            treatment main() { work(read("in") | text()) | write("out") }"#;
        folder.run(program, &format!("{options} --memory 64MiB --lease 60s")).assert_kept_to(64);
        assert_eq!(folder.text("out"), (3 * MIB).to_string().repeat(40));
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_list_that_is_an_argument_of_many_engines_is_encoded_once() {
    isolated(|namespace, folder| {
        let (options, _daemons) = far_cluster(namespace, folder, "");
        namespace.tool("tc -n router qdisc change dev side1 root tbf rate 400mbit burst 128k limit 1m");
        folder.write("in", format!("{}\n", "a".repeat(999)).repeat(3000));
        let program = r#"
            treatment work(table: List<String>) -> Stream<Byte> {
                range(40) | each(n => { bytes("{len(table[n])}") | exec(["cat"]) } on engine(), width: 40)
            }
            treatment main() { work(read("in") | lines() | collect()) | write("out") }"#;
        folder.run(program, &format!("{options} --memory 64MiB --lease 60s")).assert_kept_to(64);
        assert_eq!(folder.text("out"), "999".repeat(40));
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn an_engine_that_reaches_its_parent_but_not_the_root_is_given_up() {
    isolated(|namespace, folder| {
        let (options, _daemons) = far_cluster(namespace, folder, "--tags far");
        // The parent is on the root's machine, under another address.
        namespace.tool("ip address add 10.9.0.2/24 dev wire");
        namespace.tool("ip route replace 10.9.0.0/16 via 10.9.0.9 src 10.9.0.2");
        let mut near = folder.command(&crate::places::binary());
        near.env_remove("LC_TEST_FOLDER").args(["host", options.split(' ').nth(1).unwrap()]);
        let _near = Daemon(near.args(["--tags", "near", "--scratch", "near", "--name", "near"]).spawn().unwrap());
        let body = r#"{ sh("sleep 600") on engine(tags: ["far"]) } on engine(tags: ["near"]) | write("out")"#;
        let mut run = folder.start_body(body, &format!("{options} --lease 3s"));
        let engine = run.engine_at(2);
        run.until("its command has started", |events| !events.of("command_started").is_empty());
        // Or the root would get round the cut, by dialling from the parent's address.
        namespace.tool("ip route replace 10.9.0.0/16 via 10.9.0.9 src 10.9.0.1");
        namespace.drop_packets("ip saddr 10.9.1.1 ip daddr 10.9.0.1");
        run.until_lost(&engine);
        run.crash();
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_relay_with_few_descriptors_lets_its_callers_take_turns() {
    isolated(|namespace, folder| {
        let (options, _daemons) = far_cluster(namespace, folder, "--dial-out");
        (0..2).for_each(|side| _ = namespace.tool(&format!("tc -n router qdisc delete dev side{side} root")));
        let program = r#"treatment main() {
            let make = "for r in $(seq 0 19); do head -c 100000 /dev/urandom > $r-$M.part; done"
            let parts = range(20) | each(m => exec(["sh", "-c", make], env: { M: m }, keep: ["*"]) on engine(), width: 20)
            range(20) | each(r => {
                sh("cat * | wc -c", files: parts.files | filter(part => starts_with(part.path, "{r}-"))) on engine()
            }, width: 20) | write("out")
        }"#;
        folder.write("p.flow", program);
        let mut command = folder.command("prlimit");
        command.args(["--nofile=768:768", &crate::places::binary(), "run", "p.flow", "--timeout", "200s"]);
        let output = command.args(options.split(' ')).output().unwrap();
        let is_short = String::from_utf8_lossy(&output.stderr).contains("Too many open files");
        assert!(output.status.success() && !is_short, "{output:?}");
        assert_eq!(folder.text("out"), "2000000\n".repeat(20));
    });
}
