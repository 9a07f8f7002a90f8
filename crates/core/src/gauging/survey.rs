//! The root's side: examines the hosts that are in doubt, and says which are slow.
//!
//! A host is in doubt if it holds much that nobody has fetched, or if its link is backed up and yet carries little. It then
//! exchanges a probe with a *witness*. If that is slow, a third host does the same, as a *control*, and then the first again.
//! **Only a host that is slow both times, where the control was fast, is slow.** So none is blamed for the other end of a
//! transfer or for a moment's stall, nor is any in a fleet that is evenly slow, and one that is silent is left to its lease.

use super::load::Load;
use super::{PROBE_PATIENCE, PROBE_TIME, host_of};
use crate::outbox::Outbox;
use crate::wire::{Body, Flow, Gauge, SlowHost};
use crate::{Action, EngineId, Limits, Peer, Time};
use offshoot_fleet::Order;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

pub(super) const PROBE_CHUNKS: u64 = 4;
/// For a host that has given no sign of being slow.
const SCREENING_CHUNKS: u64 = 2;
/// A link that takes a whole probe in this time is faster than a probe can tell.
const TELLING_TIME_MIN: Time = Time::from_millis(50);
const SLOW_FACTOR: f64 = 4.0;
/// A connection that is still gathering speed gains this much from one probe to the next.
const RISE: f64 = 1.5;
const CONFIRMATIONS_MAX: u8 = 3;
/// For this long, a slow link's figure follows its load down, in steps of this factor.
const REVISING_TIME: Time = Time::from_secs(2);
const REVISION: f64 = 1.25;
const SAMPLES_MAX: usize = 15;
/// A host is screened once it holds this much, and again whenever it has lent so much more.
const STAKE_CHUNKS: u64 = 4;
const RESCREENING_CHUNKS: u64 = 64;
const RESCREENING_TIME: Time = Time::from_secs(4);
/// Padding is at most this share of what the run lends and sends, beyond an allowance.
const PADDING_SHARE: u64 = 16;
const ALLOWANCE_CHUNKS: u64 = 64;
/// Before a link is examined again. It doubles each time.
const PAUSE: Time = Time::from_millis(500);
const SOUND_DOUBLINGS_MAX: u32 = 3;
const SLOW_DOUBLINGS: std::ops::RangeInclusive<u32> = 3..=7;
const REVIEW_INTERVAL: Time = Time::from_millis(50);
const EXAMS_MAX: usize = 8;
/// A link that comes and goes has work undone only so often.
const UNDOINGS_MAX: u32 = 4;
/// A host that has no engines is forgotten once so many are known.
const HOSTS_KEPT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    Out,
    In,
}

#[derive(Debug, Default)]
struct Link {
    load: Load,
    /// In bytes a second, if it is slow.
    verdict: Option<u64>,
    convicted_at: Time,
    /// Whether the other direction has been found slow, and no exam has settled this one since.
    is_suspect: bool,
    rests_until: Time,
    doublings: u32,
}

impl Link {
    fn needs_exams(&self) -> bool {
        self.verdict.is_some() || self.is_suspect
    }
}

#[derive(Debug, Default)]
struct Host {
    links: [Link; 2],
    /// What it has lent, less what it has sent since.
    held: u64,
    /// What each of its engines lately had on its way, and the sum when it was found slow.
    unconfirmed: BTreeMap<EngineId, (u64, Time)>,
    backlog: u64,
    /// When it was last screened, and what it has lent since.
    screened: Option<(Time, u64)>,
    /// When it last took part in an exam.
    used_at: Time,
    convictions: u32,
}

impl Host {
    fn set_verdict(&mut self, way: Way, rate: f64) {
        self.links[way as usize].verdict = Some(rate as u64);
        if way == Way::Out {
            self.backlog = self.unconfirmed.values().fold(0, |sum, &(bytes, _)| sum.saturating_add(bytes));
        }
    }

    fn is_slow(&self) -> bool {
        self.links.iter().any(|link| link.verdict.is_some())
    }
}

