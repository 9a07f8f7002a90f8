//! Makes the weather's strikes happen, to whichever engines are alive at the time.

use super::ending::Phase;
use super::machine::Task;
use super::network::Partition;
use super::{Checked, Due, World};
use crate::ambush::Cue;
use crate::scenario::Hazard;
use offshoot_core::{EngineId, Input, Request, Time};

impl World<'_> {
    pub(super) fn strike(&mut self) -> Checked {
        while let Some((_, hazard)) = self.weather.strikes.pop_front_if(|(step, _)| *step <= self.steps) {
            let children: Vec<EngineId> = self.machines.keys().copied().filter(|id| *id != self.root).collect();
            let child = self.dice.pick(&children);
            let root = self.machines.contains_key(&self.root).then_some(self.root);
            let victim = match hazard {
                Hazard::Freeze if self.dice.percent(15) => root,
                Hazard::Kill | Hazard::Wave | Hazard::Vanish | Hazard::Freeze | Hazard::Partition => child,
                Hazard::Drain | Hazard::Leave => child,
                Hazard::LostCommand => {
                    let busy = self.machines.iter().filter(|(_, machine)| !machine.commands.is_empty());
                    self.dice.pick(&busy.map(|(id, _)| *id).collect::<Vec<_>>())
                }
                _ => root,
            };
            let Some(victim) = victim else { continue };
            self.inflict(hazard, victim)?;
        }
        Ok(())
    }

    pub(super) fn cue(&mut self, cue: Cue, engine: EngineId) {
        let Some(ambush) = self.weather.ambushes.pop_front_if(|ambush| ambush.cues.contains(&cue)) else { return };
        let lineage = std::iter::successors(Some(engine), |&below| self.leases.parent_of(below));
        let victim = lineage.take(ambush.height + 1).last().unwrap_or(engine);
        let time = self.soon(ambush.delay_max);
        self.at(time, Due::Ambush(ambush.hazard, victim));
    }

    pub(super) fn spring(&mut self, hazard: Hazard, victim: EngineId) -> Checked {
        match hazard {
            _ if !matches!(self.phase, Phase::Running { .. }) => Ok(()),
            Hazard::RootCrash | Hazard::PowerLoss | Hazard::Cancel | Hazard::HandOff => self.inflict(hazard, self.root),
            _ if !self.machines.contains_key(&victim) => Ok(()),
            Hazard::Kill | Hazard::Vanish if victim == self.root => self.inflict(Hazard::RootCrash, victim),
            _ => self.inflict(hazard, victim),
        }
    }

    pub(super) fn note_strike(&mut self, hazard: Hazard, victim: EngineId) {
        self.trace(format_args!("!! {hazard:?} #{victim}"));
        self.count(&format!("struck by {hazard:?}"));
        if let (Some(losses), Hazard::Kill | Hazard::Wave | Hazard::Vanish | Hazard::RootCrash) =
            (&mut self.losses, hazard)
        {
            losses.note_kill(victim, self.leases.below(victim).collect(), self.now);
        }
        self.record.destruction |= hazard.destroys();
        self.effort.strikes.extend((hazard != Hazard::Status).then_some(hazard));
        self.progress();
    }

    pub(super) fn inflict(&mut self, hazard: Hazard, victim: EngineId) -> Checked {
        self.note_strike(hazard, victim);
        match hazard {
            Hazard::Kill | Hazard::Wave => self.kill(victim, true),
            Hazard::Vanish => self.kill(victim, false),
            Hazard::Freeze => {
                let until = self.outage();
                if self.scenario.has_bucket && self.dice.percent(70) {
                    self.silence_store(until);
                    return Ok(());
                }
                if self.scenario.has_stalls && self.dice.percent(40) {
                    let longest = self.scenario.settings.lease / self.dice.one_of([2, 4, 8]);
                    let engines = Vec::from_iter(self.machines.keys().copied());
                    engines.into_iter().for_each(|engine| self.begin_stutter(engine, longest, until));
                    return Ok(());
                }
                if (victim == self.root || self.scenario.has_stalls) && self.steps.is_multiple_of(2) {
                    self.occupy(victim);
                }
                self.machine(victim).held.get_or_insert_default();
                self.at(until, Due::Wake(victim));
            }
            Hazard::Partition => {
                let (partition, until) = (self.draw_partition(victim), self.outage());
                let id = self.partition(partition);
                self.at(until, Due::Heal(id));
            }
            Hazard::LostCommand => {
                let commands: Vec<u64> = self.machine(victim).commands.keys().copied().collect();
                self.dice.pick(&commands).into_iter().for_each(|command| self.lose_command(victim, command));
            }
            Hazard::RootCrash | Hazard::PowerLoss => self.crash_root(hazard == Hazard::PowerLoss),
            Hazard::HandOff => {
                let name = self.dice.pick(&self.scenario.lets).unwrap_or_default();
                return self.ask(Request::HandOff(name));
            }
            Hazard::Drain => return self.ask(Request::Drain(victim)),
            Hazard::Leave if victim.is_multiple_of(3) => return self.perform(victim, Task::Input(Input::ShortOfDisk)),
            Hazard::Leave if self.scenario.gives_notice => {
                let notice = self.scenario.settings.lease * (victim % 8) as u32 / 8;
                return self.perform(victim, Task::Input(Input::LeaveWithin(notice)));
            }
            Hazard::Leave => return self.perform(victim, Task::Input(Input::Leave)),
            Hazard::Cancel => {
                self.record.cancelled = true;
                return self.ask(Request::Cancel);
            }
            Hazard::Status => return self.ask(Request::Status),
            Hazard::Starve => self.orchestrator.starving = self.weather.deadline.is_some(),
            lasting => unreachable!("{lasting:?} doesn't strike"),
        }
        Ok(())
    }

    pub(super) fn ask(&mut self, request: Request) -> Checked {
        self.perform(self.root, Task::Input(Input::Request { id: self.steps, request }))
    }

    pub(super) fn kill(&mut self, victim: EngineId, noticed: bool) {
        for (_, to) in self.network.pairs().filter(|(from, _)| *from == victim).collect::<Vec<_>>() {
            self.may_lose_letters(victim, to);
        }
        self.remove(victim, noticed);
    }

    /// When a freeze or a partition ends: well within the lease, about at its end, or long after.
    fn outage(&mut self) -> Time {
        let lease = self.scenario.settings.lease;
        let (least, spread) = self.dice.one_of([(Time::ZERO, lease / 2), (lease / 2, lease), (lease, lease * 3)]);
        let until = self.now + least + self.dice.within(spread);
        self.progress_at = self.progress_at.max(until);
        until
    }

    fn draw_partition(&mut self, victim: EngineId) -> Partition {
        let alive = |id: &EngineId| self.machines.contains_key(id);
        let pairs: Vec<_> = self.network.pairs().filter(|(from, to)| alive(from) && alive(to)).collect();
        match (self.dice.range(0..=4), self.dice.pick(&pairs)) {
            (0, Some((from, to))) => Partition::Pair(from, to),
            (1, Some((from, to))) => Partition::OneWay(from, to),
            (2, _) => Partition::Island(self.machines.keys().copied().filter(|_| self.dice.percent(50)).collect()),
            _ => Partition::Island([victim].into()),
        }
    }

    pub(super) fn wake(&mut self, engine: EngineId) -> Checked {
        let Some(held) = self.machines.get_mut(&engine).and_then(|machine| machine.held.take()) else { return Ok(()) };
        self.machine(engine).is_only_busy = false;
        self.trace(format_args!("!! #{engine} wakes"));
        // Nothing says that a process which wakes sees its timer before its sockets.
        let timers_last = self.dice.percent(50);
        let (last, first): (Vec<_>, Vec<_>) =
            held.into_iter().partition(|task| timers_last && matches!(task, Task::Timer(_)));
        first.into_iter().chain(last).try_for_each(|task| self.perform(engine, task))
    }
}
