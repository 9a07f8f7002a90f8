//! What a run writes down of its finished commands, for `--reuse`.
//!
//! Each root adds a file to the state's `finished-1` folder, named by its incarnation. It is a run of [`Note`]s, each in
//! postcard after its length in 4 bytes and its seal. Nothing is synced: what is lost or damaged only runs again.

use crate::uses::Uses;
use offshoot_core::{AttemptId, Finished, Subject};
use offshoot_graph::StepId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;

pub const FOLDER: &str = "finished-1";
/// A root notes no more results than this, and a later run reads no more in all, since it holds them in memory.
pub const NOTE_BYTES_MAX: usize = 16 << 20;
/// A new number retires all notes.
const SEAL_CONTEXT: &str = "offshoot reuse notes 4";

/// A root's incarnation, and how many commands had started under it.
pub type Moment = (u64, u64);

#[derive(Serialize, Deserialize)]
pub struct Attempt {
    pub name: String,
    pub number: u32,
    pub step: StepId,
    pub identity: [u8; 32],
    pub waits: bool,
    pub started: Moment,
    pub ended: Moment,
    /// What started before this may have followed an earlier attempt at the same step.
    pub stands_since: Moment,
}

/// What all of a run's commands ran under.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setting {
    /// As [`crate::reuse::wiring`] gives it.
    pub wiring: [u8; 32],
    pub locale: offshoot_os::Locale,
}

#[derive(Serialize, Deserialize)]
enum Note {
    Setting(Setting),
    /// This run took results from that one, and they are still there.
    Reuses(PathBuf),
    Finished(Attempt, Box<Finished>),
    /// It ended in any way that left no result.
    Failed(Attempt),
    /// This step has started again, so its result is taken back.
    Withdrawn(StepId),
    /// There was no room to note an attempt.
    Gap,
    /// A step of this name has started, so its results in the runs that this one reuses are out of date.
    Started(String),
}

/// What the notes of all of a run's roots come to.
#[derive(Default)]
pub struct Noted {
    pub setting: Setting,
    pub reuses: Option<PathBuf>,
    /// By step.
    pub finished: HashMap<StepId, (Attempt, Box<Finished>)>,
    /// By identity and name.
    pub failed: HashSet<([u8; 32], String)>,
    pub uses: Uses,
    /// The names of the steps that it started, if it reused another run.
    pub started: HashSet<String>,
    /// Whether some attempts are missing from those.
    pub has_gap: bool,
    pub bytes: usize,
}

impl Noted {
    /// `state` is a local folder.
    pub fn load(state: &Path) -> Self {
        let numbered = |file: fs::DirEntry| Some((file.file_name().to_str()?.parse::<u64>().ok()?, file.path()));
        let files = fs::read_dir(state.join(FOLDER)).into_iter().flatten().flatten().filter_map(numbered);
        let mut noted = Self::default();
        for file in BTreeMap::from_iter(files).into_values() {
            let content = fs::read(file).unwrap_or_default();
            noted.bytes += content.len();
            let mut rest = &content[..];
            while let Some(note) = take_note(&mut rest) {
                noted.add(note);
            }
            // What can't be read may have withdrawn any result.
            if content.is_empty() || !rest.is_empty() {
                noted.finished.clear();
                noted.has_gap = true;
            }
        }
        noted.uses.sort();
        noted
    }

    fn add(&mut self, note: Note) {
        if let Note::Finished(attempt, _) | Note::Failed(attempt) = &note {
            self.uses.add(attempt);
        }
        match note {
            Note::Gap => self.has_gap = true,
            Note::Started(name) => _ = self.started.insert(name),
            Note::Setting(setting) => self.setting = setting,
            Note::Reuses(before) => self.reuses = Some(before),
            Note::Finished(attempt, finished) => _ = self.finished.insert(attempt.step, (attempt, finished)),
            Note::Failed(attempt) => _ = self.failed.insert((attempt.identity, attempt.name)),
            Note::Withdrawn(step) => _ = self.finished.remove(&step),
        }
    }
}

fn seal(note: &[u8]) -> [u8; 32] {
    blake3::derive_key(SEAL_CONTEXT, note)
}

