//! Reads a run's finished outputs from its backup, on any machine.

use crate::status;
use bytes::Bytes;
use offshoot_graph::{Hole, Location};
use offshoot_os::{path_bytes, path_from_bytes};
use offshoot_s3::Object;
use offshoot_state::error::{Error, Result, fail};
use offshoot_state::journal;
use offshoot_state::mirror::{Mirror, NOTES_FOLDER};
use offshoot_state::own_folder::changes::{Content, Item};
use offshoot_state::own_folder::index::{Index, Order};
use offshoot_state::own_folder::moving::within;
use offshoot_state::own_folder::packs::{self, Extent, PackReader};
use offshoot_state::path_map::PathSet;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::{Component, Path, PathBuf};
use tempfile::TempDir;

/// As on Linux.
const LINKS_MAX: usize = 40;
/// In an archive, holes are made of whole blocks.
const BLOCK_BYTES: u64 = 512;

pub struct BackedUpOutputs {
    index: Index,
    packs: Object,
    /// Of the run's record. The index is in it.
    _copy: TempDir,
}

/// What a download holds.
pub struct Choice {
    /// In the run's own folder.
    pub names: PathSet,
    /// The paths of the outputs themselves, each with whether it spares a file that holds anything.
    pub tops: HashMap<PathBuf, bool>,
    /// How many finished outputs aren't in that folder.
    pub elsewhere: usize,
}

pub struct BackedUpBodies {
    packs: Object,
    extents: Vec<Extent>,
}

impl BackedUpBodies {
    /// Fetches only the extents that the range touches. Each step blocks.
    pub fn read(mut self, range: Range<u64>) -> impl Iterator<Item = Result<Bytes, Error>> + Send {
        let (mut end, mut offset) = (0, 0);
        self.extents.retain(|extent| {
            let start = end;
            end += u64::from(extent.len);
            if end <= range.start {
                offset = end;
            }
            range.start < end && start < range.end
        });
        let mut packs = PackReader::new(self.packs, self.extents.into());
        std::iter::from_fn(move || packs.read().transpose()).map(move |bytes| {
            let (bytes, start) = (bytes?, offset);
            offset += bytes.len() as u64;
            let within = |place: u64| (place.clamp(start, offset) - start) as usize;
            Ok(bytes.slice(within(range.start)..within(range.end)))
        })
    }
}

impl BackedUpOutputs {
    /// `None` if the run makes no backups. It may be live. Outputs that are only partly shown count if it `is_at_rest`.
    pub fn read(state: &Path, is_at_rest: bool) -> Result<Option<(Self, Choice)>, Error> {
        let copy = Location::is_object(path_bytes(state)).then(|| Mirror::peek(state, false)).transpose()?.flatten();
        let Some(copy) = copy else { return Ok(None) };
        let Some((header, _)) = journal::read_if_begun(copy.path(), |_| {})? else { return Ok(None) };
        let Some(index) = Index::read(copy.path())? else { return Ok(None) };
        let (base, mut elsewhere) = (path_from_bytes(&header.base), 0);
        // Whether each output is finished, by its real path.
        let mut outputs = HashMap::<PathBuf, bool>::new();
        let (mut rolling, mut tops) = (HashSet::new(), HashMap::new());
        let sparing = status::OutputStatus::sparing_places(copy.path())?;
        for output in status::outputs(copy.path())?.into_iter().filter(|output| !output.is_stdout) {
            let is_local = !Location::is_object(offshoot_os::path_bytes(&output.place));
            let Some(name) = real_name(&index, &output.place, LINKS_MAX)?.filter(|_| is_local) else {
                elsewhere += usize::from(output.complete);
                continue;
            };
            tops.insert(name.clone(), sparing.contains(&output.place));
            let is_partly_shown = is_at_rest && output.is_partly_shown;
            if let Some(Item { content: Content::File(file), .. }) = index.item(&name)?
                && !output.rolls
                && let order = index.len_of(file)?.cmp(&output.acknowledged_bytes)
                && (output.complete && order.is_ne() || is_partly_shown && order.is_lt())
            {
                lacks::<()>(&name)?;
            }
            if is_partly_shown && output.rolls {
                rolling.insert(name.clone());
            }
            *outputs.entry(name).or_default() |= output.complete || is_partly_shown;
        }
        let is_finished = |name: &Path| name.ancestors().find_map(|above| outputs.get(above)) == Some(&true);
        let (wanted, names) = (PathSet::new()?, PathSet::new()?);
        status::visit_written(copy.path(), |path| {
            let Some(name) = within(&base, &path).filter(|name| is_finished(name)) else { return Ok(()) };
            index.item(name)?.map_or_else(|| lacks(name), |_| wanted.insert_with_way(name))
        })?;
        // The journal doesn't list these yet, but the backup has no files besides the run's own.
        let staging_mark = format!(".offshoot-{:016x}", header.run_id);
        if !rolling.is_empty() {
            index.visit(Order::OutermostFirst, |name, item| {
                let is_rolled = matches!(item.content, Content::File(_))
                    && name.ancestors().any(|above| rolling.contains(above))
                    && !name.to_string_lossy().contains(&staging_mark);
                if is_rolled { wanted.insert_with_way(&name) } else { Ok(()) }
            })?;
        }
        for name in wanted.paths().chain(outputs.keys().cloned().map(Ok)) {
            let name = name?;
            if is_finished(&name) && index.item(&name)?.is_some() {
                names.insert(&name, &())?;
            }
        }
        Ok(Some((Self { index, packs: packs_of(state)?, _copy: copy }, Choice { names, tops, elsewhere })))
    }

