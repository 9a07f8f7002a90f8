//! How much output may be copied to the run's state for each second of work. Every such copy crosses the root's one link, and
//! is later read from there, so a crowd of engines shares what a few would get.

use super::Coordinator;
use crate::Peer;
use crate::wire::FromRoot;

/// Up to this many engines each get the whole rate.
const FEW_ENGINES: u64 = 8;

pub(super) struct CopyRate {
    whole: u64,
    /// The most engines so far, in steps, since each is told to them all. What a crowd has made is as large once it has left.
    crowd: u64,
    told: u64,
}

impl CopyRate {
    pub fn new(whole: u64) -> Self {
        Self { whole, crowd: FEW_ENGINES, told: whole }
    }

    /// Gives the rate if it has changed.
    fn review(&mut self, engines: u64, has_room: bool) -> Option<u64> {
        self.crowd = self.crowd.max(engines.next_power_of_two());
        let rate = if has_room { self.whole.div_ceil(self.crowd / FEW_ENGINES) } else { 0 };
        (std::mem::replace(&mut self.told, rate) != rate).then_some(rate)
    }
}

impl Coordinator {
    pub(super) fn review_copy_rate(&mut self) {
        let engines = self.members.len().saturating_sub(1) as u64;
        if let Some(rate) = self.copy_rate.review(engines, !self.has_enough_copies()) {
            let peers = Vec::from_iter(self.members.values().map(|member| member.peer));
            peers.into_iter().for_each(|to| self.tell(to, FromRoot::CopyRate(rate)));
        }
    }

    pub(super) fn tell_copy_rate(&mut self, newcomer: Peer) {
        if self.copy_rate.told != self.copy_rate.whole {
            self.tell(newcomer, FromRoot::CopyRate(self.copy_rate.told));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_halves_as_the_engines_double_and_ends_with_the_room() {
        let mut rate = CopyRate::new(1600);
        let told = [8, 9, 8, 9, 80, 1].map(|engines| rate.review(engines, true));
        assert_eq!(told, [None, Some(800), None, None, Some(100), None]);
        assert_eq!([1, 80].map(|engines| rate.review(engines, false)), [Some(0), None]);
    }
}
