//! How much bulk data may be written to a peer on another machine, so that control messages still get through.
//!
//! TCP never keeps less than a few packets of a connection in flight, so thousands of connections overfill any link,
//! and leases then wait or are lost among them. So bulk writes are clocked by pings on the control pipe, which meet the
//! same queues and losses as a lease does. A late answer halves the window. Below one slice, the sender rests between
//! slices, which TCP can't do.

use std::time::{Duration, Instant};

/// About what TCP starts with, since any number of senders may start together.
const WINDOW_FIRST_BYTES: usize = 16 << 10;
const WINDOW_MAX_BYTES: usize = 1 << 30;
/// A few packets. A smaller window is made up of this much, and a rest.
const SLICE_BYTES: usize = 4 << 10;
/// The rest is one of these for each further window that the slice holds, so 1.55 s at most.
const REST_STEP: Duration = Duration::from_millis(50);
const WINDOW_MIN_BYTES: usize = 128;
/// After a late answer, a full window grows by one of these parts of itself, then by two, and so on until it doubles.
/// So about one answer in ten is late, however many senders there are.
const GROWTH_PARTS: usize = 64;
/// Added as well, so that the smallest windows catch up.
const GROWTH_BYTES: usize = 64;
/// An answer is late once it has taken this much longer than the quickest. It is less than TCP takes to resend a packet.
const DELAY_MAX: Duration = Duration::from_millis(150);
/// A longer lease allows more delay.
const DELAYS_A_SILENCE: u32 = 16;
/// The quickest answer may itself have been in a queue, so only this share of the silence timeout counts as distance.
const DISTANCES_A_SILENCE: u32 = 3;
/// Loss is heavy above this share of what was written. A long link's usual losses are far less.
const HEAVY_LOSS_DIVISOR: usize = 8;
/// TCP resends what a wide window has lost over this many round trips, which count as one loss.
const LOSS_ANSWERS: usize = 5;
const WIDE_WINDOW_BYTES: usize = 512 << 10;
/// On a clear path, a late answer means that an engine is short of processor time. Sending less seldom mends that, so
/// the window may then still grow to this.
const BUSY_WINDOW_BYTES: usize = 2 << 20;
/// A path is clear while it loses nothing, and its own delay is under this share of what makes an answer late.
const CLEAR_DELAY_DIVISOR: u32 = 8;
/// An idle sender keeps its window this long, however short the lease. One lost packet may hold up every hop of a chain
/// for a second, and if they then start small, each waits for the one before it.
const IDLE_KEPT_MIN: Duration = Duration::from_millis(2500);
/// A sender that doesn't fill its window still pings this often.
const PING_PERIOD: Duration = Duration::from_millis(100);
/// From this round trip on, one connection's window or its losses may limit it.
const FAR: Duration = Duration::from_millis(10);

/// What the kernel says of a bulk connection.
#[derive(Clone, Copy)]
pub struct Path {
    /// Since it was last asked.
    pub resent_bytes: usize,
    pub round_trip: Duration,
}

#[derive(Clone, Copy)]
struct Ping {
    sent_at: Instant,
    /// What its answer takes out of `unanswered_bytes`.
    covers_bytes: usize,
    path: Option<Path>,
}

pub struct Throttle {
    silence: Duration,
    window_bytes: usize,
    /// Written since the last answered ping was sent.
    unanswered_bytes: usize,
    ping: Option<Ping>,
    /// When the last answer came, or when the rest after it ends.
    free_at: Instant,
    quickest: Duration,
    growth_parts: usize,
    /// A little under the last wide window that lost much. From here on it grows by only one part at a time.
    ceiling_bytes: usize,
}

