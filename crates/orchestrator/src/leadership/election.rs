//! Chooses which of several orchestrators leads. It has no I/O or clock of its own.
//!
//! They share one [`Lease`], which is only ever replaced on condition that it is still as it was read. Its holder leads
//! for [`LEASE_TIME`] from *before* each of its writes. Another takes it once it has stood still for [`TAKE_OVER_AFTER`]
//! from *after* it was first read. So no two lead at once, and their clocks need to agree only in their rates.

use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const LEASE_TIME: Duration = Duration::from_secs(4);
/// What it has beyond the lease is for clocks that differ, and for a grant that was on its way.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(5);
const RENEWAL_PERIOD: Duration = Duration::from_secs(1);
const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// No two writes are alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    /// Random, for each process.
    holder: u64,
    count: u64,
    /// Its holder has stopped, so nobody need wait.
    #[serde(default)]
    is_given_up: bool,
    /// The public halves of what clients know the holder by.
    identity: String,
}

#[derive(Debug, PartialEq)]
pub enum Step {
    Wait,
    /// Replace what was read with this, if it is still there. Call [`Election::handle_written`] if it was.
    Write(Lease),
    /// A living leader has another key or token, so its clients wouldn't accept this one.
    Mismatch,
}

pub struct Election {
    own: Lease,
    /// What was read last, and when it was first read.
    seen: Option<(Option<Lease>, Duration)>,
    proposed_at: Duration,
    leads_until: Duration,
    has_resigned: bool,
}

impl Election {
    pub fn new(holder: u64, identity: String) -> Self {
        let own = Lease { holder, count: 0, is_given_up: false, identity };
        Self { own, seen: None, proposed_at: Duration::ZERO, leads_until: Duration::ZERO, has_resigned: false }
    }

    /// A missing lease is waited out like any other, since it may have been removed from under a leader.
    pub fn handle_read(&mut self, now: Duration, lease: Option<Lease>) -> Step {
        let earlier = self.seen.take();
        let has_changed = earlier.as_ref().is_some_and(|(seen, _)| *seen != lease);
        let since = earlier.filter(|_| !has_changed).map_or(now, |(_, since)| since);
        let (lease, _) = &*self.seen.insert((lease, since));
        let is = |test: &dyn Fn(&Lease) -> bool| lease.as_ref().is_some_and(test);
        let is_free = is(&|it| it.is_given_up) || now >= since + TAKE_OVER_AFTER;
        if is(&|it| it.holder == self.own.holder) || is_free && !self.has_resigned {
            (self.own.count, self.proposed_at) = (self.own.count + 1, now);
            Step::Write(Lease { is_given_up: self.has_resigned, ..self.own.clone() })
        } else if has_changed && is(&|it| it.identity != self.own.identity) {
            Step::Mismatch
        } else {
            Step::Wait
        }
    }

    /// The last write has succeeded.
    pub fn handle_written(&mut self) {
        if !self.has_resigned {
            self.leads_until = self.proposed_at + LEASE_TIME;
        }
    }

    /// It never leads again, and its next write lets another do so at once.
    pub fn resign(&mut self) {
        (self.has_resigned, self.leads_until) = (true, Duration::ZERO);
    }

    pub fn leads_until(&self) -> Duration {
        self.leads_until
    }

