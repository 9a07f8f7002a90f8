//! One attempt at a command in a slot: from taking it, through bringing the folders back and saving them, to leaving.

use crate::depot::{StepDepot, unexpected};
use crate::manifest::{Content, Manifest, Tree, parent};
use crate::packs::Carrier;
use crate::scan::{Hashes, about, on_disk};
use crate::slot::{self, Slot};
use crate::{Depot, Digest, Reply, Request, dating, restore};
use bytes::Bytes;
use offshoot_filetree::{check_relative, remove_tree};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// How many attempts at one step may have a slot on one machine at once.
const SLOTS_MAX: u32 = 64;
/// About what a file takes in memory, over the manifests and hashes that are held together.
const ENTRY_BYTES: u64 = 1024;
/// What an engine needs besides those.
const OTHER_BYTES: u64 = 24 << 20;

/// The machine that an engine runs on.
#[derive(Clone)]
pub struct Host {
    /// Where slots may be kept. The first that can be written to is used, so the first should outlast the engine.
    pub bases: Vec<PathBuf>,
    pub memory_bytes: u64,
}

/// What a command asks for.
#[derive(Clone)]
pub struct Wish {
    /// From the command's own folder, in order. None is inside another.
    folders: Vec<Bytes>,
    same_path: bool,
    command: Digest,
}

impl Wish {
    /// `folders` are as the program writes them. `command` is a hash of what is run, and with what `env`.
    pub fn new(folders: &[Bytes], same_path: bool, command: Digest) -> Result<Self, String> {
        let place = |written: &Bytes| {
            let path = written.strip_suffix(b"/").unwrap_or(written);
            let (top, path) = path.strip_prefix(b"~/").map_or(("work/", path), |rest| ("home/", rest));
            let path = path.strip_prefix(b"./").unwrap_or(path);
            check_relative(path).map_err(|why| format!("in `cache_folders`, {why}"))?;
            if path.contains(&b'*') {
                return Err("`cache_folders` takes the names of folders, and no wildcards".to_owned());
            }
            Ok(Bytes::from([top.as_bytes(), path].concat()))
        };
        let all: std::collections::BTreeSet<Bytes> = folders.iter().map(place).collect::<Result<_, _>>()?;
        let is_outermost = |path: &&Bytes| !std::iter::successors(parent(path), parent).any(|it| all.contains(&it));
        Ok(Self { folders: all.iter().filter(is_outermost).cloned().collect(), same_path, command })
    }

    pub fn folders(&self) -> &[Bytes] {
        &self.folders
    }
}

/// All of its methods block, and so does dropping it.
pub struct Visit {
    slot: Slot,
    folders: Vec<Bytes>,
    /// As in [`Manifest::command`].
    command: Digest,
    depot: Box<StepDepot>,
    entries_max: usize,
    /// The cache's limit and the packs of the step's manifest, or why the cache isn't used.
    cache: Result<(u64, Vec<Digest>), String>,
    /// Whether the command has the folders. Meanwhile its [`Lists`] are on the disk.
    has_folders: bool,
    kept_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Lists {
    /// What the folders started from, unless it can't be relied on.
    earlier: Option<Manifest>,
    /// As the command got them, once they are dated.
    inputs: Tree,
    input_hashes: Hashes,
}

impl Visit {
    /// `step` stands in for the depot's key if that gives none. `None` means that the command must wait for its path.
    pub fn begin(host: &Host, wish: &Wish, step: &Digest, depot: Box<Depot>) -> io::Result<Option<Self>> {
        let unreadable =
            |reply: io::Result<Reply>| format!("the cache can't be read: {}", reply.err().unwrap_or_else(unexpected));
        let (key, named) = match depot(step, Request::Name) {
            Ok(Reply::Named(key)) => (key, Ok(())),
            other => (*step, Err(unreadable(other))),
        };
        let take =
            |base: &Path, count| (0..count).find_map(|number| Slot::take(base, &key, number).transpose()).transpose();
        let taken = match wish.same_path {
            true => take(&offshoot_os::disk_temp_dir(), 1),
            false => {
                let mut tries = host.bases.iter().map(|base| take(base, SLOTS_MAX));
                let first = tries.next().unwrap_or(Ok(None));
                first.or_else(|error| tries.find(Result::is_ok).unwrap_or(Err(error)))
            }
        };
        let Some(slot) = taken? else {
            return if wish.same_path { Ok(None) } else { Err(io::Error::other("too many commands are using them")) };
        };
        let step_here = blake3::keyed_hash(step, offshoot_os::path_bytes(&slot.folder.canonicalize()?)).into();
        let depot = Box::new(move |request| depot(&step_here, request));
        let cache = named.and_then(|()| match depot(Request::Open) {
            Ok(Reply::Opened { bytes_max: 0, .. }) => Err("the run has --no-cache".into()),
            Ok(Reply::Opened { bytes_max, manifest }) => Ok((bytes_max, manifest)),
            other => Err(unreadable(other)),
        });
        let (folders, entries_max) =
            (wish.folders.clone(), (host.memory_bytes.saturating_sub(OTHER_BYTES) / ENTRY_BYTES) as usize);
        let command = blake3::keyed_hash(&key, &wish.command).into();
        Ok(Some(Self { slot, folders, command, depot, entries_max, cache, has_folders: false, kept_bytes: 0 }))
    }

