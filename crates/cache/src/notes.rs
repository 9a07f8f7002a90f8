//! What a run writes down of the commands that it has finished or taken, for `--reuse`.
//!
//! Each root adds a file to the state's `finished-1` folder, named by its incarnation. It is a run of [`Note`]s, each in
//! postcard after its length in 4 bytes and its seal. A result that is lost or damaged only runs again.
//! Only verdicts are synced, before they are given, so that the root after a killed one knows what it may still take.
//!
//! A command doesn't wait for word of its start to arrive. So a result stands only if every root and engine that has been at work
//! since was heard to its end.

pub mod index;
mod writer;

use index::{Indexed, short_hash};
use offshoot_blobs::Machine;
use offshoot_core::{AttemptId, Finished, Subject};
use offshoot_graph::{CacheRequest, HostProgram, Provenance, StepId};
use offshoot_os::Locale;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};
use writer::Writer;

pub const FOLDER: &str = "finished-1";
/// A run notes no more results than this, since a later one holds them in memory.
const NOTE_BYTES_MAX: usize = 16 << 20;
/// About half of that in notes of starts. Beyond it, only those that take a result back are noted.
const STARTS_MAX: usize = 100_000;
/// The commands that start any further ones aren't reused.
const PROGRAMS_MAX: usize = 1000;
/// A new number retires all notes.
const SEAL_CONTEXT: &str = "offshoot reuse notes 9";

#[derive(Clone, Serialize, Deserialize)]
pub struct Attempt {
    pub name: String,
    /// These three are as in [`CacheRequest`].
    pub step: StepId,
    pub identity: [u8; 32],
    pub awaited: Provenance,
}

/// What all of a root's commands run under.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Around {
    pub locale: Locale,
    /// Engines are started on its own machine, which grants any `tags` and `gpus`.
    pub is_local: bool,
    /// Of `s3://` paths.
    pub endpoint: String,
    /// As from [`hash_of_passed_variables`].
    pub variables: u64,
}

pub fn hash_of_passed_variables() -> u64 {
    short_hash(offshoot_blobs::passed_variables())
}

#[derive(Serialize, Deserialize)]
enum Note {
    Around(Around),
    /// This run took results from that one, and their large outputs are still there.
    Reuses(PathBuf),
    /// It takes back its step's result, if there is one.
    Started(Attempt),
    Finished(Attempt, Box<Finished>),
    /// An engine has gone without its last word, so any step may have started again.
    Unheard,
    /// There was no room to note a start.
    Gap,
    /// The root has ended, and has noted all that it heard.
    End,
    /// The step was given this result of the earlier run. With none, it may start from now on.
    Verdict(StepId, Option<Provenance>),
    /// The short hashes of a [`HostProgram`], and of [`Machine::steady_hash`] if it has one.
    Program(u64, Option<u64>),
}

impl Note {
    /// How many of its bytes count towards [`NOTE_BYTES_MAX`]. Verdicts mustn't crowd out the results that they pass on.
    fn charge(&self, bytes: usize) -> usize {
        if matches!(self, Self::Verdict(..)) { 0 } else { bytes }
    }
}

/// Whether the verdicts of earlier roots are sure to be in the state folder.
#[derive(Clone, Copy)]
pub enum Custody {
    /// Every root has used this very folder.
    Sole,
    /// The state is in object storage, so a root that left no file here may have run on another machine.
    Shared,
    /// The folder is a copy, which may have been made while a root ran.
    Copied,
}

/// What the notes of all of a run's roots come to.
#[derive(Default)]
pub struct Noted {
    pub around: Around,
    pub reuses: Option<PathBuf>,
    /// The last attempt at each step is in one of these two.
    pub finished: HashMap<StepId, Indexed>,
    /// With the short hash of its identity and name.
    pub unfinished: HashMap<StepId, u64>,
    /// Whether some attempts are missing from those.
    pub has_gap: bool,
    /// As in [`Note::Program`]. `None` unless all of its notes agree.
    pub programs: HashMap<u64, Option<u64>>,
    /// The steps that it ran itself, or was about to.
    started: HashSet<StepId>,
    owners: HashMap<Provenance, StepId>,
    /// Whether a file that is there may lack some of those.
    lacks_verdicts: bool,
    lacks_file: bool,
    bytes: usize,
    starts: usize,
}

