//! Stages a tree whose folder is missing in its own shape, so that one rename can publish all of it.
//!
//! That works only if one attempt stages it, and one commit acknowledges it whole. Whatever else happens, the shape is
//! first [flattened](flatten) into numbered bodies, so nothing else has to know of it. Of two places for one file, the
//! numbered body counts.

use crate::batch::is_plain;
use crate::closed::OWNER;
use crate::layout::{LastFolder, Layout, body_in, mode_of, note_all_written};
use crate::manifest::{self, Place, Record};
use crate::placing::{OWNER_USE, Trial, is_content};
use crate::root::SinkRoot;
use crate::spellings::Spellings;
use crate::tree::{MANIFEST, NAMING_MARK};
use offshoot_filetree::{Folders, check_relative, if_settable, remove_tree, saved_folder_mode};
use offshoot_graph::{FileHeader, FileKind};
use offshoot_os::{
    file_mode, group_without_acl, has_default_acl, path_from_bytes, rename_to_free_name, set_file_mode, set_modified,
};
use offshoot_state::error::{Context, Result, found};
use offshoot_state::paths::nearest_folder;
use offshoot_state::staging::{NamingMark, Staged};
use offshoot_state::syncs::{Syncs, folder_of, map_in_shares};
use offshoot_state::watches::watch_folder;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

const SHAPE: &str = "shape";
const OWNER_READ: u32 = 0o400;
const SETGID: u32 = 0o2000;
/// Their records are in memory meanwhile.
const TOGETHER_MAX: usize = 2048;

pub fn place(staging: &Path, header: &FileHeader) -> PathBuf {
    staging.join(SHAPE).join(path_from_bytes(&header.path))
}

pub fn make_folders_for(place: &Path) -> io::Result<()> {
    fs::create_dir_all(folder_of(place))
}

/// Whether a file can be in a shape, which must stay open to its owner.
pub fn fits(header: &FileHeader) -> bool {
    let own_bits = if header.kind == FileKind::Folder { OWNER } else { OWNER_READ };
    (is_plain(header) || header.kind == FileKind::Folder)
        && header.mode & own_bits == own_bits
        && header.layout.folder_modes.iter().flatten().all(|mode| mode & OWNER == OWNER)
}

/// What a new file gets in the tree's folder. `None` unless that is missing, one made in the staging folder would be the
/// same, and their whole disk can be synced.
pub fn trial(root: &SinkRoot, Layout { dir, staging, .. }: &Layout) -> Option<Trial> {
    if !matches!(found(dir.symlink_metadata()), Ok(None)) || Spellings::if_needed(staging, MANIFEST).is_some() {
        return None;
    }
    let inside = dir.join(SHAPE);
    let nearest = nearest_folder(&inside).ok()?;
    let [there, here] = [nearest, staging].map(|folder| {
        // A shape's folders get their modes late, which clears this bit unless the user is in their group.
        let is_plain = file_mode(&folder.metadata().ok()?) & SETGID == 0;
        root.route.lock().try_out(root, staging, folder).ok().filter(|_| is_plain && !has_default_acl(folder))
    });
    there.filter(|trial| there == here && trial.group.is_some() && watch_folder(staging))
}

/// Gives each file of the shape its number back, and removes the rest. The manifest must be locked, and may be torn.
pub fn flatten(staging: &Path, manifest: &File) -> Result<()> {
    let (shape, path) = (staging.join(SHAPE), staging.join(MANIFEST));
    if !shape.try_exists().cant("read", &shape)? {
        return Ok(());
    }
    NamingMark::take_back(&staging.join(NAMING_MARK));
    let mut outcome = Ok(());
    _ = manifest::visit_file((manifest, &path), &mut Place::default(), u64::MAX, |index, Record { header, .. }| {
        let (place, body) = (place(staging, &header), body_in(staging, index));
        if is_plain(&header) && check_relative(&header.path).is_ok() && !body.exists() && place.is_file() {
            if header.mode & OWNER_USE != OWNER_USE {
                _ = place.metadata().and_then(|now| set_file_mode(&place, file_mode(&now) | OWNER_USE));
            }
            outcome = fs::rename(&place, body).cant("move", &place);
        }
        Ok(outcome.is_ok())
    });
    watch_folder(staging);
    outcome.and_then(|()| remove(staging).cant("remove", &shape))
}

pub fn remove(staging: &Path) -> io::Result<()> {
    remove_tree(&staging.join(SHAPE))
}