    /// Where the command's `work` and `home` go.
    pub fn root(&self) -> PathBuf {
        self.slot.at()
    }

    /// A path outside that, on the same disk, which is cleared with it.
    pub fn aside(&self) -> PathBuf {
        self.slot.aside()
    }

    /// The folder that holds its slot.
    pub fn base(&self) -> &Path {
        self.slot.folder.parent().expect("it was made in one")
    }

    /// Follows the laying out of the inputs. It says what it did, for the log. After an error the command can't run.
    pub fn bring_back(&mut self) -> io::Result<String> {
        let (root, mut input_hashes) = (self.root(), Hashes::default());
        let inputs = self.cache.clone().map_err(io::Error::other);
        let mut inputs = match inputs.and_then(|_| input_hashes.scan(&root, &["work".into()], self.entries_max)) {
            Ok(inputs) => inputs,
            Err(why) => return Ok(format!("they start empty, since {why}")),
        };
        let (given, now) = (inputs.clone(), self.slot.now()?);
        let mut earlier = None;
        let report = match self.restore(&mut inputs, &mut earlier, now) {
            Ok(report) => report,
            Err(why) => {
                if let Err(why) = remove_tree(&self.slot.kept()) {
                    return Ok(format!("they start empty, and won't be saved, since the last can't be removed: {why}"));
                }
                inputs = given.clone();
                dating::date(&mut inputs, None, &mut Tree::default(), now);
                format!("they start empty, since {why}")
            }
        };
        // One file has one time, and is changed if any of its names is.
        for names in input_hashes.hard_links() {
            let latest = names.iter().map(|&name| inputs[name].time).max().expect("it has names");
            names.iter().for_each(|&name| inputs.get_mut(name).expect("it was scanned").time = latest);
        }
        for folder in &self.folders {
            move_folder(&self.slot.kept(), &root, folder).map_err(about(folder))?;
        }
        for (path, input) in inputs.iter() {
            if input.time != given[path].time || input.content == Content::Folder {
                let dated = offshoot_os::set_modified(&on_disk(&root, path), input.time).map_err(about(path));
                dated.or_else(|error| if let Content::Link { .. } = input.content { Ok(()) } else { Err(error) })?;
            }
        }
        // Only now, since dating a file touches its other names too.
        for (path, input) in inputs.iter() {
            if let Content::File { digest, .. } = input.content {
                input_hashes.note(&root, path, digest)?;
            }
        }
        drop(given);
        let lists = postcard::to_stdvec(&Lists { earlier, inputs, input_hashes }).map_err(io::Error::other)?;
        fs::write(self.slot.lists(), lists)?;
        self.has_folders = true;
        Ok(report)
    }

    /// Brings the slot's copy up to date, and works out the inputs' times.
    fn restore(&mut self, inputs: &mut Tree, earlier: &mut Option<Manifest>, now: i64) -> io::Result<String> {
        let (carrier, kept) = (Carrier::new(&self.depot), self.slot.kept());
        let names = self.cache.as_ref().ok().map(|(_, names)| names).filter(|names| !names.is_empty());
        let names = names.ok_or(io::Error::other("the cache has none of this step at this path"))?;
        let mut manifest = carrier.get_manifest(names, &self.slot.manifest())?;
        if !manifest.is_sound(&self.folders) {
            return Err(io::Error::other("the cache's list of them makes no sense"));
        }
        if let Some(why) = dating::objection(inputs, &manifest.inputs) {
            *earlier = Some(manifest);
            return Err(io::Error::other(why));
        }
        // `make` doesn't notice other flags, so to another command every input is new.
        let is_same_command = manifest.command == self.command;
        let known = Some(std::mem::take(&mut manifest.inputs)).filter(|_| is_same_command).unwrap_or_default();
        dating::date(inputs, Some(&known), &mut manifest.kept, now);
        let mut hashes = self.slot.hashes();
        let found = match hashes.scan(&kept, &self.folders, self.entries_max.saturating_sub(inputs.len())) {
            Ok(found) => found,
            Err(_) => remove_tree(&kept).map(|()| Tree::default())?,
        };
        self.folders.iter().filter_map(parent).try_for_each(|above| fs::create_dir_all(on_disk(&kept, &above)))?;
        restore::restore(&kept, found, &manifest, &mut hashes, &carrier)?;
        self.slot.keep_hashes(&hashes)?;
        self.kept_bytes = bytes_of(&std::mem::take(&mut manifest.kept));
        *earlier = Some(manifest);
        let dated = if is_same_command { "" } else { "all inputs are dated now, since the command or `env` changed. " };
        Ok(format!("{dated}{} bytes are back, for {} fetched", self.kept_bytes, carrier.moved_bytes()))
    }

