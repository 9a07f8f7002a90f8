//! Gives work up to another host when this one's shortage has ended an attempt that kept to its own limits.

use super::Attempt;
use super::disk::lack_of_room;
use crate::guard::Breach;
use offshoot_graph::Lack;

impl Attempt {
    /// For an attempt that is about to end its run as `over_limit`.
    pub(super) async fn move_if_host_is_short(&self, why: &str) {
        let Some(leave) = self.resources.leave_host.get() else { return };
        // A `once` command couldn't start again, and a stopped one isn't wanted.
        if self.spec.once || self.is_unwanted.initialized() || self.disk_excess.initialized() {
            return;
        }
        let scratch = self.resources.scratch.clone();
        let is_short = self.resources.on_disk(move || lack_of_room(&scratch, None).is_some());
        match self.guard.last_breach() {
            Some(Breach::HostOutOfMemory) => leave(Lack::Memory, why),
            Some(Breach::HostOutOfProcesses) => leave(Lack::Processes, why),
            None if self.disk_lack.initialized() || is_short.await => leave(Lack::Disk, why),
            _ => {}
        }
    }
}
