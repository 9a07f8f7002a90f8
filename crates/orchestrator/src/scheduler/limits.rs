//! The capacity, the quotas and the rate of starts.

use crate::backend::Placement;
use crate::{LocalOptions, Quota};
use offshoot_fleet::is_among;
use offshoot_graph::Needs;
use std::time::Duration;

pub(super) struct Limits {
    /// Each with the engines that count against it. The capacity is the last, as a quota on all engines.
    quotas: Vec<(Quota, u32)>,
    start_gap: Duration,
    next_start: Duration,
}

impl Limits {
    pub fn new(options: &LocalOptions) -> Self {
        let capacity = Quota { among: Needs::default(), engines: options.capacity.unwrap_or(u32::MAX) };
        Self {
            quotas: options.quotas.iter().cloned().chain([capacity]).map(|quota| (quota, 0)).collect(),
            start_gap: options.starts_per_second.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(1.0 / rate)),
            next_start: Duration::ZERO,
        }
    }

    /// Why no such engine can ever start.
    pub fn forbids(&self, needs: &Needs) -> Option<String> {
        let (quota, _) = self.quotas.iter().find(|(quota, _)| quota.engines == 0 && is_among(needs, &quota.among))?;
        Some(format!("{} is 0", name(quota)))
    }

    /// `besides` gives the places among a kind that no run holds.
    pub fn full(&self, needs: &Needs, besides: impl Fn(&Needs) -> usize) -> Option<Placement> {
        let (quota, _) = self.quotas.iter().find(|(quota, used)| {
            is_among(needs, &quota.among) && *used as usize + besides(&quota.among) >= quota.engines as usize
        })?;
        Some(Placement::Full {
            reason: format!("{} is {}, and all are in use", name(quota), quota.engines),
            among: quota.among.clone(),
        })
    }

    /// The quotas that have more engines than they allow.
    pub fn passed(&self) -> impl Iterator<Item = &Quota> {
        self.quotas.iter().filter(|(quota, used)| *used > quota.engines).map(|(quota, _)| quota)
    }

    pub fn room_for(&self, needs: &Needs) -> usize {
        let quotas = self.quotas.iter().filter(|(quota, _)| is_among(needs, &quota.among));
        quotas.map(|(quota, used)| quota.engines.saturating_sub(*used) as usize).min().unwrap_or(usize::MAX)
    }

    pub fn take(&mut self, needs: &Needs) {
        self.counts(needs).for_each(|used| *used += 1);
    }

    pub fn give_back(&mut self, needs: &Needs) {
        self.counts(needs).for_each(|used| *used -= 1);
    }

    pub fn held(&self) -> u32 {
        self.quotas.last().map_or(0, |(_, used)| *used)
    }

    pub fn next_start(&self) -> Duration {
        self.next_start
    }

    /// It isn't known until then how many engines there are, which matters only if there is a limit.
    pub fn start_nothing_before(&mut self, time: Duration) {
        if self.quotas.iter().any(|(quota, _)| quota.engines < u32::MAX) {
            self.next_start = self.next_start.max(time);
        }
    }

    pub fn note_start(&mut self, now: Duration) {
        self.next_start = now + self.start_gap;
    }

    fn counts(&mut self, needs: &Needs) -> impl Iterator<Item = &mut u32> {
        self.quotas.iter_mut().filter(|(quota, _)| is_among(needs, &quota.among)).map(|(_, used)| used)
    }
}

fn name(quota: &Quota) -> String {
    if quota.among == Needs::default() {
        "the orchestrator's capacity".to_owned()
    } else {
        format!("the quota for {}", quota.among)
    }
}
