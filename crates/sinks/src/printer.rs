//! The thread that writes acknowledged bytes to standard output, so that a slow reader never holds up the journal.

use crate::backlog::Backlog;
use crate::own_stdout::{FILE_WRITE_BYTES_MAX, OWN_STDOUT_VARIABLE, check_no_gap, continue_at, own_series};
use crate::piped::{Marks, Pipe, REST_AFTER};
use crate::printed_file::{Earlier, cut};
use crate::root::SinkRoot;
use offshoot_state::error::{Context, Result, diverged, fail};
use offshoot_state::events::OutputEvent;
use offshoot_state::journal::printing::PrintedFile;
use offshoot_state::journal::{Entry, Journal, Summary};
use offshoot_state::prefix::Prefix;
use offshoot_state::quota::Quota;
use offshoot_state::series::SeriesWriter;
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::staging::{Segments, trimmed_below};
use offshoot_treatment::Fault;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// The sink waits while this much is acknowledged and not printed.
const BACKLOG_BYTES_MAX: u64 = 8 << 20;
/// What a pipe holds, and the most that a terminal shows twice after the root was killed.
const WRITE_BYTES_MAX: u64 = 64 << 10;
/// How often a waiting step checks whether it has been replaced.
const FENCE_INTERVAL: Duration = Duration::from_millis(200);
/// How long a run that has failed waits for a reader that takes nothing.
const STALL_MAX: Duration = Duration::from_secs(1);

/// The acknowledged state of a stopped run's `stdout`, if it has one, and how much of it is known to be printed.
pub fn printed_part<'a>(state_folder: &Path, summary: &'a Summary) -> Result<Option<(&'a SinkState, u64)>> {
    let printing = summary.sinks.values().map(|open| &open.acknowledged).filter(|state| state.kind == Kind::Stdout);
    let Some(sink) = printing.max_by_key(|state| state.position()) else { return Ok(None) };
    // A power loss can drop the journal's last word, but segments are removed only once they are printed.
    Ok(Some((sink, summary.printed.max(trimmed_below(state_folder, sink.id, sink.received.len)?))))
}

enum Destination {
    Pipe(Marks),
    Stream(Box<dyn Write + Send>),
    /// The staged copy goes once it is printed, so a file must have it durably by then.
    File(File, Option<UsersFile>),
    Series(SeriesWriter),
}

impl Destination {
    fn stdout(root: &SinkRoot, printed: u64) -> io::Result<Self> {
        if let Some(series) = own_series(printed)? {
            return Ok(Self::Series(series));
        }
        if offshoot_os::is_stdout_piped() {
            return Ok(Self::Pipe(Marks::new(root)));
        }
        let Some(file) = offshoot_os::file_behind(io::stdout()) else {
            return Ok(Self::Stream(Box::new(offshoot_os::Patient(io::stdout()))));
        };
        if let Some(path) = std::env::var_os(OWN_STDOUT_VARIABLE) {
            continue_at(path.as_ref(), &file, printed)?;
            if root.incarnation > 1 {
                // Its reader learns from there at which offset the file starts.
                offshoot_os::file_behind(io::stderr()).map_or(Ok(()), |notices| notices.sync_data())?;
            }
        }
        Ok(Self::File(file, None))
    }

    fn write_bytes_max(&self) -> u64 {
        match self {
            Self::Pipe(_) | Self::Stream(_) => WRITE_BYTES_MAX,
            Self::File(..) | Self::Series(_) => FILE_WRITE_BYTES_MAX,
        }
    }

