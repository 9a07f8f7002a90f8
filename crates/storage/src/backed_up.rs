//! Reads a run's finished outputs from its backup, on any machine.

use crate::status;
use bytes::Bytes;
use offshoot_graph::Location;
use offshoot_os::{path_bytes, path_from_bytes};
use offshoot_s3::Object;
use offshoot_state::error::{Error, Result, fail};
use offshoot_state::journal;
use offshoot_state::mirror::{Mirror, NOTES_FOLDER};
use offshoot_state::own_folder::changes::{Content, Item};
use offshoot_state::own_folder::index::{Index, Order};
use offshoot_state::own_folder::moving::within;
use offshoot_state::own_folder::packs::{self, Extent, PackReader};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::path::{Component, Path, PathBuf};

/// As on Linux.
const LINKS_MAX: usize = 40;

pub struct BackedUpOutputs {
    /// By their paths in the run's own folder, sorted, each with its length.
    pub items: Vec<(PathBuf, Item, u64)>,
    /// The paths of the outputs themselves, each with whether it spares a file that holds anything.
    pub tops: HashMap<PathBuf, bool>,
    /// How many finished outputs aren't in that folder.
    pub elsewhere: usize,
    /// The bytes of the files among `items`, one after another. A file that has several names comes under its first.
    pub bodies: BackedUpBodies,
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
    pub fn read(state: &Path, is_at_rest: bool) -> Result<Option<Self>, Error> {
        let copy = Location::is_object(path_bytes(state)).then(|| Mirror::peek(state, false)).transpose()?.flatten();
        let Some(copy) = copy else { return Ok(None) };
        let Some((header, _)) = journal::read_if_begun(copy.path(), |_| {})? else { return Ok(None) };
        let Some(index) = Index::read(copy.path())? else { return Ok(None) };
        let mut all = BTreeMap::new();
        index.visit(Order::OutermostFirst, |name, item| Ok(_ = all.insert(name, item)))?;
        let (base, mut elsewhere) = (path_from_bytes(&header.base), 0);
        // Whether each output is finished, by its real path.
        let mut outputs = HashMap::<PathBuf, bool>::new();
        let (mut rolling, mut tops) = (HashSet::new(), HashMap::new());
        let sparing = status::OutputStatus::sparing_places(copy.path())?;
        for output in status::outputs(copy.path())?.into_iter().filter(|output| !output.is_stdout) {
            let is_local = !Location::is_object(offshoot_os::path_bytes(&output.place));
            let Some(name) = real_name(&all, &output.place, LINKS_MAX).filter(|_| is_local) else {
                elsewhere += usize::from(output.complete);
                continue;
            };
            tops.insert(name.clone(), sparing.contains(&output.place));
            let is_partly_shown = is_at_rest && output.is_partly_shown;
            if let Some(Item { content: Content::File(file), .. }) = all.get(&name)
                && !output.rolls
                && let order = index.len_of(*file)?.cmp(&output.acknowledged_bytes)
                && (output.complete && order.is_ne() || is_partly_shown && order.is_lt())
            {
                lacks(&name)?;
            }
            if is_partly_shown && output.rolls {
                rolling.insert(name.clone());
            }
            *outputs.entry(name).or_default() |= output.complete || is_partly_shown;
        }
        let is_finished = |name: &Path| name.ancestors().find_map(|above| outputs.get(above)) == Some(&true);
        let written = status::written_paths(copy.path())?;
        let finished = written.iter().filter_map(|path| within(&base, path)).filter(|name| is_finished(name));
        finished.clone().find(|name| !all.contains_key(*name)).map_or(Ok(()), lacks)?;
        // The journal doesn't list these yet, but the backup has no files besides the run's own.
        let staging_mark = format!(".offshoot-{:016x}", header.run_id);
        let rolled = all.iter().filter(|(name, item)| {
            matches!(item.content, Content::File(_))
                && name.ancestors().any(|above| rolling.contains(above))
                && !name.to_string_lossy().contains(&staging_mark)
        });
        let wanted =
            HashSet::<&Path>::from_iter(finished.chain(rolled.map(|(name, _)| &**name)).flat_map(Path::ancestors));
        let is_wanted = |name: &Path| is_finished(name) && (wanted.contains(name) || outputs.contains_key(name));

        let (mut items, mut files, mut extents) = (Vec::new(), HashSet::new(), Vec::new());
        for (name, item) in all.iter().filter(|(name, _)| is_wanted(name)) {
            let file = if let Content::File(file) = item.content { Some(file) } else { None };
            if let Some(file) = file.filter(|file| files.insert(*file)) {
                extents.extend(index.extents(file)?);
            }
            items.push((name.clone(), item.clone(), file.map_or(Ok(0), |file| index.len_of(file))?));
        }
        let bodies = BackedUpBodies { packs: packs_of(state)?, extents };
        Ok(Some(Self { items, tops, elsewhere, bodies }))
    }
}

fn packs_of(state: &Path) -> Result<Object> {
    Ok(Object::parse(path_bytes(state))?.below(&format!("{NOTES_FOLDER}/{}", packs::FOLDER))?)
}

fn lacks(name: &Path) -> Result<()> {
    fail(format!("`{}` isn't here as the run wrote it: it was written on another machine", name.display()))
}

/// Where a path leads through the folder's links. `None` if that is outside it.
fn real_name(items: &BTreeMap<PathBuf, Item>, path: &Path, links_left: usize) -> Option<PathBuf> {
    let (mut real, mut parts) = (PathBuf::new(), path.components());
    while let Some(part) = parts.next() {
        match part {
            Component::Normal(name) => real.push(name),
            Component::CurDir => {}
            Component::ParentDir if real.pop() => {}
            _ => return None,
        }
        if let Some(Item { content: Content::Link(target), .. }) = items.get(&real) {
            let through = real.with_file_name(path_from_bytes(target)).join(parts.as_path());
            return real_name(items, &through, links_left.checked_sub(1)?);
        }
    }
    Some(real)
}
