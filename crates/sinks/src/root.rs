//! What the sinks of the root engine share.

use crate::closed::ClosedFolders;
use crate::placing::Route;
use crate::printer::Printer;
use crate::remote::leftovers::Leftovers;
use crate::remote::roll_call::RollCall;
use crate::sink::Sinks;
use offshoot_state::access::Access;
use offshoot_state::error::Result;
use offshoot_state::journal::Entry;
use offshoot_state::root::Root;
use offshoot_state::sink_state::SinkState;
use offshoot_state::watches::watch_disk_of;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

/// A [`Root`], with what only its sinks know.
pub struct SinkRoot {
    root: Root,
    pub rivals: Mutex<crate::rivals::Rivals>,
    pub route: Mutex<Route>,
    pub batch_turn: Mutex<crate::batch::BatchTurn>,
    pub sinks: Mutex<Sinks>,
    /// By sink, where links led the unfinished trees and rolling sinks of earlier roots.
    pub placed: BTreeMap<u64, PathBuf>,
    pub closed_folders: Mutex<ClosedFolders>,
    pub leftovers: Leftovers,
    pub roll_call: RollCall,
    /// How the paths of the program's sources start, as far as that is known.
    pub source_starts: OnceLock<Vec<Vec<u8>>>,
    pub stdout: Arc<Printer>,
    /// What `resume` was given as `--again`.
    pub again: Vec<String>,
}

impl SinkRoot {
    pub fn new(root: Root) -> Self {
        Self {
            rivals: Mutex::default(),
            route: Mutex::default(),
            batch_turn: Mutex::default(),
            sinks: Mutex::new(Sinks::new(&root.folder.path)),
            placed: BTreeMap::new(),
            closed_folders: Mutex::new(ClosedFolders::new(&root.folder.path)),
            leftovers: Leftovers::default(),
            roll_call: RollCall::default(),
            source_starts: OnceLock::new(),
            stdout: Arc::default(),
            again: Vec::new(),
            root,
        }
    }

    /// Where a link had led a sink that has shown something. The rest belongs there too, unless that has been moved.
    pub fn first_place(&self, state: &SinkState) -> Option<PathBuf> {
        let is_there = |place: &&PathBuf| !state.is_first() && place.canonicalize().is_ok_and(|now| now == **place);
        self.placed.get(&state.id).filter(is_there).inspect(|place| _ = watch_disk_of(place)).cloned()
    }

    /// Call it before a sink first shows something at this canonical path.
    pub fn note_first_place(&self, state: &SinkState, place: &Path) -> Result<()> {
        if place != self.locate(&state.path) || self.placed.contains_key(&state.id) {
            self.journal.append(&Entry::Placed { sink: state.id, dir: offshoot_os::path_bytes(place) })?;
        }
        Ok(())
    }
}

impl Deref for SinkRoot {
    type Target = Root;

    fn deref(&self) -> &Root {
        &self.root
    }
}

impl DerefMut for SinkRoot {
    fn deref_mut(&mut self) -> &mut Root {
        &mut self.root
    }
}

/// What a local sink needs of its engine's store.
pub trait SinkAccess: Access {
    /// Fails on any engine but the root.
    fn sink_root(&self) -> Result<&SinkRoot>;
}
