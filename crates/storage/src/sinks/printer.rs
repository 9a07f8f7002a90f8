//! The thread that writes acknowledged bytes to standard output, so that a slow reader never holds up the journal.

use crate::error::{Context, Result, fail};
use crate::journal::{Entry, Journal};
use crate::quota::Quota;
use crate::root::Root;
use crate::staging::Segments;
use crate::store::OutputEvent;
use offshoot_treatment::Fault;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// The sink waits while this much is acknowledged and not printed.
const BACKLOG_BYTES_MAX: u64 = 8 << 20;
/// The most that a resumed run prints twice after the root was killed.
const WRITE_BYTES_MAX: u64 = 64 << 10;
/// How often a waiting step checks whether it has been replaced.
const FENCE_INTERVAL: Duration = Duration::from_millis(200);
/// How long a run that has failed waits for a reader that takes nothing.
const STALL_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Printer {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// The sink that is acknowledged, once one is.
    sink: u64,
    output: Option<Box<dyn Write + Send>>,
    acknowledged: u64,
    printed: u64,
    fault: Option<Fault>,
    is_running: bool,
}

impl Printer {
    pub fn write_to(&self, output: Box<dyn Write + Send>) {
        self.state.lock().output = Some(output);
    }

    /// Takes over from an earlier root. Printing starts with the next commit, step or drain.
    pub fn resume(&self, root: &Root, sink: u64, printed: u64, acknowledged: u64) -> Result<()> {
        // A power loss can drop the journal's last word, but segments are removed only once they are printed.
        let mut segments = Segments::new(root, sink);
        let printed = printed.max(segments.trimmed_below(acknowledged)?);
        segments.trim(printed..printed);
        let mut state = self.state.lock();
        (state.sink, state.printed, state.acknowledged) = (sink, printed, acknowledged);
        drop(state);
        (root.observer)(OutputEvent::Notice(format!("stdout continues from offset {printed}")));
        Ok(())
    }

    pub fn check(&self) -> Result<()> {
        self.state.lock().fault.clone().map_or(Ok(()), Err)
    }

    pub fn allow(self: &Arc<Self>, root: &Root, sink: u64, acknowledged: u64) -> Result<()> {
        let mut state = self.state.lock();
        // What `resume` took over waits, so that the engine can still choose where it goes.
        if acknowledged > state.acknowledged {
            (state.sink, state.acknowledged) = (sink, acknowledged);
            self.changed.notify_all();
            self.ensure_running(root, &mut state)?;
        }
        Ok(())
    }

    pub fn wait_for_room(self: &Arc<Self>, root: &Root, still_wanted: impl Fn() -> Result<()>) -> Result<()> {
        loop {
            let mut state = self.state.lock();
            self.ensure_running(root, &mut state)?;
            state.fault.clone().map_or(Ok(()), Err)?;
            if state.acknowledged - state.printed < BACKLOG_BYTES_MAX {
                return Ok(());
            }
            self.changed.wait_for(&mut state, FENCE_INTERVAL);
            drop(state);
            still_wanted()?;
        }
    }

    pub fn drain(self: &Arc<Self>, root: &Root, is_patient: bool) -> Result<()> {
        let mut state = self.state.lock();
        self.ensure_running(root, &mut state)?;
        while state.printed < state.acknowledged {
            state.fault.clone().map_or(Ok(()), Err)?;
            if self.changed.wait_for(&mut state, STALL_MAX).timed_out() && !is_patient {
                break;
            }
        }
        Ok(())
    }

    pub fn stop(&self) {
        self.state.lock().fault.get_or_insert(Fault::Failed("the run has ended".into()));
        self.changed.notify_all();
    }

    fn ensure_running(self: &Arc<Self>, root: &Root, state: &mut MutexGuard<State>) -> Result<()> {
        if state.is_running || state.printed == state.acknowledged {
            return Ok(());
        }
        let (printer, journal, segments) = (self.clone(), root.journal.clone(), Segments::new(root, state.sink));
        let folder = root.folder.clone();
        let output = state.output.take().unwrap_or_else(|| Box::new(std::io::stdout()));
        let run = move || {
            if let Err(fault) = printer.print(&journal, &folder.quota, segments, output) {
                printer.state.lock().fault.get_or_insert(fault);
                printer.changed.notify_all();
            }
        };
        std::thread::Builder::new().name("stdout".into()).spawn(run).cant("start writing", Path::new("stdout"))?;
        state.is_running = true;
        Ok(())
    }

    fn print(
        &self,
        journal: &Journal,
        quota: &Quota,
        mut segments: Segments,
        mut output: Box<dyn Write + Send>,
    ) -> Result<()> {
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while(&mut state, |state| state.printed == state.acknowledged && state.fault.is_none());
            state.fault.clone().map_or(Ok(()), Err)?;
            let (from, length) = (state.printed, WRITE_BYTES_MAX.min(state.acknowledged - state.printed));
            drop(state);
            let block = segments.read(from, length as usize)?;
            if (block.len() as u64) < length {
                return fail("acknowledged bytes of `stdout` are missing from the state folder");
            }
            match quota.while_freeing(|| output.write_all(&block).and_then(|()| output.flush())) {
                Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => {
                    return fail(format!("`stdout` was closed by its reader, after offset {from}"));
                }
                written => written.cant("write to", Path::new("stdout"))?,
            }
            journal.append(&Entry::Printed(from + length))?;
            segments.trim(from..from + length);
            self.state.lock().printed = from + length;
            self.changed.notify_all();
        }
    }
}
