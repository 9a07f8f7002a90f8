//! For `--reuse`: which steps an earlier run made of each command. A result may have followed one that this run leaves out.

use crate::notes::{Attempt, Moment};
use offshoot_graph::StepId;
use std::collections::HashMap;

pub struct Use {
    name: String,
    pub step: StepId,
    pub started: Moment,
    pub ended: Moment,
}

/// By the command's number. Call [`Self::sort`] before any search.
#[derive(Default)]
pub struct Uses(HashMap<u32, Vec<Use>>);

impl Uses {
    pub fn add(&mut self, Attempt { number, name, step, started, ended, .. }: &Attempt) {
        self.0.entry(*number).or_default().push(Use {
            name: name.clone(),
            step: *step,
            started: *started,
            ended: *ended,
        });
    }

    pub fn sort(&mut self) {
        self.0.values_mut().for_each(|uses| uses.sort_by(|one, other| one.name.cmp(&other.name)));
    }

    pub fn of(&self, number: u32) -> &[Use] {
        self.0.get(&number).map_or(&[], Vec::as_slice)
    }

    /// All but those in other items of an `each` that the step of this name is in.
    pub fn in_sight_of(&self, number: u32, name: &str) -> impl Iterator<Item = &Use> {
        let (mut rest, mut parts) = (self.of(number), Vec::new());
        for ((open, _), (close, _)) in name.match_indices('[').zip(name.match_indices(']')) {
            let [before, items, after] = split_around(rest, &name[..=open]);
            parts.extend([before, after]);
            rest = split_around(items, &name[..=close])[1];
        }
        parts.into_iter().chain([rest]).flatten()
    }
}

/// Those before the names that start so, those, and those after them.
fn split_around<'a>(uses: &'a [Use], start: &str) -> [&'a [Use]; 3] {
    let (before, rest) = uses.split_at(uses.partition_point(|it| it.name.as_str() < start));
    let (with, after) = rest.split_at(rest.partition_point(|it| it.name.starts_with(start)));
    [before, with, after]
}
