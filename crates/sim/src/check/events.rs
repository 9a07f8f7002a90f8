//! A root's events tell a whole story, whatever faults it met.

use super::{Check, Failure};
use offshoot_core::{Event, Outcome};
use std::collections::{BTreeMap, BTreeSet};

/// Every engine and command that starts also ends, once. A job that has succeeded fails no later.
pub fn events(events: &[Event], outcome: &Outcome) -> Result<(), Failure> {
    let require = |holds, summary, event: &Event| Failure::unless(holds, Check::Events, summary, event);
    let (mut working, mut ended, mut running) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    let (mut sound_jobs, job_of) = (BTreeSet::new(), |step: &str| step.split(['/', '[']).next().map(String::from));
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
            Event::JobFinished { name, failed_step: None } => _ = sound_jobs.insert(job_of(name)),
            _ => {}
        }
    }
    let culprit = outcome.subgraph.as_deref().filter(|_| outcome.exit_code.is_some() || outcome.recurs);
    let is_blameless = culprit.is_none_or(|step| !sound_jobs.contains(&job_of(step)));
    Failure::unless(is_blameless, Check::Events, "a job failed after its success", outcome)?;
    let open = (working, running);
    Failure::unless(open.0.is_empty() && open.1.is_empty(), Check::Events, "something started and never ended", open)
}
