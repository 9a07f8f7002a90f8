//! An upload is a closed tree. A name in it means the file that it meant for its submitter, or the run fails.
//!
//! Every path of a source or a sink is resolved here, and so is each link that a glob follows.

use crate::confinement;
use crate::error::{Context, Result, found};
use crate::own_folder::shared_paths::is_shared;
use crate::paths::is_absent;
use crate::root::Root;
use offshoot_filetree::{Glob, LinkGuard};
use offshoot_os::{path_bytes, path_from_bytes};
use offshoot_treatment::Fault;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

/// The extension of the list of remarks, which is beside the upload's folder.
const REMARKS: &str = "dangling";
/// Linux follows no more, and then reports a circle itself.
const LINKS_MAX: usize = 40;

/// What an entry was for its submitter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Remark {
    /// A link that led nowhere.
    Dangling,
    LinkToFile,
    /// A tree from outside the working directory, so that its `..` was another folder.
    Graft,
    /// A link whose target was written for the upload, so that each `..` in it means a folder of that.
    Shortcut,
    /// The absolute path of something uploaded, at which the service has something else, or nothing.
    Foreign,
}

/// How each starts in the list. No name in the upload starts with `/`.
const MARKS: [(Remark, &[u8]); 5] = [
    (Remark::LinkToFile, b"/f"),
    (Remark::Graft, b"/g"),
    (Remark::Shortcut, b"/s"),
    (Remark::Foreign, b"/a"),
    (Remark::Dangling, b""),
];

pub struct Enclosure {
    /// Canonical.
    folder: PathBuf,
    /// By canonical folder and name.
    remarks: HashMap<PathBuf, Remark>,
}

/// The resolving of one path.
struct Resolver<'a> {
    enclosure: &'a Enclosure,
    /// It has no link in it.
    at: PathBuf,
    links: usize,
    /// The first link that has led out of the upload.
    left_by: Option<PathBuf>,
}

impl Enclosure {
    /// `folder` is to hold an upload.
    pub fn note_remarks(folder: &Path, remarks: &[(Remark, PathBuf)]) -> io::Result<()> {
        if remarks.is_empty() {
            return Ok(());
        }
        let mark = |remark| MARKS.iter().find(|(it, _)| *it == remark).map_or(&[][..], |(_, mark)| mark);
        let list = Vec::from_iter(remarks.iter().map(|(remark, name)| [mark(*remark), path_bytes(name)].concat()));
        let mut file = File::create(folder.with_extension(REMARKS))?;
        file.write_all(&list.join(&0)).and_then(|()| file.sync_data())
    }

    /// `None` if the run has no folder of its own.
    pub fn of(root: &Root) -> Result<Option<&Arc<Self>>> {
        let Some(folder) = root.uploaded.get() else { return Ok(None) };
        if root.enclosure.get().is_none() {
            let path = folder.with_extension(REMARKS);
            let list = found(fs::read(&path)).cant("read", &path)?.unwrap_or_default();
            let parse = |line: &[u8]| {
                MARKS
                    .iter()
                    .find_map(|(remark, mark)| Some((folder.join(path_from_bytes(line.strip_prefix(*mark)?)), *remark)))
            };
            let remarks = list.split(|&byte| byte == 0).filter_map(parse).collect();
            _ = root.enclosure.set(Self { folder: folder.clone(), remarks }.into());
        }
        Ok(root.enclosure.get())
    }

    /// For a path as the program gave it. No `try` catches the failure, since the submitter may have a file there.
    pub fn check(root: &Root, given: &Path) -> Result<()> {
        let Some(own) = Self::of(root)? else { return Ok(()) };
        own.check_not_foreign(given).and_then(|()| own.resolve(&own.folder, given)).map_err(Fault::Trouble)
    }

    /// The same for the `target` that a `file` names, which counts as a link if it was uploaded.
    pub fn check_pointer(root: &Root, file: &Path, target: &Path) -> Result<()> {
        let Some(own) = Self::of(root)? else { return Ok(()) };
        let from = file.parent().and_then(|it| it.canonicalize().ok()).filter(|it| it.starts_with(&own.folder));
        let (Some(from), Some(name)) = (from, file.file_name()) else { return Ok(()) };
        own.resolve_link(&from, target, Some(&from.join(name))).map_err(Fault::Trouble)
    }

    /// The same for a glob whose fixed folders, as the program gave them, are above an upload's absolute path.
    pub fn check_glob(root: &Root, base: &Path, glob: &Glob) -> Result<()> {
        let Some(own) = Self::of(root)?.filter(|_| base.is_absolute()) else { return Ok(()) };
        let foreign = own.remarks.iter().filter(|(_, remark)| **remark == Remark::Foreign).map(|(path, _)| path);
        let is_reached = |path: &&PathBuf| path.strip_prefix(base).is_ok_and(|it| glob.may_reach(path_bytes(it)));
        foreign.filter(is_reached).min().map_or(Ok(()), |path| own.check_not_foreign(path).map_err(Fault::Trouble))
    }

