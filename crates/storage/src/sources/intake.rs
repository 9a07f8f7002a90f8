//! Copies standard input to a log in the state folder, on a thread that the process never has to wait for.
//!
//! Bytes that a root had read and not yet saved die with it, so what is left of the same pipe can't be trusted. If the
//! input hadn't ended, a resumed run wants it again from its start, and checks it against the log.

use super::tape::Tape;
use crate::error::{Context, Result, fail};
use crate::folder::{DATA, Folder};
use crate::journal::{Journal, frames};
use crate::quota::Writing;
use crate::root::Root;
use blake3::Hasher;
use bytes::{Buf, Bytes};
use offshoot_os::create_private_dir;
use offshoot_treatment::Fault;
use parking_lot::{Condvar, Mutex};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// A frame is one of these, and then any data.
const BEGIN: u8 = 0;
const MORE: u8 = 1;
const END: u8 = 2;

const FRAME_BYTES_MAX: usize = 256 << 10;
/// How far it reads beyond the furthest reader. One sync covers up to this much.
const READ_AHEAD_BYTES_MAX: u64 = 8 << 20;
/// How long a step waits for input before it returns with nothing.
const WAIT_MAX: Duration = Duration::from_millis(200);
/// A signal to a whole pipeline ends its producer too. This is how long after the pipe's end that signal may be heard.
const SIGNAL_DELAY_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Intake {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    input: Option<Box<dyn Read + Send>>,
    log: Option<Arc<Tape>>,
    /// The furthest offset in the log that a reader has asked for.
    wanted: u64,
    fault: Option<Fault>,
    /// Whether the process has been signalled, so that an end of the input may be its producer's death.
    is_signalled: bool,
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
        let (log, last_tag) = Tape::open(&root.folder)?;
        let (has_begun, log) = (last_tag.is_some() || log.input_bytes() > 0, Arc::new(log));
        if last_tag != Some(END) {
            let input = state.input.take().unwrap_or_else(|| {
                offshoot_os::grow_stdin_pipe(FRAME_BYTES_MAX * 2);
                Box::new(offshoot_os::Patient(io::stdin()))
            });
            let (folder, journal) = (root.folder.clone(), root.journal.clone());
            let copier =
                Copier { intake: self.clone(), log: log.clone(), folder, journal, input, hasher: Hasher::new() };
            let (intake, is_resumed) = (self.clone(), root.incarnation > 1);
            let run = move || copier.run(has_begun, is_resumed).unwrap_or_else(|fault| intake.fail(fault));
            std::thread::Builder::new().name("stdin".into()).spawn(run).cant("start reading", Path::new("stdin"))?;
        }
        Ok(state.log.insert(log).clone())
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
        Ok(if frame.get_u8() == END { Arrival::End } else { Arrival::Data(frame, next) })
    }
}

struct Copier {
    intake: Arc<Intake>,
    log: Arc<Tape>,
    folder: Arc<Folder>,
    journal: Arc<Journal>,
    input: Box<dyn Read + Send>,
    /// Of all the input so far.
    hasher: Hasher,
}

impl Copier {
    fn digest(&self) -> u128 {
        u128::from_le_bytes(*self.hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    fn run(mut self, has_begun: bool, is_resumed: bool) -> Result<()> {
        // `resume` with no input mustn't pass for an input that was empty.
        let mut is_silent_resume = self.skip_saved()? == 0 && is_resumed;
        if !has_begun {
            // Before anything is taken from the pipe, so that a resumed run knows that something may be missing.
            self.journal.sync()?;
            self.log.append(&[BEGIN], || self.digest())?;
            self.log.sync()?;
        }
        let mut frame = vec![MORE; 1 + FRAME_BYTES_MAX];
        loop {
            self.wait_for_readers()?;
            let length = match self.input.read(&mut frame[1..]) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                length => length.cant("read", Path::new("stdin"))?,
            };
            if length == 0 && is_silent_resume {
                return not_repeated("is empty");
            }
            is_silent_resume = false;
            if length == 0 && !self.intake.is_true_end() {
                return Ok(());
            }
            let is_wanted = || self.intake.state.lock().fault.clone().map_or(Ok(()), Err);
            self.folder.quota.wait_for_room(Writing::Stdin, || "`stdin`".into(), is_wanted)?;
            self.folder.quota.add((frames::HEADER_BYTES + 1 + length) as u64);
            self.log.append(if length == 0 { &[END] } else { &frame[..=length] }, || self.digest())?;
            self.hasher.update(&frame[1..=length]);
            // A reader that has just found nothing is waiting by the time that this lock is free.
            drop(self.intake.state.lock());
            self.intake.changed.notify_all();
            if length == 0 {
                return Ok(());
            }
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
                _ if same == again.len() => not_repeated(&format!("ends after {skipped} bytes")),
                _ => not_repeated(&format!("differs at byte {skipped}")),
            }
        })?;
        self.pass_over(&mut skipped, log.input_bytes()).map(|()| skipped)
    }

    fn pass_over(&mut self, skipped: &mut u64, to: u64) -> Result<()> {
        let mut dropped = self.input.by_ref().take(to.saturating_sub(*skipped));
        *skipped += io::copy(&mut dropped, &mut self.hasher).cant("read", Path::new("stdin"))?;
        match self.log.digest_before(*skipped) {
            _ if *skipped < to => not_repeated(&format!("ends after {skipped} bytes")),
            Some(digest) if digest != self.digest() => not_repeated(&format!("differs in its first {skipped} bytes")),
            _ => Ok(()),
        }
    }
}

fn not_repeated<T>(problem: &str) -> Result<T> {
    fail(format!(
        "`stdin` hadn't ended when the run stopped, so `resume` needs the same input again, from its start. \
         What it was given {problem}"
    ))
}
