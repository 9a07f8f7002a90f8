//! A root's own lease on a run that another could take over. **A late answer causes no request, and only an answer ends a root.**
//!
//! A root is sure of its run for one lease from a time after which it found no fence. A successor waits for as long. Beyond
//! that it is unsure, and holds still. Its machine's lookout usually finds that out for all of its roots.
//!
//! A late answer would start its commands only for them to stop again. So a lapse is ended by a prompt answer, or by late ones
//! that have left no gap for a lease.

use std::time::Duration;

/// A lookout begins a look this often, unless so many are under way. It gives each up after a while.
pub const LOOK_PERIOD: Duration = Duration::from_secs(1);
pub const LOOKS_MAX: usize = 4;
pub const LOOK_PATIENCE: Duration = Duration::from_secs(10);
/// A lookout gives a sign of life in each period, also while it waits for the store. It is gone after this long without one.
pub const SIGN_AGE_MAX: Duration = Duration::from_secs(2);

/// No store could be relied on to answer within less.
const LEASE_MIN: Duration = Duration::from_secs(1);
/// Each ask is given up after a lease, when its answer would be of no use. So no more than this are under way.
const ASKS_A_LEASE: u32 = 4;
/// How often a root that is late looks at its machine's word.
const LOOKS_A_LEASE: u32 = 16;
/// After an answer that has taken no more than this part of a lease, there is time for another.
const PROMPT_ANSWERS_A_LEASE: u32 = 2;

/// What a root's machine has to say of its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// The run was still the root's after this time.
    Vouches(Duration),
    /// Its lookout is waiting for the store, as the root would have to.
    Waits,
    /// It has no lookout, or that can't speak for this run.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    OursAfter(Duration),
    Fenced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Certainty {
    Sure,
    Unsure,
    Lost,
}

pub struct Hold {
    lease: Duration,
    sure_at: Duration,
    /// The same, but for late answers that have yet to end a lapse.
    held_from: Duration,
    gapless_since: Duration,
    next_ask: Duration,
    looked_at: Duration,
    /// For how long it has been late. A pause of its own process counts for little.
    lateness: Duration,
    is_fenced: bool,
}

impl Hold {
    pub fn new(lease: Duration, sure_at: Duration) -> Self {
        let (gapless_since, next_ask, looked_at, lateness, is_fenced) = Default::default();
        Self {
            lease: lease.max(LEASE_MIN),
            sure_at,
            held_from: sure_at,
            gapless_since,
            next_ask,
            looked_at,
            lateness,
            is_fenced,
        }
    }

    /// Also how long an ask may take.
    pub fn lease(&self) -> Duration {
        self.lease
    }

    pub fn sure_at(&self) -> Duration {
        self.sure_at
    }

    /// No command of the root's may run beyond this.
    pub fn until(&self) -> Duration {
        self.held_from.saturating_add(self.lease)
    }

    pub fn certainty(&self, now: Duration) -> Certainty {
        match self.is_fenced {
            true => Certainty::Lost,
            false if now < self.until() => Certainty::Sure,
            false => Certainty::Unsure,
        }
    }

    /// How long it has been unsure while it was itself at work, if it has.
    pub fn time_unsure(&self) -> Option<Duration> {
        self.lateness.checked_sub(self.lease - self.period())
    }

    fn period(&self) -> Duration {
        self.lease / ASKS_A_LEASE
    }

    fn renewal_at(&self) -> Duration {
        self.sure_at.saturating_add(self.period())
    }

    pub fn next_look(&self) -> Duration {
        match self.renewal_at() {
            due if self.looked_at < due => due,
            _ => self.looked_at + (self.lease / LOOKS_A_LEASE).min(LOOK_PERIOD),
        }
    }

    /// Says whether to ask the store. That keeps to one pace, whatever has become of earlier asks.
    pub fn look(&mut self, now: Duration, word: Word) -> bool {
        if self.looked_at >= self.renewal_at() {
            self.lateness += now.saturating_sub(self.looked_at).min(self.period());
        }
        self.looked_at = now;
        if let Word::Vouches(time) = word {
            self.on_answer(now, Answer::OursAfter(time));
        }
        // With a short lease, it would find out too late that the lookout has gone.
        let is_looked_after = word != Word::Nothing && self.period() >= SIGN_AGE_MAX;
        let asks = !is_looked_after && now >= self.renewal_at().max(self.next_ask);
        if asks {
            self.next_ask = now.saturating_add(self.period());
        }
        asks
    }

    pub fn on_answer(&mut self, now: Duration, answer: Answer) {
        let Answer::OursAfter(time) = answer else { return self.is_fenced = true };
        if now >= self.sure_at.saturating_add(self.lease) {
            self.gapless_since = now;
        }
        self.sure_at = self.sure_at.max(time);
        let is_late = now.saturating_sub(self.sure_at) > self.lease / PROMPT_ANSWERS_A_LEASE;
        if is_late && now >= self.until() && now.saturating_sub(self.gapless_since) < self.lease {
            return;
        }
        self.held_from = self.sure_at;
        self.lateness = self.lateness.min(now.saturating_sub(self.renewal_at()));
    }
}