    fn check_not_foreign(&self, given: &Path) -> Result<(), String> {
        let mut at = PathBuf::new();
        let is_foreign = given.components().any(|part| {
            if part == Component::ParentDir {
                _ = at.pop()
            } else {
                at.push(part)
            }
            self.remark_on(&at) == Some(Remark::Foreign)
        });
        match is_foreign && !given.starts_with(&self.folder) {
            true => Err(format!(
                "`{}` is the submitter's path, and means another file at the service. Name an upload by a relative path",
                given.display()
            )),
            false => Ok(()),
        }
    }

    fn resolve(&self, from: &Path, path: &Path) -> Result<(), String> {
        self.resolve_link(from, path, None)
    }

    fn resolve_link(&self, from: &Path, path: &Path, link: Option<&Path>) -> Result<(), String> {
        let mut resolver = Resolver { enclosure: self, at: from.into(), links: 0, left_by: None };
        resolver.follow(path, link)?;
        let Resolver { at, left_by, .. } = resolver;
        let is_allowed = confinement::current().is_some() && confinement::check_path(&at).is_ok();
        let is_open = !at.starts_with(&self.folder) && (is_shared(&at) || is_allowed);
        left_by.filter(|_| !is_open).map_or(Ok(()), |link| Err(self.objection(&link, "leads out of the upload")))
    }

    fn remark_on(&self, path: &Path) -> Option<Remark> {
        self.remarks.get(path).copied()
    }

    fn objection(&self, link: &Path, fault: &str) -> String {
        format!(
            "the uploaded link `{}` {fault}. Give that link to `--upload` too, or name a file of the service's by its \
             own path",
            link.strip_prefix(&self.folder).unwrap_or(link).display()
        )
    }
}

impl Resolver<'_> {
    /// `link` is the uploaded one whose target `path` is.
    fn follow(&mut self, path: &Path, link: Option<&Path>) -> Result<(), String> {
        let enclosure = self.enclosure;
        let is_shortcut = link.is_some_and(|link| enclosure.remark_on(link) == Some(Remark::Shortcut));
        for part in path.components() {
            match part {
                Component::ParentDir if !is_shortcut && enclosure.remark_on(&self.at) == Some(Remark::Graft) => {
                    let graft = self.at.strip_prefix(&enclosure.folder).unwrap_or(&self.at).display();
                    let fault = format!("leads out of `{graft}`, which was uploaded from another folder");
                    return Err(
                        link.map_or_else(|| format!("a `..` {fault}"), |link| enclosure.objection(link, &fault))
                    );
                }
                Component::ParentDir if link.is_none() && self.at == enclosure.folder => {
                    return Err(format!(
                        "`{}` leads out of the run's own folder. What `--upload` takes from outside the working \
                         directory arrives under its last name, so use that, or submit from a folder above",
                        path.display()
                    ));
                }
                Component::ParentDir => _ = self.at.pop(),
                Component::CurDir => {}
                _ => self.at.push(part),
            }
            if self.left_by.is_none() && !self.at.starts_with(&enclosure.folder) {
                self.left_by = link.map(Path::to_owned);
            }
            if let Some(target) = self.at.read_link().ok().filter(|_| self.links < LINKS_MAX) {
                self.pass_link(&target)?;
            }
        }
        Ok(())
    }

    fn pass_link(&mut self, target: &Path) -> Result<(), String> {
        let (enclosure, link) = (self.enclosure, self.at.clone());
        let is_uploaded = link.starts_with(&enclosure.folder);
        self.links += 1;
        self.at.pop();
        self.follow(target, is_uploaded.then_some(&link))?;
        let is_lost = is_uploaded && self.left_by.is_none() && is_absent(&link);
        match is_lost && enclosure.remark_on(&link) != Some(Remark::Dangling) {
            true => Err(enclosure.objection(&link, "leads nowhere at the service")),
            false => Ok(()),
        }
    }
}

/// Holds a glob to its run's upload and confinement.
pub struct Guard(pub Option<Arc<Enclosure>>);

impl Guard {
    /// `is_wanted` says whether the link led to the right kind of thing for its submitter.
    fn may_follow(&self, link: &Path, is_wanted: fn(Option<Remark>) -> bool) -> io::Result<bool> {
        let Some(enclosure) = &self.0 else { return Ok(true) };
        match enclosure.resolve(link.parent().unwrap_or(link), link.file_name().unwrap_or_default().as_ref()) {
            Ok(()) => Ok(true),
            Err(why) if is_wanted(enclosure.remark_on(link)) => Err(io::Error::other(why)),
            Err(_) => Ok(false),
        }
    }
}

impl LinkGuard for Guard {
    fn may_enter(&self, link: &Path) -> io::Result<bool> {
        let may = self.may_follow(link, |remark| remark.is_none())?;
        // It tells nothing of what is there.
        let is_closed = |folder: PathBuf| folder.is_dir() && confinement::check_path(&folder).is_err();
        if may && confinement::current().is_some() && link.canonicalize().is_ok_and(is_closed) {
            return Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                "it is a link to a folder that this run may not use",
            ));
        }
        Ok(may)
    }

    fn may_read(&self, link: &Path) -> io::Result<bool> {
        self.may_follow(link, |remark| remark == Some(Remark::LinkToFile))
    }
}
