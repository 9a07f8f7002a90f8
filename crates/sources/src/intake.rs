//! Copies standard input to a log in the state folder, on a thread that the process never has to wait for.
//!
//! Bytes that a root had read and not yet saved die with it, so what is left of the same pipe can't be trusted. If the
//! input hadn't ended, a resumed run wants it again from its start, and checks it against the log. If it
//! had, none is needed, but any that is given is checked too: that end may have been its producer's death.
//! A saved end is final. Logs of 0.4.0 may go on after one, so an end counts only as the last frame.

use crate::tape::Tape;
use blake3::Hasher;
use bytes::{Buf, Bytes};
use offshoot_os::create_private_dir;
use offshoot_state::error::{Context, Result, fail};
use offshoot_state::events::OutputEvent;
use offshoot_state::folder::{DATA, Folder};
use offshoot_state::journal::{Journal, frames};
use offshoot_state::quota::Writing;
use offshoot_state::root::Root;
use offshoot_treatment::Fault;
use parking_lot::{Condvar, Mutex};
use std::io::{self, IsTerminal, Read};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

type Input = Box<dyn Read + Send>;

/// A frame is one of these, and then any data.
const BEGIN: u8 = 0;
const MORE: u8 = 1;
/// That of a pipe, whose writer may have been killed.
const END: u8 = 2;
const SURE_END: u8 = 3;

const FRAME_BYTES_MAX: usize = 256 << 10;
/// How far it reads beyond the furthest reader. One sync covers up to this much.
const READ_AHEAD_BYTES_MAX: u64 = 8 << 20;
/// How long a step waits for input before it returns with nothing.
const WAIT_MAX: Duration = Duration::from_millis(200);
/// A signal to a whole pipeline ends its producer too. This is how long after the pipe's end that signal may be heard.
const SIGNAL_DELAY_MAX: Duration = Duration::from_millis(250);
const PIPE_REFUSED: &str = "`stdin` had ended when the run stopped, and `resume` was given a pipe, which may never end. \
    To go on with the saved input, give it `--saved-stdin`. To compare the two first, give it `--compare-stdin`";
const END_IN_DOUBT: &str = "`stdin` had ended when the run stopped, but so does a pipe whose writer is killed. If the \
    run had all of its input, say so with `--saved-stdin`. If not, start a new run";
const WAITING: &str = "waiting for standard input, to compare it with the input that the run has saved. To go on with \
    the saved input alone, give `resume` `--saved-stdin`";

/// What the user has told `resume` of the run's input.
#[derive(Clone, Copy, Default)]
pub struct InputAnswers {
    /// It is empty, and wasn't forgotten.
    pub is_empty: bool,
    /// If it had ended, all of it has been saved.
    pub is_saved: bool,
    /// If it had ended, a pipe is worth waiting for.
    pub compares_pipe: bool,
}

#[derive(Default)]
pub struct Intake {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    input: Option<Input>,
    log: Option<Arc<Tape>>,
    /// An earlier root's log, and its last tag, until a reader starts.
    opened: Option<(Arc<Tape>, Option<u8>)>,
    /// The furthest offset in the log that a reader has asked for.
    wanted: u64,
    fault: Option<Fault>,
    /// Whether the process has been signalled, so that an end of the input may be its producer's death.
    is_signalled: bool,
    is_said_to_be_empty: bool,
}

pub enum Arrival {
    /// With the offset of the next frame.
    Data(Bytes, u64),
    NothingYet,
    End,
}

impl Intake {
    pub const FIRST_OFFSET: u64 = (frames::MAGIC.len() + frames::HEADER_BYTES + 1) as u64;

    pub fn read_from(&self, input: Box<dyn Read + Send>) {
        self.state.lock().input = Some(input);
    }

    pub fn note_signal(&self) {
        self.state.lock().is_signalled = true;
        self.changed.notify_all();
    }

