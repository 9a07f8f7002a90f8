//! How long the items of `each` steps took, in earlier runs and in this one. The root keeps both for the whole run.

use crate::Time;
use crate::placement::Hosts;
use offshoot_fleet::{Past, blank_items};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::net::IpAddr;
use std::sync::Arc;

/// Of one `each`. With more, the last few to end hardly matter.
pub(super) const ITEMS_MAX: usize = 20_000;
const STEPS_MAX: usize = 32;
/// What an item of this run takes, and one of an earlier run.
const SEEN_BYTES: u64 = 160;
const EARLIER_BYTES: u64 = 32;
/// Input order is kept unless it takes this many times as long as the longest first.
const GAIN_MIN: f64 = 1.03;
/// Shorter items differ by chance, and gain more by being sent ahead.
const UNEVEN_MILLISECONDS_MIN: u32 = 300;
/// A host's first items are judged only by how long others are, so its figure starts as if it had had this many usual ones.
const USUAL_ITEMS: f32 = 12.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// A hash of the item's label or value, and of the items around it.
    pub key: u32,
    /// None ran if its results were cached or restored.
    pub milliseconds: Option<u32>,
    pub host: Option<IpAddr>,
}

/// Milliseconds on a usual host.
pub(super) struct Estimates {
    by_key: BTreeMap<u32, u32>,
    pub mean: u32,
    is_uneven: bool,
    /// In input order.
    lengths: Vec<u32>,
}

impl Estimates {
    fn new(items: &[(u32, u32)]) -> Option<Self> {
        let lengths = Vec::from_iter(items.iter().map(|&(_, length)| length));
        let mean = lengths.iter().copied().map(u64::from).sum::<u64>().checked_div(lengths.len() as u64)? as u32;
        let is_uneven = lengths.iter().any(|&length| length >= UNEVEN_MILLISECONDS_MIN.max(mean.saturating_mul(2)));
        Some(Self { by_key: items.iter().copied().collect(), mean, is_uneven, lengths })
    }

    /// Whether the earlier items would have ended sooner with the longest first. A pool may have fewer slots than `width`.
    pub fn does_order_matter(&self, width: u64) -> bool {
        let mut sorted = self.lengths.clone();
        sorted.sort_by_key(|&length| Reverse(length));
        let widths = std::iter::successors(Some(width.min(sorted.len() as u64) as usize), |slots| Some(slots / 2));
        widths
            .take_while(|&slots| slots > 1)
            .any(|slots| makespan(&self.lengths, slots) > makespan(&sorted, slots) * GAIN_MIN)
    }

    /// Whether some are far longer than the rest. It stands in for the above where they are of many runs of one `each`.
    pub fn are_uneven(&self) -> bool {
        self.is_uneven
    }

    pub fn get(&self, key: u32) -> Option<u32> {
        self.by_key.get(&key).copied()
    }
}

/// By the name that an `each` has in all of the items around it: each item's key and length.
pub(crate) type Earlier = BTreeMap<String, Vec<(u32, u32)>>;
/// By that name. Each has the numbers of its item and of those around it.
pub(crate) type Seen = BTreeMap<String, Vec<(Vec<u64>, Sample)>>;

#[derive(Default)]
pub(crate) struct Durations {
    earlier: Earlier,
    estimates: BTreeMap<String, Arc<Estimates>>,
    seen: BTreeMap<String, BTreeMap<Vec<u64>, Sample>>,
    /// When each of those last finished an item.
    finishes: BTreeMap<String, Time>,
    bytes: u64,
    is_full: bool,
}

fn makespan(lengths: &[u32], slots: usize) -> f64 {
    let mut ends = BinaryHeap::from(vec![Reverse(0_u64); slots]);
    lengths.iter().for_each(|&length| ends.peek_mut().expect("there is a slot").0 += u64::from(length));
    ends.into_iter().map(|end| end.0).max().unwrap_or(0) as f64
}

impl Durations {
    pub fn recall(past: &Past) -> Self {
        let mut durations = Self::default();
        durations.add_earlier(past.items.clone());
        durations
    }

    pub(super) fn add_earlier(&mut self, earlier: Earlier) {
        self.estimates.extend(earlier.iter().filter_map(|(name, it)| Some((name.clone(), Estimates::new(it)?.into()))));
        self.earlier.extend(earlier);
        self.recount();
    }

    fn recount(&mut self) {
        self.bytes = self.earlier_bytes() + self.seen.values().map(|it| it.len() as u64 * SEEN_BYTES).sum::<u64>();
    }

