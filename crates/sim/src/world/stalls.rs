//! Engines that are held up in part or for moments, and the thread that renews their leases meanwhile.

use super::machine::Task;
use super::{Checked, Due, World};
use offshoot_core::{Action, EngineId, Message, Peer, Renewals, Time};

/// Between two stops an engine runs for this share of the longest.
const RUNS_A_STOP: u32 = 22;

#[derive(Debug)]
pub enum LeaseTask {
    Message(Peer, Box<Message>),
    Timer,
}

#[derive(Clone, Copy, Debug)]
pub struct Stutter {
    longest: Time,
    until: Time,
    is_stopped: bool,
}

impl World<'_> {
    /// Holds up the engine's core, but not the rest of its process.
    pub(super) fn occupy(&mut self, id: EngineId) {
        let machine = self.machine(id);
        machine.is_only_busy = machine.held.is_none();
        machine.held.get_or_insert_default();
        self.count("cores kept busy");
        self.set_lease_timer(id);
    }

    /// A core that isn't held up is never late.
    fn set_lease_timer(&mut self, id: EngineId) {
        let machine = self.machine(id);
        let Some(due) = machine.core.leases().poll_timeout().filter(|_| machine.is_only_busy) else { return };
        let time = due.saturating_sub(machine.skew).max(self.now);
        self.at(time, Due::On(id, Task::Lease(LeaseTask::Timer)));
    }

    pub(super) fn renew(&mut self, id: EngineId, task: LeaseTask) -> Checked {
        self.trace(format_args!("#{id} < beside the core: {task:?}"));
        let (leases, skew) = (self.machines[&id].core.leases(), self.machines[&id].skew);
        let renewals = match &task {
            LeaseTask::Message(from, message) => leases.handle(self.now + skew, *from, message),
            LeaseTask::Timer => leases.tick(self.now + skew),
        };
        if matches!(task, LeaseTask::Timer) {
            self.set_lease_timer(id);
        }
        self.carry_out(id, renewals)
    }

    pub(super) fn carry_out(&mut self, id: EngineId, Renewals { messages, until }: Renewals) -> Checked {
        let skew = self.machines[&id].skew;
        let sends = messages.into_iter().map(|(to, message)| Action::Send { to, message });
        until.map(Action::LeaseUntil).into_iter().chain(sends).try_for_each(|it| self.check_and_act(id, it, skew))
    }

    /// The engine's process keeps being stopped, out of step with others, as when its processors are taken away.
    pub(super) fn begin_stutter(&mut self, id: EngineId, longest: Time, until: Time) {
        self.progress_at = self.progress_at.max(until + longest);
        let time = self.now + self.dice.within(longest);
        self.at(time, Due::Stutter(id, Stutter { longest, until, is_stopped: false }));
    }

    pub(super) fn stutter(&mut self, id: EngineId, stutter: Stutter) -> Checked {
        let Stutter { longest, until, is_stopped } = stutter;
        let Some(machine) = self.machines.get_mut(&id) else { return Ok(()) };
        let pause = if is_stopped {
            self.wake(id)?;
            longest / RUNS_A_STOP
        } else if self.now < until && machine.held.is_none() {
            machine.held = Some(Vec::new());
            self.count("short stops");
            longest / 3 + self.dice.within(longest * 2 / 3)
        } else {
            return Ok(());
        };
        self.at(self.now + pause, Due::Stutter(id, Stutter { is_stopped: !is_stopped, ..stutter }));
        Ok(())
    }
}