    /// Whether the end that has just been read is the input's own.
    fn is_true_end(&self) -> bool {
        if std::fs::metadata("/dev/stdin").is_ok_and(|input| input.is_file()) {
            return true;
        }
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_signalled, SIGNAL_DELAY_MAX);
        !state.is_signalled
    }

    pub fn stop(&self) {
        self.fail(Fault::Failed("the run has ended".into()));
        // The copier may be waiting for input, and mustn't write once the folder has been given up.
        self.state.lock().log.iter().for_each(|log| log.close());
    }

    /// No reader will ask for what is before `offset`.
    pub fn trim(&self, offset: u64) {
        let log = self.state.lock().log.clone();
        log.inspect(|log| log.trim(offset));
    }

    fn fail(&self, fault: Fault) {
        self.state.lock().fault.get_or_insert(fault);
        self.changed.notify_all();
    }

    /// The first call starts reading.
    pub fn log(self: &Arc<Self>, root: &Root) -> Result<Arc<Tape>> {
        let mut state = self.state.lock();
        if let Some(log) = &state.log {
            return Ok(log.clone());
        }
        create_private_dir(&root.folder.path.join(DATA)).cant("write in", &root.folder.path)?;
        root.folder.quota.note_stdin();
        let (log, last_tag) = state.opened.take().map_or_else(|| open(root), Ok)?;
        let has_begun = last_tag.is_some() || log.input_bytes() > 0;
        if !matches!(last_tag, Some(END | SURE_END)) {
            let copier = self.copier(root, &log, state.input.take(), false);
            // `resume` with no input mustn't pass for an input that was empty.
            let (intake, needs_input) = (self.clone(), root.incarnation > 1 && !state.is_said_to_be_empty);
            let run = move || copier.run(has_begun, needs_input).unwrap_or_else(|fault| intake.fail(fault));
            std::thread::Builder::new().name("stdin".into()).spawn(run).cant("start reading", Path::new("stdin"))?;
        }
        Ok(state.log.insert(log).clone())
    }

    fn copier(self: &Arc<Self>, root: &Root, log: &Arc<Tape>, input: Option<Input>, had_ended: bool) -> Copier {
        let end = if offshoot_os::is_stdin_piped() { END } else { SURE_END };
        let input = input.unwrap_or_else(|| Box::new(offshoot_os::Patient(io::stdin())));
        let (folder, journal) = (root.folder.clone(), root.journal.clone());
        Copier { intake: self.clone(), log: log.clone(), folder, journal, input, end, hasher: Hasher::new(), had_ended }
    }

    /// Fails if an earlier root saved an input to its end, and this one is given another, or no word that a pipe's was
    /// whole. Only an input's end says that there is none, so it waits for that while `may_wait` agrees. A silent pipe
    /// looks like a slow one, so it refuses any unasked.
    pub fn check_offer(
        self: &Arc<Self>,
        root: &Root,
        answers: InputAnswers,
        may_wait: impl Fn() -> Result<bool>,
    ) -> Result<()> {
        self.state.lock().is_said_to_be_empty = answers.is_empty;
        if answers.is_saved || !Tape::exists(&root.folder)? {
            return Ok(());
        }
        let (log, Some(end @ (END | SURE_END))) = self.state.lock().opened.insert(open(root)?).clone() else {
            return Ok(());
        };
        let is_whole = end == SURE_END || answers.is_empty && log.input_bytes() == 0;
        let refuse = |why: &str| if may_wait()? { fail(why.to_owned()) } else { Ok(()) };
        let without_input = || if is_whole { Ok(()) } else { refuse(END_IN_DOUBT) };
        if io::stdin().is_terminal() {
            return without_input();
        } else if !answers.compares_pipe && self.state.lock().input.is_none() && offshoot_os::is_stdin_piped() {
            return refuse(PIPE_REFUSED);
        }
        let (copier, (judge, verdict)) =
            (self.copier(root, &log, self.state.lock().input.take(), true), mpsc::channel());
        let compare = move || judge.send(copier.compare_whole());
        std::thread::Builder::new().name("stdin".into()).spawn(compare).cant("read", Path::new("stdin"))?;
        let mut notice = Some(OutputEvent::Notice(WAITING.into()));
        while may_wait()? {
            match verdict.recv_timeout(WAIT_MAX) {
                Ok(has_input) => return if has_input? { Ok(()) } else { without_input() },
                Err(_) => notice.take().into_iter().for_each(&*root.observer),
            }
        }
        Ok(())
    }

    /// The frame at `offset`, once it is durable.
    pub fn next(&self, log: &Tape, offset: u64, may_wait: bool) -> Result<Arrival> {
        let mut state = self.state.lock();
        state.wanted = state.wanted.max(offset);
        self.changed.notify_all();
        if !may_wait && log.durable_len() <= offset {
            return Ok(Arrival::NothingYet);
        }
        self.changed.wait_while_for(&mut state, |state| log.len() <= offset && state.fault.is_none(), WAIT_MAX);
        if log.len() <= offset {
            return state.fault.clone().map_or(Ok(Arrival::NothingYet), Err);
        }
        drop(state);
        if log.durable_len() <= offset {
            log.sync()?;
        }
        let mut frame = Bytes::from(log.read(offset)?);
        let next = offset + (frames::HEADER_BYTES + frame.len()) as u64;
        Ok(if matches!(frame.get_u8(), END | SURE_END) && next == log.len() {
            Arrival::End
        } else {
            Arrival::Data(frame, next)
        })
    }
}

fn open(root: &Root) -> Result<(Arc<Tape>, Option<u8>)> {
    Tape::open(&root.folder).map(|(log, last_tag)| (log.into(), last_tag))
}

struct Copier {
    intake: Arc<Intake>,
    log: Arc<Tape>,
    folder: Arc<Folder>,
    journal: Arc<Journal>,
    input: Input,
    /// The tag for its end.
    end: u8,
    /// Of all the input so far.
    hasher: Hasher,
    /// Whether the log has the input's end, so that it only compares.
    had_ended: bool,
}

