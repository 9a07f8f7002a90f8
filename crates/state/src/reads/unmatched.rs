//! Once a `try` has found that nothing matches a glob, the run may read nothing that does, by any name or glob.
//!
//! A later read is compared as it starts. The earlier ones are only in the journal, so they are compared in one pass
//! with all such globs: at a finding, as often as that is cheap, and before the run succeeds.

use super::identities::came_or_went;
use super::ways::{unfollowed, ways_to};
use crate::encoding::key_of;
use crate::error::Result;
use crate::footprint::visit;
use crate::journal::Entry;
use crate::own_folder::moved;
use crate::remote::facts::Fact;
use crate::root::Root;
use offshoot_os::path_bytes;
use std::path::Path;
use std::time::Instant;

/// After a pass, a finding starts no other for this many times as long.
const REST_RATIO: u32 = 20;

/// The key of the identity that says so, for a glob's own key.
pub fn source_of(glob: u64) -> u64 {
    key_of(&("unmatched", glob))
}

fn is_unmatched(root: &Root, path: &Path, links: &[usize]) -> Result<bool> {
    let globs = root.misses.globs_matching(path, links);
    globs.into_iter().try_fold(false, |any, glob| Ok(any || root.identities.lock().is_missing(source_of(glob))?))
}

/// Call it before reading a canonical path or an object.
pub fn check_read(root: &Root, path: &Path) -> Result<()> {
    check_through(root, path, &[])
}

fn check_through(root: &Root, path: &Path, links: &[usize]) -> Result<()> {
    let is_cleaning_up = root.sources().is_cleaning_up;
    if !is_cleaning_up && is_unmatched(root, path, links)? { came_or_went(path.display(), true) } else { Ok(()) }
}

/// Call it before reading a path that may have links. It checks and journals each name that they give it.
pub fn note_ways(root: &Root, path: &Path) -> Result<()> {
    let ways = if root.misses.has_looks() { ways_to(path) } else { Vec::new() };
    // A look passes over a link that the run has added, and so over the names that come before it.
    for way in ways.into_iter().rev() {
        if root.misses.is_added(&way.path)? {
            break;
        }
        let entry = Entry::Way { path: path_bytes(&way.path), links: way.links.clone() };
        root.sources().note_once(&root.journal, &entry)?;
        check_through(root, &way.path, &way.links)?;
    }
    Ok(())
}

/// Call it when a glob has matched nothing.
pub fn check_earlier_reads_if_rested(root: &Root) -> Result<()> {
    let Some(mut next_pass) = root.misses.next_pass.try_lock() else { return Ok(()) };
    let start = Instant::now();
    if start >= *next_pass {
        check_earlier_reads(root)?;
        *next_pass = Instant::now() + start.elapsed() * REST_RATIO;
    }
    Ok(())
}

pub fn check_earlier_reads(root: &Root) -> Result<()> {
    if !root.misses.has_globs() || !root.identities.lock().has_missing() {
        return Ok(());
    }
    let check = |path: &Path, links: &[usize]| {
        // A file is also listed as it was spelt, perhaps through `..` or a link that the glob doesn't follow.
        let is_spelling = || links.is_empty() && path.is_absolute() && unfollowed(path).as_deref() != Some(path);
        let has_gone = is_unmatched(root, path, links)? && !is_spelling();
        if has_gone { came_or_went(path.display(), false) } else { Ok(()) }
    };
    visit(root, |entry| match entry {
        Entry::Read(paths) => paths.iter().try_for_each(|(path, _)| check(&path, &[])),
        Entry::Remote(Fact::Read(objects)) => objects.iter().try_for_each(|(name, _)| check(&name, &[])),
        Entry::Way { path, links } => check(&moved(path), links),
        _ => Ok(()),
    })
}