    /// Follows the command's success. It says what it did, for the log, if there was anything to do.
    pub fn save(&mut self) -> Option<String> {
        let sent = std::mem::take(&mut self.has_folders).then(|| self.send())?;
        Some(sent.unwrap_or_else(|why| format!("they are not saved, since {why}")))
    }

    fn send(&mut self) -> io::Result<String> {
        let Lists { earlier, mut inputs, input_hashes } =
            postcard::from_bytes(&fs::read(self.slot.lists())?).map_err(io::Error::other)?;
        let root = self.root();
        // What was built from an input that the command rewrote isn't built from that input.
        for (path, input) in inputs.iter_mut() {
            if let Content::File { digest, .. } = &mut input.content
                && input_hashes.is_touched(&root, path)
            {
                *digest = Digest::default();
            }
        }
        self.put_away()?;
        drop(input_hashes);
        let mut hashes = self.slot.hashes();
        let kept = hashes.scan(&self.slot.kept(), &self.folders, self.entries_max.saturating_sub(inputs.len()))?;
        self.slot.keep_hashes(&hashes)?;
        drop(hashes);
        self.kept_bytes = bytes_of(&kept);
        if self.cache.as_ref().is_ok_and(|(bytes_max, _)| self.kept_bytes > *bytes_max) {
            return Err(io::Error::other(format!("their {} bytes are over --cache-limit", self.kept_bytes)));
        }
        let carrier = Carrier::new(&self.depot);
        let manifest = carrier.save(&self.slot.kept(), kept, inputs, self.command, earlier.as_ref())?;
        _ = fs::write(self.slot.manifest(), manifest);
        Ok(format!("{} bytes are saved, for {} sent", self.kept_bytes, carrier.moved_bytes()))
    }

    fn put_away(&self) -> io::Result<()> {
        remove_tree(&self.slot.kept())?;
        fs::create_dir(self.slot.kept())?;
        self.folders.iter().try_for_each(|it| move_folder(&self.root(), &self.slot.kept(), it).map_err(about(it)))
    }
}

impl Drop for Visit {
    /// What a failed command leaves stays too, since most of it is as the next attempt will want it.
    fn drop(&mut self) {
        let is_put_away = !self.has_folders || self.put_away().is_ok();
        let bytes_max = self.cache.as_ref().map_or(0, |(bytes_max, _)| *bytes_max);
        let stays = is_put_away && !self.folders.is_empty() && bytes_max > 0 && self.kept_bytes <= bytes_max;
        if !stays || self.slot.clear_command().and_then(|()| self.slot.leave(self.kept_bytes)).is_err() {
            self.slot.remove();
        } else {
            slot::trim(self.base(), bytes_max);
        }
    }
}

fn bytes_of(tree: &Tree) -> u64 {
    tree.values().map(|entry| if let Content::File { len, .. } = entry.content { len } else { 0 }).sum()
}

/// Moves a folder to the same path below another root, if it is a real one and no link is on its way in either.
fn move_folder(from: &Path, to: &Path, path: &Bytes) -> io::Result<()> {
    let is_folder = |place: &Path| place.symlink_metadata().is_ok_and(|it| it.is_dir());
    let way: Vec<Bytes> = std::iter::successors(Some(path.clone()), parent).collect();
    if !way.iter().all(|path| is_folder(&on_disk(from, path))) {
        return Ok(());
    }
    for above in way[1..].iter().rev().map(|path| on_disk(to, path)) {
        match fs::create_dir(&above) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists && !is_folder(&above) => return Ok(()),
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
    }
    merge(&on_disk(from, path), &on_disk(to, path))
}

/// What is there already is an input, and wins.
fn merge(from: &Path, to: &Path) -> io::Result<()> {
    let own = from.symlink_metadata()?;
    let Ok(other) = to.symlink_metadata() else {
        // Only a folder that can be written to can be moved.
        let mode = Some(offshoot_os::file_mode(&own)).filter(|mode| own.is_dir() && mode & 0o200 == 0);
        mode.map_or(Ok(()), |_| offshoot_os::set_file_mode(from, 0o700))?;
        fs::rename(from, to)?;
        return mode.map_or(Ok(()), |mode| offshoot_os::set_file_mode(to, mode));
    };
    let children: Vec<_> = if own.is_dir() && other.is_dir() { from.read_dir()?.collect() } else { Vec::new() };
    children.into_iter().try_for_each(|child| child.and_then(|child| merge(&child.path(), &to.join(child.file_name()))))
}
