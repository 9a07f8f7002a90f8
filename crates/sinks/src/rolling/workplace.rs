//! The folder through which one root's files come and go, inside a rolling sink's staging folder.
//!
//! A root makes its own, then asks whether the run is still its own, and then moves those of all others away. So each
//! rename of an earlier root fails from then on, however long that root has stood still, and nobody waits for it.

use crate::root::SinkRoot;
use offshoot_filetree::remove_tree;
use offshoot_state::error::{Context, Result, fail, found};
use offshoot_state::mirror::Ownership;
use offshoot_web::patience::OUTAGE_MAX;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const NAME_START: &str = "root-";
/// What is about to be removed.
const LEAVING: &str = "leaving";

#[derive(Clone)]
pub struct Workplace(PathBuf);

impl Workplace {
    /// `output` names the sink in messages.
    pub fn take(root: &SinkRoot, staging: &Path, output: &Path) -> Result<Self> {
        let own = Self(staging.join(format!("{NAME_START}{:016x}", offshoot_os::random_id())));
        // Listed before the question, so that no later root's is among them.
        let names =
            staging.read_dir().and_then(|all| all.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>());
        let mut others = names.cant("read", staging)?;
        others.retain(|name| name.as_encoded_bytes().starts_with(NAME_START.as_bytes()));
        fs::create_dir(&own.0).cant("write in", staging)?;
        if root.folder.ownership(OUTAGE_MAX) != Ownership::Ours {
            _ = fs::remove_dir(&own.0);
            return fail(format!("can't write `{}`: another root may have taken the run over", output.display()));
        }
        for other in others.iter().map(|name| staging.join(name)) {
            let leaving = own.0.join(LEAVING);
            found(fs::rename(&other, &leaving).and_then(|()| remove_tree(&leaving))).cant("remove", &other)?;
        }
        Ok(own)
    }

    pub fn is_there(&self) -> bool {
        self.0.exists()
    }

    /// Where the file with this index is written before it appears.
    pub fn staged(&self, index: u64) -> PathBuf {
        self.0.join(index.to_string())
    }

    pub fn remove_output(&self, path: &Path) -> io::Result<()> {
        let leaving = self.0.join(LEAVING);
        match fs::rename(path, &leaving) {
            // A full disk may refuse a new name, and must still be able to get room.
            Err(error) if error.kind() != ErrorKind::NotFound => fs::remove_file(path),
            moved => moved.and_then(|()| fs::remove_file(leaving)),
        }
    }
}
