//! Hosts with addresses, links and processors of their own, for the runs that have any. Others are all on one machine.
//!
//! Data crosses a link in segments, and each pair of engines has one on its way at a time. So a link is shared evenly.

use super::network::Letter;
use super::{Due, World};
use crate::dice::Dice;
use offshoot_core::{EngineId, Peer, Time};
use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;

const SEGMENTS_A_CHUNK: u64 = 16;
/// A message with less than this share of a chunk waits for no link.
const QUEUED_SHARE: u64 = 32;

/// Each letter with how much of it is left, and its delay on an idle link.
type Queue = VecDeque<(Letter, u64, Time)>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Host {
    /// In bytes a second.
    pub sends: u64,
    pub receives: u64,
    /// How many times as long its commands work.
    pub slowness: f64,
    /// How many engines it has room for. When all are full, those with fewest get more.
    pub engines: usize,
}

/// The root's and four more, of which one or two are slow one way or both.
pub fn draw_hosts(seed: u64, chunk_bytes: u64) -> Vec<Host> {
    let mut dice = Dice::new(seed, "hosts");
    let (fast, slow) = (chunk_bytes * 1000, chunk_bytes * dice.range(1..=10));
    let mut hosts = vec![Host { sends: fast, receives: fast, slowness: 1.0, engines: 2 }; 5];
    for _ in 0..dice.range(1..=2) {
        let host = &mut hosts[dice.range(1..=4) as usize];
        (host.sends, host.receives) = dice.one_of([(slow, slow), (slow, slow), (slow, fast), (fast, slow)]);
    }
    hosts[1..].iter_mut().for_each(|host| host.slowness = dice.one_of([1.0, 1.0, 3.0]));
    hosts
}

#[derive(Debug, Default)]
pub struct Hosts {
    /// The first is the root's, and gets no other engine.
    pub all: Vec<Host>,
    places: BTreeMap<EngineId, usize>,
    shunned: Vec<usize>,
    /// When each host's link is free to send, and to receive.
    free_at: BTreeMap<usize, [Time; 2]>,
    queues: BTreeMap<(EngineId, EngineId), Queue>,
}

impl Hosts {
    pub fn new(all: Vec<Host>) -> Self {
        Self { all, ..Self::default() }
    }

    pub fn place_of(&self, engine: EngineId) -> usize {
        self.places.get(&engine).copied().unwrap_or(0)
    }

    pub fn slowness_of(&self, engine: EngineId) -> f64 {
        self.all.get(self.place_of(engine)).map_or(1.0, |host| host.slowness)
    }

    pub fn has_slow_link(&self) -> bool {
        self.all.iter().any(|host| host.sends.min(host.receives) < self.all[0].sends)
    }
}

impl World<'_> {
    pub(super) fn peer(&self, id: EngineId) -> Peer {
        let mut peer = super::machine::peer(id);
        if !self.hosts.all.is_empty() {
            peer.address.set_ip(Ipv4Addr::from_bits(0x0a00_0001 + self.hosts.place_of(id) as u32).into());
        }
        peer
    }

    pub(super) fn shun(&mut self, engine: EngineId) {
        let place = self.hosts.place_of(engine);
        if self.hosts.all.get(place).is_some_and(|host| host.sends.min(host.receives) < self.hosts.all[0].sends) {
            self.count("slow hosts shunned");
        }
        self.hosts.shunned.push(place);
    }

    pub(super) fn choose_host(&mut self, engine: EngineId) {
        let hosts = &self.hosts;
        let engines = |host| self.machines.keys().filter(|&&it| hosts.place_of(it) == host).count();
        let rank =
            |&host: &usize| (engines(host) / hosts.all[host].engines, hosts.shunned.contains(&host), engines(host));
        if let Some(host) = (1..hosts.all.len()).min_by_key(rank) {
            self.hosts.places.insert(engine, host);
        }
    }

    pub(super) fn waits_for_link(&self, from: EngineId, to: EngineId, bytes: u64) -> bool {
        self.hosts.place_of(from) != self.hosts.place_of(to)
            && bytes >= self.scenario.settings.limits.chunk_bytes_max.div_ceil(QUEUED_SHARE)
    }

    pub(super) fn queue_for_link(&mut self, pair: (EngineId, EngineId), letter: Letter, bytes: u64, delay: Time) {
        let queue = self.hosts.queues.entry(pair).or_default();
        queue.push_back((letter, bytes, delay));
        if queue.len() == 1 {
            self.send_segment(pair);
        }
    }

    /// The pair's last segment, if it had one, has crossed.
    pub(super) fn send_segment(&mut self, pair @ (from, to): (EngineId, EngineId)) {
        self.progress();
        let queue = self.hosts.queues.get_mut(&pair).expect("it has letters");
        if let Some((letter, _, delay)) = queue.pop_front_if(|(_, left, _)| *left == 0) {
            self.at(self.now + delay, Due::Deliver(letter));
        }
        let Some((_, left, _)) = self.hosts.queues.get_mut(&pair).and_then(VecDeque::front_mut) else { return };
        let bytes = self.scenario.settings.limits.chunk_bytes_max.div_ceil(SEGMENTS_A_CHUNK).min(*left);
        *left -= bytes;
        let (sender, receiver) = (self.hosts.place_of(from), self.hosts.place_of(to));
        let ways = [(sender, 0, self.hosts.all[sender].sends), (receiver, 1, self.hosts.all[receiver].receives)];
        let ends = ways.map(|(host, way, rate)| {
            let free_at = &mut self.hosts.free_at.entry(host).or_default()[way];
            *free_at = self.now.max(*free_at) + Time::from_secs_f64(bytes as f64 / rate as f64);
            *free_at
        });
        self.at(ends[0].max(ends[1]), Due::Segment(pair));
    }
}
