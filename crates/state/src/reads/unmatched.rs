//! Once a `try` has found that nothing matches a glob, the run may read nothing that does, by any name or glob.
//!
//! A later read is compared as it starts. The earlier ones are only in the journal, so a finding passes over that, unless
//! none of them starts as its glob does.

use super::identities::came_or_went;
use super::starts::for_each_read;
use super::ways::{Way, unfollowed, ways_to};
use crate::claims::Globs;
use crate::encoding::key_of;
use crate::error::Result;
use crate::footprint::visit;
use crate::journal::Entry;
use crate::own_folder::moved;
use crate::root::Root;
use offshoot_os::path_bytes;
use std::path::Path;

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
    check_through(root, path, &[])?;
    let aliases = root.misses.aliases.lock().of(path);
    aliases.iter().try_for_each(|way| check_through(root, &way.path, &way.links))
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

/// Call it when a glob has matched nothing, before anything acts on that. `source` is from [`source_of`].
pub fn check_finding(root: &Root, source: u64) -> Result<()> {
    let noted = root.misses.uncompared.lock().get(&source).cloned();
    let Some(noted) = noted.filter(|_| !root.sources().is_cleaning_up) else { return Ok(()) };
    let (mut alone, base) = (Globs::default(), moved(&noted.base));
    noted.add_to(&mut alone)?;
    let start = [path_bytes(&base.join("")), noted.pattern.to_glob()?.fixed_start()].concat();
    let may_match = root.identities.lock().starts.lock().has(&start)?;
    let has_aliases = root.misses.aliases.lock().has_any_for(noted.key());
    let is_match = |path: &Path, links: &[usize]| {
        path_bytes(path).starts_with(&start) && alone.matching_through(path, links).next().is_some()
    };
    let has_match = |path: &Path| root.misses.aliases.lock().of(path).iter().any(|way| is_match(&way.path, &way.links));
    if may_match != Some(false) || has_aliases {
        visit(root, |entry| {
            if may_match.is_none() {
                root.identities.lock().starts.lock().add(entry)?;
            }
            for_each_read(entry, |path, links| {
                let is_match = is_match(path, links) || has_aliases && has_match(path);
                if is_match { check_earlier_read(root, path, links) } else { Ok(()) }
            })
        })?;
        root.identities.lock().starts.lock().note_whole(&start);
    }
    root.misses.uncompared.lock().remove(&source);
    Ok(())
}

/// For a success. A read that began beside a finding may have been in neither comparison.
pub fn check_earlier_reads(root: &Root) -> Result<()> {
    if !root.misses.has_globs() || !root.identities.lock().has_missing() {
        return Ok(());
    }
    visit(root, |entry| for_each_read(entry, |path, links| check_earlier_read(root, path, links)))
}

fn check_earlier_read(root: &Root, path: &Path, links: &[usize]) -> Result<()> {
    // A file is also listed as it was spelt, perhaps through `..` or a link that the glob doesn't follow.
    let is_spelling = || links.is_empty() && path.is_absolute() && unfollowed(path).as_deref() != Some(path);
    let aliases = if links.is_empty() { root.misses.aliases.lock().of(path) } else { Vec::new() };
    let add = |any, way: &Way| Result::<_>::Ok(any || is_unmatched(root, &way.path, &way.links)?);
    let has_gone = aliases.iter().try_fold(is_unmatched(root, path, links)?, add)? && !is_spelling();
    if has_gone { came_or_went(path.display(), false) } else { Ok(()) }
}
