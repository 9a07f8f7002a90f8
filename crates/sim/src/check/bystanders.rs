//! In a random program, a lost engine costs nothing to a *bystander*: a command that it hasn't touched, and that waits for none which
//! ran again. [`super::Losses`] counts each start, but has to be told what waits for what. Here the oracle works that out.

use super::{Check, Effort, Failure};
use crate::oracle::{self, Ending, History};
use crate::scenario::{Hazard, Scenario};
use offshoot_core::{EngineId, Event};
use std::collections::{BTreeMap, BTreeSet};

/// The engines whose commands may have to run again, once so many events have passed. The root is never one.
fn touched(effort: &Effort, root: EngineId, passed: usize) -> BTreeSet<EngineId> {
    let (mut parents, mut hosts, mut successors) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    let (mut touched, mut left, mut revived) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for (at, event) in effort.events.iter().enumerate() {
        match *event {
            Event::EngineStarted { engine, parent, ref subgraph, .. } if engine != root => {
                parents.insert(engine, parent);
                let earlier = hosts.insert(subgraph, engine);
                // The bug `late-reader-reruns-successors-items`.
                successors.extend(earlier.filter(|it| touched.contains(it)).map(|_| engine));
                revived.extend(earlier);
            }
            Event::EngineLost { engine, .. } => _ = touched.insert(engine),
            Event::EngineFinished { engine } if at < passed => _ = left.insert(engine),
            _ => {}
        }
    }
    touched.extend(successors);
    loop {
        // An engine that has left keeps nothing for its readers, so it goes again if one of them does.
        let feeders = effort.flows.iter().filter(|(from, to)| left.contains(from) && touched.contains(to));
        // A hand-off that has finished keeps no lineage, so it goes again if a holder below it does.
        let owners = touched.iter().filter_map(|it| parents.get(it)).filter(|it| revived.contains(*it));
        let below = parents.iter().filter(|(_, parent)| touched.contains(parent)).map(|(engine, _)| engine);
        let more = feeders.map(|(from, _)| from).chain(owners).chain(below);
        let more = Vec::from_iter(more.copied().filter(|it| !touched.contains(it)));
        if more.is_empty() {
            return touched;
        }
        touched.extend(more);
    }
}

/// Gives how many there were, in a run whose only faults were lost engines.
pub fn bystanders(scenario: &Scenario, history: &History, effort: &Effort, root: EngineId) -> Result<usize, Failure> {
    let is_loss = |it: &Hazard| matches!(it, Hazard::Kill | Hazard::Wave | Hazard::Vanish);
    let has_only_losses = !effort.disturbed && !effort.strikes.is_empty() && effort.strikes.iter().all(is_loss);
    if !scenario.spares_bystanders || effort.is_resumed || !has_only_losses {
        return Ok(0);
    }
    // The oracle follows what depends on a rejected attempt. Any other that was replaced takes back just as much.
    let mut history = history.clone();
    history.values_mut().filter(|attempts| attempts.len() > 1).for_each(|attempts| attempts.push(Ending::Rejected));
    let Ok(reference) = oracle::likeliest(scenario, &history) else { return Ok(0) };
    let mut count = 0;
    for (name, places) in effort.places.iter().filter(|(name, _)| reference.unaffected_by_retries.contains(*name)) {
        let touched = touched(effort, root, places[places.len() - 1].1);
        if !places[..(places.len() - 1).max(1)].iter().any(|(engine, _)| touched.contains(engine)) {
            let summary = "a command that no loss had touched started again";
            Failure::unless(effort.is_started_only_for_cause(name), Check::Waste, summary, (name, places, touched))?;
            count += 1;
        }
    }
    Ok(count)
}
