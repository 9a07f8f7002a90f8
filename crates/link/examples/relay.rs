//! Sends data round a ring of five processes, as `relay.flow` does: five TLS hops and four xor stages, with small
//! control messages timed over the same hops.
//!
//! `relay [GIB] [MESSAGE_BYTES] [WINDOW_MIB] [bulk|control|relayed]`. Run it under `time` for the CPU cost.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use offshoot_link::{Network, Options, Peer, Receiver, RunKeys, TrafficClass};

const STAGES: u64 = 4;
const TIMING_BYTES: usize = 8;
const FILL: u8 = 0x50;

fn argument<T: std::str::FromStr>(index: usize, default: T) -> T {
    std::env::args().nth(index).and_then(|text| text.parse().ok()).unwrap_or(default)
}

fn data_class() -> TrafficClass {
    if argument(4, String::new()) == "control" { TrafficClass::Control } else { TrafficClass::Bulk }
}

/// Hands each message to a closure.
struct Each<F>(F);

impl<F: Fn(Bytes) + Send + Sync> Receiver for Each<F> {
    fn receive(&self, _: Peer, messages: Vec<Bytes>) {
        messages.into_iter().for_each(&self.0);
    }

    fn refused(&self, peer: u64, why: String) {
        panic!("engine {peer}: {why}");
    }
}

fn main() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    if std::env::var_os("RELAY_STAGE").is_some() { stage(runtime.handle()) } else { root(runtime.handle()) }
}

fn stage(runtime: &tokio::runtime::Handle) {
    static NETWORK: OnceLock<Network> = OnceLock::new();
    let mut lines = std::io::stdin().lines();
    let (keys, id, root, next): (RunKeys, u64, Peer, Peer) =
        serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
    let class = data_class();
    let forward = Each(move |message: Bytes| {
        if message.len() == TIMING_BYTES {
            return NETWORK.wait().send(next, TrafficClass::Control, vec![message]);
        }
        let (mut message, mask) = (BytesMut::from(message), 1 << (id - 1));
        message.iter_mut().for_each(|byte| *byte ^= mask);
        NETWORK.wait().send(next, class, vec![message.freeze()]);
    });
    let listen = Options::default().listen.filter(|_| argument(4, String::new()) != "relayed");
    let options = Options { relay: Some(root), listen, ..Options::default() };
    let network = Network::bind(runtime.clone(), &keys, id, options, Arc::new(forward)).unwrap();
    println!("{}", serde_json::to_string(&NETWORK.get_or_init(|| network).local()).unwrap());
    lines.next();
    std::process::exit(0);
}

/// Starts the stages from last to first, and returns the first.
fn start_stages(keys: &RunKeys, root: Peer, children: &mut Vec<Child>) -> Peer {
    (1..=STAGES).rev().fold(root, |next, id| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(std::env::args().skip(1)).env("RELAY_STAGE", "1").stdin(Stdio::piped()).stdout(Stdio::piped());
        children.push(command.spawn().unwrap());
        let child = children.last_mut().unwrap();
        writeln!(child.stdin.as_ref().unwrap(), "{}", serde_json::json!([keys, id, root, next])).unwrap();
        serde_json::from_str(&BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap()).unwrap()
    })
}

fn root(runtime: &tokio::runtime::Handle) {
    let message_bytes: usize = argument(2, 256 << 10);
    let count = (argument(1, 4.0) * f64::from(1 << 30)) as usize / message_bytes;
    let window = (argument(3, 16usize) << 20) / message_bytes;
    let (epoch, (arrived, arrivals)) = (Instant::now(), mpsc::channel());
    let delays = Arc::new(Mutex::new(Vec::new()));
    let recorded = delays.clone();
    let sink = Each(move |message: Bytes| match <[u8; TIMING_BYTES]>::try_from(&message[..]) {
        Ok(sent) => recorded.lock().unwrap().push(epoch.elapsed() - Duration::from_nanos(u64::from_le_bytes(sent))),
        Err(_) => {
            let wrong = message.iter().fold(0, |wrong, byte| wrong | (byte ^ FILL ^ 0xf));
            arrived.send(wrong == 0 && message.len() == message_bytes).unwrap();
        }
    });
    let keys = RunKeys::generate();
    let network = Network::bind(runtime.clone(), &keys, 0, Options::default(), Arc::new(sink)).unwrap();
    let set_up = epoch.elapsed();
    let mut children = Vec::new();
    let first = start_stages(&keys, network.local(), &mut children);

    let (started, class) = (Instant::now(), data_class());
    let mut timed_at = started;
    for index in 0..count + window {
        if index >= window {
            assert!(arrivals.recv().unwrap(), "a message came back wrong");
        }
        if index < count {
            network.send(first, class, vec![vec![FILL; message_bytes].into()]);
        }
        if timed_at.elapsed() > Duration::from_millis(5) {
            timed_at = Instant::now();
            let stamp = (epoch.elapsed().as_nanos() as u64).to_le_bytes();
            network.send(first, TrafficClass::Control, vec![Bytes::copy_from_slice(&stamp)]);
        }
    }
    let seconds = started.elapsed().as_secs_f64();
    children.iter_mut().for_each(|child| assert!(child.wait().unwrap().success()));

    let mut delays = delays.lock().unwrap();
    delays.sort();
    let percentile = |share: usize| delays.get(delays.len() * share / 100).copied().unwrap_or_default();
    let (rate, p50, p99) = (count as f64 / seconds, percentile(50), percentile(99));
    let speed = rate * message_bytes as f64 / 1e9;
    println!("{speed:.2} GB/s, {rate:.0} messages/s, control p50 {p50:.1?} p99 {p99:.1?}, set-up {set_up:.1?}");
}