impl Noted {
    /// Those of the run's first `roots`. `state` is a local folder.
    pub fn load(state: &Path, roots: u64) -> Self {
        let mut noted = Self::default();
        for incarnation in 1..=roots {
            let file = fs::File::open(state.join(FOLDER).join(incarnation.to_string()));
            let (mut offset, mut is_whole) = (0, false);
            match file.and_then(|file| Ok((file.metadata()?.len(), BufReader::new(file)))) {
                Ok((len, mut file)) => {
                    while let Some((note, bytes)) = read_note(&mut file) {
                        is_whole = matches!(note, Note::End);
                        noted.bytes += note.charge(bytes);
                        noted.add(note, (incarnation, offset));
                        offset += bytes as u64;
                    }
                    noted.lacks_verdicts |= offset < len;
                }
                Err(error) => {
                    noted.lacks_file = true;
                    noted.lacks_verdicts |= error.kind() != io::ErrorKind::NotFound;
                }
            }
            // A root that died, or ran on another machine, may have started any step again.
            if !is_whole {
                noted.finished.clear();
                noted.has_gap = true;
            }
        }
        noted
    }

    fn add(&mut self, note: Note, place: (u64, u64)) {
        match note {
            Note::Around(around) => {
                if around.variables != self.around.variables {
                    self.has_gap |= self.finished.drain().count() > 0;
                }
                self.around = Around { is_local: around.is_local || self.around.is_local, ..around }
            }
            Note::Reuses(before) => self.reuses = Some(before),
            Note::Started(attempt) => {
                self.starts += 1;
                self.started.insert(attempt.step);
                self.finished.remove(&attempt.step);
                self.unfinished.insert(attempt.step, short_hash((attempt.identity, attempt.name)));
            }
            Note::Finished(attempt, finished) => {
                self.unfinished.remove(&attempt.step);
                self.finished.insert(attempt.step, Indexed::new(&attempt, &finished, place));
            }
            Note::Unheard => self.has_gap |= self.finished.drain().count() > 0,
            Note::Gap => (self.has_gap, self.lacks_verdicts) = (true, true),
            Note::End => {}
            Note::Program(name, hash) => _ = self.programs.entry(name).or_insert(hash).take_if(|it| Some(*it) != hash),
            Note::Verdict(step, None) => _ = self.started.insert(step),
            Note::Verdict(step, Some(result)) => _ = self.owners.insert(result, step),
        }
    }
}

fn seal(note: &[u8]) -> [u8; 32] {
    blake3::derive_key(SEAL_CONTEXT, note)
}

/// With how many bytes it took. `None` if it is damaged.
fn read_note(file: &mut impl Read) -> Option<(Note, usize)> {
    let (mut len, mut sealed, mut note) = ([0; 4], [0; 32], Vec::new());
    file.read_exact(&mut len).and_then(|()| file.read_exact(&mut sealed)).ok()?;
    file.take(u32::from_le_bytes(len).into()).read_to_end(&mut note).ok().filter(|_| seal(&note) == sealed)?;
    Some((postcard::from_bytes(&note).ok()?, len.len() + sealed.len() + note.len()))
}

