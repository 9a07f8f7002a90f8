//! Compresses stream data for a peer whose link is the limit, for as long as the data shrinks.
//!
//! The link drops a message once it has been acknowledged, so watching for that tells how long messages wait, and how
//! fast they go meanwhile. Nothing but stream data comes here, so a secret is never compressed beside other data.

use bytes::Bytes;
use offshoot_core::{EngineId, Time};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Zstandard's level, by the fastest link on which it takes about half a core.
const LEVELS: [(f64, i32); 2] = [(60e6, 3), (200e6, GENTLEST_LEVEL)];
/// The fastest that codes entropy. It also does best on text with many random numbers, as in logs.
const GENTLEST_LEVEL: i32 = 1;
/// So one message in this many is compressed at both levels, and the next ones at the better.
const CONTEST_MESSAGES: u32 = 16;
/// How long messages must have waited without a break for their rate to say anything about the link.
const SAMPLE: Time = Time::from_millis(50);
/// Compressing may itself empty the queue, so it goes on for this long after the link was last the limit.
const MEMORY: Time = Time::from_secs(2);
/// After data that doesn't shrink, twice as many messages go untried each time, up to this many.
const UNTRIED_MAX: u32 = 128;
/// A larger message is one large value. The limit also bounds what a receiver allocates.
const PLAIN_BYTES_MAX: usize = 4 << 20;
/// How many of a message's bytes are looked at, to see whether it is like noise.
const GLANCE_BYTES: usize = 1024;

/// What is known of one engine's links, and of the data that goes over them.
#[derive(Default)]
pub struct Squeezes {
    /// All of them together. Each of many peers may get too little to show that the engine's own link is the limit.
    own: Arc<Mutex<Link>>,
    peers: BTreeMap<EngineId, Squeeze>,
}

impl Squeezes {
    pub fn towards(&mut self, peer: EngineId) -> Squeeze {
        let fresh = || Squeeze { links: [Arc::default(), self.own.clone()], tries: Arc::default() };
        self.peers.entry(peer).or_insert_with(fresh).clone()
    }

    /// `None` unless this engine's own link has lately been the limit.
    pub fn own_level(&self) -> Option<i32> {
        self.own.lock().level(offshoot_os::now())
    }

    /// For an engine that passes on what another sends at this level. Its own link has no queue until that data shrinks.
    pub fn follow_level(&mut self, level: i32) {
        let known = LEVELS.iter().find(|(_, known)| *known == level);
        self.own.lock().level = known.map(|_| (level, offshoot_os::now() + MEMORY));
    }

    pub fn forget(&mut self, peer: EngineId) {
        self.peers.remove(&peer);
    }
}

#[derive(Clone)]
pub struct Squeeze {
    /// To the peer, and to all.
    links: [Arc<Mutex<Link>>; 2],
    /// For data that looks like noise, and for the rest. A build has both, and the first says nothing of the second.
    tries: Arc<Mutex<[Tries; 2]>>,
}

/// How to compress one message.
#[derive(Clone, Copy)]
pub struct Trial {
    level: i32,
    kind: usize,
}

#[derive(Default)]
struct Link {
    /// Messages that haven't been acknowledged.
    waiting: usize,
    sample_start: Time,
    sample_bytes: usize,
    /// If it was the limit in the last sample, and until when that counts.
    level: Option<(i32, Time)>,
}

impl Link {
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
            let rate = self.sample_bytes as f64 / elapsed.as_secs_f64();
            self.level = LEVELS.iter().find(|(fastest, _)| rate < *fastest).map(|&(_, level)| (level, now + MEMORY));
            (self.sample_start, self.sample_bytes) = (now, 0);
        }
    }

    fn level(&self, now: Time) -> Option<i32> {
        self.level.filter(|&(_, until)| now < until).map(|(level, _)| level)
    }
}

/// How many messages are still to go untried, and how many will after the next that doesn't shrink.
#[derive(Default)]
struct Tries {
    untried: u32,
    next_untried: u32,
    tried: u32,
    is_gentlest_best: bool,
}

impl Tries {
    fn levels(&mut self, affordable: i32) -> Vec<i32> {
        self.tried = (self.tried + 1) % CONTEST_MESSAGES;
        match self.tried {
            1 if affordable != GENTLEST_LEVEL => vec![GENTLEST_LEVEL, affordable],
            _ if self.is_gentlest_best => vec![GENTLEST_LEVEL],
            _ => vec![affordable],
        }
    }

    fn is_due(&mut self) -> bool {
        let is_due = self.untried == 0;
        self.untried = self.untried.saturating_sub(1);
        is_due
    }

    fn on_tried(&mut self, has_shrunk: bool) {
        self.next_untried = if has_shrunk { 0 } else { (self.next_untried * 2).clamp(1, UNTRIED_MAX) };
        self.untried = self.next_untried;
    }
}

