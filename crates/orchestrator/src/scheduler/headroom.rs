//! Keeps a few places free while short runs keep coming, so that they needn't wait for a long run's item to end.
//!
//! Nothing is taken back for that: places that fall free just don't go to a long run of a team that has its share.

use super::{Rank, Scheduler};
use crate::backend::Backend;
use offshoot_fleet::Priority;
use offshoot_graph::Needs;

pub(super) const REASON: &str = "the last few places are kept for short runs";
/// At most one place is kept for this many engines of its kind, which bounds what it costs.
const ENGINES_A_PLACE: usize = 14;
/// And one for this many runs that have lately begun with that kind.
const ARRIVALS_A_PLACE: usize = 3;

impl<B: Backend> Scheduler<B> {
    pub(super) fn is_kept_for_short_runs(&self, rank: Rank, needs: &Needs) -> bool {
        let run = &self.runs[&rank.key.session];
        if rank.priority.0 == Priority::Essential || run.length == 0 {
            return false;
        }
        let kept = (self.stock.in_use(needs) / ENGINES_A_PLACE).min(self.admission.arrivals(needs) / ARRIVALS_A_PLACE);
        if kept == 0 || self.held_by(&run.team) < self.equal_share() {
            return false;
        }
        let on_machines = self.backend.room_for(needs, kept + 1).map(|room| room + self.stock.places_among(needs));
        (1..=kept).contains(&on_machines.unwrap_or(usize::MAX).min(self.limits.room_for(needs)))
    }
}
