//! The asks of one engine, as the engine that answers them has heard them.

use super::{FREQUENT_ASKS_A_LEASE, Terms};
use crate::wire::Lease;
use crate::{Peer, Time};
use std::collections::VecDeque;

/// As many as a child sends in a lease.
const ARRIVALS_MAX: usize = FREQUENT_ASKS_A_LEASE as usize;

#[derive(Debug)]
struct Ask {
    from: Peer,
    /// On its sender's clock.
    sent: Time,
    /// The most that has been granted for it.
    granted: Option<Time>,
}

#[derive(Debug, Default)]
pub(super) struct Asks {
    /// When the latest arrived, or the engine was adopted.
    pub heard: Time,
    latest: Option<Ask>,
    /// When each of those before that was sent, on its sender's clock, and when it was heard. The oldest is first.
    arrivals: VecDeque<(Time, Time)>,
}

impl Asks {
    pub fn since(heard: Time) -> Self {
        Self { heard, ..Self::default() }
    }

    pub fn latest_sent(&self) -> Option<Time> {
        self.latest.as_ref().map(|ask| ask.sent)
    }

    /// They may come twice, and in any order. Says whether this one is news.
    pub fn note(&mut self, now: Time, from: Peer, sent: Time) -> bool {
        if self.latest_sent() >= Some(sent) {
            return false;
        }
        if self.arrivals.len() == ARRIVALS_MAX {
            self.arrivals.pop_front();
        }
        self.arrivals.extend(self.latest_sent().map(|sent| (sent, self.heard)));
        (self.heard, self.latest) = (self.heard.max(now), Some(Ask { from, sent, granted: None }));
        true
    }

    /// When the latest had certainly been sent, on this engine's clock. An earlier one that came more quickly gives a
    /// closer bound. Only those of the last lease count, so that a difference between the clocks can't build up.
    fn sent_by(&self, lease: Time) -> Time {
        let Some(latest) = self.latest_sent() else { return self.heard };
        let recent = self.arrivals.iter().filter(|(_, heard)| self.heard - *heard < lease);
        recent.map(|&(sent, heard)| heard.saturating_add(latest - sent)).fold(self.heard, Time::min)
    }

    pub fn grantable(&self, Terms { lease, limit, .. }: Terms) -> Time {
        lease.min(limit.saturating_sub(self.sent_by(lease)))
    }

    /// The answer to the latest, if that is the first, or adds more than `gain_min` to those before.
    pub fn answer(&mut self, terms: Terms, gain_min: Time) -> Option<(Peer, Lease)> {
        let length = self.grantable(terms);
        let ask = self.latest.as_mut().filter(|ask| ask.granted.is_none_or(|granted| granted + gain_min < length))?;
        ask.granted = Some(length);
        Some((ask.from, Lease::Grant { sent: ask.sent, length, at: terms.now }))
    }
}
