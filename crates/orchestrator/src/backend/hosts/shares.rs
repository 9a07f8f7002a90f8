//! GPUs that several engines share, each having asked for a part of one.

use offshoot_graph::Needs;

/// The fullest device that has room for the share, given how much of each is taken. A host's agent and the orchestrator
/// both choose by this, so they agree on what is left.
pub fn fullest_with_room<T>(devices: impl Iterator<Item = (T, u64)>, share: u64) -> Option<T> {
    let fitting = devices.filter(|&(_, taken)| taken.saturating_add(share) <= Needs::WHOLE_GPU);
    fitting.min_by_key(|&(_, taken)| std::cmp::Reverse(taken)).map(|(device, _)| device)
}
