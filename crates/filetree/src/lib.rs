//! Between a folder on disk and a `Stream<File>`.
//!
//! Nothing is written through a link. Every error names the path that it is about.

mod clashes;
mod confine;
mod folders;
mod glob;
mod holders;
mod holes;
mod listing;
mod own;
mod owned;
mod pax;
mod reader;
mod remove;
mod sparse_entries;
mod unpacked;
mod walk;
mod wildcard;
mod writer;

pub use clashes::one_name;
pub use confine::{check_link_target, check_relative, real_place};
pub use folders::{Folders, ModeRule, if_settable, saved_folder_mode};
pub use glob::{Glob, braced_folder, refuse_braces};
pub use holders::{Holders, group_of};
pub use holes::{LongestHoles, copy_content, find as find_holes, locate, write_sparse};
pub use own::{holds_only_mark, is_own, is_own_name, mark_own, mark_service_data};
pub use owned::OwnedTree;
pub use pax::{OneLineAttributes, refuse_pax_sparse, take_attribute};
pub use reader::{Body, Entry, Seen, Sighting, TreeReader, way_between};
pub use remove::remove_tree;
pub use sparse_entries::map_holes;
pub use unpacked::path_hash;
pub use walk::{Found, KEY_BYTES_MAX, LinkGuard, Walk, leads_nowhere};
pub use wildcard::matches as name_matches;
pub use writer::{TreeWriter, hard_link, lost_first_name};

use std::io;

fn shown(path: &[u8]) -> String {
    format!("`{}`", String::from_utf8_lossy(path).replace('\0', "\\0"))
}

/// Keeps the error's kind, by which a full disk is told from other failures.
fn about(path: &[u8], error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", shown(path)))
}

fn refusal(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}
