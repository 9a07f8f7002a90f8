//! A symbolic link can't have a label, so its folder says which runs have put links in it.

use crate::clock::now_ns;
use crate::root::Root;
use crate::syncs::folder_of;
use bytes::Buf;
use std::fs::File;
use std::io;
use std::path::Path;

/// Sets it apart from the label of a file.
const KIND: u8 = 3;

#[derive(Default)]
pub struct Linkers {
    /// Whether this run was the last.
    pub is_ours: bool,
    /// When another run last did, in nanoseconds since 1970.
    others_ns: i64,
}

impl Linkers {
    /// An error means that there is no telling.
    pub fn of(root: &Root, link: &Path) -> io::Result<Self> {
        let label = offshoot_os::label(folder_of(link))?.unwrap_or_default();
        let Some(mut words) = label.strip_prefix(&[KIND]).filter(|words| words.len() == 24) else {
            return Ok(Self::default());
        };
        let (is_ours, last_ns, earlier_ns) =
            (words.get_u64_le() == root.run_id, words.get_i64_le(), words.get_i64_le());
        Ok(Self { is_ours, others_ns: if is_ours { earlier_ns } else { last_ns } })
    }

    /// Whether another run has put a link there since this one began.
    pub fn has_rival(&self, root: &Root) -> bool {
        self.others_ns >= root.created_ns
    }

    /// Call it before this run puts a link there. Not every folder can have a label.
    pub fn join(root: &Root, link: &Path) {
        let Ok(Self { others_ns, .. }) = Self::of(root, link) else { return };
        let words = [root.run_id.to_le_bytes(), now_ns().to_le_bytes(), others_ns.to_le_bytes()];
        let label = [&[KIND], words.as_flattened()].concat();
        _ = File::open(folder_of(link)).and_then(|folder| offshoot_os::set_label(&folder, &label));
    }
}