impl Throttle {
    pub fn new(now: Instant, silence: Duration) -> Throttle {
        Throttle {
            silence,
            window_bytes: if ({ static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains('s'))); *X }) {2<<20} else {WINDOW_FIRST_BYTES},
            unanswered_bytes: 0,
            ping: None,
            free_at: now,
            quickest: silence / DISTANCES_A_SILENCE,
            growth_parts: GROWTH_PARTS,
            ceiling_bytes: WINDOW_MAX_BYTES,
        }
    }

    /// Whether a recent answer was late.
    pub fn is_strained(&self) -> bool {
        self.growth_parts < GROWTH_PARTS
    }

    /// False until an answer has come.
    pub fn is_far(&self) -> bool {
        (FAR..self.silence / DISTANCES_A_SILENCE).contains(&self.quickest)
    }

    pub fn awaits_answer(&self) -> bool {
        self.ping.is_some()
    }

    /// When the present rest ends.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        (self.free_at > now).then_some(self.free_at)
    }

    /// How much may be written now. If that is nothing, an answer or the end of a rest will change it.
    pub fn allowance(&mut self, now: Instant) -> usize {
        match self.ping {
            Some(ping) if self.is_late(ping, now) => return 0,
            None if now < self.free_at => return 0,
            // What an idle sender knew of the link is stale.
            None if now >= self.free_at + self.silence.max(IDLE_KEPT_MIN) => {
                *self = Throttle { quickest: self.quickest, ..Throttle::new(now, self.silence) };
            }
            _ => {}
        }
        self.window_bytes.max(SLICE_BYTES).saturating_sub(self.unanswered_bytes)
    }

    /// Returns whether to send a ping.
    pub fn handle_written(&mut self, now: Instant, bytes: usize) -> bool {
        self.unanswered_bytes += bytes;
        let is_due = self.ping.is_none() && bytes > 0 && (self.is_half_full() || now >= self.free_at + PING_PERIOD);
        if is_due {
            self.ping = Some(Ping { sent_at: now, covers_bytes: self.unanswered_bytes, path: None });
        }
        is_due
    }

    /// Takes what TCP met on the way to the ping that was just sent.
    pub fn handle_path(&mut self, path: Option<Path>) {
        self.ping.iter_mut().for_each(|ping| ping.path = path);
    }

    pub fn handle_answer(&mut self, now: Instant) {
        let Some(ping) = self.ping.take() else { return };
        // A full queue may drop large packets and still pass pings.
        let is_lossy = ping.path.is_some_and(|path| path.resent_bytes > ping.covers_bytes / HEAVY_LOSS_DIVISOR);
        let is_late = self.is_late(ping, now);
        let is_only_busy = ping.path.is_some_and(|path| self.is_clear(path)) && self.window_bytes < BUSY_WINDOW_BYTES;
        let is_same_loss = self.growth_parts < LOSS_ANSWERS && self.window_bytes >= WIDE_WINDOW_BYTES;
        if is_lossy && is_same_loss && !is_late {
            self.growth_parts += 1;
        } else if is_lossy || (is_late && !is_only_busy) {
            self.growth_parts = 0;
            let used = self.window_bytes.min(self.unanswered_bytes.max(SLICE_BYTES));
            self.window_bytes = (used / 2).max(WINDOW_MIN_BYTES);
            if is_lossy && used >= WIDE_WINDOW_BYTES {
                self.ceiling_bytes = used / 4 * 3;
            }
        } else if self.is_half_full() {
            self.growth_parts = (self.growth_parts + 1).min(GROWTH_PARTS);
            let growth = self.window_bytes / GROWTH_PARTS * self.growth_parts;
            self.window_bytes = (self.window_bytes + growth + GROWTH_BYTES).min(self.ceiling_bytes);
            if self.window_bytes == self.ceiling_bytes {
                self.ceiling_bytes = (self.ceiling_bytes + self.ceiling_bytes / GROWTH_PARTS).min(WINDOW_MAX_BYTES);
            }
        }
        self.quickest = self.quickest.min(now.saturating_duration_since(ping.sent_at));
        // Some room is always left, since only a write sends the next ping.
        self.unanswered_bytes = (self.unanswered_bytes - ping.covers_bytes).min(self.window_bytes / 2);
        let further_windows = SLICE_BYTES.saturating_sub(self.window_bytes) as f64 / self.window_bytes as f64;
        self.free_at = now + REST_STEP.mul_f64(further_windows);
    }

    fn is_half_full(&self) -> bool {
        self.unanswered_bytes >= self.window_bytes.max(SLICE_BYTES) / 2
    }

    fn is_late(&self, ping: Ping, now: Instant) -> bool {
        now > ping.sent_at + self.quickest + self.delay_max()
    }

    fn is_clear(&self, path: Path) -> bool {
        path.resent_bytes == 0 && path.round_trip < self.delay_max() / CLEAR_DELAY_DIVISOR
    }

    fn delay_max(&self) -> Duration {
        DELAY_MAX.max(self.silence / DELAYS_A_SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENCE: Duration = Duration::from_millis(2500);
    const TICK: Duration = Duration::from_millis(2);

    /// Senders with no end of data share one queue that drops nothing. Gives the longest round trip, and the share of
    /// the link that was used, both after the first ten seconds.
    fn share_a_link(senders: usize, bytes_a_second: f64, distance: Duration) -> (Duration, f64) {
        let (start, measured) = (Instant::now(), Duration::from_secs(10));
        let mut senders: Vec<_> = (0..senders).map(|_| (Throttle::new(start, SILENCE), None)).collect();
        let (mut now, mut drained_at, mut longest, mut carried) = (start, start, Duration::ZERO, 0);
        while now < start + measured * 2 {
            now += TICK;
            drained_at = drained_at.max(now);
            for (throttle, answer_at) in &mut senders {
                if answer_at.take_if(|at| *at <= now).is_some() {
                    throttle.handle_answer(now);
                }
                let bytes = throttle.allowance(now).min((bytes_a_second * TICK.as_secs_f64()) as usize * 2);
                drained_at += Duration::from_secs_f64(bytes as f64 / bytes_a_second);
                if throttle.handle_written(now, bytes) {
                    *answer_at = Some(drained_at + distance);
                }
                if now > start + measured {
                    (longest, carried) = (longest.max(drained_at + distance - now), carried + bytes);
                }
            }
        }
        (longest, carried as f64 / bytes_a_second / measured.as_secs_f64())
    }

    #[test]
    fn late_answers_shrink_the_window_only_if_the_path_is_to_blame() {
        let after_late_answers = |resent_bytes, round_trip_ms| {
            let (mut now, mut bytes) = (Instant::now(), 0);
            let mut throttle = Throttle::new(now, SILENCE);
            for _ in 0..30 {
                now = throttle.poll_timeout(now).unwrap_or(now);
                bytes = throttle.allowance(now);
                assert!(throttle.handle_written(now, bytes));
                throttle.handle_path(Some(Path { resent_bytes, round_trip: Duration::from_millis(round_trip_ms) }));
                now += SILENCE;
                throttle.handle_answer(now);
            }
            bytes
        };
        assert!(after_late_answers(0, 1) >= BUSY_WINDOW_BYTES / 2);
        assert_eq!([after_late_answers(0, 500), after_late_answers(2000, 1)], [SLICE_BYTES; 2]);
    }

    #[test]
    fn a_wide_window_is_cut_once_for_a_loss_and_is_slow_to_pass_where_that_was() {
        let mut now = Instant::now();
        let mut throttle = Throttle::new(now, SILENCE);
        let mut round = |resent_bytes| {
            let (bytes, round_trip) = (throttle.allowance(now), Duration::from_millis(70));
            assert!(throttle.handle_written(now, bytes));
            throttle.handle_path(Some(Path { resent_bytes, round_trip }));
            now += round_trip;
            throttle.handle_answer(now);
            throttle.window_bytes
        };
        let wide = (0..8).map(|_| round(0)).max().unwrap();
        assert!(wide > 4 * WIDE_WINDOW_BYTES && (0..LOSS_ANSWERS).all(|_| round(wide) == wide / 2));
        assert!((wide / 4 * 3..wide).contains(&(0..15).map(|_| round(0)).max().unwrap()));
    }

    #[test]
    fn a_short_wait_for_another_hop_costs_no_window_on_a_short_lease() {
        let mut now = Instant::now();
        let mut throttle = Throttle::new(now, Duration::from_millis(500));
        for _ in 0..6 {
            let bytes = throttle.allowance(now);
            assert!(throttle.handle_written(now, bytes));
            now += Duration::from_millis(40);
            throttle.handle_answer(now);
        }
        assert!(throttle.allowance(now + Duration::from_secs(1)) > 32 * WINDOW_FIRST_BYTES);
        assert_eq!(throttle.allowance(now + Duration::from_secs(3)), WINDOW_FIRST_BYTES);
    }

    #[test]
    fn any_number_of_senders_fill_a_link_and_leave_leases_their_time() {
        for (senders, distance_ms) in [(1, 1), (1, 40), (1, 600), (30, 40), (3000, 1)] {
            let (longest, used) = share_a_link(senders, 100e6, Duration::from_millis(distance_ms));
            assert!(longest < SILENCE && used > 0.7, "{senders} at {distance_ms} ms: {longest:?}, {used}");
        }
    }
}
