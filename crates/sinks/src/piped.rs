//! A standard output that is a pipe or a socket, in which a resumed root can't see what earlier ones printed.
//!
//! No write waits for the reader, so the journal has the exact count however long the pipe stays full. It is in doubt only
//! if the root died during a write, if the journal may have lost its end, or if the state is a copy. `resume` then asks, and
//! doesn't guess.

use crate::printed_file::least_printed;
use crate::root::SinkRoot;
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, fail};
use offshoot_state::folder::{DATA, open_private};
use offshoot_state::journal::printing::Piping;
use offshoot_state::journal::{Entry, Journal, Summary};
use offshoot_state::seal::Sealer;
use parking_lot::{Mutex, MutexGuard};
use std::fs::{File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// The count is made durable once nothing has been printed for this long.
pub const REST_AFTER: Duration = Duration::from_millis(200);

/// The offset that this process's last write to its pipe reached. It is locked during a write.
static REACHED: Mutex<Option<u64>> = Mutex::new(None);

/// For a process that is about to become another root: gives its exact count, if it has printed, and blocks all later writes.
pub fn hand_pipe_over() -> Option<u64> {
    *MutexGuard::leak(REACHED.lock())
}

#[derive(Default)]
pub struct Pipe(Mutex<State>);

#[derive(Default)]
struct State {
    is_active: bool,
    is_closed: bool,
}

/// What a root that resumes a run knows of a pipe's reader.
#[derive(Clone, Copy, Default)]
pub struct PipeReader {
    /// Whether the program would print to a pipe.
    pub exists: bool,
    /// How much it has got, if the user says.
    pub offset: Option<u64>,
}

impl PipeReader {
    pub fn of(program: &offshoot_graph::Program, offset: Option<u64>) -> Self {
        let mut ops = program.graphs.iter().flat_map(|graph| &graph.nodes).map(|node| &node.op);
        let prints = ops.any(|op| matches!(op, offshoot_graph::Op::Builtin { name, .. } if name == "stdout"));
        let is_users = std::env::var_os(crate::own_stdout::OWN_STDOUT_VARIABLE).is_none();
        Self { exists: prints && is_users && offshoot_os::is_stdout_piped(), offset }
    }
}

/// Leaves a mark of each write in the state that no restore can put back.
pub struct Marks {
    sealer: Sealer,
    /// A hash of the boot, and the *witness*: an empty file whose change time moves with each write. A state in object
    /// storage has only what was synced, and so no use for either.
    witness: Option<(u64, File)>,
}

impl Marks {
    pub fn new(root: &SinkRoot) -> Self {
        Self {
            sealer: Sealer::new(root),
            witness: boot(root).and_then(|boot| Some((boot, open_private(&witness(root)).ok()?))),
        }
    }

    fn pause(&self) -> Piping {
        let touch = |file: &File| file.set_modified(SystemTime::now()).and_then(|()| file.metadata()).ok();
        paused(self.witness.as_ref().and_then(|(boot, file)| Some((*boot, touch(file)?))))
    }
}

fn boot(root: &SinkRoot) -> Option<u64> {
    offshoot_os::boot_id().filter(|_| !root.folder.is_mirrored()).map(|id| key_of(&id))
}

fn witness(root: &SinkRoot) -> PathBuf {
    root.folder.path.join(DATA).join("piped")
}

fn paused(seen: Option<(u64, Metadata)>) -> Piping {
    Piping::Paused {
        hash: seen.map(|(boot, witness)| key_of(&(boot, offshoot_os::file_identity(&witness).changed_ns))),
    }
}

impl Pipe {
    /// Prints as much of the block at `offset` as there is room for soon, and says how much that was.
    pub fn write(&self, journal: &Journal, marks: &Marks, offset: u64, block: &[u8]) -> Result<io::Result<usize>> {
        if !offshoot_os::stdout_has_room(REST_AFTER).cant("write to", Path::new("stdout"))? {
            return self.rest(journal).map(|()| Ok(0));
        }
        let mut state = self.0.lock();
        if state.is_closed {
            return Ok(Ok(0));
        }
        if !std::mem::replace(&mut state.is_active, true) {
            marks.sealer.outdate_copies()?;
            journal.append(&Entry::Piped(offset, marks.pause()))?;
            journal.sync()?;
        }
        journal.append(&Entry::Piped(offset, Piping::Writing))?;
        let (written, end) = {
            let mut reached = REACHED.lock();
            let written = offshoot_os::write_what_fits(block);
            let end = *reached.insert(offset + *written.as_ref().unwrap_or(&0) as u64);
            (written, end)
        };
        journal.append(&Entry::Piped(end, marks.pause()))?;
        Ok(written)
    }

    pub fn rest(&self, journal: &Journal) -> Result<()> {
        self.0.lock().rest(journal)
    }

    /// Nothing is printed afterwards. A write that takes longer than `patience` stays in doubt.
    pub fn close(&self, journal: &Journal, patience: Duration) {
        if let Some(mut state) = self.0.try_lock_for(patience) {
            state.is_closed = true;
            _ = state.rest(journal);
        }
    }
}

impl State {
    fn rest(&mut self, journal: &Journal) -> Result<()> {
        if !std::mem::take(&mut self.is_active) {
            return Ok(());
        }
        journal.append(&Entry::Piped(0, Piping::Resting)).and_then(|()| journal.sync())
    }
}

/// Fails unless the offset that `stdout` continues from is known, or has been `given` and is possible. Only in a folder that
/// `has_data` does a missing segment say that it was printed.
pub fn check_offset(
    root: &SinkRoot,
    summary: &Summary,
    given: Option<u64>,
    is_a_copy: bool,
    has_data: bool,
) -> Result<()> {
    let part = crate::printer::printed_part(&root.folder.path, summary)?;
    let (least, acknowledged) =
        part.map_or((0, 0), |(sink, printed)| (if has_data { printed } else { summary.printed }, sink.received.len));
    let is_known = match summary.piping {
        Some(Piping::Resting) => true,
        Some(last @ Piping::Paused { hash }) => {
            hash.is_some() && last == paused(boot(root).zip(witness(root).metadata().ok()))
        }
        Some(Piping::Writing) => false,
        // Earlier releases named only a user's file, and a service's own needs no name.
        None => summary.printed_file.is_some() || std::env::var_os(crate::own_stdout::OWN_STDOUT_VARIABLE).is_some(),
    };
    let in_file = match part {
        Some((sink, _)) if has_data => least_printed(root, sink.id, summary.printed_file, least..acknowledged)?,
        _ => given.and(summary.printed_file).map(|_| least),
    };
    let most = if is_known && !is_a_copy && in_file.is_none() { least } else { acknowledged };
    let least = in_file.unwrap_or(least);
    match given {
        Some(offset) if (least..=most).contains(&offset) => Ok(()),
        _ if is_a_copy => fail(format!(
            "this state is a copy or a restored backup, and can't know what the run has printed to a pipe since. Have the \
             reader drop whatever it has got from this run beyond {most} bytes, and give the size of what it keeps to \
             `resume` as `--stdout-offset BYTES`"
        )),
        None if least == most => Ok(()),
        Some(offset) if least == most => {
            fail(format!("--stdout-offset can't be {offset}: the run has printed {least} bytes"))
        }
        Some(offset) => {
            fail(format!("--stdout-offset can't be {offset}: the run has printed between {least} and {most} bytes"))
        }
        None if in_file.is_some() => fail(format!(
            "the run stopped while it printed to a file that others write too, which has between {least} and {most} bytes \
             of its `stdout`. Count those, and give that to `resume` as `--stdout-offset BYTES`"
        )),
        None => fail(format!(
            "the run stopped while it printed to a pipe, which has taken between {least} and {most} bytes. Count what the \
             reader has got from this run in all, and give that to `resume` as `--stdout-offset BYTES`"
        )),
    }
}