    /// Says how much it took of the block at `offset`.
    fn write(&mut self, pipe: &Pipe, journal: &Journal, offset: u64, block: &[u8]) -> Result<io::Result<usize>> {
        let written = match self {
            Self::Pipe(marks) => return pipe.write(journal, marks, offset, block),
            Self::Stream(stream) => stream.write_all(block).and_then(|()| stream.flush()),
            Self::Series(series) => offshoot_s3::wait(series.write(block)).map_err(io::Error::other),
            Self::File(file, users) => {
                let end = offset + block.len() as u64;
                if let Err(error) = file.write_all(block) {
                    return Ok(Err(error));
                }
                users.as_mut().map_or(Ok(()), |users| users.find_written(journal, end, block))?;
                // The cache would go on showing what the disk lacks.
                let take_back =
                    |_: &_| _ = (&*file).stream_position().map(|end| cut(file, end.saturating_sub(block.len() as u64)));
                file.sync_data().inspect_err(take_back)
            }
        };
        Ok(written.map(|()| block.len()))
    }
}

/// Keeps a user's file free of repeats. A file of the run's own is cut back instead.
struct UsersFile {
    file: File,
    run_id: u64,
    /// Where the stream lies in it, once the journal has that.
    place: Option<PrintedFile>,
    /// What it holds beyond all that the journal knew to be acknowledged.
    ahead: Option<Earlier>,
}

impl UsersFile {
    /// Gets ready for the block at `offset`, and says how much of it the file already has.
    fn prepare(&mut self, journal: &Journal, offset: u64, block: &[u8]) -> Result<usize> {
        let mut known = 0;
        if let Some(ahead) = &self.ahead {
            let held = ahead.read(offset, block.len())?;
            match (block.starts_with(&held), ahead.labelled) {
                (true, _) => known = held.len(),
                (false, Some(printed)) if offset < printed => return diverged("stdout"),
                // Another program has added it.
                (false, _) => (self.ahead, self.place) = (None, None),
            }
        }
        if let Some(ahead) = self.ahead.as_ref().filter(|_| known == block.len()) {
            return self.note(journal, ahead.place).map(|()| known);
        }
        self.ahead = None;
        let rest = offset + known as u64..offset + block.len() as u64;
        let place = self.ending_at(rest.start)?;
        self.note(journal, place)?;
        // Others may have written during that sync.
        self.ending_at(rest.start)?.label(&self.file, self.run_id, rest);
        Ok(known)
    }

    /// Follows the write of the bytes that end at `end`. Another program's may have come just before them.
    fn find_written(&mut self, journal: &Journal, end: u64, bytes: &[u8]) -> Result<()> {
        let (last, start) = (self.ending_at(end)?, end - bytes.len() as u64);
        let Some(expected) = self.place.filter(|place| *place != last && !bytes.is_empty()) else { return Ok(()) };
        let found = offshoot_os::reopen_stdout().and_then(|reader| expected.search(&reader, start, bytes));
        let Ok(Some(place)) = found else { return Ok(()) };
        place.label(&self.file, self.run_id, start..end);
        self.note(journal, place)
    }

    fn ending_at(&self, offset: u64) -> Result<PrintedFile> {
        PrintedFile::new(&self.file, offset).cant("read", Path::new("stdout"))
    }

    fn note(&mut self, journal: &Journal, place: PrintedFile) -> Result<()> {
        if self.place.replace(place) == Some(place) {
            return Ok(());
        }
        journal.append(&Entry::PrintingTo(place)).and_then(|()| journal.sync())
    }
}

type Waiter = Box<dyn FnOnce(Result<()>) + Send>;

#[derive(Default)]
pub struct Printer {
    state: Mutex<State>,
    changed: Condvar,
    pipe: Pipe,
}

#[derive(Default)]
struct State {
    /// The sink that is acknowledged, once one is.
    sink: u64,
    output: Option<Box<dyn Write + Send>>,
    acknowledged: Prefix,
    printed: u64,
    /// The file that the journal says was last printed to, and how much was acknowledged by then.
    journalled: (Option<PrintedFile>, u64),
    /// How much a root with a newer state folder has printed.
    printed_before: u64,
    fault: Option<Fault>,
    is_running: bool,
    has_named_offset: bool,
    /// Told when all that is acknowledged has been printed, or can't be.
    waiters: Vec<Waiter>,
}

