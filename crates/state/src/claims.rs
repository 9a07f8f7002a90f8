//! Which paths the run reads and writes, so that it writes none twice, and none that it reads.
//!
//! Only an acknowledgement makes a path a sink's own. Before that, the sink may belong to an attempt that is abandoned,
//! and the next attempt may write the path from another branch or item. So the sink that started last goes on, and an
//! earlier one fails at its next step, which nobody hears of if it is abandoned. Neither is acknowledged while the other
//! is alive.
//!
//! Paths are computed as the run goes, so a clash may show only after a file has been replaced. Its message then says where
//! the old file is kept.

use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::staging::Areas;
use crate::table::Table;
use offshoot_filetree::Glob;
use offshoot_os::path_bytes;
use offshoot_treatment::Fault;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// What standard output is claimed as. No canonical path is relative.
pub const STDOUT: &str = "stdout";
pub const STDOUT_PATH: &str = "/dev/stdout";

/// Owners that aren't sinks.
const READ: u64 = 0;
const READ_AND_WRITTEN: u64 = 1;
const WRITTEN_TWICE: u64 = 2;
const FOLDER: u64 = 3;

type GlobsByStart = HashMap<Box<[u8]>, HashMap<u64, Glob>>;

/// By their base folder, their fixed start and their own keys.
#[derive(Default)]
pub struct Globs(HashMap<u64, GlobsByStart>);

impl Globs {
    pub fn add(&mut self, base: &Path, glob_key: u64, glob: Glob) {
        self.0.entry(key(base)).or_default().entry(glob.fixed_start().into()).or_default().insert(glob_key, glob);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The keys of those that match a path.
    pub fn matching(&self, path: &Path) -> impl Iterator<Item = u64> {
        self.matching_through(path, &[])
    }

    /// The same, where the folders at these levels above it are links.
    pub fn matching_through(&self, path: &Path, links: &[usize]) -> impl Iterator<Item = u64> {
        let from_base = move |base: &Path| {
            let (globs, rest) = (self.0.get(&key(base))?, path.strip_prefix(base).ok()?);
            let parts: Vec<_> = rest.iter().map(offshoot_os::os_str_bytes).collect();
            let (first, rest) = (parts[0], parts.join(&b'/'));
            let likely = (0..=first.len()).filter_map(move |end| globs.get(&first[..end])).flatten();
            Some(likely.filter(move |(_, glob)| glob.matches_through(&rest, links)).map(|(key, _)| *key))
        };
        path.ancestors().skip(1).take_while(|_| !self.is_empty()).filter_map(from_base).flatten()
    }
}

/// Paths must be canonical. A conflict with an owner is remembered, so that the owner can't publish more either.
pub struct Claims {
    owners: Table,
    /// For paths that have no owner yet.
    contests: HashMap<u64, Contest>,
    /// A glob claims whatever it could match, at no cost for each file.
    globs: Globs,
    areas: Arc<Areas>,
    /// The last clash with an owner.
    late_clash: Option<Fault>,
    /// The file behind standard output, as it was named before any sink could replace it.
    stdout_file: Option<PathBuf>,
    is_stdout_file_read: bool,
    is_printing: bool,
}

/// One start of a sink that has nothing acknowledged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Bid {
    path_key: u64,
    sink: u64,
    generation: u64,
}

struct Contest {
    latest: Bid,
    alive: Vec<Bid>,
}

impl Claims {
    pub fn new(state_folder: &Path, areas: Arc<Areas>) -> Self {
        let (contests, globs) = Default::default();
        let stdout_file = offshoot_os::file_behind(std::io::stdout()).and(Path::new(STDOUT_PATH).canonicalize().ok());
        let (owners, is_stdout_file_read, is_printing) = (Table::new(state_folder), false, false);
        Self { owners, contests, globs, areas, late_clash: None, stdout_file, is_stdout_file_read, is_printing }
    }

    pub fn read(&mut self, path: &Path) -> Result<()> {
        self.check_unwritten(path)?;
        self.owners.insert(key(path), READ);
        Ok(())
    }

    pub fn check_unwritten(&mut self, path: &Path) -> Result<()> {
        if self.stdout_file.as_deref() == Some(path) {
            self.is_stdout_file_read = true;
            self.check_printed_is_unread()?;
        }
        let key = key(path);
        let is_owned = !matches!(self.owners.get(key)?, None | Some(READ));
        if !is_owned && !self.contests.contains_key(&key) {
            return Ok(());
        }
        self.owners.insert(key, READ_AND_WRITTEN);
        self.read_and_written(path).inspect_err(|clash| _ = is_owned.then(|| self.late_clash = Some(clash.clone())))
    }

    pub fn reword_late_clash(&mut self, clash: &Fault) {
        self.late_clash.iter_mut().for_each(|known| known.clone_from(clash));
    }

    /// A commit that has taken its paths can still be stopped, until its record is written.
    pub fn take_late_clash(&mut self) -> Result<()> {
        self.late_clash.take().map_or(Ok(()), Err)
    }

    pub fn read_glob(&mut self, base: &Path, glob_key: u64, glob: Glob) {
        self.globs.add(base, glob_key, glob);
    }

    /// Fails if the path is read, or has another owner.
    pub fn check_writable(&mut self, path: &Path, owner: u64) -> Result<()> {
        if self.is_globbed(path) { self.read_and_written(path) } else { self.check_owner(path, key(path), owner) }
    }