/// The bytes stay as they are if it is damaged.
fn take_note(bytes: &mut &[u8]) -> Option<Note> {
    let mut rest = *bytes;
    let (len, sealed) = (rest.split_off(..4)?.try_into().ok()?, rest.split_off(..32)?);
    let note = rest.split_off(..u32::from_le_bytes(len) as usize).filter(|note| seal(note) == *sealed)?;
    postcard::from_bytes(note).ok().inspect(|_| *bytes = rest)
}

/// Writes on a thread of its own, which is started for the first note.
pub struct Notebook {
    folder: PathBuf,
    setting: Setting,
    writer: Option<(mpsc::Sender<Vec<u8>>, JoinHandle<()>)>,
    bytes: usize,
    has_gap: bool,
    reuses: bool,
    now: Moment,
    running: HashMap<AttemptId, Attempt>,
    /// The steps whose results are noted.
    steps: HashSet<StepId>,
}

impl Notebook {
    pub fn new(state: &Path, incarnation: u64, setting: Setting, reuses: Option<PathBuf>) -> Self {
        let noted = Noted::load(state);
        let mut notebook = Self {
            folder: state.join(FOLDER),
            setting,
            writer: None,
            bytes: 0,
            has_gap: false,
            reuses: reuses.is_some() || noted.reuses.is_some(),
            now: (incarnation, 0),
            running: HashMap::new(),
            steps: noted.finished.into_keys().collect(),
        };
        reuses.into_iter().for_each(|earlier| notebook.note(&Note::Reuses(earlier)));
        notebook
    }

    pub fn start(
        &mut self,
        id: AttemptId,
        name: String,
        Subject { step, number, identity, waits, .. }: Subject,
        is_repeat: bool,
    ) {
        self.now.1 += 1;
        if self.reuses {
            self.note_or_gap(&Note::Started(name.clone()));
        }
        let stands_since = if is_repeat { self.now } else { (self.now.0, 0) };
        self.running.insert(
            id,
            Attempt { name, number, step, identity, waits, started: self.now, ended: self.now, stands_since },
        );
        if self.steps.remove(&step) {
            self.note(&Note::Withdrawn(step));
        }
    }

    pub fn end(&mut self, id: AttemptId, finished: Option<Box<Finished>>) {
        let Some(attempt) = self.running.remove(&id).map(|it| Attempt { ended: self.now, ..it }) else { return };
        if let Some(finished) = finished.filter(|_| self.bytes < NOTE_BYTES_MAX) {
            self.steps.insert(attempt.step);
            self.note(&Note::Finished(attempt, finished));
        } else {
            self.note_or_gap(&Note::Failed(attempt));
        }
    }

    fn note_or_gap(&mut self, note: &Note) {
        // The other half is left for results.
        if self.bytes < NOTE_BYTES_MAX / 2 {
            self.note(note);
        } else if !std::mem::replace(&mut self.has_gap, true) {
            self.note(&Note::Gap);
        }
    }

    fn note(&mut self, note: &Note) {
        if self.writer.is_none() {
            let (folder, incarnation, (sender, notes)) = (self.folder.clone(), self.now.0, mpsc::channel());
            // A result that can't be withdrawn mustn't stay.
            let work = move || _ = write(&folder, incarnation, notes).or_else(|_| fs::remove_dir_all(&folder));
            self.writer = std::thread::Builder::new().spawn(work).ok().map(|thread| (sender, thread));
            self.send(&Note::Setting(self.setting.clone()));
        }
        self.send(note);
    }

    fn send(&mut self, note: &Note) {
        if let (Some((sender, _)), Ok(encoded)) = (&self.writer, postcard::to_stdvec(note)) {
            self.bytes += encoded.len();
            _ = sender.send(encoded);
        }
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

fn write(folder: &Path, incarnation: u64, notes: mpsc::Receiver<Vec<u8>>) -> io::Result<()> {
    offshoot_os::create_private_dir(folder)?;
    let mut file = File::create_new(folder.join(incarnation.to_string()))?;
    notes.iter().try_for_each(|it| file.write_all(&[&(it.len() as u32).to_le_bytes()[..], &seal(&it), &it].concat()))
}
