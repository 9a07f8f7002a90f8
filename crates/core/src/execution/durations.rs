//! How long the items of the root's outermost `each` steps took, in earlier runs and in this one.

use crate::placement::Hosts;
use offshoot_fleet::Past;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::net::IpAddr;

/// Of one `each`. With more, the last few to end hardly matter.
pub(super) const ITEMS_MAX: usize = 20_000;
const STEPS_MAX: usize = 32;
/// Input order is kept unless it takes this many times as long as the longest first.
const GAIN_MIN: f64 = 1.03;
/// A host's first items are judged only by how long others are, so its figure starts as if it had had this many usual ones.
const USUAL_ITEMS: f32 = 12.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// A hash of the item's label or value.
    pub key: u32,
    /// None ran if its results were cached or restored.
    pub milliseconds: Option<u32>,
    pub host: Option<IpAddr>,
}

/// Milliseconds on a usual host.
pub(super) struct Estimates {
    by_key: BTreeMap<u32, u32>,
    pub mean: u32,
}

impl Estimates {
    pub fn get(&self, key: u32) -> Option<u32> {
        self.by_key.get(&key).copied()
    }
}

/// By the name of the `each`.
#[derive(Default)]
pub(crate) struct Durations {
    earlier: BTreeMap<String, Vec<(u32, u32)>>,
    seen: BTreeMap<String, BTreeMap<u64, Sample>>,
}

fn makespan(lengths: &[u32], slots: usize) -> f64 {
    let mut ends = BinaryHeap::from(vec![Reverse(0_u64); slots]);
    lengths.iter().for_each(|&length| ends.peek_mut().expect("there is a slot").0 += u64::from(length));
    ends.into_iter().map(|end| end.0).max().unwrap_or(0) as f64
}

impl Durations {
    pub fn recall(past: &Past) -> Self {
        Self { earlier: past.items.clone(), seen: BTreeMap::new() }
    }

    pub(super) fn estimates(&self, name: &str) -> Option<Estimates> {
        let items = self.earlier.get(name).filter(|items| !items.is_empty())?;
        let mean = items.iter().map(|&(_, length)| u64::from(length)).sum::<u64>() / items.len() as u64;
        Some(Estimates { by_key: items.iter().copied().collect(), mean: mean as u32 })
    }

    /// Whether the earlier items would have ended sooner with the longest first. A pool may have fewer slots than `width`.
    pub(super) fn does_order_matter(&self, name: &str, width: u64) -> bool {
        let in_order = Vec::from_iter(self.earlier.get(name).into_iter().flatten().map(|&(_, length)| length));
        let mut sorted = in_order.clone();
        sorted.sort_by_key(|&length| Reverse(length));
        let widths = std::iter::successors(Some(width.min(sorted.len() as u64) as usize), |slots| Some(slots / 2));
        widths
            .take_while(|&slots| slots > 1)
            .any(|slots| makespan(&in_order, slots) > makespan(&sorted, slots) * GAIN_MIN)
    }

    pub(super) fn note(&mut self, name: &str, number: u64, sample: Sample) {
        if self.seen.len() < STEPS_MAX || self.seen.contains_key(name) {
            let known = self.seen.entry(name.into()).or_default().entry(number).or_insert(sample);
            *known = if sample.milliseconds.is_some() { sample } else { *known };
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
