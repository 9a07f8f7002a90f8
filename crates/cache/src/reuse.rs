//! `--reuse`: which noted result of an earlier run a step may take, and where its outputs are.
//!
//! A result stands for one step at most. One of a command that waits for others stands only for the step of the same name
//! in a program that is wired alike, and only if it followed the very attempts that this run has taken of those others.

use crate::entry::{Outputs, times_of};
use crate::notes::{Attempt, Moment, NOTE_BYTES_MAX, Noted};
use crate::uses::{Use, Uses};
use offshoot_core::Finished;
use offshoot_graph::{CacheErrand, Cause, CommandOption, FileTime, Op, Piece, Program, StepId, StreamDigest};
use offshoot_storage::{StoredStream, local_folder};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

/// How far back a line of runs that each reused the last is followed.
const EARLIER_RUNS_MAX: usize = 32;

/// A digest of which steps a program has, and which wait for which. Scripts and other values are no part of it.
pub fn wiring(program: &Program) -> [u8; 32] {
    let graphs = program.graphs.iter().map(|graph| {
        let nodes = graph.nodes.iter().map(|node| {
            let (bodies, waits) = match node.op {
                Op::Command(ref command) => (vec![], command.has(CommandOption::After)),
                Op::Scope { body, .. } => (vec![body], false),
                Op::If { then, otherwise, .. } => (vec![then, otherwise], true),
                Op::Each { body, is_linked, .. } => (vec![body], is_linked),
                Op::Value | Op::Builtin { .. } => (vec![], false),
            };
            (&node.label, &node.blocks, &node.inputs, &node.outputs, bodies, waits)
        });
        (&graph.outputs, Vec::from_iter(nodes))
    });
    blake3::hash(&postcard::to_stdvec(&Vec::from_iter(graphs)).expect("it is plain data")).into()
}

/// Where results were taken from.
#[derive(Clone, Copy)]
pub struct Origin {
    /// How many runs lie between the one that finished them and this.
    run: usize,
    /// The latest [`Attempt::stands_since`] among them.
    stands_since: Moment,
}

impl Origin {
    fn join(self, other: Self) -> Option<Self> {
        (self.run == other.run).then(|| Self { stands_since: self.stands_since.max(other.stands_since), ..self })
    }
}

/// What this root has taken so far.
pub struct Taken {
    wiring: [u8; 32],
    /// Otherwise an earlier root may have run anything again, and given any result to any step.
    is_first_root: bool,
    /// By the command's number. It is `None` once any use of it has run again, or has been taken from another run or step.
    origins: HashMap<u32, Option<Origin>>,
    /// The step that has each result, by the result's run and its step there.
    takers: HashMap<(usize, StepId), StepId>,
}

impl Taken {
    pub fn new(wiring: [u8; 32], is_first_root: bool) -> Self {
        Self { wiring, is_first_root, origins: HashMap::new(), takers: HashMap::new() }
    }

    pub fn note(&mut self, number: u32, origin: Option<Origin>) {
        let known = self.origins.entry(number).or_insert(origin);
        *known = known.zip(origin).and_then(|(known, origin)| known.join(origin));
    }

    /// What a command with these causes must have followed, if anything. `None` if it can't be taken at all.
    pub fn followed_by(&self, causes: &[Cause]) -> Option<Option<Origin>> {
        causes.iter().try_fold(None, |followed: Option<Origin>, cause| match self.origins.get(&cause.number) {
            _ if !self.is_first_root || cause.number == Cause::NEVER_REUSED.number => None,
            // It is in a branch that wasn't taken, or a later item.
            None => Some(followed),
            Some(&origin) => followed.map_or(origin, |followed| followed.join(origin?)).map(Some),
        })
    }
}

struct EarlierRun {
    state: PathBuf,
    wiring: [u8; 32],
    failed: HashSet<([u8; 32], String)>,
    uses: Uses,
    /// Not so if it took results from another run.
    has_all_uses: bool,
    /// `None` if its notes lack some.
    started: Option<HashSet<String>>,
}