/// Whether two bytes from across the message are equal less than twice as often as chance would have it.
fn is_like_noise(parts: &[Bytes]) -> bool {
    let (step, mut counts) = ((length(parts) / GLANCE_BYTES) | 1, [0usize; 256]);
    parts.iter().flat_map(|part| part.iter().step_by(step)).for_each(|&byte| counts[usize::from(byte)] += 1);
    let pairs = |count: usize| count * count.saturating_sub(1);
    counts.into_iter().map(pairs).sum::<usize>() * counts.len() < 2 * pairs(counts.iter().sum())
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
        let now = offshoot_os::now();
        self.squeeze.links.iter().for_each(|link| link.lock().on_acknowledged(now, self.message_bytes));
    }
}

fn length(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

impl Squeeze {
    /// `None` if the message isn't worth trying.
    pub fn trial(&self, parts: &[Bytes]) -> Option<Trial> {
        let now = offshoot_os::now();
        // One engine may feed many slow links, and then the gentler level is the one that it can afford.
        let level = self.links.iter().filter_map(|link| link.lock().level(now)).min()?;
        let kind = usize::from(is_like_noise(parts));
        (length(parts) <= PLAIN_BYTES_MAX && self.tries.lock()[kind].is_due()).then_some(Trial { level, kind })
    }

    /// The message in one smaller part, if it shrinks. Less than a tenth isn't worth the next try.
    pub fn compress(&self, parts: &[Bytes], trial: Trial) -> Option<Bytes> {
        let plain = parts.concat();
        let levels = self.tries.lock()[trial.kind].levels(trial.level);
        let at_level = |level| Some((zstd::bulk::compress(&plain, level).ok()?, level));
        let (packed, level) = levels.iter().copied().filter_map(at_level).min_by_key(|(packed, _)| packed.len())?;
        let tries = &mut self.tries.lock()[trial.kind];
        tries.on_tried(packed.len() < plain.len() / 10 * 9);
        if levels.len() > 1 {
            tries.is_gentlest_best = level == GENTLEST_LEVEL;
        }
        (packed.len() < plain.len() / 100 * 99).then(|| packed.into_boxed_slice().into())
    }

    /// Comes just before a message is given to the link.
    pub fn watch(&self, parts: &mut [Bytes]) {
        let message_bytes = length(parts);
        if let Some(largest) = parts.iter_mut().max_by_key(|part| part.len()) {
            let now = offshoot_os::now();
            self.links.iter().for_each(|link| link.lock().on_sent(now));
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
    fn load(state: &mut Link, megabytes_a_second: u32) -> Time {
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
        for (speed, level) in [(12, Some(3)), (125, Some(1)), (1250, None)] {
            let mut link = Link::default();
            let now = load(&mut link, speed);
            assert_eq!([link.level(now), link.level(now + MEMORY)], [level, None], "at {speed} MB/s");
        }
    }

    /// Gives how many of the messages were tried, and how many of those shrank.
    fn offer<'a>(messages: impl Iterator<Item = &'a Bytes>) -> (usize, usize) {
        let squeeze = Squeezes::default().towards(1);
        squeeze.links[1].lock().level = Some((1, Time::MAX));
        let tried = messages.map(std::slice::from_ref).filter_map(|it| Some(squeeze.compress(it, squeeze.trial(it)?)));
        tried.fold((0, 0), |(tried, shrunk), packed| (tried + 1, shrunk + usize::from(packed.is_some())))
    }

    fn noise() -> Bytes {
        let mut dice = fastrand::Rng::with_seed(1);
        std::iter::repeat_with(|| dice.u8(..)).take(20_000).collect()
    }

    #[test]
    fn data_that_does_not_shrink_is_seldom_tried() {
        assert!(matches!(offer(std::iter::repeat_n(&noise(), 10_000)), (50..100, 0)));
    }

    #[test]
    fn text_among_noise_is_always_compressed() {
        let (noise, text) = (noise(), Bytes::from("a line of a log\n".repeat(1200)));
        assert_eq!(offer((0..3000).map(|at| if at % 100 == 99 { &text } else { &noise })).1, 30);
    }

    #[test]
    fn a_message_comes_back_whole_and_one_that_claims_too_much_is_refused() {
        let parts = [Bytes::from("head"), Bytes::from("line\n".repeat(9999))];
        let packed = Squeezes::default().towards(1).compress(&parts, Trial { level: 1, kind: 0 }).unwrap();
        assert_eq!(expand(&packed).unwrap(), parts.concat());
        assert_eq!(expand(&packed[..packed.len() - 1]), None);
        assert_eq!(expand(&zstd::bulk::compress(&vec![0; PLAIN_BYTES_MAX + 1], 1).unwrap()), None);
    }
}