    fn earlier_bytes(&self) -> u64 {
        self.earlier.values().map(|it| it.len() as u64 * EARLIER_BYTES).sum()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Lengths only save time, so no more are noted. Earlier runs get half, and their steps with the most items go first.
    pub(super) fn keep_within(&mut self, bytes: u64) {
        while self.bytes > bytes / 2
            && self.earlier_bytes() > bytes / 2
            && let Some(name) = self.earlier.keys().max_by_key(|&name| self.earlier[name].len()).cloned()
        {
            self.earlier.remove(&name);
            self.estimates.remove(&name);
            self.recount();
        }
        self.is_full = self.bytes >= bytes;
    }

    /// For the delegate of the hand-off that has this name.
    pub(super) fn inside(&self, name: &str) -> Earlier {
        let name = blank_items(name);
        let is_inside =
            |own: &str| own.strip_prefix(&name).is_some_and(|rest| rest.is_empty() || rest.starts_with(['/', '[']));
        self.earlier.iter().filter(|(own, _)| is_inside(own)).map(|(own, items)| (own.clone(), items.clone())).collect()
    }

    pub(super) fn estimates(&self, name: &str) -> Option<Arc<Estimates>> {
        self.estimates.get(name).cloned()
    }

    pub(super) fn has_room_for(&self, name: &str) -> bool {
        !self.is_full && self.seen.get(name).map_or(self.seen.len() < STEPS_MAX, |samples| samples.len() < ITEMS_MAX)
    }

    pub(super) fn note(&mut self, name: &str, numbers: Vec<u64>, sample: Sample) {
        if self.has_room_for(name) {
            let known = self.seen.entry(name.into()).or_default().entry(numbers).or_insert_with(|| {
                self.bytes += SEEN_BYTES;
                sample
            });
            *known = if sample.milliseconds.is_some() { sample } else { *known };
        }
    }

    pub(super) fn note_finish(&mut self, name: &str, now: Time) {
        match self.finishes.get_mut(name) {
            Some(at) => *at = now,
            None => _ = self.finishes.insert(name.into(), now),
        }
    }

    pub(super) fn last_finish(&self, name: &str) -> Time {
        self.finishes.get(name).copied().unwrap_or_default()
    }

    /// How long an item of this run has worked, if that was on this host.
    pub(super) fn length_on(&self, name: &str, numbers: &[u64], host: IpAddr) -> Option<Time> {
        let sample = self.seen.get(name)?.get(numbers).filter(|it| it.host == Some(host))?;
        Some(Time::from_millis(sample.milliseconds?.into()))
    }

    /// Whether any item has run on another host than this.
    pub(super) fn has_run_beside(&self, name: &str, host: IpAddr) -> bool {
        self.seen.get(name).into_iter().flat_map(BTreeMap::values).any(|it| it.host.is_some_and(|it| it != host))
    }

    pub(super) fn take_seen(&mut self) -> Option<Seen> {
        let seen = std::mem::take(&mut self.seen).into_iter().map(|(name, samples)| (name, Vec::from_iter(samples)));
        self.recount();
        Some(Seen::from_iter(seen)).filter(|seen| !seen.is_empty())
    }

    pub(super) fn add_seen(&mut self, seen: Seen) {
        for (name, samples) in seen {
            for (numbers, sample) in samples {
                self.note(
                    &name,
                    numbers,
                    Sample {
                        milliseconds: sample.milliseconds.map(|it| it.max(1)),
                        host: sample.milliseconds.and(sample.host),
                        ..sample
                    },
                );
            }
        }
    }

    /// For hosts that have had no item with an estimate: how much longer their items were than the others.
    fn guess_slowness(&self) -> BTreeMap<IpAddr, f32> {
        let mut sums = BTreeMap::<IpAddr, (f32, f32)>::new();
        for samples in self.seen.values() {
            let logs = samples.values().filter_map(|it| Some((it.host?, (it.milliseconds? as f32).ln())));
            let mean = logs.clone().map(|(_, log)| log).sum::<f32>() / logs.clone().count() as f32;
            for (host, log) in logs {
                let (sum, count) = sums.entry(host).or_insert((0.0, USUAL_ITEMS));
                (*sum, *count) = (*sum + log - mean, *count + 1.0);
            }
        }
        sums.into_iter().map(|(host, (sum, count))| (host, (sum / count).exp())).collect()
    }

    /// Only a `complete` run shows that an earlier item is gone.
    pub fn add_to(&self, past: &mut Past, hosts: &Hosts, complete: bool) {
        let mut slowness = self.guess_slowness();
        slowness.iter_mut().for_each(|(&host, guess)| *guess = hosts.slowness(host).unwrap_or(*guess));
        if !slowness.is_empty() {
            past.hosts = slowness.iter().map(|(&host, slowness)| (host, (slowness * 100.0).round() as u16)).collect();
        }
        past.items = if complete { BTreeMap::new() } else { self.earlier.clone() };
        for (name, samples) in &self.seen {
            let earlier = self.estimates(name);
            let length = |sample: &Sample| match sample.milliseconds {
                Some(length) => Some((length as f32 / sample.host.map_or(1.0, |host| slowness[&host])).ceil() as u32),
                None => earlier.as_ref()?.get(sample.key),
            };
            let keys = BTreeSet::from_iter(samples.values().map(|sample| sample.key));
            let unseen = past.items.remove(name).into_iter().flatten().filter(|(key, _)| !keys.contains(key));
            let seen = samples.values().filter_map(|sample| Some((sample.key, length(sample)?)));
            past.items.insert(name.clone(), seen.chain(unseen).take(ITEMS_MAX).collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengths_keep_to_their_share_whatever_an_earlier_run_left() {
        const SHARE: u64 = 1 << 20;
        let step = |items: u32| Vec::from_iter((0..items).map(|key| (key, 5)));
        let mut durations = Durations::default();
        durations.add_earlier([("large".into(), step(20_000)), ("small".into(), step(100))].into());
        for number in 0..20_000 {
            durations.keep_within(SHARE);
            durations.note("small", vec![number], Sample { key: 0, milliseconds: Some(1), host: None });
        }
        assert!(durations.estimates("large").is_none() && durations.estimates("small").is_some());
        assert!((SHARE / 2..=SHARE).contains(&(durations.seen["small"].len() as u64 * SEEN_BYTES)));
    }
}
