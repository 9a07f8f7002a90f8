//! Keeps the sources and sinks of an isolated run to the places that it is allowed. The engine itself has more rights.
//!
//! A path is checked once, and used later. So the run may put no link in its folders that leads out of them.

use crate::error::{Context, Result};
use crate::paths::canonical_so_far;
use offshoot_graph::{Confinement, ObjectUrl};
use offshoot_treatment::Fault;
use reqwest::Url;
use std::fmt::Display;
use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;

/// Linux follows no more.
const LINKS_MAX: usize = 40;

static CONFINEMENT: OnceLock<Confinement> = OnceLock::new();

/// It holds for the whole process, and for good.
pub fn confine(confinement: Confinement) {
    offshoot_web::close_own_addresses(confinement.places.clone());
    _ = CONFINEMENT.set(confinement);
}

pub fn current() -> Option<&'static Confinement> {
    CONFINEMENT.get()
}

fn allows(is_in: impl Fn(&str) -> bool) -> bool {
    current().is_none_or(|confinement| confinement.places.iter().any(|place| is_in(place)))
}

fn refuse(place: impl Display) -> Result<()> {
    Err(Fault::Trouble(format!(
        "can't use `{place}`: this run is isolated, and may use only its own folder and what its service's --allow names, \
         with no `..`"
    )))
}

/// `path` is absolute.
pub fn check_path(path: &Path) -> Result<()> {
    let is_inside = |path: &Path| {
        allows(|place| path.starts_with(place)) && path.components().all(|part| part != Component::ParentDir)
    };
    let is_allowed = current().is_none() || is_inside(path) && is_inside(&destination(path));
    if is_allowed { Ok(()) } else { refuse(path.display()) }
}

/// Where an absolute path leads, also through links to what isn't there yet.
pub fn destination(path: &Path) -> PathBuf {
    let through_link = |path: &PathBuf| {
        let (link, target) = path.ancestors().find_map(|link| Some((link, link.read_link().ok()?)))?;
        let onward = PathBuf::from_iter(link.parent()?.join(target).iter().chain(path.strip_prefix(link).ok()?));
        Some(canonical_so_far(&onward))
    };
    let steps = std::iter::successors(Some(canonical_so_far(path)), through_link);
    steps.take(LINKS_MAX + 1).last().expect("there is a first")
}

pub fn check_object(url: &ObjectUrl) -> Result<()> {
    let is_below = |place: &str| {
        url.to_string().strip_prefix(place).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
            // Some servers take a key for a path.
            && url.key.split(['/', '\\']).all(|part| part != "..")
    };
    if allows(is_below) { Ok(()) } else { refuse(url) }
}

/// `link` is in a canonical folder. After any other name, a `..` could lead anywhere.
pub fn check_link(link: &Path, target: &Path) -> Result<()> {
    let parts = || target.components().filter(|&part| part != Component::CurDir);
    let climbed = parts().take_while(|&part| part == Component::ParentDir).count();
    let stays_in = |place: &str| {
        link.ancestors().nth(climbed + 1).is_some_and(|top| top.starts_with(place))
            && parts().skip(climbed).all(|part| matches!(part, Component::Normal(_)))
    };
    allows(stays_in).then_some(()).ok_or_else(|| {
        Fault::Trouble(format!(
            "`{}` is a link to `{}`, and an isolated run may have none that could lead out of its folders. Leave it out, \
             or pack it with `tar`",
            link.display(),
            target.display()
        ))
    })
}

/// For a canonical folder that holds an upload.
pub fn check_links_in(folder: &Path) -> Result<(), crate::error::Error> {
    let mut unlisted = vec![folder.to_owned()];
    while let Some(folder) = unlisted.pop() {
        for entry in folder.read_dir().cant("read", &folder)? {
            let (kind, path) = entry.and_then(|entry| Ok((entry.file_type()?, entry.path()))).cant("read", &folder)?;
            if kind.is_symlink() {
                check_link(&path, &path.read_link().cant("read", &path)?)?;
            } else if kind.is_dir() {
                unlisted.push(path);
            }
        }
    }
    Ok(())
}

/// `image` is a name as a program gives it.
pub fn check_registry(image: &str) -> std::result::Result<(), String> {
    let url = image.split_once('/').and_then(|(registry, _)| Url::parse(&format!("http://{registry}")).ok());
    url.iter().try_for_each(offshoot_web::check_url).map_err(|closed| closed.to_string())
}
