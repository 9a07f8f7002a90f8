//! `--reuse`: what a run writes down of its finished commands, and how a later run finds their outputs.
//!
//! Each root adds a file to the state's `finished-1` folder. It is a run of [`Note`]s, each in postcard after its length
//! in 4 bytes and its BLAKE3 hash. Nothing is synced: what is lost or damaged only runs again.

use crate::entry::{Outputs, times_of};
use offshoot_core::{Extent, Finished};
use offshoot_graph::{CacheErrand, FileTime, Piece};
use offshoot_storage::{StoredStream, local_folder};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{OnceLock, mpsc};
use std::thread::JoinHandle;

pub const FOLDER: &str = "finished-1";
/// A root writes no more than this, and a later run reads no more in all, since it holds them in memory.
const NOTE_BYTES_MAX: usize = 16 << 20;
/// How far back a line of runs that each reused the last is followed.
const EARLIER_RUNS_MAX: usize = 32;

#[derive(Serialize, Deserialize)]
enum Note {
    Finished(Box<Finished>),
    /// This run took results from that one, and they are still there.
    Reuses(PathBuf),
}

/// Writes on a thread of its own, which is started for the first note.
pub struct Notebook {
    folder: PathBuf,
    writer: Option<(mpsc::Sender<Vec<u8>>, JoinHandle<()>)>,
    bytes: usize,
}

impl Notebook {
    pub fn new(state: &Path, reuses: Option<PathBuf>) -> Self {
        let mut notebook = Self { folder: state.join(FOLDER), writer: None, bytes: 0 };
        reuses.into_iter().for_each(|earlier| notebook.note(&Note::Reuses(earlier)));
        notebook
    }

    pub fn add(&mut self, finished: Box<Finished>) {
        self.note(&Note::Finished(finished));
    }

    fn note(&mut self, note: &Note) {
        let Some(Ok(encoded)) = (self.bytes < NOTE_BYTES_MAX).then(|| postcard::to_stdvec(note)) else { return };
        self.bytes += encoded.len();
        if self.writer.is_none() {
            let (folder, (sender, notes)) = (self.folder.clone(), mpsc::channel());
            self.writer =
                std::thread::Builder::new().spawn(move || _ = write(&folder, notes)).ok().map(|it| (sender, it));
        }
        _ = self.writer.as_ref().map(|(sender, _)| sender.send(encoded));
    }

    /// Without `keeps`, what all of the run's roots wrote is removed.
    pub fn close(&mut self, keeps: bool) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            _ = thread.join();
        }
        if !keeps {
            _ = fs::remove_dir_all(&self.folder);
        }
    }
}

fn write(folder: &Path, notes: mpsc::Receiver<Vec<u8>>) -> io::Result<()> {
    offshoot_os::create_private_dir(folder)?;
    let mut file = File::create_new(folder.join(format!("{:016x}", fastrand::u64(..))))?;
    notes.iter().try_for_each(|it| {
        file.write_all(&[&(it.len() as u32).to_le_bytes()[..], blake3::hash(&it).as_bytes(), &it].concat())
    })
}

/// Up to the first that is damaged.
fn notes(mut bytes: &[u8]) -> impl Iterator<Item = Note> {
    std::iter::from_fn(move || {
        let (len, hash) = (bytes.split_off(..4)?.try_into().ok()?, bytes.split_off(..32)?);
        let note = bytes.split_off(..u32::from_le_bytes(len) as usize).filter(|note| blake3::hash(note) == *hash)?;
        postcard::from_bytes(note).ok()
    })
}

/// With how many runs lie between the one that finished it and this.
type Noted = (usize, Finished);

/// Which earlier run each of the program's commands has been taken from, by its number. It is `None` once any use of
/// the command has run again, or has been taken from another run.
pub struct Taken(Option<HashMap<u32, Option<usize>>>);

impl Taken {
    /// What an earlier root of this run did isn't known, so it may have run anything again.
    pub fn new(state: &Path) -> Self {
        Self((!state.join(FOLDER).exists()).then(HashMap::new))
    }

    pub fn note(&mut self, number: u32, run: Option<usize>) {
        let Some(taken) = &mut self.0 else { return };
        taken.entry(number).or_insert(run).take_if(|before| Some(*before) != run);
    }