impl EarlierRun {
    fn may_have_started(&self, name: &str) -> bool {
        self.started.as_ref().is_none_or(|started| started.contains(name))
    }

    /// Whether the attempt followed just the steps that the errand's command has followed in this run.
    fn is_matched(&self, about: &CacheErrand, attempt: &Attempt, is_taken: impl Fn(&Use) -> bool) -> bool {
        about.causes.iter().all(|cause| {
            let in_sight = || self.uses.in_sight_of(cause.number, &attempt.name);
            let is_none_left_out = || match cause.is_in_other_items {
                true => self.uses.of(cause.number).iter().filter(|it| it.started < attempt.started).all(&is_taken),
                false => in_sight().all(&is_taken),
            };
            (!cause.varies || self.has_all_uses && is_none_left_out())
                && (!cause.is_conditional || in_sight().all(|it| it.ended < attempt.started || !is_taken(it)))
        })
    }
}

/// With the number of its run.
type Results = Vec<(usize, Attempt, Box<Finished>)>;

/// By content, with their files' times.
type Settled = HashMap<[u8; 32], (StoredStream, Vec<FileTime>)>;

/// What earlier runs have finished.
#[derive(Default)]
pub struct Earlier {
    /// By identity, and then by inputs. Those of the latest run come first.
    commands: HashMap<[u8; 32], HashMap<Vec<String>, Results>>,
    runs: Vec<EarlierRun>,
    /// The streams that those runs have settled. They are read through once, if one is wanted.
    settled: OnceLock<Settled>,
}

impl Earlier {
    pub fn load(state: &Path, locale: &offshoot_os::Locale) -> Self {
        let (mut earlier, mut next, mut bytes) = (Self::default(), Some(state.to_owned()), 0);
        while let Some(state) = next.take().filter(|_| earlier.runs.len() < EARLIER_RUNS_MAX && bytes < NOTE_BYTES_MAX)
        {
            let state = local_folder(&state);
            let noted = Noted::load(&state);
            (next, bytes) = (noted.reuses, bytes + noted.bytes);
            for (attempt, finished) in noted.finished.into_values().filter(|_| noted.setting.locale == *locale) {
                let results = earlier.commands.entry(finished.identity).or_default().entry(finished.inputs.clone());
                results.or_default().push((earlier.runs.len(), attempt, finished));
            }
            let (uses, has_all_uses) = (noted.uses, next.is_none() && !noted.has_gap);
            earlier.runs.push(EarlierRun {
                state,
                wiring: noted.setting.wiring,
                failed: noted.failed,
                uses,
                has_all_uses,
                started: (!noted.has_gap).then_some(noted.started),
            });
        }
        earlier
    }

    /// Whether any inputs would give the errand's step a result.
    pub fn may_have(&self, about: &CacheErrand) -> bool {
        let has_failed = self.has_failed(about);
        let mut results = self.commands.get(&about.identity).into_iter().flat_map(HashMap::values).flatten();
        results.any(|(_, attempt, _)| attempt.name == about.name || !has_failed && is_other_item(attempt, about))
    }

    fn has_failed(&self, about: &CacheErrand) -> bool {
        self.runs.iter().any(|run| run.failed.contains(&(about.identity, about.name.clone())))
    }

