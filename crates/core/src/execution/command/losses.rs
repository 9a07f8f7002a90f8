//! Bounds how often one engine starts a command again that it has lost. The command itself may be the cause.

use super::CommandRun;
use crate::execution::{Execution, NodeId};
use offshoot_graph::CommandOutcome;

/// Far more than its neighbours are likely to cost a sound command.
const LOSSES_MAX: u8 = 20;
/// A SIGKILL that hit this command alone is more evidence against it.
const LOSSES_A_KILL: u8 = 4;
/// A pause of the root is seldom the command's doing.
const LAPSES_MAX: u8 = 40;
const STALLS_ROOT: &str = "the root has stood still for a whole lease in each of its attempts. It may be making that \
    machine swap: put it `on engine()`, or raise --lease";

impl Execution {
    /// Gives any other outcome back as it is.
    pub(super) fn count_loss(&mut self, id: NodeId, outcome: CommandOutcome) -> CommandOutcome {
        let &mut CommandRun { created_at, is_interrupted, .. } = self.command(id);
        let (losses, why) = match outcome {
            CommandOutcome::Killed => (
                LOSSES_A_KILL,
                "SIGKILL has ended it too often, which is never a result. Its machine may be short of memory. If the \
                 command kills itself, as `kill -KILL $$` does, have it exit with a status instead",
            ),
            CommandOutcome::Lost if self.placement.was_unsure_since(created_at) => return outcome,
            CommandOutcome::Lost if !is_interrupted && !self.placement.has_lapsed_since(created_at) => (
                1,
                "its engine has lost it too often. It, or something else on that machine, may be killing the guard \
                 that started it, as `kill -9 $PPID` does, or removing the engine's files",
            ),
            CommandOutcome::Lost if !is_interrupted && self.placement.has_lapsed_wholly_since(created_at) => {
                return self.count_lapse(id, created_at);
            }
            _ => return outcome,
        };
        self.count_work(id, false);
        let node = &mut self.nodes[id];
        if node.step().restarts() && node.worked >= crate::STEADY_TIME {
            node.losses = 0;
        }
        node.losses = node.losses.saturating_add(losses);
        if node.losses < LOSSES_MAX { CommandOutcome::Lost } else { CommandOutcome::Trouble(why.into()) }
    }

    fn count_lapse(&mut self, id: NodeId, created_at: crate::Time) -> CommandOutcome {
        let node = &mut self.nodes[id];
        node.lapses = if self.now - created_at < crate::STEADY_TIME { node.lapses.saturating_add(1) } else { 0 };
        if node.lapses < LAPSES_MAX { CommandOutcome::Lost } else { CommandOutcome::Trouble(STALLS_ROOT.into()) }
    }
}
