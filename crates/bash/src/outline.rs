//! What the scanner has found in a script. All places are offsets in its text.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub struct Outline {
    /// Those of several stages, in the order of their ends. They may nest.
    pub pipelines: Vec<Pipeline>,
    /// The place after each `&` that starts a job.
    pub job_ends: Vec<usize>,
    /// The name in each definition of a function.
    pub functions: Vec<Range<usize>>,
    /// Where each command starts that sends a signal past any function, as `command kill` and `/bin/kill` do.
    pub direct_senders: Vec<usize>,
    /// Comments, and the bodies of here-documents that aren't expanded.
    pub inert: Vec<Range<usize>>,
    /// Where each `$(...)` starts that is in an assignment's arithmetic or subscript.
    pub hidden_captures: Vec<usize>,
    /// The inside of each `$(...)` that is in no assignment, in the order of their ends.
    pub unchecked_captures: Vec<Range<usize>>,
    /// The pipelines, and the stages of jobs, that have substitutions of their own, and where those start.
    pub substituting: Vec<(Range<usize>, Vec<usize>)>,
    /// Where the substitutions start whose commands' status is tested, but not ignored.
    pub tested: BTreeSet<usize>,
    pub inclusions: Vec<Inclusion>,
    /// The inside of each `<(...)` and `>(...)`, and of each `$(...)` in an assignment that doesn't give that its status.
    pub substitutions: Vec<Range<usize>>,
    /// Where each `<(...)` starts whose failure counts, and whether it is one call that only prints.
    pub awaited: BTreeMap<usize, bool>,
    /// Where the words start in those of them that may print several files.
    pub substituted_printers: BTreeMap<usize, usize>,
    /// Where those start that a command sources whose status is tested.
    pub tested_sources: Vec<usize>,
    /// Whether it may run pipelines that none of those leads to.
    pub is_partial: bool,
    /// Whether a command's first argument is `eval` or `source`, which a function may then run.
    pub passes_inclusion: bool,
    /// Whether a variable names a command that can't be treated as an inclusion.
    pub has_unreachable_variable: bool,
}

impl Outline {
    /// Where the first pipeline starts that is followed by `&`.
    pub fn job_pipeline(&self) -> Option<usize> {
        self.pipelines.iter().find(|it| it.is_job).map(|it| it.text.start)
    }

    /// Whether the last of anything that needs added words lies after this place.
    pub(crate) fn has_any_from(&self, start: usize) -> bool {
        let mut inclusions = self.inclusions.iter().rev().take_while(|it| it.prefix.start >= start);
        self.pipelines.last().is_some_and(|it| it.text.start >= start)
            || self.substitutions.last().is_some_and(|it| it.start >= start)
            || self.direct_senders.iter().any(|&at| at >= start)
            || inclusions.any(|it| !it.is_by_variable)
    }
}

pub struct Pipeline {
    pub text: Range<usize>,
    /// Each stage but the last.
    pub writers: Vec<Writer>,
    /// It is followed by `&`.
    pub is_job: bool,
    /// It is followed by `|| true`, or is part of something that is with no other test between.
    pub is_ignored: bool,
    pub(crate) is_tested: bool,
}

pub struct Writer {
    /// Up to the `|`.
    pub text: Range<usize>,
    /// It starts with the program `time`, which is a keyword only at the start of a pipeline.
    pub is_time: bool,
    /// It is followed by `|&`.
    pub joins_stderr: bool,
    pub output: Output,
}

/// What a stage's printing is to it.
#[derive(Clone, Copy, PartialEq)]
pub enum Output {
    /// It is one call of a printer, whose words start here.
    OnlyWork {
        words: usize,
    },
    PartOfWork,
    /// Likewise, but it is written as `{ stage || true; }`.
    Dispensable,
}

/// An `eval`, `source` or `trap`.
pub struct Inclusion {
    /// The assignments and the like before its name.
    pub prefix: Range<usize>,
    /// Of its words, without the redirections after them.
    pub end: usize,
    /// What follows that is the `<(...)` that it reads.
    pub is_piped: bool,
    /// A variable names it, so it may be any command.
    pub is_by_variable: bool,
}