/// Writes on a thread of its own, which is started for the first note.
pub struct Notebook {
    folder: PathBuf,
    incarnation: u64,
    around: Around,
    writer: Option<Writer>,
    machine: Arc<Machine>,
    began: SystemTime,
    /// Each is noted when it is first heard of, and again at the end.
    programs: HashSet<HostProgram>,
    running: HashMap<AttemptId, Attempt>,
    /// For each step of those, the attempt that started last. Word of an earlier one's end may come after that.
    latest: HashMap<StepId, AttemptId>,
    /// This and the rest are of all of the run's roots.
    bytes: usize,
    starts: usize,
    has_gap: bool,
    started: HashSet<StepId>,
    /// The steps whose results are noted.
    finished: HashSet<StepId>,
    /// The step that has each of the earlier run's results.
    owners: HashMap<Provenance, StepId>,
}

impl Notebook {
    pub fn new(state: &Path, incarnation: u64, around: Around, reuses: Option<PathBuf>, custody: Custody) -> Self {
        let noted = Noted::load(state, incarnation.saturating_sub(1));
        let may_be_elsewhere = match custody {
            Custody::Sole => false,
            Custody::Shared => noted.lacks_file,
            Custody::Copied => noted.has_gap,
        };
        let mut notebook = Self {
            folder: state.join(FOLDER),
            incarnation,
            around,
            writer: None,
            machine: Arc::default(),
            began: SystemTime::now(),
            programs: HashSet::new(),
            running: HashMap::new(),
            latest: HashMap::new(),
            bytes: noted.bytes,
            starts: noted.starts,
            has_gap: noted.lacks_verdicts,
            started: noted.started,
            owners: noted.owners,
            finished: noted.finished.into_keys().collect(),
        };
        if let Some(earlier) = reuses {
            notebook.note(&Note::Reuses(earlier));
            if may_be_elsewhere {
                notebook.note_gap();
            }
        }
        notebook
    }

    pub fn start(&mut self, id: AttemptId, name: String, Subject { step, identity, awaited, programs, .. }: Subject) {
        self.see_programs(programs);
        let attempt = Attempt { name, step, identity, awaited };
        self.running.insert(id, attempt.clone());
        self.latest.insert(step, id);
        if self.finished.remove(&step) || self.starts < STARTS_MAX {
            self.starts += 1;
            self.started.insert(step);
            self.note(&Note::Started(attempt));
        } else {
            self.note_gap();
        }
    }

    pub fn see_programs(&mut self, programs: Vec<HostProgram>) {
        for program in programs {
            if self.programs.len() < PROGRAMS_MAX && self.programs.insert(program.clone()) {
                self.note_program(program);
            }
        }
    }

    fn note_program(&mut self, program: HostProgram) {
        let (machine, began) = (self.machine.clone(), self.began);
        self.writer().append(move || {
            let note = Note::Program(short_hash(&program), machine.steady_hash(program, began).map(short_hash));
            postcard::to_stdvec(&note).expect("it is plain data")
        });
    }

    fn note_gap(&mut self) {
        if !std::mem::replace(&mut self.has_gap, true) {
            self.note(&Note::Gap);
        }
    }

    pub fn end(&mut self, id: AttemptId, finished: Option<Box<Finished>>) {
        let Some(attempt) = self.running.remove(&id).filter(|it| self.latest.get(&it.step) == Some(&id)) else {
            return;
        };
        self.latest.remove(&attempt.step);
        if let Some(finished) = finished {
            self.note_result(attempt, finished);
        }
    }

    pub fn note_unheard_engine(&mut self) {
        if self.finished.drain().count() > 0 {
            self.note(&Note::Unheard);
        }
    }

    /// Whether a step may have started without a note.
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// The step gets no result of the earlier run, now or later, since its command is about to start.
    pub fn turn_down(&mut self, step: StepId) {
        if self.started.len() >= STARTS_MAX {
            self.note_gap();
        } else if self.started.insert(step) {
            self.note(&Note::Verdict(step, None));
        }
    }

    /// The result waits until all notes so far are on the disk.
    pub fn sync(&mut self) -> impl FnOnce() -> io::Result<()> + use<> {
        self.writer().sync()
    }

