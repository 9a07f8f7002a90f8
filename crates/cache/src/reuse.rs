//! `--reuse`: which noted result of the earlier run a step may take, and where its outputs are.
//!
//! A result stands if its command, its inputs and the attempts that it waited for are the same, and its step hasn't started
//! since. Only what the earlier run made or took is looked at, since that run may have replaced any other, under any name.

use crate::entry::{Outputs, times_of};
use crate::notes::index::{Indexed, around_items, short_hash};
use crate::notes::{Around, Notebook, Noted};
use offshoot_blobs::Machine;
use offshoot_core::Finished;
use offshoot_graph::{CacheRequest, FileTime, HostProgram, Piece, Provenance, StreamDigest};
use offshoot_storage::{StoredStream, last_root, local_folder};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

/// How far back along a line of runs that each reused the last a large output is looked for.
const EARLIER_RUNS_MAX: usize = 32;
const OTHER_ATTEMPTS: &str = "it waits for a sink or for a command that ran again, or not for the same ones as before";

/// By content, with their files' times.
type Settled = HashMap<[u8; 32], (StoredStream, Vec<FileTime>)>;

/// What the earlier run has finished or taken.
#[derive(Default)]
pub struct Earlier {
    state: PathBuf,
    pub around: Around,
    /// As in [`Noted`].
    programs: HashMap<u64, Option<u64>>,
    /// In order.
    results: Vec<Indexed>,
    /// The steps that left no result, as in [`Noted`]. `None` if its notes lack some.
    unfinished: Option<HashSet<u64>>,
    /// The streams that it and the runs before it have settled. They are read through once, if one is wanted.
    settled: OnceLock<Settled>,
}

impl Earlier {
    pub fn load(state: &Path, locale: &offshoot_os::Locale) -> Self {
        let roots = last_root(state).ok().flatten().map_or(0, |(_, roots)| roots);
        let state = local_folder(state);
        let noted = Noted::load(&state, roots.into());
        let unfinished = (!noted.has_gap).then(|| noted.unfinished.into_values().collect());
        let mut results = Vec::from_iter(noted.finished.into_values());
        results.retain(|_| noted.around.locale == *locale);
        results.sort_unstable();
        Self { state, around: noted.around, programs: noted.programs, results, unfinished, settled: OnceLock::new() }
    }

    pub fn had_same(&self, program: HostProgram, machine: &Machine) -> bool {
        let then = self.programs.get(&short_hash(&program)).copied().flatten();
        then.is_some() && then == machine.steady_hash(program, SystemTime::now()).map(short_hash)
    }

    /// Those that the request's step may take if its inputs fit, or why no inputs would.
    pub fn results_for(&self, about: &CacheRequest) -> Result<&[Indexed], &'static str> {
        const UNFINISHED: &str = "the earlier run didn't finish this command, or kept no note of that";
        let results = those_with(&self.results, |it| it.identity, about.identity).ok_or(UNFINISHED)?;
        let results = those_with(results, |it| it.awaited, about.awaited).ok_or(OTHER_ATTEMPTS)?;
        self.due_to(about, results).next().map(|_| results).ok_or(UNFINISHED)
    }

    /// The step's own come first, and then those of the same step in other items. Any other step's input may have no end. A
    /// step that left no result takes no other item's, which would hide its failure.
    fn due_to<'a>(&self, about: &CacheRequest, results: &'a [Indexed]) -> impl Iterator<Item = &'a Indexed> + use<'a> {
        let has_failed =
            self.unfinished.as_ref().is_none_or(|it| it.contains(&short_hash((about.identity, &about.name))));
        let (name, around) = (short_hash(&about.name), around_items(&about.name));
        let around = (around.is_some() && !has_failed).then(|| short_hash(around));
        let others = results.iter().filter(move |it| it.name != name && Some(it.around_items) == around);
        results.iter().filter(move |it| it.name == name).chain(others)
    }

    /// Takes a result for the request's step, or says why there is none.
    pub fn take(
        &self,
        about: &CacheRequest,
        inputs: &[String],
        rests_on: Provenance,
        timeout: Option<Duration>,
        notebook: &Mutex<Notebook>,
    ) -> Result<Outputs, &'static str> {
        if inputs.iter().any(|digest| digest == CacheRequest::NEW_INPUT) {
            return Err(OTHER_ATTEMPTS);
        }
        let results = those_with(self.results_for(about)?, |it| it.inputs, inputs);
        let results = self.due_to(about, results.ok_or("the earlier run didn't finish it with these inputs")?);
        let results = results.filter_map(|it| it.read(&self.state)).filter(|(attempt, finished)| {
            (attempt.identity, attempt.awaited) == (about.identity, about.awaited) && finished.inputs == inputs
        });
        let mut why = "the earlier run's result is another step's, or this step has started since";
        for (_, ref finished) in results {
            if finished.rests_on != rests_on {
                why = OTHER_ATTEMPTS;
            } else if timeout.is_some_and(|timeout| finished.worked > timeout) {
                why = "in the earlier run it took longer than its `timeout` now allows";
            } else {
                match self.outputs_of(finished) {
                    Some(outputs) if notebook.lock().take_over(about, finished) => return Ok(outputs),
                    Some(_) if notebook.lock().has_gap() => {
                        why = "this run may have started it already: not all of its notes are here, or it has too many"
                    }
                    Some(_) => {}
                    None => why = "the earlier run didn't keep all of its output",
                }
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
        let (times, pieces) = (times.into_iter().collect(), Box::new(parts.into_iter().flatten()));
        Some(Outputs { times, pieces, provenance: finished.provenance, rests_on: finished.rests_on })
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
        let before = |state: &PathBuf| Some(local_folder(&Noted::load(state, 1).reuses?));
        let states = std::iter::successors(Some(self.state.clone()), before).take(EARLIER_RUNS_MAX);
        states.flat_map(|state| StoredStream::all_in(&state)).map(measure).collect()
    }
}

/// `results` are in the order of that field. `None` if there are none.
fn those_with(results: &[Indexed], field: fn(&Indexed) -> u64, value: impl serde::Serialize) -> Option<&[Indexed]> {
    let wanted = short_hash(value);
    let range = results.partition_point(|it| field(it) < wanted)..results.partition_point(|it| field(it) <= wanted);
    Some(&results[range]).filter(|found| !found.is_empty())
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