/// Doubts are settled in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    Crawl,
    Stake,
    /// It may have mended, or be slow the other way too.
    Verdict,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    First,
    Control { rate: f64 },
    Confirmation { rate: f64, control: f64, count: u8 },
}

#[derive(Debug)]
struct Exam {
    way: Way,
    doubt: Doubt,
    suspect: Peer,
    witness: Peer,
    control: Peer,
    stage: Stage,
    /// By when its probe must have been answered.
    deadline: Time,
}

pub(crate) struct Survey {
    outbox: Outbox,
    chunk_bytes: u64,
    may_undo: bool,
    hosts: BTreeMap<IpAddr, Host>,
    doubts: BTreeMap<(IpAddr, Way), Doubt>,
    /// By the number of their latest probe.
    exams: BTreeMap<u64, Exam>,
    /// The rates of the latest probes of hosts that weren't known to be slow.
    samples: VecDeque<f64>,
    usual: Option<f64>,
    /// How much more padding may be sent.
    credit: u64,
    review_at: Option<Time>,
    /// What every engine was last told.
    told: BTreeMap<IpAddr, SlowHost>,
}

fn rate_of(flow: Flow) -> f64 {
    flow.bytes as f64 / flow.busy.as_secs_f64().max(1e-4)
}

impl Survey {
    pub fn new(outbox: Outbox, limits: &Limits, may_undo: bool) -> Self {
        let (hosts, doubts, exams, samples, usual, review_at, told) = Default::default();
        let (chunk_bytes, credit) = (limits.chunk_bytes_max, ALLOWANCE_CHUNKS * limits.chunk_bytes_max);
        Self { outbox, chunk_bytes, may_undo, hosts, doubts, exams, samples, usual, credit, review_at, told }
    }

    fn link(&mut self, host: IpAddr, way: Way) -> &mut Link {
        &mut self.hosts.entry(host).or_default().links[way as usize]
    }

    fn review_by(&mut self, due: Time) {
        self.review_at = Some(self.review_at.map_or(due, |it| it.min(due)));
    }

    fn is_far_below(&self, rate: f64, other: f64) -> bool {
        let fastest = rate_of(Flow { bytes: PROBE_CHUNKS * self.chunk_bytes, busy: TELLING_TIME_MIN });
        rate < fastest && rate * SLOW_FACTOR < other
    }

    fn is_unusual(&self, rate: f64) -> bool {
        self.is_far_below(rate, self.usual.unwrap_or(f64::INFINITY))
    }

    pub fn note_holdings(&mut self, now: Time, from: Peer, lent: u64, sent: u64, unconfirmed: u64) {
        let Some(sender) = host_of(from) else { return };
        self.credit = self.credit.saturating_add(lent.saturating_add(sent) / PADDING_SHARE);
        let host = self.hosts.entry(sender).or_default();
        host.held = host.held.saturating_add(lent).saturating_sub(sent);
        host.unconfirmed.retain(|engine, (_, at)| *engine != from.id && now < *at + PAUSE);
        host.unconfirmed.extend((unconfirmed > 0).then_some((from.id, (unconfirmed, now))));
        host.screened.iter_mut().for_each(|(_, since)| *since = since.saturating_add(lent));
        let is_due = |(at, since)| now >= at + RESCREENING_TIME && since >= RESCREENING_CHUNKS * self.chunk_bytes;
        if host.held >= STAKE_CHUNKS * self.chunk_bytes && host.screened.is_none_or(is_due) && !host.is_slow() {
            self.doubt(now, sender, Way::Out, Doubt::Stake);
        }
    }

    pub fn note_flows(&mut self, now: Time, from: Peer, sent: Flow, to: &[(IpAddr, Flow)]) {
        let Some(sender) = host_of(from) else { return };
        let is_sender_slow = self.link(sender, Way::Out).verdict.is_some();
        let mut is_held_up = false;
        for &(receiver, flow) in to.iter().filter(|_| !is_sender_slow) {
            is_held_up |= self.link(receiver, Way::In).verdict.is_some() && flow.busy >= sent.busy / 2;
            self.add_load(now, receiver, Way::In, flow);
        }
        self.add_load(now, sender, Way::Out, if is_held_up { Flow { busy: Time::ZERO, ..sent } } else { sent });
    }

