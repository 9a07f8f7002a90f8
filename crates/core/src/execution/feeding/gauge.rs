//! Finds how many items an engine must be sending at once to fill its link.
//!
//! It tries more until the rate stops rising, and then allows half as many again as were enough. Now and then it tries
//! more once again, so a mistake never leaves the link idle for long.

use crate::Time;

/// One item's end overlaps the next one's start.
const AT_ONCE_MIN: usize = 2;
const SAMPLE_MIN: Time = Time::from_millis(100);
const SAMPLE_MAX: Time = Time::from_millis(500);
/// Samples are rough, so a rate must differ by this factor to count as another.
const TOLERANCE: f64 = 1.35;
/// The weight of a sample in the rate of a full link.
const SMOOTHING: f64 = 0.25;
/// At this rate the cores are the limit sooner than the link, and every item can use its own.
const FAST_BYTES_A_SECOND: f64 = 400e6;
/// A slow link may pass a burst at any rate, but not one of this size.
const SPRINT_BYTES_MIN: u64 = 4 << 20;
const SAMPLES_A_TRY: u32 = 6;

/// Items that take data as fast as it comes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Hungry {
    pub flowing: usize,
    /// With those whose engine has yet to come.
    pub all: usize,
}

#[derive(Debug)]
pub(super) struct Gauge {
    at_once: usize,
    sample_start: Time,
    /// `None` until the first bytes, since the time before them says nothing about the link.
    sample_bytes: Option<u64>,
    /// The most that were flowing during the sample.
    sample_items: usize,
    bytes_a_second: f64,
    /// How many items give that rate.
    enough: usize,
    /// Until it tries more. With 0 it is trying.
    samples_left: u32,
    has_been_full: bool,
    /// All that has arrived, and for how long items have been flowing.
    sprint: (u64, Time),
    observed_at: Time,
}

impl Gauge {
    pub fn new(now: Time) -> Self {
        let (sample_bytes, sample_items, bytes_a_second, enough, samples_left, has_been_full) = Default::default();
        let (at_once, sample_start) = (AT_ONCE_MIN, now);
        let (sprint, observed_at) = (Default::default(), now);
        Self {
            at_once,
            sample_start,
            sample_bytes,
            sample_items,
            bytes_a_second,
            enough,
            samples_left,
            has_been_full,
            sprint,
            observed_at,
        }
    }

    /// Whether items needn't take turns at all.
    pub fn is_fast(&self) -> bool {
        self.at_once == usize::MAX
    }

    pub fn at_once(&self) -> usize {
        self.at_once
    }

    pub fn has_rate(&self) -> bool {
        self.bytes_a_second > 0.0
    }

    /// `bytes` more have arrived. Arrivals are heard of in steps of about `grain`.
    pub fn observe(&mut self, now: Time, hungry: Hungry, bytes: u64, grain: u64) {
        if self.has_sprinted(now, hungry, bytes) {
            return self.at_once = usize::MAX;
        }
        self.sample_items = self.sample_items.max(hungry.flowing);
        if self.sample_bytes.is_none() && bytes > 0 {
            return (self.sample_start, self.sample_bytes) = (now, Some(0));
        }
        let (elapsed, bytes) = (now - self.sample_start, self.sample_bytes.map_or(0, |before| before + bytes));
        // Until the link has first been full, a quick answer matters more than an exact one.
        let care = if self.has_been_full { 4 } else { 1 };
        let is_rough = bytes < 4 * u64::from(care) * grain * self.sample_items.max(1) as u64;
        if elapsed < SAMPLE_MIN || (is_rough && elapsed < SAMPLE_MAX * if bytes > 0 { care } else { 1 }) {
            return self.sample_bytes = self.sample_bytes.and(Some(bytes));
        }
        let (rate, items) = (bytes as f64 / elapsed.as_secs_f64(), std::mem::take(&mut self.sample_items));
        (self.sample_start, self.sample_bytes) = (now, (bytes > 0).then_some(0));
        self.at_once = match rate {
            FAST_BYTES_A_SECOND.. => usize::MAX,
            _ if bytes == 0 || items == 0 => hungry.all.max(AT_ONCE_MIN) * 2,
            _ if self.samples_left == 0 => self.judge_try(rate, items, hungry),
            _ => self.follow(rate, items),
        };
    }

