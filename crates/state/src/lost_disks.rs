//! Tells outputs that a reader has taken away from those that have gone with their disk, or are on another machine.
//!
//! A run has a staging area on each disk that it writes to, which no reader takes. That is the disk's *landmark*. A run that
//! may be resumed on another machine keeps its areas until it succeeds, even if they are empty.

use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::journal::Summary;
use crate::root::Root;
use offshoot_os::{file_identity, path_bytes, path_from_bytes};
use std::fs::Metadata;
use std::path::{Path, PathBuf};

/// Call it once outputs have appeared on a disk.
pub fn note_landmarks(root: &Root) -> Result<()> {
    let areas = if root.folder.is_mirrored() { root.areas.made() } else { Vec::new() };
    let mut outside = areas.iter().filter(|area| !is_backed_up(root, area));
    outside.try_for_each(|area| root.identities.lock().first_seen(&root.journal, landmark(area), 0).map(drop))
}

pub fn is_landmark(root: &Root, area: &Path) -> Result<bool> {
    root.identities.lock().is_known(landmark(area))
}

fn landmark(area: &Path) -> u64 {
    key_of(&("landmark", path_bytes(area)))
}

/// A run's own folder follows it to another machine.
fn is_backed_up(root: &Root, path: &Path) -> bool {
    root.uploaded.get().is_some_and(|own| path.starts_with(own))
}

pub struct LostDisks {
    /// A landmark that has gone.
    gone: Option<PathBuf>,
    /// The devices of the areas that are left.
    devices: Vec<u64>,
}

impl LostDisks {
    pub fn find(root: &Root, summary: &Summary) -> Result<Self> {
        let begun = || summary.sinks.values().filter(|sink| !sink.published.is_first());
        let mut lost = Self { gone: None, devices: Vec::new() };
        for area in root.areas.known() {
            // Release 0.3.0 noted no landmarks, and removed an area once it was empty.
            let may_be_elsewhere = root.folder.is_mirrored() && !is_backed_up(root, &area);
            let is_in_use = || begun().any(|sink| path_from_bytes(&sink.staging).starts_with(&area));
            if let Some(device) = device_of(&area) {
                lost.devices.push(device);
            } else if may_be_elsewhere || is_landmark(root, &area)? || is_in_use() {
                lost.gone = Some(area);
            }
        }
        Ok(lost)
    }

    /// For a path at which the run has put a file. `is_that` tells it from one that another machine has at that path.
    pub fn check(&self, root: &Root, path: &Path, is_that: impl Fn(&Metadata) -> bool) -> Result<()> {
        let is_missing =
            || path.is_absolute() && !is_backed_up(root, path) && !path.symlink_metadata().is_ok_and(|it| is_that(&it));
        let has_area = || path.ancestors().find_map(device_of).is_some_and(|device| self.devices.contains(&device));
        if !((self.gone.is_some() || root.folder.is_mirrored()) && is_missing() && !has_area()) {
            return Ok(());
        }
        let remedy = match &self.gone {
            Some(area) => format!("the folder `{}`", area.display()),
            // An `append` may have had no area, and notes its file while that is empty.
            None if path.exists() => return Ok(()),
            None => "an empty file there".into(),
        };
        fail(format!(
            "the run has saved `{}`, which isn't here, and nor is its staging area. Resume it where its outputs are, or \
             start a new run. If they were taken away and only the rest is wanted, make {remedy}",
            path.display()
        ))
    }
}

fn device_of(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|it| file_identity(&it).device)
}