    pub fn item(&self, name: &Path) -> Result<Item> {
        self.index.item(name)?.map_or_else(|| lacks(name), Ok)
    }

    /// The length and the holes of a [`Content::File`].
    pub fn layout_of(&self, file: u64) -> Result<(u64, Vec<Hole>)> {
        let (mut length, mut holes) = (0, Vec::new());
        let extents = self.index.extents(file)?;
        let mut runs = extents.chunk_by(|one, next| one.is_hole() == next.is_hole()).peekable();
        while let Some(run) = runs.next() {
            let offset = u64::next_multiple_of(length, BLOCK_BYTES);
            length += run.iter().map(|extent| u64::from(extent.len)).sum::<u64>();
            let end = if runs.peek().is_some() { length - length % BLOCK_BYTES } else { length };
            holes.extend((run[0].is_hole() && offset < end).then(|| Hole { offset, length: end - offset }));
        }
        Ok((length, holes))
    }

    /// The bytes of these files, one after another.
    pub fn bodies_of(&self, files: &[u64]) -> Result<BackedUpBodies> {
        let extents = files.iter().map(|&file| self.index.extents(file)).collect::<Result<Vec<_>>>()?.concat();
        Ok(BackedUpBodies { packs: self.packs.clone(), extents })
    }
}

fn packs_of(state: &Path) -> Result<Object> {
    Ok(Object::parse(path_bytes(state))?.below(&format!("{NOTES_FOLDER}/{}", packs::FOLDER))?)
}

fn lacks<T>(name: &Path) -> Result<T> {
    fail(format!("`{}` isn't here as the run wrote it: it was written on another machine", name.display()))
}

/// Where a path leads through the folder's links. `None` if that is outside it.
fn real_name(index: &Index, path: &Path, links_left: usize) -> Result<Option<PathBuf>> {
    let (mut real, mut parts) = (PathBuf::new(), path.components());
    while let Some(part) = parts.next() {
        match part {
            Component::Normal(name) => real.push(name),
            Component::CurDir => {}
            Component::ParentDir if real.pop() => {}
            _ => return Ok(None),
        }
        if let Some(Item { content: Content::Link(target), .. }) = index.item(&real)? {
            let through = real.with_file_name(path_from_bytes(&target)).join(parts.as_path());
            return links_left.checked_sub(1).map_or(Ok(None), |left| real_name(index, &through, left));
        }
    }
    Ok(Some(real))
}
