//! A link that is asked for far more than it carries costs only time.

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