    /// How long to wait before the next read.
    pub fn pause(&self, now: Duration) -> Duration {
        (self.leads_until + RENEWAL_PERIOD).saturating_sub(now + LEASE_TIME).max(LOOK_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fastrand::Rng;

    const TICK: Duration = Duration::from_millis(20);
    const FAULTY_TICKS: u32 = 6000;

    enum Phase {
        Resting,
        Reading,
        HasRead(Option<Lease>),
        Writing(Option<Lease>, Lease),
        HasWritten,
    }

    struct Node {
        election: Election,
        phase: Phase,
        /// The tick of its next step.
        due: u32,
        clock_start: Duration,
        clock_rate: f64,
    }

    impl Node {
        fn new(rng: &mut Rng) -> Self {
            Self {
                election: Election::new(rng.u64(..), String::new()),
                phase: Phase::Reading,
                due: 0,
                clock_start: Duration::from_secs(rng.u64(1..1000)),
                clock_rate: 0.95 + rng.f64() / 10.0,
            }
        }

        fn now(&self, tick: u32) -> Duration {
            self.clock_start + (TICK * tick).mul_f64(self.clock_rate)
        }

        fn leads(&self, tick: u32) -> bool {
            self.now(tick) < self.election.leads_until()
        }

        fn step(&mut self, tick: u32, store: &mut Option<Lease>) {
            let now = self.now(tick);
            self.phase = match std::mem::replace(&mut self.phase, Phase::Resting) {
                Phase::Resting => {
                    self.due = tick + self.election.pause(now).div_duration_f64(TICK) as u32;
                    Phase::Reading
                }
                Phase::Reading => Phase::HasRead(store.clone()),
                Phase::HasRead(read) => match self.election.handle_read(now, read.clone()) {
                    Step::Write(lease) => Phase::Writing(read, lease),
                    _ => Phase::Resting,
                },
                Phase::Writing(read, lease) if *store == read => {
                    *store = Some(lease);
                    Phase::HasWritten
                }
                Phase::Writing(..) => Phase::Resting,
                Phase::HasWritten => {
                    self.election.handle_written();
                    Phase::Resting
                }
            };
        }
    }

    /// Nodes are paused, restarted and resign. Answers are lost, and writes arrive long after they were given up.
    #[test]
    fn two_never_lead_at_once_and_one_soon_does() {
        let mut changes_of_leader = 0;
        for seed in 0..300 {
            let rng = &mut Rng::with_seed(seed);
            let mut nodes: Vec<_> = (0..rng.usize(2..5)).map(|_| Node::new(rng)).collect();
            let (mut store, mut strays, mut leader) = (None, Vec::new(), None);
            for tick in 0..FAULTY_TICKS + 1000 {
                for node in &mut nodes {
                    match rng.u32(..1500) {
                        _ if tick == FAULTY_TICKS && node.election.has_resigned => *node = Node::new(rng),
                        _ if tick == FAULTY_TICKS => node.due = tick,
                        _ if tick > FAULTY_TICKS => {}
                        0 => *node = Node::new(rng),
                        1 if node.leads(tick) => node.election.resign(),
                        2..5 => node.due = tick + rng.u32(..500),
                        5..60 => {
                            if let Phase::Writing(read, lease) = std::mem::replace(&mut node.phase, Phase::Resting) {
                                strays.push((FAULTY_TICKS.min(tick + rng.u32(..500)), read, lease));
                            }
                        }
                        _ => {}
                    }
                    if node.due <= tick {
                        node.step(tick, &mut store);
                    }
                }
                for (_, read, lease) in strays.extract_if(.., |(due, ..)| *due <= tick) {
                    store = if store == read { Some(lease) } else { store };
                }
                let leaders: Vec<_> = (0..nodes.len()).filter(|&index| nodes[index].leads(tick)).collect();
                assert!(leaders.len() <= 1, "seed {seed}: {leaders:?} lead at tick {tick}");
                let has_settled = TICK * tick.saturating_sub(FAULTY_TICKS) > Duration::from_millis(6500);
                assert!(!has_settled || leaders.len() == 1, "seed {seed}: nobody leads at tick {tick}");
                changes_of_leader += leaders.iter().filter(|&&index| leader.replace(index) != Some(index)).count();
            }
        }
        assert!(changes_of_leader > 1500, "{changes_of_leader}");
    }

    fn written(election: &mut Election, seconds: u64, read: Option<Lease>) -> Option<Lease> {
        let Step::Write(lease) = election.handle_read(Duration::from_secs(seconds), read) else { return None };
        election.handle_written();
        Some(lease)
    }

    #[test]
    fn a_lease_that_is_given_up_is_taken_at_once() {
        let [mut first, mut second] = [1, 2].map(|holder| Election::new(holder, String::new()));
        assert_eq!(written(&mut first, 0, None), None);
        let held = written(&mut first, 5, None);
        assert_eq!(written(&mut second, 5, held.clone()), None);
        first.resign();
        let given_up = written(&mut first, 6, held);
        assert!(written(&mut second, 6, given_up).is_some());
        assert_eq!([first.leads_until(), second.leads_until()], [0, 10].map(Duration::from_secs));
    }

    #[test]
    fn another_identity_is_refused_only_while_its_holder_lives() {
        let [mut old, mut early, mut late] =
            [(1, "old"), (2, "new"), (3, "new")].map(|it| Election::new(it.0, it.1.into()));
        written(&mut old, 0, None);
        let held = written(&mut old, 5, None);
        assert_eq!(written(&mut early, 5, held.clone()), None);
        let last = written(&mut old, 6, held);
        assert_eq!(early.handle_read(Duration::from_secs(6), last.clone()), Step::Mismatch);
        assert_eq!(written(&mut late, 7, last.clone()), None);
        assert!(written(&mut late, 12, last).is_some());
    }
}