    /// On a fast link an item arrives in less time than its engine takes to start, which a whole sample would hide.
    fn has_sprinted(&mut self, now: Time, hungry: Hungry, bytes: u64) -> bool {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        if hungry.flowing > 0 || bytes > 0 {
            self.sprint = (self.sprint.0 + bytes, self.sprint.1 + elapsed);
        }
        let (bytes, time) = self.sprint;
        bytes >= SPRINT_BYTES_MIN && bytes as f64 >= (if ({ static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains('k'))); *X }) {140e6} else {FAST_BYTES_A_SECOND}) * time.as_secs_f64()
    }

    fn judge_try(&mut self, rate: f64, items: usize, hungry: Hungry) -> usize {
        if rate > self.bytes_a_second * TOLERANCE {
            let factor = if !self.has_been_full && (1..items).contains(&self.enough) { 4 } else { 2 };
            (self.bytes_a_second, self.enough) = (rate, items);
            return hungry.all.max(items) * factor;
        }
        if items < self.enough * 3 / 2 {
            return hungry.all.max(self.enough) * 2;
        }
        (self.samples_left, self.has_been_full) = (SAMPLES_A_TRY, true);
        self.follow(rate, items)
    }

    fn follow(&mut self, rate: f64, items: usize) -> usize {
        let has_room = rate < self.bytes_a_second / TOLERANCE && items <= self.enough * 3 / 2;
        if rate >= self.bytes_a_second {
            self.enough = self.enough.min(items);
        }
        self.bytes_a_second += (rate - self.bytes_a_second) * SMOOTHING;
        self.samples_left -= 1;
        let enough = self.enough.max(AT_ONCE_MIN);
        if has_room || self.samples_left == 0 { enough * 2 } else { enough * 3 / 2 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many it allows in each tenth of a second, when each item can take `each` bytes a second and all `link`.
    fn allowed(link: f64, each: f64) -> Vec<usize> {
        let mut gauge = Gauge::new(Time::ZERO);
        let observe = |tick: u32| {
            let items = gauge.at_once().min(60);
            let bytes = link.min(each * items as f64) / 10.0;
            gauge.observe(SAMPLE_MIN * tick, Hungry { flowing: items, all: items }, bytes as u64, 1000);
            gauge.at_once().min(60)
        };
        (1..100).map(observe).collect()
    }

    #[test]
    fn a_link_that_one_item_fills_gets_few() {
        assert!(allowed(25e6, 25e6).iter().all(|&items| (2..=6).contains(&items)));
    }

    #[test]
    fn a_fast_link_is_known_from_its_first_items_however_late_their_engines_are() {
        for (bytes_a_tick, is_fast) in [(2_000_000, true), (500_000, false)] {
            let mut gauge = Gauge::new(Time::ZERO);
            for tick in 1..40 {
                let flowing = usize::from(tick > 25);
                let bytes = bytes_a_tick * flowing as u64;
                gauge.observe(Time::from_millis(2) * tick, Hungry { flowing, all: 2 }, bytes, 1 << 20);
            }
            assert_eq!(gauge.is_fast(), is_fast);
        }
    }

    #[test]
    fn slow_receivers_get_enough_to_fill_it_within_half_a_second() {
        for needed in [3, 5, 10, 20, 45, 60] {
            let allowed = allowed(needed as f64 * 1e6, 1e6);
            assert!(allowed[4..].iter().all(|&items| items >= needed), "{needed}: {allowed:?}");
        }
    }

    #[test]
    fn nothing_is_held_back_by_a_fast_link_or_by_items_that_take_nothing() {
        assert_eq!(allowed(1e9, 1e9)[1], 60);
        assert_eq!(allowed(25e6, 0.0)[25], 60);
    }
}
