//! A network that records what it is told.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use offshoot_link::{Network, Options, Peer, Receiver, RunKeys, TrafficClass};

pub const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Log {
    pub messages: Vec<Bytes>,
    pub senders: Vec<Peer>,
    pub refused: Vec<(u64, String)>,
}

#[derive(Default)]
struct Recorder(Mutex<Log>);

impl Receiver for Recorder {
    fn receive(&self, from: Peer, messages: Vec<Bytes>) {
        let mut log = self.0.lock().unwrap();
        log.senders.extend(messages.iter().map(|_| from));
        log.messages.extend(messages);
    }

    fn refused(&self, peer: u64, why: String) {
        self.0.lock().unwrap().refused.push((peer, why));
    }
}

pub struct Engine {
    pub network: Network,
    pub peer: Peer,
    recorder: Arc<Recorder>,
}

impl Engine {
    pub fn start(keys: &RunKeys, id: u64, options: Options) -> Engine {
        let recorder = Arc::new(Recorder::default());
        let network = Network::bind(tokio::runtime::Handle::current(), keys, id, options, recorder.clone()).unwrap();
        Engine { peer: network.local(), network, recorder }
    }

    pub fn pair(options: Options) -> [Engine; 2] {
        let keys = RunKeys::generate();
        [1, 2].map(|id| Engine::start(&keys, id, options.clone()))
    }

    pub fn log(&self) -> MutexGuard<'_, Log> {
        self.recorder.0.lock().unwrap()
    }

    pub fn say(&self, to: Peer, text: &'static str) {
        self.network.send(to, TrafficClass::Control, vec![text.into()]);
    }

    pub async fn hears(&self, expected: &[&str]) {
        until(|| self.log().messages.len() >= expected.len()).await;
        assert_eq!(self.log().messages, expected);
    }
}

pub fn impatient() -> Options {
    Options { silence: Duration::from_millis(300), ..Options::default() }
}

pub async fn until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "waited in vain");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// Seeded messages of both classes, each starting with its class and number.
pub struct Traffic(Vec<Bytes>);

impl Traffic {
    pub fn new(seed: u64, count: u32, bytes_max: usize) -> Traffic {
        let mut rng = fastrand::Rng::with_seed(seed);
        let messages = (0..count).map(|number| {
            let bytes_max = bytes_max >> rng.u32(..8);
            let mut message = vec![0; 5 + rng.usize(..=bytes_max)];
            rng.fill(&mut message);
            message[0] = rng.u8(..2);
            message[1..5].copy_from_slice(&number.to_be_bytes());
            message.into()
        });
        Traffic(messages.collect())
    }

    pub fn send(&self, from: &Engine, to: Peer) {
        for message in &self.0 {
            let class = if message[0] == 0 { TrafficClass::Control } else { TrafficClass::Bulk };
            from.network.send(to, class, vec![message.slice(..3), Bytes::new(), message.slice(3..)]);
        }
    }

    /// Waits until the sender has nothing left to resend, so that a duplicate can't arrive unseen.
    pub async fn check(&self, from: &Engine, to: &Engine) {
        until(|| to.log().messages.len() >= self.0.len()).await;
        from.network.flush(PATIENCE).await;
        let by_class = |messages: &[Bytes]| {
            let (control, mut bulk): (Vec<_>, Vec<_>) = messages.iter().cloned().partition(|message| message[0] == 0);
            bulk.sort();
            (control, bulk)
        };
        assert!(
            by_class(&to.log().messages) == by_class(&self.0),
            "messages were lost, repeated, altered or reordered"
        );
    }
}

/// Sends traffic both ways at once, to the given addresses, and checks it.
pub async fn converse([a, b]: [&Engine; 2], [to_a, to_b]: [Peer; 2], count: u32, bytes_max: usize) {
    let (forth, back) = (Traffic::new(1, count, bytes_max), Traffic::new(2, count, bytes_max));
    forth.send(a, to_b);
    back.send(b, to_a);
    forth.check(a, b).await;
    back.check(b, a).await;
}