    /// Gives the request's step a result of the earlier run, unless another has it or this one may have started.
    pub fn take_over(&mut self, about: &CacheRequest, finished: &Finished) -> bool {
        let &CacheRequest { step, identity, awaited, .. } = about;
        let may_have_started = self.has_gap || self.started.contains(&step);
        let stands = !may_have_started && *self.owners.entry(finished.provenance).or_insert(step) == step;
        if stands {
            self.note(&Note::Verdict(step, Some(finished.provenance)));
            self.note_result(Attempt { name: about.name.clone(), step, identity, awaited }, finished.clone().into());
        }
        stands
    }

    fn note_result(&mut self, attempt: Attempt, finished: Box<Finished>) {
        if self.bytes < NOTE_BYTES_MAX {
            self.finished.insert(attempt.step);
            self.note(&Note::Finished(attempt, finished));
        }
    }

    fn note(&mut self, note: &Note) {
        let encoded = postcard::to_stdvec(note).unwrap_or_default();
        self.bytes += note.charge(encoded.len());
        if !encoded.is_empty() {
            self.writer().append(|| encoded);
        }
    }

    fn writer(&mut self) -> &Writer {
        if self.writer.is_none() {
            self.writer = Some(Writer::start(self.folder.clone(), self.incarnation));
            self.note(&Note::Around(self.around.clone()));
        }
        self.writer.as_ref().expect("it has been started")
    }

