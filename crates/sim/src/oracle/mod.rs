//! Says whether a run's outputs are those that one fault-free run could have given.
//!
//! An unrepeatable command's output depends on its attempt. So the oracle looks for one attempt of each command, among
//! those that really ran, with which the reference interpreter gives every output.

mod interpreter;
#[cfg(test)]
mod tests;

pub use interpreter::Reference;

use crate::scenario::Scenario;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

/// The most choices of attempts that are tried. The first is nearly always right.
const CHOICES_MAX: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// It is running, or was killed.
    Unfinished,
    Rejected,
    /// It was `live`, and a later attempt was told that `stdout` is saved as far as this.
    CutOff {
        saved: u64,
    },
    /// It was rejected, inside a `try` that takes its output.
    Salvaged {
        input_digest: u64,
    },
    Accepted {
        input_digest: u64,
        /// How many attempts at the command that it follows had started before it.
        followed: usize,
    },
}

/// Every attempt at each command, by the command's name. An attempt's nonce is its place, counted from 1.
pub type History = BTreeMap<String, Vec<Ending>>;

/// For the commands that don't use their likeliest attempt, how far down their candidates to go.
type Choice = BTreeMap<String, usize>;

/// What a run acknowledged of one output.
pub struct Saved<'a> {
    pub bytes: &'a [u8],
    pub complete: bool,
}

pub struct Judgement {
    /// The reference that came closest.
    pub reference: Reference,
    /// How the outputs differ from it: a summary, and the particulars.
    pub difference: Option<(&'static str, String)>,
}

/// What a run gives with the likeliest attempt at each command.
pub fn likeliest(scenario: &Scenario, history: &History) -> Result<Reference, String> {
    interpreter::interpret(scenario, history, &Choice::new())
}

/// If the run `succeeded`, every output and checked command must be there. Otherwise what is there must be right.
pub fn judge(
    scenario: &Scenario,
    history: &History,
    saved: &BTreeMap<&str, Saved<'_>>,
    succeeded: bool,
) -> Result<Judgement, String> {
    let mut best: Option<(i64, Judgement)> = None;
    let mut seen = BTreeSet::new();
    let mut queue = BinaryHeap::from([(0, Reverse(0), Choice::new())]);
    for _ in 0..CHOICES_MAX {
        let Some((_, _, choice)) = queue.pop() else { break };
        let reference = interpreter::interpret(scenario, history, &choice)?;
        let (score, difference) = compare(&reference, saved, succeeded);
        if difference.is_none() {
            return Ok(Judgement { reference, difference });
        }
        for name in &reference.alternatives {
            let mut next = choice.clone();
            *next.entry(name.clone()).or_default() += 1;
            if seen.insert(next.clone()) {
                queue.push((score, Reverse(next.values().sum::<usize>()), next));
            }
        }
        if best.as_ref().is_none_or(|(highest, _)| score > *highest) {
            best = Some((score, Judgement { reference, difference }));
        }
    }
    let (_, mut judgement) = best.expect("the first choice is always tried");
    if let Some((_, detail)) = judgement.difference.as_mut().filter(|_| !queue.is_empty()) {
        *detail += &format!(" (only {CHOICES_MAX} choices of attempts were tried)");
    }
    Ok(judgement)
}

/// Gives how many bytes are right, and the first difference.
fn compare(
    reference: &Reference,
    saved: &BTreeMap<&str, Saved<'_>>,
    succeeded: bool,
) -> (i64, Option<(&'static str, String)>) {
    let (mut score, mut differences) = (0, Vec::new());
    for (path, Saved { bytes, complete }) in saved {
        let Some(expected) = reference.outputs.get(*path) else {
            differences.push(("an output that the program doesn't write", path.to_string()));
            continue;
        };
        let same = bytes.iter().zip(expected).take_while(|(a, b)| a == b).count();
        score += same as i64;
        if *complete && reference.abandoned.iter().any(|abandoned| abandoned == path) {
            differences.push(("an output is complete although its input failed", path.to_string()));
        }
        if same < bytes.len() || (*complete && same < expected.len()) {
            let detail = format!("{path} has {} bytes of {}, and differs from {same}", bytes.len(), expected.len());
            differences.push(("wrong bytes", detail));
        }
    }
    if succeeded {
        let missing =
            reference.outputs.keys().filter(|path| !saved.get(path.as_str()).is_some_and(|saved| saved.complete));
        let missing = missing.filter(|path| !reference.abandoned.contains(path));
        differences.extend(missing.map(|path| (UNACKNOWLEDGED, path.clone())));
        let untested = reference.untested.iter();
        differences.extend(untested.map(|name| ("a checked command never passed on the saved input", name.clone())));
    }
    (score - differences.len() as i64, differences.into_iter().next())
}

pub const UNACKNOWLEDGED: &str = "success with an output that isn't acknowledged";
