//! Compresses stream data for a peer whose link is the limit, for as long as the data shrinks.
//!
//! The link drops a message once it has been acknowledged, so watching for that tells how long messages wait, and how
//! fast they go meanwhile. Nothing but stream data comes here, so a secret is never compressed beside other data.

use bytes::Bytes;
use offshoot_core::Time;
use parking_lot::Mutex;
use std::sync::Arc;

/// The fastest level that still codes entropy. A core does about 400 MB/s.
const LEVEL: i32 = 1;
/// On a faster link, compressing would take more than half a core.
const SLOW_BYTES_A_SECOND: f64 = 200e6;
/// How long messages must have waited without a break for their rate to say anything about the link.
const SAMPLE: Time = Time::from_millis(50);
/// Compressing may itself empty the queue, so it goes on for this long after the link was last the limit.
const MEMORY: Time = Time::from_secs(2);
/// After data that doesn't shrink, twice as many messages go untried each time, up to this many.
const UNTRIED_MAX: u32 = 128;
/// A larger message is one large value. The limit also bounds what a receiver allocates.
const PLAIN_BYTES_MAX: usize = 4 << 20;

/// What is known of the link to one peer, and of the data that goes over it.
#[derive(Clone, Default)]
pub struct Squeeze(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Messages that haven't been acknowledged.
    waiting: usize,
    sample_start: Time,
    sample_bytes: usize,
    slow_until: Time,
    /// How many messages are still to go untried, and how many will after the next that doesn't shrink.
    untried: u32,
    next_untried: u32,
}

impl State {
    fn on_sent(&mut self, now: Time) {
        if self.waiting == 0 {
            (self.sample_start, self.sample_bytes) = (now, 0);
        }
        self.waiting += 1;
    }

    fn on_acknowledged(&mut self, now: Time, bytes: usize) {
        (self.waiting, self.sample_bytes) = (self.waiting - 1, self.sample_bytes + bytes);
        let elapsed = now.saturating_sub(self.sample_start);
        if elapsed >= SAMPLE && self.waiting > 0 {
            let is_slow = (self.sample_bytes as f64) < elapsed.as_secs_f64() * SLOW_BYTES_A_SECOND;
            self.slow_until = if is_slow { now + MEMORY } else { now };
            (self.sample_start, self.sample_bytes) = (now, 0);
        }
    }

    fn is_worth_trying(&mut self, now: Time) -> bool {
        let is_due = self.untried == 0;
        self.untried = self.untried.saturating_sub(1);
        is_due && now < self.slow_until
    }

    fn on_tried(&mut self, has_shrunk: bool) {
        self.next_untried = if has_shrunk { 0 } else { (self.next_untried * 2).clamp(1, UNTRIED_MAX) };
        self.untried = self.next_untried;
    }
}

/// The largest part of a message on its way.
struct Watched {
    part: Bytes,
    message_bytes: usize,
    squeeze: Squeeze,
}

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.part
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.squeeze.0.lock().on_acknowledged(offshoot_os::now(), self.message_bytes);
    }
}

fn length(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

impl Squeeze {
    pub fn is_worth_trying(&self, parts: &[Bytes]) -> bool {
        length(parts) <= PLAIN_BYTES_MAX && self.0.lock().is_worth_trying(offshoot_os::now())
    }

    /// The message in one smaller part, if it shrinks by a tenth.
    pub fn compress(&self, parts: &[Bytes]) -> Option<Bytes> {
        let plain = parts.concat();
        let packed = zstd::bulk::compress(&plain, LEVEL).ok().filter(|packed| packed.len() < plain.len() / 10 * 9);
        self.0.lock().on_tried(packed.is_some());
        packed.map(|packed| packed.into_boxed_slice().into())
    }

    /// Comes just before a message is given to the link.
    pub fn watch(&self, parts: &mut [Bytes]) {
        let message_bytes = length(parts);
        if let Some(largest) = parts.iter_mut().max_by_key(|part| part.len()) {
            self.0.lock().on_sent(offshoot_os::now());
            *largest = Bytes::from_owner(Watched { part: largest.clone(), message_bytes, squeeze: self.clone() });
        }
    }
}

/// `None` if it is malformed.
pub fn expand(packed: &[u8]) -> Option<Bytes> {
    let length = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    let length = usize::try_from(length).ok().filter(|&length| length <= PLAIN_BYTES_MAX)?;
    zstd::bulk::decompress(packed, length).ok().map(Bytes::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps two messages of a megabyte waiting on a link of this speed, for a second. Gives the time afterwards.
    fn load(state: &mut State, megabytes_a_second: u32) -> Time {
        let mut now = Time::from_secs(100);
        state.on_sent(now);
        for _ in 0..megabytes_a_second {
            state.on_sent(now);
            now += Time::from_secs(1) / megabytes_a_second;
            state.on_acknowledged(now, 1_000_000);
        }
        now
    }

    #[test]
    fn only_a_slow_link_is_worth_compressing_for() {
        for (speed, is_worth_it) in [(12, true), (125, true), (1250, false)] {
            let mut state = State::default();
            let now = load(&mut state, speed);
            assert_eq!(state.is_worth_trying(now), is_worth_it, "at {speed} MB/s");
            assert!(!state.is_worth_trying(now + MEMORY));
        }
    }

    #[test]
    fn data_that_does_not_shrink_is_seldom_tried() {
        let mut state = State::default();
        let now = load(&mut state, 12);
        let tried = (0..10_000).filter(|_| state.is_worth_trying(now).then(|| state.on_tried(false)).is_some());
        assert!((50..100).contains(&tried.count()));
    }

    #[test]
    fn a_message_comes_back_whole_and_one_that_claims_too_much_is_refused() {
        let parts = [Bytes::from("head"), Bytes::from("line\n".repeat(9999))];
        let packed = Squeeze::default().compress(&parts).unwrap();
        assert_eq!(expand(&packed).unwrap(), parts.concat());
        assert_eq!(expand(&packed[..packed.len() - 1]), None);
        assert_eq!(expand(&zstd::bulk::compress(&vec![0; PLAIN_BYTES_MAX + 1], LEVEL).unwrap()), None);
    }
}
