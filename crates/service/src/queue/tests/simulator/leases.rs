//! Machines' pulses, and the leases that roots grant by them. Each machine's clock is its own.

use super::root::{Record, Root};
use super::world::{Machine, World};
use offshoot_custody::{Pulse, Sightings, Silence};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

pub const LEASE: Duration = Duration::from_secs(10);
const LOOK_PERIOD: Duration = Duration::from_secs(1);

impl Machine {
    pub fn now(&self, world: &World) -> Duration {
        world.tasks.now() + self.skew
    }

    /// As `Pulses::recent`.
    async fn recent_pulse(&self, world: &Rc<World>, age_max: Duration) -> Pulse {
        if let Some(pulse) = self.pulse.get().filter(|pulse| pulse.time + age_max >= self.now(world)) {
            return pulse;
        }
        let pulse = Pulse { machine: self.number, time: self.now(world) };
        let put = move |world: &World| _ = world.pulses.borrow_mut().insert(pulse);
        if world.has_mishap(20) {
            let late = world.clone();
            world.tasks.spawn(&Rc::default(), async move {
                late.tasks.sleep(late.up_to(15_000)).await;
                put(&late);
            });
        }
        world.ask_store_aside(self, || put(world)).await;
        if let Some(other) = self.pulse.replace(self.pulse.get().max(Some(pulse))).filter(|it| *it != pulse) {
            world.pulses.borrow_mut().remove(&other.min(pulse));
        }
        pulse
    }
}

pub async fn keep_pulsing(world: Rc<World>, machine: Rc<Machine>) {
    loop {
        machine.recent_pulse(&world, Duration::ZERO).await;
        world.tasks.sleep(LOOK_PERIOD).await;
    }
}

pub async fn keep_sighting(world: Rc<World>, machine: Rc<Machine>, sightings: Rc<RefCell<Sightings>>) {
    loop {
        let listed = world.ask_store_aside(&machine, || world.pulses.borrow().clone()).await;
        sightings.borrow_mut().note(listed, machine.now(&world));
        world.tasks.sleep(LOOK_PERIOD).await;
    }
}

/// For a root that has the run. Without `silences` it was started by hand, and has no use for pulses.
pub async fn begin(world: &Rc<World>, machine: &Rc<Machine>, root: &Rc<Root>, silences: Option<&[Silence]>) {
    let (incarnation, has_pulses) = (root.incarnation.get(), silences.is_some());
    let mut clear_at = machine.now(world) + if incarnation == 1 { Duration::ZERO } else { LEASE };
    let last_roots = root.last_roots_machine.get();
    if let Some(silence) = silences.into_iter().flatten().find(|it| Some(it.last.machine) == last_roots) {
        let listed = world.ask_store(machine, || world.pulses.borrow().clone()).await;
        clear_at = silence.confirm(listed).map_or(clear_at, |since| clear_at.min(since + LEASE));
    }
    let (world, machine, root) = (world.clone(), machine.clone(), root.clone());
    world.clone().tasks.spawn(&root.process.clone(), async move {
        world.tasks.sleep(clear_at.saturating_sub(machine.now(&world))).await;
        let mut is_first = true;
        loop {
            let sure_at =
                if has_pulses { machine.recent_pulse(&world, LEASE / 8).await.time } else { machine.now(&world) };
            let look = |record: &mut Record| {
                let is_own = record.incarnation == incarnation;
                if is_own && has_pulses {
                    record.machine = Some((incarnation, machine.number));
                }
                is_own
            };
            if !world.ask_store_aside(&machine, || look(&mut world.record.borrow_mut())).await {
                return;
            }
            if std::mem::take(&mut is_first) {
                world.tell(format!("the root in {} starts commands", root.term));
                root.commands_since.set(Some(world.tasks.now()));
            }
            root.granted_until.set(sure_at + LEASE - machine.skew);
            world.promises.check_leases(&world);
            world.tasks.sleep((sure_at + LEASE / 4).saturating_sub(machine.now(&world))).await;
        }
    });
}
