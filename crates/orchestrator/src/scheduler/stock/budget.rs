//! How many unused engines of one kind are worth keeping.
//!
//! Engines in use earn credit, at the operator's share, and unused ones spend it. The stock is whatever the credit
//! would last a horizon. So it finds its own level, can't overspend, and fades with demand. Every time here is counted
//! in starts, since that is what the stock saves.

use std::time::Duration;

/// A quicker start isn't worth paying to avoid.
const SLOW_START: f64 = 0.1;
/// The horizon and the memory of demand, in starts. A shorter one spends a large run's credit before others can use it.
const HORIZON_STARTS: f64 = 30.0;
/// Until then, the horizon is this share of the time that the kind has been in demand, so that a stock builds up soon.
const YOUNG_HORIZON: f64 = 0.25;
/// Engines that are already being paid for are kept up to this many times the stock.
const WINDFALL: f64 = 2.0;
/// The mean is of about this many of the latest starts.
const STARTS_REMEMBERED: u32 = 32;

#[derive(Default)]
pub(super) struct Budget {
    /// In engine-seconds.
    credit: f64,
    /// Recent requests, each counting for less as it ages.
    demand: f64,
    /// Seconds since the first request, and since the last.
    age: f64,
    lull: f64,
    starts: u32,
    /// In seconds.
    start_mean: f64,
    pub start_max: Duration,
}

impl Budget {
    pub fn advance(&mut self, elapsed: Duration, earning: f64, unused: usize) {
        let seconds = elapsed.as_secs_f64();
        (self.age, self.lull) = (self.age + seconds, self.lull + seconds);
        self.credit += seconds * (earning - unused as f64);
        if self.starts > 0 {
            self.demand *= (-seconds / self.memory()).exp();
            // Credit that demand can't use isn't saved up.
            self.credit = self.credit.min((self.demand + 1.0) * self.memory());
        }
    }

    pub fn note_request(&mut self) {
        (self.demand, self.lull) = (self.demand + 1.0, 0.0);
    }

    pub fn note_start(&mut self, took: Duration) {
        self.starts = (self.starts + 1).min(STARTS_REMEMBERED);
        self.start_mean += (took.as_secs_f64() - self.start_mean) / f64::from(self.starts);
        self.start_max = self.start_max.max(took);
    }

    pub fn charge(&mut self, wasted: Duration) {
        self.credit -= wasted.as_secs_f64();
    }

    pub fn start_mean(&self) -> Duration {
        Duration::from_secs_f64(self.start_mean)
    }

    pub fn is_slow(&self) -> bool {
        self.start_mean >= SLOW_START
    }

    pub fn is_in_demand(&self) -> bool {
        self.lull < self.memory()
    }

    /// How many to have, started or starting.
    pub fn goal(&self) -> usize {
        self.level(1.0).floor() as usize
    }

    /// How many may be kept.
    pub fn most(&self) -> usize {
        self.level(WINDFALL).round() as usize
    }

    /// Its level changes little in this time.
    pub fn review_period(&self) -> Duration {
        Duration::from_secs_f64(self.start_mean.max(SLOW_START) / 4.0)
    }

    fn level(&self, factor: f64) -> f64 {
        if !(self.is_slow() && self.is_in_demand()) {
            return 0.0;
        }
        let horizon = (self.age * YOUNG_HORIZON).clamp(self.start_mean, self.memory());
        (factor * self.credit / horizon).min(self.demand + 0.5).max(0.0)
    }

    fn memory(&self) -> f64 {
        self.start_mean.max(SLOW_START) * HORIZON_STARTS
    }
}