fn digest(hasher: &Hasher) -> u128 {
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
}

impl Copier {
    fn run(mut self, has_begun: bool, needs_input: bool) -> Result<()> {
        let needs_input = self.skip_saved()? == 0 && needs_input;
        if !has_begun {
            // Before anything is taken from the pipe, so that a resumed run knows that something may be missing.
            self.journal.sync()?;
            self.log.append(&[BEGIN], || digest(&self.hasher))?;
            self.log.sync()?;
        }
        self.copy_rest(needs_input)
    }

    fn copy_rest(mut self, mut needs_input: bool) -> Result<()> {
        let mut frame = vec![MORE; 1 + FRAME_BYTES_MAX];
        loop {
            self.wait_for_readers()?;
            let length = match self.input.read(&mut frame[1..]) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                length => length.cant("read", Path::new("stdin"))?,
            };
            if length == 0 && needs_input {
                return self.not_repeated("is empty. If the input was empty too, say so with `--empty-stdin`");
            }
            needs_input = false;
            if length == 0 && !self.intake.is_true_end() {
                return Ok(());
            }
            let is_wanted = || self.intake.state.lock().fault.clone().map_or(Ok(()), Err);
            self.folder.quota.wait_for_room(Writing::Stdin, || "`stdin`".into(), is_wanted)?;
            self.folder.quota.add((frames::HEADER_BYTES + 1 + length) as u64);
            frame[0] = if length == 0 { self.end } else { MORE };
            self.log.append(&frame[..=length], || digest(&self.hasher))?;
            self.hasher.update(&frame[1..=length]);
            // A reader that has just found nothing is waiting by the time that this lock is free.
            drop(self.intake.state.lock());
            self.intake.changed.notify_all();
            if length == 0 {
                return Ok(());
            }
        }
    }

    /// Says whether there was anything to compare.
    fn compare_whole(mut self) -> Result<bool> {
        let mut byte = [0];
        if self.input.read_exact(&mut byte).is_err() {
            return Ok(false);
        }
        self.input = Box::new(Read::chain(io::Cursor::new(byte), self.input));
        let length = self.skip_saved()?;
        match self.input.read_exact(&mut byte) {
            Ok(()) => self.not_repeated(&format!("goes on after {length} bytes")),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(true),
            Err(error) => Err(error).cant("read", Path::new("stdin")),
        }
    }

    fn wait_for_readers(&self) -> Result<()> {
        let ahead_max = self.folder.quota.small_share(READ_AHEAD_BYTES_MAX);
        let mut state = self.intake.state.lock();
        let is_ahead = |state: &mut State| self.log.len() > state.wanted + ahead_max && state.fault.is_none();
        self.intake.changed.wait_while(&mut state, is_ahead);
        state.fault.clone().map_or(Ok(()), Err)
    }

    /// Reads past what has been saved, and returns how much that is. What has since been dropped is compared by its digest.
    fn skip_saved(&mut self) -> Result<u64> {
        let (mut skipped, mut again) = (0, Vec::new());
        let log = self.log.clone();
        log.scan(|before, frame| {
            self.pass_over(&mut skipped, before)?;
            again.clear();
            let saved = &frame[1..];
            self.input.by_ref().take(saved.len() as u64).read_to_end(&mut again).cant("read", Path::new("stdin"))?;
            let same = saved.iter().zip(&again).take_while(|(a, b)| a == b).count();
            skipped += same as u64;
            self.hasher.update(saved);
            match same {
                _ if same == saved.len() => Ok(()),
                _ if same == again.len() => self.not_repeated(&format!("ends after {skipped} bytes")),
                _ => self.not_repeated(&format!("differs at byte {skipped}")),
            }
        })?;
        self.pass_over(&mut skipped, log.input_bytes()).map(|()| skipped)
    }

    fn pass_over(&mut self, skipped: &mut u64, to: u64) -> Result<()> {
        let mut dropped = self.input.by_ref().take(to.saturating_sub(*skipped));
        *skipped += io::copy(&mut dropped, &mut self.hasher).cant("read", Path::new("stdin"))?;
        match self.log.digest_before(*skipped) {
            _ if *skipped < to => self.not_repeated(&format!("ends after {skipped} bytes")),
            Some(saved) if saved != digest(&self.hasher) => {
                self.not_repeated(&format!("differs in its first {skipped} bytes"))
            }
            _ => Ok(()),
        }
    }

    fn not_repeated<T>(&self, problem: &str) -> Result<T> {
        fail(match self.had_ended {
            false => format!(
                "`stdin` hadn't ended when the run stopped, so `resume` needs the same input again, from its start. \
                 What it was given {problem}"
            ),
            true => format!(
                "`stdin` had ended when the run stopped, but what `resume` was given {problem}. If what fed the run was \
                 cut off, start a new run. To go on with the saved input, give `resume` `--saved-stdin`"
            ),
        })
    }
}