    fn check_owner(&mut self, path: &Path, key: u64, owner: u64) -> Result<()> {
        match self.owners.get(key)? {
            Some(READ | READ_AND_WRITTEN) => self.read_and_written(path),
            Some(known) if known != owner => {
                self.owners.insert(key, WRITTEN_TWICE);
                self.written_twice(path).inspect_err(|clash| self.late_clash = Some(clash.clone()))
            }
            _ => Ok(()),
        }
    }

    /// The bid stays alive until it is withdrawn.
    pub fn bid(&mut self, path: &Path, sink: u64, generation: u64) -> Result<Bid> {
        self.check_writable(path, sink)?;
        let bid = Bid { path_key: key(path), sink, generation };
        let contest = self.contests.entry(bid.path_key).or_insert(Contest { latest: bid, alive: Vec::new() });
        if contest.latest.generation > generation {
            return self.written_twice(path);
        }
        contest.latest = bid;
        contest.alive.push(bid);
        Ok(bid)
    }

    pub fn is_outbid(&self, bid: Bid) -> bool {
        self.contests.get(&bid.path_key).is_some_and(|contest| contest.latest.sink != bid.sink)
    }

    pub fn withdraw(&mut self, bid: Bid) {
        if let Some(contest) = self.contests.get_mut(&bid.path_key) {
            contest.alive.retain(|alive| *alive != bid);
        }
    }

    /// Takes a path for good. The same owner may ask again.
    pub fn write(&mut self, path: &Path, owner: u64) -> Result<()> {
        if self.is_globbed(path) { self.read_and_written(path) } else { self.take(path, owner) }
    }

    /// Any number of sinks may need one folder, but it can't be a file too.
    pub fn write_folder(&mut self, path: &Path) -> Result<()> {
        self.take(path, FOLDER)
    }

    fn take(&mut self, path: &Path, owner: u64) -> Result<()> {
        let key = key(path);
        self.check_owner(path, key, owner)?;
        self.check_apart_from_stdout(path)?;
        if self.contests.remove(&key).is_some_and(|contest| contest.alive.iter().any(|bid| bid.sink != owner)) {
            self.owners.insert(key, WRITTEN_TWICE);
            return self.written_twice(path);
        }
        self.owners.insert(key, owner);
        Ok(())
    }

    /// What is printed to a file is lost with it if a sink replaces it.
    fn check_apart_from_stdout(&mut self, path: &Path) -> Result<()> {
        let (Some(file), stdout) = (&self.stdout_file, Path::new(STDOUT)) else { return Ok(()) };
        let other = match path {
            _ if path == stdout => file,
            _ if path == file => stdout,
            _ => return Ok(()),
        };
        if matches!(self.owners.get(key(other))?, None | Some(READ)) {
            return Ok(());
        }
        fail(format!("the run writes `{}`, which is also where `stdout` goes. Redirect that elsewhere", file.display()))
    }

    /// Says that a `stdout` has started.
    pub fn print(&mut self) -> Result<()> {
        self.is_printing = true;
        self.check_printed_is_unread()
    }

    /// Timing would decide how much of its own output the run reads.
    fn check_printed_is_unread(&self) -> Result<()> {
        self.stdout_file.as_ref().filter(|_| self.is_printing && self.is_stdout_file_read).map_or(Ok(()), |file| {
            fail(format!(
                "the run reads `{}`, which is also where `stdout` goes. Redirect that elsewhere, or exclude it from the glob",
                file.display()
            ))
        })
    }

    /// Whether something else has taken the path, which asking doesn't count as a clash.
    pub fn has_other_owner(&self, path: &Path, owner: u64) -> Result<bool> {
        Ok(self.owners.get(key(path))?.is_some_and(|known| known != owner && known > FOLDER))
    }

    /// In doubt, it is.
    pub fn is_owned(&self, path: &Path) -> bool {
        !matches!(self.owners.get(key(path)), Ok(None))
    }

    /// Forgets that a sink meant to write a path, unless another does too.
    pub fn release(&mut self, path: &Path, sink: u64) {
        let is_alone = |contest: &Contest| contest.alive.iter().chain([&contest.latest]).all(|bid| bid.sink == sink);
        if self.contests.get(&key(path)).is_some_and(is_alone) {
            self.contests.remove(&key(path));
        }
    }

    fn is_globbed(&self, path: &Path) -> bool {
        self.globs.matching(path).next().is_some()
    }

    /// Whether a sink has taken the path for a file.
    pub fn is_written(&self, path: &Path) -> Result<bool> {
        Ok(!matches!(self.owners.get(key(path))?, None | Some(READ | FOLDER)))
    }

    pub fn read_and_written<T>(&self, path: &Path) -> Result<T> {
        let advice = "Write to another path, or exclude it from the glob";
        fail(self.clash(path, format!("the run both reads and writes `{}`. {advice}", path.display())))
    }

    pub fn written_twice<T>(&self, path: &Path) -> Result<T> {
        if path == Path::new(STDOUT) {
            return fail(
                "the run writes to `stdout` twice. Join the streams first, with `concat` or as the result of `each`",
            );
        }
        let advice =
            "Give each output its own path. Start a new run for that, since `resume` keeps what this one has saved";
        crate::error::outdated(self.clash(path, format!("the run writes `{}` twice. {advice}", path.display())))
    }

    fn clash(&self, path: &Path, message: String) -> String {
        match self.areas.kept(path) {
            Some(kept) => format!("{message}. The file from before the run is kept as `{}`", kept.display()),
            None => message,
        }
    }
}

fn key(path: &Path) -> u64 {
    key_of(&path_bytes(path))
}