impl Printer {
    pub fn write_to(&self, output: Box<dyn Write + Send>) {
        self.state.lock().output = Some(output);
    }

    /// Takes over from an earlier root. Printing starts with the next commit, step or drain.
    pub fn resume(&self, root: &SinkRoot, sink: &SinkState, mut printed: u64, file: Option<PrintedFile>) -> Result<()> {
        let (mut segments, known) = (Segments::new(root, sink.id), printed);
        if let Some(path) = std::env::var_os(OWN_STDOUT_VARIABLE) {
            check_no_gap(path.as_ref(), printed).cant("write to", Path::new("stdout"))?;
        } else if let Some(earlier) = Earlier::find(root.run_id, file, printed) {
            printed = earlier.confirm(known..sink.received.len, &mut segments)?;
            root.journal.append(&Entry::Printed(printed))?;
        }
        Backlog::new(root, sink.id).skip(known..printed, sink.received)?;
        let mut state = self.state.lock();
        (state.sink, state.printed, state.acknowledged) = (sink.id, printed, sink.received);
        state.journalled = (file, sink.received.len);
        Ok(())
    }

    /// A resumed root says where it starts, once, even if no earlier one got as far as starting the sink.
    pub fn name_offset(&self, root: &SinkRoot) {
        let mut state = self.state.lock();
        let (printed, was_named) = (state.printed, std::mem::replace(&mut state.has_named_offset, true));
        drop(state);
        if root.incarnation > 1 && !was_named {
            (root.observer)(OutputEvent::Notice(format!("stdout continues from offset {printed}")));
        }
    }

    pub fn check(&self) -> Result<()> {
        self.state.lock().fault.clone().map_or(Ok(()), Err)
    }

    pub fn allow(self: &Arc<Self>, root: &SinkRoot, sink: u64, acknowledged: Prefix) -> Result<()> {
        let mut state = self.state.lock();
        // What `resume` took over waits, so that the engine can still choose where it goes.
        if acknowledged.len > state.acknowledged.len {
            (state.sink, state.acknowledged) = (sink, acknowledged);
            self.changed.notify_all();
            self.ensure_running(root, &mut state)?;
        }
        Ok(())
    }

    pub fn wait_for_room(self: &Arc<Self>, root: &SinkRoot, still_wanted: impl Fn() -> Result<()>) -> Result<()> {
        loop {
            let mut state = self.state.lock();
            self.ensure_running(root, &mut state)?;
            state.fault.clone().map_or(Ok(()), Err)?;
            if state.acknowledged.len - state.printed < BACKLOG_BYTES_MAX {
                return Ok(());
            }
            self.changed.wait_for(&mut state, FENCE_INTERVAL);
            drop(state);
            still_wanted()?;
        }
    }

    pub fn when_printed(self: &Arc<Self>, root: &SinkRoot, waiter: Waiter) {
        let mut state = self.state.lock();
        if let Err(fault) = self.ensure_running(root, &mut state) {
            state.fault.get_or_insert(fault);
        }
        state.waiters.push(waiter);
        self.announce(state);
    }

    /// Follows a change of what is printed, or a fault.
    fn announce(&self, mut state: MutexGuard<State>) {
        self.changed.notify_all();
        let outcome = if state.printed == state.acknowledged.len { Some(Ok(())) } else { state.fault.clone().map(Err) };
        if let Some(outcome) = outcome {
            let waiters = std::mem::take(&mut state.waiters);
            drop(state);
            waiters.into_iter().for_each(|waiter| waiter(outcome.clone()));
        }
    }

    fn fail(&self, fault: Fault) {
        let mut state = self.state.lock();
        state.fault.get_or_insert(fault);
        self.announce(state);
    }