    /// The runs that a command with these causes may be taken from: only in the one that gave them did it follow them.
    pub fn runs_for(&self, causes: &[u32]) -> Range<usize> {
        causes.iter().fold(0..usize::MAX, |runs, &cause| match self.0.as_ref().map(|taken| taken.get(&cause)) {
            // It is in a branch that wasn't taken, or a later item.
            Some(None) if cause != CacheErrand::NEVER_REUSED => runs,
            Some(Some(&Some(run))) if runs.contains(&run) => run..run + 1,
            _ => 0..0,
        })
    }
}

/// What earlier runs have finished.
#[derive(Default)]
pub struct Earlier {
    /// By identity, and then by inputs. Those of the latest run come first.
    commands: HashMap<[u8; 32], HashMap<Vec<String>, Vec<Noted>>>,
    states: Vec<PathBuf>,
    /// The streams that those runs have settled, with their files' times. They are read through once, if one is wanted.
    settled: OnceLock<BTreeMap<Extent, (StoredStream, Vec<FileTime>)>>,
}

impl Earlier {
    pub fn load(state: &Path) -> Self {
        let (mut earlier, mut next, mut bytes) = (Self::default(), Some(state.to_owned()), 0);
        while let Some(state) =
            next.take().filter(|_| earlier.states.len() < EARLIER_RUNS_MAX && bytes < NOTE_BYTES_MAX)
        {
            let files = fs::read_dir(local_folder(&state).join(FOLDER)).into_iter().flatten().flatten();
            for content in files.filter_map(|file| fs::read(file.path()).ok()) {
                bytes += content.len();
                notes(&content).for_each(|note| match note {
                    Note::Reuses(before) => next = Some(before),
                    Note::Finished(it) => earlier
                        .commands
                        .entry(it.identity)
                        .or_default()
                        .entry(it.inputs.clone())
                        .or_default()
                        .push((earlier.states.len(), *it)),
                });
            }
            earlier.states.push(local_folder(&state));
        }
        earlier
    }

    pub fn has_run(&self, identity: &[u8; 32]) -> bool {
        self.commands.contains_key(identity)
    }

    /// With the one of `runs` that they are from, or why there are none.
    pub fn outputs(
        &self,
        identity: &[u8; 32],
        inputs: &[String],
        runs: Range<usize>,
    ) -> Result<(usize, Outputs), &'static str> {
        let attempts = self.commands.get(identity).and_then(|it| it.get(inputs));
        let mut attempts = attempts.into_iter().flatten().filter(|(run, _)| runs.contains(run)).peekable();
        attempts.peek().ok_or("the earlier run didn't finish it with these inputs")?;
        attempts
            .find_map(|(run, it)| Some((*run, self.outputs_of(it)?)))
            .ok_or("the earlier run didn't keep all of its output")
    }

    fn outputs_of(&self, finished: &Finished) -> Option<Outputs> {
        let (mut times, mut parts) = (BTreeSet::new(), Vec::<Box<dyn Iterator<Item = _> + Send>>::new());
        for (output, (extent, small)) in (0..).zip(&finished.outputs) {
            if let Some(pieces) = small {
                times.extend(pieces.iter().flat_map(times_of));
                parts.push(Box::new(exactly(*extent, output, pieces.clone().into_iter())));
            } else {
                let (stream, own_times) = self.settled.get_or_init(|| self.find_settled()).get(extent)?;
                times.extend(own_times);
                parts.push(Box::new(exactly(*extent, output, stream.pieces())));
            }
        }
        Some(Outputs { times: times.into_iter().collect(), pieces: Box::new(parts.into_iter().flatten()) })
    }

    fn find_settled(&self) -> BTreeMap<Extent, (StoredStream, Vec<FileTime>)> {
        let measure = |stream: StoredStream| {
            let mut times = Vec::new();
            let extent = stream.pieces().fold(Extent::EMPTY, |extent, piece| {
                times.extend(times_of(&piece));
                extent.after(&piece)
            });
            (extent, (stream, times))
        };
        self.states.iter().flat_map(|state| StoredStream::all_in(state)).map(measure).collect()
    }
}

/// The pieces, and then an error unless they add up to `extent`.
fn exactly(
    extent: Extent,
    output: u8,
    mut pieces: impl Iterator<Item = Piece>,
) -> impl Iterator<Item = io::Result<(u8, Piece)>> {
    let mut so_far = Extent::EMPTY;
    std::iter::from_fn(move || match pieces.next() {
        Some(piece) => {
            so_far = so_far.after(&piece);
            Some(Ok((output, piece)))
        }
        None => (so_far != extent).then(|| Err(io::ErrorKind::UnexpectedEof.into())),
    })
}