/// Claims and checks a whole tree, and gives it its modes and times. False if it must go file by file after all.
pub fn prepare(root: &SinkRoot, layout: &Layout, manifest: &Staged, end: u64, syncs: &mut Syncs) -> Result<bool> {
    let Some(trial) = trial(root, layout) else { return Ok(false) };
    let Some(files) = count_files(&layout.staging.join(SHAPE), trial) else { return Ok(false) };
    let own_files = AtomicU64::new(0);
    let mut folders = Folders::new(layout.staging.join(SHAPE), |given, now, _| saved_folder_mode(given, now, false));
    let mut last_folder = LastFolder::default();
    let mut claim = |records: &[(u64, Record)]| {
        for (index, record) in records {
            if root.claims.lock().has_other_owner(&layout.place(&record.header.path), layout.owner(*index))? {
                return Ok(false);
            }
            layout.claim(root, *index, record, &mut last_folder)?;
        }
        Result::<_>::Ok(true)
    };
    let is_ready = in_groups(manifest, end, |records| {
        let finish =
            || map_in_shares(records, |(index, record)| finish_file(layout, trial, *index, record, &own_files));
        let (is_claimed, finished) = offshoot_state::syncs::both(|| claim(records), finish);
        Ok(is_claimed?
            && finished?.into_iter().all(|is_right| is_right)
            && records.iter().all(|(_, record)| folders.enter(&record.header, |_| {}).is_ok()))
    })?;
    if !is_ready || own_files.into_inner() != files || folders.finish().is_err() {
        return Ok(false);
    }
    root.make_folder(folder_of(&layout.dir))?;
    // The manifest's sync is then that of the whole disk.
    watch_folder(&layout.staging);
    syncs.content(&manifest.path);
    Ok(true)
}

/// `None` if another program has added an empty folder to a shape that isn't prepared yet, or changed a folder's rights.
fn count_files(folder: &Path, trial: Trial) -> Option<u64> {
    let mode = file_mode(&folder.metadata().ok()?);
    if mode != trial.allowed || group_without_acl(folder) != trial.group || has_default_acl(folder) {
        return None;
    }
    let count = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        if entry.file_type().ok()?.is_dir() { count_files(&entry.path(), trial) } else { Some(1) }
    };
    folder.read_dir().ok()?.map(count).sum::<Option<u64>>().filter(|files| *files > 0)
}

/// Moves it into the shape if it was staged by itself, and else counts it in `in_shape`. False unless it is there as its
/// record says.
fn finish_file(layout: &Layout, trial: Trial, index: u64, record: &Record, in_shape: &AtomicU64) -> Result<bool> {
    let Record { header, body, .. } = record;
    if header.kind == FileKind::Folder {
        return Ok(true);
    }
    let (place, output) = (place(&layout.staging, header), || layout.place(&header.path));
    let move_in = || make_folders_for(&place).and_then(|()| rename_to_free_name(&layout.body(index), &place));
    let metadata = place.symlink_metadata().inspect(|_| _ = in_shape.fetch_add(1, Relaxed));
    let Ok(metadata) = metadata.or_else(|_| move_in().and_then(|()| place.symlink_metadata())) else {
        return Ok(false);
    };
    if !metadata.is_file() || group_without_acl(&place) != trial.group || !is_content(&place, &metadata, *body)? {
        return Ok(false);
    }
    let mode = mode_of(header).of_new(trial.allowed);
    if file_mode(&metadata) != mode {
        if_settable(set_file_mode(&place, mode)).cant("set the mode of", &output())?;
    }
    let dated = if_settable(header.notes.time.map_or(Ok(()), |time| set_modified(&place, time)));
    if dated.is_ok() { Ok(true) } else { dated.map(|()| false).cant("set the time of", &output()) }
}

/// Follows `prepare`. False if the folder has been made meanwhile.
pub fn publish(root: &SinkRoot, layout: &Layout, manifest: &Staged, end: u64, syncs: &mut Syncs) -> Result<bool> {
    syncs.name(&layout.dir);
    if rename_to_free_name(&layout.staging.join(SHAPE), &layout.dir).is_err() {
        return Ok(false);
    }
    in_groups(manifest, end, |records| {
        let mut files = Vec::new();
        for (index, Record { header, .. }) in records {
            match layout.place(&header.path) {
                folder if header.kind == FileKind::Folder => root.footprint.note_folder(&folder, header.mode)?,
                file => files.push((file, layout.owner(*index))),
            }
        }
        note_all_written(root, &files).map(|()| true)
    })
}

/// Says whether `work` has returned true for all records up to the offset `end`.
fn in_groups(manifest: &Staged, end: u64, mut work: impl FnMut(&[(u64, Record)]) -> Result<bool>) -> Result<bool> {
    let mut records = Vec::new();
    let gather = |index, record| {
        records.push((index, record));
        if records.len() == TOGETHER_MAX { work(&std::mem::take(&mut records)) } else { Ok(true) }
    };
    Ok(manifest::visit(manifest, &mut Place::default(), end, gather)? && work(&records)?)
}