    /// Takes a result for the errand's step, or says why there is none. It has no origin if it was another step's.
    pub fn take(
        &self,
        about: &CacheErrand,
        inputs: &[String],
        timeout: Option<Duration>,
        followed: Option<Origin>,
        taken: &Mutex<Taken>,
    ) -> Result<(Option<Origin>, Outputs), &'static str> {
        let results = self.commands.get(&about.identity).and_then(|it| it.get(inputs));
        let results = results.ok_or("the earlier run didn't finish it with these inputs")?;
        let (wiring, is_first_root) = {
            let taken = taken.lock();
            (taken.wiring, taken.is_first_root)
        };
        let is_own = |run: usize, attempt: &Attempt| {
            attempt.name == about.name
                && (about.causes.is_empty() && !attempt.waits || self.runs[run].wiring == wiring)
                && followed.is_none_or(|it| it.run == run && it.stands_since <= attempt.started)
                && self.runs[run].is_matched(about, attempt, |it| taken.lock().takers.contains_key(&(run, it.step)))
        };
        let may_borrow = about.causes.is_empty() && is_first_root && !self.has_failed(about);
        let own = results.iter().filter(|(run, attempt, _)| is_own(*run, attempt));
        let others =
            results.iter().filter(|(_, attempt, _)| may_borrow && !attempt.waits && is_other_item(attempt, about));
        let mut why = "the earlier run's result is another step's, or followed other steps";
        for (run, attempt, finished) in own.chain(others) {
            if self.runs[..*run].iter().any(|later| later.may_have_started(&attempt.name)) {
                why = "a later run has started its step again";
                continue;
            } else if timeout.is_some_and(|timeout| finished.worked > timeout) {
                why = "in the earlier run it took longer than its `timeout` now allows";
                continue;
            } else if *taken.lock().takers.entry((*run, attempt.step)).or_insert(about.step) != about.step {
                continue;
            }
            let origin =
                (attempt.name == about.name).then_some(Origin { run: *run, stands_since: attempt.stands_since });
            match self.outputs_of(finished) {
                Some(outputs) => return Ok((origin, outputs)),
                None => why = "the earlier run didn't keep all of its output",
            }
        }
        Err(why)
    }

    fn outputs_of(&self, finished: &Finished) -> Option<Outputs> {
        let (mut times, mut parts) = (BTreeSet::new(), Vec::<Box<dyn Iterator<Item = _> + Send>>::new());
        for (output, (&content, small)) in (0..).zip(finished.outputs.iter().zip(&finished.small)) {
            if let Some(pieces) = small {
                times.extend(pieces.iter().flat_map(times_of));
                parts.push(Box::new(exactly(content, output, pieces.clone().into_iter())));
            } else {
                let (stream, own_times) = self.settled.get_or_init(|| self.find_settled()).get(&content)?;
                times.extend(own_times);
                parts.push(Box::new(exactly(content, output, stream.pieces())));
            }
        }
        Some(Outputs { times: times.into_iter().collect(), pieces: Box::new(parts.into_iter().flatten()) })
    }

    fn find_settled(&self) -> Settled {
        let measure = |stream: StoredStream| {
            let (mut digest, mut times) = (StreamDigest::default(), Vec::new());
            for piece in stream.pieces() {
                digest.add(&piece);
                times.extend(times_of(&piece));
            }
            (digest.content(), (stream, times))
        };
        self.runs.iter().flat_map(|run| StoredStream::all_in(&run.state)).map(measure).collect()
    }
}

/// Whether the attempt was the errand's step in another item. Any other step's input may have no end.
fn is_other_item(attempt: &Attempt, about: &CacheErrand) -> bool {
    fn around_items(name: &str) -> Option<(&str, &str)> {
        Some((name.split_once('[')?.0, name.rsplit_once(']')?.1))
    }
    attempt.name != about.name && around_items(&attempt.name).is_some_and(|it| Some(it) == around_items(&about.name))
}

/// The pieces, and then an error unless they add up to `content`.
fn exactly(
    content: [u8; 32],
    output: u8,
    mut pieces: impl Iterator<Item = Piece>,
) -> impl Iterator<Item = io::Result<(u8, Piece)>> {
    let mut so_far = StreamDigest::default();
    std::iter::from_fn(move || match pieces.next() {
        Some(piece) => {
            so_far.add(&piece);
            Some(Ok((output, piece)))
        }
        None => (so_far.content() != content).then(|| Err(io::ErrorKind::UnexpectedEof.into())),
    })
}