    /// Without `keeps`, what all of the run's roots wrote is removed.
    pub fn close(&mut self, keeps: bool) {
        if self.bytes > 0 {
            std::mem::take(&mut self.programs).into_iter().for_each(|program| self.note_program(program));
            self.note(&Note::End);
        }
        self.writer.take().into_iter().for_each(Writer::close);
        if !keeps {
            _ = fs::remove_dir_all(&self.folder);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::CacheTask;

    fn result(number: u64) -> Box<Finished> {
        Box::new(Finished { provenance: Provenance::unique(1, number), ..Finished::default() })
    }

    fn start(notebook: &mut Notebook, step: u8, attempt: u64) {
        let subject = Subject {
            step: [step; 16],
            identity: [0; 32],
            awaited: Provenance::NONE,
            cached_on: None,
            programs: Vec::new(),
        };
        notebook.start((0, attempt), "sh".into(), subject);
    }

    fn takes(notebook: &mut Notebook, step: u8, number: u64) -> bool {
        let (outputs, steps, name, needs, identity, awaited) = Default::default();
        let (task, step) = (CacheTask::Reuse, [step; 16]);
        notebook
            .take_over(&CacheRequest { task, outputs, steps, name, needs, identity, step, awaited }, &result(number))
    }

    fn as_root(state: &Path, incarnation: u64, work: impl FnOnce(&mut Notebook)) {
        let mut notebook = Notebook::new(state, incarnation, Default::default(), None, Custody::Sole);
        work(&mut notebook);
        notebook.close(true);
    }

    #[test]
    fn only_the_attempt_that_started_last_leaves_a_result() {
        let state = tempfile::tempdir().unwrap();
        as_root(state.path(), 1, |notebook| {
            [(1, 1), (1, 2), (2, 3), (3, 4)].into_iter().for_each(|(step, attempt)| start(notebook, step, attempt));
            [1, 3, 4].into_iter().for_each(|attempt| notebook.end((0, attempt), Some(result(attempt))));
        });
        as_root(state.path(), 2, |notebook| start(notebook, 2, 5));
        assert_eq!(Vec::from_iter(Noted::load(state.path(), 2).finished.into_keys()), [[3; 16]]);
    }

    #[test]
    fn no_result_stands_from_before_an_engine_went_unheard() {
        let state = tempfile::tempdir().unwrap();
        as_root(state.path(), 1, |notebook| assert!(takes(notebook, 3, 3)));
        as_root(state.path(), 2, |notebook| {
            [1, 2].into_iter().for_each(|step| start(notebook, step, step.into()));
            notebook.end((0, 1), Some(result(1)));
            notebook.note_unheard_engine();
            notebook.end((0, 2), Some(result(2)));
        });
        assert_eq!(Vec::from_iter(Noted::load(state.path(), 2).finished.into_keys()), [[2; 16]]);
    }

    #[test]
    fn a_result_stands_only_if_every_root_since_has_left_whole_notes() {
        let state = tempfile::tempdir().unwrap();
        as_root(state.path(), 1, |notebook| assert!(takes(notebook, 1, 1)));
        as_root(state.path(), 2, |_| {});
        let results = |roots| Noted::load(state.path(), roots).finished.len();
        assert_eq!([results(2), results(3)], [1, 0]);
        let path = state.path().join(FOLDER).join("2");
        let whole = fs::read(&path).unwrap();
        for length in 0..whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            assert_eq!(results(2), 0);
        }
    }

    #[test]
    fn no_root_gives_a_result_to_a_second_step_or_to_one_that_has_started() {
        let state = tempfile::tempdir().unwrap();
        let verdicts = |notebook: &mut Notebook| [(2, 1), (3, 2), (1, 1)].map(|(step, it)| takes(notebook, step, it));
        as_root(state.path(), 1, |notebook| {
            assert!(takes(notebook, 1, 1));
            start(notebook, 3, 1);
            assert_eq!(verdicts(notebook), [false, false, true]);
        });
        as_root(state.path(), 2, |notebook| assert_eq!(verdicts(notebook), [false, false, true]));
    }

    /// Leaves the notes as they were when the last verdict was given.
    fn as_killed_root(state: &Path, incarnation: u64, custody: Custody, work: impl FnOnce(&mut Notebook)) {
        let mut notebook = Notebook::new(state, incarnation, Default::default(), Some("earlier".into()), custody);
        work(&mut notebook);
        notebook.sync()().unwrap();
    }

    fn state_of_killed_root() -> tempfile::TempDir {
        let state = tempfile::tempdir().unwrap();
        as_killed_root(state.path(), 1, Custody::Sole, |notebook| {
            assert!(takes(notebook, 1, 1));
            notebook.turn_down([3; 16]);
        });
        state
    }

    #[test]
    fn the_verdicts_of_a_killed_root_bind_the_next_which_takes_the_rest() {
        for (custody, incarnation) in [(Custody::Shared, 2), (Custody::Sole, 3)] {
            as_killed_root(state_of_killed_root().path(), incarnation, custody, |notebook| {
                let verdicts = [(2, 1), (3, 2), (1, 1), (4, 4)].map(|(step, it)| takes(notebook, step, it));
                assert_eq!(verdicts, [false, false, true, true]);
            });
        }
    }

    #[test]
    fn nothing_is_ever_taken_once_a_verdict_may_be_missing() {
        let takes_nothing = |notebook: &mut Notebook| assert!(!takes(notebook, 4, 4));
        for (custody, incarnation) in [(Custody::Copied, 2), (Custody::Shared, 3)] {
            let state = state_of_killed_root();
            as_killed_root(state.path(), incarnation, custody, takes_nothing);
            as_killed_root(state.path(), incarnation + 1, Custody::Sole, takes_nothing);
        }
        let state = state_of_killed_root();
        let path = state.path().join(FOLDER).join("1");
        let mut notes = fs::read(&path).unwrap();
        *notes.last_mut().unwrap() ^= 1;
        fs::write(&path, notes).unwrap();
        as_killed_root(state.path(), 2, Custody::Sole, takes_nothing);
    }

    #[test]
    fn a_verdict_that_cannot_be_saved_is_an_error() {
        let state = tempfile::tempdir().unwrap();
        fs::write(state.path().join(FOLDER), "").unwrap();
        as_root(state.path(), 1, |notebook| (0..2).for_each(|_| assert!(notebook.sync()().is_err())));
    }
}
