//! `--reuse`: which noted result of the earlier run a step may take, and where its outputs are.
//!
//! A result stands if its command, its inputs and the attempts that it waited for are the same, and its step hasn't started
//! since. Only what the earlier run made or took is looked at, since that run may have replaced any other, under any name.

use crate::entry::{Outputs, times_of};
use crate::notes::{Attempt, Notebook, Noted};
use offshoot_core::Finished;
use offshoot_graph::{CacheRequest, FileTime, Piece, Provenance, StreamDigest};
use offshoot_storage::{StoredStream, last_root, local_folder};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

/// How far back along a line of runs that each reused the last a large output is looked for.
const EARLIER_RUNS_MAX: usize = 32;
const OTHER_ATTEMPTS: &str = "it waits for a sink or for a command that ran again, or not for the same ones as before";

/// By their inputs.
type Results = HashMap<Vec<String>, Vec<(Attempt, Box<Finished>)>>;

/// By content, with their files' times.
type Settled = HashMap<[u8; 32], (StoredStream, Vec<FileTime>)>;

/// What the earlier run has finished or taken.
#[derive(Default)]
pub struct Earlier {
    state: PathBuf,
    /// Whether a root of it granted any `tags` and `gpus`.
    pub was_local: bool,
    /// By identity, and then by what they waited for before they started.
    commands: HashMap<[u8; 32], HashMap<Provenance, Results>>,
    /// The identities and names of the steps that left no result. `None` if its notes lack some.
    unfinished: Option<HashSet<([u8; 32], String)>>,
    /// The streams that it and the runs before it have settled. They are read through once, if one is wanted.
    settled: OnceLock<Settled>,
}

impl Earlier {
    pub fn load(state: &Path, locale: &offshoot_os::Locale) -> Self {
        let roots = last_root(state).ok().flatten().map_or(0, |(_, roots)| roots);
        let state = local_folder(state);
        let noted = Noted::load(&state, roots.into());
        let unfinished = noted.unfinished.into_values().map(|attempt| (attempt.identity, attempt.name));
        let mut earlier = Self {
            state,
            was_local: noted.was_local,
            unfinished: (!noted.has_gap).then(|| unfinished.collect()),
            ..Self::default()
        };
        for (attempt, finished) in noted.finished.into_values().filter(|_| noted.locale == *locale) {
            let results = earlier.commands.entry(attempt.identity).or_default().entry(attempt.awaited).or_default();
            results.entry(finished.inputs.clone()).or_default().push((attempt, finished));
        }
        earlier
    }

    /// Those that the request's step may take if its inputs fit, or why no inputs would.
    pub fn results_for(&self, about: &CacheRequest) -> Result<&Results, &'static str> {
        const UNFINISHED: &str = "the earlier run didn't finish this command, or kept no note of that";
        let results =
            self.commands.get(&about.identity).ok_or(UNFINISHED)?.get(&about.awaited).ok_or(OTHER_ATTEMPTS)?;
        let has_any = results.values().flatten().any(|(attempt, _)| self.is_due_to(about, attempt));
        has_any.then_some(results).ok_or(UNFINISHED)
    }

    /// A step that left no result takes no other item's, which would hide its failure.
    fn is_due_to(&self, about: &CacheRequest, attempt: &Attempt) -> bool {
        let has_failed =
            || self.unfinished.as_ref().is_none_or(|it| it.contains(&(about.identity, about.name.clone())));
        attempt.name == about.name || is_other_item(attempt, about) && !has_failed()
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
        let results =
            self.results_for(about)?.get(inputs).ok_or("the earlier run didn't finish it with these inputs")?;
        let mut results = Vec::from_iter(results.iter().filter(|(attempt, _)| self.is_due_to(about, attempt)));
        results.sort_by_key(|(attempt, _)| attempt.name != about.name);
        let mut why = "the earlier run's result is another step's, or this step has started since";
        for (_, finished) in results {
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

/// Whether the attempt was the request's step in another item. Any other step's input may have no end.
fn is_other_item(attempt: &Attempt, about: &CacheRequest) -> bool {
    fn around_items(name: &str) -> Option<(&str, &str)> {
        Some((name.split_once('[')?.0, name.rsplit_once(']')?.1))
    }
    around_items(&attempt.name).is_some_and(|it| Some(it) == around_items(&about.name))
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
