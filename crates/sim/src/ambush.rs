//! Faults that wait for a step of dormancy. Those that fall at random seldom meet one, and hardly ever twice.

use crate::dice::Dice;
use crate::scenario::Hazard;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// What has just happened on an engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    Offered,
    Orphaned,
    Woken,
    Matched,
    Thawed,
    /// A command has started that had an earlier attempt.
    Restarted,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Ambush {
    /// It waits for the first of these, once the ambush before it has been sprung.
    pub cues: [Cue; 2],
    pub delay_max: Duration,
    pub hazard: Hazard,
    /// How many levels above that engine it strikes, as far as the root.
    pub height: usize,
}

/// The first orphans a command, and the others fall in the recovery from that.
pub fn draw(seed: u64, allowed: &BTreeSet<Hazard>, lease: Duration) -> VecDeque<Ambush> {
    use Cue::{Matched, Offered, Orphaned, Restarted, Thawed, Woken};
    use Hazard::{Cancel, Drain, Freeze, HandOff, Kill, LostCommand, Partition, PowerLoss, RootCrash, Vanish};
    let mut dice = Dice::new(seed, "ambushes");
    let mut hazards = vec![Kill, Kill, Vanish, RootCrash, PowerLoss, Freeze, Partition, Drain];
    let (mut ambushes, mut cues) = (VecDeque::new(), [Offered; 2]);
    for _ in 0..dice.range(1..=4) {
        hazards.retain(|hazard| allowed.contains(hazard));
        let (is_first, Some(hazard)) = (ambushes.is_empty(), dice.pick(&hazards)) else { break };
        let delay_max = lease / if is_first { dice.one_of([1, 4, 50]) } else { dice.one_of([1, 100, 10_000]) };
        ambushes.push_back(Ambush { cues, delay_max, hazard, height: dice.one_of([usize::from(is_first), 1, 2]) });
        hazards.extend([Cancel, HandOff, LostCommand].into_iter().filter(|_| is_first));
        cues = [(); 2].map(|()| dice.one_of([Orphaned, Woken, Matched, Thawed, Restarted]));
    }
    ambushes
}
