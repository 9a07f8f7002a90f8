//! A root's events tell a whole story, whatever faults it met.

use super::{Check, Failure};
use offshoot_core::Event;
use std::collections::{BTreeMap, BTreeSet};

/// Every engine and command that starts also ends, once.
pub fn events(events: &[Event]) -> Result<(), Failure> {
    let require = |holds, summary, event: &Event| Failure::unless(holds, Check::Events, summary, event);
    let (mut working, mut ended, mut running) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for event in events {
        match event {
            Event::EngineStarted { engine, parent, .. } => {
                require(!ended.contains(engine) && !ended.contains(parent), "an engine works after its end", event)?;
                working.insert(engine);
            }
            Event::EngineFinished { engine } => {
                require(working.remove(engine) && ended.insert(engine), "an engine finished unstarted", event)?;
            }
            Event::EngineLost { engine, .. } => {
                working.remove(engine);
                require(ended.insert(engine), "an engine ended twice", event)?;
                require(running.values().all(|host| host != &engine), "a command outlives its engine", event)?;
            }
            Event::CommandStarted { name, attempt, engine, .. } => {
                require(running.insert((name, attempt), engine).is_none(), "an attempt started twice", event)?;
            }
            Event::CommandFinished { name, attempt, engine, .. } => {
                require(running.remove(&(name, attempt)) == Some(engine), "a command finished unstarted", event)?;
            }
            _ => {}
        }
    }
    let open = (working, running);
    Failure::unless(open.0.is_empty() && open.1.is_empty(), Check::Events, "something started and never ended", open)
}
