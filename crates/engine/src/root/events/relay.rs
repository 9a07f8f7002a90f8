//! Writes events to a pipe from a thread of its own, so that the run can stop waiting for the pipe's reader.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct Relay(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    spill_folder: PathBuf,
}

#[derive(Default)]
struct State {
    /// The batch that the thread is to write next. Those that are spilled follow it.
    next: Option<Vec<u8>>,
    spill: Option<File>,
    /// Where each of those is in that file.
    spilled: VecDeque<(u64, usize)>,
    /// How many batches the pipe has yet to take.
    unwritten: usize,
    is_released: bool,
    is_closed: bool,
    error: Option<io::Error>,
}

impl State {
    fn take_batch(&mut self) -> io::Result<Option<Vec<u8>>> {
        if let (None, Some(spill)) = (&self.next, &mut self.spill)
            && let Some((offset, length)) = self.spilled.pop_front()
        {
            spill.seek(SeekFrom::Start(offset))?;
            spill.read_exact(self.next.insert(vec![0; length]))?;
        }
        Ok(self.next.take())
    }
}

impl Relay {
    pub fn start(pipe: File, spill_folder: PathBuf) -> io::Result<Self> {
        let relay = Self(Arc::new(Shared { state: Mutex::default(), changed: Condvar::new(), spill_folder }));
        let own = relay.clone();
        std::thread::Builder::new().name("events pipe".into()).spawn(move || {
            let error = own.pass_on(pipe).err();
            own.0.state.lock().error = error;
            own.0.changed.notify_all();
        })?;
        Ok(relay)
    }

    fn pass_on(&self, mut pipe: File) -> io::Result<()> {
        let mut state = self.0.state.lock();
        while state.unwritten > 0 || !state.is_closed {
            if let Some(lines) = state.take_batch()? {
                MutexGuard::unlocked(&mut state, || pipe.write_all(&lines))?;
                state.unwritten -= 1;
                self.0.changed.notify_all();
            } else {
                self.0.changed.wait(&mut state);
            }
        }
        Ok(())
    }

    /// From now on, only the last lines wait for the reader. Any others that it isn't ready for go to disk.
    pub fn release(&self) {
        self.0.state.lock().is_released = true;
        self.0.changed.notify_all();
    }

    pub fn write(&self, lines: &[u8], are_last: bool) -> io::Result<()> {
        let mut state = self.0.state.lock();
        if state.unwritten == 0 {
            state.next = Some(lines.into());
        } else {
            let spill = state.spill.take().map_or_else(|| tempfile::tempfile_in(&self.0.spill_folder), Ok)?;
            let spill = state.spill.insert(spill);
            let offset = spill.seek(SeekFrom::End(0))?;
            spill.write_all(lines)?;
            state.spilled.push_back((offset, lines.len()));
        }
        (state.unwritten, state.is_closed) = (state.unwritten + 1, are_last);
        self.0.changed.notify_all();
        self.0
            .changed
            .wait_while(&mut state, |it| it.unwritten > 0 && it.error.is_none() && (are_last || !it.is_released));
        state.error.take().map_or(Ok(()), Err)
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_is_no_longer_waited_for_still_gets_every_line() {
        let (mut reader, writer) = io::pipe().unwrap();
        let relay = Relay::start(std::os::fd::OwnedFd::from(writer).into(), std::env::temp_dir()).unwrap();
        let batches = Vec::from_iter((0..20).map(|number| format!("{number}\n").repeat(100_000)));
        relay.release();
        batches.iter().for_each(|lines| relay.write(lines.as_bytes(), false).unwrap());
        let last = std::thread::spawn(move || relay.write(b"last", true));
        assert!(io::read_to_string(&mut reader).unwrap() == batches.concat() + "last");
        last.join().unwrap().unwrap();
    }
}
