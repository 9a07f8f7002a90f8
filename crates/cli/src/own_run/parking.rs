//! Ends a service's root once its run only waits for approvals, so that it holds no engine and no place.

use super::OwnRun;
use offshoot_core::{EngineReport, Part, Reply, Request, Wait};
use offshoot_engine::ask_root;
use std::sync::{Mutex, MutexGuard, Once};
use std::time::Duration;

/// A run must stand still for this long, in which the commands that have ended are settled.
const STILLNESS: Duration = Duration::from_secs(2);

struct Waiters {
    /// The names of the steps that wait for an answer.
    steps: Vec<String>,
    /// How many have stopped waiting.
    departures: u64,
}

fn waiters() -> MutexGuard<'static, Waiters> {
    static WAITERS: Mutex<Waiters> = Mutex::new(Waiters { steps: Vec::new(), departures: 0 });
    WAITERS.lock().expect("nothing panics with the lock")
}

/// The name of a step, for as long as it waits.
pub struct Waiter(Option<String>);

impl Waiter {
    pub fn new(run: &'static OwnRun, step: &str) -> Self {
        static WATCHING: Once = Once::new();
        if run.is_served {
            // Without the thread, the run only keeps its place.
            WATCHING
                .call_once(|| _ = std::thread::Builder::new().name("parking".into()).spawn(|| park_when_still(run)));
        }
        waiters().steps.push(step.into());
        Self(Some(step.into()))
    }

    /// False once the root is ending, since a command that the answer started would be stopped halfway.
    pub fn try_leave(&mut self) -> bool {
        let (mut waiters, step) = (waiters(), self.0.take());
        if let Some(index) = waiters.steps.iter().position(|waiting| Some(waiting) == step.as_ref()) {
            waiters.steps.swap_remove(index);
            waiters.departures += 1;
        }
        !offshoot_run::is_parking()
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.try_leave();
    }
}

fn park_when_still(run: &OwnRun) {
    let mut last = None;
    while !offshoot_run::is_parking() {
        std::thread::sleep(if last.is_some() { STILLNESS } else { STILLNESS / 4 });
        let departures = waiters().departures;
        let look = idle_parts(run);
        let (look, waiters) = (look.map(|parts| (parts, departures)), waiters());
        if look.is_some() && look == last && waiters.departures == departures {
            offshoot_run::begin_parking();
        }
        last = look;
    }
    while !matches!(ask_root(&run.state, Request::Cancel), Ok(Some(_))) {
        std::thread::sleep(STILLNESS);
    }
}

/// All that is unfinished, if none of it can go on without an answer, and all of it can start again.
fn idle_parts(run: &OwnRun) -> Option<Vec<Part>> {
    let steps = Some(waiters().steps.clone()).filter(|steps| !steps.is_empty())?;
    let Ok(Some(Reply::Status(engines))) = ask_root(&run.state, Request::Status) else { return None };
    let is_idle = |part: &Part| match &part.wait {
        Wait::Source => steps.contains(&part.name),
        Wait::Engine(why) => why.contains(offshoot_fleet::Broker::HELD_BACK),
        Wait::Nothing | Wait::Disk | Wait::Memory | Wait::Retry => false,
        Wait::Delegate(_) | Wait::Input | Wait::Command(_) | Wait::Reader | Wait::Credit | Wait::RestOfInput => true,
        // This includes the wait for an earlier root's lease, which ends by itself.
        Wait::Turn => false,
    };
    let are_idle = engines.iter().all(|engine| {
        let (is_whole, with_items) =
            (engine.answered && engine.parts.len() < EngineReport::PARTS_MAX, engine.parts_with_items());
        let only_has_items = |part: &Part| part.wait == Wait::Nothing && with_items.contains(&*part.name);
        let can_start_again = engine.once_commands == 0 && !engine.holds_failure;
        is_whole && can_start_again && engine.parts.iter().all(|part| is_idle(part) || only_has_items(part))
    });
    are_idle.then(|| engines.into_iter().flat_map(|engine| engine.parts).collect())
}