    pub fn drain(self: &Arc<Self>, root: &SinkRoot, is_patient: bool) -> Result<()> {
        let mut state = self.state.lock();
        self.ensure_running(root, &mut state)?;
        while state.printed < state.acknowledged.len {
            state.fault.clone().map_or(Ok(()), Err)?;
            if self.changed.wait_for(&mut state, STALL_MAX).timed_out() && !is_patient {
                break;
            }
        }
        if is_patient && state.printed < state.printed_before { diverged("stdout") } else { Ok(()) }
    }

    pub fn stop(&self, journal: &Journal) {
        self.fail(Fault::Failed("the run has ended".into()));
        self.pipe.close(journal, STALL_MAX);
    }

    fn ensure_running(self: &Arc<Self>, root: &SinkRoot, state: &mut MutexGuard<State>) -> Result<()> {
        if state.is_running || state.printed == state.acknowledged.len {
            return Ok(());
        }
        let (printer, journal, backlog) = (self.clone(), root.journal.clone(), Backlog::new(root, state.sink));
        let folder = root.folder.clone();
        let mut output = match state.output.take() {
            Some(stream) => Destination::Stream(stream),
            None => Destination::stdout(root, state.printed).cant("write to", Path::new("stdout"))?,
        };
        if let (Destination::File(_, users), None) = (&mut output, std::env::var_os(OWN_STDOUT_VARIABLE)) {
            *users = offshoot_os::file_behind(io::stdout()).map(|file| {
                let (journalled, acknowledged) = state.journalled;
                let ahead =
                    (root.incarnation > 1).then(|| Earlier::find(root.run_id, journalled, state.printed)).flatten();
                let ahead = ahead.filter(|it| it.labelled.is_none_or(|printed| printed > acknowledged));
                state.printed_before = ahead.as_ref().and_then(|it| Some(it.labelled?.min(it.end))).unwrap_or(0);
                UsersFile { file, run_id: root.run_id, place: None, ahead }
            });
        }
        let run = move || {
            if let Err(fault) = printer.print(&journal, &folder.quota, backlog, output) {
                printer.fail(fault);
            }
        };
        std::thread::Builder::new().name("stdout".into()).spawn(run).cant("start writing", Path::new("stdout"))?;
        state.is_running = true;
        Ok(())
    }

    fn print(&self, journal: &Journal, quota: &Quota, mut backlog: Backlog, mut output: Destination) -> Result<()> {
        loop {
            let mut state = self.state.lock();
            let is_idle = |state: &mut State| state.printed == state.acknowledged.len && state.fault.is_none();
            if self.changed.wait_while_for(&mut state, is_idle, REST_AFTER).timed_out() {
                MutexGuard::unlocked(&mut state, || self.pipe.rest(journal))?;
            }
            self.changed.wait_while(&mut state, is_idle);
            state.fault.clone().map_or(Ok(()), Err)?;
            let (from, acknowledged) = (state.printed, state.acknowledged);
            drop(state);
            let block = backlog.read(from..acknowledged.len.min(from + output.write_bytes_max()), acknowledged)?;
            let known = match &mut output {
                Destination::File(_, Some(users)) => users.prepare(journal, from, &block)?,
                _ => 0,
            };
            let write_some = || loop {
                match output.write(&self.pipe, journal, from + known as u64, &block[known..])? {
                    Ok(0) if known < block.len() => self.check()?,
                    written => return Ok::<_, Fault>(written),
                }
            };
            let length = match quota.while_freeing(write_some)? {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                    return fail(format!("`stdout` was closed by its reader, after offset {from}"));
                }
                written => (known + written.cant("write to", Path::new("stdout"))?) as u64,
            };
            if !matches!(output, Destination::Pipe(_)) {
                journal.append(&Entry::Printed(from + length))?;
            }
            backlog.trim(from..from + length);
            let mut state = self.state.lock();
            state.printed = from + length;
            self.announce(state);
        }
    }
}
