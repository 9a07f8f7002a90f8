//! What many peers cost one engine. A second process plays all the peers.
//!
//! `crowd [PEERS] [MIB_EACH_WAY]`. Every peer echoes what the root sends it, one message at a time. It needs about
//! three open files for each peer.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use offshoot_link::{Network, Options, Peer, Receiver, RunKeys, TrafficClass};
use tokio::runtime::Handle;

const MESSAGE_BYTES: usize = 64 << 10;

/// Passes on the receiving engine's id, the sender and the message.
struct Inbox(u64, mpsc::Sender<(u64, Peer, Bytes)>);

impl Receiver for Inbox {
    fn receive(&self, from: Peer, messages: Vec<Bytes>) {
        messages.into_iter().for_each(|message| self.1.send((self.0, from, message)).unwrap());
    }

    fn refused(&self, peer: u64, why: String) {
        panic!("engine {peer}: {why}");
    }
}

fn argument(index: usize, default: usize) -> usize {
    std::env::args().nth(index).map_or(default, |text| text.parse().unwrap())
}

fn report(stage: &str, since: Instant) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let wanted = |line: &&str| ["VmHWM", "VmRSS", "Threads"].iter().any(|name| line.starts_with(name));
    let figures: Vec<_> = status.lines().filter(wanted).flat_map(str::split_whitespace).collect();
    println!("{stage} at {:.2?}: {}", since.elapsed(), figures.join(" "));
}

fn main() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    if std::env::var_os("CROWD_PEERS").is_some() { peers(runtime.handle()) } else { root(runtime.handle()) }
}

fn peers(runtime: &Handle) {
    let (keys, root): (RunKeys, Peer) = serde_json::from_reader(std::io::stdin()).unwrap();
    let (sender, inbox) = mpsc::channel();
    let start = |id| {
        let options = Options { listen: None, relay: Some(root), ..Options::default() };
        let network = Network::bind(runtime.clone(), &keys, id, options, Arc::new(Inbox(id, sender.clone()))).unwrap();
        network.send(root, TrafficClass::Control, vec!["here".into()]);
        network
    };
    let networks: Vec<_> = (1..=argument(1, 1000) as u64).map(start).collect();
    while let Ok((id, _, message)) = inbox.recv_timeout(Duration::from_secs(30)) {
        networks[id as usize - 1].send(root, TrafficClass::Bulk, vec![message]);
    }
}

fn root(runtime: &Handle) {
    let (count, rounds) = (argument(1, 1000), (argument(2, 1) << 20) / MESSAGE_BYTES);
    let (keys, (sender, inbox)) = (RunKeys::generate(), mpsc::channel());
    let options = Options { memory_bytes: 64 << 20, ..Options::default() };
    let network = Network::bind(runtime.clone(), &keys, 0, options, Arc::new(Inbox(0, sender))).unwrap();
    let started = Instant::now();
    report("alone", started);

    let mut command = Command::new(std::env::current_exe().unwrap());
    let command = command.args(std::env::args().skip(1)).env("CROWD_PEERS", "1").stdin(Stdio::piped());
    let mut child = command.spawn().unwrap();
    write!(child.stdin.take().unwrap(), "{}", serde_json::json!([keys, network.local()])).unwrap();
    let peers: Vec<_> = inbox.iter().take(count).map(|(_, peer, _)| peer).collect();
    report("connected", started);

    let payload = Bytes::from(vec![1; MESSAGE_BYTES]);
    for _ in 0..rounds {
        peers.iter().for_each(|peer| network.send(*peer, TrafficClass::Bulk, vec![payload.clone()]));
        assert!(inbox.iter().take(count).all(|(_, _, message)| message == payload));
    }
    report("echoed", started);
    child.kill().unwrap();
    child.wait().unwrap();
}
