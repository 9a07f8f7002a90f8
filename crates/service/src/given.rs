//! What `--upload` sends: a closed tree, with the paths that it had.
//!
//! What is in the working directory goes at its real place, with the links that lead to it. What lies outside is a *graft*,
//! which goes in the place of the link that leads out to it, or else under its last name.

use crate::archive::{Packing, about, check_one_source};
use std::io;
use std::path::{Component, Path, PathBuf};

/// How far a path has led.
#[derive(Clone)]
struct Reached {
    real: PathBuf,
    /// In the upload, if it has one yet.
    name: Option<PathBuf>,
    /// Whether it has been outside the working directory.
    has_left: bool,
}

impl Packing {
    /// Offshoot's own folders are left out.
    pub fn of_given(paths: &[PathBuf]) -> io::Result<Self> {
        let mut packing = Self::default();
        if paths.is_empty() {
            return Ok(packing);
        }
        let here = packing.here.insert(Path::new(".").canonicalize()?).clone();
        // A link comes after the tree that holds it.
        let mut paths = Vec::from_iter(paths.iter().map(|path| PathBuf::from_iter(path.components())));
        paths.sort_by_cached_key(|path| (path.is_symlink(), path.components().count()));
        for path in &paths {
            // This also rules out a circle of links.
            path.canonicalize().map_err(about(path))?;
            let Reached { real, name, .. } = packing.follow_given(&here, path).map_err(about(path))?;
            let name = name.unwrap_or_else(|| {
                let name = PathBuf::from(path.file_name().or(real.file_name()).unwrap_or_default());
                packing.grafts.insert(name.clone(), real.clone());
                name
            });
            packing.absolute.extend([std::path::absolute(path)?, real.clone()]);
            packing.given.push((name, real));
        }
        for (name, real) in packing.given.clone() {
            packing.add(&real, name, &|path| !offshoot_filetree::is_own(path))?;
        }
        for (name, way) in &packing.ways {
            packing.files.get(name).map_or(Ok(()), |other| check_one_source(name, way, other))?;
        }
        packing.check_grafts_have_no_namesake(&here).map(|()| packing)
    }

    /// A link in a graft has its place there, however the path to it is spelt.
    fn follow_given(&mut self, here: &Path, path: &Path) -> io::Result<Reached> {
        let start = Reached { real: here.into(), name: Some(PathBuf::new()), has_left: false };
        let (true, Some(folder), Some(link)) = (path.is_symlink(), path.parent(), path.file_name()) else {
            return self.follow(here, start, path);
        };
        let mut at = self.follow(here, start, folder)?;
        let in_graft = |(name, tree): (&PathBuf, _)| Some(name.join(at.real.strip_prefix(tree).ok()?));
        at.name = at.name.take().or_else(|| self.grafts.iter().find_map(in_graft));
        self.follow(here, at, link.as_ref())
    }

    /// Notes the folders and the links on the way.
    fn follow(&mut self, here: &Path, mut at: Reached, path: &Path) -> io::Result<Reached> {
        for part in path.components() {
            let next = at.real.join(part);
            let name = at.name.as_ref().filter(|_| matches!(part, Component::Normal(_))).map(|name| name.join(part));
            let real = match part {
                Component::CurDir => continue,
                Component::Prefix(_) => next.clone(),
                _ => next.canonicalize()?,
            };
            let inside = real.strip_prefix(here).ok().map(Path::to_owned);
            match (name.clone().filter(|_| next.is_symlink()), &inside) {
                (Some(link), Some(place)) => {
                    self.ways.insert(link.clone(), next.clone());
                    let (target, is_in_graft) = (next.read_link()?, !at.real.starts_with(here));
                    let end = self.follow(here, Reached { has_left: false, ..at.clone() }, &target)?;
                    if is_in_graft || end.has_left && target.is_relative() {
                        self.shortcuts.insert(link, place.clone());
                    }
                }
                (Some(link), None) => _ = self.grafts.insert(link, real.clone()),
                (None, _) => {}
            }
            at = Reached { real, has_left: at.has_left || inside.is_none(), name: inside.or(name) };
            self.ways.extend(at.name.clone().map(|name| (name, at.real.clone())));
        }
        Ok(at)
    }

    /// A graft would pass for anything else of its name here, in the program's paths and in links.
    fn check_grafts_have_no_namesake(&self, here: &Path) -> io::Result<()> {
        let has_namesake = |(name, real): &(&PathBuf, &PathBuf)| {
            let other = here.join(name);
            other.symlink_metadata().is_ok() && other.canonicalize().ok().as_ref() != Some(real)
        };
        let Some((name, real)) = self.grafts.iter().find(has_namesake) else { return Ok(()) };
        Err(about(real)(io::Error::other(format!(
            "it would arrive as `{}`, which here means another of that name. Make a link to it under a free name, and \
             upload that",
            name.display()
        ))))
    }

    /// An absolute target becomes relative if it is in the working directory, or in a graft.
    pub(crate) fn target_of(&self, link: &Path, source: &Path) -> io::Result<PathBuf> {
        if let Some(place) = self.shortcuts.get(link) {
            return Ok(offshoot_filetree::way_between(link, place));
        }
        let target = source.read_link()?;
        let Some(here) = self.here.as_ref().filter(|_| target.is_absolute()) else { return Ok(target) };
        let top = PathBuf::new();
        let (own, others): (Vec<_>, Vec<_>) = self.grafts.iter().partition(|(name, _)| link.starts_with(name));
        let trees = Vec::from_iter(own.into_iter().rev().chain([(&top, here)]).chain(others));
        // The links that it passes within a tree stay on its way.
        let mut starts = Vec::from_iter(target.ancestors());
        starts.retain(|start| target.strip_prefix(start).is_ok_and(|rest| rest.iter().all(|part| part != "..")));
        let name_from = |start: &&Path| {
            let (real, rest) = (start.canonicalize().ok()?, target.strip_prefix(start).ok()?);
            trees.iter().find_map(|(name, tree)| Some(name.join(real.strip_prefix(tree).ok()?).join(rest)))
        };
        let Some(name) = starts.iter().rev().find_map(name_from) else { return Ok(target) };
        Ok(offshoot_filetree::way_between(link, &name))
    }
}
