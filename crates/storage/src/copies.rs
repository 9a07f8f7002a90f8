//! Whether a run's state is a copy, by its seal.

use crate::store::Store;
use offshoot_state::error::Result;
use offshoot_state::folder::LOCK;
use offshoot_state::journal::{self, Entry};
use offshoot_state::seal::{MISSING, Seal, Sealer, is_a_copy};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// What a run knows its own outputs by.
#[derive(Clone, Copy)]
pub struct Origin {
    pub(crate) run_id: u64,
    pub(crate) began_ns: i64,
}

impl Origin {
    #[expect(clippy::new_without_default, reason = "no two are alike")]
    pub fn new() -> Self {
        Self { run_id: offshoot_os::random_id(), began_ns: offshoot_state::clock::now_ns() }
    }

    /// A service's backup may have a run with no state yet. The state that is then made for it must know the outputs of the
    /// first, which `may_have_begun_at` that many seconds since 1970.
    pub fn of_served(id: &str, may_have_begun_at: Option<f64>) -> Self {
        let began_ns = may_have_begun_at.map_or_else(offshoot_state::clock::now_ns, |seconds| (seconds * 1e9) as i64);
        Self { run_id: offshoot_state::encoding::key_of(&("served run", id)), began_ns }
    }
}

impl Store {
    /// Whether the state is a copy. One that isn't has a seal afterwards. A run that `has_effects`, which are `once` or `live`
    /// commands, has had one from its start.
    pub fn is_a_copy(&self, has_effects: bool) -> Result<bool> {
        let root = self.root()?;
        if is_a_copy(root)? || has_effects && root.incarnation > 1 && root.seal.lock().is_none() {
            // So the journal keeps the old one, and every later root finds the same.
            let mut seal = root.seal.lock();
            *seal = Some(seal.unwrap_or(MISSING).broken());
            return Ok(true);
        }
        let noted = *root.seal.lock();
        let Some(seal) = noted else { return self.seal().map(|()| false) };
        seal.remove_replaced(&root.folder).map(|()| false)
    }

    /// Whether the journal names one that should still be there. Ask before [`Self::is_a_copy`].
    pub fn has_seal(&self) -> Result<bool> {
        Ok(self.root()?.seal.lock().is_some_and(|seal| !seal.is_retired()))
    }

    /// For a note beside the journal, which a restore of that may leave in place. Such a note then has a mark above
    /// [`Self::last_mark`].
    pub fn mark(&self) -> Result<u64> {
        Sealer::new(self.root()?).mark()
    }

    pub fn last_mark(&self) -> Result<u64> {
        Ok(self.root()?.seal.lock().map_or(0, Seal::number))
    }

    /// Makes a new run's state a copy from its start, since the run may have begun before in a state that is unknown.
    pub fn note_copy(&self) -> Result<()> {
        let root = self.root()?;
        *root.seal.lock() = Some(MISSING);
        root.journal.append(&Entry::Sealed(MISSING))
    }

    /// Gives a state that is no copy its first seal, or a new one.
    pub fn seal(&self) -> Result<()> {
        let root = self.root()?;
        Sealer::new(root).replace(&mut root.seal.lock())
    }

    /// Call it before a `once` command starts.
    pub fn outdate_copies(&self) -> Result<()> {
        Sealer::new(self.root()?).outdate_copies()
    }
}

/// Whether a local state's lock was born after its own last change, or after its run, as only a copy's is. Earlier releases sealed
/// few states.
pub fn is_copied_state(dir: &Path) -> bool {
    /// How far the clock of a network disk may be ahead of the root's.
    const DISK_CLOCK_LEAD: Duration = Duration::from_secs(1);
    let is_younger = || {
        let (lock, (header, _)) = (dir.join(LOCK).metadata().ok()?, journal::read_if_begun(dir, |_| {}).ok()??);
        let began = UNIX_EPOCH + Duration::from_nanos(header.created_ns.try_into().ok()?);
        Some(lock.created().ok()? > lock.modified().ok()?.min(began + DISK_CLOCK_LEAD))
    };
    is_younger() == Some(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_state::folder::Folder;
    use offshoot_state::journal::{Header, Journal};
    use std::sync::Arc;

    /// It may have been copied over the folder itself, which leaves no other trace.
    #[test]
    fn a_state_that_an_earlier_release_left_without_a_seal_is_a_copy_for_good() {
        let state = tempfile::tempdir().unwrap();
        let (base, created_ns) = (offshoot_os::path_bytes(state.path()).into(), offshoot_state::clock::now_ns());
        let header = Header { run_id: 1, created_ns, base, run: Vec::new(), ledger_len: 0 };
        Journal::create(&Arc::new(Folder::lock(state.path()).unwrap()), header).unwrap();
        for _ in 0..2 {
            assert_eq!(Store::open(state.path(), Arc::new(drop)).unwrap().0.is_a_copy(true), Ok(true));
        }
    }
}