    fn add_load(&mut self, now: Time, host: IpAddr, way: Way, flow: Flow) {
        self.link(host, way).load.add(now, flow);
        self.revise_verdict(now, host, way);
        let link = self.link(host, way);
        let (may_crawl, rate) = (link.load.is_backed_up(now) && link.verdict.is_none(), link.load.rate(now));
        if may_crawl && link.rests_until <= now && self.is_unusual(rate) {
            self.doubt(now, host, way, Doubt::Crawl);
        }
    }

    /// A link that has only just become slow is found so while its load still shows better times.
    fn revise_verdict(&mut self, now: Time, host: IpAddr, way: Way) {
        let link = self.link(host, way);
        let (rate, is_fresh) = (link.load.rate(now), now < link.convicted_at + REVISING_TIME);
        if is_fresh && link.load.is_crowded(now) && link.verdict.is_some_and(|old| rate * REVISION < old as f64) {
            self.hosts.entry(host).or_default().set_verdict(way, rate);
            self.review_by(now);
        }
    }

    fn doubt(&mut self, now: Time, host: IpAddr, way: Way, doubt: Doubt) {
        if !self.exams.values().any(|it| (it.suspect.address.ip(), it.way) == (host, way)) {
            self.doubts.entry((host, way)).and_modify(|it| *it = doubt.min(*it)).or_insert(doubt);
            self.review_by(now + REVIEW_INTERVAL);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.exams.values().map(|exam| exam.deadline).chain(self.review_at).min()
    }

    /// Call it when it is due, with every engine of the run, and whether each may take part in an exam.
    pub fn review(&mut self, now: Time, engines: &[(Peer, bool)]) {
        self.review_at = None;
        for (_, exam) in Vec::from_iter(self.exams.extract_if(.., |_, exam| exam.deadline <= now)) {
            self.end_exam(now, &exam);
        }
        // Each host's engines take turns, in case one of them is stuck.
        let mut fleet = BTreeMap::<IpAddr, Vec<Peer>>::new();
        for (host, peer) in engines.iter().filter(|it| it.1).filter_map(|&(peer, _)| Some((host_of(peer)?, peer))) {
            fleet.entry(host).or_default().push(peer);
        }
        if self.hosts.len() > HOSTS_KEPT + 2 * fleet.len() {
            self.hosts.retain(|host, _| fleet.contains_key(host));
        }
        let mut slow = Vec::new();
        for (&address, host) in &self.hosts {
            let ways = [Way::Out, Way::In].into_iter().filter(|&way| host.links[way as usize].needs_exams());
            slow.extend(ways.map(|way| (address, way, host.links[way as usize].rests_until)));
        }
        for (host, way, due) in slow.into_iter().filter(|(host, ..)| fleet.contains_key(host)) {
            if due <= now {
                self.doubts.entry((host, way)).or_insert(Doubt::Verdict);
            } else {
                self.review_by(due);
            }
        }
        self.start_exams(now, &fleet);
        self.announce(engines, &fleet);
    }

    fn start_exams(&mut self, now: Time, fleet: &BTreeMap<IpAddr, Vec<Peer>>) {
        let mut doubts = Vec::from_iter(std::mem::take(&mut self.doubts));
        // The sender first, since its output may have to be made again.
        doubts.sort_by_key(|&((host, way), doubt)| (doubt, way, self.hosts.get(&host).map(|it| it.used_at)));
        for ((host, way), doubt) in doubts {
            let is_examined = self.exams.values().any(|it| (it.suspect.address.ip(), it.way) == (host, way));
            let may_pay = doubt == Doubt::Verdict || self.credit >= SCREENING_CHUNKS * self.chunk_bytes;
            // Nothing can be moved off the root.
            let has_child = fleet.get(&host).is_some_and(|it| it.iter().any(|&peer| peer != self.outbox.me));
            if is_examined || !may_pay || !has_child {
                continue;
            }
            match (self.exams.len() < EXAMS_MAX).then(|| self.choose_hosts(now, host, fleet)).flatten() {
                Some(hosts) => {
                    let [suspect, witness, control] = hosts.map(|host| {
                        self.hosts.entry(host).or_default().used_at = now;
                        fleet[&host][(self.outbox.new_id() / 4) as usize % fleet[&host].len()]
                    });
                    let exam = Exam { way, doubt, suspect, witness, control, stage: Stage::First, deadline: now };
                    self.probe(now, exam);
                }
                None if self.exams.is_empty() => {}
                None => _ = self.doubts.insert((host, way), doubt),
            }
        }
    }

    /// The suspect, a witness and a control. Those are idle and screened if any are, and take turns.
    fn choose_hosts(&self, now: Time, suspect: IpAddr, fleet: &BTreeMap<IpAddr, Vec<Peer>>) -> Option<[IpAddr; 3]> {
        let helpers =
            BTreeSet::from_iter(self.exams.values().flat_map(|it| [it.witness, it.control]).map(|it| it.address.ip()));
        let taken = &helpers | &self.exams.values().map(|it| it.suspect.address.ip()).collect();
        let unknown = Host::default();
        let others = fleet.keys().filter(|&&it| it != suspect && !taken.contains(&it));
        let others = others.map(|&address| (address, self.hosts.get(&address).unwrap_or(&unknown)));
        let rank = |(address, host): (IpAddr, &Host)| {
            let is_busy = host.links.iter().any(|link| link.load.is_backed_up(now));
            (is_busy, host.screened.is_none(), address == self.outbox.me.address.ip(), host.used_at, address)
        };
        let mut others = Vec::from_iter(others.filter(|(_, host)| !host.is_slow()).map(rank));
        others.sort_unstable();
        let [(.., witness), (.., control)] = *others.first_chunk().filter(|_| !helpers.contains(&suspect))?;
        Some([suspect, witness, control])
    }

    fn probe(&mut self, now: Time, exam: Exam) {
        let (tested, chunks, rate) = match exam.stage {
            Stage::First if exam.doubt == Doubt::Stake => (exam.suspect, SCREENING_CHUNKS, 0.0),
            Stage::First => (exam.suspect, PROBE_CHUNKS, 0.0),
            Stage::Control { .. } => (exam.control, PROBE_CHUNKS, self.usual.unwrap_or(0.0)),
            Stage::Confirmation { rate, .. } => (exam.suspect, PROBE_CHUNKS, rate),
        };
        let (from, to) = if exam.way == Way::Out { (tested, exam.witness) } else { (exam.witness, tested) };
        let (id, bytes) = (self.outbox.new_id(), chunks * self.chunk_bytes);
        let window = self.chunk_bytes.div_ceil(4).max((rate * PROBE_TIME.as_secs_f64() / 2.0) as u64);
        self.outbox.send(from, Body::Gauge(Gauge::Probe { id, to, bytes, window }));
        self.exams.insert(id, Exam { deadline: now + PROBE_PATIENCE + PROBE_TIME * 3, ..exam });
    }

    fn add_sample(&mut self, rate: f64) {
        if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back(rate);
        let mut sorted = Vec::from_iter(self.samples.iter().copied());
        sorted.sort_by(f64::total_cmp);
        self.usual = Some(sorted[sorted.len() / 2]);
    }

    pub fn on_probed(&mut self, now: Time, id: u64, whole: Flow, rest: Flow) {
        let Some(exam) = self.exams.remove(&id) else { return };
        self.credit = self.credit.saturating_sub(whole.bytes);
        let host = exam.suspect.address.ip();
        let link = self.link(host, exam.way);
        // The suspect has the benefit of every doubt, and the control of none.
        let (best, was_slow) = (rate_of(whole).max(rate_of(rest)), link.verdict.is_some());
        let rate = best.max(link.load.rate(now));
        let is_crowded = link.load.is_crowded(now) && !matches!(exam.stage, Stage::Control { .. });
        let next = match exam.stage {
            _ if whole.bytes == 0 && !is_crowded => None,
            Stage::First => {
                let is_unusual = self.is_unusual(rate);
                if !was_slow {
                    self.add_sample(rate);
                }
                if !is_unusual {
                    self.acquit(now, &exam);
                }
                is_unusual.then_some(Stage::Control { rate })
            }
            Stage::Control { rate } => {
                self.add_sample(best);
                if !self.is_unusual(rate) {
                    self.acquit(now, &exam);
                }
                let control = rate_of(whole).min(self.usual.unwrap_or(0.0));
                let is_telling = self.is_far_below(rate / RISE, control) && !was_slow;
                is_telling.then_some(Stage::Confirmation { rate, control, count: 1 })
            }
            Stage::Confirmation { control, .. } if !self.is_far_below(rate, control) => None,
            Stage::Confirmation { rate: before, control, count } if rate > before * RISE => {
                (count < CONFIRMATIONS_MAX).then_some(Stage::Confirmation { rate, control, count: count + 1 })
            }
            Stage::Confirmation { .. } => {
                self.convict(now, &exam, rate);
                None
            }
        };
        match next {
            Some(stage) => self.probe(now, Exam { stage, ..exam }),
            None => self.end_exam(now, &exam),
        }
    }

    fn acquit(&mut self, now: Time, exam: &Exam) {
        let host = self.hosts.entry(exam.suspect.address.ip()).or_default();
        let link = &mut host.links[exam.way as usize];
        link.is_suspect = false;
        if link.verdict.take().is_some() {
            link.doublings = 0;
        }
        if exam.way == Way::Out {
            host.screened = Some((now, 0));
        }
    }

    fn convict(&mut self, now: Time, exam: &Exam, rate: f64) {
        let host = self.hosts.entry(exam.suspect.address.ip()).or_default();
        let is_news = !host.is_slow();
        host.set_verdict(exam.way, rate);
        (host.links[exam.way as usize].convicted_at, host.convictions) = (now, host.convictions + u32::from(is_news));
        if is_news {
            self.outbox.act(Action::Order(Order::Shun { engine: exam.suspect.id }));
            let other = self.link(exam.suspect.address.ip(), if exam.way == Way::Out { Way::In } else { Way::Out });
            (other.is_suspect, other.rests_until) = (true, now);
        }
    }

    fn end_exam(&mut self, now: Time, exam: &Exam) {
        let link = self.link(exam.suspect.address.ip(), exam.way);
        let doublings = match link.verdict {
            Some(_) => link.doublings.clamp(*SLOW_DOUBLINGS.start(), *SLOW_DOUBLINGS.end()),
            None if link.is_suspect => link.doublings.min(*SLOW_DOUBLINGS.end()),
            None if link.rests_until + PAUSE * (1 << SOUND_DOUBLINGS_MAX) < now => 0,
            None => link.doublings.min(SOUND_DOUBLINGS_MAX),
        };
        (link.rests_until, link.doublings) = (now + PAUSE * (1 << doublings), doublings + 1);
        self.review_by(now);
    }

    fn announce(&mut self, engines: &[(Peer, bool)], fleet: &BTreeMap<IpAddr, Vec<Peer>>) {
        let slow = self.hosts.iter().filter(|(_, host)| host.is_slow()).map(|(&address, host)| {
            let [sends, receives] = [0, 1].map(|way| host.links[way].verdict);
            let engines =
                self.told.get(&address).map_or(fleet.get(&address).map_or(1, Vec::len) as u32, |it| it.engines);
            (
                address,
                SlowHost {
                    sends,
                    receives,
                    backlog: host.backlog,
                    engines,
                    may_undo: self.may_undo && host.convictions <= UNDOINGS_MAX,
                },
            )
        });
        let slow = BTreeMap::from_iter(slow);
        if slow != self.told {
            self.told = slow;
            engines.iter().for_each(|&(to, _)| self.outbox.send(to, Body::Gauge(Gauge::Slow(self.told.clone()))));
        }
    }

    pub fn brief(&mut self, now: Time, newcomer: Peer) {
        if !self.told.is_empty() {
            self.outbox.send(newcomer, Body::Gauge(Gauge::Slow(self.told.clone())));
            self.review_by(now + PAUSE);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.poll()
    }
}
